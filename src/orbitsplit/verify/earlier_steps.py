"""The `adaptive` and `fedmuon` server steps of formats 1 to 4, which no job takes any more.

Stored runs fix every operation and constant here. docs/reference/earlier-formats.md lists the revisions.
"""

import functools
import math
from collections.abc import Callable
from dataclasses import dataclass

import numpy as np

from orbitsplit.learning.layout import Array, Tensors
from orbitsplit.learning.merge.convergence import approximate_log2
from orbitsplit.learning.merge.matrices import orthogonalize_matrix
from orbitsplit.learning.merge.preconditioners import (
    create_grams,
    infer_channel_shapes,
    update_preconditioner,
)
from orbitsplit.learning.strategies import FedMuon, MergeStrategy, RoundSummary, build_strategy
from orbitsplit.scenario.sections.learning import Strategy


def build_earlier_strategy(settings: Strategy, revision: int) -> MergeStrategy:
    if settings.optimizer == "adaptive":
        momentum = 0.6 if settings.momentum is None else settings.momentum
        learning_rate = settings.learning_rate or 0.03
        return EarlierAdaptiveMuon(learning_rate, momentum, settings.decay_versions, revision)
    strategy = build_strategy(settings)
    if isinstance(strategy, FedMuon) and revision == 1:
        return _UnmaskedFedMuon(**vars(strategy))
    return strategy


def estimate_convergence_state(stored: Tensors, initial: Tensors) -> Tensors:
    """Return the means over the training so far, which an earlier `adaptive` has not `stored`.

    With their `initial` values, a fitted model's norm would count as usual, and every row as new.
    """
    if "path_length" not in initial or (progress := float(stored.get("progress", 0))) == 0:
        return {}
    estimates = {}
    for name in (name for name in initial if name.startswith("row_share.")):
        gram = stored.get(name.replace("row_share.", "output_gram.", 1), np.zeros((1, 1)))
        diagonal = np.diag(gram).astype(np.float64)
        shares = diagonal / diagonal.mean() if diagonal.any() else np.ones_like(initial[name])
        estimates[name] = shares.astype(np.float32)
    if norm := max(float(stored.get(name, 0)) for name in ("last_norm", "peak_norm")):
        mean_norm = norm * max(1.0, progress * progress / 8)  # journal/converged-models.md
        estimates["path_length"] = np.array(progress)
        estimates["mean_log_norm"] = np.array(approximate_log2(mean_norm))
    return estimates


class _UnmaskedFedMuon(FedMuon):
    def _find_changed(self, change: Array) -> Array:
        return np.asarray(True)


@dataclass(frozen=True)
class EarlierAdaptiveMuon:
    learning_rate: float
    momentum: float
    decay_versions: float | None
    revision: int

    def create_state(self, parameters: Tensors) -> Tensors:
        scalar_names = ["progress", "peak_count", "step_size", "weight_decay"]
        if self.revision > 1:
            scalar_names += ["last_norm", "peak_norm"]
        state = create_grams(infer_channel_shapes(parameters))
        for name, value in parameters.items():
            state[f"first.{name}"] = np.zeros_like(value, np.float32)
        return state | {name: np.zeros(()) for name in scalar_names}

    def update_parameters(
        self, parameters: Tensors, mean_change: Tensors, state: Tensors, summary: RoundSummary
    ) -> tuple[Tensors, Tensors]:
        count, staleness = summary.contribution_count, summary.mean_staleness
        peak_count = max(count, 0.9 * float(state["peak_count"]))
        participation = min(1.0, count / max(peak_count / 2, min(summary.relay_count, 12)))
        blend = participation * (1 - self.momentum)
        shapes, directions, masks = infer_channel_shapes(parameters), {}, {}
        cosines, squared_norms = [], []
        for name, change in mean_change.items():
            squared_norms.append(float(np.sum(change * change)))
            if squared_norms[-1] == 0:
                continue
            masks[name] = np.asarray(change != 0 if self.revision > 1 else True)
            first = state[f"first.{name}"].astype(np.float64)
            orthogonalize = functools.partial(orthogonalize_matrix, refinement_count=2)
            if name in shapes:
                whitener = update_preconditioner(state, name, shapes[name], change, participation)
                orthogonalize = functools.partial(whitener.apply_whitened, orthogonalize)
                if np.any(first * first):
                    left, right = map(whitener.whiten_tensor, (change, first))
                    norm_product = np.sqrt(np.sum(left * left) * np.sum(right * right))
                    cosines.append(float(np.sum(left * right) / norm_product))
            first = first + blend * (change - first)
            lookahead = (first + blend * (change - first)) * masks[name]
            directions[name] = _normalize_direction(lookahead, orthogonalize)
            state[f"first.{name}"] = first.astype(np.float32)
        progress = float(state["progress"])
        if self.revision > 1:
            norm = math.sqrt(math.fsum(squared_norms) * count / peak_count)
            factor = _compute_restart_factor(state, norm)
            if self.decay_versions is None and factor < 1:
                progress = max(0.0, (1 + progress) * factor * factor - 1)
        if self.decay_versions is not None:
            divisor, progress = 1 + progress / self.decay_versions, progress + participation
        else:
            if cosines:
                target_cosine = 0.4 * (1 + staleness / (1 + staleness))
                rate = max(2.5 * (target_cosine - sum(cosines) / len(cosines)), -0.5)
                progress = max(0.0, progress + participation * rate / (1 + progress))
            divisor = 1 + progress
        step_size = participation * self.learning_rate / divisor / math.sqrt(1 + staleness)
        weight_decay = 1 - 1 / divisor
        for name, direction in directions.items():
            if name in shapes:
                direction = direction - weight_decay * parameters[name]
            parameters[name] += step_size * (direction * masks[name])
        state["step_size"], state["weight_decay"] = np.array(step_size), np.array(weight_decay)
        state["progress"], state["peak_count"] = np.array(progress), np.array(float(peak_count))
        return parameters, state


def _compute_restart_factor(state: Tensors, norm: float) -> float:
    """Also record the mean change's `norm` in `state`."""
    lasting_norm, peak_norm = min(norm, float(state["last_norm"])), float(state["peak_norm"])
    state["last_norm"] = np.array(norm)
    state["peak_norm"] = np.array(max(lasting_norm, 0.8 * peak_norm))
    counted_norm, max_norm = max(lasting_norm, norm / 4), 3 * peak_norm
    return max_norm / counted_norm if 0 < max_norm < counted_norm else 1.0


def _normalize_direction(momentum: Array, orthogonalize: Callable[[Array], Array]) -> Array:
    if not np.any(momentum * momentum):
        return np.zeros_like(momentum)
    gain = 1.0
    if momentum.ndim >= 2:
        matrix = momentum.reshape(len(momentum), -1)
        gain = min(1.0, np.sqrt(512 / matrix.shape[1]))
        momentum = orthogonalize(matrix).reshape(momentum.shape)
    return np.asarray(gain / np.sqrt(np.mean(momentum * momentum)) * momentum)

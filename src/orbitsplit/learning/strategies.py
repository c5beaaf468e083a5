"""Merge strategies: how the mean of a round's contributions becomes the next version."""

import functools
import math
from collections.abc import Callable
from dataclasses import dataclass
from typing import Protocol

import numpy as np

from orbitsplit.learning.layout import Array, Tensors, map_tensors
from orbitsplit.learning.merge.convergence import (
    ConvergenceControl,
    compute_restart_decay,
    compute_row_shares,
    create_convergence_state,
)
from orbitsplit.learning.merge.matrices import orthogonalize_matrix
from orbitsplit.learning.merge.preconditioners import (
    create_grams,
    infer_channel_shapes,
    update_preconditioner,
)
from orbitsplit.learning.merge.step_gains import NO_ROLES, ParameterRoles, compute_step_gain
from orbitsplit.scenario.sections.learning import Strategy

__all__ = ["MergeStrategy", "RoundSummary", "Tensors", "build_strategy"]

ADAM_SECOND_DECAY = 0.99
ADAM_EPSILON = 1e-5
PEAK_COUNT_DECAY = 0.9
FULL_STEP_CONTRIBUTION_COUNT = 12
TARGET_COSINE = 0.4
MAX_SCHEDULE_GAIN = 4.0
PROGRESS_GAIN = 2.5
MIN_PROGRESS_RATE = -0.5
REFINEMENT_COUNT = 2


@dataclass(frozen=True)
class RoundSummary:
    """What a strategy knows about the round that commits as `version`."""

    version: int
    contribution_count: int
    total_weight: int
    relay_count: int
    mean_staleness: float = 0.0  # in versions, weighted like the contributions


class MergeStrategy(Protocol):
    """The interface of the object that `strategy.factory` returns.

    An optional method `get_weight(clip_count, staleness) -> float` replaces `strategy.weighting`
    and `strategy.staleness_exponent`. It may also have the parameters `relay`, `region` and
    `region_name`. Each call goes to a new instance, on any satellite: whatever must persist belongs in `state`.
    """

    def create_state(self, parameters: Tensors) -> Tensors:
        """Return the state of version 0: named NumPy arrays, possibly none."""

    def update_parameters(
        self, parameters: Tensors, mean_change: Tensors, state: Tensors, summary: RoundSummary
    ) -> tuple[Tensors, Tensors]:
        """Return the new parameters and the new state.

        `parameters` and `mean_change` are float64 copies of the trainable tensors, by name.
        """


@dataclass(frozen=True)
class FedAvg:
    """Adds the mean change."""

    learning_rate: float

    def create_state(self, parameters: Tensors) -> Tensors:
        return {}

    def update_parameters(
        self, parameters: Tensors, mean_change: Tensors, state: Tensors, summary: RoundSummary
    ) -> tuple[Tensors, Tensors]:
        for name, change in mean_change.items():
            parameters[name] += self.learning_rate * change
        return parameters, state


@dataclass(frozen=True)
class FedAvgM:
    """Heavy-ball momentum on the mean change."""

    learning_rate: float
    momentum: float

    def create_state(self, parameters: Tensors) -> Tensors:
        return _create_zeros(parameters, "velocity")

    def update_parameters(
        self, parameters: Tensors, mean_change: Tensors, state: Tensors, summary: RoundSummary
    ) -> tuple[Tensors, Tensors]:
        for name, change in mean_change.items():
            velocity = self.momentum * state[f"velocity.{name}"].astype(np.float64) + change
            parameters[name] += self.learning_rate * velocity
            state[f"velocity.{name}"] = velocity.astype(np.float32)
        return parameters, state


@dataclass(frozen=True)
class FedAdam:
    """Adam on the mean change, without bias correction."""

    learning_rate: float
    momentum: float

    def create_state(self, parameters: Tensors) -> Tensors:
        return _create_zeros(parameters, "first") | _create_zeros(parameters, "second")

    def update_parameters(
        self, parameters: Tensors, mean_change: Tensors, state: Tensors, summary: RoundSummary
    ) -> tuple[Tensors, Tensors]:
        for name, change in mean_change.items():
            first = self.momentum * state[f"first.{name}"].astype(np.float64)
            first = first + (1 - self.momentum) * change
            second = ADAM_SECOND_DECAY * state[f"second.{name}"].astype(np.float64)
            second = second + (1 - ADAM_SECOND_DECAY) * change * change
            parameters[name] += self.learning_rate * first / (np.sqrt(second) + ADAM_EPSILON)
            state[f"first.{name}"] = first.astype(np.float32)
            state[f"second.{name}"] = second.astype(np.float32)
        return parameters, state


@dataclass(frozen=True)
class FedMuon:
    """Nesterov momentum, orthogonalised for each weight matrix, with a decaying step size.

    The step size does not shrink with the mean change, so a round with under half the recent peak
    of contributions (after an outage, or in the final drain) counts as a fraction of a version.
    """

    learning_rate: float
    momentum: float
    decay_versions: float
    roles: ParameterRoles = NO_ROLES

    def create_state(self, parameters: Tensors) -> Tensors:
        return _create_zeros(parameters, "first") | {
            "progress": np.zeros(()),
            "peak_count": np.zeros(()),
        }

    def update_parameters(
        self, parameters: Tensors, mean_change: Tensors, state: Tensors, summary: RoundSummary
    ) -> tuple[Tensors, Tensors]:
        peak_count = max(summary.contribution_count, PEAK_COUNT_DECAY * float(state["peak_count"]))
        participation = min(1.0, 2 * summary.contribution_count / peak_count)
        progress = float(state["progress"])
        step_size = participation * self.learning_rate / (1 + progress / self.decay_versions)
        blend = participation * (1 - self.momentum)
        for name, change in mean_change.items():
            first = state[f"first.{name}"].astype(np.float64)
            first = first + blend * (change - first)
            mask = self._find_changed(change)
            direction = _compute_direction(
                (first + blend * (change - first)) * mask,
                orthogonalize_matrix,
                compute_step_gain(name, parameters[name], self.roles),
            )
            parameters[name] += step_size * direction * mask
            state[f"first.{name}"] = first.astype(np.float32)
        state["progress"] = np.array(progress + participation)
        state["peak_count"] = np.array(float(peak_count))
        return parameters, state

    def _find_changed(self, change: Array) -> Array:
        """Return the mask of the elements that take a step: not those with a masked gradient."""
        return np.asarray(change != 0)


@dataclass(frozen=True)
class AdaptiveMuon:
    """`FedMuon` on whitened channels, whose step size decays only as fast as the changes require.

    A mean change that still points along the momentum shows that the steps are too short, so
    `progress`, which divides the step size, falls; otherwise it rises (Kesten's rule).
    `ConvergenceControl` then protects a converged model. With `decay_versions`, the schedule is
    fixed instead. journal/adaptive-strategy.md has the measurements.
    """

    learning_rate: float
    momentum: float
    decay_versions: float | None
    roles: ParameterRoles = NO_ROLES

    def create_state(self, parameters: Tensors) -> Tensors:
        shapes = infer_channel_shapes(parameters)
        return (
            _create_zeros(parameters, "first")
            | create_grams(shapes)
            | create_convergence_state({name: parameters[name] for name in shapes})
            | {key: np.zeros(()) for key in ("progress", "peak_count", "step_size", "weight_decay")}
            | {f"schedule_gain.{name}": np.ones(()) for name in shapes if self.roles.upstream_names}
        )

    def update_parameters(
        self, parameters: Tensors, mean_change: Tensors, state: Tensors, summary: RoundSummary
    ) -> tuple[Tensors, Tensors]:
        count = summary.contribution_count
        peak_count = max(count, PEAK_COUNT_DECAY * float(state["peak_count"]))
        full_count = max(peak_count / 2, min(summary.relay_count, FULL_STEP_CONTRIBUTION_COUNT))
        participation = min(1.0, count / full_count)
        blend = participation * (1 - self.momentum)
        shapes, directions, masks = infer_channel_shapes(parameters), {}, {}
        cosines: dict[str, float] = {}
        gains: dict[str, float] = {}
        row_shares: Tensors = {}

        def compute_direction(name: str) -> float:
            """Fill the entries of `name`, and return the squared norm of its change."""
            change = mean_change[name]
            squares = change * change
            if (squared_norm := float(np.sum(squares))) == 0:
                return squared_norm
            if name in shapes:
                row_shares[name] = compute_row_shares(squares, squared_norm)
            del squares
            masks[name] = np.asarray(change != 0)  # An element with a masked gradient stays.
            first = state[f"first.{name}"].astype(np.float64)
            orthogonalize = functools.partial(
                orthogonalize_matrix, refinement_count=REFINEMENT_COUNT
            )
            if name in shapes:
                preconditioner = update_preconditioner(
                    state, name, shapes[name], change, participation
                )
                orthogonalize = functools.partial(preconditioner.apply_whitened, orthogonalize)
                if not _is_zero(first):
                    whitened = map(preconditioner.whiten_tensor, (change, first))
                    cosines[name] = _compute_cosine(*whitened)
            first = first + blend * (change - first)
            lookahead = (first + blend * (change - first)) * masks[name]
            gains[name] = compute_step_gain(name, parameters[name], self.roles)
            directions[name] = _compute_direction(lookahead, orthogonalize, gains[name])
            state[f"first.{name}"] = first.astype(np.float32)
            return squared_norm

        squared_norms = map_tensors(compute_direction, mean_change).values()
        progress = float(state["progress"])
        # The mean of fewer contributions has more noise, which is no sign of new data.
        norm = math.sqrt(math.fsum(squared_norms) * count / peak_count)
        control = ConvergenceControl(state, norm, row_shares, min(count, summary.relay_count))
        if self.decay_versions is not None:
            divisor, progress = 1 + progress / self.decay_versions, progress + participation
            damping, restart_decay = 1.0, 0.0
        else:
            progress = control.detect_new_data(progress, participation, summary.mean_staleness)
            restart_decay = compute_restart_decay(float(state["progress"]), progress, len(shapes))
            if cosines:
                cosines = {name: cosines[name] for name in mean_change if name in cosines}
                progress = _advance_schedules(
                    state, progress, cosines, participation, summary.mean_staleness
                )
            divisor = 1 + progress
            damping = control.compute_damping(divisor)
        step_size = damping * participation * self.learning_rate / divisor
        step_size /= math.sqrt(1 + summary.mean_staleness)
        # The weights decay against overfitting, which begins only once the step size has fallen.
        weight_decay = 1 - 1 / divisor

        def apply_step(name: str) -> None:
            direction = directions[name]
            if name in shapes:
                if self.decay_versions is None:
                    schedule_gain = float(state.get(f"schedule_gain.{name}", 1))
                    row_gains = schedule_gain * control.compute_row_gains(
                        name, direction[0].size, divisor, schedule_gain * gains[name]
                    )
                    direction *= row_gains.reshape(-1, *[1] * (direction.ndim - 1))
                direction -= weight_decay * parameters[name]
            direction *= step_size
            if restart_decay and name not in self.roles.upstream_names:
                direction -= restart_decay * parameters[name]
            direction *= masks[name]
            parameters[name] += direction

        map_tensors(apply_step, directions)
        control.record_step(step_size / self.learning_rate)
        state["step_size"] = np.array(step_size)
        state["weight_decay"] = np.array(weight_decay)
        state["progress"] = np.array(progress)
        state["peak_count"] = np.array(float(peak_count))
        return parameters, state


def _advance_schedules(
    state: Tensors,
    progress: float,
    cosines: dict[str, float],
    participation: float,
    staleness: float,
) -> float:
    """Return the next `progress`, and update the `schedule_gain` of each weight that has one.

    That is the model's divisor over the weight's own, which follows the weight's cosine alone.
    """

    def advance_progress(value: float, cosine: float) -> float:
        rate = _compute_progress_rate(cosine, staleness)
        return max(0.0, value + participation * rate / (1 + value))

    next_progress = advance_progress(progress, sum(cosines.values()) / len(cosines))
    for name, cosine in cosines.items():
        if (key := f"schedule_gain.{name}") in state:
            own_progress = max(0.0, (1 + progress) / float(state[key]) - 1)
            gain = (1 + next_progress) / (1 + advance_progress(own_progress, cosine))
            state[key] = np.array(min(max(gain, 1 / MAX_SCHEDULE_GAIN), MAX_SCHEDULE_GAIN))
    return next_progress


def _compute_progress_rate(cosine: float, staleness: float) -> float:
    # A stale change has not seen the latest steps, so it agrees with them more than it should.
    target_cosine = TARGET_COSINE * (1 + staleness / (1 + staleness))
    return max(PROGRESS_GAIN * (target_cosine - cosine), MIN_PROGRESS_RATE)


def build_strategy(settings: Strategy, roles: ParameterRoles = NO_ROLES) -> MergeStrategy:
    """Return the built-in strategy that `settings.optimizer` names."""
    default_momentum = {"adaptive": 0.6, "fedmuon": 0.5}.get(settings.optimizer, 0.9)
    momentum = default_momentum if settings.momentum is None else settings.momentum
    if settings.optimizer == "adaptive":
        return AdaptiveMuon(
            settings.learning_rate or 0.03, momentum, settings.decay_versions, roles
        )
    if settings.optimizer == "fedmuon":
        return FedMuon(
            settings.learning_rate or 0.015, momentum, settings.decay_versions or 2.0, roles
        )
    if settings.optimizer == "fedadam":
        return FedAdam(settings.learning_rate or 0.005, momentum)
    if settings.optimizer == "fedavgm":
        return FedAvgM(settings.learning_rate or 1.0, momentum)
    return FedAvg(settings.learning_rate or 1.0)


def _compute_direction(
    momentum: Array, orthogonalize: Callable[[Array], Array], gain: float
) -> Array:
    """Return a step of root mean square `gain`."""
    if _is_zero(momentum):
        return np.zeros_like(momentum)
    if momentum.ndim >= 2:
        matrix = momentum.reshape(len(momentum), -1)
        momentum = orthogonalize(matrix).reshape(momentum.shape)
    direction: Array = gain / np.sqrt(np.mean(momentum * momentum)) * momentum
    return direction


def _is_zero(tensor: Array) -> bool:
    return not np.any(tensor * tensor)


def _compute_cosine(first: Array, second: Array) -> float:
    return float(np.sum(first * second) / np.sqrt(np.sum(first * first) * np.sum(second * second)))


def _create_zeros(parameters: Tensors, prefix: str) -> Tensors:
    return {
        f"{prefix}.{name}": np.zeros_like(value, np.float32) for name, value in parameters.items()
    }

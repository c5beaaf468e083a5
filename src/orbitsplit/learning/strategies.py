"""Merge strategies: how the mean of a round's contributions becomes the next version."""

from collections.abc import Callable
from dataclasses import dataclass
from typing import Protocol

import numpy as np

from orbitsplit.learning.layout import Array, Tensors
from orbitsplit.scenario.sections.learning import Strategy

__all__ = ["MergeStrategy", "RoundSummary", "Tensors", "build_strategy"]

ADAM_SECOND_DECAY = 0.99
ADAM_EPSILON = 1e-5
NEWTON_SCHULZ_COEFFICIENTS = (3.4445, -4.775, 2.0315)
NEWTON_SCHULZ_ITERATION_COUNT = 5
MATRIX_GRID_SCALE = 2.0**24
PEAK_COUNT_DECAY = 0.9
FULL_STEP_FAN_IN = 512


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
    and `strategy.staleness_exponent`. Each call goes to a new instance, on any satellite: whatever
    must persist belongs in `state`.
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
    expects_all_relays: bool = False  # in version 1, which has no earlier peak
    orthogonalize: Callable[[Array], Array] | None = None  # None: `orthogonalize_matrix`

    def create_state(self, parameters: Tensors) -> Tensors:
        return _create_zeros(parameters, "first") | {
            "progress": np.zeros(()),
            "peak_count": np.zeros(()),
        }

    def update_parameters(
        self, parameters: Tensors, mean_change: Tensors, state: Tensors, summary: RoundSummary
    ) -> tuple[Tensors, Tensors]:
        peak_count = max(summary.contribution_count, PEAK_COUNT_DECAY * float(state["peak_count"]))
        if self.expects_all_relays and summary.version == 1:
            peak_count = max(peak_count, summary.relay_count)
        participation = min(1.0, 2 * summary.contribution_count / peak_count)
        progress = float(state["progress"])
        step_size = participation * self.learning_rate / (1 + progress / self.decay_versions)
        blend = participation * (1 - self.momentum)
        for name, change in mean_change.items():
            first = state[f"first.{name}"].astype(np.float64)
            first = first + blend * (change - first)
            parameters[name] += step_size * _compute_direction(
                first + blend * (change - first), self.orthogonalize or orthogonalize_matrix
            )
            state[f"first.{name}"] = first.astype(np.float32)
        state["progress"] = np.array(progress + participation)
        state["peak_count"] = np.array(float(peak_count))
        return parameters, state


def build_strategy(settings: Strategy) -> MergeStrategy:
    """Return the built-in strategy that `settings.optimizer` names."""
    default_momentum = 0.5 if settings.is_step_normalized() else 0.9
    momentum = default_momentum if settings.momentum is None else settings.momentum
    if settings.is_step_normalized():
        return FedMuon(
            settings.learning_rate or 0.015,
            momentum,
            settings.decay_versions or 2.0,
            settings.optimizer == "adaptive",
        )
    if settings.optimizer == "fedadam":
        return FedAdam(settings.learning_rate or 0.005, momentum)
    if settings.optimizer == "fedavgm":
        return FedAvgM(settings.learning_rate or 1.0, momentum)
    return FedAvg(settings.learning_rate or 1.0)


def orthogonalize_matrix(matrix: Array) -> Array:
    """Return a nonzero `matrix` with its singular values moved near 1 by Newton-Schulz iteration.

    Factors are multiples of 2^-24 with spectral norms below 4, so every product and partial sum is
    exact in float64, and the result does not depend on the BLAS library or its thread count.
    """
    if matrix.shape[0] > matrix.shape[1]:
        return orthogonalize_matrix(matrix.T).T
    linear, cubic, quintic = NEWTON_SCHULZ_COEFFICIENTS
    result = _round_to_grid(matrix / np.sqrt(np.sum(matrix * matrix)))
    for _ in range(NEWTON_SCHULZ_ITERATION_COUNT):
        gram = _round_to_grid(result @ result.T)
        polynomial = _round_to_grid(cubic * gram + quintic * (gram @ gram))
        result = _round_to_grid(linear * result + polynomial @ result)
    return result


def _compute_direction(momentum: Array, orthogonalize: Callable[[Array], Array]) -> Array:
    """Return a step of root mean square 1, or less for a fan-in above `FULL_STEP_FAN_IN`."""
    if not np.any(momentum * momentum):
        return np.zeros_like(momentum)
    gain = 1.0
    if momentum.ndim >= 2:
        matrix = momentum.reshape(len(momentum), -1)
        gain = min(1.0, np.sqrt(FULL_STEP_FAN_IN / matrix.shape[1]))
        momentum = orthogonalize(matrix).reshape(momentum.shape)
    direction: Array = gain / np.sqrt(np.mean(momentum * momentum)) * momentum
    return direction


def _round_to_grid(matrix: Array) -> Array:
    rounded: Array = np.rint(matrix * MATRIX_GRID_SCALE) / MATRIX_GRID_SCALE
    return rounded


def _create_zeros(parameters: Tensors, prefix: str) -> Tensors:
    return {
        f"{prefix}.{name}": np.zeros_like(value, np.float32) for name, value in parameters.items()
    }

"""Merge strategies: how the mean of a round's contributions becomes the next version."""

from dataclasses import dataclass
from typing import Protocol

import numpy as np

from orbitsplit.learning.layout import Tensors
from orbitsplit.scenario.sections.learning import Strategy


@dataclass(frozen=True)
class RoundSummary:
    """What a strategy knows about the round that commits as `version`."""

    version: int
    contribution_count: int
    total_weight: int
    relay_count: int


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
    """Adam on the mean change."""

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
            second = 0.99 * state[f"second.{name}"].astype(np.float64) + 0.01 * change * change
            parameters[name] += self.learning_rate * first / (np.sqrt(second) + 1e-5)
            state[f"first.{name}"] = first.astype(np.float32)
            state[f"second.{name}"] = second.astype(np.float32)
        return parameters, state


def build_strategy(settings: Strategy) -> MergeStrategy:
    """Return the built-in strategy that `settings.optimizer` names."""
    if settings.optimizer == "fedadam":
        return FedAdam(settings.learning_rate or 0.005, settings.momentum)
    if settings.optimizer == "fedavgm":
        return FedAvgM(settings.learning_rate or 1.0, settings.momentum)
    return FedAvg(settings.learning_rate or 1.0)


def _create_zeros(parameters: Tensors, prefix: str) -> Tensors:
    return {
        f"{prefix}.{name}": np.zeros_like(value, np.float32) for name, value in parameters.items()
    }

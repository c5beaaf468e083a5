"""A merge strategy: FedAdagrad, with weights that halve with each version of staleness.

orbitsplit run SCENARIO --output RUN --set strategy.factory=examples/strategy.py:FedAdagrad
"""

import numpy as np

from orbitsplit.learning.strategies import RoundSummary, Tensors

LEARNING_RATE = 0.01
EPSILON = 1e-4


class FedAdagrad:
    """Divides each step by the root of all squared changes so far.

    Any satellite may commit the next version, so the sum of squares is in `state`, which is
    replicated with the model, and not in an attribute.
    """

    def get_weight(self, clip_count: int, staleness: int) -> float:
        """Optional. Return a contribution's relative weight, at most `clip_count`."""
        return clip_count * 0.5**staleness

    def create_state(self, parameters: Tensors) -> Tensors:
        return {name: np.zeros_like(value, np.float32) for name, value in parameters.items()}

    def update_parameters(
        self, parameters: Tensors, mean_change: Tensors, state: Tensors, summary: RoundSummary
    ) -> tuple[Tensors, Tensors]:
        for name, change in mean_change.items():
            state[name] += change**2
            parameters[name] += LEARNING_RATE * change / (np.sqrt(state[name]) + EPSILON)
        return parameters, state

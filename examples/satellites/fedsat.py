"""FedSat (Razmi et al., 2022), which is FedAvg unrolled over the satellites' passes.

The global model is always the weighted mean of every satellite's latest local model. When satellite
k delivers x_k, which replaces its previous one, the server computes x += n_k / n * (x_k - previous).
"""

import numpy as np

from orbitsplit.learning.plugins.algorithm import RoundContext
from orbitsplit.learning.strategies import RoundSummary, Tensors


class FedSatClient:
    """The relay state is the satellite's previous local model, as the server has it."""

    def __init__(self, clip_counts: list[int] | None = None) -> None:
        """`clip_counts` has each satellite's n_k. Without it, they are equal."""
        self.scales = np.array(clip_counts) / np.mean(clip_counts) if clip_counts else None

    def create_relay_state(self, parameters: Tensors) -> Tensors:
        return parameters

    def correct_change(self, change: Tensors, context: RoundContext) -> Tensors:
        base, previous, scale = (
            context.base_parameters,
            context.relay_state,
            self._get_scale(context),
        )
        return {name: scale * (base[name] - previous[name] + change[name]) for name in change}

    def update_relay_state(
        self, change: Tensors, sent_change: Tensors, context: RoundContext
    ) -> Tensors:
        previous, scale = context.relay_state, self._get_scale(context)
        return {name: previous[name] + sent_change[name] / scale for name in previous}

    def _get_scale(self, context: RoundContext) -> float:
        """Return n_k / n, times the number of satellites."""
        return 1.0 if self.scales is None else float(self.scales[context.relay])


class FedSatServer:
    def create_state(self, parameters: Tensors) -> Tensors:
        return {}

    def update_parameters(
        self, parameters: Tensors, mean_change: Tensors, state: Tensors, summary: RoundSummary
    ) -> tuple[Tensors, Tensors]:
        fraction = summary.contribution_count / summary.relay_count
        return {name: parameters[name] + fraction * mean_change[name] for name in parameters}, state

"""Adapts the user's merge strategy to the calls of one commit."""

from collections.abc import Mapping
from typing import Any

from orbitsplit.errors import InputError
from orbitsplit.learning.layout import Tensors
from orbitsplit.learning.plugins.instances import PluginInstance
from orbitsplit.learning.plugins.witness_pool import create_plugin
from orbitsplit.learning.strategies import RoundSummary
from orbitsplit.user_code.factories import Factory

METHOD_NAMES = ("create_state", "update_parameters", "get_weight")


class PluginStrategy:
    """A `MergeStrategy` for one `version`. The caller validates its results."""

    def __init__(self, factory: Factory, seed: int, version: int) -> None:
        self._instance = PluginInstance(
            factory, f"{seed}/{version}", max(version - 1, 0), "strategy"
        )

    def create_state(self, parameters: Tensors) -> Any:
        return self._instance.compute_result("create_state", _keep_result, parameters)

    def update_parameters(
        self, parameters: Tensors, mean_change: Tensors, state: Tensors, summary: RoundSummary
    ) -> Any:
        return self._instance.compute_result(
            "update_parameters", _keep_result, parameters, mean_change, state, summary
        )

    def compute_weight(self, clip_count: int, staleness: int, fields: Mapping[str, Any]) -> float:
        """Call `get_weight`, with each of `fields` that it has a parameter for."""
        names = self._instance.list_parameter_names("get_weight")[2:]
        keywords = {name: fields[name] for name in names if name in fields}
        return self._instance.compute_result("get_weight", float, clip_count, staleness, **keywords)


def list_strategy_methods(factory: Factory) -> frozenset[str]:
    """Raise InputError if `update_parameters` is absent, or a method is misnamed."""
    strategy = create_plugin(factory)
    if not callable(getattr(strategy, "update_parameters", None)):
        raise InputError(
            f"{factory.description} returned a {type(strategy).__name__}, "
            "which has no method update_parameters"
        )
    return PluginInstance(factory, 0).list_methods(METHOD_NAMES)


def _keep_result(result: Any) -> Any:
    return result

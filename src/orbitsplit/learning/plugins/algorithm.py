"""The user's algorithm: its methods, and the shapes of its three dictionaries of tensors.

The *broadcast* is part of each version's file, the *extras* are part of each payload, and the *relay
state* stays on the relay's disk. So replication, audits and checkpoints cover all three.
"""

import contextlib
import math
from collections.abc import Callable, Collection
from dataclasses import dataclass, field
from typing import TYPE_CHECKING, Any

import numpy as np

from orbitsplit.errors import InputError
from orbitsplit.learning.layout import Array, Layout, Tensors
from orbitsplit.learning.plugins.instances import (
    PluginError,
    PluginInstance,
    convert_tensors,
    find_plugin,
    get_size_limit,
    require_dictionary,
    require_finite,
)
from orbitsplit.learning.strategies import RoundSummary
from orbitsplit.records.layout import BROADCAST_PREFIX
from orbitsplit.scenario import Scenario
from orbitsplit.user_code.factories import Factory, check_optional_arguments

if TYPE_CHECKING:
    import torch

EXTRAS_PREFIX = "extras/"  # of their names in a payload
METHOD_NAMES = (
    "augment_batch", "compute_loss", "correct_gradient", "correct_change", "compute_extras",
    "create_broadcast", "update_broadcast", "create_relay_state", "update_relay_state",
)  # fmt: skip
_CENTRAL_METHODS = {"augment_batch", "compute_loss", "create_broadcast", "create_relay_state"}
_REQUIRED_METHODS = {
    "compute_extras": "update_broadcast",
    "update_broadcast": "create_broadcast",
    "update_relay_state": "create_relay_state",
}


class StepValues:
    """The part of a context that changes with each batch. A witness's copy has the same one."""

    is_labelled: Array | None = None
    create_outputs: Callable[[], Any] | None = None

    def __deepcopy__(self, memo: object) -> "StepValues":
        return self


@dataclass(frozen=True)
class RoundContext:
    """What a relay or a sensor knows in one round. The arrays are its own float32 copies."""

    relay: int
    base_version: int
    step_count: float  # of this copy of a half; for a mean of unequal copies, their mean
    learning_rate: float
    base_parameters: Tensors
    broadcast: Tensors
    relay_state: Tensors
    # By name in `base_parameters`: the optimiser steps of that tensor. The default is `step_count`.
    step_counts: dict[str, float] = field(default_factory=dict)
    step_values: StepValues = field(default_factory=StepValues, repr=False, compare=False)

    def __post_init__(self) -> None:
        if not self.step_counts:
            self.step_counts.update(dict.fromkeys(self.base_parameters, self.step_count))

    @property
    def is_labelled(self) -> "torch.Tensor":
        """A Boolean for each row of the current batch's targets."""
        if (flags := self.step_values.is_labelled) is None:
            raise AttributeError(
                "context.is_labelled exists only in augment_batch and compute_loss"
            )
        import torch

        return torch.tensor(flags)

    @property
    def outputs(self) -> Any:
        """What the model's `forward` returned for the current batch, or with views for each."""
        if (create_outputs := self.step_values.create_outputs) is None:
            raise AttributeError(
                "context.outputs exists only in compute_loss, and only if that method or one of "
                "your files reads it as an attribute"
            )
        return create_outputs()


class Algorithm:
    def __init__(self, factory: Factory, scenario: Scenario, parameters: Tensors) -> None:
        """`parameters` are the trained tensors of version 0. Raise InputError if a method fails."""
        self.factory, self._seed = factory, scenario.seed
        self._max_byte_count = get_size_limit(sum(value.size for value in parameters.values()))
        self._instance = PluginInstance(factory, scenario.seed)
        self.methods = self._instance.list_methods(METHOD_NAMES)
        self.uses_unlabelled_clips = _read_unlabelled_flag(self._instance, factory)
        # The relay must know before its forward pass whether to keep more than the logits.
        self.reads_outputs = "compute_loss" in self.methods and (
            scenario.model.factory is None or "outputs" in self._list_loss_names()
        )
        self._check_methods(scenario.training.scheme)
        self.initial_broadcast = self._create_tensors("create_broadcast", copy_tensors(parameters))
        relay_state = self._create_tensors("create_relay_state", copy_tensors(parameters))
        training = scenario.training
        base, broadcast, state = map(
            copy_tensors, (parameters, self.initial_broadcast, relay_state)
        )
        context = RoundContext(
            0, 0, training.steps_per_round, training.learning_rate, base, broadcast, state
        )
        extras = self._create_sample_extras(parameters, context)
        self.broadcast_layout, self.extras_layout, self.relay_state_layout = (
            Layout(tensors, list(tensors))
            for tensors in (self.initial_broadcast, extras, relay_state)
        )
        self._initial_relay_state = relay_state
        del self._instance  # Its witness now serves the rounds.

    def list_sensor_layouts(self, back_names: Collection[str]) -> list[Layout]:
        """Return the parts of the broadcast and of the relay state that an invitation carries."""

        def is_needed(name: str) -> bool:
            return "correct_gradient" in self.methods and name.rpartition("/")[2] not in back_names

        return [
            layout.select_tensors(list(filter(is_needed, layout.shapes)))
            for layout in (self.broadcast_layout, self.relay_state_layout)
        ]

    def read_broadcast(self, version: Tensors) -> Tensors:
        return {name: version[BROADCAST_PREFIX + name] for name in self.broadcast_layout.shapes}

    def read_relay_state(self, data: bytes) -> Tensors:
        """Return the state that a relay has stored, or the initial one for no bytes."""
        if not data:
            return self._initial_relay_state
        return self.relay_state_layout.view_tensors(np.frombuffer(data, np.float32))

    def update_broadcast(self, parent: Tensors, mean: Tensors, summary: RoundSummary) -> Tensors:
        """Return the next version's broadcast, given its parent's tensors and the mean payload."""
        if "update_broadcast" not in self.methods:
            return {}
        instance = PluginInstance(
            self.factory, f"{self._seed}/{summary.version}", summary.version - 1
        )
        broadcast = instance.call_method(
            "update_broadcast",
            lambda result: require_finite(convert_tensors(result, self.broadcast_layout.shapes)),
            copy_tensors(self.read_broadcast(parent)),
            copy_tensors({name: mean[EXTRAS_PREFIX + name] for name in self.extras_layout.shapes}),
            summary,
        )
        return add_prefix(BROADCAST_PREFIX, broadcast)

    def _list_loss_names(self) -> set[str]:
        """Return the names in the user's files, and in a `compute_loss` from an installed package."""
        code = getattr(self._instance.get_attribute("compute_loss", None), "__code__", None)
        return self.factory.modules.sources.list_names().union(code.co_names if code else ())

    def _check_methods(self, scheme: str) -> None:
        description = self.factory.description
        if not (self.methods or self.uses_unlabelled_clips):
            raise InputError(f"{description} has none of the methods {', '.join(METHOD_NAMES)}")
        for name, required_name in _REQUIRED_METHODS.items():
            if name in self.methods and required_name not in self.methods:
                raise InputError(f"{description} has {name}, which requires {required_name}")
        if scheme == "central" and (unused_names := sorted(self.methods - _CENTRAL_METHODS)):
            raise InputError(
                f'{description} has {", ".join(unused_names)}, which training.scheme = "central" '
                'never calls; set training.algorithm_factory to "" or to an algorithm without them'
            )

    def _create_sample_extras(self, parameters: Tensors, context: RoundContext) -> Tensors:
        """Return extras with the shapes of every round's, which are needed before any round.

        The earlier methods may reject a sample, so they get one only if `compute_extras` fails alone.
        """
        change = {name: np.zeros_like(value) for name, value in parameters.items()}
        with contextlib.suppress(InputError):
            return self._create_tensors("compute_extras", change, context)
        generator = np.random.default_rng(0)
        change = copy_tensors(
            {name: generator.normal(0, 0.01, value.shape) for name, value in parameters.items()}
        )
        try:
            if "correct_gradient" in self.methods:
                for name, value in copy_tensors(parameters).items():
                    arguments = name, change[name].copy(), value, context
                    self._instance.call_method("correct_gradient", lambda _: None, *arguments)
            change = self._create_tensors("correct_change", change, context) or change
            return self._create_tensors("compute_extras", change, context)
        except (InputError, PluginError) as error:
            raise InputError(
                f"{error}. This call has a sample change, to find the shapes of the extras. No "
                "compute_loss precedes it, so an attribute which that method sets needs a default"
            ) from error

    def _create_tensors(self, method_name: str, *values: object) -> Tensors:
        def convert_result(result: Any) -> Tensors:
            entries = sorted(require_dictionary(result).items())
            shapes = {name: tuple(np.shape(value)) for name, value in entries}
            if (byte_count := 4 * sum(map(math.prod, shapes.values()))) > self._max_byte_count:
                raise ValueError(
                    f"the result has {byte_count:,} bytes; the limit is {self._max_byte_count:,}"
                )
            tensors = convert_tensors(result, shapes)
            # Only the shapes of the extras count, because this call has no real change.
            return tensors if method_name == "compute_extras" else require_finite(tensors)

        if method_name not in self.methods:
            return {}
        try:
            return self._instance.call_method(method_name, convert_result, *values)
        except PluginError as error:
            raise InputError(str(error)) from error


def load_algorithm(
    scenario: Scenario, tensors: Tensors, untrained_names: Collection[str]
) -> Algorithm | None:
    """Return the scenario's algorithm, if it has one, for a model with the initial `tensors`."""
    factory = find_plugin(scenario, "training.algorithm_")
    if factory is None:
        return None
    parameters = {name: tensors[name] for name in sorted(tensors) if name not in untrained_names}
    return Algorithm(factory, scenario, parameters)


def uses_unlabelled_clips(scenario: Scenario) -> bool:
    """Return whether the job's sensors draw them. The partition is the same in all its phases."""
    with check_optional_arguments(scenario.runtime.strict_inputs):
        factories = [find_plugin(phase, "training.algorithm_") for phase in scenario.list_phases()]
        flags = {
            factory is not None
            and _read_unlabelled_flag(PluginInstance(factory, scenario.seed), factory)
            for factory in factories
        }
    if len(flags) > 1:
        raise InputError(
            "training.algorithm_factory: a fork must keep uses_unlabelled_clips, because that "
            "decides which sensors train; start the source with an algorithm that has the same "
            "value, or start the new job from model.initial_weights_path"
        )
    return flags.pop()


def _read_unlabelled_flag(instance: PluginInstance, factory: Factory) -> bool:
    if instance.get_attribute("uses_unlabeled_clips", None) is not None:
        raise InputError(
            f"{factory.description}: nothing reads uses_unlabeled_clips; rename it to "
            "uses_unlabelled_clips"
        )
    flag = instance.get_attribute("uses_unlabelled_clips", False)
    if not isinstance(flag, bool | np.bool_):
        raise InputError(
            f"{factory.description}: uses_unlabelled_clips is a {type(flag).__name__}, expected "
            "True or False"
        )
    return bool(flag)


def describe_shapes(algorithm: Algorithm | None) -> list[dict[str, tuple[int, ...]]]:
    """Return the shapes of the broadcast, the extras and the relay state."""
    if algorithm is None:
        return [{}, {}, {}]
    layouts = algorithm.broadcast_layout, algorithm.extras_layout, algorithm.relay_state_layout
    return [layout.shapes for layout in layouts]


def copy_tensors(tensors: Tensors) -> Tensors:
    return {name: np.array(value, np.float32) for name, value in tensors.items()}


def add_prefix(prefix: str, tensors: Tensors) -> Tensors:
    return {prefix + name: value for name, value in tensors.items()}

"""The stage of a user's own code, which finds state outside the `state_dict` while the job runs."""

import contextlib
from collections.abc import Callable, Collection, Iterator, Sequence
from types import FunctionType, ModuleType
from typing import Any, NamedTuple, TypeVar

import numpy as np
import torch
from torch import nn

from orbitsplit.errors import InputError, JobError
from orbitsplit.learning.layout import FloatArray, Tensors
from orbitsplit.learning.models.model_threads import ModelThreads
from orbitsplit.learning.models.stages import Batch
from orbitsplit.learning.models.torch_calls import describe_module, join_layers
from orbitsplit.learning.models.torch_halves import Half
from orbitsplit.learning.models.torch_reference import (
    GRADIENT_TOLERANCE,
    MAX_TIE_TOLERANCE,
    is_close,
)
from orbitsplit.learning.models.torch_snapshot import (
    Changes,
    StateSnapshot,
    describe_late_state,
    inspect_pass_code,
)
from orbitsplit.learning.models.torch_stage import TorchStage, is_custom
from orbitsplit.learning.models.torch_state import is_library, is_user_namespace, list_names
from orbitsplit.learning.repeatability import NameTracer
from orbitsplit.learning.seeding import save_generators
from orbitsplit.user_code.workspace import watch_call

STATE_TOLERANCE = 1e-4  # of a tensor's norm. A cached value may be rounded unlike a computed one.
REPETITION_PERIOD = 16  # A half's seed advances by an odd number, so one step in 16 is repeated.

_Result = TypeVar("_Result")


class _Comparison(NamedTuple):
    """The two forward passes of a step that is repeated."""

    initial_context: Any
    carried_context: Any
    initial_changes: Changes  # that the pass from the initial state made
    carried_changes: Changes  # that the other pass started from
    tolerance: float

    @property
    def outputs(self) -> Any:
        return self.initial_context.outputs


@contextlib.contextmanager
def _watch_pass() -> Iterator[None]:
    try:
        with watch_call():
            yield
    except InputError as error:
        raise JobError(str(error)) from error


def _list_pass_names(
    modules: Sequence[tuple[str, nn.Module]], tensors: Collection[torch.Tensor]
) -> set[str]:
    """Return the names in the user's code, and in the installed layers and functions that it calls."""
    code = inspect_pass_code(modules, tensors)
    functions = [*code.objects, *(vars(type(module)).get("forward") for _, module in modules)]
    imported = [vars(item) for item in code.objects if type(item) is ModuleType]
    functions += [namespace.get(name) for namespace in imported for name in code.names]
    return code.names.union(
        *(
            list_names(function.__code__)
            for function in functions
            if type(function) is FunctionType
            and not (
                is_library(str(function.__module__)) or is_user_namespace(function.__globals__)
            )
        )
    )


class GuardedStage(TorchStage):
    """Computes each pass from the state that its modules had at construction.

    So no result depends on what a process computed earlier. PyTorch would instead carry the state
    from pass to pass. While the two states differ, each pass runs on both, and different results
    raise `JobError`. A cache or a temporary value therefore costs time, but is accepted. Some
    passes of the user's code run twice in any case, and all if it names a clock or a generator
    that can be unseeded.
    """

    def __init__(self, *arguments: Any) -> None:
        super().__init__(*arguments)
        # The user's code in the other half may reconfigure a standard layer too.
        layers = self.layers if any(map(is_custom, self.model.modules())) else []
        modules = [pair for each in layers for pair in each.module.named_modules(None, each.prefix)]
        if any(isinstance(module, Half) for _, module in modules):  # It runs the outer `forward`.
            modules = list(self.model.named_modules())
        self._custom_layers = [describe_module(*pair) for pair in modules if is_custom(pair[1])]
        tensors = self.model.state_dict(keep_vars=True).values()
        self._snapshot = StateSnapshot(modules, tensors)
        self._evaluation_count = 0
        self._pass_names = _list_pass_names(modules, tensors)
        self._tracer = NameTracer(self._pass_names)
        self._threads = ModelThreads([module for _, module in modules if self._custom_layers])

    @property
    def _repetition_period(self) -> int:
        return 1 if self._tracer.has_unrepeatable_name else REPETITION_PERIOD

    def _call_layers(self, values: Any) -> Any:
        self._threads.restart_after_fork()
        with self._tracer.trace_call("forward" if self.model.training else "evaluate"):
            return super()._call_layers(values)

    def record_streams(self) -> None:
        self._snapshot.record_streams()

    def has_changed_state(self) -> bool:
        return bool(self._snapshot.find_changes())

    @contextlib.contextmanager
    def isolate_state(self) -> Iterator[list[str]]:
        """Run a block from the initial state, and undo it.

        The list then has the reasons why a later run might differ.
        """
        carried_changes, reasons = self._snapshot.replace_changes({}), list[str]()
        tracer, self._tracer = self._tracer, NameTracer(self._pass_names)
        try:
            with _watch_pass():
                yield reasons
        finally:
            changes = self._snapshot.replace_changes(carried_changes)
            reasons += [f"it changes {each}" for each in self._snapshot.describe_changes(changes)]
            reasons += ["it names a clock or a generator"] * self._tracer.has_unrepeatable_name
            self._tracer = tracer

    @_watch_pass()
    def forward(self, inputs: Batch, tensors: Tensors, seed: int) -> tuple[FloatArray, Any]:
        is_repeated = self._custom_layers and seed % self._repetition_period == 0
        if not ((changes := self._snapshot.find_changes()) or is_repeated):
            return super().forward(inputs, tensors, seed)
        copies, forward = dict(tensors), super().forward
        (carried_output, carried_context), (output, context), initial_changes = self._run_twice(
            lambda: forward(inputs, self._copy_tensors(tensors, copies), seed),
            lambda: forward(inputs, tensors, seed),
            {},
        )
        self._compare_passes(changes, carried_output, output, copies, tensors)
        # A difference of rounding can cross a tie.
        is_equal = np.array_equal(carried_output, output)
        tolerance = STATE_TOLERANCE if is_equal else MAX_TIE_TOLERANCE
        return output, _Comparison(context, carried_context, initial_changes, changes, tolerance)

    @_watch_pass()
    def backward(
        self, context: Any, gradient: Batch, gradients: Tensors, needs_input_gradient: bool
    ) -> FloatArray | None:
        if not isinstance(context, _Comparison):
            return super().backward(context, gradient, gradients, needs_input_gradient)
        if context.outputs and context.carried_context.outputs:
            context.carried_context.outputs.gradients = context.outputs.gradients
        initial = dict(gradients.items())
        carried = {name: value.copy() for name, value in initial.items()}
        backward = super().backward
        carried_result, result, _ = self._run_twice(
            lambda: backward(context.carried_context, gradient, carried, needs_input_gradient),
            lambda: backward(context.initial_context, gradient, gradients, needs_input_gradient),
            context.initial_changes,
        )
        pairs = [(carried[name], value) for name, value in initial.items()]
        noise = GRADIENT_TOLERANCE * np.linalg.norm([np.linalg.norm(pair[1]) for pair in pairs])
        if result is not None and carried_result is not None:
            pairs.append((carried_result, result))
        if (result is None) != (carried_result is None) or not all(
            is_close(*pair, context.tolerance, float(np.nan_to_num(noise))) for pair in pairs
        ):
            raise self._describe_difference(context.carried_changes)
        return result

    @_watch_pass()
    def evaluate(self, inputs: Batch, tensors: Tensors) -> FloatArray:
        is_repeated = self._custom_layers and self._evaluation_count % self._repetition_period == 0
        self._evaluation_count += 1
        if not ((changes := self._snapshot.find_changes()) or is_repeated):
            return super().evaluate(inputs, tensors)
        copies, evaluate = dict(tensors), super().evaluate
        carried_output, output, _ = self._run_twice(
            lambda: evaluate(inputs, self._copy_tensors(tensors, copies)),
            lambda: evaluate(inputs, tensors),
            {},
        )
        self._compare_passes(changes, carried_output, output, copies, tensors)
        return output

    def _copy_tensors(self, tensors: Tensors, copies: Tensors) -> Tensors:
        """Return `copies`, with new copies of the `tensors` that a pass may modify."""
        copies.update({name: tensors[name].copy() for name in self._carried_names})
        return copies

    def _run_twice(
        self, run_carried: Callable[[], _Result], run_initial: Callable[[], _Result], start: Changes
    ) -> tuple[_Result, _Result, Changes]:
        """Return both results, and the state that `run_initial` reached from `start`.

        The modules keep the state of `run_carried`, and the generators that of `run_initial`.
        """
        restore_generators = save_generators()
        carried_result = run_carried()
        restore_generators()
        carried_changes = self._snapshot.replace_changes(start)
        initial_result = run_initial()
        return carried_result, initial_result, self._snapshot.replace_changes(carried_changes)

    def _compare_passes(
        self,
        changes: Changes,
        carried_output: FloatArray,
        output: FloatArray,
        carried_tensors: Tensors,
        tensors: Tensors,
    ) -> None:
        pairs = [(carried_tensors[name], tensors[name]) for name in self._carried_names]
        if not all(
            is_close(*pair, STATE_TOLERANCE, 0) for pair in [(carried_output, output), *pairs]
        ):
            raise self._describe_difference(changes)

    def _describe_difference(self, changes: Changes) -> JobError:
        if changes:
            return describe_late_state(self._snapshot.describe_changes(changes))
        return JobError(
            f"model.factory: {join_layers(self._custom_layers, ' or ')} gave two results for the same "
            "input; a layer may use only its input, its half's state_dict and the global random "
            "generators, and no clock or unseeded generator"
        )

"""Finds cuts in a PyTorch model's forward pass, and applies a codec at one inside the front."""

import contextlib
import dataclasses
import functools
import itertools
import math
from collections import Counter
from collections.abc import Callable
from typing import Any, NamedTuple

import torch
from torch import nn

from orbitsplit.learning.layout import FloatArray, Tensors
from orbitsplit.learning.models.stages import (
    Batch,
    Chain,
    Crossing,
    CrossingStage,
    Cut,
    Division,
    SplitModel,
)
from orbitsplit.learning.models.torch_calls import intercept_calls, replace_activations
from orbitsplit.learning.models.torch_cuts import Halves, resolve_cut, run_first_pass
from orbitsplit.learning.models.torch_model import TracedModel
from orbitsplit.learning.models.torch_stage import TorchStage, convert_to_numpy, convert_to_torch
from orbitsplit.learning.models.torch_trace import describe_pass_failure


class _Position(NamedTuple):
    """The activations of a cut are the output of this call of `module`, counted from 1."""

    module: nn.Module
    call_number: int


def _locate_cut(model: nn.Module, cut: Cut, input_shape: tuple[int, ...]) -> _Position | float:
    """Return -inf for a cut before the first layer, and inf for one after the last."""
    if not isinstance(halves := resolve_cut(model, cut, input_shape), Halves):
        return _Position(model.get_submodule(halves), 1)
    if not (halves.front and halves.back):
        return math.inf if halves.front else -math.inf
    last = halves.front[-1][1]  # One instance, such as an activation, can be several layers.
    modules = (inner for _, each in halves.front for inner in each.named_modules(None, "", False))
    return _Position(last, sum(module is last for _, module in modules))


def rank_module_cuts(model: nn.Module, input_shape: tuple[int, ...]) -> Callable[[Cut], float]:
    """Return a function that is larger for a cut that is later in the forward pass."""
    ranks: dict[_Position, int] = {}
    call_counts = Counter[nn.Module]()

    def record_call(module: nn.Module, call: Any, /, *arguments: Any, **keywords: Any) -> Any:
        output = call(*arguments, **keywords)
        call_counts[module] += 1
        ranks[_Position(module, call_counts[module])] = len(ranks)
        return output

    def rank_cut(cut: Cut) -> float:
        """The checks of a cut refuse a module that is not called, whatever its rank."""
        position = _locate_cut(model, cut, input_shape)
        return ranks.get(position, -1) if isinstance(position, _Position) else position

    handlers = [(module, functools.partial(record_call, module)) for module in model.modules()]
    try:
        with intercept_calls(handlers):
            run_first_pass(model, input_shape)
    except (Exception, SystemExit) as error:
        raise describe_pass_failure(error, input_shape) from error
    return rank_cut


def build_crossing_fronts(
    traced: TracedModel,
    model: SplitModel,
    input_shape: tuple[int, ...],
    cuts: tuple[Cut | None, ...],
) -> tuple[Chain, ...]:
    """Return the front of `model` with a crossing at each of `cuts`. None stands for its output.

    A kernel fuses layers, so PyTorch runs a front with a crossing between two of them.
    """
    own = model.division or Division()
    division = Division(frozen_names=own.frozen_names, exact_names=own.exact_names)

    @functools.cache
    def build_front(cut: Cut | None) -> Chain:
        if cut is None:
            return model.append_crossing()
        if not isinstance(position := _locate_cut(traced.module, cut, input_shape), _Position):
            return model.front.insert_stage(0, CrossingStage(input_shape))
        front = traced.split(division, is_guarded=True).front
        (stage,) = front.stages
        assert isinstance(stage, TorchStage)
        front.stages = [_InterceptingStage(stage, position)]
        return front

    return tuple(map(build_front, cuts))


@dataclasses.dataclass(frozen=True)
class _InterceptingStage:
    """Runs `stage` with a crossing at `position`."""

    stage: TorchStage
    position: _Position
    crossing: Crossing | None = None  # of one session; see `Chain.bind_crossing`

    def forward(self, inputs: Batch, tensors: Tensors, seed: int) -> tuple[FloatArray, Any]:
        assert self.crossing
        functions = (
            _cache_result(self.crossing.send_activations),
            _cache_result(self.crossing.return_gradient),
        )

        def enclose_pass(clip_count: int) -> Any:
            call_numbers = itertools.count(1)

            def cross_output(call: Any, /, *arguments: Any, **keywords: Any) -> Any:
                output = call(*arguments, **keywords)
                if next(call_numbers) != self.position.call_number:
                    return output
                return replace_activations(output, lambda item: _apply_crossing(item, *functions))

            return intercept_calls([(self.position.module, cross_output)])

        self.stage.enclose_training_pass = enclose_pass
        try:
            return self.stage.forward(inputs, tensors, seed)
        finally:
            self.stage.enclose_training_pass = contextlib.nullcontext

    def backward(
        self, context: Any, gradient: Batch, gradients: Tensors, needs_input_gradient: bool
    ) -> FloatArray | None:
        return self.stage.backward(context, gradient, gradients, needs_input_gradient)

    def evaluate(self, inputs: Batch, tensors: Tensors) -> FloatArray:
        raise NotImplementedError("an evaluation crosses no link")

    def runs_user_code(self, context: Any) -> bool:
        return True

    def record_streams(self) -> None:
        if record_streams := getattr(self.stage, "record_streams", None):
            record_streams()


_Transfer = Callable[[torch.Tensor], torch.Tensor]


def _cache_result(transfer: Callable[[FloatArray], FloatArray]) -> _Transfer:
    """A guarded stage repeats some passes, but a codec with state must see each tensor once."""
    results: dict[bytes, FloatArray] = {}

    def transfer_tensor(tensor: torch.Tensor) -> torch.Tensor:
        values = convert_to_numpy(tensor.float()).ravel()
        if (key := values.tobytes()) not in results:
            results[key] = transfer(values)
        result = convert_to_torch(results[key], tuple(tensor.shape[1:]))
        return torch.empty_like(tensor).copy_(result)

    return transfer_tensor


class _CrossingFunction(torch.autograd.Function):
    @staticmethod
    def forward(context: Any, values: torch.Tensor, send: _Transfer, receive: _Transfer) -> Any:
        context.receive = receive
        return send(values)

    @staticmethod
    def backward(context: Any, *gradients: Any) -> Any:
        return context.receive(gradients[0]), None, None


_apply_crossing: Callable[[torch.Tensor, _Transfer, _Transfer], torch.Tensor] = (
    _CrossingFunction.apply
)

"""Measures all valid cuts of a user's model in one training step."""

import bisect
import functools
import itertools
from collections.abc import Collection
from typing import Any, NamedTuple

import torch
from torch import nn
from torch.autograd.graph import saved_tensors_hooks

from orbitsplit.learning.layout import FloatArray
from orbitsplit.learning.models.cut_costs import CutCost
from orbitsplit.learning.models.torch_calls import get_logits, intercept_calls, list_tensors
from orbitsplit.learning.models.torch_cuts import is_plain_sequence, trace_model
from orbitsplit.learning.models.torch_dispatch import identify_storage
from orbitsplit.learning.models.torch_flops import FlopCounter
from orbitsplit.learning.models.torch_halves import find_front_names
from orbitsplit.learning.models.torch_stage import create_root, propagate_gradient
from orbitsplit.learning.seeding import seed_generators


class _Progress(NamedTuple):
    """The totals of a forward pass up to a submodule's output."""

    flop_count: int
    next_node_number: int  # Autograd numbers its nodes in the order of their creation.
    saved_byte_count: int
    largest_value_count: int


class _StepMeter(FlopCounter):  # type: ignore[no-untyped-call]
    def __init__(self, model: nn.Module, clips: torch.Tensor) -> None:
        super().__init__()
        self.progress: dict[nn.Module, _Progress] = {}
        self._saved_byte_count = self._largest_count = 0
        tensors = [clips, *model.parameters(), *model.buffers()]
        self._kept_tensors = {identify_storage(tensor): tensor for tensor in tensors}
        self._node_flops: list[tuple[int, int]] = []  # by the node's number
        handlers = [(each, functools.partial(self._measure_call, each)) for each in model.modules()]
        with self.count_flops():
            with intercept_calls(handlers), saved_tensors_hooks(self._save_tensor, lambda x: x):
                self.logits = get_logits(model(clips))
            if self.logits.requires_grad:
                propagate_gradient((create_root(self.logits), torch.ones_like(self.logits)))
        self._node_flops.sort()
        self._sums = [0, *itertools.accumulate(count for _, count in self._node_flops)]

    def count_front_flops(self, progress: _Progress) -> int:
        node_count = bisect.bisect_left(self._node_flops, (progress.next_node_number,))
        return progress.flop_count + self._sums[node_count]

    def _measure_call(
        self, module: nn.Module, call: Any, /, *arguments: Any, **keywords: Any
    ) -> Any:
        output = call(*arguments, **keywords)
        self._largest_count = max([self._largest_count, *map(torch.numel, list_tensors(output))])
        self.progress[module] = _Progress(
            self.get_mean(1).get_total(),
            torch.autograd._get_sequence_nr(),  # type: ignore[attr-defined]
            self._saved_byte_count,
            self._largest_count,
        )
        return output

    def _save_tensor(self, tensor: torch.Tensor) -> torch.Tensor:
        if tensor.layout == torch.strided and identify_storage(tensor) not in self._kept_tensors:
            self._kept_tensors[identify_storage(tensor)] = tensor.detach()
            self._saved_byte_count += tensor.untyped_storage().nbytes()
        return tensor.detach()

    def __torch_dispatch__(
        self, function: Any, types: Any, arguments: Any = (), keywords: Any = None
    ) -> Any:
        earlier_count = self.get_mean(1).get_total()
        output = super().__torch_dispatch__(function, types, arguments, keywords)
        if node := torch._C._current_autograd_node():
            count = self.get_mean(1).get_total() - earlier_count
            self._node_flops.append((node._sequence_nr(), count))
        return output


def list_module_cuts(
    model: nn.Module, clips: FloatArray, frozen_names: Collection[str]
) -> list[CutCost]:
    """Return them in the order of the forward pass, for one sensor's batch `clips`."""
    input_shape, clip_count = clips.shape[1:], len(clips)
    trace = trace_model(model, input_shape)
    model.train()
    seed_generators(0)
    meter, state = _StepMeter(model, torch.tensor(clips)), model.state_dict(keep_vars=True)
    child_names = list(model._modules) if is_plain_sequence(model) else []
    numbers: dict[str, int | str] = {name: number for number, name in enumerate(child_names, 1)}
    costs = [CutCost(0, input_shape)]
    for name in [*trace.list_valid_cuts(), *([] if child_names else [""])]:
        if not (progress := meter.progress.get(model.get_submodule(name))):
            continue  # This step has taken another branch.
        names = find_front_names(model, name, trace) if name else state.keys()
        costs.append(
            CutCost(
                numbers.get(name, name),
                trace.get_activation_shape(name) if name else tuple(meter.logits.shape[1:]),
                sum(state[key].numel() for key in names),
                sum(state[key].numel() for key in names if key not in frozen_names),
                sum(state[key].numel() for key in names if state[key].requires_grad),
                -(-meter.count_front_flops(progress) // clip_count),
                progress.saved_byte_count,
                progress.largest_value_count // clip_count,
            )
        )
    return costs

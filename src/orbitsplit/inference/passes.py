"""Evaluates a loaded model as a job does, or with temporary values that leave it unchanged."""

import contextlib
import copy
import math
from collections.abc import Iterator
from typing import Any

import torch
from torch import nn

from orbitsplit.learning.layout import FloatArray, Tensors
from orbitsplit.learning.models.stages import PROBE_CLIP_COUNT
from orbitsplit.learning.models.torch_bindings import load_state
from orbitsplit.learning.seeding import seed_generators


class _Seeding(nn.Module):
    def forward(self, values: torch.Tensor) -> torch.Tensor:
        seed_generators(0)
        return values


def add_seeding(model: nn.Sequential, cut: int) -> nn.Sequential:
    """Return a view that seeds each half as a job does, for layers that are random in evaluation."""
    view, children = copy.copy(model), list(model)
    view._modules = nn.Sequential(_Seeding(), *children[:cut], _Seeding(), *children[cut:])._modules
    return view


def compute_logits(
    model: nn.Sequential, cut: int, tensors: Tensors, clips: FloatArray
) -> FloatArray:
    """Return those of the `state_dict` `tensors`."""
    with torch.no_grad(), _preserve_state(model):
        load_state(model, {name: value.copy() for name, value in tensors.items()})
        logits: FloatArray = add_seeding(model.eval(), cut)(torch.tensor(clips)).numpy().copy()
    return logits


def run_first_pass(model: nn.Module, input_shape: tuple[int, ...]) -> None:
    """Repeat the pass that follows a job's first call of the factory, and may cache random values."""
    with contextlib.suppress(Exception, SystemExit), torch.no_grad(), _preserve_state(model):
        model.eval()(torch.zeros(PROBE_CLIP_COUNT, *input_shape))


@contextlib.contextmanager
def invalidate_state(model: nn.Module) -> Iterator[None]:
    """Temporarily overwrite the `state_dict`, so that a result shows any use of it."""
    with _preserve_state(model):
        for tensor in model.state_dict().values():
            tensor.fill_(math.nan if tensor.is_floating_point() else 1)
        yield


@contextlib.contextmanager
def _preserve_state(model: nn.Module) -> Iterator[None]:
    """Give the `state_dict` temporary memory, because other instances may share its tensors."""
    state = {id(tensor): tensor for tensor in model.state_dict(keep_vars=True).values()}
    values = [(each, each.data) for each in state.values() if not nn.parameter.is_lazy(each)]
    modes = [(module, module.training) for module in model.modules()]
    tables: list[Any] = [
        table for module in model.modules() for table in (module._parameters, module._buffers)
    ]
    entries = [(table, *item) for table in tables for item in table.items() if id(item[1]) in state]
    try:
        for tensor, value in values:
            tensor.data = value.clone()
        model.train()
        yield
    finally:
        try:
            model.train()  # It clears a layer's cache for evaluation.
        finally:
            for table, key, tensor in entries:
                table[key] = tensor
            for tensor, value in values:
                tensor.data = value
            for module, is_training in modes:
                module.training = is_training

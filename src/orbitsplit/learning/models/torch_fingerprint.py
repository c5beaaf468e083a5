"""Identifies the function that a model's code computes, whatever its trained weights are."""

import contextlib
import itertools
import math
import zlib
from collections.abc import Iterator, Sequence
from typing import Any

import numpy as np
import torch
from torch import nn

from orbitsplit.learning.layout import Tensors
from orbitsplit.learning.models.torch_bindings import load_state
from orbitsplit.learning.models.torch_operation_limit import (
    OperationCounter,
    OperationLimitExceeded,
)
from orbitsplit.learning.seeding import CONSTRUCTION_SEED, seed_generators

PROBE_CLIP_COUNT = 2
_MAX_OPERATION_COUNT = 1_000_000  # of the pass of zeros
# Another pass may have this multiple of that pass's operations, and these extra ones.
_OPERATION_FACTOR, _EXTRA_OPERATION_COUNT = 4, 10_000
_PASS_ERRORS = (Exception, SystemExit, OperationLimitExceeded)
_RELATIVE_TOLERANCE = 1e-2  # Another CPU type may round a quantising layer differently.


def compute_fingerprint(
    model: nn.Module, input_shape: tuple[int, ...], initial_tensors: Tensors
) -> list[float]:
    """Return one clip's logits for version 0, with trained parameters seeded by their names.

    The result depends on no value that loading a version replaces, unless `initial_tensors` is
    empty. It is empty if `model` rejects every attempt. The `state_dict` is left unchanged.
    """
    # A loop may not converge for drawn values, but every job begins with a pass of zeros.
    counter = OperationCounter(_MAX_OPERATION_COUNT)
    with (
        contextlib.suppress(*_PASS_ERRORS),
        _prepare_pass(model, initial_tensors),
        counter.limit_operations(),
    ):
        seed_generators(CONSTRUCTION_SEED)
        model(torch.zeros(PROBE_CLIP_COUNT, *input_shape))
    max_operation_count = _OPERATION_FACTOR * counter.operation_count + _EXTRA_OPERATION_COUNT
    # A logarithm needs positive clips, and after a trained layer also that layer's own weights.
    clips = _draw_values("", (PROBE_CLIP_COUNT, *input_shape))
    for draws_parameters, values in itertools.product((True, False), (clips, clips.sigmoid())):
        with (
            contextlib.suppress(*_PASS_ERRORS),
            _prepare_pass(model, initial_tensors, draws_parameters),
        ):
            seed_generators(CONSTRUCTION_SEED)
            with OperationCounter(max_operation_count).limit_operations():
                logits = model(values.clone())[0]
            if logits.isfinite().all():
                return logits.tolist()  # type: ignore[no-any-return]
    return []


def run_first_pass(model: nn.Module, input_shape: tuple[int, ...]) -> None:
    """Repeat the pass that follows a job's first call of the factory, and may cache random values."""
    with contextlib.suppress(*_PASS_ERRORS), _prepare_pass(model, {}):
        model(torch.zeros(PROBE_CLIP_COUNT, *input_shape))


@contextlib.contextmanager
def _prepare_pass(
    model: nn.Module, tensors: Tensors, draws_parameters: bool = False
) -> Iterator[None]:
    """Put `model` in evaluation mode, with a temporary copy of `tensors`."""
    with torch.no_grad(), _preserve_state(model):
        if tensors:
            load_state(model, {name: value.copy() for name, value in tensors.items()})
        if draws_parameters:
            _draw_parameters(model)
        model.eval()
        yield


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


def _draw_parameters(model: nn.Module) -> None:
    for name, parameter in model.named_parameters():
        if parameter.requires_grad and not nn.parameter.is_lazy(parameter):
            values = _draw_values(name, parameter.shape)
            scale = math.sqrt(2 / max(1, math.prod(parameter.shape[1:])))
            parameter.copy_(values * scale if parameter.ndim > 1 else values.sigmoid())


def is_other_function(actual: Sequence[float], expected: Sequence[float]) -> bool:
    """Return whether two fingerprints exist, and differ by more than rounding."""
    if not actual or not expected:
        return False
    if len(actual) != len(expected):
        return True
    return math.dist(actual, expected) > _RELATIVE_TOLERANCE * math.hypot(*expected)


def _draw_values(name: str, shape: Sequence[int]) -> torch.Tensor:
    # Only the legacy generator's sequence is the same in all versions of NumPy.
    generator = np.random.RandomState(zlib.crc32(name.encode()))
    return torch.tensor(generator.standard_normal(tuple(shape)), dtype=torch.float32)

"""Decides the floating-point types of a user's model."""

import contextlib
from collections.abc import Callable

import torch
from torch import nn

from orbitsplit.learning.models.torch_cuts import Cut, call_model
from orbitsplit.learning.seeding import seed_generators

CONVERSION_TOLERANCE = 1e-5  # of the norm of a half's output
_PROBE_CLIP_COUNT = 4


def create_converted_module(
    create_module: Callable[[], nn.Module], cut: Cut, input_shape: tuple[int, ...]
) -> nn.Module:
    """Return a new model in float32, except for the float64 tensors of one that can keep them.

    It cannot if it fails on float32 clips. One that has float64 values at `cut` or as its output
    is converted only if that changes neither, and `TracedModel` refuses it otherwise.
    """
    model = _widen_tensors(create_module())
    if all(tensor.dtype != torch.float64 for tensor in (*model.parameters(), *model.buffers())):
        return model
    outputs = _run_halves(model, cut, input_shape)  # It may fill caches, so `model` is discarded.
    if outputs and any(output.dtype != torch.float32 for output in outputs):
        converted = _run_halves(create_module().float(), cut, input_shape)
        if converted and all(map(_is_close, converted, outputs)):
            outputs = None
    return _widen_tensors(create_module()) if outputs else create_module().float()


def _widen_tensors(model: nn.Module) -> nn.Module:
    def widen_tensor(tensor: torch.Tensor) -> torch.Tensor:
        is_narrow = tensor.is_floating_point() and tensor.dtype != torch.float64
        return tensor.float() if is_narrow else tensor

    model._apply(widen_tensor)  # type: ignore[no-untyped-call]
    return model


def _run_halves(
    model: nn.Module, cut: Cut, input_shape: tuple[int, ...]
) -> list[torch.Tensor] | None:
    """Return each half's output in both modes, or None if a pass fails."""
    outputs = []

    def record_output(values: torch.Tensor) -> torch.Tensor:
        outputs.append(values.detach().clone())
        return values

    seed_generators(0)
    with contextlib.suppress(Exception):
        for is_training in (False, True):
            model.train(is_training)
            values = torch.randn(_PROBE_CLIP_COUNT, *input_shape, dtype=torch.float32)
            with torch.set_grad_enabled(is_training):
                record_output(call_model(model, cut, values, record_output))
        return outputs
    return None


def _is_close(actual: torch.Tensor, expected: torch.Tensor) -> bool:
    return actual.shape == expected.shape and bool(
        (actual - expected).square().sum() <= CONVERSION_TOLERANCE**2 * expected.square().sum()
    )

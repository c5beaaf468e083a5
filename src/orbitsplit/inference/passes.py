"""Evaluates a loaded model as a job does, or with temporary values that leave it unchanged."""

import contextlib
import math
from collections.abc import Iterator

import torch
from torch import nn

from orbitsplit.learning.layout import FloatArray, Tensors
from orbitsplit.learning.models.torch_bindings import load_state
from orbitsplit.learning.models.torch_calls import preserve_state
from orbitsplit.learning.models.torch_cuts import Cut, call_model, run_first_pass
from orbitsplit.learning.seeding import seed_generators


def call_seeded(model: nn.Module, cut: Cut, clips: torch.Tensor) -> torch.Tensor:
    """Return the logits. Each half is seeded as in a job, for layers that are random in evaluation."""

    def seed_half(values: torch.Tensor) -> torch.Tensor:
        seed_generators(0)
        return values

    logits: torch.Tensor = call_model(model, cut, seed_half(clips), seed_half)
    return logits


def compute_logits(model: nn.Module, cut: Cut, tensors: Tensors, clips: FloatArray) -> FloatArray:
    """Return those of the `state_dict` `tensors`."""
    with torch.no_grad(), preserve_state(model):
        load_state(model, {name: value.copy() for name, value in tensors.items()})
        model.eval()
        logits: FloatArray = call_seeded(model, cut, torch.tensor(clips)).numpy().copy()
    return logits


def repeat_first_pass(model: nn.Module, input_shape: tuple[int, ...]) -> None:
    """Repeat the pass that follows a job's first call of the factory, and may cache random values."""
    with contextlib.suppress(Exception, SystemExit):
        run_first_pass(model, input_shape)


@contextlib.contextmanager
def invalidate_state(model: nn.Module) -> Iterator[None]:
    """Temporarily overwrite the `state_dict`, so that a result shows any use of it."""
    with preserve_state(model):
        for tensor in model.state_dict().values():
            tensor.fill_(math.nan if tensor.is_floating_point() else 1)
        yield

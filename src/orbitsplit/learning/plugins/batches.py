"""The two methods of the user's algorithm that see a batch, as PyTorch tensors."""

from typing import Any

import torch

from orbitsplit.learning.layout import FloatArray
from orbitsplit.learning.plugins.algorithm import RoundContext
from orbitsplit.learning.plugins.instances import PluginInstance, convert_tensor

torch.set_num_threads(1)  # OpenMP's threads do not survive a fork.


def augment_batches(
    instance: PluginInstance, batches: list[tuple[FloatArray, FloatArray]], context: RoundContext
) -> list[tuple[FloatArray, FloatArray]]:
    """All `batches` have clips and targets of the same shapes."""
    clips, targets = batches[0]

    def convert_pair(result: Any) -> tuple[FloatArray, FloatArray]:
        if not (isinstance(result, tuple | list) and len(result) == 2):
            raise TypeError(f"the result is a {type(result).__name__}, expected (clips, targets)")
        return (
            convert_tensor(result[0], clips.shape, "clips"),
            convert_tensor(result[1], targets.shape, "targets"),
        )

    calls = [(convert_pair, (*convert_batch(*batch), context)) for batch in batches]
    return instance.map_method("augment_batch", calls)


def convert_batch(clips: FloatArray, targets: FloatArray) -> tuple[torch.Tensor, torch.Tensor]:
    """Copies have PyTorch's alignment, on which the rounding of MKL's routines can depend."""
    copy = torch.from_numpy(clips).clone(memory_format=torch.contiguous_format)
    return copy, torch.from_numpy(targets).clone()


@torch.enable_grad()
def differentiate_loss(
    instance: PluginInstance, logits: FloatArray, targets: FloatArray, context: RoundContext
) -> tuple[FloatArray, float]:
    """Return the gradient of the user's loss by `logits`, and that loss."""
    leaf = torch.tensor(logits, requires_grad=True)

    def convert_loss(loss: Any) -> tuple[FloatArray, float]:
        if not (isinstance(loss, torch.Tensor) and loss.ndim == 0 and loss.requires_grad):
            found = f"has shape {tuple(loss.shape)}" if hasattr(loss, "shape") else f"is {loss!r}"
            raise TypeError(f"the result {found}, expected a scalar tensor that depends on logits")
        return torch.autograd.grad(loss, leaf)[0].contiguous().numpy(), loss.item()

    return instance.call_method(
        "compute_loss", convert_loss, leaf.clone(), torch.tensor(targets), context
    )

"""The two methods of the user's algorithm that see a batch, as PyTorch tensors."""

import functools
from collections.abc import Iterable, Sequence
from typing import Any

import numpy as np
import torch

from orbitsplit.learning.layout import FloatArray
from orbitsplit.learning.plugins.algorithm import RoundContext
from orbitsplit.learning.plugins.instances import PluginInstance, convert_tensor
from orbitsplit.learning.plugins.loss_batch import LossBatch

torch.set_num_threads(1)  # OpenMP's threads do not survive a fork.

MAX_VIEW_COUNT = 16
_Batch = tuple[FloatArray, FloatArray]  # clips and targets


def count_views(
    instance: PluginInstance, clips: FloatArray, targets: FloatArray, context: RoundContext
) -> int | None:
    """Return the length of the tuple of views in the result, or None if it has one tensor."""

    def count_items(result: Any) -> tuple[int | None]:
        views = _list_views(result)
        if views is not None and not 1 <= len(views) <= MAX_VIEW_COUNT:
            raise ValueError(f"the result has {len(views)} views, expected 1 to {MAX_VIEW_COUNT}")
        return (None if views is None else len(views),)

    arguments = convert_batch(clips, targets)
    return instance.call_method("augment_batch", count_items, *arguments, context)[0]


def augment_batches(
    instance: PluginInstance,
    batches: Iterable[_Batch],
    context: RoundContext,
    view_count: int | None,
) -> list[_Batch]:
    """Return each batch's views, concatenated, and its targets. It calls as it reads `batches`."""

    def convert_pair(batch: _Batch, result: Any) -> _Batch:
        (clips, targets), views = batch, _list_views(result)
        if (count := None if views is None else len(views)) != view_count:
            raise ValueError(
                f"the result has {_describe_views(count)}, but that of the first batch had "
                f"{_describe_views(view_count)}; a round's sizes and times need a constant count"
            )
        arrays = [convert_tensor(view, clips.shape, "clips") for view in views or result[:1]]
        return (
            np.concatenate(arrays) if views else arrays[0],
            convert_tensor(result[1], targets.shape, "targets"),
        )

    calls = (
        (functools.partial(convert_pair, batch), (*convert_batch(*batch), context))
        for batch in batches
    )
    return instance.map_method("augment_batch", calls)


def _list_views(result: Any) -> Sequence[Any] | None:
    """A sequence of single clips, each with three axes, is one batch."""
    if not (isinstance(result, tuple | list) and len(result) == 2):
        raise TypeError(f"the result is a {type(result).__name__}, expected (clips, targets)")
    clips = result[0]
    is_sequence = isinstance(clips, tuple | list)
    return clips if is_sequence and (not clips or getattr(clips[0], "ndim", 0) > 3) else None


def _describe_views(count: int | None) -> str:
    return "one tensor of clips" if count is None else f"a tuple of {count} views"


def convert_batch(clips: FloatArray, targets: FloatArray) -> tuple[torch.Tensor, torch.Tensor]:
    """Copies have PyTorch's alignment, on which the rounding of MKL's routines can depend."""
    copy = torch.from_numpy(clips).clone(memory_format=torch.contiguous_format)
    return copy, torch.from_numpy(targets).clone(memory_format=torch.contiguous_format)


@torch.enable_grad()
def differentiate_loss(
    instance: PluginInstance, batch: LossBatch, context: RoundContext, reads_outputs: bool
) -> tuple[FloatArray, float]:
    """Return the gradient of the user's loss by the logits, and that loss.

    `batch.outputs` gets the gradients of its own tensors.
    """
    leaf, outputs = torch.tensor(batch.logits, requires_grad=True), batch.outputs
    leaves = [leaf, *(outputs.leaves if outputs else ())]

    def select_view(tensor: torch.Tensor, view: int) -> torch.Tensor:
        if tensor.shape[:1] != leaf.shape[:1]:  # It is not by clip, as a scalar is.
            return tensor.clone()
        rows = torch.unflatten(tensor, 0, (-1, batch.view_count or 1, batch.batch_size))[:, view]
        return rows.clone(memory_format=torch.contiguous_format).flatten(0, 1)

    def copy_views(map_tensors: Any) -> Any:
        if batch.view_count is None:
            return map_tensors(torch.clone)
        views = range(batch.view_count)
        return tuple(map_tensors(functools.partial(select_view, view=view)) for view in views)

    def convert_loss(loss: Any) -> tuple[list[Any], float]:
        if not (isinstance(loss, torch.Tensor) and loss.ndim == 0 and loss.requires_grad):
            found = f"has shape {tuple(loss.shape)}" if hasattr(loss, "shape") else f"is {loss!r}"
            raise TypeError(f"the result {found}, expected a scalar tensor that depends on logits")
        # A witness's loss shares the graph up to the arguments.
        gradients = torch.autograd.grad(loss, leaves, retain_graph=True, allow_unused=True)
        if all(each is None for each in gradients):
            raise TypeError("the result depends neither on logits nor on context.outputs")
        arrays = [None if each is None else each.contiguous().numpy() for each in gradients]
        return arrays, loss.item()

    map_outputs = outputs.map_tensors if outputs else lambda function: function(leaf)
    context.step_values.is_labelled = batch.is_labelled
    if reads_outputs:
        context.step_values.create_outputs = functools.partial(copy_views, map_outputs)
    adjusted = leaf + torch.from_numpy(batch.offsets)
    logits = adjusted if batch.view_count is None else copy_views(lambda select: select(adjusted))
    (gradient, *others), loss = instance.call_method(
        "compute_loss", convert_loss, logits, torch.tensor(batch.targets), context
    )
    if outputs:
        outputs.gradients = others
    return np.zeros_like(batch.logits) if gradient is None else gradient, loss

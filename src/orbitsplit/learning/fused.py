"""Whole steps in one native call: the passes of every layer, the loss and plain SGD.

They apply to a chain of block and linear kernels, and use the same kernels as its stages.
"""

import math
from typing import Any

from orbitsplit.learning.kernels import native
from orbitsplit.learning.layout import Array, FloatArray, view_bytes
from orbitsplit.learning.optimizers import is_plain_sgd
from orbitsplit.learning.stages import Chain, ConvStage, LinearStage
from orbitsplit.scenario.sections.learning import Training

FusedChain = tuple[tuple[Any, ...], int, float]  # the layers, value count and learning rate


def fuse_chain(chain: Chain, settings: Training) -> FusedChain | None:
    """Return the native description of `chain`, or None if it must run stage by stage."""
    layers, slices = [], chain.layout.slices
    for stage in chain.stages:
        if not isinstance(stage, ConvStage | LinearStage):
            return None
        offsets = slices[stage.weight_name].start, slices[stage.bias_name].start
        layers.append((isinstance(stage, ConvStage), stage.kernel.shape, *offsets))
    if not layers or not is_plain_sgd(settings) or chain.parameter_count < chain.layout.value_count:
        return None
    return tuple(layers), chain.layout.value_count, settings.learning_rate


def estimate_step_bytes(chain: Chain, clip_count: int) -> int:
    """Return an upper bound on the outputs, masks and gradients of a fused step on `clip_count`."""
    return clip_count * sum(
        5 * math.prod(stage.kernel.output_shape)
        if isinstance(stage, ConvStage)
        else 8 * stage.kernel.shape[1]
        for stage in chain.stages
        if isinstance(stage, ConvStage | LinearStage)
    )


class FusedFronts:
    """Trains fronts on slots: `header_byte_count` bytes for the labels, then a float32 tensor."""

    def __init__(
        self,
        chain: FusedChain,
        images: FloatArray,
        labels: Array,
        batch_size: int,
        header_byte_count: int,
    ) -> None:
        data = view_bytes(images), view_bytes(labels), len(labels), labels.itemsize
        self._settings = (chain, *data, batch_size, header_byte_count)

    def start_fronts(self, starts: list[tuple[Array, int, memoryview]]) -> list[Any]:
        """Return a front for each (clip indices, seed, slot), whose weights the slot holds.

        Replace them by the activations of the first batch of `BatchSampler(clip indices, seed)`.
        """
        pairs = [
            (native.create_front(self._settings, clip_indices.astype("i4").tobytes(), seed), slot)
            for clip_indices, seed, slot in starts
        ]
        native.advance_fronts(pairs, False)
        return [front for front, _ in pairs]

    def step_fronts(self, pairs: list[tuple[Any, memoryview]], is_last: bool) -> None:
        """Replace each (front, slot)'s gradient by the next activations, or last by the weights."""
        native.advance_fronts(pairs, is_last)


def step_back(
    chain: FusedChain,
    weights: FloatArray,
    inputs: list[Any],
    labels: bytes,
    label_byte_count: int,
    batch_size: int,
    logit_adjustment: float,
    added_count: float,
) -> None:
    """Step on the mean loss, and overwrite each sensor's `inputs` with its own loss's gradient."""
    native.step_back(
        chain, weights, inputs, labels, label_byte_count, batch_size, logit_adjustment, added_count
    )

"""Whole steps in one native call: the passes of every layer, the loss and plain SGD.

`FusedPasses` serves all other steps, whose batch, loss, gradient or optimiser passes through Python.
They apply to a chain of block and linear kernels, and use the same kernels as its stages. A plan
holds only numbers, so a process that has one trains without building the model or the merger.
"""

import json
import math
from collections.abc import Sequence
from dataclasses import dataclass
from typing import Any, NamedTuple, cast

import numpy as np

from orbitsplit.data.clip_array import ClipArray, Images
from orbitsplit.learning.kernels import allocate_array, native
from orbitsplit.learning.layout import (
    Array,
    Buffer,
    FloatArray,
    format_tensors,
    parse_tensors,
    view_bytes,
)
from orbitsplit.learning.merge.checksums import generate_coefficients
from orbitsplit.learning.merge.merger import Merger, Update
from orbitsplit.learning.models.stages import Batch, Chain, ConvStage, LinearStage, SplitModel
from orbitsplit.learning.training.losses import ABSENT_CLASS_COUNT, is_multilabel
from orbitsplit.learning.training.optimizers import is_plain_sgd
from orbitsplit.learning.training.sampler import BatchSampler
from orbitsplit.scenario.sections.learning import Training

FusedLayers = tuple[tuple[Any, ...], ...]
FusedChain = tuple[FusedLayers, int, float]  # the layers, value count and learning rate
FusedLoss = tuple[int, int, float, float, float]
# Of each tensor: its offsets in the half's vector, the version's values and the payload; its size.
Segments = tuple[tuple[int, int, int, int], ...]

_DEFECTS = (None, "out_of_range", "non_finite")


def fuse_layers(chain: Chain) -> FusedLayers | None:
    """Return the native description of `chain`, or None if it must run stage by stage."""
    layers, slices = [], chain.layout.slices
    for stage in chain.stages:
        if not isinstance(stage, ConvStage | LinearStage):
            return None
        if not {stage.weight_name, stage.bias_name} <= slices.keys():  # It is frozen.
            return None
        offsets = slices[stage.weight_name].start, slices[stage.bias_name].start
        layers.append((isinstance(stage, ConvStage), stage.kernel.shape, *offsets))
    value_count = sum(
        math.prod(chain.layout.shapes[name])
        for stage in cast(list[ConvStage | LinearStage], chain.stages)
        for name in (stage.weight_name, stage.bias_name)
    )
    is_complete = value_count == chain.parameter_count == chain.layout.value_count
    return tuple(layers) if layers and is_complete else None


def fuse_chain(chain: Chain, settings: Training) -> FusedChain | None:
    """Return the description of whole steps of `chain`, or None if they have no native form."""
    has_plain_steps = is_plain_sgd(settings) and settings.max_gradient_norm is None
    layers = fuse_layers(chain) if has_plain_steps else None
    return (layers, chain.layout.value_count, settings.learning_rate) if layers else None


def replace_learning_rate(chain: FusedChain, learning_rate: float) -> FusedChain:
    return *chain[:2], learning_rate


def describe_loss(
    labels: Array, batch_size: int, adjustment: float, smoothing: float
) -> FusedLoss | None:
    """Return the native description of the loss for `labels`, or None if it has no native form."""
    if is_multilabel(labels):
        return None
    return labels.itemsize, batch_size, adjustment, smoothing, ABSENT_CLASS_COUNT


def step_back(
    chain: FusedChain,
    loss: FusedLoss,
    weights: Buffer | FloatArray,
    inputs: list[Any],
    labels: bytes,
) -> float:
    """Step on the mean loss, and return the sum of the clips' losses.

    Overwrite each sensor's `inputs` with its own loss's gradient.
    """
    return float(native.step_back(chain, loss, weights, inputs, labels))


class FusedPasses:
    """`Chain.forward` and `Chain.backward` on one node's `weights`, each in one native call."""

    def __init__(self, chain: Chain, layers: FusedLayers, weights: FloatArray) -> None:
        self._description, self._weights = (layers, len(weights), 0.0), weights
        stages = cast(list[ConvStage | LinearStage], chain.stages)
        self._input_count, self._output_count = (
            _count_values(stages[0])[0],
            _count_values(stages[-1])[1],
        )
        self._overwrites_inputs = getattr(stages[0], "overwrites_inputs", False)
        self._names = chain.layout.shapes.keys()
        self._context: tuple[Any, Batch, int] | None = None  # the capsule, inputs and sample count

    def forward(self, inputs: Batch, output_buffer: FloatArray | None) -> FloatArray:
        count, output = native.count_samples(inputs, 4 * self._input_count), output_buffer
        if output is None:
            output = allocate_array(count, self._output_count)
        capsule = native.forward_pass(self._description, self._weights, inputs, output)
        self._context = capsule, inputs, count
        return output

    def backward(
        self, gradient: Batch | None, needs_input_gradient: bool, divisor: int, unused: set[str]
    ) -> tuple[FloatArray, Any]:
        assert self._context
        (capsule, inputs, count), self._context = self._context, None
        if gradient is None:
            unused.update(self._names)
            return np.zeros_like(self._weights), None
        parameter_gradient, input_gradient = np.empty_like(self._weights), None
        if needs_input_gradient:
            parts = inputs if isinstance(inputs, list) else [inputs]
            is_reused = self._overwrites_inputs and all(part.flags.writeable for part in parts)
            input_gradient = inputs if is_reused else allocate_array(count, self._input_count)
        native.backward_pass(capsule, gradient, parameter_gradient, input_gradient)
        return parameter_gradient, input_gradient


def _count_values(stage: ConvStage | LinearStage) -> tuple[int, int]:
    """Return those of one sample's input and output."""
    if isinstance(stage, ConvStage):
        return math.prod(stage.kernel.input_shape), math.prod(stage.kernel.output_shape)
    return stage.kernel.shape[:2]


class FrontStart(NamedTuple):
    clip_indices: Array
    seed: int
    buffer: memoryview  # which holds the invitation
    step_count: int | None = None  # if it is known
    type_index: int = 0  # of the sensor, if that changes its arithmetic


class FusedFronts:
    """Trains fronts on buffers: `header_byte_count` bytes for the labels, then a float32 tensor."""

    def __init__(
        self,
        chain: FusedChain,
        images: Images,
        labels: Array,
        batch_size: int,
        header_byte_count: int,
    ) -> None:
        self._chain, self._images, self._labels = chain, images, labels
        self._batch_size, self._header_byte_count = batch_size, header_byte_count
        # Those of `native.create_front`, unless they depend on the sensor
        self.settings = (
            None if isinstance(images, ClipArray) else self._create_settings(images, labels)
        )

    def start_fronts(self, starts: list[FrontStart]) -> list[Any]:
        """Return a front for each of `starts`, whose weights its buffer holds.

        Replace them by the activations of the first batch of `BatchSampler(clip indices, seed)`.
        """
        pairs = [(self._create_front(start), start.buffer) for start in starts]
        native.advance_fronts(pairs, False)
        return [front for front, _ in pairs]

    def _create_front(self, start: FrontStart) -> Any:
        images, rows, settings = self._images, start.clip_indices, self.settings
        if settings is None:  # Only the clips that the sensor draws are converted.
            # The sampler permutes positions, whatever indices they hold.
            positions, rows = np.arange(len(rows)), np.zeros(len(rows), np.int64)
            if 0 < (draw_count := (start.step_count or 0) * self._batch_size) < len(positions):
                positions = BatchSampler(positions, start.seed).draw_batch(draw_count)
            rows[positions], indices = np.arange(len(positions)), start.clip_indices[positions]
            settings = self._create_settings(images[indices], self._labels[indices])
        return native.create_front(settings, rows.astype("i4", copy=False).tobytes(), start.seed)

    def _create_settings(self, images: FloatArray, labels: Array) -> tuple[Any, ...]:
        data = view_bytes(images), view_bytes(labels.view("u1")), len(labels), labels.itemsize
        return self._chain, *data, self._batch_size, self._header_byte_count

    @staticmethod
    def step_fronts(pairs: list[tuple[Any, memoryview]], is_last: bool) -> None:
        """Replace each (front, buffer)'s gradient by the next activations, or last by the weights."""
        native.advance_fronts(pairs, is_last)


@dataclass(frozen=True)
class BackPlan:
    """What `FusedBack` needs."""

    chain: FusedChain
    loss: FusedLoss
    file_header: bytes
    front_segments: Segments
    back_segments: Segments
    value_count: int
    scale: float


def plan_back(
    model: SplitModel,
    settings: Training,
    loss: FusedLoss | None,
    merger: Merger,
    version_file: bytes,
) -> BackPlan | None:
    """Return None unless the scheme is `merged`, and links and tensors are float32 parameters."""
    chain = fuse_chain(model.back, settings)
    header = version_file[: 8 + int.from_bytes(version_file[:8], "little")]
    entries = json.loads(header[8:])
    is_float32 = all(entry.get("dtype") == "F32" for entry in entries.values())  # and not partial
    has_float32_links = settings.activation_bits == settings.update_bits == 32
    if not (chain and loss and is_float32 and has_float32_links):
        return None
    if settings.scheme != "merged" or model.buffer_names or settings.has_plugins():
        return None

    def list_segments(half: Chain) -> Segments:
        return tuple(
            (
                indices.start,
                entries[name]["data_offsets"][0] // 4,
                merger.layout.slices[name].start,
                indices.stop - indices.start,
            )
            for name, indices in half.layout.slices.items()
        )

    value_count = merger.layout.value_count
    return BackPlan(
        chain,
        loss,
        header,
        list_segments(model.front),
        list_segments(model.back),
        value_count,
        2.0 ** settings.get_fixed_point_bits(),
    )


class FusedBack:
    """The operations of `BackSession`. Gradients always overwrite their activations."""

    def __init__(self, plan: BackPlan, version_file: Buffer, learning_rate: float) -> None:
        self._plan, self._chain = plan, replace_learning_rate(plan.chain, learning_rate)
        self._loss_sum, self._clip_count = 0.0, 0
        file = version_file
        if file[: len(plan.file_header)] != plan.file_header:
            file = format_tensors(parse_tensors(file))
        self._base = memoryview(file)[len(plan.file_header) :]
        self.front: Buffer = native.gather_segments(self._base, plan.front_segments)
        self.invitation = self.front
        self._weights = native.gather_segments(self._base, plan.back_segments)

    def step_in_place(self, activations: list[memoryview], labels: bytes) -> None:
        loss = self._plan.loss
        self._loss_sum += step_back(self._chain, loss, self._weights, activations, labels)
        self._clip_count += len(labels) // loss[0]

    def take_steps(
        self,
        description: object,
        request: bytes,
        header_byte_count: int,
        has_fronts: bool,
        clip_count: int,
    ) -> bool:
        """Take all steps of a round of `clip_count` clips, or return False. See turns.h."""
        loss_sum = native.run_back(
            description,
            request,
            self._chain,
            self._plan.loss,
            self._weights,
            header_byte_count,
            has_fronts,
        )
        self._loss_sum, self._clip_count = loss_sum or 0.0, clip_count
        return loss_sum is not None

    def finish_round(self, fronts: Sequence[tuple[int, Buffer, int]]) -> Update:
        """Average the (sensor, weights, clip count) `fronts`, and encode the model's change."""
        plan, total_count = self._plan, max(sum([front[2] for front in fronts]), 1)
        halves = [
            (plan.front_segments, [(front, count / total_count) for _, front, count in fronts]),
            (plan.back_segments, [(self._weights, 1)]),
        ]
        payload, defect, checksums = native.encode_change(
            self._base, halves, plan.scale, view_bytes(generate_coefficients(plan.value_count))
        )
        loss = self._loss_sum / max(self._clip_count, 1)
        return Update(payload, _DEFECTS[defect], checksums, loss=loss)

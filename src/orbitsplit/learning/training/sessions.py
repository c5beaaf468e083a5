"""The state of a sensor or a relay during one round of training.

Floating-point warnings are suppressed: divergence is reported once, as the update's defect.

A session may overwrite a writable buffer of activations or gradients that it is given, and return
its reply in it. One buffer then carries all steps of a sensor, and nothing is copied at the cut.
"""

import dataclasses
import functools
import math
import random
from collections import Counter
from collections.abc import Container, Mapping, Sequence
from dataclasses import dataclass
from typing import Any

import msgspec
import numpy as np

from orbitsplit.data.clip_array import Images
from orbitsplit.errors import JobError
from orbitsplit.learning.codecs import ActivationCodec, Float32ActivationCodec
from orbitsplit.learning.layout import (
    CACHED_VALUE_COUNT,
    Array,
    Buffer,
    FloatArray,
    Tensors,
    list_slices,
    view_bytes,
    view_file_tensors,
)
from orbitsplit.learning.local_tensors import LocalTensors
from orbitsplit.learning.merge.buffers import STATISTIC_SUFFIXES, compute_round_share
from orbitsplit.learning.merge.merger import Merger, Update
from orbitsplit.learning.merge.sentinels import FLAG_PREFIX, LargeBuffer
from orbitsplit.learning.models.stages import Chain, Crossing, SplitModel
from orbitsplit.learning.remainders import add_remainders, get_exact_value
from orbitsplit.learning.training import fused
from orbitsplit.learning.training.halves import EarlyStatistics, ModelHalf
from orbitsplit.learning.training.losses import (
    compute_logit_gradient,
    compute_logit_offsets,
    expand_labels,
)
from orbitsplit.learning.training.privacy import GaussianMechanism
from orbitsplit.learning.training.sampler import BatchSampler
from orbitsplit.scenario.sections.learning import Training

QUEUED_VALUE_COUNT = 1 << 17  # of the clips that a sensor prepares ahead of its steps
Terms = Sequence[tuple[Array, int]]  # each node's weights and clip count


@dataclass(frozen=True)
class TrainingSetup:
    """What all sessions of a job share. `images` are in the order that the front expects."""

    settings: Training
    logit_adjustment: float
    logit_smoothing: float
    has_lag_correction: bool
    # The first steps of a round that measure running statistics. None: all of them.
    statistic_step_count: int | None
    class_count: int
    model: SplitModel
    merger: Merger
    codec: ActivationCodec
    images: Images
    labels: Array
    local_tensors: LocalTensors
    mechanism: GaussianMechanism | None = None
    # By clip, if sensors draw unlabelled ones. Their items of `labels` are placeholders.
    is_labelled: Array | None = None
    fused_layers: dict[Chain, fused.FusedLayers | None] = dataclasses.field(default_factory=dict)

    @functools.cached_property
    def large_buffers(self) -> dict[str, LargeBuffer]:
        return self.merger.large_buffers | self.local_tensors.large_buffers

    @functools.cached_property
    def fused_back(self) -> fused.FusedChain | None:
        return fused.fuse_chain(self.model.back, self.settings)

    @functools.cached_property
    def fused_loss(self) -> fused.FusedLoss | None:
        return fused.describe_loss(
            self.labels, self.settings.batch_size, self.logit_adjustment, self.logit_smoothing
        )

    def replace_learning_rate(self, learning_rate: float) -> "TrainingSetup":
        if learning_rate == self.settings.learning_rate:
            return self
        settings = msgspec.structs.replace(self.settings, learning_rate=learning_rate)
        return dataclasses.replace(self, settings=settings)

    def create_half(self, chain: Chain, weights: FloatArray, seed: int) -> ModelHalf:
        if chain not in self.fused_layers:
            self.fused_layers[chain] = fused.fuse_layers(chain)
        layers = self.fused_layers[chain]
        statistics = EarlyStatistics(self._early_names, self.get_statistic_step_count(chain) or 0)
        return ModelHalf(
            chain, layers, weights, self.settings, seed, self.merger.aliases, statistics
        )

    @property
    def target_row_length(self) -> int:
        return self.class_count + (self.is_labelled is not None)

    def gather_target_rows(self, indices: Array) -> FloatArray:
        """Return the clips' targets. With `is_labelled`, a last column has their flags."""
        targets = expand_labels(self.labels.take(indices), self.class_count)
        if self.is_labelled is None:
            return targets
        flags = self.is_labelled.take(indices)[:, None]
        return np.concatenate([targets * flags, flags], axis=1)

    def split_target_rows(self, rows: FloatArray) -> tuple[FloatArray, Array]:
        """Return the targets of `gather_target_rows`, and whether each is labelled."""
        if self.is_labelled is None:
            return rows, np.ones(len(rows), bool)
        return rows[:, :-1], rows[:, -1] > 0

    def differentiate_labels(
        self, logits: FloatArray, labels: Array, divisor: int
    ) -> tuple[FloatArray, float]:
        """Like `compute_logit_gradient`, with the logit adjustment of one step's `labels`."""
        offsets = compute_logit_offsets(
            labels, self.class_count, self.logit_adjustment, self.logit_smoothing
        )
        return compute_logit_gradient(logits, labels, offsets, divisor)

    def get_statistic_step_count(self, chain: Chain) -> int | None:
        """Under SplitFed V2, the back takes a step for each sensor's batch."""
        count, settings = self.statistic_step_count, self.settings
        is_sequential = settings.scheme == "splitfed_v2" and chain is self.model.back
        return count * settings.sensors_per_round if count and is_sequential else count

    @functools.cached_property
    def _early_names(self) -> frozenset[str]:
        """A relay's local statistics stay moving averages."""
        model, suffixes = self.model, (*STATISTIC_SUFFIXES, "num_batches_tracked")
        names = {f"{prefix}.{item}" for prefix in model.batch_norm_momenta for item in suffixes}
        names = (names | model.statistic_momenta.keys()) & self.merger.layout.slices.keys()
        return frozenset(names if self.statistic_step_count else ())


class FrontSession:
    """A sensor's front layers. Calls alternate between `forward` and `backward`.

    A caller with several sessions may instead call the parts of those, each for all sessions in turn.
    The code of a part then stays in the CPU's caches, which the kernels would evict.
    """

    def __init__(self, setup: TrainingSetup, front: Buffer, clip_indices: Array, seed: int) -> None:
        self._setup, self._codec = setup, setup.codec
        weights = np.frombuffer(front, np.float32).copy()
        self._half = setup.create_half(setup.model.front, weights, seed)
        self._sampler = BatchSampler(clip_indices, seed)
        self._batches: list[tuple[FloatArray, Array]] = []  # the next one last
        batch_value_count = setup.settings.batch_size * math.prod(setup.images.shape[1:])
        self._max_queued_count = max(QUEUED_VALUE_COUNT // batch_value_count, 1)
        self.undrawn_step_count = 0  # if it is known
        self._output_buffer: FloatArray | None = None  # for the next activations

    def insert_crossing(self, type_index: int, crossing: Crossing, seed: int) -> None:
        """Apply `crossing` at the cut of the sensor's type, which may precede the front's output."""
        chain = self._setup.model.crossing_fronts[type_index]
        self._half.replace_stages(chain.bind_crossing(crossing), seed)

    def offer_buffer(self, buffer: memoryview) -> None:
        """Let the next `forward` write its activations there, if they need no encoding."""
        if isinstance(self._codec, Float32ActivationCodec):
            self._output_buffer = self._codec.decode_values(buffer)

    def queue_batches(self) -> None:
        """Prepare the next few batches, unless one is ready."""
        if not self._batches:
            count = min(max(self.undrawn_step_count, 1), self._max_queued_count)
            self.undrawn_step_count -= count
            self._batches = self._draw_batches(count)[::-1]

    def forward(self) -> tuple[Buffer, bytes]:
        """Return the activations and the labels of the next batch."""
        self.queue_batches()
        images, labels = self._batches.pop()
        activations = self._half.forward(images, self._output_buffer)
        self._output_buffer = None
        encoded = self._codec.encode_values(activations)
        if self._setup.model.front.is_output_read_by_backward:
            encoded = memoryview(encoded).toreadonly()
        return encoded, labels.tobytes()

    def backward(self, gradient: Buffer | None, back_norm: float = 0.0) -> None:
        self.propagate_gradient(gradient)
        self.take_step(back_norm)

    def propagate_gradient(self, gradient: Buffer | None) -> None:
        """`gradient` is that of the last activations, if they have one."""
        values = None if gradient is None else self._codec.decode_values(gradient)
        self._half.backward(values, needs_input_gradient=False)
        self._output_buffer = values if values is not None and values.flags.writeable else None

    def take_step(self, back_norm: float) -> float:
        """Return the norm of the gradient. That and `back_norm` are 0 without clipping."""
        self._half.start_step()
        self._half.finish_step(back_norm)
        return self._half.gradient_norm

    def get_weights(self) -> Buffer:
        """Return the front's vector, as `BackSession.finish_round` expects it."""
        return self._half.finish_round().tobytes()

    def _draw_batches(self, count: int) -> list[tuple[FloatArray, Array]]:
        setup = self._setup
        indices = self._sampler.draw_batch(count * setup.settings.batch_size)
        images, labels = setup.images[indices], self._gather_labels(indices)
        parts = list_slices(len(indices), setup.settings.batch_size)
        return [(images[part], labels[part]) for part in parts]

    def _gather_labels(self, indices: Array) -> Array:
        return self._setup.labels.take(indices)


class BackSession:
    """A relay's back layers, from a base version to its contribution."""

    def __init__(
        self, setup: TrainingSetup, version_file: Buffer, seed: int, relay_state: bytes = b""
    ) -> None:
        self._setup, self._codec = setup, setup.codec
        self.change_scale = 1.0
        self.noise_seed = [seed]
        self._allows_fused_step = True
        self._algorithm_state, self._local_bases = setup.local_tensors.split_relay_state(
            relay_state
        )
        tensors = add_remainders(
            view_file_tensors(version_file) | self._local_bases, setup.model.exact_names
        )
        self._base_front = setup.model.front.layout.flatten_tensors(tensors)
        self._base_back = setup.model.back.layout.flatten_tensors(tensors)
        self._large_bases = {name: tensors[name].copy() for name in setup.large_buffers}
        self._generator = random.Random(seed)
        self._halves: dict[int | None, ModelHalf] = {}  # by sensor in SplitFed V1
        self._step_counts = Counter[int]()  # by sensor
        self._loss_sum = 0.0
        self._last_sensors: dict[ModelHalf, list[int]] = {}  # of each half's last step
        self.gradient_norms: dict[
            int, float
        ] = {}  # by sensor, of the back's last step on its batch
        self.front: Buffer = view_bytes(self._base_front)
        self.invitation: Buffer = self.front  # what a `FrontSession` starts from

    def step(self, batches: Sequence[tuple[int, Buffer, bytes]]) -> list[Buffer | None]:
        """Train on (sensor, activations, labels), and return each sensor's gradient.

        It is None if the back detaches its input.
        """
        scheme = self._setup.settings.scheme
        self._step_counts.update(batch[0] for batch in batches)
        if scheme not in ("splitfed_v1", "splitfed_v2"):
            return self._train_half(None, batches)
        order = self._generator.sample(range(len(batches)), len(batches))
        gradients = {
            index: self._train_half(
                batches[index][0] if scheme == "splitfed_v1" else None, [batches[index]]
            )[0]
            for index in order
        }
        return [gradients[index] for index in range(len(batches))]

    def clip_steps(self, front_norms: Mapping[int, float]) -> None:
        """Complete the last `step`, with the gradient's norm of each sensor that has replied."""
        for half, sensors in self._last_sensors.items():
            squares = [front_norms[sensor] ** 2 for sensor in sensors if sensor in front_norms]
            half.finish_step(math.sqrt(sum(squares) / max(len(squares), 1)))

    @np.errstate(all="ignore")
    def finish_round(self, fronts: Sequence[tuple[int, Buffer, int]]) -> Update:
        """Average the (sensor, weights, clip count) `fronts`, and encode the model's change."""
        self.clip_steps({})
        model, large_buffers = self._setup.model, self._setup.large_buffers
        front_terms = [(np.frombuffer(front, np.float32), count) for _, front, count in fronts]
        if self._setup.settings.scheme == "splitfed_v1":
            backs = [(self._get_half(sensor), count) for sensor, _, count in fronts]
        else:
            backs = [(self._get_half(None), 1)]
        back_terms = [(half.finish_round(), count) for half, count in backs]
        if self._setup.settings.scheme != "central":  # It merges no buffers.
            _check_buffers(model.front, self._base_front, front_terms, large_buffers)
            _check_buffers(model.back, self._base_back, back_terms, large_buffers)
        front_changes = self._compute_changes(model.front, self._base_front, front_terms)
        back_changes = self._compute_changes(model.back, self._base_back, back_terms)
        local_state = self._setup.local_tensors.apply_changes(
            self._local_bases, front_changes | back_changes
        )
        if local_state is None and self._setup.mechanism:  # A refusal would depend on the data.
            local_state = b"".join(value.tobytes() for value in self._local_bases.values())
        if self._setup.has_lag_correction and model.buffer_names:
            front_counts = [self._step_counts[sensor] for sensor, _, _ in fronts]
            back_counts = [half.step_count for half, _ in backs]
            self._remove_lag(
                model.front, self._base_front, front_changes, front_terms, front_counts
            )
            self._remove_lag(model.back, self._base_back, back_changes, back_terms, back_counts)
        loss = self._loss_sum / max(self._step_counts.total() * self._setup.settings.batch_size, 1)
        if local_state is None:
            merger = self._setup.merger
            update = merger.encode_change(np.full(merger.layout.value_count, np.nan, np.float32))
        else:
            update = self._encode_changes(front_changes | back_changes)
        if local_state and not update.defect:
            relay_state = (update.relay_state or self._algorithm_state) + local_state
            update = dataclasses.replace(update, relay_state=relay_state)
        return dataclasses.replace(update, loss=loss)

    def _remove_lag(
        self, chain: Chain, base: FloatArray, changes: Tensors, terms: Terms, step_counts: list[int]
    ) -> None:
        """Scale the statistics' `changes`, so that base + change describes this round alone.

        `step_counts` has an item for each of `terms`.
        """
        model, layout, weights = self._setup.model, chain.layout, [count for _, count in terms]

        def divide_change(
            name: str, momentum: float | None, counts: Sequence[float], base_count: float = 0
        ) -> None:
            shares = [compute_round_share(momentum, count, base_count) for count in counts]
            if name in changes and (share := float(np.average(shares, weights=weights))) > 0:
                changes[name] /= share

        if not any(weights):
            return
        limit = self._setup.get_statistic_step_count(chain) or math.inf
        for name, measured_momentum in model.statistic_momenta.items():
            divide_change(name, measured_momentum, [min(count, limit) for count in step_counts])
        for prefix, momentum in model.batch_norm_momenta.items():
            if (counter := f"{prefix}.num_batches_tracked") in layout.slices:
                start, *ends = (
                    float(layout.view_tensor(values, counter))
                    for values in (base, *(values for values, _ in terms))
                )
                for name in (f"{prefix}.{suffix}" for suffix in STATISTIC_SUFFIXES):
                    if name not in model.statistic_momenta:
                        divide_change(name, momentum, [end - start for end in ends], start)

    def _compute_changes(self, chain: Chain, base: FloatArray, terms: Terms) -> Tensors:
        """Return the mean change of each tensor of `chain`, and the flags of its large buffers."""
        layout, merger, start = chain.layout, self._setup.merger, chain.parameter_count
        changes = layout.view_tensors(_average_change(base, terms))
        if fine_names := layout.shapes.keys() & merger.fine_names:
            buffer_terms = [(weights[start:], count) for weights, count in terms]
            change = _average_change(base[start:].astype(np.float64), buffer_terms)
            for name in fine_names:
                part = layout.slices[name]
                values = change[part.start - start : part.stop - start]
                changes[name] = values.reshape(layout.shapes[name])
        for name in layout.shapes.keys() & {
            *self._setup.large_buffers,
            *self._setup.model.exact_names,
        }:
            node_values = [
                (get_exact_value(layout.view_tensors(weights), name), count)
                for weights, count in terms
            ]
            if buffer := self._setup.large_buffers.get(name):
                changes[name], changes[FLAG_PREFIX + name] = buffer.compute_change(
                    self._large_bases[name], node_values
                )
            else:
                base_value = get_exact_value(layout.view_tensors(base), name)
                flat_values = [(value.ravel(), count) for value, count in node_values]
                change = _average_change(base_value.ravel(), flat_values)
                changes[name] = change.reshape(base_value.shape)
        return changes

    def _encode_changes(self, changes: Tensors) -> Update:
        merger = self._setup.merger
        needs_float64 = merger.large_buffers or merger.fine_names or self._setup.model.exact_names
        dtype = np.float64 if needs_float64 else np.float32
        if mechanism := self._setup.mechanism:
            changes = mechanism.privatize_changes(changes, self._large_bases, self.noise_seed)
        if self.change_scale != 1:
            scaled = {name: changes[name] * self.change_scale for name in merger.float_names}
            changes = changes | scaled
        return merger.encode_tensors(changes, dtype)

    def _get_half(self, sensor: int | None) -> ModelHalf:
        if sensor not in self._halves:
            self._halves[sensor] = self._create_half(sensor, self._generator.getrandbits(63))
        return self._halves[sensor]

    def _create_half(self, sensor: int | None, seed: int) -> ModelHalf:
        return self._setup.create_half(self._setup.model.back, self._base_back.copy(), seed)

    def _train_half(
        self, sensor: int | None, batches: Sequence[tuple[int, Buffer, bytes]]
    ) -> list[Buffer | None]:
        setup, half = self._setup, self._get_half(sensor)
        inputs = [self._codec.decode_values(batch[1]) for batch in batches]
        labels = b"".join([batch[2] for batch in batches])
        is_writable = all(values.flags.writeable for values in inputs)
        if self._allows_fused_step and setup.fused_back and setup.fused_loss:
            gradient = inputs if is_writable else [values.copy() for values in inputs]
            half.step_count += 1
            self._loss_sum += fused.step_back(
                setup.fused_back, setup.fused_loss, half.weights, gradient, labels
            )
        else:
            gradient = self._step_stages(half, inputs, labels)
        if setup.settings.max_gradient_norm:
            self._last_sensors[half] = sensors = [batch[0] for batch in batches]
            self.gradient_norms |= dict.fromkeys(sensors, half.gradient_norm)
        if gradient is None:
            return [None] * len(batches)
        if gradient is inputs and isinstance(self._codec, Float32ActivationCodec):
            return [batch[1] for batch in batches]
        parts = gradient if isinstance(gradient, list) else gradient.reshape(len(batches), -1)
        return [self._codec.encode_values(part) for part in parts]

    @np.errstate(all="ignore")
    def _step_stages(self, half: ModelHalf, inputs: list[FloatArray], labels: bytes) -> Any:
        # Backpropagating the sum of the sensors' mean losses gives each sensor its own gradient
        # without rescaling the activations' gradient; the back then divides by the sensor count.
        logit_gradient, loss_sum = self._compute_logit_gradient(half, half.forward(inputs), labels)
        self._loss_sum += loss_sum
        gradient = half.backward(logit_gradient, needs_input_gradient=True, divisor=len(inputs))
        half.start_step()
        return gradient

    def _compute_logit_gradient(
        self, half: ModelHalf, logits: FloatArray, labels: bytes
    ) -> tuple[FloatArray, float]:
        setup, items = self._setup, np.frombuffer(labels, self._setup.labels.dtype)
        return setup.differentiate_labels(logits, items, setup.settings.batch_size)


def _check_buffers(
    chain: Chain, base: FloatArray, terms: Terms, omitted_names: Container[str]
) -> None:
    """Raise `JobError` if a non-finite element of a buffer in `base` is finite in one of `terms`."""
    start = chain.parameter_count
    if np.isfinite(base[start:]).all():
        return
    for name, part in chain.layout.slices.items():
        is_checked = part.start >= start and name not in omitted_names
        if is_checked and any(
            np.any(np.isfinite(w[part]) > np.isfinite(base[part])) for w, _ in terms
        ):
            raise JobError(
                f"the buffer {name} changes from a non-finite to a finite value. That needs "
                "register_buffer"
            )


def _average_change(base: Array, terms: Terms) -> Array:
    """Return the mean of `weights - base` over the (weights, clip count) `terms`."""
    total_count = max(sum(count for _, count in terms), 1)
    is_single = [count for _, count in terms] == [total_count]
    change = terms[0][0] - base if is_single else np.zeros_like(base)
    for start in range(0, 0 if is_single else len(base), CACHED_VALUE_COUNT):
        part = slice(start, start + CACHED_VALUE_COUNT)
        for weights, count in terms:
            change[part] += (weights[part] - base[part]) * (count / total_count)
    # An unchanged non-finite buffer, such as a mask, is no defect.
    if np.isnan(change.max(initial=0)):
        is_nan = np.isnan(base)
        is_unchanged = [(weights == base) | (is_nan & np.isnan(weights)) for weights, _ in terms]
        change[np.all(is_unchanged, axis=0)] = 0
    return change

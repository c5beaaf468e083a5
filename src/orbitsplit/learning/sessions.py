"""The state of a sensor or a relay during one round of training.

Floating-point warnings are suppressed: divergence is reported once, as the update's defect.

A session may overwrite a writable buffer of activations or gradients that it is given, and return
its reply in it. One buffer then carries all steps of a sensor, and nothing is copied at the cut.
"""

import random
from collections.abc import Sequence
from dataclasses import dataclass
from typing import Any

import numpy as np

from orbitsplit.learning.codecs import ActivationCodec, Float32ActivationCodec
from orbitsplit.learning.layout import Array, Buffer, FloatArray, parse_tensors, view_bytes
from orbitsplit.learning.losses import compute_logit_gradient, compute_logit_offsets
from orbitsplit.learning.memory import limit_memory_growth, read_anonymous_memory
from orbitsplit.learning.merge import Merger, Update
from orbitsplit.learning.optimizers import Optimizer
from orbitsplit.learning.stages import Batch, Chain, SplitModel
from orbitsplit.scenario.sections.learning import Training

_SEED_INCREMENT = 0x9E3779B97F4A7C15


@dataclass(frozen=True)
class TrainingSetup:
    """What all sessions of a job share. `images` are in the order that the front expects."""

    settings: Training
    logit_adjustment: float
    logit_smoothing: float
    class_count: int
    model: SplitModel
    merger: Merger
    codec: ActivationCodec
    images: FloatArray
    labels: Array


class ModelHalf:
    """A chain with its own `weights` and optimiser."""

    def __init__(self, chain: Chain, weights: FloatArray, settings: Training, seed: int) -> None:
        self.weights = weights
        self._chain = chain
        self._tensors = chain.layout.view_tensors(weights)
        self._optimizer = Optimizer(settings, weights[: len(chain.gradient)])
        self._seed = seed
        self._contexts: list[Any] = []

    def forward(self, inputs: Batch, spare: FloatArray | None = None) -> FloatArray:
        """Return the output, possibly in `spare`. `inputs` must stay unchanged until `backward`."""
        self._seed = (self._seed + _SEED_INCREMENT) % 2**63
        output, self._contexts = self._chain.forward(inputs, self._tensors, self._seed, spare)
        return output

    def backward(self, gradient: Batch, needs_input_gradient: bool, divisor: int = 1) -> Any:
        """Step on the parameters' gradient over `divisor`, and return the input's gradient."""
        input_gradient = self._chain.backward(
            self._contexts, gradient, needs_input_gradient, divisor
        )
        self._optimizer.apply_gradient(self._chain.gradient, divisor)
        return input_gradient


class BatchSampler:
    """Draws batches without replacement, and reshuffles when all clips have been drawn."""

    def __init__(self, clip_indices: Array, seed: int) -> None:
        if len(clip_indices) == 0:
            raise ValueError("clip_indices is empty")
        self._clip_indices = clip_indices
        self._generator = np.random.default_rng(seed)
        self._remaining = clip_indices[:0]

    def draw_batch(self, batch_size: int) -> Array:
        """Return the next `batch_size` clip indices."""
        while len(self._remaining) < batch_size:
            epoch = self._generator.permutation(self._clip_indices)
            self._remaining = np.concatenate((self._remaining, epoch))
        batch, self._remaining = self._remaining[:batch_size], self._remaining[batch_size:]
        return batch


class FrontSession:
    """A sensor's front layers. Calls alternate between `forward` and `backward`."""

    def __init__(self, setup: TrainingSetup, front: Buffer, clip_indices: Array, seed: int) -> None:
        self._setup = setup
        weights = np.frombuffer(front, np.float32).copy()
        self._half = ModelHalf(setup.model.front, weights, setup.settings, seed)
        self._sampler = BatchSampler(clip_indices, seed)
        self._spare: FloatArray | None = None  # the last gradient's memory

    def forward(self) -> tuple[Buffer, bytes]:
        """Return the activations and the labels of the next batch."""
        setup = self._setup
        indices = self._sampler.draw_batch(setup.settings.batch_size)
        activations = self._half.forward(setup.images.take(indices, axis=0), self._spare)
        self._spare = None
        return setup.codec.encode_values(activations), setup.labels.take(indices).tobytes()

    def backward(self, gradient: Buffer) -> None:
        """Take one optimiser step, given the gradient of the last activations."""
        values = self._setup.codec.decode_values(gradient)
        self._half.backward(values, needs_input_gradient=False)
        self._spare = values if values.flags.writeable else None

    def get_weights(self) -> Buffer:
        """Return the front's vector, as `BackSession.finish_round` expects it."""
        return self._half.weights.tobytes()


class BackSession:
    """A relay's back layers, from a base version to its contribution."""

    def __init__(self, setup: TrainingSetup, version_file: Buffer, seed: int) -> None:
        self._setup = setup
        self._initial_byte_count = read_anonymous_memory()
        tensors = parse_tensors(version_file)
        self._base_front = setup.model.front.layout.flatten_tensors(tensors)
        self._base_back = setup.model.back.layout.flatten_tensors(tensors)
        self._generator = random.Random(seed)
        self._halves: dict[int | None, ModelHalf] = {}  # by sensor in SplitFed V1
        self.front: Buffer = view_bytes(self._base_front)

    @np.errstate(all="ignore")
    def step(self, batches: Sequence[tuple[int, Buffer, bytes]]) -> list[Buffer]:
        """Train on (sensor, activations, labels), and return each sensor's gradient."""
        scheme = self._setup.settings.scheme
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

    @np.errstate(all="ignore")
    def finish_round(self, fronts: Sequence[tuple[int, Buffer, int]]) -> Update:
        """Average the (sensor, weights, clip count) `fronts`, and encode the model's change."""
        model, merger = self._setup.model, self._setup.merger
        front_terms = [(np.frombuffer(front, np.float32), count) for _, front, count in fronts]
        if self._setup.settings.scheme == "splitfed_v1":
            back_terms = [(self._get_half(sensor).weights, count) for sensor, _, count in fronts]
        else:
            back_terms = [(self._get_half(None).weights, 1)]
        changes = model.front.layout.view_tensors(_average_change(self._base_front, front_terms))
        changes |= model.back.layout.view_tensors(_average_change(self._base_back, back_terms))
        update = merger.encode_change(merger.layout.flatten_tensors(changes))
        limit_memory_growth(self._initial_byte_count)
        return update

    def _get_half(self, sensor: int | None) -> ModelHalf:
        if sensor not in self._halves:
            setup, seed = self._setup, self._generator.getrandbits(63)
            self._halves[sensor] = ModelHalf(
                setup.model.back, self._base_back.copy(), setup.settings, seed
            )
        return self._halves[sensor]

    def _train_half(
        self, sensor: int | None, batches: Sequence[tuple[int, Buffer, bytes]]
    ) -> list[Buffer]:
        setup, half = self._setup, self._get_half(sensor)
        inputs = [setup.codec.decode_values(batch[1]) for batch in batches]
        logits = half.forward(inputs)
        labels = np.frombuffer(b"".join([batch[2] for batch in batches]), setup.labels.dtype)
        offsets = compute_logit_offsets(
            labels, setup.class_count, setup.logit_adjustment, setup.logit_smoothing
        )
        # Backpropagating the sum of the sensors' mean losses gives each sensor its own gradient
        # without rescaling the activations' gradient; the back then divides by the sensor count.
        logit_gradient = compute_logit_gradient(logits, labels, offsets, setup.settings.batch_size)
        gradient = half.backward(logit_gradient, needs_input_gradient=True, divisor=len(batches))
        if gradient is inputs and isinstance(setup.codec, Float32ActivationCodec):
            return [batch[1] for batch in batches]
        parts = inputs if gradient is inputs else gradient.reshape(len(batches), -1)
        return [setup.codec.encode_values(part) for part in parts]


def _average_change(base: FloatArray, terms: Sequence[tuple[FloatArray, int]]) -> FloatArray:
    """Return the mean of `weights - base` over the (weights, clip count) `terms`."""
    total_count = max(sum(count for _, count in terms), 1)
    change = np.zeros_like(base)
    for weights, count in terms:
        change += (weights - base) * (count / total_count)
    if np.isnan(change).any():  # An unchanged infinite buffer, such as a mask, is no defect.
        change[np.all([weights == base for weights, _ in terms], axis=0)] = 0
    return change

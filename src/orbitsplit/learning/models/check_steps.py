"""The weights, clips and gradients of the steps with which a user's model is checked."""

from typing import NamedTuple

import numpy as np

from orbitsplit.data.clip_array import Images
from orbitsplit.learning.layout import Array, FloatArray, Tensors, map_tensors
from orbitsplit.learning.models.stages import EVALUATION_BATCH_SIZE, SplitModel
from orbitsplit.scenario.sections.learning import Training

MAX_MERGED_CLIP_COUNT = 1024  # It bounds the check's memory, which precedes the job's estimate.
MAX_STEP_FLOPS = 10**10  # It bounds the check's time, down to two batches of MIN_CLIP_COUNT clips.
MIN_CLIP_COUNT = 4  # With fewer, BatchNorm amplifies rounding errors.


class Step(NamedTuple):
    """One sensor's step. A half's backward pass is seeded with its seed plus 1."""

    tensors: Tensors
    images: FloatArray
    evaluation_images: FloatArray
    other_scales: list[float]  # Multiples of the activations stand for other sensors' batches.
    logit_gradient: FloatArray | None  # None omits the backward pass.
    front_seed: int
    back_seed: int


class StepSource:
    def __init__(
        self, model: SplitModel, training: Training, images: Images, class_count: int
    ) -> None:
        self.buffer_names, self.batch_size = set(model.buffer_names), training.batch_size
        self._initial_tensors, self._class_count = model.initial_tensors, class_count
        size = training.batch_size
        count = max(min(training.sensors_per_round, MAX_MERGED_CLIP_COUNT // size), 1)
        largest = {"merged": (size, count), "central": (size * count, 1)}.get(training.scheme)
        self._clip_count, self._batch_count = largest or (size, 1)  # of the front, and of the back
        clip_count = self._clip_count + size + EVALUATION_BATCH_SIZE
        self.clips = images[np.random.default_rng(0).integers(len(images), size=clip_count)]
        self._tensors: dict[int, Tensors] = {}  # by sensor

    def describe_sizes(self) -> object:
        return self.clips.shape, self.batch_size, self._batch_count, self._class_count

    def count_merged_clips(self) -> int:
        return self._clip_count * self._batch_count

    def draw_small_step(self, max_clip_count: int | None = None) -> Step:
        """Return the step of one sensor's batch, which is the job's smallest."""
        clip_count = min(self.batch_size, max_clip_count or self.batch_size)
        return self._draw_step(1, self.clips[:clip_count], 1, MIN_CLIP_COUNT)

    def draw_steps(self, flops_per_clip: int) -> list[Step]:
        """Return the job's largest and smallest step, with fewer clips if they are too costly."""
        limit = max(MAX_STEP_FLOPS // max(flops_per_clip, 1), 2 * MIN_CLIP_COUNT)
        clip_count = min(self._clip_count, limit // min(self._batch_count, 2))
        images = self.clips[self.batch_size :][:clip_count]
        batch_count = min(self._batch_count, limit // clip_count)
        return [
            self._draw_step(0, images, batch_count, min(limit, EVALUATION_BATCH_SIZE)),
            self.draw_small_step(clip_count),
        ]

    def _draw_step(
        self, sensor: int, images: FloatArray, batch_count: int, evaluation_count: int
    ) -> Step:
        if sensor not in self._tensors:
            self._tensors[sensor] = self._perturb_tensors(sensor)
        shape = (len(images) * batch_count, self._class_count)
        gradient = np.random.default_rng(sensor).standard_normal(shape, np.float32)
        gradient /= len(gradient)
        scales = np.linspace(1, 0.5, batch_count)[1:].tolist()
        evaluation_images, seeds = self.clips[-evaluation_count:], (4 * sensor + 1, 4 * sensor + 3)
        return Step(self._tensors[sensor], images, evaluation_images, scales, gradient, *seeds)

    def _perturb_tensors(self, sensor: int) -> Tensors:
        """The noise depends on the shape alone, so tied tensors stay equal."""
        tensors = dict(self._initial_tensors)
        names = [name for name in tensors if name not in self.buffer_names]
        value_count = max(tensors[name].size for name in names)
        noise = np.random.default_rng(sensor).random(value_count, np.float32) - 0.5
        factors = 1 + noise / 2

        def perturb_tensor(name: str) -> Array:
            shape, size = tensors[name].shape, tensors[name].size
            value = tensors[name] * factors[:size].reshape(shape)
            is_zero = not (value.flat[:1].any() or value.any())
            return np.asarray(noise[:size].reshape(shape) / 10 if is_zero else value)

        return tensors | map_tensors(perturb_tensor, {name: tensors[name] for name in names})

"""The optimisers of sensors and relays, on flat vectors, with the formulas of `torch.optim`."""

import itertools
import math
from collections import Counter
from collections.abc import Collection

import numpy as np

from orbitsplit.learning import kernels
from orbitsplit.learning.layout import FloatArray, Layout
from orbitsplit.scenario.sections.learning import Training

ADAM_FIRST_DECAY = 0.9
ADAM_SECOND_DECAY = 0.999
ADAM_EPSILON = 1e-8


def is_plain_sgd(settings: Training) -> bool:
    """Return whether a step only subtracts the gradient times the learning rate."""
    return settings.optimizer == "sgd" and not (
        settings.momentum or settings.weight_decay or settings.proximal_coefficient
    )


class Optimizer:
    """The proximal term refers to the values of `parameters` at construction."""

    def __init__(self, settings: Training, parameters: FloatArray, layout: Layout) -> None:
        self._settings, self._slices = settings, layout.slices
        self.learning_rate = settings.learning_rate
        self._step_count = 0
        self._skipped_counts: Counter[str] = Counter()  # the steps without a gradient, by tensor
        self._uses_kernel = is_plain_sgd(settings) and kernels.is_available()
        if settings.proximal_coefficient:
            self._base_parameters = parameters.copy()
        if settings.momentum or settings.optimizer != "sgd":
            self._first_moment = np.zeros_like(parameters)
        if settings.optimizer != "sgd":
            self._second_moment = np.zeros_like(parameters)

    def apply_gradient(
        self,
        parameters: FloatArray,
        gradient: FloatArray,
        scale: float,
        unused_names: Collection[str],
    ) -> None:
        """Update `parameters` by `scale` times `gradient`, which may be overwritten.

        The tensors `unused_names` have no gradient, so they and their state stay unchanged.
        """
        for step_count, part in self._advance_step_counts(unused_names):
            if self._uses_kernel:
                kernels.apply_sgd(parameters[part], gradient[part], scale, self.learning_rate)
            else:
                self._apply_general_step(parameters[part], gradient[part], scale, part, step_count)

    def _advance_step_counts(self, unused_names: Collection[str]) -> list[tuple[int, slice]]:
        """Return each run of stepping tensors with one step count, as that count and a slice."""
        self._step_count += 1
        if not (unused_names or self._skipped_counts):
            return [(self._step_count, slice(None))]
        self._skipped_counts.update(unused_names)
        runs = []
        for count, group in itertools.groupby(
            self._slices,
            lambda name: (
                0 if name in unused_names else self._step_count - self._skipped_counts[name]
            ),
        ):
            slices = [self._slices[name] for name in group]
            if count:
                runs.append((count, slice(slices[0].start, slices[-1].stop)))
        return runs

    @np.errstate(all="ignore")
    def _apply_general_step(
        self, parameters: FloatArray, gradient: FloatArray, scale: float, part: slice, count: int
    ) -> None:
        """Take step number `count` of `parameters`, which are `part` of the vector."""
        settings = self._settings
        gradient *= scale
        if settings.weight_decay and settings.optimizer != "adamw":
            gradient += settings.weight_decay * parameters
        if settings.proximal_coefficient:
            gradient += settings.proximal_coefficient * (parameters - self._base_parameters[part])
        if settings.weight_decay and settings.optimizer == "adamw":
            parameters *= 1 - self.learning_rate * settings.weight_decay
        if settings.optimizer != "sgd":
            gradient = self._compute_adam_direction(gradient, part, count)
        elif settings.momentum:
            moment = self._first_moment[part]
            moment *= settings.momentum
            moment += gradient
            gradient[:] = moment
        gradient *= self.learning_rate
        parameters -= gradient

    def _compute_adam_direction(self, gradient: FloatArray, part: slice, count: int) -> FloatArray:
        first_moment, second_moment = self._first_moment[part], self._second_moment[part]
        first_moment += (1 - ADAM_FIRST_DECAY) * (gradient - first_moment)
        second_moment += (1 - ADAM_SECOND_DECAY) * (gradient * gradient - second_moment)
        first_correction = 1 - ADAM_FIRST_DECAY**count
        second_correction = math.sqrt(1 - ADAM_SECOND_DECAY**count)
        denominator = np.sqrt(second_moment) / second_correction + ADAM_EPSILON
        direction: FloatArray = first_moment / first_correction / denominator
        return direction

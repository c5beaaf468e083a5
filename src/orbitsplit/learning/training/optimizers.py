"""The optimisers of sensors and relays, on flat vectors, with the formulas of `torch.optim`."""

import math

import numpy as np

from orbitsplit.learning import kernels
from orbitsplit.learning.layout import FloatArray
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

    def __init__(self, settings: Training, parameters: FloatArray) -> None:
        self._settings = settings
        self._step_count = 0
        self._uses_kernel = is_plain_sgd(settings) and kernels.is_available()
        if settings.proximal_coefficient:
            self._base_parameters = parameters.copy()
        if settings.momentum or settings.optimizer == "adam":
            self._first_moment = np.zeros_like(parameters)
        if settings.optimizer == "adam":
            self._second_moment = np.zeros_like(parameters)

    def apply_gradient(
        self, parameters: FloatArray, gradient: FloatArray, divisor: int = 1
    ) -> None:
        """Update `parameters` by `gradient` over `divisor`. `gradient` may be overwritten."""
        if self._uses_kernel:
            kernels.apply_sgd(parameters, gradient, 1 / divisor, self._settings.learning_rate)
        else:
            self._apply_general_step(parameters, gradient, divisor)

    @np.errstate(all="ignore")
    def _apply_general_step(
        self, parameters: FloatArray, gradient: FloatArray, divisor: int
    ) -> None:
        settings = self._settings
        gradient *= 1 / divisor
        if settings.weight_decay:
            gradient += settings.weight_decay * parameters
        if settings.proximal_coefficient:
            gradient += settings.proximal_coefficient * (parameters - self._base_parameters)
        if settings.optimizer == "adam":
            gradient = self._compute_adam_direction(gradient)
        elif settings.momentum:
            self._first_moment *= settings.momentum
            self._first_moment += gradient
            gradient[:] = self._first_moment
        gradient *= settings.learning_rate
        parameters -= gradient

    def _compute_adam_direction(self, gradient: FloatArray) -> FloatArray:
        self._step_count += 1
        self._first_moment += (1 - ADAM_FIRST_DECAY) * (gradient - self._first_moment)
        self._second_moment += (1 - ADAM_SECOND_DECAY) * (gradient * gradient - self._second_moment)
        first_correction = 1 - ADAM_FIRST_DECAY**self._step_count
        second_correction = math.sqrt(1 - ADAM_SECOND_DECAY**self._step_count)
        denominator = np.sqrt(self._second_moment) / second_correction + ADAM_EPSILON
        direction: FloatArray = self._first_moment / first_correction / denominator
        return direction

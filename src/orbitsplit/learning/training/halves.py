"""One node's half of the model, with its optimiser."""

import math
from collections.abc import Callable, Collection
from typing import Any

import numpy as np

from orbitsplit.learning.layout import FloatArray
from orbitsplit.learning.models.stages import Batch, Chain
from orbitsplit.learning.training.optimizers import Optimizer
from orbitsplit.scenario.sections.learning import Training

SEED_INCREMENT = 0x9E3779B97F4A7C15
CLIPPING_EPSILON = 1e-6  # as in `torch.nn.utils.clip_grad_norm_`
# It takes a chain, the gradient of its parameters, which it overwrites, and those parameters.
GradientCorrection = Callable[[Chain, FloatArray, FloatArray], None]


class ModelHalf:
    """A chain with its own `weights`. With clipping, a step waits for the other half's norm."""

    def __init__(
        self,
        chain: Chain,
        weights: FloatArray,
        settings: Training,
        seed: int,
        alias_names: Collection[str],
    ) -> None:
        """`alias_names` repeat other tensors, so they are not in the gradient's norm."""
        self.weights = weights
        self._parameters = weights[: chain.parameter_count]
        self._chain, self._alias_names = chain, alias_names
        self._tensors = chain.layout.view_tensors(weights)
        self.optimizer = Optimizer(settings, self._parameters, chain.parameter_layout)
        self._max_norm = settings.max_gradient_norm
        self._seed = seed
        self._contexts: list[Any] = []
        self._pending_step: tuple[FloatArray, float, set[str]] | None = None
        self.gradient_norm = 0.0  # of the last `backward`, if there is clipping
        self.correct_gradient: GradientCorrection | None = None

    def forward(self, inputs: Batch, output_buffer: FloatArray | None = None) -> FloatArray:
        """Return the output, possibly in `output_buffer`. `inputs` must stay unchanged until `backward`."""
        self.finish_step(0.0)
        self._seed = (self._seed + SEED_INCREMENT) % 2**63
        output, self._contexts = self._chain.forward(
            inputs, self._tensors, self._seed, output_buffer
        )
        return output

    def backward(self, gradient: Batch | None, needs_input_gradient: bool, divisor: int = 1) -> Any:
        """Step on the parameters' gradient over `divisor`, and return the input's gradient."""
        unused_names: set[str] = set()
        parameter_gradient, input_gradient = self._chain.backward(
            self._contexts, gradient, needs_input_gradient, divisor, unused_names
        )
        if self.correct_gradient:
            parameter_gradient, divisor = parameter_gradient / np.float32(divisor), 1
            self.correct_gradient(self._chain, parameter_gradient, self._parameters)
        step = parameter_gradient, 1 / divisor, unused_names
        if self._max_norm:
            self._pending_step = step
            self.gradient_norm = self._compute_norm(parameter_gradient, unused_names) / divisor
        else:
            self.optimizer.apply_gradient(self._parameters, *step)
        return input_gradient

    def finish_step(self, other_norm: float) -> None:
        """Clip and take the step that waits, given the norm of the other half's gradient."""
        if self._pending_step and self._max_norm:
            (gradient, scale, unused_names), self._pending_step = self._pending_step, None
            norm = math.hypot(self.gradient_norm, other_norm)
            scale *= min(self._max_norm / (norm + CLIPPING_EPSILON), 1.0)
            self.optimizer.apply_gradient(self._parameters, gradient, scale, unused_names)

    @np.errstate(all="ignore")
    def _compute_norm(self, gradient: FloatArray, unused_names: set[str]) -> float:
        """A BLAS product would depend on the CPU, and NumPy's sum does not."""
        squares, slices = np.square(gradient), self._chain.parameter_layout.slices
        for name in filter(slices.__contains__, (*self._alias_names, *unused_names)):
            squares[slices[name]] = 0
        return math.sqrt(squares.sum())

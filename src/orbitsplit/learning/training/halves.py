"""One node's half of the model, with its optimiser."""

import math
from collections.abc import Callable, Collection
from typing import Any, NamedTuple

import numpy as np

from orbitsplit.learning.layout import FloatArray
from orbitsplit.learning.models.stages import Batch, Chain
from orbitsplit.learning.training.fused import FusedLayers, FusedPasses
from orbitsplit.learning.training.optimizers import Optimizer
from orbitsplit.scenario.sections.learning import Training

SEED_INCREMENT = 0x9E3779B97F4A7C15
CLIPPING_EPSILON = 1e-6  # as in `torch.nn.utils.clip_grad_norm_`
# It takes a chain, the gradient of its parameters, which it overwrites, and those parameters.
GradientCorrection = Callable[[Chain, FloatArray, FloatArray], None]


class StagedPasses:
    """The operations of `FusedPasses`, for any chain."""

    def __init__(self, chain: Chain, weights: FloatArray, seed: int) -> None:
        self._chain, self._seed = chain, seed
        self._tensors = chain.layout.view_tensors(weights)
        self._contexts: list[Any] = []

    def forward(self, inputs: Batch, output_buffer: FloatArray | None) -> FloatArray:
        self._seed = (self._seed + SEED_INCREMENT) % 2**63
        output, self._contexts = self._chain.forward(
            inputs, self._tensors, self._seed, output_buffer
        )
        return output

    def backward(
        self, gradient: Batch | None, needs_input_gradient: bool, divisor: int, unused: set[str]
    ) -> tuple[FloatArray, Any]:
        return self._chain.backward(self._contexts, gradient, needs_input_gradient, divisor, unused)

    def get_outputs(self) -> Any:
        return getattr(self._contexts[-1], "outputs", None)


class EarlyStatistics(NamedTuple):
    """The buffers that a half reports as they were after its first `step_count` steps."""

    names: frozenset[str] = frozenset()
    step_count: int = 0


class ModelHalf:
    """A chain with its own `weights`. A step is `forward`, `backward`, `start_step`, `finish_step`.

    Only clipping needs the last. Without that call, it assumes that the other half's norm is 0.
    """

    def __init__(
        self,
        chain: Chain,
        fused_layers: FusedLayers | None,
        weights: FloatArray,
        settings: Training,
        seed: int,
        alias_names: Collection[str],
        early_statistics: EarlyStatistics,
    ) -> None:
        """`alias_names` repeat other tensors, so they are not in the gradient's norm."""
        self.weights = weights
        self._parameters = weights[: chain.parameter_count]
        self._chain, self._alias_names = chain, alias_names
        self._passes = (
            FusedPasses(chain, fused_layers, weights)
            if fused_layers
            else StagedPasses(chain, weights, seed)
        )
        self.optimizer = Optimizer(settings, self._parameters, chain.parameter_layout)
        self._max_norm = settings.max_gradient_norm
        # Of the step that is not yet taken: the gradient, its divisor, and the tensors without one.
        self._pending_step: tuple[FloatArray, int, set[str]] | None = None
        self.gradient_norm = 0.0  # of the last `start_step`, if there is clipping
        self.correct_gradient: GradientCorrection | None = None
        self._early_statistics, self.step_count = early_statistics, 0
        self._early_values: list[tuple[slice, FloatArray]] = []

    def replace_stages(self, chain: Chain, seed: int) -> None:
        """Run the stages of `chain`, which has this half's layout."""
        self._passes = StagedPasses(chain, self.weights, seed)

    def forward(self, inputs: Batch, output_buffer: FloatArray | None = None) -> FloatArray:
        """Return the output, possibly in `output_buffer`. `inputs` must stay unchanged until `backward`."""
        if self._pending_step:
            self.finish_step(0.0)
        names, early_step_count = self._early_statistics
        if names and self.step_count == early_step_count:
            parts = [part for name, part in self._chain.layout.slices.items() if name in names]
            self._early_values = [(part, self.weights[part].copy()) for part in parts]
        self.step_count += 1
        return self._passes.forward(inputs, output_buffer)

    def get_outputs(self) -> Any:
        """Return the `ModelOutputs` of the last `forward`, or None if it has only the logits."""
        return self._passes.get_outputs() if isinstance(self._passes, StagedPasses) else None

    def finish_round(self) -> FloatArray:
        """Restore the early statistics after the last step, and return `weights`."""
        for part, values in self._early_values:
            self.weights[part] = values
        return self.weights

    def backward(self, gradient: Batch | None, needs_input_gradient: bool, divisor: int = 1) -> Any:
        """Return the input's gradient. The step will be on that of the parameters over `divisor`."""
        unused_names: set[str] = set()
        parameter_gradient, input_gradient = self._passes.backward(
            gradient, needs_input_gradient, divisor, unused_names
        )
        self._pending_step = parameter_gradient, divisor, unused_names
        return input_gradient

    def start_step(self) -> None:
        """Correct the gradient. Then measure it if there is clipping, and otherwise take the step."""
        assert self._pending_step
        gradient, divisor, unused_names = self._pending_step
        if self.correct_gradient:
            if divisor != 1:
                gradient /= np.float32(divisor)
                self._pending_step = gradient, (divisor := 1), unused_names
            self.correct_gradient(self._chain, gradient, self._parameters)
        if self._max_norm:
            self.gradient_norm = self._compute_norm(gradient, unused_names) / divisor
        else:
            self.finish_step(0.0)

    def finish_step(self, other_norm: float) -> None:
        """Take the step if it is pending, given the norm of the other half's gradient."""
        if self._pending_step:
            (gradient, divisor, unused_names), self._pending_step = self._pending_step, None
            scale = 1 / divisor
            if self._max_norm:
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

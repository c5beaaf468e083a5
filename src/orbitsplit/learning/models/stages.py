"""Each half of a model is a chain of stages over one flat float32 vector.

A stage holds no weights, so all sessions of a process share it. Images pass between stages in
channels-last order.
"""

import copy
import dataclasses
import itertools
import math
from collections.abc import Collection, Sequence
from typing import Any, NamedTuple, Protocol

import numpy as np

from orbitsplit.errors import JobError
from orbitsplit.learning import kernels
from orbitsplit.learning.layout import Array, FloatArray, Layout, Tensors
from orbitsplit.learning.merge.step_gains import NO_ROLES, ParameterRoles
from orbitsplit.learning.models.flops import FlopCount

PROBE_CLIP_COUNT = 2  # of a pass that only inspects a model
EVALUATION_BATCH_SIZE = 64
# The samples of one array, or of several in order. Shapes are ignored: stages know their own.
Batch = FloatArray | list[FloatArray]
Cut = int | str


class Stage(Protocol):
    """A differentiable function of a batch and of named tensors."""

    def forward(self, inputs: Batch, tensors: Tensors, seed: int) -> tuple[FloatArray, Any]:
        """Return the output in training mode, and the context that `backward` requires."""

    def backward(
        self, context: Any, gradient: Batch, gradients: Tensors, needs_input_gradient: bool
    ) -> Batch | None:
        """Write entries of `gradients`, which hold zeros, and return the input's gradient if it has one.

        A stage must not fetch the entry of a parameter without a gradient.
        """

    def evaluate(self, inputs: Batch, tensors: Tensors) -> FloatArray:
        """Return the output in evaluation mode."""


class Crossing(Protocol):
    """What a sensor's link does to the values that cross its cut in one round."""

    def send_activations(self, values: FloatArray) -> FloatArray:
        """Return the vector that the relay decodes."""

    def return_gradient(self, values: FloatArray) -> FloatArray:
        """Return the vector that the sensor decodes."""


def concatenate_batch(batch: Batch, sample_shape: Sequence[int]) -> FloatArray:
    """Return `batch` as one aligned, writable array, which is `batch` itself if possible."""
    array = np.concatenate(batch) if isinstance(batch, list) else batch
    if not array.flags.behaved:
        array = array.copy()
    return array.reshape(-1, *sample_shape)


def is_writable(batch: Batch) -> bool:
    return all(array.flags.writeable for array in (batch if isinstance(batch, list) else [batch]))


def _runs_user_code(stage: Any, context: Any) -> bool:
    return hasattr(stage, "runs_user_code") and bool(stage.runs_user_code(context))


def _fetch_gradients(
    gradients: Tensors, weight_name: str, bias_name: str, weight: FloatArray
) -> tuple[FloatArray, FloatArray]:
    """A kernel writes the gradient of a frozen tensor too, which is then discarded."""
    return (
        gradients[weight_name] if weight_name in gradients else np.zeros_like(weight),
        gradients[bias_name] if bias_name in gradients else np.zeros(len(weight), np.float32),
    )


def _compute_checksum(tensor: FloatArray) -> int:
    return int(tensor.view(np.uint32).sum(dtype=np.uint32))


class ConvStage:
    """The fused convolution, ReLU and pooling kernel.

    Its backward pass does not read its output, so whatever follows may overwrite that.
    """

    accepts_output_buffer = True

    def __init__(self, prefix: str, kernel: kernels.ConvBlock) -> None:
        self.weight_name, self.bias_name = f"{prefix}.weight", f"{prefix}.bias"
        self.kernel = kernel
        self.overwrites_inputs = False  # with their gradient, if they are writable

    def forward(
        self, inputs: Batch, tensors: Tensors, seed: int, output: FloatArray | None = None
    ) -> tuple[FloatArray, Any]:
        weight = tensors[self.weight_name]
        output, mask = self.kernel.forward(inputs, weight, tensors[self.bias_name], output)
        return output, (inputs, weight, mask)

    def backward(
        self, context: Any, gradient: Batch, gradients: Tensors, needs_input_gradient: bool
    ) -> Any:
        inputs, weight, mask = context
        return self.kernel.backward(
            inputs,
            weight,
            mask,
            gradient,
            *_fetch_gradients(gradients, self.weight_name, self.bias_name, weight),
            needs_input_gradient,
            self.overwrites_inputs and is_writable(inputs),
        )

    def evaluate(self, inputs: Batch, tensors: Tensors) -> FloatArray:
        return self.kernel.evaluate(inputs, tensors[self.weight_name], tensors[self.bias_name])


class LinearStage:
    """The linear kernel."""

    def __init__(self, prefix: str, kernel: kernels.Linear) -> None:
        self.weight_name, self.bias_name = f"{prefix}.weight", f"{prefix}.bias"
        self.kernel = kernel

    def forward(self, inputs: Batch, tensors: Tensors, seed: int) -> tuple[FloatArray, Any]:
        output = self.evaluate(inputs, tensors)
        return output, (inputs, tensors[self.weight_name], output)

    def backward(
        self, context: Any, gradient: Batch, gradients: Tensors, needs_input_gradient: bool
    ) -> FloatArray | None:
        inputs, weight, output = context
        return self.kernel.backward(
            inputs,
            weight,
            output,
            gradient,
            *_fetch_gradients(gradients, self.weight_name, self.bias_name, weight),
            needs_input_gradient,
        )

    def evaluate(self, inputs: Batch, tensors: Tensors) -> FloatArray:
        return self.kernel.forward(inputs, tensors[self.weight_name], tensors[self.bias_name])


class ReluStage:
    """ReLU on vectors of `feature_count` values."""

    def __init__(self, feature_count: int) -> None:
        self._shape = (feature_count,)

    def forward(self, inputs: Batch, tensors: Tensors, seed: int) -> tuple[FloatArray, Any]:
        output = self.evaluate(inputs, tensors)
        return output, output > 0

    def backward(
        self, context: Any, gradient: Batch, gradients: Tensors, needs_input_gradient: bool
    ) -> FloatArray | None:
        return np.where(context, concatenate_batch(gradient, self._shape), np.float32(0))

    def evaluate(self, inputs: Batch, tensors: Tensors) -> FloatArray:
        return np.maximum(concatenate_batch(inputs, self._shape), np.float32(0))


class CopyStage:
    """A half without a layer, between values of `shape` for each clip."""

    def __init__(self, shape: tuple[int, ...]) -> None:
        self._shape = (math.prod(shape),)

    def forward(self, inputs: Batch, tensors: Tensors, seed: int) -> tuple[FloatArray, Any]:
        return self.evaluate(inputs, tensors), None

    def backward(
        self, context: Any, gradient: Batch, gradients: Tensors, needs_input_gradient: bool
    ) -> Batch:
        return gradient

    def evaluate(self, inputs: Batch, tensors: Tensors) -> FloatArray:
        return concatenate_batch(inputs, self._shape).copy()


@dataclasses.dataclass(frozen=True)
class CrossingStage:
    """A cut between two stages of a chain, at values of `shape` for each clip."""

    shape: tuple[int, ...]
    crossing: Crossing | None = None  # of one session; see `Chain.bind_crossing`

    def forward(self, inputs: Batch, tensors: Tensors, seed: int) -> tuple[FloatArray, Any]:
        assert self.crossing
        values = self.crossing.send_activations(concatenate_batch(inputs, ()))
        return concatenate_batch(values, (math.prod(self.shape),)), None

    def backward(
        self, context: Any, gradient: Batch, gradients: Tensors, needs_input_gradient: bool
    ) -> Batch:
        assert self.crossing
        values = self.crossing.return_gradient(concatenate_batch(gradient, ()))
        return concatenate_batch(values, (math.prod(self.shape),))

    def evaluate(self, inputs: Batch, tensors: Tensors) -> FloatArray:
        raise NotImplementedError("an evaluation crosses no link")


class _GradientTable(dict[str, Array]):
    """Records the entries that stages fetch, which are the parameters with a gradient."""

    def __init__(self, views: Tensors) -> None:
        super().__init__(views)
        self.fetched_names: set[str] = set()

    def __getitem__(self, name: str) -> Array:
        self.fetched_names.add(name)
        return super().__getitem__(name)

    def get(self, name: str, default: Any = None) -> Any:
        self.fetched_names.add(name)
        return super().get(name, default)


def _is_output_read(stages: Sequence[Stage]) -> bool:
    return not (stages and getattr(stages[-1], "accepts_output_buffer", False))


class Chain:
    """One half of a model. Its vector holds the trained parameters first, then the buffers."""

    def __init__(
        self,
        stages: Sequence[Stage],
        tensors: Tensors,
        buffer_names: Collection[str],
        frozen_stage_count: int | None = None,
    ) -> None:
        """With a `frozen_stage_count`, nothing is trained before this half or in that many stages.

        They take no backward pass, and the gradient of the input is zero.
        """
        self.stages = list(stages)
        self._frozen_stage_count = frozen_stage_count
        self._frozen_tensors: Tensors = {}
        self._frozen_checksums: dict[str, int] = {}  # of those that a user's code can reach
        # The tensors that a user's code can modify
        self.exposed_names = [
            name for stage in stages for name in getattr(stage, "exposed_names", ())
        ]
        self.is_output_read_by_backward = _is_output_read(stages)
        parameter_names = [name for name in tensors if name not in buffer_names]
        self.layout = Layout(tensors, sorted(tensors, key=lambda name: name in buffer_names))
        self.parameter_layout = Layout(tensors, parameter_names)
        self.parameter_count = self.parameter_layout.value_count

    def bind_frozen_tensors(self, tensors: Tensors) -> "Chain":
        """Return a chain whose stages also read `tensors`, which all its sessions share."""
        chain = copy.copy(self)
        tensors = {name: value.astype(np.float32, copy=False) for name, value in tensors.items()}
        chain._frozen_tensors = tensors
        chain._frozen_checksums = {
            name: _compute_checksum(tensors[name]) for name in self.exposed_names if name in tensors
        }
        return chain

    def insert_stage(self, index: int, stage: Stage) -> "Chain":
        """Return a chain with `stage`, which has no tensors, before the stage at `index`."""
        chain = copy.copy(self)
        chain.stages = [*self.stages[:index], stage, *self.stages[index:]]
        chain.is_output_read_by_backward = _is_output_read(chain.stages)
        if self._frozen_stage_count is not None and index <= self._frozen_stage_count:
            chain._frozen_stage_count = self._frozen_stage_count + 1
        return chain

    def replace_last_stage(self, stage: Stage) -> "Chain":
        """Return a chain that ends with `stage`, which has the same tensors."""
        chain = copy.copy(self)
        chain.stages = [*self.stages[:-1], stage]
        chain.is_output_read_by_backward = _is_output_read(chain.stages)
        return chain

    def bind_crossing(self, crossing: Crossing) -> "Chain":
        """Return one session's copy of a chain of `SplitModel.crossing_fronts`."""
        chain = copy.copy(self)
        stages: list[Any] = self.stages
        chain.stages = [
            dataclasses.replace(stage, crossing=crossing) if hasattr(stage, "crossing") else stage
            for stage in stages
        ]
        return chain

    def forward(
        self, inputs: Batch, tensors: Tensors, seed: int, output_buffer: FloatArray | None = None
    ) -> tuple[FloatArray, list[Any]]:
        """Return the output in training mode, possibly in `output_buffer`, and its contexts."""
        value_count = sum(part.size for part in inputs) if isinstance(inputs, list) else inputs.size
        contexts: list[Any] = [value_count]
        tensors, has_user_code = tensors | self._frozen_tensors, False
        for index, stage in enumerate(self.stages):
            is_buffered = stage is self.stages[-1] and not self.is_output_read_by_backward
            inputs, context = stage.forward(inputs, tensors, seed, *[output_buffer] * is_buffered)
            has_user_code |= _runs_user_code(stage, context)
            if index >= (self._frozen_stage_count or 0):
                contexts.append(context)
        for name, checksum in self._frozen_checksums.items() if has_user_code else ():
            if _compute_checksum(tensors[name]) != checksum:
                raise JobError(
                    f"the model modified its frozen parameter {name}; make it a buffer, or set "
                    "model.omit_frozen_parameters = false"
                )
        return np.concatenate(inputs) if isinstance(inputs, list) else inputs, contexts

    def backward(
        self,
        contexts: list[Any],
        gradient: Batch | None,
        needs_input_gradient: bool,
        divisor: int = 1,
        unused_names: set[str] | None = None,
    ) -> tuple[FloatArray, Any]:
        """Consume `contexts`, and return the gradients of the parameters and of the input.

        `gradient` and the results are `divisor` times those of the loss that is being minimised.
        As in PyTorch, None is the gradient of a value on which the loss does not depend. Such a
        parameter gets zeros, and is added to `unused_names`.
        """
        is_linear = not any(map(_runs_user_code, self.stages[::-1], contexts[:0:-1]))
        if divisor != 1 and gradient is not None and not is_linear:
            parameter_gradient, result = self.backward(
                contexts, np.divide(gradient, divisor), True, 1, unused_names
            )
            parameter_gradient *= divisor
            return parameter_gradient, None if result is None else np.multiply(result, divisor)
        parameter_gradient, result = np.zeros(self.parameter_count, np.float32), gradient
        gradients = _GradientTable(self.parameter_layout.view_tensors(parameter_gradient))
        reaches_input = needs_input_gradient and self._frozen_stage_count is None
        for stage in reversed(self.stages[self._frozen_stage_count :]):
            context = contexts.pop()
            if result is not None:
                is_required = reaches_input or len(contexts) > 1
                result = stage.backward(context, result, gradients, is_required)
        if needs_input_gradient and not reaches_input:
            result = np.zeros(contexts[0], np.float32)
        if unused_names is not None:
            unused_names |= gradients.keys() - gradients.fetched_names
        return parameter_gradient, result

    def list_mutable_names(self, clip_counts: Collection[int]) -> list[str]:
        """Return the tensors that `evaluate` may modify, on batches of those sizes."""
        return [
            name
            for stage in self.stages
            if not (
                hasattr(stage, "has_plan")
                and all(stage.has_plan(count, False) for count in clip_counts)
            )
            for name in getattr(stage, "exposed_names", ())
        ]

    def count_stages_without(self, names: Collection[str]) -> int:
        """Return how many leading stages are known to read none of the tensors `names`."""
        if self.layout.shapes.keys().isdisjoint(names):
            return len(self.stages)

        def is_independent(stage: Stage) -> bool:
            if isinstance(stage, (ConvStage, LinearStage)):
                return stage.weight_name not in names and stage.bias_name not in names
            return isinstance(stage, ReluStage)

        return len(list(itertools.takewhile(is_independent, self.stages)))

    def evaluate(
        self, inputs: FloatArray, tensors: Tensors, stages: slice = slice(None)
    ) -> FloatArray:
        """Return the output of `stages` in evaluation mode."""
        tensors = tensors | self._frozen_tensors
        for stage in self.stages[stages]:
            inputs = stage.evaluate(inputs, tensors)
        return inputs


class StaticPart(NamedTuple):
    """A submodule, or consecutive layers, with a fixed graph in a half that has none."""

    prefixes: tuple[str, ...]
    input_shape: tuple[int, ...]
    output_shape: tuple[int, ...]
    needs_input_gradient: bool


class Division(NamedTuple):
    """How a user's model is divided into stages."""

    kernel_layer_counts: tuple[int, int] = (0, 0)  # the leading layers of each half
    frozen_names: tuple[str, ...] = ()  # constant parameters, which are in no half's vector
    exact_names: tuple[str, ...] = ()  # integer buffers with a remainder in their half's vector
    static_parts: tuple[tuple[StaticPart, ...], ...] = ((), ())  # of each half's other layers

    @property
    def uses_kernels(self) -> bool:
        return any(self.kernel_layer_counts + self.static_parts)


@dataclasses.dataclass(frozen=True)
class SplitModel:
    """Both halves of a model."""

    front: Chain
    back: Chain
    initial_tensors: Tensors
    buffer_names: list[str]
    activation_shape: tuple[int, ...]
    child_count: int | None  # of an `nn.Sequential`
    has_channels_last_input: bool
    batch_norm_momenta: dict[str, float | None]  # by the prefix of the layer's tensors
    has_channels_last_activations: bool = True  # if those at the cut are images
    # By name, of the running statistics of other layers than BatchNorm: the momentum of one step
    statistic_momenta: dict[str, float] = dataclasses.field(default_factory=dict)
    parameter_roles: ParameterRoles = NO_ROLES
    has_probability_output: bool = False
    has_constant_front: bool = False  # whose output for a clip is the same in every batch and step
    division: Division | None = None
    tied_names: Sequence[Sequence[str]] = ()  # the names of each tensor that has several
    untrained_parameter_names: Sequence[str] = ()
    constant_buffer_names: Sequence[str] = ()  # that no step of the check has changed
    flop_counts: tuple[FlopCount, FlopCount] = (FlopCount(), FlopCount())  # of front and back
    # By sensor type, if a codec applies at different cuts: `front`, with a crossing at the type's cut
    crossing_fronts: tuple[Chain, ...] = ()

    def __post_init__(self) -> None:
        for previous, stage in itertools.pairwise(self.front.stages + self.back.stages):
            if isinstance(stage, ConvStage):
                stage.overwrites_inputs = isinstance(previous, ConvStage)

    @property
    def exact_names(self) -> tuple[str, ...]:
        return self.division.exact_names if self.division else ()

    def bind_frozen_tensors(self, tensors: Tensors) -> "SplitModel":
        """Return a model that reads its frozen parameters from `tensors`."""
        front, back = (half.bind_frozen_tensors(tensors) for half in (self.front, self.back))
        fronts = tuple(chain.bind_frozen_tensors(tensors) for chain in self.crossing_fronts)
        return dataclasses.replace(self, front=front, back=back, crossing_fronts=fronts)

    def append_crossing(self) -> Chain:
        """Return `front` with a crossing at its output."""
        return self.front.insert_stage(len(self.front.stages), CrossingStage(self.activation_shape))

"""The operations on symbolic tensors from which `forward_interpreter.py` builds a module's graph.

Each raises an exception unless its node computes what PyTorch would, for any number of clips.
"""

import enum
import math
import operator
from collections.abc import Callable
from dataclasses import dataclass
from functools import partial
from typing import Any, NamedTuple

import torch
from torch import nn
from torch.nn import functional

from orbitsplit.learning.models.graph_stages import (
    AffineStage,
    ChannelRangeStage,
    ConcatenationStage,
    GraphNode,
    ProductStage,
    ReductionStage,
    SumStage,
)
from orbitsplit.learning.models.layer_stages import Shape, order_shape
from orbitsplit.learning.models.torch_layers import Layer

_PROBE_CLIP_COUNT = 2


class NotStaticError(Exception):
    """The code is outside the subset that has a fixed graph."""


class Symbol(enum.Enum):
    """What differs between passes. Only the operations that name one accept it."""

    CLIP_COUNT = enum.auto()
    TRAINING = enum.auto()
    INDICES = enum.auto()


def require(condition: object) -> None:
    if not condition:
        raise NotStaticError


def is_constant(value: object) -> bool:
    if type(value) in (tuple, list):
        return all(map(is_constant, value))  # type: ignore[call-overload]
    return value is None or type(value) in (bool, int, float, str)


@dataclass(eq=False)
class Batch:
    """One `Tensor` object, with channels-last memory. An in-place operation replaces `source`."""

    nodes: list[GraphNode]  # of the whole graph. A standard layer's `stage` is still its `Layer`.
    source: int
    shape: Shape  # of one clip
    may_have_alias: bool = False

    def get_size(self, dim: int | None = None) -> Any:
        size = (Symbol.CLIP_COUNT, *self.shape)
        return size if dim is None else size[dim]

    def add_node(self, stage: Any, shape: Shape, *others: "Batch") -> "Batch":
        require(math.prod(shape))
        self.nodes.append(GraphNode(stage, tuple(batch.source for batch in (self, *others))))
        return Batch(self.nodes, len(self.nodes), shape)

    def overwrite(self, result: "Batch") -> "Batch":
        require(not self.may_have_alias and result.shape == self.shape)
        self.source = result.source
        return self

    def mark_alias(self, other: "Batch") -> "Batch":
        self.may_have_alias = other.may_have_alias = True
        return other


class Maximum(NamedTuple):
    values: Batch
    indices: Symbol


class _Expansion(NamedTuple):
    """The result of `expand_as`, which only an operand of the expanded shape accepts."""

    batch: Batch
    partner: Batch


def apply_layer(prefix: str, module: nn.Module, inputs: Batch) -> Batch:
    """Apply a module of `torch.nn`."""
    if type(module) is nn.Identity:
        return inputs
    is_training = module.training
    module.training = False  # so that it updates no statistics
    try:
        with torch.no_grad(), torch.random.fork_rng(devices=[]):
            shape = tuple(module(torch.zeros(_PROBE_CLIP_COUNT, *inputs.shape)).shape)
    finally:
        module.training = is_training
    require(shape[0] == _PROBE_CLIP_COUNT and len(inputs.shape) in (1, 3))
    output = inputs.add_node(Layer(prefix, module, inputs.shape, shape[1:]), shape[1:])
    if getattr(module, "inplace", False):
        return inputs.overwrite(output)
    # In evaluation mode, dropout returns its input.
    is_view = isinstance(module, nn.Flatten | nn.Dropout | nn.Dropout2d)
    return inputs.mark_alias(output) if is_view else output


def _apply_function(module_type: Any, inputs: Batch, *arguments: Any, **keywords: Any) -> Batch:
    """Apply a function whose other arguments are those of the constructor of `module_type`."""
    require(is_constant([*arguments, *keywords.values()]))
    return apply_layer("", module_type(*arguments, **keywords), inputs)


def _apply_dropout(
    module_type: Any, inputs: Batch, p: float = 0.5, training: Any = True, inplace: bool = False
) -> Batch:
    if training is False:
        return inputs
    require(training is Symbol.TRAINING)
    return _apply_function(module_type, inputs, p, inplace)


def _reshape_batch(inputs: Batch, *sizes: Any) -> Batch:
    """Flatten each clip, or regroup the axes after the channels, which moves no value."""
    count, *lengths = sizes[0] if isinstance(sizes[0], tuple | list) else sizes
    require(is_constant(lengths) and (count is Symbol.CLIP_COUNT or count == -1))
    shape = tuple(torch.empty(inputs.shape).reshape(lengths).shape)
    if len(shape) == 1:
        image = Batch(inputs.nodes, inputs.source, (*inputs.shape, 1, 1)[:3])
        return inputs.mark_alias(apply_layer("", nn.Flatten(), image))
    require(shape[0] == inputs.shape[0] and len(shape) <= 3)
    return inputs.mark_alias(Batch(inputs.nodes, inputs.source, shape))


def _apply_view(function: Any, inputs: Batch, *arguments: Any, **keywords: Any) -> Batch:
    """Apply a `function` that keeps the order of the values, and may change the shape."""
    shapes = [
        function(torch.empty(count, *inputs.shape), *arguments, **keywords).shape
        for count in (1, _PROBE_CLIP_COUNT)
    ]
    require(shapes[0][0] == 1 and shapes[1] == (_PROBE_CLIP_COUNT, *shapes[0][1:]))
    return _reshape_batch(inputs, Symbol.CLIP_COUNT, *shapes[0][1:])


def index_batch(inputs: Batch, index: tuple[Any, ...]) -> Batch:
    """Add axes, as `inputs[:, :, None, None]` does, or select a range of channels."""
    whole = slice(None)
    if all(item in (whole, None, ...) for item in index):
        return _apply_view(operator.getitem, inputs, index)
    clips, channels, *others = index
    require(clips == whole and all(item in (whole, ...) for item in others))
    count = len(range(inputs.shape[0])[channels])
    stage = ChannelRangeStage(inputs.shape, channels)
    return inputs.mark_alias(inputs.add_node(stage, (count, *inputs.shape[1:])))


def _chunk_channels(inputs: Batch, chunks: int, dim: int) -> tuple[Batch, ...]:
    require(dim in (1, -len(inputs.shape)))
    step = -(-inputs.shape[0] // chunks)
    return tuple(
        index_batch(inputs, (slice(None), slice(start, start + step)))
        for start in range(0, inputs.shape[0], step)
    )


def _reduce_axes(name: str, inputs: Batch, dim: Any, keepdim: bool = False) -> Any:
    """Apply `mean`, `max` or `amax` to the channels, or to any axes after them."""
    require(is_constant((dim, keepdim)))
    rank = len(inputs.shape)
    axes = sorted(axis % (rank + 1) - 1 for axis in ([dim] if type(dim) is int else dim))
    shape = tuple(1 if axis in axes else size for axis, size in enumerate(inputs.shape))
    require(axes[0] > 0 or (axes == [0] and keepdim))
    if axes[0] and name != "amax":
        image = Batch(inputs.nodes, inputs.source, (*inputs.shape, 1)[:3])
        pooling = nn.AdaptiveAvgPool2d if name == "mean" else nn.AdaptiveMaxPool2d
        source = apply_layer("", pooling((*shape[1:], 1)[:2]), image).source
    else:
        first, last = ((axis - 1) % rank for axis in (axes[0], axes[-1]))  # in memory
        sizes = order_shape(inputs.shape)
        groups = sizes[:first], sizes[first : last + 1], sizes[last + 1 :]
        source = inputs.add_node(ReductionStage(tuple(map(math.prod, groups)), name), shape).source
    output = Batch(inputs.nodes, source, shape)
    if not keepdim:
        kept_sizes = [size for axis, size in enumerate(shape) if axis not in axes]
        output = _reshape_batch(output, Symbol.CLIP_COUNT, *kept_sizes)
    return Maximum(output, Symbol.INDICES) if name == "max" else output


def _concatenate_batches(tensors: list[Batch], dim: int) -> Batch:
    first, *others = tensors
    require(dim in (1, -len(first.shape)) and others)
    shape = (sum(batch.shape[0] for batch in tensors), *first.shape[1:])
    stage = ConcatenationStage([batch.shape for batch in tensors], shape)
    return first.add_node(stage, shape, *others)


def _scale_batch(inputs: Batch, scale: float, offset: float) -> Batch:
    return inputs.add_node(AffineStage(inputs.shape, float(scale), float(offset)), inputs.shape)


def apply_operator(function: Callable[[Any, Any], Any], left: Any, right: Any) -> Batch:
    """Apply `add`, `sub`, `mul` or `truediv` of `operator`."""
    if type(right) is _Expansion and type(left) is Batch and left.shape == right.partner.shape:
        right = right.batch
    if type(right) in (int, float):
        is_additive = function in (operator.add, operator.sub)
        require(
            type(left) is Batch and (is_additive or function in (operator.mul, operator.truediv))
        )
        return _scale_batch(
            left, *((1, function(0, right)) if is_additive else (function(1, right), 0))
        )
    require(type(right) is Batch and function in (operator.add, operator.sub, operator.mul))
    if type(left) in (int, float):
        is_product = function is operator.mul
        return _scale_batch(right, *((left, 0) if is_product else (function(0, 1), left)))
    require(type(left) is Batch and len(left.shape) == len(right.shape))
    if function is operator.sub:
        right = _scale_batch(right, -1, 0)
    shape = tuple(map(max, left.shape, right.shape))
    stage_type = ProductStage if function is operator.mul else SumStage
    output: Batch = left.add_node(stage_type([left.shape, right.shape], shape), shape, right)
    return output


_MODULE_TYPES = {
    "relu": nn.ReLU, "relu6": nn.ReLU6, "leaky_relu": nn.LeakyReLU, "elu": nn.ELU, "gelu": nn.GELU,
    "silu": nn.SiLU, "mish": nn.Mish, "sigmoid": nn.Sigmoid, "tanh": nn.Tanh,
    "hardtanh": nn.Hardtanh, "hardsigmoid": nn.Hardsigmoid, "hardswish": nn.Hardswish,
    "max_pool2d": nn.MaxPool2d, "avg_pool2d": nn.AvgPool2d,
    "adaptive_avg_pool2d": nn.AdaptiveAvgPool2d, "adaptive_max_pool2d": nn.AdaptiveMaxPool2d,
}  # fmt: skip
# Those of `Tensor`, by name.
METHODS: dict[str, Callable[..., Any]] = {
    **{name: partial(_apply_function, _MODULE_TYPES[name]) for name in ("relu", "sigmoid", "tanh")},
    "add": partial(apply_operator, operator.add),
    "mul": partial(apply_operator, operator.mul),
    **{name: partial(_reduce_axes, name) for name in ("mean", "max", "amax")},
    **{
        name: partial(_apply_view, getattr(torch, name))
        for name in ("flatten", "unsqueeze", "squeeze")
    },
    "chunk": _chunk_channels,
    "reshape": _reshape_batch,
    "view": _reshape_batch,
    "size": Batch.get_size,
    "expand_as": _Expansion,
    "contiguous": lambda inputs: inputs.mark_alias(inputs),
}
FUNCTIONS: dict[Any, Callable[..., Any]] = {
    **{getattr(torch, name): method for name, method in METHODS.items() if hasattr(torch, name)},
    **{
        getattr(functional, name): partial(_apply_function, kind)
        for name, kind in _MODULE_TYPES.items()
    },
    functional.dropout: partial(_apply_dropout, nn.Dropout),
    functional.dropout2d: partial(_apply_dropout, nn.Dropout2d),
    torch.cat: _concatenate_batches,
}

"""Symbolic float32 memory, and strided views of it. Shapes are those of the whole batch."""

import math
from collections.abc import Iterable, Sequence
from dataclasses import dataclass
from typing import NamedTuple

import numpy as np

from orbitsplit.learning.layout import Array

Shape = tuple[int, ...]
Axis = tuple[int, tuple[int, ...]]  # its length, and the stride of each of several views


class Region(NamedTuple):
    """Memory that the caller of a program supplies. Without a `name`, it is a batch."""

    kind: str
    name: str = ""


@dataclass(eq=False)
class Buffer:
    """A batched buffer is divided evenly among the tiles of a loop."""

    value_count: int
    is_batched: bool = False
    region: Region | None = None
    constant: Array | None = None  # of 4-byte values


class View(NamedTuple):
    """Strides and the offset count values."""

    buffer: Buffer
    shape: Shape
    strides: Shape
    offset: int = 0
    needs_gradient: bool = False

    @property
    def value_count(self) -> int:
        return math.prod(self.shape)

    def is_broadcast(self) -> bool:
        pairs = zip(self.shape, self.strides, strict=True)
        return any(length > 1 and not stride for length, stride in pairs)

    def covers_buffer(self) -> bool:
        return self.value_count == self.buffer.value_count and not self.is_broadcast()

    def has_order(self, order: Sequence[int]) -> bool:
        """Return whether this is its whole buffer, with the axes in `order` from the outermost."""
        axes = merge_axes([self], order)
        return self.covers_buffer() and axes in ([], [(self.value_count, (1,))])

    def list_axes(self) -> list[int]:
        """Return the axes from the outermost. Those without a stride are in their default order."""
        order = list_default_axes(len(self.shape))
        strided_axes = [axis for axis in order if self.shape[axis] > 1 and self.strides[axis]]
        sorted_axes = iter(sorted(strided_axes, key=lambda axis: -self.strides[axis]))
        return [next(sorted_axes) if axis in strided_axes else axis for axis in order]

    def permute_axes(self, order: Iterable[int]) -> "View":
        pairs = [(self.shape[axis], self.strides[axis]) for axis in order]
        return self._replace(shape=tuple(p[0] for p in pairs), strides=tuple(p[1] for p in pairs))

    def swap_axes(self, first: int, second: int) -> "View":
        order = list(range(len(self.shape)))
        order[first], order[second] = order[second], order[first]
        return self.permute_axes(order)

    def slice_axis(self, axis: int, start: int, length: int, step: int = 1) -> "View":
        shape, strides = list(self.shape), list(self.strides)
        offset = self.offset + start * strides[axis]
        shape[axis], strides[axis] = length, strides[axis] * step
        return self._replace(shape=tuple(shape), strides=tuple(strides), offset=offset)

    def broadcast_to(self, shape: Shape) -> "View":
        pairs = zip(self.shape, self.strides, strict=True)
        strides = [stride if length > 1 else 0 for length, stride in pairs]
        return self._replace(shape=shape, strides=(*[0] * (len(shape) - len(strides)), *strides))

    def try_reshape(self, shape: Shape) -> "View | None":
        """Return None if the new `shape` needs a copy."""
        axes, strides = merge_axes([self], range(len(self.shape))), []
        remaining_count = stride = 1
        for length in reversed(shape):
            if remaining_count == 1 and length > 1:
                remaining_count, (stride,) = axes.pop()
            if remaining_count % length:
                return None
            strides.append(stride)
            remaining_count, stride = remaining_count // length, stride * length
        return self._replace(shape=shape, strides=tuple(reversed(strides)))


def list_default_axes(rank: int) -> list[int]:
    """Return the order of the axes in memory: images are channels-last."""
    return [0, 2, 3, 1] if rank == 4 else list(range(rank))


def list_channels_last_axes(rank: int) -> list[int]:
    return [0, *range(2, rank), 1]


def view_buffer(buffer: Buffer, shape: Shape, order: Sequence[int] | None = None) -> View:
    """Return the whole `buffer`, with the axes in `order` from the outermost, or else row-major."""
    strides, stride = [0] * len(shape), 1
    for axis in reversed(order or range(len(shape))):
        strides[axis] = stride
        stride *= shape[axis]
    return View(buffer, shape, tuple(strides))


def create_view(shape: Shape, is_batched: bool, order: Sequence[int] | None = None) -> View:
    return view_buffer(Buffer(math.prod(shape), is_batched), shape, order)


def create_similar_view(view: View) -> View:
    """Return a new buffer with the shape and the order of axes of `view`."""
    return create_view(view.shape, view.buffer.is_batched, view.list_axes())


def create_constant(values: Array) -> Buffer:
    return Buffer(values.size, constant=values)


def view_constant(values: Array) -> View:
    return view_buffer(create_constant(values.astype(np.float32)), values.shape)


def merge_axes(views: Sequence[View], order: Iterable[int]) -> list[Axis]:
    """Return the fewest nested loops that visit `views`, which have one shape, in `order`."""
    axes: list[Axis] = []
    for axis in order:
        length, strides = views[0].shape[axis], tuple(view.strides[axis] for view in views)
        if length > 1 and axes and axes[-1][1] == tuple(length * stride for stride in strides):
            axes[-1] = (axes[-1][0] * length, strides)
        elif length > 1:
            axes.append((length, strides))
    return axes

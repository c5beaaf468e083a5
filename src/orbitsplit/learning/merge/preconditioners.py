"""Whitening of a weight tensor's change along its output and input channels.

A weight is viewed as output channels x input channels x positions. The Gram matrices of its
changes estimate how correlated the channels are, and so in which directions the loss is steep.
"""

import re
from collections.abc import Callable
from dataclasses import dataclass

import numpy as np

from orbitsplit.learning.layout import Array, Tensors
from orbitsplit.learning.merge.matrices import (
    MAX_ROOT_SIZE,
    compute_inverse_root,
    normalize_to_grid,
)

GRAM_DECAY = 0.9
# By axis: the prefix of its Gram matrix in the state, and k of the exponent -1 / 2^k.
AXES = (("output_gram", 3), ("input_gram", 2))

Shape = tuple[int, int, int]


def infer_channel_shapes(parameters: Tensors) -> dict[str, Shape]:
    """Return each weight's shape as (output channels, input channels, positions).

    A linear layer that no other linear layer feeds is taken to read the flattened output of the
    last convolution whose channel count divides its input. A wrong guess only whitens less well.
    """
    names = sorted(
        (name for name, value in parameters.items() if value.ndim >= 2 and value.size),
        key=lambda name: re.sub(r"\d+", lambda match: match[0].zfill(9), name),
    )
    conv_widths = [len(parameters[name]) for name in names if parameters[name].ndim > 2]
    shapes = {}
    for name in names:
        value = parameters[name]
        output_count, input_count = value.shape[:2]
        if value.ndim == 2 and not any(
            other != name and parameters[other].ndim == 2 and len(parameters[other]) == input_count
            for other in names
        ):
            widths = [width for width in conv_widths if input_count % width == 0]
            input_count = widths[-1] if widths else input_count
        shapes[name] = (output_count, input_count, value.size // output_count // input_count)
    return shapes


def create_grams(shapes: dict[str, Shape]) -> Tensors:
    """Return a zero Gram matrix for each axis of at most `MAX_ROOT_SIZE` channels.

    A weight of higher rank than that has none, which lets `verify` audit it in linear time.
    """
    return {
        f"{prefix}.{name}": np.zeros((size, size), np.float32)
        for name, shape in shapes.items()
        for (prefix, _), size in zip(AXES, shape, strict=False)
        if 1 < size <= MAX_ROOT_SIZE and min(shape[0], shape[1] * shape[2]) <= MAX_ROOT_SIZE
    }


@dataclass(frozen=True)
class Preconditioner:
    """The inverse roots of one weight's Gram matrices, by axis."""

    shape: Shape
    roots: dict[int, Array]

    def whiten_tensor(self, tensor: Array) -> Array:
        """Return a positive multiple of the whitened, nonzero `tensor`, in the same shape."""
        result = tensor.reshape(self.shape)
        for axis, root in self.roots.items():
            product = root @ normalize_to_grid(_unfold_tensor(result, axis))
            result = product.reshape(result.swapaxes(0, axis).shape).swapaxes(0, axis)
        return result.reshape(tensor.shape)

    def apply_whitened(self, function: Callable[[Array], Array], tensor: Array) -> Array:
        """Apply `function` in the whitened coordinates, and return the step in the original ones."""
        return self.whiten_tensor(function(self.whiten_tensor(tensor)))


def update_preconditioner(
    state: Tensors, name: str, shape: Shape, change: Array, weight: float
) -> Preconditioner:
    """Add the normalised, nonzero `change` to the Gram matrices in `state`, with `weight` <= 1."""
    normalized, roots = normalize_to_grid(change.reshape(shape)), {}
    for axis, (prefix, squaring_count) in enumerate(AXES):
        if (key := f"{prefix}.{name}") in state:
            rows = _unfold_tensor(normalized, axis)
            gram = state[key].astype(np.float64)
            gram += weight * (1 - GRAM_DECAY) * (rows @ rows.T - gram)
            state[key] = gram.astype(np.float32)
            roots[axis] = compute_inverse_root(gram, squaring_count)
    return Preconditioner(shape, roots)


def _unfold_tensor(tensor: Array, axis: int) -> Array:
    return tensor.swapaxes(0, axis).reshape(tensor.shape[axis], -1)

"""Counts the floating-point operations of the operators that PyTorch executes.

docs/reference/learning.md lists the formulas. `architecture.count_builtin_flops` applies the same ones.
"""

import contextlib
import functools
import math
import re
from collections.abc import Iterator, Sequence
from typing import Any

import torch
from torch import Tensor
from torch._ops import HigherOrderOperator
from torch.nn.attention import SDPBackend, sdpa_kernel
from torch.utils._pytree import tree_leaves
from torch.utils.flop_counter import conv_flop_count

from orbitsplit.learning.models.flops import FlopCount
from orbitsplit.learning.models.torch_dispatch import (
    DYNAMIC_TAGS,
    EagerDispatchMode,
    set_compiler_stance,
)

NORMALIZATION_FLOPS_PER_VALUE = 5
# The operators that only create, convert, copy or select values. Views are known by their schema.
_COPYING_NAMES = re.compile(
    r"(new_)?(empty|zeros|ones|full)(_like|_strided)?|arange|eye|scalar_tensor|lift_fresh(_copy)?"
    r"|fill|zero|clone|copy|_to_copy|_local_scalar_dense|_unsafe_view|unsafe_split(_with_sizes)?"
    r"|cat|stack|repeat|flip|roll|tri[lu]|im2col|(pixel_(un)?|channel_)shuffle|resize|set"
    r"|constant_pad_nd|(reflection|replication)_pad\dd|_?upsample_nearest(_exact)?\dd"
    r"|(_unsafe_)?index|index_select|gather|embedding|(select|slice|diagonal)_backward"
    r"|_record_function.*|_assert.*|is_same_size"
)
_NORMALIZATION_NAMES = re.compile(r".*((batch|layer|group|rms)_norm|softmax).*")
_POOLING_NAMES = re.compile(r"(?:max|avg)_pool(\d)d(?:_with_indices)?")
_COMPOSITE_KEY = torch.DispatchKey.CompositeImplicitAutograd
# The bias is the first argument.
_BIASED_PRODUCT_NAMES = ("addmm", "baddbmm", "addbmm", "addmv", "_sparse_addmm")


class FlopCounter(EagerDispatchMode):  # type: ignore[no-untyped-call]
    supports_higher_order_operators = True

    @classmethod
    def ignore_compile_internals(cls) -> bool:
        """Let TorchDynamo trace, as `torch.cond` requires. Only its graph's calls are counted."""
        return True

    def __init__(self) -> None:
        super().__init__()  # type: ignore[no-untyped-call]
        self._product_count = self._other_count = 0
        self.has_branch = False  # whether a value may have chosen an operator or a shape

    def get_mean(self, clip_count: int) -> FlopCount:
        """Return the FLOPs so far for each of `clip_count` clips, rounded up."""
        counts = self._product_count, self._other_count
        return FlopCount(*(-(-count // clip_count) for count in counts))

    @contextlib.contextmanager
    def count_flops(self) -> Iterator[None]:
        """Attention, recurrent layers and compiled functions run unfused, so their operators show."""
        has_fast_path = torch.backends.mha.get_fastpath_enabled()
        has_mkldnn = torch._C._get_mkldnn_enabled()
        torch.backends.mha.set_fastpath_enabled(False)
        torch._C._set_mkldnn_enabled(False)
        try:
            with sdpa_kernel(SDPBackend.MATH), set_compiler_stance(force_backend="eager"), self:
                yield
        finally:
            torch.backends.mha.set_fastpath_enabled(has_fast_path)
            torch._C._set_mkldnn_enabled(has_mkldnn)

    def __torch_dispatch__(
        self, function: Any, types: Any, arguments: Any = (), keywords: Any = None
    ) -> Any:
        keywords = keywords or {}
        if isinstance(function, HigherOrderOperator):  # such as `torch.cond`
            self.has_branch = True
            return function(*map(self._observe_callable, arguments), **keywords)
        if not types and _is_composite(function):
            with self:  # `torch.inference_mode` skips the decomposition of `conv2d` or `linear`.
                return function._op_dk(_COMPOSITE_KEY, *arguments, **keywords)
        output = function(*arguments, **keywords)
        self.has_branch |= not DYNAMIC_TAGS.isdisjoint(function.tags)
        name = function.overloadpacket.__name__.removesuffix("_")
        if function.is_view or torch.Tag.inplace_view in function.tags:
            return output
        if (product := _count_product(name, arguments, output)) is not None:
            self._product_count += product.product_count
            self._other_count += product.other_count
        elif not _COPYING_NAMES.fullmatch(name):
            self._other_count += _count_other_flops(name, arguments, keywords, output)
        return output

    def _observe_callable(self, argument: Any) -> Any:
        """PyTorch calls a higher-order operator's branches and loop bodies outside this mode."""

        def call_function(*operands: Any) -> Any:
            with self:
                return argument(*operands)

        return call_function if callable(argument) else argument


def _is_composite(operator: Any) -> bool:
    """Return whether `operator` only calls other operators."""
    has_kernel = functools.partial(torch._C._dispatch_has_kernel_for_dispatch_key, operator.name())
    return has_kernel(_COMPOSITE_KEY) and not has_kernel(torch.DispatchKey.CPU)


def _count_product(name: str, arguments: Sequence[Any], output: Any) -> FlopCount | None:
    """Return None unless `name` is a convolution or a matrix product. Its bias is no product."""
    if name in ("convolution", "_convolution"):
        inputs, weight, bias, *_, is_transposed = arguments[:7]
        count = conv_flop_count(inputs.shape, weight.shape, output.shape, is_transposed)
        return FlopCount(count, 0 if bias is None else output.numel())
    if name == "convolution_backward":  # PyTorch's formula ignores the groups of the weight.
        gradient, inputs, weight, *_, is_transposed = arguments[:8]
        count = conv_flop_count(inputs.shape, weight.shape, gradient.shape, is_transposed)
        needs_input, needs_weight, needs_bias = arguments[10]
        return FlopCount(count * (needs_input + needs_weight), gradient.numel() * needs_bias)
    if name in _BIASED_PRODUCT_NAMES:
        return FlopCount(_count_matrix_flops(*arguments[1:3]), output.numel())
    if name in ("mm", "bmm", "mv", "dot", "vdot"):
        return FlopCount(_count_matrix_flops(*arguments[:2]))
    if name == "_trilinear":  # of `nn.Bilinear`
        shapes = [list(factor.shape) for factor in arguments[:3]]
        for shape, axes in zip(shapes, arguments[3:6], strict=True):
            for axis in sorted(axes):
                shape.insert(axis, 1)
        return FlopCount(2 * math.prod(map(max, *shapes)))
    return None


def _count_matrix_flops(left: Tensor, right: Tensor) -> int:
    column_count = right.shape[-1] if right.ndim > 1 else 1
    count = left.numel() * column_count
    for factor in (left, right):
        if factor.layout != torch.strided and count:  # Only its stored values are multiplied.
            values = factor._values() if factor.is_sparse else factor.values()
            count = count * values.numel() // factor.numel()
    return (8 if left.is_complex() else 2) * count


def _count_other_flops(name: str, arguments: Sequence[Any], keywords: Any, output: Any) -> int:
    values = tree_leaves((arguments, keywords, output))
    largest_count = max(
        (_count_values(item) for item in values if isinstance(item, Tensor)), default=0
    )
    if name in ("_fft_r2c", "_fft_c2r", "_fft_c2c"):
        signal = output if name == "_fft_c2r" else arguments[0]
        length = math.prod(signal.shape[axis] for axis in arguments[1])
        return math.ceil(2.5 * _count_values(signal) * math.log2(max(length, 1)))
    if match := _POOLING_NAMES.fullmatch(name):
        window = arguments[1] * (int(match[1]) if len(arguments[1]) == 1 else 1)
        return int(math.prod(window) * tree_leaves(output)[0].numel())
    if name in ("_cdist_forward", "_euclidean_dist"):
        return int(3 * output.numel() * arguments[0].shape[-1])
    if _NORMALIZATION_NAMES.fullmatch(name):
        return NORMALIZATION_FLOPS_PER_VALUE * largest_count
    return largest_count


def _count_values(tensor: Tensor) -> int:
    """Return the number of real values."""
    return tensor.numel() * (2 if tensor.is_complex() else 1)

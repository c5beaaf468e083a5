"""Tensors without values, which stand for what the other half of a model holds or computes."""

import contextlib
import sys
import traceback
from collections.abc import Iterator, Sequence
from types import CodeType
from typing import Any, ClassVar

import torch
from torch.utils import _pytree as pytree
from torch.utils._python_dispatch import _disable_current_modes

from orbitsplit.learning.models.torch_dispatch import is_value_read

_MAX_CACHED_RESULT_COUNT = 4096
_results: dict[object, Any] = {}  # by operator, and the arguments' shapes, types and first elements


class CrossingError(Exception):
    """One half of a model has used a value of the other."""


class Placeholder(torch.Tensor):
    """Within `allow_placeholders`, operators on it give placeholders. Elsewhere they fail.

    All its elements count as `value`, so that an assertion on them judges a batch of zeros.
    """

    is_allowed = False
    # The code and offset of each frame, whenever Python has read a value while they were allowed
    read_sites: ClassVar[set[tuple[CodeType, int]]] = set()
    origin: str
    value: Any

    @staticmethod
    def __new__(
        cls: Any, shape: Sequence[int], dtype: torch.dtype, origin: str, value: Any = 0
    ) -> Any:
        placeholder: Any = torch.Tensor._make_wrapper_subclass(cls, shape, dtype=dtype)
        placeholder.origin, placeholder.value = origin, value
        return placeholder

    def __repr__(self) -> str:  # type: ignore[override]
        return f"<placeholder for {self.origin}>"

    @classmethod
    def __torch_function__(
        cls, function: Any, types: Any, arguments: Any = (), keywords: Any = None
    ) -> Any:
        """A `TorchFunctionMode` sees this class in `types`, and so does not read its memory."""
        with torch._C.DisableTorchFunctionSubclass():
            return function(*arguments, **keywords or {})

    @classmethod
    def __torch_dispatch__(  # type: ignore[override]
        cls, function: Any, types: Any, arguments: Any = (), keywords: Any = None
    ) -> Any:
        leaves, structure = pytree.tree_flatten((arguments, keywords or {}))
        origin = next(leaf.origin for leaf in leaves if isinstance(leaf, Placeholder))
        if not (cls.is_allowed or reads_only_metadata(function)):
            raise CrossingError(f"{origin} crosses model.cut")
        if is_value_read(function, arguments):
            frames = (frame for frame, _ in traceback.walk_stack(sys._getframe()))
            cls.read_sites.update((frame.f_code, frame.f_lasti) for frame in frames)
        if function._schema.is_mutable and torch.Tag.inplace_view not in function.tags:
            return arguments[0]
        if reads_only_metadata(function):
            return _call_operator(function, leaves, structure)
        key = function, structure, *map(_describe_argument, leaves)
        if key not in _results:
            if len(_results) >= _MAX_CACHED_RESULT_COUNT:
                _results.clear()
            result = _call_operator(function, leaves, structure)
            _results[key] = _replace_tensors(result, "")
        return _replace_tensors(_results[key], origin)


@contextlib.contextmanager
def allow_placeholders() -> Iterator[None]:
    """Also hide the operators from modes, since they are no part of the computation."""
    was_allowed, Placeholder.is_allowed = Placeholder.is_allowed, True
    try:
        with _disable_current_modes(), torch._C.DisableTorchFunction():
            yield
    finally:
        Placeholder.is_allowed = was_allowed
        Placeholder.read_sites.clear()


def reads_only_metadata(operator: Any) -> bool:
    name: str = operator.overloadpacket.__name__
    return name.startswith("new_") or name.endswith("_like")


def _call_operator(function: Any, leaves: list[Any], structure: Any) -> Any:
    arguments, keywords = structure.unflatten(
        torch.full(leaf.shape, leaf.value, dtype=leaf.dtype)
        if isinstance(leaf, Placeholder)
        else leaf
        for leaf in leaves
    )
    return function(*arguments, **keywords)


def _describe_argument(value: Any) -> object:
    if isinstance(value, torch.Tensor):
        return value.shape, value.dtype, repr(_read_element(value))
    return type(value), repr(value)


def _read_element(tensor: torch.Tensor) -> Any:
    if isinstance(tensor, Placeholder):
        return tensor.value
    return tensor[(0,) * tensor.ndim].item() if tensor.numel() else 0


def _replace_tensors(value: Any, origin: str) -> Any:
    return pytree.tree_map_only(
        torch.Tensor,
        lambda each: Placeholder(each.shape, each.dtype, origin, _read_element(each)),
        value,
    )

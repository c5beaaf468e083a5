"""Reads the Python values that a `forward` holds at the cut, and will use after it."""

import inspect
import sys
import time
from collections.abc import Container
from types import FrameType
from typing import Any

import torch
from torch import nn

from orbitsplit.learning.models.liveness import analyze_call
from orbitsplit.learning.models.loaded_attributes import LoadedAttributes
from orbitsplit.learning.models.torch_placeholders import Placeholder
from orbitsplit.learning.models.torch_state import SCALAR_TYPES, is_library

Variables = dict[str, list[Any]]  # the leaves of each value, by its description

_CLOCKS = [
    getattr(time, name + suffix)
    for name in ("time", "perf_counter", "monotonic", "process_time", "thread_time")
    for suffix in ("", "_ns")
]


def read_clocks() -> list[float]:
    return [clock() for clock in _CLOCKS]


def read_variables(
    model: nn.Module, attributes: LoadedAttributes, outer_frame: FrameType, output: Any
) -> Variables:
    """Return those of `model`, of `output`, and of the user's frames that `outer_frame` has called."""
    roots = {"a Python value in the submodule's output": output}
    variables: Variables = {}
    frame: FrameType | None = sys._getframe()
    while frame and frame is not outer_frame:
        if not is_library(frame.f_globals.get("__name__", "")):
            code, values = frame.f_code, frame.f_locals
            function = f"{code.co_qualname}, line {frame.f_lineno}"
            live_names, operand_offsets = analyze_call(code, frame.f_lasti)
            variables[f"the branch that leads to {function}"] = [frame.f_lasti]
            variables[f"a value that is read from a tensor in {function}"] = [
                any((code, offset) in Placeholder.read_sites for offset in operand_offsets)
            ]
            for name in sorted(live_names & values.keys()):
                roots[f"the variable {name!r} of {function}"] = values[name]
        frame = frame.f_back
    return variables | attributes.read_values(model, roots)


def find_difference(
    actual: Variables, expected: Variables, back_ids: Container[int], start_times: list[float]
) -> str | None:
    """`expected` is from a later pass on a placeholder. `back_ids` identify the back's tensors.

    Two readings of one clock since `start_times` are no difference: each half times itself.
    """

    def is_same(first: Any, second: Any) -> bool:
        if first is second or id(second) in back_ids:
            return first is second
        if isinstance(second, Placeholder):  # Its use after the cut fails by itself.
            return isinstance(first, torch.Tensor)
        return _is_equal(first, second) or any(
            type(first) is type(second) is type(start) and start <= first <= second <= clock()
            for start, clock in zip(start_times, _CLOCKS, strict=True)
        )

    for key in actual | expected:
        first, second = actual.get(key, []), expected.get(key, [])
        if len(first) != len(second) or not all(map(is_same, first, second)):
            return key
    return None


def _is_equal(first: Any, second: Any) -> bool:
    """Return whether two objects, which each pass may have created anew, act alike."""
    if type(first) is not type(second):
        return False
    if isinstance(first, torch.Tensor):
        return (first.shape, first.dtype) == (second.shape, second.dtype) and torch.allclose(
            first.to_dense(), second.to_dense(), 0, 0, equal_nan=True
        )
    if isinstance(first, nn.Module):
        return not first.state_dict() and repr(first) == repr(second)
    if isinstance(first, SCALAR_TYPES):
        return repr(first) == repr(second)
    return not (inspect.isroutine(first) or inspect.isclass(first)) or all(
        getattr(first, key, None) == getattr(second, key, None) for key in ("__name__", "__code__")
    )

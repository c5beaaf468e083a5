"""Reads the Python values that a `forward` holds at the cut, and will use after it."""

import dis
import functools
import sys
from types import CodeType, FrameType
from typing import Any

import numpy as np
from torch.utils import _pytree as pytree

from orbitsplit.learning.models.torch_state import SCALAR_TYPES, is_library

Variables = dict[str, object]  # comparable values, by their description


def read_variables(outer_frame: FrameType, output: Any) -> Variables:
    """Return the scalars of `output`, and of the user's frames that `outer_frame` has called."""
    variables: Variables = {"a Python value in the submodule's output": _list_scalars(output)}
    frame: FrameType | None = sys._getframe()
    while frame and frame is not outer_frame:
        if not is_library(frame.f_globals.get("__name__", "")):
            code, values = frame.f_code, frame.f_locals
            function = f"{code.co_qualname}, line {frame.f_lineno}"
            variables[f"the branch that leads to {function}"] = frame.f_lasti
            for name in sorted(_list_live_names(code, frame.f_lasti) & values.keys()):
                variables[f"the variable {name!r} of {function}"] = _list_scalars(values[name])
        frame = frame.f_back
    return variables


def find_difference(first: Variables, second: Variables) -> str | None:
    return next((key for key in first | second if first.get(key) != second.get(key)), None)


@functools.cache
def _list_live_names(code: CodeType, offset: int) -> set[str]:
    """Return the local variables that can be read after `offset`, also in an enclosing loop."""
    instructions = list(dis.get_instructions(code))
    for instruction in instructions:
        if instruction.offset >= offset and "JUMP_BACKWARD" in instruction.opname:
            offset = min(offset, instruction.argval)
    return {
        name
        for each in instructions
        if each.offset >= offset and each.opcode in (*dis.haslocal, *dis.hasfree)
        if "LOAD" in each.opname
        for name in (each.argval if isinstance(each.argval, tuple) else [each.argval])
    }


def _list_scalars(value: Any) -> list[object]:
    return [
        np.asarray(leaf).tobytes() if isinstance(leaf, np.ndarray | np.generic) else repr(leaf)
        for leaf in pytree.tree_leaves(value)
        if isinstance(leaf, (*SCALAR_TYPES, np.ndarray, np.generic))
    ]

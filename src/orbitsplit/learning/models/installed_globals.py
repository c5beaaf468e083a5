"""Finds the global variables of installed packages through which a value can cross a cut."""

import dis
import functools
from collections.abc import Iterable
from types import CodeType, FunctionType, ModuleType
from typing import Any

from orbitsplit.learning.models.torch_state import is_library, is_user_namespace, list_names


def list_installed_globals(
    loading_functions: Iterable[FunctionType], all_functions: Iterable[FunctionType]
) -> list[tuple[dict[str, Any], str]]:
    """Return each namespace and name that one of `all_functions` assigns and the others load.

    Both include the functions that they name.
    """
    assigned = {
        (id(function.__globals__), name)
        for function in _follow_names(all_functions)
        for name in _list_global_names(function.__code__, "STORE_GLOBAL")
    }
    variables = {
        (id(function.__globals__), name): (function.__globals__, name)
        for function in _follow_names(loading_functions)
        if not is_user_namespace(function.__globals__)
        for name in _list_global_names(function.__code__, "LOAD_GLOBAL")
    }
    return [variable for key, variable in variables.items() if key in assigned]


def _follow_names(functions: Iterable[FunctionType]) -> list[FunctionType]:
    found = list(dict.fromkeys(functions))
    visited = set(found)
    for function in found:
        names = list_names(function.__code__)
        values = [function.__globals__.get(name) for name in names]
        modules = [each for each in values if type(each) is ModuleType]
        for value in (*values, *(vars(module).get(name) for module in modules for name in names)):
            if type(value) is not FunctionType or value in visited:
                continue
            if not is_library(value.__globals__.get("__name__", "")):
                visited.add(value)
                found.append(value)
    return found


@functools.cache
def _list_global_names(code: CodeType, operation: str) -> list[str]:
    return [each.argval for each in dis.get_instructions(code) if each.opname == operation]

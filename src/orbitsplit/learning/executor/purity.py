"""Decides whether Python code has consulted anything but its arguments and its objects."""

import contextlib
import cProfile
import gc
import os
import sys
from collections.abc import Callable, Iterator
from types import FrameType, ModuleType
from typing import Any

import torch

from orbitsplit.learning.repeatability import is_in_signal_handler
from orbitsplit.user_code import stat_event

# Their built-in functions and methods depend on their arguments alone.
_PURE_MODULES = frozenset(
    {"builtins", "math", "cmath", "itertools", "collections", "re", "sys", "torch", "numpy"}
    | {"_operator", "_functools", "_collections", "_abc", "_bisect", "_heapq", "_sre", "_string"}
    | {"_struct", "_weakref", "_contextvars", "_thread", "_warnings", "_typing", "types"}
)
_IMPURE_NAMES = frozenset(
    {"print", "input", "open", "breakpoint", "fromfile", "tofile", "start_new_thread", "get_ident"}
    # They add Python code to the backward pass.
    | {"apply", "_push_saved_tensors_default_hooks", "register_hook", "register_prehook"}
)
_APPLY_CODE = torch.autograd.Function.apply.__code__
_LIBRARY_PACKAGES = sys.stdlib_module_names | {"torch", "numpy"}


@contextlib.contextmanager
def pause_collector() -> Iterator[None]:
    """A finalizer would count as part of the code, in whichever process happens to run it."""
    was_enabled = gc.isenabled()
    gc.disable()
    try:
        yield
    finally:
        if was_enabled:
            gc.enable()


class CallWatcher:
    """Sees the calls of built-in functions, such as those of clocks, generators and files."""

    def __init__(self, record_function: Callable[[list[Any], Any], None]) -> None:
        """`record_function` gets the arguments and the result of each custom autograd function."""
        self.impure_name: str | None = None
        self.function_depth = 0  # of the custom autograd functions that are running
        self._record_function = record_function

    @contextlib.contextmanager
    def watch_calls(self, is_enabled: bool = True) -> Iterator[None]:
        previous_function = sys.getprofile()
        sys.setprofile(self._inspect_event if is_enabled else None)
        try:
            yield
        finally:
            if isinstance(previous_function, cProfile.Profile):  # It is no function.
                previous_function.enable()
            else:
                sys.setprofile(previous_function)

    def _inspect_event(self, frame: FrameType, event: str, function: Any) -> None:
        if frame.f_code is _APPLY_CODE:
            self.function_depth += (event == "call") - (event == "return")
            if event == "return":  # `function` is then the result.
                arguments, keywords = frame.f_locals["args"], frame.f_locals["kwargs"]
                if any(isinstance(value, torch.Tensor) for value in keywords.values()):
                    self.impure_name = "apply"  # Their order need not be that of the gradients.
                self._record_function(list(arguments), function)
        elif event == "c_call" and not self.impure_name:
            self._inspect_call(frame, function)

    def _inspect_call(self, frame: FrameType, function: Any) -> None:
        is_environment = frame.f_globals is vars(os)  # `os.environ` is written in Python.
        if _is_pure(function) and not is_environment:
            return
        if not (_is_own_call(frame) or is_in_signal_handler(frame)):
            self.impure_name = "os.environ" if is_environment else function.__qualname__


def _is_pure(function: Any) -> bool:
    owner = function.__self__
    if function.__name__ in _IMPURE_NAMES or isinstance(owner, torch.Generator):
        return False
    if owner is None or isinstance(owner, ModuleType) or function.__module__:
        module_name = function.__module__ or getattr(owner, "__name__", "builtins")
    else:
        kinds = (owner.__mro__ if isinstance(owner, type) else ()) + type(owner).__mro__
        module_name = next(
            (kind for kind in reversed(kinds) if function.__name__ in vars(kind)), type(owner)
        ).__module__
    return module_name.partition(".")[0] in _PURE_MODULES and "random" not in module_name


def _is_own_call(frame: FrameType | None) -> bool:
    """Return whether the nearest caller outside the libraries is this package."""
    while frame:
        package = str(frame.f_globals.get("__name__")).partition(".")[0]
        is_layer = frame.f_code.co_name == "_call_impl"  # It calls a user's hook or `forward`.
        is_wrapper = frame.f_globals is vars(stat_event)  # It stands in for `os.stat`.
        if is_layer or not (package in _LIBRARY_PACKAGES or is_wrapper):
            return package == "orbitsplit"
        frame = frame.f_back
    return False

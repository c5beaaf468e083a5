"""Tests whether a user's model can train in a process that never runs the user's code."""

import contextvars
import io
import pickle
import sys
from collections.abc import Callable, Sequence
from types import FrameType, FunctionType
from typing import Any

import numpy as np

from orbitsplit.learning.layout import Array
from orbitsplit.learning.models.stages import SplitModel
from orbitsplit.user_code.sources import load_sources

_OWN_PACKAGES = sys.stdlib_module_names | {"orbitsplit", "numpy", "safetensors", "torch"}


_needs_portability = contextvars.ContextVar("needs_portability", default=False)


def require_portability() -> None:
    """Make this process abandon a model that has its own layers, before it is checked."""
    _needs_portability.set(True)


def reject_custom_layers(descriptions: Sequence[str]) -> None:
    if descriptions and _needs_portability.get():
        raise pickle.PicklingError(f"{descriptions[0]} is the user's code")


def imports_library(source: str) -> bool:
    """Return whether the factory's `source` imports an installed package that no copy could use."""
    sources = load_sources(source)
    own_names = {name.partition("/")[0].removesuffix(".py") for name in sources.files}
    return any(map(_is_user_module, sources.list_imported_names() - own_names))


class _ModelPickler(pickle.Pickler):
    def reducer_override(self, value: Any) -> Any:
        definition = value if isinstance(value, type | FunctionType) else type(value)
        if _is_user_module(definition.__module__):
            raise pickle.PicklingError(f"{definition!r} is the user's code")
        # A tensor's pickle omits its hooks without an error.
        for name in ("_backward_hooks", "_post_accumulate_grad_hooks"):
            if isinstance(value, sys.modules["torch"].Tensor) and getattr(value, name):
                raise pickle.PicklingError("a tensor has a hook")
        return NotImplemented


def pickle_model(model: SplitModel) -> Array:
    """Raise an exception if unpickling would import the user's code.

    The result is an array, because hosts map a pickled array instead of copying it.
    """
    _ModelPickler(stream := io.BytesIO(), pickle.HIGHEST_PROTOCOL).dump(model)
    return np.frombuffer(stream.getvalue(), np.uint8)


def calls_user_code(function: Callable[[], object]) -> bool:
    """Call `function`, and return whether it reached the user's code, such as a patched method."""
    module_names: set[str] = set()

    def record_call(frame: FrameType, *_: object) -> None:
        module_names.add(frame.f_globals.get("__name__", "builtins"))

    profiler = sys.getprofile()
    sys.setprofile(record_call)
    try:
        function()
    finally:
        sys.setprofile(profiler)
    # The methods of a named tuple have globals of their own.
    return any(_is_user_module(name) for name in module_names if not name.startswith("namedtuple_"))


def _is_user_module(name: str) -> bool:
    return name.partition(".")[0] not in _OWN_PACKAGES

"""Calls into the user's object, whose results depend only on their arguments and a seed.

Each object has its own copies of the user's modules, and the global generators are seeded before
each call. So it does not matter which process makes the calls, or what that process did before.
"""

import contextlib
import contextvars
import difflib
import inspect
import random
import re
import sys
from collections.abc import Callable, Collection, Iterator, Mapping
from pathlib import Path
from typing import Any, TypeVar

import numpy as np

from orbitsplit.errors import InputError, JobError, format_user_error
from orbitsplit.learning.layout import FloatArray, Tensors
from orbitsplit.learning.process_settings import seed_late_import
from orbitsplit.learning.seeding import CONSTRUCTION_SEED, seed_generators
from orbitsplit.scenario import Factory
from orbitsplit.scenario.module_copies import ModuleCopies

Result = TypeVar("Result")
# No result may exceed this multiple of the float32 values that it derives from, plus a constant.
MAX_SIZE_FACTOR = 16
MAX_EXTRA_BYTE_COUNT = 1 << 20
MISSPELLING_SIMILARITY = 0.85
_shared_objects = contextvars.ContextVar[dict[str, list[Any]]]("shared_objects")


class PluginError(JobError):
    """A plug-in's method has raised an exception or returned an invalid result."""


def create_plugin(factory: Factory, copies: ModuleCopies | None = None) -> Any:
    """Return a new object of `factory`, which is equal in all processes and rounds."""
    shared_objects = _shared_objects.get({}).get(factory.key, [])
    if not shared_objects:
        # With two seeds, a decoder would not have its encoder's random projection.
        seed_generators(CONSTRUCTION_SEED)
        copies = copies or ModuleCopies()
        copies.enclose_late_import = seed_late_import
        shared_objects.append(factory.create_isolated_object(copies))
    return shared_objects[0]


@contextlib.contextmanager
def share_plugin(key: str) -> Iterator[None]:
    """Keep one object of the factory at `key`, as a plain training loop would, to expose its state."""
    token = _shared_objects.set({key: []})
    try:
        yield
    finally:
        _shared_objects.reset(token)


class PluginInstance:
    def __init__(self, factory: Factory, seed: int | str) -> None:
        self._description, self._sources = factory.description, factory.modules.sources
        self._seeds = random.Random(f"plugin/{seed}")
        self._copies = ModuleCopies()
        self._object = create_plugin(factory, self._copies)

    def call_method(self, name: str, convert: Callable[[Any], Result], *values: object) -> Result:
        """Return the method's result after `convert`, which raises an exception if it is invalid."""
        seed_generators(self._seeds.getrandbits(63))
        try:
            with np.errstate(all="ignore"), self._copies.activate():
                return convert(getattr(self._object, name)(*values))
        except (Exception, SystemExit) as error:
            raise PluginError(
                f"{self._description}: {name} failed: {format_user_error(error)}"
            ) from error

    def list_methods(self, known_names: Collection[str]) -> frozenset[str]:
        """Return which of `known_names` the object has. Raise InputError for a misnamed one."""
        names = {name for name in dir(self._object) if callable(getattr(self._object, name, None))}
        absent_names = sorted(set(known_names) - names)
        files = filter(None, (vars(item).get("__file__") for item in self._copies.modules.values()))
        source = b"".join(self._sources.contents[Path(file)] for file in files)
        for name in sorted(names - set(known_names)):
            if name[0] == "_" or re.search(rb"\.%b\b" % re.escape(name.encode()), source):
                continue
            method = getattr(self._object, name)
            is_hook = inspect.ismethod(method) and "context" in inspect.signature(method).parameters
            similarity = 0 if is_hook else MISSPELLING_SIMILARITY
            if matches := difflib.get_close_matches(name, absent_names, 1, similarity):
                raise InputError(
                    f"{self._description}: nothing calls its method {name}; rename it to "
                    f"{matches[0]}, or to another method of docs/extending.md, or begin its name "
                    "with an underscore"
                )
        self._check_generators()
        return frozenset(names.intersection(known_names))

    def _check_generators(self) -> None:
        """A generator that is created anew for each round would repeat its values in each."""
        types: list[type] = [np.random.Generator, np.random.RandomState, random.Random]
        if torch := sys.modules.get("torch"):
            types.append(torch.Generator)
        modules, visited_ids = self._copies.modules, set()
        pending = [("self", self._object), ("class", type(self._object)), *modules.items()]
        while pending:
            name, value = pending.pop()
            if id(value) in visited_ids or name == "__builtins__":
                continue
            visited_ids.add(id(value))
            if isinstance(value, tuple(types)):
                raise InputError(
                    f"{self._description}: the random generator {name!r} would start anew in every "
                    "round; use the global generators of PyTorch, NumPy or random, which are seeded"
                )
            owner = value if isinstance(value, type) else type(value)
            if isinstance(value, dict):
                pending += ((str(key), item) for key, item in value.items())
            elif isinstance(value, list | tuple):
                pending += ((name, item) for item in value)
            elif name == "self" or name in modules or owner.__module__ in modules:
                pending += getattr(value, "__dict__", {}).items()


def get_size_limit(value_count: int) -> int:
    """Return the most bytes that a plug-in may derive from `value_count` float32 values."""
    return MAX_SIZE_FACTOR * 4 * value_count + MAX_EXTRA_BYTE_COUNT


def convert_tensor(value: Any, shape: tuple[int, ...] | None, subject: str) -> FloatArray:
    """Return a float32 copy of an array or a PyTorch tensor, which must have `shape` if given."""
    array = np.asarray(value.detach() if hasattr(value, "detach") else value)
    if array.dtype.kind not in "biuf":
        raise TypeError(f"{subject} is a {type(value).__name__}, expected an array of real numbers")
    if shape is not None and array.shape != shape:
        raise ValueError(f"{subject} has shape {array.shape}, expected {shape}")
    return np.array(array, np.float32, order="C")


def convert_tensors(result: Any, shapes: Mapping[str, tuple[int, ...]]) -> Tensors:
    """Return float32 copies of a dictionary's tensors, which must have exactly `shapes`."""
    if differing_names := require_dictionary(result).keys() ^ shapes.keys():
        raise ValueError(f"the result lacks or adds the tensors {sorted(differing_names)}")
    return {
        name: convert_tensor(result[name], shape, f"tensor {name!r}")
        for name, shape in shapes.items()
    }


def require_dictionary(result: Any) -> Mapping[str, Any]:
    if not isinstance(result, Mapping) or not all(isinstance(name, str) for name in result):
        raise TypeError(
            f"the result is a {type(result).__name__}, expected a dictionary of arrays by name"
        )
    return result


def require_finite(tensors: Tensors) -> Tensors:
    for name, tensor in tensors.items():
        if not np.isfinite(tensor).all():
            raise ValueError(f"tensor {name!r} has non-finite values")
    return tensors

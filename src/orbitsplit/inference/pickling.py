"""Lets another program load the caller's pickle of a model that has the user's classes.

`pickle` would name a class by its private copy's module. The pickle instead has calls of the standard
library, which find that copy if the process has it, and otherwise import the user's module.
"""

import collections
import copyreg
import functools
import importlib
import operator
import pkgutil
import sys
from collections.abc import Callable
from types import FunctionType
from typing import Any

from torch import nn

from orbitsplit.user_code.module_copies import find_plain_name, get_active_copies

_PROTOCOL = 2  # that of `torch.save`. A reducer of `copyreg` is not told the pickler's.


class _Call:
    """Its pickle is loaded as `function(*arguments)`."""

    def __init__(self, function: Callable[..., Any], *arguments: object) -> None:
        self._reduction = function, arguments

    def __reduce__(self) -> tuple[Any, ...]:
        return self._reduction

    def __call__(self) -> None:
        raise TypeError("a _Call is callable only so that pickle accepts it as a function")


def register_reducers(model: nn.Module) -> None:
    """Cover the classes of the factories' modules, and the layers that hold one of their functions."""
    pending = [vars(module) for name, module in sys.modules.copy().items() if find_plain_name(name)]
    classes: set[type] = set()
    while pending:
        for value in list(pending.pop().values()):
            if isinstance(value, type) and value not in classes and _is_private(value):
                classes.add(value)
                pending.append(dict(vars(value)))
    for module in model.modules():
        if _replace_names(vars(module), ()) is not vars(module):
            classes.add(type(module))
    for kind in classes.difference(copyreg.dispatch_table):
        if not issubclass(kind, type):
            copyreg.pickle(kind, _reduce_object)


def _reduce_object(value: object) -> Any:
    reduction = value.__reduce_ex__(_PROTOCOL)
    # `copy` uses these reducers too, and a factory reads its own pickles with `weights_only`.
    is_copied = sys._getframe(1).f_globals.get("__name__") == "copy"
    if is_copied or get_active_copies() or isinstance(reduction, str):
        return reduction
    function, arguments, *others = reduction
    if getattr(function, "__name__", "") == "__newobj__" and _is_private(arguments[0]):
        function = _Call(getattr, _create_reference(arguments[0]), "__new__")
    return _replace_names((function, arguments, *others), ())


def _replace_names(value: Any, ancestor_ids: tuple[int, ...]) -> Any:
    """Return `value` itself, unless it is or contains a private class or function."""
    if isinstance(value, type | FunctionType):
        return _create_reference(value) if _is_private(value) else value
    kind = type(value)
    if id(value) in ancestor_ids:
        return value
    if kind in (dict, collections.OrderedDict):
        items: list[Any] = [*value, *value.values()]
    elif kind in (list, tuple):
        items = list(value)
    elif kind is functools.partial:
        items = [value.func, value.args, value.keywords]
    else:
        return value
    replaced = [_replace_names(item, (*ancestor_ids, id(value))) for item in items]
    if all(map(operator.is_, items, replaced)):
        return value
    if kind is functools.partial:
        return functools.partial(replaced[0], *replaced[1], **replaced[2])
    if isinstance(value, dict):
        return kind(zip(replaced[: len(value)], replaced[len(value) :], strict=True))
    return kind(replaced)


def _is_private(value: type | FunctionType) -> bool:
    """A lambda or a local class has no name that a module could look up."""
    return bool(find_plain_name(str(value.__module__))) and "<" not in value.__qualname__


def _create_reference(value: type | FunctionType) -> _Call:
    private_module = _Call(_Call(pkgutil.resolve_name, "sys:modules.get"), value.__module__)
    name = _Call(getattr, private_module, "__name__", find_plain_name(value.__module__))
    return _Call(operator.attrgetter(value.__qualname__), _Call(importlib.import_module, name))

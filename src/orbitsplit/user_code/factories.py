"""A user's factory with its arguments from the scenario, which are checked against its signature."""

import contextlib
import contextvars
import copy
import inspect
import re
import sys
from collections.abc import Callable, Iterator, Mapping
from typing import Any

from orbitsplit.errors import InputError, JobError, format_user_error, restore_paths
from orbitsplit.scenario.files import get_factory_source, map_argument_paths
from orbitsplit.scenario.keys import format_suggestion, format_value
from orbitsplit.scenario.sections.base import Section
from orbitsplit.user_code.audit import install_audit_hook
from orbitsplit.user_code.log_handlers import remove_duplicate_handlers
from orbitsplit.user_code.module_copies import ModuleCopies, load_shared_copies
from orbitsplit.user_code.sources import load_sources
from orbitsplit.user_code.workspace import get_workspace, watch_call

_KEYWORD_KINDS = (inspect.Parameter.POSITIONAL_OR_KEYWORD, inspect.Parameter.KEYWORD_ONLY)
# By the name of an annotation: the TOML types that fit it, and their description.
_ACCEPTED_TYPES = {
    "bool": ((bool,), "true or false"),
    "int": ((int,), "an integer"),
    "float": ((int, float), "a number"),
    "str": ((str,), "a string"),
}
_OPTIONAL_ANNOTATION = re.compile(r"(?:typing\.)?(?:Optional|Union)\[(.*)]")
_checks_optional_arguments = contextvars.ContextVar("checks_optional_arguments", default=False)


@contextlib.contextmanager
def check_optional_arguments(is_enabled: bool) -> Iterator[None]:
    """Also check arguments with an `Optional` annotation, which a stored job may violate."""
    token = _checks_optional_arguments.set(is_enabled)
    try:
        yield
    finally:
        _checks_optional_arguments.reset(token)


def forbid_factories() -> None:
    """Refuse the user's code in this process and its later children, which several jobs share."""
    Factory.is_forbidden = True


class Factory:
    """The factory at the dotted `key`. Its arguments are at the key that ends in `arguments`."""

    is_forbidden = False

    def __init__(
        self,
        key: str,
        specification: str,
        arguments: Mapping[str, Any] | None,
        positional_count: int = 0,
        seed: int | None = None,
    ) -> None:
        """Raise InputError unless it can be called with that many values and then `arguments`.

        `seed` is that with which the caller seeds the global generators for `create_object`.
        """
        self.key, self.description = key, f"{key} = {specification!r}"
        if self.is_forbidden:
            raise JobError(f"{self.description} cannot run in a process that jobs share")
        self._specification, self._arguments = specification, dict(arguments or {})
        self._arguments_key = key.removesuffix("factory") + "arguments"
        self._call_key = repr((specification, self._arguments, seed))
        if workspace := get_workspace():
            self._arguments = map_argument_paths(self._arguments, workspace.locate_path)
        self.modules = _load_modules(specification, self._call_key)
        self._function = _get_function(self.modules, specification)
        self._check_arguments(positional_count)

    def create_object(self, *values: object) -> Any:
        """Return the factory's result, or raise InputError. All calls share `modules`."""
        self.modules.call_key = self._call_key
        return self._call_function(self.modules, values)

    def create_isolated_object(self, copies: ModuleCopies) -> Any:
        """Like `create_object`, in `copies` of the user's modules, which must be new."""
        copies.attach_sources(self.modules.sources)
        with remove_duplicate_handlers(self):
            return self._call_function(copies, ())

    def _call_function(self, copies: ModuleCopies, values: tuple[object, ...]) -> Any:
        with _enclose_user_code():
            try:
                with copies.activate(is_constructing=True):
                    function = getattr(copies.load_main(), self._specification.rpartition(":")[2])
                    return function(*values, **copy.deepcopy(self._arguments))
            except (Exception, SystemExit) as error:
                keywords = (f"{name}={value!r}" for name, value in self._arguments.items())
                arguments = restore_paths(" and ".join([*map(str, values), *keywords]))
                call = f"with {arguments}" if arguments else "without arguments"
                raise InputError(
                    f"{self.description} failed when called {call}: {format_user_error(error)}"
                ) from error

    def _check_arguments(self, positional_count: int) -> None:
        try:
            parameters = list(inspect.signature(self._function).parameters.values())
        except ValueError:  # A built-in type has no signature.
            return
        keywords = {
            parameter.name: parameter
            for index, parameter in enumerate(parameters)
            if parameter.kind in _KEYWORD_KINDS
            and (index >= positional_count or parameter.kind == parameter.KEYWORD_ONLY)
        }
        takes_any = any(parameter.kind == parameter.VAR_KEYWORD for parameter in parameters)
        for name, value in self._arguments.items():
            setting = f"{self._arguments_key}.{name} = {format_value(value)}"
            if name in keywords:
                accepted_types, expected = _find_accepted_types(keywords[name])
                if accepted_types and type(value) not in accepted_types:
                    raise InputError(f"{setting}: {self.description} expects {expected}")
            elif not takes_any:
                hint = format_suggestion(name, keywords) if keywords else "it takes none"
                raise InputError(f"{setting}: {self.description} has no such argument; {hint}")
        for name, parameter in keywords.items():
            if parameter.default is parameter.empty and name not in self._arguments:
                raise InputError(f"{self.description} requires {self._arguments_key}.{name}")


def find_factory(section: Section, key_prefix: str) -> Factory | None:
    """Return the factory at the dotted key `key_prefix` + `factory` of `section`, if it is set."""
    prefix = key_prefix.partition(".")[2]
    specification, arguments = (
        getattr(section, prefix + name) for name in ("factory", "arguments")
    )
    return Factory(f"{key_prefix}factory", specification, arguments) if specification else None


def _get_function(modules: ModuleCopies, specification: str) -> Callable[..., Any]:
    source, _, name = specification.rpartition(":")
    function: Callable[..., Any] | None = getattr(modules.load_main(), name, None)
    if not callable(function):
        raise InputError(
            f"factory {specification!r}: {source} defines no function or class {name!r}"
        )
    return function


def _load_modules(specification: str, call_key: str) -> ModuleCopies:
    """Execute the factory's top level once for each process and version of its files."""
    source = get_factory_source(specification)
    install_audit_hook()
    with _enclose_user_code():
        try:
            return load_shared_copies(load_sources(source), call_key)
        except (Exception, SystemExit) as error:
            raise InputError(
                f"factory {specification!r}: importing {source} raised {format_user_error(error)}"
            ) from error


@contextlib.contextmanager
def _enclose_user_code() -> Iterator[None]:
    """Undo the user's thread count, because OpenMP's threads do not survive a fork."""
    try:
        with watch_call():
            yield
    finally:
        if torch := sys.modules.get("torch"):
            torch._C.set_num_threads(1)
            workspace = get_workspace()
            if workspace and workspace.owns_process:  # Each new object runs the top level again.
                vars(torch)["set_num_threads"] = _ignore_thread_count


def _ignore_thread_count(thread_count: int) -> None:
    """Stand in for `torch.set_num_threads`."""


def _find_accepted_types(parameter: inspect.Parameter) -> tuple[tuple[type, ...], str]:
    """Use a scalar annotation. Without one, a number, string or Boolean default gives the type."""
    annotation = parameter.annotation
    if annotation is parameter.empty:
        annotation = float if type(parameter.default) is int else type(parameter.default)
    name = annotation.__name__ if isinstance(annotation, type) else str(annotation)
    if _checks_optional_arguments.get():
        members = re.split(r"\s*[,|]\s*", _OPTIONAL_ANNOTATION.sub(r"\1", name))
        name = "|".join(member for member in members if member not in ("None", "NoneType"))
    return _ACCEPTED_TYPES.get(name.removesuffix(" | None"), ((), ""))

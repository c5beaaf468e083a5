"""The files that a scenario names: input data and the user's factories."""

import contextlib
import contextvars
import os
from collections.abc import Callable, Iterator, Mapping
from pathlib import Path
from typing import Any

import msgspec

from orbitsplit.errors import InputError
from orbitsplit.scenario.keys import (
    Key,
    create_value_error,
    format_key,
    is_arguments_name,
    walk_values,
)
from orbitsplit.scenario.relocation import find_moved_directory, find_moved_file
from orbitsplit.scenario.schema import Scenario
from orbitsplit.scenario.table_cache import cache_by_table

_FACTORY_FORMAT = 'expected "module:function" or "file.py:function"'
_DIRECTORY_KEYS = (("files", "directory"), ("files", "external"))
_DATA_DIRECTORY_KEYS = ("data.path", "data.root_path")  # Their files may be directories.
_needs_code_files = contextvars.ContextVar("needs_code_files", default=True)


@contextlib.contextmanager
def accept_absent_code(is_enabled: bool) -> Iterator[None]:
    """Let a scenario name files of factories and arguments that only a stored snapshot has."""
    token = _needs_code_files.set(not is_enabled)
    try:
        yield
    finally:
        _needs_code_files.reset(token)


def resolve_path(path: str, directory: Path) -> Path:
    """Return `path` as an absolute path. A final symbolic link keeps its name and suffix."""
    joined = directory / os.path.expanduser(path)
    return Path(os.path.realpath(joined.parent)) / joined.name


def resolve_files(key: Key, value: object, directory: Path) -> Any:
    """Return `value` with its files made absolute; an empty path or factory becomes None."""
    if isinstance(value, list):
        return [resolve_files((*key, index), item, directory) for index, item in enumerate(value)]
    if isinstance(value, dict):
        return {name: resolve_files((*key, name), item, directory) for name, item in value.items()}
    if key[:2] in _DIRECTORY_KEYS and isinstance(value, str) and "\0" not in value:
        path = Path(os.path.normpath(resolve_path(value, directory)))
        return value and str(find_moved_directory(path, directory))
    if not isinstance(value, str) or not (_has_suffix(key, "path") or _has_suffix(key, "factory")):
        return value
    file = _get_file(key, value)
    if file is None or "\0" in file:
        return value
    if not value:
        return None
    path = find_moved_file(resolve_path(file, directory), format_key(key), directory)
    return f"{path}{value[len(file) :]}"


def check_files(scenario: Scenario) -> None:
    """Raise SettingError for a malformed factory or a file that cannot be read."""
    for key, value in _list_file_settings(scenario):
        if _has_suffix(key, "factory") and not _is_factory(value):
            raise create_value_error(key, value, _FACTORY_FORMAT)
        file = _get_file(key, value)
        if file is None:
            continue
        if not is_utf8_text(file):
            raise create_value_error(key, value, "the path is not valid UTF-8")
        if not _needs_code_files.get() and is_code_key(format_key(key)):
            continue
        if format_key(key) == "data.root_path" and not os.path.isdir(file):
            raise create_value_error(key, value, "no such directory")
        is_data_directory = format_key(key) in _DATA_DIRECTORY_KEYS and os.path.isdir(file)
        if not (os.path.isfile(file) or is_data_directory):
            cause = "not a regular file" if os.path.exists(file) else "no such file"
            raise create_value_error(key, value, cause)
        if not os.access(file, os.R_OK):
            raise create_value_error(key, value, "permission denied")


def is_utf8_text(text: str) -> bool:
    """Return False for a path with undecodable bytes, which TOML and JSON cannot record."""
    return text.encode(errors="replace").decode() == text


def list_input_files(scenario: Scenario) -> dict[str, Path]:
    """Return every file that `scenario` names, by dotted key."""
    return {
        format_key(key): Path(file)
        for key, value in _list_file_settings(scenario)
        if (file := _get_file(key, value))
    }


def is_code_key(key: str) -> bool:
    """Return whether the file at that dotted key is a factory's, so that a snapshot has it."""
    return key.endswith("factory") or "arguments." in key


def list_code_files(scenario: Scenario) -> dict[str, Path]:
    return {key: path for key, path in list_input_files(scenario).items() if is_code_key(key)}


def list_data_files(scenario: Scenario) -> dict[str, Path]:
    """Return the files that the simulator itself reads, by dotted key."""
    return {key: path for key, path in list_input_files(scenario).items() if not is_code_key(key)}


@cache_by_table
def list_argument_strings(table: dict[str, Any]) -> list[str]:
    return [
        value
        for key, value in walk_values(table)
        if isinstance(value, str) and any(map(is_arguments_name, key[:-1]))
    ]


def map_argument_paths(value: Any, convert_path: Callable[[str], str], name: str = "") -> Any:
    """Return a factory's arguments with `convert_path` applied to each file."""
    if isinstance(value, dict):
        return {key: map_argument_paths(item, convert_path, key) for key, item in value.items()}
    if isinstance(value, list):
        return [map_argument_paths(item, convert_path) for item in value]
    return convert_path(value) if isinstance(value, str) and _has_suffix((name,), "path") else value


def list_factories(scenario: Scenario) -> dict[str, str]:
    """Return the file or module of every factory, by dotted key."""
    return {
        format_key(key): value.rpartition(":")[0]
        for key, value in _list_file_settings(scenario)
        if _has_suffix(key, "factory")
    }


def get_factory_source(specification: str) -> str:
    """Return the `module` or `file.py` of `"module:function"` or `"file.py:function"`."""
    if not _is_factory(specification):
        raise InputError(f"factory {specification!r}: {_FACTORY_FORMAT}")
    return specification.rpartition(":")[0]


def replace_files(scenario: Scenario, paths: Mapping[str, Path]) -> Scenario:
    """Return `scenario` with other files at some of the dotted keys of `list_input_files`."""

    def replace_value(key: Key, value: Any) -> Any:
        if isinstance(value, msgspec.Struct):
            return type(value)(**replace_value(key, msgspec.structs.asdict(value)))
        if isinstance(value, dict):
            return {name: replace_value((*key, name), item) for name, item in value.items()}
        if isinstance(value, list | tuple):
            items = (replace_value((*key, index), item) for index, item in enumerate(value))
            return type(value)(items)
        if isinstance(value, str) and (path := paths.get(format_key(key))):
            return f"{path}{value[len(_get_file(key, value) or '') :]}"
        return value

    replaced: Scenario = replace_value((), scenario)
    return replaced


@cache_by_table
def _list_file_settings(table: dict[str, Any]) -> list[tuple[Key, str]]:
    return [
        (key, value)
        for key, value in walk_values(table)
        if isinstance(value, str) and (_has_suffix(key, "path") or _has_suffix(key, "factory"))
    ]


def _has_suffix(key: Key, suffix: str) -> bool:
    """A factory's argument can be a file, but not a factory."""
    if suffix == "factory" and any(map(is_arguments_name, key[:-1])):
        return False
    return str(key[-1]).rpartition("_")[2] == suffix


def _is_factory(spec: str) -> bool:
    source, _, name = spec.rpartition(":")
    is_module = all(part.isidentifier() for part in source.split("."))
    return name.isidentifier() and (is_module or source.endswith(".py"))


def _get_file(key: Key, value: str) -> str | None:
    """Return the part of a setting that is a file path, if any."""
    if _has_suffix(key, "factory"):
        source = value.rpartition(":")[0]
        return source if source.endswith(".py") or not value else None
    return value if _has_suffix(key, "path") else None

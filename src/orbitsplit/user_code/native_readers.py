"""Wraps the functions that open a file in native code or in a subprocess, without an audit event."""

import functools
import importlib.util
import inspect
import itertools
import os
import shlex
import subprocess
import sys
import urllib.parse
from collections.abc import Callable
from importlib.machinery import ModuleSpec
from types import ModuleType
from typing import Any

from orbitsplit.user_code.mapped_writes import observe_mapped_writes
from orbitsplit.user_code.mirror import (
    create_parent,
    fetch_file,
    find_command_links,
    keep_unread_content,
    share_file,
)

OPEN_EVENT = "orbitsplit.open"  # with the path, and whether the file is opened for writing
# With a word of a command, which may be a path, or with a path that is opened for an update.
ARGUMENT_EVENT = "orbitsplit.argument"
SAVE_EVENT = "orbitsplit.save"  # with the path that `torch.save` is about to write
# By module: each function or class, and the name of its first parameter, which is a path.
_READERS = {
    "av": {"open": "file"},
    "ctypes": {"CDLL": "name"},
    "h5py": {"File": "name"},
    "numpy": {},  # Only its writes through a mapping raise no event.
    "onnxruntime": {"InferenceSession": "path_or_bytes"},
    "safetensors": {"safe_open": "filename"},
    "safetensors.numpy": {"safe_open": "filename"},
    "safetensors.torch": {"safe_open": "filename"},
    "soundfile": {"SoundFile": "file"},
    "sqlite3": {"connect": "database"},
    "torch": {"from_file": "filename", "load": "f"},
    "torchaudio": {"load": "uri"},
    "torch.jit": {"load": "f"},
}
_MODULES_WITH_MODES = ("av", "h5py", "soundfile")  # The second parameter is `mode`.
_SQLITE_WRITE_ACTIONS = (9, 18, 23)  # SQLITE_DELETE, SQLITE_INSERT and SQLITE_UPDATE
_LINKS_ATTRIBUTE = "_orbitsplit_links"  # of a `Popen`, until its exit is noticed


class _ReaderFinder:
    """An entry of `sys.meta_path`, which wraps a module's readers once it has been executed."""

    _pending_names = set(_READERS)  # noqa: RUF012

    @classmethod
    def find_spec(cls, name: str, path: object = None, target: object = None) -> ModuleSpec | None:
        if name not in cls._pending_names:
            return None
        cls._pending_names.remove(name)
        try:
            specification = importlib.util.find_spec(name)
        finally:
            cls._pending_names.add(name)
        loader: Any = specification and specification.loader
        if loader and not isinstance(loader, type):  # A class would serve other modules too.
            loader.exec_module = functools.partial(_execute_module, loader.exec_module)
        return specification


@functools.cache
def wrap_native_readers() -> None:
    """Also wrap those that are imported later. This process must not be a caller's."""
    for name in _READERS.keys() & sys.modules.keys():
        _wrap_module(sys.modules[name])
    sys.meta_path.insert(0, _ReaderFinder)
    start_process, run_command = subprocess.Popen.__init__, os.system
    signature = inspect.signature(start_process)

    @functools.wraps(start_process)
    def start_observed_process(*values: Any, **keywords: Any) -> None:
        call = signature.bind(*values, **keywords)
        call.arguments["args"] = _report_command(call.arguments["args"], call.arguments.get("cwd"))
        words = _split_command(call.arguments["args"])
        vars(values[0])[_LINKS_ATTRIBUTE] = find_command_links(call.arguments.get("cwd"), words)
        start_process(*call.args, **call.kwargs)

    def run_observed_command(command: Any) -> int:
        command = _report_command(command, None)
        links = find_command_links(None, _split_command(command))
        status = run_command(command)
        if links:
            links.apply_changes()
        return status

    subprocess.Popen.__init__ = start_observed_process  # type: ignore[method-assign]
    for name in ("poll", "wait"):
        setattr(subprocess.Popen, name, _wrap_status_method(getattr(subprocess.Popen, name)))
    os.system = run_observed_command


def parse_database_path(name: str) -> str:
    """Return the path in a name that `sqlite3.connect` takes, which may be a URI."""
    is_uri = name.startswith("file:")
    return urllib.parse.unquote(urllib.parse.urlsplit(name).path) if is_uri else name


def _wrap_status_method(method: Callable[..., int | None]) -> Callable[..., int | None]:
    @functools.wraps(method)
    def read_status(process: object, *values: Any, **keywords: Any) -> int | None:
        status = method(process, *values, **keywords)
        if status is not None and (links := vars(process).pop(_LINKS_ATTRIBUTE, None)):
            links.apply_changes()
        return status

    return read_status


def _execute_module(execute: Callable[[ModuleType], None], module: ModuleType) -> None:
    execute(module)
    _wrap_module(module)


def _wrap_module(module: ModuleType) -> None:
    if module.__name__ == "torch":
        vars(module)["save"] = _wrap_torch_save(module.save)
    elif module.__name__ == "numpy":
        observe_mapped_writes(module.memmap)
    for name, parameter_name in _READERS.get(module.__name__, {}).items():
        reader: Any = getattr(module, name, None)
        wrap = functools.partial(_wrap_reader, module.__name__, parameter_name)
        if isinstance(reader, type) and inspect.isfunction(reader.__init__):  # type: ignore[misc]
            reader.__init__ = wrap(reader.__init__, 1)  # type: ignore[misc]
        elif reader:
            setattr(module, name, wrap(reader, 0))


def _wrap_torch_save(save: Callable[..., None]) -> Callable[..., None]:
    @functools.wraps(save)
    def save_in_directory(obj: object, f: object, *values: Any, **keywords: Any) -> None:
        if isinstance(f, str | os.PathLike):
            create_parent(f)
            share_file(os.fsdecode(f), may_create=True)
            keep_unread_content(f)
            sys.audit(SAVE_EVENT, f)
        save(obj, f, *values, **keywords)

    return save_in_directory


def _wrap_reader(
    module_name: str, parameter_name: str, function: Callable[..., Any], path_index: int
) -> Callable[..., Any]:
    @functools.wraps(function, updated=())
    def call_reader(*values: Any, **keywords: Any) -> Any:
        arguments: dict[Any, Any] = dict(enumerate(values)) | keywords
        key = path_index if path_index in arguments else parameter_name
        copy = ""
        if isinstance(name := arguments.get(key), str | os.PathLike):
            name = os.fsdecode(name)
            path = parse_database_path(name) if module_name == "sqlite3" else name
            if (copy := fetch_file(path)) != path:
                # A mirror's copy is the path after a prefix, also in a URI.
                prefix, index = copy.removesuffix(path), name.index("/")
                arguments[key] = f"{name[:index]}{prefix}/{name[index:].lstrip('/')}"
            mode = arguments.get(path_index + 1, keywords.get("mode")) or "r"
            mode = str(mode) if module_name in _MODULES_WITH_MODES else "r"
            create_parent(copy)  # It may be about to create the file.
            if mode != "r" or (module_name == "sqlite3" and path != ":memory:"):
                share_file(path, may_create=True)
            if mode[0] == "w":
                keep_unread_content(copy)
            if mode in ("a", "r+"):
                sys.audit(ARGUMENT_EVENT, copy)
            elif module_name != "sqlite3":  # It raises an event of its own.
                sys.audit(OPEN_EVENT, copy, mode[0] in "wx")
        values = tuple(arguments.pop(index) for index in range(len(values)))
        result = function(*values, **arguments)
        if module_name == "sqlite3" and copy:
            result.set_authorizer(functools.partial(_report_statement, copy))
        return result

    return call_reader


def _report_statement(
    path: str, action: int, table: str | None, column: object, database: object, trigger: object
) -> int:
    """Allow every statement. SQLite calls this before it executes one, also in a write-ahead log."""
    # `CREATE TABLE IF NOT EXISTS` names SQLite's own table, even if it changes nothing.
    is_own_table = database == "main" and not str(table).startswith("sqlite_")
    if action in _SQLITE_WRITE_ACTIONS and is_own_table:
        sys.audit(OPEN_EVENT, path, True)
    return 0


def _report_command(command: Any, directory: Any) -> Any:
    """Return `command` with the mirror's copies of the files that it names."""
    if isinstance(command, list | tuple):
        return [_report_word(word, directory, index > 0) for index, word in enumerate(command)]
    if isinstance(command, str):
        words = _split_command(command)
        indices = {word: index for index, word in enumerate(words)}
        for word, index in indices.items():
            command = command.replace(word, _report_word(word, directory, index > 0))
        for operator, word in itertools.pairwise(words):
            if operator == ">>" and set(word).isdisjoint("$~`"):  # All workers append to one file.
                share_file(os.path.join(os.fsdecode(directory or ""), word), may_create=True)
    return command


def _split_command(command: Any) -> list[Any]:
    if not isinstance(command, str):
        return list(command) if isinstance(command, list) else []
    words = shlex.shlex(command, posix=True, punctuation_chars=True)
    words.whitespace_split = True
    try:
        return list(words)
    except ValueError:  # The shell reports the unclosed quotation.
        return []


def _report_word(word: Any, directory: Any, is_redirected: bool) -> Any:
    """A program is not redirected, because its copy is not executable."""
    if not isinstance(word, str | os.PathLike) or "\0" in (text := os.fsdecode(word)):
        return word
    option, separator, path = text.partition("=") if text.startswith("-") else ("", "", text)
    path = os.path.join(os.fsdecode(directory or ""), path)
    copy = fetch_file(path) if is_redirected else path
    if is_redirected and "/" in path:
        fetch_file(os.path.dirname(path))  # The subprocess may create the file.
    share_file(path)
    sys.audit(ARGUMENT_EVENT, copy)
    return f"{option}{separator}{copy}" if copy != path and os.path.isfile(copy) else word

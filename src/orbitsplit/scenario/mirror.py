"""On a cluster's worker, a job's factories run in a copy of the launcher's directory tree."""

import builtins
import contextlib
import functools
import io
import os
import sys
from collections.abc import Callable
from pathlib import Path
from typing import Any

import msgspec

from orbitsplit.records.layout import MIRROR_FILE

_root = ""  # of this process's mirror, if it has one


class Mirror(msgspec.Struct):
    """The factories' files are under `root`, at their absolute paths on the launcher's machine."""

    root: str  # relative to the task's directory
    working_directory: str
    import_directories: list[str]
    links: dict[str, str]  # the target of each symbolic link
    has_opened_files: bool


def enter_mirror(directory: Path) -> None:
    """Give this disposable process the launcher's view, if the task in `directory` has a mirror."""
    global _root
    if not (directory / MIRROR_FILE).exists():
        return
    mirror = msgspec.json.decode((directory / MIRROR_FILE).read_bytes(), type=Mirror)
    _root = os.path.realpath(directory / mirror.root)
    for link, target in mirror.links.items():
        os.makedirs(os.path.dirname(_root + link), exist_ok=True)
        with contextlib.suppress(FileExistsError):  # Jobs share a mirror.
            os.symlink(_root + target, _root + link)
    others = [entry for entry in sys.path if os.path.abspath(entry) != os.getcwd()]
    sys.path[:] = [*(_root + entry for entry in mirror.import_directories), *others]
    os.makedirs(_root + mirror.working_directory, exist_ok=True)
    os.chdir(_root + mirror.working_directory)
    if mirror.has_opened_files:  # The code may name them by their absolute paths.
        builtins.open = io.open = functools.partial(_open_file, io.open)
        for name in ("stat", "lstat", "listdir", "scandir"):
            setattr(os, name, functools.partial(_inspect_path, getattr(os, name)))


def redirect_path(path: str) -> str:
    """Return the mirror's copy of the launcher's absolute `path`, or `path` if it has none."""
    return (
        _root + path if _root and os.path.isabs(path) and os.access(_root + path, os.F_OK) else path
    )


def restore_path(path: str) -> str:
    """Return the launcher's path of a file that may be in the mirror."""
    return path.removeprefix(_root)


def _open_file(open_file: Callable[..., Any], /, file: Any, *values: Any, **keywords: Any) -> Any:
    if isinstance(file, str | Path) and (copy := redirect_path(str(file))) != str(file):
        file = copy
    return open_file(file, *values, **keywords)


def _inspect_path(function: Callable[..., Any], /, *values: Any, **keywords: Any) -> Any:
    try:
        return function(*values, **keywords)
    except FileNotFoundError:
        if not values or (copy := redirect_path(str(values[0]))) == str(values[0]):
            raise
    return function(copy, *values[1:], **keywords)

"""Reports each file that a factory's code opens to its `FileObserver`, through an audit hook."""

import contextlib
import functools
import importlib.util
import os
import sys
import threading
from collections.abc import Iterator
from pathlib import Path
from types import FrameType
from typing import Any

from orbitsplit.errors import is_user_file
from orbitsplit.user_code import mirror_links, mirror_moves
from orbitsplit.user_code.file_requests import FileRequest
from orbitsplit.user_code.mapped_writes import MAPPED_WRITE_EVENT
from orbitsplit.user_code.module_copies import ModuleCopies, get_active_copies, get_frame_copies
from orbitsplit.user_code.native_readers import (
    ARGUMENT_EVENT,
    OPEN_EVENT,
    SAVE_EVENT,
    parse_database_path,
)
from orbitsplit.user_code.sources import Sources

_EVENTS = frozenset(("open", "os.rename", "sqlite3.connect", "pickle.find_class")) | {
    OPEN_EVENT,
    ARGUMENT_EVENT,
    SAVE_EVENT,
    MAPPED_WRITE_EVENT,
}
_WRITE_FLAGS = os.O_WRONLY | os.O_CREAT | os.O_TRUNC | os.O_APPEND
# What these open is a library's own file, or source text for a traceback or for `inspect`.
_IGNORED_CALLERS = {("importlib._bootstrap", "_find_and_load"), ("linecache", "updatecache")}
_OWN_MODULES = (
    Sources.__module__,
    FileRequest.__module__,
    mirror_links.__name__,
    mirror_moves.__name__,
)


class _ThreadState(threading.local):
    is_suspended = False


_thread = _ThreadState()
_default_sources: list[Sources] = []


@functools.cache
def start_observing() -> None:
    """The hook cannot be removed. It ignores every call that does not come from a factory."""
    sys.addaudithook(_handle_event)


def observe_other_threads(sources: Sources) -> None:
    """Attribute to `sources` what other threads open. The process may start none of its own."""
    _default_sources[:] = [sources]


@contextlib.contextmanager
def suspend_observing() -> Iterator[None]:
    was_suspended, _thread.is_suspended = _thread.is_suspended, True
    try:
        yield
    finally:
        _thread.is_suspended = was_suspended


def _handle_event(event: str, arguments: tuple[Any, ...]) -> None:
    if event not in _EVENTS or _thread.is_suspended:
        return
    copies = _find_copies(sys._getframe().f_back)
    if event == "pickle.find_class":  # It looks the class's module up in `sys.modules`.
        if copies:
            copies.add_alias(arguments[0])
        return
    sources = copies.sources if copies else None
    if not copies and _default_sources and threading.current_thread() != threading.main_thread():
        sources = _default_sources[0]
    path = arguments[event == "os.rename"]
    if isinstance(path, int) or sources is None:
        return
    path = os.fsdecode(path)
    if event == "open" and _is_user_bytecode(path):
        raise FileNotFoundError(path)  # It can be stale. The loader then reads the source.
    is_update = event == "open" and arguments[2] & (_WRITE_FLAGS | os.O_RDWR) == os.O_RDWR
    if event == ARGUMENT_EVENT or is_update:
        sources.observer.handle_argument(sources, path)
    elif event == SAVE_EVENT:
        sources.observer.handle_save(sources, path)
    elif event == MAPPED_WRITE_EVENT:
        sources.observer.handle_mapped_write(sources, path)
    elif event == "sqlite3.connect":
        sources.observer.handle_database(sources, parse_database_path(path))
    else:
        is_written = arguments[2] & _WRITE_FLAGS if event == "open" else arguments[1]
        sources.observer.handle_open(sources, path, event == "os.rename" or bool(is_written))


def _find_copies(frame: FrameType | None) -> ModuleCopies | None:
    while frame:
        if copies := get_frame_copies(frame):
            return copies
        name = frame.f_globals.get("__name__")
        if (name, frame.f_code.co_name) in _IGNORED_CALLERS or name in _OWN_MODULES:
            return None
        frame = frame.f_back
    return get_active_copies()  # The factory may be in an installed library.


def _is_user_bytecode(path: str) -> bool:
    with contextlib.suppress(ValueError):
        return path.endswith(".pyc") and is_user_file(Path(importlib.util.source_from_cache(path)))
    return False

"""The one audit hook. It has the workspace check what a factory's Python code opens or lists."""

import functools
import os
import re
import sys
import threading
import urllib.parse
from types import FrameType
from typing import Any

from orbitsplit.user_code.module_copies import ModuleCopies, get_active_copies, get_frame_copies
from orbitsplit.user_code.workspace import get_workspace

ABSENCE_EVENT = "orbitsplit.absence"  # `os.stat` has not found a path.
_LISTING_EVENTS = ("os.listdir", "os.scandir")
_GLOB_EVENTS = ("pathlib.Path.glob", "pathlib.Path.rglob")  # They list no absent directory.
_CHANGE_EVENTS = {"os.remove": 1, "os.rename": 2}  # with the number of their paths
_EVENTS = {
    *_CHANGE_EVENTS,
    "open",
    "sqlite3.connect",
    "pickle.find_class",
    ABSENCE_EVENT,
    *_LISTING_EVENTS,
    *_GLOB_EVENTS,
}
# These search `sys.path`, import a library, or read source text for a traceback.
_IGNORED_CALLERS = (
    *("importlib._bootstrap", "importlib.metadata", "zipimport", "linecache"),
    *("orbitsplit.errors", "orbitsplit.user_code.imports"),
)


class _ThreadState(threading.local):
    is_checking = False


_thread = _ThreadState()


@functools.cache
def install_audit_hook() -> None:
    """The hook cannot be removed. It ignores every call that does not come from a factory."""
    sys.addaudithook(_handle_event)


def _handle_event(event: str, arguments: tuple[Any, ...]) -> None:
    if event not in _EVENTS or _thread.is_checking:
        return
    if not (copies := _find_copies(sys._getframe().f_back)):
        return
    if event == "pickle.find_class":  # It looks the class's module up in `sys.modules`.
        copies.add_alias(arguments[0])
        return
    if not (workspace := get_workspace()) or isinstance(arguments[0], int):
        return
    if event in _CHANGE_EVENTS:
        for changed_path in map(os.fsdecode, arguments[: _CHANGE_EVENTS[event]]):
            workspace.add_output(os.path.abspath(changed_path))
        return
    path = os.fsdecode(arguments[0] or ".")
    flags = arguments[2] if event == "open" else os.O_RDONLY
    if flags & os.O_TRUNC and sys._getframe(1).f_globals.get("__name__") == "zipfile":
        flags = flags & ~os.O_ACCMODE | os.O_WRONLY  # It retries so if Landlock refuses `w+`.
    if event in _GLOB_EVENTS:
        path = os.path.join(path, os.path.dirname(re.split(r"[*?[]", str(arguments[1]))[0]))
    elif event == "sqlite3.connect":
        flags = os.O_RDONLY if re.match(r"file:.*[?&]mode=ro\b", path) else os.O_RDWR
        if path.startswith("file:"):
            path = urllib.parse.unquote(urllib.parse.urlsplit(path).path)
    # The event of `os.open` lacks `dir_fd`, to which a bare name may be relative.
    is_ambiguous = event == "open" and arguments[1] is None and "/" not in path
    if is_ambiguous or path == ":memory:" or "\0" in path:
        return
    _thread.is_checking = True
    try:
        if event in _LISTING_EVENTS:
            workspace.check_listing(os.path.abspath(path))
        elif event == ABSENCE_EVENT:
            workspace.check_absence(os.path.abspath(path))
        else:
            workspace.check_open(os.path.abspath(path), flags)
    finally:
        _thread.is_checking = False


def _find_copies(frame: FrameType | None) -> ModuleCopies | None:
    while frame:
        if copies := get_frame_copies(frame):
            return copies
        if str(frame.f_globals.get("__name__")).startswith(_IGNORED_CALLERS):
            return None
        frame = frame.f_back
    return get_active_copies()  # The factory may be in an installed library.

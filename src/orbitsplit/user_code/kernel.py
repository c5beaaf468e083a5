"""The system calls of inotify(7) and landlock(7), for which Python has no module."""

import contextlib
import ctypes
import fcntl
import math
import mmap
import os
import stat
import struct
import termios
import time
from collections.abc import Iterable

_libc = ctypes.CDLL(None, use_errno=True)

_IN_OPEN, _IN_MOVED_TO, _IN_CREATE, _IN_Q_OVERFLOW = 0x20, 0x80, 0x100, 0x4000
_IN_ACCESS, _IN_MOVED_FROM, _IN_DELETE, _IN_ONESHOT = 0x1, 0x40, 0x200, 0x80000000
_ZERO = bytes(4)
TRAVERSAL_TIMEOUT_S = 60.0  # from another program's listing of a workspace to its last open
_EVENT = struct.Struct("iIII")

_CREATE_RULESET, _ADD_RULE, _RESTRICT_SELF = 444, 445, 446  # on every architecture
_RULESET_VERSION = _RULE_PATH_BENEATH = 1
_READ_FILE, _READ_DIRECTORY, _REFER = 1 << 2, 1 << 3, 1 << 13
_MIN_LANDLOCK_ABI = 2  # The first forbids every rename between directories.
_PR_SET_NO_NEW_PRIVS = 38


class OpenWatcher:
    """Reports the first open of each path, by any process. Forked children share its queue.

    A directory is no longer watched once it has gained or lost an entry.
    """

    def __init__(self, paths: list[str], parent: str) -> None:
        """No process of the job lists `parent`, which is above all `paths`."""
        self._descriptor = _libc.inotify_init1(os.O_NONBLOCK | os.O_CLOEXEC)
        # In shared memory: the time at which `parent` was last listed.
        self._traversal_s = memoryview(mmap.mmap(-1, 8)).cast("d")
        self._traversal_s[0] = -math.inf
        self._parent_watch = _libc.inotify_add_watch(
            self._descriptor, os.fsencode(parent), _IN_ACCESS
        )
        entry_events = _IN_CREATE | _IN_MOVED_TO | _IN_DELETE | _IN_MOVED_FROM
        mask = ctypes.c_uint32(_IN_OPEN | entry_events | _IN_ONESHOT)
        self._paths = {
            _libc.inotify_add_watch(self._descriptor, os.fsencode(path), mask): path
            for path in paths
        }
        self.has_lost_events = -1 in self._paths

    def ignore_path(self, path: str) -> None:
        for watch in (watch for watch, other in self._paths.items() if other == path):
            _libc.inotify_rm_watch(self._descriptor, watch)

    def is_traversed(self) -> bool:
        """Return whether a program such as `du` may be opening the paths. No event has a pid."""
        return time.monotonic() - self._traversal_s[0] < TRAVERSAL_TIMEOUT_S

    def has_events(self) -> bool:
        if self.has_lost_events or self._descriptor < 0:
            return self.has_lost_events
        return fcntl.ioctl(self._descriptor, termios.FIONREAD, _ZERO) != _ZERO

    def take_opened_paths(self) -> list[str]:
        paths = []
        with contextlib.suppress(BlockingIOError):  # The queue is empty.
            while self._descriptor >= 0:
                events, offset = os.read(self._descriptor, 65536), 0
                while offset < len(events):
                    watch, mask, _, name_length = _EVENT.unpack_from(events, offset)
                    offset += _EVENT.size + name_length
                    self.has_lost_events |= bool(mask & _IN_Q_OVERFLOW)
                    if watch == self._parent_watch and mask & _IN_ACCESS and not name_length:
                        self._traversal_s[0] = time.monotonic()
                    elif mask & _IN_OPEN and not name_length:
                        paths.append(self._paths[watch])
        return paths

    def close(self) -> None:
        if self._descriptor >= 0:
            os.close(self._descriptor)


def has_landlock() -> bool:
    return _call_system(_CREATE_RULESET, 0, 0, _RULESET_VERSION) >= _MIN_LANDLOCK_ABI


def restrict_reads(readable_paths: Iterable[str], listable_paths: Iterable[str]) -> None:
    """Let this thread and its future children read only those trees, if the kernel has Landlock."""
    if not has_landlock():
        return
    attributes = struct.pack("Q", _READ_FILE | _READ_DIRECTORY | _REFER)
    ruleset = _check_result(_call_system(_CREATE_RULESET, attributes, len(attributes), 0))
    try:
        _add_rule(ruleset, "/", _REFER)
        for path in readable_paths:
            _add_rule(ruleset, path, _READ_FILE | _READ_DIRECTORY)
        for path in listable_paths:
            _add_rule(ruleset, path, _READ_DIRECTORY)
        _check_result(_libc.prctl(_PR_SET_NO_NEW_PRIVS, *map(ctypes.c_ulong, (1, 0, 0, 0))))
        _check_result(_call_system(_RESTRICT_SELF, ruleset, 0))
    finally:
        os.close(ruleset)


def _add_rule(ruleset: int, path: str, rights: int) -> None:
    try:
        descriptor = os.open(path, os.O_PATH)
    except OSError:
        return
    if not stat.S_ISDIR(os.fstat(descriptor).st_mode):
        rights &= _READ_FILE
    # It fails for an empty set of rights, and for a pipe, neither of which needs a rule.
    _call_system(_ADD_RULE, ruleset, _RULE_PATH_BENEATH, struct.pack("=Qi", rights, descriptor), 0)
    os.close(descriptor)


def _call_system(*arguments: int | bytes) -> int:
    values = (ctypes.c_long(item) if isinstance(item, int) else item for item in arguments)
    return int(_libc.syscall(*values))


def _check_result(result: int) -> int:
    if result < 0:
        raise OSError(number := ctypes.get_errno(), f"Landlock: {os.strerror(number)}")
    return result

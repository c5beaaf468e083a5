"""Reports, through inotify, which files any process of this machine has opened or deleted."""

import contextlib
import ctypes
import os
import struct
import weakref
from collections.abc import Collection

IN_OPEN, IN_DELETE_SELF = 0x20, 0x400
_EVENT = struct.Struct("iIII")
_libc = ctypes.CDLL(None)


class FileWatcher:
    """A path that cannot be watched, as at the user's inotify limit, gets no events."""

    def __init__(self, paths: Collection[str]) -> None:
        self._descriptor = _libc.inotify_init1(os.O_NONBLOCK | os.O_CLOEXEC) if paths else -1
        if self._descriptor >= 0:
            weakref.finalize(self, os.close, self._descriptor)
        self._watch_ids = {
            path: _libc.inotify_add_watch(
                self._descriptor, os.fsencode(path), IN_OPEN | IN_DELETE_SELF
            )
            for path in paths
        }

    def read_event_masks(self) -> dict[str, int]:
        """Return the union of each path's events since the previous call."""
        masks: dict[int, int] = {}
        with contextlib.suppress(OSError):
            while content := os.read(self._descriptor, 4096):
                while content:
                    watch_id, mask, _, name_size = _EVENT.unpack_from(content)
                    masks[watch_id] = masks.get(watch_id, 0) | mask
                    content = content[_EVENT.size + name_size :]
        return {path: masks.get(watch_id, 0) for path, watch_id in self._watch_ids.items()}

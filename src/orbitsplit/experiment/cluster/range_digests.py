"""The running SHA-256 of the files that a launcher writes, so that it need not read them again."""

import contextlib
import hashlib
import os
from typing import Any, NamedTuple

from orbitsplit.experiment.cluster.file_pieces import MAX_PIECE_BYTE_COUNT, HeldRange
from orbitsplit.records.files import Stamp, get_stamp


class _Entry(NamedTuple):
    stamp: Stamp
    stop: int
    running_hash: Any


class RangeDigests:
    """A cache. A file that an earlier command wrote, or that anything else has changed, is read."""

    def __init__(self, start: int = 0) -> None:
        """`start` is the offset from which each file is hashed."""
        self._start = start
        self._entries: dict[str, _Entry] = {}  # by path

    def find_range(self, path: str, stop: int | None = None) -> HeldRange | None:
        """Return None if the file is absent, or ends before `stop`. The default is its end."""
        entry = self._load_entry(path, stop)
        return entry and HeldRange(self._start, entry.stop, entry.running_hash.hexdigest())

    def get_stamp(self, path: str) -> Stamp | None:
        """Return the one that the file had at the last `find_range`."""
        return entry.stamp if (entry := self._entries.get(path)) else None

    def prepare_append(self, path: str, offset: int) -> Any:
        """Return the hash for `finish_append`, or None if the file ends before `offset`."""
        if offset == self._start:
            return hashlib.sha256()
        entry = self._load_entry(path, offset)
        return entry and entry.running_hash.copy()

    def finish_append(self, path: str, running_hash: Any, offset: int, content: bytes) -> None:
        running_hash.update(content)
        self._entries[path] = _Entry(get_stamp(os.stat(path)), offset + len(content), running_hash)

    def add_link(self, source: str, target: str) -> None:
        if entry := self._entries.get(source):
            self._entries[target] = entry

    def remove_entries(self, prefix: str) -> None:
        for path in [path for path in list(self._entries) if path.startswith(prefix)]:
            del self._entries[path]

    def _load_entry(self, path: str, stop: int | None) -> _Entry | None:
        with contextlib.suppress(FileNotFoundError):
            status = os.stat(path)
            stop = status.st_size if stop is None else stop
            if not self._start <= stop <= status.st_size:
                return None
            entry = self._entries.get(path)
            if entry is None or entry[:2] != (get_stamp(status), stop):
                entry = _Entry(get_stamp(status), stop, hashlib.sha256())
                with open(path, "rb") as stream:
                    stream.seek(self._start)
                    while content := stream.read(min(MAX_PIECE_BYTE_COUNT, stop - stream.tell())):
                        entry.running_hash.update(content)
                self._entries[path] = entry
            return entry
        return None

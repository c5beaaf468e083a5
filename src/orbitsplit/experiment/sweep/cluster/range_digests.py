"""The running SHA-256 of the files that a launcher writes, so that no checkpoint reads them again."""

import contextlib
import hashlib
import os
from collections.abc import Callable
from typing import Any, NamedTuple

from orbitsplit.experiment.sweep.cluster.file_pieces import HeldRange, divide_range
from orbitsplit.records.checksums import ignore_absence
from orbitsplit.records.files import Stamp, get_stamp
from orbitsplit.threads import map_in_threads


class _Entry(NamedTuple):
    stamp: Stamp
    change_time_ns: int
    stop: int
    running_hash: Any


class RangeDigests:
    """A cache. A file that an earlier command wrote, or that anything else has changed, is read."""

    def __init__(self, start: int = 0) -> None:
        """`start` is the offset from which each file is hashed."""
        self._start = start
        self._entries: dict[str, _Entry] = {}  # by path
        self.miss_count = 0  # of the files that it has read, or has found to be gone

    def find_range(
        self, path: str, stop: int | None = None, is_whole: bool = False
    ) -> HeldRange | None:
        """Return None if the file is absent, or ends before `stop`. The default is its end."""
        entry = self._load_entry(path, stop)
        return entry and HeldRange(
            self._start, entry.stop, entry.running_hash.hexdigest(), is_whole
        )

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
        self._entries[path] = _create_entry(os.stat(path), offset + len(content), running_hash)

    def add_link(self, source: str, target: str) -> None:
        """Call it after this process has added or removed a link, which sets the change time."""
        with contextlib.suppress(FileNotFoundError):
            if (entry := self._entries.get(source)) and entry.stamp == get_stamp(
                status := os.stat(target)
            ):
                self._entries[target] = entry._replace(change_time_ns=status.st_ctime_ns)

    def reload_entries(self, should_read: Callable[[str], bool]) -> None:
        """Hash the paths with `should_read` again, because a device's error changes no time."""

        def reload_entry(path: str) -> None:
            if should_read(path) and (entry := self._entries.pop(path, None)):
                self._load_entry(path, entry.stop)

        map_in_threads(reload_entry, list(self._entries))

    def remove_entries(self, prefix: str) -> None:
        for path in [path for path in list(self._entries) if path.startswith(prefix)]:
            del self._entries[path]

    def _load_entry(self, path: str, stop: int | None) -> _Entry | None:
        with ignore_absence():
            status = os.stat(path)
            entry = _create_entry(status, status.st_size if stop is None else stop, None)
            if (known := self._entries.get(path)) and known[:3] == entry[:3]:
                return known
            if self._start <= entry.stop <= status.st_size:
                self.miss_count += 1
                entry = entry._replace(running_hash=hashlib.sha256())
                with open(path, "rb", buffering=0) as stream:
                    # The page cache would hide what the device has.
                    os.posix_fadvise(stream.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
                    for piece in divide_range(path, self._start, entry.stop):
                        content = os.pread(stream.fileno(), piece.byte_count, piece.offset)
                        entry.running_hash.update(content)
                self._entries[path] = entry
                return entry
        self.miss_count += bool(self._entries.pop(path, None))
        return None


def _create_entry(status: os.stat_result, stop: int, running_hash: Any) -> _Entry:
    return _Entry(get_stamp(status), status.st_ctime_ns, stop, running_hash)

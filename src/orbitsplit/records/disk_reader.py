"""Reads a node's disk without a running node: the file of format 2, or format 1's SQLite file."""

import contextlib
import errno
import os
import shutil
import sqlite3
import tempfile
from collections.abc import Collection, Iterator
from pathlib import Path

from orbitsplit.records.disk_format import (
    DiskState,
    drop_cached_pages,
    load_state,
    read_range,
    read_value,
)

DISK_FILE = "node.store"
SQLITE_DISK_FILE = "node.sqlite"
_SQLITE_MAGIC = b"SQLite format 3\0"
# An error message that quotes a corrupt schema is not always UTF-8.
_SQLITE_ERRORS = (sqlite3.Error, UnicodeDecodeError)
_PROCESS_ERRNOS = (errno.EMFILE, errno.ENFILE, errno.ENOMEM, errno.ENOSPC)  # not the disk's fault


class DiskReader:
    """An empty disk. In the subclasses, a corrupt, unreadable or absent value reads as None."""

    def __init__(self) -> None:
        self.keys: Collection[str] = ()
        self.is_damaged = False  # as far as the reads so far show
        self.error = ""  # the operating system's, if the file or a value could not be read
        self.state: DiskState | None = None

    def read(self, key: str) -> bytes | None:
        return None

    def read_all(self) -> dict[str, bytes]:
        return {key: value for key in self.keys if (value := self.read(key)) is not None}

    @contextlib.contextmanager
    def record_errors(self) -> Iterator[None]:
        """Enclose an access to the file, whose failure is that disk's damage."""
        try:
            yield
        except FileNotFoundError:  # A live job can remove it.
            pass
        except OSError as error:
            if error.errno in _PROCESS_ERRNOS:
                raise
            self.is_damaged, self.error = True, str(error.strerror)


class _StoreReader(DiskReader):
    def __init__(self, descriptor: int, state: DiskState | None) -> None:
        self._descriptor, self.error = descriptor, ""
        self.state = state = state or load_state(descriptor)
        self._extents = state.extents if state else {}
        self.keys = self._extents.keys()
        self.is_damaged = state.has_rejected_root if state else os.fstat(descriptor).st_size > 0

    def read(self, key: str) -> bytes | None:
        if (extent := self._extents.get(key)) is None:
            return None
        value = None
        with self.record_errors():
            value = read_value(self._descriptor, extent)
        self.is_damaged |= value is None
        return value


class _SqliteReader(DiskReader):
    def __init__(self, connection: sqlite3.Connection) -> None:
        super().__init__()
        self._connection = connection
        connection.text_factory = lambda data: data.decode(errors="replace")
        self.keys = keys = list[str]()
        try:
            for (key,) in connection.execute("SELECT key FROM entries"):
                if isinstance(key, str):
                    keys.append(key)
        except _SQLITE_ERRORS:
            self.is_damaged = True

    def read(self, key: str) -> bytes | None:
        try:
            query = "SELECT value FROM entries WHERE key = ?"
            row = self._connection.execute(query, (key,)).fetchone()
        except _SQLITE_ERRORS:
            self.is_damaged = True
            return None
        return row[0] if row and isinstance(row[0], bytes) else None


class ClosedDisk:
    """A disk as it was when this was created. It decodes the index once, and keeps no file open.

    A value that a live node has since replaced reads as None, unless it is one of `cached_keys`.
    """

    def __init__(self, path: Path, cached_keys: Collection[str]) -> None:
        self.path = path
        with open_disk_file(path) as disk:
            self.keys, self._state = frozenset(disk.keys), disk.state
            self._values = {key: disk.read(key) for key in cached_keys}
            self.error = disk.error

    def read(self, key: str) -> bytes | None:
        if key in self._values or key not in self.keys:
            return self._values.get(key)
        with open_disk_file(self.path, self._state) as disk:
            return disk.read(key)


def find_disk_file(directory: Path) -> Path | None:
    paths = (directory / DISK_FILE, directory / SQLITE_DISK_FILE)
    return next(filter(os.path.lexists, paths), None)


@contextlib.contextmanager
def open_disk_file(
    path: Path | None, state: DiskState | None = None, bypasses_cache: bool = False
) -> Iterator[DiskReader]:
    """Yield a reader of a disk's file or of a snapshot. No file beside `path` is changed.

    `state` is that of an earlier reader of the same file.
    """
    with contextlib.ExitStack() as stack:
        reader = DiskReader()
        with reader.record_errors():
            if path is not None:
                stream = stack.enter_context(path.open("rb", buffering=0))
                if bypasses_cache:
                    drop_cached_pages(stream.fileno())
                magic = read_range(stream.fileno(), len(_SQLITE_MAGIC), 0)
                if path.name == SQLITE_DISK_FILE or magic == _SQLITE_MAGIC:
                    reader = _SqliteReader(_connect_sqlite(path, stack))
                else:
                    reader = _StoreReader(stream.fileno(), state)
                if magic is None:
                    reader.is_damaged, reader.error = True, os.strerror(errno.EIO)
        yield reader


def open_disk(directory: Path) -> contextlib.AbstractContextManager[DiskReader]:
    return open_disk_file(find_disk_file(directory))


def _connect_sqlite(path: Path, stack: contextlib.ExitStack) -> sqlite3.Connection:
    """SQLite writes beside a WAL database even to read it, and `immutable` ignores the log."""
    address = f"{path.absolute().as_uri()}?immutable=1"
    if (log_path := path.with_name(f"{path.name}-wal")).exists():
        directory = stack.enter_context(tempfile.TemporaryDirectory(prefix="orbitsplit-disk-"))
        for source in (path, log_path):
            shutil.copyfile(source, Path(directory, source.name))
        address = Path(directory, path.name).as_uri()
    return stack.enter_context(contextlib.closing(sqlite3.connect(address, uri=True)))

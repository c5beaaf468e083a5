"""Reads a node's disk without a running node: the file of format 2, or format 1's SQLite file."""

import contextlib
import os
import shutil
import sqlite3
import tempfile
from collections.abc import Iterator
from pathlib import Path

from orbitsplit.records.disk_format import load_state, read_value

DISK_FILE = "node.store"
SQLITE_DISK_FILE = "node.sqlite"
_SQLITE_MAGIC = b"SQLite format 3\0"
# An error message that quotes a corrupt schema is not always UTF-8.
_SQLITE_ERRORS = (sqlite3.Error, UnicodeDecodeError)


class DiskReader:
    """An empty disk. In the subclasses, a value that is corrupt or absent reads as None."""

    def __init__(self) -> None:
        self.keys: list[str] = []
        self.is_damaged = False  # as far as the reads so far show

    def read(self, key: str) -> bytes | None:
        return None

    def read_all(self) -> dict[str, bytes]:
        return {key: value for key in self.keys if (value := self.read(key)) is not None}


class _StoreReader(DiskReader):
    def __init__(self, descriptor: int) -> None:
        self._descriptor = descriptor
        state = load_state(descriptor)
        self._extents = state.extents if state else {}
        self.keys = list(self._extents)
        self.is_damaged = state.has_rejected_root if state else os.fstat(descriptor).st_size > 0

    def read(self, key: str) -> bytes | None:
        value = read_value(self._descriptor, self._extents.get(key))
        self.is_damaged |= value is None and key in self._extents
        return value


class _SqliteReader(DiskReader):
    def __init__(self, connection: sqlite3.Connection) -> None:
        super().__init__()
        self._connection = connection
        connection.text_factory = lambda data: data.decode(errors="replace")
        try:
            for (key,) in connection.execute("SELECT key FROM entries"):
                if isinstance(key, str):
                    self.keys.append(key)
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


def find_disk_file(directory: Path) -> Path | None:
    paths = (directory / DISK_FILE, directory / SQLITE_DISK_FILE)
    return next((path for path in paths if path.exists()), None)


@contextlib.contextmanager
def open_disk_file(path: Path | None) -> Iterator[DiskReader]:
    """Yield a reader of a disk's file or of a snapshot. No file beside `path` is changed."""
    with contextlib.ExitStack() as stack:
        reader = DiskReader()
        with contextlib.suppress(FileNotFoundError):  # A live job can remove it.
            if path is not None:
                stream = stack.enter_context(path.open("rb", buffering=0))
                if path.name == SQLITE_DISK_FILE or stream.read(16) == _SQLITE_MAGIC:
                    reader = _SqliteReader(_connect_sqlite(path, stack))
                else:
                    reader = _StoreReader(stream.fileno())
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

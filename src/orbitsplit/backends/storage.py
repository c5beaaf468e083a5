"""A node's disk: one SQLite table of keys and values, in the node's own directory."""

import contextlib
import os
import shutil
import sqlite3
from collections.abc import Iterator, Mapping
from pathlib import Path

from orbitsplit.errors import InputError, JobError
from orbitsplit.protocol.stored import Reader
from orbitsplit.records.files import FORMAT_VERSION, sync_directory

DATABASE_NAME = "node.sqlite"
CORRUPTION_CODES = (sqlite3.SQLITE_CORRUPT, sqlite3.SQLITE_NOTADB, sqlite3.SQLITE_ERROR)
# An error message that quotes a corrupt schema is not always UTF-8.
READ_ERRORS = (sqlite3.Error, UnicodeDecodeError)
MAX_PATH_BYTE_COUNT = 504  # SQLite's MAX_PATHNAME, less the suffix "-journal"
PAGE_BYTES = 16384
CHECKPOINT_PAGE_COUNT = 128


class DiskLostError(RuntimeError):
    """The disk was deleted, replaced or corrupted under a running node, which must now crash."""


class Database:
    """An open disk. Every access fails once another process has modified its files."""

    def __init__(self, directory: Path) -> None:
        self._directory = directory
        self._path = str(directory / DATABASE_NAME)
        self._connection: sqlite3.Connection | None = None
        self._is_synchronous = True
        try:
            with self._translate_errors():
                if os.path.exists(self._path):
                    self._connect().execute(
                        "SELECT count(*), sum(length(value)) FROM entries"
                    ).fetchone()
        except DiskLostError:
            pass  # The node boots with an empty disk, which the protocol repairs.
        self._fingerprint = self._read_fingerprint()

    def read(self, key: str) -> bytes | None:
        self._check_fingerprint()
        if self._fingerprint[0] is None:
            return None
        with self._translate_errors():
            row = (
                self._connect()
                .execute("SELECT value FROM entries WHERE key = ?", (key,))
                .fetchone()
            )
        self._fingerprint = self._read_fingerprint()
        return row[0] if row and isinstance(row[0], bytes) else None

    def list_keys(self) -> list[str]:
        self._check_fingerprint()
        if self._fingerprint[0] is None:
            return []
        with self._translate_errors():
            rows = self._connect().execute("SELECT key FROM entries").fetchall()
        self._fingerprint = self._read_fingerprint()
        return [key for (key,) in rows if isinstance(key, str)]

    def commit(self, stores: Mapping[str, bytes | None], needs_sync: bool) -> None:
        """Apply `stores` atomically. With `needs_sync`, they survive a power loss on return."""
        self._check_fingerprint()
        with self._translate_errors():
            connection = self._connect()
            if needs_sync != self._is_synchronous:
                self._is_synchronous = needs_sync
                connection.execute(f"PRAGMA synchronous = {'FULL' if needs_sync else 'NORMAL'}")
            # An error can leave the transaction open. The next statement would then fail with
            # SQLITE_ERROR, which counts as corruption, so `with` rolls back.
            with connection:
                connection.execute("BEGIN IMMEDIATE")
                for key, value in stores.items():
                    if value is None:
                        connection.execute("DELETE FROM entries WHERE key = ?", (key,))
                    else:
                        connection.execute(
                            "INSERT OR REPLACE INTO entries VALUES (?, ?)", (key, value)
                        )
        previous, self._fingerprint = self._fingerprint, self._read_fingerprint()
        before, after = previous[0], self._fingerprint[0]
        if after is None or (before and before[0] != after[0]):
            raise DiskLostError(f"{self._directory} was replaced during a write")

    def copy_to(self, path: Path) -> None:
        """Write a snapshot to `path`. An empty file is the snapshot of an empty disk."""
        self._check_fingerprint()
        path.write_bytes(b"")
        if self._fingerprint[0] is not None:
            with self._translate_errors():
                path.write_bytes(self._connect().serialize())
            self._fingerprint = self._read_fingerprint()

    def compact(self) -> None:
        """Give the pages of deleted values back to the file system."""
        self._check_fingerprint()
        if self._fingerprint[0] is not None:
            with self._translate_errors():
                self._connect().execute("VACUUM")
            self._fingerprint = self._read_fingerprint()

    def release_descriptors(self) -> None:
        """Close the files until the next access."""
        if self._connection:
            is_unchanged = self._fingerprint == self._read_fingerprint()
            with contextlib.suppress(sqlite3.Error):
                self._connection.close()
            self._connection = None
            if is_unchanged:
                self._fingerprint = self._read_fingerprint()

    def _connect(self) -> sqlite3.Connection:
        if self._connection is None:
            _create_directory(self._directory)
            self._connection = _open_connection(self._path)
            self._is_synchronous = True
            self._connection.executescript(
                f"PRAGMA page_size = {PAGE_BYTES}; PRAGMA journal_mode = WAL; PRAGMA synchronous = FULL;"
                f"PRAGMA secure_delete = OFF; PRAGMA wal_autocheckpoint = {CHECKPOINT_PAGE_COUNT};"
            )
            if self._connection.execute("PRAGMA user_version").fetchone()[0] == 0:
                self._connection.executescript(
                    "BEGIN; CREATE TABLE IF NOT EXISTS entries (key TEXT PRIMARY KEY, value BLOB);"
                    f"PRAGMA user_version = {FORMAT_VERSION}; COMMIT;"
                )
        return self._connection

    def _read_fingerprint(self) -> list[tuple[int, int, int] | None]:
        fingerprint: list[tuple[int, int, int] | None] = []
        for path in (self._path, self._path + "-wal"):
            try:
                status = os.stat(path)
            except (FileNotFoundError, NotADirectoryError):
                status = None
            fingerprint.append(
                (status.st_ino, status.st_size, status.st_mtime_ns)
                if status and status.st_size
                else None
            )
        return fingerprint

    def _check_fingerprint(self) -> None:
        if self._read_fingerprint() != self._fingerprint:
            raise DiskLostError(f"{self._directory} was changed from outside")

    @contextlib.contextmanager
    def _translate_errors(self) -> Iterator[None]:
        try:
            yield
        except READ_ERRORS as error:
            code = getattr(error, "sqlite_errorcode", 0) & 0xFF
            if code in CORRUPTION_CODES or isinstance(error, UnicodeDecodeError):
                if self._connection:
                    self._connection.close()
                self._connection = None
                erase_disk(self._directory)
            elif os.path.exists(self._path) or code == sqlite3.SQLITE_FULL:
                raise JobError(f"{self._path}: {error}") from error
            raise DiskLostError(f"{self._path}: {error}") from error


def check_path_length(directory: Path) -> None:
    """Raise InputError if SQLite cannot open a disk in `directory`. It resolves symbolic links."""
    path = directory.resolve() / DATABASE_NAME
    if len(bytes(path)) > MAX_PATH_BYTE_COUNT:
        raise InputError(
            f"the path {path} has {len(bytes(path))} bytes, but SQLite accepts at most "
            f"{MAX_PATH_BYTE_COUNT}; use a shorter output directory"
        )


def read_snapshot(path: Path) -> dict[str, bytes]:
    """Return the keys and values of a file that `Database.copy_to` wrote."""
    if not path.stat().st_size:
        return {}
    address = f"{path.absolute().as_uri()}?immutable=1"
    with contextlib.closing(_open_connection(address, is_uri=True)) as connection:
        return dict(connection.execute("SELECT key, value FROM entries"))


def erase_disk(directory: Path) -> None:
    shutil.rmtree(directory, ignore_errors=True)
    _create_directory(directory)


def _open_connection(address: str, is_uri: bool = False) -> sqlite3.Connection:
    """A corrupt key that is not UTF-8 reads as an unknown key, as any other corrupt key does."""
    connection = sqlite3.connect(address, isolation_level=None, uri=is_uri)
    connection.text_factory = lambda data: data.decode(errors="replace")
    return connection


def _create_directory(directory: Path) -> None:
    """SQLite syncs the directory of a database, but not that directory's entry in its parent."""
    if not directory.is_dir():
        directory.mkdir(parents=True, exist_ok=True)
        sync_directory(directory.parent)


@contextlib.contextmanager
def _connect_read_only(directory: Path) -> Iterator[sqlite3.Connection | None]:
    path = directory / DATABASE_NAME
    with contextlib.ExitStack() as stack:
        connection = None
        # Without a write-ahead log, `immutable` reads the file without creating one beside it.
        mode = "mode=ro" if path.with_name(path.name + "-wal").exists() else "immutable=1"
        with contextlib.suppress(sqlite3.Error):
            if path.exists():
                connection = _open_connection(f"{path.absolute().as_uri()}?{mode}", is_uri=True)
                stack.callback(connection.close)
        yield connection


def list_stored_keys(directory: Path) -> list[str]:
    """Return the keys of a disk that no node is using, as far as they are readable."""
    keys = []
    with _connect_read_only(directory) as connection, contextlib.suppress(*READ_ERRORS):
        for (key,) in connection.execute("SELECT key FROM entries") if connection else ():
            if isinstance(key, str):
                keys.append(key)
    return keys


@contextlib.contextmanager
def open_for_reading(directory: Path) -> Iterator[Reader]:
    """Yield a reader of a disk that no node is using. What is corrupt or absent reads as None."""
    with _connect_read_only(directory) as connection:

        def read(key: str) -> bytes | None:
            row = None
            with contextlib.suppress(*READ_ERRORS):
                if connection:
                    row = connection.execute(
                        "SELECT value FROM entries WHERE key = ?", (key,)
                    ).fetchone()
            return row[0] if row and isinstance(row[0], bytes) else None

        yield read

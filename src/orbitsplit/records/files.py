"""The run directory's format version, file names and atomic writes."""

import contextlib
import ctypes
import errno
import fcntl
import hashlib
import os
import shutil
import stat
import threading
from collections.abc import Collection, Iterable, Iterator, Mapping, Sequence
from functools import partial
from pathlib import Path
from typing import BinaryIO

from orbitsplit.errors import InputError
from orbitsplit.records.permissions import copy_file
from orbitsplit.records.sync_queue import get_sync_queue, sync_descriptor

FORMAT_VERSION = 7
# The largest `runtime.reader_format` and `runtime.learning_format`. Later formats imitate no release.
LAST_RULE_FORMAT = 6
READABLE_FORMAT_VERSIONS = range(1, FORMAT_VERSION + 1)
SECTOR_BYTES = 512
FLUSH_TIMEOUT_S = 1.0
Stamp = tuple[int, int, int]  # a file's inode, modification time and size
KnownDigests = Mapping[str, tuple[Stamp, str]]  # by path in a run: the SHA-256 of a received file

_AT_FDCWD, _RENAME_EXCHANGE = -100, 2
_renameat2, _syncfs = ctypes.CDLL(None).renameat2, ctypes.CDLL(None).syncfs
_flush_lock = threading.Lock()


def format_version_stem(version: int) -> str:
    """Return the name, without suffix, of a version's files in `versions/` and `audit/`."""
    return f"{version:06d}"


def hash_file(path: Path) -> str:
    """Return the SHA-256 of the content of `path`, in hexadecimal."""
    with add_path_to_errors(path), path.open("rb") as stream:
        return hashlib.file_digest(stream, "sha256").hexdigest()


def get_stamp(status: os.stat_result) -> Stamp:
    return status.st_ino, status.st_mtime_ns, status.st_size


def hash_unless_known(path: Path, known: tuple[Stamp, str] | None) -> str:
    """Return `hash_file(path)`, without reading a file that still has the stamp in `known`."""
    return known[1] if known and known[0] == get_stamp(path.stat()) else hash_file(path)


@contextlib.contextmanager
def add_path_to_errors(path: Path) -> Iterator[None]:
    """The OSError of a read or write has no filename, so its message would not say which disk failed."""
    try:
        yield
    except OSError as error:
        if error.errno and error.filename is None:
            error.filename = str(path)
        raise


def read_file(path: Path) -> bytes:
    with add_path_to_errors(path):
        return path.read_bytes()


def write_atomically(
    path: Path, data: bytes | memoryview, sync: bool = False, mode: int = 0o666
) -> None:
    """Replace `path`, so that a reader sees the old or the new content and never a mixture.

    With `sync`, the new content also survives a power loss.
    """
    with open_atomically(path, sync, mode) as stream:
        stream.write(data)


@contextlib.contextmanager
def open_atomically(path: Path, sync: bool = False, mode: int = 0o666) -> Iterator[BinaryIO]:
    """Like `write_atomically`, for content that need not fit in memory."""
    temporary_path = _get_temporary_path(path)
    try:
        opener = partial(os.open, mode=mode)
        with add_path_to_errors(path), open(temporary_path, "wb", opener=opener) as stream:
            yield stream
            if sync:
                stream.flush()
                os.fsync(stream.fileno())
        temporary_path.replace(path)
    except BaseException:
        temporary_path.unlink(missing_ok=True)
        raise
    if sync:
        sync_directory(path.parent)


def unshare_files(paths: Iterable[Path]) -> None:
    """Replace each file in the trees `paths` that has another hard link, as after `cp -al`, by a copy.

    Call it before a file that an earlier command wrote is changed in place.
    """
    for root in filter(Path.exists, paths):
        for path in [root, *root.rglob("*")]:
            status = path.lstat()
            if stat.S_ISREG(status.st_mode) and status.st_nlink > 1:
                write_atomically(path, path.read_bytes(), sync=True)


def rename_exclusively(source: Path, target: Path) -> None:
    """Rename a file. Raise InputError if `target` exists, even if it has only just appeared."""
    try:
        target.touch(exist_ok=False)
    except FileExistsError:
        raise InputError(f"{target}: already exists, and is never overwritten") from None
    source.replace(target)


def move_entry(source: Path, target: Path) -> None:
    """Move a file, link or tree, also to another file system. After a kill, repeat the call.

    `target` never has a partial file, and a copy is synced before its source is deleted.
    """
    try:
        source.replace(target)
    except OSError as error:
        if error.errno != errno.EXDEV:
            raise
        if source.is_dir() and not source.is_symlink():
            target.mkdir(exist_ok=True)
            sync_directory(target.parent)
            for path in list(source.iterdir()):
                move_entry(path, target / path.name)
            source.rmdir()
            return
        temporary_path = _get_temporary_path(target)
        if source.is_symlink():
            shutil.copy2(source, temporary_path, follow_symlinks=False)
        else:
            copy_file(source, temporary_path)
            sync_paths([temporary_path])
        temporary_path.replace(target)
        sync_directory(target.parent)
        source.unlink()


def link_or_copy_file(source: Path | str, target: Path | str) -> bool:
    """Give `target` the content of `source`, which must not change in place. It syncs nothing.

    Return whether it is a link.
    """
    with contextlib.suppress(FileNotFoundError):
        os.unlink(target)
    try:
        os.link(os.path.realpath(source) if os.path.islink(source) else source, target)
    except OSError:  # Another file system, or another user's file. Any other cause fails the copy.
        with add_path_to_errors(Path(target)):
            copy_file(Path(source), Path(target))
        return False
    return True


def write_once(path: Path, data: bytes) -> None:
    """Create `path` atomically. Of the processes that try at once, one writes and the others wait."""
    with (temporary_path := path.with_name(f".{path.name}.tmp")).open("ab") as stream:
        fcntl.flock(stream, fcntl.LOCK_EX)
        if path.exists():
            temporary_path.unlink(missing_ok=True)
            return
        stream.truncate(0)  # Its last writer may have been killed.
        stream.write(data)
        stream.flush()
        temporary_path.replace(path)


def write_volatile(path: Path, data: bytes) -> None:
    """Replace `path` atomically without waiting for the device. A power loss may leave it empty.

    ext4 writes a file out when it is renamed over another, but not when the two are exchanged.
    """
    temporary_path = _get_temporary_path(path)
    try:
        temporary_path.write_bytes(data)
        if _renameat2(_AT_FDCWD, bytes(temporary_path), _AT_FDCWD, bytes(path), _RENAME_EXCHANGE):
            temporary_path.replace(path)  # `path` is new, or its file system cannot exchange.
    finally:
        temporary_path.unlink(missing_ok=True)


def overwrite_sector(path: Path, data: bytes) -> None:
    """Replace the content of `path` with one flush. A device writes one sector atomically."""
    if len(data) > SECTOR_BYTES or not path.exists() or path.stat().st_size != len(data):
        write_atomically(path, data, sync=True)
        return
    with path.open("r+b") as stream:
        stream.write(data)
        stream.flush()
        os.fdatasync(stream.fileno())


def sync_directory(directory: Path) -> None:
    """Make the entries of `directory` survive a power loss."""
    descriptor = os.open(directory, os.O_RDONLY)
    try:
        sync_descriptor(descriptor)
    finally:
        os.close(descriptor)


def sync_parent(path: Path) -> None:
    """Make the entry `path` survive a power loss, unless its parent may not be read."""
    with contextlib.suppress(PermissionError):
        sync_directory(path.parent)


def sync_paths(paths: Sequence[Path]) -> None:
    """Sync files and directories. The syncs run concurrently, so that they share flushes."""
    queue = get_sync_queue()
    with queue.lock:
        queue.wait_for_syncs([queue.start_path_sync(path) for path in paths])


def flush_file_system(directory: Path) -> None:
    """Write out all of its data in one transaction, so that the syncs of many files find them clean.

    It replaces no sync, because not every file system implements it. It would wait for other programs'
    writes too, so it returns after `FLUSH_TIMEOUT_S`.
    """

    def flush_data() -> None:
        if _flush_lock.acquire(timeout=FLUSH_TIMEOUT_S):
            _syncfs(descriptor)
            _flush_lock.release()
        os.close(descriptor)

    descriptor = os.open(directory, os.O_RDONLY)
    (thread := threading.Thread(target=flush_data, daemon=True)).start()
    thread.join(FLUSH_TIMEOUT_S)


def sync_tree(directory: Path, skipped_paths: Collection[str] = ()) -> None:
    """Sync everything under `directory`, except hidden entries and the relative `skipped_paths`."""
    paths, pending = [], [directory]
    skipped = {directory / path for path in skipped_paths}
    while pending:
        paths.append(parent := pending.pop())
        for entry in list(os.scandir(parent)):
            if entry.name.startswith(".") or Path(entry.path) in skipped:
                continue
            if entry.is_dir(follow_symlinks=False):
                pending.append(Path(entry.path))
            elif entry.is_file(follow_symlinks=False):
                paths.append(Path(entry.path))
    sync_paths(paths)


def _get_temporary_path(path: Path) -> Path:
    return path.with_name(f".{path.name}.{os.getpid()}.tmp")

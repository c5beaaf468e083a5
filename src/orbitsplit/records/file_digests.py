"""The SHA-256 of an input file or directory, which is computed once for each version of it."""

import contextlib
import functools
import hashlib
import os
import time
from pathlib import Path
from typing import NamedTuple

from orbitsplit.records.files import hash_file
from orbitsplit.records.layout import LOCK_FILE
from orbitsplit.threads import map_in_threads

BLOCK_BYTE_COUNT = 32 << 20  # A directory's files are hashed in parallel, in blocks of this size.
MIN_THREAD_BYTE_COUNT = 64 << 10  # of the mean file
MAX_FILE_COUNT = 1_000_000  # of a directory

# Two writes within this time can have equal time stamps, on the coarsest file systems.
TIME_STAMP_RESOLUTION_NS = 2 * 10**9


class FileStamp(NamedTuple):
    """It differs after any write to the file, even one that restores the content."""

    path: Path
    device: int
    inode: int
    byte_count: int
    modification_time_ns: int
    change_time_ns: int


class _DataFile(NamedTuple):
    name: str  # its relative path
    status: os.stat_result
    link_name: str = ""  # the last symbolic link on that path


def read_file_stamp(path: Path) -> FileStamp:
    """That of a directory combines its files' stamps."""
    if not path.is_dir():
        return FileStamp(path, *_get_version(path.stat()))
    versions = {file.name: _get_version(file.status) for file in _list_data_files(path)}
    identity = hash(tuple((name, version[:-1]) for name, version in versions.items()))
    change_time_ns = max((version[-1] for version in versions.values()), default=0)
    byte_count = sum(version[2] for version in versions.values())
    return FileStamp(path, 0, identity, byte_count, 0, change_time_ns)


def _get_version(status: os.stat_result) -> tuple[int, int, int, int, int]:
    return status.st_dev, status.st_ino, status.st_size, status.st_mtime_ns, status.st_ctime_ns


def _list_data_files(root: Path) -> list[_DataFile]:
    """Return the files that count, by name: none that is hidden, or of a run."""
    files: list[_DataFile] = []
    pending: list[tuple[str, str, set[tuple[int, int]]]] = [("", "", set())]
    while pending:
        prefix, parent_link_name, ancestors = pending.pop()
        inode = _get_version((root / prefix).stat())[:2]
        entries = list(os.scandir(root / prefix))
        if inode in ancestors or any(entry.name == LOCK_FILE for entry in entries):
            continue
        for entry in entries:
            name = prefix + entry.name
            link_name = name if entry.is_symlink() else parent_link_name
            if entry.name[0] == "." or (entry.is_symlink() and not os.path.exists(entry)):
                continue
            if entry.is_file():
                files.append(_DataFile(name, entry.stat(), link_name))
            elif entry.is_dir() and entry.name != "__pycache__":
                pending.append((f"{name}/", link_name, ancestors | {inode}))
        if len(files) > MAX_FILE_COUNT:
            raise OSError(0, f"it exceeds the limit of {MAX_FILE_COUNT:,} files", str(root))
    return sorted(files)


def list_link_targets(path: Path) -> set[Path]:
    """Return the files and directories that symbolic links add to the directory `path`."""
    with contextlib.suppress(OSError):  # It is a file, or hashing it reports the error.
        names = {file.link_name for file in _list_data_files(path) if file.link_name}
        return {(path / name).resolve() for name in names}
    return set()


def hash_input(path: Path) -> str:
    stamp = read_file_stamp(path)
    is_recent = abs(time.time_ns() - stamp.change_time_ns) < TIME_STAMP_RESOLUTION_NS
    return hash_content(path) if is_recent else _hash_version(stamp)


def hash_if_readable(path: Path) -> str | None:
    with contextlib.suppress(OSError):
        return hash_input(path) if path.is_file() or path.is_dir() else None
    return None


@functools.lru_cache(maxsize=4096)
def _hash_version(stamp: FileStamp) -> str:
    return hash_content(stamp.path)


def hash_content(path: Path) -> str:
    """A directory's digest starts with that of its listing, and ends with that of its blocks."""
    if not path.is_dir():
        return hash_file(path)

    def hash_blocks(blocks: list[tuple[str, int]]) -> bytes:
        contents = (
            read_block(f"{path}/{name}", offset, BLOCK_BYTE_COUNT) for name, offset in blocks
        )
        return b"".join(hashlib.sha256(content).digest() for content in contents)

    files = _list_data_files(path)
    prefix, blocks = _hash_listing(files), _list_file_blocks(files, BLOCK_BYTE_COUNT)
    # Threads that hash small files mostly wait for the interpreter's lock.
    is_small = sum(file.status.st_size for file in files) < len(files) * MIN_THREAD_BYTE_COUNT
    digests = map_in_threads(hash_blocks, [blocks] if is_small else [[block] for block in blocks])
    return prefix + hashlib.sha256(b"".join([prefix.encode(), *digests])).hexdigest()[len(prefix) :]


def has_digest(path: Path, digest: str) -> bool:
    """Read no file of a directory that has other names or sizes, and may be far larger."""
    with contextlib.suppress(OSError):
        prefix = _hash_listing(_list_data_files(path)) if path.is_dir() else ""
        return digest.startswith(prefix) and hash_if_readable(path) == digest
    return False


def _hash_listing(files: list[_DataFile]) -> str:
    text = "".join(f"{file.name}\0{file.status.st_size}\0" for file in files)
    return hashlib.sha256(os.fsencode(text)).hexdigest()[:16]


def list_blocks(path: Path, byte_count: int) -> list[tuple[str, int]]:
    """Return the file's relative path and the offset of each block. An empty file has one."""
    files = _list_data_files(path) if path.is_dir() else [_DataFile("", path.stat())]
    return _list_file_blocks(files, byte_count)


def _list_file_blocks(files: list[_DataFile], byte_count: int) -> list[tuple[str, int]]:
    return [
        (file.name, offset)
        for file in files
        for offset in range(0, max(file.status.st_size, 1), byte_count)
    ]


def read_block(path: Path | str, offset: int, byte_count: int) -> bytes:
    """A read allocates its whole limit, which costs far more than a small file."""
    with open(path, "rb") as stream:
        stream.seek(offset)
        return stream.read(min(byte_count, os.fstat(stream.fileno()).st_size))

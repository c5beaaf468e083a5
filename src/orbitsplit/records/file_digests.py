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


def read_file_stamp(path: Path) -> FileStamp:
    """That of a directory combines its files' stamps."""
    if not path.is_dir():
        return _read_stamp(path)
    stamps = [_read_stamp(path / name) for name in list_data_tree(path)]
    versions = hash(tuple(stamp[:-1] for stamp in stamps))
    change_time_ns = max((stamp.change_time_ns for stamp in stamps), default=0)
    byte_count = sum(stamp.byte_count for stamp in stamps)
    return FileStamp(path, 0, versions, byte_count, 0, change_time_ns)


def list_data_tree(root: Path) -> list[str]:
    """Return the relative paths of the files that count: none that is hidden, or of a run."""
    names: list[str] = []
    visited = set()
    for directory, subdirectories, file_names in os.walk(root, onerror=_raise, followlinks=True):
        real_path = os.path.realpath(directory)
        is_cycle = any((str(parent), real_path) in visited for parent in Path(directory).parents)
        visited.add((directory, real_path))
        if is_cycle or LOCK_FILE in file_names:
            subdirectories.clear()
            continue
        subdirectories[:] = [n for n in subdirectories if n[0] != "." and n != "__pycache__"]
        paths = (os.path.join(directory, name) for name in file_names if name[0] != ".")
        names += (os.path.relpath(path, root) for path in paths if os.path.isfile(path))
        if len(names) > MAX_FILE_COUNT:
            raise OSError(0, f"it exceeds the limit of {MAX_FILE_COUNT:,} files", str(root))
    return sorted(names)


def list_link_targets(path: Path) -> set[Path]:
    """Return the outside targets of a directory's links, or their directories if they are many."""
    with contextlib.suppress(OSError):  # Hashing it reports the error.
        names, root = list_data_tree(path) if path.is_dir() else [], path.resolve()
        files = ((path / name).resolve() for name in names)
        targets = {file for file in files if not file.is_relative_to(root)}
        return targets if len(targets) <= 1000 else {target.parent for target in targets}
    return set()


def _raise(error: OSError) -> None:
    raise error


def _read_stamp(path: Path) -> FileStamp:
    stat = path.stat()
    return FileStamp(
        path, stat.st_dev, stat.st_ino, stat.st_size, stat.st_mtime_ns, stat.st_ctime_ns
    )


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

    def hash_block(block: tuple[str, int]) -> bytes:
        return hashlib.sha256(read_block(path / block[0], block[1])).digest()

    prefix, digests = _hash_listing(path), map_in_threads(hash_block, list_blocks(path))
    return prefix + hashlib.sha256(b"".join([prefix.encode(), *digests])).hexdigest()[len(prefix) :]


def has_digest(path: Path, digest: str) -> bool:
    """Read no file of a directory that has other names or sizes, and may be far larger."""
    with contextlib.suppress(OSError):
        prefix = _hash_listing(path) if path.is_dir() else ""
        return digest.startswith(prefix) and hash_if_readable(path) == digest
    return False


def _hash_listing(root: Path) -> str:
    text = "".join(f"{name}\0{(root / name).stat().st_size}\0" for name in list_data_tree(root))
    return hashlib.sha256(os.fsencode(text)).hexdigest()[:16]


def list_blocks(path: Path) -> list[tuple[str, int]]:
    """Return the file's relative path and the offset of each block. An empty file has one."""
    return [
        (name, offset)
        for name in (list_data_tree(path) if path.is_dir() else [""])
        for offset in range(0, max((path / name).stat().st_size, 1), BLOCK_BYTE_COUNT)
    ]


def read_block(path: Path, offset: int) -> bytes:
    with path.open("rb") as stream:
        stream.seek(offset)
        return stream.read(BLOCK_BYTE_COUNT)

"""The SHA-256 of an input file, which is computed once for each version of the file."""

import contextlib
import functools
import time
from pathlib import Path
from typing import NamedTuple

from orbitsplit.records.files import hash_file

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
    stat = path.stat()
    return FileStamp(
        path, stat.st_dev, stat.st_ino, stat.st_size, stat.st_mtime_ns, stat.st_ctime_ns
    )


def hash_input(path: Path) -> str:
    stamp = read_file_stamp(path)
    is_recent = abs(time.time_ns() - stamp.change_time_ns) < TIME_STAMP_RESOLUTION_NS
    return hash_file(path) if is_recent else _hash_version(stamp)


def hash_if_readable(path: Path) -> str | None:
    with contextlib.suppress(OSError):
        return hash_input(path) if path.is_file() else None
    return None


@functools.lru_cache(maxsize=4096)
def _hash_version(stamp: FileStamp) -> str:
    return hash_file(stamp.path)

"""Directory trees as messages, because no file system is shared."""

import os
import stat
import zlib
from collections.abc import Iterable, Iterator
from pathlib import Path

from orbitsplit.errors import JobError
from orbitsplit.records.files import write_atomically

# Compressed contents by relative path. None is a directory, which precedes its entries.
Archive = dict[str, bytes | None]


def pack_files(directory: Path, names: Iterable[str]) -> Archive:
    """Return the files and directories `names` of `directory`, with everything under them."""
    archive: Archive = {}
    for name, byte_count in list_leaves(directory, names):
        if parent := os.path.dirname(name):
            archive[parent] = None
        archive[name] = (
            None if byte_count is None else compress_content((directory / name).read_bytes())
        )
    return archive


def unpack_files(directory: Path, archive: Archive, sync: bool = False, mode: str = "wb") -> None:
    """Write `archive` into `directory`. With `sync`, its files survive a power loss."""
    for name, content in archive.items():
        check_entry_name(directory, name)
        if content is None:
            os.makedirs(f"{directory}/{name}", exist_ok=True)
        elif sync:
            write_atomically(directory / name, zlib.decompress(content), sync=True)
        else:
            with open(f"{directory}/{name}", mode) as stream:
                stream.write(zlib.decompress(content))


def check_entry_name(directory: Path, name: str) -> None:
    if name.startswith("/") or ".." in name.split("/"):
        raise JobError(f"the archive's entry {name!r} lies outside {directory}")


def compress_content(content: bytes) -> bytes:
    """Spend time only if a quarter of the bytes are zero, as in a node's disk but not in weights."""
    return zlib.compress(content, level=int(content.count(0) > len(content) // 4))


def list_leaves(directory: Path, names: Iterable[str]) -> Iterator[tuple[str, int | None]]:
    """Yield each file of the trees `names` with its size, and each empty directory with None."""
    for name in names:
        status = os.stat(f"{directory}/{name}")
        if not stat.S_ISDIR(status.st_mode):
            yield name, status.st_size
        elif entries := os.listdir(f"{directory}/{name}"):
            yield from list_leaves(directory, (f"{name}/{entry}" for entry in entries))
        else:
            yield name, None

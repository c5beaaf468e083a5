"""Directory trees as one message, because no file system is shared."""

import os
import zlib
from collections.abc import Iterable
from pathlib import Path

from orbitsplit.errors import JobError
from orbitsplit.records.files import write_atomically

# Compressed contents by relative path. None is a directory, which precedes its entries.
Archive = dict[str, bytes | None]


def pack_files(directory: Path, names: Iterable[str]) -> Archive:
    """Return the files and directories `names` of `directory`, with everything under them."""
    archive: Archive = {}
    pending = list(names)
    while pending:
        name = pending.pop()
        try:
            archive[name] = compress_content((directory / name).read_bytes())
        except IsADirectoryError:
            archive[name] = None
            pending += [f"{name}/{entry}" for entry in os.listdir(directory / name)]
    return archive


def unpack_files(directory: Path, archive: Archive, sync: bool = False, mode: str = "wb") -> None:
    """Write `archive` into `directory`. With `sync`, its files survive a power loss."""
    for name, content in archive.items():
        if name.startswith("/") or ".." in name.split("/"):
            raise JobError(f"the archive's entry {name!r} lies outside {directory}")
        if content is None:
            os.makedirs(f"{directory}/{name}", exist_ok=True)
        elif sync:
            write_atomically(directory / name, zlib.decompress(content), sync=True)
        else:
            with open(f"{directory}/{name}", mode) as stream:
                stream.write(zlib.decompress(content))


def compress_content(content: bytes) -> bytes:
    """Spend time only if a quarter of the bytes are zero, as in a database but not in weights."""
    return zlib.compress(content, level=int(content.count(0) > len(content) // 4))

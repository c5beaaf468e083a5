"""Directory trees as one message, because no file system is shared."""

import os
from collections.abc import Iterable
from pathlib import Path

from orbitsplit.errors import JobError
from orbitsplit.records.files import write_atomically

# Contents by relative path. None is a directory, which precedes its entries.
Archive = dict[str, bytes | None]


def pack_files(directory: Path, names: Iterable[str]) -> Archive:
    """Return the files and directories `names` of `directory`, with everything under them."""
    archive: Archive = {}
    pending = list(names)
    while pending:
        name = pending.pop()
        try:
            archive[name] = (directory / name).read_bytes()
        except IsADirectoryError:
            archive[name] = None
            pending += [f"{name}/{entry}" for entry in os.listdir(directory / name)]
    return archive


def unpack_files(directory: Path, archive: Archive, sync: bool = False) -> None:
    """Write `archive` into `directory`. With `sync`, its files survive a power loss."""
    for name, content in archive.items():
        if name.startswith("/") or ".." in name.split("/"):
            raise JobError(f"the archive's entry {name!r} lies outside {directory}")
        if content is None:
            os.makedirs(f"{directory}/{name}", exist_ok=True)
        elif sync:
            write_atomically(directory / name, content, sync=True)
        else:
            with open(f"{directory}/{name}", "wb") as stream:
                stream.write(content)

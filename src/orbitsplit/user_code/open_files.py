"""The files that this process has open or mapped, as /proc shows them."""

import contextlib
import fcntl
import os
from collections.abc import Collection
from pathlib import Path


def list_open_paths() -> set[str]:
    """Return their real paths. That of a replaced or deleted file has a suffix."""
    lines = os.fsdecode(Path("/proc/self/maps").read_bytes()).splitlines()
    return {*_list_descriptors().values(), *(line.split(maxsplit=5)[-1] for line in lines)}


def separate_offsets(real_paths: Collection[str]) -> None:
    """Reopen those that are open for reading only. A forked child shares its parent's offsets."""
    for descriptor, path in _list_descriptors().items():
        if path in real_paths:
            flags = fcntl.fcntl(descriptor, fcntl.F_GETFL)
            if flags & os.O_ACCMODE == os.O_RDONLY:
                copy = os.open(f"/proc/self/fd/{descriptor}", os.O_RDONLY)
                os.lseek(copy, os.lseek(descriptor, 0, os.SEEK_CUR), os.SEEK_SET)
                os.dup2(copy, descriptor, os.get_inheritable(descriptor))
                os.close(copy)


def _list_descriptors() -> dict[int, str]:
    paths = {}
    for name in os.listdir("/proc/self/fd"):
        with contextlib.suppress(FileNotFoundError):  # It was the directory's own.
            paths[int(name)] = os.readlink(f"/proc/self/fd/{name}")
    return paths

"""The private temporary directory that holds a job's Unix sockets.

It is outside the run directory, whose file system may not support sockets.
"""

import contextlib
import os
from collections.abc import Iterator
from pathlib import Path

from orbitsplit.records.private_directory import PrivateDirectory, remove_orphans

_KIND = "sockets"


class SocketDirectory(PrivateDirectory):
    def __init__(self) -> None:
        super().__init__(_KIND)


@contextlib.contextmanager
def open_short_path(directory: Path) -> Iterator[Path]:
    """Yield a short path of `directory`. A socket's has at most 107 bytes, which TMPDIR may exceed."""
    descriptor = os.open(directory, os.O_PATH)
    try:
        yield Path(f"/proc/self/fd/{descriptor}")
    finally:
        os.close(descriptor)


def remove_orphaned_socket_directories() -> None:
    """Delete this user's socket directories whose processes have all exited."""
    remove_orphans(_KIND)

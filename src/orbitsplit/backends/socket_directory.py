"""The private temporary directory that holds a job's Unix sockets.

It is outside the run directory, whose file system may not support sockets. Its owner holds a lock
on it, so that the directory of a killed job can be told from that of a running one.
"""

import contextlib
import fcntl
import os
import shutil
import socket
import tempfile
from collections.abc import Iterator
from pathlib import Path

# TMPDIR may be shared with other machines, which do not see this one's locks.
NAME_PREFIX = f"orbitsplit-sockets-{socket.gethostname()}."


class SocketDirectory:
    def __init__(self) -> None:
        # The directory gets its final name only once it is locked.
        unlocked_path = Path(tempfile.mkdtemp(prefix=f".{NAME_PREFIX}"))
        self._descriptor = os.open(unlocked_path, os.O_RDONLY)
        fcntl.flock(self._descriptor, fcntl.LOCK_EX)
        self.path = unlocked_path.rename(unlocked_path.with_name(unlocked_path.name[1:]))

    def close(self) -> None:
        shutil.rmtree(self.path, ignore_errors=True)
        os.close(self._descriptor)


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
    for path in Path(tempfile.gettempdir()).glob(f"{NAME_PREFIX}*"):
        with contextlib.suppress(OSError):  # It is locked, already deleted or another user's.
            descriptor = os.open(path, os.O_RDONLY | os.O_DIRECTORY | os.O_NOFOLLOW)
            try:
                if os.fstat(descriptor).st_uid == os.getuid():
                    fcntl.flock(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)
                    shutil.rmtree(path)
            finally:
                os.close(descriptor)

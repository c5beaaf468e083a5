"""Private temporary directories that outlive a killed owner only until another process finds them.

The owner and its forked children hold an exclusive lock on the directory, which tells it from an
orphan. A process that cleans it up takes a shared one, so that no other mistakes it for the owner.
"""

import contextlib
import fcntl
import os
import shutil
import socket
import tempfile
import time
from collections.abc import Callable, Iterable, Iterator
from pathlib import Path

NAME_PREFIX = "orbitsplit-"
CLEANER_TIMEOUT_S, CLEANER_POLL_INTERVAL_S = 2.0, 0.02


class PrivateDirectory:
    def __init__(self, kind: str) -> None:
        # The directory gets its final name only once it is locked.
        unlocked_path = Path(tempfile.mkdtemp(prefix=f".{format_prefix(kind)}")).resolve()
        self._descriptor = os.open(unlocked_path, os.O_RDONLY)
        fcntl.flock(self._descriptor, fcntl.LOCK_EX)
        self.path = unlocked_path.rename(unlocked_path.with_name(unlocked_path.name[1:]))

    def close(self) -> None:
        shutil.rmtree(self.path, ignore_errors=True)
        os.close(self._descriptor)


def format_prefix(kind: str) -> str:
    """TMPDIR may be shared with other machines, which do not see this one's locks."""
    return f"{NAME_PREFIX}{kind}-{socket.gethostname()}."


def list_private_directories(kind: str) -> list[Path]:
    """Return this user's, whether or not their owners run."""
    paths = []
    for path in Path(tempfile.gettempdir()).glob(f"{format_prefix(kind)}*"):
        with contextlib.suppress(FileNotFoundError):
            paths += [path] if path.lstat().st_uid == os.getuid() else []
    return paths


def remove_orphans(kind: str, save_content: Callable[[Path], None] | None = None) -> None:
    remove_unlocked_directories(list_private_directories(kind), save_content)


def remove_unlocked_directories(
    paths: Iterable[Path], save_content: Callable[[Path], None] | None = None
) -> None:
    """Delete the directories whose processes have all exited, unless `save_content` raises OSError."""
    for path in paths:
        with contextlib.suppress(OSError):  # It is locked or already deleted.
            descriptor = os.open(path, os.O_RDONLY | os.O_DIRECTORY | os.O_NOFOLLOW)
            try:
                if os.fstat(descriptor).st_uid == os.getuid():
                    fcntl.flock(descriptor, fcntl.LOCK_SH | fcntl.LOCK_NB)
                    if save_content:
                        with _exclude_other_cleaners(path):
                            save_content(path)
                    shutil.rmtree(path, ignore_errors=True)  # Another may delete its entries too.
            finally:
                os.close(descriptor)


@contextlib.contextmanager
def _exclude_other_cleaners(directory: Path) -> Iterator[None]:
    """Raise TimeoutError if one does not finish, as when its command is suspended."""
    with (directory / "cleaner-lock").open("ab") as lock:
        for _ in range(round(CLEANER_TIMEOUT_S / CLEANER_POLL_INTERVAL_S)):
            with contextlib.suppress(BlockingIOError):
                fcntl.flock(lock, fcntl.LOCK_EX | fcntl.LOCK_NB)
                break
            time.sleep(CLEANER_POLL_INTERVAL_S)
        else:
            raise TimeoutError(f"another process is saving {directory}")
        yield

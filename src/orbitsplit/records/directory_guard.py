"""Stops a job's access by path once another directory has taken its run directory's path.

An open descriptor follows a moved directory, so only calls that take a path can reach the other
one. An audit hook precedes each of those (journal/bugs/suspended-job-writes-to-replaced-output.md).
"""

import functools
import os
import sys
import weakref
from pathlib import Path
from typing import Any

from orbitsplit.errors import JobError

# By audit event, how many of its first arguments are paths.
_PATH_COUNTS = {
    **dict.fromkeys(("open", "os.mkdir", "os.remove", "os.rmdir", "os.truncate"), 1),
    **{"os.chmod": 1, "shutil.rmtree": 1, "os.rename": 2, "os.link": 2, "os.symlink": 2},
}
_guards: "weakref.WeakValueDictionary[str, DirectoryGuard]" = weakref.WeakValueDictionary()


class DirectoryGuard:
    """While it exists, this process and its forks use no path in a replacement of `directory`."""

    def __init__(self, directory: Path) -> None:
        self._prefix = os.path.join(directory, "")
        self._inode = os.stat(directory).st_ino
        _guards[self._prefix] = self
        _install_hook()

    def check_path(self, path: str) -> None:
        if not path.startswith(self._prefix):
            return
        try:
            inode = os.stat(self._prefix).st_ino
        except OSError:
            return  # The call itself reports an absent directory.
        if inode != self._inode:
            raise JobError(f"another directory has replaced {self._prefix}, and is left unchanged")


@functools.cache
def _install_hook() -> None:
    sys.addaudithook(_handle_event)


def _handle_event(event: str, arguments: tuple[Any, ...]) -> None:
    if event in _PATH_COUNTS:
        for path in arguments[: _PATH_COUNTS[event]]:
            for guard in () if isinstance(path, int) else list(_guards.values()):
                guard.check_path(os.fsdecode(path))

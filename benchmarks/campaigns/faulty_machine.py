"""Runs an `orbitsplit` command as another machine, whose calls to a shared directory can fail.

    python faulty_machine.py CONTROL_DIRECTORY SHARED_DIRECTORY ARGUMENT...

The control directory's name is the host's. These files in it apply to the launcher's calls:

| File | Effect |
|---|---|
| `partition` | With the content `error`, each call fails as on a soft NFS mount. Otherwise it blocks. |
| `trap` | `SIGNAL COUNT TEXT`: the launcher sends itself that signal before its COUNTth `link` or `rename` with TEXT in a path |
| `lost-replies` | Each `link` and `rename` that succeeds raises what its repetition would, as NFS can |
| `no-fencing` | The command takes each expired lease for valid, until its holder ends it |
"""

import contextlib
import errno
import os
import signal
import socket
import sys
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any

FILE_EVENTS = ("open", "os.listdir", "os.scandir", "os.mkdir", "os.remove", "os.rmdir")
COMMIT_EVENTS = ("os.link", "os.rename")


class SharedDirectory:
    def __init__(self, control_directory: Path, path: str) -> None:
        self._control_directory = control_directory
        self._path = path
        self._trapped_count = 0

    def read_control(self, name: str) -> str | None:
        with contextlib.suppress(FileNotFoundError):
            return (self._control_directory / name).read_text()
        return None

    def contains_path(self, path: object) -> bool:
        return isinstance(path, str | Path) and str(path).startswith(self._path)

    def handle_event(self, event: str, arguments: tuple[Any, ...]) -> None:
        if event in FILE_EVENTS + COMMIT_EVENTS and any(map(self.contains_path, arguments[:2])):
            self.apply_partition(arguments[0])
            if event in COMMIT_EVENTS:
                self.apply_trap(f"{arguments[0]} {arguments[1]}")

    def apply_partition(self, path: object) -> None:
        while (mode := self.read_control("partition")) is not None:
            if mode == "error":
                raise OSError(errno.EIO, os.strerror(errno.EIO), str(path))
            time.sleep(0.02)

    def apply_trap(self, paths: str) -> None:
        if trap := self.read_control("trap"):
            name, count, text = trap.split(" ", 2)
            self._trapped_count += text in paths
            if self._trapped_count >= int(count):
                self._trapped_count = 0
                (self._control_directory / "trap").unlink(missing_ok=True)
                os.kill(os.getpid(), signal.Signals[name])

    def wrap_stat(self, function: Callable[..., Any]) -> Callable[..., Any]:
        def call_function(path: object, *arguments: Any, **options: Any) -> Any:
            if self.contains_path(path):
                self.apply_partition(path)
            return function(path, *arguments, **options)

        return call_function

    def wrap_commit(self, function: Callable[..., None]) -> Callable[..., None]:
        def call_function(source: object, target: object, **options: Any) -> None:
            for _ in range(1 + (self.read_control("lost-replies") is not None)):
                function(source, target, **options)
                if not self.contains_path(target):
                    return

        return call_function


def disable_fencing() -> None:
    from orbitsplit.experiment.sweep.log.entries import Claimed, Entry, Published, Released
    from orbitsplit.experiment.sweep.log.state import SweepState

    apply_entry = SweepState._apply_entry

    def list_leases(state: SweepState) -> set[tuple[str, str, int]]:
        return vars(state).setdefault("unfenced_leases", set())  # type: ignore[no-any-return]

    def apply_without_expiry(state: SweepState, index: int, entry: Entry) -> None:
        apply_entry(state, index, entry)
        if isinstance(entry, Claimed):
            list_leases(state).update((name, entry.worker_id, index) for name in entry.job_names)
        elif isinstance(entry, Published | Released):
            list_leases(state).remove((entry.job_name, entry.worker_id, entry.epoch))

    def is_held(state: SweepState, lease: Any) -> bool:
        return (lease.job_name, lease.worker_id, lease.epoch) in list_leases(state)

    methods = {
        "_apply_entry": apply_without_expiry,
        "is_held": is_held,
        "is_current": lambda *_: True,
    }
    for name, method in methods.items():
        setattr(SweepState, name, method)


def main() -> None:
    control_directory = Path(sys.argv.pop(1))
    shared = SharedDirectory(control_directory, sys.argv.pop(1))
    socket.gethostname = lambda: control_directory.name
    from orbitsplit.cli.main import main as run_command

    if shared.read_control("no-fencing") is not None:
        disable_fencing()
    os.stat = shared.wrap_stat(os.stat)
    os.link, os.rename = shared.wrap_commit(os.link), shared.wrap_commit(os.rename)
    os.replace = shared.wrap_commit(os.replace)
    sys.addaudithook(shared.handle_event)
    run_command()


if __name__ == "__main__":
    main()

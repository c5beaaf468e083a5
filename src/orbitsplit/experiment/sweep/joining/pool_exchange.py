"""Passes each command's `PoolState` to the others, in a file that only its user can read."""

import contextlib
import os
import time
from collections.abc import Callable
from pathlib import Path

import msgspec

from orbitsplit.experiment.execution.executor import Task
from orbitsplit.experiment.sweep.joining.commands import get_command_directory
from orbitsplit.experiment.sweep.joining.membership import Membership
from orbitsplit.experiment.sweep.pooling.executor import PoolingExecutor, PoolState

POOL_STATE_FILE = "pools"  # in a command's directory


class PoolExchange:
    """An error of the output directory only delays a pool. The command's loop reports the cause."""

    def __init__(self, membership: Membership, executor: PoolingExecutor) -> None:
        self._membership = membership
        self._executor = executor
        self._published: tuple[Path, PoolState] | None = None
        self._due_s = 0.0

    def exchange_states(self, create_task: Callable[[str], Task]) -> None:
        """`create_task` is that of `PoolingExecutor.update_peers`."""
        if time.monotonic() < self._due_s:
            return
        self._due_s = time.monotonic() + self._membership.monitor.get_interval_s()
        peers = {}
        for command_id in self._membership.activities:
            with contextlib.suppress(OSError, msgspec.DecodeError):  # It may be another user's.
                peers[command_id] = self._read_state(command_id)
        self._executor.update_peers(peers, create_task)
        current = self._membership.heartbeat.directory, self._executor.describe_pools()
        if self._membership.activities and current != self._published:
            with contextlib.suppress(OSError):
                _write_state(*current)
                self._published = current

    def _read_state(self, command_id: str) -> PoolState:
        """Another user who can write the output directory must not get to compute a round."""
        directory = get_command_directory(self._membership.journal.sweep_directory, command_id)
        with (directory / POOL_STATE_FILE).open("rb") as stream:
            if os.fstat(stream.fileno()).st_uid != os.geteuid():
                raise PermissionError(f"{stream.name} belongs to another user")
            return msgspec.msgpack.decode(stream.read(), type=PoolState)


def _write_state(directory: Path, state: PoolState) -> None:
    draft = directory / f"{POOL_STATE_FILE}.draft"
    draft.unlink(missing_ok=True)
    with open(os.open(draft, os.O_WRONLY | os.O_CREAT | os.O_EXCL, 0o600), "wb") as stream:
        stream.write(msgspec.msgpack.encode(state))
    draft.replace(directory / POOL_STATE_FILE)

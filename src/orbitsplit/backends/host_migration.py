"""Frees a standing host's process for a scenario's crash (journal/shared-jobs.md).

The victim stays in the process that has run it. The other jobs move to a successor, which is a fork
and so keeps their state and their sockets. The former process then drops them, and is killed.
"""

import mmap
import os
import signal
import socket
import struct
from collections.abc import Callable
from pathlib import Path
from typing import NoReturn

from orbitsplit.backends.forking import close_descriptors
from orbitsplit.backends.processes import die_with_parent
from orbitsplit.backends.termination import defer_termination
from orbitsplit.backends.transport import Connection, Poller, RequestStream
from orbitsplit.errors import HostsLostError
from orbitsplit.records.member_values import list_members
from orbitsplit.records.sync_queue import get_sync_queue

_PIDS_NAME = "pids"


def create_pid_table(hosts_directory: Path, host_count: int) -> memoryview:
    (hosts_directory / _PIDS_NAME).write_bytes(bytes(host_count * struct.calcsize("i")))
    return open_pid_table(hosts_directory)


def open_pid_table(hosts_directory: Path) -> memoryview:
    """Return the shared table of each host's current pid, which is 0 until that host listens."""
    with (hosts_directory / _PIDS_NAME).open("r+b") as file:
        return memoryview(mmap.mmap(file.fileno(), 0)).cast("i")


class HostMigration:
    """Create it in host `index`. Its parent must be a subreaper, which adopts each successor."""

    def __init__(self, pid_table: memoryview, index: int, poller: Poller) -> None:
        self._pid_table = pid_table
        self._index = index
        self._poller = poller
        self._parent_pid = os.getppid()
        pid_table[index] = os.getpid()

    def kill_process(
        self, run_directory: Path, drop_others: Callable[[], None], handle_exit: Callable[[], None]
    ) -> None:
        """Have this process killed. Only its successor returns, and later calls `handle_exit`.

        Before the SIGKILL, this process calls `drop_others`, and closes every descriptor but those
        of its files in `run_directory`. Raise HostsLostError here if no successor can be forked.
        """
        victim_pid, former_queue = os.getpid(), get_sync_queue()
        former_queue.wait_for_all()  # A fork cannot collect its parent's completions.
        victim_end, successor_end = socket.socketpair()
        try:
            is_successor = _fork_sibling()
        except OSError as error:
            victim_end.close()
            successor_end.close()
            raise HostsLostError(f"host {self._index} cannot fork a successor: {error}") from error
        if not is_successor:
            successor_end.close()
            _await_kill(victim_end, run_directory, drop_others)

        def send_kill(header: memoryview, payload: memoryview) -> None:
            os.kill(victim_pid, signal.SIGKILL)

        try:
            victim_end.close()
            if not successor_end.recv(1):  # sent once this process has been adopted
                os._exit(1)
            die_with_parent(self._parent_pid)
            defer_termination()
            get_sync_queue().adopt_event_descriptor(former_queue)
            self._pid_table[self._index] = os.getpid()
            Connection(successor_end, self._poller, send_kill, handle_exit)
        except BaseException:
            os._exit(1)


def _fork_sibling() -> bool:
    """Return whether this is the new process. Its forker exits, so it outlives the caller."""
    if forker_pid := os.fork():
        if wait_status := os.waitpid(forker_pid, 0)[1]:
            raise ChildProcessError(f"its forker ended with wait status {wait_status}")
        return False
    try:
        if os.fork() == 0:
            return True
    except BaseException:
        os._exit(1)
    os._exit(0)


def _await_kill(
    successor: socket.socket, run_directory: Path, drop_others: Callable[[], None]
) -> NoReturn:
    try:
        successor.send(b"\0")
        drop_others()
        targets = tuple(f"{member.resolve()}/" for member in list_members(run_directory))
        close_descriptors(successor.fileno(), targets)
        RequestStream(successor).send(None)
        successor.recv(1)  # It returns only if the successor dies.
    finally:
        os._exit(1)

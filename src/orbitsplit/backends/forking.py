"""Forks children that share their parent's imports and world."""

import contextlib
import gc
import os
import resource
import signal
import socket
import struct
import traceback
from collections.abc import Callable, Sequence
from functools import partial

from orbitsplit.backends.processes import become_subreaper, die_with_parent
from orbitsplit.errors import JobError
from orbitsplit.system_limits import count_cores

MAX_FORKER_COUNT = 16
CHILDREN_PER_FORKER = 8
ChildMain = Callable[[int, socket.socket], None]


def count_forkers(child_count: int, core_count: int) -> int:
    return min(core_count, MAX_FORKER_COUNT, -(-child_count // CHILDREN_PER_FORKER))


def fork_child(main: Callable[[socket.socket], None]) -> tuple[int, socket.socket]:
    """Run `main(stream)` in a process that dies with this one. Return its pid and the other end."""
    parent_pid = os.getpid()

    def run_child(stream: socket.socket) -> None:
        die_with_parent(parent_pid)
        _close_descriptors(stream.fileno())
        main(stream)

    return _fork_process(run_child)


def fork_children(indices: Sequence[int], main: ChildMain) -> list[tuple[int, socket.socket]]:
    """Run `main(index, stream)` in a new process for each index. Return each pid and other end.

    A fork copies the page tables, which takes milliseconds. So short-lived forkers do it in
    parallel, and this process adopts their children.
    """
    _check_descriptor_limit(len(indices))
    become_subreaper()
    parent_pid = os.getpid()
    forker_count = count_forkers(len(indices), max(int(count_cores()), 1))

    def run_forker(first: int, channel: socket.socket) -> None:
        with contextlib.suppress(BlockingIOError):  # The process limit, which is reported below.
            for index in indices[first::forker_count]:
                pid, stream = _fork_process(partial(run_child, index, channel))
                with stream:
                    socket.send_fds(channel, [struct.pack("<qq", index, pid)], [stream.fileno()])

    def run_child(index: int, channel: socket.socket, stream: socket.socket) -> None:
        channel.close()
        if stream.recv(1):  # sent once the forker has exited
            die_with_parent(parent_pid)
            main(index, stream)

    forkers = []
    with contextlib.suppress(BlockingIOError):
        for first in range(forker_count):
            forkers.append(fork_child(partial(run_forker, first)))
    children = {}
    for forker_pid, channel in forkers:
        with channel:
            while (received := socket.recv_fds(channel, 16, 1))[0]:
                index, pid = struct.unpack("<qq", received[0])
                children[index] = (pid, socket.socket(fileno=received[1][0]))
        os.waitpid(forker_pid, 0)
    for _, stream in children.values():
        with contextlib.suppress(ConnectionError):
            stream.send(b"\0")
    if len(children) < len(indices):
        for pid, stream in children.values():
            stream.close()
            kill_child(pid)
        raise JobError(
            f"only {len(children)} of {len(indices)} processes could be started; raise ulimit -u "
            "or the cgroup's pids.max, or lower --processes"
        )
    return [children[index] for index in indices]


class ChildTable:
    """The live children of this process, by index."""

    def __init__(self) -> None:
        self.pids: dict[int, int] = {}

    def start_children(self, indices: Sequence[int], main: ChildMain) -> list[socket.socket]:
        children = fork_children(indices, main)
        self.pids.update(zip(indices, (pid for pid, _ in children), strict=True))
        return [stream for _, stream in children]

    def kill_children(self, indices: Sequence[int]) -> None:
        pids = [self.pids.pop(index) for index in indices if index in self.pids]
        for pid in pids:
            os.kill(pid, signal.SIGKILL)
        for pid in pids:
            os.waitpid(pid, 0)


def kill_child(pid: int) -> None:
    os.kill(pid, signal.SIGKILL)
    os.waitpid(pid, 0)


def _check_descriptor_limit(child_count: int) -> None:
    """At the limit, `recv_fds` drops a descriptor without an error, so check beforehand."""
    limit = resource.getrlimit(resource.RLIMIT_NOFILE)[0]
    required_count = len(os.listdir("/proc/self/fd")) + child_count + MAX_FORKER_COUNT
    if 0 <= limit < required_count:
        raise JobError(
            f"{child_count} processes need {required_count} file descriptors, but ulimit -n is "
            f"{limit}; raise it, or lower --processes"
        )


def _fork_process(main: Callable[[socket.socket], None]) -> tuple[int, socket.socket]:
    parent_end, child_end = socket.socketpair()
    with child_end:
        if pid := os.fork():
            return pid, parent_end
        try:
            parent_end.close()
            main(child_end)
        except BaseException:
            traceback.print_exc()
            os._exit(1)
        os._exit(0)


def _close_descriptors(kept_descriptor: int) -> None:
    """Close the inherited sockets and pollers, whose owners a child never finalises.

    Regular files stay open: a cache may drop a memory map, which then closes its own descriptor.
    """
    gc.freeze()
    for descriptor in map(int, os.listdir("/proc/self/fd")):
        with contextlib.suppress(OSError):  # the listing's own descriptor is closed by now
            is_file = os.readlink(f"/proc/self/fd/{descriptor}").startswith("/")
            if descriptor > 2 and descriptor != kept_descriptor and not is_file:
                os.close(descriptor)

"""Forks children that share their parent's imports and world."""

import contextlib
import errno
import gc
import os
import pickle
import resource
import select
import signal
import socket
import struct
import time
import traceback
from collections.abc import Callable, Sequence
from functools import partial
from typing import BinaryIO, TypeVar

from orbitsplit.backends.processes import become_subreaper, die_with_parent
from orbitsplit.backends.termination import defer_termination
from orbitsplit.errors import JobError
from orbitsplit.system_limits import count_cores

MAX_FORKER_COUNT = 16
CHILDREN_PER_FORKER = 8
MAX_FORK_ATTEMPT_COUNT = 5
SEND_INTERVAL_S = 0.001  # between attempts, at the limit of descriptors in transit
_KEPT_TARGETS = ("/", "anon_inode:inotify")  # Every process reads its workspace's events.
_Item = TypeVar("_Item")
_Result = TypeVar("_Result")
ChildMain = Callable[[int, socket.socket], None]


def count_forkers(child_count: int, core_count: int) -> int:
    return min(core_count, MAX_FORKER_COUNT, -(-child_count // CHILDREN_PER_FORKER))


def fork_child(main: Callable[[socket.socket], None]) -> tuple[int, socket.socket]:
    """Run `main(stream)` in a process that dies with this one. Return its pid and the other end."""
    parent_pid = os.getpid()

    def run_child(stream: socket.socket) -> None:
        die_with_parent(parent_pid)
        close_descriptors(stream.fileno())
        main(stream)

    return _fork_process(run_child)


def fork_children(indices: Sequence[int], main: ChildMain) -> list[tuple[int, socket.socket]]:
    """Run `main(index, stream)` in a new process for each index. Return each pid and other end.

    A fork copies the page tables, which takes milliseconds. So short-lived forkers do it in
    parallel, and this process adopts their children. Those of a killed forker are forked again.
    """
    _check_descriptor_limit(len(indices))
    become_subreaper()
    children: dict[int, tuple[int, socket.socket]] = {}
    for _ in range(MAX_FORK_ATTEMPT_COUNT):
        added, is_forker_lost = _run_forkers([i for i in indices if i not in children], main)
        children |= added
        if len(children) == len(indices):
            return [children[index] for index in indices]
        if not is_forker_lost:
            cause = "raise ulimit -u or the cgroup's pids.max"
            break
    else:
        cause = (
            f"the process that forks them was killed or failed {MAX_FORK_ATTEMPT_COUNT} times; "
            "check the free memory"
        )
    for pid, stream in children.values():
        stream.close()
        kill_child(pid)
    raise JobError(
        f"only {len(children)} of {len(indices)} processes could be started; {cause}, "
        "or lower --processes"
    )


def _run_forkers(
    indices: Sequence[int], main: ChildMain
) -> tuple[dict[int, tuple[int, socket.socket]], bool]:
    """Return the children that have started, by index, and whether a forker ended abnormally."""
    parent_pid = os.getpid()
    forker_count = count_forkers(len(indices), count_cores())

    def run_forker(first: int, channel: socket.socket) -> None:
        with contextlib.suppress(BlockingIOError):  # The process limit, which the caller reports.
            for index in indices[first::forker_count]:
                pid, stream = _fork_process(partial(run_child, index, channel))
                with stream:
                    send_descriptors(channel, struct.pack("<qq", index, pid), [stream.fileno()])

    def run_child(index: int, channel: socket.socket, stream: socket.socket) -> None:
        channel.close()
        if stream.recv(1):  # sent once the forker has exited
            die_with_parent(parent_pid)
            main(index, stream)

    forkers = []
    with contextlib.suppress(BlockingIOError):
        for first in range(forker_count):
            forkers.append(fork_child(partial(run_forker, first)))
    children = _receive_children([channel for _, channel in forkers])
    wait_statuses = [os.waitpid(forker_pid, 0)[1] for forker_pid, _ in forkers]
    for _, stream in children.values():
        with contextlib.suppress(ConnectionError):
            stream.send(b"\0")
    return children, any(wait_statuses)


def map_in_children(
    function: Callable[[_Item], _Result], items: Sequence[_Item], process_count: int
) -> list[_Result]:
    """Return `function` of each item, from this process and `process_count` - 1 children.

    Only the results are pickled. This process repeats the items of a child that did not start,
    died or raised an exception, and so raises any error itself.
    """

    def map_batch(index: int) -> list[_Result]:
        return list(map(function, items[index::process_count]))

    def send_batch(index: int, stream: socket.socket) -> None:
        with contextlib.suppress(BaseException):
            stream.sendall(pickle.dumps(map_batch(index), pickle.HIGHEST_PROTOCOL))

    with contextlib.ExitStack() as stack:
        readers: dict[int, BinaryIO] = {}
        with contextlib.suppress(BlockingIOError):  # the process limit
            for index in range(1, process_count):
                pid, stream = fork_child(partial(send_batch, index))
                stack.callback(kill_child, pid)
                readers[index] = stack.enter_context(stack.enter_context(stream).makefile("rb"))
        batches = []
        for index in range(process_count):
            batch = None
            if reader := readers.get(index):
                with contextlib.suppress(EOFError, pickle.UnpicklingError):
                    batch = pickle.load(reader)
            batches.append(map_batch(index) if batch is None else batch)
    return [batches[index % process_count][index // process_count] for index in range(len(items))]


def send_descriptors(stream: socket.socket, message: bytes, descriptors: Sequence[int]) -> None:
    """Wait while the user's descriptors in transit, over all processes, exceed `ulimit -n`."""
    while True:
        try:
            socket.send_fds(stream, [message], descriptors)
            return
        except OSError as error:
            if error.errno != errno.ETOOMANYREFS:
                raise
        time.sleep(SEND_INTERVAL_S)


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


def _receive_children(channels: list[socket.socket]) -> dict[int, tuple[int, socket.socket]]:
    """Read all `channels` to their end at once: one's unread descriptors can block the others."""
    children, poller = {}, select.poll()
    open_channels = {channel.fileno(): channel for channel in channels}
    for descriptor in open_channels:
        poller.register(descriptor, select.POLLIN)
    while open_channels:
        for descriptor, _ in poller.poll():
            message, descriptors, _, _ = socket.recv_fds(open_channels[descriptor], 16, 1)
            if message:
                index, pid = struct.unpack("<qq", message)
                children[index] = (pid, socket.socket(fileno=descriptors[0]))
            else:
                poller.unregister(descriptor)
                open_channels.pop(descriptor).close()
    return children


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
            defer_termination()
            parent_end.close()
            main(child_end)
        except BaseException:
            traceback.print_exc()
            os._exit(1)
        os._exit(0)


def close_descriptors(kept_descriptor: int, kept_targets: tuple[str, ...] = _KEPT_TARGETS) -> None:
    """Close the inherited sockets and pollers, whose owners a child never finalises.

    Regular files stay open: a cache may drop a memory map, which then closes its own descriptor.
    A pipe's number stays in use, because `subprocess` finalises the user's former pipes later.
    """
    gc.freeze()
    for descriptor in map(int, os.listdir("/proc/self/fd")):
        with contextlib.suppress(OSError):  # the listing's own descriptor is closed by now
            target = os.readlink(f"/proc/self/fd/{descriptor}")
            if descriptor <= 2 or descriptor == kept_descriptor or target.startswith(kept_targets):
                continue
            if target.startswith("pipe:"):
                with open(os.devnull, "r+b") as substitute:
                    os.dup2(substitute.fileno(), descriptor, inheritable=False)
            else:
                os.close(descriptor)

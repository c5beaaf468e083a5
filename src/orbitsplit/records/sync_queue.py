"""Syncs that run in the kernel while their process continues (journal/syncs.md).

Linux's asynchronous I/O runs `fsync` and `fdatasync` in a kernel worker. It needs no thread, so the
process can still fork, and takes no task of `pids.max`. Concurrent syncs share the device's flushes.
"""

import ctypes
import errno
import functools
import os
import stat
import struct
import threading
from collections.abc import Iterable
from pathlib import Path

MAX_RUNNING_COUNT = 32  # in a process; all processes together have `fs.aio-max-nr`, 65,536
# The numbers of io_setup, io_submit and io_getevents, which libc does not wrap.
_SYSTEM_CALLS = {"x86_64": (206, 209, 208), "aarch64": (0, 2, 4)}
_IOCB = struct.Struct("<Q8xH2xI32xII")  # aio_data, aio_lio_opcode, aio_fildes, aio_flags, aio_resfd
_IO_EVENT = struct.Struct("<Q8xq8x")  # data, res
_IOCB_CMD_FSYNC, _IOCB_CMD_FDSYNC, _IOCB_FLAG_RESFD = 2, 3, 1

_call_system = ctypes.CDLL(None, use_errno=True).syscall
_call_system.argtypes = (ctypes.c_long,) * 6
_call_system.restype = ctypes.c_long


def sync_descriptor(descriptor: int) -> None:
    """Call `fsync`. A file system that has none for directories is accepted."""
    try:
        os.fsync(descriptor)
    except OSError as error:
        if error.errno != errno.EINVAL or not stat.S_ISDIR(os.fstat(descriptor).st_mode):
            raise


class Sync:
    is_directory = False
    error_number: int | None = None  # None while it runs, and 0 after a success


class SyncQueue:
    """One process's running syncs. Each completion makes `event_descriptor` readable."""

    def __init__(self) -> None:
        self.event_descriptor = os.eventfd(0, os.EFD_NONBLOCK | os.EFD_CLOEXEC)
        self.lock = threading.Lock()  # A process with threads holds it around its calls.
        self._running: dict[int, Sync] = {}
        self._request = ctypes.create_string_buffer(_IOCB.size)
        self._request_list = ctypes.c_void_p(ctypes.addressof(self._request))
        self._events = ctypes.create_string_buffer(MAX_RUNNING_COUNT * _IO_EVENT.size)
        context = ctypes.c_long()  # It stays 0 if the kernel refuses.
        if numbers := _SYSTEM_CALLS.get(os.uname().machine):
            setup_number, self._submit_number, self._collect_number = numbers
            _call_system(setup_number, MAX_RUNNING_COUNT, ctypes.addressof(context), 0, 0, 0)
        self._context = context.value

    def start_sync(self, descriptor: int, is_data_only: bool = False) -> Sync:
        """Start `fsync`, or `fdatasync` with `is_data_only`. The caller may close `descriptor`.

        If the kernel refuses the request, this makes the blocking call instead.
        """
        if len(self._running) == MAX_RUNNING_COUNT:
            self._collect_completions(min_count=1)
        sync, command = Sync(), _IOCB_CMD_FDSYNC if is_data_only else _IOCB_CMD_FSYNC
        fields = (id(sync), command, descriptor, _IOCB_FLAG_RESFD, self.event_descriptor)
        _IOCB.pack_into(self._request, 0, *fields)
        address = ctypes.addressof(self._request_list)
        if self._context and _call_system(self._submit_number, self._context, 1, address, 0, 0) > 0:
            self._running[id(sync)] = sync
        else:
            (os.fdatasync if is_data_only else sync_descriptor)(descriptor)
            sync.error_number = 0
        return sync

    def start_path_sync(self, path: Path) -> Sync:
        """Start the `fsync` of a file or a directory."""
        descriptor = os.open(path, os.O_RDONLY)
        try:
            sync = self.start_sync(descriptor)
            sync.is_directory = stat.S_ISDIR(os.fstat(descriptor).st_mode)
            return sync
        finally:
            os.close(descriptor)

    def has_completed(self, syncs: Iterable[Sync]) -> bool:
        """Return whether `wait_for_syncs` would return or raise at once."""
        if self._running:
            self._collect_completions(min_count=0)
        return all(sync.error_number is not None for sync in syncs)

    def wait_for_syncs(self, syncs: Iterable[Sync]) -> None:
        """Raise OSError if one of `syncs` fails."""
        for sync in syncs:
            while sync.error_number is None:
                self._collect_completions(min_count=1)
            if sync.error_number and not (sync.is_directory and sync.error_number == errno.EINVAL):
                raise OSError(sync.error_number, os.strerror(sync.error_number))

    def wait_for_all(self) -> None:
        """Return once no sync is running. Each one's owner still gets its error."""
        while self._running:
            self._collect_completions(min_count=1)

    def adopt_event_descriptor(self, inherited: "SyncQueue") -> None:
        """Signal the descriptor of the queue from before a fork, which a poller already watches."""
        os.close(self.event_descriptor)
        self.event_descriptor = inherited.event_descriptor

    def _collect_completions(self, min_count: int) -> None:
        address = ctypes.addressof(self._events)
        count = _call_system(
            self._collect_number, self._context, min_count, MAX_RUNNING_COUNT, address, 0
        )
        if count < 0 and (error_number := ctypes.get_errno()) != errno.EINTR:
            raise OSError(error_number, f"io_getevents: {os.strerror(error_number)}")
        for index in range(count):
            key, result = _IO_EVENT.unpack_from(self._events, index * _IO_EVENT.size)
            self._running.pop(key).error_number = -result


@functools.cache
def get_sync_queue() -> SyncQueue:
    """Return this process's queue. A forked child does not inherit the kernel's context."""
    return SyncQueue()


os.register_at_fork(after_in_child=get_sync_queue.cache_clear)

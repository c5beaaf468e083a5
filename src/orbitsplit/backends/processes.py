"""Linux process control: lifetime and reaping."""

import ctypes
import fcntl
import itertools
import os
import platform
import signal
from pathlib import Path

_PR_SET_PDEATHSIG = 1
_PR_SET_CHILD_SUBREAPER = 36
_libc = ctypes.CDLL(None, use_errno=True)
_own_pid = 0
_parent_pid = 0


def die_with_parent(parent_pid: int | None = None, signal_number: int = signal.SIGKILL) -> None:
    """Have the kernel send this process a signal when the thread that created it exits.

    The parent can exit between the fork and this call, in which case no signal would come. The
    parent pid is therefore compared afterwards with `parent_pid`, which the parent should read
    before it forks. Without `parent_pid`, the pid recorded by `os.fork` is used.
    """
    expected_pid = parent_pid or _parent_pid or os.getppid()
    _set_process_option(_PR_SET_PDEATHSIG, signal_number)
    if os.getppid() != expected_pid:
        os.kill(os.getpid(), signal.SIGKILL)


def continue_at_pipe_close(read_descriptor: int, pid: int) -> None:
    """Have the kernel send SIGCONT to `pid`, which holds the pipe's read end, when its writer exits.

    Unlike `die_with_parent`, it also covers a child that is stopped before it runs its own code.
    """
    fcntl.fcntl(read_descriptor, fcntl.F_SETOWN, pid)
    fcntl.fcntl(read_descriptor, fcntl.F_SETSIG, signal.SIGCONT)
    fcntl.fcntl(read_descriptor, fcntl.F_SETFL, os.O_ASYNC)


def become_subreaper() -> None:
    """Make this process, instead of init, the parent of its orphaned descendants."""
    _set_process_option(_PR_SET_CHILD_SUBREAPER, 1)


def get_cpu_clock(pid: int) -> int:
    """Return the id of the clock of the CPU time of `pid`, for `time.clock_gettime`."""
    if error_number := _libc.clock_getcpuclockid(pid, ctypes.byref(clock := ctypes.c_int())):
        raise OSError(error_number, f"clock_getcpuclockid({pid}): {os.strerror(error_number)}")
    return clock.value


def _set_process_option(option: int, value: int) -> None:
    if _libc.prctl(option, ctypes.c_ulong(value), 0, 0, 0) != 0:
        raise _create_libc_error(f"prctl({option}, {value})")


def _create_libc_error(call: str) -> OSError:
    error_number = ctypes.get_errno()
    return OSError(error_number, f"{call}: {os.strerror(error_number)}")


def _record_own_pid() -> None:
    global _own_pid
    _own_pid = os.getpid()


def _record_parent_pid() -> None:
    global _parent_pid
    _parent_pid = _own_pid


os.register_at_fork(before=_record_own_pid, after_in_child=_record_parent_pid)


def read_cpu_name() -> str:
    with Path("/proc/cpuinfo").open() as stream:
        lines = [line.partition(":") for line in itertools.takewhile(str.strip, stream)]
    fields = {key.strip(): value.strip() for key, _, value in lines}
    parts = [fields.get("model name", platform.machine())]
    return ", ".join(
        parts
        + [f"{key} {fields[key]}" for key in ("cpu family", "model", "CPU part") if key in fields]
    )

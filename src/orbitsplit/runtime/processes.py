"""Ties the lifetime of a process to that of its parent."""

import ctypes
import os
import signal

_PR_SET_PDEATHSIG = 1
_prctl = ctypes.CDLL(None, use_errno=True).prctl


def die_with_parent(parent_pid: int | None = None) -> None:
    """Have the kernel send this process SIGKILL when the thread that created it exits.

    The parent can exit between the fork and this call, in which case no signal would come. The
    parent pid is therefore compared afterwards with `parent_pid`, which the parent should read
    before it forks. Without `parent_pid`, the pid recorded at the latest `os.fork` is used.
    """
    expected_pid = parent_pid or _forking_pid or os.getppid()
    if _prctl(_PR_SET_PDEATHSIG, ctypes.c_ulong(signal.SIGKILL), 0, 0, 0) != 0:
        error_number = ctypes.get_errno()
        raise OSError(error_number, f"prctl(PR_SET_PDEATHSIG): {os.strerror(error_number)}")
    if os.getppid() != expected_pid:
        os.kill(os.getpid(), signal.SIGKILL)


_forking_pid = 0


def _record_forking_pid() -> None:
    global _forking_pid
    _forking_pid = os.getpid()


os.register_at_fork(before=_record_forking_pid)

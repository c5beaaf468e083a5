"""Runs workers below the hosts, for which the clock waits in every slot.

Under `SCHED_IDLE`, a host that wakes gets a core at once, which makes a sweep faster
(journal/round-futures.md). But other programs could then starve a worker, and an unprivileged
process cannot leave that policy. So a starved worker exits, and the pool replaces them all.
"""

import contextlib
import itertools
import os
import signal
from pathlib import Path

MIN_IDLE_WORKER_COUNT = 8  # On fewer cores, a few other processes already starve the workers.
CHECK_INTERVAL_S = 2.0
MIN_RUNNING_FRACTION = 0.05  # of the time in which a worker is runnable
ROTATION_INTERVAL_S = 0.02  # of CPU time
_STATISTICS_PATH = Path("/proc/self/schedstat")


def list_idle_cores(worker_count: int) -> list[int]:
    """Return a core for each worker, or none if the workers cannot use `SCHED_IDLE`.

    The kernel does not spread such processes over the free cores, so each needs one of its own.
    """
    cores = sorted(os.sched_getaffinity(0))
    is_possible = len(cores) == worker_count >= MIN_IDLE_WORKER_COUNT and _STATISTICS_PATH.exists()
    return cores if is_possible else []


def lower_priority(idle_core: int | None) -> None:
    """Set the policy of this process and its later children, unless the user has chosen one."""
    policy = os.SCHED_BATCH if idle_core is None else os.SCHED_IDLE
    with contextlib.suppress(OSError):  # A container may forbid it.
        if os.sched_getscheduler(0) == os.SCHED_OTHER:
            os.sched_setscheduler(0, policy, os.sched_param(0))
            if idle_core is not None:
                _exit_when_starved()
                os.register_at_fork(after_in_child=_exit_when_starved)
                os.sched_setaffinity(0, [idle_core])


def start_core_rotation() -> None:
    """Move this process to the next core at every `ROTATION_INTERVAL_S` of its computation.

    The kernel leaves it on one core for seconds. That core's worker would hold up a job's clock,
    and then exit as starved.
    """
    indices = itertools.count(os.getpid())

    def move_to_next_core(*_: object) -> None:
        with contextlib.suppress(OSError):  # A container may forbid it.
            cores = sorted(os.sched_getaffinity(0))
            os.sched_setaffinity(0, [cores[next(indices) % len(cores)]])
            os.sched_setaffinity(0, cores)

    signal.signal(signal.SIGVTALRM, move_to_next_core)
    signal.setitimer(signal.ITIMER_VIRTUAL, ROTATION_INTERVAL_S, ROTATION_INTERVAL_S)


def _exit_when_starved() -> None:
    previous = _read_times_s()

    def check_share(*_: object) -> None:
        nonlocal previous
        current = _read_times_s()
        running_s, waiting_s = current[0] - previous[0], current[1] - previous[1]
        if waiting_s > CHECK_INTERVAL_S / 2 and running_s < MIN_RUNNING_FRACTION * waiting_s:
            os._exit(1)
        previous = current

    signal.signal(signal.SIGALRM, check_share)
    signal.setitimer(signal.ITIMER_REAL, CHECK_INTERVAL_S, CHECK_INTERVAL_S)


def _read_times_s() -> tuple[float, float]:
    """Return the time that this process has run, and the time that it has waited for a core."""
    running_ns, waiting_ns, _ = _STATISTICS_PATH.read_text().split()
    return int(running_ns) / 1e9, int(waiting_ns) / 1e9

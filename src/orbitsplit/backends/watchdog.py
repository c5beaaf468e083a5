"""The one rule for hung processes: kill them. Everything else reacts only to a process's death."""

import contextlib
import os
import signal
import time
from collections import defaultdict
from collections.abc import Container
from pathlib import Path

SCANS_PER_TIMEOUT = 4
# A longer gap between two polls means that the watchdog's own process was suspended.
MAX_POLL_INTERVAL_S = 2.0
# A job that is not stopped may be building a large world or training a large model, so it is killed
# only when it has made no progress for this many timeouts, and at least this long.
SILENCE_TIMEOUT_FACTOR = 10
MIN_SILENCE_TIMEOUT_S = 600.0


def compute_silence_timeout_s(hang_timeout_s: float) -> float:
    return max(SILENCE_TIMEOUT_FACTOR * hang_timeout_s, MIN_SILENCE_TIMEOUT_S)


class Watchdog:
    """Watches `root_pid` and all of its descendants."""

    def __init__(self, root_pid: int) -> None:
        self._root_pid = root_pid
        self._polled_s = time.monotonic()
        self._clock_s = self._scanned_s = 0.0  # without the watchdog's own pauses
        self._unstarved_clock_s = 0.0  # also without the time in which a process waited for a core
        self._run_delays_s: dict[int, float] = {}
        self._stopped_since_s: dict[int, float] = {}
        self._progress: dict[int, tuple[object, float, float]] = {}  # with both clocks' times

    def kill_hung_processes(
        self,
        timeout_s: float,
        progress: dict[int, object] | None = None,
        preemptible_pids: Container[int] = (),
    ) -> dict[int, str]:
        """Kill what has been stopped for `timeout_s`, or whose `progress` stands still for long.

        `progress` has any comparable value by pid. That of `preemptible_pids` may stand still only
        for `timeout_s`, beyond any wait for a core. Return the reason for each kill, by pid.
        """
        now_s = time.monotonic()
        self._clock_s += min(now_s - self._polled_s, MAX_POLL_INTERVAL_S)
        self._polled_s, clock_s = now_s, self._clock_s
        if clock_s - self._scanned_s < timeout_s / SCANS_PER_TIMEOUT:
            return {}
        family, stopped = self._list_processes()
        delay_s = self._measure_run_delay_s(family)
        # The kernel counts a wait at its end, so `delay_s` can include time before the last scan.
        self._unstarved_clock_s += clock_s - self._scanned_s - delay_s
        self._scanned_s = clock_s
        self._stopped_since_s = {pid: self._stopped_since_s.get(pid, clock_s) for pid in stopped}
        reasons = {
            pid: f"process {pid} was stopped for more than runtime.hang_timeout_s = {timeout_s:g}"
            for pid, since_s in self._stopped_since_s.items()
            if clock_s - since_s >= timeout_s
        }
        silence_timeout_s = compute_silence_timeout_s(timeout_s)
        previous, self._progress = self._progress, {}
        for pid, value in (progress or {}).items():
            entry = (value, clock_s, self._unstarved_clock_s)
            if pid in previous and previous[pid][0] == value:
                entry = previous[pid]
            self._progress[pid] = _, since_s, unstarved_since_s = entry
            if pid in preemptible_pids and self._unstarved_clock_s - unstarved_since_s >= timeout_s:
                reasons[pid] = (
                    f"it made no progress for runtime.hang_timeout_s = {timeout_s:g}; it runs again "
                    f"after the other jobs, with a timeout of {silence_timeout_s:g} s"
                )
            elif clock_s - since_s > silence_timeout_s:
                reasons[pid] = f"process {pid} made no progress for {silence_timeout_s:g} s"
        for pid in reasons:
            with contextlib.suppress(ProcessLookupError):
                os.kill(pid, signal.SIGKILL)
        return reasons

    def _measure_run_delay_s(self, pids: list[int]) -> float:
        """Return the longest time that one of `pids` has waited for a core since the last call."""
        previous_s, self._run_delays_s = self._run_delays_s, {}
        for pid in pids:
            with contextlib.suppress(OSError):  # It has exited, or the kernel has no statistics.
                delay_ns = int(Path(f"/proc/{pid}/schedstat").read_bytes().split()[1])
                self._run_delays_s[pid] = delay_ns / 1e9
        increases_s = (
            total_s - previous_s.get(pid, 0) for pid, total_s in self._run_delays_s.items()
        )
        return max(increases_s, default=0)

    def _list_processes(self) -> tuple[list[int], list[int]]:
        """Return the watched processes, and those of them that are stopped."""
        children: defaultdict[int, list[int]] = defaultdict(list)
        stopped = set()
        for pid in map(int, filter(str.isdigit, os.listdir("/proc"))):
            with contextlib.suppress(OSError):  # It has exited.
                stat = Path(f"/proc/{pid}/stat").read_bytes()
                state, parent_pid, _ = stat.rpartition(b") ")[2].split(maxsplit=2)
                children[int(parent_pid)].append(pid)
                if state == b"T":
                    stopped.add(pid)
        family = [self._root_pid]
        for pid in family:
            family += children.pop(pid, ())
        return family, [pid for pid in family if pid in stopped]

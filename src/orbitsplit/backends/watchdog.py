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
        self._stopped_since_s: dict[int, float] = {}
        self._progress: dict[int, tuple[object, float]] = {}

    def kill_hung_processes(
        self,
        timeout_s: float,
        progress: dict[int, object] | None = None,
        preemptible_pids: Container[int] = (),
    ) -> dict[int, str]:
        """Kill what has been stopped for `timeout_s`, or whose `progress` stands still for long.

        `progress` has any comparable value by pid. That of `preemptible_pids` may stand still only
        for `timeout_s`. Return the reason for each kill, by pid.
        """
        now_s = time.monotonic()
        self._clock_s += min(now_s - self._polled_s, MAX_POLL_INTERVAL_S)
        self._polled_s, clock_s = now_s, self._clock_s
        if clock_s - self._scanned_s < timeout_s / SCANS_PER_TIMEOUT:
            return {}
        self._scanned_s = clock_s
        self._stopped_since_s = {
            pid: self._stopped_since_s.get(pid, clock_s) for pid in self._list_stopped()
        }
        reasons = {
            pid: f"process {pid} was stopped for more than runtime.hang_timeout_s = {timeout_s:g}"
            for pid, since_s in self._stopped_since_s.items()
            if clock_s - since_s >= timeout_s
        }
        silence_timeout_s = compute_silence_timeout_s(timeout_s)
        previous, self._progress = self._progress, {}
        for pid, value in (progress or {}).items():
            last_value, since_s = previous.get(pid, (value, clock_s))
            self._progress[pid] = (value, since_s if value == last_value else clock_s)
            silence_s = clock_s - self._progress[pid][1]
            if pid in preemptible_pids and silence_s >= timeout_s:
                reasons[pid] = (
                    f"it made no progress for runtime.hang_timeout_s = {timeout_s:g}; it runs again "
                    f"after the other jobs, with a timeout of {silence_timeout_s:g} s"
                )
            elif silence_s > silence_timeout_s:
                reasons[pid] = f"process {pid} made no progress for {silence_timeout_s:g} s"
        for pid in reasons:
            with contextlib.suppress(ProcessLookupError):
                os.kill(pid, signal.SIGKILL)
        return reasons

    def _list_stopped(self) -> list[int]:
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
        return [pid for pid in family if pid in stopped]

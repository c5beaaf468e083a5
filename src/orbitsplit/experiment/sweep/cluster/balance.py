"""Gives a sweep's last jobs to the workers that would end them first, so that all end together."""

import statistics
import threading
from collections import deque
from collections.abc import Mapping, Sequence

from orbitsplit.experiment.execution.capacity import Resources, estimate_shared_resources
from orbitsplit.experiment.execution.executor import Task

RECENT_JOB_COUNT = 32
MAX_PLANNED_JOB_COUNT = 32  # for each worker
MIN_REMAINING_FRACTION = 0.1  # of a job that has already outlasted the mean
# The last jobs get this share of each machine's cores. With fewer jobs at once, their results reach
# the launcher at intervals instead of all at the end, and they are assigned later and so better.
# journal/sweep-schedule.md has the measurements.
LAST_JOBS_CORE_FRACTION = 0.625


def adjust_machines(
    machines: dict[str, Resources], task: Task, pending_count: int
) -> dict[str, Resources]:
    """Return `machines` with the cores that jobs like `task` may occupy, of which `pending_count` wait.

    While many wait, each worker queues one more, which then starts without a round trip to the launcher.
    """
    if not task.hosts_key:  # So few jobs with hosts of their own fit that each of them is needed.
        return machines
    demands = {
        worker: estimate_shared_resources(task, machine).core_count
        for worker, machine in machines.items()
    }
    job_count = sum(machine.core_count / demands[worker] for worker, machine in machines.items())
    if pending_count > job_count:
        return {
            worker: machine._replace(core_count=machine.core_count + demands[worker])
            for worker, machine in machines.items()
        }
    if not 0 < pending_count <= job_count / 2:
        return machines
    return {
        worker: machine._replace(core_count=LAST_JOBS_CORE_FRACTION * machine.core_count)
        for worker, machine in machines.items()
    }


class WorkerSpeeds:
    """Measures work in simulated seconds, which every job reports. Any thread may use it."""

    def __init__(self) -> None:
        self._lock = threading.Lock()
        self._start_times_s: dict[str, float] = {}
        self._simulated_times_s: dict[str, float] = {}
        self._job_lengths_s: deque[float] = deque(maxlen=RECENT_JOB_COUNT)

    def record_start(self, worker: str, now_s: float) -> None:
        self._start_times_s.setdefault(worker, now_s)

    def record_progress(self, worker: str, previous_s: float, time_s: float, is_last: bool) -> None:
        """A job on `worker` has advanced from the simulated time `previous_s` to `time_s`."""
        with self._lock:
            total_s = self._simulated_times_s.get(worker, 0.0)
            self._simulated_times_s[worker] = total_s + max(time_s - previous_s, 0.0)
            if is_last and time_s:
                self._job_lengths_s.append(time_s)

    def has_ended_job(self) -> bool:
        return bool(self._job_lengths_s)

    def select_workers(
        self, job_times_s: Mapping[str, Sequence[float]], pending_count: int, now_s: float
    ) -> set[str]:
        """Return the workers that can take one more job without delaying the end of the sweep.

        `job_times_s` has the simulated times of each worker's running jobs.
        """
        with self._lock:
            if not self._job_lengths_s:
                return set(job_times_s)
            length_s = statistics.fmean(self._job_lengths_s)
            job_rates = {
                worker: total_s / length_s / (now_s - self._start_times_s[worker])
                for worker, total_s in self._simulated_times_s.items()
                if total_s and worker in job_times_s
            }
        remaining_counts = {
            worker: sum(
                max(1 - time_s / length_s, MIN_REMAINING_FRACTION) for time_s in job_times_s[worker]
            )
            for worker in job_rates
        }
        # When each worker would end if it took 1, 2, ... more jobs. The earliest ones are used.
        end_times_s = sorted(
            (remaining_counts[worker] + added_count) / rate
            for worker, rate in job_rates.items()
            for added_count in range(1, min(pending_count, MAX_PLANNED_JOB_COUNT) + 1)
        )
        if not 0 < pending_count <= len(end_times_s):
            return set(job_times_s)
        return {
            worker
            for worker, times_s in job_times_s.items()
            if not times_s  # The estimates can be wrong, so no job waits while a worker is idle.
            or worker not in job_rates
            or (remaining_counts[worker] + 1) / job_rates[worker] <= end_times_s[pending_count - 1]
        }

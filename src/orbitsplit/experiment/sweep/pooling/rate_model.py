"""Estimates each machine's speed and each job's cost from the jobs' progress.

A job advances by (its cores) x (its machine's speed) / (its cost) simulated seconds a second.
journal/move-planner.md has the measurements behind the constants.
"""

import math
from collections import defaultdict
from collections.abc import Hashable, Mapping, Sequence
from dataclasses import dataclass

from orbitsplit.experiment.execution.capacity import Resources, estimate_shared_resources
from orbitsplit.experiment.execution.executor import Task
from orbitsplit.experiment.sweep.pooling.job_progress import JobProgress

# On a machine of unlimited size, a job uses this multiple of the cores that it reserves.
USED_CORE_FACTOR = 4.0
# The prior standard deviations of the logarithms of a machine's speed, and of a cost's factors
MACHINE_DEVIATION, SIZE_DEVIATION, SETTINGS_DEVIATION, JOB_DEVIATION = 0.3, 1e3, 0.15, 0.05
RATE_DEVIATION = 0.015  # of a rate that was measured for as long as the sweep will still run
PHASE_DEVIATION = 0.4  # in versions. Within one, the simulated time advances unevenly.
MEMORY_FRACTION = 0.25  # of the remaining time: the time constant with which samples decay
MIN_MEMORY_S = 30.0
MIN_SAMPLE_TIME_S = 0.1
MIN_SIMULATED_S = 1e-6  # in a sample. That of a job that waits decays until it underflows.

_Factor = tuple[float, Hashable]  # its prior standard deviation, and its key


@dataclass(slots=True)
class _Sample:
    """Decaying sums for one job on one machine."""

    wall_time_s: float = 0.0
    core_time_s: float = 0.0
    simulated_s: float = 0.0


def count_job_cores(task: Task, machine: Resources) -> float:
    """Return the cores that `task` would use if no other limit applied."""
    if task.process_limit == 1 and not task.has_standing_pool:
        return 1.0
    return USED_CORE_FACTOR * estimate_shared_resources(task, machine).core_count


def compute_core_share(requested_count: float, core_count: float) -> float:
    """Return the fraction of their `requested_count` cores that jobs get from `core_count` cores.

    A job alternates between parallel and serial phases, so a machine saturates only gradually.
    """
    load = requested_count / core_count
    return math.tanh(load) / load if load else 1.0


class RateModel:
    def __init__(self) -> None:
        self._samples: defaultdict[str, dict[JobProgress, _Sample]] = defaultdict(dict)
        self._logarithms: dict[_Factor, float] = {}
        self._horizon_s = MIN_MEMORY_S

    def get_speed(self, machine: str) -> float:
        return math.exp(self._logarithms.get((MACHINE_DEVIATION, machine), 0.0))

    def get_cost(self, job: JobProgress) -> float:
        """Return the core seconds at speed 1 for a simulated second, or infinity if unknown."""
        size, *others = _list_factors(job)
        terms = (self._logarithms.get(factor, 0.0) for factor in others)
        return math.exp(-self._logarithms.get(size, -math.inf) - sum(terms))

    def record_progress(
        self, running: Mapping[str, Sequence[JobProgress]], machines: Mapping[str, Resources]
    ) -> None:
        """Only a machine's own work ages its samples, so an idle machine keeps its speed."""
        memory_s = max(MEMORY_FRACTION * self._horizon_s, MIN_MEMORY_S)
        for name, jobs in running.items():
            intervals = {job: job.measure_interval() for job in jobs}
            core_counts = {
                job: count_job_cores(job.task, machines[name])
                for job in jobs
                if job.is_advancing and job.remaining_simulated_s
            }
            if not core_counts:
                continue
            share = compute_core_share(sum(core_counts.values()), machines[name].core_count)
            elapsed_s = sum(wall_s for wall_s, _ in intervals.values()) / len(core_counts)
            samples, decay = self._samples[name], math.exp(-elapsed_s / memory_s)
            for job, sample in list(samples.items()):
                sample.wall_time_s *= decay
                sample.core_time_s *= decay
                sample.simulated_s *= decay
                if sample.wall_time_s < MIN_SAMPLE_TIME_S:
                    del samples[job]
            for job, (wall_s, simulated_s) in intervals.items():
                if wall_s:
                    sample = samples.setdefault(job, _Sample())
                    sample.wall_time_s += wall_s
                    sample.core_time_s += wall_s * share * core_counts[job]
                    sample.simulated_s += simulated_s

    def update_estimates(
        self, running: Mapping[str, Sequence[JobProgress]], machines: Mapping[str, Resources]
    ) -> None:
        """Fit the speeds and costs, and set the `remaining_time_s` of each job in `running`."""
        self._fit_logarithms()
        totals_s = [0.0]
        for name, jobs in running.items():
            for job in jobs:
                count = count_job_cores(job.task, machines[name])
                rate = self.get_speed(name) * count
                rate *= compute_core_share(count, machines[name].core_count)
                remaining_s = job.remaining_simulated_s
                job.remaining_time_s = remaining_s and remaining_s * self.get_cost(job) / rate
            totals_s.append(sum(job.remaining_time_s for job in jobs))
        self._horizon_s = max(MIN_MEMORY_S, *filter(math.isfinite, totals_s))

    def _fit_logarithms(self) -> None:
        """Ridge regression, in which a measurement that is short for the horizon counts little."""
        import numpy as np  # The launcher starts without it.

        rows = [
            ([(MACHINE_DEVIATION, name), *_list_factors(job)], job, sample)
            for name, samples in self._samples.items()
            for job, sample in samples.items()
            if sample.simulated_s >= MIN_SIMULATED_S
        ]
        keys = dict.fromkeys(factor for factors, *_ in rows for factor in factors)
        indices = {factor: index for index, factor in enumerate(keys)}
        matrix, vector = np.diag([factor[0] ** -2 for factor in keys]), np.zeros(len(keys))
        for factors, job, sample in rows:
            columns = [indices[factor] for factor in factors]
            phase_error = PHASE_DEVIATION * job.version_duration_s / sample.simulated_s
            variance = RATE_DEVIATION**2 * self._horizon_s / sample.wall_time_s
            weight = 1 / (variance + phase_error**2)
            matrix[np.ix_(columns, columns)] += weight
            vector[columns] += weight * math.log(sample.simulated_s / sample.core_time_s)
        self._logarithms = dict(zip(keys, np.linalg.solve(matrix, vector).tolist(), strict=True))


def _list_factors(job: JobProgress) -> list[_Factor]:
    size = job.task.size
    return [(SIZE_DEVIATION, size), (SETTINGS_DEVIATION, job.settings), (JOB_DEVIATION, job)]

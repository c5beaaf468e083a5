"""Whether a sweep's seeds can tell two settings apart."""

import math
import statistics
from collections.abc import Callable, Mapping, Sequence
from dataclasses import dataclass

from orbitsplit.experiment.report.sweep_jobs import JobGroup, JobResult

# Student's two-sided 95% quantiles for 1, 2... degrees of freedom.
T_QUANTILES = (12.706, 4.303, 3.182, 2.776, 2.571, 2.447, 2.365, 2.306, 2.262, 2.228)
ROUND_TOLERANCE = 0.05


@dataclass(frozen=True)
class Difference:
    """A mean difference, and half the width of its 95% confidence interval: None with one seed."""

    mean: float
    margin: float | None
    resolution: float = 0.0  # below which the measure shows no difference

    def is_resolved(self) -> bool:
        size = abs(self.mean)
        return self.margin is not None and size > self.margin and size >= self.resolution


def estimate_difference(
    values: Mapping[object, float], baseline: Mapping[object, float], resolution: float = 0.0
) -> Difference | None:
    """Compare by seed if both have the same seeds, which share a world. Otherwise use Welch's test."""
    if not (values and baseline):
        return None
    samples = [list(values.values()), list(baseline.values())]
    mean = statistics.fmean(samples[0]) - statistics.fmean(samples[1])
    if min(map(len, samples)) < 2:
        return Difference(mean, None, resolution)
    if values.keys() == baseline.keys():
        samples = [[values[seed] - baseline[seed] for seed in values]]
    variances = [compute_deviation(sample) ** 2 / len(sample) for sample in samples]
    if not (variance := sum(variances)):
        return Difference(mean, 0.0, resolution)
    degrees = 1 / sum(
        (part / variance) ** 2 / (len(sample) - 1)
        for part, sample in zip(variances, samples, strict=True)
    )
    return Difference(mean, _get_quantile(int(degrees + 1e-9)) * math.sqrt(variance), resolution)


def compute_deviation(values: Sequence[float]) -> float:
    mean = statistics.fmean(values)
    return math.sqrt(math.fsum((value - mean) ** 2 for value in values) / (len(values) - 1))


def compare_target_times(group: JobGroup, baseline: JobGroup) -> Difference | None:
    """Return None unless every complete job of both reached the target."""
    jobs = [job for job in (*group.jobs, *baseline.jobs) if job.is_complete]
    if any(job.target_time_s is None for job in jobs):
        return None
    values = (collect_values(item, lambda job: job.target_time_s) for item in (group, baseline))
    resolution_s = max(map(_estimate_round_s, (group, baseline))) * (1 - ROUND_TOLERANCE)
    return estimate_difference(next(values), next(values), resolution_s)


def compare_recalls(group: JobGroup, baseline: JobGroup) -> Difference | None:
    values = (
        collect_values(item, lambda job: job.get_final_metric("macro_recall"))
        for item in (group, baseline)
    )
    return estimate_difference(next(values), next(values))


def collect_values(
    group: JobGroup, get_value: Callable[[JobResult], float | None]
) -> dict[object, float]:
    """Return the value of each complete job that has one, by its seeds."""
    values = {job.seeds: get_value(job) for job in group.jobs if job.is_complete}
    return {seeds: value for seeds, value in values.items() if value is not None}


def is_time_a_round_count(job: JobResult) -> bool:
    """Return whether the job's time to target is its version count times the timer's duration."""
    round_s, version = job.summary.get("round_duration_s"), job.summary.get("target_version")
    if not (round_s and version and job.target_time_s):
        return False
    return bool(abs(job.target_time_s / version - round_s) <= ROUND_TOLERANCE * round_s)


def _estimate_round_s(group: JobGroup) -> float:
    """Return the mean time between versions. A target is met only at a version."""
    rounds_s = collect_values(
        group, lambda job: (job.target_time_s or 0) / (job.summary.get("target_version") or 1)
    )
    return statistics.fmean(rounds_s.values()) if rounds_s else 0.0


def _get_quantile(degrees: int) -> float:
    if degrees <= len(T_QUANTILES):
        return T_QUANTILES[max(degrees, 1) - 1]
    return 1.96 + 2.4 / degrees + 3 / degrees**2  # within 0.003

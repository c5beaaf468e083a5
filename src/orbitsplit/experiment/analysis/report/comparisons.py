"""Whether a sweep's seeds can tell two settings apart."""

import math
import statistics
from collections.abc import Callable, Mapping, Sequence
from dataclasses import dataclass

from orbitsplit.experiment.analysis.report.sweep_jobs import JobGroup, JobResult
from orbitsplit.experiment.sweep.central_reference import is_central

# Student's two-sided 95% quantiles for 1, 2... degrees of freedom.
T_QUANTILES = (12.706, 4.303, 3.182, 2.776, 2.571, 2.447, 2.365, 2.306, 2.262, 2.228)
ROUND_TOLERANCE = 0.05
_FLOOR_KEYS = ("min_class_recall", "class_recall_versions", "exempt_classes")
_LIMIT_KEYS = (
    "max_versions",
    "max_time_s",
    "plateau_versions",
    "plateau_metric",
    "plateau_min_improvement",
)
_NO_VALUE = "not every job has a value"


@dataclass(frozen=True)
class Difference:
    """A mean difference, and half the width of its 95% confidence interval: None with one seed."""

    mean: float
    margin: float | None
    resolution: float = 0.0  # below which the measure shows no difference
    seed_count: int = 1  # of the smaller sample

    def is_resolved(self) -> bool:
        size = abs(self.mean)
        return self.margin is not None and size > self.margin and size >= self.resolution


Comparison = Callable[[JobGroup, JobGroup], Difference | str]  # or the reason for none


def estimate_difference(
    values: Mapping[object, float], baseline: Mapping[object, float], resolution: float = 0.0
) -> Difference | None:
    """Compare by seed if both have the same seeds, which share a world. Otherwise use Welch's test."""
    if not (values and baseline):
        return None
    samples = [list(values.values()), list(baseline.values())]
    mean = statistics.fmean(samples[0]) - statistics.fmean(samples[1])
    if (seed_count := min(map(len, samples))) < 2:
        return Difference(mean, None, resolution)
    if values.keys() == baseline.keys():
        samples = [[values[seed] - baseline[seed] for seed in values]]
    variances = [compute_deviation(sample) ** 2 / len(sample) for sample in samples]
    if not (variance := sum(variances)):
        return Difference(mean, 0.0, resolution, seed_count)
    degrees = 1 / sum(
        (part / variance) ** 2 / (len(sample) - 1)
        for part, sample in zip(variances, samples, strict=True)
    )
    margin = _get_quantile(int(degrees + 1e-9)) * math.sqrt(variance)
    return Difference(mean, margin, resolution, seed_count)


def compute_deviation(values: Sequence[float]) -> float:
    mean = statistics.fmean(values)
    return math.sqrt(math.fsum((value - mean) ** 2 for value in values) / (len(values) - 1))


def compare_target_times(group: JobGroup, baseline: JobGroup) -> Difference | str:
    """Return the difference, or the reason why there is none."""
    jobs = _list_complete_jobs(group, baseline)
    if any(job.target_time_s is None for job in jobs):
        return _NO_VALUE
    if not has_one_target(group, baseline):
        return "not compared: another target"
    if len({is_central(job.inputs) for job in jobs}) > 1:
        return "not compared: central times are nominal"
    values = (collect_values(item, lambda job: job.target_time_s) for item in (group, baseline))
    resolution_s = max(map(_estimate_round_s, (group, baseline))) * (1 - ROUND_TOLERANCE)
    return estimate_difference(next(values), next(values), resolution_s) or _NO_VALUE


def compare_recalls(
    group: JobGroup, baseline: JobGroup, column: str = "macro_recall"
) -> Difference | str:
    """Return the difference if all jobs stopped at one time or by one rule, or else the reason."""
    rules = {
        (_describe_target(job), *map(job.stop_settings.get, _LIMIT_KEYS))
        for job in _list_complete_jobs(group, baseline)
    }
    if len(rules) > 1 and not has_one_stop_time(group, baseline):
        return "not compared: another limit or target"
    values = (
        collect_values(item, lambda job: job.get_final_metric(column)) for item in (group, baseline)
    )
    return estimate_difference(next(values), next(values)) or _NO_VALUE


def select_recall_column(*groups: JobGroup) -> str:
    """Return the column that ranks them. `macro_recall` has the untrained values of local tensors."""
    jobs = _list_complete_jobs(*groups)
    is_local = any(job.run and job.run.info.get("model", {}).get("local_names") for job in jobs)
    return "local_macro_recall" if is_local else "macro_recall"


def has_one_target(*groups: JobGroup) -> bool:
    return len(set(map(_describe_target, _list_complete_jobs(*groups)))) <= 1


def has_one_stop_time(*groups: JobGroup) -> bool:
    return len({job.stop_time_s for job in _list_complete_jobs(*groups)}) <= 1


def has_identical_jobs(group: JobGroup) -> bool:
    jobs = _list_complete_jobs(group)
    return len(set(map(_identify_model, jobs))) < len(jobs)


def collect_values(
    group: JobGroup, get_value: Callable[[JobResult], float | None]
) -> dict[object, float]:
    """Return the value of each complete job that has one, by its seeds.

    A job that repeats another's final model and value is no replicate, and is omitted.
    """
    seeds: dict[tuple[object, float], object] = {}
    for job in _list_complete_jobs(group):
        if (value := get_value(job)) is not None:
            seeds.setdefault((_identify_model(job), value), job.seeds)
    return {job_seeds: value for (_, value), job_seeds in seeds.items()}


def is_time_a_round_count(job: JobResult) -> bool:
    """Return whether the job's time to target is its version count times the timer's duration."""
    round_s, version = job.summary.get("round_duration_s"), job.summary.get("target_version")
    if not (round_s and version and job.target_time_s):
        return False
    return bool(abs(job.target_time_s / version - round_s) <= ROUND_TOLERANCE * round_s)


def _list_complete_jobs(*groups: JobGroup) -> list[JobResult]:
    return [job for group in groups for job in group.jobs if job.is_complete]


def _identify_model(job: JobResult) -> object:
    return job.summary.get("final_digest") or job.seeds


def _describe_target(job: JobResult) -> str:
    has_floor = job.stop_settings.get("min_class_recall")
    target = job.target if job.has_target else None
    return repr([target, *(job.stop_settings.get(key) for key in _FLOOR_KEYS if has_floor)])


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

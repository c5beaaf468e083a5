"""The order in which a sweep's jobs start, chosen so that the last ones end together."""

import math
import statistics
from collections import defaultdict
from collections.abc import Mapping

from orbitsplit.scenario import SEED_KEYS


class JobOrder:
    """Expects a job to cost as much as those that differ from it only in their seeds."""

    def __init__(self, settings: Mapping[str, Mapping[str, object]]) -> None:
        """`settings` has the swept keys of each job, by its name."""
        self._groups: dict[str, str] = {}
        self._replicate_indices: dict[str, int] = {}
        job_counts: defaultdict[str, int] = defaultdict(int)
        for name, values in settings.items():
            group = repr([item for item in values.items() if item[0] not in SEED_KEYS])
            self._groups[name], self._replicate_indices[name] = group, job_counts[group]
            job_counts[group] += 1
        self._cpu_times_s: defaultdict[str, list[float]] = defaultdict(list)
        self._mean_cpu_times_s: dict[str, float] = {}

    def record_cpu_time(self, name: str, cpu_time_s: float) -> None:
        group = self._groups[name]
        self._cpu_times_s[group].append(cpu_time_s)
        self._mean_cpu_times_s[group] = statistics.fmean(self._cpu_times_s[group])

    def get_rank(self, name: str) -> tuple[float, int]:
        """Settings without an ended job come first, in turn. The others follow, costliest first."""
        cpu_time_s = self._mean_cpu_times_s.get(self._groups[name], math.inf)
        return -cpu_time_s, self._replicate_indices[name]

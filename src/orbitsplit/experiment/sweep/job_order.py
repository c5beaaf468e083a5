"""The order in which a sweep's jobs start, chosen so that the last ones end together."""

import math
from collections import Counter
from collections.abc import Mapping

from orbitsplit.scenario import SEED_KEYS


class JobOrder:
    """Expects a job to cost as much as those that differ from it only in their seeds."""

    def __init__(self, settings: Mapping[str, Mapping[str, object]]) -> None:
        """`settings` has the swept keys of each job, by its name."""
        self._groups: dict[str, str] = {}
        self._replicate_indices: dict[str, int] = {}
        self._job_counts: Counter[str] = Counter()
        self._cpu_times_s: dict[str, tuple[float, int]] = {}  # the sum and the count, by group
        for name, values in settings.items():
            self.add_job(name, values)

    def add_job(self, name: str, settings: Mapping[str, object]) -> None:
        group = repr([item for item in settings.items() if item[0] not in SEED_KEYS])
        self._groups[name], self._replicate_indices[name] = group, self._job_counts[group]
        self._job_counts[group] += 1

    def record_cpu_time(self, name: str, cpu_time_s: float) -> None:
        total_s, count = self._cpu_times_s.get(group := self._groups[name], (0.0, 0))
        self._cpu_times_s[group] = total_s + cpu_time_s, count + 1

    def get_rank(self, name: str) -> tuple[float, int]:
        """Settings without an ended job come first, in turn. The others follow, costliest first."""
        total_s, count = self._cpu_times_s.get(self._groups[name], (math.inf, 1))
        return -total_s / count, self._replicate_indices[name]

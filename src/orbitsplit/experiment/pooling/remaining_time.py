"""Extrapolates a running job's progress to its limits."""

import math
from pathlib import Path

import msgspec

from orbitsplit.records.layout import SCENARIO_FILE
from orbitsplit.records.run import Run
from orbitsplit.scenario import Scenario
from orbitsplit.scenario.sections.control import Stop

MIN_MEASUREMENT_TIME_S = 4.0
# A target or a plateau can end a job at any version. It is given this fraction of its time so far.
TARGET_TIME_FRACTION = 0.5


class RemainingTime:
    """Its times are those of the job alone on its machine: n jobs each get 1/n of a second."""

    def __init__(self, job_directory: Path) -> None:
        self._directory = job_directory
        self._stop: Stop | None = None
        self.time_s = math.inf
        self._extrapolated_s = math.inf  # A new attempt keeps it until it has been measured.
        self.used_time_s = 0.0  # by the current attempt
        self._first = self._last = (math.inf, math.inf)  # a wall time, and the fraction then done
        self.speed = 0.0  # simulated seconds for each of `used_time_s`; 0 until it is measured
        self._first_used_s = self._first_simulated_s = 0.0
        self._is_restoring = False  # A later attempt has not yet advanced beyond its checkpoint.

    def reset_measurement(self) -> None:
        """The job has left its machine, but status.json is still that of the former attempt."""
        self.speed, self._last, self._is_restoring = 0.0, (math.inf, math.inf), True

    def update_estimate(self, job_count: int) -> None:
        """`job_count` jobs have shared the machine since the last call."""
        try:
            stop = self._stop = self._stop or _read_stop(self._directory)
        except OSError:  # The job reports the loss of its directory.
            return
        status = Run(self._directory).status or {}
        wall_time_s, simulated_s = status.get("wall_time_s", 0.0), status.get("time_s", 0.0)
        fraction = max(
            status.get("version", 0) / (stop.max_versions or math.inf),
            simulated_s / (stop.max_time_s or math.inf),
        )
        is_new = wall_time_s < self._last[0] or fraction < self._last[1]
        self._is_restoring |= is_new and self._last[0] < math.inf
        if is_new or not self._last[1] or self._is_restoring:
            # The restore recomputes the past contacts, which is no measure of the worker's speed.
            self._is_restoring &= is_new or not 0 < self._last[1] < fraction
            self._first = wall_time_s, fraction  # An attempt has begun.
            self.used_time_s = self._first_used_s = wall_time_s / job_count
            self.speed, self._first_simulated_s = 0.0, simulated_s
        else:
            self.used_time_s += (wall_time_s - self._last[0]) / job_count
        self._last = wall_time_s, fraction
        if fraction >= 1:
            self._extrapolated_s = 0.0
        elif fraction > self._first[1] and wall_time_s - self._first[0] >= MIN_MEASUREMENT_TIME_S:
            measured_s = self.used_time_s - self._first_used_s
            self._extrapolated_s = (1 - fraction) * measured_s / (fraction - self._first[1])
            self.speed = (simulated_s - self._first_simulated_s) / measured_s
        self.time_s = self._extrapolated_s
        if stop.has_target() or stop.plateau_versions:
            self.time_s = min(self.time_s, TARGET_TIME_FRACTION * self.used_time_s)


def _read_stop(job_directory: Path) -> Stop:
    return msgspec.toml.decode((job_directory / SCENARIO_FILE).read_bytes(), type=Scenario).stop

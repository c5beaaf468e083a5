"""Follows a running job's status.json, and extrapolates its simulated time to its limits."""

import contextlib
import math
from pathlib import Path
from typing import Any

import msgspec

from orbitsplit.experiment.execution.executor import Task
from orbitsplit.records.layout import SCENARIO_FILE
from orbitsplit.records.run import Run
from orbitsplit.scenario import SEED_KEYS, Scenario
from orbitsplit.scenario.sections.control import Stop

# A target or a plateau can end a job at any version. It is given this fraction of its time so far.
TARGET_TIME_FRACTION = 0.5


class JobProgress:
    def __init__(self, task: Task) -> None:
        self.task = task
        self.settings = b""  # equal for jobs that differ only in their seeds and limits
        self.simulated_s = self.version_duration_s = 0.0  # The latter is simulated too.
        self.remaining_simulated_s = math.inf
        self.remaining_time_s = math.inf  # of wall time, alone on its machine; `RateModel` sets it
        self.is_advancing = False  # Its attempt has committed a version, so its start-up is over.
        self._is_attempt_ended = False
        self._stop: Stop | None = None
        self._status: dict[str, Any] = {}

    def set_scenario(self, scenario: Scenario) -> None:
        self._stop, ignored = scenario.stop, dict.fromkeys((*SEED_KEYS, "stop"))
        self.settings = msgspec.json.encode(msgspec.to_builtins(scenario) | ignored)

    def end_attempt(self) -> None:
        """Ignore status.json until the next attempt writes it."""
        self.is_advancing, self._is_attempt_ended = False, True

    def read_status(self) -> dict[str, Any]:
        """Return {} if the job's directory is lost, which the job reports."""
        with contextlib.suppress(OSError):
            directory = Path(self.task.directory)
            if self._stop is None:
                content = (directory / SCENARIO_FILE).read_bytes()
                self.set_scenario(msgspec.toml.decode(content, type=Scenario))
            return Run(directory).status or {}
        return {}

    def measure_interval(self) -> tuple[float, float]:
        """Return the wall and simulated seconds since the last call, or zeros outside training."""
        previous, status = self._status, self.read_status()
        if not (self._stop and status.get("time_s") and status.get("version")):
            return 0.0, 0.0
        is_training = status.get("state") in ("starting", "running")
        if not (is_training or previous):  # An extended job still has its former last status.
            return 0.0, 0.0
        self._status, self.simulated_s = status, status["time_s"]
        self.version_duration_s = self.simulated_s / status["version"]
        self.remaining_simulated_s = _extrapolate_status(status, self._stop) if is_training else 0.0
        if (
            not previous
            or status.get("coordinator_pid") != previous.get("coordinator_pid")
            or any(status[key] < previous[key] for key in ("wall_time_s", "time_s"))
        ):
            self.is_advancing = self._is_attempt_ended = False
        elif not self.is_advancing:
            has_committed = status["version"] > previous["version"]
            self.is_advancing = has_committed and not self._is_attempt_ended
        elif self.remaining_simulated_s:
            return (
                status["wall_time_s"] - previous["wall_time_s"],
                status["time_s"] - previous["time_s"],
            )
        return 0.0, 0.0


def _extrapolate_status(status: dict[str, Any], stop: Stop) -> float:
    """Return the simulated seconds for which the job will still train."""
    time_s: float = status["time_s"]
    end_s = min(stop.max_time_s or math.inf, time_s * stop.max_versions / status["version"])
    if stop.has_target() or stop.plateau_versions:
        end_s = min(end_s, (1 + TARGET_TIME_FRACTION) * time_s)
    return max(end_s - time_s, 0.0)

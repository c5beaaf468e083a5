"""Blocks a job before it publishes a version, so that it cannot end before a signal arrives."""

import os
import sys
import time
from collections.abc import Callable, Sequence
from pathlib import Path
from typing import Any

POLL_INTERVAL_S = 0.02

# Every process with the gate's environment executes this. It imports no module of the simulator.
GATE_MODULE = """
import sys
import time
from importlib.machinery import PathFinder
from pathlib import Path


def read_limit(seed):
    for name in (f"limit-{seed}", "limit"):
        try:
            return int(Path(__file__).with_name(name).read_text())
        except FileNotFoundError:
            pass
    return sys.maxsize


def install_gate(coordinator_type):
    publish_version = coordinator_type.publish_version

    def publish_when_allowed(coordinator, published):
        while published.version.info.number > read_limit(coordinator._world.scenario.seed):
            Path(__file__).with_name("blocked").touch()
            coordinator.show_progress()  # It keeps status.json current.
            time.sleep(0.01)
        return publish_version(coordinator, published)

    coordinator_type.publish_version = publish_when_allowed


class CoordinatorFinder:
    def find_spec(self, name, path, target=None):
        if name != "orbitsplit.experiment.job.coordinator":
            return None
        spec = PathFinder.find_spec(name, path)
        exec_module = spec.loader.exec_module

        def execute_and_patch(module):
            exec_module(module)
            install_gate(module.JobCoordinator)

        spec.loader.exec_module = execute_and_patch
        return spec


sys.meta_path.insert(0, CoordinatorFinder())
"""


class VersionGate:
    """Applies to the jobs of every launcher or Dask worker that has its `environment`.

    A new gate allows version 0 only. Deleting `limit_path` allows all versions.
    """

    def __init__(self, directory: Path) -> None:
        directory.mkdir(exist_ok=True)
        self.limit_path = directory.absolute() / "limit"
        # It exists once a job has reached a limit.
        self.blocked_path = directory.absolute() / "blocked"
        search_paths = filter(None, [str(directory.absolute()), os.environ.get("PYTHONPATH")])
        self.environment = {"PYTHONPATH": os.pathsep.join(search_paths)}
        (directory / "sitecustomize.py").write_text(GATE_MODULE)
        self.allow_versions(0)

    def allow_versions(self, last_version: int = sys.maxsize, seed: int | None = None) -> None:
        """A limit for the jobs with one `seed` takes precedence over the limit for all jobs."""
        new_path = self.limit_path.with_name("new-limit")
        new_path.write_text(str(last_version))
        new_path.replace(self.limit_path if seed is None else new_path.with_name(f"limit-{seed}"))

    def wait_for_version(self, command: Any, run_directory: Path, version: int) -> None:
        """The job may publish one more version, so a signal usually finds it at work."""
        self.allow_versions(version + 1)
        command.wait_for_version(run_directory, version)

    def advance_until(
        self, condition: Callable[[], object], limits: Sequence[int], timeout_s: float
    ) -> None:
        """Wait for `condition`, and allow each of `limits` for an equal share of `timeout_s`.

        A blocked job saves no checkpoint, but one is due when it continues.
        """
        for limit in limits:
            self.allow_versions(limit)
            deadline_s = time.monotonic() + timeout_s / len(limits)
            while time.monotonic() < deadline_s:
                if condition():
                    return
                time.sleep(POLL_INTERVAL_S)
        raise TimeoutError(f"the condition was false for {timeout_s} s")

"""Kills a job at an exact simulated time, and compares what two run directories hold."""

import signal
import subprocess
import sys
from collections import defaultdict
from pathlib import Path

from orbitsplit import load_run, load_scenario
from orbitsplit.experiment.job.inputs import describe_inputs
from orbitsplit.experiment.job.output_directory import initialize_run_directory

SCENARIO_PATH = Path(__file__).parents[1] / "scenarios" / "checkpoints.toml"
WALL_TIME_KEYS = (
    "wall_time_s",
    "cpu_time_s",
    "process_count",
    "cohort_size",
    "checkpoint_count",
    "checkpoint_time_s",
)

KILLED_JOB = """
import ast, os, signal, sys
from pathlib import Path
from orbitsplit import load_scenario
from orbitsplit.experiment.job import coordinator

directory, script = Path(sys.argv[1]), ast.literal_eval(sys.argv[2])
process_limit, kill_s, kill_pattern, crash_s, checkpoint_times_s, unsaved_version = script
publish_version = coordinator.JobCoordinator.publish_version
finish_slot = coordinator.JobCoordinator._finish_slot

def finish_scripted_slot(self, simulation):
    global crash_s
    now_s = simulation.now_us / 1e6
    if now_s >= kill_s or (kill_pattern and any(directory.glob(kill_pattern))):
        os.killpg(0, signal.SIGKILL)
    if crash_s and now_s >= crash_s:
        crash_s = None
        simulation.crash_unplanned([simulation.progress.get_aggregator()])
    is_due = checkpoint_times_s and now_s >= checkpoint_times_s[0]
    self._checkpointer._due_s = 0 if is_due else float("inf")
    self._checkpointer._commit_due_s = float("inf")
    count = self._checkpointer.checkpoint_count
    finish_slot(self, simulation)
    self._checkpointer.finish_commit(timeout_s=600)
    if self._checkpointer.checkpoint_count > count:
        tokens = getattr(simulation.backend, "_tokens", [])
        assert not any(tokens), "a host was saved before it had collected its envelopes"
    del checkpoint_times_s[: self._checkpointer.checkpoint_count - count]

def publish_or_kill(self, published):
    if published.version.info.number == unsaved_version:
        os.killpg(0, signal.SIGKILL)
    return publish_version(self, published)

coordinator.JobCoordinator.publish_version = publish_or_kill
coordinator.JobCoordinator._finish_slot = finish_scripted_slot
coordinator.execute_job(
    load_scenario(directory / "scenario.toml"), directory, choose_process_limit=lambda _: process_limit,
    resume=(directory / "run.json").exists(), cache_directory=None,
)
"""


def run_until_killed(
    directory,
    kill_s,
    checkpoint_times_s=(),
    *,
    process_limit=1,
    crash_s=None,
    kill_pattern=None,
    unsaved_version=None,
    overrides=(),
):
    """Start or resume the job, and kill it at `kill_s` or once a file matches `kill_pattern`.

    At `crash_s`, its aggregator has an unplanned fault. It is also killed before it saves
    `unsaved_version`.
    """
    if not directory.exists():
        directory.mkdir(parents=True)
        scenario = load_scenario(SCENARIO_PATH, overrides)
        initialize_run_directory(directory, scenario, describe_inputs(scenario))
    script = repr(
        (process_limit, kill_s, kill_pattern, crash_s, list(checkpoint_times_s), unsaved_version)
    )
    process = subprocess.run(
        [sys.executable, "-c", KILLED_JOB, directory, script], start_new_session=True, check=False
    )
    assert process.returncode == -signal.SIGKILL


def list_checkpoint_paths(directory):
    return sorted(path.parent for path in directory.glob("checkpoints/*/manifest"))


def read_versions(directory):
    return {path.name: path.read_bytes() for path in directory.glob("versions/[0-9]*")}


def read_record(directory):
    """Return everything that must not depend on interruptions or on the placement."""
    run, rows = load_run(directory), defaultdict(list)
    for row in run.read_history():
        rows[getattr(row, "sensor", None)].append(row)
    return {
        "versions": read_versions(directory),
        "history": rows,
        "links": list(run.read_link_rows()),
        "events": list(run.read_events()),
        "metrics": (directory / "metrics.csv").read_text(),
        "summary": {key: value for key, value in run.summary.items() if key not in WALL_TIME_KEYS},
    }


def assert_same_record(directory, expected_directory):
    actual, expected = read_record(directory), read_record(expected_directory)
    assert [key for key in expected if actual[key] != expected[key]] == []

"""Jobs of a sweep that share one execution, on real processes, against the same jobs alone."""

import contextlib
import os
import shutil
import signal
from pathlib import Path

import pytest
from msgspec.structs import replace
from tests.experiment.interruptions import SCENARIO_PATH, list_checkpoint_paths, read_record

import orbitsplit
from orbitsplit.experiment.execution.executor import JobSize, Task, join_tasks
from orbitsplit.experiment.execution.local_executor import LocalExecutor
from orbitsplit.experiment.job.inputs import describe_inputs
from orbitsplit.experiment.job.output_directory import initialize_run_directory
from orbitsplit.records.disk_reader import DISK_FILE, open_disk_file
from orbitsplit.records.run import Run

HOST_COUNT = 52
FREQUENT_CHECKPOINTS = "runtime.checkpoint_interval_s=0.2"
# The second has another default of `training.fixed_point_bits`.
JOBS = {
    "default": {},
    "slow": {"training.learning_rate": 0.002, "training.momentum": 0.5},
    "decayed": {"training.weight_decay": 0.1, "strategy.learning_rate": 0.1},
}


def run_sweep(directory, jobs, overrides=(), **options):
    """Return each job's directory, by its name in `jobs`."""
    directory.mkdir(exist_ok=True)
    tables = [
        f"[variants.{name}]\n"
        + "".join(f'"{key}" = {value!r}\n' for key, value in settings.items())
        for name, settings in jobs.items()
    ]
    (path := directory / "sweep.toml").write_text(f'base = "{SCENARIO_PATH}"\n' + "".join(tables))
    result = orbitsplit.run_sweep(
        path, directory / "out", overrides=overrides, report=False, **options
    )
    return {job.settings["variant"]: job.directory for job in result.jobs}


def run_alone(directory, settings, overrides=()):
    overrides = [*(f"{key}={value!r}" for key, value in settings.items()), *overrides]
    options = {"overrides": overrides, "process_limit": 1, "verify": False, "report": False}
    return orbitsplit.run_job(SCENARIO_PATH, directory, **options).path


def read_member_record(directory):
    record = read_record(directory)
    for path in directory.glob(f"nodes/*/{DISK_FILE}"):
        with open_disk_file(path) as reader:
            record |= {(path.parent.name, key): value for key, value in reader.read_all().items()}
    return record


def assert_same_as_alone(directory, alone_directory):
    actual, expected = read_member_record(directory), read_member_record(alone_directory)
    assert [key for key in actual | expected if actual.get(key) != expected.get(key)] == []


def list_cohort_sizes(directories):
    return [Run(directory).summary["cohort_size"] for directory in directories]


def count_last_cohorts(directories):
    return len({Run(directory).status["coordinator_pid"] for directory in directories})


@pytest.fixture(scope="module")
def alone(tmp_path_factory):
    root = tmp_path_factory.mktemp("alone")
    return {name: run_alone(root / name, settings) for name, settings in JOBS.items()}


@pytest.mark.parametrize("process_limit", [None, 1])
def test_members_equal_their_jobs_alone_through_crashes(alone, tmp_path, process_limit):
    members = run_sweep(tmp_path, JOBS, ["runtime.cohort_size=3"], process_limit=process_limit)
    assert len({Run(directory).summary["final_digest"] for directory in members.values()}) == 3
    assert list_cohort_sizes(members.values()) == [3, 3, 3]
    assert count_last_cohorts(members.values()) == 1
    assert list_cohort_sizes(alone.values()) == [1, 1, 1]
    assert "cohort_size" in (tmp_path / "out" / "results.csv").read_text().partition("\n")[0]
    for name, directory in members.items():
        assert_same_as_alone(directory, alone[name])
        assert orbitsplit.verify_run(directory).passed


@pytest.mark.parametrize(
    "features",
    [
        ["record.payloads=true", "strategy.aggregation='median'", "strategy.max_update_norm=1e6"],
        ["model.local=['0']", "training.update_bits=8", "training.local_epochs=1"],
    ],
)
def test_members_keep_their_own_payloads_norms_and_local_tensors(tmp_path, features):
    jobs, features = (
        {name: JOBS[name] for name in ("default", "slow")},
        [*features, "stop.max_versions=3"],
    )
    members = run_sweep(tmp_path, jobs, ["runtime.cohort_size=2", FREQUENT_CHECKPOINTS, *features])
    assert count_last_cohorts(members.values()) == 1
    assert_same_as_alone(members["slow"], run_alone(tmp_path / "alone", JOBS["slow"], features))
    assert Run(members["slow"]).summary["status"] == "finished"
    assert orbitsplit.verify_run(members["slow"]).passed


def test_worker_claims_and_runs_a_whole_cohort(alone, tmp_path):
    members = run_sweep(tmp_path, JOBS, ["runtime.cohort_size=3"], join=True)
    assert list_cohort_sizes(members.values()) == [3, 3, 3]
    for name, directory in members.items():
        assert_same_as_alone(directory, alone[name])


def test_diverged_and_stalled_members_leave_the_others_together(alone, tmp_path):
    # The weights of the last never change, so its replicas are sent fewer blobs than the others'.
    outliers = {
        "diverged": {"training.learning_rate": 1e30},
        "stalled": {"training.learning_rate": 1e-30},
    }
    members = run_sweep(tmp_path, JOBS | outliers, ["runtime.cohort_size=5"])
    assert list_cohort_sizes(members.values()) == [5] * 5
    assert count_last_cohorts(members[name] for name in JOBS) == 1
    assert count_last_cohorts(members.values()) == 3
    assert "training diverged" in Run(members["diverged"]).summary["reason"]
    for name, settings in (JOBS | outliers).items():
        assert_same_as_alone(members[name], alone.get(name) or run_alone(tmp_path / name, settings))


def test_member_stops_early_and_is_extended_alone(alone, tmp_path):
    plateau = [
        "stop.plateau_versions=1",
        "stop.plateau_metric='loss'",
        "stop.plateau_min_improvement=0.02",
    ]
    members = run_sweep(tmp_path, JOBS, ["runtime.cohort_size=3", *plateau])
    version_counts = {name: len(Run(directory).metrics) for name, directory in members.items()}
    assert len(set(version_counts.values())) > 1
    assert list_cohort_sizes(members.values()) == [3, 3, 3]
    for name, directory in members.items():
        assert_same_as_alone(directory, run_alone(tmp_path / name, JOBS[name], plateau))
    first = min(version_counts, key=version_counts.get)
    assert list_checkpoint_paths(members[first])
    shutil.copytree(members[first], moved := tmp_path / "moved")
    overrides = [f"{key}={value!r}" for key, value in JOBS[first].items()]
    orbitsplit.run_job(SCENARIO_PATH, moved, overrides=overrides, resume=True, report=False)
    assert_same_as_alone(moved, alone[first])


def test_killed_cohort_continues_from_its_checkpoint(alone, tmp_path):
    killed_pids = []

    def kill_processes(jobs):
        """Kill the coordinator once, and then a host."""
        status = Run(jobs[0].directory).status or {}
        if status.get("state") != "running" or status["coordinator_pid"] in killed_pids:
            return
        if len(killed_pids) < 2 and all(list_checkpoint_paths(job.directory) for job in jobs):
            pid = status["processes"][3]["pid"] if killed_pids else status["coordinator_pid"]
            killed_pids.append(status["coordinator_pid"])
            with contextlib.suppress(ProcessLookupError):
                os.kill(pid, signal.SIGKILL)

    overrides = ["runtime.cohort_size=3", FREQUENT_CHECKPOINTS]
    members = run_sweep(tmp_path, JOBS, overrides, progress_callback=kill_processes)
    assert killed_pids
    for name, directory in members.items():
        assert_same_as_alone(directory, alone[name])
        assert orbitsplit.verify_run(directory).passed


def create_task(directory, settings):
    overrides = [f"{key}={value!r}" for key, value in settings.items()]
    scenario = orbitsplit.load_scenario(SCENARIO_PATH, [*overrides, FREQUENT_CHECKPOINTS])
    directory.mkdir()
    initialize_run_directory(directory, scenario, describe_inputs(scenario))
    return Task(
        kind="job",
        directory=str(directory),
        cache_directory=str(directory.parent / "cache"),
        hang_timeout_s=60,
        is_in_sweep=True,
        size=JobSize(40, 6, 4000, HOST_COUNT),
        hosts_key="shared",
    )


def wait_for_results(executor, tasks):
    results = {}
    while not results.keys() >= set(tasks):
        results |= {result.task: result for result in executor.wait_for_results(0.1)}
    return [results[task] for task in tasks]


def test_cancelled_member_leaves_a_checkpoint_that_the_others_continue(alone, tmp_path):
    tasks = [create_task(tmp_path / name, settings) for name, settings in JOBS.items()]
    with contextlib.closing(LocalExecutor()) as executor:
        executor.start_task(join_tasks(tasks))
        while not all(list_checkpoint_paths(Path(task.directory)) for task in tasks):
            assert not executor.wait_for_results(0.01)
        executor.cancel_task(tasks[1])
        first, cancelled, last = wait_for_results(executor, tasks)
        assert (cancelled.is_split, cancelled.reason) == (False, "it was cancelled")
        assert (first.is_split, last.is_split) == (True, True)
        assert first.split_label == last.split_label is not None
        tasks = [replace(task, resume=True) for task in tasks]
        executor.start_task(tasks[1])
        executor.start_task(join_tasks(tasks[::2]))
        results = wait_for_results(executor, tasks)
        for result in results:  # The kill can have come between two members' manifests.
            if result.is_split:
                assert "last checkpoints" in result.reason
                executor.start_task(result.task)
                (result,) = wait_for_results(executor, [result.task])
            assert result.outcome == "completed"
    for name in JOBS:
        assert_same_as_alone(tmp_path / name, alone[name])


def test_jobs_with_other_worlds_are_split_before_they_write(tmp_path):
    variants = {"first": {}, "other": {"data.clips_per_sensor": 9}, "last": JOBS["slow"]}
    tasks = [create_task(tmp_path / name, settings) for name, settings in variants.items()]
    with contextlib.closing(LocalExecutor()) as executor:
        executor.start_task(join_tasks(tasks))
        first, other, last = wait_for_results(executor, tasks)
    assert first.is_split
    assert "partition" in first.reason
    assert first.split_label == last.split_label != other.split_label
    assert not list(tmp_path.glob("*/run.json"))

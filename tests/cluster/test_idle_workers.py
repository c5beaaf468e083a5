"""A sweep's idle workers compute rounds for its remaining jobs, and change no record."""

import os
import random
import signal

import pytest

pytest.importorskip("distributed")

from tests.cluster.loopback import (
    WAIT_TIMEOUT_S,
    kill_tree,
    read_json,
    wait_for_version,
    wait_until,
)
from tests.cluster.test_pools import assert_same_records, count_remote_rounds, run_locally
from tests.experiment.studies import read_artifact_words

from orbitsplit import load_run, read_status

LOGGING_ALGORITHM = """
import uuid

class Algorithm:
    def correct_change(self, change, context):
        call_id = uuid.uuid4().hex
        for path in ("calls.log", {path!r}):
            with open(path, "a") as stream:
                print(call_id, file=stream)
        return change
"""
CRASH = """
[[faults]]
kind = "crash"
at_s = 2000
every_s = 700
targets = ["relay-1", "aggregator"]
duration_s = 60
"""


def write_sweep(directory, scenario_path, settings=""):
    """Its jobs have one `hosts_key`, so the long one runs on standing hosts."""
    directory.mkdir()
    (directory / "job.toml").write_text(
        f'base = "{scenario_path}"\nstop.max_versions = 20\nruntime.hang_timeout_s = 1000\n{settings}'
    )
    (directory / "sweep.toml").write_text(
        'base = "job.toml"\nvariants.long.seed = 1\n'
        "variants.short = { seed = 2, stop.max_versions = 1 }\n"
    )
    return directory


def count_connected_pools(directory):
    reports = map(read_json, directory.glob("*/*/*/session-*/pools-*.report"))
    return max((len(report.get("round_counts", ())) - 1 for report in reports), default=0)


def start_with_pools(cluster, version_gate, study, *options):
    """Return once both other workers serve the long job, which waits at version 2."""
    version_gate.allow_versions(2)
    launcher = cluster.start_command("sweep", "sweep.toml", "--output=out", *options, cwd=study)
    wait_until(lambda: count_connected_pools(cluster.directory) == 2)
    return launcher


@pytest.mark.parametrize(
    ("options", "settings", "signal_number"),
    [
        (["--processes=16"], CRASH, signal.SIGKILL),
        (["--processes=1"], "", signal.SIGSTOP),
        (["--processes=4"], "", signal.SIGKILL),
    ],
    ids=["standing_hosts", "one_process", "own_hosts"],
)
def test_idle_workers_compute_rounds_until_they_are_lost(
    cluster, scenario_path, version_gate, tmp_path, options, settings, signal_number
):
    study = write_sweep(tmp_path / "study", scenario_path, settings)
    launcher = start_with_pools(cluster, version_gate, study, *options)
    version_gate.allow_versions(15)
    status = wait_for_version(directory := study / "out/jobs/long", 6)
    root = cluster.find_worker(status["coordinator_pid"])
    for worker in cluster.workers:
        if worker is not root:
            kill_tree(worker.pid, signal_number)
    version_gate.allow_versions()
    expected = run_locally(study / "job.toml", tmp_path / "local", [])
    assert launcher.wait(WAIT_TIMEOUT_S) == 0
    assert_same_records(directory, expected)
    summary = load_run(directory).summary
    assert sum(count_remote_rounds(summary)) > 0
    assert summary["round_counts"]["root"] > 0
    assert summary["excluded_machines"] == {}


def test_pools_return_the_artifacts_of_their_rounds(cluster, scenario_path, version_gate, tmp_path):
    (log_path := tmp_path / "shared/calls.log").parent.mkdir()
    settings = 'training.algorithm_factory = "logged.py:Algorithm"\nfiles.external = ["../shared"]'
    study = write_sweep(tmp_path / "study", scenario_path, settings)
    (study / "logged.py").write_text(LOGGING_ALGORITHM.format(path=str(log_path)))
    launcher = start_with_pools(cluster, version_gate, study, "--processes=16")
    wait_until(lambda: (study / "out/jobs/short/summary.json").exists())
    wait_for_version(study / "out/jobs/long", 2)
    log_path.write_text("")  # without the checks and the short job
    version_gate.allow_versions()
    assert launcher.wait(WAIT_TIMEOUT_S) == 0
    run = load_run(study / "out/jobs/long")
    assert sum(count_remote_rounds(run.summary)) > 0
    call_ids = set(log_path.read_text().split())
    assert call_ids and call_ids <= set(read_artifact_words(run, "calls.log"))
    assert not list(cluster.directory.glob("*/*/*/outbox-*"))
    expected = run_locally(study / "job.toml", tmp_path / "local", [])
    assert_same_records(study / "out/jobs/long", expected)


@pytest.fixture
def two_cores():
    """Two jobs then compete for the cores of a worker that starts afterwards."""
    cores = os.sched_getaffinity(0)
    os.sched_setaffinity(0, random.sample(sorted(cores), min(len(cores), 2)))
    yield
    os.sched_setaffinity(0, cores)


def test_job_moves_to_a_worker_that_joins(
    two_cores, cluster, scenario_path, version_gate, tmp_path
):
    def list_machines():
        jobs = read_status(study / "out")["jobs"].values()
        return {machine for job in jobs for machine in job["machines"]}

    for worker in cluster.workers[1:]:
        kill_tree(worker.pid)
    study = write_sweep(tmp_path / "study", scenario_path)
    (study / "sweep.toml").write_text('base = "job.toml"\ngrid.seed = [1, 2]')
    directories = [study / f"out/jobs/seed-{seed}" for seed in (1, 2)]
    version_gate.allow_versions(1)
    launcher = cluster.start_command(
        "sweep", "sweep.toml", "--output=out", "--processes=1", cwd=study
    )
    for version in (1, 2, 3):  # The estimates of their remaining times then grow while they wait.
        version_gate.allow_versions(version)
        for directory in directories:
            wait_for_version(directory, version)
    cluster.restart_worker(cluster.workers[1])
    wait_until(lambda: len(list_machines()) == 2)
    version_gate.allow_versions()
    assert launcher.wait(WAIT_TIMEOUT_S) == 0
    for seed, directory in enumerate(directories, 1):
        expected = run_locally(study / "job.toml", tmp_path / f"local-{seed}", [f"seed={seed}"])
        assert_same_records(directory, expected)
    wait_until(lambda: not cluster.list_scratch_paths())

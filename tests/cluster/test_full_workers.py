"""A job leaves a worker whose disk is full, as long as any other can run it."""

import subprocess
from types import SimpleNamespace

import pytest

pytest.importorskip("distributed")

from tests.cluster.loopback import WAIT_TIMEOUT_S, patch_environment, read_json, wait_for_version
from tests.experiment.test_deletion import read_files

from orbitsplit import run_job, run_sweep
from orbitsplit.backends.build_identity import compute_build_digest
from orbitsplit.experiment.sweep.cluster.matching import WorkerMatcher
from orbitsplit.experiment.sweep.cluster.tasks import MachineType
from orbitsplit.records.layout import RUN_ID_FILE
from orbitsplit.records.machine import MachineIdentity, Platform, record_machine

# This worker is preferred as a root, and its disk is full from version 2 on.
FILLING_DISK = """
import errno, os, pathlib
from orbitsplit.experiment.execution import capacity
from orbitsplit.experiment.job import results

measure_machine, write_version = capacity.measure_machine, results.write_version
capacity.measure_machine = lambda: measure_machine()._replace(core_count=measure_machine().core_count + 1)

def write_or_fail(directory, version, *arguments):
    if version.info.number == 2:
        pathlib.Path({marker_path!r}).touch()
        raise OSError(errno.ENOSPC, os.strerror(errno.ENOSPC))
    write_version(directory, version, *arguments)

results.write_version = write_or_fail
"""


@pytest.fixture
def start_sweep(start_cluster, scenario_path, tmp_path):
    def start_command(source, has_other_worker, **options):
        """The first worker runs `source` at its start."""
        cluster = start_cluster(first_environment=patch_environment(tmp_path / "patch", source))
        for worker in () if has_other_worker else cluster.workers[1:]:
            worker.terminate()
            worker.wait()
        (tmp_path / "sweep.toml").write_text(f'base = "{scenario_path}"\ngrid.seed = [1, 2, 3]\n')
        arguments = [
            "sweep",
            tmp_path / "sweep.toml",
            "--output",
            tmp_path / "sweep",
            "--processes=1",
        ]
        return cluster.start_command(*arguments, **options)

    return start_command


@pytest.mark.parametrize("has_other_worker", [True, False])
def test_job_leaves_a_worker_whose_disk_fills(
    start_sweep, scenario_path, tmp_path, has_other_worker
):
    source = FILLING_DISK.format(marker_path=str(tmp_path / "filled"))
    status = start_sweep(source, has_other_worker).wait(WAIT_TIMEOUT_S)
    summary = read_json(tmp_path / "sweep/jobs/seed-1/summary.json")
    if has_other_worker:
        expected = run_job(scenario_path, tmp_path / "local", process_limit=1, report=False)
        assert (status, summary["final_digest"]) == (0, expected.summary["final_digest"])
    else:
        assert status == 1 and "No space left on device" in summary["reason"]
    assert (tmp_path / "filled").exists()


# No process of this worker finds enough free space for a job.
SMALL_DISK = """
import shutil

usage = shutil.disk_usage(".")._replace(free=1000)
shutil.disk_usage = lambda path: usage
"""


@pytest.mark.parametrize("command", ["sweep", "run"])
def test_extension_that_fits_no_worker_leaves_its_job_complete(
    start_cluster, scenario_path, tmp_path, command
):
    (path := tmp_path / "sweep.toml").write_text(f'base = "{scenario_path}"\ngrid.seed = [1]\n')
    directory = tmp_path / "sweep"
    run_sweep(path, directory, overrides={"stop.max_versions": 2}, process_limit=1, report=False)
    job_directory = directory / "jobs/seed-1"
    files = read_files(job_directory)
    cluster = start_cluster(first_environment=patch_environment(tmp_path / "patch", SMALL_DISK))
    for worker in cluster.workers[1:]:
        worker.terminate()
        worker.wait()
    arguments = {
        "sweep": [path, "--output", directory],
        "run": [scenario_path, "--set=seed=1", "--output", job_directory, "--resume"],
    }[command] + ["--processes=1", "--set=stop.max_versions=4"]
    options = {"span_machines": "auto", "stderr": subprocess.PIPE, "text": True}
    launcher = cluster.start_command(command, *arguments, **options)
    errors = launcher.communicate(timeout=WAIT_TIMEOUT_S)[1]
    assert "of disk" in errors + (directory / "results.csv").read_text()
    assert launcher.returncode == {"sweep": 1, "run": 2}[command]
    (job_directory / RUN_ID_FILE).unlink()  # A job gets it when it first uses a cluster.
    assert read_files(job_directory) == files
    result = run_sweep(
        path, directory, overrides={"stop.max_versions": 4}, process_limit=1, report=False
    )
    assert result.verdict.passed and read_json(job_directory / "summary.json")["version_count"] == 4


def test_worker_runs_only_the_jobs_whose_peaks_fit_its_disk(start_sweep, tmp_path):
    """The probe finds less than two jobs need. The worker lists its attempts as each one begins."""
    source = f"""
import shutil
from orbitsplit.experiment.sweep.cluster import tasks

def read_usage(path):
    return shutil.disk_usage(path)._replace(free=100_000)

def run_task(session, task, *arguments):
    if task.kind != "job":
        return run_any_task(session, task, *arguments)
    running.add(task)
    with open({str(tmp_path / "counts")!r}, "a") as stream:
        print(len(running), file=stream)
    try:
        return run_any_task(session, task, *arguments)
    finally:
        running.remove(task)

running, run_any_task, tasks._run_task = set(), tasks._run_task, run_task
tasks.shutil = type("shutil", (), {{"disk_usage": read_usage, "rmtree": shutil.rmtree}})
"""
    assert start_sweep(source, has_other_worker=False).wait(WAIT_TIMEOUT_S) == 0
    assert (tmp_path / "counts").read_text().split() == ["1", "1", "1"]


@pytest.mark.parametrize("other_cpu", ["other", "cpu"])
def test_job_leaves_the_only_matching_worker_if_that_is_full(tmp_path, other_cpu):
    record_machine(tmp_path, MachineIdentity("cpu", compute_build_digest("", "avx2"), "digest"))
    profiles = {
        worker: SimpleNamespace(machine_type=MachineType(Platform("avx2", cpu), ""))
        for worker, cpu in (("full", "cpu"), ("other", other_cpu))
    }
    workers = SimpleNamespace(
        machines=profiles, profiles=profiles, is_late=lambda _: False, list_starting_workers=list
    )
    matcher, task = (
        WorkerMatcher(workers),
        SimpleNamespace(directory=str(tmp_path), instruction_set="avx2"),
    )
    if other_cpu == "cpu":  # Its trial step differs.
        matcher.record_refusal(task, "other", is_mismatch=True)
    assert matcher.match_workers(task)[0] == ["full"]
    assert matcher.has_alternative(task, "full")
    matcher.record_refusal(task, "full", is_mismatch=False)
    assert matcher.match_workers(task) == (["other"], None)
    assert not matcher.has_alternative(task, "other")


# No directory whose path has the text can be created on this worker.
FAILING_MKDIR = """
import errno, os

create_directory = os.mkdir

def create_or_fail(path, *arguments, **keywords):
    if {text!r} in str(path):
        raise OSError(errno.ENOSPC, os.strerror(errno.ENOSPC))
    create_directory(path, *arguments, **keywords)

os.mkdir = create_or_fail
"""


@pytest.mark.parametrize("text", ["dask-scratch-space/orbitsplit", "orbitsplit/session-"])
@pytest.mark.parametrize("has_other_worker", [True, False])
def test_worker_that_cannot_create_a_directory_is_left_out(start_sweep, text, has_other_worker):
    source = FAILING_MKDIR.format(text=text)
    launcher = start_sweep(source, has_other_worker, stderr=subprocess.PIPE, text=True)
    errors = launcher.communicate(timeout=WAIT_TIMEOUT_S)[1]
    assert launcher.returncode == (0 if has_other_worker else 1), errors
    assert "No space left on device" in errors


# Once this worker has got a job, that method fails on its scratch directory.
FAILING_SCRATCH = """
import errno, os, pathlib

method = pathlib.Path.{name}

def call_or_fail(path, *arguments):
    if path.name == "orbitsplit" and any(path.glob("*/**/attempt.json")):
        raise OSError(errno.EROFS, os.strerror(errno.EROFS))
    return method(path, *arguments)

pathlib.Path.{name} = call_or_fail
"""


@pytest.mark.parametrize("name", ["chmod", "lstat"])
def test_scratch_directory_that_fails_during_a_job_fails_no_job(start_sweep, name):
    assert start_sweep(FAILING_SCRATCH.format(name=name), True).wait(WAIT_TIMEOUT_S) == 0


# A job on this worker finds its disk read-only once, after version 1.
BRIEFLY_READ_ONLY = """
import errno, os, pathlib

write_bytes = pathlib.Path.write_bytes

def write_or_fail(path, data):
    if path.name.startswith(".status.json") and b'"state":"running"' in data:
        if (path.parent / "versions/000001.json").exists():
            raise OSError(errno.EROFS, os.strerror(errno.EROFS))
    return write_bytes(path, data)

pathlib.Path.write_bytes = write_or_fail
"""
# However fast the job is, it writes a status after that version.
EVERY_STATUS = """
import sys

if "orbitsplit.experiment.fork_server" in sys.orig_argv:
    from orbitsplit.experiment.job import coordinator

    coordinator.STATUS_INTERVAL_S = coordinator.SWEEP_STATUS_INTERVAL_S = 0
"""


@pytest.mark.parametrize("error_name", ["EROFS", "EIO"])
def test_job_leaves_a_worker_whose_disk_is_briefly_read_only(start_sweep, error_name):
    source = f"{BRIEFLY_READ_ONLY.replace('EROFS', error_name)}\n{EVERY_STATUS}"
    assert start_sweep(source, True).wait(WAIT_TIMEOUT_S) == 0


def test_job_fails_if_the_only_workers_disk_is_read_only(start_sweep, tmp_path):
    assert start_sweep(f"{BRIEFLY_READ_ONLY}\n{EVERY_STATUS}", False).wait(WAIT_TIMEOUT_S) == 1
    assert "Read-only" in read_json(tmp_path / "sweep/jobs/seed-1/summary.json")["reason"]


def test_job_is_repeated_if_its_only_worker_damages_its_scenario(start_sweep, tmp_path):
    source = f"""
import pathlib
from orbitsplit.experiment.sweep.cluster import tasks

def run_task(session, task, *arguments, run_any_task=tasks._run_task):
    if task.kind == "job" and not (marker := pathlib.Path({str(tmp_path / "damaged")!r})).exists():
        marker.touch()
        pathlib.Path(task.directory, "scenario.toml").write_text("<")
    return run_any_task(session, task, *arguments)

tasks._run_task = run_task
"""
    assert start_sweep(source, has_other_worker=False).wait(WAIT_TIMEOUT_S) == 0
    assert (tmp_path / "damaged").exists()


# Only the hosts of a spread job find this worker's disk full, once the marker exists.
FULL_NODE_DISKS = """
import errno, os, sys

def raise_full_disk(*arguments):
    raise OSError(errno.ENOSPC, os.strerror(errno.ENOSPC))

def write_or_fail(disk, write, *arguments):
    guard_write(disk, raise_full_disk if os.path.exists({marker_path!r}) else write, *arguments)

if "orbitsplit.backends.remote.agent" in sys.orig_argv:
    from orbitsplit.backends.node_disk import NodeDisk

    guard_write, NodeDisk._guard_write = NodeDisk._guard_write, write_or_fail
"""


@pytest.mark.parametrize("full_version", [0, 2])
def test_spread_job_leaves_a_worker_whose_disk_fills(
    start_cluster, scenario_path, version_gate, tmp_path, full_version
):
    source = FULL_NODE_DISKS.format(marker_path=str(tmp_path / "filled"))
    cluster = start_cluster(
        environment=version_gate.environment,
        first_environment=patch_environment(tmp_path / "patch", source),
    )
    version_gate.allow_versions(full_version)
    launcher = cluster.start_command(
        "run", scenario_path, "--output", tmp_path / "run", "--processes=6", placement="spread"
    )
    if full_version:
        wait_for_version(tmp_path / "run", full_version)
    (tmp_path / "filled").touch()
    version_gate.allow_versions()
    assert launcher.wait(WAIT_TIMEOUT_S) == 0
    summary = read_json(tmp_path / "run/summary.json")
    expected = run_job(scenario_path, tmp_path / "local", process_limit=1, report=False)
    assert summary["final_digest"] == expected.summary["final_digest"]
    assert (summary["unplanned_faults"], summary["lost_machine_count"]) == ([], 1)


def test_spread_job_fails_if_every_disk_is_full(start_cluster, scenario_path, tmp_path):
    source = FULL_NODE_DISKS.format(marker_path=str(tmp_path))
    launcher = start_cluster(
        environment=patch_environment(tmp_path / "patch", source)
    ).start_command(
        "run", scenario_path, "--output", tmp_path / "run", "--processes=6", placement="spread"
    )
    assert launcher.wait(WAIT_TIMEOUT_S) == 1
    assert "No space left on device" in read_json(tmp_path / "run/summary.json")["reason"]

"""A worker keeps results and checkpoints until a launcher has synced them.

A closed `version_gate` blocks any job that would compute them again.
"""

import json
import shutil
import signal
import subprocess
from functools import partial
from types import SimpleNamespace

import pytest

pytest.importorskip("distributed")

from tests.cluster.loopback import (
    WAIT_TIMEOUT_S,
    kill_tree,
    patch_environment,
    read_json,
    wait_for_version,
    wait_until,
)
from tests.cluster.test_remote_jobs import (
    THIRD_VERSION_US,
    compute_digest,
    find_busy_workers,
    format_settings,
    list_job_directories,
    write_sweep,
)
from tests.experiment.studies import format_strategy, write_study

from orbitsplit.experiment.execution.executor import Task
from orbitsplit.experiment.sweep.cluster import tasks
from orbitsplit.experiment.sweep.cluster.job_key import create_job_key, is_superseded
from orbitsplit.records.checksums import RecordChecker

FULL_LAUNCHER_DISK = """
import errno
from orbitsplit.experiment.sweep import remote_result

def raise_full_disk(*arguments):
    raise OSError(errno.ENOSPC, "No space left on device")

remote_result.accept_staged_records = raise_full_disk
"""

# The launcher's disk flips a bit of each archive, and another result waits until this one is staged.
FLIPPED_ARCHIVES = """
import os, sys
if "sweep" in sys.orig_argv:
    from orbitsplit.experiment.sweep.cluster import record_copy

    def stage_result(self, source, stage_result=record_copy.RecordCopy.stage_result):
        for path in self._directory.glob("disks/*"):
            status, content = path.stat(), bytearray(path.read_bytes())
            content[9000] ^= 1
            path.write_bytes(content)
            os.utime(path, ns=(status.st_atime_ns, status.st_mtime_ns))
            self._disks.digests.add_link(str(path), str(path))
        record_copy._waiting_copies.add(None)
        stage_result(self, source)
        record_copy._waiting_copies.clear()

    record_copy.RecordCopy.stage_result = stage_result
"""

# The repair is slower than any copy that does not wait for it.
DELAYED_REPAIR = """
if "sweep" in sys.orig_argv:
    import time

    def repair_result(self, source, repair_result=record_copy.RecordCopy.repair_result):
        time.sleep(3)
        repair_result(self, source)

    record_copy.RecordCopy.repair_result = repair_result
"""


class Study:
    """One job with seed 1, under `sweep` or `run`."""

    def __init__(self, cluster, gate, scenario_path, directory, command):
        self.cluster, self.gate, self.overrides = cluster, gate, []
        self.scenario_path, self.directory = scenario_path, directory
        self.arguments = write_sweep(directory, scenario_path, [1])
        self.job_directory = directory / "sweep/jobs/seed-1"
        if command == "run":
            self.job_directory = directory / "run"
            self.arguments = ["run", scenario_path, "--output", self.job_directory, "--resume"]

    def start_launcher(self, **options):
        arguments = (*self.arguments, "--processes=1", *format_settings(self.overrides))
        return self.cluster.start_command(*arguments, span_machines="auto", **options)

    def start_paused_launcher(self):
        """Return it with the worker that has the job, which waits at version 1."""
        self.gate.allow_versions(1)
        launcher = self.start_launcher()
        wait_for_version(self.job_directory, 1)
        launcher.send_signal(signal.SIGSTOP)
        return launcher, find_busy_workers(self.cluster)[0]

    def abandon_result(self):
        """Return the worker that has completed the job for a launcher that was then killed."""
        launcher, worker = self.start_paused_launcher()
        self.gate.allow_versions()
        wait_until(self.list_results)
        kill_tree(launcher.pid)
        launcher.wait()
        self.gate.allow_versions(0)
        return worker

    def abandon_checkpoint(self, is_worker_killed=False):
        """Return the worker with a checkpoint that the killed launcher has not received."""
        self.overrides = ["stop.max_versions=60", "runtime.checkpoint_interval_s=0.2"]
        launcher, worker = self.start_paused_launcher()
        [directory] = list_job_directories(self.cluster, worker)

        def has_late_checkpoint():
            paths = [
                path
                for path in directory.glob("checkpoints/[0-9]*")
                if (path / "manifest").exists()
            ]
            return any(int(path.name) > THIRD_VERSION_US for path in paths)

        self.gate.advance_until(has_late_checkpoint, range(30, 55), WAIT_TIMEOUT_S)
        if is_worker_killed:
            kill_tree(worker.pid)
        kill_tree(launcher.pid)
        launcher.wait()
        if is_worker_killed:
            self.cluster.restart_worker(worker)
        wait_until(lambda: is_worker_killed or not directory.exists())
        return worker

    def list_results(self):
        paths = [path for path in self.cluster.list_scratch_paths() if "retained" in path.name]
        return [path for path in paths if (path / "summary.json").exists()]

    def check_completion(self, launcher):
        expected_digest = compute_digest(
            self.scenario_path, self.directory / "local", self.overrides
        )
        assert launcher.wait(WAIT_TIMEOUT_S) == 0
        assert read_json(self.job_directory / "summary.json")["final_digest"] == expected_digest
        assert read_json(self.job_directory / "verdict.json")["checks"]
        assert not (self.job_directory / "attempt.json").exists()


def create_factory_study(cluster, gate, directory, command):
    header = """
        GAIN = sum(float(path.read_text()) for path in Path("gains").iterdir())
        Path("log.txt").write_text(str(GAIN))
        """
    files = {"rules.py": format_strategy(header), "gains/first.txt": "0.5", "notes.txt": ""}
    write_study(directory, 'strategy.factory = "rules.py:Strategy"', files)
    return Study(cluster, gate, directory / "scenario.toml", directory, command)


@pytest.fixture
def study(request, cluster, version_gate, scenario_path, tmp_path):
    return Study(cluster, version_gate, scenario_path, tmp_path, getattr(request, "param", "sweep"))


@pytest.mark.parametrize("study", ["sweep", "run"], indirect=True)
def test_result_outlives_the_launcher_the_scheduler_and_its_worker(study, cluster):
    worker = study.abandon_result()
    cluster.kill_scheduler()
    cluster.restart_scheduler()
    cluster.restart_worker(worker)
    study.check_completion(study.start_launcher())
    wait_until(lambda: not cluster.list_scratch_paths())


def test_result_follows_its_moved_run(study, cluster, tmp_path):
    study.abandon_result()
    moved = (tmp_path / "sweep").rename(tmp_path / "moved")
    study.arguments = [*study.arguments, "--output", moved]
    study.job_directory = moved / "jobs/seed-1"
    study.check_completion(study.start_launcher())
    wait_until(lambda: not cluster.list_scratch_paths())


@pytest.mark.parametrize("is_copy", [False, True])
def test_other_run_at_the_same_path_neither_takes_nor_deletes_files(
    cluster, version_gate, tmp_path, is_copy
):
    study = create_factory_study(cluster, version_gate, tmp_path / "study", "sweep")
    study.abandon_result()
    paths = [*study.list_results(), *cluster.directory.glob("*/*/*/outbox-*/*")]
    original = (study.directory / "sweep").rename(tmp_path / "original")
    if is_copy:
        shutil.copytree(original, study.directory / "sweep")
    version_gate.allow_versions()
    study.check_completion(study.start_launcher())
    assert len(list(study.job_directory.glob("artifacts/*/*/log.txt"))) == 1
    assert len(paths) > 1 and all(path.exists() for path in paths)


@pytest.mark.parametrize("format_version", [5, 6])
def test_files_of_an_earlier_format_are_named_and_kept(study, cluster, format_version):
    study.abandon_result()
    [directory] = study.list_results()
    record = read_json(directory / "attempt.json")
    del record["format_version"]
    if format_version == 5:
        del record["job"]["run_id"]
    (directory / "attempt.json").write_text(json.dumps(record))
    (outbox := directory.with_name(f"outbox-{32 * 'a'}")).mkdir()
    study.gate.allow_versions()
    launcher = study.start_launcher(stderr=subprocess.PIPE, text=True)
    errors = launcher.communicate(timeout=WAIT_TIMEOUT_S)[1]
    study.check_completion(launcher)
    assert f"{directory.name} (of {study.job_directory})" in errors and outbox.name in errors
    assert (directory / "summary.json").exists() and outbox.exists()


def test_result_of_a_returning_worker_replaces_the_running_attempt(study, cluster):
    worker = study.abandon_result()
    kill_tree(worker.pid)
    cluster.workers.remove(worker)
    launcher = study.start_launcher()
    wait_until(lambda: find_busy_workers(cluster))
    cluster.restart_worker(worker)
    study.check_completion(launcher)


def test_result_of_other_settings_is_neither_taken_nor_deleted(study):
    study.abandon_result()
    paths = study.list_results()
    study.overrides = ["training.learning_rate=0.0123"]
    study.gate.allow_versions()
    study.check_completion(study.start_launcher())
    wait_until(lambda: len(study.list_results()) <= len(paths))
    assert study.list_results() == paths


@pytest.mark.parametrize("edited_name", ["notes.txt", "gains/first.txt", "gains/second.txt"])
def test_result_of_a_factory_counts_only_if_its_inputs_are_unchanged(
    cluster, version_gate, tmp_path, edited_name
):
    study = create_factory_study(cluster, version_gate, tmp_path / "study", "sweep")
    study.abandon_result()
    (study.directory / edited_name).write_text("0.25")
    if edited_name != "notes.txt":
        version_gate.allow_versions()
    study.check_completion(study.start_launcher())
    assert "0.5" in {
        path.read_text() for path in study.job_directory.glob("**/artifacts/**/log.txt")
    }


def test_worker_keeps_a_result_until_its_archives_are_read_back(study, cluster, tmp_path):
    study.overrides = ["stop.max_versions=40", "runtime.checkpoint_interval_s=0.2"]
    study.gate.allow_versions(1)
    environment = cluster.environment | patch_environment(tmp_path / "patch", FLIPPED_ARCHIVES)
    launcher = study.start_launcher(env=environment)
    disk_directory = study.job_directory / "checkpoints/copy/disks"
    study.gate.advance_until(lambda: list(disk_directory.glob("*")), range(5, 35), WAIT_TIMEOUT_S)
    study.gate.allow_versions()
    study.check_completion(launcher)
    subprocess.run(
        ["sha256sum", "-c", "--quiet", "checksums.sha256"], cwd=study.job_directory, check=True
    )
    wait_until(lambda: not study.list_results())


FAILED_REPAIR = """
if "sweep" in sys.orig_argv:
    def repair_result(self, source):
        raise OSError("the worker is silent")

    record_copy.RecordCopy.repair_result = repair_result
"""


def run_after_failed_repair(study, cluster, tmp_path):
    study.overrides = ["stop.max_versions=40", "runtime.checkpoint_interval_s=0.2"]
    study.gate.allow_versions(1)
    patch = patch_environment(tmp_path / "patch", FLIPPED_ARCHIVES + FAILED_REPAIR)
    launcher = study.start_launcher(env=cluster.environment | patch)
    disk_directory = study.job_directory / "checkpoints/copy/disks"
    study.gate.advance_until(lambda: list(disk_directory.glob("*")), range(5, 35), WAIT_TIMEOUT_S)
    study.gate.allow_versions()
    launcher.wait(WAIT_TIMEOUT_S)
    assert RecordChecker(study.job_directory).list_defects() and study.list_results()
    study.start_launcher().wait(WAIT_TIMEOUT_S)


def test_worker_keeps_a_result_whose_repair_has_failed(study, cluster, tmp_path):
    run_after_failed_repair(study, cluster, tmp_path)
    assert study.list_results()


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a complete job is not collected")
def test_next_command_repeats_a_failed_repair(study, cluster, tmp_path):
    run_after_failed_repair(study, cluster, tmp_path)
    assert not RecordChecker(study.job_directory).list_defects()


def test_duplicate_job_is_copied_after_the_repair_of_its_original(study, cluster, tmp_path):
    study.overrides = ["stop.max_versions=40", "runtime.checkpoint_interval_s=0.2"]
    with (tmp_path / "sweep.toml").open("a") as stream:
        stream.write('"energy.compute_nj_per_flop" = [1, 3]\n')
    study.gate.allow_versions(1)
    patch = patch_environment(tmp_path / "patch", FLIPPED_ARCHIVES + DELAYED_REPAIR)
    launcher = study.start_launcher(env=cluster.environment | patch)
    study.gate.advance_until(
        lambda: list(tmp_path.glob("sweep/jobs/*/checkpoints/copy/disks/*")),
        range(5, 35),
        WAIT_TIMEOUT_S,
    )
    study.gate.allow_versions()
    exit_status = launcher.wait(WAIT_TIMEOUT_S)
    directories = list(tmp_path.glob("sweep/jobs/*"))
    for directory in directories:
        subprocess.run(
            ["sha256sum", "-c", "--quiet", "checksums.sha256"], cwd=directory, check=True
        )
    assert (exit_status, len(directories)) == (0, 2)


def test_result_stays_if_the_launcher_cannot_store_it(study, cluster, tmp_path):
    environment = cluster.environment | patch_environment(tmp_path / "patch", FULL_LAUNCHER_DISK)
    assert study.start_launcher(env=environment).wait(WAIT_TIMEOUT_S) == 1
    study.gate.allow_versions(0)
    study.check_completion(study.start_launcher())


@pytest.mark.parametrize("is_worker_killed", [False, True])
def test_job_continues_from_a_checkpoint_that_only_its_worker_has(study, cluster, is_worker_killed):
    study.abandon_checkpoint(is_worker_killed)
    study.gate.allow_versions(0)
    (study.job_directory / "status.json").unlink()
    launcher = study.start_launcher()
    wait_for_version(study.job_directory, 3)
    study.gate.allow_versions()
    study.check_completion(launcher)
    wait_until(lambda: not cluster.list_scratch_paths())


def test_job_continues_from_the_files_of_the_worker_that_retains_it(study, cluster):
    cluster.workers.remove(study.abandon_checkpoint(is_worker_killed=True))
    study.gate.allow_versions(0)
    (study.job_directory / "status.json").unlink()
    # The worker deletes the former attempt once the launcher has the new one's first checkpoint.
    name = "versions/000002.json"
    [retained] = [file for path in cluster.list_scratch_paths() for file in path.rglob(name)]
    (link := study.directory / "retained.json").hardlink_to(retained)
    launcher = study.start_launcher()
    wait_for_version(study.job_directory, 3)
    assert find_busy_workers(cluster) == [cluster.workers[-1]]
    [directory] = list_job_directories(cluster, cluster.workers[-1])
    assert (directory / name).samefile(link)
    study.gate.allow_versions()
    study.check_completion(launcher)


@pytest.mark.parametrize(
    ("signal_number", "expected_text"),
    [
        (signal.SIGSTOP, "has sent no heartbeat for 5 s"),
        (signal.SIGKILL, "was lost: it has left the cluster, or is silent"),
    ],
)
def test_output_says_why_a_job_continues_elsewhere(
    study, cluster, tmp_path, signal_number, expected_text
):
    study.gate.allow_versions(1)
    with (log_path := tmp_path / "launcher.log").open("w") as log:
        launcher = study.start_launcher(stdout=log, stderr=log)
    wait_for_version(study.job_directory, 1)
    kill_tree(find_busy_workers(cluster)[0].pid, signal_number)
    study.gate.allow_versions()
    study.check_completion(launcher)
    assert expected_text in log_path.read_text()


@pytest.mark.parametrize(
    ("command", "edited_name"),
    [
        ("sweep", "notes.txt"),
        ("sweep", "gains/first.txt"),
        ("sweep", "gains/second.txt"),
        ("run", "gains/first.txt"),
    ],
)
def test_checkpoint_of_a_factory_counts_only_if_its_inputs_are_unchanged(
    cluster, version_gate, tmp_path, command, edited_name
):
    study = create_factory_study(cluster, version_gate, tmp_path / "study", command)
    study.abandon_checkpoint()
    (study.directory / edited_name).write_text("0.25")
    version_gate.allow_versions(0)
    (study.job_directory / "status.json").unlink()
    with (tmp_path / "launcher.log").open("w") as log:
        launcher = study.start_launcher(stderr=log)
    if edited_name == "notes.txt":
        wait_for_version(study.job_directory, 3)
    version_gate.allow_versions()
    # A single job's launcher may already have learned its inputs, and then refuses the resume.
    if command == "run" and launcher.wait(WAIT_TIMEOUT_S) == 2:
        assert f"{edited_name}, which the job has read" in (tmp_path / "launcher.log").read_text()
        assert not (study.job_directory / "summary.json").exists()
    else:
        study.check_completion(launcher)


@pytest.mark.parametrize("study", ["sweep", "run"], indirect=True)
def test_command_outlasts_a_scheduler_that_dask_has_given_up(study, cluster, tmp_path):
    study.gate.allow_versions(1)
    log_path = tmp_path / "launcher.log"
    environment = cluster.environment | {"DASK_DISTRIBUTED__COMM__TIMEOUTS__CONNECT": "4s"}
    with log_path.open("w") as log:
        launcher = study.start_launcher(env=environment, stderr=log)
    wait_for_version(study.job_directory, 1)
    cluster.kill_scheduler()
    wait_until(lambda: "waiting for the Dask scheduler" in log_path.read_text() or launcher.poll())
    cluster.restart_scheduler()
    study.gate.allow_versions()
    cluster.restart_worker(cluster.workers[0])
    study.check_completion(launcher)


def drop_other_clients(address):
    """Have the scheduler close their connections, as its TCP timeout does in a partition."""

    def abort_connections(dask_scheduler, own_id):
        for client_id, stream in list(dask_scheduler.client_comms.items()):
            if client_id != own_id:
                stream.abort()

    import distributed

    with distributed.Client(address, set_as_default=False) as client:
        client.run_on_scheduler(abort_connections, own_id=client.id)
        wait_until(lambda: not any(client.processing().values()))


@pytest.mark.parametrize("study", ["sweep", "run"], indirect=True)
@pytest.mark.parametrize("ends_meanwhile", [False, True])
def test_job_continues_while_its_launcher_is_cut_off(study, cluster, ends_meanwhile):
    study.overrides = ["stop.max_versions=30"]
    launcher, worker = study.start_paused_launcher()
    [directory] = list_job_directories(cluster, worker)
    drop_other_clients(cluster.address)
    study.gate.allow_versions(25)
    pid = wait_for_version(directory, 25)["coordinator_pid"]
    if ends_meanwhile:
        study.gate.allow_versions()
        wait_until(study.list_results)
        study.gate.allow_versions(0)
    launcher.send_signal(signal.SIGCONT)
    if not ends_meanwhile:
        assert wait_for_version(study.job_directory, 25)["coordinator_pid"] == pid
        study.gate.allow_versions()
    study.check_completion(launcher)
    assert read_json(study.job_directory / "status.json")["coordinator_pid"] == pid
    wait_until(lambda: not cluster.list_scratch_paths())


def test_job_stops_when_a_launcher_that_was_cut_off_exits(study, cluster):
    launcher, worker = study.start_paused_launcher()
    [directory] = list_job_directories(cluster, worker)
    drop_other_clients(cluster.address)
    study.gate.allow_versions(3)
    wait_for_version(directory, 3)
    kill_tree(launcher.pid)
    wait_until(lambda: not directory.exists())


@pytest.mark.parametrize("signal_number", [signal.SIGTERM, signal.SIGKILL])
def test_job_saves_a_checkpoint_when_its_launcher_ends(study, cluster, signal_number):
    study.overrides = ["stop.max_versions=5000", "runtime.checkpoint_interval_s=1e6"]
    launcher = study.start_launcher()
    wait_for_version(study.job_directory, 3)
    launcher.send_signal(signal_number)
    if signal_number == signal.SIGTERM:
        assert launcher.wait(WAIT_TIMEOUT_S) == 130
        assert list(study.job_directory.glob("checkpoints/copy/*.state"))
    [path] = wait_until(
        lambda: [path for path in cluster.list_scratch_paths() if "retained" in path.name]
    )
    assert list(path.glob("checkpoints/*/manifest"))


def test_wait_for_workers_ends_at_the_timeout(study, cluster):
    cluster.kill_scheduler()
    cluster.restart_scheduler()
    study.overrides = ["runtime.cluster_timeout_s=1"]
    launcher = study.start_launcher(stderr=subprocess.PIPE, text=True)
    errors = launcher.communicate(timeout=WAIT_TIMEOUT_S)[1]
    assert launcher.returncode == 75
    assert "a Dask worker for runtime.cluster_timeout_s = 1 s" in errors


def test_disks_of_a_spread_job_outlive_every_process(
    cluster, version_gate, scenario_path, tmp_path
):
    version_gate.allow_versions(2)
    arguments = ["run", scenario_path, "--output", tmp_path / "run", "--processes=6", "--resume"]
    launcher = cluster.start_command(*arguments, placement="spread")
    wait_for_version(tmp_path / "run", 2)
    kill_tree(launcher.pid)
    cluster.kill_scheduler()
    disk_paths = list(cluster.directory.glob("**/nodes/*/*"))
    cluster.restart_scheduler()
    for worker in cluster.workers[:3]:
        cluster.restart_worker(worker)
    version_gate.allow_versions()
    other = cluster.start_command(
        "run", scenario_path, "--output", tmp_path / "other", "--processes=2"
    )
    assert other.wait(WAIT_TIMEOUT_S) == 0
    assert disk_paths and all(path.exists() for path in disk_paths)
    assert cluster.start_command(*arguments, placement="spread").wait(WAIT_TIMEOUT_S) == 0
    summary, expected = (read_json(tmp_path / name / "summary.json") for name in ("run", "other"))
    assert summary["final_digest"] == expected["final_digest"]


@pytest.fixture
def create_key(tmp_path):
    def write_job(inputs=(), files=(), name="job"):
        directory = tmp_path / name
        (directory / "versions").mkdir(parents=True, exist_ok=True)
        settings = {"stop.max_versions": "4", "data.path": '"a"', "sha256(data.path)": "0"}
        (directory / "inputs.json").write_text(json.dumps(settings | dict(inputs)))
        for file_name in files:
            (directory / file_name).write_text("{}")
        return create_job_key(
            Task(kind="job", directory=str(directory), cache_directory="", hang_timeout_s=1)
        )

    return write_job


@pytest.mark.parametrize(
    "change",
    [
        {"inputs": {"sha256(data.path)": "1"}},
        {"inputs": {"stop.max_versions": "5"}},
        {"files": ["run.json"]},
        {"files": ["rewind.json"]},
        {"files": ["versions/000001.json"]},
        {"name": "other"},
    ],
)
def test_key_covers_the_inputs_the_records_and_the_directory(create_key, change):
    key = create_key()
    assert create_key({"runtime.hang_timeout_s": "1"}) == key
    assert not create_key(**change).matches_key(key)


def test_only_a_complete_job_with_the_same_or_a_higher_limit_supersedes(create_key, tmp_path):
    other_data = create_key({"sha256(data.path)": "1"})
    shorter, longer, same = (create_key({"stop.max_versions": count}) for count in "354")
    check_key = partial(is_superseded, directory=tmp_path / "job")
    assert not check_key(same)
    (tmp_path / "job/summary.json").write_text('{"status": "finished"}')
    assert list(map(check_key, (same, shorter, longer, other_data))) == [
        True,
        True,
        False,
        False,
    ]


def test_attempt_that_could_not_be_renamed_delays_no_stop(monkeypatch, tmp_path):
    (directory := tmp_path / "session-0/attempt").mkdir(parents=True)
    (directory / "attempt.json").touch()
    session = SimpleNamespace(directory=directory.parent, running_attempts={})
    monkeypatch.setitem(tasks._sessions, ("worker", "session"), session)
    monkeypatch.setattr(tasks.distributed, "secede", lambda: None)
    monkeypatch.setattr(tasks, "get_scratch_directory", lambda: tmp_path)
    monkeypatch.setattr(tasks, "remove_orphaned_sessions", pytest.fail)  # It precedes each wait.
    assert tasks._stop_attempt("attempt") == directory


def test_directory_that_is_being_deleted_delays_no_stop(monkeypatch, tmp_path):
    (tmp_path / "session-0/attempt").mkdir(parents=True)
    monkeypatch.setattr(tasks.distributed, "secede", lambda: None)
    monkeypatch.setattr(tasks, "get_scratch_directory", lambda: tmp_path)
    assert tasks.stop_attempt("attempt") is False
    assert not list(tmp_path.glob("*/attempt/*"))

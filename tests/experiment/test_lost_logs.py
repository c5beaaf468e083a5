"""A log that is absent or shorter than its watermark never counts as whole, and a replay restores it."""

import io
import itertools
import json
import os
import shutil

import pytest
from tests.experiment.releases import resume_run, resume_sweep, unpack_directory
from tests.experiment.test_deletion import read_files
from tests.experiment.test_mixed_records import request_cold_start
from tests.experiment.test_write_errors import run_failing_job
from tests.experiment.transfers import SETTINGS_NAMES, send_result

from orbitsplit import InputError, load_run
from orbitsplit.errors import RestartError
from orbitsplit.experiment.job.durability import mark_logs_synced
from orbitsplit.records.events import LogsInterrupted
from orbitsplit.records.export import write_history

LOG_PATTERNS = ["events.log", "history/reader.log", "history/relay-0.log", "**/*.log"]
DELETING_JOB = """
publish_version = coordinator.JobCoordinator.publish_version

def publish_and_delete(self, published):
    reason = publish_version(self, published)
    if published.version.info.number == 2:
        directory.with_name("injected").touch()
        min(directory.glob({pattern!r})).unlink()
    return reason

coordinator.JobCoordinator.publish_version = publish_and_delete
"""
# The checkpoint's child process finds the loss, before the job's own check and before any watermark.
DELETING_CHECKPOINT = """
durability.MIN_SYNC_INTERVAL_S = 1e9
commit_checkpoint = checkpoint_store.CheckpointStore.commit_checkpoint

def delete_and_commit(self, checkpoint, numbers):
    if checkpoint.version_count > 2:
        directory.with_name("injected").touch()
        (directory / "history/relay-0.log").unlink()
    commit_checkpoint(self, checkpoint, numbers)

def save_and_wait(self, checkpoint, numbers):
    save_if_due(self, checkpoint, numbers)
    self.finish_commit(timeout_s=600)

save_if_due = coordinator.Checkpointer.save_if_due
checkpoint_store.CheckpointStore.commit_checkpoint = delete_and_commit
coordinator.Checkpointer.save_if_due = save_and_wait
"""


@pytest.fixture(scope="module")
def complete_directory(tmp_path_factory):
    return resume_run(tmp_path_factory.mktemp("complete") / "run").path


def read_results(directory):
    run = load_run(directory)
    rows = [*run.read_history(), *run.read_link_rows(), *run.read_events()]
    return run.manifests, run.metrics, rows


def truncate_logs(directory, pattern):
    """Leave the run like a copy of a live job, whose watermark was copied after its logs."""
    (directory / "summary.json").unlink(missing_ok=True)
    mark_logs_synced(directory, json.loads((directory / "clock.json").read_text())["resume_us"])
    for path in directory.glob(pattern):
        os.truncate(path, path.stat().st_size // 2)


@pytest.mark.parametrize("pattern", LOG_PATTERNS)
def test_replay_restores_a_short_log(complete_directory, tmp_path, pattern):
    directory = shutil.copytree(complete_directory, tmp_path / "run")
    truncate_logs(directory, pattern)
    files = read_files(directory)
    with pytest.raises(InputError, match="were synced"):
        read_results(directory)
    with pytest.raises(InputError, match="other settings"):
        resume_run(directory, {"seed": 99})
    assert read_files(directory) == files
    assert resume_run(directory).verdict.passed
    assert read_results(directory) == read_results(complete_directory)


def test_sweep_restores_short_logs(tmp_path):
    directory = resume_sweep(tmp_path / "sweep").path / "jobs/seed-1"
    expected = read_results(directory)
    truncate_logs(directory, "**/*.log")
    resume_sweep(tmp_path / "sweep")
    assert read_results(directory) == expected


def test_cold_start_records_that_logs_have_lost_rows(tmp_path):
    directory = unpack_directory(2, "finished", tmp_path / "run")
    manifests = load_run(directory).manifests
    names = {f"links/{path.name}" for path in directory.glob("links/*.log") if path.stat().st_size}
    truncate_logs(directory, "links/*.log")
    run = resume_run(directory, {"stop.max_versions": 8})
    assert run.summary["replay_failure"]
    assert run.manifests[: len(manifests)] == manifests
    rows = [row for row in run.read_events() if isinstance(row, LogsInterrupted) and row.log_name]
    assert {row.log_name for row in rows} == names
    assert all(row.has_rebooted and row.synced_us < row.time_us for row in rows)
    assert any(check.omissions for check in run.verdict.checks)


def shorten_log(directory, pattern, is_deleted):
    """Halve or delete the longest log that matches `pattern`, and return its name."""
    path = max(directory.glob(pattern), key=os.path.getsize)
    os.truncate(path, path.stat().st_size // 2)
    if is_deleted:
        path.unlink()
    return str(path.relative_to(directory))


@pytest.mark.parametrize(
    ("pattern", "is_deleted"),
    [
        *itertools.product(
            ["links/satellite-*", "history/sensors-*", "history/relay-*"], [False, True]
        ),
        ("history/reader.log", False),
    ],
)
def test_short_log_of_a_complete_run_has_a_gap_after_a_cold_start(
    complete_directory, tmp_path, pattern, is_deleted
):
    directory = shutil.copytree(complete_directory, tmp_path / "run")
    name = shorten_log(directory, pattern, is_deleted)
    request_cold_start(directory)
    run = resume_run(directory, {"stop.max_versions": 8})
    assert (run.summary["cold_start_count"], run.final_version) == (1, 8)
    rows = [row for row in run.read_events() if isinstance(row, LogsInterrupted)]
    assert [row.log_name for row in rows if row.has_rebooted] == [name]
    assert run.verdict.passed, run.verdict.format_text()
    assert any(name in text for check in run.verdict.checks for text in check.omissions)


@pytest.mark.parametrize("is_deleted", [False, True])
def test_short_log_of_a_complete_run_has_no_gap_after_a_replay(
    complete_directory, tmp_path, is_deleted
):
    directories = [shutil.copytree(complete_directory, tmp_path / name) for name in "ab"]
    shorten_log(directories[0], "links/satellite-*", is_deleted)
    for directory in directories:
        assert resume_run(directory, {"stop.max_versions": 8}).verdict.passed
    assert read_results(directories[0]) == read_results(directories[1])


@pytest.mark.parametrize("pattern", ["history/relay-*.log", "history/sensors-*.log", "links/*.log"])
@pytest.mark.parametrize("interval_s", [0.001, 45])
def test_job_that_loses_a_log_is_repeated(complete_directory, tmp_path, pattern, interval_s):
    """No checkpoint may omit the log, since the job would continue from it without those rows."""
    injection = DELETING_JOB.format(pattern=pattern)
    assert_job_is_repeated(complete_directory, tmp_path, pattern, interval_s, injection)


def test_job_that_loses_a_log_during_a_checkpoint_is_repeated(complete_directory, tmp_path):
    pattern = "history/relay-*.log"
    assert_job_is_repeated(complete_directory, tmp_path, pattern, 0.001, DELETING_CHECKPOINT)


def assert_job_is_repeated(complete_directory, tmp_path, pattern, interval_s, injection):
    worker, overrides = tmp_path / "worker", {"runtime.checkpoint_interval_s": interval_s}
    summary = run_failing_job(worker, injection, overrides)
    assert summary["status"] == "failed"
    assert pattern.partition("*")[0] in summary["reason"]
    (launcher := tmp_path / "launcher").mkdir()
    for name in set(SETTINGS_NAMES).intersection(os.listdir(worker)):
        shutil.copy(worker / name, launcher)
    with pytest.raises(RestartError, match=f"the worker's result lacks .*{pattern[:5]}"):
        send_result(worker, launcher)
    assert resume_run(worker).verdict.passed
    assert read_results(worker) == read_results(complete_directory)


def test_result_that_loses_a_log_after_the_job_is_rejected(complete_directory, tmp_path):
    worker = shutil.copytree(complete_directory, tmp_path / "worker")
    (worker / "history/relay-0.log").unlink()
    (launcher := tmp_path / "launcher").mkdir()
    for name in SETTINGS_NAMES:
        shutil.copy(worker / name, launcher)
    with pytest.raises(RestartError, match=r"history/relay-0\.log"):
        send_result(worker, launcher)


@pytest.mark.parametrize("is_deleted", [False, True])
def test_export_names_a_short_log_of_a_complete_run(complete_directory, tmp_path, is_deleted):
    directory = shutil.copytree(complete_directory, tmp_path / "run")
    path = directory / "history/relay-0.log"
    os.truncate(path, path.stat().st_size - 1)
    if is_deleted:
        path.unlink()
    with pytest.raises(InputError, match=r"history/relay-0\.log is absent, or lacks rows"):
        write_history(load_run(directory), io.StringIO())
    actual, expected = io.StringIO(), io.StringIO()
    write_history(load_run(directory), actual, links=True)
    write_history(load_run(complete_directory), expected, links=True)
    assert actual.getvalue() == expected.getvalue() != ""

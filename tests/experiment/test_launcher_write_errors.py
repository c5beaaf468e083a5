"""A write of the launcher that fails or is interrupted is reported as such, and can be repeated."""

import errno
import shutil
from types import SimpleNamespace
from unittest.mock import Mock

import pytest
from tests.experiment.releases import read_file_states, resume_run
from tests.experiment.test_scheduler import run_scripted_job

from orbitsplit import load_run
from orbitsplit.experiment.execution.executor import Task, TaskResult
from orbitsplit.experiment.job import output_directory


def raise_no_space(*arguments):
    raise OSError(errno.ENOSPC, "No space left on device")


@pytest.fixture(scope="module")
def finished_directory(tmp_path_factory):
    return resume_run(tmp_path_factory.mktemp("finished") / "run").path


def test_change_of_labels_is_completed_after_an_interruption(
    finished_directory, tmp_path, monkeypatch
):
    directory = shutil.copytree(finished_directory, tmp_path / "run")
    overrides = {"energy.transmit_nj_per_bit": 50000}
    with monkeypatch.context() as patch, pytest.raises(OSError):
        patch.setattr(output_directory, "write_scenario", raise_no_space)
        resume_run(directory, overrides)
    resume_run(directory, overrides)
    assert load_run(directory).settings["energy"]["transmit_nj_per_bit"] == 50000
    files = read_file_states(directory)
    resume_run(directory, overrides)
    assert read_file_states(directory) == files


def test_job_fails_if_its_task_fails_after_the_summary(tmp_path):
    def execute_task(task, directory, task_count):
        (directory / "summary.json").write_text('{"status": "finished"}')
        return "failed"

    job, _ = run_scripted_job(tmp_path, False, execute_task)
    assert (job.summary["status"], job.summary["reason"]) == ("failed", "scripted")


def test_full_disk_of_the_launcher_is_not_the_loss_of_a_worker(tmp_path, monkeypatch):
    pytest.importorskip("distributed")
    from orbitsplit.experiment.sweep.cluster import remote_job, tasks

    def run_job(worker, attempt_id, should_wait, *arguments):
        attempt.progress.files = {"status.json": b"{}"}
        should_wait()

    monkeypatch.setattr(remote_job, "write_volatile", raise_no_space)
    task = Task(
        kind="job", directory=str(tmp_path), cache_directory=str(tmp_path), hang_timeout_s=1
    )
    calls = SimpleNamespace(run_job=run_job, send_inputs=lambda *_: ())
    attempt = remote_job.Attempt("worker")
    request = tasks.JobRequest(task, False, "session", "", None)
    job = remote_job.RemoteJob(request, calls, {attempt.progress.attempt_id: attempt}, None)
    job._run_attempt(attempt)
    assert job.result.outcome == "failed"
    assert "No space left" in job.result.reason


def test_refusal_by_a_worker_leaves_the_checkpoints_copy(tmp_path):
    pytest.importorskip("distributed")
    from orbitsplit.experiment.sweep.cluster import remote_job, tasks

    (tmp_path / "checkpoints/copy").mkdir(parents=True)
    task = Task(
        kind="job", directory=str(tmp_path), cache_directory=str(tmp_path), hang_timeout_s=1
    )
    attempt = remote_job.Attempt("worker")
    request = tasks.JobRequest(task, False, "session", "", None)
    job = remote_job.RemoteJob(request, Mock(), {attempt.progress.attempt_id: attempt}, None)
    job._call_worker = lambda *_: TaskResult(task=task, outcome="invalid_input")
    job._run_attempt(attempt)
    assert (job.result.outcome, job.result_attempt_id) == ("invalid_input", "")

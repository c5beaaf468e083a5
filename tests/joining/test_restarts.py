"""A joined command whose output directory has changed under it."""

import errno
import os
import shutil
import signal
import tempfile
from pathlib import Path

import pytest

from orbitsplit import InputError, load_run
from orbitsplit.errors import StorageUnavailableError
from orbitsplit.experiment.sweep.worker.checks import WorkerChecks
from orbitsplit.experiment.sweep.worker.outages import OutageMonitor
from orbitsplit.scenario.sections.control import Runtime

SHORT_LEASE = "runtime.lease_timeout_s = 1\n"


def fail_once(action):
    """Return a progress callback that calls `action` in a running sweep, and then fills the disk."""
    actions = [action]

    def report_progress(_):
        if actions:
            actions.pop()()
            raise OSError(errno.ENOSPC, "full")

    return report_progress


def test_command_that_wakes_does_not_undo_a_later_change(study, version_gate):
    study.write_sweep([1], 2, SHORT_LEASE)
    paused = study.start_command("--set=stop.max_versions=4", environment=version_gate.environment)
    paused.wait_until(lambda: study.read_entries("claimed"))
    paused.process.send_signal(signal.SIGSTOP)
    study.run_sweep()
    version_gate.allow_versions()
    paused.process.send_signal(signal.SIGCONT)
    assert "stop.max_versions was 2 and is now 4" in paused.expect_exit(2).stderr
    assert load_run(study.output / "jobs/seed-1").summary["version_count"] == 2


def test_restart_does_not_switch_to_an_edited_sweep(study):
    study.write_sweep([1], 2, SHORT_LEASE)
    edit = fail_once(lambda: study.write_sweep([1], 2, "training.batch_size = 2\n"))
    with pytest.raises(InputError, match="batch_size was 4 and is now 2"):
        study.run_sweep(progress_callback=edit)
    assert not study.read_entries("published")


def test_restart_starts_no_sweep_on_an_empty_mount_point(study):
    study.write_sweep([1], 2, SHORT_LEASE)
    unmount = fail_once(lambda: study.output.rename(study.directory / "unmounted"))
    with pytest.raises(StorageUnavailableError):
        study.run_sweep(progress_callback=unmount)
    assert not study.output.exists()


def test_unmount_during_the_checks_is_no_invalid_input(study, monkeypatch):
    study.write_sweep([1], 2, SHORT_LEASE)

    def unmount_and_refuse(_):
        study.output.rename(study.directory / "unmounted")
        raise InputError("data.npz: No such file or directory")

    monkeypatch.setattr(WorkerChecks, "check_first_jobs", unmount_and_refuse)
    with pytest.raises(StorageUnavailableError):
        study.run_sweep()
    assert not study.output.exists()


def test_check_that_fails_after_a_restart_is_repeated(study, monkeypatch):
    study.write_sweep([1], 2, SHORT_LEASE)

    def refuse_once(_):
        monkeypatch.undo()
        raise InputError("data.npz is absent")

    hide_data = fail_once(
        lambda: monkeypatch.setattr(WorkerChecks, "check_first_jobs", refuse_once)
    )
    assert study.run_sweep(progress_callback=hide_data).verdict.passed


def test_read_only_output_directory_is_an_outage(tmp_path):
    monitor = OutageMonitor("output", tmp_path / "local", Runtime())
    with monitor.tolerate_errors():
        raise OSError(errno.EROFS, "read-only", str(tmp_path / "output/file"))
    with pytest.raises(OSError), monitor.tolerate_errors():
        raise OSError(errno.EROFS, "read-only", str(tmp_path / "local/file"))


def test_job_directory_on_another_file_system_is_refused(study):
    study.write_sweep([1], 1, SHORT_LEASE)
    study.run_sweep(join=False)
    with tempfile.TemporaryDirectory(dir="/dev/shm") as other:
        if os.stat(other).st_dev == study.output.stat().st_dev:
            pytest.skip("/dev/shm is the file system of the output directory")
        (study.output / "jobs").symlink_to(Path(shutil.move(study.output / "jobs", other)))
        study.write_sweep([1, 2], 1, f"{SHORT_LEASE}runtime.cluster_timeout_s = 1\n")
        with pytest.raises(InputError, match="another file system"):
            study.run_sweep()
        assert study.run_sweep(join=False).verdict.passed


def test_job_that_may_not_be_verified_is_no_reason_to_requeue(study):
    study.write_sweep([1], 1, SHORT_LEASE)
    study.run_sweep(verify=False)
    (study.output / "jobs/seed-1").chmod(0o555)
    prefix = "exec setpriv --bounding-set=-dac_override" if os.geteuid() == 0 else "exec"
    assert "Permission denied" in study.start_command(shell_prefix=prefix).expect_exit(1).stderr


def test_restarts_end_if_a_stored_job_stays_unreadable(study):
    study.write_sweep([1], 1, SHORT_LEASE)
    study.run_sweep(verify=False)
    (path := study.output / "jobs/seed-1/events.log").unlink()
    path.mkdir()
    assert "8 attempts have failed" in study.start_command().expect_exit(75).stderr


def test_job_that_is_hidden_during_its_inspection_is_not_refused(study, monkeypatch):
    """As in an unmount that has ended when the command gets the refusal."""

    def inspect_hidden_job(self):
        monkeypatch.undo()
        (study.output / "jobs/seed-1").rename(study.directory / "hidden")
        try:
            self.inspect_jobs()
        finally:
            (study.directory / "hidden").rename(study.output / "jobs/seed-1")

    study.write_sweep([1], 1)
    study.run_sweep()
    study.write_sweep([1], 2)
    monkeypatch.setattr(
        "orbitsplit.experiment.sweep.scheduler.Scheduler.inspect_jobs", inspect_hidden_job
    )
    assert study.run_sweep().verdict.passed

"""Every writer of a joined sweep goes through its log, even where locks are local to a machine."""

import errno
import os
import signal
from types import SimpleNamespace

import pytest
from tests.cluster.loopback import patch_environment
from tests.experiment.studies import STRATEGY_SETTINGS, format_strategy, write_files
from tests.joining.test_restarts import SHORT_LEASE, fail_once

from orbitsplit import InputError, read_status, run_job
from orbitsplit.errors import StorageUnavailableError
from orbitsplit.experiment.sweep.joining import command
from orbitsplit.experiment.sweep.joining.final_report import publish_final_report
from orbitsplit.experiment.sweep.joining.shared_directory import SharedDirectory, open_leases
from orbitsplit.experiment.sweep.log.entries import (
    Claimed,
    JobAdded,
    Joined,
    Left,
    Published,
    Released,
)
from orbitsplit.experiment.sweep.log.heartbeats import HeartbeatMonitor
from orbitsplit.experiment.sweep.log.membership import Membership
from orbitsplit.experiment.sweep.log.status import LogStatus
from orbitsplit.experiment.sweep.worker.held_job import HeldJob
from orbitsplit.records.record_reader import read_record


def extend_job(study, **options):
    directory, options = study.output / "jobs/seed-1", {"report": False} | options
    overrides = ["stop.max_versions=3"]
    return run_job(
        directory / "scenario.toml",
        directory,
        overrides=overrides,
        resume=True,
        process_limit=1,
        **options,
    )


@pytest.fixture
def join_members(tmp_path):
    members = []

    def join_members(count):
        for _ in range(count):
            members.append(member := Membership(open_leases(tmp_path), str(len(members)), 1, 60))
            assert member.log.append_entry(member.create_joined_entry(""))
        return members

    (tmp_path / "jobs").mkdir()
    yield join_members
    for member in members:
        member.heartbeat.close()


def test_run_is_refused_until_the_lease_of_another_machine_has_expired(study):
    study.write_sweep([1], 1)
    study.run_sweep()
    (log := open_leases(study.output)).read_entries()
    assert log.append_entry(Joined("other", log.state.generation_id, "node2", 7, 1, 1000))
    (path := study.output / ".orbitsplit-leases/heartbeats/other.1").touch()
    with pytest.raises(InputError, match="in use by process 7 on node2"):
        extend_job(study)
    os.utime(path, (0, path.stat().st_mtime - 1001))
    assert extend_job(study).summary["version_count"] == 3


def test_job_with_another_machines_paths_is_not_pending(study):
    for name in ("first", "second"):
        write_files(study.directory / name, {"strategy.py": format_strategy("", "1")})
    study.write_sweep([1], 1, STRATEGY_SETTINGS.replace("strategy.py", "first/strategy.py"))
    study.run_sweep()
    path = study.output / "sweep.json"
    path.write_bytes(read_record(study.output, path.name).replace(b"/first/", b"/second/"))
    directory = study.output / "jobs/seed-1"
    run_job(directory / "scenario.toml", directory, resume=True, report=False)
    assert read_status(study.output)["state"] == "finished"


def test_joined_command_is_refused_while_a_job_runs_by_itself(study, version_gate):
    study.write_sweep([1], 1)
    study.run_sweep()
    directory = study.output / "jobs/seed-1"
    run = study._start(
        *("run", directory / "scenario.toml", "--output", directory, "--resume", "--processes=1"),
        *("--no-report", "--set=stop.max_versions=3"),
        environment=version_gate.environment,
    )
    run.wait_until(version_gate.blocked_path.exists)
    (directory / ".orbitsplit-lock").unlink()  # Another machine would not see the lock.
    with pytest.raises(InputError, match=f"another launcher, process {run.process.pid}"):
        study.run_sweep(overrides=["stop.max_versions=3"])
    run.process.send_signal(signal.SIGTERM)
    run.expect_exit(130)
    assert study.run_sweep(overrides=["stop.max_versions=3"]).verdict.passed


@pytest.mark.parametrize("is_checked", [False, True], ids=["while_drawing", "after_its_check"])
def test_expired_command_replaces_no_report(tmp_path, join_members, monkeypatch, is_checked):
    stale, current = (
        SharedDirectory(tmp_path, item.log, item.worker_id) for item in join_members(2)
    )
    stale.log.read_entries()
    names = ("report.html", "figures/map.csv")

    def publish_current_report():
        monkeypatch.undo()
        assert current.log.append_entry(Left(stale.worker_id, "lost"))
        files = dict.fromkeys(names, "current")
        publish_final_report(current, b"current", lambda directory: write_files(directory, files))

    def replace_late(source, target, replace=os.replace):
        publish_current_report()
        replace(source, target)

    def write_stale_page(directory):
        if is_checked:
            monkeypatch.setattr(os, "replace", replace_late)
        else:
            publish_current_report()
        write_files(directory, dict.fromkeys(names, "stale"))

    publish_final_report(stale, b"stale", write_stale_page)
    assert {(tmp_path / name).read_text() for name in (*names, "results.csv")} == {"current"}


# The process that writes the sweep's figures waits at the first, wherever that is written.
BLOCKED_FIGURE = """
import pathlib, sys, time

def wait_at_figure(event, arguments):
    if event == "open" and "/figures/" in (path := str(arguments[0])) and "/jobs/" not in path:
        pathlib.Path({directory!r}, "blocked").touch()
        while not pathlib.Path({directory!r}, "released").exists():
            time.sleep(0.05)

sys.addaudithook(wait_at_figure)
"""


def test_command_that_is_paused_while_it_draws_changes_no_later_report(study, tmp_path):
    def read_report_files():
        paths = [study.output / "report.html", study.output / "results.csv"]
        return {path: path.read_bytes() for path in (*paths, *study.output.glob("figures/*"))}

    study.write_sweep([1], 1, SHORT_LEASE)
    source = BLOCKED_FIGURE.format(directory=str(tmp_path))
    paused = study.start_command(
        "--report", environment=patch_environment(tmp_path / "patch", source)
    )
    paused.wait_until((tmp_path / "blocked").exists)
    paused.process.send_signal(signal.SIGSTOP)
    study.start_command("--report", "--set=stop.max_versions=3").expect_exit(0)
    files = read_report_files()
    (tmp_path / "released").touch()
    paused.process.send_signal(signal.SIGCONT)
    paused.expect_exit(2)
    assert len(files) > 2 and read_report_files() == files


def test_command_that_joins_again_keeps_its_snapshot(study):
    source = format_strategy('GAIN = float(Path("gain.txt").read_text())')
    write_files(study.directory, {"strategy.py": source, "gain.txt": "1"})
    study.write_sweep([1], 2, STRATEGY_SETTINGS + SHORT_LEASE)
    edit = fail_once(lambda: write_files(study.directory, {"gain.txt": "0.01"}))
    assert study.run_sweep(progress_callback=edit).verdict.passed
    write_files(study.directory, {"gain.txt": "1"})
    study.assert_undisturbed_result()


def test_failure_is_final_only_once_every_command_has_tried(join_members, tmp_path):
    """Each has succeeded before its machine broke. Their heartbeats do not matter."""
    members = join_members(3)
    job = SimpleNamespace(name="job", directory=tmp_path, state="ended", size=None)
    job.summary = {"status": "failed", "reason": "broken"}
    for member in members:
        log, own_id = member.log, member.worker_id
        assert log.append_entry(JobAdded(own_id, "", "")) and log.append_entry(
            Claimed(own_id, (own_id,))
        )
        assert log.append_entry(Published(own_id, own_id, log.state.last_epoch))
    assert log.append_entry(JobAdded("job", "", ""))
    for member in members:
        assert member.log.append_entry(Claimed(member.worker_id, ("job",)))
        lease = member.log.state.leases["job"]
        view = HeldJob(job, lease).create_view(member.log.state)
        assert view.is_failure_final == (member is members[-1])
        assert member.log.append_entry(Released(member.worker_id, "job", lease.epoch, "broken"))


def test_status_survives_a_departure_between_two_observations(tmp_path, join_members, monkeypatch):
    _, leaving = members = join_members(2)
    (log := open_leases(tmp_path)).read_entries()
    observe_workers = HeartbeatMonitor.observe_workers

    def observe_once(monitor):
        if leaving.worker_id in monitor.observations and leaving.log.append_entry(
            Left(leaving.worker_id, "interrupted")
        ):
            log.read_entries()
            return False  # The next observation is not due.
        return observe_workers(monitor)

    monkeypatch.setattr(HeartbeatMonitor, "observe_workers", observe_once)
    assert LogStatus(log, "command").describe_workers()
    assert list(log.state.workers) == [members[0].worker_id]


def test_sweep_that_is_read_only_at_the_start_is_retryable(study, monkeypatch):
    study.write_sweep([1], 1, SHORT_LEASE)

    def fail_to_lock(*_):
        raise InputError("cannot use output directory") from OSError(errno.EROFS, "read-only")

    with monkeypatch.context() as patch, pytest.raises(InputError):  # It is no sweep yet.
        patch.setattr(command, "lock_output_directory", fail_to_lock)
        study.run_sweep()
    study.run_sweep()
    monkeypatch.setattr(command, "lock_output_directory", fail_to_lock)
    with pytest.raises(StorageUnavailableError):
        study.run_sweep()

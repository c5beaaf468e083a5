"""A command whose output path comes to name another run neither changes nor reports that run."""

import contextlib
import os
import signal
import subprocess
import sys
import time

import psutil
import pytest
from tests.cluster.loopback import wait_until
from tests.experiment.studies import (
    STRATEGY_SETTINGS,
    format_strategy,
    run_study,
    sweep_study,
    write_study,
)

from orbitsplit import load_run
from orbitsplit.errors import JobError

FILES = {"sweep.toml": 'base = "scenario.toml"\ngrid.seed = [1]'}


def read_files(directory):
    return {path: path.read_bytes() for path in directory.rglob("*") if path.is_file()}


def create_callback(action):
    """It calls `action` once, when the job's process has written its summary."""
    calls = []

    def handle_progress(jobs):
        if jobs[0].state == "running" and not calls:
            wait_until((jobs[0].directory / "summary.json").exists)
            calls.append(action())

    return handle_progress


@pytest.mark.parametrize("start_study", [run_study, sweep_study])
def test_other_run_at_the_path_of_a_moved_one_stays_unchanged(tmp_path, start_study):
    def replace_output():
        (tmp_path / "out").rename(tmp_path / "moved")
        expected.update(read_files((tmp_path / "other").rename(tmp_path / "out")))

    expected = {}
    start_study(write_study(tmp_path, "", FILES), "other", overrides=["stop.max_versions=1"])
    with pytest.raises(JobError, match="was moved or deleted"):
        start_study(
            tmp_path, "out", verify=False, progress_callback=create_callback(replace_output)
        )
    assert read_files(tmp_path / "out") == expected


def test_job_ends_without_its_suspended_launcher(tmp_path):
    header = f"""
        import os

        def wait_at_version(version):
            if version == 2 and os.getenv("WAITS"):
                os.system(f"echo {{os.getpid()}} > {tmp_path}/new; mv {tmp_path}/new {tmp_path}/pid; sleep 9999")
            return 1
        """
    files = {"strategy.py": format_strategy(header, "wait_at_version(summary.version)")}
    study = write_study(tmp_path / "study", STRATEGY_SETTINGS, files)
    run_study(study, "other")
    command = [sys.executable, "-m", "orbitsplit", "run", "scenario.toml", "--output=out"]
    command += ["--processes=1", "--set=runtime.hang_timeout_s=9999"]
    with subprocess.Popen(command, cwd=study, env=os.environ | {"WAITS": "1"}) as launcher:
        try:
            wait_until((tmp_path / "pid").exists)
            launcher.send_signal(signal.SIGSTOP)
            (study / "out").rename(study / "moved")
            expected = read_files((study / "other").rename(study / "out"))
            wait_until(lambda: not os.path.exists(f"/proc/{int((tmp_path / 'pid').read_text())}"))
            launcher.send_signal(signal.SIGCONT)
            assert launcher.wait() == 1 and read_files(study / "out") == expected
        finally:
            launcher.kill()


@pytest.mark.parametrize("attempt", range(16))
def test_job_writes_nothing_before_it_is_ended(tmp_path, attempt):
    """In about 40% of the attempts, a node's disk notices the replacement before the first write."""
    assert_unchanged_after_late_check(tmp_path)


def assert_unchanged_after_late_check(tmp_path):
    """The launcher and the fork server, which is the job's parent, are late with their checks."""
    wait = f"cd {tmp_path}; echo $PIDS > new; mv new pid; until [ -e swapped ]; do sleep 0.05; done"
    header = f"""
        import os

        def wait_at_version(version):
            if version == 2 and os.getenv("WAITS"):
                os.system(f"PIDS='{{os.getpid()}} {{os.getppid()}}'; " + {wait!r})
            return 1
        """
    files = {"strategy.py": format_strategy(header, "wait_at_version(summary.version)")}
    run_study(study := write_study(tmp_path / "study", STRATEGY_SETTINGS, files), "other")
    command = [sys.executable, "-m", "orbitsplit", "run", "scenario.toml", "--output=out"]
    environment = os.environ | {"WAITS": "1"}
    with subprocess.Popen([*command, "--processes=1"], cwd=study, env=environment) as launcher:
        wait_until((tmp_path / "pid").exists)
        job_pid, server_pid = map(int, (tmp_path / "pid").read_text().split())
        process_ids, job = (launcher.pid, server_pid), psutil.Process(job_pid)
        try:
            for process_id in process_ids:
                os.kill(process_id, signal.SIGSTOP)
            (study / "out").rename(study / "moved")
            expected = read_files((study / "other").rename(study / "out"))
            (tmp_path / "swapped").touch()
            deadline_s = time.monotonic() + 20
            with contextlib.suppress(FileNotFoundError):  # The job has replaced a temporary file.
                while read_files(study / "out") == expected and time.monotonic() < deadline_s:
                    if job.status() == psutil.STATUS_ZOMBIE:
                        break
                    time.sleep(0.1)
        finally:
            for process_id in reversed(process_ids):
                os.kill(process_id, signal.SIGCONT)
    assert read_files(study / "out") == expected


@pytest.mark.parametrize(("start_study", "name"), [(run_study, ""), (sweep_study, "jobs/seed-1")])
def test_new_target_of_a_symbolic_link_does_not_affect_the_command(tmp_path, start_study, name):
    def replace_link():
        (tmp_path / "current").unlink()
        (tmp_path / "current").symlink_to("second")

    start_study(write_study(tmp_path, "", FILES), "second/out", overrides=["stop.max_versions=1"])
    expected = read_files(tmp_path / "second")
    (tmp_path / "first").mkdir()
    (tmp_path / "current").symlink_to("first")
    result = start_study(tmp_path, "current/out", progress_callback=create_callback(replace_link))
    assert result.path == tmp_path / "first/out" and result.verdict.passed
    assert load_run(tmp_path / "first/out" / name).summary["version_count"] == 2
    assert read_files(tmp_path / "second") == expected


@pytest.mark.parametrize(
    "action", ["path.write_text('new')", "path.unlink()", "path.rename(path.with_name('other'))"]
)
def test_guard_refuses_a_path_in_the_replacement(tmp_path, action):
    """It runs in another process, because an audit hook cannot be removed."""
    for name in ("out", "other"):
        (tmp_path / name).mkdir()
        (tmp_path / name / "file").write_text(name)
    script = (
        "from pathlib import Path; from orbitsplit.records.directory_guard import DirectoryGuard; "
        "path = Path('out/file').absolute(); guard = DirectoryGuard(path.parent); path.read_text(); "
        f"path.parent.rename('moved'); Path('other').rename('out'); {action}"
    )
    command = [sys.executable, "-c", script]
    process = subprocess.run(command, cwd=tmp_path, capture_output=True, text=True)
    assert "JobError: another directory has replaced" in process.stderr
    assert read_files(tmp_path / "out") == {tmp_path / "out/file": b"other"}

"""`sweep --join` through real commands."""

import csv
import os
import shutil
import signal

import pytest
from tests.experiment.studies import (
    STRATEGY_SETTINGS,
    format_strategy,
    read_artifact_words,
    write_files,
)
from tests.joining.conftest import read_digests
from tests.record_edits import write_run_info

from orbitsplit import InputError, load_run, read_status, verify_run
from orbitsplit.cli.formatting import format_status
from orbitsplit.experiment.sweep.joining import generation
from orbitsplit.experiment.sweep.scheduler import Scheduler
from orbitsplit.experiment.sweep.worker import checks, platforms
from orbitsplit.records.machine import Platform

FREQUENT_CHECKPOINTS = "runtime.checkpoint_interval_s = 0.1\n"
NO_CHECKPOINTS = "runtime.checkpoint_interval_s = 1e6\n"
# Under load, two commands can start further apart than `ARRIVAL_DELAY_S`, and so not together.
LONG_ARRIVAL_DELAY = """
if "--join" in sys.orig_argv:
    from orbitsplit.experiment.sweep.worker import worker

    worker.ARRIVAL_DELAY_S = 240
"""


def wait_for_version(study, command, version):
    """Return the status in which a job has reached `version`."""
    statuses = []

    def has_version():
        statuses.append(
            read_status(study.output) if study.read_entries("claimed") else {"jobs": {}}
        )
        return any((job["version"] or 0) >= version for job in statuses[-1]["jobs"].values())

    command.wait_until(has_version)
    return statuses[-1]


def count_held_jobs(study):
    return sorted(len(command["jobs"]) for command in read_status(study.output)["commands"])


def test_commands_that_start_together_share_the_jobs_and_leave_an_ordinary_sweep(
    study, version_gate
):
    study.write_sweep([1, 2], 6)
    with version_gate.limit_path.with_name("sitecustomize.py").open("a") as stream:
        stream.write(LONG_ARRIVAL_DELAY)
    commands = [study.start_command("--report", environment=version_gate.environment) for _ in "ab"]
    commands[0].wait_until(lambda: len(study.read_entries("claimed")) >= 2)
    version_gate.advance_until(lambda: count_held_jobs(study) == [1, 1], range(6), 240)
    assert "in use by another launcher" in study.start_command(join=False).expect_exit(2).stderr
    version_gate.allow_versions()
    for command in commands:
        assert "Jobs: 2 finished" in command.expect_exit(0).stdout
    with (study.output / "results.csv").open(newline="") as stream:
        assert [row["verified"] for row in csv.DictReader(stream)] == ["true", "true"]
    assert (study.output / "report.html").exists()
    assert read_status(study.output)["state"] == "finished"
    assert verify_run(study.output / "jobs/seed-1").passed
    study.write_sweep([1, 2], 7)
    study.run_sweep(join=False)
    assert "commands" not in read_status(study.output)
    study.assert_undisturbed_result()


def test_late_command_gets_a_running_job(study):
    study.write_sweep([1, 2], 5000, f"runtime.lease_timeout_s = 24\n{NO_CHECKPOINTS}")
    cores = sorted(os.sched_getaffinity(0))  # The planner moves a job only to cores that it needs.
    first = study.start_command(shell_prefix=f"exec taskset -c {cores[0]}")
    first.wait_until(lambda: len(study.read_entries("claimed")) == 2)
    wait_for_version(study, first, 2)
    second = study.start_command(shell_prefix=f"exec taskset -c {cores[-1]}")
    second.wait_until(lambda: count_held_jobs(study) == [1, 1])
    assert len(study.read_entries("released")) == 1
    first.wait_until(study.list_checkpoints)


@pytest.mark.parametrize("join", [True, False])
def test_sigterm_publishes_a_checkpoint_from_which_any_command_continues(study, join):
    write_files(study.directory, {"external/gain.txt": "1", "strategy.py": LOGGING_STRATEGY})
    external = f'files.external = ["{study.directory}/external"]\n'
    study.write_sweep([1], 5000, STRATEGY_SETTINGS + NO_CHECKPOINTS + external)
    command = study.start_command()
    wait_for_version(study, command, 3)
    for process in (*command.list_descendants(), command.process):
        process.send_signal(signal.SIGTERM)
    command.expect_exit(130)
    status = read_status(study.output)
    job = status["jobs"]["seed-1"]
    assert [status["state"], status["commands"][0]["state"], job["state"]] == ["interrupted"] * 3
    assert job["version"] >= 3 and job["waiting_for"] == "a command; none is running"
    [checkpoint_path] = study.list_checkpoints()
    assert int(checkpoint_path.parent.name) > 0
    with (study.output / "results.csv").open(newline="") as stream:
        assert [row["status"] for row in csv.DictReader(stream)] == ["interrupted"]
    # A former holder that wakes can leave a later checkpoint that is damaged.
    stale_name = f"{0:09d}/checkpoints/{'9' * 15}/manifest"
    write_files(checkpoint_path.parents[3], {stale_name: "damaged"})
    version_count = job["version"] + 20
    study.write_sweep([1], version_count, STRATEGY_SETTINGS + NO_CHECKPOINTS + external)
    (study.directory / "strategy.py").write_text(
        LOGGING_STRATEGY.replace("return fl", "return -fl")
    )
    assert study.run_sweep(join=join, use_snapshot=True).verdict.passed
    (study.directory / "strategy.py").write_text(LOGGING_STRATEGY)
    assert not study.list_checkpoints()
    first_words, second_words = (
        (path / "versions.log").read_text().split()
        for path in sorted(study.output.glob("jobs/*/artifacts/*/*"))
    )
    assert "2" in first_words and "2" not in second_words[2:]
    assert str(version_count) in read_artifact_words(study.output, "versions.log")
    study.assert_undisturbed_result()


LOGGING_STRATEGY = format_strategy(
    """
    def log_version(version):
        with open("versions.log", "a") as stream:
            print(version, file=stream)
        return float(Path("external/gain.txt").read_text())
    """,
    "log_version(summary.version)",
)


def test_status_names_a_silent_holder_whose_job_another_then_finishes(study, version_gate):
    study.write_sweep([1], 4, f"runtime.lease_timeout_s = 4\n{FREQUENT_CHECKPOINTS}")
    version_gate.allow_versions(2)
    paused = study.start_command(environment=version_gate.environment)
    status = wait_for_version(study, paused, 2)
    assert status["jobs"]["seed-1"]["launcher_pid"] == paused.process.pid
    assert f"Process {paused.process.pid} on " in format_status(status)
    paused.process.send_signal(signal.SIGSTOP)
    status = read_status(study.output)
    assert [status["state"], status["commands"][0]["state"]] == ["interrupted", "silent"]
    version_gate.allow_versions()  # Its job ends too.
    study.run_sweep()
    inode = (study.output / "jobs/seed-1/summary.json").stat().st_ino
    paused.process.send_signal(signal.SIGCONT)
    paused.expect_exit(0)
    assert (study.output / "jobs/seed-1/summary.json").stat().st_ino == inode
    study.assert_undisturbed_result()


def test_command_that_differs_from_a_live_one_says_why(study, monkeypatch):
    source = format_strategy('GAIN = float(Path("gain" + ".t" + "xt").read_text())')
    write_files(study.directory, {"strategy.py": source, "gain.txt": "1"})
    study.write_sweep([1], 5000, STRATEGY_SETTINGS + FREQUENT_CHECKPOINTS)
    wait_for_version(study, study.start_command(), 1)

    def expect_refusal(pattern, **options):
        with pytest.raises(InputError, match=pattern):
            study.run_sweep(**options)

    expect_refusal("training.batch_size was 4 and is now 2", overrides=["training.batch_size=2"])
    expect_refusal("cannot be combined", cluster="tcp://127.0.0.1:1")
    (study.directory / "strategy.py").write_text(source + "\n")
    expect_refusal(r"cannot join process \d+ .*strategy\.factory .* has changed")
    (study.directory / "strategy.py").write_text(source)
    with monkeypatch.context() as patch:
        patch.setattr(generation, "SOURCE_DIGEST", "other")
        expect_refusal("another version of orbitsplit")
    own = platforms.describe_platform()
    for platform, pattern in [
        (Platform("other", own.cpu, own.libraries), 'instruction set .* has "other"'),
        (Platform(own.instruction_set, own.cpu, "numpy 1"), "this command has numpy 1"),
    ]:
        monkeypatch.setattr(platforms, "describe_platform", lambda _, platform=platform: platform)
        expect_refusal(pattern)
    assert len(study.read_entries("joined")) == 1


def test_file_that_changed_after_the_first_command_started_reaches_no_result(study, version_gate):
    source = format_strategy('GAIN = float(next(Path().glob("gai*")).read_text())')
    write_files(study.directory, {"strategy.py": source, "gain": "1"})
    study.write_sweep([1, 2], 3, STRATEGY_SETTINGS)
    first = study.start_command(environment=version_gate.environment)
    first.wait_until(lambda: study.read_entries("joined"))
    first.process.send_signal(signal.SIGSTOP)
    (study.directory / "gain").write_text("0.5")
    with pytest.raises(InputError, match="gain has changed since the sweep's first command"):
        study.run_sweep()
    assert not study.read_entries("published")


def test_sweep_is_extended_relabelled_and_verified_and_copies_equal_jobs(study):
    study.write_sweep([1], 2, "stop.max_time_s = 1e5\ngrid.energy.transmit_nj_per_bit = [10, 20]\n")
    study.run_sweep(verify=False)
    first, second = (load_run(path).summary for path in study.output.glob("jobs/*"))
    assert first == second
    directory = next(study.output.glob("jobs/*"))
    inode = (directory / "summary.json").stat().st_ino
    assert study.run_sweep().verdict.passed
    assert (directory / "summary.json").stat().st_ino == inode
    (directory / "notes.txt").write_text("mine")
    assert study.run_sweep(overrides=["stop.max_time_s=1e6"]).verdict.passed
    assert load_run(directory).settings["stop"]["max_time_s"] == 1e6
    study.write_sweep([1], 4, "grid.energy.transmit_nj_per_bit = [10, 20]\n")
    assert [row["version_count"] for row in study.run_sweep().rows] == [4, 4]
    assert (directory / "notes.txt").read_text() == "mine"
    shutil.rmtree(directory)
    study.run_sweep()
    study.assert_undisturbed_result()


def test_job_is_checked_only_if_this_command_may_run_it(study, monkeypatch, version_gate):
    study.write_sweep([1, 2, 3], 1, "runtime.lease_timeout_s = 1e5\n")  # It delays a handover too.
    core = min(os.sched_getaffinity(0))
    other = study.start_command(
        "--no-verify", environment=version_gate.environment, shell_prefix=f"exec taskset -c {core}"
    )
    other.wait_until(lambda: len(study.read_entries("claimed")) >= 2)
    held_names = {entry["job_name"] for entry in study.read_entries("claimed")}
    monkeypatch.setattr(checks, "FIRST_CHECKS_PER_CORE", 0)

    def release_other_command(jobs):
        if any(job.state == "ended" for job in jobs) and version_gate.limit_path.exists():
            assert {job.name for job in jobs if not job.is_checked} == held_names
            version_gate.limit_path.unlink()

    assert len(study.run_sweep(progress_callback=release_other_command).verdict.jobs) == 3
    other.expect_exit(0)


def test_job_that_is_replaced_during_its_inspection_causes_no_refusal(study, monkeypatch):
    study.write_sweep([1], 2)
    study.run_sweep()
    study.write_sweep([1], 3, "runtime.lease_timeout_s = 600\n")

    def inspect_during_replacement(_):
        monkeypatch.undo()
        study.start_command().expect_exit(0)
        raise InputError("job seed-1 has no checkpoint of this build")

    monkeypatch.setattr(Scheduler, "inspect_jobs", inspect_during_replacement)
    assert study.run_sweep().rows[0]["version_count"] == 3


def test_failed_job_is_retried_once_and_replaces_no_result(study):
    source = format_strategy("import os", "(1 / (summary.version < int(os.environ['LIMIT'])))")
    write_files(study.directory, {"strategy.py": source})
    study.write_sweep([1], 2, STRATEGY_SETTINGS)
    command = study.start_command("--report", environment={"LIMIT": "2"}).expect_exit(1)
    assert "ZeroDivisionError" in command.stderr and len(study.read_entries("claimed")) == 2
    assert load_run(study.output / "jobs/seed-1").summary["status"] == "failed"
    assert read_status(study.output)["jobs"]["seed-1"]["state"] == "failed"
    study.start_command(environment={"LIMIT": "6"}).expect_exit(0)
    digests = read_digests(study.output)
    study.start_command("--set=stop.max_versions=9", environment={"LIMIT": "6"}).expect_exit(1)
    assert "ZeroDivisionError" in (study.output / "results.csv").read_text()
    assert read_digests(study.output) == digests
    assert load_run(study.output / "jobs/seed-1").summary["status"] == "finished"


def test_job_that_has_no_verdict_is_not_verified_without_end(study):
    """One has failed without a verification, and the other's records cannot be verified."""
    source = format_strategy("", "1", "(1 / (clip_count < self.limit))").replace(
        "(self):\n", "(self, limit: int):\n        self.limit = limit\n", 1
    )
    write_files(study.directory, {"strategy.py": source})
    study.write_sweep([1], 2, f"{STRATEGY_SETTINGS}grid.strategy.arguments.limit = [0, 1000]\n")
    study.run_sweep(verify=False)
    write_run_info(study.output / "jobs/seed-1_limit-1000", {})
    commands = [study.start_command() for _ in "ab"]
    for command in commands:
        assert "Jobs: 1 failed, 1 finished" in command.expect_exit(1).stdout


def test_broken_machines_fail_no_job_while_a_working_one_is_busy(study, version_gate):
    source = format_strategy("import os", "(1 / int(os.environ['DIVISOR']))")
    write_files(study.directory, {"strategy.py": source})
    study.write_sweep([1, 2, 3], 2, STRATEGY_SETTINGS)
    core = min(os.sched_getaffinity(0))  # On it, the working command has room for two jobs.
    commands = [
        study.start_command(
            environment=version_gate.environment | {"DIVISOR": "1"},
            shell_prefix=f"exec taskset -c {core}",
        )
    ]
    commands[0].wait_until(lambda: study.read_entries("claimed"))
    commands += [study.start_command(environment={"DIVISOR": "0"}) for _ in "ab"]
    commands[0].wait_until(lambda: len(study.read_entries("released")) >= 2)
    version_gate.allow_versions()
    for command in commands:
        command.expect_exit(0)


def test_finished_sweep_stays_finished_if_a_late_command_is_killed(study):
    study.write_sweep([1], 1)
    study.run_sweep()

    def interrupt_command(_):
        raise KeyboardInterrupt

    with pytest.raises(KeyboardInterrupt):
        study.run_sweep(progress_callback=interrupt_command)
    assert read_status(study.output)["state"] == "finished"


@pytest.mark.parametrize("is_typed", [True, False])
def test_full_local_disk_ends_the_command_as_retryable(study, is_typed):
    error = "OSError(errno.ENOSPC, 'full')" if is_typed else "ValueError('No space left on device')"
    source = format_strategy(f"import errno\ndef fail():\n    raise {error}", "fail()")
    write_files(study.directory, {"strategy.py": source})
    study.write_sweep([1], 2, f"{STRATEGY_SETTINGS}runtime.lease_timeout_s = 0.5\n")
    study.start_command().expect_exit(75 if is_typed else 1)
    assert bool(study.read_entries("published")) != is_typed

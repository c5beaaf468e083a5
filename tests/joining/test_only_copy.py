"""No outage, failure or refusal of a joined sweep costs a result or a user's file."""

import errno
import hashlib
import os
import signal
import subprocess
from pathlib import Path

import numpy as np
import psutil
import pytest
from tests.experiment.studies import (
    MODEL_SETTINGS,
    STRATEGY_SETTINGS,
    format_model,
    format_strategy,
    list_artifacts,
    read_artifact_words,
    write_files,
)
from tests.experiment.test_checksums import flip_bit
from tests.experiment.test_deletion import read_files
from tests.experiment.test_former_inputs import ARRAYS, write_data_scenario
from tests.joining.test_commands import FREQUENT_CHECKPOINTS, wait_for_version
from tests.joining.test_restarts import SHORT_LEASE

from orbitsplit import InputError, load_run
from orbitsplit.experiment.execution.local_executor import LocalExecutor
from orbitsplit.experiment.job.transfer import Epoch, result_staging, upload_artifacts
from orbitsplit.experiment.sweep.joining.joined_worker import JoinedWorker
from orbitsplit.experiment.sweep.joining.shared_directory import open_leases
from orbitsplit.records.checksums import RecordChecker

UNPRIVILEGED = "exec setpriv --bounding-set=-dac_override" if os.geteuid() == 0 else "exec"
FAILING_STRATEGY = format_strategy(
    """
    import os

    def log_version(version):
        with open("versions.log", "a") as stream:
            print(version, file=stream)
        return 1 / (version != int(os.environ.get("FAILING_VERSION", -1)))
    """,
    "log_version(summary.version)",
)


def find_local_directory(command):
    paths = (Path(item.path) for item in psutil.Process(command.process.pid).open_files())
    return next(path for path in paths if path.match("orbitsplit-jobs-*/jobs/seed-1/*")).parents[2]


def test_extension_keeps_read_only_directories(study):
    study.write_sweep([1], 1)
    study.run_sweep()
    files = {"submitted/table.csv": "0.85", "versions/plot.png": "mine"}
    directory = write_files(study.output / "jobs/seed-1", files)
    for name in ("submitted", "versions", "audit"):
        (directory / name).chmod(0o555)
    study.start_command("--set=stop.max_versions=3", shell_prefix=UNPRIVILEGED).expect_exit(0)
    assert load_run(directory).summary["version_count"] == 3
    assert {name: (directory / name).read_text() for name in files} == files
    assert (directory / "submitted").stat().st_mode & 0o777 == 0o555


def test_extension_replaces_a_read_only_job(study):
    study.write_sweep([1], 1)
    study.run_sweep()
    directory = write_files(study.output / "jobs/seed-1", {"notes.txt": "mine"})
    write_files(directory, {"checkpoints/blobs/nested/blob": ""})
    subprocess.run(["chmod", "-R", "a-w", directory], check=True)
    study.start_command("--set=stop.max_versions=3", shell_prefix=UNPRIVILEGED).expect_exit(0)
    assert load_run(directory).summary["version_count"] == 3
    assert (directory / "notes.txt").read_text() == "mine"
    assert not list(study.output.glob("installing.*"))


@pytest.mark.parametrize("failing_version", [1, 2])
def test_changed_job_need_not_have_its_former_payloads(study, failing_version):
    write_files(study.directory, {"strategy.py": FAILING_STRATEGY})
    study.write_sweep([1], 3, f"record.payloads = true\n{STRATEGY_SETTINGS}")
    study.start_command(environment={"FAILING_VERSION": str(failing_version)}).expect_exit(1)
    directory = study.output / "jobs/seed-1"
    names = set(os.listdir(directory / "payloads/by-digest"))
    study.run_sweep(overrides=["training.batch_size=3"])
    assert names and load_run(directory).summary["version_count"] == 3
    kept_names = {path.name for path in directory.glob("superseded/1/payloads/by-digest/*")}
    assert kept_names == (names if failing_version > 1 else set())


def test_refused_sweep_adopts_no_checkpoint(study):
    study.write_sweep([1], 1, FREQUENT_CHECKPOINTS)
    study.run_sweep()
    study.write_sweep([1], 5000, FREQUENT_CHECKPOINTS)
    command = study.start_command()
    wait_for_version(study, command, 4)
    command.process.send_signal(signal.SIGTERM)
    command.expect_exit(130)
    assert study.list_checkpoints()
    files = read_files(study.output / "jobs")
    write_files(study.directory, {"strategy.py": "def Strategy():\n    raise ValueError('typo')"})
    variants = f"[variants.first]\n[variants.second]\n{STRATEGY_SETTINGS}"
    study.write_sweep([1], 5000, FREQUENT_CHECKPOINTS + variants)
    with pytest.raises(InputError, match="typo"):
        study.run_sweep(join=False)
    assert read_files(study.output / "jobs") == files


def test_checkpoint_is_not_continued_with_another_model(study):
    source = format_model("import os", 'float(os.environ["GAIN"])')
    write_files(study.directory, {"model.py": source})
    study.write_sweep([1], 5000, MODEL_SETTINGS + FREQUENT_CHECKPOINTS)
    command = study.start_command(environment={"GAIN": "1"})
    wait_for_version(study, command, 3)
    command.process.send_signal(signal.SIGTERM)
    command.expect_exit(130)
    assert "other logits" in study.start_command(environment={"GAIN": "2"}).expect_exit(2).stderr
    assert study.list_checkpoints() and not list(study.output.glob("jobs/*"))


def test_every_attempt_of_a_failed_extension_leaves_its_artifacts(study):
    write_files(study.directory, {"strategy.py": FAILING_STRATEGY})
    study.write_sweep([1], 2, STRATEGY_SETTINGS)
    study.run_sweep()
    study.write_sweep([1], 8, STRATEGY_SETTINGS)
    study.start_command(environment={"FAILING_VERSION": "6"}).expect_exit(1)
    assert load_run(study.output / "jobs/seed-1").summary["version_count"] == 2
    assert read_artifact_words(study.output, "versions.log").count("6") == 2
    study.run_sweep()
    paths = list_artifacts(study.output, "versions.log")
    assert ["6" in path.read_text() for path in paths] == [False, True, True, True]


def test_retry_keeps_the_rows_that_follow_a_failed_jobs_checkpoint(study):
    write_files(study.directory, {"strategy.py": FAILING_STRATEGY})
    study.write_sweep([1], 8, STRATEGY_SETTINGS + FREQUENT_CHECKPOINTS)
    study.start_command(environment={"FAILING_VERSION": "6"}).expect_exit(1)
    texts = {path: path.read_text() for path in list_artifacts(study.output, "versions.log")}
    directory = study.output / "jobs/seed-1"
    assert texts and all(text.endswith("6\n") for text in texts.values())
    # Without a failure that follows, the published copy is as old as its checkpoint.
    for path in texts:
        former = write_files(study.directory / "former", {str(path.relative_to(directory)): "1\n"})
        upload_artifacts(open_leases(study.output).store, Epoch("seed-1", 0, ""), former)
    assert study.run_sweep().verdict.passed
    assert {path: path.read_text() for path in texts} == texts


def test_result_waits_for_its_data_file(study):
    scenario_path, data_path = write_data_scenario(study.directory), study.directory / "data.npz"
    np.savez(data_path, **ARRAYS)
    study.path.write_text(f'base = "{scenario_path}"\nstop.max_versions = 1\ngrid.seed = [1]\n')
    hidden_path, ended_counts = data_path.with_name("unmounted"), []

    def hide_data_at_the_end(self, timeout_s):
        results = wait_for_results(self, timeout_s)
        if any(result.task.kind == "job" for result in results) and not ended_counts:
            ended_counts.append(0)
            data_path.rename(hidden_path)
        elif hidden_path.exists():
            ended_counts.append(0)
            if len(ended_counts) > 3:
                hidden_path.rename(data_path)
        return results

    wait_for_results = LocalExecutor.wait_for_results
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(LocalExecutor, "wait_for_results", hide_data_at_the_end)
        assert study.run_sweep().verdict.passed
    assert len(ended_counts) > 3 and len(study.read_entries("claimed")) == 1


def test_full_output_directory_only_delays_a_fetch(study, monkeypatch):
    study.write_sweep([1, 2], 1, "runtime.lease_timeout_s = 10\n")
    restore_checkpoint, failures = JoinedWorker._restore_checkpoint, [1, 2]

    def fail_twice(self, job, *arguments):
        if job.name == "seed-2" and failures and failures.pop():
            raise OSError(errno.ENOSPC, "full", str(study.output / "file"))
        return restore_checkpoint(self, job, *arguments)

    monkeypatch.setattr(JoinedWorker, "_restore_checkpoint", fail_twice)
    assert study.run_sweep().verdict.passed
    assert not failures and len(study.read_entries("claimed")) == 2


@pytest.mark.parametrize("damage", [flip_bit, os.unlink])
def test_damaged_input_reaches_no_successor_and_no_result(study, version_gate, damage):
    source = format_strategy('GAIN = float(Path("gain.txt").read_text())')
    write_files(study.directory, {"strategy.py": source, "gain.txt": "0.5"})
    study.write_sweep([1], 3, STRATEGY_SETTINGS + FREQUENT_CHECKPOINTS)
    version_gate.allow_versions(1)
    command = study.start_command(environment=version_gate.environment)
    command.wait_until(version_gate.blocked_path.exists)
    name = f"jobs/seed-1/snapshot/files/{hashlib.sha256(b'0.5').hexdigest()}"
    damage(find_local_directory(command) / name)
    version_gate.allow_versions()
    command.expect_exit(0)
    assert (study.output / name).read_text() == "0.5"


def test_job_that_lost_its_inputs_file_publishes_no_checkpoint(study, version_gate):
    write_files(study.directory, {"strategy.py": FAILING_STRATEGY})
    study.write_sweep([1], 8, STRATEGY_SETTINGS + FREQUENT_CHECKPOINTS)
    version_gate.allow_versions(1)
    command = study.start_command(environment=version_gate.environment)
    command.wait_until(version_gate.blocked_path.exists)
    (find_local_directory(command) / "jobs/seed-1/inputs.json").unlink()
    version_gate.allow_versions()
    command.expect_exit(0)
    assert set(read_artifact_words(study.output, "versions.log")) >= set("12345678")


def test_unreadable_local_summary_is_no_invalid_input(study, monkeypatch):
    study.write_sweep([1], 1, SHORT_LEASE)

    def damage_summary(self, job, result):
        monkeypatch.undo()
        (job.directory / "summary.json").write_bytes(b"\xac")
        self._end_attempt(job, result)

    monkeypatch.setattr(JoinedWorker, "_end_attempt", damage_summary)
    assert study.run_sweep().verdict.passed
    assert len(study.read_entries("claimed")) == 2


@pytest.mark.parametrize("name", ["metrics.csv", "inputs.json", "history/relay-0.log"])
@pytest.mark.parametrize("is_copy_damaged", [False, True], ids=["local", "copy"])
def test_damaged_result_is_not_published(study, monkeypatch, name, is_copy_damaged):
    """Damage on the local disk costs an attempt, and damage to the copy only another copy."""
    study.write_sweep([1], 2, SHORT_LEASE.replace("1", "10"))
    names = [name]

    def stage_damaged_result(job_directory, staged, copy_result=result_staging._copy_result):
        if names and not is_copy_damaged:
            flip_bit(job_directory / names.pop())
        copy_result(job_directory, staged)
        if names:
            (path := staged / names.pop()).unlink()  # It may be a hard link.
            path.write_bytes((job_directory / name).read_bytes()[:-1])

    monkeypatch.setattr(result_staging, "_copy_result", stage_damaged_result)
    assert study.run_sweep().verdict.passed
    assert len(study.read_entries("claimed")) == 2 - is_copy_damaged
    assert RecordChecker(study.output / "jobs/seed-1").list_defects() == set()
    study.assert_undisturbed_result()

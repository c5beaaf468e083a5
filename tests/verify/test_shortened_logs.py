"""After a kill and a cold start, rows that a disk lost are told from rows that no relay wrote."""

import os
import shutil
import signal
import subprocess
import sys

import pytest
from tests.experiment.releases import SCENARIO_PATH, resume_run
from tests.experiment.test_write_errors import FAILING_JOB

from orbitsplit import load_scenario
from orbitsplit.experiment.job.inputs import describe_inputs
from orbitsplit.experiment.job.output_directory import initialize_run_directory
from orbitsplit.records.layout import DIVERGENCE_FILE, WRITTEN_LENGTHS_FILE

LOG_NAME = "history/relay-0.log"
# No log is synced after the start. The file `length` gets the length of LOG_NAME at version 1.
KILLED_JOB = """
import signal
from orbitsplit.backends.host_files import RunFiles

durability.MIN_SYNC_INTERVAL_S = 1e9
append_log, publish_version = RunFiles.append_log, coordinator.JobCoordinator.publish_version

def append_or_drop(self, name, rows):
    if not ({drops_rows} and name == {name!r} and has_version(1)):
        append_log(self, name, rows)

def publish_and_kill(self, published):
    reason = publish_version(self, published)
    if published.version.info.number == 1:
        directory.with_name("length").write_text(str((directory / {name!r}).stat().st_size))
    if published.version.info.number == 3:
        os.kill(os.getpid(), signal.SIGKILL)
    return reason

RunFiles.append_log, coordinator.JobCoordinator.publish_version = append_or_drop, publish_and_kill
"""


def run_killed_job(directory, drops_rows=False):
    directory.mkdir()
    scenario = load_scenario(SCENARIO_PATH)
    initialize_run_directory(directory, scenario, describe_inputs(scenario))
    injection = KILLED_JOB.format(name=LOG_NAME, drops_rows=drops_rows)
    command = [sys.executable, "-c", FAILING_JOB, directory, directory / "scenario.toml", injection]
    assert subprocess.run(command, timeout=600).returncode == -signal.SIGKILL
    return directory


def resume_with_cold_start(directory):
    (directory / DIVERGENCE_FILE).parent.mkdir(exist_ok=True)
    (directory / DIVERGENCE_FILE).write_text("a test")
    return resume_run(directory).verdict


@pytest.mark.parametrize("is_deleted", [False, True])
def test_rows_that_a_disk_lost_without_a_reboot_are_an_omission(tmp_path, is_deleted):
    directory = run_killed_job(tmp_path / "run")
    os.truncate(directory / LOG_NAME, int((tmp_path / "length").read_text()))
    if is_deleted:
        (directory / LOG_NAME).unlink()
    verdict = resume_with_cold_start(directory)
    assert verdict.passed, verdict.format_text()
    assert verdict.get_check("P2").result == "partial"


def test_rows_that_a_disk_lost_before_a_move_are_an_omission(tmp_path):
    directory = run_killed_job(tmp_path / "run")
    os.truncate(directory / LOG_NAME, int((tmp_path / "length").read_text()))
    assert resume_with_cold_start(directory.rename(tmp_path / "moved")).passed


def test_rows_that_a_relay_never_wrote_are_a_violation(tmp_path):
    """The log has the same bytes as the shortened one."""
    directory = run_killed_job(tmp_path / "run", drops_rows=True)
    assert (directory / LOG_NAME).stat().st_size == int((tmp_path / "length").read_text())
    assert resume_with_cold_start(directory).get_check("P2").result == "violated"


def test_rows_that_a_relay_never_wrote_are_a_violation_after_a_move(tmp_path):
    directory = run_killed_job(tmp_path / "run", drops_rows=True).rename(tmp_path / "moved")
    assert resume_with_cold_start(directory).get_check("P2").result == "violated"


def test_rows_that_a_disk_lost_with_their_lengths_are_an_omission(tmp_path):
    directory = run_killed_job(tmp_path / "run")
    os.truncate(directory / LOG_NAME, int((tmp_path / "length").read_text()))
    os.truncate(directory / WRITTEN_LENGTHS_FILE, 0)
    verdict = resume_with_cold_start(directory)
    assert verdict.passed, verdict.format_text()
    assert verdict.get_check("P2").result == "partial"


def test_copy_has_its_own_lengths_after_the_originals_resume(tmp_path):
    directory = run_killed_job(tmp_path / "run", drops_rows=True)
    for path in (directory, shutil.copytree(directory, tmp_path / "copy")):
        assert resume_with_cold_start(path).get_check("P2").result == "violated"


def test_resume_after_a_move_deletes_the_lengths(tmp_path):
    directory = run_killed_job(tmp_path / "run").rename(tmp_path / "moved")
    assert resume_with_cold_start(directory).get_check("P2").result == "kept"
    assert not (directory / WRITTEN_LENGTHS_FILE).exists()


def test_kill_without_a_loss_leaves_no_omission(tmp_path):
    verdict = resume_with_cold_start(run_killed_job(tmp_path / "run"))
    assert verdict.passed, verdict.format_text()
    assert verdict.get_check("P2").result == "kept"
    assert not (tmp_path / "run" / WRITTEN_LENGTHS_FILE).exists()

"""A job's failed write or sync fails it with that reason, and costs nothing that was stored."""

import json
import subprocess
import sys

import pytest
from tests.experiment.releases import SCENARIO_PATH, resume_run, unpack_directory

from orbitsplit import load_scenario, verify_run
from orbitsplit.errors import JobError
from orbitsplit.experiment.job.inputs import describe_inputs
from orbitsplit.experiment.job.output_directory import initialize_run_directory

# The code in the third argument injects an error.
FAILING_JOB = """
import errno, os, sys
from pathlib import Path
from orbitsplit import load_scenario
from orbitsplit.experiment.job import checkpoint_store, coordinator, durability, results
from orbitsplit.records import log

directory = Path(sys.argv[1])

def fail_once(owner, name, should_fail, error_number=errno.EIO):
    function, marker = getattr(owner, name), directory.with_name("injected")

    def call(*arguments, **options):
        if not marker.exists() and should_fail(*arguments):
            marker.touch()
            raise OSError(error_number, os.strerror(error_number))
        return function(*arguments, **options)

    setattr(owner, name, call)

def has_version(number):
    return (directory / f"versions/{number:06d}.json").exists()

exec(sys.argv[3])
coordinator.execute_job(
    load_scenario(sys.argv[2]), directory, choose_process_limit=lambda _: 1, resume=False,
    cache_directory=None,
)
"""
SYNC_ALWAYS = "durability.MIN_SYNC_INTERVAL_S = durability.SYNC_INTERVAL_FACTOR = 0\n"
# Otherwise the job can end while an earlier checkpoint is still being synced.
AWAIT_CHECKPOINTS = """
save_if_due = coordinator.Checkpointer.save_if_due

def wait_and_save(self, *arguments):
    if has_version(2):
        self.finish_commit(timeout_s=600)
    save_if_due(self, *arguments)

coordinator.Checkpointer.save_if_due = wait_and_save
"""


def run_failing_job(directory, injection, overrides=()):
    """Return the job's summary."""
    directory.mkdir()
    scenario = load_scenario(SCENARIO_PATH, overrides)
    initialize_run_directory(directory, scenario, describe_inputs(scenario))
    arguments = [directory, directory / "scenario.toml", injection]
    subprocess.run([sys.executable, "-c", FAILING_JOB, *arguments], check=True, timeout=600)
    assert directory.with_name("injected").exists()
    return json.loads((directory / "summary.json").read_text())


@pytest.mark.parametrize("version", [1, 4])
def test_failed_row_of_metrics_fails_the_job(tmp_path, version):
    injection = (
        f"fail_once(Path, 'open', lambda path, *mode: mode == ('a',) and path.name == 'metrics.csv' "
        f"and path.read_text().count('\\n') == {version + 1}, errno.ENOSPC)"
    )
    summary = run_failing_job(tmp_path / "run", injection)
    assert summary["status"] == "failed"
    assert "No space left" in summary["reason"]
    rows = (tmp_path / "run/metrics.csv").read_text().splitlines()[1:]
    assert [int(row.partition(",")[0]) for row in rows] == list(range(version))
    run = resume_run(tmp_path / "run")
    assert [row["version"] for row in run.metrics] == list(range(len(run.manifests)))


@pytest.mark.parametrize("module", ["durability", "checkpoint_store"])
def test_log_whose_sync_failed_is_repaired_by_a_resume(tmp_path, module):
    directory, name = tmp_path / "run", "history/reader.log"
    injection = (
        f"{SYNC_ALWAYS}fail_once({module}, 'sync_paths', "
        f"lambda paths: has_version(2) and directory / '{name}' in paths)"
    )
    overrides = {"stop.max_versions": 8, "runtime.checkpoint_interval_s": 0.001}
    if module == "durability":
        del overrides["runtime.checkpoint_interval_s"]
    else:  # The checkpoint's sync is the first of version 2's row.
        injection += AWAIT_CHECKPOINTS
        injection += "\nadvance = durability.LogSyncer.advance_watermark\n" + (
            "durability.LogSyncer.advance_watermark = lambda *arguments: "
            "has_version(2) and not directory.with_name('injected').exists() or advance(*arguments)"
        )
    assert "Input/output error" in run_failing_job(directory, injection, overrides)["reason"]
    byte_count = json.loads((directory / "watermark.json").read_text())["byte_counts"].get(name, 0)
    content = (directory / name).read_bytes()
    assert byte_count < len(content)
    # Pages whose write-back failed read as zeros once they leave the cache.
    (directory / name).write_bytes(content[:byte_count] + bytes(20) + content[byte_count + 20 :])
    assert resume_run(directory, overrides).verdict.passed


def test_failed_row_of_the_reader_is_no_violation(tmp_path):
    injection = (
        "fail_once(log.LogWriter, 'write', "
        "lambda writer, rows: writer.path.name == 'reader.log' and has_version(2), errno.ENOSPC)"
    )
    assert run_failing_job(tmp_path / "run", injection)["status"] == "failed"
    verdict = verify_run(tmp_path / "run")
    assert [check.violations for check in verdict.checks if check.violations] == []


def test_verdict_that_cannot_be_written_is_no_violation(tmp_path):
    directory = resume_run(tmp_path / "run", verify=False).path
    (directory / "verdict.json").mkdir()
    with pytest.raises(JobError, match=r"verdict\.json"):
        resume_run(directory)
    (directory / "verdict.json").rmdir()
    assert resume_run(directory).verdict.passed


def test_replay_failure_outlasts_later_resumes(tmp_path):
    directory = unpack_directory(2, "interrupted", tmp_path / "run")
    reason = resume_run(directory, {"runtime.checkpoint_interval_s": 0.001}).summary[
        "replay_failure"
    ]
    assert "began in format 2" in reason
    summary = resume_run(directory, {"stop.max_versions": 6}).summary
    assert [fault["kind"] for fault in summary["unplanned_faults"]] == ["resume"]
    assert summary["replay_failure"] == reason


def test_parent_of_the_output_need_not_be_readable(tmp_path):
    injection = "fail_once(os, 'open', lambda path, *_: path == directory.parent, errno.EACCES)"
    assert run_failing_job(tmp_path / "run", injection)["status"] == "finished"

"""A complete job's directory or input changes while the job waits for its turn in a sweep."""

import pytest
from tests.experiment.interruptions import SCENARIO_PATH
from tests.experiment.releases import read_file_states

from orbitsplit import run_job, run_sweep
from orbitsplit.experiment.sweep.scheduler import Scheduler

SWEEP = f"""
base = "{SCENARIO_PATH}"
stop = {{ target_macro_recall = 0, max_versions = 2 }}
[variants.changed]
mobility.trace_path = "trace.csv"
[variants.unchanged]
"""
TRACE = "time_s,sensor,relay\n100,1,1\n"


def continue_sweep(directory, overrides, report=False):
    paths = directory / "sweep.toml", directory / "sweep"
    return run_sweep(*paths, overrides=overrides, process_limit=1, report=report)


@pytest.fixture
def job_directory(tmp_path):
    (tmp_path / "sweep.toml").write_text(SWEEP)
    (tmp_path / "trace.csv").write_text(TRACE)
    return continue_sweep(tmp_path, {}).jobs[0].directory


def call_after_decisions(monkeypatch, callback):
    """Call `callback` once, when the next launcher has decided how its jobs continue."""

    def run_jobs(scheduler, *arguments):
        monkeypatch.undo()
        callback()
        scheduler.run_jobs(*arguments)

    monkeypatch.setattr(Scheduler, "run_jobs", run_jobs)


def test_edited_input_fails_only_its_own_extension(job_directory, tmp_path, monkeypatch):
    files, overrides = read_file_states(job_directory), {"stop.max_versions": 5}
    trace_path = tmp_path / "trace.csv"
    call_after_decisions(monkeypatch, lambda: trace_path.write_text(TRACE + "200,2,1\n"))
    rows = continue_sweep(tmp_path, overrides, report=True).rows
    assert [row["status"] for row in rows] == ["failed", "finished"]
    assert "mobility.trace_path" in rows[0]["reason"]
    assert read_file_states(job_directory) == files
    trace_path.write_text(TRACE)
    assert [row["version_count"] for row in continue_sweep(tmp_path, overrides).rows] == [5, 5]


@pytest.mark.parametrize(
    "overrides",
    [{"stop.max_versions": 5}, {"stop.max_commit_gap_s": 1e7}],
    ids=["extend", "relabel"],
)
def test_sweep_keeps_a_job_that_another_launcher_extended(
    job_directory, tmp_path, monkeypatch, overrides
):
    job_directory.parent.symlink_to(job_directory.parent.rename(tmp_path / "storage"))
    directory, file_states = job_directory.resolve(), []

    def extend_job():
        options = {"overrides": {"stop.max_versions": 9}, "process_limit": 1, "report": False}
        run_job(directory / "scenario.toml", directory, resume=True, **options)
        file_states.append(read_file_states(directory))

    call_after_decisions(monkeypatch, extend_job)
    rows = continue_sweep(tmp_path, overrides).rows
    assert [read_file_states(directory)] == file_states
    assert [row["status"] for row in rows] == ["failed", "finished"]
    assert "another launcher" in rows[0]["reason"]

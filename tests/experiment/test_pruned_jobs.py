"""A repeated command keeps a complete job whose records were deleted or edited."""

import shutil

import pytest
from tests.experiment.releases import read_file_states, resume_run, resume_sweep

from orbitsplit import InputError, verify_run
from orbitsplit.backends import build_identity
from orbitsplit.records.clock import Clock

JOB_PATH = "jobs/seed-1"


@pytest.fixture(scope="module")
def complete_sweep(tmp_path_factory):
    resume_sweep(directory := tmp_path_factory.mktemp("complete") / "sweep")
    return directory


def copy_and_change_sweep(source, directory, change):
    """Return the job's directory. `change` is a file to rewrite, or directories to delete."""
    job_directory = shutil.copytree(source, directory) / JOB_PATH
    path = job_directory / change
    if change == "clock.json":
        path.write_bytes(Clock(1).encode())
    else:
        for name in change.split():
            shutil.rmtree(job_directory / name)
    return job_directory


def read_record_states(directory):
    """Omit the verdict, which a repeated command may write again."""
    states = read_file_states(directory)
    return {name: state for name, state in states.items() if name != "verdict.json"}


@pytest.mark.parametrize("change", ["links", "nodes links", "history"])
def test_repeated_commands_keep_the_job(complete_sweep, tmp_path, change):
    directory = copy_and_change_sweep(complete_sweep, tmp_path / "sweep", change)
    states = read_record_states(directory)
    (job,) = resume_sweep(tmp_path / "sweep").jobs
    assert job.get_status() == "finished"
    assert read_record_states(directory) == states
    single_directory = shutil.copytree(directory, tmp_path / "run")
    states = read_record_states(single_directory)
    assert resume_run(single_directory, {"seed": 1}).summary["status"] == "finished"
    assert read_record_states(single_directory) == states


@pytest.mark.parametrize("overrides", [{}, {"training.batch_size": 3}])
def test_edited_summary_refuses_the_sweep(complete_sweep, tmp_path, overrides):
    path = shutil.copytree(complete_sweep, tmp_path / "sweep") / JOB_PATH / "summary.json"
    path.write_text(f"{path.read_text()}\n")
    states = read_file_states(path.parent)
    with pytest.raises(InputError, match=r"summary\.json differs"):
        resume_sweep(tmp_path / "sweep", overrides)
    assert read_file_states(path.parent) == states


def test_verdict_names_the_deleted_logs(complete_sweep, tmp_path):
    directory = copy_and_change_sweep(complete_sweep, tmp_path / "sweep", "links")
    resume_sweep(tmp_path / "sweep")
    assert "links/" in verify_run(directory).format_text()


@pytest.mark.parametrize("change", ["links", "clock.json"])
def test_changed_setting_refuses_the_sweep(complete_sweep, tmp_path, change):
    directory = copy_and_change_sweep(complete_sweep, tmp_path / "sweep", change)
    states = read_file_states(directory)
    with pytest.raises(InputError, match=r"training\.batch_size"):
        resume_sweep(tmp_path / "sweep", {"training.batch_size": 3})
    assert read_file_states(directory) == states


def test_other_build_keeps_a_job_with_an_older_clock(complete_sweep, tmp_path, monkeypatch):
    directory = copy_and_change_sweep(complete_sweep, tmp_path / "sweep", "clock.json")
    states = read_record_states(directory)
    monkeypatch.setattr(build_identity, "BUILD_DIGEST", "another build")
    resume_sweep(tmp_path / "sweep")
    assert read_record_states(directory) == states

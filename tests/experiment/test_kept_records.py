"""A continuation keeps the final version, and works if directories are on another file system."""

import shutil
import tempfile
from pathlib import Path

import pytest
from tests.experiment.interruptions import (
    SCENARIO_PATH,
    assert_same_record,
    read_versions,
    run_until_killed,
)

from orbitsplit import load_run, load_scenario, run_job
from orbitsplit.experiment.job.continuation.decision import Continuation
from orbitsplit.experiment.job.continuation.transaction import apply_continuation
from orbitsplit.experiment.job.inputs import describe_inputs

TMPFS_PATH = Path("/dev/shm")


def resume_job(directory, overrides=()):
    return run_job(
        SCENARIO_PATH, directory, overrides=overrides, resume=True, process_limit=1, report=False
    )


@pytest.fixture(scope="module")
def long_run(tmp_path_factory):
    return resume_job(tmp_path_factory.mktemp("long") / "run")


@pytest.fixture
def other_device_directory(tmp_path):
    if not TMPFS_PATH.is_dir() or TMPFS_PATH.stat().st_dev == tmp_path.stat().st_dev:
        pytest.skip(f"{TMPFS_PATH} is not on another file system than {tmp_path}")
    with tempfile.TemporaryDirectory(dir=TMPFS_PATH) as directory:
        yield Path(directory)


def test_extension_keeps_a_final_version_at_the_time_limit(long_run, tmp_path):
    time_s, directory = long_run.read_commit_times_s()[3], tmp_path / "run"
    short_run = resume_job(directory, [f"stop.max_time_s={time_s}"])
    assert (short_run.final_version, short_run.read_stop_time_s()) == (3, time_s)
    scenario = load_scenario(SCENARIO_PATH)
    apply_continuation(Continuation("extend"), directory, scenario, describe_inputs(scenario))
    run_until_killed(directory, time_s - 10)
    assert "000003.safetensors" in read_versions(directory)
    assert load_run(directory).final_version == 3
    resume_job(directory)
    assert_same_record(directory, long_run.path)


@pytest.mark.parametrize("name", ["versions", "audit", "nodes", "history"])
def test_extension_with_a_directory_on_another_file_system(
    long_run, tmp_path, other_device_directory, name
):
    time_s, directory = long_run.read_commit_times_s()[3] - 10, tmp_path / "run"
    assert resume_job(directory, [f"stop.max_time_s={time_s}"]).summary["drain_version_count"]
    (directory / name / "notes").mkdir()
    (directory / name / "notes/user.txt").write_text("kept")
    (directory / name).symlink_to(shutil.move(directory / name, other_device_directory))
    assert resume_job(directory).verdict.passed
    assert (directory / name / "notes/user.txt").read_text() == "kept"
    assert_same_record(directory, long_run.path)

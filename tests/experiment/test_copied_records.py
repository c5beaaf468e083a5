"""The commands read a job whose records are on a worker from the copy of its last checkpoint."""

import json
import shutil
import subprocess
import sys

import pytest
from tests.experiment.interruptions import read_versions, run_until_killed
from tests.experiment.releases import read_file_states, resume_run, unpack_directory
from tests.experiment.test_frozen_backbone import MODEL_SOURCE
from tests.experiment.test_received_records import resume_job
from tests.experiment.transfers import send_checkpoint, send_increment

from orbitsplit import InputError, load_run, verify_run, write_report
from orbitsplit.backends.recovery import recover_versions
from orbitsplit.experiment.job.continuation.checkpoint_copy import count_copied_versions
from orbitsplit.experiment.job.output_directory import lock_directory
from orbitsplit.records.layout import CHECKPOINT_COPY_SUFFIX


@pytest.fixture(scope="module")
def worker_directory(tmp_path_factory):
    directory = tmp_path_factory.mktemp("worker") / "run"
    run_until_killed(directory, 2500, [1100], overrides={"stop.max_versions": 20})
    return directory


@pytest.fixture
def directory(worker_directory, tmp_path):
    """Return the launcher's directory, whose status and metrics are ahead of the checkpoint."""
    (directory := tmp_path / "live").mkdir()
    for name in ("inputs.json", "scenario.toml", "status.json", "metrics.csv"):
        shutil.copy(worker_directory / name, directory)
    send_checkpoint(worker_directory, directory)
    with lock_directory(directory):
        yield directory


def run_command(*arguments):
    command = [sys.executable, "-m", "orbitsplit", *arguments]
    return subprocess.run(command, check=True, stdout=subprocess.PIPE, text=True).stdout


def test_verify_judges_the_copy_and_changes_nothing(directory):
    files = read_file_states(directory)
    verdict = verify_run(directory)
    assert verdict.passed
    assert verdict.path == str(directory)
    assert json.loads(run_command("verify", directory, "--json")) == verdict.to_dict()
    assert read_file_states(directory) == files


def test_report_shows_the_copied_versions(directory):
    page = write_report(directory).read_text()
    assert "Job live" in page
    assert "running" in page
    rows = (directory / "figures/recall_by_time.csv").read_text().splitlines()
    assert len(rows) - 1 == count_copied_versions(directory)
    assert not (directory / "run.json").exists()


def test_history_and_recover_read_the_copy(directory, worker_directory, tmp_path):
    rows = run_command("history", directory).splitlines()
    assert rows
    assert set(rows) < set(run_command("history", worker_directory).splitlines())
    run_command("recover", directory, "--output", tmp_path / "recovered/versions")
    versions = read_versions(tmp_path / "recovered")
    assert len(versions) == 2 * count_copied_versions(directory)
    assert versions.items() <= read_versions(worker_directory).items()


def test_superseded_copy_is_recovered(tmp_path):
    worker = unpack_directory(3, "interrupted", tmp_path / "worker")
    directory = shutil.copytree(worker, tmp_path / "run")
    shutil.rmtree(directory / "checkpoints")
    send_increment(worker, directory)
    resume_run(directory)
    superseded = load_run(directory / "superseded/1")
    assert recover_versions(superseded.path, tmp_path / "recovered/versions") > 1
    assert read_versions(tmp_path / "recovered") == read_versions(superseded.path)


def test_copy_of_a_model_with_frozen_parameters_is_recovered(tmp_path):
    (tmp_path / "model.py").write_text(MODEL_SOURCE)
    worker, directory = tmp_path / "worker", tmp_path / "live"
    run_until_killed(
        worker, 1200, [1100], overrides={"model.factory": f"{tmp_path}/model.py:create"}
    )
    send_checkpoint(worker, directory)
    run_command("recover", directory, "--output", tmp_path / "recovered/versions")
    versions = read_versions(tmp_path / "recovered")
    assert len(versions) == 2 * count_copied_versions(directory) > 2
    assert versions.items() <= read_versions(worker).items()


@pytest.mark.parametrize("pattern", ["*.state", "*/versions/000001.*", "*/history/reader.log"])
def test_damaged_copy_is_named(directory, pattern):
    for path in directory.glob(f"checkpoints/copy/{pattern}"):
        path.write_bytes(path.read_bytes()[:10])
    with pytest.raises(InputError, match="checkpoints/copy is damaged"):
        verify_run(directory)


def test_report_of_the_copy_does_not_prevent_a_resume(worker_directory, tmp_path):
    (directory := tmp_path / "interrupted").mkdir()
    (directory / ".orbitsplit-lock").touch()
    for name in ("inputs.json", "scenario.toml"):
        shutil.copy(worker_directory / name, directory)
    send_checkpoint(worker_directory, directory)
    write_report(directory)
    assert resume_job(directory, {"stop.max_versions": 20}).verdict.passed
    assert read_versions(worker_directory).items() <= read_versions(directory).items()
    assert not (directory / "report.html").exists()


def test_verify_judges_the_copy_in_a_sweep(directory, tmp_path):
    shutil.copytree(directory, tmp_path / "sweep/jobs/first")
    verdict = json.loads(run_command("verify", tmp_path / "sweep", "--json"))
    assert verdict["jobs"]["first"] == verify_run(tmp_path / "sweep/jobs/first").to_dict()


def test_sweep_job_with_an_incomplete_first_copy_has_not_started(directory, tmp_path):
    for name in ("first", "second"):
        shutil.copytree(directory, tmp_path / "sweep/jobs" / name)
    (state_path,) = tmp_path.glob(f"sweep/jobs/second/checkpoints/copy/*{CHECKPOINT_COPY_SUFFIX}")
    state_path.unlink()  # The launcher writes it after the other files.
    verdict = json.loads(run_command("verify", tmp_path / "sweep", "--json"))
    assert verdict["unstarted_jobs"] == ["second"]

"""An upgrade keeps the versions that exist only in the copy of a worker's checkpoint."""

import shutil

import pytest
from tests.experiment.releases import resume_run, unpack_directory
from tests.experiment.transfers import send_checkpoint, send_increment

from orbitsplit import load_run, verify_run
from orbitsplit.experiment.job.continuation import copied_checkpoint
from orbitsplit.experiment.job.continuation.checkpoint_copy import count_copied_versions


@pytest.mark.parametrize(
    ("format_version", "send_copy"),
    [(3, send_increment), (4, send_increment), (6, send_increment), (6, send_checkpoint)],
)
def test_job_continues_from_the_copy_of_an_earlier_release(format_version, send_copy, tmp_path):
    worker = unpack_directory(format_version, "interrupted", tmp_path / "worker")
    (directory := tmp_path / "run").mkdir()
    (directory / ".orbitsplit-lock").touch()
    for name in ("inputs.json", "scenario.toml"):
        shutil.copy(worker / name, directory)
    send_copy(worker, directory)
    assert (version_count := count_copied_versions(directory)) > 1
    run = resume_run(directory)
    assert run.verdict.passed, run.verdict.format_text()
    assert run.summary["first_migrated_version"] >= version_count
    assert run.manifests[:version_count] == load_run(worker).manifests[:version_count]
    assert not (directory / "superseded").exists()
    assert not (directory / "checkpoints/copy").exists()


def test_copy_without_a_record_is_superseded_and_has_no_violation(tmp_path, monkeypatch):
    monkeypatch.setattr(copied_checkpoint, "find_highest_record", lambda disks: None)
    worker = unpack_directory(3, "interrupted", tmp_path / "worker")
    directory = shutil.copytree(worker, tmp_path / "run")
    shutil.rmtree(directory / "checkpoints")
    send_increment(worker, directory)
    resume_run(directory)
    verdict = verify_run(directory / "superseded/1")
    assert verdict.passed
    assert [check.omissions for check in verdict.checks if check.promise == "P3"] != [[]]
    shutil.rmtree(worker / "nodes")
    assert not verify_run(worker).passed

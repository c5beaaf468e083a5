"""An upgrade keeps the versions that exist only in the copy of a worker's checkpoint."""

import shutil

from tests.experiment.interruptions import read_versions
from tests.experiment.releases import resume_run, unpack_directory
from tests.experiment.test_received_records import send_checkpoint

from orbitsplit import load_run, verify_run
from orbitsplit.experiment.continuation.checkpoint_copy import count_copied_versions


def test_copy_of_an_earlier_release_is_superseded(tmp_path):
    worker = unpack_directory(3, "interrupted", tmp_path / "worker")
    (directory := tmp_path / "run").mkdir()
    (directory / ".orbitsplit-lock").touch()
    for name in ("inputs.json", "scenario.toml"):
        shutil.copy(worker / name, directory)
    send_checkpoint(worker, directory)
    assert (version_count := count_copied_versions(directory)) > 1
    assert resume_run(directory).verdict.passed
    kept = load_run(directory / "superseded/1")
    assert len(read_versions(kept.path)) == 2 * version_count
    assert read_versions(kept.path).items() <= read_versions(worker).items()
    assert kept.settings == load_run(worker).settings
    assert not (directory / "checkpoints/copy").exists()


def test_superseded_copy_has_no_violation(tmp_path):
    worker = unpack_directory(3, "interrupted", tmp_path / "worker")
    directory = shutil.copytree(worker, tmp_path / "run")
    shutil.rmtree(directory / "checkpoints")
    send_checkpoint(worker, directory)
    resume_run(directory)
    verdict = verify_run(directory / "superseded/1")
    assert verdict.passed
    assert [check.omissions for check in verdict.checks if check.promise == "P3"] != [[]]
    shutil.rmtree(worker / "nodes")
    assert not verify_run(worker).passed

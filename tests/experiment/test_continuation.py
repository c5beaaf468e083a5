"""A continuation keeps every stored result, or is refused before anything is written."""

import json
import shutil

import numpy as np
import pytest
from tests.experiment.releases import read_file_states, resume_run, resume_sweep, unpack_directory
from tests.record_edits import read_embedded_json

from orbitsplit import InputError, load_run, verify_run, write_report
from orbitsplit.backends.recovery import recover_versions
from orbitsplit.experiment.job.continuation.backup import (
    commit_backup,
    create_backup,
    release_rewound_records,
)

BACKBONE_MODEL = """
from pathlib import Path
import numpy as np, torch
from torch import nn

def build(shape, class_count):
    backbone = nn.Conv2d(1, 2, 3, bias=False).requires_grad_(False)
    backbone.weight.copy_(torch.from_numpy(np.load(Path(__file__).with_name("backbone.npy"))))
    return nn.Sequential(backbone, nn.Conv2d(2, 2, 3), nn.Flatten(), nn.Linear(32, class_count))
"""


@pytest.fixture(scope="module")
def finished_directory(tmp_path_factory):
    return resume_run(tmp_path_factory.mktemp("finished") / "run").path


@pytest.fixture
def directory(finished_directory, tmp_path):
    return shutil.copytree(finished_directory, tmp_path / "run")


def assert_refused(directory, overrides, message_pattern):
    files = read_file_states(directory)
    with pytest.raises(InputError, match=message_pattern):
        resume_run(directory, overrides)
    assert read_file_states(directory) == files


def test_higher_target_with_a_lower_limit_equals_a_new_job(tmp_path):
    first = resume_run(
        tmp_path / "run", {"stop.target_macro_recall": 0.01, "stop.max_versions": 50}
    )
    assert first.summary["reached_target"]
    overrides = {"stop.target_macro_recall": 1.0, "stop.max_versions": 5}
    overrides |= {"stop.min_class_recall": 1.0, "stop.class_recall_versions": 3}
    actual, expected = (resume_run(tmp_path / name, overrides).summary for name in ("run", "new"))
    assert (expected["status"], expected["version_count"]) == ("target_not_reached", 5)
    for key in ("status", "reached_target", "version_count", "final_digest"):
        assert actual[key] == expected[key]


@pytest.mark.parametrize("resume", [resume_run, resume_sweep])
def test_extension_removes_the_outdated_report_but_not_the_users_figures(tmp_path, resume):
    directory = tmp_path / "output"
    resume(directory)
    write_report(directory)
    (directory / "figures/custom.png").touch()
    resume(directory)
    assert (directory / "report.html").exists() and (
        directory / "figures/recall_by_time.csv"
    ).exists()
    resume(directory, {"stop.max_versions": 6})
    assert not (directory / "report.html").exists()
    assert [path.name for path in (directory / "figures").iterdir()] == ["custom.png"]


def test_extension_beyond_the_disks_space_leaves_the_run_finished(directory):
    assert_refused(directory, {"stop.max_versions": 100_000_000}, "100,000,00. versions")
    assert resume_run(directory).summary["status"] == "finished"


def test_extension_without_disks_or_a_checkpoint_is_refused(directory):
    shutil.rmtree(directory / "nodes")
    assert_refused(directory, {"stop.max_versions": 6}, "no checkpoint of this build")


def test_extension_from_outdated_disks_is_refused(tmp_path):
    directory = unpack_directory(1, "finished", tmp_path / "run")
    shutil.rmtree(directory / "nodes")
    (unpack_directory(1, "interrupted", tmp_path / "earlier") / "nodes").rename(directory / "nodes")
    assert_refused(directory, {"stop.max_versions": 6}, "holds its last record")


def test_resume_completes_an_interrupted_change_of_limits(directory):
    path, overrides = directory / "scenario.toml", {"stop.max_commit_gap_s": 50_000}
    former_text = path.read_text()
    resume_run(directory, overrides)
    path.write_text(former_text)
    resume_run(directory, overrides)
    assert load_run(directory).settings["stop"]["max_commit_gap_s"] == 50_000


def test_fork_whose_copy_was_interrupted_is_still_compared_with_its_source(directory, tmp_path):
    fork = tmp_path / "fork"
    fork.mkdir()
    for name in (".orbitsplit-lock", "inputs.json", "scenario.toml"):
        shutil.copy(directory / name, fork)
    path = directory / "versions/000001.json"
    path.write_text(path.read_text() + " ")  # No replay reproduces this manifest.
    with pytest.raises(InputError, match="did not reproduce version 1"):
        resume_run(fork, fork=directory, at_version=2)


def test_extension_with_unreadable_inputs_is_refused(directory):
    (directory / "inputs.json").write_text("{")
    assert_refused(directory, {"stop.max_versions": 6}, "no readable inputs")


def test_extension_with_another_frozen_layer_is_refused(tmp_path):
    directory, weights_path = tmp_path / "run", tmp_path / "backbone.npy"
    (tmp_path / "model.py").write_text(BACKBONE_MODEL)
    overrides = {"model.factory": f"{tmp_path / 'model.py'}:build", "model.cut": 2}
    np.save(weights_path, np.full((2, 1, 3, 3), 0.1))
    resume_run(directory, overrides | {"stop.max_versions": 2})
    np.save(weights_path, np.full((2, 1, 3, 3), 0.2))
    assert_refused(directory, overrides, r"backbone\.npy, which the job has read")
    inputs = read_embedded_json(directory / "inputs.json")  # as before format 4
    inputs = {key: value for key, value in inputs.items() if not key.startswith("opened")}
    (directory / "inputs.json").write_text(json.dumps(inputs))
    shutil.rmtree(directory / "snapshot")
    assert_refused(directory, overrides, "frozen parameter 0.weight differs")
    assert verify_run(directory).passed
    recover_versions(directory, tmp_path / "versions")


@pytest.mark.parametrize("version_count", [4, 6])
def test_resume_removes_temporary_files(directory, version_count):
    paths = [directory / "versions/.000003.json.12.tmp", directory / ".summary.json.12.tmp"]
    for path in paths:
        path.write_bytes(b"{")
    resume_run(directory, {"stop.max_versions": version_count})
    assert not any(path.exists() for path in paths)


def test_drain_is_kept_until_each_of_its_versions_is_replaced(directory):
    names = [f"versions/00000{number}.json" for number in (4, 3)]
    create_backup(directory)
    commit_backup(directory, names)
    release_rewound_records(directory, 4)
    assert all((directory / "before-rewind/drain" / name).exists() for name in names)
    release_rewound_records(directory, 5)
    assert not (directory / "before-rewind").exists()


def test_changed_job_of_a_sweep_is_refused_if_complete_and_otherwise_superseded(tmp_path):
    directory, overrides = tmp_path / "sweep", {"training.learning_rate": 0.01}
    job_directory = resume_sweep(directory).jobs[0].directory
    files = read_file_states(directory)
    with pytest.raises(InputError, match=r"job seed-1 .*training.learning_rate"):
        resume_sweep(directory, overrides)
    assert read_file_states(directory) == files
    versions = read_file_states(job_directory, "versions/*")
    (job_directory / "summary.json").unlink()
    assert resume_sweep(directory, overrides).verdict.passed
    assert read_file_states(job_directory / "superseded/1", "versions/*") == versions

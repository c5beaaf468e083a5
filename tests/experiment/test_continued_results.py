"""A continued job keeps what its readers have seen, and only one launcher decides how it continues."""

import shutil

import msgspec
import pytest
from tests.experiment.interruptions import (
    SCENARIO_PATH,
    assert_same_record,
    read_versions,
    run_until_killed,
)
from tests.experiment.releases import read_file_states, resume_run, resume_sweep, unpack_directory

from orbitsplit import InputError, load_run, run_job
from orbitsplit.experiment.job.continuation.damaged_manifests import repair_manifests
from orbitsplit.experiment.job.output_directory import lock_directory
from orbitsplit.records.log import encode_frame, read_rows


@pytest.fixture(scope="module")
def sources(tmp_path_factory):
    parent = tmp_path_factory.mktemp("sources")
    resume_run(parent / "short", {"runtime.checkpoint_interval_s": 0.001})
    resume_run(parent / "long", {"stop.max_versions": 6})
    return parent


def delete_files(directory, patterns):
    for pattern in patterns:
        for path in directory.glob(pattern):
            shutil.rmtree(path) if path.is_dir() else path.unlink()


@pytest.mark.parametrize(
    "patterns",
    [
        ["versions/00000[12].*"],
        ["versions/00000[01].safetensors"],
        ["versions"],
    ],
    ids=" ".join,
)
def test_extension_restores_absent_versions(sources, tmp_path, patterns):
    directory = shutil.copytree(sources / "short", tmp_path / "run")
    delete_files(directory, patterns)
    assert resume_run(directory, {"stop.max_versions": 6}).verdict.passed
    assert_same_record(directory, sources / "long")


def test_cold_start_restores_absent_versions(tmp_path):
    directory = unpack_directory(2, "finished", tmp_path / "run")
    versions = read_versions(directory)
    delete_files(directory, ["versions"])
    run = resume_run(directory, {"stop.max_versions": 8})
    assert run.summary["replay_failure"]
    assert run.verdict.passed
    assert versions.items() <= read_versions(directory).items()


def test_absent_versions_count_against_a_lowered_limit(sources, tmp_path):
    directory = shutil.copytree(sources / "long", tmp_path / "run")
    delete_files(directory, ["versions/00000[1-4].*"])
    with pytest.raises(InputError, match=r"stop\.max_versions was 6 and is now 5"):
        resume_run(directory, {"stop.max_versions": 5})


def test_replay_keeps_the_metrics_until_it_has_caught_up(tmp_path):
    directory = run_job(SCENARIO_PATH, tmp_path / "run", process_limit=1, report=False).path
    (directory / "summary.json").unlink()
    metrics = (directory / "metrics.csv").read_bytes()
    run_until_killed(directory, load_run(directory).read_commit_times_s()[3])
    assert (directory / "before-replay").exists()
    assert (directory / "metrics.csv").read_bytes() == metrics
    assert load_run(directory).final_version == 6


def test_job_of_a_live_sweep_has_no_second_launcher(tmp_path):
    directory = resume_sweep(tmp_path / "sweep").jobs[0].directory
    files, overrides = read_file_states(tmp_path / "sweep"), {"stop.max_versions": 6}
    with lock_directory(tmp_path / "sweep"), pytest.raises(InputError, match="in use"):
        resume_run(directory, overrides)
    with lock_directory(directory), pytest.raises(InputError, match="in use"):
        resume_sweep(tmp_path / "sweep", overrides)
    assert read_file_states(tmp_path / "sweep") == files


def test_replay_does_not_fill_a_gap_with_other_versions(tmp_path):
    overrides = {"training.scheme": "central"}
    directory = resume_run(tmp_path / "run", overrides).path
    delete_files(directory, ["versions/00000[12].*"])
    rows = list(read_rows(directory / "history/reader.log"))
    rows[1] = msgspec.structs.replace(
        rows[1], digest=bytes(32)
    )  # No replay reproduces this version.
    (directory / "history/reader.log").write_bytes(encode_frame(rows))
    versions = read_versions(directory)
    summary = resume_run(directory, overrides | {"stop.max_versions": 6}, verify=False).summary
    assert "did not reproduce version 1, and versions/ lacks versions [1, 2]" in summary["reason"]
    assert read_versions(directory) == versions


def test_extension_restores_a_damaged_version_before_its_checkpoint(sources, tmp_path):
    directory = shutil.copytree(sources / "short", tmp_path / "run")
    path = load_run(directory).get_version_path(1)
    path.write_bytes(path.read_bytes()[:-4] + b"XXXX")
    assert resume_run(directory, {"stop.max_versions": 6}).verdict.passed
    assert_same_record(directory, sources / "long")


def test_extension_restores_a_manifest_that_is_damaged_outside_its_digest(sources, tmp_path):
    directory = shutil.copytree(sources / "short", tmp_path / "run")
    path = load_run(directory).get_version_path(1).with_suffix(".json")
    content = path.read_bytes()
    path.write_bytes(msgspec.json.encode(msgspec.json.decode(content) | {"contributions": []}))
    resume_run(directory, {"stop.max_versions": 6})
    assert path.read_bytes() == content


def damage_manifests(directory):
    for path in load_run(directory).list_manifest_paths():
        path.write_bytes(path.read_bytes().replace(b'"time_s":', b'"time_s":1'))


@pytest.mark.parametrize("overrides", [{}, {"training.scheme": "central"}], ids=str)
def test_replay_restores_every_damaged_manifest(tmp_path, overrides):
    directory = resume_run(tmp_path / "run", overrides).path
    versions = read_versions(directory)
    damage_manifests(directory)
    (directory / "summary.json").unlink()
    assert resume_run(directory, overrides).summary["replay_failure"] is None
    assert read_versions(directory) == versions


@pytest.mark.parametrize("format_version", [1, 2, 3])
@pytest.mark.parametrize("name", ["finished", "central"])
def test_restored_manifests_have_the_bytes_of_their_release(tmp_path, format_version, name):
    directory = unpack_directory(format_version, name, tmp_path / "run")
    versions = {key: value for key, value in read_versions(directory).items() if key < "000005"}
    damage_manifests(directory)
    overrides = {"training.scheme": "central"} if name == "central" else {}
    assert resume_run(directory, overrides | {"stop.max_versions": 8}).verdict.passed
    assert versions.items() <= read_versions(directory).items()


def test_outdated_disks_replace_no_manifest(sources, tmp_path):
    directory = shutil.copytree(sources / "long", tmp_path / "run")
    shutil.rmtree(directory / "nodes")
    shutil.copytree(sources / "short/nodes", directory / "nodes")
    damage_manifests(directory)
    versions = read_versions(directory)
    repair_manifests(directory)
    assert read_versions(directory) == versions

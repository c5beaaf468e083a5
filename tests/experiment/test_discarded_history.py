"""Nothing of the drain that an extension has discarded returns, even if it had the same weights."""

import itertools
import shutil
from pathlib import Path

import pytest
from tests.experiment.interruptions import read_versions
from tests.experiment.releases import resume_run

from orbitsplit.backends.recovery import recover_versions
from orbitsplit.experiment.job.continuation.absent_versions import restore_absent_versions
from orbitsplit.experiment.job.continuation.damaged_manifests import repair_manifests
from orbitsplit.experiment.job.continuation.received_records import find_result_defect
from orbitsplit.records.checksums import RecordChecker

SCENARIO_PATH = Path(__file__).parents[1] / "scenarios" / "tiny.toml"


def run_until(directory, max_time_s, overrides):
    run = resume_run(directory, overrides | {"stop.max_time_s": max_time_s}, SCENARIO_PATH)
    assert run.summary["status"] == "finished"
    return directory


@pytest.fixture(scope="module")
def extended_directory(tmp_path_factory):
    """The drain committed version 3 at 1,440 s. After the crash, the longer job commits it later."""
    crash = {"kind": "crash", "targets": ["aggregator"], "at_s": 1430, "duration_s": 100}
    overrides = {"stop.max_versions": 50, "faults": [crash]}
    directory = run_until(tmp_path_factory.mktemp("extended") / "run", 1100, overrides)
    former = read_versions(shutil.copytree(directory, directory.with_name("backup")))
    current = read_versions(run_until(directory, 3000, overrides))
    assert former["000003.safetensors"] == current["000003.safetensors"]
    assert former["000003.json"] != current["000003.json"]
    return directory


def iterate_outdated_copies(source, directory):
    """Yield `directory` with each one or two of the five largest disks as before the extension."""
    backup = source.with_name("backup")
    paths = sorted(
        backup.glob("nodes/satellite-*/node.store"), key=lambda path: -path.stat().st_size
    )
    for victims in itertools.combinations_with_replacement(paths[:5], 2):
        shutil.rmtree(directory, ignore_errors=True)
        shutil.copytree(source, directory)
        for name in {path.parent.relative_to(backup) for path in victims}:
            shutil.rmtree(directory / name)
            shutil.copytree(backup / name, directory / name)
        yield directory


@pytest.mark.parametrize("has_reader_log", [True, False])
def test_recover_returns_the_committed_manifest(extended_directory, tmp_path, has_reader_log):
    for directory in iterate_outdated_copies(extended_directory, tmp_path / "run"):
        shutil.rmtree(directory / "versions")
        if not has_reader_log:
            shutil.rmtree(directory / "history")
        recover_versions(directory, directory / "versions")
        assert read_versions(directory) == read_versions(extended_directory)


@pytest.mark.parametrize("repair", [restore_absent_versions, repair_manifests])
def test_resume_repairs_with_the_committed_manifest(extended_directory, tmp_path, repair):
    for directory in iterate_outdated_copies(extended_directory, tmp_path / "run"):
        (directory / "versions/000003.json").write_text("{}")
        repair(directory)
        assert read_versions(directory) == read_versions(extended_directory)


def test_no_manifest_is_guessed_without_the_lists(extended_directory, tmp_path):
    """Format 6 listed no identities."""
    expected = read_versions(extended_directory)
    for directory in iterate_outdated_copies(extended_directory, tmp_path / "run"):
        for path in list(directory.glob("nodes/*/discarded-digests")):
            path.unlink()
        shutil.rmtree(directory / "versions")
        recover_versions(directory, directory / "versions")
        assert read_versions(directory).items() <= expected.items()


def test_extension_deletes_the_payloads_of_its_drain(tmp_path):
    """relay-0 finishes its training in the drain, but crashes before that in the longer job."""
    crash = {"kind": "crash", "targets": ["relay-0"], "at_s": 60}
    overrides = {"record.payloads": True, "training.sensor_step_s": 60, "faults": [crash]}
    former = shutil.copytree(run_until(tmp_path / "run", 50, overrides), tmp_path / "former")
    assert (former / "payloads/relay-0.v0.safetensors").exists()
    actual, expected = (
        {path.relative_to(root): path.read_bytes() for path in root.glob("payloads/**/*.*")}
        for root in (run_until(tmp_path / name, 1000, overrides) for name in ("run", "reference"))
    )
    assert actual == expected
    assert RecordChecker(tmp_path / "run").list_defects() == set()
    assert find_result_defect(former, tmp_path / "run") is None

"""Two runs of `format-1/scenario.toml` by release 5a3c2b2: one finished, one killed at version 2."""

import shutil
from pathlib import Path

import pytest
from tests.experiment.interruptions import read_versions

from orbitsplit import load_run, load_scenario, read_status, run_job, verify_run, write_report
from orbitsplit.backends.recovery import recover_versions

FIXTURE_DIRECTORY = Path(__file__).parent / "format-1"


@pytest.fixture(params=["finished", "interrupted"])
def directory(request, tmp_path):
    archive_path = FIXTURE_DIRECTORY / f"{request.param}.tar.xz"
    shutil.unpack_archive(archive_path, tmp_path / request.param, filter="data")
    return tmp_path / request.param


def resume_run(directory, version_count):
    return run_job(
        FIXTURE_DIRECTORY / "scenario.toml",
        directory,
        overrides={"stop.max_versions": version_count},
        process_limit=1,
        resume=True,
        report=False,
    )


def test_run_opens_verifies_recovers_and_reports(directory, tmp_path):
    run = load_run(directory)
    assert run.info["format_version"] == 1
    assert read_status(directory)["state"] == directory.name
    assert run.load_version(2).keys() == run.load_version(0).keys()
    assert verify_run(directory).passed
    recover_versions(directory, tmp_path / "versions")
    assert read_versions(tmp_path) == read_versions(directory)
    assert write_report(directory).exists()


@pytest.mark.parametrize("version_count", [4, 8])
def test_run_is_resumed_or_extended_and_keeps_its_versions(directory, version_count):
    versions = read_versions(directory)
    run = resume_run(directory, version_count)
    assert run.verdict.passed, run.verdict.format_text()
    assert (run.summary["status"], run.final_version) == ("finished", version_count)
    assert versions.items() <= read_versions(directory).items()


def test_run_keeps_its_moves_without_a_distance_limit(directory):
    assert load_scenario(directory / "scenario.toml").mobility.max_distance_km == 40_000
    for version_count in (5, 6):
        run = resume_run(directory, version_count)
        assert run.settings["mobility"]["max_distance_km"] == 40_000

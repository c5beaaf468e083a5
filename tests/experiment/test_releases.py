"""Runs and sweeps of earlier releases open, and continue with their defaults or are refused."""

import json
import shutil
import subprocess

import pytest
from tests.experiment.interruptions import read_versions
from tests.experiment.releases import (
    OPTIONS,
    read_file_states,
    resume_run,
    resume_sweep,
    unpack_directory,
)

from orbitsplit import (
    InputError,
    load_run,
    load_scenario,
    read_status,
    run_job,
    verify_run,
    write_report,
)
from orbitsplit.backends.recovery import recover_versions

VERSION_PATTERN = "versions/00000[0-4].*"  # up to the stop


@pytest.fixture(params=[1, 2, 3, 4, 5, 6], ids="format-{}".format)
def format_version(request):
    return request.param


@pytest.fixture(params=["finished", "interrupted"])
def directory(request, format_version, tmp_path):
    return unpack_directory(format_version, request.param, tmp_path / request.param)


def get_former_settings(directory):
    settings = load_run(directory).settings
    return settings["constellation"].get("first_node_longitude_deg"), settings["mobility"][
        "max_distance_km"
    ]


def test_run_opens_verifies_recovers_and_reports(directory, format_version, tmp_path):
    run = load_run(directory)
    assert run.info["format_version"] == format_version
    assert read_status(directory)["state"] == directory.name
    assert run.load_version(2).keys() == run.load_version(0).keys()
    assert verify_run(directory).passed
    recover_versions(directory, tmp_path / "versions")
    assert read_versions(tmp_path) == read_versions(directory)
    assert write_report(directory).exists()


@pytest.mark.parametrize("version_count", [4, 8])
def test_run_is_resumed_or_extended_and_keeps_its_versions(directory, version_count):
    versions = read_file_states(directory, VERSION_PATTERN)
    run = resume_run(directory, {"stop.max_versions": version_count})
    assert run.verdict.passed, run.verdict.format_text()
    assert (run.summary["status"], run.final_version) == ("finished", version_count)
    assert versions.items() <= read_file_states(directory).items()


def test_continued_run_gets_the_current_format_version(directory, format_version):
    run = resume_run(directory, {"stop.max_versions": 6})
    assert (run.info["format_version"], run.initial_format_version) == (7, format_version)


@pytest.mark.parametrize("overrides", [{"stop.max_commit_gap_s": 1e7}, {"stop.max_versions": 6}])
def test_checksums_of_format_6_hold_after_a_continuation(overrides, tmp_path):
    directory = unpack_directory(6, "finished", tmp_path / "run")
    assert resume_run(directory, overrides).info["format_version"] == 7
    subprocess.run(["sha256sum", "--quiet", "-c", "checksums.sha256"], cwd=directory, check=True)


def test_extended_run_of_format_1_keeps_the_time_of_its_first_stop(tmp_path):
    directory = unpack_directory(1, "finished", tmp_path / "run")
    stop_time_s = load_run(directory).read_stop_time_s()
    for version_count in (6, 7):
        run = resume_run(directory, {"stop.max_versions": version_count})
        assert run.info["format_1_stop_time_s"] == stop_time_s < run.read_stop_time_s()


def test_finished_run_keeps_its_format_version_if_nothing_runs(format_version, tmp_path):
    directory = unpack_directory(format_version, "finished", tmp_path / "run")
    files = read_file_states(directory, "[rs]*.*")
    assert resume_run(directory).info["format_version"] == format_version
    assert read_file_states(directory, "[rs]*.*") == files


@pytest.mark.parametrize(
    ("name", "file_name", "resume_directory"),
    [
        ("interrupted", "run.json", resume_run),
        ("sweep", "sweep.json", resume_sweep),
        ("sweep", "jobs/seed-1/run.json", resume_sweep),
    ],
)
def test_later_format_version_is_not_continued(name, file_name, resume_directory, tmp_path):
    directory = unpack_directory(2, name, tmp_path / name)
    path = directory / file_name
    path.write_text(json.dumps(json.loads(path.read_text()) | {"format_version": 99}))
    files = read_file_states(directory, "**/[!.]*")
    with pytest.raises(InputError, match="format_version is 99"):
        resume_directory(directory, {"stop.max_versions": 8})
    assert read_file_states(directory, "**/[!.]*") == files


@pytest.mark.parametrize("format_version", [1, 2])
def test_run_keeps_its_defaults_under_either_scenario_file(directory):
    path = directory / "scenario.toml"
    scenario = load_scenario(path)
    assert (scenario.constellation.first_node_longitude_deg, scenario.mobility.max_distance_km) == (
        0,
        40_000,
    )
    resume_run(directory, {"stop.max_versions": 6}, path)
    assert get_former_settings(directory) == (0, 40_000)
    resume_run(directory, {"stop.max_versions": 7})
    assert get_former_settings(directory) == (0, 40_000)


@pytest.mark.parametrize(
    ("key", "value"),
    [("constellation.first_node_longitude_deg", 10), ("mobility.max_distance_km", 300)],
)
@pytest.mark.parametrize("format_version", [1, 2])
def test_assigned_current_default_is_refused(directory, key, value):
    files = read_file_states(directory)
    with pytest.raises(InputError, match=key):
        resume_run(directory, {key: value, "stop.max_versions": 8})
    assert read_file_states(directory) == files


def test_run_of_format_3_keeps_its_defaults(tmp_path):
    directory = unpack_directory(3, "interrupted", tmp_path / "run")
    resume_run(directory, {"stop.max_versions": 6})
    assert get_former_settings(directory) == (None, 300)


def test_fork_keeps_its_sources_defaults_when_it_is_extended(tmp_path):
    source = unpack_directory(2, "finished", tmp_path / "source")
    resume_run(tmp_path / "fork", fork=source, at_version=0)
    assert resume_run(tmp_path / "fork", {"stop.max_versions": 5}).verdict.passed
    assert get_former_settings(tmp_path / "fork") == (0, 40_000)


@pytest.mark.parametrize("is_interrupted", [False, True])
def test_central_job_continues_and_keeps_its_versions(format_version, tmp_path, is_interrupted):
    directory = unpack_directory(format_version, "central", tmp_path / "run")
    if is_interrupted:
        for path in (directory / "summary.json", *directory.glob("versions/000004.*")):
            path.unlink()
        (directory / "events.log").write_bytes(b"")
        # The reader's row follows the version's files.
        (directory / "history/reader.log").write_bytes(
            (directory / "history/reader.log").read_bytes()[:-1]
        )
    versions = read_file_states(directory, VERSION_PATTERN)
    for version_count in (4, 6):
        overrides = {"training.scheme": "central", "stop.max_versions": version_count}
        run = resume_run(directory, overrides)
        assert (run.summary["status"], run.final_version) == ("finished", version_count)
        assert run.verdict.passed, run.verdict.format_text()
        assert versions.items() <= read_file_states(directory).items()


def test_extended_sweep_keeps_its_finished_versions(format_version, tmp_path):
    directory = unpack_directory(format_version, "sweep", tmp_path / "sweep")
    versions = read_file_states(directory, f"jobs/*/{VERSION_PATTERN}")
    assert len(versions) == 10
    result = resume_sweep(directory, {"stop.max_versions": 7})
    assert result.verdict.passed
    assert [(row["status"], row["version_count"]) for row in result.rows] == [("finished", 7)]
    assert versions.items() <= read_file_states(directory).items()


@pytest.mark.parametrize("format_version", [1, 2])
def test_earlier_sweep_gains_the_columns_of_a_study(format_version, tmp_path):
    directory = unpack_directory(format_version, "sweep", tmp_path / "sweep")
    (row,) = resume_sweep(directory).rows
    assert (
        row["recall_1"]
        == load_run(directory / "jobs" / row["job"]).training_metrics[-1]["recall_1"]
    )
    assert row["sensor_energy_j"] > 0 < row["relay_uplink_byte_count"]


def test_added_jobs_get_the_sweeps_defaults_whatever_another_job_assigns(tmp_path):
    directory = unpack_directory(2, "sweep", tmp_path / "sweep")
    shutil.rmtree(directory / "jobs")
    tables = (
        "[stop]\nmax_versions = 1\n[variants.former]\n"
        "[variants.current]\nmobility.max_distance_km = 300\n"
    )
    for _ in range(2):
        resume_sweep(directory, tables=tables)
        assert get_former_settings(directory / "jobs/former") == (0, 40_000)
        assert get_former_settings(directory / "jobs/current") == (0, 300)


def test_new_sweep_does_not_spread_an_assigned_former_default(tmp_path):
    directory, tables = tmp_path / "sweep", "[stop]\nmax_versions = 1\n"
    tables += "[variants.former]\nmobility.max_distance_km = 40000\n"
    resume_sweep(directory, tables=tables)
    resume_sweep(directory, tables=f"{tables}[variants.current]\n")
    assert get_former_settings(directory / "jobs/current") == (None, 300)


def test_edits_to_a_format_1_scenario_apply_to_a_new_run_and_refuse_a_resume(tmp_path):
    directory = unpack_directory(1, "finished", tmp_path / "original")
    path = directory / "scenario.toml"
    text = path.read_text().replace('optimizer = "fedmuon"', 'optimizer = "adaptive"')
    path.write_text(text.replace("[training]\n", "[training]\nfixed_point_bits = 24\n"))
    settings = run_job(path, tmp_path / "run", **OPTIONS).settings
    assert settings["strategy"]["optimizer"] == "adaptive"
    assert settings["training"]["fixed_point_bits"] == 24
    files = read_file_states(directory)
    with pytest.raises(InputError, match=r"fixed_point_bits|optimizer"):
        resume_run(directory, scenario_path=path)
    assert read_file_states(directory) == files


def test_short_migrated_run_is_forked_after_its_cold_start(tmp_path):
    overrides = {"stop.max_versions": 9}
    source = resume_run(unpack_directory(5, "interrupted", tmp_path / "source"), overrides)
    fork = resume_run(tmp_path / "fork", overrides, fork=source.path, at_version=5)
    assert fork.verdict.passed
    assert read_versions(fork.path) == read_versions(source.path)

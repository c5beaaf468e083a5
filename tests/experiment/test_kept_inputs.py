"""A continued or repeated job keeps the fleet, data, contacts and code that it ran on.

`readers`, `outside` and `split` in `format-4/` and `readers` in `format-5/` each hold a study and
its finished `run`.
`two-releases` is a sweep that release 5a3c2b2 began, and to which 15c6c52e added `seed-2`.
`ineffective` in `format-5/` is a study and its finished `sweep`.
"""

import json
import shutil

import pytest
from tests.experiment.releases import (
    OPTIONS,
    SCENARIO_PATH,
    read_file_states,
    resume_run,
    resume_sweep,
    unpack_directory,
)
from tests.record_edits import write_run_info

from orbitsplit import InputError, load_run, load_scenario, run_job, run_sweep, verify_run
from orbitsplit.experiment.job.resolved_inputs import find_input_difference
from orbitsplit.experiment.job.summary import describe_run
from orbitsplit.simulation.world import build_world

LIMIT_KEY = "stop.max_versions"
MODEL_SOURCE = """from torch import nn
def create_model(input_shape, class_count):
    return nn.Sequential(nn.Flatten(), nn.Linear(64, 16), nn.ReLU(), nn.Linear(16, class_count))
"""


def get_check(verdict, promise):
    return next(check for check in verdict.checks if check.promise == promise)


@pytest.fixture
def readers_study(tmp_path):
    """Format 4 took a row `Average` for a relay, a fix at 0, 0 for a waypoint, and no `battery_wh`."""
    return unpack_directory(4, "readers", tmp_path / "study")


@pytest.mark.parametrize("scenario_name", ["scenario.toml", "run/scenario.toml"])
def test_job_of_format_4_keeps_its_reading(readers_study, scenario_name):
    for limit in (6, 8):
        run = resume_run(readers_study / "run", {LIMIT_KEY: limit}, readers_study / scenario_name)
        assert run.verdict.passed, run.verdict.format_text()
        assert len(run.manifests[limit]["contributions"]) == 3
        assert run.summary["depleted_sensor_count"] == 0
    world = build_world(load_scenario(run.path / "scenario.toml"))
    assert world.relays.motion.trajectories[0].latitude_deg.tolist() == [35, 0, 35.01]


@pytest.mark.parametrize("scenario_name", ["scenario.toml", "run/scenario.toml"])
def test_job_of_format_5_keeps_files_that_are_now_refused(tmp_path, scenario_name):
    """Its files have four names and a waypoint that are now refused, and a plan without servers."""
    study = unpack_directory(5, "readers", tmp_path / "study")
    with pytest.raises(InputError, match=r"unknown (column|array)"):
        build_world(load_scenario(study / "scenario.toml"))
    run = resume_run(study / "run", {LIMIT_KEY: 4}, study / scenario_name)
    assert run.verdict.passed, run.verdict.format_text()
    assert run.summary["version_count"] == 4
    assert "relay-1," in (contacts := (run.path / "contacts.csv").read_text())
    assert "relay-2," not in contacts


def test_job_of_format_4_is_refused_under_another_reading(readers_study):
    files = read_file_states(readers_study / "run", "**/[!.]*")
    (readers_study / "scenario.toml").write_text(
        (readers_study / "scenario.toml").read_text() + "[runtime]\nreader_format = 5\n"
    )
    with pytest.raises(InputError, match=r"sensor = 4|relay_count was 3"):
        resume_run(readers_study / "run", {LIMIT_KEY: 6}, readers_study / "scenario.toml")
    assert read_file_states(readers_study / "run", "**/[!.]*") == files


def test_job_of_format_5_keeps_its_reading(tmp_path):
    directory = unpack_directory(5, "finished", tmp_path / "run")
    for limit in (5, 6):
        assert resume_run(directory, {LIMIT_KEY: limit}).settings["runtime"]["reader_format"] == 5


@pytest.mark.parametrize(
    ("overrides", "expected"),
    [
        ({"sensors.awake_fraction": 0.8}, "sensor_duty_cycles_us"),
        ({"fleet.sensors_per_relay": 3}, "sensor_count was 4 and is now 6"),
        ({"fleet.regions[0].latitude_deg": 35.001}, "relay_latitudes_deg"),
        ({"links.relay_uplink_kbit_s": 99}, "the relays"),
        ({"sensors.rate_sigma": 0.5}, "the sensors"),
        ({"data.clips_per_sensor": 3}, "the sensors' clips"),
        ({"links.crosslink_kbit_s": 9999}, "the contacts"),
        ({LIMIT_KEY: 9, "stop.max_time_s": 600, "energy.battery_wh": 3}, ""),
    ],
)
def test_each_resolved_input_is_compared(overrides, expected):
    stored, current = (
        describe_run(build_world(load_scenario(SCENARIO_PATH, {"sensors.awake_fraction": 0.9} | x)))
        for x in ({}, overrides)
    )
    assert find_input_difference(json.loads(json.dumps(stored)), current) == expected


def test_job_whose_files_now_give_other_contacts_is_refused_and_unchanged(tmp_path):
    run = run_job(SCENARIO_PATH, tmp_path / "run", **OPTIONS)
    run.info["resolved_inputs"]["contacts"] = "0" * 64
    write_run_info(run.path, run.info)
    files = read_file_states(run.path, "**/[!.]*")
    with pytest.raises(InputError, match="other values than at its start: the contacts"):
        resume_run(run.path, {LIMIT_KEY: 6})
    assert read_file_states(run.path, "**/[!.]*") == files


@pytest.mark.parametrize("grid", ["seed = [1, 2]", "seed = [1, 2]\ntraining.batch_size = [2]"])
def test_each_job_of_a_sweep_keeps_the_defaults_of_its_own_release(grid, tmp_path):
    directory = unpack_directory(4, "two-releases", tmp_path / "sweep")
    versions = read_file_states(directory, "jobs/*/versions/00000[0-4].*")
    for limit in (4, 6, 7):
        result = resume_sweep(directory, {LIMIT_KEY: limit}, f"[grid]\n{grid}\n")
        assert result.verdict.passed
        assert [row["version_count"] for row in result.rows] == [limit, limit]
    assert versions.items() <= read_file_states(directory).items()


@pytest.mark.parametrize("limit", [4, 8])
def test_part_without_carriers_is_not_judged_by_their_rules(limit, tmp_path):
    study = unpack_directory(4, "split", tmp_path / "study")
    (study / "run/summary.json").unlink()
    run = resume_run(study / "run", {LIMIT_KEY: limit}, study / "scenario.toml")
    assert run.node_table.has_carriers
    assert run.verdict.passed, run.verdict.format_text()


def test_edited_file_outside_a_migrated_study_is_no_violation(tmp_path):
    root = unpack_directory(4, "outside", tmp_path / "root")
    for limit in (5, 6):
        run = resume_run(root / "run", {LIMIT_KEY: limit}, root / "study/scenario.toml")
        assert not get_check(verify_run(run.path), "P2").omissions
    (root / "shared/rate.txt").write_text("0.5")
    check = get_check(verify_run(run.path), "P2")
    assert not check.violations
    assert "rate.txt" in check.omissions[0]


def test_own_scenario_repeats_the_job_after_its_code_is_edited_or_deleted(tmp_path):
    (study := tmp_path / "study").mkdir()
    shutil.copy(SCENARIO_PATH, study)
    (model_path := study / "model.py").write_text(MODEL_SOURCE)
    overrides = {"model.factory": f"{model_path}:create_model", "model.cut": 2}
    first = run_job(study / "scenario.toml", tmp_path / "first", overrides=overrides, **OPTIONS)
    model_path.write_text(MODEL_SOURCE.replace("ReLU", "Tanh"))
    edited = run_job(first.path / "scenario.toml", tmp_path / "edited", **OPTIONS)
    model_path.unlink()
    deleted = run_job(first.path / "scenario.toml", tmp_path / "deleted", **OPTIONS)
    assert {run.summary["final_digest"] for run in (edited, deleted)} == {
        first.summary["final_digest"]
    }


def test_own_scenario_takes_another_factory_from_the_study(tmp_path):
    (study := tmp_path / "study").mkdir()
    shutil.copy(SCENARIO_PATH, study)
    other_source = MODEL_SOURCE.replace("create_model", "create_other")
    (model_path := study / "model.py").write_text(MODEL_SOURCE + other_source)
    overrides = {"model.factory": f"{model_path}:create_model", "model.cut": 2}
    first = run_job(study / "scenario.toml", tmp_path / "first", overrides=overrides, **OPTIONS)
    model_path.write_text(MODEL_SOURCE + other_source.replace("16", "32"))
    overrides = {"model.factory": f"{model_path}:create_other"}
    run = run_job(first.path / "scenario.toml", tmp_path / "other", overrides=overrides, **OPTIONS)
    assert run.load_version(0)["1.weight"].shape == (32, 64)


def test_study_with_its_own_inputs_file_is_not_taken_for_a_run(tmp_path):
    (tmp_path / "inputs.json").write_text('{"sites": [1, 2]}')
    run = run_job(shutil.copy(SCENARIO_PATH, tmp_path), tmp_path / "run", **OPTIONS)
    assert run.summary["status"] == "finished"


def test_sweep_of_format_5_keeps_settings_that_now_have_no_effect(tmp_path):
    """Its variants are central with batteries, and a default optimiser over a strategy's factory."""
    study = unpack_directory(5, "ineffective", tmp_path / "study")
    for limit in (1, 2, 3):
        overrides = {LIMIT_KEY: limit}
        result = run_sweep(study / "sweep.toml", study / "sweep", overrides=overrides, **OPTIONS)
        assert [row["version_count"] for row in result.rows] == [limit, limit]
    assert not list(study.glob("sweep/jobs/*/superseded"))


def test_own_scenario_is_refused_after_an_input_file_is_edited(tmp_path):
    (path := tmp_path / "sensors.csv").write_text("sensor,sensor_step_s\n0,4\n")
    first = run_job(
        SCENARIO_PATH, tmp_path / "first", overrides={"sensors.path": str(path)}, **OPTIONS
    )
    path.write_text("sensor,sensor_step_s\n0,5\n")
    with pytest.raises(InputError, match=r"would not repeat its job: the file of sensors\.path"):
        run_job(first.path / "scenario.toml", tmp_path / "second", **OPTIONS)
    assert not (tmp_path / "second").exists()
    overrides = {"sensors.path": str(shutil.copy(path, tmp_path / "other.csv"))}
    run_job(first.path / "scenario.toml", tmp_path / "second", overrides=overrides, **OPTIONS)
    assert load_run(tmp_path / "second").summary["status"] == "finished"


def test_own_scenario_of_format_4_is_refused_after_its_factory_reads_another_value(tmp_path):
    root = unpack_directory(4, "outside", tmp_path / "root")
    (root / "shared/rate.txt").write_text("0.5")
    with pytest.raises(InputError, match=r"rate\.txt"):
        run_job(root / "run/scenario.toml", tmp_path / "second", **OPTIONS)


@pytest.mark.parametrize("format_version", [2, 4, 5])
def test_fork_from_a_checkpoint_has_its_sources_history_of_formats(format_version, tmp_path):
    directory = unpack_directory(format_version, "interrupted", tmp_path / "source")
    resume_run(directory, {LIMIT_KEY: 8, "runtime.checkpoint_interval_s": 0.001})
    source = resume_run(directory, {LIMIT_KEY: 12})  # It keeps the checkpoint before version 8.
    overrides = {LIMIT_KEY: 14, "training.learning_rate": 0.01}
    fork = resume_run(tmp_path / "fork", overrides, fork=directory, at_version=12)
    assert fork.verdict.passed, fork.verdict.format_text()
    assert get_check(fork.verdict, "P2").omissions == get_check(source.verdict, "P2").omissions
    assert fork.summary["formulas"] == source.summary["formulas"]

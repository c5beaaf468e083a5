"""Settings without effect that format 3 accepted: a new job is refused, and a stored one continues."""

import json
import re
import shutil

import pytest
from tests.experiment.releases import OPTIONS, SCENARIO_PATH
from tests.scenario.test_exclusions import PLAN, TLE

import orbitsplit
from orbitsplit.errors import InputError
from orbitsplit.scenario import exclusions, load_scenario, load_sweep

START_KEY, START_UTC = "constellation.start_utc", "2027-06-01T09:17:00Z"
MOVE = {"faults": [{"kind": "move", "at_s": 10, "targets": ["sensors"]}]}
FIXED_WORLD = {"fleet.relays_path": __file__, "data.partition_path": __file__}
STORED_OVERRIDES = {START_KEY: START_UTC, "faults": [MOVE["faults"][0] | {"duration_s": 100}]}


@pytest.mark.parametrize(
    ("cause", "key", "value"),
    [
        ({}, START_KEY, START_UTC),
        (PLAN, START_KEY, START_UTC),
        (PLAN, "fleet.regions[0].motion", "balloon"),
        (PLAN, "fleet.regions[0].motion", "drone"),
        (MOVE, "faults[0].duration_s", 100),
        ({"data.clips_per_sensor": "all"}, "data.zipf_exponent", 2),
    ],
)
def test_setting_without_effect_is_refused(cause, key, value):
    with pytest.raises(InputError, match=f"{re.escape(key)} = .* has no effect with"):
        load_scenario(None, cause | {key: value})


@pytest.mark.parametrize("phase", [{"constellation.first_node_longitude_deg": 10}, TLE, PLAN])
def test_grid_over_a_world_seed_without_effect_is_refused(write_file, phase):
    lines = [f"{key} = {json.dumps(value)}" for key, value in (FIXED_WORLD | phase).items()]
    path = write_file("sweep.toml", "\n".join([*lines, "grid.world_seed = [1, 2]"]))
    with pytest.raises(InputError, match="world_seed = 1: has no effect with"):
        load_sweep(path)


def test_settings_are_accepted_where_they_have_an_effect(write_file):
    for cause in (TLE, PLAN | {"constellation.format": "ion"}):
        assert (
            load_scenario(None, cause | {START_KEY: START_UTC}).constellation.start_utc.month == 6
        )
    for cause in (FIXED_WORLD, FIXED_WORLD | TLE | {"fleet.regions[0].motion": "drone"}):
        scenario = load_scenario(None, cause)
        assert orbitsplit.scenario.apply_overrides(scenario, {"world_seed": 2}).world_seed == 2


def test_stored_run_with_a_refused_setting_continues(tmp_path, monkeypatch):
    def run_job(path, name, version_count, overrides, **options):
        overrides = overrides | {"stop.max_versions": version_count}
        return orbitsplit.run_job(path, tmp_path / name, overrides=overrides, **OPTIONS, **options)

    with monkeypatch.context() as patch:
        patch.setattr(exclusions, "_list_format_4_exclusions", lambda _: [])
        run = run_job(SCENARIO_PATH, "run", 1, STORED_OVERRIDES)
    resolved_path = shutil.copy(run.path / "scenario.toml", tmp_path / "resolved.toml")
    for run in (
        run_job(SCENARIO_PATH, "run", 2, STORED_OVERRIDES, resume=True),
        run_job(SCENARIO_PATH, "fork", 2, STORED_OVERRIDES, fork=tmp_path / "run", at_version=1),
        run_job(resolved_path, "repeated", 2, {}),
    ):
        assert run.verdict.passed and run.summary["version_count"] == 2
        assert run.settings["constellation"]["start_utc"].month == 6


def test_stored_sweep_with_a_refused_setting_continues(tmp_path, monkeypatch):
    def run_sweep(version_count):
        overrides = STORED_OVERRIDES | {"stop.max_versions": version_count}
        return orbitsplit.run_sweep(path, tmp_path / "sweep", overrides=overrides, **OPTIONS)

    path = tmp_path / "sweep.toml"
    path.write_text(f'base = "{SCENARIO_PATH}"\ngrid.seed = [1]')
    with monkeypatch.context() as patch:
        patch.setattr(exclusions, "_list_format_4_exclusions", lambda _: [])
        patch.setattr("orbitsplit.experiment.sweep.sweep_record.FORMAT_VERSION", 3)
        run_sweep(1)
    assert run_sweep(2).rows[0]["version_count"] == 2

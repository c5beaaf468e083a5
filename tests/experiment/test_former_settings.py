"""A job or a sweep of format 3 continues with the settings that a new one refuses."""

import json

import pytest
from tests.experiment.releases import OPTIONS, SCENARIO_PATH, resume_sweep, unpack_directory
from tests.scenario.test_ineffective_settings import STORED_OVERRIDES

from orbitsplit import InputError, load_scenario, load_sweep, run_job, run_sweep
from orbitsplit.scenario import exclusions
from orbitsplit.scenario.sweep import read_sweep

COUNT_KEY, LIMIT_KEY = "constellation.satellite_count", "stop.max_versions"
CURRENT_OVERRIDES = {"faults": [{"kind": "move", "at_s": 10, "targets": ["sensors"]}]}


def test_stored_grid_of_satellite_counts_over_named_nodes_loads(tmp_path):
    rows = ["source,destination,start_s,end_s,kbit_s", "relay-0,satellite-0,0,100,10"]
    (tmp_path / "plan.csv").write_text("\n".join(rows))
    path = tmp_path / "sweep.toml"
    path.write_text(
        'constellation = { kind = "contact_plan", path = "plan.csv", format = "csv" }\n'
        f"grid.{COUNT_KEY} = [20, 40]\n"
    )
    with pytest.raises(InputError, match="has no effect"):
        load_sweep(path)
    jobs = read_sweep(path, (), {(COUNT_KEY, "20"), (COUNT_KEY, "40")}).jobs
    assert [job.scenario.constellation.satellite_count for job in jobs] == [20, 40]


def test_job_that_is_added_to_an_earlier_sweep_has_its_defaults(tmp_path):
    directory = unpack_directory(3, "sweep", tmp_path / "sweep")
    jobs = resume_sweep(directory, tables="[grid]\nseed = [1, 2]\n").jobs
    assert jobs[0].scenario.training == jobs[1].scenario.training
    assert all(job.verdict.passed for job in jobs)


def test_run_continues_after_its_refused_settings_are_removed(tmp_path, monkeypatch):
    with monkeypatch.context() as patch:
        patch.setattr(exclusions, "_list_format_4_exclusions", lambda _: [])
        overrides = STORED_OVERRIDES | {LIMIT_KEY: 1}
        run_job(SCENARIO_PATH, tmp_path / "run", overrides=overrides, **OPTIONS)
    scenario = load_scenario(SCENARIO_PATH, CURRENT_OVERRIDES | {LIMIT_KEY: 2})
    for run in (
        run_job(scenario, tmp_path / "run", resume=True, **OPTIONS),
        run_job(scenario, tmp_path / "fork", fork=tmp_path / "run", at_version=1, **OPTIONS),
    ):
        assert run.verdict.passed and run.summary["version_count"] == 2
        assert run.settings["constellation"]["start_utc"].month == 6
        assert run.settings["faults"][0]["duration_s"] == 100


def test_sweep_continues_after_its_refused_settings_are_removed(tmp_path, monkeypatch):
    path, directory = tmp_path / "sweep.toml", tmp_path / "sweep"
    path.write_text(f'base = "{SCENARIO_PATH}"\ngrid.seed = [1]')
    with monkeypatch.context() as patch:
        patch.setattr(exclusions, "_list_format_4_exclusions", lambda _: [])
        patch.setattr("orbitsplit.experiment.sweep.sweep_record.FORMAT_VERSION", 3)
        run_sweep(path, directory, overrides=STORED_OVERRIDES | {LIMIT_KEY: 1}, **OPTIONS)
    sweep = load_sweep(path, CURRENT_OVERRIDES | {LIMIT_KEY: 2})
    (job,) = run_sweep(sweep, directory, **OPTIONS).jobs
    assert job.continuation.action == "extend"
    assert json.loads(job.inputs["faults[0].duration_s"]) == 100

"""A limit that a job may not reach does not refuse it, and costs only the pages that its processes copy."""

from pathlib import Path

import pytest

from orbitsplit import load_scenario, run_job
from orbitsplit.errors import InputError
from orbitsplit.experiment.analysis.preview import forecast, job_limits
from orbitsplit.experiment.analysis.preview.costs import measure_job_size
from orbitsplit.experiment.analysis.preview.job import preview_scenario
from orbitsplit.experiment.execution.capacity import Resources
from orbitsplit.experiment.execution.executor import Task
from orbitsplit.simulation.world import build_world

TINY_SCENARIO_PATH = Path(__file__).parents[1] / "scenarios/tiny.toml"
MACHINE = Resources(998, 4, 1 << 30)
HIGH_LIMIT = {"stop.max_versions": 100_000_000}
BATTERIES = {"energy.deplete_batteries": True, "energy.battery_wh": 0.02, "energy.idle_mw": 10}
WEAK_PANELS = BATTERIES | {"energy.solar_mw": 5}


def build_tiny_world(settings, directory):
    return build_world(load_scenario(TINY_SCENARIO_PATH, settings), directory)


def fit_tiny_job(settings, directory, machine=MACHINE):
    task = Task(kind="job", directory=str(directory), cache_directory="", hang_timeout_s=60)
    return job_limits.fit_job(build_tiny_world(settings, directory), task, machine)


@pytest.mark.parametrize(
    "settings",
    [
        {"stop.target_macro_recall": 0.4},
        {"stop.plateau_versions": 3},
        {"stop.max_time_s": 600, "round.commit_rule": "buffer", "round.buffer_size": 3},
        BATTERIES,
        WEAK_PANELS,
    ],
    ids=["target", "plateau", "time_limit", "batteries", "weak_panels"],
)
def test_high_version_limit_does_not_change_the_process_count(tmp_path, settings):
    expected_count = fit_tiny_job(settings | {"stop.max_versions": 1000}, tmp_path)
    assert fit_tiny_job(settings | HIGH_LIMIT, tmp_path) == expected_count > 1


def test_job_that_must_reach_a_high_version_limit_is_refused(tmp_path):
    with pytest.raises(InputError, match="of memory even in one process"):
        fit_tiny_job(HIGH_LIMIT, tmp_path)


def test_forecast_ends_when_no_panel_can_recharge_a_battery(tmp_path):
    scenario = load_scenario(TINY_SCENARIO_PATH, WEAK_PANELS | {"stop.max_versions": 50_000})
    costs = preview_scenario(scenario)["costs"]
    summary = run_job(scenario, tmp_path / "run", process_limit=1, report=False).summary
    assert (summary["reason"], costs["unknown_reason"]) == ("batteries_depleted", None)
    for key in ("version_count", "simulated_time_s"):
        assert 1 / 1.5 < costs[key] / summary[key] < 1.5


def test_forecast_continues_after_a_night_with_empty_batteries(tmp_path):
    settings = BATTERIES | {"energy.solar_mw": 200, "stop.max_versions": 300}
    result = forecast.forecast_job(build_tiny_world(settings, tmp_path))
    assert result.workload.version_count == 300
    assert result.longest_sleep_us > 3600e6


def test_extrapolation_with_batteries_refuses_no_job(tmp_path, monkeypatch):
    monkeypatch.setattr(forecast, "MAX_UNSTEADY_EVENT_COUNT", 200)
    assert fit_tiny_job(BATTERIES | HIGH_LIMIT, tmp_path) > 1


def test_robust_aggregation_keeps_only_the_payloads_of_one_buffer(tmp_path):
    settings = {"strategy.aggregation": "median", "round.commit_rule": "buffer"}
    world = build_tiny_world(settings | {"round.buffer_size": 3}, tmp_path)
    assert measure_job_size(world).kept_byte_count == 3 * world.learner.update_byte_count


@pytest.mark.parametrize(
    "settings", [{"stop.target_macro_recall": 0.4}, {"stop.plateau_versions": 3}]
)
def test_job_that_may_stop_early_gets_no_more_processes_than_fit_until_its_limit(
    tmp_path, settings
):
    limit, machine = {"stop.max_versions": 60}, Resources(998, 4, 500 << 20)
    expected_count = fit_tiny_job(limit, tmp_path, machine)
    assert 1 < fit_tiny_job(limit | settings, tmp_path, machine) == expected_count < 52

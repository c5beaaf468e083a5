"""The forecasts of `plan`, and the refusals that follow from them, agree with the job."""

import itertools
from pathlib import Path

import pytest

from orbitsplit import load_run, load_scenario, plan_job, run_job
from orbitsplit.errors import InfeasibleError, InputError
from orbitsplit.experiment.analysis.preview import forecast, job_limits
from orbitsplit.experiment.analysis.preview.job import preview_scenario
from orbitsplit.records import events
from orbitsplit.scenario import Scenario
from orbitsplit.simulation.world import build_world
from orbitsplit.units import DAY_S

TINY_SCENARIO_PATH = Path(__file__).parents[1] / "scenarios/tiny.toml"
NON_STRICT_SETTINGS = {"runtime.strict_inputs": False}


def create_carrier_settings(distant_relay_count):
    """The only station is near relays 0 to 3. The others are on another continent."""
    return {
        "fleet.sensors_per_relay": 2,
        "fleet.regions": [
            {"name": "engadin", "latitude_deg": 46.5, "longitude_deg": 10.2, "relay_count": 4},
            {
                "name": "smokies",
                "latitude_deg": 35.6,
                "longitude_deg": -83.5,
                "relay_count": distant_relay_count,
            },
        ],
        "ground.stations": [{"name": "weilheim", "latitude_deg": 47.9, "longitude_deg": 11.1}],
        "links.crosslink_topology": "none",
        "round.aggregator_site": "ground",
        "training.sensors_per_round": 1,
        "training.steps_per_round": 2,
        "training.batch_size": 1,
        "model.conv_channels": [4, 4],
        "stop.target_macro_recall": 0,
        "data.clips_per_sensor": 4,
        "data.synthetic.train_clips_per_class": 4,
        "data.synthetic.test_clips_per_class": 1,
        "data.synthetic.image_shape": [16, 16],
    }


def run_finished_job(scenario, output_directory, overrides):
    options = {"process_limit": 1, "verify": False, "report": False}
    summary = run_job(scenario, output_directory, overrides=overrides, **options).summary
    if summary["status"] != "finished":
        pytest.fail(f"the job has status {summary['status']}: {summary['reason']}")
    return load_run(output_directory)


def find_merged_relays(run):
    return {
        int(entry["relay"].removeprefix("relay-"))
        for manifest in run.iterate_manifests()
        for entry in manifest.get("contributions", ())
    }


def find_refused_relays(run):
    rows = run.read_relay_history()
    return {row.relay for row in rows if isinstance(row, events.ContributionRefused)}


def test_job_with_an_always_stale_region_is_refused(tmp_path):
    settings = create_carrier_settings(distant_relay_count=2) | {
        "training.sensor_step_s": 50,
        "training.learning_rate": 0.005,
        "round.commit_rule": "buffer",
        "round.buffer_size": 1,
        "round.max_staleness_versions": 100,
        "stop.max_time_s": 13_000,
        "stop.max_versions": 1000,
    }
    with pytest.raises(InputError, match="excludes region 'smokies'"):
        run_finished_job(Scenario(), tmp_path / "refused", settings)
    # `run_job` raises InputError for every refusal. A sweep continues only after this subclass.
    with pytest.raises(InfeasibleError, match="excludes region 'smokies'"):
        job_limits.check_new_job(build_world(load_scenario(None, settings), tmp_path))
    run = run_finished_job(Scenario(), tmp_path / "run", settings | NON_STRICT_SETTINGS)
    assert find_merged_relays(run) == set(range(4)) and {4, 5} <= find_refused_relays(run)


def test_job_that_merges_every_relay_is_admitted(tmp_path):
    settings = create_carrier_settings(distant_relay_count=4) | {
        "round.commit_rule": "all",
        "round.commit_deadline": True,
        "round.max_staleness_versions": 10,
        "stop.max_time_s": 14_000,
    }
    reference = run_finished_job(Scenario(), tmp_path / "run", settings)
    assert find_merged_relays(reference) == set(range(8))
    assert not find_refused_relays(reference)
    regions = plan_job(Scenario(), overrides=settings)["ground"]["regions"]
    assert [region["merges_per_relay_day"] > 0 for region in regions] == [True, True]


def test_forecast_duration_is_that_of_a_job_that_waits_for_a_season(tmp_path):
    season = {"start_utc": "2027-01-01T10:00:00Z", "end_utc": "2027-01-01T12:00:00Z"}
    settings = {"data.seasons": [season]}
    forecast_s = plan_job(TINY_SCENARIO_PATH, overrides=settings)["costs"]["simulated_time_s"]
    run = run_finished_job(TINY_SCENARIO_PATH, tmp_path / "run", settings)
    duration_s = run.summary["simulated_time_s"]
    assert duration_s / 2 <= forecast_s <= 2 * duration_s


def test_forecast_duration_includes_two_days_before_the_first_clip():
    """Time 0 is 2027-01-01T00:00:00Z. The job takes 174,806 simulated seconds."""
    season = {"start_utc": "2027-01-03T00:00:00Z", "end_utc": "2027-01-04T00:00:00Z"}
    costs = plan_job(TINY_SCENARIO_PATH, overrides={"data.seasons": [season]})["costs"]
    assert 2 * DAY_S <= costs["simulated_time_s"] <= 4 * DAY_S


def test_simulated_plan_accounts_for_empty_batteries():
    duration_s = 14_400
    settings = {"energy.deplete_batteries": True, "energy.battery_wh": 0.0001}
    preview = plan_job(TINY_SCENARIO_PATH, overrides=settings, simulate_s=duration_s)
    simulation = preview["simulation"]
    expected_rate = simulation["version_count"] * DAY_S / duration_s
    assert simulation["failure"] or simulation["versions_per_day"] <= 1.1 * expected_rate


def test_forecast_epsilon_respects_the_time_limit(tmp_path):
    settings = {
        "privacy.clip_norm": 0.01,
        "privacy.noise_multiplier": 2,
        "stop.max_time_s": 3000,
        "stop.max_versions": 10_000,
    }
    forecast_epsilon = plan_job(TINY_SCENARIO_PATH, overrides=settings)["privacy"]["epsilon"]
    run = run_finished_job(TINY_SCENARIO_PATH, tmp_path / "run", settings)
    spent_epsilon = run.summary["epsilon"]
    if not spent_epsilon:
        pytest.fail("no relay has sent a contribution before stop.max_time_s")
    assert spent_epsilon <= forecast_epsilon <= 3 * spent_epsilon


@pytest.mark.parametrize(
    "settings",
    [
        {"round.commit_rule": "all"},
        {"round.commit_rule": "buffer", "round.buffer_size": 1},
        {"round.handoff": False},
        {"constellation.altitude_km": 700, "constellation.min_elevation_deg": 25},
    ],
    ids=["all", "buffer", "rotations", "coverage_gaps"],
)
def test_forecast_epsilon_is_never_too_low(tmp_path, settings):
    settings |= {"privacy.clip_norm": 0.01, "privacy.noise_multiplier": 2}
    is_counted = "round.commit_rule" in settings
    settings |= {"stop.max_time_s": 300 if is_counted else 3000, "stop.max_versions": 10_000}
    count = plan_job(TINY_SCENARIO_PATH, overrides=settings)["privacy"]["max_release_count"]
    run = run_finished_job(TINY_SCENARIO_PATH, tmp_path / "run", settings)
    assert 0 < run.summary["max_release_count"] <= count < 1000


@pytest.mark.parametrize(
    "settings",
    [
        {"round.commit_rule": "all", "stop.max_time_s": 1000},
        {"round.commit_rule": "buffer", "round.buffer_size": 2, "stop.max_time_s": 600},
        {"round.commit_rule": "all", "training.local_epochs": 8, "stop.max_time_s": 3000},
        {"energy.deplete_batteries": True, "energy.battery_wh": 0.0001},
        {"round.commit_rule": "all", "sensors.awake_fraction": 0.02},
    ],
    ids=["all", "buffer", "local_epochs", "batteries", "duty_cycles"],
)
def test_forecast_has_the_versions_and_the_duration_of_the_protocol(settings):
    scenario = load_scenario(
        TINY_SCENARIO_PATH, {"stop.max_versions": 10_000, "stop.max_time_s": 14_400} | settings
    )
    preview = preview_scenario(scenario, simulated_s=scenario.stop.max_time_s)
    costs, simulation = preview["costs"], preview["simulation"]
    assert 1 / 1.5 < costs["version_count"] / simulation["version_count"] < 1.5
    assert 1 / 1.5 < costs["simulated_time_s"] / simulation["simulated_s"] < 1.5
    assert costs["unknown_reason"] is None


def test_plan_says_that_it_has_not_followed_a_season_to_its_end(monkeypatch):
    monkeypatch.setattr(forecast, "MAX_UNSTEADY_EVENT_COUNT", 500)
    settings = {"data.seasons": [{"end_utc": "2027-01-02T00:00:00Z"}], "stop.max_versions": 1000}
    preview = preview_scenario(load_scenario(TINY_SCENARIO_PATH, settings))
    assert preview["costs"]["version_count"] == 1000
    assert any("the costs are unknown" in text for text in preview["warnings"])


def test_plan_has_a_wait_bound_but_no_known_costs_under_the_users_rule(repository_directory):
    factory = f"{repository_directory}/examples/satellites/fedspace.py:ScheduleSearch"
    preview = plan_job(TINY_SCENARIO_PATH, overrides={"round.commit_factory": factory})
    assert preview["wait_bound"]["attempt_count"] == 4
    assert "round.commit_factory" in preview["costs"]["unknown_reason"]


def test_run_checks_the_peak_that_plan_states(tmp_path, monkeypatch):
    settings = create_carrier_settings(2) | {"strategy.aggregation": "median"}
    scenario, byte_counts = load_scenario(None, settings | NON_STRICT_SETTINGS), []
    monkeypatch.setattr(
        job_limits, "check_disk_space", lambda _, count, __: byte_counts.append(count)
    )
    world = build_world(scenario, tmp_path)
    job_limits.check_job_disk(
        world, forecast.forecast_certain_workload(world), tmp_path, is_resumed=False
    )
    assert byte_counts == [preview_scenario(scenario)["costs"]["peak_disk_byte_count"]]


def test_exclusion_that_depends_on_the_sensors_is_a_warning(tmp_path):
    """The links would merge the distant region in time, but its clips arrive after the stop."""
    late = {"start_utc": "2027-01-01T16:00:00Z", "end_utc": "2027-01-01T17:00:00Z"}
    early = {"start_utc": "2026-12-01T00:00:00Z", "end_utc": "2026-12-02T00:00:00Z"}
    settings = create_carrier_settings(2) | {
        "data.seasons": [late | {"regions": ["smokies"]}, early | {"regions": ["engadin"]}],
        "round.max_staleness_versions": "auto",
        "stop.max_time_s": 30_000,
    }
    warning = job_limits.check_new_job(build_world(load_scenario(None, settings), tmp_path))
    assert "before the first contribution of region 'smokies'" in warning


def test_forecast_of_central_training_ignores_the_contacts(tmp_path):
    settings = {"training.scheme": "central", "constellation.min_elevation_deg": 30}
    settings |= {"stop.max_versions": 100, "stop.max_time_s": 5000}
    costs = plan_job(TINY_SCENARIO_PATH, overrides=settings)["costs"]
    run = run_finished_job(TINY_SCENARIO_PATH, tmp_path / "run", settings)
    assert costs["version_count"] == run.summary["version_count"]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the forecast omits control traffic")
def test_forecast_has_the_relays_bytes_with_a_small_model(tmp_path):
    settings = {"round.commit_rule": "buffer", "round.buffer_size": 1, "stop.max_versions": 20}
    sizes = plan_job(TINY_SCENARIO_PATH, overrides=settings)["bytes"]
    options = {"process_limit": 1, "report": False}
    run = run_job(TINY_SCENARIO_PATH, tmp_path / "run", overrides=settings, **options)
    links = ("relay_uplink", "relay_downlink")
    byte_count = sum(run.verdict.quantities[f"{link}_byte_count"] for link in links)
    assert byte_count <= 1.5 * 20 * sum(sizes[f"{link}_per_version"] for link in links)


def test_forecast_has_the_budget_of_each_satellite_in_view(tmp_path):
    """One satellite's budget carries only a few of the region's uploads in a round."""
    settings = {
        "fleet.sensors_per_relay": 1,
        "fleet.regions": [{"name": "alps", "latitude_deg": 46.5, "relay_count": 24}],
        "constellation": {"satellite_count": 200, "plane_count": 10, "altitude_km": 1500},
        "links.crosslink_topology": "grid",
        "links.satellite_uplink_kbit_s": 16,
        "training.sensors_per_round": 1,
        "training.steps_per_round": 1,
        "stop": {"target_macro_recall": 0, "max_versions": 3},
    }
    scenario = load_scenario(None, overrides=settings)
    expected_count = forecast.forecast_job(build_world(scenario)).workload.merged_count
    manifests = run_finished_job(scenario, tmp_path / "run", {}).iterate_manifests()
    count = sum(len(item.get("contributions", ())) for item in itertools.islice(manifests, 4))
    assert count / 1.5 < expected_count < count * 1.5

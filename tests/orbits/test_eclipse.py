"""A panel on board follows its satellite's eclipses, in the job, its plan and its verdict."""

import math
from pathlib import Path

import numpy as np
import pytest
from tests.experiment.releases import resume_run, unpack_directory

from orbitsplit import InputError, load_run, load_scenario, plan_job, run_job
from orbitsplit.fleet.solar import SOLAR_CONSTANT_W_M2
from orbitsplit.orbits.eclipse import build_orbital_sunlight
from orbitsplit.records import events
from orbitsplit.verify.checker import judge_records
from orbitsplit.verify.run_records import RunRecords

SCENARIO_PATH = Path(__file__).parents[1] / "scenarios/onboard.toml"
ENERGY = {"deplete_batteries": True, "battery_wh": 1, "idle_mw": 300, "solar_mw": 1000}


def sample_sunlight(**constellation):
    """Return satellite 0's lit fraction of each 10 s of a day at the equinox."""
    constellation |= {"altitude_km": 550, "start_utc": "2027-03-20T12:07:00Z"}
    overrides = {f"constellation.{key}": value for key, value in constellation.items()}
    sunlight = build_orbital_sunlight(load_scenario(SCENARIO_PATH, overrides | {"energy": ENERGY}))
    means = sunlight.compute_means_w_m2(np.array([0]), np.arange(0.0, 86_400, 10), 10)
    return means[0] / SOLAR_CONSTANT_W_M2


def test_eclipse_of_an_orbit_in_the_plane_of_the_sun_has_its_analytic_duration():
    fractions = sample_sunlight(inclination_deg=90, first_node_longitude_deg=0)
    edges = np.flatnonzero(np.diff(fractions < 0.5))
    period_s = math.tau * math.sqrt(6928**3 / 398_600)
    assert fractions[0] == 1 and len(edges) == 30  # It starts at the subsolar point.
    expected_s = period_s * math.asin(6378 / 6928) / math.pi
    assert 10 * np.diff(edges)[::2] == pytest.approx(expected_s, abs=20)


def test_orbit_along_the_terminator_has_no_eclipse():
    assert sample_sunlight(inclination_deg=90, first_node_longitude_deg=90).min() == 1


def test_plan_has_the_sunlight_of_the_orbits():
    batteries = plan_job(SCENARIO_PATH, overrides={"energy": ENERGY})["batteries"]
    full_wh = 24 * SOLAR_CONSTANT_W_M2 / 1000
    assert 0.6 * full_wh < batteries["min_daily_solar_wh"] < 0.8 * full_wh


def test_small_battery_is_empty_only_around_an_eclipse_and_the_verdict_agrees(tmp_path):
    overrides = {"energy": ENERGY | {"battery_wh": 0.05}, "stop.max_versions": 1000}
    overrides |= {"stop.max_time_s": 9000}
    result = run_job(SCENARIO_PATH, tmp_path, overrides=overrides, process_limit=1, report=False)
    assert result.verdict.passed
    run, starts_us, durations_s = load_run(tmp_path), {}, []
    for row in run.read_events():
        if isinstance(row, events.SensorsDischarged):
            starts_us |= dict.fromkeys(row.sensors, row.time_us)
        elif isinstance(row, events.SensorsRecharged):
            durations_s += [(row.time_us - starts_us[sensor]) / 1e6 for sensor in row.sensors]
    assert durations_s and max(durations_s) <= 2160

    # With each satellite half an orbit further, the same history is impossible.
    records = RunRecords(run)
    for elements in run.info["panel_orbits"]:
        elements["mean_anomaly_deg"] += 180
    violations = judge_records(records, False).get_check("P4").violations
    assert any("counts as discharged" in text for text in violations)


def test_panels_on_board_are_refused_without_orbits(tmp_path):
    (path := tmp_path / "plan.csv").write_text("source,destination,start_s,end_s,kbit_s\n")
    constellation = {"kind": "contact_plan", "format": "csv", "path": str(path)}
    table = {"fleet.relay_site": "satellite", "round.aggregator_site": "ground"}
    scenario = load_scenario(None, table | {"energy": ENERGY, "constellation": constellation})
    with pytest.raises(InputError, match="needs the orbits for their eclipses"):
        build_orbital_sunlight(scenario)


def test_migrated_job_has_no_false_violation_and_still_a_planted_one(tmp_path):
    """Its batteries are empty in the ground's night, and then settled with the orbits' sunlight."""
    directory = unpack_directory(6, "panels", tmp_path / "run")
    overrides = {"stop.max_versions": 5, "stop.max_time_s": 90_000}
    run = resume_run(directory, overrides, directory / "scenario.toml")
    assert run.verdict.passed, run.verdict.format_text()
    assert run.summary["formulas"].startswith("format 6 with ground daylight, then format 6")
    stored = load_run(directory)
    stored.settings["energy"]["solar_mw"] = 1
    violations = judge_records(RunRecords(stored), False).get_check("F3").violations
    assert any("with a charge of 0 J" in text for text in violations)

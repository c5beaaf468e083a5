"""The first commit after a night in which every battery was empty."""

import pytest

import orbitsplit
from orbitsplit.fleet.power import CHARGE_PERIOD_US
from orbitsplit.records.events import TrainingStarted

SETTINGS = {
    "fleet.sensors_per_relay": 5,
    "fleet.regions": [
        {"name": "alps", "latitude_deg": 46.7, "longitude_deg": 10.1, "relay_count": 3}
    ],
    "constellation.start_utc": "2027-05-01T00:00:00Z",
    "constellation.satellite_count": 40,
    "constellation.plane_count": 5,
    "constellation.altitude_km": 1200,
    "links.crosslink_range_km": 7000,
    "data.synthetic": {"class_count": 4, "train_clips_per_class": 20, "test_clips_per_class": 5},
    "round.duration_s": 1800,
    "energy": {"deplete_batteries": True, "battery_wh": 0.02, "idle_mw": 10, "solar_mw": 40},
    "stop": {"target_macro_recall": 0, "max_time_s": 25200},
}


@pytest.mark.parametrize(("step_time_sigma", "seed"), [(0, 0), (0.3, 0), (0.3, 1)])
def test_first_commit_at_dawn_meets_its_deadline(tmp_path, step_time_sigma, seed):
    settings = SETTINGS | {"sensors.step_time_sigma": step_time_sigma, "seed": seed}
    scenario = orbitsplit.load_scenario(None, settings)
    run = orbitsplit.run_job(scenario, tmp_path / "run", process_limit=1, report=False)
    assert run.summary["max_commit_gap_s"] > 4 * 3600
    assert run.verdict.passed, run.verdict.format_text()
    starts = [row for row in run.read_history() if isinstance(row, TrainingStarted)]
    # Each relay's forecast of the first charge is a lower bound, which can be early once.
    sensor_counts = [row.sensor_count for row in starts if row.time_us % CHARGE_PERIOD_US == 0]
    assert sensor_counts.count(0) <= 3

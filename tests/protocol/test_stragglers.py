"""A slow sensor delays no commit, takes the steps that fit, and is reported."""

import itertools

import pytest
from tests.protocol.harness import WINDOW_S, create_ring_scenario, create_trial, run_job
from tests.seeded.promises import select_rows

from orbitsplit.experiment.analysis.preview.job import preview_scenario
from orbitsplit.protocol.training.stragglers import describe_stragglers
from orbitsplit.records import events
from orbitsplit.units import SECOND_US

STEP_COUNT = 4


def create_scenario(directory, traits, overrides=()):
    path = directory / "sensors.csv"
    path.write_text(f"sensor,sensor_step_s,sensor_kbit_s\n{traits}\n")
    settings = {"sensors.path": str(path), "training.steps_per_round": STEP_COUNT}
    return create_ring_scenario(directory, relay_count=1, overrides=settings | dict(overrides))


def count_steps(trial, sensor):
    """Return the most steps that `sensor` has applied in one training."""
    rows = select_rows(trial.read_history(), events.StepApplied)
    return max((row.step + 1 for row in rows if row.sensor == sensor), default=0)


@pytest.mark.parametrize("sensors_per_round", [1, 2, 3])
@pytest.mark.parametrize(
    ("traits", "step_count", "expected_note"),
    [
        ("0,30,", STEP_COUNT, None),
        ("0,70,", 2, "first steps: sensor-0"),
        ("0,150,", 1, "first steps: sensor-0"),
        ("0,400,", 0, "available: sensor-0"),
        ("0,400,\n1,400,", 0, "available: sensor-0, sensor-1"),
        ("0,,0.01", 0, "available: sensor-0"),
    ],
)
def test_slow_sensor_takes_the_steps_that_fit(
    tmp_path, sensors_per_round, traits, step_count, expected_note
):
    scenario = create_scenario(tmp_path, traits, {"training.sensors_per_round": sensors_per_round})
    trial = run_job(scenario, 15 * WINDOW_S)
    gaps_us = [new.time_us - old.time_us for old, new in itertools.pairwise(trial.versions)]
    assert max(gaps_us) <= 2 * WINDOW_S * SECOND_US
    assert (count_steps(trial, 0), count_steps(trial, 2)) == (step_count, STEP_COUNT)
    note = describe_stragglers(trial.world)
    assert expected_note in note if expected_note else note is None


@pytest.mark.parametrize(
    ("traits", "overrides"),
    [("0,400,", {"round.step_timeout_s": 500}), ("0,400,\n1,95,\n2,95,", {})],
    ids=["step_timeout", "no_sensor_meets_p4"],
)
def test_slow_sensor_makes_no_result_stale(tmp_path, traits, overrides):
    path = tmp_path / "sensors.csv"
    settings = {"sensors.path": str(path), "training.sensors_per_round": 3} | overrides
    create_scenario(tmp_path, traits)
    settings["training.steps_per_round"] = STEP_COUNT
    trial = run_job(create_ring_scenario(tmp_path, overrides=settings), 30 * WINDOW_S)
    history = trial.read_history()
    assert not select_rows(history, events.ContributionRefused)
    assert sum(row.relay == 0 for row in select_rows(history, events.ContributionAcknowledged)) > 3
    assert "sensor-0" in describe_stragglers(trial.world)


def test_plan_names_the_slow_sensor(tmp_path):
    warnings = preview_scenario(create_scenario(tmp_path, "0,400,"))["warnings"]
    assert any("take no step" in text and "sensor-0" in text for text in warnings)


@pytest.mark.parametrize(
    ("traits", "overrides"),
    [("0,100,\n1,100,\n2,100,", {}), ("0,100,", {"round.step_timeout_s": 200})],
    ids=["all_are_slow", "step_timeout"],
)
def test_slow_sensor_takes_every_step(tmp_path, traits, overrides):
    trial = create_trial(create_scenario(tmp_path, traits, overrides), 15 * WINDOW_S)
    trial.simulate()
    assert count_steps(trial, 0) == STEP_COUNT
    assert describe_stragglers(trial.world) is None


def test_wait_for_sensors_shortens_only_the_next_training(tmp_path):
    """Sensor 0 is slower, and all three return after an outage of 6W."""
    outage = {"kind": "link_outage", "targets": ["sensors"], "at_s": 1, "duration_s": 6 * WINDOW_S}
    overrides = {"faults": [outage], "training.sensors_per_round": 3}
    trial = run_job(create_scenario(tmp_path, "0,20,", overrides), 10 * WINDOW_S)
    rows = select_rows(trial.read_history(), events.GradientsSent)
    sensors = [row.sensors for row in rows if row.step == 0]
    assert sensors[:2] == [[1, 2], [0, 1, 2]]

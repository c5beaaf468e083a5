"""P4 judges a relay's lack of sensors by their sleep schedules, batteries and faults together."""

import pytest
from tests.protocol.harness import WINDOW_S, create_ring_scenario, run_job
from tests.seeded.promises import ViolationError
from tests.verify.test_progress import add_empty_attempts, list_violated_rules, remove_late_contacts

from orbitsplit.protocol.training import trainer
from orbitsplit.records import events
from orbitsplit.units import SECOND_US


@pytest.fixture
def late(create_builder):
    """Nothing commits between 400 s and 1,200 s. Sensors 0 and 1 are those of relay 0."""
    return create_builder(round_starts_s=(0, 200, 400, 1200, 1400), upload_times_s={2: 1185})


@pytest.mark.parametrize(
    ("period_s", "wake_s", "awake_s", "rules"),
    [
        (3600, 0, 3596, [1]),
        (3600, 800, 100, [1]),
        (3600, 1180, 2860, []),  # asleep from 440 s to 1,180 s
        (100, 0, 30, []),  # never awake for a whole training
    ],
)
def test_an_empty_attempt_counts_only_while_the_sensors_sleep(
    late, period_s, wake_s, awake_s, rules
):
    late.settings["sensors"] = {"awake_fraction": awake_s / period_s}
    cycle_us = [time_s * SECOND_US for time_s in (period_s, wake_s, awake_s)]
    late.facts["sensor_duty_cycles_us"] = [cycle_us] * late.facts["sensor_count"]
    add_empty_attempts(late, range(441, 1190, 20))
    assert list_violated_rules(late) == rules


def test_a_sensor_that_was_never_invited_refutes_an_empty_attempt(late):
    late.facts |= {"sensor_count": 5, "relay_sensor_counts": [5, 0]}
    add_empty_attempts(late, range(441, 1190, 20))
    for sensor in (0, 1):
        late.history.append(events.SensorMoved(430 * SECOND_US, sensor, 1, 1))
        late.history.append(events.SensorMoved(1170 * SECOND_US, sensor, 0, 2))
    assert list_violated_rules(late) == [1]
    late.facts["sensors_without_clips"] = [4]
    assert list_violated_rules(late) == []


@pytest.mark.parametrize(
    ("is_depleted", "rules"),
    [
        (True, []),
        (False, [1]),
    ],
)
def test_a_relay_cannot_train_with_one_depleted_and_one_crashed_sensor(late, is_depleted, rules):
    remove_late_contacts(late, [1])
    late.add_fault("crash", [8], 402, 1167)
    if is_depleted:
        late.history.append(events.BatteryDepleted(402 * SECOND_US, 1))
    assert list_violated_rules(late) == rules


def test_a_job_records_the_duty_cycles_that_refute_its_relays(tmp_path, monkeypatch):
    select_sensors = trainer.select_sensors

    def select_no_sensor(environment, relay, now_us, *arguments):
        is_idle = WINDOW_S < now_us / SECOND_US < 6 * WINDOW_S
        return [] if is_idle else select_sensors(environment, relay, now_us, *arguments)

    monkeypatch.setattr(trainer, "select_sensors", select_no_sensor)
    scenario = create_ring_scenario(tmp_path, overrides={"sensors.awake_fraction": 0.999})
    with pytest.raises(ViolationError, match="P4: rule 1"):
        run_job(scenario, 7 * WINDOW_S)


@pytest.mark.parametrize("seed", [1, 2])
def test_a_relay_trains_as_soon_as_a_sensor_wakes(tmp_path, seed):
    """All sensors sleep for over 3W, so the next commit is due one cycle after the first wakes."""
    settings = {"seed": seed, "sensors.awake_fraction": 0.05, "sensors.duty_period_s": 3000}
    history = run_job(create_ring_scenario(tmp_path, overrides=settings), 2400).read_history()
    assert any(isinstance(row, events.TrainingStarted) and not row.sensor_count for row in history)

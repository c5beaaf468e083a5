"""P4 takes a relay's trainings from the simulation's log of its sensors."""

import pytest
from tests.protocol.harness import WINDOW_S, create_ring_scenario, run_job
from tests.seeded.promises import ViolationError
from tests.verify.test_progress import list_violated_rules, remove_late_contacts

from orbitsplit.protocol.training import trainer
from orbitsplit.records import events
from orbitsplit.units import SECOND_US


@pytest.fixture
def late(create_builder):
    """Nothing commits between 400 s and 1,200 s. Sensors 0 and 1 are those of relay 0."""
    return create_builder(round_starts_s=(0, 200, 400, 1200, 1400), upload_times_s={2: 1185})


def remove_late_trainings(builder):
    builder.history = [
        row
        for row in builder.history
        if not (isinstance(row, events.TrainingFinished) and row.base_version == 2)
    ]


@pytest.mark.parametrize(("return_s", "rules"), [(800, [1]), (1166, [1]), (1168, [])])
def test_relay_has_no_cycle_until_a_sensor_is_usable(late, return_s, rules):
    remove_late_trainings(late)
    late.usable_periods_s = {0: [(0, 400), (return_s, 3000)], 1: [(0, 400)]}
    assert list_violated_rules(late) == rules


def test_relays_word_and_the_faults_of_sensors_do_not_refute_the_log(late):
    remove_late_trainings(late)
    late.add_fault("crash", [8, 9, 10, 11], 435, 436)
    for time_s in range(410, 1190, 20):
        late.history += [
            events.TrainingStarted(time_s * SECOND_US, relay, 2, 0) for relay in (0, 1)
        ]
    assert list_violated_rules(late) == [1]


@pytest.mark.parametrize(("delay_s", "rules"), [(24, [2]), (34, [])])
def test_training_does_not_advance_while_the_links_delay_every_sensor(late, delay_s, rules):
    """The contacts end at 460 s."""
    remove_late_contacts(late, [0, 1])
    remove_late_trainings(late)
    late.set_training_duration(30.0)
    for relay in (0, 1):
        late.history.append(
            events.StepDelayed(415 * SECOND_US, relay, 2, (415 + delay_s) * SECOND_US)
        )
    assert list_violated_rules(late) == rules


@pytest.mark.parametrize(("relays", "rules"), [([], [1]), ([0, 1], [])])
def test_only_rule_1_expects_a_training_faster_than_the_usual_one(late, relays, rules):
    """The fastest sensors need 30 s. The median sensor and every real training need 400 s."""
    remove_late_contacts(late, relays)
    late.set_training_duration(400.0)
    late.fastest_training_s = 30
    assert list_violated_rules(late) == rules


def test_gap_without_the_log_is_a_violation_only_if_a_relay_really_trained(late):
    late.usable_periods_s = None
    assert list_violated_rules(late) == [1]
    remove_late_trainings(late)
    check = late.verify_files().get_check("P4")
    assert check.result == "partial"
    assert "no version was committed from 400 s to 1200 s" in check.detail


def test_run_without_the_log_and_without_a_delay_needs_no_guess(builder):
    builder.usable_periods_s = None
    verdict = builder.assert_clean()
    assert verdict.get_check("P4").result == verdict.get_check("F2").result == "kept"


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

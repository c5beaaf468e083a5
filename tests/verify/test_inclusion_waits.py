"""F2's bound on a wait, on a constructed run with W = 100 s in which relay 1 is left out."""

import pytest

from orbitsplit.records import events
from orbitsplit.units import SECOND_US

RELAY_NODE, SENSOR_NODES = 7, [10, 11]
ROUND_S = 200


@pytest.fixture
def starved(create_builder):
    """Relay 1 is in version 1, at 200 s, and in none of the next 13."""
    builder = create_builder(round_starts_s=range(0, 15 * ROUND_S, ROUND_S))
    for manifest in builder.manifests[2:]:
        manifest["contributions"] = manifest["contributions"][:1]
    trainings = (events.TrainingStarted, events.TrainingFinished)
    builder.history = [
        row
        for row in builder.history
        if not (isinstance(row, trainings) and row.relay == 1 and row.base_version)
    ]
    return builder


def list_late_waits(builder):
    violations = builder.verify_files().get_check("F2").violations
    return [text for text in violations if "the bound on its wait" in text]


def add_failed_attempts(builder, staleness):
    """Relay 1 completes no step in an attempt of 1 s in each round."""
    for version in range(staleness + 1, 14):
        time_us, base_version = (version * ROUND_S + 100) * SECOND_US, version - staleness
        builder.history += [
            events.TrainingStarted(time_us, 1, base_version, 2),
            events.TrainingFinished(time_us + SECOND_US, 1, base_version, 0, 900, 0),
        ]


def test_a_relay_with_contact_must_be_included_within_four_attempts(starved):
    (violation,) = list_late_waits(starved)
    assert violation.startswith("relay-1 had contact, but was in no version from 200 s to 2800 s")
    assert violation.endswith("ended at 1000 s")


def test_another_admission_policy_has_no_bound(starved):
    starved.settings["admission"] = {"policy": "first_come"}
    assert not list_late_waits(starved)


@pytest.mark.parametrize(("end_s", "is_late"), [(1500, True), (2500, False)])
@pytest.mark.parametrize("kind", ["crash", "link_outage"])
def test_no_attempt_counts_while_the_relay_is_down(starved, kind, end_s, is_late):
    starved.add_fault(kind, [RELAY_NODE], 210, end_s)
    assert bool(list_late_waits(starved)) == is_late


def test_an_attempt_that_outlasts_the_staleness_limit_does_not_count(starved):
    starved.facts["training_duration_s"] = 500.0
    assert not list_late_waits(starved)


@pytest.mark.parametrize("kind", ["crash", "pause"])
@pytest.mark.parametrize(("period_s", "is_late"), [(500, True), (40, False)])
def test_repeated_faults_of_a_relay_cost_only_the_attempts_that_they_interrupt(
    starved, kind, period_s, is_late
):
    for time_s in range(210, 2800, period_s):
        starved.add_fault(kind, [RELAY_NODE], time_s, time_s + 1)
    assert bool(list_late_waits(starved)) == is_late


def test_a_turn_without_a_step_begins_the_wait_again_only_if_sensors_can_have_failed(starved):
    starved.facts["sensor_duty_cycles_us"] = []
    starved.settings["mobility"] = {"mobile_fraction": 0.0}
    add_failed_attempts(starved, staleness=0)
    assert list_late_waits(starved)
    starved.add_fault("crash", SENSOR_NODES[:1], 210)
    assert not list_late_waits(starved)


@pytest.mark.parametrize("are_sensors_dead", [False, True])
def test_a_stale_attempt_without_a_step_counts_only_with_live_sensors(starved, are_sensors_dead):
    starved.settings["round"] = {"max_staleness_versions": 0}
    add_failed_attempts(starved, staleness=1)
    if are_sensors_dead:
        starved.add_fault("crash", SENSOR_NODES, 210)
    assert bool(list_late_waits(starved)) != are_sensors_dead


@pytest.mark.parametrize(
    ("node", "is_late"), [(SENSOR_NODES[0] - 1, True), (SENSOR_NODES[0], False)]
)
def test_fault_of_another_relays_sensor_does_not_begin_the_wait_again(starved, node, is_late):
    starved.facts |= {"sensor_duty_cycles_us": [], "relay_sensor_counts": [2, 2]}
    starved.settings["mobility"] = {"mobile_fraction": 0.0}
    add_failed_attempts(starved, staleness=0)
    starved.add_fault("crash", [node], 210)
    assert bool(list_late_waits(starved)) == is_late


@pytest.fixture
def mobile(starved):
    """Sensors can move, and no attempt of relay 1 completes a step. Sensor 4 has sent none."""
    starved.facts |= {"sensor_duty_cycles_us": [], "relay_sensor_counts": [2, 3], "sensor_count": 5}
    starved.settings["mobility"] = {"mobile_fraction": 0.1}
    add_failed_attempts(starved, staleness=0)
    return starved


def add_moves(builder, times_s):
    """Sensor 4 alternates between the relays, and first moves to relay 0."""
    builder.history += [
        events.SensorMoved(time_s * SECOND_US, 4, index % 2, time_s * 1000)
        for index, time_s in enumerate(times_s)
    ]


def test_turns_without_a_step_violate_f2_if_no_sensor_has_moved(mobile):
    assert list_late_waits(mobile)


@pytest.mark.parametrize(("end_s", "is_late"), [(400, True), (2800, False)])
def test_move_begins_the_wait_again_only_in_its_own_turn(mobile, end_s, is_late):
    add_moves(mobile, range(300, end_s, ROUND_S))
    assert bool(list_late_waits(mobile)) == is_late


@pytest.mark.parametrize(("timeout_s", "is_late"), [(100, True), (2500, False)])
def test_unannounced_move_counts_until_the_association_timeout(mobile, timeout_s, is_late):
    mobile.settings["mobility"] |= {"unannounced_fraction": 1.0, "association_timeout_s": timeout_s}
    add_moves(mobile, [250])
    assert bool(list_late_waits(mobile)) == is_late


@pytest.mark.parametrize(
    ("kind", "relay", "is_late"), [("pause", 0, True), ("pause", 1, False), ("crash", 0, False)]
)
def test_silent_sensor_counts_at_each_relay_where_it_can_be(mobile, kind, relay, is_late):
    """Sensor 0 starts at relay 0. The constructed run has no schedule that locates it in a crash."""
    mobile.history = [row for row in mobile.history if getattr(row, "sensor", None) != 0]
    mobile.history.append(events.SensorMoved(5 * SECOND_US, 0, relay, 5000))
    mobile.add_fault(kind, [RELAY_NODE + 1], 210)
    assert bool(list_late_waits(mobile)) == is_late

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


@pytest.mark.parametrize("admission", [{"policy": "first_come"}, {"factory": "own.py:Policy"}])
def test_every_admission_policy_has_the_bound(starved, admission):
    starved.settings["admission"] = admission
    assert list_late_waits(starved)


@pytest.mark.parametrize(("end_s", "is_late"), [(1500, True), (2500, False)])
@pytest.mark.parametrize("kind", ["crash", "link_outage"])
def test_no_attempt_counts_while_the_relay_is_down(starved, kind, end_s, is_late):
    starved.add_fault(kind, [RELAY_NODE], 210, end_s)
    assert bool(list_late_waits(starved)) == is_late


def test_relay_whose_attempts_outlast_the_staleness_limit_has_eight(starved):
    starved.settings["round"] = {"max_staleness_versions": 0}
    starved.set_training_duration(120.0)
    (violation,) = list_late_waits(starved)
    assert violation.endswith("ended at 1800 s")


@pytest.mark.parametrize("kind", ["crash", "pause"])
@pytest.mark.parametrize(("period_s", "is_late"), [(500, True), (40, False)])
def test_repeated_faults_of_a_relay_cost_only_the_attempts_that_they_interrupt(
    starved, kind, period_s, is_late
):
    for time_s in range(210, 2800, period_s):
        starved.add_fault(kind, [RELAY_NODE], time_s, time_s + 1)
    assert bool(list_late_waits(starved)) == is_late


@pytest.mark.parametrize("staleness", [0, 1])
@pytest.mark.parametrize(("return_s", "is_late"), [(210, True), (1500, True), (2500, False)])
def test_attempts_count_exactly_while_the_relay_has_a_usable_sensor(
    starved, staleness, return_s, is_late
):
    starved.settings["round"] = {"max_staleness_versions": 0, "step_timeout_s": 20}
    starved.add_fault("crash", SENSOR_NODES[:1], 210)
    starved.usable_periods_s[1] = [(0, 210), (return_s, 3000)]
    add_failed_attempts(starved, staleness)
    assert bool(list_late_waits(starved)) == is_late


@pytest.mark.parametrize(("delayed_until_us", "is_late"), [(-1, True), (0, False)])
def test_attempt_is_lost_only_if_the_links_delayed_it_to_its_end(
    starved, delayed_until_us, is_late
):
    for start_us in range(210 * SECOND_US, 2800 * SECOND_US, 20 * SECOND_US):
        end_us = start_us + 10 * SECOND_US
        starved.history += [
            events.TrainingStarted(start_us, 1, 1, 2),
            events.StepDelayed(end_us - SECOND_US, 1, 1, end_us + delayed_until_us),
            events.TrainingFinished(end_us, 1, 1, 0, 900, 0),
        ]
    assert bool(list_late_waits(starved)) == is_late


def test_wait_without_the_availability_log_is_an_omission(starved):
    starved.usable_periods_s = None
    assert not list_late_waits(starved)
    (omission,) = starved.verify_files().get_check("F2").omissions
    assert "relay-1 had contact" in omission


def test_exemption_only_postpones_the_bound(starved):
    starved.add_fault("pause", [2, 3, 4], 190, 500)
    (violation,) = list_late_waits(starved)
    assert violation.endswith("ended at 1400 s")


def test_attempt_can_start_between_the_steps_of_the_grid(starved):
    """A sensor is usable only from 1 s to 2 s after each commit."""
    starved.usable_periods_s[1] = [(time_s, time_s + 1) for time_s in range(201, 2800, ROUND_S)]
    starved.settings["round"] = {"max_staleness_versions": 0}
    (violation,) = list_late_waits(starved)
    assert violation.endswith("ended at 1000 s")


@pytest.mark.parametrize(("is_left_out", "result"), [(True, "partial"), (False, "kept")])
def test_baseline_that_stops_before_a_left_out_relays_bound_is_partial(
    builder, is_left_out, result
):
    builder.settings["admission"] = {"policy": "first_come"}
    for manifest in builder.manifests if is_left_out else ():
        manifest["contributions"] = manifest["contributions"][:1]
    assert builder.verify_files().get_check("F2").result == result

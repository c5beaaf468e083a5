"""Which fault a takeover is attributed to."""

import pytest

from orbitsplit.experiment.job.takeovers import list_takeovers, list_terms
from orbitsplit.records import events
from orbitsplit.units import NEVER_US, SECOND_US

PASS_WINDOW_S = 200


def create_term(time_s, satellite, cause):
    return events.TermStarted(time_s * SECOND_US, satellite, cause, 0, NEVER_US)


def create_fault(time_s, kind, node, end_s=None, rate_factor=0.0):
    end_us = NEVER_US if end_s is None else end_s * SECOND_US
    return events.FaultFired(time_s * SECOND_US, 0, kind, [node], "empty", end_us, rate_factor)


def test_takeover_latency_starts_at_the_loss_of_the_aggregator():
    rows = [
        create_term(0, 1, "start"),
        create_fault(10, "crash", 4),
        create_fault(20, "crash", 1),
        create_term(50, 2, "takeover"),
        create_term(90, 3, "handoff"),
        create_fault(100, "partition", 0),
        create_term(140, 0, "takeover"),
        create_term(200, 2, "takeover"),
    ]
    assert [row["latency_s"] for row in list_takeovers(rows, PASS_WINDOW_S)] == [30, 40, None]


@pytest.mark.parametrize(
    ("faults", "expected_times_s"),
    [
        ([(100, "pause", 3, 110)], []),
        ([(100, "pause", 3, 950)], [100]),
        ([(100, "pause", 5, 950)], []),
        ([(100, "crash", 3, 110)], [100]),
        ([(750, "pause", 3, 755), (800, "crash", 3)], [800]),
        ([(750, "pause", 3, 755), (800, "partition", 3)], [800]),
        ([(750, "pause", 3, 850), (800, "crash", 3)], [750, 800]),
        ([(100, "partition", 7), (800, "partition", 3)], [800]),
        ([(750, "crash", 3), (800, "partition", 7)], [750]),
        ([(100, "link_outage", 3, None, 0.5), (800, "crash", 3)], [800]),
        ([(100, "link_outage", 3, None, 0.001)], [100]),
    ],
)
def test_a_term_ends_by_the_last_overlapping_faults_of_its_aggregator(faults, expected_times_s):
    rows = [create_term(0, 3, "start"), *(create_fault(*fault) for fault in faults)]
    term, _ = list_terms([*rows, create_term(900, 4, "takeover")], PASS_WINDOW_S)
    assert [fault.time_us / SECOND_US for fault in term.ending_faults] == expected_times_s


@pytest.mark.parametrize(("end_s", "expected_count"), [(110, 0), (None, 1)])
def test_only_a_permanent_pause_ends_the_last_term(end_s, expected_count):
    rows = [create_term(0, 3, "start"), create_fault(100, "pause", 3, end_s)]
    (term,) = list_terms(rows, PASS_WINDOW_S)
    assert len(term.ending_faults) == expected_count

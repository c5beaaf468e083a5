"""Takeovers on a ring of 12, on which satellite 2 sets at 360 s and satellite 3 at 480 s."""

from tests.protocol.harness import create_ring_scenario, run_job
from tests.seeded.promises import select_rows

from orbitsplit.protocol.consensus.record import Term
from orbitsplit.protocol.consensus.replica import Replica
from orbitsplit.records import events
from orbitsplit.units import SECOND_US


def run_until_takeover(directory, kind, satellites, start_s, end_s):
    """Judge a job with that fault, and return its first term that began by a takeover."""
    targets = [f"satellite-{satellite}" for satellite in satellites]
    fault = {"kind": kind, "targets": targets, "at_s": start_s, "duration_s": end_s - start_s}
    trial = run_job(create_ring_scenario(directory, 12, 1, overrides={"faults": [fault]}), 500)
    terms = select_rows(trial.events, events.TermStarted)
    return next(term for term in terms if term.cause == "takeover")


def test_last_write_of_a_resumed_aggregator_does_not_delay_the_takeover(tmp_path):
    assert run_until_takeover(tmp_path, "pause", [0, 1, 2], 236, 336).time_us <= 360 * SECOND_US


def test_aggregator_that_a_failed_campaign_deposes_is_replaced_in_time(tmp_path, monkeypatch):
    """The Prepare of satellite 1, which has crashed since, reaches only satellite 4, at 325 s."""
    accept_term = Replica.accept_term

    def accept_after_late_prepare(replica, term):
        is_due = replica._context.now_us >= 325 * SECOND_US
        if is_due and (replica.member.satellite, term.satellite) == (4, 2):
            accept_term(replica, Term(term.epoch, term.counter + 1, 1, 0))
        return accept_term(replica, term)

    monkeypatch.setattr(Replica, "accept_term", accept_after_late_prepare)
    assert run_until_takeover(tmp_path, "crash", [1, 3], 325, 925).time_us <= 360 * SECOND_US


def test_winner_of_a_pre_vote_that_is_about_to_set_does_not_take_over(tmp_path):
    assert run_until_takeover(tmp_path, "link_outage", [0, 1, 2], 304, 476).satellite != 3

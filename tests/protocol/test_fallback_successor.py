"""Successors that are lost just before their offer, which is 30 s before the setting at 360 s."""

from msgspec.structs import replace
from tests.protocol.harness import (
    RecordingNetwork,
    create_context,
    create_ring_scenario,
    create_trial,
)
from tests.seeded.promises import select_rows
from tests.seeded.test_rules import FIRST_MEMBERS

from orbitsplit.protocol.consensus.election import Election
from orbitsplit.protocol.consensus.peers import PeerMonitor
from orbitsplit.protocol.consensus.record import Term
from orbitsplit.protocol.consensus.replica import Replica
from orbitsplit.protocol.consensus.succession import Succession
from orbitsplit.protocol.messages import Write
from orbitsplit.records import events
from orbitsplit.simulation.cold_start import create_first_write
from orbitsplit.simulation.world import build_world
from orbitsplit.units import SECOND_US


def run_with_crashes(directory, targets_by_time_s):
    faults = [
        {"kind": "crash", "at_s": crash_s, "targets": targets, "duration_s": 600}
        for crash_s, targets in targets_by_time_s.items()
    ]
    trial = create_trial(create_ring_scenario(directory, overrides={"faults": faults}), 400)
    trial.run()
    return select_rows(trial.events, events.TermStarted)


def test_replica_takes_over_before_the_setting_if_two_successors_are_lost(tmp_path):
    terms = run_with_crashes(tmp_path, {325: ["satellite-3", "satellite-4"]})
    fallback, following = [term for term in terms if term.time_us > 325 * SECOND_US][:2]
    assert fallback.cause == "handoff"
    assert fallback.time_us <= 360 * SECOND_US
    assert (following.satellite, following.cause) == (5, "handoff")


def test_second_fallback_takes_over_before_the_setting_if_the_first_is_lost(tmp_path):
    terms = run_with_crashes(tmp_path, {328: ["satellite-3"], 348: ["satellite-0"]})
    assert next(term for term in terms if term.time_us > 328 * SECOND_US).time_us <= 360 * SECOND_US


def create_succession(directory):
    """Return the context, monitor and succession of satellite 2, at 330 s."""
    context = create_context(build_world(create_ring_scenario(directory)), 2)
    context.now_us = 330 * SECOND_US
    monitor = PeerMonitor(context, RecordingNetwork())
    return context, monitor, Succession(context, monitor, None)


def test_offer_expires_after_one_round_trip_if_its_receiver_is_suspected(tmp_path):
    context, monitor, succession = create_succession(tmp_path)
    succession.update_successor()
    succession.record_offer()
    monitor.suspect_satellite(3)
    succession.update_successor()
    assert succession.successor.satellite == 3
    context.now_us += context.timing.control_round_trip_us
    succession.update_successor()
    assert succession.successor.satellite == 4


def test_candidate_that_has_missed_a_probe_does_not_replace_a_lost_successor(tmp_path):
    context, monitor, succession = create_succession(tmp_path)
    succession.update_successor()
    context.now_us += 2 * context.timing.control_round_trip_us
    monitor.record_reply(5, 0)
    succession.record_offer()
    context.now_us += context.timing.offer_timeout_us
    succession.update_successor()
    assert succession.successor.satellite == 5


def test_candidate_that_is_about_to_set_campaigns_after_the_others(tmp_path):
    """Satellite 0 is the first of the replicas, and sets at 120 s."""
    world = build_world(create_ring_scenario(tmp_path))
    first = create_first_write(world)
    record = replace(first.record, term=Term(0, 1, 4, 0), members=FIRST_MEMBERS)

    def find_first_candidate(now_s):
        timeouts_us = []
        for node in range(4):
            context = create_context(world, node)
            context.now_us = now_s * SECOND_US
            replica = Replica(context)
            replica.handle_write(Write(record, first.blobs))
            Election(context, RecordingNetwork(), replica, lambda _: None).restart_timeout()
            timeouts_us.append(context.get_next_timer_us())
        return timeouts_us.index(min(timeouts_us))

    assert [find_first_candidate(now_s) for now_s in (0, 80, 130)] == [0, 1, 0]

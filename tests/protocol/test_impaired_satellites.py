"""Writes and elections with satellites that answer, but are slow or keep restarting."""

import pytest
from msgspec.structs import replace
from tests.protocol.harness import (
    WINDOW_S,
    RecordingNetwork,
    create_context,
    create_ring_scenario,
    run_job,
)
from tests.seeded.promises import ViolationError
from tests.seeded.test_rules import FIRST_MEMBERS, Constellation, create_submission
from tests.simulation.test_drain import start_trial

from orbitsplit.protocol import messages as m
from orbitsplit.protocol.consensus.peers import PeerMonitor
from orbitsplit.protocol.consensus.record import Member, Term
from orbitsplit.protocol.consensus.replica import Replica
from orbitsplit.protocol.consensus.replication import Replicator
from orbitsplit.protocol.consensus.stall import StallDetector
from orbitsplit.protocol.consensus.transfer import split_blobs
from orbitsplit.protocol.observations import WitnessesRequested
from orbitsplit.records import events
from orbitsplit.simulation.cold_start import create_first_write
from orbitsplit.simulation.world import build_world
from orbitsplit.units import NEVER_US, SECOND_US

TERM = Term(0, 1, 0, 0)
LARGE_MODEL = {"model.conv_channels": [16, 64]}


@pytest.fixture(scope="module")
def world(tmp_path_factory):
    return build_world(create_ring_scenario(tmp_path_factory.mktemp("ring")))


@pytest.fixture
def write(world):
    first = create_first_write(world)
    return m.Write(replace(first.record, term=TERM, members=FIRST_MEMBERS), first.blobs)


def get_satellite(constellation, node):
    return constellation.nodes[node][1]


def submit_with_two_lost_replicas(world, is_lost_message):
    """Two replicas are cut off, and a third receives no record. It gets a contribution.

    Return the constellation, its aggregator, the slow replica and the lost ones.
    """
    constellation = Constellation(world)
    constellation.run_for(2)
    node = constellation.get_aggregator()
    aggregator = get_satellite(constellation, node)._aggregator
    slow, *lost = [item for item, _ in aggregator.leader.replicator.record.members if item != node][
        :3
    ]
    constellation.is_blocked = lambda source, destination, body: (
        source in lost
        or destination in lost
        or (destination == slow and isinstance(body, m.Write | m.BlobPart))
        or is_lost_message(body, aggregator)
    )
    constellation.queue.append((11, node, create_submission(world, 0, 0, 1)))
    constellation.run_for(2 * WINDOW_S // 3)
    return constellation, aggregator, slow, lost


def test_slow_replica_does_not_block_the_replacement_of_two_lost_ones(world):
    constellation, aggregator, _, lost = submit_with_two_lost_replicas(world, lambda *_: False)
    confirmed = aggregator.round.responder.confirmed
    assert confirmed.round.open_sum_digest
    assert not set(lost) & {member.satellite for member in confirmed.list_voters()}
    assert any(isinstance(body, m.Replies) for _, _, body in constellation.delivered)


def test_witness_elects_no_candidate_that_lacks_the_confirmed_record(world):
    """The two replicas return, and form a quorum of the old set with the witness."""
    constellation, aggregator, slow, lost = submit_with_two_lost_replicas(
        world, lambda body, aggregator: aggregator.round.responder.confirmed.old_members
    )
    confirmed, minority = aggregator.round.responder.confirmed, {slow, *lost}
    assert confirmed.old_members
    assert confirmed.round.open_sum_digest
    constellation.is_blocked = lambda source, destination, body: (
        (source in minority) != (destination in minority)
    )
    constellation.run_for(2 * WINDOW_S)
    terms = [row for row in constellation.observations if isinstance(row, events.TermStarted)]
    assert not minority & {row.satellite for row in terms}
    assert any(
        isinstance(body, m.Vote) and body.witnessed for _, _, body in constellation.delivered
    )


def test_change_of_replicas_ends_if_both_sets_have_two_lost_replicas_and_a_slow_one(world):
    constellation = Constellation(world)
    constellation.run_for(2)
    aggregator = get_satellite(constellation, 0)._aggregator
    constellation.is_blocked = lambda source, destination, body: (
        {source, destination} & {2, 3}
        or (destination == 4 and isinstance(body, m.Write | m.BlobPart))
    )
    members = tuple(Member(satellite, 0) for satellite in (0, 2, 3, 4, 6))
    aggregator._write_changes(members, old_members=FIRST_MEMBERS)
    constellation.run_for(3 * WINDOW_S)
    records = [body.record for _, _, body in constellation.delivered if isinstance(body, m.Write)]
    assert any(record.members != FIRST_MEMBERS and not record.old_members for record in records)


def test_aggregator_resigns_if_only_its_heartbeats_arrive(world):
    """Its queues look normal, so only the stall timeout can end its term."""
    constellation = Constellation(world)
    constellation.run_for(2)
    constellation.is_blocked = lambda source, destination, body: (
        source == 0 and isinstance(body, m.Write | m.BlobPart | m.LinkTest)
    )
    constellation.queue.append((11, 0, create_submission(world, 0, 0, 1)))
    constellation.run_for(WINDOW_S // 2)
    assert constellation.get_aggregator() != 0


def test_witnesses_are_asked_only_after_one_replica_set_has_a_quorum(world, write):
    context, network = create_context(world, 0), RecordingNetwork()
    replicator = Replicator(context, network, PeerMonitor(context, network), write.record)
    members = tuple(Member(satellite, 0) for satellite in (0, 1, 2, 5, 6))
    joint = replace(write.record, sequence=1, members=members, old_members=FIRST_MEMBERS)
    replicator.start_write(joint, write.blobs)
    for satellite in (1, 5, 0):
        replicator.request_witnesses()
        assert not network.take_sent(m.WitnessRequest)
        replicator.handle_status(satellite, m.ReplicaStatus(0, TERM, (TERM, 1), None, {}))
    replicator.request_witnesses()
    assert [destination for destination, _ in network.take_sent(m.WitnessRequest)] == [2, 3, 4, 6]
    replicator.handle_witness_reply(2, m.WitnessReply(0, (TERM, 0)))
    assert not replicator.has_quorum()
    replicator.handle_witness_reply(2, m.WitnessReply(0, (TERM, 1)))
    assert replicator.has_quorum()


def test_replica_that_voted_for_a_later_term_is_no_witness(world, write):
    replica = Replica(create_context(world, 1))
    replica.handle_prepare(m.Prepare(Term(0, 2, 2, 0), False, False), is_aggregator=False)
    reply = replica.handle_witness_request(m.WitnessRequest(write.record.strip_state()))
    assert isinstance(reply, m.ReplicaStatus)


def test_repeats_of_a_write_slow_down_while_no_part_arrives(world, write):
    context, network = create_context(world, 0), RecordingNetwork()
    replicator = Replicator(context, network, PeerMonitor(context, network), write.record)
    replicator.start_write(replace(write.record, sequence=1), write.blobs)
    network.take_sent()
    for _ in range(64):
        context.now_us += world.timing.part_round_trip_us
        replicator.handle_status(1, m.ReplicaStatus(0, TERM, (TERM, 0), None, {}))
    assert [destination for destination, _ in network.take_sent(m.Write)].count(1) == 7


def test_late_write_does_not_cancel_a_resignation(world, write):
    replica = Replica(create_context(world, 1))
    replica.handle_write(write)
    assert replica.handle_resignation(m.Resignation(TERM, 1))
    replica.handle_write(m.Write(replace(write.record, sequence=1), {}))
    assert replica.get_position() == (TERM, 1)
    assert (replica.silence_timeout_us, replica.resignation) == (0, m.Resignation(TERM, 1))


def test_new_member_campaigns_if_a_blob_part_is_its_last_message(world, write):
    constellation = Constellation(world)
    constellation.is_blocked = lambda source, destination, body: source != destination
    record = replace(write.record, members=(*FIRST_MEMBERS[:4], Member(7, 0)))
    for body in (m.Write(record, {}), *split_blobs(write.blobs, 100, {})):
        get_satellite(constellation, 7)._dispatch_message(0, body)
    constellation.run_for(WINDOW_S)
    assert any(
        source == 7 and isinstance(body, m.Prepare) for source, _, body in constellation.delivered
    )


def test_slow_replica_does_not_follow_a_slow_aggregator(tmp_path):
    """Satellite 1 is the aggregator, and satellite 0 is the first to campaign."""
    fault = {"kind": "link_outage", "targets": ["satellite-0", "satellite-1"], "at_s": 130}
    overrides = LARGE_MODEL | {"faults": [fault | {"rate_factor": 0.01, "duration_s": 600}]}
    trial = run_job(create_ring_scenario(tmp_path, overrides=overrides, ground_kbit_s=640), 500)
    terms = [row for row in trial.events if isinstance(row, events.TermStarted)]
    takeovers = [row.satellite for row in terms if row.cause == "takeover"]
    assert len(takeovers) == 1
    assert takeovers[0] > 1


@pytest.mark.xfail(
    strict=True, raises=ViolationError, reason="the newest record must cross a link of 1 kbit/s"
)
def test_commits_continue_if_every_copy_of_the_record_is_lost_or_slow(tmp_path):
    """Satellites 3 and 4 miss the commit at 60 s, which satellites 0 to 2 store."""
    pause = {
        "kind": "pause",
        "at_s": 58,
        "duration_s": 5,
        "targets": ["satellite-3", "satellite-4"],
    }
    crash = {"at_s": 63, "duration_s": 600, "targets": ["satellite-0"], "disk": "empty"}
    outage = {"kind": "link_outage", "at_s": 63, "duration_s": 600, "rate_factor": 0.0005}
    outage |= {"targets": ["satellite-1", "satellite-2"]}
    overrides = LARGE_MODEL | {"faults": [pause, crash, outage], "round.duration_s": 60}
    run_job(create_ring_scenario(tmp_path, overrides=overrides, ground_kbit_s=640), 700)


def test_replica_in_a_restart_loop_is_replaced(world):
    constellation = Constellation(world)
    constellation.run_for(2)
    node = constellation.get_aggregator()
    replicator = get_satellite(constellation, node)._aggregator.leader.replicator
    victim = next(
        item for item, _ in replicator.record.members if item not in (node, replicator.successor)
    )
    for _ in range(WINDOW_S // 2):
        constellation.boot_node(victim)
        constellation.run_for(1)
    assert victim not in [member.satellite for member in replicator.record.list_voters()]


def run_holder_tests(world, write, answered_repeat_count, lost_satellites=()):
    """Return whether a lagging holder is found slow, if it answers only that repeat of its test."""
    context, network, holder = create_context(world, 0), RecordingNetwork(), Member(7, 0)
    monitor = PeerMonitor(context, network)
    replicator = Replicator(context, network, monitor, write.record)
    detector = StallDetector(context, network, monitor, replicator, 0)
    for satellite in lost_satellites:
        monitor.suspect_satellite(satellite)
    for _ in range(12):
        detector.detect_slow_holders({holder})
        for destination, test in network.take_sent(m.LinkTest):
            if destination != holder.satellite or test.repeat_count == answered_repeat_count:
                detector.record_test_reply(destination, m.LinkTestReply(0, test.repeat_count))
        context.now_us += 10 * SECOND_US
    return monitor.is_slow(holder.satellite)


@pytest.mark.parametrize("repeat_count", [0, 1, 2, None])
def test_holder_is_slow_only_if_it_fails_every_repeat_of_its_test(world, write, repeat_count):
    assert run_holder_tests(world, write, repeat_count) == (repeat_count is None)


def test_holder_is_not_found_slow_if_lost_satellites_leave_too_few_successors(world, write):
    assert not run_holder_tests(world, write, None, {*range(2, 12)} - {7})


def test_loss_of_every_copy_of_a_witnessed_record_causes_a_cold_start(tmp_path):
    """Each replica set keeps a quorum, which would wait for that record for ever."""
    _, simulation = start_trial(create_ring_scenario(tmp_path))
    while simulation.progress.confirmed is None:
        simulation.run_slot()
    position = simulation.progress.confirmed.position
    others = sorted(set(range(12)) - set(simulation.progress.list_replicas()))[:3]
    holders = tuple(Member(satellite, 0) for satellite in others)
    simulation._handle_observation(WitnessesRequested(simulation.now_us, position, holders))
    simulation.crash_unplanned(others[:2])
    assert simulation._cold_start_us == NEVER_US
    simulation.crash_unplanned(others[2:])
    assert simulation._cold_start_us != NEVER_US

"""Blobs in parts, stalled transfers, and takeovers whose duration does not depend on the model."""

import random

import pytest
from msgspec.structs import replace
from tests.protocol.harness import (
    WINDOW_S,
    RecordingNetwork,
    advance_time,
    create_context,
    create_ring_scenario,
    create_trial,
    run_job,
)

from orbitsplit.protocol import messages as m
from orbitsplit.protocol.consensus.election import Election
from orbitsplit.protocol.consensus.peers import PeerMonitor
from orbitsplit.protocol.consensus.record import Archive, Holder, Member, Shard, Term
from orbitsplit.protocol.consensus.replica import Replica
from orbitsplit.protocol.consensus.replication import Replicator
from orbitsplit.protocol.consensus.transfer import BlobAssembler, split_blobs
from orbitsplit.protocol.invariants import InvariantError
from orbitsplit.records import events
from orbitsplit.simulation.cold_start import create_first_write
from orbitsplit.simulation.world import build_world
from orbitsplit.units import SECOND_US

MEMBERS = tuple(Member(satellite, 0) for satellite in range(5))
TERM = Term(0, 1, 0, 0)
LARGE_MODEL = {"model.conv_channels": [16, 64]}


@pytest.fixture(scope="module")
def world(tmp_path_factory):
    directory = tmp_path_factory.mktemp("world")
    return build_world(create_ring_scenario(directory, crosslink_kbit_s=100, overrides=LARGE_MODEL))


@pytest.fixture
def write(world):
    first = create_first_write(world)
    return m.Write(replace(first.record, term=TERM, members=MEMBERS), first.blobs)


def list_parts(world, write):
    return list(split_blobs(write.blobs, world.timing.part_byte_count, {}))


def start_replicator(world, write):
    """Return an aggregator's replicator, whose replicas lack every blob of `write`."""
    context, network = create_context(world, 0), RecordingNetwork()
    adopted = replace(write.record, term=Term(0, 0, 0, 0), members=MEMBERS[:1])
    replicator = Replicator(context, network, PeerMonitor(context, network), adopted)
    replicator.start_write(replace(write.record, old_members=MEMBERS[:1]), write.blobs)
    replicator.record = write.record
    return context, network, replicator


def select_events(trial, row_type):
    return [row for row in trial.events if isinstance(row, row_type)]


def test_parts_assemble_in_any_order_and_with_repeats():
    blobs = {b"a": bytes(range(250)), b"b": b"", b"c": bytes(100)}
    parts = list(split_blobs(blobs, 100, {})) * 2
    random.Random(0).shuffle(parts)
    assembler = BlobAssembler()
    for part in parts:
        assembler.add_part(part)
    assert assembler.blobs == blobs


def test_replica_stores_a_record_only_with_its_last_part(world, write):
    replica, parts = Replica(create_context(world, 1)), list_parts(world, write)
    assert len(parts) > len(write.blobs)
    replica.handle_write(m.Write(write.record, {}))
    for part in parts[:-1]:
        assert replica.handle_part(part).position < write.record.get_position()
    assert replica.handle_part(parts[-1]).position == write.record.get_position()


def create_archive(version_count):
    holders = tuple(Holder(satellite, 0, version_count) for satellite in (2, 3, 4))
    return Archive(32, 1, (Shard(holders, ()),))


@pytest.mark.parametrize(
    ("earlier_count", "later_count", "is_kept"),
    [
        pytest.param(1, 0, True, id="holders_have_lost_it"),
        pytest.param(1, 1, False, id="holders_have_it"),
        pytest.param(0, 0, False, id="commit_is_unproven"),
    ],
)
def test_replica_archives_a_version_that_the_holders_have_lost(
    world, write, earlier_count, later_count, is_kept
):
    archived, (info,) = [], write.record.round.versions
    replica = Replica(create_context(world, 1), (), archived.append)
    earlier = replace(write.record, archive=create_archive(earlier_count))
    replica.handle_write(m.Write(earlier, write.blobs))
    state = replace(earlier.round, versions=(replace(info, number=5),))
    later = replace(earlier, sequence=9, round=state, archive=create_archive(later_count))
    assert replica.handle_write(m.Write(later, write.blobs)).position == later.get_position()
    assert [version.info for version in archived] == [info] * is_kept


def test_replica_drops_an_incomplete_record_when_it_votes(world, write):
    replica = Replica(create_context(world, 1))
    replica.handle_write(m.Write(write.record, {}))
    assert replica.handle_prepare(m.Prepare(Term(0, 2, 3, 0), False, False), False).is_granted
    for part in list_parts(world, write):
        replica.handle_part(part)
    assert replica.record is None


def test_only_a_lost_part_is_sent_again(world, write):
    context, network, replicator = start_replicator(world, write)
    replica = Replica(create_context(world, 1))
    record_write, lost, *parts = [
        body for node, body in network.take_sent(m.Write | m.BlobPart) if node == 1
    ]
    replica.handle_write(record_write)
    for part in parts:
        replicator.handle_status(1, replica.handle_part(part))
    assert network.take_sent() == []
    advance_time(context, WINDOW_S)
    replicator.handle_status(1, replica.get_status())
    assert network.take_sent(m.BlobPart) == [(1, lost)]


def test_aggregator_stores_its_copy_only_to_complete_a_quorum(world, write):
    _, network, replicator = start_replicator(world, write)
    stored = m.ReplicaStatus(0, TERM, write.record.get_position(), None, {})
    replicator.handle_status(1, stored)
    assert {node for node, _ in network.take_sent(m.Write)} == {1, 2, 3, 4}
    replicator.handle_status(2, stored)
    assert not replicator.has_quorum()
    assert network.take_sent() == [(0, write)]
    replicator.handle_status(0, stored)
    assert replicator.has_quorum()


def test_transfer_stalls_only_without_new_parts(world, write):
    context, _, replicator = start_replicator(world, write)
    replica, timeout_us = Replica(create_context(world, 1)), world.timing.stall_timeout_us
    replica.handle_write(m.Write(write.record, {}))
    context.now_us = timeout_us
    replicator.handle_status(1, replica.handle_part(list_parts(world, write)[0]))
    assert replicator.list_stalled(timeout_us) == []
    context.now_us += 1
    assert replicator.list_stalled(timeout_us) == list(MEMBERS[2:])


@pytest.mark.parametrize(
    ("changes", "message"),
    [({}, "does not follow"), ({"sequence": 1, "members": MEMBERS[1:]}, "in one step")],
)
def test_invalid_write_raises(world, write, changes, message):
    replicator = start_replicator(world, write)[2]
    with pytest.raises(InvariantError, match=message):
        replicator.start_write(replace(write.record, **changes), write.blobs)


def test_candidate_campaigns_again_without_a_holder_that_sends_no_blob(world, write):
    context, network, winners = create_context(world, 1), RecordingNetwork(), []
    replica = Replica(context)
    replica.handle_write(write)
    election = Election(context, network, replica, winners.append)
    state = replace(write.record.round, open_sum_digest=b"only on satellite 0")
    records = {0: replace(write.record, sequence=1, round=state)}

    def answer_prepare():
        term = network.take_sent(m.Prepare)[0][1].term
        for voter in range(4):
            record = records.get(voter, write.record)
            election.handle_vote(voter, m.Vote(term, False, True, 0, term, record))

    election.start_campaign("takeover")
    answer_prepare()
    assert winners == []
    while not world.branch_counts["takeover_avoids_slow_holder"]:
        assert context.now_us < world.timing.stall_timeout_us + world.timing.tick_us
        advance_time(context, 0.5)
    answer_prepare()
    assert [campaign.record for campaign in winners] == [write.record]


def test_detection_and_election_timeouts_are_the_same_at_ten_million_parameters(tmp_path):
    small, large = (
        build_world(create_ring_scenario(tmp_path, overrides={"model.hidden_units": units}))
        for units in ([], [3200, 3200])
    )
    assert large.learner.value_count > 10_000_000 > 1000 * small.learner.value_count
    for name in ("failure_timeout", "campaign_timeout", "rank_delay", "takeover", "offer_timeout"):
        assert getattr(large.timing, f"{name}_us") == getattr(small.timing, f"{name}_us")
    assert large.timing.stall_timeout_us < WINDOW_S * SECOND_US / 2 < large.timing.write_us


def test_takeover_takes_the_same_time_for_a_model_25_times_larger(tmp_path):
    crash = {"kind": "crash", "at_s": 150, "targets": ["aggregator"], "disk": "empty"}
    durations_us = []
    for model in ({}, LARGE_MODEL):
        overrides = model | {"faults": [crash | {"trigger": "version_published", "delay_s": 4}]}
        trial = run_job(
            create_ring_scenario(tmp_path, crosslink_kbit_s=400, overrides=overrides), 300
        )
        [fault] = select_events(trial, events.FaultFired)
        [term] = [
            row for row in select_events(trial, events.TermStarted) if row.cause == "takeover"
        ]
        durations_us.append(term.time_us - fault.time_us)
    assert abs(durations_us[1] - durations_us[0]) <= trial.world.timing.tick_us
    assert max(durations_us) <= trial.world.timing.takeover_us


@pytest.mark.parametrize("trigger", ["commit_started", "version_published", "handoff_arrived"])
@pytest.mark.parametrize("target", ["aggregator", "successor", "replica"])
def test_versions_commit_while_one_satellite_passes_only_heartbeats(tmp_path, target, trigger):
    fault = {"kind": "link_outage", "at_s": 150, "duration_s": 900, "rate_factor": 0.001}
    overrides = LARGE_MODEL | {"faults": [fault | {"targets": [target], "trigger": trigger}]}
    trial = run_job(create_ring_scenario(tmp_path, overrides=overrides), 1200)
    [fired] = select_events(trial, events.FaultFired)
    assert sum(fired.time_us < entry.time_us < fired.end_us for entry in trial.versions) >= 4


def create_slow_fleet_scenario(directory, rate_factor):
    """Slow every satellite from 150 s to 3,150 s. The ground links are fast enough even then."""
    targets = [f"satellite-{index}" for index in range(12)]
    fault = {"kind": "link_outage", "at_s": 150, "duration_s": 3000, "rate_factor": rate_factor}
    overrides = LARGE_MODEL | {"faults": [fault | {"targets": targets}]}
    return create_ring_scenario(
        directory, crosslink_kbit_s=10_000, ground_kbit_s=100_000, overrides=overrides
    )


def test_every_crosslink_at_a_twentieth_of_its_rate_causes_no_takeover(tmp_path):
    trial = run_job(create_slow_fleet_scenario(tmp_path, 0.05), 3200)
    assert {row.cause for row in select_events(trial, events.TermStarted)} == {"start", "handoff"}


def test_stall_timeout_grows_until_writes_finish_if_no_resignation_helps(tmp_path):
    """At 50 kbit/s a commit's blobs take longer than the first timeout on one link alone."""
    trial = create_trial(create_slow_fleet_scenario(tmp_path, 0.005), 3200)
    trial.simulate()
    assert trial.world.branch_counts["stalled_aggregator_resigns"]
    assert sum(300 < entry.time_us / SECOND_US < 3150 for entry in trial.versions) >= 5


def test_a_slow_replica_gets_its_blobs_at_a_lower_priority_than_versions(world, write):
    context, network, kinds = create_context(world, 0), RecordingNetwork(), {}

    def record_kinds(satellites, body, kind="control"):
        if isinstance(body, m.BlobPart):
            kinds.update(dict.fromkeys(satellites, kind))

    network.multicast = record_kinds
    monitor = PeerMonitor(context, network)
    monitor.suspect_slow(1)
    adopted = replace(write.record, term=Term(0, 0, 0, 0), members=MEMBERS[:1])
    replicator = Replicator(context, network, monitor, adopted)
    replicator.start_write(replace(write.record, old_members=MEMBERS[:1]), write.blobs)
    priorities = m.TRAFFIC_PRIORITIES
    assert priorities[kinds[2]] < priorities["version"] < priorities[kinds[1]]


def test_a_former_suspect_has_missed_its_probe_until_it_replies(world):
    context = create_context(world, 0)
    monitor = PeerMonitor(context, RecordingNetwork())
    monitor.suspect_satellite(1)
    advance_time(context, 3 * WINDOW_S)
    assert not monitor.is_suspected(1)
    assert monitor.has_missed_probe(1)
    monitor.record_reply(1, 0)
    assert not monitor.has_missed_probe(1)


@pytest.mark.parametrize(
    ("proposed", "is_expected"),
    [(Term(0, 2, 3, 0), False), (Term(0, 3, 3, 0), True), (Term(1, 1, 3, 0), True)],
    ids=["next_term", "after_a_missed_term", "later_epoch"],
)
def test_contact_with_a_deposed_aggregator_does_not_delay_a_pre_vote(
    world, write, proposed, is_expected
):
    replica = Replica(create_context(world, 1))
    replica.handle_write(write)
    prepare = m.Prepare(proposed, is_pre_vote=True, is_handoff=False)
    assert replica.handle_prepare(prepare, is_aggregator=False).is_granted == is_expected
    assert not replica.handle_prepare(prepare, is_aggregator=True).is_granted
    assert replica.current_term == TERM

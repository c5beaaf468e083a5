"""Neither the record nor the control traffic grows with the archive's lag."""

import pytest
from msgspec.structs import replace
from tests.protocol.harness import WINDOW_S, create_context, create_ring_scenario, run_job
from tests.seeded.test_rules import Constellation

from orbitsplit.protocol import messages as m
from orbitsplit.protocol.aggregation.aggregator import Aggregator
from orbitsplit.protocol.archive.holder import ArchiveHolder
from orbitsplit.protocol.consensus.record import Outcome, encode
from orbitsplit.protocol.network import Network
from orbitsplit.records import events
from orbitsplit.simulation.world import build_world
from orbitsplit.units import SECOND_US, compute_transmission_us

FAST_COMMITS = {"round.commit_rule": "buffer", "round.buffer_size": 2}
MAX_VOTE_BYTE_COUNT = 200


@pytest.fixture
def written_records(monkeypatch):
    records, write_record = [], Aggregator._write_record

    def save_record(aggregator, record):
        records.append(record)
        write_record(aggregator, record)

    monkeypatch.setattr(Aggregator, "_write_record", save_record)
    return records


def take_over_large_record(directory, holders):
    """Store a large record on `holders`, and lose the aggregator. Return it and the votes."""
    constellation = Constellation(build_world(create_ring_scenario(directory)))
    constellation.run_for(2)
    record = constellation.nodes[0][1]._replica.record
    outcomes = encode([Outcome(relay, 0, bytes(32), None, "stale") for relay in range(50)])
    record = replace(record, sequence=99, round=replace(record.round, outcomes=outcomes))
    for node in holders(sorted(member.satellite for member in record.members)[1:]):
        constellation.nodes[node][1]._replica.handle_write(m.Write(record, {}))
    constellation.is_blocked = lambda source, destination, body: 0 in (source, destination)
    constellation.delivered.clear()
    while constellation.get_aggregator() == 0:
        constellation.run_for(1)
    adopted = constellation.nodes[constellation.get_aggregator()][1]._replica.record
    assert adopted.round.outcomes == outcomes
    return [body for _, _, body in constellation.delivered if isinstance(body, m.Vote)]


def test_vote_omits_a_record_that_the_candidate_has(tmp_path):
    votes = take_over_large_record(tmp_path, lambda replicas: replicas)
    assert max(map(m.measure_message, votes)) < MAX_VOTE_BYTE_COUNT


def test_candidate_gets_a_higher_record_only_with_a_vote_that_elects_it(tmp_path):
    votes = take_over_large_record(tmp_path, lambda replicas: replicas[1:])
    large_votes = [vote for vote in votes if m.measure_message(vote) >= MAX_VOTE_BYTE_COUNT]
    assert {(vote.is_pre_vote, vote.is_granted) for vote in large_votes} == {(False, True)}


def test_control_traffic_does_not_make_a_link_slow(tmp_path):
    world, backlog = build_world(create_ring_scenario(tmp_path, crosslink_kbit_s=8)), {}
    context = create_context(world, 0, backlog=backlog)
    network = Network(context)
    for _ in range(1000):
        network.send(1, m.Probe())
    byte_count = sum(packet.byte_count for _, packet, _ in context.take_effects().sends)
    backlog[1] = compute_transmission_us(byte_count, 8)
    assert backlog[1] > world.timing.control_round_trip_us
    assert not network.has_slow_link()
    backlog[1] *= 10
    assert network.has_slow_link()


@pytest.mark.parametrize("rate_factor", [0.001, 0.004])
def test_slow_holder_is_replaced(tmp_path, written_records, rate_factor):
    """By then the replicas have moved on, so no write shows that this satellite is slow."""
    fault = {"kind": "link_outage", "at_s": 900, "targets": ["archive"], "rate_factor": rate_factor}
    overrides = {"round.duration_s": 40, "faults": [fault], "model.conv_channels": [16, 64]}
    scenario = create_ring_scenario(
        tmp_path, 40, end_s=3000, overrides=overrides, ground_kbit_s=640
    )
    trial = run_job(scenario, 900 + 2 * WINDOW_S)
    [victim] = next(row.nodes for row in trial.events if isinstance(row, events.FaultFired))
    assert victim not in [
        holder.satellite for holder in written_records[-1].archive.shards[0].holders
    ]
    assert max(len(record.round.versions) for record in written_records) <= 6


@pytest.mark.parametrize("settings", [FAST_COMMITS, {"round.duration_s": WINDOW_S / 8}])
def test_commits_slow_down_while_the_archive_gets_no_version(
    tmp_path, monkeypatch, written_records, settings
):
    """Every copy is lost for two pass windows, as behind links that are always busy."""
    handle_message, end_us = ArchiveHolder.handle_message, 2 * WINDOW_S * SECOND_US

    def drop_copies(holder, source, message):
        has_version = isinstance(message, m.ArchiveCopy) or getattr(message, "latest", None)
        if not has_version or holder._context.now_us >= end_us:
            handle_message(holder, source, message)

    monkeypatch.setattr(ArchiveHolder, "handle_message", drop_copies)
    trial = run_job(create_ring_scenario(tmp_path, overrides=settings), 4 * WINDOW_S)
    assert 8 <= max(len(record.round.versions) for record in written_records) <= 10
    assert len(trial.versions) > 18


def test_heartbeats_of_short_rounds_leave_most_of_a_slow_crosslink_free(tmp_path):
    overrides = {"round.duration_s": 12}
    timing = build_world(
        create_ring_scenario(tmp_path, crosslink_kbit_s=8, overrides=overrides)
    ).timing
    assert timing.tick_us >= 4 * compute_transmission_us(1000, 8)

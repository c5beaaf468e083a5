"""A commit that is due while a change of replicas is written."""

import pytest
from tests.protocol.harness import create_ring_scenario
from tests.seeded.test_rules import Constellation, create_submission

from orbitsplit.protocol import messages as m
from orbitsplit.simulation.world import build_world


@pytest.fixture(scope="module")
def world(tmp_path_factory):
    return build_world(create_ring_scenario(tmp_path_factory.mktemp("ring")))


def start_joint_write(world, is_readmission):
    """Return the constellation, its aggregator and a joint record that no other replica gets."""
    constellation = Constellation(world)
    constellation.run_for(2)
    node = constellation.get_aggregator()
    aggregator = constellation.nodes[node][1]._aggregator
    excluded = (node, aggregator.leader.replicator.successor)
    victim = next(
        item for item, _ in aggregator.leader.replicator.record.members if item not in excluded
    )
    constellation.is_blocked = lambda source, destination, body: (
        (isinstance(body, m.Write) and body.record.old_members)
        or (not is_readmission and victim in (source, destination))
    )
    if is_readmission:
        constellation.boot_node(victim)
    for _ in range(60):
        constellation.run_for(1)
        if aggregator.leader.replicator.record.old_members:
            break
    joint = aggregator.leader.replicator.record
    assert joint.old_members
    aggregator.round.schedule.get_close_us = lambda parent: 0
    constellation.queue.append((6, node, create_submission(world, 0, 0, 1)))
    constellation.run_for(1)
    return constellation, aggregator, joint


def test_superseding_commit_keeps_both_replica_sets(world):
    _, aggregator, joint = start_joint_write(world, is_readmission=False)
    record = aggregator.leader.replicator.record
    assert record.round.versions[-1].number == 1
    assert (record.members, record.old_members) == (joint.members, joint.old_members)


def test_readmission_ends_before_a_commit_sends_its_blobs(world):
    constellation, _, joint = start_joint_write(world, is_readmission=True)
    constellation.is_blocked = lambda source, destination, body: False
    constellation.delivered.clear()
    constellation.run_for(30)
    records = [body.record for _, _, body in constellation.delivered if isinstance(body, m.Write)]
    final = next(record for record in records if not record.old_members)
    assert (final.members, final.round.versions[-1].number) == (joint.members, 0)
    assert records[-1].round.versions[-1].number == 1

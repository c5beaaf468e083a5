"""The aggregator's replies to version queries, in a round without a scheduled close."""

import pytest
from msgspec.structs import replace
from tests.protocol.harness import RecordingNetwork, create_context, create_ring_scenario

from orbitsplit.protocol import messages as m
from orbitsplit.protocol.aggregation.closing import RoundSchedule
from orbitsplit.protocol.aggregation.ledger import Ledger
from orbitsplit.protocol.aggregation.responder import Responder
from orbitsplit.simulation.cold_start import create_first_write
from orbitsplit.simulation.world import build_world

GATEWAY = 7


@pytest.fixture
def aggregator(tmp_path):
    world = build_world(create_ring_scenario(tmp_path, overrides={"round.handoff": False}))
    first, context, network = (
        create_first_write(world),
        create_context(world, 0),
        RecordingNetwork(),
    )
    ledger = Ledger(
        first.record.round, first.blobs, world.learner.merger, max_staleness=4, relays=world.relays
    )
    responder = Responder(context, network, ledger, RoundSchedule(world), None)
    responder.confirmed, responder.confirmed_blobs = first.record, first.blobs
    return context, network, ledger, responder


@pytest.mark.parametrize(("delay_us", "expected_gateways"), [(-1, [GATEWAY]), (0, [])])
def test_a_commit_is_sent_to_a_gateway_that_takes_its_parent_as_current(
    aggregator, delay_us, expected_gateways
):
    context, network, _, responder = aggregator
    responder.handle_version_query(GATEWAY, m.VersionQuery(-1))
    ((_, reply),) = network.take_sent()
    context.now_us = reply.current_until_us + delay_us
    responder.publish_version(responder.confirmed)
    assert [gateway for gateway, _ in network.take_sent()] == expected_gateways


def test_a_reply_during_the_write_of_a_commit_is_current_only_for_that_write(aggregator):
    context, network, ledger, responder = aggregator
    ledger.versions = (*ledger.versions, replace(ledger.get_latest(), number=1))
    responder.handle_version_query(GATEWAY, m.VersionQuery(0))
    ((_, reply),) = network.take_sent()
    assert reply.info.number == 0
    assert reply.current_until_us == context.timing.write_us

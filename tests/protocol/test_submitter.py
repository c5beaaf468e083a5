"""The assembly of uploads, and the repetition of requests to the aggregator."""

import itertools

import pytest
from tests.protocol.harness import (
    RecordingNetwork,
    advance_time,
    create_context,
    create_header,
    create_ring_scenario,
)

from orbitsplit.protocol import messages as m
from orbitsplit.protocol.access.submitter import MAX_ATTEMPT_COUNT, Submitter
from orbitsplit.protocol.aggregation.ledger import UNKNOWN
from orbitsplit.protocol.consensus.record import Outcome, Term
from orbitsplit.protocol.invariants import InvariantError
from orbitsplit.simulation.world import build_world

AGGREGATOR = 5
PAYLOAD = bytes(range(90))
HEADER = create_header(1, PAYLOAD)
SUBMISSION = m.Submission(HEADER, PAYLOAD)


@pytest.fixture(scope="module")
def world(tmp_path_factory):
    return build_world(create_ring_scenario(tmp_path_factory.mktemp("ring")))


def create_submitter(world):
    context, network = create_context(world, 0), RecordingNetwork()
    submitter = Submitter(context, network)
    submitter.handle_announcement(m.Announcement(Term(0, 1, AGGREGATOR, 0), (5, 6, 7, 8, 9)))
    return submitter, context, network


def create_part(start, end, payload=PAYLOAD):
    return m.UploadPart(create_header(1, payload), 0, start, payload[start:end])


def create_reply(version=1, reason=None, digest=HEADER.payload_digest):
    return m.OutcomeReply(Outcome(1, 0, digest, version, reason), 0, 0)


@pytest.mark.parametrize("ranges", list(itertools.permutations([(0, 40), (30, 60), (60, 90)])))
def test_overlapping_parts_in_any_order_are_submitted_only_when_complete(world, ranges):
    submitter, _, network = create_submitter(world)
    for start, end in ranges:
        assert not network.take_sent()
        submitter.assemble_part(0, create_part(start, end))
    assert network.take_sent() == [(AGGREGATOR, SUBMISSION)]


def test_parts_of_different_payloads_are_not_joined(world):
    submitter, _, network = create_submitter(world)
    submitter.assemble_part(0, create_part(0, 40, PAYLOAD[::-1]))
    submitter.assemble_part(0, create_part(40, 90))
    assert not network.take_sent()


@pytest.mark.parametrize(("payload", "submission_count"), [(PAYLOAD, 0), (PAYLOAD[::-1], 1)])
def test_a_cancellation_drops_only_the_parts_of_its_payload(world, payload, submission_count):
    submitter, _, network = create_submitter(world)
    submitter.assemble_part(0, create_part(0, 40))
    submitter.cancel_upload(m.CancelUpload(create_header(1, payload), 0))
    submitter.assemble_part(0, create_part(40, 90))
    assert len(network.take_sent()) == submission_count


def test_a_part_beyond_its_upload_violates_an_invariant(world):
    with pytest.raises(InvariantError, match="ends after"):
        create_submitter(world)[0].assemble_part(0, m.UploadPart(HEADER, 0, 1, PAYLOAD))


def test_an_unanswered_request_is_repeated_a_bounded_number_of_times(world):
    submitter, context, network = create_submitter(world)
    submitter.submit_request(1, SUBMISSION)
    advance_time(context, 3000)
    sent = network.take_sent()
    assert sent.count((AGGREGATOR, SUBMISSION)) == MAX_ATTEMPT_COUNT
    assert {5, 6, 7, 8, 9} < {node for node, body in sent if body == m.AggregatorQuery()}


def test_only_a_later_term_gets_the_open_requests(world):
    submitter, _, network = create_submitter(world)
    submitter.submit_request(1, SUBMISSION)
    network.take_sent()
    assert not submitter.handle_announcement(m.Announcement(Term(0, 0, 9, 0), ()))
    assert submitter.handle_announcement(m.Announcement(Term(0, 2, 3, 0), ()))
    assert network.take_sent() == [(3, SUBMISSION)]


def test_a_payload_stays_pending_until_its_own_outcome(world):
    submitter, context, network = create_submitter(world)
    submitter.submit_request(1, SUBMISSION)
    submitter.submit_request(1, m.Submission(HEADER, None))
    assert not submitter.complete_request(create_reply(None, UNKNOWN))
    assert not submitter.complete_request(create_reply(digest=b"other"))
    assert submitter.complete_request(create_reply())
    assert not submitter.complete_request(create_reply())
    advance_time(context, 3000)
    assert network.take_sent() == [(AGGREGATOR, SUBMISSION)]


def test_a_boot_query_is_answered_only_by_its_nonce(world):
    submitter, _, _ = create_submitter(world)
    submitter.submit_request(1, m.BootQuery(1, 77))
    assert not submitter.complete_request(m.BootReply(1, 76, 3, 2))
    assert submitter.complete_request(m.BootReply(1, 77, 3, 2))


@pytest.mark.parametrize(("source", "is_searching"), [(AGGREGATOR, True), (6, False)])
def test_a_redirection_by_the_presumed_aggregator_starts_a_search(world, source, is_searching):
    submitter, _, network = create_submitter(world)
    submitter.handle_redirection(source, m.Announcement(Term(0, 1, AGGREGATOR, 0), ()))
    assert bool(network.take_sent(m.AggregatorQuery)) == is_searching

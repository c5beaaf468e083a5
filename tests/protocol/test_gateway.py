"""Admission, downloads and prefetches at satellite 0, during its first pass."""

import pytest
from tests.protocol.harness import (
    WINDOW_S,
    RecordingNetwork,
    advance_time,
    create_context,
    create_header,
    create_ring_scenario,
)

from orbitsplit.protocol import messages as m
from orbitsplit.protocol.access.budget import PART_HEADER_BYTE_COUNT
from orbitsplit.protocol.access.download import Download
from orbitsplit.protocol.access.gateway import Gateway
from orbitsplit.protocol.access.gateway_selection import GatewaySelector
from orbitsplit.protocol.access.submitter import Submitter
from orbitsplit.protocol.consensus.record import Outcome, Term, VersionInfo, compute_digest
from orbitsplit.protocol.invariants import InvariantError
from orbitsplit.simulation.world import build_world
from orbitsplit.units import NEVER_US, SECOND_US

AGGREGATOR, FIRST_RELAY = 5, 12
BYTES_PER_S = 1000  # of the satellite's budget in each direction


@pytest.fixture(scope="module")
def world(tmp_path_factory):
    overrides = {f"links.satellite_{link}_kbit_s": 8 for link in ("uplink", "downlink")}
    return build_world(create_ring_scenario(tmp_path_factory.mktemp("ring"), overrides=overrides))


class GatewayFixture:
    def __init__(self, world):
        self.context, self.network = create_context(world, 0), RecordingNetwork()
        self.submitter = submitter = Submitter(self.context, self.network)
        submitter.handle_announcement(m.Announcement(Term(0, 1, AGGREGATOR, 0), ()))
        self.gateway = Gateway(self.context, self.network, submitter)

    def announce_version(self, number, file=b"weights", current_until_s=WINDOW_S, is_due=False):
        info = VersionInfo(number, compute_digest(file), b"", b"", 0)
        self.gateway.handle_version(m.VersionReply(info, file, current_until_s * SECOND_US, is_due))

    def request_upload(self, relay, byte_count, last_served_s=0, fresh_until_us=NEVER_US):
        header = create_header(relay, bytes(byte_count))
        request = m.UploadRequest(last_served_s * SECOND_US, header, 0, fresh_until_us)
        self.gateway.handle_message(FIRST_RELAY + relay, request)
        return header

    def request_download(self, relay, minimum_version=0, partial=(-1, 0), is_prefetch=False):
        request = m.DownloadRequest(0, minimum_version, *partial, is_prefetch)
        self.gateway.handle_message(FIRST_RELAY + relay, request)

    def collect_replies(self, seconds=0):
        """Return each relay and its message, in the order sent during the next `seconds`."""
        advance_time(self.context, seconds)
        sends = self.context.take_effects().sends
        return [(node - FIRST_RELAY, message) for node, message, _ in sends]


@pytest.fixture
def fixture(world):
    return GatewayFixture(world)


def test_the_longest_unserved_relay_is_granted_first_even_if_it_asks_later(fixture):
    fixture.request_upload(0, 20 * BYTES_PER_S, last_served_s=-10)
    fixture.request_upload(1, 20 * BYTES_PER_S, last_served_s=-20)
    assert [relay for relay, _ in fixture.collect_replies(1)] == [1]
    fixture.request_upload(2, 20 * BYTES_PER_S, last_served_s=-30)
    grants = fixture.collect_replies(60)
    assert [relay for relay, _ in grants] == [2, 0]
    assert grants[-1][1].finish_us >= 60 * SECOND_US


def test_an_upload_that_outlasts_the_pass_is_granted_in_part(fixture):
    fixture.request_upload(0, 500 * BYTES_PER_S)
    ((_, grant),) = fixture.collect_replies()
    assert 0.8 * WINDOW_S < grant.byte_count / BYTES_PER_S < WINDOW_S
    assert grant.finish_us <= WINDOW_S * SECOND_US


@pytest.mark.parametrize(("pass_fraction", "is_complete"), [(0.98, True), (5, False)])
def test_an_upload_uses_the_rate_margin_in_a_tail(fixture, pass_fraction, is_complete):
    byte_count = round(pass_fraction * WINDOW_S * BYTES_PER_S)
    fixture.request_upload(0, byte_count)
    ((_, grant),) = fixture.collect_replies()
    granted_count = grant.byte_count + grant.tail_byte_count
    assert grant.byte_count < 0.9 * WINDOW_S * BYTES_PER_S < granted_count
    assert (granted_count == byte_count) == is_complete
    assert grant.finish_us < WINDOW_S * SECOND_US


@pytest.mark.parametrize(("byte_count", "grant_count"), [(100, 1), (60 * BYTES_PER_S, 0)])
def test_only_a_long_upload_waits_for_the_staleness_query(fixture, byte_count, grant_count):
    fixture.request_upload(0, byte_count, fresh_until_us=0)
    assert len(fixture.collect_replies()) == grant_count


def test_each_relay_with_stale_work_gets_its_prefetch(fixture, world):
    latest = world.scenario.round.max_staleness_versions + 2
    fixture.announce_version(latest)
    for relay, minimum_version in enumerate((3, 3, 2)):
        fixture.request_download(relay, minimum_version, is_prefetch=True)
    assert [relay for relay, _ in fixture.collect_replies(5)] == [0, 2]


def test_an_outcome_returns_through_the_gateway_of_the_last_part(world):
    assembler, gateway, payload = GatewayFixture(world), GatewayFixture(world), bytes(10)
    header = create_header(0, payload)
    part = m.UploadPart(header, 11, 0, payload)
    gateway.gateway.handle_message(FIRST_RELAY, part)
    assembler.submitter.assemble_part(7, part)
    assembler.network.take_sent()
    outcome = Outcome(0, header.base_version, header.payload_digest, 1, None)
    replies = m.Replies((m.OutcomeReply(outcome, 0, 0),))
    assembler.gateway.handle_replies(replies)
    assert assembler.network.take_sent() == [(7, replies)]
    gateway.gateway.handle_replies(replies)
    assert gateway.collect_replies() == [(0, replies.replies[0])]


@pytest.mark.parametrize(("upload_s", "granted_s"), [(4.5, 4.5), (5.5, 2.7)])
def test_the_last_seconds_of_a_pass_take_a_whole_upload_only_if_it_fits(
    fixture, upload_s, granted_s
):
    advance_time(fixture.context, WINDOW_S - 5)
    fixture.request_upload(0, round(upload_s * BYTES_PER_S))
    ((_, grant),) = fixture.collect_replies()
    header_byte_count = 0 if granted_s == upload_s else PART_HEADER_BYTE_COUNT
    assert grant.byte_count == pytest.approx(granted_s * BYTES_PER_S - header_byte_count, abs=1)


@pytest.mark.parametrize(
    ("download_s", "is_due", "expected_version"), [(70, True, 2), (70, False, 1), (40, True, 1)]
)
def test_a_pass_with_time_for_one_download_waits_for_the_version_that_is_due(
    fixture, download_s, is_due, expected_version
):
    file = bytes(download_s * BYTES_PER_S)
    fixture.announce_version(1, file, current_until_s=20, is_due=is_due)
    fixture.request_download(0)
    replies = fixture.collect_replies(21)
    fixture.announce_version(2, file)
    replies += fixture.collect_replies(1)
    assert [part.info.number for _, part in replies] == [expected_version]


def test_a_relay_tries_its_only_silent_gateway_again_at_the_next_poll(world):
    context = create_context(world, FIRST_RELAY)
    selector = GatewaySelector(context, 0)
    advance_time(context, 1)
    for _ in range(2):
        selector.record_undelivered(0)
    assert selector.choose_gateway() == (None, world.timing.poll_us)
    context.now_us = world.timing.poll_us
    assert selector.choose_gateway()[0].destination == 0


def test_a_cancelled_request_is_not_granted(fixture):
    fixture.request_upload(0, 100)
    fixture.gateway.handle_message(FIRST_RELAY, m.CancelRequest())
    assert not fixture.collect_replies(10)


def test_stale_work_is_submitted_without_its_payload(fixture, world):
    fixture.announce_version(world.scenario.round.max_staleness_versions + 1)
    header = fixture.request_upload(0, 100, fresh_until_us=0)
    assert not fixture.collect_replies()
    assert fixture.network.take_sent() == [(AGGREGATOR, m.Submission(header, None))]


def test_a_part_is_forwarded_to_the_assembler_that_it_names(fixture):
    part = m.UploadPart(create_header(0, bytes(10)), 11, 5, bytes(5))
    fixture.gateway.handle_message(FIRST_RELAY, part)
    assert fixture.network.take_sent() == [(11, part)]


@pytest.mark.parametrize(("minimum_version", "current_until_s"), [(4, WINDOW_S), (3, 0)])
def test_a_download_waits_for_a_version_that_is_recent_enough_and_current(
    fixture, minimum_version, current_until_s
):
    fixture.announce_version(3, current_until_s=current_until_s)
    fixture.request_download(0, minimum_version)
    assert not fixture.collect_replies(1)
    assert fixture.network.take_sent() == [(AGGREGATOR, m.VersionQuery(3))]
    fixture.announce_version(4)
    assert [part.info.number for _, part in fixture.collect_replies()] == [4]


def test_a_partial_download_resumes_with_its_own_version(fixture):
    fixture.announce_version(3, b"third")
    fixture.announce_version(4, b"fourth")
    fixture.request_download(0, partial=(3, 2))
    ((_, part),) = fixture.collect_replies()
    assert (part.info.number, part.offset, part.data) == (3, 2, b"ird")


@pytest.mark.parametrize(("pass_fraction", "part_count"), [(0.8, 1), (0.98, 2)])
def test_a_version_that_barely_fits_the_pass_is_sent_whole(fixture, pass_fraction, part_count):
    file = bytes(round(pass_fraction * WINDOW_S * BYTES_PER_S))
    fixture.announce_version(3, file)
    fixture.request_download(0)
    download = Download()
    results = [
        download.add_part(download.convert_tail(part) if isinstance(part, m.VersionTail) else part)
        for _, part in fixture.collect_replies()
    ]
    assert results == [None] * (part_count - 1) + [file]


def test_a_repeated_request_is_served_again_only_after_a_loss(fixture):
    fixture.announce_version(3)
    fixture.request_download(0)
    ((_, part),) = fixture.collect_replies()
    fixture.request_download(0)
    assert not fixture.collect_replies()
    fixture.gateway.handle_undelivered(FIRST_RELAY, part)
    fixture.request_download(0)
    assert fixture.collect_replies() == [(0, part)]


@pytest.mark.parametrize("is_upload", [False, True])
def test_a_lost_reply_is_repeated_twice_without_a_new_request(fixture, is_upload):
    fixture.announce_version(3)
    if is_upload:
        fixture.request_upload(0, 100)
    else:
        fixture.request_download(0)
    ((_, reply),) = fixture.collect_replies()
    for expected in ([(0, reply)], [(0, reply)], []):
        fixture.gateway.handle_undelivered(FIRST_RELAY, reply)
        assert fixture.collect_replies(1) == expected


def test_one_prefetch_is_served_and_another_only_if_it_cannot_be_delivered(fixture):
    fixture.announce_version(3)
    for relay in range(3):
        fixture.request_download(relay, is_prefetch=True)
    ((relay, part),) = fixture.collect_replies(5)
    for expected_relay in (relay, relay, relay + 1):
        fixture.gateway.handle_undelivered(FIRST_RELAY + relay, part)
        assert fixture.collect_replies(5) == [(expected_relay, part)]


def test_a_prefetch_keeps_the_upload_request_and_yields_to_a_download(fixture):
    fixture.announce_version(3)
    fixture.request_upload(0, 100)
    fixture.request_download(0, is_prefetch=True)
    fixture.request_download(1)
    replies = [(relay, type(message)) for relay, message in fixture.collect_replies(5)]
    assert replies == [(0, m.UploadGrant), (1, m.VersionPart)]


def test_a_version_that_is_being_prefetched_is_not_sent_again(fixture):
    fixture.announce_version(3, bytes(20 * BYTES_PER_S))
    fixture.request_download(0, is_prefetch=True)
    assert len(fixture.collect_replies(1)) == 1
    fixture.request_download(0)
    assert not fixture.collect_replies(60)


def test_an_idle_gateway_keeps_no_version(fixture):
    fixture.announce_version(3, current_until_s=10_000)
    advance_time(fixture.context, 12 * WINDOW_S)  # its next pass
    fixture.request_download(0)
    assert not fixture.collect_replies()
    assert fixture.network.take_sent() == [(AGGREGATOR, m.VersionQuery(-1))]


def test_two_versions_under_one_number_violate_an_invariant(fixture):
    fixture.announce_version(3, b"one")
    with pytest.raises(InvariantError, match="one number"):
        fixture.announce_version(3, b"another")

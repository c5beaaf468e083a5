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
from tests.seeded.contact_plans import format_contact

from orbitsplit.protocol import messages as m
from orbitsplit.protocol.access.gateway import Gateway
from orbitsplit.protocol.access.gateway_selection import GatewaySelector
from orbitsplit.protocol.access.submitter import Submitter
from orbitsplit.protocol.consensus.record import Term, VersionInfo, compute_digest
from orbitsplit.protocol.invariants import InvariantError
from orbitsplit.simulation.world import build_world
from orbitsplit.units import NEVER_US, SECOND_US

AGGREGATOR, FIRST_RELAY = 5, 12
BYTES_PER_S = 1000  # of the satellite's budget in each direction
LARGE_MODEL = {"model.conv_channels": [16, 64]}


@pytest.fixture(scope="module")
def world(tmp_path_factory):
    """The model's size makes both directions contended."""
    overrides = LARGE_MODEL | {
        f"links.satellite_{link}_kbit_s": 8 for link in ("uplink", "downlink")
    }
    return build_world(create_ring_scenario(tmp_path_factory.mktemp("ring"), overrides=overrides))


class GatewayFixture:
    def __init__(self, world):
        self.context, self.network = create_context(world, 0), RecordingNetwork()
        self.submitter = submitter = Submitter(self.context, self.network)
        submitter.handle_announcement(m.Announcement(Term(0, 1, AGGREGATOR, 0), ()))
        self.gateway = Gateway(self.context, submitter)
        self.context.device.is_transmitting = self.is_transmitting

    def is_transmitting(self, node):
        download = self.gateway._server.downloads[node]
        return self.context.now_us < download.finish_us

    def announce_version(self, number, file=b"weights", current_until_s=WINDOW_S):
        info = VersionInfo(number, compute_digest(file), b"", b"", 0)
        self.gateway.handle_version(m.VersionReply(info, file, current_until_s * SECOND_US))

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


def test_an_answered_query_does_not_delay_the_next_one(fixture):
    fixture.announce_version(0, current_until_s=0)
    for current_until_s in (1, 2):
        fixture.request_download(0, minimum_version=1)
        fixture.collect_replies()
        assert fixture.network.take_sent(m.VersionQuery) == [(AGGREGATOR, m.VersionQuery(0))]
        fixture.announce_version(0, current_until_s=current_until_s)
        fixture.collect_replies(1)


def test_the_longest_unserved_relay_is_granted_first_even_if_it_asks_later(fixture):
    fixture.request_upload(0, 20 * BYTES_PER_S, last_served_s=-10)
    fixture.request_upload(1, 20 * BYTES_PER_S, last_served_s=-20)
    assert [relay for relay, _ in fixture.collect_replies(1)] == [1]
    fixture.request_upload(2, 20 * BYTES_PER_S, last_served_s=-30)
    grants = fixture.collect_replies(60)
    assert [relay for relay, _ in grants] == [2, 0]
    assert grants[-1][1].finish_us >= 60 * SECOND_US


@pytest.mark.parametrize(("upload_s", "granted_s"), [(4.5, 4.5), (5.5, 5), (500, 5)])
def test_an_upload_is_granted_up_to_the_end_of_the_pass(fixture, upload_s, granted_s):
    advance_time(fixture.context, WINDOW_S - 5)
    fixture.request_upload(0, round(upload_s * BYTES_PER_S))
    ((_, grant),) = fixture.collect_replies()
    assert grant.byte_count == granted_s * BYTES_PER_S
    assert grant.finish_us <= WINDOW_S * SECOND_US


def test_an_upload_that_may_be_stale_waits_for_the_version_query(fixture):
    fixture.request_upload(0, 100, fresh_until_us=0)
    assert not fixture.collect_replies()


def test_each_relay_with_stale_work_gets_its_prefetch(fixture, world):
    latest = world.scenario.round.max_staleness_versions + 2
    fixture.announce_version(latest)
    for relay, minimum_version in enumerate((3, 3, 2)):
        fixture.request_download(relay, minimum_version, is_prefetch=True)
    assert [relay for relay, _ in fixture.collect_replies(5)] == [0, 2]


def test_a_relay_retries_its_only_silent_gateway_at_once_and_then_backs_off(world):
    context = create_context(world, FIRST_RELAY)
    selector, delays_us = GatewaySelector(context, 0), []
    for _ in range(6):
        selector.backoff.record_timeout(0)
        contacts, _, retry_us = selector.choose_gateways(is_download=False)
        delays_us.append(0 if contacts else retry_us - context.now_us)
        context.now_us = selector.backoff.get_retry_us(0)
        assert selector.choose_gateways(is_download=False).contacts[0].destination == 0
    assert [delay_us // world.timing.slot_us for delay_us in delays_us] == [0, 2, 4, 8, 8, 8]


@pytest.mark.parametrize(
    ("satellite_kbit_s", "model", "gateway_count"),
    [(768, LARGE_MODEL, 2), (100, LARGE_MODEL, 1), (100, {}, 2)],
)
def test_a_relay_asks_every_gateway_in_view_only_on_an_uncontended_link(
    tmp_path, satellite_kbit_s, model, gateway_count
):
    overrides = model | {"links.satellite_uplink_kbit_s": satellite_kbit_s}
    scenario = create_ring_scenario(tmp_path, overrides=overrides)
    with (tmp_path / "plan.csv").open("a") as file:
        file.write("\n" + "\n".join(format_contact("satellite-7", "relay-0", 0, 90, 64)))
    selector = GatewaySelector(create_context(build_world(scenario), FIRST_RELAY), 0)
    assert len(selector.choose_gateways(is_download=True).contacts) == gateway_count


@pytest.fixture
def uncontended(tmp_path):
    return GatewayFixture(build_world(create_ring_scenario(tmp_path, ground_kbit_s=8)))


def test_an_uncontended_gateway_serves_every_prefetch(uncontended):
    uncontended.announce_version(3)
    for relay in range(3):
        uncontended.request_download(relay, is_prefetch=True)
    assert [relay for relay, _ in uncontended.collect_replies(1)] == [0, 1, 2]


def test_an_uncontended_gateway_grants_an_upload_without_a_version(uncontended):
    uncontended.request_upload(0, 100, fresh_until_us=0)
    assert [type(reply) for _, reply in uncontended.collect_replies()] == [m.UploadGrant]


def test_a_deposed_aggregator_searches_as_soon_as_it_gets_its_own_query(fixture):
    fixture.submitter.redirect_sender(fixture.context.node)
    assert fixture.network.take_sent(m.AggregatorQuery)


def test_only_the_first_relay_finishes_a_version_whose_successor_misses_the_pass(uncontended):
    file = bytes(110 * BYTES_PER_S)
    uncontended.announce_version(1, file)
    for relay in range(2):
        uncontended.request_download(relay)
        uncontended.collect_replies(1)
    uncontended.collect_replies(20)
    uncontended.announce_version(2, file)
    assert [(relay, part.version) for relay, part in uncontended.collect_replies(1)] == [(1, 2)]


def test_a_version_is_passed_on_in_order_as_its_parts_arrive(fixture):
    info, sent = VersionInfo(3, b"", b"", b"", 0), []
    fixture.request_download(0)
    for offset in (0, 4, 2):
        reply = m.VersionReply(info, b"abcdef"[offset : offset + 2], NEVER_US, offset, 4 - offset)
        fixture.gateway.handle_version(reply)
        sent.append([(part.info, part.offset, part.data) for _, part in fixture.collect_replies(1)])
    assert sent == [[(info, 0, b"ab")], [], [(None, 2, b"cdef")]]


def test_a_gateway_asks_again_for_a_version_that_lacks_a_part(fixture):
    fixture.gateway.handle_version(
        m.VersionReply(VersionInfo(3, b"", b"", b"", 0), b"ab", NEVER_US, 0, 4)
    )
    fixture.request_download(0)
    fixture.collect_replies(WINDOW_S / 2)
    assert (AGGREGATOR, m.VersionQuery(2)) in fixture.network.take_sent()


def test_a_gateway_searches_for_an_aggregator_that_does_not_answer_its_query(fixture, world):
    fixture.request_download(0)
    fixture.collect_replies()
    assert fixture.network.take_sent() == [(AGGREGATOR, m.VersionQuery(-1))]
    fixture.collect_replies(world.timing.control_round_trip_us / SECOND_US + 1)
    assert fixture.network.take_sent(m.AggregatorQuery)


@pytest.mark.parametrize(
    ("download_s", "is_requested", "expected_versions"),
    [
        (70, False, [1, 2]),
        (40, False, [1]),
        (110, False, [1]),
        (40, True, [1, 2]),
        (110, True, [1]),
        (130, False, [1, 2]),
    ],
)
def test_a_later_version_replaces_a_download_only_if_the_pass_has_time_for_it(
    uncontended, download_s, is_requested, expected_versions
):
    fixture, file = uncontended, bytes(download_s * BYTES_PER_S)
    fixture.announce_version(1, file, current_until_s=20)
    fixture.request_download(0)
    replies = fixture.collect_replies(21)
    fixture.announce_version(2, file)
    if is_requested:
        fixture.request_download(0, minimum_version=2)
    replies += fixture.collect_replies(1)
    assert [part.version for _, part in replies] == expected_versions


def test_the_rest_of_a_refused_upload_does_not_cancel_the_next_request(fixture):
    fixture.request_download(0, minimum_version=1)
    fixture.gateway.handle_message(FIRST_RELAY, m.UploadPart(create_header(0, bytes(9)), 0, b"1"))
    fixture.announce_version(1)
    assert [part.version for _, part in fixture.collect_replies()] == [1]


def test_a_cancelled_request_is_not_granted(fixture):
    fixture.request_upload(0, 100)
    fixture.gateway.handle_message(FIRST_RELAY, m.CancelRequest())
    assert not fixture.collect_replies(10)


def test_stale_work_is_submitted_without_its_payload(fixture, world):
    fixture.announce_version(world.scenario.round.max_staleness_versions + 1)
    header = fixture.request_upload(0, 100, fresh_until_us=0)
    assert not fixture.collect_replies()
    assert fixture.network.take_sent() == [(AGGREGATOR, m.Submission(header, None))]


@pytest.mark.parametrize("is_stale", [False, True])
def test_a_part_is_forwarded_at_once_unless_it_is_stale(fixture, world, is_stale):
    fixture.announce_version(world.scenario.round.max_staleness_versions + is_stale)
    part = m.UploadPart(create_header(0, bytes(10)), 0, bytes(5))
    fixture.gateway.handle_message(FIRST_RELAY, part)
    assert fixture.network.take_sent() == ([] if is_stale else [(AGGREGATOR, part)])
    last_part = m.UploadPart(part.header, 5, bytes(5))
    fixture.gateway.handle_message(FIRST_RELAY, last_part)
    expected = m.Submission(part.header, None) if is_stale else last_part
    assert fixture.network.take_sent() == [(AGGREGATOR, expected)]


@pytest.mark.parametrize(("minimum_version", "current_until_s"), [(4, WINDOW_S), (3, 0)])
def test_a_download_waits_for_a_version_that_is_recent_enough_and_current(
    fixture, minimum_version, current_until_s
):
    fixture.announce_version(3, current_until_s=current_until_s)
    fixture.request_download(0, minimum_version)
    assert not fixture.collect_replies(1)
    assert fixture.network.take_sent() == [(AGGREGATOR, m.VersionQuery(3))]
    fixture.announce_version(4)
    assert [part.version for _, part in fixture.collect_replies()] == [4]


def test_a_partial_download_resumes_with_its_own_version(fixture):
    fixture.announce_version(3, b"third")
    fixture.announce_version(4, b"fourth")
    fixture.request_download(0, partial=(3, 2))
    ((_, part),) = fixture.collect_replies()
    assert (part.version, part.offset, part.data) == (3, 2, b"ird")


@pytest.mark.parametrize(("offset_s", "is_restarted"), [(9, False), (30, True)])
def test_a_download_skips_what_another_gateway_has_delivered(fixture, offset_s, is_restarted):
    fixture.announce_version(3, bytes(100 * BYTES_PER_S))
    fixture.request_download(0)
    fixture.collect_replies(10)
    offset = offset_s * 8 * BYTES_PER_S  # at the link's own rate
    fixture.request_download(0, partial=(3, min(offset, 99 * BYTES_PER_S)))
    offsets = [part.offset for _, part in fixture.collect_replies(100)]
    assert offsets == [99 * BYTES_PER_S] * is_restarted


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
def test_a_lost_reply_is_repeated_twice_without_a_new_request(uncontended, is_upload):
    fixture = uncontended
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

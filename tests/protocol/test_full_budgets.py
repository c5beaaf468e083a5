"""A gateway whose shared budget is full: P4's first transfers, and the wait for a download."""

import pytest
from tests.protocol.harness import WINDOW_S, advance_time, create_ring_scenario
from tests.protocol.test_gateway import BYTES_PER_S, FIRST_RELAY, LARGE_MODEL, GatewayFixture

from orbitsplit.protocol import messages as m
from orbitsplit.simulation.world import build_world
from orbitsplit.units import SECOND_US

BUDGETS = {f"links.satellite_{link}_kbit_s": 8 for link in ("uplink", "downlink")}


def create_gateway(directory, **settings):
    scenario = create_ring_scenario(directory, overrides=LARGE_MODEL | BUDGETS, **settings)
    return GatewayFixture(build_world(scenario))


def collect_kinds(fixture, seconds):
    """Return the relay, version and traffic kind of each download in the next `seconds`."""
    advance_time(fixture.context, seconds)
    sends = fixture.context.take_effects().sends
    return [(node - FIRST_RELAY, part.version, kind) for node, part, kind in sends]


def test_slow_links_that_fit_the_budget_are_granted_together(tmp_path):
    fixture = create_gateway(tmp_path, relay_count=6, ground_kbit_s=2)
    for relay in range(6):
        fixture.request_upload(relay, 10 * BYTES_PER_S)
    grants = [(relay, grant.finish_us) for relay, grant in fixture.collect_replies(1)]
    assert grants == [(relay, 40 * SECOND_US) for relay in range(4)]
    assert [relay for relay, _ in fixture.collect_replies(40)] == [4, 5]


def test_new_version_preempts_one_download_of_an_earlier_one(tmp_path):
    fixture, file = create_gateway(tmp_path), bytes(70 * BYTES_PER_S)
    fixture.announce_version(1, file)
    fixture.request_download(0)
    assert collect_kinds(fixture, 10) == [(0, 1, "version")]
    fixture.announce_version(2, file)
    for relay in (1, 2):
        fixture.request_download(relay)
    assert collect_kinds(fixture, 10) == [(1, 2, "urgent_version")]


def test_new_version_that_is_on_time_waits_for_its_turn(tmp_path):
    fixture = create_gateway(tmp_path)
    fixture.announce_version(1, bytes(10 * BYTES_PER_S))
    fixture.request_download(0)
    fixture.collect_replies()
    fixture.announce_version(2)
    fixture.request_download(1)
    assert not collect_kinds(fixture, 1)
    assert collect_kinds(fixture, 10) == [(1, 2, "version")]


@pytest.mark.parametrize(("first_s", "is_preempted"), [(130, True), (60, False)])
def test_upload_that_fits_the_pass_preempts_one_that_does_not(tmp_path, first_s, is_preempted):
    fixture = create_gateway(tmp_path)
    fixture.request_upload(0, first_s * BYTES_PER_S, last_served_s=-10)
    fixture.collect_replies(1)
    for relay in (1, 2):
        fixture.request_upload(relay, 20 * BYTES_PER_S)
    grants = [(relay, grant.is_urgent) for relay, grant in fixture.collect_replies(10)]
    assert grants == [(1, True)] * is_preempted


def test_upload_with_the_most_slack_gets_the_end_of_the_pass(tmp_path):
    fixture = create_gateway(tmp_path)
    advance_time(fixture.context, WINDOW_S - 20)
    fixture.request_upload(0, 20 * BYTES_PER_S, last_served_s=-10)
    fixture.request_upload(1, 17 * BYTES_PER_S)
    assert fixture.collect_replies()[0][0] == 1


@pytest.mark.parametrize(("last_served_s", "is_held"), [(-10, True), (-2 * WINDOW_S, False)])
def test_download_is_not_held_for_relays_that_have_overtaken_it(tmp_path, last_served_s, is_held):
    fixture = create_gateway(tmp_path, relay_count=6)
    fixture.announce_version(1)
    fixture.request_download(5, is_prefetch=True)
    for relay in range(1, 5):
        fixture.request_upload(relay, 40 * BYTES_PER_S)
    fixture.collect_replies(1)
    request = m.DownloadRequest(last_served_s * SECOND_US, 0, -1, 0)
    fixture.gateway.handle_message(FIRST_RELAY, request)
    replies = [(relay, type(message)) for relay, message in fixture.collect_replies(1)]
    assert replies == [(0, m.VersionPart)] * (not is_held)


@pytest.mark.parametrize("failure_s", [0, 20])
def test_booking_of_a_silent_relay_goes_to_the_next_one(tmp_path, failure_s):
    fixture = create_gateway(tmp_path)
    context = fixture.context
    context.device.is_transmitting = lambda node: False
    context.device.is_receiving = lambda node: context.now_us < failure_s * SECOND_US
    for relay in range(2):
        fixture.request_upload(relay, 70 * BYTES_PER_S)
    assert [relay for relay, _ in fixture.collect_replies(max(failure_s - 1, 0))] == [0]
    ((relay, grant),) = fixture.collect_replies(5)
    assert (relay, grant.byte_count) == (1, 70 * BYTES_PER_S)


def test_cancelled_booking_brings_forward_the_one_behind_it(tmp_path):
    fixture = create_gateway(tmp_path)
    fixture.context.device.is_transmitting = lambda node: False
    fixture.context.device.is_receiving = lambda node: node != FIRST_RELAY
    fixture.announce_version(0)
    for relay, upload_s in enumerate((5, 30)):
        fixture.request_upload(relay, upload_s * BYTES_PER_S)
    fixture.request_upload(2, 10 * BYTES_PER_S)
    grants = fixture.collect_replies(60)
    assert [(relay, grant.finish_us // SECOND_US) for relay, grant in grants[1:]] == [
        (1, 35),
        (2, 43),
    ]

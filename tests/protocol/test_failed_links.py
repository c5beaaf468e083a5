"""Delivery on a ring in which planned crosslinks between live satellites do not open."""

import random

import pytest
from tests.protocol.harness import WINDOW_S, advance_time, create_ring_scenario
from tests.protocol.test_network import BODY, SATELLITE_COUNT, Ring

from orbitsplit.protocol.network import MAX_FAILED_LINK_COUNT
from orbitsplit.simulation.world import build_world

LINKS = [
    {node, (node + step) % SATELLITE_COUNT} for node in range(SATELLITE_COUNT) for step in (1, 2)
]


@pytest.fixture(scope="module", params=["contact_failure_fraction", "contact_early_end_fraction"])
def world(request, tmp_path_factory):
    directory, overrides = tmp_path_factory.mktemp("ring"), {f"links.{request.param}": 0.1}
    return build_world(create_ring_scenario(directory, SATELLITE_COUNT, overrides=overrides))


def send_message(ring, source, destination, **faults):
    ring.networks[source].send(destination, BODY)
    return ring.deliver_packets(**faults)


@pytest.mark.parametrize("neighbor", [4, 5, 7, 8])
def test_packet_finds_the_only_open_link_of_its_destination(world, neighbor):
    failed_links = [link for link in LINKS if 6 in link and neighbor not in link]
    ring = Ring(world)
    for _ in range(3):
        assert send_message(ring, 0, 6, failed_links=failed_links)[1] == [6]
    links, receivers = send_message(ring, 6, 0, failed_links=failed_links)
    assert receivers == [0]
    assert (6, neighbor) in links


def test_packet_passes_through_a_satellite_that_is_behind_a_failed_link(world):
    """Satellite 4 is on every open route from 0 to 6."""
    failed_links = [{2, 4}, {3, 5}, {5, 7}, {6, 7}, {6, 8}]
    assert send_message(Ring(world), 0, 6, failed_links=failed_links)[1] == [6]


@pytest.mark.parametrize("seed", range(20))
def test_multicast_reaches_every_connected_satellite_once(world, seed):
    failed_links, connected = random.Random(seed).sample(LINKS, MAX_FAILED_LINK_COUNT), {0}
    for _ in range(SATELLITE_COUNT):
        connected.update(*(link for link in LINKS if link & connected and link not in failed_links))
    ring = Ring(world)
    ring.networks[0].multicast(range(1, SATELLITE_COUNT), BODY)
    assert ring.deliver_packets(failed_links=failed_links)[1] == sorted(connected - {0})


def test_failed_link_is_avoided_for_three_windows(world):
    ring = Ring(world)
    send_message(ring, 0, 2, failed_links=[{0, 2}])
    for expected in ([(0, 1), (1, 2)], [(0, 2)]):
        for context in ring.contexts:
            advance_time(context, 2 * WINDOW_S)
        assert send_message(ring, 0, 2) == (expected, [2])


def test_packet_for_a_crashed_satellite_is_dropped_and_its_restart_is_noticed(world):
    ring = Ring(world)
    for _ in range(3):
        links, receivers = send_message(ring, 0, 6, down=(6,))
        assert receivers == []
        assert sum(6 in link for link in links) == 8  # four links, with one retry each
    failed_links = [{5, 6}, {6, 7}, {6, 8}]
    assert send_message(ring, 0, 6, failed_links=failed_links)[1] == [6]

"""Store-and-forward delivery on a ring whose satellites each link to the next two."""

import pytest
from tests.protocol.harness import create_context, create_ring_scenario, run_job

from orbitsplit.protocol import messages as m
from orbitsplit.protocol.invariants import InvariantError
from orbitsplit.protocol.network import Network
from orbitsplit.simulation.world import build_world
from orbitsplit.units import SECOND_US

SATELLITE_COUNT = 24
BODY = m.AggregatorQuery()


@pytest.fixture(scope="module")
def world(tmp_path_factory):
    return build_world(create_ring_scenario(tmp_path_factory.mktemp("ring"), SATELLITE_COUNT))


class Ring:
    def __init__(self, world):
        self.backlogs = [{} for _ in range(SATELLITE_COUNT)]
        self.contexts = [
            create_context(world, node, backlog=backlog)
            for node, backlog in enumerate(self.backlogs)
        ]
        self.networks = list(map(Network, self.contexts))

    def deliver_packets(self, copy_count=1, down=(), failed_links=()):
        """Return the links that were used, and the satellites that delivered the body."""
        links, receivers = [], []
        while sends := [
            (context.node, *send)
            for context in self.contexts
            for send in context.take_effects().sends
        ]:
            for source, destination, packet, _ in sends:
                links.append((source, destination))
                if destination in down or {source, destination} in failed_links:
                    self.networks[source].handle_undelivered(packet)
                    continue
                for _ in range(copy_count):
                    if self.networks[destination].receive_packet(source, packet):
                        receivers.append(destination)
        return links, sorted(receivers)


def test_a_multicast_enters_each_satellite_once(world):
    ring = Ring(world)
    ring.networks[0].multicast(range(SATELLITE_COUNT), BODY)
    links, receivers = ring.deliver_packets()
    assert receivers == sorted(link[1] for link in links) == list(range(1, SATELLITE_COUNT))
    assert list(ring.networks[0].loopback) == [BODY]


def test_duplicates_on_every_hop_add_no_transmission(world):
    ring = Ring(world)
    ring.networks[0].send(10, BODY)
    assert ring.deliver_packets(copy_count=2) == ([(0, 2), (2, 4), (4, 6), (6, 8), (8, 10)], [10])


def test_equal_messages_are_not_duplicates_even_after_a_restart(world):
    ring = Ring(world)
    for boot_us in (0, SECOND_US):
        ring.contexts[0] = create_context(world, 0, boot_us)
        ring.networks[0] = Network(ring.contexts[0])
        ring.networks[0].send(1, BODY)
        ring.networks[0].send(1, BODY)
        assert ring.deliver_packets()[1] == [1, 1]


def test_a_duplicate_is_dropped_after_the_longest_delay_of_a_link(tmp_path):
    impairment = {"tier": "crosslink", "late_fraction": 0.5, "late_delay_s": 200}
    overrides = {"links.impairments": [impairment]}
    ring = Ring(build_world(create_ring_scenario(tmp_path, SATELLITE_COUNT, overrides=overrides)))
    for _ in range(20):
        ring.networks[0].send(1, BODY)
    packets = [packet for _, packet, _ in ring.contexts[0].take_effects().sends]
    for index, packet in enumerate(packets):
        ring.contexts[1].now_us = index * 50 * SECOND_US
        assert ring.networks[1].receive_packet(0, packet)
        assert not ring.networks[1].receive_packet(0, packets[max(index - 4, 0)])


def test_a_packet_goes_around_two_silent_satellites(world):
    ring = Ring(world)
    ring.networks[0].send(10, BODY)
    links, receivers = ring.deliver_packets(down=(4, 8))
    assert receivers == [10]
    assert links.count((2, 4)) == 2  # one retry


def test_a_packet_for_a_silent_satellite_is_dropped(world):
    ring = Ring(world)
    ring.networks[0].multicast((4, 6), BODY)
    links, receivers = ring.deliver_packets(down=(4,))
    assert receivers == [6]
    assert len(links) < 12


@pytest.mark.parametrize("kind", ["record", "control"])
@pytest.mark.parametrize(("sender", "neighbor"), [(0, 2), (2, 4)])
def test_packet_goes_around_a_link_that_is_slower_than_planned(world, kind, sender, neighbor):
    ring = Ring(world)
    ring.backlogs[sender][neighbor] = 1000 * SECOND_US
    ring.networks[0].send(10, BODY, kind)
    links, receivers = ring.deliver_packets()
    assert receivers == [10]
    assert all(neighbor not in link for link in links)


@pytest.mark.parametrize(
    ("kind", "until_us", "is_avoided"),
    [("record", 1, True), ("record", 0, False), ("control", 1, False)],
)
def test_bulk_avoids_a_satellite_that_was_announced_as_slow(world, kind, until_us, is_avoided):
    ring = Ring(world)
    ring.networks[0].slow_until_us[4] = until_us
    ring.networks[0].multicast([4, 10], BODY, kind)
    links, receivers = ring.deliver_packets()
    assert receivers == [4, 10]
    assert all(source != 4 for source, _ in links) == is_avoided


def test_a_resigned_aggregator_is_announced_as_slow(tmp_path):
    fault = {"kind": "link_outage", "targets": ["aggregator"], "rate_factor": 0.01}
    overrides = {"faults": [fault | {"at_s": 130, "duration_s": 600}]}
    trial = run_job(create_ring_scenario(tmp_path, crosslink_kbit_s=100, overrides=overrides), 800)
    assert trial.world.branch_counts["stalled_aggregator_resigns"]
    assert trial.world.branch_counts["slow_satellite_avoided"]


def test_a_packet_that_is_queued_for_a_slow_neighbor_is_copied_around_it(world):
    ring = Ring(world)
    ring.networks[0].send(10, BODY, "record")
    ((neighbor, packet, _),) = ring.contexts[0].take_effects().sends
    ring.backlogs[0][neighbor] = 1000 * SECOND_US
    ring.networks[0].handle_delayed(packet)
    links, receivers = ring.deliver_packets()
    assert receivers == [10]
    assert all(neighbor not in link for link in links)


def test_three_slow_queues_show_that_the_satellite_itself_is_slow(world):
    ring = Ring(world)
    for neighbor in (1, 2, 22):
        assert not ring.networks[0].are_all_links_slow()
        ring.backlogs[0][neighbor] = 1000 * SECOND_US
    assert ring.networks[0].are_all_links_slow()


def test_a_packet_at_the_wrong_satellite_violates_an_invariant(world):
    ring = Ring(world)
    ring.networks[0].send(2, BODY)
    ((_, packet, _),) = ring.contexts[0].take_effects().sends
    with pytest.raises(InvariantError, match="another satellite"):
        ring.networks[1].receive_packet(0, packet)


def test_duplicates_on_long_routes_at_most_double_the_traffic_of_a_job(tmp_path):
    overrides = {"links.duplicate_fraction": 0.5, "links.loss_fraction": 0.02}
    scenario = create_ring_scenario(tmp_path, satellite_count=48, overrides=overrides)
    trial = run_job(scenario, 500, profile="long_routes")  # it compares with no duplicates
    assert trial.world.branch_counts["duplicate_packet_dropped"] > 100


def test_only_an_immediate_reply_takes_the_detour_of_its_request(world):
    ring = Ring(world)
    ring.backlogs[0][2] = 1000 * SECOND_US
    ring.networks[0].send(4, BODY, "record")
    ring.deliver_packets()
    for is_avoided in (True, False):
        ring.networks[4].send(0, BODY)
        links, receivers = ring.deliver_packets()
        assert receivers == [0]
        assert all(2 not in link for link in links) == is_avoided
        ring.contexts[4].now_us += SECOND_US


def test_satellites_are_ordered_by_hop_count_on_links_without_a_delay(world):
    nearest = Network(create_context(world, 10)).list_by_distance(preferred=[0, 12])
    assert nearest[:8] == [12, 8, 9, 11, 6, 7, 13, 14]

"""Routes against a brute-force search."""

import random

import pytest

from orbitsplit.contacts import adjacency, array_search
from orbitsplit.contacts.blocks import BLOCK_US
from orbitsplit.contacts.routing import Router
from orbitsplit.units import SECOND_US, compute_transmission_us, round_up


def compute_arrival(contact, ready_us, byte_count, slot_us, contacts_by_start):
    """The message continues in the link's row that starts at the end of `contact`, if any."""
    sender, receiver, start_us, end_us, kbit_s, delay_us = contact
    departure_us = max(ready_us, start_us)
    sent_us = departure_us + compute_transmission_us(byte_count, kbit_s)
    if departure_us >= end_us:
        return None
    if sent_us <= end_us:
        return round_up(sent_us + delay_us, slot_us)
    adjacent = contacts_by_start.get((sender, receiver, end_us))
    byte_count -= (end_us - departure_us) * kbit_s / 8000
    return adjacent and compute_arrival(adjacent, end_us, byte_count, slot_us, contacts_by_start)


def search_exhaustively(contacts, slot_us, source, time_us, byte_count, busy, avoided, horizon_us):
    """Relax every contact until no arrival improves."""
    arrivals_us, has_changed = {source: time_us}, True
    contacts_by_start = {contact[:3]: contact for contact in contacts}
    while has_changed:
        has_changed = False
        for contact in contacts:
            sender, receiver, start_us = contact[:3]
            if sender not in arrivals_us or start_us > time_us + horizon_us:
                continue
            if sender in avoided and sender != source:
                continue
            ready_us = max(arrivals_us[sender], busy.get(receiver, 0) if sender == source else 0)
            arrival_us = compute_arrival(contact, ready_us, byte_count, slot_us, contacts_by_start)
            if arrival_us is not None and arrival_us < arrivals_us.get(receiver, 2**62):
                arrivals_us[receiver], has_changed = arrival_us, True
    return arrivals_us


def generate_contacts(generator, satellite_count, duration_s):
    contacts = []
    for sender in range(satellite_count):
        for receiver in generator.sample(range(satellite_count), 4):
            time_us = generator.randrange(-200, 200) * SECOND_US
            while receiver != sender and time_us < duration_s * SECOND_US:
                end_us = time_us + generator.choice([1, 7, 15, 90, 600]) * SECOND_US
                rate, delay_us = (
                    generator.choice([8, 100, 5000]),
                    generator.choice([0, 10, 700_000]),
                )
                if end_us > 0:
                    contacts.append((sender, receiver, max(0, time_us), end_us, rate, delay_us))
                time_us = end_us + generator.choice([0, 250_001, 30 * SECOND_US, 400 * SECOND_US])
    return contacts


@pytest.mark.parametrize("slot_us", [1, 500_000, 700_000])
@pytest.mark.parametrize("seed", range(4))
def test_routes_arrive_when_a_brute_force_search_says(build_crosslink_plan, seed, slot_us):
    generator = random.Random(seed)
    contacts = generate_contacts(generator, 10, 5000)
    plan = build_crosslink_plan(contacts, 10)
    router, time_us, waiting_count = Router(plan, slot_us), 2000 * SECOND_US, 0
    for _ in range(80):
        time_us += generator.choice([1, 499_999, 15 * SECOND_US, 140 * SECOND_US, -40 * SECOND_US])
        source, byte_count = generator.randrange(10), generator.choice([0, 200, 20_000, 900_000])
        busy = {n: time_us + generator.randrange(10**8) for n in generator.sample(range(10), 3)}
        avoided = generator.sample(range(10), generator.randrange(3))
        query = (time_us, byte_count, busy, avoided, generator.choice([20 * SECOND_US, BLOCK_US]))
        destinations = generator.sample(range(10), generator.choice([1, 3, 10]))
        routes = router.find_routes(source, destinations, *query)
        expected = search_exhaustively(contacts, slot_us, source, *query)
        assert {n: route.arrival_us for n, route in routes.items()} == {
            n: expected[n] for n in destinations if n in expected
        }
        assert routes == Router(plan, slot_us).find_routes(source, destinations, *query)
        for destination, route in routes.items():
            path = (source, *route.hops)
            assert path[-1] == destination
            pairs = set(zip(path, route.hops, strict=False))
            on_path = [contact for contact in contacts if contact[:2] in pairs]
            replayed = search_exhaustively(on_path, slot_us, source, *query)
            assert replayed[destination] == route.arrival_us
            for index, node in enumerate(route.hops):
                assert node not in routes or routes[node].hops == route.hops[: index + 1]
            waiting_count += route.departure_us > time_us
    assert waiting_count > 10


@pytest.mark.parametrize("seed", range(4))
def test_regular_satellites_give_the_routes_of_single_links(build_crosslink_plan, seed):
    """One slow link between two further satellites makes the plan's hops differ in length."""
    generator = random.Random(seed)
    contacts = [(*contact[:4], 5000, 10) for contact in generate_contacts(generator, 40, 1000)]
    contacts = [contact for contact in contacts if contact[3] - contact[2] > 10 * SECOND_US]
    uniform, mixed = (
        Router(build_crosslink_plan([*contacts, (40, 41, 0, BLOCK_US, rate, 10)], 42), 500_000)
        for rate in (5000, 0.001)
    )
    for time_us in range(0, 900 * SECOND_US, 3_700_000):
        source, byte_count = generator.randrange(40), generator.choice([200, 400_000])
        busy = {n: time_us + generator.randrange(2 * SECOND_US) for n in range(0, 40, 2)}
        query = (time_us, byte_count, busy, generator.sample(range(40), 2))
        expected = mixed.find_routes(source, range(40), *query)
        for destination in generator.sample(range(40), 40):  # These continue one search.
            route = uniform.find_routes(source, [destination], *query).get(destination)
            assert route == expected.get(destination)


def test_a_large_block_has_longer_windows_and_the_same_routes(build_world, monkeypatch):
    fine = build_world()[2]
    fine.prepare_until(2 * BLOCK_US)
    monkeypatch.setattr(adjacency, "MAX_SMALL_ENTRY_COUNT", 1)
    monkeypatch.setattr(adjacency, "MAX_ENTRIES_PER_LINK", 3)
    coarse = build_world()[2]
    block = coarse.blocks.get_block(0)
    assert block.adjacency.window_us > 4 * fine.blocks.get_block(0).adjacency.window_us
    assert len(block.adjacency.receivers) < 4 * len(block.crosslinks)
    for index, time_us in enumerate(range(0, 2 * BLOCK_US, 97 * SECOND_US)):
        query = (index % 30, range(30), time_us, 200_000)
        assert Router(coarse, 500_000).find_routes(*query) == Router(fine, 500_000).find_routes(
            *query
        )


def test_routes_over_orbits_match_a_brute_force_search_across_a_block_edge(build_world):
    plan = build_world()[2]
    batches = plan.iterate_contacts(3 * BLOCK_US)
    contacts = [row for rows in batches for row in rows.tolist() if max(row[:2]) < 30]
    router = Router(plan, 500_000)
    for index, time_us in enumerate(range(BLOCK_US - 10 * SECOND_US, BLOCK_US + SECOND_US, 10**6)):
        query = (time_us, 3_000_000, {}, (), BLOCK_US)
        routes = router.find_routes(index, range(30), *query)
        expected = search_exhaustively(contacts, 500_000, index, *query)
        assert len(expected) == 30
        assert {n: route.arrival_us for n, route in routes.items()} == expected


@pytest.mark.parametrize("slot_us", [1, 500_000])
@pytest.mark.parametrize("ends_s", [(10, 50, 50), (50, 20, 50), (50, 50, 30)])
def test_valid_until_is_the_latest_start_that_works(build_crosslink_plan, slot_us, ends_s):
    contacts = [(n, n + 1, 0, end_s * SECOND_US, 8, 1234) for n, end_s in enumerate(ends_s)]
    router = Router(build_crosslink_plan(contacts, 4), slot_us)
    latest_us = router.find_routes(0, [3], 77, 1100)[3].valid_until_us
    assert router.find_routes(0, [3], latest_us, 1100)[3].hops == (1, 2, 3)
    assert router.find_routes(0, [3], latest_us + 1, 1100) == {}


def test_route_that_waits_is_valid_only_now(build_crosslink_plan):
    contacts = [(0, 1, 0, 9 * SECOND_US, 8, 0), (1, 2, 40 * SECOND_US, 90 * SECOND_US, 8, 0)]
    route = Router(build_crosslink_plan(contacts, 3), 500_000).find_routes(0, [2], 5, 1000)[2]
    assert (route.departure_us, route.arrival_us, route.valid_until_us) == (5, 41 * SECOND_US, 5)


@pytest.mark.parametrize("slot_us", [20_000, 500_000])
@pytest.mark.parametrize("seed", range(4))
def test_array_search_gives_the_routes_of_sets(build_crosslink_plan, monkeypatch, seed, slot_us):
    generator = random.Random(seed)
    contacts = [
        (sender, receiver, start_us, end_us, 5000 if start_us < BLOCK_US else 900, 10)
        for sender, receiver, start_us, end_us, *_ in generate_contacts(generator, 40, 4000)
    ]
    plan, array_count = build_crosslink_plan(contacts, 40), 0
    sets, arrays, time_us = Router(plan, slot_us), Router(plan, slot_us), 3000 * SECOND_US
    for _ in range(150):
        time_us += generator.choice([1, 500_000, 2 * SECOND_US, 20 * SECOND_US, -3 * SECOND_US])
        time_us = round_up(time_us, generator.choice([1, slot_us]))
        busy = {n: time_us + generator.randrange(2 * SECOND_US) for n in range(0, 40, 2)}
        query = (
            generator.randrange(40),
            generator.sample(range(40), generator.choice([1, 3, 40])),
            time_us,
            generator.choice([0, 200, 400_000]),
            generator.choice([{}, busy]),
            generator.sample(range(40), generator.randrange(3)),
            generator.choice([0, 20 * SECOND_US, BLOCK_US]),
            [contact[:2] for contact in generator.sample(contacts, generator.choice([0, 9]))],
        )
        expected = sets.find_routes(*query)
        with monkeypatch.context() as patch:
            patch.setattr(array_search, "MIN_ROUTER_COUNT", 0)
            assert arrays.find_routes(*query) == expected
        array_count += isinstance(arrays._search, array_search.ArraySearch)
        routes = sets.find_routes(*query[:4])
        arrivals_us = {node: route.arrival_us for node, route in routes.items()}
        assert Router(plan, slot_us).find_arrivals_us(*query[:4]) == arrivals_us
    assert array_count > 100

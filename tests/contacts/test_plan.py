"""The plan against a one-second sampling of the geometry, and its queries, cache and failures."""

import numpy as np
import pytest

from orbitsplit.contacts.blocks import BLOCK_US, RETAINED_BLOCK_COUNT
from orbitsplit.contacts.plan import RISE_SEARCH_US, Contact
from orbitsplit.contacts.sources import OrbitSource
from orbitsplit.errors import InputError
from orbitsplit.fleet.geodesy import compute_position_km, compute_zenith
from orbitsplit.orbits.constellation import build_orbits
from orbitsplit.units import SECOND_US

DURATION_S = 8000
TIMES_S = np.arange(DURATION_S + 1500.0)


def list_contacts(plan, until_s=DURATION_S, real=False):
    batches = plan.iterate_contacts(until_s * SECOND_US, real=real)
    return [Contact(*row) for rows in batches for row in sorted(rows.tolist())]


def list_runs(is_visible):
    """Return the first and last second of each run."""
    edges = np.flatnonzero(np.diff(is_visible, prepend=False, append=False))
    return list(zip(edges[::2].tolist(), (edges[1::2] - 1).tolist(), strict=True))


def assert_same_intervals(contacts, expected_by_pair, min_duration_s):
    """Compare to one second, ignoring intervals within one second of the minimum duration."""
    actual_by_pair = {pair: [] for pair in expected_by_pair}
    for contact in contacts:
        interval = (contact.start_us // SECOND_US, contact.end_us // SECOND_US)
        actual_by_pair[contact.source, contact.destination].append(interval)
    matched_count = 0
    for pair, expected in expected_by_pair.items():
        for left, right in ((expected, actual_by_pair[pair]), (actual_by_pair[pair], expected)):
            for start_s, end_s in left:
                if start_s < DURATION_S - 1 and end_s - start_s > min_duration_s + 2:
                    assert any(
                        abs(start_s - a) <= 1
                        and abs(min(end_s, DURATION_S) - min(b, DURATION_S)) <= 1
                        for a, b in right
                    ), (pair, start_s, end_s, right)
                    matched_count += 1
    assert matched_count > 50


@pytest.mark.parametrize(
    "overrides",
    [
        {},
        {"constellation.min_pass_s": 0, "constellation.min_elevation_deg": 0},
        {"constellation.kind": "walker_star", "constellation.altitude_km": 1400},
        {"fleet.regions": [{"motion": "balloon", "drift_speed_m_s": 80, "altitude_m": 20000}]},
        {"fleet.regions": [{"motion": "drone", "flight_s": 200, "landed_s": 60}]}
        | {"constellation.min_pass_s": 60},
    ],
    ids=["default", "short_passes", "star", "balloons", "drones"],
)
def test_passes_match_a_one_second_sampling(build_world, overrides):
    scenario, relays, plan = build_world(overrides)
    settings, motion = scenario.constellation, relays.motion
    satellite_km = build_orbits(settings).compute_positions_km(TIMES_S)
    latitude_deg, longitude_deg, altitude_m = motion.compute_coordinates(TIMES_S)
    zenith = compute_zenith(latitude_deg, longitude_deg)
    relay_km = compute_position_km(zenith, altitude_m)
    uplinks = [contact for contact in list_contacts(plan) if contact.source >= 30]
    expected = {}
    for relay in range(relays.count):
        offset_km = satellite_km - relay_km[:, relay, None]
        distance_km = np.linalg.norm(offset_km, axis=0)
        sine = (offset_km * zenith[:, relay, None]).sum(axis=0) / distance_km
        cycle_s = (TIMES_S - motion.takeoff_s[relay]) % (motion.flight_s + motion.landed_s)[relay]
        is_visible = np.degrees(np.arcsin(sine)) >= settings.min_elevation_deg
        is_visible &= cycle_s <= motion.flight_s[relay]
        for satellite in range(30):
            expected[30 + relay, satellite] = list_runs(is_visible[satellite])
        for contact in uplinks:
            if contact.source == 30 + relay:
                seconds = slice(contact.start_us // SECOND_US, contact.end_us // SECOND_US + 1)
                light_us = distance_km[contact.destination, seconds].max() / 0.299792458
                assert contact.delay_us >= light_us - 1
    assert_same_intervals(uplinks, expected, max(settings.min_pass_s, 4))
    assert min(c.end_us - c.start_us for c in uplinks) >= settings.min_pass_s * SECOND_US


@pytest.mark.parametrize("range_km", [4500, 9000])
def test_crosslinks_match_a_one_second_sampling(build_world, range_km):
    scenario, _, plan = build_world({"links.crosslink_range_km": range_km})
    position_km = build_orbits(scenario.constellation).compute_positions_km(TIMES_S)
    expected = {}
    for first in range(30):
        for second in range(first + 1, 30):
            origin, segment = position_km[:, first], position_km[:, second] - position_km[:, first]
            length_km = np.linalg.norm(segment, axis=0)
            fraction = (-(origin * segment).sum(axis=0) / length_km**2).clip(0, 1)
            lowest_km = np.linalg.norm(origin + fraction * segment, axis=0) - 6378.137
            runs = list_runs((length_km <= range_km) & (lowest_km >= 80))
            expected[first, second] = expected[second, first] = runs
    crosslinks = [c for c in list_contacts(plan) if max(c.source, c.destination) < 30]
    assert_same_intervals(crosslinks, expected, 32)


def test_contacts_follow_a_trajectory(build_world, tmp_path):
    path = tmp_path / "trajectory.csv"
    rows = "0,0,47,11\n4000,0,47,11\n7000,0,89,11\n7001,0,89,11\n"
    path.write_text(f"time_s,relay,latitude_deg,longitude_deg\n{rows}")
    plan = build_world({"fleet.trajectory_path": str(path)})[2]
    contacts = list_contacts(plan, 40_000)
    assert max(c.start_us for c in contacts if c.source == 30) < 7000 * SECOND_US
    assert max(c.start_us for c in contacts if c.source == 31) > 30_000 * SECOND_US


def test_queries_agree_with_the_list_of_contacts(build_world):
    _, relays, plan = build_world()
    contacts = list_contacts(plan, 20_000)
    edges_us = [t + d for c in contacts[:400:10] for t in (c.start_us, c.end_us) for d in (0, 1)]
    for time_us in [*edges_us, BLOCK_US - 1, BLOCK_US, 2 * BLOCK_US]:
        open_contacts = [c for c in contacts if c.start_us <= time_us < c.end_us]
        by_pair = {(c.source, c.destination): c for c in open_contacts}
        for source in range(37):
            peers = sorted(peer for node, peer in by_pair if node == source)
            assert [n for n in range(37) if plan.get_contact(source, n, time_us)] == peers
            if source < 30:
                assert plan.list_neighbors(source, time_us) == [n for n in peers if n < 30]
                continue
            relay = source - 30
            assert plan.list_relay_contacts(relay, time_us) == [by_pair[source, n] for n in peers]
            for peer in peers:
                assert by_pair[source, peer].kbit_s == relays.uplink_kbit_s[relay]
                assert by_pair[peer, source].kbit_s == relays.downlink_kbit_s[relay]
            rises_us = [c.start_us for c in contacts if c.source == source and c.start_us > time_us]
            retry_us = ((time_us + RISE_SEARCH_US) // BLOCK_US + 1) * BLOCK_US
            assert plan.find_next_rise_us(relay, time_us) == min([*rises_us, retry_us])


def test_region_pass_is_the_union_of_its_contacts(build_world):
    _, relays, plan = build_world()
    unions = []
    for contact in sorted(list_contacts(plan, 30_000), key=lambda c: c.start_us):
        if contact.source < 30:
            continue
        key = (contact.destination, relays.region_index[contact.source - 30])
        union = next((u for u in unions if u[0] == key and u[2] > contact.start_us), None)
        if union is None:
            unions.append([key, contact.start_us, contact.end_us, {contact.source}])
        else:
            union[2:] = max(union[2], contact.end_us), union[3] | {contact.source}
    start_us, end_us = 2000 * SECOND_US, 25_000 * SECOND_US
    expected = [(*k, a, b, len(r)) for k, a, b, r in unions if a < end_us and b > start_us]
    actual = [
        (p.satellite, p.region, p.start_us, p.end_us, p.relay_count)
        for p in plan.list_region_passes(start_us, end_us)
    ]
    assert len(actual) > 20
    assert sorted(actual) == sorted(expected)


def test_cache_changes_no_result(build_world, tmp_path, monkeypatch):
    expected = list_contacts(build_world()[2])
    assert list_contacts(build_world({}, tmp_path)[2]) == expected
    assert list_contacts(build_world({"seed": 2}, tmp_path)[2]) != expected
    for index, path in enumerate(sorted(tmp_path.glob("*/*.bin"))):
        path.write_bytes(path.read_bytes()[: index * 300])
    assert list_contacts(build_world({}, tmp_path)[2]) == expected
    (tmp_path / "file").touch()
    assert list_contacts(build_world({}, tmp_path / "file")[2]) == expected
    build_world({}, tmp_path)[2].prepare_until(10 * BLOCK_US)
    monkeypatch.delattr(OrbitSource, "compute_contacts")
    assert list_contacts(build_world({}, tmp_path)[2], 36_000)[:50] == expected[:50]


def test_memory_holds_a_bounded_number_of_blocks(build_world):
    plan = build_world()[2]
    for hour in range(20):
        plan.list_neighbors(0, hour * BLOCK_US)
    assert len(plan.blocks._blocks) == RETAINED_BLOCK_COUNT


@pytest.mark.parametrize("setting", ["contact_failure_fraction", "contact_early_end_fraction"])
def test_real_contacts_follow_each_hours_own_draw(build_world, setting):
    plan = build_world({f"links.{setting}": 0.3})[2]
    planned, real = list_contacts(plan), list_contacts(plan, real=True)
    for time_us in (BLOCK_US - 1, BLOCK_US, 2 * BLOCK_US + 1, 2 * BLOCK_US + 700 * SECOND_US):
        rows = [plan.get_contact(row.source, row.destination, time_us) for row in planned]
        expected = {
            (row.source, row.destination)
            for row in rows
            if row and time_us < plan.get_real_end_us(row)
        }
        open_rows = [row for row in real if row.start_us <= time_us < row.end_us]
        assert sorted((row.source, row.destination) for row in open_rows) == sorted(expected)
    assert any(row.start_us < BLOCK_US < row.end_us for row in real)


def test_contact_failures_are_symmetric_and_seeded(build_world):
    overrides = {"links.contact_failure_fraction": 0.2, "links.contact_early_end_fraction": 0.5}
    plan, other_plan = (build_world(overrides | {"world_seed": 1, "seed": s})[2] for s in (1, 2))
    uplinks = [c for c in list_contacts(plan, 100_000) if c.source >= 30]
    ends_us = [plan.get_real_end_us(contact) for contact in uplinks]
    downlinks = [plan.get_contact(c.destination, c.source, c.start_us) for c in uplinks]
    assert [plan.get_real_end_us(contact) for contact in downlinks] == ends_us
    assert [other_plan.get_real_end_us(contact) for contact in uplinks] != ends_us
    outcomes = list(zip(uplinks, ends_us, strict=True))
    assert np.mean([end == c.start_us for c, end in outcomes]) == pytest.approx(0.2, abs=0.05)
    assert np.mean([end == c.end_us for c, end in outcomes]) == pytest.approx(0.4, abs=0.05)
    real = list_contacts(plan, 100_000, real=True)
    assert {(c.source, c.start_us, c.end_us) for c in real if c.source >= 30} == {
        (c.source, c.start_us, end) for c, end in outcomes if end > c.start_us
    }


@pytest.mark.parametrize("inclination_deg", [53, 0])
def test_always_connected_relays_have_a_gateway_at_all_times(build_world, inclination_deg):
    overrides = {"constellation.inclination_deg": inclination_deg}
    _, relays, plan = build_world(overrides | {"links.always_connected": True})
    for time_us in range(0, 3 * BLOCK_US, 20 * SECOND_US):
        assert {p.region for p in plan.list_region_passes(time_us, time_us + 1)} == {0, 1}
        for relay in range(relays.count):
            uplinks = plan.list_relay_contacts(relay, time_us)
            assert {contact.kbit_s for contact in uplinks} == {relays.uplink_kbit_s[relay]}
            assert plan.get_contact(uplinks[0].destination, 30 + relay, time_us) is not None
    if inclination_deg == 53:
        assert plan.pass_window_us == build_world()[2].pass_window_us


def test_geostationary_contacts_never_close(build_world):
    overrides = {"constellation.altitude_km": 35786, "constellation.inclination_deg": 0}
    plan = build_world(overrides | {"constellation.plane_count": 1})[2]
    for time_us in range(0, 12 * BLOCK_US, BLOCK_US // 3):
        assert plan.get_contact(30, 0, time_us).end_us > time_us + BLOCK_US
    assert (
        len([c for c in list_contacts(plan, 40_000) if (c.source, c.destination) == (30, 0)]) == 1
    )


def test_fleet_that_never_sees_a_satellite_is_refused(build_world):
    with pytest.raises(InputError, match=r"no relay ever sees a satellite.*inclination_deg = 53"):
        build_world({"fleet.regions": [{"latitude_deg": 88}]})


def test_components_and_diameter(build_world, build_crosslink_plan):
    links = [(0, 1), (1, 2), (2, 3), (5, 4)]
    contacts = [(*pair, 0, 10, 1, 0) for link in links for pair in (link, link[::-1])]
    plan = build_crosslink_plan(contacts, 7)
    assert plan.find_components(9) == [[0, 1, 2, 3], [4, 5], [6]]
    assert plan.find_components(10) == [[satellite] for satellite in range(7)]
    assert plan.hop_diameter == 3
    assert build_world({"links.crosslink_range_km": 1})[2].hop_diameter == 0


def test_default_constellation_has_passes_of_4_to_9_minutes(build_world):
    plan = build_world({"constellation.satellite_count": 80, "constellation.plane_count": 8})[2]
    durations_us = [c.end_us - c.start_us for c in list_contacts(plan, 40_000) if c.source >= 80]
    assert 240 * SECOND_US <= min(durations_us) < max(durations_us) <= 530 * SECOND_US
    assert plan.pass_window_us == pytest.approx(np.median(durations_us), rel=0.05)


@pytest.mark.parametrize("is_always_connected", [False, True])
def test_ground_contacts_without_a_cache_compute_no_crosslinks(
    build_world, tmp_path, monkeypatch, is_always_connected
):
    overrides = {"links.always_connected": is_always_connected}
    range_us = (BLOCK_US // 2, (RETAINED_BLOCK_COUNT + 9) * BLOCK_US + 1)
    expected = build_world(overrides, tmp_path)[2].list_ground_contacts(*range_us).tolist()
    plan = build_world(overrides)[2]
    monkeypatch.delattr("orbitsplit.contacts.sources.find_crosslinks")
    assert len(expected) > 100
    assert plan.list_ground_contacts(*range_us).tolist() == expected
    last_block_contacts = [row for row in expected if row[3] > range_us[1] - 1]
    assert len(plan.list_ground_contacts(range_us[1] - 1, range_us[1])) == len(last_block_contacts)


@pytest.mark.parametrize("link_count", [1, 20, 40, 200])
def test_components_match_the_transitive_closure(build_crosslink_plan, link_count):
    satellite_count = 50
    generator = np.random.default_rng(link_count)
    pairs = {tuple(generator.permutation(satellite_count)[:2].tolist()) for _ in range(link_count)}
    plan = build_crosslink_plan([(*pair, 0, 10, 1.0, 0) for pair in pairs], satellite_count)
    is_adjacent = np.eye(satellite_count, dtype=bool)
    for source, destination in pairs:
        is_adjacent[source, destination] = is_adjacent[destination, source] = True
    closure = np.linalg.matrix_power(is_adjacent, satellite_count)
    components = {tuple(np.flatnonzero(row).tolist()) for row in closure}
    expected = sorted(map(list, components), key=lambda members: (-len(members), members))
    assert plan.find_components(0) == expected


def test_cache_holds_only_the_first_and_the_current_blocks(build_world, tmp_path):
    plan = build_world({}, tmp_path)[2]
    for hour in (*range(15), *range(100, 110)):  # A resumed job skips the hours between.
        plan.prepare_until((hour + 1) * BLOCK_US, hour * BLOCK_US)
    indices = sorted(int(path.stem) for path in tmp_path.glob("*/*.bin"))
    assert indices == [*range(8), *range(106, 111)]


def test_contacts_of_one_relay_are_found_without_reading_the_others(
    build_world, tmp_path, monkeypatch
):
    plan, range_us = build_world({}, tmp_path)[2], (BLOCK_US // 2, 3 * BLOCK_US)
    rows = plan.list_ground_contacts(*range_us).tolist()
    monkeypatch.delattr("orbitsplit.contacts.blocks.select_ground_contacts")
    for node in (plan.node_table.relays[0], plan.node_table.relays[-1]):
        expected = [row for row in rows if node in row[:2]]
        assert expected and plan.list_ground_contacts(*range_us, [node]).tolist() == expected

"""The stations' contacts, from orbits and from plan files, and the carriers' routes over them."""

import heapq
from pathlib import Path

import numpy as np
import pytest

from orbitsplit import InputError, load_scenario
from orbitsplit.contacts import carrier_routes
from orbitsplit.contacts.blocks import BLOCK_US
from orbitsplit.contacts.carrier_routes import CarrierRoutes
from orbitsplit.contacts.onboard import resolve_relay_site
from orbitsplit.contacts.plan import build_contact_plan
from orbitsplit.contacts.rows import concatenate_contacts
from orbitsplit.fleet.relays import build_relays
from orbitsplit.units import NEVER_US, SECOND_US

SCENARIO_PATH = Path(__file__).parents[1] / "scenarios" / "ground.toml"
STEP_US, HOP_US = 10 * SECOND_US, SECOND_US
STATION = {"name": "a", "latitude_deg": 40, "longitude_deg": 10}


def build_plan(settings=(), path=SCENARIO_PATH, cache_directory=None):
    scenario = load_scenario(path, settings)
    return build_contact_plan(scenario, build_relays(scenario), cache_directory)


def list_contacts(plan, end_us):
    return sorted(concatenate_contacts(list(plan.iterate_contacts(end_us))).tolist())


def list_station_passes(plan, end_us):
    table = plan.node_table
    rows = list_contacts(plan, end_us)
    return [row for row in rows if table.is_satellite(row[0]) and table.is_station(row[1])]


def count_concurrent(passes):
    return max(sum(other[2] <= row[2] < other[3] for other in passes) for row in passes)


@pytest.mark.parametrize("antenna_count", [1, 2])
def test_antennas_serve_whole_passes_in_order_of_start(antenna_count):
    end_us = 14 * BLOCK_US  # across two periods of the allocation
    visible = list_station_passes(build_plan({"ground.stations": [STATION]}), end_us)
    limited = build_plan({"ground.stations": [STATION | {"antenna_count": antenna_count}]})
    expected = []
    for row in sorted(visible, key=lambda row: (row[2], row[0])):
        if sum(other[3] > row[2] for other in expected) < antenna_count:
            expected.append(row)
    assert list_station_passes(limited, end_us) == sorted(expected)
    assert count_concurrent(visible) > count_concurrent(expected) == antenna_count


def test_block_does_not_depend_on_the_earlier_queries():
    first, second = build_plan(), build_plan()
    first.prepare_until(13 * BLOCK_US)
    assert np.array_equal(second.blocks.get_block(13).contacts, first.blocks.get_block(13).contacts)


def test_permanently_visible_satellite_keeps_its_antenna():
    settings = {
        "constellation.altitude_km": 35786,
        "constellation.inclination_deg": 0,
        "constellation.satellite_count": 5,
        "constellation.plane_count": 1,
        "ground.stations": [{"name": "a", "longitude_deg": 36, "antenna_count": 1}],
    }
    ((_, _, start_us, end_us, *_),) = list_station_passes(build_plan(settings), 20 * BLOCK_US)
    assert start_us == 0
    assert end_us > 20 * BLOCK_US


def test_intra_plane_links_form_rings():
    plan = build_plan({"links.crosslink_topology": "intra_plane"})
    pairs = {row[:2] for row in list_contacts(plan, 0) if max(row[:2]) < 40}
    assert pairs == {
        (node, node // 8 * 8 + (node + step) % 8) for node in range(40) for step in (1, 7)
    }


@pytest.mark.parametrize("format_name", ["csv", "ion", "hdtn"])
def test_exported_plan_gives_the_same_stations(tmp_path, format_name):
    plan, path = build_plan(), tmp_path / "plan.txt"
    plan.export_contacts(path, format_name, BLOCK_US)
    settings = {"constellation.kind": "contact_plan", "constellation.format": format_name}
    imported = build_plan(settings | {"constellation.path": str(path)})
    assert repr(imported.node_table) == repr(plan.node_table)
    actual, expected = (list_station_passes(item, BLOCK_US) for item in (imported, plan))
    assert [row[:5] for row in actual] == [row[:5] for row in expected] != []
    assert imported.get_contact(*plan.node_table.servers[:2], 10 * BLOCK_US).kbit_s == 100_000


def import_plan(tmp_path, exported, settings, format_name="ion", path=SCENARIO_PATH):
    exported.export_contacts(tmp_path / "plan.txt", format_name, 4 * BLOCK_US)
    plan_settings = {"kind": "contact_plan", "format": format_name, "path": tmp_path / "plan.txt"}
    return build_plan(settings | {"constellation": plan_settings}, path)


def list_uplinks(plan):
    table, rows = plan.node_table, list_contacts(plan, 3 * BLOCK_US)
    return [(table.format_name(row[0]), *row[1:3]) for row in rows if table.is_relay(row[0])]


@pytest.mark.parametrize("format_name", ["ion", "hdtn"])
@pytest.mark.parametrize("sites", [("satellite", "ground"), ("ground", "satellite")])
def test_exported_plan_keeps_its_relays_with_another_aggregator(tmp_path, format_name, sites):
    regions = [{"name": "a", "latitude_deg": 40, "relay_count": 7, "radius_km": 500}]
    before, after = ({"round.aggregator_site": site, "fleet.regions": regions} for site in sites)
    exported = build_plan(before)
    assert list_uplinks(import_plan(tmp_path, exported, after, format_name)) == list_uplinks(
        exported
    )


def test_job_of_format_5_keeps_its_numbering(tmp_path):
    settings = {"fleet.regions": [{"name": "a", "latitude_deg": 40, "relay_count": 7}]}
    exported = build_plan(settings | {"round.aggregator_site": "satellite"})
    imported = import_plan(tmp_path, exported, settings | {"runtime.reader_format": 5})
    assert {row[0] for row in list_uplinks(imported)} == {"relay-0", "relay-1"}


def test_plan_that_was_exported_without_the_stations_is_refused(tmp_path):
    settings = {"round.aggregator_site": "satellite"}
    exported = build_plan(settings | {"ground.stations": []})
    with pytest.raises(InputError, match="may have fewer stations than"):
        import_plan(tmp_path, exported, settings | {"ground.stations": [STATION]})


def test_onboard_plan_lists_only_its_stations(tmp_path):
    settings = write_numbered_plan(tmp_path, {"fleet.relay_site": "satellite"})
    del settings["constellation.relay_nodes"], settings["fleet.regions"]
    scenario = resolve_relay_site(load_scenario(None, settings | {"ground.station_nodes": [20]}))
    plan = build_contact_plan(scenario, build_relays(scenario), None)
    assert (plan.node_table.satellite_count, plan.node_table.relay_count) == (4, 4)
    assert [row[0] for row in list_station_passes(plan, BLOCK_US)] == [0, 1]


def write_numbered_plan(tmp_path, settings):
    rows = [(7, 20, 0, 100), (8, 20, 50, 200), (8, 20, 200, 300), (7, 30, 0, 400), (8, 31, 0, 400)]
    path = tmp_path / "plan.txt"
    path.write_text(
        "".join(f"a contact +{c} +{d} {a} {b} 1000\n" for a, b, c, d in rows)
        + "a contact +0 +400 30 7 1000\n"
        + "".join(f"a range +0 +400 {a} {b} 0\n" for a in (7, 8) for b in (20, 30, 31))
    )
    return {
        "constellation.kind": "contact_plan",
        "constellation.format": "ion",
        "constellation.path": str(path),
        "constellation.relay_nodes": [30, 31],
        "fleet.regions": [{"name": "a", "relay_count": 2}],
        "round.aggregator_site": "ground",
    } | settings


@pytest.mark.parametrize(("antenna_count", "expected_count"), [(1, 1), (2, 2)])
def test_listed_station_of_a_plan_file_has_its_antennas(tmp_path, antenna_count, expected_count):
    stations = [{"name": "a", "antenna_count": antenna_count}]
    settings = write_numbered_plan(
        tmp_path, {"ground.station_nodes": [20], "ground.stations": stations}
    )
    plan = build_plan(settings, None)
    assert repr(plan.node_table).startswith("2 satellites, 1 stations, 5 servers, 2 relays")
    assert len(list_station_passes(plan, BLOCK_US)) == expected_count


@pytest.mark.parametrize(
    ("settings", "message"),
    [
        ({"ground.stations": [{"name": "a"}]}, "needs ground.station_nodes"),
        ({"ground.station_nodes": [21]}, "has 21, which has no contact"),
        ({"ground.station_nodes": [30]}, "both have 30"),
    ],
)
def test_invalid_station_nodes_name_the_cause(tmp_path, settings, message):
    with pytest.raises(InputError, match=message):
        build_plan(write_numbered_plan(tmp_path, settings), None)


def find_arrival_us(links, stations, source, time_us):
    """Dijkstra's algorithm, with each hop ending at a multiple of the step."""
    queue, settled = [(time_us, source)], set()
    while queue:
        time_us, node = heapq.heappop(queue)
        if node in stations:
            return time_us
        if node not in settled:
            settled.add(node)
            for _, receiver, start_us, end_us, _, delay_us in links.get(node, ()):
                departure_us = -(-max(time_us, start_us) // STEP_US) * STEP_US
                if departure_us + HOP_US + delay_us <= end_us:
                    heapq.heappush(queue, (departure_us + STEP_US, receiver))
    return NEVER_US


@pytest.mark.parametrize(
    "settings",
    [
        {},
        {"links.crosslink_topology": "intra_plane"},
        {"links.crosslink_topology": "range", "links.crosslink_range_km": 1500},
    ],
)
def test_tables_equal_a_search_from_each_satellite(settings, tmp_path):
    plan = build_plan(settings, cache_directory=tmp_path)
    table, end_us = plan.node_table, 30 * BLOCK_US
    routes = CarrierRoutes(plan, STEP_US, HOP_US, {"up": 0, "down": 0})
    forward, backward = {}, {}
    for row in list_contacts(plan, end_us):
        if max(row[:2]) < table.stations.stop:
            forward.setdefault(row[0], []).append(row)
            backward.setdefault(row[1], []).append((row[1], row[0], -row[3], -row[2], *row[4:]))
    for satellite in range(0, 40, 3):
        for time_us in range(0, 3 * BLOCK_US, 73 * STEP_US):
            arrival_us = find_arrival_us(forward, table.stations, satellite, time_us)
            assert routes.get_arrival_us(satellite, time_us) == arrival_us
            status_us = -find_arrival_us(backward, table.stations, satellite, -time_us)
            assert routes.get_status_us(satellite, time_us) == max(status_us, -1)
            remaining = routes.exclude_stations(tuple(table.stations[1:]))
            arrival_us = find_arrival_us(
                {
                    node: [row for row in rows if row[1] not in table.stations[1:]]
                    for node, rows in forward.items()
                },
                table.stations,
                satellite,
                time_us,
            )
            assert remaining.get_arrival_us(satellite, time_us) == arrival_us


def test_past_tables_leave_the_cache(tmp_path, monkeypatch):
    monkeypatch.setattr(carrier_routes, "PERMANENT_TABLE_COUNT", 1)
    plan = build_plan({}, cache_directory=tmp_path)
    routes = CarrierRoutes(plan, STEP_US, HOP_US, {"up": 0, "down": 0})
    for index in range(5):
        routes.prepare_until(index * routes.span_us, index * routes.span_us)
    indices = sorted({int(path.stem.split("-")[-1]) for path in tmp_path.glob("*/routes-*-up-*")})
    assert indices[:3] == [0, 3, 4]

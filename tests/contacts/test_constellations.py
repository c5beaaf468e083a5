"""Walker shells, and the limit on one satellite's crosslinks."""

import numpy as np
import pytest

from orbitsplit.contacts.blocks import BLOCK_US
from orbitsplit.contacts.plan import build_contact_plan
from orbitsplit.contacts.rows import concatenate_contacts, order_contacts, select_crosslinks
from orbitsplit.errors import InputError
from orbitsplit.fleet.relays import build_relays
from orbitsplit.orbits.constellation import build_orbits
from orbitsplit.scenario import load_scenario

SHELLS = [
    {"satellite_count": 60, "plane_count": 5, "altitude_km": 700},
    {"satellite_count": 48, "plane_count": 4, "inclination_deg": 88, "kind": "walker_star"}
    | {"phasing": 2, "first_node_longitude_deg": 33},
    {"satellite_count": 24, "plane_count": 2, "altitude_km": 1100, "inclination_deg": 70},
]
FIRST_SATELLITES = [0, 60, 108, 132]
UNTIL_US = 3 * BLOCK_US  # It spans three periods of the terminals' schedule.


def build_plan(overrides):
    scenario = load_scenario(None, {"fleet.regions": [{"relay_count": 2}]} | overrides)
    return build_contact_plan(scenario, build_relays(scenario))


def list_crosslinks(plan):
    rows = concatenate_contacts(list(plan.iterate_contacts(UNTIL_US)))
    rows = select_crosslinks(rows, plan.node_table)
    return rows[order_contacts(rows)]


def iterate_open_links(rows, step_s=20):
    """The times include every boundary of an epoch."""
    for time_us in range(0, UNTIL_US, step_s * 10**6):
        is_open = (rows["start_us"] <= time_us) & (time_us < rows["end_us"])
        yield set(rows[is_open][["source", "destination"]].tolist())


def count_max_links(rows):
    """Return the most simultaneous links of one satellite, at any microsecond."""
    sources, times_us = np.tile(rows["source"], 2), np.append(rows["start_us"], rows["end_us"])
    changes = np.repeat([1, -1], len(rows))
    return np.cumsum(changes[np.lexsort((changes, times_us, sources))]).max()


def select_shell(shell):
    return {f"constellation.{key}": value for key, value in shell.items()}


def test_shells_are_their_walker_constellations_in_order():
    times_s = np.array([0.0, 5000.0])
    overrides = {"seed": 2, "constellation.shells": SHELLS}
    orbits = build_orbits(load_scenario(None, overrides).get_constellation())
    parts = [
        build_orbits(load_scenario(None, {"seed": 2} | select_shell(shell)).get_constellation())
        for shell in SHELLS
    ]
    expected_km = np.concatenate([part.compute_positions_km(times_s) for part in parts], axis=1)
    assert (orbits.compute_positions_km(times_s) == expected_km).all()
    assert orbits.plane_index.tolist() == np.repeat(range(11), 12).tolist()


def test_each_shell_has_its_grid_and_one_further_crosslink():
    grid = {"links.crosslink_topology": "grid"}
    plan = build_plan(grid | {"constellation.shells": SHELLS})
    rows = list_crosslinks(plan)
    source_shells, destination_shells = (
        np.searchsorted(FIRST_SATELLITES, rows[name], "right") - 1
        for name in ("source", "destination")
    )
    for index, shell in enumerate(SHELLS):
        expected = list_crosslinks(build_plan(grid | select_shell(shell)))
        for name in ("source", "destination"):
            expected[name] += FIRST_SATELLITES[index]
        inner = rows[(source_shells == index) & (destination_shells == index)]
        assert inner.tolist() == expected.tolist()
    assert count_max_links(rows[source_shells != destination_shells]) == 1
    assert all(map(plan.is_connected, range(0, UNTIL_US, 60 * 10**6)))


@pytest.mark.parametrize("limit", [1, 3, 4])
def test_limited_crosslinks_are_in_range_and_within_the_limit(limit):
    overrides = {"constellation.shells": SHELLS}
    unlimited = list_crosslinks(build_plan(overrides))
    plan = build_plan(overrides | {"links.max_crosslink_count": limit})
    rows = list_crosslinks(plan)
    assert count_max_links(rows) == limit < count_max_links(unlimited)
    for links, visible in zip(*map(iterate_open_links, (rows, unlimited)), strict=True):
        assert links <= visible
        assert links == {(second, first) for first, second in links}
        assert len(links) > 0.7 * limit * FIRST_SATELLITES[-1]
    if limit == 4:
        assert all(map(plan.is_connected, range(0, UNTIL_US, 60 * 10**6)))
        assert not plan.node_table.has_carriers


def test_a_limit_that_no_satellite_reaches_changes_no_contact():
    overrides = {"constellation.shells": SHELLS}
    plans = [build_plan(overrides | limit) for limit in ({}, {"links.max_crosslink_count": 131})]
    assert list_crosslinks(plans[0]).tolist() == list_crosslinks(plans[1]).tolist()


def test_an_omm_file_gets_a_connected_plan_whose_blocks_are_independent(tmp_path):
    columns = (
        "OBJECT_NAME,EPOCH,MEAN_MOTION,ECCENTRICITY,INCLINATION,RA_OF_ASC_NODE,ARG_OF_PERICENTER,"
        "MEAN_ANOMALY,NORAD_CAT_ID,BSTAR"
    )
    lines = [
        f"S{index},2027-01-01T00:00:00,15.05,0.0001,{(53, 97.6)[index >= 400]},"
        f"{index // 20 * 101 % 360},0,{(index * 18 + index // 20) % 360},{index + 1},0"
        for index in range(500)
    ]
    (tmp_path / "orbits.csv").write_text("\n".join([columns, *lines]))
    overrides = {"constellation.kind": "tle", "constellation.path": str(tmp_path / "orbits.csv")}
    plan, other = (build_plan(overrides | {"links.max_crosslink_count": 4}) for _ in range(2))
    assert count_max_links(list_crosslinks(plan)) == 4
    assert all(map(plan.is_connected, range(0, UNTIL_US, 240 * 10**6)))
    plan.prepare_until(6 * BLOCK_US)
    assert other.blocks.get_contacts(6).tobytes() == plan.blocks.get_contacts(6).tobytes()


@pytest.mark.parametrize(
    ("overrides", "message"),
    [
        ({"constellation.shells": [{"satellite_count": 7, "plane_count": 2}]}, "does not divide"),
        ({"constellation.shells": [{"satellite_count": 4, "plane_count": 1}]}, "4 in total"),
        ({"constellation.shells": [{"satellite_count": 8000}] * 2}, "the limit is 10000"),
        ({"constellation.shells": SHELLS, "constellation.altitude_km": 900}, "has no effect"),
        ({"links.crosslink_topology": "grid", "links.max_crosslink_count": 3}, "has no effect"),
        ({"links.max_crosslink_count": 0}, "max_crosslink_count"),
        (
            {"constellation.shells": SHELLS}
            | {"faults": [{"kind": "crash", "targets": ["plane:11"], "at_s": 1}]},
            "planes are numbered 0 to 10",
        ),
    ],
)
def test_invalid_settings_are_refused(overrides, message):
    with pytest.raises(InputError, match=message):
        load_scenario(None, overrides)


def test_too_many_possible_pairs_are_refused():
    overrides = {"constellation.shells": [{"satellite_count": 10_000}]}
    with pytest.raises(InputError, match=r"A low links\.max_crosslink_count"):
        build_plan(overrides | {"links.max_crosslink_count": 500})

"""`fleet.relay_site = "satellite"`: relay N flies on satellite N, and has a permanent link to it."""

from pathlib import Path

import numpy as np

from orbitsplit.contacts.readers import read_plan
from orbitsplit.contacts.rows import CONTACT_DTYPE, Rows, concatenate_contacts, create_rows
from orbitsplit.contacts.stations import PERMANENT_END_US
from orbitsplit.orbits.constellation import build_orbits
from orbitsplit.records.node_table import NodeTable
from orbitsplit.scenario import Scenario
from orbitsplit.scenario.sections.network import LOCAL_KBIT_S


def resolve_relay_site(scenario: Scenario) -> Scenario:
    """Return the scenario with the fleet and the links that its relay site implies."""
    if not scenario.fleet.is_onboard():
        return scenario
    return scenario.resolve_onboard_fleet(_count_satellites(scenario))


def has_listed_nodes(scenario: Scenario) -> bool:
    """Return whether a numbered plan's satellites are the nodes that the scenario does not list.

    On board, stations that follow the satellites may precede an exported plan's relays.
    """
    settings, stations = scenario.constellation, list(scenario.ground.station_nodes)
    if not scenario.fleet.is_onboard():
        return bool(settings.relay_nodes)
    first_station = settings.satellite_count + 1
    return stations != list(range(first_station, first_station + len(stations)))


def create_local_contacts(node_table: NodeTable) -> Rows:
    satellites = np.array(node_table.satellites)
    relays = node_table.get_relay_node(satellites)
    return concatenate_contacts(
        [
            create_rows(CONTACT_DTYPE, *pair, 0, PERMANENT_END_US, LOCAL_KBIT_S, 0)
            for pair in ((relays, satellites), (satellites, relays))
        ]
    )


def _count_satellites(scenario: Scenario) -> int:
    settings = scenario.get_constellation()
    with scenario.runtime.use_reader_rules():
        if settings.kind == "tle":
            return build_orbits(settings).satellite_count
        if settings.kind != "contact_plan":
            return settings.count_satellites()
        plan = read_plan(Path(str(settings.path)), str(settings.format), settings.get_start_utc())
    if numbers := [node.number for node in plan.nodes if node.tier == "satellite"]:
        return max(numbers) + 1
    if has_listed_nodes(scenario):
        return len({node.number for node in plan.nodes}.difference(scenario.ground.station_nodes))
    return settings.satellite_count

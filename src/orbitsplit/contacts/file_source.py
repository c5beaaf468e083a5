"""Maps the nodes of a contact plan file to the scenario's satellites and relays."""

import logging
from collections.abc import Sequence
from pathlib import Path

import numpy as np

from orbitsplit.contacts.onboard import create_local_contacts, has_listed_nodes
from orbitsplit.contacts.readers import PlanFile, read_plan
from orbitsplit.contacts.rows import (
    Rows,
    concatenate_contacts,
    join_adjacent,
    select_rows,
    select_uplinks,
)
from orbitsplit.contacts.sources import DELAY_BIN_US, TableSource
from orbitsplit.contacts.stations import add_station_network
from orbitsplit.errors import InputError
from orbitsplit.fleet.relays import Relays
from orbitsplit.records.node_table import SERVER_COUNT, NodeTable
from orbitsplit.scenario import Scenario
from orbitsplit.scenario.sections.ground import MAX_STATION_COUNT, Station
from orbitsplit.scenario.sections.world import MAX_SATELLITE_COUNT, REPLICA_COUNT

_ABSENT_NODE = -1  # a server in the plan of a job that has none
_logger = logging.getLogger(__name__)


def load_table_source(
    scenario: Scenario, relays: Relays, stations: Sequence[Station] = ()
) -> TableSource:
    """Read the plan of a constellation whose kind is `contact_plan`."""
    settings = scenario.constellation
    path = Path(str(settings.path))
    with scenario.runtime.use_reader_rules():
        plan = read_plan(path, str(settings.format), settings.get_start_utc())
    if len({bool(node.tier) for node in plan.nodes}) > 1:
        raise InputError(
            f"{path}, {plan.node_locations[0]}: node {plan.nodes[0].number} is a bare number, but "
            "other nodes are named satellite-N or relay-N; use one form"
        )
    station_count = _count_stations(path, plan, scenario, len(stations))
    if plan.nodes[0].tier:
        node_table, numbers = _map_named_nodes(path, plan, scenario, relays, station_count)
    elif has_listed_nodes(scenario):
        node_table, numbers = _map_listed_nodes(path, plan, scenario, relays)
    else:
        node_table, numbers = _map_consecutive_nodes(path, plan, scenario, relays, station_count)
    contacts = plan.contacts.copy()
    for name in ("source", "destination"):
        contacts[name] = np.array(numbers)[contacts[name]]
    contacts = select_rows(contacts, np.minimum(contacts["source"], contacts["destination"]) >= 0)
    has_satellite = node_table.is_satellite(contacts["source"])
    has_satellite |= node_table.is_satellite(contacts["destination"])
    # The scenario's terrestrial links replace those that `export-contacts` has written.
    is_replaced = node_table.is_server(contacts["source"])
    is_replaced |= node_table.is_server(contacts["destination"])
    if not node_table.has_ground_core:
        is_replaced = node_table.is_terrestrial(contacts["source"], contacts["destination"])
    if ignored_count := np.count_nonzero(~has_satellite & ~is_replaced):
        subject = "two relays or stations" if station_count else "two relays"
        _logger.warning("%s: %d contacts between %s are ignored", path, ignored_count, subject)
    contacts = select_rows(contacts, has_satellite & ~is_replaced)
    delay_bins = contacts["delay_us"] // DELAY_BIN_US
    contacts = join_adjacent(contacts, (contacts["kbit_s"], delay_bins))
    if scenario.runtime.strict_inputs:
        if plan.nodes[0].tier and settings.relay_nodes:
            raise InputError(
                f"constellation.relay_nodes = {list(settings.relay_nodes)} has no effect with "
                f"{path}, which names its relays; remove it"
            )
        if not (plan.nodes[0].tier or settings.relay_nodes or station_count):
            _check_first_relay(path, contacts, node_table)
        is_consecutive = not (
            plan.nodes[0].tier or settings.relay_nodes or scenario.fleet.is_onboard()
        )
        if is_consecutive and station_count and scenario.runtime.reader_format >= 6:
            _check_last_station(path, plan, contacts, node_table)
    if scenario.fleet.is_onboard():  # `export-contacts` writes the local links too.
        contacts = select_rows(
            contacts, node_table.is_crosslink(contacts["source"], contacts["destination"])
        )
        contacts = concatenate_contacts([contacts, create_local_contacts(node_table)])
    if station_count:
        contacts = add_station_network(contacts, node_table, scenario.links, stations)
    satellite_count = node_table.satellite_count
    plane_count = min(settings.plane_count, satellite_count)
    plane_index = np.arange(satellite_count) * plane_count // satellite_count
    return TableSource(contacts, node_table, plane_index)


def _count_stations(path: Path, plan: PlanFile, scenario: Scenario, entry_count: int) -> int:
    """`entry_count` stations are in `[ground]`. The plan may name or list them instead."""
    listed = scenario.ground.station_nodes
    has_relays = scenario.constellation.relay_nodes or scenario.fleet.is_onboard()
    if listed and (plan.nodes[0].tier or not has_relays):
        raise InputError(
            f"ground.station_nodes = {list(listed)} needs constellation.relay_nodes, and a plan "
            "with numbered nodes"
        )
    named = [node for node in plan.nodes if node.tier in ("station", "server")]
    if scenario.round.aggregator_site != "ground":
        if servers := [node.number for node in named if node.tier == "server"]:
            raise InputError(
                f'{path}: server-{servers[0]} requires round.aggregator_site = "ground"'
            )
        if not (named or listed or entry_count):
            return 0
    count = max((node.number + 1 for node in named if node.tier == "station"), default=len(listed))
    if entry_count and (count > entry_count or (listed and count != entry_count)):
        raise InputError(f"{path}: the plan has {count} stations, but [ground] has {entry_count}")
    if scenario.constellation.relay_nodes and not plan.nodes[0].tier and not listed:
        raise InputError("constellation.relay_nodes needs ground.station_nodes for the stations")
    if not 0 < (count := entry_count or count) <= MAX_STATION_COUNT:
        raise InputError(
            f"{path}: the plan has {count} stations; the job needs 1 to "
            f"{MAX_STATION_COUNT}, named station-N or listed in ground.station_nodes"
        )
    return count


def _create_node_table(
    path: Path, scenario: Scenario, satellite_count: int, relays: Relays, station_count: int
) -> NodeTable:
    is_on_ground = scenario.round.aggregator_site == "ground"
    if is_on_ground and 0 < satellite_count <= MAX_SATELLITE_COUNT:  # No satellite is a replica.
        return relays.create_node_table(satellite_count, station_count, has_ground_core=True)
    if not REPLICA_COUNT <= satellite_count <= MAX_SATELLITE_COUNT:
        raise InputError(
            f"{path}: the plan has {satellite_count} satellites; {REPLICA_COUNT} replicas need at "
            f"least {REPLICA_COUNT}, and the limit is {MAX_SATELLITE_COUNT}"
        )
    return relays.create_node_table(satellite_count, station_count)


def _check_first_relay(path: Path, contacts: Rows, node_table: NodeTable) -> None:
    """Raise InputError if the last relays are absent, and as many satellites look like relays."""
    satellite_count, relay_count = node_table.satellite_count, node_table.relay_count
    # The ends of each contact in the file's numbering, but from 0.
    sources, destinations = np.searchsorted(
        node_table.disk_nodes, [contacts["source"], contacts["destination"]]
    )
    first_relay = int(np.maximum(sources, destinations).max(initial=0)) + 1 - relay_count
    uplinks = select_uplinks(contacts, node_table)
    if first_relay >= satellite_count or len(uplinks) == 0:
        return
    is_suspect = (sources >= first_relay) & (sources < satellite_count)
    if (
        is_suspect.any()
        and (np.minimum(sources, destinations) < first_relay).all()
        and (contacts["kbit_s"][is_suspect] <= 2 * uplinks["kbit_s"].max()).all()
    ):
        raise InputError(
            f"{path}: constellation.satellite_count = {satellite_count} leaves the last "
            f"{satellite_count - first_relay} of {relay_count} relays without a contact, and as "
            f"many satellites from node {first_relay + 1} on have only a relay's links; set it to "
            f"{first_relay}, or name the nodes in a CSV plan"
        )


def _check_last_station(path: Path, plan: PlanFile, contacts: Rows, node_table: NodeTable) -> None:
    """Raise InputError if the last relay is absent, and the last station looks like a relay."""
    sources, station = contacts["source"], node_table.stations[-1]
    relay_rates = select_uplinks(contacts, node_table)["kbit_s"]
    station_rates = contacts["kbit_s"][sources == station]
    has_last_relay = node_table.relays[-1] in (
        *np.unique(sources),
        *np.unique(contacts["destination"]),
    )
    numbers = np.array([node.number for node in plan.nodes], np.uint64)
    ends = numbers[plan.contacts["source"]], numbers[plan.contacts["destination"]]
    has_terrestrial_link = (np.minimum(*ends) > node_table.satellite_count).any()
    if has_last_relay or has_terrestrial_link or len(station_rates) == 0:
        return
    if np.isin(station_rates, relay_rates).all():
        raise InputError(
            f"{path}: the last relay has no contact, and node {station + 1}, which would be "
            f"station-{len(node_table.stations) - 1}, has a relay's rates, so the plan may have "
            "fewer stations than [ground]; export it with the same stations, or name the nodes in "
            "a CSV plan"
        )


def _map_named_nodes(
    path: Path, plan: PlanFile, scenario: Scenario, relays: Relays, station_count: int
) -> tuple[NodeTable, list[int]]:
    satellite_count = max((n.number + 1 for n in plan.nodes if n.tier == "satellite"), default=0)
    for node, location in zip(plan.nodes, plan.node_locations, strict=True):
        if node.tier == "relay" and node.number >= relays.count:
            raise InputError(
                f"{path}, {location}: relay-{node.number} does not exist; the fleet has "
                f"{relays.count} relays, numbered from 0"
            )
    node_table = _create_node_table(path, scenario, satellite_count, relays, station_count)
    return node_table, [node_table.parse_name(f"{n.tier}-{n.number}") for n in plan.nodes]


def _map_listed_nodes(
    path: Path, plan: PlanFile, scenario: Scenario, relays: Relays
) -> tuple[NodeTable, list[int]]:
    settings, station_nodes = scenario.constellation, scenario.ground.station_nodes
    if shared := sorted(set(station_nodes).intersection(settings.relay_nodes)):
        raise InputError(
            f"ground.station_nodes and constellation.relay_nodes both have {shared[0]}"
        )
    if len(settings.relay_nodes) != relays.count and not scenario.fleet.is_onboard():
        raise InputError(
            f"constellation.relay_nodes has {len(settings.relay_nodes)} nodes, but the fleet has "
            f"{relays.count} relays"
        )
    numbers = {node.number for node in plan.nodes}
    for key, listed in (
        ("constellation.relay_nodes", settings.relay_nodes),
        ("ground.station_nodes", station_nodes),
    ):
        if missing := sorted(set(listed) - numbers):
            raise InputError(f"{path}: {key} has {missing[0]}, which has no contact")
    satellites = sorted(numbers.difference(settings.relay_nodes, station_nodes))
    node_table = _create_node_table(path, scenario, len(satellites), relays, len(station_nodes))
    mapping = dict(zip(satellites, node_table.satellites, strict=True))
    mapping |= zip(
        settings.relay_nodes, node_table.relays, strict=False
    )  # On board, it lists none.
    mapping |= zip(station_nodes, node_table.stations, strict=True)
    return node_table, [mapping[node.number] for node in plan.nodes]


def _map_consecutive_nodes(
    path: Path, plan: PlanFile, scenario: Scenario, relays: Relays, station_count: int
) -> tuple[NodeTable, list[int]]:
    satellite_count = scenario.constellation.satellite_count
    node_table = _create_node_table(path, scenario, satellite_count, relays, station_count)
    nodes = _list_numbered_nodes(path, plan, scenario, node_table)
    for node, location in zip(plan.nodes, plan.node_locations, strict=True):
        if not 1 <= node.number <= len(nodes):
            raise InputError(
                f"{path}, {location}: node {node.number} is neither a satellite (1 to "
                f"constellation.satellite_count = {satellite_count}) nor a relay "
                f"({len(nodes) - relays.count + 1} to {len(nodes)}); for other "
                "numberings, list the relays in constellation.relay_nodes"
            )
    return node_table, [nodes[node.number - 1] for node in plan.nodes]


def _list_numbered_nodes(
    path: Path, plan: PlanFile, scenario: Scenario, node_table: NodeTable
) -> Sequence[int]:
    """Return the job's node of each number from 1 on. The plan shows whether it numbers servers.

    A server has contacts with stations and servers only, and a relay with satellites.
    """
    if not node_table.stations or scenario.runtime.reader_format < 6:
        return node_table.disk_nodes
    numbers = np.array([min(node.number, 2**62) for node in plan.nodes])
    ends = numbers[plan.contacts["source"]], numbers[plan.contacts["destination"]]
    lower, higher = np.minimum(*ends), np.maximum(*ends)
    last_station = node_table.stations.stop
    peers = lower[(higher > last_station) & (higher <= last_station + SERVER_COUNT)]
    if len(peers):
        has_servers = bool(peers.min() > node_table.satellite_count)
    elif has_servers := node_table.has_ground_core:
        is_ambiguous = last_station < numbers[-1] <= last_station + node_table.relay_count
        if is_ambiguous and scenario.runtime.strict_inputs:
            raise InputError(
                f"{path}: nodes {last_station + 1} to {last_station + SERVER_COUNT} have no "
                "contact, so they may be the servers or the first relays; export the plan with "
                'round.aggregator_site = "ground", or name the nodes in a CSV plan'
            )
    servers = node_table.servers or [_ABSENT_NODE] * SERVER_COUNT
    return [*range(last_station), *(servers if has_servers else ()), *node_table.relays]

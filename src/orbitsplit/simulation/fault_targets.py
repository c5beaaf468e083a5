"""The nodes that a fault's `targets` name."""

import numpy as np

from orbitsplit.errors import InputError
from orbitsplit.protocol.context import Environment
from orbitsplit.scenario.sections.control import Fault
from orbitsplit.tables.names import normalize_name

ROLE_TARGETS = ("aggregator", "successor", "replica", "archive")  # resolved when the fault fires


def list_target_nodes(environment: Environment, target: str) -> list[int]:
    """Return the node numbers of `target`, which is not a role."""
    relays, node_table = environment.relays, environment.node_table
    group, _, argument = target.partition(":")
    if group in ("region", "sensors") and argument:
        keys = [normalize_name(name) for name in relays.region_names]
        if normalize_name(argument) not in keys:
            raise InputError(f"region {argument!r} is not one of {list(relays.region_names)}")
        is_member = relays.region_index == keys.index(normalize_name(argument))
        if group == "region":
            return [node_table.get_relay_node(int(relay)) for relay in np.flatnonzero(is_member)]
        sensors = np.flatnonzero(is_member[environment.sensors.home_relay])
        return [node_table.get_sensor_node(int(sensor)) for sensor in sensors]
    if group == "plane" and argument.isdecimal():
        return [int(node) for node in np.flatnonzero(environment.plan.plane_index == int(argument))]
    tiers = {
        "satellites": node_table.satellites,
        "stations": node_table.stations,
        "servers": node_table.servers,
        "relays": node_table.relays,
        "sensors": node_table.sensors,
    }
    return list(tiers[target]) if target in tiers else [node_table.parse_name(target)]


def merge_shared_targets(environment: Environment, fault: Fault, nodes: list[int]) -> list[int]:
    """Replace each relay and sensor by the satellite whose fault it shares, so that `count` is of those."""
    if not _is_shared(environment, fault):
        return nodes
    table = environment.node_table
    satellites = {
        node: satellite
        for tier in (table.relays, table.sensors)
        for satellite, node in enumerate(tier)
    }
    return [satellites.get(node, node) for node in nodes]


def add_shared_victims(environment: Environment, fault: Fault, nodes: list[int]) -> list[int]:
    """Return `nodes`, followed by the relays and sensors that share their satellites' fault."""
    table = environment.node_table
    satellites = list(filter(table.is_satellite, nodes)) if _is_shared(environment, fault) else []
    return [*nodes, *map(table.get_relay_node, satellites), *map(table.get_sensor_node, satellites)]


def _is_shared(environment: Environment, fault: Fault) -> bool:
    """A satellite and the nodes on board are one computer."""
    return environment.scenario.fleet.is_onboard() and fault.kind in ("crash", "pause")


def check_fault_targets(environment: Environment) -> None:
    for index, fault in enumerate(environment.scenario.faults):
        for target in fault.targets:
            try:
                if target not in ROLE_TARGETS and not list_target_nodes(environment, target):
                    raise InputError("it names no node")
            except InputError as error:
                raise InputError(f"faults[{index}].targets = {target!r}: {error}") from error

"""A host process as `status` lists it."""

import socket
from typing import Any

from orbitsplit.simulation.control import NodeRanges
from orbitsplit.simulation.placement import Placement
from orbitsplit.simulation.world import World


def format_ranges(world: World, ranges: NodeRanges) -> list[str]:
    """Return the names of the nodes. A range of sensors is written `sensor-0..sensor-99`."""
    node_table, nodes = world.node_table, []
    for start, stop in ranges:
        sensor_start = max(start, node_table.sensors.start)
        if sensor_start >= stop - 1:
            sensor_start = stop
        nodes += [node_table.format_name(node) for node in range(start, sensor_start)]
        if sensor_start < stop:
            nodes.append(
                f"{node_table.format_name(sensor_start)}..{node_table.format_name(stop - 1)}"
            )
    return nodes


def describe_process(world: World, placement: Placement, host: int, pid: int) -> dict[str, Any]:
    nodes = format_ranges(world, placement.list_ranges(host))
    return {"pid": pid, "host": socket.gethostname(), "nodes": nodes}

"""Decides when the batteries have ended training."""

from collections.abc import Container, Iterable

import numpy as np

from orbitsplit.records.events import FaultFired
from orbitsplit.simulation.faults import FaultSchedule
from orbitsplit.simulation.world import World
from orbitsplit.units import NEVER_US


class DepletionMonitor:
    def __init__(self, world: World) -> None:
        self._world = world
        self._depleted_sensors: set[int] = set()
        self._lost_nodes: set[int] = set()  # by a fault without an end
        self._move_times_us: dict[int, list[int]] = {}  # of faults, by node

    def add_depleted(self, sensors: Iterable[int]) -> list[int]:
        """Return those of `sensors` that were not known to be depleted."""
        added = sorted(set(sensors) - self._depleted_sensors)
        self._depleted_sensors.update(added)
        return added

    def record_fault(self, row: FaultFired) -> None:
        if row.kind == "move":
            for node in row.nodes:
                self._move_times_us.setdefault(node, []).append(row.time_us)
        elif row.end_us == NEVER_US and not row.rate_factor:
            self._lost_nodes.update(row.nodes)

    def is_exhausted(self, now_us: int, faults: FaultSchedule) -> bool:
        """Return whether a sensor is depleted, and every other one with a clip is too or is lost."""
        if not self._depleted_sensors:
            return False
        moving_nodes = faults.list_movable_nodes() if self._lost_nodes else ()
        return all(
            sensor in self._depleted_sensors or self._is_lost(sensor, now_us, moving_nodes)
            for sensor in map(int, np.flatnonzero(self._world.partition.clip_counts))
        )

    def _is_lost(self, sensor: int, now_us: int, moving_nodes: Container[int]) -> bool:
        node_table = self._world.node_table
        node = node_table.get_sensor_node(sensor)
        if node in self._lost_nodes:
            return True
        if node in moving_nodes or not self._lost_nodes:
            return False
        mobility = self._world.mobility.copy_schedule({})  # Only a host has the forced moves.
        for time_us in self._move_times_us.get(node, ()):
            mobility.force_moves([sensor], time_us)
        relay, _, next_move_us = mobility.get_attachment(sensor, now_us)
        return node_table.get_relay_node(relay) in self._lost_nodes and next_move_us == NEVER_US

"""The true state of nodes and links. The link model reads it; no node does."""

import numpy as np
from numpy.typing import NDArray

from orbitsplit.records.events import TRAINING_FAULT_KINDS
from orbitsplit.simulation.control import (
    Command,
    MoveSensors,
    RestoreState,
    SetLinkFault,
    SetPaused,
    StartNodes,
    StopNodes,
    StopTraining,
    unpack_nodes,
)
from orbitsplit.simulation.world import World

RUNNING, PAUSED, DOWN = 0, 1, 2


class Conditions:
    def __init__(self, world: World, applies_moves: bool = True) -> None:
        """Without `applies_moves`, `world.mobility` lacks the forced moves. Only cells read them."""
        self._applies_moves = applies_moves
        self._world = world
        self._node_table = world.node_table
        self.states = bytearray([DOWN]) * world.node_table.node_limit
        self.boot_times_us: dict[int, int] = {}  # of satellites and relays; -1 while down
        self.is_training_stopped = False
        self._link_faults: dict[int, tuple[str, frozenset[int], float]] = {}
        self._training_faults: dict[int, tuple[str, frozenset[int], float]] = {}

    def apply_command(self, time_us: int, command: Command) -> None:
        match command:
            case StartNodes() | StopNodes():
                state = RUNNING if isinstance(command, StartNodes) else DOWN
                for start, stop in command.nodes:
                    self.states[start:stop] = bytes([state]) * (stop - start)
                    boot_us = time_us if state == RUNNING else -1
                    nodes = range(start, min(stop, self._node_table.disk_node_limit))
                    self.boot_times_us.update(dict.fromkeys(nodes, boot_us))
            case SetPaused():
                for node in unpack_nodes(command.nodes):
                    if self.states[node] != DOWN:
                        self.states[node] = PAUSED if command.is_paused else RUNNING
            case SetLinkFault() if command.nodes:
                victims = frozenset(unpack_nodes(command.nodes))
                is_training = command.kind in TRAINING_FAULT_KINDS
                faults = self._training_faults if is_training else self._link_faults
                faults[command.key] = (command.kind, victims, command.rate_factor)
            case SetLinkFault():
                self._link_faults.pop(command.key, None)
                self._training_faults.pop(command.key, None)
            case MoveSensors() if self._applies_moves:
                sensors = self._node_table.get_sensor_index(
                    np.array([*unpack_nodes(command.nodes)])
                )
                self._world.mobility.force_moves(sensors.tolist(), time_us)
            case StopTraining():
                self.is_training_stopped = True
            case RestoreState():
                for entry in command.commands:
                    self.apply_command(*entry)

    def list_training_faults(self) -> list[tuple[str, frozenset[int], float]]:
        """Return the kind, the nodes and the scale of each."""
        return list(self._training_faults.values())

    def compute_sensor_rate_factors(self) -> NDArray[np.float64]:
        """Return by sensor the result of `get_rate_factor` for its link to a running relay."""
        factors: NDArray[np.float64] = (np.frombuffer(self.states, np.uint8) == RUNNING) * 1.0
        for kind, nodes, rate_factor in self._link_faults.values():
            if kind != "partition":
                np.minimum.at(factors, list(nodes), rate_factor)
        sensors = self._node_table.sensors
        return factors[sensors.start : sensors.stop]

    def get_rate_factor(self, source: int, destination: int) -> float:
        """Return the fraction of its planned rate that a link has now."""
        if self.states[source] or self.states[destination]:
            return 0.0
        factor = 1.0
        for kind, nodes, rate_factor in self._link_faults.values():
            highest = max(source, destination)
            if kind == "partition":
                if (source in nodes) != (destination in nodes) and self._node_table.is_crosslink(
                    source, destination
                ):
                    return 0.0
            elif highest in nodes or (
                min(source, destination) in nodes and not self._node_table.is_sensor(highest)
            ):
                factor = min(factor, rate_factor)
        return factor

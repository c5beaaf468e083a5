"""The true state of nodes and links. The link model reads it; no node does."""

import random
from dataclasses import dataclass

from orbitsplit.scenario.sections.network import Impairment, Links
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
from orbitsplit.tables.names import normalize_name
from orbitsplit.units import to_microseconds

RUNNING, PAUSED, DOWN = 0, 1, 2
CHUNK_BYTES = 32768


@dataclass(frozen=True, slots=True)
class LinkQuality:
    loss_fraction: float
    duplicate_fraction: float
    latency_us: int
    late_fraction: float
    late_delay_us: int

    def draw_byte_count(self, generator: random.Random, byte_count: int) -> int:
        """Return `byte_count` plus the lost chunks, which a sensor's link sends again."""
        if self.loss_fraction and byte_count > CHUNK_BYTES:
            for _ in range(byte_count // CHUNK_BYTES):
                while generator.random() < self.loss_fraction:
                    byte_count += CHUNK_BYTES
        return byte_count

    def draw_delays_us(self, generator: random.Random) -> list[int]:
        """Return the delay of each copy that arrives: none if the message is lost."""
        if self.loss_fraction and generator.random() < self.loss_fraction:
            return []
        is_duplicated = self.duplicate_fraction and generator.random() < self.duplicate_fraction
        delays_us = [self.latency_us] * (2 if is_duplicated else 1)
        for index in range(len(delays_us) if self.late_fraction else 0):
            if generator.random() < self.late_fraction:
                delays_us[index] += generator.randint(0, self.late_delay_us)
        return delays_us


PERFECT_QUALITY = LinkQuality(0.0, 0.0, 0, 0.0, 0)


def get_link_quality(links: Links, tier: str, region: str | None = None) -> LinkQuality:
    matches = [
        entry
        for entry in links.impairments
        if entry.tier == tier
        and (entry.region is None or normalize_name(entry.region) == normalize_name(region or ""))
    ]
    entry = matches[-1] if matches else Impairment()
    return LinkQuality(
        links.loss_fraction if entry.loss_fraction is None else entry.loss_fraction,
        links.duplicate_fraction if entry.duplicate_fraction is None else entry.duplicate_fraction,
        to_microseconds(entry.latency_s),
        entry.late_fraction,
        to_microseconds(entry.late_delay_s) if entry.late_fraction else 0,
    )


class Conditions:
    def __init__(self, world: World) -> None:
        self._world = world
        names = world.names
        self._satellite_count = names.satellite_count
        self.first_sensor = names.satellite_count + names.relay_count
        self.states = bytearray([DOWN]) * (self.first_sensor + names.sensor_count)
        self.boot_times_us: dict[int, int] = {}  # of satellites and relays; -1 while down
        self.is_training_stopped = False
        self._link_faults: dict[int, tuple[str, frozenset[int], float]] = {}

    def apply_command(self, time_us: int, command: Command) -> None:
        match command:
            case StartNodes() | StopNodes():
                state = RUNNING if isinstance(command, StartNodes) else DOWN
                for start, stop in command.nodes:
                    self.states[start:stop] = bytes([state]) * (stop - start)
                    boot_us = time_us if state == RUNNING else -1
                    nodes = range(start, min(stop, self.first_sensor))
                    self.boot_times_us.update(dict.fromkeys(nodes, boot_us))
            case SetPaused():
                for node in unpack_nodes(command.nodes):
                    if self.states[node] != DOWN:
                        self.states[node] = PAUSED if command.is_paused else RUNNING
            case SetLinkFault() if command.nodes:
                victims = frozenset(unpack_nodes(command.nodes))
                self._link_faults[command.key] = (command.kind, victims, command.rate_factor)
            case SetLinkFault():
                self._link_faults.pop(command.key, None)
            case MoveSensors():
                for node in unpack_nodes(command.nodes):
                    self._world.mobility.force_move(node - self.first_sensor, time_us)
            case StopTraining():
                self.is_training_stopped = True
            case RestoreState():
                for entry in command.commands:
                    self.apply_command(*entry)

    def get_rate_factor(self, source: int, destination: int) -> float:
        """Return the fraction of its planned rate that a link has now."""
        if self.states[source] or self.states[destination]:
            return 0.0
        factor = 1.0
        for kind, nodes, rate_factor in self._link_faults.values():
            highest = max(source, destination)
            if kind == "partition":
                if highest < self._satellite_count and (source in nodes) != (destination in nodes):
                    return 0.0
            elif highest in nodes or (
                highest < self.first_sensor and min(source, destination) in nodes
            ):
                factor = min(factor, rate_factor)
        return factor

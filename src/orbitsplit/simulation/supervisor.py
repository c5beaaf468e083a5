"""Which nodes are up: it crashes, pauses and restarts them, and knows their incarnations."""

import heapq
from collections.abc import Collection, Iterable

from orbitsplit.protocol.consensus.record import Member
from orbitsplit.simulation import control
from orbitsplit.simulation.backend import Backend
from orbitsplit.simulation.control import Command, ConditionCommand, pack_nodes
from orbitsplit.simulation.world import World
from orbitsplit.units import NEVER_US


class Supervisor:
    def __init__(self, world: World, backend: Backend) -> None:
        self._backend = backend
        self._node_table = world.node_table
        self.down_until_us: dict[int, int] = {}
        self._paused_until_us: dict[int, int] = {}
        self._incarnations: dict[int, int] = {}  # of the satellites that are up
        self._link_fault_ends: list[tuple[int, int]] = []
        self._link_fault_count = 0
        self._outage_nodes: dict[int, Collection[int]] = {}  # by the number of an active link fault
        self._next_us = self._next_ground_us = NEVER_US
        self.command_log: list[tuple[int, ConditionCommand]] = []  # for a restored host

    def apply_commands(self, now_us: int, commands: list[Command]) -> None:
        self.command_log += [
            (now_us, command) for command in commands if isinstance(command, ConditionCommand)
        ]
        self._backend.apply_commands(now_us, commands)

    def get_next_us(self) -> int:
        """Return the time of the next restart, or of the end of a pause or link fault."""
        return self._next_us

    def get_next_ground_us(self) -> int:
        """Like `get_next_us`, but only for changes that can affect a relay or sensor."""
        return self._next_ground_us

    def is_alive(self, member: Member) -> bool:
        return self._incarnations.get(member.satellite) == member.incarnation

    def is_unavailable(self, node: int) -> bool:
        return node in self.down_until_us or node in self._paused_until_us

    def list_silent_nodes(self) -> set[int]:
        """Return those that are down, paused or in a total link outage."""
        return {*self.down_until_us, *self._paused_until_us}.union(*self._outage_nodes.values())

    def hold_nodes(self, nodes: Iterable[int], until_us: int) -> None:
        """Mark `nodes` as not running, and start them at `until_us`, or when their last fault ends."""
        for node in nodes:
            self.down_until_us[node] = max(
                until_us, self.down_until_us.get(node, 0), self._paused_until_us.pop(node, 0)
            )
            self._incarnations.pop(node, None)
        self._update_times()

    def crash_nodes(self, now_us: int, nodes: Collection[int], disk: str, until_us: int) -> None:
        self.hold_nodes(nodes, until_us)
        self.apply_commands(now_us, [control.StopNodes(pack_nodes(nodes), disk)])

    def pause_nodes(self, now_us: int, nodes: Collection[int], until_us: int) -> None:
        """A node that is down cannot boot before `until_us`."""
        self.hold_nodes([node for node in nodes if node in self.down_until_us], until_us)
        running = [node for node in nodes if node not in self.down_until_us]
        for node in running:
            self._paused_until_us[node] = max(until_us, self._paused_until_us.get(node, 0))
        self._update_times()
        self.apply_commands(now_us, [control.SetPaused(pack_nodes(running), is_paused=True)])

    def start_link_fault(
        self, now_us: int, kind: str, nodes: Collection[int], rate_factor: float, until_us: int
    ) -> None:
        self._link_fault_count += 1
        if kind == "link_outage" and not rate_factor:
            self._outage_nodes[self._link_fault_count] = nodes
        heapq.heappush(self._link_fault_ends, (until_us, self._link_fault_count))
        self._update_times()
        self.apply_commands(
            now_us,
            [control.SetLinkFault(self._link_fault_count, kind, pack_nodes(nodes), rate_factor)],
        )

    def end_due_faults(self, now_us: int, first_commands: Iterable[Command] = ()) -> None:
        commands = list(first_commands)
        while self._link_fault_ends and self._link_fault_ends[0][0] <= now_us:
            _, number = heapq.heappop(self._link_fault_ends)
            self._outage_nodes.pop(number, None)
            commands.append(control.SetLinkFault(number, "", [], 1.0))
        if resumed := _pop_due(self._paused_until_us, now_us):
            commands.append(control.SetPaused(pack_nodes(resumed), is_paused=False))
        if started := _pop_due(self.down_until_us, now_us):
            self._incarnations.update(
                (node, now_us // 1000) for node in started if node in self._node_table.routers
            )
            commands.append(control.StartNodes(pack_nodes(started)))
        self._update_times()
        self.apply_commands(now_us, commands)

    def _update_times(self) -> None:
        entries = [*self.down_until_us.items(), *self._paused_until_us.items()]
        link_us = self._link_fault_ends[0][0] if self._link_fault_ends else NEVER_US
        self._next_us = min([link_us, *(time_us for _, time_us in entries)])
        routers = self._node_table.routers
        self._next_ground_us = min(
            [link_us, *(time_us for node, time_us in entries if node not in routers)]
        )


def _pop_due(times_us: dict[int, int], now_us: int) -> list[int]:
    due = [node for node, time_us in times_us.items() if time_us <= now_us]
    for node in due:
        del times_us[node]
    return due

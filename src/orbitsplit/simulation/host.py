"""A host holds the nodes of one process, and runs them one granted slot at a time.

It calls nothing but its `Storage`. Envelopes, exchanges and round plans are returned to the backend.
`run_slot` handles the events and says what will be sent, which is all that the clock needs. The
backend then calls `write_effects`, and sends only after their sync. Cells advance between slots.
"""

import bisect
import heapq

import msgspec

from orbitsplit.protocol.context import Effects
from orbitsplit.protocol.messages import Write
from orbitsplit.protocol.observations import Observation
from orbitsplit.records.member_values import list_members
from orbitsplit.simulation import control
from orbitsplit.simulation.cell import Deliveries, Replies
from orbitsplit.simulation.conditions import RUNNING, Conditions
from orbitsplit.simulation.control import AnyEnvelope, Command, CommandLog, Horizon, NodeRanges
from orbitsplit.simulation.drivers import (
    CarrierDriver,
    Driver,
    RelayDriver,
    SatelliteDriver,
    format_history_name,
)
from orbitsplit.simulation.history import close_contributions
from orbitsplit.simulation.placement import Placement
from orbitsplit.simulation.sensor_group import SensorGroup, format_group_name
from orbitsplit.simulation.state_codec import list_world_references
from orbitsplit.simulation.state_files import SavedContents, StateLoader, StateWriter
from orbitsplit.simulation.storage import Storage
from orbitsplit.simulation.world import World
from orbitsplit.units import NEVER_US


class SlotResult(msgspec.Struct):
    effects: list[tuple[Driver, Effects]]
    envelopes: list[AnyEnvelope]
    observations: list[tuple[int, Observation]]  # with the node that made each
    needs_sync: bool = False


class Host:
    def __init__(
        self,
        world: World,
        placement: Placement,
        index: int,
        storage: Storage,
        command_log: CommandLog,
    ) -> None:
        """`command_log` holds the commands so far, for a host that replaces a dead one."""
        self._world = world
        self._placement = placement
        self._storage = storage
        self._slot_us = world.timing.slot_us
        has_relays = any(map(world.node_table.is_relay, placement.list_nodes(index)))
        self.conditions = Conditions(world, has_relays or bool(placement.list_groups(index)))
        for time_us, command in command_log:
            self.conditions.apply_command(time_us, command)
        self._nodes = placement.list_nodes(index)
        self.groups = {
            group: SensorGroup(world, storage, group, placement.list_members(group))
            for group in placement.list_groups(index)
        }
        self.drivers: dict[int, Driver] = {}
        self._installed: Write | None = None
        self.now_us, self._horizon = 0, Horizon(0)
        self._wake_times: dict[int, int] = {}
        self._wake_heap: list[tuple[int, int]] = []  # an entry that differs from the above is stale
        self._due: list[Driver] = []
        self.copy_failures: list[tuple[int, Observation]] = []  # for the next `run_slot`
        self._saved_contents = [SavedContents() for _ in list_members(storage)]

    def get_wake_us(self) -> int:
        heap = self._wake_heap
        while heap and self._wake_times.get(heap[0][1]) != heap[0][0]:
            heapq.heappop(heap)
        return heap[0][0] if heap else NEVER_US

    def add_envelopes(self, envelopes: list[AnyEnvelope]) -> None:
        for envelope in envelopes:
            driver = self.drivers.get(envelope.destination)
            if driver and envelope.arrival_us >= self.now_us:  # else its sender timed out
                driver.add_envelope(envelope)
                self._schedule_node(driver.node, envelope.arrival_us)

    def begin_slot(self, time_us: int, horizon: Horizon) -> list[RelayDriver]:
        """Return the relays whose cells or results `run_slot` may have to wait for."""
        self.now_us, self._horizon = time_us, horizon
        holding, heap = [], self._wake_heap
        while heap and heap[0][0] <= time_us:
            wake_us, node = heapq.heappop(heap)
            if self._wake_times.get(node) != wake_us:
                continue
            del self._wake_times[node]
            self._due.append(driver := self.drivers[node])
            if type(driver) is RelayDriver and (
                driver.cell.hold_us <= time_us or driver.cell.result_us <= time_us
            ):
                holding.append(driver)
        return holding

    def is_result_due(self) -> bool:
        """Return whether the slot needs a round's result that has not been computed yet."""
        for driver in self._due:
            if isinstance(driver, RelayDriver) and driver.is_result_due(self.now_us):
                return True
        return False

    def run_slot(self) -> SlotResult:
        now_us, result = self.now_us, SlotResult([], [], self.copy_failures)
        due, self._due, self.copy_failures = self._due, [], []
        for driver in due:
            effects = driver.run_slot(now_us, self._horizon)
            result.effects.append((driver, effects))
            result.needs_sync |= effects.needs_sync
            for observation in effects.observations:
                result.observations.append((driver.node, observation))
            result.envelopes += driver.links.envelopes
            driver.links.envelopes = []
            wake_us = driver.get_wake_us(now_us)
            self._schedule_node(driver.node, wake_us if wake_us > now_us else now_us + 1)
        return result

    def deliver_to_sensors(self, deliveries: Deliveries, global_us: int) -> Replies:
        """Run a cell's exchange on this host's sensors. Their history is written on return."""
        replies: Replies = []
        groups: set[SensorGroup] = set()
        sensor_groups = self._placement.sensor_groups
        for index, (time_us, message) in enumerate(deliveries):
            if len(self.groups) == 1:
                receivers = list(self.groups.values())
            else:
                indices = set(map(sensor_groups.item, message.attachments))
                receivers = [self.groups[group] for group in indices if group in self.groups]
            groups.update(receivers)
            for group in receivers:
                if reply := group.deliver_message(time_us, message):
                    replies.append((index, reply))
        for group in groups:
            group.finish_exchange(global_us)
        return replies

    def apply_commands(self, time_us: int, commands: list[Command]) -> None:
        for command in commands:
            self._apply_command(time_us, command)

    def _save_state(self, time_us: int, directory: str) -> None:
        references = self._list_references(has_merger="merger" in vars(self._world.learner))
        # With frozen parameters, `versions/` has other, larger files than the archive.
        is_frozen = bool(self._world.learner.version_format.frozen_names)
        writer = StateWriter(self._storage, directory, references, self._saved_contents, is_frozen)
        writer.add_log_ends(self._storage)
        for node in self._nodes:
            driver, disks = self.drivers.get(node), writer.save_disks(self._storage, node)
            if driver is None:
                self._storage.close_disk(node, time_us, "intact")
            state = (driver, self._wake_times.get(node, NEVER_US))
            writer.add_unit(self._world.node_table.format_name(node), state, disks)
        for index, group in self.groups.items():
            writer.add_unit(format_group_name(index), group)
        writer.flush_units()

    def _restore_state(self, time_us: int, directory: str) -> None:
        loader = StateLoader(self._storage, directory, self._list_references(has_merger=True))
        self.now_us = time_us
        for contents, reader in zip(self._saved_contents, loader.readers, strict=True):
            contents.catalog = reader.catalog
        for node in self._nodes:
            driver, wake_us = loader.load_unit(name := self._world.node_table.format_name(node))
            loader.restore_disks(self._storage, name, node)
            if driver is None:
                self._storage.close_disk(node, time_us, "intact")
            else:
                self.drivers[node] = driver
                self._schedule_node(node, wake_us)
        for index in self.groups:
            self.groups[index] = loader.load_unit(format_group_name(index))

    def _list_references(self, has_merger: bool) -> dict[str, object]:
        references = list_world_references(self._world, has_merger)
        return references | {"conditions": self.conditions, "storage": self._storage}

    def _apply_command(self, time_us: int, command: Command) -> None:
        if isinstance(command, control.MoveSensors):
            self._move_sensors(time_us, command)
            return
        can_open_links = isinstance(
            command, control.StartNodes | control.SetPaused | control.SetLinkFault
        )
        relays = self.list_relays() if can_open_links else []
        closed_links = [relay.cell.list_closed_links(time_us) for relay in relays]
        self.conditions.apply_command(time_us, command)
        for relay, closed in zip(relays, closed_links, strict=True):
            if opened := closed - relay.cell.list_closed_links(time_us):
                have_restarted = isinstance(command, control.StartNodes)
                relay.associate_sensors(time_us + self._slot_us, opened, have_restarted)
                self._schedule_node(relay.node, time_us + self._slot_us)
        for relay in self.list_relays() if isinstance(command, control.StopNodes) else relays:
            if relay.cell.update_rates(time_us):
                self._schedule_node(relay.node, time_us + self._slot_us)
        match command:
            case control.InstallRecord():
                self._installed = command.write
            case control.StartNodes():
                self._start_nodes(time_us, command.nodes)
            case control.StopNodes():
                self._stop_nodes(time_us, command)
            case control.SetPaused():
                self._pause_nodes(time_us, command)
            case control.StopTraining():
                for relay in self.list_relays():
                    relay.machine.is_stopped = True
            case control.EndTrainings():
                self._end_trainings(time_us, command.nodes)
            case control.ConfirmCopies():
                self._confirm_copies(time_us, command.nodes)
            case control.EndJob():
                self._end_job(time_us)
            case control.SaveState():
                self._save_state(time_us, command.directory)
            case control.RestoreState():
                self._restore_state(time_us, command.directory)
        if isinstance(command, control.StopNodes | control.SetPaused | control.SetLinkFault):
            for node, driver in self.drivers.items():
                driver.have_rates_changed = True
                if driver.links.needs_rate_update(time_us):
                    self._schedule_node(node, time_us)

    def _start_nodes(self, time_us: int, nodes: NodeRanges) -> None:
        world, installed = self._world, self._installed
        members = {member.satellite for member in installed.record.members} if installed else ()
        for node in self._select_nodes(nodes):
            if world.node_table.is_core_node(node):
                write = installed if node in members else None
                self.drivers[node] = SatelliteDriver(
                    world, self.conditions, self._storage, node, time_us, write
                )
            elif world.node_table.is_router(node):
                self.drivers[node] = CarrierDriver(
                    world, self.conditions, self._storage, node, time_us
                )
            else:
                self.drivers[node] = RelayDriver(
                    world, self.conditions, self._storage, node, time_us
                )
            self._schedule_node(node, time_us)
        self._installed = None
        for group in self.groups.values():
            group.start_sensors(time_us, group.select_members(nodes))

    def _stop_nodes(self, time_us: int, command: control.StopNodes) -> None:
        for node in self._select_nodes(command.nodes):
            self.drivers.pop(node, None)
            self._wake_times.pop(node, None)
            self._storage.close_disk(node, time_us, command.disk)
        for group in self.groups.values():
            group.stop_sensors(time_us, group.select_members(command.nodes), "crash")

    def _pause_nodes(self, time_us: int, command: control.SetPaused) -> None:
        for node in self._select_nodes(command.nodes):
            driver = self.drivers.get(node)
            if driver and command.is_paused:
                driver.cut_links(time_us)
                self._wake_times.pop(node, None)
            elif driver:
                if isinstance(driver, RelayDriver):
                    driver.cell.skip_to(time_us)
                self._schedule_node(node, time_us)

    def _move_sensors(self, time_us: int, command: control.MoveSensors) -> None:
        states = [
            state
            for group in self.groups.values()
            for state in group.prepare_moves(time_us, group.select_members(command.nodes))
        ]
        self.conditions.apply_command(time_us, command)
        for state in states:
            state.apply_move(time_us)
        if relays := self.list_relays():
            sensors = {
                self._world.node_table.get_sensor_index(node)
                for node in control.unpack_nodes(command.nodes)
            }
            arrival_us = time_us + self._slot_us
            for driver in relays:
                if driver.cell.cut_links(time_us, sensors):
                    self._schedule_node(driver.node, time_us)
                attached = self._world.mobility.list_attached(driver.cell.relay, arrival_us)
                if not sensors.isdisjoint(attached):
                    driver.associate_sensors(arrival_us, set(), have_restarted=False)
                    self._schedule_node(driver.node, arrival_us)

    def _end_trainings(self, time_us: int, nodes: NodeRanges) -> None:
        for node in self._select_nodes(nodes):
            if isinstance(driver := self.drivers.get(node), RelayDriver):
                driver.cell.end_round(time_us)
                self._schedule_node(node, time_us)

    def _confirm_copies(self, time_us: int, nodes: NodeRanges) -> None:
        for node in self._select_nodes(nodes):
            driver = self.drivers.get(node)
            if isinstance(driver, SatelliteDriver) and (
                failure := driver.find_copy_failure(time_us)
            ):
                self.copy_failures.append((node, failure))

    def _end_job(self, time_us: int) -> None:
        for node in self._nodes:
            driver = self.drivers.get(node)
            if driver:
                driver.write_logs()
            has_open_work = driver is None or (
                isinstance(driver, RelayDriver) and driver.has_open_work()
            )
            if self._world.node_table.is_relay(node) and has_open_work:
                reason = "job_ended" if driver else "crash"
                close_contributions(
                    self._storage, format_history_name(self._world, node), time_us, reason
                )
        for relay in self.list_relays():
            relay.cell.trainer.plan = None  # A late result must not reach the closed disk.
        for group in self.groups.values():
            group.stop_all(time_us, "job_ended")
        self._storage.close()

    def _select_nodes(self, ranges: NodeRanges) -> list[int]:
        return [
            node
            for start, stop in ranges
            for node in self._nodes[
                bisect.bisect_left(self._nodes, start) : bisect.bisect_left(self._nodes, stop)
            ]
        ]

    def list_relays(self) -> list[RelayDriver]:
        return [driver for driver in self.drivers.values() if isinstance(driver, RelayDriver)]

    def _schedule_node(self, node: int, time_us: int) -> None:
        if (
            time_us < self._wake_times.get(node, NEVER_US)
            and self.conditions.states[node] == RUNNING
        ):
            self._wake_times[node] = time_us = time_us + -time_us % self._slot_us
            heapq.heappush(self._wake_heap, (time_us, node))

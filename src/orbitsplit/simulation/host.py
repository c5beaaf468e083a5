"""A host runs the nodes of one process, one granted slot at a time.

A slot has two halves. `run_slot` handles the events and says what will be sent, which is all that
the clock needs. `flush_slot` then writes the stores and sends. Training runs between slots.
"""

import bisect
import heapq

from orbitsplit.backends.host_files import HostFiles
from orbitsplit.protocol.context import Effects
from orbitsplit.protocol.messages import Write
from orbitsplit.protocol.observations import Observation
from orbitsplit.simulation import control
from orbitsplit.simulation.cell import Cell
from orbitsplit.simulation.conditions import RUNNING, Conditions
from orbitsplit.simulation.control import Command, EnvelopeBatch, NodeRanges, Report
from orbitsplit.simulation.drivers import Driver, RelayDriver, SatelliteDriver, format_history_name
from orbitsplit.simulation.exchanges import Exchanges, SendFrame
from orbitsplit.simulation.history import close_contributions
from orbitsplit.simulation.links import AnyEnvelope
from orbitsplit.simulation.placement import Placement
from orbitsplit.simulation.sensor_group import SensorGroup
from orbitsplit.simulation.world import World
from orbitsplit.units import NEVER_US, round_up

CommandLog = list[tuple[int, Command]]


class Host:
    def __init__(
        self,
        world: World,
        placement: Placement,
        index: int,
        files: HostFiles,
        send_frame: SendFrame,
        command_log: CommandLog,
    ) -> None:
        """`command_log` holds the commands so far, for a host that replaces a dead one."""
        self._world = world
        self._placement = placement
        self._index = index
        self._files = files
        self._send_frame = send_frame
        self._slot_us = world.timing.slot_us
        self._conditions = Conditions(world)
        for time_us, command in command_log:
            self._conditions.apply_command(time_us, command)
        self._nodes = placement.list_nodes(index)
        self._groups = {
            group: SensorGroup(world, files, group, placement.list_members(group))
            for group in placement.list_groups(index)
        }
        self.exchanges = Exchanges(
            world, self._conditions, placement, index, self._groups, send_frame, self._record_cell
        )
        self._drivers: dict[int, Driver] = {}
        self._installed: Write | None = None
        self._now_us = self._horizon_us = 0
        self._wake_times: dict[int, int] = {}
        self._wake_heap: list[tuple[int, int]] = []  # an entry that differs from the above is stale
        self._due: dict[int, Driver] = {}
        self._unwritten: list[tuple[Driver, Effects]] = []
        self._unsent: dict[int, list[AnyEnvelope]] = {}

    def add_envelopes(self, envelopes: list[AnyEnvelope]) -> None:
        for envelope in envelopes:
            driver = self._drivers.get(envelope.destination)
            if driver and envelope.arrival_us >= self._now_us:  # else its sender timed out
                driver.add_envelope(envelope)
                self._schedule_node(driver.node, envelope.arrival_us)

    def begin_slot(self, time_us: int, horizon_us: int) -> None:
        self._now_us, self._horizon_us = time_us, horizon_us

    def is_ready(self) -> bool:
        """Return whether every cell that holds the clock has reached the slot."""
        while self._get_wake_us() <= self._now_us:
            _, node = heapq.heappop(self._wake_heap)
            del self._wake_times[node]
            driver = self._due[node] = self._drivers[node]
            if isinstance(driver, RelayDriver):
                self._offer_cell(driver)
        return not any(
            isinstance(driver, RelayDriver) and driver.cell.get_pending_us() <= self._now_us
            for driver in self._due.values()
        )

    def run_slot(self) -> Report:
        now_us = self._now_us
        observations: list[tuple[int, Observation]] = []
        due, self._due = self._due, {}
        for node, driver in due.items():
            effects = driver.run_slot(now_us)
            self._unwritten.append((driver, effects))
            observations += [(node, observation) for observation in effects.observations]
            self._schedule_node(node, max(driver.get_wake_us(now_us, self._horizon_us), now_us + 1))
            if isinstance(driver, RelayDriver):
                self._offer_cell(driver)
        for driver in due.values():
            envelopes, driver.links.envelopes = driver.links.envelopes, []
            for envelope in envelopes:
                self._unsent.setdefault(
                    self._placement.node_hosts[envelope.destination], []
                ).append(envelope)
        self.add_envelopes(self._unsent.pop(self._index, []))
        batches = [
            (host, min([envelope.arrival_us for envelope in envelopes]))
            for host, envelopes in self._unsent.items()
        ]
        return Report(self._get_wake_us(), batches, observations)

    def flush_slot(self) -> None:
        unwritten, self._unwritten = self._unwritten, []
        for driver, effects in unwritten:
            driver.write_effects(effects)
        unsent, self._unsent = self._unsent, {}
        for host, envelopes in unsent.items():
            self._send_frame(
                host, EnvelopeBatch(control.create_token(self._index, self._now_us), envelopes), ()
            )

    def run_work(self) -> None:
        self.exchanges.run_work(self._now_us, self._horizon_us)

    def apply_commands(self, time_us: int, commands: list[Command]) -> Report:
        for command in commands:
            self._apply_command(time_us, command)
        return Report(self._get_wake_us(), [], [])

    def _apply_command(self, time_us: int, command: Command) -> None:
        if isinstance(command, control.MoveSensors):
            self._move_sensors(time_us, command)
            return
        self._conditions.apply_command(time_us, command)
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
                for relay in self._list_relays():
                    relay.machine.is_stopped = True
            case control.EndJob():
                self._end_job(time_us)
        if isinstance(command, control.StopNodes | control.SetPaused | control.SetLinkFault):
            for node, driver in self._drivers.items():
                driver.have_rates_changed = True
                if driver.links.get_wake_us() != NEVER_US:
                    self._schedule_node(node, time_us)

    def _start_nodes(self, time_us: int, nodes: NodeRanges) -> None:
        world, installed = self._world, self._installed
        members = {member.satellite for member in installed.record.members} if installed else ()
        for node in self._select_nodes(nodes):
            if node < world.names.satellite_count:
                write = installed if node in members else None
                self._drivers[node] = SatelliteDriver(
                    world, self._conditions, self._files, node, time_us, write
                )
            else:
                self._drivers[node] = RelayDriver(
                    world, self._conditions, self._files, node, time_us
                )
            self._schedule_node(node, time_us)
        self._installed = None
        for group in self._groups.values():
            group.start_sensors(time_us, group.select_members(nodes))

    def _stop_nodes(self, time_us: int, command: control.StopNodes) -> None:
        for node in self._select_nodes(command.nodes):
            if isinstance(driver := self._drivers.pop(node, None), RelayDriver):
                driver.discard_early_result(time_us)
            self._wake_times.pop(node, None)
            self.exchanges.remove_cell(node - self._world.names.satellite_count)
            self._files.close_disk(node, time_us, command.disk)
        for group in self._groups.values():
            group.stop_sensors(time_us, group.select_members(command.nodes), "crash")

    def _pause_nodes(self, time_us: int, command: control.SetPaused) -> None:
        for node in self._select_nodes(command.nodes):
            driver = self._drivers.get(node)
            if driver and command.is_paused:
                driver.cut_links(time_us)
                self._wake_times.pop(node, None)
                self.exchanges.runnable.pop(node - self._world.names.satellite_count, None)
            elif driver:
                if isinstance(driver, RelayDriver):
                    driver.cell.skip_to(time_us)
                self._schedule_node(node, time_us)

    def _move_sensors(self, time_us: int, command: control.MoveSensors) -> None:
        states = [
            state
            for group in self._groups.values()
            for state in group.prepare_moves(time_us, group.select_members(command.nodes))
        ]
        self._conditions.apply_command(time_us, command)
        for state in states:
            state.apply_move(time_us)
        if relays := self._list_relays():
            sensors = {
                node - self._conditions.first_sensor for node in control.unpack_nodes(command.nodes)
            }
            for driver in relays:
                driver.cell.cut_links(time_us, sensors)

    def _end_job(self, time_us: int) -> None:
        for node in self._nodes:
            driver = self._drivers.get(node)
            if driver:
                driver.write_logs()
            has_open_work = driver is None or (
                isinstance(driver, RelayDriver) and driver.machine.contribution
            )
            if node >= self._world.names.satellite_count and has_open_work:
                reason = "job_ended" if driver else "crash"
                close_contributions(
                    self._files, format_history_name(self._world, node), time_us, reason
                )
        for group in self._groups.values():
            group.stop_all(time_us, "job_ended")
        self._files.close()

    def _select_nodes(self, ranges: NodeRanges) -> list[int]:
        return [
            node
            for start, stop in ranges
            for node in self._nodes[
                bisect.bisect_left(self._nodes, start) : bisect.bisect_left(self._nodes, stop)
            ]
        ]

    def _list_relays(self) -> list[RelayDriver]:
        return [driver for driver in self._drivers.values() if isinstance(driver, RelayDriver)]

    def _record_cell(self, cell: Cell) -> None:
        driver = self._drivers[self._world.names.satellite_count + cell.relay]
        driver.write_logs()
        if isinstance(driver, RelayDriver):
            driver.store_result_early(self._horizon_us)

    def _offer_cell(self, driver: RelayDriver) -> None:
        cell = driver.cell
        if not cell.exchange and cell.get_pending_us() <= cell.get_limit_us(
            self._now_us, self._horizon_us
        ):
            self.exchanges.runnable[cell.relay] = cell

    def _schedule_node(self, node: int, time_us: int) -> None:
        if (
            time_us < self._wake_times.get(node, NEVER_US)
            and self._conditions.states[node] == RUNNING
        ):
            self._wake_times[node] = time_us = round_up(time_us, self._slot_us)
            heapq.heappush(self._wake_heap, (time_us, node))

    def _get_wake_us(self) -> int:
        heap = self._wake_heap
        while heap and self._wake_times.get(heap[0][1]) != heap[0][0]:
            heapq.heappop(heap)
        return heap[0][0] if heap else NEVER_US

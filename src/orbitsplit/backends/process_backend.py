"""The backend that runs a job in many processes.

The coordinator wakes only the hosts that have events in a slot, and waits for their reports. A
report names the host's batches of envelopes, and the next grant tells each receiver to wait for
them. A batch of small messages travels inside those two frames instead (journal/wake-ups.md).
"""

import heapq
import time
from collections.abc import Callable, Collection, Iterable
from functools import partial
from typing import Any

from orbitsplit.backends import frames
from orbitsplit.backends.spawner import Spawner
from orbitsplit.backends.transport import Connection
from orbitsplit.errors import CohortSplitError, HostDiskFullError, JobError
from orbitsplit.protocol.observations import Observation
from orbitsplit.records.member_values import create_frame_decoder
from orbitsplit.simulation import control
from orbitsplit.simulation.control import Command, CommandLog, Horizon, NodeRanges
from orbitsplit.simulation.placement import Placement
from orbitsplit.units import NEVER_US

IDLE_INTERVAL_S = 0.25
MAX_DEFERRAL_S = 0.02  # of reading from a host that has failed, or that is blocked on a long report
MAX_CONCURRENT_KILL_COUNT = 4  # of standing hosts. Each needs a further process until its exit.
_decode = create_frame_decoder(frames.CoordinatorFrame)


class ProcessBackend:
    def __init__(
        self,
        placement: Placement,
        spawner: Spawner,
        handle_idle: Callable[[], None],
        answer_call: Callable[[str, memoryview], bytes] | None = None,
    ) -> None:
        """`handle_idle` is called several times a second while the hosts keep the clock waiting.

        `answer_call` computes the result of a standing host's `PluginCall`.
        """
        self._answer_call = answer_call
        self._placement = placement
        self._spawner = spawner
        self._handle_idle = handle_idle
        self._poller = spawner.poller
        self._connections: dict[int, Connection] = {}  # of the live hosts
        self._wake_times = [NEVER_US] * placement.host_count
        self._wake_heap: list[tuple[int, int]] = []
        self._tokens: list[list[int]] = [[] for _ in range(placement.host_count)]
        self._batches: list[list[bytes]] = [[] for _ in range(placement.host_count)]
        self._time_us = 0
        self._awaited: dict[int, None] = {}  # in the order of their requests
        self._is_shared = spawner.start_request.is_shared
        self._defers_reading = self._is_shared and not spawner.start_request.calls_plugins
        self._observations: list[tuple[int, Observation]] = []
        self._dead_hosts: list[int] = []
        self.cpu_times_s: dict[int, float] = {}  # by host, as of the last commands
        self.spilled_byte_count = 0
        self._command_log: CommandLog = []
        try:
            self._start_hosts(list(range(placement.host_count)))
        except BaseException:
            self.close()
            raise

    def get_wake_us(self) -> int:
        heap = self._wake_heap
        while heap and self._wake_times[heap[0][1]] != heap[0][0]:
            heapq.heappop(heap)
        return heap[0][0] if heap else NEVER_US

    def run_slot(self, time_us: int, horizon: Horizon) -> list[tuple[int, Observation]]:
        self._time_us = time_us
        heap = self._wake_heap
        while heap and heap[0][0] <= time_us:
            wake_us, host = heapq.heappop(heap)
            if self._wake_times[host] != wake_us:
                continue
            self._wake_times[host] = NEVER_US
            if connection := self._connections.get(host):
                grant = frames.Grant(time_us, horizon, self._tokens[host], self._batches[host])
                self._tokens[host], self._batches[host], self._awaited[host] = [], [], None
                connection.send_frame(grant)
        self._collect_reports(self._defers_reading)
        observations, self._observations = self._observations, []
        return observations

    def apply_commands(self, time_us: int, commands: list[Command]) -> None:
        shared: list[Command] = [
            command for command in commands if not isinstance(command, control.InstallRecord)
        ]
        self._command_log += [(time_us, command) for command in shared]
        installed_hosts = {
            self._placement.node_hosts[member.satellite]
            for command in commands
            if isinstance(command, control.InstallRecord)
            for member in command.write.record.members
        }
        for host in self._list_recipients(commands):
            self._awaited[host] = None
            self._connections[host].send_frame(
                frames.CommandBatch(time_us, commands if host in installed_hosts else shared)
            )
        self._collect_reports(self._defers_reading)

    def kill_processes(self, time_us: int, nodes: Collection[int]) -> None:
        placement = self._placement
        hosts = {placement.node_hosts[node] for node in nodes if node in placement.node_hosts}
        victims = [
            host
            for host in sorted(hosts)
            if len(placement.list_nodes(host)) == 1 and not placement.list_groups(host)
        ]
        if not victims:
            return
        self.apply_commands(time_us, [])  # what is due by now is stored and sent
        if self._is_shared:
            self._kill_standing_hosts(victims)
        else:
            self._replace_hosts([host for host in victims if host in self._connections])

    def replace_dead_hosts(self, time_us: int) -> list[tuple[NodeRanges, str]]:
        if not self._dead_hosts:
            return []
        self.apply_commands(time_us, [])  # nothing more is on its way to the dead
        hosts, self._dead_hosts = self._dead_hosts, []
        for tokens in self._tokens:
            tokens[:] = [token for token in tokens if frames.get_token_sender(token) not in hosts]
        self._replace_hosts(hosts)
        moved_hosts = self._spawner.take_moved_hosts()
        ranges = {host: self._placement.list_ranges(host) for host in hosts}
        # A lost machine's hosts are one fault, which also saves a barrier for each.
        erased = sorted(entry for host in hosts if host in moved_hosts for entry in ranges[host])
        faults = [(ranges[host], "intact") for host in hosts if host not in moved_hosts]
        return [*faults, (erased, "empty")] if erased else faults

    def describe_processes(self) -> list[dict[str, Any]]:
        return self._spawner.describe_processes()

    def close(self) -> None:
        self._spawner.close()
        for connection in self._connections.values():
            connection.close()
        self._connections.clear()

    def _list_recipients(self, commands: list[Command]) -> Iterable[int]:
        match commands:
            case [control.ConfirmCopies(nodes)]:  # It changes no other host's conditions.
                hosts = map(self._placement.node_hosts.get, control.unpack_nodes(nodes))
                return sorted(self._connections.keys() & hosts)
        return self._connections

    def _kill_standing_hosts(self, hosts: list[int]) -> None:
        for start in range(0, len(hosts), MAX_CONCURRENT_KILL_COUNT):
            for host in hosts[start : start + MAX_CONCURRENT_KILL_COUNT]:
                self._awaited[host], self._wake_times[host] = None, NEVER_US
                self._connections[host].send_frame(frames.KillNodes(self._command_log))
            self._collect_reports()

    def _replace_hosts(self, hosts: list[int]) -> None:
        self._spawner.kill_hosts(hosts)
        for host in hosts:
            if connection := self._connections.pop(host, None):
                connection.close()
            self._tokens[host], self._batches[host], self._wake_times[host] = [], [], NEVER_US
        self._start_hosts(hosts)
        for host in hosts:
            if host in self._connections:
                self._announce_change(host, self._connections, is_alive=True)
        for host in self._dead_hosts:
            self._announce_change(host, hosts, is_alive=False)
        self.apply_commands(self._time_us, [])  # every host has dropped its old connections

    def _start_hosts(self, hosts: list[int]) -> None:
        for host, stream in zip(
            hosts, self._spawner.start_hosts(hosts, self._command_log), strict=True
        ):
            self._connections[host] = Connection(
                stream,
                self._poller,
                partial(self._handle_frame, host),
                partial(self._handle_death, host),
            )
            self._connections[host].send_frame(self._spawner.start_request)
        self._awaited.update(dict.fromkeys(hosts))
        self._collect_reports()

    def _announce_change(self, changed_host: int, hosts: Iterable[int], is_alive: bool) -> None:
        self._broadcast_frame(frames.PeerChanged(changed_host, is_alive, self._time_us), hosts)

    def _broadcast_frame(self, frame: control.Frame, hosts: Iterable[int]) -> None:
        for host in hosts:
            if connection := self._connections.get(host):
                connection.send_frame(frame)

    def _collect_reports(self, defers_reading: bool = False) -> None:
        """`defers_reading` saves wake-ups, at the price of reading later: it suits a sweep."""
        checked_s = time.monotonic()
        while self._awaited:
            if defers_reading and len(self._awaited) > 1:
                # Each report would wake this process, but only the last lets it continue.
                self._connections[next(reversed(self._awaited))].poll_input(MAX_DEFERRAL_S)
            self._poller.dispatch_events(IDLE_INTERVAL_S)
            if (now_s := time.monotonic()) - checked_s < IDLE_INTERVAL_S:
                continue
            checked_s = now_s
            self._handle_idle()

    def _handle_frame(self, host: int, header: memoryview, payload: memoryview) -> None:
        frame = _decode(header)
        if isinstance(frame, frames.HostFailure):
            if frame.split_labels is not None:
                raise CohortSplitError(frame.message, frame.split_labels)
            raise (
                HostDiskFullError(frame.message, host)
                if frame.is_disk_full
                else JobError(frame.message)
            )
        if isinstance(frame, frames.PluginCall):
            if self._answer_call is None:
                raise JobError(f"host {host} called {frame.path}, but it is no standing host")
            result = self._answer_call(frame.path, payload)
            self._connections[host].send_frame(frames.PluginResult(), [result])
            return
        self._awaited.pop(host, None)
        self._schedule_host(host, frame.wake_us)
        if frame.cpu_time_s:
            self.cpu_times_s[host] = frame.cpu_time_s
        for destination, arrival_us, batch in frame.batches:
            if batch:
                self._batches[destination].append(batch)
            else:
                self._tokens[destination].append(frames.create_token(host, self._time_us))
            self._schedule_host(destination, arrival_us)
        self._observations += frame.observations
        self.spilled_byte_count += frame.spilled_byte_count

    def _handle_death(self, host: int) -> None:
        self._spawner.handle_death(host)
        del self._connections[host]
        self._awaited.pop(host, None)
        self._dead_hosts.append(host)
        self._announce_change(host, self._connections, is_alive=False)

    def _schedule_host(self, host: int, time_us: int) -> None:
        if time_us < self._wake_times[host]:
            self._wake_times[host] = time_us
            heapq.heappush(self._wake_heap, (time_us, host))

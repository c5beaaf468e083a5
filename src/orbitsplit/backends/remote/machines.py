"""The root's view of a job's machines: it starts hosts there, and keeps their logs."""

import contextlib
import socket
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path
from typing import Any

import msgspec

from orbitsplit.backends.descriptions import describe_process
from orbitsplit.backends.frames import StartJob
from orbitsplit.backends.host_files import LogFiles
from orbitsplit.backends.processes import read_cpu_name
from orbitsplit.backends.remote import frames, wire
from orbitsplit.backends.remote.agent_pool import (
    MAX_THREAD_COUNT,
    AgentGroup,
    AgentPool,
    compute_fence_timeout_s,
)
from orbitsplit.backends.remote.disks import ClusterDisks
from orbitsplit.backends.remote.machine_placement import MachinePlacement, place_on_machines
from orbitsplit.backends.transport import MAX_POLL_TIMEOUT_S, Connection, Poller
from orbitsplit.errors import HostDiskFullError, JobError, MachineFullError, MachinesLostError
from orbitsplit.records.machine import record_machine
from orbitsplit.simulation.control import CommandLog
from orbitsplit.simulation.progress import Progress
from orbitsplit.simulation.world import World
from orbitsplit.user_code.workspace import get_workspace

OPEN_LOG_COUNT = 48
_decode_request = msgspec.msgpack.Decoder(frames.RootRequest).decode


class ClusterSpawner:
    """The hosts of a lost machine restart on the others, with empty disks."""

    def __init__(
        self, world: World, process_limit: int, run_directory: Path, group: AgentGroup
    ) -> None:
        self._world = world
        self._credentials = group.credentials
        self._timeout_s = min(
            compute_fence_timeout_s(world.scenario.runtime.hang_timeout_s), MAX_POLL_TIMEOUT_S
        )
        self.poller = Poller()
        self.start_request = StartJob()
        self.logs = LogFiles(run_directory, OPEN_LOG_COUNT)
        self._endpoints: dict[int, frames.Endpoint] = {}
        self._connections: dict[int, tuple[socket.socket, Connection]] = {}  # control and logs
        self._descriptions: dict[int, dict[str, Any]] = {}
        self._moved_hosts: set[int] = set()
        self._fenced_hosts: set[int] = set()  # since the last slot
        self._submissions: set[tuple[int, int]] = set()  # relays, with the times of their reports
        self.has_collected_disks = False  # from every machine, by `close`
        self._agents = agents = AgentPool(group, self._timeout_s, self._fence_machine)
        self._disks = ClusterDisks(run_directory, agents)
        self._disks.collect_inherited()
        agents.release_narrower_machines()
        machines = {index: agents.descriptions[index] for index in agents.list_live_machines()}
        for machine in machines.values():
            record_machine(run_directory, machine.identity)
        core_counts = {index: machine.core_count for index, machine in machines.items()}
        self.placement = place_on_machines(world, process_limit, list(core_counts.values()))
        self._machine_placement = MachinePlacement(world, self.placement, core_counts)
        self._machines = self._machine_placement.machines
        self._tolerated_loss_count = agents.lost_count + self._machine_placement.can_lose_machine()

    def distribute_disks(self) -> None:
        """Move the disks from the run directory to the machines, before any host starts."""
        self._disks.distribute_disks(self._map_nodes())

    def start_hosts(self, hosts: list[int], command_log: CommandLog) -> list[socket.socket]:
        while missing := [host for host in hosts if not self._is_reachable(host)]:
            self.kill_hosts(missing)
            self._disks.record_owners()
            self._start_missing_hosts(missing, command_log)
        started = frames.EndpointsChanged({host: self._endpoints[host] for host in hosts})
        for host, (_, logs) in self._connections.items():
            is_new = host in started.endpoints
            logs.send_frame(frames.EndpointsChanged(self._endpoints) if is_new else started)
        return [self._connections[host][0] for host in hosts]

    def kill_hosts(self, hosts: list[int]) -> None:
        running = [host for host in hosts if host in self._connections]
        requests = {
            machine: frames.KillHosts(group)
            for machine, group in self._group_hosts(running).items()
        }
        self._agents.call_agents(requests, None, self._timeout_s)
        for host in running:
            self._fence_host(host)
            del self._endpoints[host], self._connections[host]

    def handle_death(self, host: int) -> None:
        """Its replacement reports a lost machine."""

    def take_moved_hosts(self) -> set[int]:
        hosts, self._moved_hosts = self._moved_hosts, set()
        return hosts

    def describe_processes(self) -> list[dict[str, Any]]:
        return [self._descriptions[host] for host in sorted(self._connections)]

    def summarize_machines(self) -> dict[str, Any]:
        """Return the keys of summary.json. The root counts too, because it evaluates."""
        machines = self._agents.descriptions
        cpu_names = {read_cpu_name(), *(machine.identity.cpu for machine in machines.values())}
        return {
            "machine_count": len(machines),
            "lost_machine_count": self._agents.lost_count,
            "cpu_types": sorted(cpu_names),
        }

    def leave_full_machine(self, error: HostDiskFullError) -> None:
        """Raise MachineFullError, unless no other machine is left."""
        if len(self._agents.list_live_machines()) > 1:
            raise MachineFullError(f"a worker's disk is full: {error}", self._machines[error.host])

    def get_lost_machine_count(self) -> int:
        return self._agents.lost_count

    def may_have_lost_versions(self) -> bool:
        """Return whether the lost machines may have had every copy of a version."""
        return self._agents.lost_count > self._tolerated_loss_count

    def probe_machines(self) -> None:
        self._agents.probe_machines()

    def collect_changes(self) -> None:
        self._agents.collect_changes()

    def collect_round_files(self, progress: Progress) -> None:
        """Store what the rounds of this slot's new uploads have read and written.

        Raise MachinesLostError if such a relay's machine is lost first, since its upload can arrive.
        """
        if not get_workspace():
            return
        former, times_us = self._submissions, progress.relay_progress_us.items()
        self._submissions = {
            item for item in times_us if progress.relay_activities[item[0]] == "submitting"
        }
        nodes = (
            self._world.node_table.get_relay_node(relay) for relay, _ in self._submissions - former
        )
        if hosts := {self.placement.node_hosts[node] for node in nodes}:
            self._agents.collect_changes()
        if hosts & self._fenced_hosts:
            raise MachinesLostError(self._agents.lost_count)
        self._fenced_hosts.clear()

    def prepare_world(self, time_us: int) -> None:
        self._agents.notify_all(frames.PrepareWorld(time_us))

    def collect_disks(self) -> None:
        """Copy the nodes' disks into the run directory. No node is running."""
        self._disks.collect_current(self._map_nodes())

    def close(self) -> None:
        self.kill_hosts(list(self._connections))
        self._agents.collect_changes()
        self.has_collected_disks = self._disks.release_machines(self._map_nodes())
        self._agents.close()
        self.logs.close()

    def _map_nodes(self) -> dict[str, int]:
        return {
            self._world.node_table.format_name(node): self._machines[host]
            for node, host in self.placement.node_hosts.items()
        }

    def _group_hosts(self, hosts: list[int]) -> dict[int, list[int]]:
        hosts_by_machine: dict[int, list[int]] = {}
        for host in hosts:
            hosts_by_machine.setdefault(self._machines[host], []).append(host)
        return hosts_by_machine

    def _is_reachable(self, host: int) -> bool:
        return host in self._connections and self._agents.is_live(self._machines[host])

    def _start_missing_hosts(self, hosts: list[int], command_log: CommandLog) -> None:
        for host in hosts:
            if not self._agents.is_live(self._machines[host]):
                self._machine_placement.move_host(host, self._agents.list_live_machines())
                if host in self._descriptions:  # it has run before
                    self._moved_hosts.add(host)
        placement, hosts_by_machine = self.placement, self._group_hosts(hosts)
        requests = {
            machine: frames.StartHosts(
                list(placement.node_hosts.values()), placement.group_hosts, group, command_log
            )
            for machine, group in hosts_by_machine.items()
        }
        replies = self._agents.call_agents(requests, list[tuple[frames.Endpoint, int]])
        with ThreadPoolExecutor(MAX_THREAD_COUNT) as pool:
            started = [
                (host, endpoint, pool.submit(self._connect_host, endpoint.address, port))
                for machine, entries in replies.items()
                for host, (endpoint, port) in zip(hosts_by_machine[machine], entries, strict=True)
            ]
        for host, endpoint, future in started:
            try:
                control, logs = future.result()
            except OSError as error:
                self._agents.drop_machine(self._machines[host], error)
                continue
            self._endpoints[host] = endpoint
            connection = Connection(logs, self.poller, partial(self._serve_request, host))
            self._connections[host] = (control, connection)
            description = describe_process(self._world, placement, host, endpoint.pid)
            self._descriptions[host] = description | {"host": endpoint.address}

    def _connect_host(self, address: str, port: int) -> list[socket.socket]:
        return [
            wire.connect_listener(address, port, self._credentials, self._timeout_s).stream
            for _ in range(2)
        ]

    def _fence_machine(self, machine: int) -> None:
        for host in self._connections:
            if self._machines[host] == machine:
                self._fenced_hosts.add(host)
                self._fence_host(host)

    def _fence_host(self, host: int) -> None:
        """Accept no more rows from `host`, and let the coordinator see it as dead."""
        control, logs = self._connections[host]
        with contextlib.suppress(OSError):
            control.shutdown(socket.SHUT_RDWR)
        logs.close()

    def _serve_request(self, host: int, header: memoryview, payload: memoryview) -> None:
        request, connection = _decode_request(header), self._connections[host][1]
        self._agents.progress_count += 1
        try:
            if isinstance(request, frames.ReadLog):
                connection.send_frame(frames.LogContent(self.logs.read_file(request.name)))
                return
            if isinstance(request, frames.WriteFile):
                self.logs.write_file(request.name, request.data)
                return
            for name, rows in request.payloads.items():
                self.logs.get_writer(name).write_payload(rows)
        except OSError as error:  # not to be mistaken for a failure of the connection
            raise JobError(f"the log of host {host}: {error}") from error
        if request.sequence:
            connection.send_frame(frames.LogsAppended(request.sequence))

"""The root's view of the machines: where each host runs, and what happens when one is lost."""

import contextlib
import shutil
import socket
import tempfile
from collections.abc import Mapping
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path
from typing import Any

import msgspec

from orbitsplit.errors import JobError
from orbitsplit.protocol.record import DOMAIN_COUNT
from orbitsplit.runtime.cluster import wire
from orbitsplit.runtime.fleet import describe_process
from orbitsplit.runtime.host import CommandLog
from orbitsplit.runtime.host_files import LogFiles
from orbitsplit.runtime.placement import Placement, assign_satellites
from orbitsplit.runtime.transport import Connection, Poller
from orbitsplit.runtime.world import World

MAX_CLUSTER_HOST_COUNT = 450  # the root has two connections to each, within 1,024 descriptors
START_TIMEOUT_S = 300.0
OPEN_LOG_COUNT = 64
_decode_request = msgspec.msgpack.Decoder(wire.RootRequest).decode


class AgentGroup(msgspec.Struct, frozen=True):
    addresses: tuple[tuple[str, int], ...]
    secret: bytes


def assign_machines(world: World, placement: Placement, machine_count: int) -> list[int]:
    """Return a machine for each host. A relay shares one with its home sensors."""
    satellite_count, group_count = world.names.satellite_count, len(placement.group_hosts)
    is_spread = world.scenario.runtime.satellite_placement == "spread"
    satellite_machines = assign_satellites(satellite_count, machine_count if is_spread else 1)
    machines = []
    for host in range(placement.host_count):
        nodes = placement.list_nodes(host)
        if nodes and nodes[0] < satellite_count:
            has_two_domains = (
                len({node % DOMAIN_COUNT for node in nodes if node < satellite_count}) > 1
            )
            machines.append(
                host % machine_count
                if has_two_domains and is_spread
                else satellite_machines[nodes[0]]
            )
        else:
            group = (
                (nodes[0] - satellite_count) % group_count
                if nodes
                else placement.list_groups(host)[0]
            )
            machines.append(group * machine_count // group_count)
    return machines


class ClusterSpawner:
    """A machine that does not answer is dropped for good. Its hosts restart on the others."""

    def __init__(
        self,
        world: World,
        placement: Placement,
        process_limit: int,
        run_directory: Path,
        agents: AgentGroup,
    ) -> None:
        self._world = world
        self._placement = placement
        self._process_limit = process_limit
        self._directory = run_directory
        self._group = agents
        self._timeout_s = world.scenario.runtime.hang_timeout_s
        self.poller = Poller()
        self._logs = LogFiles(run_directory, OPEN_LOG_COUNT)
        self._agents: dict[int, wire.RequestStream] = {}
        for machine, (address, port) in enumerate(agents.addresses):
            with contextlib.suppress(OSError):
                self._agents[machine] = wire.connect_agent(
                    address, port, agents.secret, START_TIMEOUT_S
                )
        self.cpu_names = sorted(
            set(self._call_agents(dict.fromkeys(self._agents, wire.DescribeCpu()), str).values())
        )
        live = self._list_live_machines()
        self._machines = [live[index] for index in assign_machines(world, placement, len(live))]
        self._endpoints: dict[int, wire.Endpoint] = {}
        self._connections: dict[int, tuple[socket.socket, Connection]] = {}
        self._descriptions: dict[int, dict[str, Any]] = {}
        self.collect_disks()
        self._distribute_disks()

    def start_hosts(self, hosts: list[int], command_log: CommandLog) -> list[socket.socket]:
        while missing := [host for host in hosts if host not in self._connections]:
            hosts_by_machine: dict[int, list[int]] = {}
            for host in missing:
                hosts_by_machine.setdefault(self._choose_machine(host), []).append(host)
            requests = {
                machine: wire.StartHosts(self._process_limit, group, command_log)
                for machine, group in hosts_by_machine.items()
            }
            replies = self._call_agents(requests, list[tuple[wire.Endpoint, int]])
            started: list[tuple[int, wire.Endpoint, int]] = [
                (host, entry[0], entry[1])
                for machine, entries in replies.items()
                for host, entry in zip(hosts_by_machine[machine], entries, strict=True)
            ]
            with ThreadPoolExecutor(32) as pool:
                streams = list(
                    pool.map(lambda entry: self._connect_host(entry[1].address, entry[2]), started)
                )
            for (host, endpoint, _), pair in zip(started, streams, strict=True):
                if pair:
                    self._register_host(host, endpoint, *pair)
                else:
                    self._drop_machine(self._machines[host])
        return [self._connections[host][0] for host in hosts]

    def kill_hosts(self, hosts: list[int]) -> None:
        requests: dict[int, wire.KillHosts] = {}
        for host in hosts:
            requests.setdefault(self._machines[host], wire.KillHosts([])).hosts.append(host)
        self._call_agents(requests, None, self._timeout_s)
        for host in hosts:
            self._endpoints.pop(host, None)
            if connections := self._connections.pop(host, None):
                with contextlib.suppress(OSError):
                    connections[0].shutdown(socket.SHUT_RDWR)  # the coordinator sees it as dead
                connections[1].close()

    def list_stopped_hosts(self) -> list[int]:
        replies = self._call_agents(
            dict.fromkeys(self._agents, wire.ListStopped()), list[int], self._timeout_s
        )
        lost = [host for host in self._connections if self._machines[host] not in self._agents]
        return lost + [host for hosts in replies.values() for host in hosts]

    def describe_processes(self) -> list[dict[str, Any]]:
        return [self._descriptions[host] for host in sorted(self._connections)]

    def prepare_world(self, time_us: int) -> None:
        for agent in self._agents.values():
            with contextlib.suppress(OSError):  # the next call finds the machine lost
                agent.send(wire.PrepareWorld(time_us))

    def collect_disks(self) -> None:
        """Copy the nodes' disks into the run directory. Of two copies, the later written stays."""
        archives = self._call_agents(dict.fromkeys(self._agents, wire.ReadDisks()), bytes)
        for archive in archives.values():
            with tempfile.TemporaryDirectory(dir=self._directory) as staging:
                wire.unpack_files(Path(staging), archive)
                for source in Path(staging).glob("nodes/*"):
                    target = self._directory / "nodes" / source.name
                    if _get_write_time(source) >= _get_write_time(target):
                        shutil.rmtree(target, ignore_errors=True)
                        source.rename(target)

    def close(self) -> None:
        self.kill_hosts(list(self._connections))
        self.collect_disks()
        self._call_agents(dict.fromkeys(self._agents, wire.RemoveFiles()), None)
        for machine in list(self._agents):
            self._drop_machine(machine)
        self._logs.close()

    def _distribute_disks(self) -> None:
        directories: dict[int, list[Path]] = {machine: [] for machine in self._agents}
        for node, host in enumerate(self._placement.node_hosts):
            directory = self._directory / "nodes" / self._world.names.format(node)
            if _get_write_time(directory):
                directories[self._choose_machine(host)].append(directory)
        self._call_agents(
            {
                machine: wire.ReplaceDisks(wire.pack_files(self._directory, paths))
                for machine, paths in directories.items()
            },
            None,
        )

    def _list_live_machines(self) -> list[int]:
        if not self._agents:
            raise JobError(
                f"none of the machines {[address for address, _ in self._group.addresses]} answers"
            )
        return sorted(self._agents)

    def _choose_machine(self, host: int) -> int:
        if self._machines[host] not in self._agents:
            live = self._list_live_machines()
            self._machines[host] = live[
                assign_machines(self._world, self._placement, len(live))[host]
            ]
        return self._machines[host]

    def _connect_host(self, address: str, port: int) -> tuple[socket.socket, socket.socket] | None:
        try:
            control, requests = (
                wire.connect_agent(address, port, self._group.secret, self._timeout_s).stream
                for _ in range(2)
            )
        except OSError:
            return None
        return control, requests

    def _register_host(
        self, host: int, endpoint: wire.Endpoint, control: socket.socket, requests: socket.socket
    ) -> None:
        self._endpoints[host] = endpoint
        self._connections[host] = (
            control,
            Connection(requests, self.poller, partial(self._serve_request, host)),
        )
        self._descriptions[host] = describe_process(
            self._world, self._placement, host, endpoint.pid
        ) | {"host": endpoint.address}

    def _serve_request(self, host: int, header: memoryview, payload: memoryview) -> None:
        request, connection = _decode_request(header), self._connections[host][1]
        if isinstance(request, wire.FindHost):
            connection.send_frame(self._endpoints.get(request.host))
        elif isinstance(request, wire.ReadLog):
            connection.send_frame(self._logs.read_bytes(request.name))
        else:
            try:
                self._logs.get_writer(request.name).write_frames(request.frame)
            except OSError as error:  # not to be mistaken for a failure of the connection
                raise JobError(f"{request.name}: {error}") from error
            if request.needs_reply:
                connection.send_frame(None)

    def _call_agents(
        self, requests: Mapping[int, object], reply_type: Any, timeout_s: float = START_TIMEOUT_S
    ) -> dict[int, Any]:
        """Send all `requests`, then return the reply of each machine that is still there."""
        replies = {}
        for is_reply in (False, True):
            for machine, request in requests.items():
                if agent := self._agents.get(machine):
                    try:
                        agent.stream.settimeout(timeout_s)
                        if is_reply:
                            replies[machine] = agent.receive(reply_type)
                        else:
                            agent.send(request)
                    except OSError:
                        self._drop_machine(machine)
        return replies

    def _drop_machine(self, machine: int) -> None:
        if agent := self._agents.pop(machine, None):
            agent.stream.close()


def _get_write_time(directory: Path) -> float:
    return max((path.stat().st_mtime for path in directory.glob("*")), default=0.0)

"""The process that starts, kills and stores one machine's hosts for the root.

Its standard input is an encoded `AgentSettings`. It exits when the root's connection closes, and
its hosts die with it. Their disks stay, so that a resumed job can collect them.
"""

import contextlib
import gc
import os
import resource
import shutil
import socket
import sys
from functools import partial
from pathlib import Path

import msgspec

from orbitsplit.backends.build_identity import SOURCE_DIGEST
from orbitsplit.backends.forking import ChildTable
from orbitsplit.backends.isolation import build_isolated_world
from orbitsplit.backends.machine_identity import describe_machine
from orbitsplit.backends.remote import frames, wire
from orbitsplit.backends.remote.archive import Archive, pack_files, unpack_files
from orbitsplit.backends.remote.reachability import Reachability
from orbitsplit.backends.remote.remote_host import run_remote_host
from orbitsplit.backends.remote.tls import create_context
from orbitsplit.backends.socket_directory import SocketDirectory, open_short_path
from orbitsplit.backends.step_progress import StepTimes, create_table_file, get_step_time_ns
from orbitsplit.backends.transport import Poller, RequestStream
from orbitsplit.backends.watchdog import Watchdog
from orbitsplit.backends.workers.pool import PoolSettings, WorkerPool
from orbitsplit.backends.workers.sizing import choose_pool_size
from orbitsplit.records.layout import NODE_DIRECTORY
from orbitsplit.scenario.loading import read_task_scenario
from orbitsplit.simulation.placement import create_placement
from orbitsplit.system_limits import count_cores
from orbitsplit.user_code.input_check import check_task_inputs
from orbitsplit.user_code.remote_changes import create_change_sender
from orbitsplit.user_code.task_workspace import enter_workspace, read_plan

ROOT_TIMEOUT_S = 600.0
INHERITED_NAME = "inherited"


class AgentSettings(msgspec.Struct):
    directory: str  # RUN/ATTEMPT/AGENT, where AGENT is the agent's unique id
    scenario_path: str
    listener_descriptor: int
    credentials: wire.Credentials
    source_digest: str  # the launcher's


class Agent:
    def __init__(self, settings: AgentSettings, listener: socket.socket) -> None:
        """The other agents probe `listener`, which outlives every host of this machine."""
        self._directory = directory = Path(settings.directory)
        self._listener = listener
        self._address = listener.getsockname()[0]
        self._credentials = credentials = settings.credentials
        for name in ("cache", NODE_DIRECTORY, INHERITED_NAME):
            (directory / name).mkdir()
        self._inherit_attempts()
        scenario = read_task_scenario(Path(settings.scenario_path).parent)
        check_task_inputs(scenario, Path(settings.scenario_path).parent)
        self._world = build_isolated_world(scenario, directory / "cache")
        self._world.prepare_until(0)
        self._reachability = Reachability(scenario.runtime.hang_timeout_s)
        self._children = ChildTable()
        self._watchdog = Watchdog(os.getpid())
        self._resources = contextlib.ExitStack()
        self._pool_poller = Poller()
        self._sender = create_change_sender()
        self._pool_directory: Path | None = None
        if credentials.tls:
            create_context(credentials.tls, False)  # the hosts inherit it
        gc.freeze()

    def serve_requests(self, root: RequestStream) -> None:
        while True:
            request = root.receive(frames.AgentRequest)
            if isinstance(request, frames.PrepareWorld):
                self._world.prepare_until(request.time_us)
            else:
                root.send(self._handle_request(request))

    def close(self) -> None:
        self._resources.close()

    def _inherit_attempts(self) -> None:
        """Move the run's earlier directories, so that a host that outlived its root loses its disk."""
        attempt_directory = self._directory.parent
        for path in attempt_directory.parent.iterdir():
            if path != attempt_directory:
                with contextlib.suppress(FileNotFoundError):  # another agent here was first
                    path.rename(self._directory / INHERITED_NAME / path.name)

    def _handle_request(self, request: frames.AgentRequest) -> object:
        directory = self._directory
        match request:
            case frames.DescribeMachine():
                core_count = count_cores()
                return frames.MachineDescription(
                    directory.name, describe_machine(self._world), core_count
                )
            case frames.StartHosts():
                return self._start_hosts(request)
            case frames.KillHosts():
                self._children.kill_children(request.hosts)
            case frames.AgentProbe():
                self._pool_poller.dispatch_events(0)
                self._watchdog.kill_hung_processes(self._world.scenario.runtime.hang_timeout_s)
                self._reachability.accept_probes(self._listener, len(request.addresses))
                unreachable_machines = self._reachability.list_unreachable(
                    request.addresses, request.progress_count
                )
                changes = self._sender.take_changes() if self._sender else None
                return frames.ProbeReply(unreachable_machines, get_step_time_ns(), changes)
            case frames.ReadWorkspace():
                return self._sender and self._sender.take_changes()
            case frames.ReadDisks():
                return self._read_disks(request.is_inherited)
            case frames.ReadSourceDisks():
                return self._read_source_disks(request.run_ids)
            case frames.ReplaceDisks():
                unpack_files(directory / NODE_DIRECTORY, request.archive, sync=True)
                shutil.rmtree(directory / INHERITED_NAME, ignore_errors=True)
            case frames.RemoveFiles():
                shutil.rmtree(directory, ignore_errors=True)
                with contextlib.suppress(OSError):  # another agent here may still use them
                    directory.parent.rmdir()
                    directory.parent.parent.rmdir()
        return None

    def _start_hosts(self, request: frames.StartHosts) -> list[tuple[frames.Endpoint, int]]:
        placement = create_placement(self._world, request.node_hosts, request.group_hosts)
        self._pool_directory = self._pool_directory or self._start_pool(placement.host_count)
        run_host = partial(
            run_remote_host,
            self._world,
            placement,
            self._directory,
            self._address,
            self._credentials,
            request.command_log,
            self._pool_directory,
        )
        endpoints = []
        for stream in self._children.start_children(request.hosts, run_host):
            with stream:
                endpoints.append(RequestStream(stream).receive(tuple[frames.Endpoint, int]))
        return endpoints

    def _start_pool(self, host_count: int) -> Path:
        """Return the directory of the pool's socket, by a path that the hosts inherit."""
        directory = self._resources.enter_context(contextlib.closing(SocketDirectory())).path
        size = choose_pool_size(count_cores(), host_count, self._world.node_table.relay_count)
        pool = WorkerPool(PoolSettings(directory, size, self._world.get_learner), self._pool_poller)
        self._resources.callback(pool.close)
        return self._resources.enter_context(open_short_path(directory))

    def _read_disks(self, is_inherited: bool) -> list[tuple[str, Archive]]:
        """Return the disks, with the id of the agent that they belong to."""
        pattern = f"{INHERITED_NAME}/**/{NODE_DIRECTORY}" if is_inherited else NODE_DIRECTORY
        return [
            (path.parent.name, pack_files(path, os.listdir(path)))
            for path in self._directory.glob(pattern)
        ]

    def _read_source_disks(self, run_ids: list[str]) -> list[tuple[str, Archive]]:
        disks = []
        for run_id in run_ids:
            with contextlib.suppress(FileNotFoundError):  # That run is moving or deleting them.
                for path in self._directory.parents[2].glob(f"{run_id}/**/{NODE_DIRECTORY}"):
                    disks.append((path.parent.name, pack_files(path, os.listdir(path))))
        return disks


def main() -> None:
    settings = msgspec.msgpack.decode(sys.stdin.buffer.read(), type=AgentSettings)
    if settings.source_digest != SOURCE_DIGEST:
        sys.exit("this machine now has another version of orbitsplit than the launcher")
    hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (hard_limit, hard_limit))  # for `Reachability`
    with open(create_table_file(), "rb") as table_file:
        StepTimes.current = StepTimes(table_file.fileno())
    task_directory = Path(settings.scenario_path).parent
    own_paths = [Path(settings.directory).parents[2], *settings.credentials.list_files()]
    with (
        socket.socket(fileno=settings.listener_descriptor) as listener,
        enter_workspace(task_directory, own_paths, keeps_files=True),
    ):
        if plan := read_plan(task_directory):  # Unlike the disks, it must not outlast the command.
            shutil.rmtree(plan.stores[-1])
        agent = Agent(settings, listener)
        listener.settimeout(ROOT_TIMEOUT_S)
        root = wire.accept_root(listener, settings.credentials)
        with contextlib.closing(agent), contextlib.suppress(OSError):
            agent.serve_requests(root)


if __name__ == "__main__":
    main()

"""The process that starts, kills and stores one machine's hosts for the root.

Its standard input is an encoded `AgentSettings`. It exits when the root's connection closes, and
its hosts die with it. Their disks stay, so that a resumed job can collect them.
"""

import contextlib
import gc
import shutil
import socket
import sys
from functools import partial
from pathlib import Path

import msgspec

from orbitsplit.runtime.cluster import wire
from orbitsplit.runtime.cluster.remote_host import run_remote_host
from orbitsplit.runtime.forking import ChildTable
from orbitsplit.runtime.placement import place_nodes
from orbitsplit.runtime.processes import read_cpu_name
from orbitsplit.runtime.storage import erase_disk
from orbitsplit.runtime.world import build_world
from orbitsplit.scenario import load_scenario

ROOT_TIMEOUT_S = 600.0


class AgentSettings(msgspec.Struct):
    directory: str  # holds scenario.toml
    listener_descriptor: int
    secret: bytes


class Agent:
    def __init__(self, directory: Path, address: str, secret: bytes) -> None:
        self._directory = directory
        self._address = address
        self._secret = secret
        (directory / "cache").mkdir(exist_ok=True)
        (directory / "nodes").mkdir(exist_ok=True)
        self._world = build_world(load_scenario(directory / "scenario.toml"), directory / "cache")
        self._world.prepare(0)
        self._children = ChildTable()
        gc.freeze()

    def serve_requests(self, root: wire.RequestStream) -> None:
        while True:
            request = root.receive(wire.AgentRequest)
            if isinstance(request, wire.PrepareWorld):
                self._world.prepare(request.time_us)
            else:
                root.send(self._handle_request(request))

    def _handle_request(self, request: wire.AgentRequest) -> object:
        match request:
            case wire.StartHosts():
                placement = place_nodes(self._world, request.process_limit)
                run_host = partial(
                    run_remote_host,
                    self._world,
                    placement,
                    self._directory,
                    self._address,
                    self._secret,
                    request.command_log,
                )
                endpoints = []
                for stream in self._children.start_children(request.hosts, run_host):
                    with stream:
                        endpoints.append(
                            wire.RequestStream(stream).receive(tuple[wire.Endpoint, int])
                        )
                return endpoints
            case wire.KillHosts():
                self._children.kill_children(request.hosts)
            case wire.ListStopped():
                return self._children.list_stopped()
            case wire.DescribeCpu():
                return read_cpu_name()
            case wire.ReadDisks():
                return wire.pack_files(self._directory, self._directory.glob("nodes/*"))
            case wire.ReplaceDisks():
                erase_disk(self._directory / "nodes")
                wire.unpack_files(self._directory, request.archive)
            case wire.RemoveFiles():
                shutil.rmtree(self._directory, ignore_errors=True)
        return None


def main() -> None:
    settings = msgspec.msgpack.decode(sys.stdin.buffer.read(), type=AgentSettings)
    with socket.socket(fileno=settings.listener_descriptor) as listener:
        agent = Agent(Path(settings.directory), listener.getsockname()[0], settings.secret)
        listener.settimeout(ROOT_TIMEOUT_S)
        root = wire.accept_root(listener, settings.secret)
    with contextlib.suppress(ConnectionError, TimeoutError):
        agent.serve_requests(root)


if __name__ == "__main__":
    main()

"""The main function of a host that an agent has forked."""

import os
import socket
from functools import partial
from pathlib import Path

from orbitsplit.backends.cluster import wire
from orbitsplit.backends.cluster.frames import Endpoint
from orbitsplit.backends.cluster.root_link import RemoteFiles, RootLink
from orbitsplit.backends.cluster.tcp_peers import TcpPeers
from orbitsplit.backends.host_process import HostProcess
from orbitsplit.backends.shared_buffers import Arena, Region
from orbitsplit.backends.transport import Poller
from orbitsplit.simulation.control import CommandLog
from orbitsplit.simulation.placement import Placement
from orbitsplit.simulation.world import World


def run_remote_host(
    world: World,
    placement: Placement,
    directory: Path,
    address: str,
    credentials: wire.Credentials,
    command_log: CommandLog,
    arena: Arena,
    index: int,
    agent: socket.socket,
) -> None:
    """Listen on `address`, tell the agent where, and serve the root once it has connected twice."""
    listener, ticket = wire.create_listener(address), os.urandom(wire.TOKEN_BYTES)
    with wire.create_listener(address) as root_listener, agent:
        endpoint = Endpoint(address, listener.getsockname()[1], ticket, os.getpid(), directory.name)
        wire.RequestStream(agent).send((endpoint, root_listener.getsockname()[1]))
        control, logs = (wire.accept_root(root_listener, credentials).stream for _ in range(2))
    poller = Poller()
    root = RootLink(logs, poller, lambda: os._exit(0))
    HostProcess(control, poller).run(
        world,
        placement,
        index,
        partial(TcpPeers, listener, endpoint, credentials.tls, root),
        partial(RemoteFiles, world, directory, index, root),
        command_log,
        Region(arena, index),
    )

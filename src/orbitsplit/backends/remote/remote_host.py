"""The main function of a host that an agent has forked."""

import os
import socket
from functools import partial
from pathlib import Path

from orbitsplit.backends.assignment import Assignment
from orbitsplit.backends.host_process import HostProcess, count_free_descriptors
from orbitsplit.backends.hosted_job import JobInputs
from orbitsplit.backends.remote import wire
from orbitsplit.backends.remote.frames import Endpoint
from orbitsplit.backends.remote.root_link import RemoteFiles, RootLink
from orbitsplit.backends.remote.tcp_peers import TcpPeers
from orbitsplit.backends.transport import Poller, RequestStream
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
    pool_directory: Path,
    index: int,
    agent: socket.socket,
) -> None:
    """Listen on `address`, tell the agent where, and serve the root once it has connected twice."""
    listener, ticket = wire.create_listener(address), os.urandom(wire.TOKEN_BYTES)
    with wire.create_listener(address) as root_listener, agent:
        endpoint = Endpoint(address, listener.getsockname()[1], ticket, os.getpid())
        RequestStream(agent).send((endpoint, root_listener.getsockname()[1]))
        control, logs = (root.stream for root in wire.accept_roots(root_listener, credentials, 2))
    poller = Poller()
    root = RootLink(logs, poller, lambda: os._exit(0))
    descriptor_count = count_free_descriptors(placement.host_count) // 2
    create_storage = partial(RemoteFiles, world, directory, index, root, descriptor_count)
    process = HostProcess(
        poller,
        index,
        lambda handle_frame, _: TcpPeers(
            listener, endpoint, credentials.tls, root, poller, handle_frame, descriptor_count
        ),
        lambda *_: JobInputs(
            Assignment(world, placement, directory), create_storage, command_log, is_remote=True
        ),
        pool_directory,
    )
    process.add_coordinator(control)
    process.serve_jobs(is_standing=False)

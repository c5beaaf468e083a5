"""A host on another machine than the root: its TCP connections, and its logs at the root."""

import hmac
import os
import socket
from collections.abc import Iterator, Sequence
from functools import partial
from pathlib import Path

import msgspec

from orbitsplit.records.events import Row
from orbitsplit.records.log import decode_rows, encode_frame
from orbitsplit.runtime.cluster import wire
from orbitsplit.runtime.host import CommandLog
from orbitsplit.runtime.host_files import RunFiles
from orbitsplit.runtime.host_process import HostProcess
from orbitsplit.runtime.peers import Peers
from orbitsplit.runtime.placement import Placement
from orbitsplit.runtime.transport import Connection, FrameHandler, Poller
from orbitsplit.runtime.world import World

MAX_UNADMITTED_COUNT = 1024


class RemoteFiles(RunFiles):
    """Disks stay on this machine. Logs go to the root, so that they outlast it."""

    def __init__(
        self, world: World, directory: Path, root: wire.RequestStream, descriptor_limit: int
    ) -> None:
        super().__init__(world, directory, descriptor_limit)
        self._root = root

    def append_log(self, name: str, rows: Sequence[Row]) -> None:
        # Nothing that follows from a client's history may leave before the root has it.
        is_history = name.startswith("history/")
        if rows:
            self._root.send(wire.AppendLog(name, encode_frame(rows), is_history))
            if is_history:
                self._root.receive(None)

    def read_log(self, name: str) -> Iterator[Row]:
        return decode_rows(Path(name), self._root.call(wire.ReadLog(name), bytes))

    def close(self) -> None:
        super().close()
        self._root.call(wire.FindHost(0), wire.Endpoint | None)  # every earlier row has arrived


class TcpPeers(Peers):
    def __init__(
        self,
        listener: socket.socket,
        ticket: bytes,
        root: wire.RequestStream,
        poller: Poller,
        handle_frame: FrameHandler,
        connection_limit: int,
    ) -> None:
        super().__init__(listener, poller, handle_frame, connection_limit)
        self._ticket = ticket
        self._root = root
        self._unadmitted: dict[socket.socket, bytes] = {}

    def _connect_host(self, host: int) -> Connection | None:
        endpoint: wire.Endpoint | None = self._root.call(wire.FindHost(host), wire.Endpoint | None)
        if endpoint is None:
            return None
        stream = wire.configure_stream(socket.socket(wire.get_family(endpoint.address)))
        stream.setblocking(False)
        stream.connect_ex((endpoint.address, endpoint.port))
        connection = Connection(stream, self._poller, self._handle_frame)
        connection.send_vectors([endpoint.ticket])
        return connection

    def _accept_stream(self, stream: socket.socket) -> None:
        if len(self._unadmitted) >= MAX_UNADMITTED_COUNT:
            self._forget_stream(next(iter(self._unadmitted))).close()
        stream.setblocking(False)
        self._unadmitted[stream] = b""
        self._poller.add_descriptor(stream.fileno(), partial(self._read_ticket, stream))

    def _read_ticket(self, stream: socket.socket, mask: int) -> None:
        try:
            data = stream.recv(wire.TOKEN_BYTES - len(self._unadmitted[stream]))
        except BlockingIOError:
            return
        except OSError:
            data = b""
        ticket = self._unadmitted[stream] = self._unadmitted[stream] + data
        if data and len(ticket) < wire.TOKEN_BYTES:
            return
        self._forget_stream(stream)
        if not hmac.compare_digest(ticket, self._ticket):
            stream.close()
            return

        def handle_frame(header: memoryview, payload: memoryview) -> None:
            try:
                self._handle_frame(header, payload)
            except msgspec.DecodeError as error:
                raise ConnectionError(f"malformed frame: {error}") from error

        Connection(stream, self._poller, handle_frame)

    def _forget_stream(self, stream: socket.socket) -> socket.socket:
        del self._unadmitted[stream]
        self._poller.remove_descriptor(stream.fileno())
        return stream


def run_remote_host(
    world: World,
    placement: Placement,
    directory: Path,
    address: str,
    secret: bytes,
    command_log: CommandLog,
    index: int,
    agent: socket.socket,
) -> None:
    """Listen on `address`, tell the agent where, and serve the root once it has connected twice."""
    listener, ticket = wire.create_listener(address), os.urandom(wire.TOKEN_BYTES)
    with wire.create_listener(address) as root_listener, agent:
        endpoint = wire.Endpoint(address, listener.getsockname()[1], ticket, os.getpid())
        wire.RequestStream(agent).send((endpoint, root_listener.getsockname()[1]))
        control, root = (wire.accept_root(root_listener, secret) for _ in range(2))
    HostProcess(control.stream).run(
        world,
        placement,
        index,
        partial(TcpPeers, listener, ticket, root),
        partial(RemoteFiles, world, directory, root),
        command_log,
    )

"""Blocking requests between the root, the agents and the hosts, and who may make them."""

import hmac
import io
import os
import socket
import struct
import tarfile
from collections.abc import Iterable
from pathlib import Path
from typing import Any

import msgspec

from orbitsplit.runtime.control import Command, Frame
from orbitsplit.runtime.transport import MAX_FRAME_BYTES

TOKEN_BYTES = 32
HANDSHAKE_TIMEOUT_S = 5.0
_LENGTH = struct.Struct("<Q")


class Endpoint(Frame):
    """A host's listener. It admits whoever presents `ticket`, which only the root hands out."""

    address: str
    port: int
    ticket: bytes
    pid: int


class StartHosts(Frame):
    process_limit: int
    hosts: list[int]
    command_log: list[tuple[int, Command]]


class KillHosts(Frame):
    hosts: list[int]


class ListStopped(Frame):
    pass


class DescribeCpu(Frame):
    pass


class PrepareWorld(Frame):
    """The only request without a reply."""

    time_us: int


class ReadDisks(Frame):
    pass


class ReplaceDisks(Frame):
    archive: bytes


class RemoveFiles(Frame):
    pass


AgentRequest = (
    StartHosts | KillHosts | ListStopped | DescribeCpu | PrepareWorld | ReadDisks | ReplaceDisks
    | RemoveFiles
)  # fmt: skip


class AppendLog(Frame):
    name: str
    frame: bytes
    needs_reply: bool


class ReadLog(Frame):
    name: str


class FindHost(Frame):
    host: int


RootRequest = AppendLog | ReadLog | FindHost


class RequestStream:
    """One message at a time, in the framing of `Connection`. Every failure is an OSError."""

    def __init__(self, stream: socket.socket) -> None:
        self.stream = stream

    def send(self, message: object) -> None:
        encoded = msgspec.msgpack.encode(message)
        self.stream.sendall(_LENGTH.pack(len(encoded)) + _LENGTH.pack(0) + encoded)

    def receive(self, message_type: Any) -> Any:
        (length,) = _LENGTH.unpack_from(receive_exactly(self.stream, 2 * _LENGTH.size))
        if length > MAX_FRAME_BYTES:
            raise ConnectionError(f"a frame of {length} bytes exceeds {MAX_FRAME_BYTES}")
        try:
            return msgspec.msgpack.decode(receive_exactly(self.stream, length), type=message_type)
        except msgspec.DecodeError as error:
            raise ConnectionError(f"malformed frame: {error}") from error

    def call(self, request: object, reply_type: Any) -> Any:
        self.send(request)
        return self.receive(reply_type)


def receive_exactly(stream: socket.socket, byte_count: int) -> bytearray:
    data = bytearray(byte_count)
    view = memoryview(data)
    while view:
        count = stream.recv_into(view)
        if not count:
            raise ConnectionError("the connection was closed")
        view = view[count:]
    return data


def configure_stream(stream: socket.socket) -> socket.socket:
    stream.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    stream.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1)
    stream.setsockopt(socket.IPPROTO_TCP, socket.TCP_KEEPIDLE, 120)
    return stream


def get_family(address: str) -> socket.AddressFamily:
    return socket.AF_INET6 if ":" in address else socket.AF_INET


def create_listener(address: str) -> socket.socket:
    return socket.create_server((address, 0), family=get_family(address), backlog=4096)


def accept_root(listener: socket.socket, secret: bytes) -> RequestStream:
    """Return the first connection that answers a challenge with `secret`."""
    while True:
        stream, challenge = listener.accept()[0], os.urandom(TOKEN_BYTES)
        try:
            stream.settimeout(HANDSHAKE_TIMEOUT_S)
            stream.sendall(challenge)
            if hmac.compare_digest(
                receive_exactly(stream, TOKEN_BYTES), hmac.digest(secret, challenge, "sha256")
            ):
                stream.settimeout(None)
                return RequestStream(configure_stream(stream))
        except OSError:
            pass
        stream.close()


def connect_agent(address: str, port: int, secret: bytes, timeout_s: float) -> RequestStream:
    stream = configure_stream(socket.create_connection((address, port), timeout_s))
    stream.sendall(hmac.digest(secret, bytes(receive_exactly(stream, TOKEN_BYTES)), "sha256"))
    return RequestStream(stream)


def pack_files(directory: Path, paths: Iterable[Path]) -> bytes:
    """Return a tar archive of `paths`, named relative to `directory`."""
    buffer = io.BytesIO()
    with tarfile.open(fileobj=buffer, mode="w") as archive:
        for path in paths:
            archive.add(path, str(path.relative_to(directory)))
    return buffer.getvalue()


def unpack_files(directory: Path, data: bytes) -> None:
    with tarfile.open(fileobj=io.BytesIO(data)) as archive:
        archive.extractall(directory, filter="data")

"""How a host has its rounds computed: by the pool, or in its own process."""

import socket
from collections.abc import Callable
from pathlib import Path
from typing import Protocol

import msgspec

from orbitsplit.backends.blob_connection import get_local_connection_type
from orbitsplit.backends.peers import connect_when_listening
from orbitsplit.backends.transport import Connection, Poller
from orbitsplit.backends.workers.frames import (
    RoundKey,
    RoundRequest,
    RoundResult,
    VersionRequest,
    join_results,
)
from orbitsplit.backends.workers.halves import JoinedHalves, LearnerSource
from orbitsplit.backends.workers.pool import SOCKET_NAME
from orbitsplit.records.member_values import list_members
from orbitsplit.records.shared_blobs import join_blobs

ResultHandler = Callable[[RoundResult, memoryview], None]
_decode = msgspec.msgpack.Decoder(RoundResult | VersionRequest).decode


class RoundClient(Protocol):
    def submit_round(self, request: RoundRequest, version_file: bytes) -> None:
        """The client's `ResultHandler` gets the result, during this call or later."""


class InlineClient:
    def __init__(self, get_learner: LearnerSource, handle_result: ResultHandler) -> None:
        self._halves = JoinedHalves(get_learner)
        self._handle_result = handle_result

    def submit_round(self, request: RoundRequest, version_file: bytes) -> None:
        result, payloads = request.reject_version(), [b""]
        if request.has_version(file := join_blobs(list_members(version_file))):
            result, payloads = join_results(
                [self._halves.compute_request(*member) for member in request.split_members(file)]
            )
        self._handle_result(result, memoryview(join_blobs(payloads)))


class PoolClient:
    """Keeps each request until its result, so that it can repeat it to a new dispatcher."""

    def __init__(self, directory: Path, poller: Poller, handle_result: ResultHandler) -> None:
        self._path = directory / SOCKET_NAME
        self._poller = poller
        self._handle_result = handle_result
        self._connection: Connection | None = None
        self._pending: dict[RoundKey, tuple[RoundRequest, bytes]] = {}

    def submit_round(self, request: RoundRequest, version_file: bytes) -> None:
        self._pending[request.key] = (request, version_file)
        self._get_connection().send_frame(request)

    def drop_requests(self) -> None:
        self._pending.clear()

    def close(self) -> None:
        if self._connection:
            self._connection.close()

    def _get_connection(self) -> Connection:
        if self._connection is None:
            self._connection = get_local_connection_type(self._poller)(
                self._connect_stream(), self._poller, self._handle_frame, self._handle_close
            )
        return self._connection

    def _connect_stream(self) -> socket.socket:
        return connect_when_listening(self._path)

    def _handle_frame(self, header: memoryview, payload: memoryview) -> None:
        frame = _decode(header)
        if isinstance(frame, RoundResult):
            del self._pending[frame.key]
            self._handle_result(frame, payload)
        elif entry := self._pending.get(frame.key):
            self._get_connection().send_frame(entry[0], list_members(entry[1]))

    def _handle_close(self) -> None:
        self._connection = None
        for request, _ in self._pending.values():
            self._get_connection().send_frame(request)


class PoolLostError(Exception):
    """A job's own pool does not accept connections."""


class JobPoolClient(PoolClient):
    """A standing host's client of one job's pool, which it never waits for: the job may be dead."""

    def __init__(
        self,
        directory: Path,
        poller: Poller,
        handle_result: ResultHandler,
        handle_loss: Callable[[], None],
    ) -> None:
        super().__init__(directory, poller, handle_result)
        self._handle_loss = handle_loss

    def _connect_stream(self) -> socket.socket:
        stream = socket.socket(socket.AF_UNIX)
        if stream.connect_ex(str(self._path)):
            stream.close()
            raise PoolLostError(self._path)
        return stream

    def _handle_close(self) -> None:
        self._handle_loss()

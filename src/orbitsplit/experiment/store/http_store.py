"""The client of a store that a command serves (`http_server.py`).

Each connection begins with the mutual proof of a secret, under mutual TLS if there are settings. So no
stranger can send a request, and none that has taken the server's port can supply code.
"""

import contextlib
import http.client
import json
import random
import ssl
from http import HTTPStatus
from typing import Any, NamedTuple
from urllib.parse import quote, urlencode

from orbitsplit.backends.remote import wire
from orbitsplit.experiment.store.errors import (
    ObjectNotFoundError,
    StoreDeniedError,
    StoreError,
    StoreFullError,
    StoreRefusedError,
    StoreUnavailableError,
)
from orbitsplit.experiment.store.interface import (
    HEARTBEAT_PREFIX,
    is_bulk_key,
    validate_key,
    validate_prefix,
)
from orbitsplit.records.permissions import Access

CONTROL_TIMEOUT_S, BULK_TIMEOUT_S = 10.0, 60.0  # without a byte from the server
ERROR_CLASSES: dict[int, type[StoreError]] = {
    HTTPStatus.NOT_FOUND: ObjectNotFoundError,
    HTTPStatus.FORBIDDEN: StoreDeniedError,
    HTTPStatus.INSUFFICIENT_STORAGE: StoreFullError,
}


class ServerAddress(NamedTuple):
    """Each port has its own process."""

    host: str
    heartbeat_port: int
    control_port: int
    bulk_ports: tuple[int, ...]


class HttpStore:
    refusal_error_class: type[StoreError] = StoreRefusedError

    def __init__(self, address: ServerAddress, credentials: wire.Credentials) -> None:
        self.address, self.credentials = address, credentials
        host = f"[{address.host}]" if ":" in address.host else address.host
        self.url = f"http{'s' * bool(credentials.tls)}://{host}:{address.control_port}"
        self._idle_connections: dict[tuple[int, ...], list[http.client.HTTPConnection]] = {}

    def __reduce__(self) -> tuple[Any, ...]:
        return HttpStore, (self.address, self.credentials)

    def create_object(self, key: str, content: bytes, access: Access | None = None) -> bool:
        """A group's id means nothing on another machine, so a file is public or its owner's."""
        is_private = int(access is not None and not access.is_public)
        status, _ = self._send_request(
            "PUT", "objects", validate_key(key), content, private=is_private
        )
        return status == HTTPStatus.CREATED

    def read_object(self, key: str, offset: int = 0, byte_count: int | None = None) -> bytes:
        limit = {} if byte_count is None else {"byte_count": byte_count}
        return self._send_request(
            "GET", "objects", validate_key(key), None, offset=offset, **limit
        )[1]

    def list_keys(self, prefix: str, start_after: str = "") -> list[str]:
        reply = self._send_request("GET", "keys", validate_prefix(prefix), None, after=start_after)
        return list(json.loads(reply[1]))

    def delete_object(self, key: str) -> None:
        self._send_request("DELETE", "objects", validate_key(key), None)

    def is_empty(self) -> bool:
        return bool(json.loads(self._send_request("GET", "is-empty", "", None)[1]))

    def close(self) -> None:
        """Close the idle connections. A later request opens another."""
        for connections in list(self._idle_connections.values()):
            while connection := _pop_connection(connections):
                connection.close()

    def _send_request(
        self, method: str, resource: str, key: str, body: bytes | None, **parameters: object
    ) -> tuple[int, bytes]:
        target = f"/{resource}/{quote(key)}?{urlencode(parameters)}"
        ports, timeout_s = self._select_ports(key)
        idle_connections, reply = self._idle_connections.setdefault(ports, []), None
        try:
            while reply is None and (connection := _pop_connection(idle_connections)):
                with contextlib.suppress(
                    ConnectionError, ssl.SSLEOFError, http.client.HTTPException
                ):  # It is stale.
                    reply = _exchange_messages(connection, method, target, body)
            if reply is None:
                connection = self._open_connection(random.SystemRandom().choice(ports), timeout_s)
                reply = _exchange_messages(connection, method, target, body)
        except ConnectionRefusedError as error:
            raise self.refusal_error_class(f"{self.url}: {error}") from error
        except (OSError, http.client.HTTPException) as error:
            self.close()  # After a partition, each of them would cost a timeout.
            raise StoreUnavailableError(f"{self.url}: {error!r}") from error
        assert connection
        idle_connections.append(connection)
        if reply[0] >= HTTPStatus.BAD_REQUEST and reply[0] != HTTPStatus.PRECONDITION_FAILED:
            raise ERROR_CLASSES.get(reply[0], StoreUnavailableError)(
                reply[1].decode(errors="replace")
            )
        return reply

    def _select_ports(self, key: str) -> tuple[tuple[int, ...], float]:
        if key.startswith(HEARTBEAT_PREFIX):
            return (self.address.heartbeat_port,), CONTROL_TIMEOUT_S
        if is_bulk_key(key):
            return self.address.bulk_ports, BULK_TIMEOUT_S
        return (self.address.control_port,), CONTROL_TIMEOUT_S

    def _open_connection(self, port: int, timeout_s: float) -> http.client.HTTPConnection:
        link = wire.connect_listener(self.address.host, port, self.credentials, CONTROL_TIMEOUT_S)
        link.stream.settimeout(timeout_s)
        connection = http.client.HTTPConnection(self.address.host, port)
        connection.auto_open = 0  # A connection that it opened would lack the proof.
        connection.sock = link.stream
        return connection


def _pop_connection(
    connections: list[http.client.HTTPConnection],
) -> http.client.HTTPConnection | None:
    with contextlib.suppress(IndexError):
        return connections.pop()
    return None


def _exchange_messages(
    connection: http.client.HTTPConnection, method: str, target: str, body: bytes | None
) -> tuple[int, bytes]:
    """The timeout of `sendall` would cover the whole body, so that is sent in parts."""
    try:
        view, step = memoryview(body or b""), 1 << 18
        parts = (view[start : start + step] for start in range(0, len(view), step))
        connection.request(method, target, parts, {"Content-Length": str(len(view))})
        response = connection.getresponse()
        return response.status, response.read()
    except BaseException:
        connection.close()
        raise

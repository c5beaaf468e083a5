"""Serves a `DirectoryStore` to the holders of a secret.

Heartbeats, the log and the packs have separate processes, so a saturated disk or GIL expires no
lease. The command keeps each listener, so a connection is refused only once the command has exited.
"""

import contextlib
import json
import pickle
import resource
import socket
import subprocess
import sys
import threading
import time
from collections.abc import Iterator
from http import HTTPStatus
from http.server import BaseHTTPRequestHandler
from pathlib import Path
from typing import Any
from urllib.parse import parse_qsl, unquote

from orbitsplit.backends.remote import wire
from orbitsplit.experiment.store.child_process import start_child_process
from orbitsplit.experiment.store.directory_store import DirectoryStore
from orbitsplit.experiment.store.errors import StoreError
from orbitsplit.experiment.store.http_store import ERROR_CLASSES, HttpStore, ServerAddress
from orbitsplit.records.permissions import OWNER_ACCESS

IDLE_TIMEOUT_S = 300.0
RESTART_DELAY_S = 0.5
BODY_PART_BYTE_COUNT = 1 << 20
_STATUSES = {error_class: status for status, error_class in ERROR_CLASSES.items()}


class StoreServer:
    """`client` is the store for other machines. It has the secret, so it must not reach a file."""

    def __init__(
        self, directory: Path, host: str, credentials: wire.Credentials, bulk_process_count: int
    ) -> None:
        self._settings = pickle.dumps((directory, credentials))
        self._listeners = [wire.create_listener(host) for _ in range(2 + bulk_process_count)]
        ports = [listener.getsockname()[1] for listener in self._listeners]
        self.client = HttpStore(
            ServerAddress(host, ports[0], ports[1], tuple(ports[2:])), credentials
        )
        self._lock, self._is_closed = threading.Lock(), False
        self.processes = [self._start_process(listener) for listener in self._listeners]
        for index in range(len(self.processes)):
            threading.Thread(target=self._restart_process, args=(index,), daemon=True).start()

    def close(self) -> None:
        with self._lock:
            self._is_closed = True
        self.client.close()
        for listener, process in zip(self._listeners, self.processes, strict=True):
            listener.close()
            process.kill()
        for process in self.processes:
            process.wait()

    def _start_process(self, listener: socket.socket) -> subprocess.Popen[bytes]:
        process = start_child_process(serve_listener, [listener.fileno()])
        assert process.stdin
        with contextlib.suppress(BrokenPipeError):
            process.stdin.write(pickle.dumps(listener.fileno()) + self._settings)
            process.stdin.flush()
        return process

    def _restart_process(self, index: int) -> None:
        while True:
            with contextlib.suppress(BrokenPipeError), self.processes[index] as process:
                process.wait()
            time.sleep(RESTART_DELAY_S)
            with self._lock, contextlib.suppress(OSError):  # A process limit may have been reached.
                if self._is_closed:
                    return
                self.processes[index] = self._start_process(self._listeners[index])


def serve_listener() -> None:
    listener = socket.socket(fileno=pickle.load(sys.stdin.buffer))
    directory, credentials = pickle.load(sys.stdin.buffer)
    store, descriptor_limit = (
        DirectoryStore(directory),
        resource.getrlimit(resource.RLIMIT_NOFILE)[1],
    )
    # Each worker keeps up to eight connections.
    resource.setrlimit(resource.RLIMIT_NOFILE, (descriptor_limit, descriptor_limit))
    for _, link in wire.iterate_roots(listener, credentials):
        threading.Thread(target=_serve_connection, args=(link.stream, store), daemon=True).start()


def _serve_connection(stream: socket.socket, store: DirectoryStore) -> None:
    with contextlib.suppress(OSError), stream:
        _RequestHandler(stream, store)


class _RequestHandler(BaseHTTPRequestHandler):
    protocol_version, timeout = "HTTP/1.1", IDLE_TIMEOUT_S

    def __init__(self, stream: socket.socket, store: DirectoryStore) -> None:
        self._store = store
        self._unread_byte_count = 0
        super().__init__(stream, ("", 0), None)  # type: ignore[arg-type]

    def log_message(self, *_: Any) -> None:
        pass

    def _answer_request(self) -> None:
        path, _, query = self.path.partition("?")
        resource, _, key = unquote(path[1:]).partition("/")
        self._unread_byte_count = int(self.headers.get("Content-Length", 0))
        try:
            status, body = self._execute_request(resource, key, dict(parse_qsl(query)))
        except (StoreError, ValueError) as error:
            status = _STATUSES.get(type(error), HTTPStatus.SERVICE_UNAVAILABLE)  # type: ignore[arg-type]
            body = str(error).encode(errors="replace")
        for _part in self._iterate_body():  # The client sends all of it before it reads the reply.
            pass
        self.send_response_only(status)
        self.send_header("Content-Length", str(len(body)))
        self.end_headers()
        self.wfile.write(body)

    do_GET = do_PUT = do_DELETE = _answer_request  # noqa: N815

    def _execute_request(self, resource: str, key: str, query: dict[str, str]) -> tuple[int, bytes]:
        match self.command, resource:
            case "PUT", "objects":
                access = OWNER_ACCESS if int(query.get("private", 0)) else None
                is_created = self._store.create_from_parts(key, self._iterate_body(), access)
                return HTTPStatus.CREATED if is_created else HTTPStatus.PRECONDITION_FAILED, b""
            case "GET", "objects":
                byte_count = int(query["byte_count"]) if "byte_count" in query else None
                return HTTPStatus.OK, self._store.read_object(key, int(query["offset"]), byte_count)
            case "DELETE", "objects":
                self._store.delete_object(key)
                return HTTPStatus.OK, b""
            case "GET", "keys":
                keys = self._store.list_keys(key, query.get("after", ""))
                return HTTPStatus.OK, json.dumps(keys).encode()
            case "GET", "is-empty":
                return HTTPStatus.OK, json.dumps(self._store.is_empty()).encode()
        raise ValueError(f"{self.command} {resource} is not a request of a store")

    def _iterate_body(self) -> Iterator[bytes]:
        """Raise ConnectionError if it is incomplete, so that no partial object is created."""
        while self._unread_byte_count > 0:
            if not (part := self.rfile.read(min(self._unread_byte_count, BODY_PART_BYTE_COUNT))):
                raise ConnectionError("the client has closed the connection within a request")
            self._unread_byte_count -= len(part)
            yield part

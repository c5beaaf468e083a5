"""Who may use a served store, and what its faults become."""

import contextlib
import http.client
import os
import pickle
import signal
import socket
import subprocess
import sys
import threading
import time
from pathlib import Path

import pytest
from tests.cluster.conftest import create_certificate  # noqa: F401

from orbitsplit.backends.remote import wire
from orbitsplit.backends.remote.tls import TlsSettings
from orbitsplit.experiment.store import (
    DirectoryStore,
    StoreRefusedError,
    StoreUnavailableError,
    http_store,
    prepare_store,
)
from orbitsplit.experiment.store.http_server import StoreServer
from orbitsplit.experiment.store.http_store import HttpStore, ServerAddress
from orbitsplit.records.permissions import Access

SECRET = b"a made-up secret of thirty-two b"
KEYS = ("heartbeats/a", "log/a", "jobs/a/1/packs/a")  # of each server process


def create_settings(paths):
    return TlsSettings(paths[0], *paths, None, 771, None)


@pytest.fixture
def directory(tmp_path):
    prepare_store(DirectoryStore(tmp_path / "store"))
    return tmp_path / "store"


@pytest.fixture
def server(request, directory):
    tls = None
    if getattr(request, "param", "") == "tls":
        tls = create_settings(request.getfixturevalue("create_certificate")("cluster"))
    yield (server := StoreServer(directory, "127.0.0.1", wire.Credentials(SECRET, tls), 1))
    server.close()


@pytest.mark.parametrize("server", ["plain", "tls"], indirect=True)
def test_stranger_can_neither_read_nor_write(server, directory, create_certificate):  # noqa: F811
    address, tls = server.client.address, server.client.credentials.tls
    content = os.urandom(3 << 20)
    for key in KEYS:
        assert server.client.create_object(key, content)
        assert server.client.read_object(key) == content
    strangers = [wire.Credentials(b"another secret", tls)]
    if tls:
        other = create_certificate("other")
        strangers += [wire.Credentials(SECRET), wire.Credentials(SECRET, create_settings(other))]
        strangers += [wire.Credentials(SECRET, TlsSettings(tls.authority, *other, None, 771, None))]
    for store in (HttpStore(address, credentials) for credentials in strangers):
        for key in KEYS:
            with pytest.raises(StoreUnavailableError):
                store.read_object(key)
            with pytest.raises(StoreUnavailableError):
                store.create_object(f"{key}2", b"1")
    for port in (address.heartbeat_port, address.control_port, *address.bulk_ports):
        connection = http.client.HTTPConnection(address.host, port)
        with pytest.raises((OSError, http.client.HTTPException)), contextlib.closing(connection):
            connection.request("DELETE", "/objects/log/a", headers={"Padding": "x" * 100})
            connection.getresponse()
    assert len([path for path in directory.rglob("*") if path.is_file()]) == 1 + len(KEYS)


def test_listener_without_the_secret_gets_no_request():
    received = bytearray()

    def imitate_server():
        with listener.accept()[0] as stream, contextlib.suppress(ConnectionError):
            stream.sendall(bytes(64) + b"HTTP/1.1 200 OK\r\nContent-Length: 0\r\n\r\n")
            while data := stream.recv(4096):
                received.extend(data)

    with socket.create_server(("127.0.0.1", 0)) as listener:
        (thread := threading.Thread(target=imitate_server)).start()
        port = listener.getsockname()[1]
        store = HttpStore(ServerAddress("127.0.0.1", port, port, (port,)), wire.Credentials(SECRET))
        with pytest.raises(StoreUnavailableError, match="has not proved the secret"):
            store.read_object("private/submission")
        thread.join()
    assert len(received) <= wire.TOKEN_BYTES


def test_secret_is_in_no_command_line_environment_or_url(server):
    for process in server.processes:
        for name in ("cmdline", "environ"):
            content = Path(f"/proc/{process.pid}/{name}").read_bytes()
            assert SECRET not in content and SECRET.hex().encode() not in content
    assert server.client.url == f"http://127.0.0.1:{server.client.address.control_port}"


def test_private_object_is_its_owners(server, directory):
    server.client.create_object("jobs/a/1/packs/a", b"1", Access(0o640, 1234))
    server.client.create_object("private/a", b"1")
    assert (directory / "jobs/a/1/packs/a").stat().st_mode & 0o777 == 0o600
    assert (directory / "private").stat().st_mode & 0o777 == 0o700


def test_stalled_uploads_delay_neither_heartbeats_nor_the_log(server, monkeypatch):
    monkeypatch.setattr(http_store, "BULK_TIMEOUT_S", 0.2)
    server.client.create_object("jobs/a/1/packs/a", b"1")
    server.processes[-1].send_signal(signal.SIGSTOP)
    with pytest.raises(StoreUnavailableError) as caught:
        server.client.create_object("jobs/a/1/packs/b", bytes(32 << 20))
    assert not isinstance(caught.value, StoreRefusedError)
    assert server.client.create_object("heartbeats/a", b"1")
    assert server.client.create_object("log/a", b"1")


def test_incomplete_upload_leaves_no_object(server, directory):
    address = server.client.address
    link = wire.connect_listener(address.host, address.control_port, server.client.credentials, 60)
    with link.stream as stream:
        stream.sendall(b"PUT /objects/log/a HTTP/1.1\r\nContent-Length: 100\r\n\r\nhalf")
        stream.shutdown(socket.SHUT_WR)
        assert stream.recv(100) == b""
    assert list((directory / "log").iterdir()) == []


@pytest.mark.parametrize("server", ["plain", "tls"], indirect=True)
def test_killed_server_process_is_replaced(server):
    for key in KEYS:
        server.client.create_object(key, b"1")
    for process in list(server.processes):
        process.kill()
        process.wait()
    assert [server.client.read_object(key) for key in KEYS] == [b"1"] * len(KEYS)


def test_servers_error_keeps_the_connection_usable(server, directory):
    server.client.list_keys("jobs/")
    directory.rename(moved := directory.with_name("unmounted"))
    with pytest.raises(StoreUnavailableError, match=str(directory)):
        server.client.create_object("jobs/a/1/packs/a", bytes(8 << 20))
    moved.rename(directory)
    assert server.client.create_object("jobs/a/1/packs/a", b"1")


SERVING_COMMAND = """
import pickle, sys
from pathlib import Path
from orbitsplit.backends.remote.wire import Credentials
from orbitsplit.experiment.store.http_server import StoreServer

server = StoreServer(Path(sys.argv[1]), "127.0.0.1", Credentials(b"secret"), 1)
pickle.dump(server.client, sys.stdout.buffer)
sys.stdout.flush()
sys.stdin.read()
"""


def test_connection_is_refused_once_the_command_is_killed(directory):
    command = [sys.executable, "-c", SERVING_COMMAND, directory]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as process:
        store = pickle.load(process.stdout)
        assert store.create_object("log/a", b"1")
        process.kill()
    for key in KEYS:
        while True:
            try:
                store.list_keys(key.partition("/")[0] + "/")
            except StoreRefusedError:
                break
            except StoreUnavailableError:
                pass
            time.sleep(0.01)


def test_connections_may_exceed_the_commands_soft_descriptor_limit(directory):
    command = ["prlimit", "--nofile=64:", sys.executable, "-c", SERVING_COMMAND, directory]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as process:
        store = pickle.load(process.stdout)
        clients = [HttpStore(store.address, store.credentials) for _ in range(100)]
        assert all(client.list_keys("log/") == [] for client in clients)

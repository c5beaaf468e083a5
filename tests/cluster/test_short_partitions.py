"""A connection that is opened while its peer is unreachable only waits."""

import errno
import socket
from concurrent.futures import ThreadPoolExecutor
from types import SimpleNamespace

import pytest
from tests.cluster.loopback import WAIT_TIMEOUT_S, wait_until

from orbitsplit.backends.frames import EnvelopeBatch
from orbitsplit.backends.remote import wire
from orbitsplit.backends.remote.frames import Endpoint
from orbitsplit.backends.remote.tcp_peers import TcpPeers
from orbitsplit.backends.transport import Poller


def fail_connections(monkeypatch, failure_count, error_number):
    error_numbers = [error_number] * failure_count
    connect, connect_ex = socket.socket.connect, socket.socket.connect_ex

    def connect_or_raise(stream, address):
        if error_numbers:
            raise OSError(error_numbers.pop(), "a partition")
        connect(stream, address)

    def connect_or_fail(stream, address):
        return error_numbers.pop() if error_numbers else connect_ex(stream, address)

    monkeypatch.setattr(socket.socket, "connect", connect_or_raise)
    monkeypatch.setattr(socket.socket, "connect_ex", connect_or_fail)


@pytest.fixture
def hosts():
    """Return the connections of a host, and the frames that it receives from itself as host 1."""
    poller, frames = Poller(), []
    with wire.create_listener("127.0.0.1") as listener:
        endpoint = Endpoint(*listener.getsockname(), bytes(wire.TOKEN_BYTES), 0)
        root = SimpleNamespace(
            endpoints={1: endpoint}, flush_rows=lambda **_: None, is_acknowledged=lambda: True
        )
        peers = TcpPeers(
            listener, endpoint, None, root, poller, lambda frame, _: frames.append(frame), 4
        )
        yield peers, poller, frames
    poller.close()


@pytest.mark.parametrize("error_number", [errno.EHOSTUNREACH, errno.ENETUNREACH, errno.ETIMEDOUT])
def test_frames_wait_until_their_host_is_reachable(hosts, monkeypatch, error_number):
    peers, poller, frames = hosts
    fail_connections(monkeypatch, 3, error_number)
    for token in range(5):
        peers.send_frame(1, EnvelopeBatch(job=0, token=token, envelopes=[]))
        poller.dispatch_events(0)
    wait_until(lambda: poller.dispatch_events(0) or (frames and frames[-1].token == 4))
    assert [frame.token for frame in frames] == list(range(5))


@pytest.mark.parametrize("error_number", [errno.EHOSTUNREACH, errno.ECONNREFUSED])
def test_frames_to_a_dead_host_are_dropped(hosts, monkeypatch, error_number):
    peers, poller, _ = hosts
    fail_connections(monkeypatch, 10**6, error_number)
    peers.send_frame(1, EnvelopeBatch(job=0, token=0, envelopes=[]))
    poller.dispatch_events(0)
    assert peers.has_backlog()
    peers.handle_change(1, is_alive=False)
    assert not peers.has_backlog()


def test_root_connects_after_a_partition(monkeypatch):
    credentials = wire.Credentials(b"secret")
    with wire.create_listener("127.0.0.1") as listener, ThreadPoolExecutor(1) as pool:
        fail_connections(monkeypatch, 2, errno.EHOSTUNREACH)
        accepted = pool.submit(wire.accept_root, listener, credentials)
        try:
            root = wire.connect_listener(*listener.getsockname(), credentials, WAIT_TIMEOUT_S)
        except OSError:
            listener.shutdown(socket.SHUT_RDWR)
            raise
        root.send(7)
        assert accepted.result(WAIT_TIMEOUT_S).receive(int) == 7


def test_root_gives_up_at_its_timeout(monkeypatch):
    fail_connections(monkeypatch, 10**6, errno.EHOSTUNREACH)
    with wire.create_listener("127.0.0.1") as listener, pytest.raises(OSError, match="partition"):
        wire.connect_listener(*listener.getsockname(), wire.Credentials(b"secret"), 0.1)

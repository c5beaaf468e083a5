"""Who may connect to a job's listeners, and what their connections deliver, with and without TLS."""

import contextlib
import errno
import socket
import ssl
import struct
from concurrent.futures import ThreadPoolExecutor

import msgspec
import pytest

from orbitsplit.backends.frames import EnvelopeBatch
from orbitsplit.backends.remote import wire
from orbitsplit.backends.remote.frames import Endpoint
from orbitsplit.backends.remote.handshake import Handshake, PolledHandshake
from orbitsplit.backends.remote.tcp_peers import TcpPeers
from orbitsplit.backends.remote.tls import TlsSettings, wrap_stream
from orbitsplit.backends.transport import SEND_BUFFER_BYTES, Connection, Poller, receive_exactly

pytest.importorskip("psutil")

from tests.cluster.loopback import WAIT_TIMEOUT_S, wait_until

TICKET = b"t" * wire.TOKEN_BYTES


def format_frame(header):
    return struct.pack("<QQ", len(header), 0) + header


VALID_FRAME = format_frame(msgspec.msgpack.encode(EnvelopeBatch(7, [])))


@pytest.fixture
def create_tls(create_certificate):
    """Return a function that gives the settings of `name`, which trusts the name `cluster`."""
    authority, authority_key = create_certificate("cluster")

    def create_settings(name):
        if name is None:
            return None
        files = (authority, authority_key) if name == "cluster" else create_certificate(name)
        return TlsSettings(authority, *files, None, ssl.TLSVersion.TLSv1_2, None)

    return create_settings


def send_to_host(data, host_tls, client_tls, expected_count, ticket=TICKET):
    """Return the frames that a host's listener accepts of `data`, until it closes or has enough."""
    frames, poller = [], Poller()
    with contextlib.closing(poller), wire.create_listener("127.0.0.1") as listener:
        TcpPeers(
            listener,
            Endpoint(*listener.getsockname(), TICKET, 0),
            host_tls,
            None,
            poller,
            lambda frame, _: frames.append(frame),
            4,
        )
        stream = wrap_stream(socket.create_connection(listener.getsockname()), client_tls, False)
        stream.setblocking(False)
        handshake, ends = Handshake(stream, ticket, listener.getsockname(), is_listener=False), []
        handshake._check_proof = lambda *_: handshake._receive_token()  # It accepts any listener.
        PolledHandshake(handshake, poller, ends.append)
        wait_until(lambda: poller.dispatch_events(0) or ends)
        if not ends[0]:
            return frames
        client = Connection(stream, poller, lambda *_: None)
        client.send_vectors([data])

        def is_settled():
            poller.dispatch_events(0)
            return len(frames) == expected_count or client.is_closed

        wait_until(is_settled)
        client.close()
    return frames


@pytest.mark.parametrize("tls_name", [None, "cluster"])
@pytest.mark.parametrize(
    ("ticket", "data", "is_admitted"),
    [
        (TICKET, VALID_FRAME, True),
        (b"x" * wire.TOKEN_BYTES, VALID_FRAME, False),
        (TICKET, struct.pack("<QQ", 2**40, 0) + VALID_FRAME, False),
        (TICKET, format_frame(b"\xc1") + VALID_FRAME, False),
    ],
    ids=["valid", "wrong ticket", "oversized", "malformed"],
)
def test_host_listener_admits_only_valid_frames(create_tls, tls_name, ticket, data, is_admitted):
    tls = create_tls(tls_name)
    assert bool(send_to_host(data, tls, tls, 1, ticket)) == is_admitted


@pytest.mark.parametrize("client_name", [None, "other"])
def test_host_listener_refuses_a_client_without_a_trusted_certificate(
    create_tls, client_name, monkeypatch
):
    host_tls, client_tls = create_tls("cluster"), create_tls(client_name)
    # A random nonce can read as the header of a long TLS record, whose rest the listener awaits.
    monkeypatch.setattr("os.urandom", lambda byte_count: b"n" * byte_count)
    assert not send_to_host(VALID_FRAME, host_tls, client_tls, 1)


def test_tls_stream_delivers_frames_that_follow_a_large_one(create_tls):
    header = msgspec.msgpack.encode(EnvelopeBatch(7, []))
    large_frame = struct.pack("<QQ", len(header), 600_001) + header + bytes(600_001)
    tls = create_tls("cluster")
    assert len(send_to_host(large_frame + 3 * VALID_FRAME, tls, tls, 4)) == 4


@pytest.mark.parametrize("tls_name", [None, "cluster"])
def test_large_frames_arrive_after_the_socket_buffers_were_full(create_tls, tls_name):
    credentials, poller, received = wire.Credentials(b"secret", create_tls(tls_name)), Poller(), []
    with wire.create_listener("127.0.0.1") as listener, ThreadPoolExecutor() as pool:
        accepted = pool.submit(wire.accept_root, listener, credentials)
        client = wire.connect_listener(*listener.getsockname(), credentials, WAIT_TIMEOUT_S)
        server = accepted.result(WAIT_TIMEOUT_S)
    sender = Connection(client.stream, poller, lambda *_: None)
    # Each frame exceeds the capacity that the sender's own buffer can have.
    expected = [bytes([index]) * (5 * SEND_BUFFER_BYTES) for index in range(2)]
    for data in expected:
        sender.send_frame(data)
    assert sender.backlog
    receiver = Connection(
        server.stream, poller, lambda header, _: received.append(msgspec.msgpack.decode(header))
    )

    def has_received_all():
        while poller.epoll.poll(0):
            poller.dispatch_events(0)
        return len(received) == len(expected)

    wait_until(has_received_all)
    assert received == expected
    for resource in (sender, receiver, poller):
        resource.close()


def test_write_error_closes_the_connection_at_both_ends():
    class FailingSocket(socket.socket):
        def sendmsg(self, *_):
            raise OSError(errno.ENOBUFS, "no buffer space")

    poller, (stream, peer) = Poller(), socket.socketpair()
    with peer, contextlib.closing(poller):
        connection = Connection(FailingSocket(fileno=stream.detach()), poller, lambda *_: None)
        connection.send_vectors([VALID_FRAME])
        poller.dispatch_events(0)
        assert connection.is_closed
        assert peer.recv(1) == b""


@pytest.mark.parametrize("tls_name", [None, "cluster"])
def test_agent_listener_refuses_a_wrong_secret(create_tls, tls_name):
    credentials = wire.Credentials(b"secret", create_tls(tls_name))
    with wire.create_listener("127.0.0.1") as listener, ThreadPoolExecutor(1) as pool:
        accepted = pool.submit(wire.accept_root, listener, credentials)
        address = listener.getsockname()
        with wrap_stream(socket.create_connection(address), credentials.tls, False) as stream:
            stream.sendall(bytes(wire.TOKEN_BYTES))
            stream.sendall(receive_exactly(stream, 2 * wire.TOKEN_BYTES)[wire.TOKEN_BYTES :])
            assert stream.recv(1) == b""  # The listener's own proof is no valid answer.
        root = wire.connect_listener(*listener.getsockname(), credentials, WAIT_TIMEOUT_S)
        root.send(7)
        assert accepted.result(WAIT_TIMEOUT_S).receive(int) == 7

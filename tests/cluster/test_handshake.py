"""A process that has taken a listener's port gets no data, whatever it replays or relays."""

import contextlib
import socket
from concurrent.futures import ThreadPoolExecutor

import pytest
from tests.cluster.loopback import WAIT_TIMEOUT_S, wait_until

from orbitsplit.backends.frames import EnvelopeBatch
from orbitsplit.backends.remote import wire
from orbitsplit.backends.remote.frames import Endpoint
from orbitsplit.backends.remote.peer_channel import OutgoingChannel
from orbitsplit.backends.transport import Poller, receive_exactly

CREDENTIALS = wire.Credentials(b"secret")


def request_proof(listener, nonce):
    """Return the reply of the genuine `listener` to `nonce`."""
    with ThreadPoolExecutor(1) as threads:
        accepted = threads.submit(wire.accept_root, listener, CREDENTIALS)
        with socket.create_connection(listener.getsockname()) as stream:
            stream.sendall(nonce)
            reply = receive_exactly(stream, 2 * wire.TOKEN_BYTES)
        wire.connect_listener(*listener.getsockname(), CREDENTIALS, WAIT_TIMEOUT_S).stream.close()
        accepted.result(WAIT_TIMEOUT_S).stream.close()
    return reply


@pytest.fixture(params=["guess", "replay", "relay"])
def mock_listener(request):
    """Yield the address of a listener without the secret, and the future of what it receives."""

    def serve_client():
        with listener.accept()[0] as stream:
            nonce = receive_exactly(stream, wire.TOKEN_BYTES)
            stream.sendall(request_proof(other, nonce) if request.param == "relay" else reply)
            return stream.recv(1024)

    with (
        wire.create_listener("127.0.0.1") as listener,
        wire.create_listener("127.0.0.1") as other,
        ThreadPoolExecutor(1) as threads,
    ):
        reply = bytes(2 * wire.TOKEN_BYTES)
        if request.param == "replay":
            reply = request_proof(listener, bytes(wire.TOKEN_BYTES))
        listener.settimeout(WAIT_TIMEOUT_S)
        yield listener.getsockname(), threads.submit(serve_client)


def test_root_sends_nothing_to_a_listener_without_the_secret(mock_listener):
    address, received = mock_listener
    with pytest.raises(ConnectionError, match="listener has not proved"):
        wire.connect_listener(*address, CREDENTIALS, WAIT_TIMEOUT_S)
    assert received.result(WAIT_TIMEOUT_S) == b""


def test_host_sends_nothing_to_a_listener_without_the_ticket(mock_listener):
    address, received = mock_listener
    with contextlib.closing(Poller()) as poller:
        channel = OutgoingChannel(Endpoint(*address, CREDENTIALS.secret, 0), None, poller, 0)
        channel.send_frame(EnvelopeBatch(7, []))
        wait_until(lambda: poller.dispatch_events(0) or received.done())
        assert received.result() == b"" and channel.backlog
        channel.close()

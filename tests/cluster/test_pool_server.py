"""A pool's listener, with roots that the test plays."""

import contextlib

import msgspec
import pytest

from orbitsplit.backends.remote import wire
from orbitsplit.backends.remote.pool_frames import PoolDescription, PoolHeartbeat
from orbitsplit.backends.remote.pool_list import PoolAccess
from orbitsplit.backends.remote.pool_server import _PoolServer
from orbitsplit.backends.transport import Connection, Poller
from orbitsplit.backends.workers.dispatcher import Dispatcher
from orbitsplit.backends.workers.frames import RoundRequest, VersionRequest
from orbitsplit.learning.training.plan import RoundPlan

pytest.importorskip("psutil")

from tests.cluster.loopback import WAIT_TIMEOUT_S, wait_until

CREDENTIALS = wire.Credentials(b"secret")
REQUEST = RoundRequest(0, b"digest", RoundPlan(0, 0, 0, 0, {}, [], {}, True), True)


def test_new_root_is_asked_for_the_version_that_a_silent_one_owes(tmp_path):
    path, access = tmp_path / "address.json", PoolAccess(CREDENTIALS, "127.0.0.1")
    with contextlib.closing(Poller()) as poller, contextlib.ExitStack() as stack:
        server = _PoolServer(
            PoolDescription(1, {}), access, path, False, Dispatcher(poller), poller
        )
        address, frames = msgspec.json.decode(path.read_bytes()), []

        def handle_frame(header, payload):
            frames.append(
                msgspec.msgpack.decode(
                    header, type=PoolDescription | PoolHeartbeat | VersionRequest
                )
            )

        def is_version_requested():
            server.exchange_rounds()
            poller.dispatch_events(0)
            return VersionRequest(REQUEST.key) in frames

        for _ in range(2):
            frames.clear()
            stream = wire.connect_listener(*address, CREDENTIALS, WAIT_TIMEOUT_S).stream
            root = stack.enter_context(contextlib.closing(Connection(stream, poller, handle_frame)))
            root.send_frame(REQUEST)
            wait_until(is_version_requested)

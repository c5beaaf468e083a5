"""A reset of an established connection between two hosts loses no frame, and repeats none."""

import contextlib
import itertools
import socket
import socketserver
import struct
import threading
from types import SimpleNamespace

import pytest
from tests.cluster.loopback import WAIT_TIMEOUT_S, patch_environment, read_json, wait_until
from tests.cluster.test_listeners import TICKET, create_tls  # noqa: F401

import orbitsplit
from orbitsplit.backends.frames import EnvelopeBatch, PacketBody
from orbitsplit.backends.remote import wire
from orbitsplit.backends.remote.frames import Endpoint
from orbitsplit.backends.remote.reachability import Reachability
from orbitsplit.backends.remote.tcp_peers import TcpPeers
from orbitsplit.backends.transport import Poller
from orbitsplit.protocol import messages
from orbitsplit.simulation.control import DetachedBody

# Every 20th write of a host to another one loses its second half, and resets the connection.
RESETS = """
import itertools, socket, struct, sys, weakref

if "orbitsplit.backends.remote.agent" in sys.orig_argv:
    outgoing, counts = weakref.WeakSet(), itertools.count(1)
    connect_ex, send, sendmsg = socket.socket.connect_ex, socket.socket.send, socket.socket.sendmsg

    def record_connection(stream, address):
        if stream.family == socket.AF_INET:
            outgoing.add(stream)
        return connect_ex(stream, address)

    def send_or_reset(stream, data, flags=0):
        if stream not in outgoing or next(counts) % 20:
            return send(stream, data, flags)
        send(stream, data[: len(data) // 2], flags)
        stream.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
        stream.shutdown(socket.SHUT_RDWR)
        open(MARKER_PATH, "w").close()
        return len(data)

    socket.socket.connect_ex, socket.socket.send = record_connection, send_or_reset
    socket.socket.sendmsg = lambda stream, buffers, *rest: (
        send_or_reset(stream, b"".join(buffers))
        if stream in outgoing
        else sendmsg(stream, buffers, *rest)
    )
"""

# Every connection of this worker to another one ends at `FIREWALL_ADDRESS`. Only its agent has a
# short timeout, so that load fences no other machine.
FIREWALL = """
import socket, sys
from orbitsplit.backends.remote import reachability

if "orbitsplit.backends.remote.agent" in sys.orig_argv:
    connect_ex, create_reachability = socket.socket.connect_ex, reachability.Reachability
    socket.socket.connect_ex = lambda self, target: connect_ex(
        self, FIREWALL_ADDRESS if self.family == socket.AF_INET else target
    )
    reachability.Reachability = lambda timeout_s: create_reachability(timeout_s / 15)
"""


class Proxy:
    """It forwards the next of `byte_limits` to `target` on each connection, and then resets it."""

    def __init__(self, listener, target, byte_limits):
        listener.setblocking(False)
        self._listener, self._target, self._byte_limits = listener, target, iter(byte_limits)
        self._connections = {}  # the remaining bytes, by the sender's and the receiver's socket
        self.reset_count = 0
        self.max_byte_count = 1 << 18  # of each call of `forward_bytes`

    def forward_bytes(self):
        with contextlib.suppress(BlockingIOError):
            streams = self._listener.accept()[0], socket.create_connection(self._target)
            self._connections[streams] = next(self._byte_limits, 1 << 40)
            for stream in streams:
                stream.setblocking(False)
        for streams in list(self._connections):
            if self._connections[streams] == 0:
                self.reset_connection(streams)
                continue
            self._connections[streams] -= self._copy_bytes(*streams, self._connections[streams])
            self._copy_bytes(*reversed(streams), 1 << 16)

    def reset_connection(self, streams):
        del self._connections[streams]
        self.reset_count += 1
        for stream in streams:
            stream.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
            stream.close()

    def close(self):
        for streams in list(self._connections):
            self.reset_connection(streams)

    def _copy_bytes(self, source, destination, max_byte_count):
        with contextlib.suppress(BlockingIOError):
            byte_count = destination.send(
                source.recv(min(max_byte_count, self.max_byte_count), socket.MSG_PEEK)
            )
            return len(source.recv(byte_count))
        return 0


@contextlib.contextmanager
def connect_hosts(byte_limits, tls=None):
    """Yield a host that reaches itself, as host 1, through a proxy."""
    frames, poller = [], Poller()
    with wire.create_listener("127.0.0.1") as own, wire.create_listener("127.0.0.1") as listener:
        proxy = Proxy(listener, own.getsockname(), byte_limits)
        endpoint = Endpoint(*listener.getsockname(), TICKET, 0)
        root = SimpleNamespace(
            endpoints={1: endpoint}, flush_rows=lambda **_: None, is_acknowledged=lambda: True
        )
        peers = TcpPeers(own, endpoint, tls, root, poller, lambda frame, _: frames.append(frame), 4)

        def run_until(condition):
            def advance_hosts():
                for _ in range(10):
                    poller.dispatch_events(0)
                    proxy.forward_bytes()
                return condition()

            wait_until(advance_hosts)

        with contextlib.closing(poller), contextlib.closing(proxy):
            yield SimpleNamespace(peers=peers, frames=frames, proxy=proxy, run_until=run_until)
            peers.disconnect_host(1)


def create_version_frame(index):
    """Three successive frames have the same version, which a connection repeats by reference."""
    info = messages.VersionInfo(index // 3, b"", b"", b"", 0)
    reply = messages.VersionReply(info, bytes([info.number]) * 5000, 0)
    return PacketBody(DetachedBody(0, 0, index), reply)


@pytest.mark.parametrize("tls_name", [None, "cluster"])
@pytest.mark.parametrize(
    "byte_limits", [[10], [3000], [60_000], [70_000, 0, 40, 7000, 12_000, 12_001]], ids=str
)
def test_each_frame_arrives_once(create_tls, tls_name, byte_limits):  # noqa: F811
    with connect_hosts(byte_limits, create_tls(tls_name)) as host:
        for index in range(90):
            host.peers.send_frame(1, create_version_frame(index))
            if index % 4 == 0:
                host.run_until(lambda: True)
        host.run_until(lambda: not host.peers.has_backlog())
        assert host.frames == list(map(create_version_frame, range(90)))
        assert host.proxy.reset_count == len(byte_limits)


def test_backlog_may_exceed_the_bytes_between_resets():
    with connect_hosts(itertools.repeat(1000)) as host:
        host.proxy.max_byte_count = 50
        expected = [EnvelopeBatch(token, []) for token in range(300)]
        for frame in expected:
            host.peers.send_frame(1, frame)
        host.run_until(lambda: len(host.frames) >= len(expected))
        assert host.frames == expected


def test_last_frame_is_retransmitted_without_a_later_call():
    with connect_hosts([2 * wire.TOKEN_BYTES + 20]) as host:
        host.peers.send_frame(1, EnvelopeBatch(7, []))
        counts = itertools.count()
        host.run_until(lambda: host.frames or next(counts) == 200)
        assert host.frames == [EnvelopeBatch(7, [])]
        assert host.proxy.reset_count == 1


@pytest.mark.parametrize(
    "byte_limit",
    [1, pytest.param(2048, marks=pytest.mark.xfail(strict=True, reason="a probe has 1 KiB"))],
)
def test_machine_that_gets_no_frame_through_is_unreachable(byte_limit):
    with wire.create_listener("127.0.0.1") as agent, wire.create_listener("127.0.0.1") as listener:
        proxy = Proxy(listener, agent.getsockname(), itertools.repeat(byte_limit))
        reachability = Reachability(timeout_s=0)
        with contextlib.closing(proxy):
            for _ in range(20):
                machines = reachability.list_unreachable({1: listener.getsockname()})
                proxy.forward_bytes()
    assert machines == [1]


def test_resets_do_not_count_while_the_job_progresses():
    with wire.create_listener("127.0.0.1") as agent, wire.create_listener("127.0.0.1") as listener:
        reachability = Reachability(timeout_s=0)
        with contextlib.closing(Proxy(listener, agent.getsockname(), itertools.repeat(1))) as proxy:
            for index in range(40):
                assert not reachability.list_unreachable({1: listener.getsockname()}, index // 8)
                proxy.forward_bytes()


@pytest.mark.parametrize("is_busy", [False, True])
def test_agent_is_reachable_during_a_long_slot(is_busy):
    with wire.create_listener("127.0.0.1") as listener:
        reachability, other = Reachability(timeout_s=0), Reachability(timeout_s=0)
        for _ in range(40):
            assert not reachability.list_unreachable({1: listener.getsockname()})
            if not is_busy:
                other.accept_probes(listener, 1)


def test_frequent_probes_of_one_agent_do_not_reset_those_of_another():
    with wire.create_listener("127.0.0.1") as listener:
        slow, fast, target = (Reachability(timeout_s=0) for _ in range(3))
        for reachability in [slow, fast, fast, fast] * 20:
            assert not reachability.list_unreachable({1: listener.getsockname()})
            target.accept_probes(listener, 2)


def test_spread_job_fences_a_machine_that_gets_no_frame_through(
    start_cluster, scenario_path, tmp_path, request
):
    # Closing a connection with unread bytes resets it.
    firewall = socketserver.ThreadingTCPServer(("127.0.0.1", 0), lambda stream, *_: stream.recv(1))
    firewall.daemon_threads = True
    threading.Thread(target=firewall.serve_forever).start()
    request.addfinalizer(firewall.server_close)
    request.addfinalizer(firewall.shutdown)
    source = f"FIREWALL_ADDRESS = {firewall.server_address}\n{FIREWALL}"
    cluster = start_cluster(first_environment=patch_environment(tmp_path / "patch", source))
    arguments = ["run", scenario_path, "--output", tmp_path / "run", "--processes=6"]
    assert cluster.start_command(*arguments, placement="spread").wait(WAIT_TIMEOUT_S) == 0
    assert read_json(tmp_path / "run/summary.json")["lost_machine_count"] == 1


def test_spread_job_has_the_digest_of_one_machine(start_cluster, scenario_path, tmp_path):
    source = f"MARKER_PATH = {str(tmp_path / 'reset')!r}\n{RESETS}"
    cluster = start_cluster(environment=patch_environment(tmp_path / "patch", source))
    overrides = [
        "model.hidden_units=[96]",  # Its packets' bodies are detached.
        "mobility.mobile_fraction=0.5",
        "mobility.mean_dwell_s=200",
        'faults=[{at_s=700, targets=["aggregator"], disk="empty", duration_s=300}]',
    ]
    arguments = ["run", scenario_path, "--output", tmp_path / "run", "--processes=9"]
    launcher = cluster.start_command(
        *arguments, *(f"--set={entry}" for entry in overrides), placement="spread"
    )
    local = orbitsplit.run_job(
        scenario_path, tmp_path / "local", overrides=overrides, process_limit=1, report=False
    )
    assert launcher.wait(WAIT_TIMEOUT_S) == 0
    assert (tmp_path / "reset").exists()
    summary = read_json(tmp_path / "run/summary.json")
    assert summary["final_digest"] == local.summary["final_digest"]
    assert (summary["unplanned_faults"], summary["lost_machine_count"]) == ([], 0)

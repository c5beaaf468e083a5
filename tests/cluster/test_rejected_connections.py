"""A firewall that rejects connections is a partition, although a dead host refuses them too."""

import errno
import os
import signal

import pytest
from tests.cluster.loopback import WAIT_TIMEOUT_S, read_json, wait_for_version, wait_until
from tests.cluster.test_short_partitions import fail_connections, hosts  # noqa: F401

from orbitsplit.backends.frames import EnvelopeBatch
from orbitsplit.backends.remote import wire
from orbitsplit.backends.remote.frames import Endpoint
from orbitsplit.backends.remote.reachability import Reachability


@pytest.mark.parametrize("error_number", [errno.ECONNREFUSED, errno.EACCES, errno.EPERM])
def test_frames_wait_for_a_live_host(hosts, monkeypatch, error_number):  # noqa: F811
    peers, poller, frames = hosts
    fail_connections(monkeypatch, 3, error_number)
    for token in range(5):
        peers.send_frame(1, EnvelopeBatch(job=0, token=token, envelopes=[]))
        poller.dispatch_events(0)
    wait_until(lambda: poller.dispatch_events(0) or (frames and frames[-1].token == 4))
    assert [frame.token for frame in frames] == list(range(5))


def test_machine_that_refuses_every_connection_is_unreachable():
    with wire.create_listener("127.0.0.1") as listener:
        addresses = {1: listener.getsockname()}
    reachability = Reachability(timeout_s=0)
    assert [reachability.list_unreachable(addresses) for _ in range(20)][-1] == [1]


def test_frames_to_a_replaced_endpoint_are_dropped(hosts, monkeypatch):  # noqa: F811
    """The endpoints and the announcements arrive on two connections, so in either order."""
    peers, poller, _ = hosts
    fail_connections(monkeypatch, 10**6, errno.ECONNREFUSED)
    peers.handle_change(1, is_alive=True)
    peers.send_frame(1, EnvelopeBatch(0, []))
    poller.dispatch_events(0)
    assert peers.has_backlog()
    peers._root.endpoints[1] = Endpoint("127.0.0.1", 0, b"new ticket", 1)
    assert not peers.has_backlog()


def test_late_endpoint_of_a_dead_host_gets_no_frames(hosts, monkeypatch):  # noqa: F811
    peers, _, _ = hosts
    fail_connections(monkeypatch, 10**6, errno.ECONNREFUSED)
    endpoint = peers._root.endpoints.pop(1)
    peers.handle_change(1, is_alive=False)
    peers._root.endpoints[1] = endpoint
    peers.send_frame(1, EnvelopeBatch(0, []))
    assert not peers.has_backlog()


def test_machine_with_dead_hosts_is_not_fenced(cluster, scenario_path, version_gate, tmp_path):
    """The root replaces a host between two slots, and a slot can outlast the timeout."""
    version_gate.allow_versions(1)
    run_directory, timeout_s = tmp_path / "run", 16
    launcher = cluster.start_command(
        *("run", scenario_path, "--output", run_directory, "--processes=6"),
        f"--set=runtime.hang_timeout_s={timeout_s}",
        placement="spread",
    )
    pids = [entry["pid"] for entry in wait_for_version(run_directory, 1)["processes"]]
    wait_until(version_gate.blocked_path.exists)
    for pid in [pid for pid in pids if cluster.find_worker(pid) is cluster.workers[0]]:
        os.kill(pid, signal.SIGKILL)
    status_path = run_directory / "status.json"
    end_s = read_json(status_path)["wall_time_s"] + 2 * timeout_s
    wait_until(lambda: read_json(status_path)["wall_time_s"] > end_s)
    version_gate.allow_versions()
    assert launcher.wait(WAIT_TIMEOUT_S) == 0
    summary = read_json(run_directory / "summary.json")
    assert {fault["disk"] for fault in summary["unplanned_faults"]} == {"intact"}
    assert summary["lost_machine_count"] == 0

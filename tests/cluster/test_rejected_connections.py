"""A firewall that rejects connections is a partition, although a dead host refuses them too."""

import errno

import pytest
from tests.cluster.loopback import wait_until
from tests.cluster.test_short_partitions import fail_connections, hosts  # noqa: F401

from orbitsplit.backends.cluster import wire
from orbitsplit.backends.cluster.reachability import Reachability
from orbitsplit.backends.frames import EnvelopeBatch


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

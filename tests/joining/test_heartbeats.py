"""A lease expires by the time for which another worker has watched it, on its own clock."""

import os
import socket
import subprocess
from types import SimpleNamespace

import pytest

from orbitsplit.experiment.store import MemoryStore
from orbitsplit.experiment.sweep.log import heartbeats
from orbitsplit.experiment.sweep.log.entries import Joined
from orbitsplit.experiment.sweep.log.heartbeats import HeartbeatMonitor, read_pid_namespace
from orbitsplit.experiment.sweep.log.sweep_log import SweepLog

TIMEOUT_S = 60


class Observer:
    def __init__(self, monkeypatch):
        self.now_s = 1000.0
        monkeypatch.setattr(heartbeats, "time", SimpleNamespace(monotonic=lambda: self.now_s))
        self.log = SweepLog(MemoryStore())
        self.writer = SimpleNamespace(key="", has_failed=False, is_blocked=False)
        self.writer.get_interval_s = lambda: 1.0
        self.monitor = HeartbeatMonitor(self.log, self.writer)
        self.log.store.create_object("heartbeats/a.0", b"")

    def add_worker(self, host, pid=1, pid_namespace="other", worker_id="a", timeout_s=TIMEOUT_S):
        assert self.log.append_entry(Joined(worker_id, "", host, pid, 1, timeout_s, pid_namespace))

    def is_live_after(self, count, interval_s=0.5):
        for _ in range(count):
            self.now_s += interval_s
            self.writer.key = self.writer.key if self.writer.is_blocked else f"{self.now_s:020.0f}"
            self.monitor.observe_workers()
            self.monitor.expire_workers()
        return bool(self.log.state.workers)


@pytest.fixture
def observer(monkeypatch):
    return Observer(monkeypatch)


def test_lease_expires_after_its_timeout_without_a_new_counter(observer):
    observer.add_worker("other")
    assert observer.is_live_after(2 * TIMEOUT_S - 2)
    observer.log.store.create_object("heartbeats/a.1", b"")
    assert observer.is_live_after(2 * TIMEOUT_S - 2)
    assert not observer.is_live_after(4)
    assert not observer.log.store.list_keys("heartbeats/")


def test_observer_with_slower_heartbeats_expires_a_short_lease(observer):
    observer.add_worker("other", timeout_s=2)
    assert observer.is_live_after(15, interval_s=0.1) and not observer.is_live_after(
        15, interval_s=0.1
    )


def test_time_in_which_the_observer_was_paused_does_not_count(observer):
    observer.add_worker("other")
    assert observer.is_live_after(10, interval_s=3600)


@pytest.mark.parametrize("fault", ["has_failed", "is_blocked"])
def test_time_in_which_the_observers_own_heartbeats_fail_does_not_count(observer, fault):
    observer.add_worker("other")
    setattr(observer.writer, fault, True)
    assert observer.is_live_after(10 * TIMEOUT_S)
    setattr(observer.writer, fault, False)
    assert observer.is_live_after(2 * TIMEOUT_S - 2) and not observer.is_live_after(4)


@pytest.mark.parametrize("is_same_namespace", [False, True])
@pytest.mark.parametrize("is_reaped", [False, True])
def test_worker_that_has_exited_expires_at_once_on_its_machine(
    observer, is_same_namespace, is_reaped
):
    with subprocess.Popen(["true"]) as process:
        process.wait() if is_reaped else os.waitid(os.P_PID, process.pid, os.WEXITED | os.WNOWAIT)
        observer.add_worker(
            socket.gethostname(), process.pid, read_pid_namespace() * is_same_namespace
        )
        assert observer.is_live_after(1) != is_same_namespace


def test_listed_keys_grow_linearly_with_the_workers(observer, monkeypatch):
    """Each worker lists all keys, so its rate of listings must fall in proportion to their number."""
    store, rates, listings = observer.log.store, [], []
    monkeypatch.setattr(store, "list_keys", lambda prefix, **_: listings.append(prefix) or [])
    for worker_count in (64, 128):
        for index in range(len(observer.log.state.workers), worker_count):
            observer.add_worker("other", worker_id=str(index))
        listings.clear()
        observer.is_live_after(2500, interval_s=0.01)
        rates.append(len(listings) * worker_count)
    assert 0 < rates[1] <= 1.2 * rates[0]

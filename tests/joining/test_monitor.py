"""A lease expires by the time for which another command has watched it, on its own clock."""

import socket
from types import SimpleNamespace

import pytest

from orbitsplit.experiment.sweep.joining import commands
from orbitsplit.experiment.sweep.joining.commands import CommandMonitor
from orbitsplit.experiment.sweep.joining.journal import Joined, Journal

TIMEOUT_S = 60


class Observer:
    def __init__(self, directory, monkeypatch):
        self.now_s = 1000.0
        monkeypatch.setattr(commands, "time", SimpleNamespace(monotonic=lambda: self.now_s))
        self.journal = Journal(directory)
        self.journal.create_directory()
        self.monitor = CommandMonitor(self.journal)
        self.counter_path = commands.get_command_directory(directory, "a") / commands.COUNTER_FILE
        self.counter_path.parent.mkdir(parents=True)
        self.counter_path.write_text("0")

    def add_command(self, host, boot_id):
        assert self.journal.append_entry(Joined("a", "first", host, 1, 1, TIMEOUT_S, "", boot_id))

    def is_live_after(self, count, interval_s=0.5):
        for _ in range(count):
            self.now_s += interval_s
            self.monitor.observe_commands()
            self.monitor.expire_commands()
        return bool(self.journal.state.commands)


@pytest.fixture
def observer(tmp_path, monkeypatch):
    return Observer(tmp_path, monkeypatch)


def test_lease_expires_after_its_timeout_without_a_new_counter(observer):
    observer.add_command("other", "other")
    assert observer.is_live_after(2 * TIMEOUT_S - 2)
    observer.counter_path.write_text("1")
    assert observer.is_live_after(2 * TIMEOUT_S - 2)
    assert not observer.is_live_after(4)


def test_time_in_which_the_observer_was_paused_does_not_count(observer):
    observer.add_command("other", "other")
    assert observer.is_live_after(10, interval_s=3600)


@pytest.mark.parametrize("is_same_kernel", [False, True])
def test_command_without_its_lock_expires_at_once_on_its_own_machine(observer, is_same_kernel):
    observer.add_command(socket.gethostname(), commands.read_boot_id() * is_same_kernel)
    assert observer.is_live_after(1) != is_same_kernel

"""A periodic checkpoint waits for results and moves, but for a bounded time on a simulated clock."""

from types import SimpleNamespace
from unittest.mock import Mock

import pytest

pytest.importorskip("distributed")

from orbitsplit.experiment.sweep.cluster import remote_job, transfer_priority
from orbitsplit.experiment.sweep.cluster.remote_job import Attempt, RemoteJob


class Launcher:
    """Has one job, whose checkpoint is one call. `on_sleep` stands for the other threads."""

    def __init__(self, directory, monkeypatch):
        self.time_s, self.call_times_s, self.on_sleep = 0.0, [], lambda: None
        clock = SimpleNamespace(monotonic=lambda: self.time_s, sleep=self.advance_clock)
        for module in (remote_job, transfer_priority):
            monkeypatch.setattr(module, "time", clock)
        calls = Mock(priority=transfer_priority.TransferPriority())
        calls.call_function = lambda worker, should_wait, function: function()
        task = SimpleNamespace(directory=directory, cache_directory=directory)
        self.job, self.attempt = RemoteJob(SimpleNamespace(task=task), calls, {}, None), Attempt("")
        self.job._copy_checkpoint, self.on_start = self.receive_checkpoint, lambda: None

    def receive_checkpoint(self, attempt, channel, attempt_id):
        self.on_start()
        channel.call_task(lambda: self.call_times_s.append(self.time_s))

    def advance_clock(self, duration_s):
        self.time_s += duration_s
        self.on_sleep()

    def copy_checkpoint(self):
        (progress := self.attempt.progress).checkpoint_name += "1"
        while self.job._save_progress(self.attempt) and not progress.is_computed:
            if self.attempt.requested_checkpoint_name == progress.checkpoint_name:
                return
            self.advance_clock(transfer_priority.POLL_INTERVAL_S)

    def call_urgently(self, function=lambda: None):
        self.job._open_channel("other", lambda: True).call_task(function)


@pytest.fixture
def launcher(tmp_path, monkeypatch):
    return Launcher(tmp_path, monkeypatch)


def test_checkpoint_waits_only_for_urgent_calls(launcher):
    launcher.copy_checkpoint()
    launcher.copy_checkpoint()
    launcher.call_urgently()
    launcher.copy_checkpoint()
    assert launcher.call_times_s == [0, 0, transfer_priority.REPLY_PRIORITY_S]


def test_checkpoint_that_has_begun_waits_too(launcher):
    launcher.on_start = launcher.call_urgently
    launcher.copy_checkpoint()
    assert launcher.call_times_s == [transfer_priority.REPLY_PRIORITY_S]


def test_call_to_a_silent_worker_loses_its_priority(launcher):
    launcher.call_urgently(launcher.copy_checkpoint)
    assert launcher.call_times_s == [transfer_priority.MAX_CALL_PRIORITY_S]


def test_continuous_urgent_calls_do_not_starve_a_checkpoint(launcher):
    launcher.on_sleep = launcher.call_urgently
    launcher.call_urgently(launcher.copy_checkpoint)
    assert launcher.call_times_s == [transfer_priority.MAX_CHECKPOINT_DELAY_S]


def test_deferred_checkpoint_is_skipped_once_its_job_is_computed(launcher):
    launcher.on_sleep = lambda: setattr(launcher.attempt.progress, "is_computed", True)
    launcher.on_start = launcher.call_urgently
    launcher.copy_checkpoint()
    assert (launcher.call_times_s, launcher.time_s) == ([], transfer_priority.POLL_INTERVAL_S)

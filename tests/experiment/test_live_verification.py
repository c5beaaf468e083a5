"""Which jobs get a follower, and that its death costs only time."""

import os
import time

import psutil
import pytest

from orbitsplit import load_scenario
from orbitsplit.experiment.job import live_verification
from orbitsplit.experiment.job.live_verification import can_be_long, follow_job
from orbitsplit.verify.follower import Follower


@pytest.mark.parametrize(
    ("overrides", "is_long"),
    [
        ({}, False),
        ({"stop.max_versions": 100_000}, True),
        ({"stop.max_versions": 100_000, "stop.max_time_s": 4800}, False),
        ({"stop.max_versions": 100_000, "stop.max_time_s": 604_800}, True),
        ({"stop.max_versions": 100_000, "training.scheme": "central"}, False),
    ],
)
def test_limits_decide_whether_a_job_is_followed(overrides, is_long):
    assert can_be_long(load_scenario(None, overrides)) == is_long


def test_dead_follower_leaves_the_job_without_a_verdict(tmp_path, monkeypatch):
    monkeypatch.setattr(live_verification, "_follow_until_end", lambda *_: os._exit(1))
    with follow_job(tmp_path, is_enabled=True) as request_verdict:
        assert not request_verdict()()


def test_unreadable_run_is_left_to_the_later_verification(tmp_path):
    with follow_job(tmp_path, is_enabled=True) as request_verdict:
        assert not request_verdict()()
    assert not list(tmp_path.iterdir())


def test_computing_follower_visits_every_core_and_keeps_its_affinity(tmp_path, monkeypatch):
    """On one core, it would starve that core's worker, and the whole pool would be replaced."""
    cores = os.sched_getaffinity(0)

    def judge_next_versions(self):
        visited, process = set(), psutil.Process()
        while visited < cores and time.process_time() < 0.2 * len(cores):
            visited.add(process.cpu_num())
        (tmp_path / "result").write_text(repr((sorted(visited), sorted(os.sched_getaffinity(0)))))
        os._exit(0)

    monkeypatch.setattr(Follower, "judge_next_versions", judge_next_versions)
    with follow_job(tmp_path, is_enabled=True):
        while not ((path := tmp_path / "result").exists() and (result := path.read_text())):
            time.sleep(0.01)
    assert result == repr((sorted(cores), sorted(cores)))

"""When a job saves its checkpoints, on a virtual clock."""

from types import SimpleNamespace
from unittest.mock import Mock

import pytest

from orbitsplit.experiment.job import checkpointer


@pytest.mark.parametrize(
    ("is_frequent", "cost_s", "commit_interval_s", "expected_times_s"),
    [
        (False, 0.0, 3, [36, 72]),
        (False, 0.0, 30, [40, 80]),
        (True, 0.0, 3, list(range(6, 91, 6))),
        (True, 0.5, 3, [6, 21, 36, 51, 66, 81]),
        (True, 2.0, 3, [6, 45, 84]),
    ],
)
def test_job_saves_at_commits_and_at_least_once_an_interval(
    monkeypatch, is_frequent, cost_s, commit_interval_s, expected_times_s
):
    clock, times_s, results = SimpleNamespace(now_s=0), [], Mock()

    def save_simulation(*arguments):
        times_s.append(clock.now_s)
        clock.now_s += cost_s
        return [[]]

    monkeypatch.setattr(checkpointer, "time", Mock(monotonic=lambda: clock.now_s))
    monkeypatch.setattr(checkpointer, "save_simulation", save_simulation)
    monkeypatch.setattr(checkpointer, "fork_child", lambda main: (0, None))
    results.versions = []
    saver = checkpointer.Checkpointer(
        Mock(checkpoints=[]),
        results,
        Mock(measure_frames=dict),
        Mock(),
        40,
        False,
        is_frequent,
        dict,
    )
    for clock.now_s in range(91):
        results.versions, saver._pending = range(clock.now_s // commit_interval_s), None
        simulation = Mock(is_stop_pending=lambda: False, backend=Mock(spilled_byte_count=0))
        saver.save_if_due(simulation, has_unplanned_faults=False)
    assert times_s == expected_times_s

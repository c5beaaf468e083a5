"""The report's work in forked processes."""

import os

import pytest

from orbitsplit.experiment.analysis.report import parallel
from orbitsplit.experiment.analysis.report.parallel import map_in_processes
from orbitsplit.system_limits import Allowance


@pytest.fixture(autouse=True)
def allow_three_processes(monkeypatch):
    monkeypatch.setattr(parallel, "count_workers", lambda: 3)
    monkeypatch.setattr(parallel.threading, "active_count", lambda: 1)


def test_results_keep_the_order_of_the_items():
    results = map_in_processes(lambda item: (item, os.getpid(), bytes(100_000)), range(8))
    assert [result[0] for result in results] == list(range(8))
    assert len({result[1] for result in results}) == 3


def test_batch_of_a_dead_process_is_repeated():
    parent_pid = os.getpid()

    def double_item(item):
        if item == 4 and os.getpid() != parent_pid:
            os._exit(9)
        return 2 * item

    assert map_in_processes(double_item, range(6)) == [0, 2, 4, 6, 8, 10]


def test_error_is_raised_in_the_caller():
    with pytest.raises(ZeroDivisionError):
        map_in_processes(lambda item: 1 / item, [1, 0, 2])


@pytest.mark.parametrize(("free_mib", "expected_count"), [(150, 1), (250, 2), (1000, 3)])
def test_free_memory_limits_the_processes(monkeypatch, free_mib, expected_count):
    """The figures of 307 classes took 150 MiB in two processes."""
    allowance = Allowance(free_mib << 20, "memory.max")
    monkeypatch.setattr(parallel, "read_memory_allowance", lambda: allowance)
    assert len(set(map_in_processes(lambda _: os.getpid(), range(6)))) == expected_count

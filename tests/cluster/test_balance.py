"""Which workers get a sweep's last jobs."""

import pytest

from orbitsplit.experiment.execution.capacity import Resources, can_fit_jobs
from orbitsplit.experiment.execution.executor import JobSize, Task
from orbitsplit.experiment.sweep.cluster.balance import WorkerSpeeds, adjust_machines


@pytest.fixture
def speeds():
    """After 60 s, `fast` has ended 12 jobs and `slow` 3, of 100 simulated seconds each."""
    speeds = WorkerSpeeds()
    for worker, job_count in (("fast", 12), ("slow", 3)):
        speeds.record_start(worker, 0.0)
        for _ in range(job_count):
            speeds.record_progress(worker, 0.0, 100.0, is_last=True)
    return speeds


@pytest.mark.parametrize(
    ("job_times_s", "pending_count", "expected_workers"),
    [
        ({"fast": [50, 50], "slow": [50]}, 1000, {"fast", "slow"}),
        ({"fast": [50, 50], "slow": [50]}, 7, {"fast", "slow"}),
        ({"fast": [50, 50], "slow": [50]}, 3, {"fast"}),
        ({"fast": [0] * 6, "slow": [90]}, 1, {"slow"}),
        ({"fast": [50], "slow": []}, 1, {"fast", "slow"}),
        ({"fast": [50], "slow": [50], "new": [0]}, 1, {"fast", "new"}),
    ],
)
def test_last_jobs_go_to_the_workers_that_end_them_first(
    speeds, job_times_s, pending_count, expected_workers
):
    assert speeds.select_workers(job_times_s, pending_count, 60.0) == expected_workers


def test_every_worker_is_selected_before_a_job_has_ended():
    speeds = WorkerSpeeds()
    speeds.record_start("first", 0.0)
    speeds.record_progress("first", 0.0, 10.0, is_last=False)
    assert speeds.select_workers({"first": [10], "second": [0]}, 1, 5.0) == {"first", "second"}


@pytest.mark.parametrize(
    ("hosts_key", "pending_count", "expected_job_count"),
    [("key", 21, 6), ("key", 11, 5), ("key", 10, 3), ("key", 0, 5), ("", 1, 2)],
)
def test_machine_queues_a_job_early_and_runs_fewer_at_the_end(
    hosts_key, pending_count, expected_job_count
):
    size = JobSize(80, 200, 216_900, 312)
    task = Task(
        kind="job",
        directory="run",
        cache_directory="cache",
        hang_timeout_s=60,
        size=size,
        hosts_key=hosts_key,
    )
    machines = dict.fromkeys("abcd", Resources(800, 8, 30 << 30))
    machine = adjust_machines(machines, task, pending_count)["a"]
    assert can_fit_jobs((task,) * expected_job_count, machine)
    assert not can_fit_jobs((task,) * (expected_job_count + 1), machine)

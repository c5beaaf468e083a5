"""The time and memory that `plan` estimates for a sweep whose jobs run at once."""

import pytest
from msgspec.structs import replace

from orbitsplit.experiment.capacity import Resources, estimate_concurrency, estimate_job_resources
from orbitsplit.experiment.executor import JobSize
from orbitsplit.experiment.preview.sweep import estimate_concurrent_costs

LAB = JobSize(80, 200, 216_000, 312, activation_byte_count=16_384, step_clip_count=80)
COST = {
    "wall_time_s": 100,
    "cpu_time_s": 400,
    "memory_byte_count": 1000,
    "added_job_memory_byte_count": 100,
    "concurrent_job_count": 5,
}


@pytest.mark.parametrize(
    ("core_count", "memory_gb", "process_limit", "expected_count"),
    [(8, 100, None, 5), (32, 100, None, 20), (64, 100, None, 24), (8, 6, None, 3), (8, 100, 8, 3)],
)
def test_cores_memory_and_hosts_limit_the_jobs(
    core_count, memory_gb, process_limit, expected_count
):
    machine = Resources(1000, core_count, memory_gb * 10**9)
    assert estimate_concurrency(LAB, process_limit, machine)[0] == expected_count


def test_only_a_job_on_standing_hosts_adds_less_than_its_own_memory():
    machine = Resources(1000, 8, 10**11)
    own_byte_count = estimate_job_resources(LAB, 312, machine).memory_byte_count
    assert estimate_concurrency(LAB, None, machine)[1] < own_byte_count / 4
    for size, limit in ((LAB, 8), (replace(LAB, runs_user_code=True), 1)):
        expected = estimate_job_resources(size, limit, machine).memory_byte_count
        assert estimate_concurrency(size, limit, machine)[1] == expected


@pytest.mark.parametrize(
    ("job_count", "core_count", "expected"),
    [
        (0, 8, (0, 0, 0)),
        (1, 8, (1, 1000, 100)),
        (10, 8, (5, 1400, 500)),
        (10, 64, (5, 1400, 200)),
        (3, 64, (3, 1200, 100)),
    ],
    ids=["infeasible", "one job", "by the cores", "by the capacity", "by the longest job"],
)
def test_totals_of_jobs_that_share_the_machine(job_count, core_count, expected):
    assert tuple(estimate_concurrent_costs([COST] * job_count, core_count).values()) == expected

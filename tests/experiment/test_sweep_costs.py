"""The time and memory that `plan` estimates for a sweep whose jobs run at once."""

import pytest
from msgspec.structs import replace

from orbitsplit import load_scenario
from orbitsplit.experiment.analysis.preview.costs import measure_job_size
from orbitsplit.experiment.analysis.preview.sweep import estimate_concurrent_costs
from orbitsplit.experiment.execution.capacity import (
    Resources,
    estimate_concurrency,
    estimate_job_resources,
    estimate_sweep_bytes,
)
from orbitsplit.experiment.execution.executor import JobSize
from orbitsplit.experiment.execution.memory_estimate import (
    COMMAND_BYTE_COUNT,
    STANDING_HOST_BYTE_COUNT,
    TASK_BYTE_COUNT,
    estimate_state_bytes,
    estimate_verification_bytes,
)
from orbitsplit.simulation.world import build_world

LAB = JobSize(80, 200, 216_000, 312, activation_byte_count=16_384, step_clip_count=80)
COST = {
    "wall_time_s": 100,
    "cpu_time_s": 400,
    "concurrent_job_count": 5,
}


@pytest.mark.parametrize(
    ("core_count", "memory_gb", "process_limit", "expected_count"),
    [
        (8, 100, None, 5),
        (32, 100, None, 20),
        (64, 100, None, 24),
        (8, 6, None, 3),
        (8, 5, None, 2),
        (8, 100, 8, 3),
    ],
)
def test_cores_memory_and_hosts_limit_the_jobs(
    core_count, memory_gb, process_limit, expected_count
):
    machine = Resources(1000, core_count, memory_gb * 10**9)
    assert estimate_concurrency(LAB, process_limit, machine)[0] == expected_count


def test_only_a_job_on_standing_hosts_adds_less_than_its_own_memory():
    machine = Resources(1000, 8, 10**11)
    own_byte_count = estimate_job_resources(LAB, 312, machine).memory_byte_count
    added_byte_count = estimate_concurrency(LAB, None, machine)[1]
    assert added_byte_count == estimate_state_bytes(LAB, 312) < 0.26 * own_byte_count
    large = replace(LAB, sensor_count=10**6)  # It needs more than its verification.
    for size, limit in ((large, 8), (replace(large, runs_user_code=True), 1)):
        expected = estimate_job_resources(size, limit, machine).memory_byte_count
        expected -= COMMAND_BYTE_COUNT
        assert estimate_concurrency(size, limit, machine)[1] == expected


@pytest.mark.parametrize(
    ("job_count", "core_count", "expected"),
    [
        (0, 8, (0, 0)),
        (1, 8, (1, 100)),
        (10, 8, (5, 500)),
        (10, 64, (5, 200)),
        (3, 64, (3, 100)),
    ],
    ids=["infeasible", "one job", "by the cores", "by the capacity", "by the longest job"],
)
def test_totals_of_jobs_that_share_the_machine(job_count, core_count, expected):
    assert tuple(estimate_concurrent_costs([COST] * job_count, core_count).values()) == expected


def test_sweep_needs_each_dataset_and_set_of_hosts_once_within_the_memory():
    machine = Resources(1000, 32, 10**11)
    size = replace(LAB, dataset_key="calls", dataset_byte_count=10**9)
    job_byte_count = estimate_job_resources(size, 312, machine).memory_byte_count
    added_byte_count = estimate_concurrency(size, None, machine)[1]
    assert estimate_sweep_bytes([size], None, machine) == job_byte_count
    two, three = (estimate_sweep_bytes([size] * count, None, machine) for count in (2, 3))
    hosts_byte_count = TASK_BYTE_COUNT + 312 * STANDING_HOST_BYTE_COUNT
    once_byte_count = hosts_byte_count + estimate_verification_bytes(size, 1)
    assert two - job_byte_count == added_byte_count + once_byte_count
    assert three - two == added_byte_count < size.dataset_byte_count
    sizes = [replace(size, dataset_key=str(index)) for index in range(10)]
    assert estimate_sweep_bytes(sizes[:2], None, machine) > 1.9 * job_byte_count
    small_machine = machine._replace(memory_byte_count=round(1.5 * job_byte_count))
    assert estimate_sweep_bytes(sizes, None, small_machine) <= small_machine.memory_byte_count


@pytest.mark.parametrize(("core_count", "memory_gb", "expected"), [(8, 34, 5), (32, 125, 20)])
def test_only_the_cores_limit_a_sweep_of_weeks(
    repository_directory, tmp_path, core_count, memory_gb, expected
):
    scenario = load_scenario(repository_directory / "benchmarks/scenarios/field.toml")
    size = measure_job_size(build_world(scenario, tmp_path))
    machine = Resources(998, core_count, memory_gb * 10**9 // 2)
    assert estimate_concurrency(size, None, machine)[0] == expected

"""How many jobs fit on a machine."""

import pytest

from orbitsplit.experiment.capacity import (
    Resources,
    can_fit,
    estimate_resources,
    limit_process_count,
    read_available_memory,
)
from orbitsplit.experiment.executor import JobSize, Task

GIB = 1 << 30
LAB_SIZE = JobSize(80, 200, 216_900, 312, 16_384, 80)


def create_task(process_limit=None):
    return Task(
        kind="job",
        directory="run",
        cache_directory="cache",
        hang_timeout_s=60,
        process_limit=process_limit,
        size=LAB_SIZE,
    )


@pytest.mark.parametrize(
    ("process_limit", "core_count", "memory_gib", "expected_job_count"),
    [
        (None, 32, 100, 3),
        (None, 256, 1000, 3),
        (None, 2, 20, 2),
        (None, 32, 9, 2),
        (1, 32, 100, 32),
        (1000, 32, 100, 3),
    ],
)
def test_concurrent_job_count(process_limit, core_count, memory_gib, expected_job_count):
    machine = Resources(998, core_count, memory_gib * GIB)
    demand = estimate_resources(create_task(process_limit), machine)
    assert can_fit([demand] * expected_job_count, machine)
    assert not can_fit([demand] * (expected_job_count + 1), machine)


def test_finishing_job_leaves_capacity_for_the_next():
    machine = Resources(998, 32, 100 * GIB)
    running = estimate_resources(create_task(), machine)
    finishing = estimate_resources(create_task(), machine, is_finishing=True)
    assert can_fit([finishing, running, running, running], machine)


def test_estimate_includes_the_processes_that_fork_the_hosts():
    machine = Resources(998, 32, 1000 * GIB)
    assert estimate_resources(create_task(247), machine).process_count == 247 + 2 + 16


def test_process_limit_includes_launcher_server_coordinator_and_evaluator():
    assert limit_process_count(1000) == 996


@pytest.mark.parametrize(
    ("files", "expected_byte_count"),
    [
        ({}, 1024_000),
        (
            {
                "proc/self/cgroup": "0::/slurm/job",
                "sys/fs/cgroup/slurm/job/memory.max": "max",
                "sys/fs/cgroup/slurm/memory.max": "5000",
                "sys/fs/cgroup/slurm/memory.current": "3000",
                "sys/fs/cgroup/slurm/memory.stat": "anon 2500\ninactive_file 500",
            },
            2500,
        ),
        (
            {
                "proc/self/cgroup": "3:cpu:/other\n2:memory:/container",
                "sys/fs/cgroup/memory/memory.limit_in_bytes": "4000",
                "sys/fs/cgroup/memory/memory.usage_in_bytes": "1000",
            },
            3000,
        ),
    ],
)
def test_available_memory_respects_cgroups(tmp_path, files, expected_byte_count):
    for name, text in {"proc/meminfo": "MemTotal: 9 kB\nMemAvailable: 1000 kB", **files}.items():
        (tmp_path / name).parent.mkdir(parents=True, exist_ok=True)
        (tmp_path / name).write_text(text)
    assert read_available_memory(tmp_path) == expected_byte_count

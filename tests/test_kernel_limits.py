"""The limits that cgroups and ulimit impose, read from a copy of /proc and /sys."""

import os
import resource

import pytest

from orbitsplit.system_limits import count_cores, read_memory_allowance, read_process_allowance


def write_files(root, files):
    for name, text in files.items():
        (root / name).parent.mkdir(parents=True, exist_ok=True)
        (root / name).write_text(text)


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
        (
            {
                "proc/self/cgroup": "0::/",
                "sys/fs/cgroup/memory.max": "9000",
                "sys/fs/cgroup/memory.high": "7000",
                "sys/fs/cgroup/memory.current": "1000",
            },
            6000,
        ),
        (
            {
                "proc/self/cgroup": "0::/",
                "sys/fs/cgroup/memory.max": "9000",
                "sys/fs/cgroup/memory.current": "8900",
                "sys/fs/cgroup/memory.stat": "anon 100\nfile 8500\nshmem 500\ninactive_file 1000\n"
                "active_file 7000\nslab_reclaimable 300",
            },
            8400,
        ),
        (
            {
                "proc/self/cgroup": "2:memory:/",
                "sys/fs/cgroup/memory/memory.limit_in_bytes": "4000",
                "sys/fs/cgroup/memory/memory.usage_in_bytes": "3900",
                "sys/fs/cgroup/memory/memory.stat": "active_file 1\ntotal_active_file 3000\n"
                "total_inactive_file 500",
            },
            3600,
        ),
    ],
)
def test_available_memory_respects_cgroups(tmp_path, files, expected_byte_count):
    write_files(tmp_path, {"proc/meminfo": "MemTotal: 9 kB\nMemAvailable: 1000 kB", **files})
    assert read_memory_allowance(tmp_path).amount == expected_byte_count


@pytest.mark.parametrize(
    ("page_table_mib", "machine_slab_mib", "expected_mib"),
    [(1, 900, 407), (200, 900, 10), (1, 30, 40)],
    ids=["dentries", "page_tables", "unreclaimable_slab"],
)
def test_only_reclaimable_kernel_memory_counts_as_free_in_cgroup_v1(
    tmp_path, page_table_mib, machine_slab_mib, expected_mib
):
    files = {
        "proc/meminfo": f"MemAvailable: 9000000 kB\nSReclaimable: {machine_slab_mib << 10} kB",
        "proc/self/cgroup": "2:memory:/step",
        "proc/7/status": f"VmPTE: {page_table_mib << 10} kB",
        "proc/8/status": f"VmPTE: {page_table_mib << 10} kB",
        "sys/fs/cgroup/memory/step/cgroup.procs": "7\n8\n",
        "sys/fs/cgroup/memory/memory.limit_in_bytes": str(600 << 20),
        "sys/fs/cgroup/memory/memory.usage_in_bytes": str(590 << 20),
        "sys/fs/cgroup/memory/memory.kmem.usage_in_bytes": str(400 << 20),
    }
    write_files(tmp_path, files)
    assert read_memory_allowance(tmp_path).amount == expected_mib << 20


@pytest.mark.parametrize(
    ("membership", "files", "expected_count"),
    [
        ("0::/pod/job", {"pod/cpu.max": "250000 100000", "pod/job/cpu.max": "max 100000"}, 3),
        ("0::/", {"cpu.max": "max 100000"}, 64),
        (
            "2:cpu,cpuacct:/docker/1",
            {"cpu/cpu.cfs_quota_us": "50000", "cpu/cpu.cfs_period_us": "100000"},
            1,
        ),
        ("2:cpu:/", {"cpu/cpu.cfs_quota_us": "-1", "cpu/cpu.cfs_period_us": "100000"}, 64),
    ],
)
def test_core_count_respects_quotas(tmp_path, monkeypatch, membership, files, expected_count):
    monkeypatch.setattr(os, "sched_getaffinity", lambda _: set(range(64)))
    write_files(tmp_path, {"proc/self/cgroup": membership})
    write_files(tmp_path / "sys/fs/cgroup", files)
    assert count_cores(tmp_path) == expected_count


@pytest.mark.parametrize(
    ("user_id", "expected_allowance"), [(1000, (23, "ulimit -u 30")), (0, (90, "pids.max = 100"))]
)
def test_process_allowance(tmp_path, monkeypatch, user_id, expected_allowance):
    monkeypatch.setattr(os, "getuid", lambda: user_id)
    monkeypatch.setattr(resource, "getrlimit", lambda _: (30, 30))
    files = {
        "proc/self/cgroup": "0::/",
        "proc/loadavg": "0.1 0.1 0.1 1/57 99",
        "proc/1/status": "Uid:\t0\t0\nThreads:\t50",
        "proc/2/status": "Uid:\t1000\t1000\nThreads:\t7",
        "sys/fs/cgroup/pids.max": "100",
        "sys/fs/cgroup/pids.current": "10",
    }
    write_files(tmp_path, files)
    assert read_process_allowance(tmp_path) == expected_allowance

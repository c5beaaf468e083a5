"""The cores, memory and processes that the kernel allows this process, cgroups included.

`root` is the directory that holds `proc` and `sys`.
"""

import math
import mmap
import os
import resource
import sys
from collections.abc import Iterator
from pathlib import Path
from typing import NamedTuple

ROOT = Path("/")
MAX_SHARED_JOB_COUNT = 24  # at once, on one set of standing hosts
MAX_PROCESS_COUNT = 1000
LAUNCHER_PROCESS_COUNT = 2  # The launcher and the fork server.
JOB_SERVICE_PROCESS_COUNT = 2  # A job's coordinator and evaluator.
MAX_NODE_PROCESS_COUNT = MAX_PROCESS_COUNT - LAUNCHER_PROCESS_COUNT - JOB_SERVICE_PROCESS_COUNT

# The limit files, the usage file and the prefix of the keys in memory.stat, in cgroup v2 and v1.
_MEMORY_FILES = (
    ("memory.max", "memory.current", ""),
    ("memory.high", "memory.current", ""),  # Above it, the kernel throttles.
    ("memory.limit_in_bytes", "memory.usage_in_bytes", "total_"),
)
# What the kernel frees before it enforces a limit. Unlike "file", these exclude tmpfs and locked pages.
_RECLAIMABLE_KEYS = ("inactive_file", "active_file", "slab_reclaimable")
_KERNEL_BYTES_PER_PROCESS = 1 << 19  # of stacks, mappings and sockets, without the page tables
_MIN_KERNEL_FRACTION = (
    0.125  # of the free memory. Less is not worth reading every process's status.
)
_shared_task_count = memoryview(mmap.mmap(-1, 8, mmap.MAP_SHARED)).cast("Q")


class Allowance(NamedTuple):
    """How much more of a resource may be used, and the limit that determines it."""

    amount: int
    limit_name: str


def count_cores(root: Path = ROOT) -> int:
    """Return the size of the CPU affinity, or a cgroup's CPU quota if that is smaller."""
    core_counts = [len(os.sched_getaffinity(0))]
    for directory in _list_cgroups(root, "cpu"):
        for names in (["cpu.max"], ["cpu.cfs_quota_us", "cpu.cfs_period_us"]):
            if (values := _read_integers(directory, *names)) and values[0] > 0:
                core_counts.append(math.ceil(values[0] / values[1]))
    return min(core_counts)


def count_workers() -> int:
    """Return how many threads or processes a parallel computation should start."""
    return max(1, min(count_cores(), read_process_allowance().amount // 2))


def set_task_count(task_count: int) -> None:
    """Tell the processes that this one has forked, or will fork, how many tasks share the cores."""
    _shared_task_count[0] = task_count


def count_core_share() -> int:
    """Return the cores of one of the tasks that run now, or all cores outside a fork server."""
    return math.ceil(count_cores() / max(_shared_task_count[0], 1))


def read_memory_allowance(root: Path = ROOT) -> Allowance:
    """Return the bytes available on the machine and in every cgroup that contains this process."""
    available_byte_count = _read_counter(root / "proc/meminfo", "MemAvailable:") * 1024
    allowances = [Allowance(available_byte_count, "this machine's free memory")]
    for directory in _list_cgroups(root, "memory"):
        for limit_name, usage_name, key_prefix in _MEMORY_FILES:
            if values := _read_integers(directory, limit_name, usage_name):
                keys = [key_prefix + key for key in _RECLAIMABLE_KEYS]
                cache_byte_count = _read_counter(directory / "memory.stat", *keys)
                byte_count = max(values[0] - max(values[1] - cache_byte_count, 0), 0)
                byte_count += _count_v1_slab_bytes(root, directory, byte_count)
                allowances.append(Allowance(byte_count, f"the cgroup's {limit_name}"))
    return min(allowances)


def _count_v1_slab_bytes(root: Path, directory: Path, free_byte_count: int) -> int:
    """Return a cgroup's reclaimable slab, which v1 reports only within its whole kernel memory."""
    byte_count = sum(_read_integers(directory, "memory.kmem.usage_in_bytes"))
    min_byte_count = _MIN_KERNEL_FRACTION * free_byte_count
    if byte_count <= min_byte_count:
        return 0
    pids = [
        pid
        for path, _, _ in os.walk(directory)
        for pid in _read_integers(Path(path), "cgroup.procs")
    ]
    byte_count -= len(pids) * _KERNEL_BYTES_PER_PROCESS
    for pid in pids:
        if byte_count <= min_byte_count:
            return 0
        byte_count -= _read_counter(root / f"proc/{pid}/status", "VmPTE:") * 1024
    return max(min(byte_count, _read_counter(root / "proc/meminfo", "SReclaimable:") * 1024), 0)


def read_resident_bytes(pid: str) -> int:
    """Return a process's anonymous and shared memory, or 0 after its exit."""
    return 1024 * _read_counter(ROOT / f"proc/{pid}/status", "RssAnon:", "RssShmem:")


def read_proportional_bytes(pid: str) -> int:
    """Like `read_resident_bytes`, but from Linux 5.3 on, each page is divided among its processes."""
    path = ROOT / f"proc/{pid}/smaps_rollup"
    return 1024 * _read_counter(path, "Pss_Anon:", "Pss_Shmem:") or read_resident_bytes(pid)


def read_process_allowance(root: Path = ROOT) -> Allowance:
    """Return how many more processes and threads can start, up to `MAX_PROCESS_COUNT`."""
    allowances = [Allowance(MAX_PROCESS_COUNT, f"the limit of {MAX_PROCESS_COUNT:,} processes")]
    for directory in _list_cgroups(root, "pids"):
        if values := _read_integers(directory, "pids.max", "pids.current"):
            allowances.append(Allowance(values[0] - values[1], f"pids.max = {values[0]}"))
    limit = resource.getrlimit(resource.RLIMIT_NPROC)[0]
    if limit != resource.RLIM_INFINITY and os.getuid() != 0:  # It does not apply to root.
        machine_thread_count = int((root / "proc/loadavg").read_text().split()[3].split("/")[1])
        if limit - machine_thread_count < MAX_PROCESS_COUNT:
            allowances.append(Allowance(limit - _count_user_threads(root), f"ulimit -u {limit}"))
    return min(allowances)


def _count_user_threads(root: Path) -> int:
    return sum(
        _read_counter(path, "Threads:")
        for path in (root / "proc").glob("[0-9]*/status")
        if _read_counter(path, "Uid:") == os.getuid()
    )


def _list_cgroups(root: Path, controller: str) -> Iterator[Path]:
    """Yield the directories of this process's cgroup and its ancestors, which need not exist."""
    membership_path = root / "proc/self/cgroup"
    for line in membership_path.read_text().splitlines() if membership_path.exists() else ():
        _, controllers, group_name = line.split(":", 2)
        if not controllers or controller in controllers.split(","):
            group = Path(group_name.lstrip("/"))
            for ancestor in (group, *group.parents):
                yield root / "sys/fs/cgroup" / (controller if controllers else "") / ancestor


def _read_integers(directory: Path, *names: str) -> list[int]:
    """Return the files' numbers, or none if a file is absent or its limit is "max"."""
    try:
        return [int(word) for name in names for word in (directory / name).read_text().split()]
    except (OSError, ValueError):
        return []


def _read_counter(path: Path, *keys: str) -> int:
    """Return the sum of the values of `keys`, or 0 if the file is absent or its process has exited."""
    try:
        lines = path.read_text(errors="replace").splitlines()
    except OSError:
        return 0
    return sum(int(fields[1]) for fields in map(str.split, lines) if fields and fields[0] in keys)


def open_standard_streams() -> None:
    """Open /dev/null in place of a closed one. Otherwise another file would get its descriptor."""
    while (descriptor := os.open(os.devnull, os.O_RDWR)) <= 2:
        os.set_inheritable(descriptor, True)
    os.close(descriptor)
    for name in ("stdout", "stderr"):
        if getattr(sys, name) is None:
            setattr(sys, name, open(os.devnull, "w"))  # noqa: SIM115

"""How many tasks fit on this machine at once: processes, cores and memory."""

import os
from collections.abc import Iterable
from pathlib import Path
from typing import NamedTuple

from orbitsplit.backends.forking import count_forkers
from orbitsplit.experiment.executor import Task
from orbitsplit.scenario import Scenario

MAX_PROCESS_COUNT = 1000
LAUNCHER_PROCESS_COUNT = 2  # The launcher and the fork server.
JOB_SERVICE_PROCESS_COUNT = 2  # A job's coordinator and evaluator.
MAX_NODE_PROCESS_COUNT = MAX_PROCESS_COUNT - LAUNCHER_PROCESS_COUNT - JOB_SERVICE_PROCESS_COUNT

# A job alternates between parallel training and serial protocol phases, so this many jobs share
# each core, and one job's training fills the others' serial phases.
JOBS_PER_CORE = 3

MIB = 1 << 20
TASK_BYTE_COUNT = 300 * MIB
# journal/plan-estimates.md has the runs to which these were fitted.
PROCESS_BYTE_COUNT = 7 * MIB
ACTIVATION_COPIES_PER_STEP = 3
PYTORCH_ACTIVATION_COPIES_PER_STEP = 8
MODEL_COPIES_PER_NODE = 12
USABLE_MEMORY_FRACTION = 0.85

# Mount point, limit file, usage file and the reclaimable part's key in memory.stat.
_CGROUP_V2 = ("", "memory.max", "memory.current", "inactive_file")
_CGROUP_V1 = ("memory", "memory.limit_in_bytes", "memory.usage_in_bytes", "total_inactive_file")


class Resources(NamedTuple):
    process_count: int
    core_count: float
    memory_byte_count: int


def limit_process_count(process_limit: int | None) -> int:
    """Return the most node-hosting processes that a job may have, given `--processes`."""
    return min(process_limit or MAX_NODE_PROCESS_COUNT, MAX_NODE_PROCESS_COUNT)


def count_step_clips(scenario: Scenario) -> int:
    return scenario.training.sensors_per_round * scenario.training.batch_size


def estimate_resources(task: Task, machine: Resources, is_finishing: bool = False) -> Resources:
    """Return what `task` occupies. A finishing job's node processes have already exited."""
    if task.kind != "job":
        return Resources(1, 1.0, TASK_BYTE_COUNT)
    if task.size is None:
        return machine
    if is_finishing:
        return Resources(JOB_SERVICE_PROCESS_COUNT, 0.0, TASK_BYTE_COUNT)
    size = task.size
    process_count = min(limit_process_count(task.process_limit), size.default_process_count)
    model_count = MODEL_COPIES_PER_NODE * (size.satellite_count + size.relay_count)
    copy_count = (
        PYTORCH_ACTIVATION_COPIES_PER_STEP if size.uses_pytorch else ACTIVATION_COPIES_PER_STEP
    )
    step_byte_count = copy_count * size.step_clip_count * size.activation_byte_count
    return Resources(
        process_count
        + JOB_SERVICE_PROCESS_COUNT
        + count_forkers(process_count, int(machine.core_count)),
        max(1.0, min(process_count, size.relay_count, machine.core_count) / JOBS_PER_CORE),
        TASK_BYTE_COUNT
        + process_count * PROCESS_BYTE_COUNT
        + min(process_count, size.relay_count) * step_byte_count
        + model_count * size.version_byte_count,
    )


def can_fit(demands: Iterable[Resources], machine: Resources) -> bool:
    totals = [sum(column) for column in zip(*demands, strict=True)]
    return all(total <= limit + 1e-6 for total, limit in zip(totals, machine, strict=True))


def measure_machine() -> Resources:
    """Return the resources that the launcher's tasks may use in total."""
    return Resources(
        MAX_PROCESS_COUNT - LAUNCHER_PROCESS_COUNT,
        len(os.sched_getaffinity(0)),
        int(USABLE_MEMORY_FRACTION * read_available_memory()),
    )


def read_available_memory(root: Path = Path("/")) -> int:
    """Return the bytes available on the machine and in every cgroup that contains this process."""
    byte_counts = [_read_counter(root / "proc/meminfo", "MemAvailable:") * 1024]
    membership_path = root / "proc/self/cgroup"
    for line in membership_path.read_text().splitlines() if membership_path.exists() else ():
        _, controllers, group_name = line.split(":", 2)
        if controllers and "memory" not in controllers.split(","):
            continue
        mount_name, limit_name, usage_name, cache_key = _CGROUP_V1 if controllers else _CGROUP_V2
        group = Path(group_name.lstrip("/"))
        for ancestor in (group, *group.parents):
            directory = root / "sys/fs/cgroup" / mount_name / ancestor
            try:
                limit = int((directory / limit_name).read_text())
                usage = int((directory / usage_name).read_text())
            except (OSError, ValueError):  # Not mounted here, or the limit is "max".
                continue
            byte_counts.append(limit - usage + _read_counter(directory / "memory.stat", cache_key))
    return min(byte_counts)


def _read_counter(path: Path, key: str) -> int:
    lines = path.read_text().splitlines() if path.exists() else []
    return next((int(fields[1]) for fields in map(str.split, lines) if fields[0] == key), 0)

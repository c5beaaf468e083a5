"""How many tasks fit on this machine at once: processes, cores and memory."""

import bisect
import contextlib
import functools
import math
import shutil
from collections.abc import Iterable
from pathlib import Path
from typing import NamedTuple

from orbitsplit.backends.forking import count_forkers
from orbitsplit.backends.workers.sizing import (
    MAX_WORKER_COUNT,
    OWN_WORKERS_PER_CORE,
    PoolSize,
    choose_pool_size,
)
from orbitsplit.errors import DiskSpaceError, InputError
from orbitsplit.experiment.executor import JobSize, Task
from orbitsplit.learning.memory import MAX_RETAINED_BYTE_COUNT, MIN_LARGE_VERSION_BYTE_COUNT
from orbitsplit.records.layout import CACHE_DIRECTORY
from orbitsplit.records.ownership import list_entries
from orbitsplit.scenario import Scenario
from orbitsplit.system_limits import (
    MAX_PROCESS_COUNT,
    MAX_SHARED_JOB_COUNT,
    count_cores,
    read_memory_allowance,
    read_process_allowance,
)
from orbitsplit.units import format_bytes

LAUNCHER_PROCESS_COUNT = 2  # The launcher and the fork server.
JOB_SERVICE_PROCESS_COUNT = 2  # A job's coordinator and evaluator.
MIN_OWN_POOL_PROCESS_COUNT = 3  # A dispatcher, and the two halves of one worker.
MAX_NODE_PROCESS_COUNT = MAX_PROCESS_COUNT - LAUNCHER_PROCESS_COUNT - JOB_SERVICE_PROCESS_COUNT
# Under a kernel's limit, for the fork server and the threads of the launcher and of verifications.
SPARE_THREAD_COUNT = 8
MIN_PROCESS_COUNT = 6
MIN_STANDING_HOST_COUNT = 16
# For a fleet whose nodes must share processes anyway. With few, one wake-up serves many nodes
# (journal/slot-cost.md). Each further one costs about 15 MiB.
PACKED_PROCESSES_PER_CORE = 3
MIN_PACKED_PROCESS_COUNT, MAX_PACKED_PROCESS_COUNT = 24, 128

# A job alternates between parallel training and serial slots of the protocol, so this many jobs share
# each core, and one job's training fills the others' serial slots.
JOBS_PER_CORE = 3
# On standing hosts, a job needs no processes, so as many run as keep the cores busy.
SHARED_JOB_CORE_COUNT = 1.6
SERIAL_JOB_CORE_COUNT = 0.5  # A job of one process also waits for syncs, and for any workers.
ADDED_WORKER_FRACTION = 0.25  # of the processes and the memory, for a pool beyond one job's

MIB = 1 << 20
TASK_BYTE_COUNT = 300 * MIB
# journal/plan-estimates.md has the runs to which these were fitted.
PROCESS_BYTE_COUNT = 7 * MIB
ACTIVATION_COPIES_PER_STEP = 3
PYTORCH_ACTIVATION_COPIES_PER_STEP = 24  # with those of the sensors, and of inner layers
# Nodes of one process share the bytes of the models that they send each other.
MIN_MODEL_COPIES_PER_NODE = 2
MAX_MODEL_COPIES_PER_NODE = 12
MAX_LARGE_MODEL_COPIES_PER_NODE = 3  # Its freed copies are returned to the system.
SHARED_MODEL_COPIES_PER_JOB = 60  # the satellites' blobs, and a commit's float64 tensors
MODEL_COPIES_PER_ROUND = 8
USABLE_MEMORY_FRACTION = 0.85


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
    if task.kind == "pool" and task.size:  # It ends when a job starts, so it reserves no core.
        pool_size = choose_remote_pool(task.size, task, machine)
        byte_count = pool_size.worker_count * _estimate_round_bytes(task.size)
        byte_count += pool_size.process_count * PROCESS_BYTE_COUNT + task.size.cache_byte_count
        return Resources(1 + pool_size.process_count, 0.0, TASK_BYTE_COUNT + byte_count)
    if task.kind != "job":  # An `unpack` task waits for the disk for half of its time.
        return Resources(1, 0.5 if task.kind == "unpack" else 1.0, TASK_BYTE_COUNT)
    if task.size is None:
        return machine
    if is_finishing:
        return Resources(JOB_SERVICE_PROCESS_COUNT, 0.0, TASK_BYTE_COUNT)
    process_count = fit_process_count(task.size, task.process_limit, machine)
    return estimate_job_resources(task.size, process_count, machine)


def can_share_processes(size: JobSize, process_limit: int | None, has_room_for_pool: bool) -> bool:
    """A job of one process shares only the workers, which run none of the user's code."""
    if process_limit == 1:
        return has_room_for_pool and not size.runs_user_code
    return (process_limit or MIN_STANDING_HOST_COUNT) >= MIN_STANDING_HOST_COUNT


def count_standing_hosts(task: Task, machine: Resources) -> int:
    return fit_process_count(task.size, task.process_limit, machine) if task.size else 1


def count_pool_processes(size: JobSize, host_count: int, machine: Resources) -> int:
    """A job of one process trains in that process."""
    pool_size = choose_pool_size(machine.core_count, host_count, size.relay_count)
    return pool_size.process_count if host_count > 1 else 0


def choose_remote_pool(size: JobSize, task: Task, machine: Resources) -> PoolSize:
    """Return the pool that computes another machine's rounds, whose halves are placed as there."""
    host_count = fit_process_count(size, task.process_limit, machine)
    if task.process_limit == 1:  # A sweep's jobs of one process share a worker for each core.
        return choose_standing_pool(task, machine)
    return choose_pool_size(machine.core_count, host_count, size.relay_count)


def choose_standing_pool(task: Task, machine: Resources) -> PoolSize:
    """Return at least the pool of one job. Several jobs get more workers, as far as there is room."""
    if (size := task.size) is None:
        return PoolSize(1, is_split=False)
    host_count = count_standing_hosts(task, machine)
    own = choose_pool_size(machine.core_count, host_count, size.relay_count)
    useful_count = min(
        math.ceil(machine.core_count),
        MAX_WORKER_COUNT,
        size.relay_count * min(task.pending_count, MAX_SHARED_JOB_COUNT),
    )
    affordable_count = ADDED_WORKER_FRACTION * min(
        (machine.process_count - host_count) / (1 + own.is_split),
        machine.memory_byte_count / (_estimate_round_bytes(size) + PROCESS_BYTE_COUNT),
    )
    return own._replace(
        worker_count=max(own.worker_count, min(useful_count, int(affordable_count)))
    )


def estimate_hosts_resources(task: Task, machine: Resources) -> Resources:
    """Return what the standing hosts of `task` occupy, with their parent and all workers.

    The pools of jobs with the user's code divide a fixed number of workers among them.
    """
    host_count, pool_size = count_standing_hosts(task, machine), choose_standing_pool(task, machine)
    own_pool_count = OWN_WORKERS_PER_CORE if task.size and task.size.runs_user_code else 0
    process_count = host_count + (1 + own_pool_count) * pool_size.process_count
    round_count = max(own_pool_count, 1) * pool_size.worker_count
    round_byte_count = _estimate_round_bytes(task.size) if task.size else 0
    byte_count = process_count * PROCESS_BYTE_COUNT + round_count * round_byte_count
    return Resources(process_count + 1, 0.0, byte_count)


def add_hosts_resources(hosts: dict[str, Resources], task: Task, machine: Resources) -> None:
    """Update `hosts`, by key, for `task`. Its pool's memory is that of the largest job's rounds."""
    if task.hosts_key:
        demand = estimate_hosts_resources(task, machine)
        hosts[task.hosts_key] = Resources._make(map(max, hosts.get(task.hosts_key, demand), demand))


def estimate_training_bytes(size: JobSize, host_count: int, machine: Resources) -> int:
    """Return the memory of the rounds that train at once, one in each worker."""
    worker_count = choose_pool_size(machine.core_count, host_count, size.relay_count).worker_count
    return worker_count * _estimate_round_bytes(size)


def _estimate_round_bytes(size: JobSize) -> int:
    copy_count = (
        PYTORCH_ACTIVATION_COPIES_PER_STEP if size.uses_pytorch else ACTIVATION_COPIES_PER_STEP
    )
    step_byte_count = copy_count * size.step_clip_count * size.activation_byte_count
    return step_byte_count + MODEL_COPIES_PER_ROUND * size.version_byte_count


def estimate_shared_resources(
    task: Task, machine: Resources, is_finishing: bool = False
) -> Resources:
    """Like `estimate_resources`, but without the standing hosts of `task`."""
    demand = estimate_resources(task, machine, is_finishing)
    if not (task.hosts_key and task.size) or is_finishing:
        return demand
    host_count = count_standing_hosts(task, machine)
    return Resources(
        JOB_SERVICE_PROCESS_COUNT + (0 if task.has_standing_pool else MIN_OWN_POOL_PROCESS_COUNT),
        min(demand.core_count, SHARED_JOB_CORE_COUNT),
        _estimate_state_bytes(task.size, host_count),
    )


def estimate_job_resources(size: JobSize, process_count: int, machine: Resources) -> Resources:
    """Return what a job occupies with its nodes in `process_count` processes."""
    if size.is_central:
        return Resources(JOB_SERVICE_PROCESS_COUNT, 1.0, TASK_BYTE_COUNT)
    all_count = process_count + count_pool_processes(size, process_count, machine)
    return Resources(
        all_count
        + JOB_SERVICE_PROCESS_COUNT
        + count_forkers(process_count, int(machine.core_count)),
        _count_job_cores(size, process_count, machine),
        all_count * PROCESS_BYTE_COUNT
        + estimate_training_bytes(size, process_count, machine)
        + _estimate_state_bytes(size, process_count),
    )


def _count_job_cores(size: JobSize, process_count: int, machine: Resources) -> float:
    if process_count == 1:
        return SERIAL_JOB_CORE_COUNT
    return max(1.0, min(process_count, size.relay_count, machine.core_count) / JOBS_PER_CORE)


def _estimate_state_bytes(size: JobSize, process_count: int) -> int:
    """Return the memory that a job needs even if it shares its hosts and workers."""
    shared_byte_count = size.mobility_byte_count + size.cache_byte_count
    return TASK_BYTE_COUNT + _estimate_node_bytes(size, process_count) + shared_byte_count


def _estimate_node_bytes(size: JobSize, process_count: int) -> int:
    """Return the memory of the nodes' versions, payloads and sums."""
    is_large = size.version_byte_count >= MIN_LARGE_VERSION_BYTE_COUNT
    if is_large and size.shares_blobs:  # Each payload then exists once.
        copy_count = size.relay_count + SHARED_MODEL_COPIES_PER_JOB
        retained_byte_count = min(size.version_byte_count, MAX_RETAINED_BYTE_COUNT)
        return copy_count * size.version_byte_count + process_count * retained_byte_count
    max_copy_count = MAX_LARGE_MODEL_COPIES_PER_NODE if is_large else MAX_MODEL_COPIES_PER_NODE
    copies_per_node = MIN_MODEL_COPIES_PER_NODE + (
        max_copy_count - MIN_MODEL_COPIES_PER_NODE
    ) * math.sqrt(process_count / size.default_process_count)
    return round(copies_per_node * size.disk_node_count) * size.version_byte_count


@functools.lru_cache(maxsize=256)
def fit_process_count(size: JobSize, process_limit: int | None, machine: Resources) -> int:
    """Return the most node processes, at least 1, with which a job fits `machine` by itself."""
    if process_limit is None and size.disk_node_count > size.default_process_count:
        packed_count = math.ceil(PACKED_PROCESSES_PER_CORE * machine.core_count)
        process_limit = min(max(packed_count, MIN_PACKED_PROCESS_COUNT), MAX_PACKED_PROCESS_COUNT)
    counts = range(2, min(limit_process_count(process_limit), size.default_process_count) + 1)
    return 1 + bisect.bisect_left(
        counts,
        True,
        key=lambda count: not can_fit([estimate_job_resources(size, count, machine)], machine),
    )


def can_fit(demands: Iterable[Resources], machine: Resources) -> bool:
    totals = [sum(column) for column in zip(*demands, strict=True)]
    return all(total <= limit + 1e-6 for total, limit in zip(totals, machine, strict=True))


@functools.lru_cache(maxsize=4096)  # A cluster's launcher asks for every worker at every poll.
def can_fit_jobs(jobs: tuple[Task, ...], machine: Resources) -> bool:
    """Return whether `jobs` fit at once, with one set of standing hosts for each `hosts_key`."""
    hosts: dict[str, Resources] = {}
    for job in jobs:
        add_hosts_resources(hosts, job, machine)
    demands = [estimate_shared_resources(job, machine) for job in jobs]
    return can_fit([*hosts.values(), *demands], machine)


def estimate_concurrency(
    size: JobSize, process_limit: int | None, machine: Resources
) -> tuple[int, int]:
    """Return how many such jobs of a sweep run at once, and the memory that each further one uses.

    On standing hosts, that is less than a job reserves: most of a host's heap serves all jobs.
    """
    has_room = machine.process_count >= MIN_STANDING_HOST_COUNT
    is_shared = has_room and not size.is_central and can_share_processes(size, process_limit, True)
    task = Task(
        kind="job",
        directory="",
        cache_directory="",
        hang_timeout_s=0,
        process_limit=process_limit,
        pending_count=MAX_SHARED_JOB_COUNT,
        size=size,
        hosts_key="sweep" if is_shared else "",
    )
    has_hosts = is_shared and count_standing_hosts(task, machine) > 1
    counts = range(2, (MAX_SHARED_JOB_COUNT if has_hosts else machine.process_count) + 1)
    job_count = 1 + bisect.bisect_left(
        counts, True, key=lambda count: not can_fit_jobs((task,) * count, machine)
    )
    if is_shared:
        return job_count, _estimate_state_bytes(size, 1)
    return job_count, estimate_resources(task, machine).memory_byte_count


def check_memory(size: JobSize, machine: Resources) -> None:
    """Raise InputError if a job exceeds all of the available memory even in one process."""
    byte_count = estimate_job_resources(size, 1, machine).memory_byte_count
    available_byte_count = machine.memory_byte_count / USABLE_MEMORY_FRACTION
    if byte_count > available_byte_count:
        remedy = "use a smaller model, batch or fleet"
        if 2 * size.mobility_byte_count > byte_count:
            remedy = (
                f"the sensors' moves need {format_bytes(size.mobility_byte_count)}, so use fewer "
                "mobile sensors or a longer mobility.mean_dwell_s"
            )
        raise InputError(
            f"the job needs about {format_bytes(byte_count)} of memory even in one process, for "
            f"{size.disk_node_count:,} satellites and relays with a model of "
            f"{format_bytes(size.version_byte_count)}, but {read_memory_allowance().limit_name} "
            f"allows {format_bytes(available_byte_count)}; {remedy}"
        )


def count_stored_bytes(path: Path) -> int:
    """Return the size of the file or the directory tree at `path`, or 0 if it is absent."""
    byte_count = 0
    for entry in (path, *path.rglob("*")):
        with contextlib.suppress(FileNotFoundError):  # a temporary file of the cache
            byte_count += entry.stat().st_size
    return byte_count


def count_job_bytes(run_directory: Path) -> int:
    """Return the size of the entries that a job's estimate covers. Other files are no part of it."""
    names = (*list_entries(run_directory).own, CACHE_DIRECTORY)
    return sum(count_stored_bytes(run_directory / name) for name in names)


def check_disk_space(directory: Path, byte_count: int, subject: str) -> float:
    """Return the free bytes in `directory`. Raise InputError if they are fewer than `byte_count`."""
    usage = shutil.disk_usage(directory)
    if usage.total and byte_count > usage.free:  # Some network file systems report no size.
        raise DiskSpaceError(
            f"{subject} need about {format_bytes(byte_count)} of disk, but {directory} has "
            f"{format_bytes(usage.free)} free; choose another output directory, lower "
            "stop.max_versions or use a smaller model"
        )
    return usage.free if usage.total else math.inf


def measure_machine() -> Resources:
    """Return the resources that the launcher's tasks may use in total.

    Raises InputError if too few processes can start for any job.
    """
    process_count, limit_name = read_process_allowance()
    if process_count < MIN_PROCESS_COUNT:
        raise InputError(
            f"a job needs {MIN_PROCESS_COUNT} processes or threads, but {limit_name} leaves "
            f"{max(process_count, 0)}"
        )
    reserved_count = (
        LAUNCHER_PROCESS_COUNT if process_count == MAX_PROCESS_COUNT else SPARE_THREAD_COUNT
    )
    return Resources(
        max(process_count - reserved_count, 1),
        count_cores(),
        int(USABLE_MEMORY_FRACTION * read_memory_allowance().amount),
    )

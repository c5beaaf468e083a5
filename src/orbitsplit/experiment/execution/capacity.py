"""How many tasks fit on this machine at once: processes, cores and memory."""

import bisect
import contextlib
import functools
import math
import resource
import shutil
from collections.abc import Iterable, Sequence
from pathlib import Path
from typing import NamedTuple

from msgspec.structs import replace

from orbitsplit.backends.forking import count_forkers
from orbitsplit.backends.workers.sizing import (
    MAX_WORKER_COUNT,
    OWN_WORKERS_PER_CORE,
    PoolSize,
    choose_pool_size,
)
from orbitsplit.errors import DiskSpaceError, InputError
from orbitsplit.experiment.execution.executor import JobSize, Task
from orbitsplit.experiment.execution.memory_estimate import (
    COMMAND_BYTE_COUNT,
    LAUNCHER_BYTE_COUNT,
    STANDING_HOST_BYTE_COUNT,
    TASK_BYTE_COUNT,
    estimate_command_bytes,
    estimate_process_bytes,
    estimate_round_bytes,
    estimate_state_bytes,
    estimate_verification_bytes,
    estimate_world_bytes,
)
from orbitsplit.records.layout import CACHE_DIRECTORY
from orbitsplit.records.ownership import list_entries
from orbitsplit.scenario import Scenario
from orbitsplit.system_limits import (
    JOB_SERVICE_PROCESS_COUNT,
    LAUNCHER_PROCESS_COUNT,
    MAX_NODE_PROCESS_COUNT,
    MAX_PROCESS_COUNT,
    MAX_SHARED_JOB_COUNT,
    count_cores,
    read_memory_allowance,
    read_process_allowance,
)
from orbitsplit.units import format_bytes

MIN_OWN_POOL_PROCESS_COUNT = 3  # A dispatcher, and the two halves of one worker.
# Under a kernel's limit, for the fork server and the threads of the launcher and of verifications.
SPARE_THREAD_COUNT = 8
SPARE_DESCRIPTOR_COUNT = 48  # of a coordinator or host, besides one for each other process
MIN_MEMBER_DESCRIPTOR_COUNT = 4  # of a host: a disk, two logs and the record of their lengths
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

USABLE_MEMORY_FRACTION = 0.85
# A job whose estimate exceeds the available memory by less may still fit, so it is started.
MAX_OVERESTIMATE_FACTOR = 1.25
UNKNOWN_SIZE = JobSize(0, 0, 0, 1)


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
    """Return what `task` occupies with processes of its own, without `estimate_inherited_resources`.

    A finishing job's node processes have already exited.
    """
    size = task.size or UNKNOWN_SIZE
    if task.kind == "pool" and task.size:  # It ends when a job starts, so it reserves no core.
        pool_size = choose_remote_pool(size, task, machine)
        byte_count = pool_size.worker_count * estimate_round_bytes(size)
        byte_count += pool_size.process_count * estimate_process_bytes(size)
        return Resources(1 + pool_size.process_count, 0.0, estimate_world_bytes(size) + byte_count)
    if task.kind in ("contacts", "inputs", "check", "plan"):
        return Resources(1, 1.0, estimate_world_bytes(size))
    if task.kind != "job":  # An `unpack` task waits for the disk for half of its time.
        core_count = 0.5 if task.kind == "unpack" else 1.0
        return Resources(1, core_count, estimate_verification_bytes(size, 1))
    if task.size is None:
        return machine
    if is_finishing:
        return Resources(JOB_SERVICE_PROCESS_COUNT, 0.0, estimate_state_bytes(size, 1))
    process_count = fit_process_count(size, task.process_limit, machine)
    return _estimate_running_resources(size, process_count, machine)


def estimate_inherited_resources(tasks: Iterable[Task]) -> Resources:
    return Resources(0, 0.0, estimate_command_bytes(task.size for task in tasks))


def can_share_processes(size: JobSize, process_limit: int | None, has_room_for_pool: bool) -> bool:
    """A job of one process shares only the workers, which run none of the user's code."""
    if process_limit == 1:
        return has_room_for_pool and not size.runs_user_code
    return (process_limit or MIN_STANDING_HOST_COUNT) >= MIN_STANDING_HOST_COUNT


def count_standing_hosts(task: Task, machine: Resources) -> int:
    return fit_process_count(task.size, task.process_limit, machine) if task.size else 1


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
        machine.memory_byte_count / (estimate_round_bytes(size) + estimate_process_bytes(size)),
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
    size = task.size or UNKNOWN_SIZE
    byte_count = TASK_BYTE_COUNT + process_count * estimate_process_bytes(size)
    byte_count += host_count * STANDING_HOST_BYTE_COUNT + round_count * estimate_round_bytes(size)
    return Resources(process_count + 1, 0.0, byte_count)


def add_hosts_resources(hosts: dict[str, Resources], task: Task, machine: Resources) -> None:
    """Update `hosts`, by key, for `task`. Its pool's memory is that of the largest job's rounds."""
    if task.hosts_key:
        demand = estimate_hosts_resources(task, machine)
        hosts[task.hosts_key] = Resources._make(map(max, hosts.get(task.hosts_key, demand), demand))


def estimate_shared_resources(
    task: Task, machine: Resources, is_finishing: bool = False
) -> Resources:
    """Like `estimate_resources`, but without the standing hosts of `task`."""
    demand, member_count = estimate_resources(task, machine, is_finishing), len(task.list_members())
    if not (task.hosts_key and task.size) or is_finishing:
        return demand._replace(memory_byte_count=member_count * demand.memory_byte_count)
    host_count = count_standing_hosts(task, machine)
    pool_process_count = 0 if task.has_standing_pool else MIN_OWN_POOL_PROCESS_COUNT
    return Resources(
        member_count * JOB_SERVICE_PROCESS_COUNT + pool_process_count,
        min(demand.core_count, SHARED_JOB_CORE_COUNT),
        member_count * estimate_state_bytes(task.size, host_count),
    )


def estimate_job_resources(size: JobSize, process_count: int, machine: Resources) -> Resources:
    """Return the peak of a command with one job, whose nodes are in `process_count` processes."""
    demand = _estimate_running_resources(size, process_count, machine)
    # The readers of a verification take only the memory that is left.
    verified_byte_count = min(
        estimate_verification_bytes(size, machine.core_count),
        max(estimate_verification_bytes(size, 1), machine.memory_byte_count // 2),
    )
    loading_byte_count = TASK_BYTE_COUNT + size.loading_byte_count  # with the threads' buffers
    byte_count = max(loading_byte_count, demand.memory_byte_count, verified_byte_count)
    return demand._replace(memory_byte_count=estimate_command_bytes([size]) + byte_count)


def _estimate_running_resources(size: JobSize, process_count: int, machine: Resources) -> Resources:
    if size.is_central:
        byte_count = estimate_state_bytes(size, 1) + estimate_round_bytes(size)
        return Resources(JOB_SERVICE_PROCESS_COUNT, 1.0, byte_count)
    pool_size = choose_pool_size(machine.core_count, process_count, size.relay_count)
    # A job of one process trains in that process.
    all_count = process_count + (pool_size.process_count if process_count > 1 else 0)
    return Resources(
        all_count
        + JOB_SERVICE_PROCESS_COUNT
        + count_forkers(process_count, int(machine.core_count)),
        _count_job_cores(size, process_count, machine),
        all_count * estimate_process_bytes(size)
        + pool_size.worker_count * estimate_round_bytes(size)
        + estimate_state_bytes(size, process_count),
    )


def _count_job_cores(size: JobSize, process_count: int, machine: Resources) -> float:
    if process_count == 1:
        return SERIAL_JOB_CORE_COUNT
    return max(1.0, min(process_count, size.relay_count, machine.core_count) / JOBS_PER_CORE)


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


def sum_resources(demands: Iterable[Resources]) -> Resources:
    return Resources._make(map(sum, zip(*demands, strict=True)))


def can_fit(demands: Iterable[Resources], machine: Resources) -> bool:
    totals = sum_resources(demands)
    return all(total <= limit + 1e-6 for total, limit in zip(totals, machine, strict=True))


@functools.lru_cache(maxsize=4096)  # A cluster's launcher asks for every worker at every poll.
def estimate_jobs_resources(jobs: tuple[Task, ...], machine: Resources) -> Resources:
    """Return what `jobs` occupy at once, with one set of standing hosts for each `hosts_key`."""
    hosts: dict[str, Resources] = {}
    for job in jobs:
        add_hosts_resources(hosts, job, machine)
    demands = [estimate_shared_resources(job, machine) for job in jobs]
    return sum_resources([estimate_inherited_resources(jobs), *hosts.values(), *demands])


def can_fit_jobs(jobs: tuple[Task, ...], machine: Resources) -> bool:
    return can_fit([estimate_jobs_resources(jobs, machine)], machine)


def can_fit_cohort(task: Task, machine: Resources) -> bool:
    """Each member keeps files open in every host, which may serve as many cohorts as other jobs."""
    limit = resource.getrlimit(resource.RLIMIT_NOFILE)[0] % 2**32
    free_count = limit - count_standing_hosts(task, machine) - SPARE_DESCRIPTOR_COUNT
    file_count = MAX_SHARED_JOB_COUNT * len(task.members) * MIN_MEMBER_DESCRIPTOR_COUNT
    return file_count <= free_count // 2 and can_fit_jobs((task,), machine)


def _create_sweep_task(
    size: JobSize, process_limit: int | None, machine: Resources, job_count: int
) -> Task:
    """Return the task that the scheduler would create for one of `job_count` jobs."""
    has_room = machine.process_count >= MIN_STANDING_HOST_COUNT
    is_shared = has_room and not size.is_central and can_share_processes(size, process_limit, True)
    key = repr((size.satellite_count, size.relay_count, size.uses_pytorch, size.dataset_key))
    return Task(
        kind="job",
        directory="",
        cache_directory="",
        hang_timeout_s=0,
        process_limit=process_limit,
        pending_count=job_count,
        size=size,
        hosts_key=key if is_shared and job_count > 1 else "",
    )


def _count_admitted_jobs(jobs: Sequence[Task], machine: Resources) -> int:
    """Return how many of the first `jobs` run at once."""
    has_hosts = jobs[0].hosts_key and count_standing_hosts(jobs[0], machine) > 1
    counts = range(2, min(MAX_SHARED_JOB_COUNT if has_hosts else len(jobs), len(jobs)) + 1)
    unfit_counts = (count for count in counts if not can_fit_jobs(tuple(jobs[:count]), machine))
    return next(unfit_counts, counts.stop) - 1


def estimate_concurrency(
    size: JobSize, process_limit: int | None, machine: Resources
) -> tuple[int, int]:
    """Return how many such jobs of a sweep run at once, and the memory that each further one uses."""
    task = _create_sweep_task(size, process_limit, machine, MAX_SHARED_JOB_COUNT)
    job_count = _count_admitted_jobs([task] * machine.process_count, machine)
    return job_count, estimate_shared_resources(task, machine).memory_byte_count


def estimate_sweep_bytes(
    sizes: Sequence[JobSize], process_limit: int | None, machine: Resources
) -> int:
    """Return the peak memory of a sweep with one job for each of `sizes`."""
    jobs = [_create_sweep_task(size, process_limit, machine, len(sizes)) for size in sizes]
    jobs.sort(key=lambda job: job.hosts_key)
    byte_counts = [
        estimate_job_resources(size, 1, machine).memory_byte_count for size in set(sizes)
    ]
    while jobs:
        job_count = _count_admitted_jobs(jobs, machine)
        demand = estimate_jobs_resources(tuple(jobs[:job_count]), machine)
        byte_counts.append(demand.memory_byte_count)
        if jobs[0].hosts_key and jobs[0].size:  # Hosts keep a job's heap while it is verified.
            byte_counts[-1] += estimate_verification_bytes(jobs[0].size, 1)
        del jobs[:job_count]
    return max(byte_counts, default=0)


def check_memory(size: JobSize, machine: Resources, is_built_only: bool = False) -> None:
    """Raise InputError if a job, or with `is_built_only` its world, cannot fit even in one process."""
    least = estimate_job_resources(
        replace(size, is_followed=False, version_limit=0), 1, machine._replace(core_count=1)
    )
    byte_count = least.memory_byte_count
    checked_byte_count = (
        estimate_command_bytes([size]) + estimate_world_bytes(size) if is_built_only else byte_count
    )
    available_byte_count = machine.memory_byte_count / USABLE_MEMORY_FRACTION
    # A data set's size is exact, and the watch cannot stop its load, so it gets no tolerance.
    certain_byte_count = COMMAND_BYTE_COUNT + TASK_BYTE_COUNT + size.dataset_byte_count
    free_byte_count = available_byte_count + LAUNCHER_BYTE_COUNT - certain_byte_count
    estimated_byte_count = (checked_byte_count - certain_byte_count) / MAX_OVERESTIMATE_FACTOR
    if max(size.loading_byte_count, estimated_byte_count) > free_byte_count:
        remedy = "use a smaller model, batch or fleet"
        if 2 * size.mobility_byte_count > byte_count:
            remedy = (
                f"the sensors' moves need {format_bytes(size.mobility_byte_count)}, so use fewer "
                "mobile sensors or a longer mobility.mean_dwell_s"
            )
        elif (
            2 * (data_byte_count := size.dataset_byte_count + size.loading_byte_count) > byte_count
        ):
            remedy = (
                f"the data set needs {format_bytes(data_byte_count)}, so set data.path to "
                "a directory of .npy files, which are memory-mapped"
            )
        raise InputError(
            f"the job needs about {format_bytes(byte_count)} of memory even in one process, for "
            f"{size.relay_count:,} relays and {size.sensor_count:,} sensors with a model of "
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
    process_count -= reserved_count
    if 0 <= (descriptor_limit := resource.getrlimit(resource.RLIMIT_NOFILE)[0]) < MAX_PROCESS_COUNT:
        process_count = min(process_count, descriptor_limit - SPARE_DESCRIPTOR_COUNT)
    return Resources(
        max(process_count, 1),
        count_cores(),
        int(USABLE_MEMORY_FRACTION * read_memory_allowance().amount),
    )

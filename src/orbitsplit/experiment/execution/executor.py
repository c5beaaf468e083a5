"""The interface between the scheduler, which decides what runs, and the machines that run it."""

import itertools
from collections.abc import Sequence
from typing import Literal, Protocol

import msgspec

from orbitsplit.experiment.job.continuation.decision import Inspection
from orbitsplit.records.machine import MachineIdentity, Platform

TaskKind = Literal[
    "contacts",
    "inputs",
    "check",
    "plan",
    "job",
    "verify",
    "figures",
    "report",
    "unpack",
    "pool",
]
TaskOutcome = Literal["completed", "invalid_input", "failed", "lost"]


class JobSize(msgspec.Struct, frozen=True):
    """What a job's resource estimate depends on."""

    satellite_count: int  # with the stations and servers
    relay_count: int
    version_byte_count: int
    default_process_count: int
    activation_byte_count: int = 0  # of one clip at the cut, in float32
    step_clip_count: int = 0  # in one step of a relay
    uses_pytorch: bool = False
    runs_user_code: bool = False
    is_central: bool = False
    shares_blobs: bool = False  # Its versions and payloads are large, and in shared memory.
    mobility_byte_count: int = 0  # of memory, for the sensors' moves
    cache_byte_count: int = 0  # of memory, for a frozen front's activations
    dataset_key: str = ""  # Tasks with one key share `dataset_byte_count` bytes of images.
    dataset_byte_count: int = 0
    loading_byte_count: int = 0  # of the stored images, until they are converted
    sensor_count: int = 0
    partition_byte_count: int = (
        0  # of memory, for the sensors' clips, arrival times and class proportions
    )
    logit_count: int = 0  # of one evaluation; twice that for multi-label data
    contact_byte_count: int = 0  # of one block of the contact plan
    kept_byte_count: int = 0  # of one round's payloads, which a robust aggregation keeps
    has_carriers: bool = False
    version_count: int = 0  # that it is certain to commit; in a plan's costs, until its limit
    version_limit: int = 0  # if a target or a plateau makes `version_count` a lower bound
    is_followed: bool = False  # It is verified as it runs.
    helper_core_count: int = 0  # beyond which other machines make it no faster; 0 if unknown

    @property
    def disk_node_count(self) -> int:
        return self.satellite_count + self.relay_count


class DiskSize(msgspec.Struct, frozen=True):
    """The estimated size of a job's directory, with the versions that it is certain to commit."""

    final_byte_count: int = 0
    peak_byte_count: int = 0
    worker_byte_count: int = 0  # the peak on a cluster's worker


class Task(msgspec.Struct, frozen=True, kw_only=True):
    """Work for one disposable process. Inputs and outputs are files, so messages stay small.

    A task that builds a world checks the scenario's files against the inputs.json beside it. It
    runs any factories in the workspace whose plan is there too.

    | Kind | Reads in `directory` | Output |
    |---|---|---|
    | `contacts` | scenario.toml | the start of the contact plan, in `cache_directory` |
    | `inputs` | scenario.toml | none: later tasks find the data set loaded |
    | `check` | scenario.toml | `TaskResult.size`, `.disk_size` and `.inspection` |
    | `plan` | scenario.toml | plan.json |
    | `job` | scenario.toml | the run directory, with a live status.json |
    | `verify` | a run | verdict.json |
    | `figures` | a sweep, but no verdict | figures/, and their list in `cache_directory` |
    | `report` | a run or a sweep | `TaskResult.report_path` |
    | `unpack` | a worker's staged result | the run directory |
    | `pool` | scenario.toml | address.json, where it computes another machine's rounds |
    """

    kind: TaskKind
    directory: str
    cache_directory: str
    hang_timeout_s: float
    cluster_timeout_s: float = 0.0  # For a job: how long it may wait for a cluster's worker.
    resume: bool = False
    stored_directory: str = ""  # For a check: the job that the scenario would continue.
    draft_directory: str = ""  # For a sweep's report: it gets the files in place of `directory`.
    simulated_s: float | None = None  # For a plan: how long its protocol runs.
    is_in_sweep: bool = False
    is_verified: bool = False  # For a job: a long one is verified as it runs.
    process_limit: int | None = None
    encoded_agents: bytes = b""  # The `AgentGroup` of a job whose hosts are spread over machines.
    encoded_pool_access: bytes = b""  # The `PoolAccess` of a pool, or of a job that uses pools.
    source_digest: str = ""  # On a worker: the launcher's, which the task's process must have.
    instruction_set: str = ""  # A wider machine is limited to it. Without one, any will do.
    expected_platform: Platform | None = None  # A job's summary says if its machine differs.
    required_machine: MachineIdentity | None = None  # On a worker: a job declines any other.
    pending_count: int = 0  # The jobs that have yet to start, this one included.
    has_current_verdicts: bool = False  # For a report: every job's saved verdict was just checked.
    has_current_figures: bool = False  # For a report: a `figures` task has seen every summary.
    size: JobSize | None = None
    disk_size: DiskSize = DiskSize()
    hosts_key: str = ""  # Jobs with one key share standing hosts. Without one, a job forks its own.
    is_preemptible: bool = False  # The task is lost after `hang_timeout_s` without progress.
    # For a cohort, from `join_tasks`: its jobs. The other fields are those of the first.
    members: tuple["Task", ...] = ()

    def list_members(self) -> tuple["Task", ...]:
        return self.members or (self,)

    @property
    def has_standing_pool(self) -> bool:
        """Whether the standing hosts' workers train the job. They never run the user's code."""
        return bool(self.hosts_key) and not (self.size and self.size.runs_user_code)


def join_tasks(tasks: Sequence[Task]) -> Task:
    """Return the task that runs the jobs `tasks` as one cohort, in one execution of the protocol."""
    return msgspec.structs.replace(tasks[0], members=tuple(tasks)) if tasks[1:] else tasks[0]


class TaskResult(msgspec.Struct, frozen=True, kw_only=True):
    """How a task ended. `lost` means that its process was killed or hung, so it can run again."""

    task: Task
    outcome: TaskOutcome
    reason: str = ""
    size: JobSize | None = None
    disk_size: DiskSize = DiskSize()  # For a check.
    inspection: Inspection | None = None  # For a check with a `stored_directory`.
    report_path: str | None = None
    is_preempted: bool = False
    is_out_of_memory: bool = False  # The fork server stopped it before the kernel would have.
    process_limit: int | None = None  # For such a job that ran alone: that of its next attempt.
    is_job_changed: bool = False  # For invalid input: it raised `ChangedJobError`.
    is_infeasible: bool = False  # For invalid input: it raised `InfeasibleError`.
    is_system_error: bool = False  # For a failed task: a system call failed, such as a write.
    error_number: int | None = None  # of that call
    # The cause of its failure or refusal, or of its job's failed summary.
    is_disk_full: bool = False
    is_machine_lost: bool = False  # For a lost job: its worker has left the cluster, or is silent.
    lost_machine_count: int = 0  # For a lost job that is spread: its machines that were lost.
    full_machine: int | None = None  # Likewise: the index of the agent whose disk is full.
    is_declined: bool = False  # For a lost job: its worker is not the `required_machine`.
    has_current_verdict: bool = False  # For a job: its saved verdict was just checked.
    # For a lost job: it has left a cohort without any fault, so its attempt does not count.
    is_split: bool = False
    split_label: int | None = None  # Members with one label can continue together, others alone.
    members: tuple["TaskResult", ...] = ()  # of a cohort, from its process to the executor


def create_split(task: Task, reason: str, labels: Sequence[int] = ()) -> TaskResult:
    """Return the result of the cohort `task`, whose members all need another attempt."""
    members = [
        TaskResult(task=own, outcome="lost", reason=reason, is_split=True, split_label=label)
        for own, label in itertools.zip_longest(task.members, labels)
    ]
    return TaskResult(task=task, outcome="lost", reason=reason, members=tuple(members))


class Executor(Protocol):
    """Runs tasks. Every started task yields exactly one result, after its processes have ended.

    A cohort yields one for each member instead. Only the executors of one machine take cohorts.
    The executor keeps each task's `directory` on the launcher's machine up to date.
    """

    def select_platform(self, task: Task) -> Platform:
        """Return that of the machines that suit the job best. It may lack `task.instruction_set`."""

    def has_capacity(self, task: Task) -> bool:
        """Return whether `task` fits beside the running tasks. It is true when none is running."""

    def start_task(self, task: Task) -> None:
        """Start `task` without waiting for it."""

    def prepare_jobs(self, task: Task) -> None:
        """Run the `inputs` task, without a result, on other machines that its `pending_count` jobs need."""

    def prepare_report(self) -> None:
        """Load what a report needs, in the background."""

    def wait_for_results(self, timeout_s: float) -> list[TaskResult]:
        """Return the results of the tasks that have ended, waiting at most `timeout_s` for one."""

    def wait_for_repairs(self) -> None:
        """Return when no file of a completed task's `directory` can still be replaced."""

    def save_checkpoints(self) -> None:
        """Have the running jobs save checkpoints, within a short timeout. Only `close` may follow."""

    def close(self) -> None:
        """Kill all running tasks and wait until their processes have exited."""

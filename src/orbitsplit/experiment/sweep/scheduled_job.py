"""A job's state in the scheduler."""

import json
import tempfile
from collections.abc import Callable, Sequence
from dataclasses import dataclass, field
from pathlib import Path
from typing import TYPE_CHECKING, Any, Literal

from msgspec.structs import replace

from orbitsplit.experiment.execution.executor import DiskSize, JobSize, TaskKind
from orbitsplit.experiment.job.continuation.decision import Continuation
from orbitsplit.experiment.job.continuation.extension_undo import ExtensionUndo
from orbitsplit.experiment.job.continuation.job_snapshot import JobSnapshot
from orbitsplit.experiment.job.continuation.stored_job import StoredJob
from orbitsplit.experiment.job.inputs import describe_inputs
from orbitsplit.experiment.job.output_directory import write_scenario
from orbitsplit.records.layout import INPUTS_FILE
from orbitsplit.records.machine import MachineRecord, Platform
from orbitsplit.scenario import Scenario
from orbitsplit.user_code.task_workspace import write_plan

if TYPE_CHECKING:
    from orbitsplit.verify import Verdict


@dataclass
class ScheduledJob:
    """A job, and how far the scheduler has taken it."""

    name: str
    scenario: Scenario
    directory: Path
    settings: dict[str, object] = field(default_factory=dict)
    size: JobSize | None = None
    disk_size: DiskSize = field(default_factory=DiskSize)
    is_checked: bool = True  # A sweep's job waits for the check that finds its `size`.
    refusal: str = ""  # From that check. The job then fails with this reason, without a process.
    # A job is `leased` while another worker has it, and until its result is installed.
    state: Literal["pending", "running", "leased", "verifying", "ended"] = "pending"
    summary: dict[str, Any] | None = None
    reported_status: dict[str, Any] | None = None  # from the heartbeat of that worker
    verdict: "Verdict | None" = None
    stored: StoredJob = field(default_factory=StoredJob)  # Before the current attempt.
    continuation: Continuation = field(default_factory=lambda: Continuation("start"))
    undo: ExtensionUndo | None = None  # of a complete job, while it is extended
    restart_reasons: list[str] = field(default_factory=list)
    attempt_count: int = 0  # Since the last attempt that made progress.
    was_preempted: bool = False  # It then runs after the other jobs.
    process_limit: int | None = None  # It replaces `--processes` once memory has run out.
    is_refused: bool = False  # Its process found the input invalid before anything was trained.
    instruction_set: str = ""
    expected_platform: Platform | None = None
    lost_machine_record: MachineRecord | None = None  # It outlasts a restart from time 0.
    start_progress: tuple[int, str] = (0, "")
    inputs: dict[str, str] = field(init=False)  # The one version that every attempt must read.
    snapshot: JobSnapshot | None = None  # of a job with a factory

    def __post_init__(self) -> None:
        self.inputs = describe_inputs(self.scenario, {})

    def attach_snapshot(self, snapshot: JobSnapshot | None) -> None:
        self.snapshot = snapshot
        self.inputs |= snapshot.digests if snapshot else {}

    def keep_learning_format(self) -> None:
        """Unlike a kept default, it applies to no other job of the sweep."""
        runtime = replace(self.scenario.runtime, learning_format=self.stored.learning_format)
        self.scenario = replace(self.scenario, runtime=runtime)
        self.inputs["runtime.learning_format"] = str(runtime.learning_format)

    def get_status(self) -> str:
        """Return the summary's status, or `pending` or `running` before there is one."""
        if self.summary:
            return str(self.summary["status"])
        return "running" if self.state == "leased" else self.state


ProgressCallback = Callable[[Sequence[ScheduledJob]], None]


def create_task_directory(cache_directory: Path, kind: TaskKind, job: ScheduledJob) -> Path:
    """Return a new directory with the job's scenario and the record of its inputs."""
    directory = Path(tempfile.mkdtemp(prefix=f"{kind}-", dir=cache_directory))
    write_scenario(directory, job.scenario, sync=False)
    (directory / INPUTS_FILE).write_text(json.dumps(job.inputs))
    if job.snapshot and kind != "contacts":
        write_plan(directory, job.snapshot.create_plan(job.continuation.action == "start"))
    return directory

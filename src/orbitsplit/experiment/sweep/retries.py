"""Classifies how a job's attempt ended, and limits the number of its retries."""

from dataclasses import dataclass
from typing import Any

from msgspec.structs import replace

from orbitsplit.experiment.execution.executor import TaskResult
from orbitsplit.experiment.execution.task_runner import MAX_ATTEMPT_COUNT
from orbitsplit.experiment.job.continuation.decision import is_rerun_required
from orbitsplit.experiment.job.continuation.installation import finish_installation
from orbitsplit.experiment.job.continuation.rewind import read_rewind
from orbitsplit.experiment.sweep.scheduled_job import ScheduledJob
from orbitsplit.records.layout import CHECKPOINT_COPY_DIRECTORY, find_last_checkpoint
from orbitsplit.records.run import COMPLETE_STATUSES, Run

# For a single job whose machine was lost. In a sweep, a job that destroys its machines would take
# the other jobs with it, so MAX_ATTEMPT_COUNT applies.
MAX_MACHINE_ATTEMPT_COUNT = 50


@dataclass(frozen=True)
class AttemptOutcome:
    summary: dict[str, Any]  # The job's own, or a failure.
    restart_reason: str | None = None  # Without one, the job ends with `summary`.
    has_progressed: bool = False
    is_split: bool = False  # It has left a cohort, which is no interruption.


def read_attempt_outcome(job: ScheduledJob, result: TaskResult, is_sweep: bool) -> AttemptOutcome:
    if result.outcome == "lost":
        finish_installation(job.directory)
    summary = Run(job.directory).summary
    restart_reason = None
    # A task can fail after its summary has appeared, when it syncs the directory.
    if summary is None or (
        result.outcome == "failed" and summary.get("status") in COMPLETE_STATUSES
    ):
        restart_reason = result.reason if result.outcome == "lost" else None
        summary = create_failure_summary(result.reason)
    elif is_sweep and is_rerun_required(summary):
        restart_reason = f"unplanned faults: {summary['unplanned_faults']}"
    has_progressed = measure_progress(job) > job.start_progress
    return AttemptOutcome(summary, restart_reason, has_progressed, result.is_split)


def count_attempt(
    job: ScheduledJob, outcome: AttemptOutcome, has_machine_limit: bool
) -> dict[str, Any] | None:
    """Record the attempt in `job`. Return the job's final summary, or None if it restarts."""
    if outcome.restart_reason is None:
        return outcome.summary
    if outcome.is_split:
        job.attempt_count = 0 if outcome.has_progressed else job.attempt_count - 1
        return None
    if outcome.has_progressed:
        job.attempt_count = 0
    if job.attempt_count < (MAX_MACHINE_ATTEMPT_COUNT if has_machine_limit else MAX_ATTEMPT_COUNT):
        job.restart_reasons.append(outcome.restart_reason)
        return None
    return create_failure_summary(
        f"{job.attempt_count} attempts were interrupted; the last: {outcome.restart_reason}"
    )


def limit_memory(job: ScheduledJob, result: TaskResult) -> TaskResult:
    """Prepare the next attempt of a job that ran out of memory. Return a refusal if none can fit."""
    job.attempt_count -= 1  # The next one has fewer processes, or fewer tasks beside it.
    was_minimal = job.process_limit == result.process_limit == 1
    job.process_limit = result.process_limit or job.process_limit
    if not was_minimal or measure_progress(job) > max(job.start_progress, (1, "")):
        return result
    reason = f"{result.reason}, even with the job alone in one process; allow it more memory"
    return replace(result, outcome="invalid_input", reason=reason)


def is_refusable(job: ScheduledJob, result: TaskResult) -> bool:
    """Return whether the job has nothing to keep. A fork's copied versions do not count."""
    run = Run(job.directory)
    if result.is_out_of_memory and len(run.list_manifest_paths()) <= 1:
        return True
    if run.status or (run.path / CHECKPOINT_COPY_DIRECTORY).exists():
        return False
    rewind = read_rewind(run.path)
    return not run.list_manifest_paths() or bool(rewind and rewind.fork_source)


def measure_progress(job: ScheduledJob) -> tuple[int, str]:
    """Return what grows only if an attempt has added something that the next one keeps."""
    return len(Run(job.directory).list_manifest_paths()), find_last_checkpoint(job.directory)


def create_failure_summary(reason: str) -> dict[str, Any]:
    return {"status": "failed", "reason": reason, "reached_target": False}

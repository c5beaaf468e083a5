"""Decides what a command must append for one of its jobs, given the store's. It performs no I/O."""

from collections.abc import Mapping
from typing import Literal

from orbitsplit.experiment.job.continuation.decision import Refusal
from orbitsplit.experiment.job.inputs import (
    format_conflicts,
    format_differences,
    list_raised_limits,
)
from orbitsplit.experiment.sweep.job_reuse import compute_job_digest, omit_runtime
from orbitsplit.experiment.sweep.log.state import SweepState

Change = Literal["none", "add", "change_limit"]


def choose_change(
    state: SweepState,
    name: str,
    submitted: Mapping[str, str] | None,
    requested: Mapping[str, str],
    has_changed_file: bool,
) -> Change | Refusal:
    """`submitted` has the inputs of the store's job `name`, or None if they are absent or damaged.

    With `has_changed_file`, a file that the job's modules name differs from the submitted one.
    An unchanged job keeps its result, even a failure, so that a complete sweep needs no worker.
    """
    job, result = state.jobs.get(name), state.get_result(name)
    if job is None or (submitted is None and job.digest != compute_job_digest(requested)):
        return "add"
    if submitted is None:
        return "none" if result else "change_limit"
    has_failed = bool(result and result.failure)
    differences = format_differences(omit_runtime(submitted), omit_runtime(requested))
    if not differences:
        is_rejected = job.status == "open" and job.submission_id in state.rejected_ids
        is_outdated = has_changed_file and (has_failed or not result)
        is_retried = has_failed and format_differences(submitted, requested)
        return "change_limit" if is_retried or is_rejected or is_outdated else "none"
    conflicts = format_conflicts(submitted, requested)
    if conflicts and compute_job_digest(requested) != job.digest:
        if name in state.results and not state.results[name].failure:
            return Refusal(f"has a result with other settings or input files: {conflicts}")
        if state.workers:
            reason = f"has other settings or input files: {conflicts}"
            return Refusal(reason, "Restore them, end the workers first")
        return "add"
    if result and not has_failed:  # Its installation compares the limits with its records.
        return (
            "change_limit" if list_raised_limits(submitted, requested) and not conflicts else "none"
        )
    if conflicts and job.base_keys:
        return Refusal(f"continues from records with other limits: {conflicts}")
    return "change_limit"

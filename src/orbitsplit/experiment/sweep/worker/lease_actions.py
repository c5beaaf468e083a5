"""Decides a worker's next step for a job that it has claimed. It performs no I/O."""

from dataclasses import dataclass
from enum import Enum, auto
from typing import Literal

LeaseStatus = Literal["held", "revoked", "free", "taken"]


class Phase(Enum):
    """
    | From | Event | To |
    |---|---|---|
    | `CLAIMED` | The job's records and checkpoint are on the local disk. | `ACTIVE` |
    | `ACTIVE` | `Action.REQUEST_CHECKPOINT` | `SAVING` |
    | any | `Action.STOP`, or the worker's exit | `STOPPING` |
    | `SAVING`, `STOPPING` | The attempt has completed first. | `ACTIVE` |
    | any | `Action.RELEASE` | `STOPPING` |
    """

    CLAIMED = auto()
    ACTIVE = auto()  # Only a job in this phase gets a new task.
    SAVING = auto()
    STOPPING = auto()


class Action(Enum):
    WAIT = auto()
    FETCH = auto()
    REQUEST_CHECKPOINT = auto()
    STOP = auto()
    UPLOAD_CHECKPOINT = auto()
    UPLOAD_ARTIFACTS = auto()
    UPLOAD_RESULT = auto()
    PUBLISH = auto()
    RELEASE = auto()
    RECLAIM = auto()
    DROP = auto()


@dataclass(frozen=True)
class LeaseView:
    phase: Phase
    # After an expiry, the job is `free` unless another worker has it, or it has ended or changed.
    lease_status: LeaseStatus
    task: Literal["none", "job", "other"] = "none"  # A `job` task can save a checkpoint.
    outcome: Literal["none", "verifying", "complete", "failed"] = "none"
    is_transferring: bool = False  # or waiting to retry a transfer
    is_saving: bool = False  # The job has yet to answer the request for a checkpoint.
    has_new_checkpoint: bool = False
    has_new_artifacts: bool = False
    is_result_uploaded: bool = False
    is_failure_final: bool = False


def choose_action(view: LeaseView) -> Action:
    if view.lease_status == "free" and view.phase is not Phase.STOPPING:
        return Action.WAIT if view.is_transferring else Action.RECLAIM
    if view.lease_status in ("free", "taken"):
        if view.phase is not Phase.STOPPING:
            return Action.STOP
        return Action.WAIT if view.is_transferring or view.task != "none" else Action.DROP
    if view.lease_status == "revoked" and view.phase is Phase.ACTIVE:
        return Action.REQUEST_CHECKPOINT if view.task == "job" else Action.STOP
    if view.phase is Phase.SAVING and not (view.is_saving and view.task == "job"):
        return Action.STOP
    if view.is_transferring:
        return Action.WAIT
    if view.phase is Phase.CLAIMED:
        return Action.RELEASE if view.lease_status == "revoked" else Action.FETCH
    return _choose_upload(view)


def _choose_upload(view: LeaseView) -> Action:
    """A lease ends only after the store has all that the next holder could use."""
    outcome = view.outcome if view.lease_status == "held" else "none"
    is_over = view.phase is Phase.STOPPING or outcome in ("complete", "failed")
    has_ended = is_over and view.task == "none"
    if outcome in ("verifying", "complete"):
        if not has_ended:
            return Action.WAIT
        return Action.PUBLISH if view.is_result_uploaded else Action.UPLOAD_RESULT
    if view.has_new_checkpoint:
        return Action.UPLOAD_CHECKPOINT
    if not has_ended:
        return Action.WAIT
    if view.has_new_artifacts:
        return Action.UPLOAD_ARTIFACTS
    if outcome == "failed" and view.is_failure_final:
        return Action.PUBLISH if view.is_result_uploaded else Action.UPLOAD_RESULT
    return Action.RELEASE

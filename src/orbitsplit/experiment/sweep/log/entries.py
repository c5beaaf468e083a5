"""The entries of a sweep's log. `state.py` defines when each one counts."""

from typing import Any, Literal

import msgspec

from orbitsplit.records.machine import Platform

REPORT_LEASE = ""  # in place of a job's name, for results.csv and the report of `--join`

Departure = Literal["finished", "interrupted", "failed", "lost"]


class _Entry(msgspec.Struct, frozen=True, omit_defaults=True, tag=True, tag_field="entry"):
    pass


class SweepOpened(_Entry, frozen=True):
    """Begins a generation, which has no job and no worker yet."""

    generation_id: str
    source_digest: str = ""  # of orbitsplit, which every worker must have
    platform: Platform | None = None  # Without one, the first worker's applies.


class SweepClosed(_Entry, frozen=True):
    """The workers exit once all jobs have ended. A later job or limit reopens the sweep."""


class JobAdded(_Entry, frozen=True):
    job_name: str
    digest: str  # from `compute_job_digest`
    submission_id: str  # of the object that defines the job
    base_key: str = ""  # of a manifest with the records from which the job continues


class LimitChanged(_Entry, frozen=True):
    """Gives a job another definition with the same digest, and reopens it if it has ended."""

    job_name: str
    submission_id: str


class JobCancelled(_Entry, frozen=True):
    job_name: str


class Joined(_Entry, frozen=True):
    worker_id: str
    generation_id: str
    host: str
    pid: int
    core_count: float
    lease_timeout_s: float
    pid_namespace: str = ""  # from `read_pid_namespace`
    platform: Platform | None = None


class Left(_Entry, frozen=True):
    """Ends all leases of a worker. Another process writes this entry for a `lost` worker."""

    worker_id: str
    reason: Departure


class Claimed(_Entry, frozen=True):
    """Gives a worker a lease on all of `job_names`, or on none. The commit's index is their epoch."""

    worker_id: str
    job_names: tuple[str, ...]
    has_room: bool = True  # for a further job


class Assigned(_Entry, frozen=True):
    """Revokes the leases on `job_names`, and reserves those jobs for the worker `worker_id`."""

    worker_id: str
    job_names: tuple[str, ...]


class HelperAssigned(_Entry, frozen=True):
    """The idle worker `worker_id` computes rounds for a job, until that job's lease ends."""

    worker_id: str
    job_name: str


class Released(_Entry, frozen=True):
    worker_id: str
    job_name: str
    epoch: int
    failure: str = ""  # of a job that gets another attempt


class Published(_Entry, frozen=True):
    """The job has ended. Its records are in `manifest_key` or, with `--join`, staged under `epoch`."""

    worker_id: str
    job_name: str
    epoch: int
    manifest_key: str = ""
    verdict_digest: str = ""
    failure: str = ""
    status: dict[str, Any] = {}  # the job's last, for `orbitsplit status`
    has_report: bool = False  # for `REPORT_LEASE`


class ResultRejected(_Entry, frozen=True):
    """An object of the result of `epoch` is damaged, so the job runs again from its checkpoints."""

    job_name: str
    epoch: int


class SubmissionRejected(_Entry, frozen=True):
    """An object of that submission is damaged, so the submitter must upload its open jobs again."""

    submission_id: str


Entry = (
    SweepOpened
    | SweepClosed
    | JobAdded
    | LimitChanged
    | JobCancelled
    | Joined
    | Left
    | Claimed
    | Assigned
    | HelperAssigned
    | Released
    | Published
    | ResultRejected
    | SubmissionRejected
)

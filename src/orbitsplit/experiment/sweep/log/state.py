"""A sweep's state, which is a pure function of its log. It reads no clock and performs no I/O.

`apply_commit` skips each entry that the state refuses. So the entry of a worker that has lost its lease
has no effect on any reader, however long that worker paused before it wrote.
"""

from collections.abc import Iterable
from dataclasses import dataclass, field
from typing import Literal

from orbitsplit.experiment.sweep.log.entries import (
    REPORT_LEASE,
    Assigned,
    Claimed,
    Entry,
    HelperAssigned,
    JobAdded,
    JobCancelled,
    Joined,
    Left,
    LimitChanged,
    Published,
    Released,
    ResultRejected,
    SubmissionRejected,
    SweepClosed,
    SweepOpened,
)
from orbitsplit.records.machine import Platform


@dataclass(frozen=True)
class Lease:
    job_name: str
    worker_id: str
    epoch: int
    submission_id: str = ""  # of the job's definition at the claim


@dataclass
class JobState:
    """
    | From `status` | Entry | To |
    |---|---|---|
    | `open` | `Published` | `ended` |
    | `open` | `JobCancelled` | `cancelled` |
    | `ended` | `Claimed`, `ResultRejected` | `open` |
    | any | `JobAdded`, `LimitChanged` | `open` |
    """

    digest: str
    submission_id: str
    base_keys: list[str] = field(default_factory=list)  # of its complete records, the latest last
    status: Literal["open", "ended", "cancelled"] = "open"
    failures: list[Released] = field(default_factory=list)  # since it was last opened
    assignee_id: str = ""  # of the only worker that may claim it
    helper_ids: tuple[str, ...] = ()


@dataclass
class WorkerState:
    joined: Joined
    has_room: bool = True
    job_names: set[str] = field(default_factory=set)  # that it holds
    reserved_names: set[str] = field(default_factory=set)  # of which it is the assignee
    helped_names: set[str] = field(default_factory=set)


@dataclass
class SweepState:
    """`workers` is keyed by id, in the order of their arrival. The other tables use the job's name."""

    generation_id: str = ""
    source_digest: str = ""
    platform: Platform | None = None
    is_closed: bool = False
    last_epoch: int = -1
    workers: dict[str, WorkerState] = field(default_factory=dict)
    departures: list[tuple[Joined, Left]] = field(default_factory=list)
    jobs: dict[str, JobState] = field(default_factory=lambda: {REPORT_LEASE: JobState("", "")})
    open_names: set[str] = field(default_factory=set)  # without `REPORT_LEASE`
    leases: dict[str, Lease] = field(default_factory=dict)
    results: dict[str, Published] = field(default_factory=dict)  # the last, of any generation
    claimed_names: set[str] = field(default_factory=set)  # in any generation
    rejected_ids: set[str] = field(default_factory=set)  # of submissions
    # The job of each change. A reader keeps its index in this list, and so scans no other job.
    changed_names: list[str] = field(default_factory=list)

    def is_held(self, lease: Lease | Released | Published) -> bool:
        current = self.leases.get(lease.job_name)
        holder = lease.worker_id, lease.epoch
        return current is not None and (current.worker_id, current.epoch) == holder

    def is_current(self, lease: Lease) -> bool:
        """Return whether the job is open, and has the definition under which it was claimed."""
        job = self.jobs.get(lease.job_name)
        return job is not None and job.status == "open" and job.submission_id == lease.submission_id

    def is_complete(self) -> bool:
        return self.is_closed and not self.open_names

    def get_result(self, job_name: str) -> Published | None:
        """Return the result of the job's current definition."""
        job = self.jobs.get(job_name)
        return self.results[job_name] if job and job.status == "ended" else None

    def get_first_epoch(self, job_name: str) -> int:
        """Return the first epoch whose checkpoints no complete result has superseded."""
        result = self.results.get(job_name)
        return result.epoch + 1 if result and not result.failure else 0

    def list_untried_workers(self, job_name: str) -> set[str]:
        """Return the workers on which the job has not failed, also those that are silent."""
        return self.workers.keys() - {item.worker_id for item in self.jobs[job_name].failures}

    def accepts_entry(self, entry: Entry) -> bool:
        match entry:
            case SweepOpened():
                return not self.workers
            case SweepClosed():
                return not self.is_closed
            case JobAdded():
                job = self.jobs.get(entry.job_name)
                return job is None or (job.digest != entry.digest and not self.workers)
            case LimitChanged():
                return entry.job_name in self.jobs
            case JobCancelled():
                return entry.job_name in self.open_names
            case ResultRejected():
                result = self.get_result(entry.job_name)
                return result is not None and result.epoch == entry.epoch
            case SubmissionRejected():
                return entry.submission_id not in self.rejected_ids
            case Joined():
                is_new = entry.worker_id not in self.workers
                return is_new and entry.generation_id == self.generation_id
            case Released():
                return self.is_held(entry)
            case Published():
                lease = self.leases.get(entry.job_name)
                return self.is_held(entry) and (lease is None or self.is_current(lease))
            case _ if entry.worker_id not in self.workers:
                return False
            case Claimed():
                return all(self._can_claim(name, entry.worker_id) for name in entry.job_names)
            case Assigned():
                return all(name in self.leases for name in entry.job_names)
            case HelperAssigned():
                worker = self.workers[entry.worker_id]
                is_idle = not (worker.job_names or entry.job_name in worker.helped_names)
                return is_idle and entry.job_name in self.leases
        return True

    def apply_commit(self, index: int, entries: Iterable[Entry]) -> None:
        for entry in entries:
            if self.accepts_entry(entry):
                self._apply_entry(index, entry)

    def _can_claim(self, name: str, worker_id: str) -> bool:
        job = self.jobs.get(name)
        is_free = job is not None and name not in self.leases and job.status != "cancelled"
        return is_free and self.jobs[name].assignee_id in ("", worker_id)

    def _apply_entry(self, index: int, entry: Entry) -> None:
        match entry:
            case SweepOpened():
                self.generation_id, self.source_digest = entry.generation_id, entry.source_digest
                self.platform, self.is_closed, self.departures = entry.platform, False, []
                self.jobs, self.open_names = {REPORT_LEASE: JobState("", "")}, set()
            case SweepClosed():
                self.is_closed = True
            case JobAdded():
                base_keys = [entry.base_key] if entry.base_key else []
                self.jobs[entry.job_name] = JobState(entry.digest, entry.submission_id, base_keys)
                self.is_closed = False
                self._set_status(entry.job_name, "open")
            case LimitChanged():
                self.jobs[entry.job_name].submission_id, self.is_closed = entry.submission_id, False
                self._set_status(entry.job_name, "open")
            case JobCancelled():
                self._set_status(entry.job_name, "cancelled")
            case ResultRejected():
                job, key = self.jobs[entry.job_name], self.results.pop(entry.job_name).manifest_key
                job.base_keys = [other for other in job.base_keys if other != key]
                self._set_status(entry.job_name, "open")
            case SubmissionRejected():
                self.rejected_ids.add(entry.submission_id)
            case Joined():
                self.workers[entry.worker_id] = WorkerState(entry)
                self.platform = _complete_platform(self.platform, entry.platform)
            case Left():
                self._remove_worker(entry)
            case Claimed():
                self._add_leases(index, entry)
            case Assigned():
                for name in entry.job_names:
                    self._set_assignee(name, entry.worker_id)
            case HelperAssigned():
                self.jobs[entry.job_name].helper_ids += (entry.worker_id,)
                self.workers[entry.worker_id].helped_names.add(entry.job_name)
            case Released():
                self._end_lease(entry.job_name)
                if entry.failure:
                    self.jobs[entry.job_name].failures.append(entry)
            case Published():
                self._end_lease(entry.job_name)
                self.results[entry.job_name] = entry
                if entry.manifest_key and not entry.failure:
                    self.jobs[entry.job_name].base_keys.append(entry.manifest_key)
                self._set_status(entry.job_name, "ended")

    def _set_status(self, name: str, status: Literal["open", "ended", "cancelled"]) -> None:
        self.jobs[name].status, self.jobs[name].failures = status, []
        self._set_assignee(name, "")
        self.open_names.discard(name)
        if status == "open" and name != REPORT_LEASE:
            self.open_names.add(name)
            self.jobs[REPORT_LEASE].status = "open"

    def _set_assignee(self, name: str, worker_id: str) -> None:
        job = self.jobs[name]
        if job.assignee_id:
            self.workers[job.assignee_id].reserved_names.remove(name)
        if worker_id:
            self.workers[worker_id].reserved_names.add(name)
        job.assignee_id = worker_id
        self.changed_names.append(name)

    def _add_leases(self, epoch: int, entry: Claimed) -> None:
        worker = self.workers[entry.worker_id]
        worker.has_room, self.last_epoch = entry.has_room, epoch
        self._stop_helping(entry.worker_id)
        for name in entry.job_names:
            self.leases[name] = Lease(name, entry.worker_id, epoch, self.jobs[name].submission_id)
            worker.job_names.add(name)
            self.claimed_names.add(name)
            self._set_assignee(name, "")
            if self.jobs[name].status == "ended":
                self._set_status(name, "open")

    def _end_lease(self, name: str) -> None:
        if lease := self.leases.pop(name, None):
            worker, job = self.workers[lease.worker_id], self.jobs[name]
            worker.job_names.remove(name)
            worker.has_room = True
            for helper_id in job.helper_ids:
                self.workers[helper_id].helped_names.remove(name)
            job.helper_ids = ()
            self.changed_names.append(name)

    def _stop_helping(self, worker_id: str) -> None:
        names = self.workers[worker_id].helped_names
        while names:
            job = self.jobs[names.pop()]
            job.helper_ids = tuple(other for other in job.helper_ids if other != worker_id)

    def _remove_worker(self, entry: Left) -> None:
        worker = self.workers[entry.worker_id]
        self._stop_helping(entry.worker_id)
        for name in sorted(worker.job_names):
            self._end_lease(name)
        for name in sorted(worker.reserved_names):
            self._set_assignee(name, "")
        self.departures.append((self.workers.pop(entry.worker_id).joined, entry))


def _complete_platform(pinned: Platform | None, offered: Platform | None) -> Platform | None:
    """The first worker decides what the submission has left open."""
    if pinned is None or offered is None or pinned.libraries:
        return pinned or offered
    return Platform(
        pinned.instruction_set or offered.instruction_set, offered.cpu, offered.libraries
    )

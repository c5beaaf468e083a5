"""The scheduler of one worker. It runs the jobs whose leases it holds on its local disk.

Its jobs follow the log's state, and never the return value of an append, since an append that raises
an error may have had its effect.
"""

import abc
import contextlib
import errno
import heapq
import itertools
import logging
import shutil
import time
from collections.abc import Iterable, Sequence
from dataclasses import dataclass, field
from functools import partial
from pathlib import Path

from msgspec.structs import replace

from orbitsplit.errors import DiskFullError, InputError, JobError, StorageUnavailableError
from orbitsplit.experiment.execution.capacity import can_fit_jobs, measure_machine
from orbitsplit.experiment.execution.executor import Task, TaskKind, TaskResult, join_tasks
from orbitsplit.experiment.execution.task_runner import POLL_INTERVAL_S
from orbitsplit.experiment.job.inputs import describe_inputs, require_same_inputs
from orbitsplit.experiment.job.transfer import ResultDefectError, collect_artifacts
from orbitsplit.experiment.sweep.log.entries import (
    REPORT_LEASE,
    Claimed,
    Entry,
    Published,
    Released,
)
from orbitsplit.experiment.sweep.log.heartbeats import Activity, JobActivity
from orbitsplit.experiment.sweep.log.membership import Membership, RejoinError
from orbitsplit.experiment.sweep.log.state import SweepState
from orbitsplit.experiment.sweep.pooling.executor import PoolingExecutor
from orbitsplit.experiment.sweep.scheduled_job import ScheduledJob
from orbitsplit.experiment.sweep.scheduler import Scheduler
from orbitsplit.experiment.sweep.sweep_checks import SweepChecks
from orbitsplit.experiment.sweep.worker.checkpoints import (
    adopt_checkpoint,
    find_setting_defect,
    hash_verdict,
)
from orbitsplit.experiment.sweep.worker.held_job import HeldJob
from orbitsplit.experiment.sweep.worker.lease_actions import Action, Phase, choose_action
from orbitsplit.experiment.sweep.worker.outages import InputWaiter, OutageMonitor
from orbitsplit.experiment.sweep.worker.planner import Planner
from orbitsplit.experiment.sweep.worker.pool_exchange import PoolExchange
from orbitsplit.experiment.sweep.worker.shares import Load, count_claimable_jobs
from orbitsplit.records import layout
from orbitsplit.records.run import COMPLETE_STATUSES, Run

_logger = logging.getLogger(__name__)

ACTIVITY_INTERVAL_S = 0.5
RETRIES_PER_TIMEOUT = 24  # of a transfer, in the lease's timeout
MAX_RETRY_DELAY_S = 2.0
TRANSFER_POLL_INTERVAL_S = 0.02
# After the last arrival, for which a worker takes only one job. An array's tasks start together.
ARRIVAL_DELAY_S = 1.0
PUBLISHED_STATUS_KEYS = ("time_s", "version", "macro_recall", "evaluated_version")
MAX_CLAIM_COUNT = 64  # in one commit
MAX_WAITING_RESULTS_PER_CORE = 2  # which bounds the local disk's use while the store is slow


@dataclass(kw_only=True)
class Worker(Scheduler, abc.ABC):
    """A job's `directory` is in `local_directory` while this worker computes it.

    If the store fails, the jobs keep running. Any other OSError ends `run_jobs`. A subclass defines
    the jobs, and where their records are before and after a lease.
    """

    executor: PoolingExecutor
    membership: Membership
    outages: OutageMonitor
    local_directory: Path
    input_paths: Iterable[Path] = ()  # that an outage can hide
    has_published: bool = False  # anything that the sweep did not have
    _held: dict[str, HeldJob] = field(default_factory=dict)
    _free: dict[str, ScheduledJob] = field(default_factory=dict)  # open here, and without a lease
    _stale_names: dict[str, None] = field(default_factory=dict)  # that have changed in the log
    _accepted_results: dict[str, Published] = field(default_factory=dict)
    _ended_tasks: list[TaskResult] = field(default_factory=list)  # that are yet to be judged
    _activity_s: float = 0.0

    def __post_init__(self) -> None:
        self.log, self._worker_id = self.membership.log, self.membership.worker_id
        timeout_s = self.membership.lease_timeout_s
        self._delay_s = min(timeout_s / RETRIES_PER_TIMEOUT, MAX_RETRY_DELAY_S)
        self._inputs = InputWaiter(set(self.input_paths), self.outages, timeout_s)
        self._machine = measure_machine()
        self._planner = Planner(self.membership, self._find_job)
        self._pool_exchange = PoolExchange(self.membership, self.executor, self._create_pool_task)
        super().__post_init__()

    def follow_log(self) -> None:
        """Call it once this worker has joined."""
        self._state = self.log.state
        self._change_count = len(self._state.changed_names)
        self._stale_names = dict.fromkeys(self._state.jobs)
        self._worker_count, self._arrival_s = 0, 0.0
        self._apply_log()

    def list_claimable_jobs(self) -> list[ScheduledJob]:
        return list(filter(self.is_claimable, self._free.values()))

    def list_reserved_names(self) -> set[str]:
        """Return the jobs that the planner has moved to this worker."""
        worker = self.log.state.workers.get(self._worker_id)
        return worker.reserved_names if worker else set()

    def is_claimable(self, job: ScheduledJob) -> bool:
        """Return whether this worker may take the job, if its share and its capacity allow."""
        state = self.log.state
        if job.name in state.leases or (entry := state.jobs.get(job.name)) is None:
            return False
        if entry.assignee_id:
            return entry.assignee_id == self._worker_id
        untried_ids = state.list_untried_workers(job.name) if entry.failures else None
        return not untried_ids or self._worker_id in untried_ids

    def save_jobs(self, deadline_s: float) -> None:
        """Store each held job's result, or else its last checkpoint. The executor is closed."""
        for task, job in self._active.items():
            with contextlib.suppress(OSError, InputError, JobError):
                status = (Run(job.directory).summary or {}).get("status")
                if task.kind == "job" and status in COMPLETE_STATUSES:
                    self._end_attempt(job, TaskResult(task=task, outcome="completed"))
        for held in self._held.values():
            held.phase, held.task = Phase.STOPPING, None
        self._delay_s = min(self._delay_s, 10 * TRANSFER_POLL_INTERVAL_S)
        expiry_s = time.monotonic() + self.membership.lease_timeout_s
        while self._held and time.monotonic() < deadline_s:
            if time.monotonic() > expiry_s and self.outages.has_recent_error():
                return  # Other workers have taken the jobs by now, if they reach the store.
            entries = []
            for held in list(self._held.values()):
                try:
                    entries += self._update_held_job(held)
                except (OSError, InputError, JobError) as error:
                    _logger.warning("Job %s cannot be saved: %s", held.job.name, error)
                    self._held.pop(held.job.name, None)
            with contextlib.suppress(StorageUnavailableError), self.outages.tolerate_errors():
                self.log.append_entries(lambda _, entries=entries: entries)  # type: ignore[misc]
            time.sleep(TRANSFER_POLL_INTERVAL_S)

    def finish_departure(self) -> None:
        """The log has ended this worker's leases."""

    @abc.abstractmethod
    def _find_job(self, name: str) -> ScheduledJob | None:
        """Return the job with the log's current definition, or None if this worker does not need it."""

    @abc.abstractmethod
    def _start_fetch(self, held: HeldJob) -> None:
        """Get the records from which the job continues, and then call `_open_local_job`."""

    @abc.abstractmethod
    def _store_result(self, held: HeldJob, has_records: bool) -> str:
        """Return the key of its manifest, if any. It runs in a thread, and may raise ResultDefectError."""

    def _check_upload(self, job: ScheduledJob) -> None:
        """Raise InputError if nothing that the job has computed may be stored."""

    def _accept_result(self, job: ScheduledJob, result: Published) -> None:
        job.state = "ended"

    def _create_result_entry(self, held: HeldJob) -> Published:
        job, failure, last_status = held.job, held.get_failure(), held.read_status()
        status = {key: last_status[key] for key in PUBLISHED_STATUS_KEYS if key in last_status}
        status["state"] = "failed" if failure else job.get_status()
        status["reason"] = failure or (job.summary or {}).get("reason")
        digest = hash_verdict(self._get_verdict_directory(held)) if job.verdict else ""
        key = held.result_key or ""
        return Published(self._worker_id, job.name, held.lease.epoch, key, digest, failure, status)

    def _get_verdict_directory(self, held: HeldJob) -> Path:
        return held.job.directory

    def _restore_checkpoint(self, job: ScheduledJob, first_epoch: int, epoch: int) -> str | None:
        """It runs in a thread."""
        return adopt_checkpoint(self.log.store, job, first_epoch, epoch)

    def _has_unapplied_changes(self) -> bool:
        state = self.log.state
        is_behind = state is not self._state or len(state.changed_names) > self._change_count
        return is_behind or bool(self._stale_names)

    def _end_lease(self, held: HeldJob, result: Published | None) -> None:
        """The log has `result`, which is None if the job was released or lost."""
        job = held.job
        self.has_published |= result is not None and held.is_local
        del self._held[job.name]
        self._unlock_job(job)
        shutil.rmtree(self._get_local_directory(job), ignore_errors=True)
        job.state, job.attempt_count = "leased", 0
        self._stale_names[job.name] = None

    def _update_jobs(self) -> None:
        with self.outages.tolerate_errors():
            if self.membership.update_state():
                self._pool_exchange.exchange_states()
                if plan := self._planner.create_plan(has_free_job=bool(self._free)):
                    self.log.append_entries(lambda _: plan)
            self._apply_log()
            entries = [
                entry for held in list(self._held.values()) for entry in self._update_held_job(held)
            ]
            self._apply_log()
            if (entries or self._free) and self._append_entries(entries):
                self._apply_log()
                for held in list(self._held.values()):
                    self._update_held_job(held)
        if time.monotonic() >= self._activity_s:
            self._activity_s = time.monotonic() + min(ACTIVITY_INTERVAL_S, self._delay_s)
            self._publish_activity()

    def _append_entries(self, entries: list[Entry]) -> bool:
        """One commit has the ends of leases and the next claims. Most passes need no request."""

        def create_entries(state: SweepState) -> list[Entry]:
            changed_names = {*self._stale_names, *state.changed_names[self._change_count :]}
            # The claim of a changed job could undo a result that this worker has yet to see.
            current = [
                entry
                for entry in entries
                if not isinstance(entry, Claimed) or changed_names.isdisjoint(entry.job_names)
            ]
            return [*current, *self._choose_claims(state, changed_names)]

        return bool(create_entries(self.log.state)) and self.log.append_entries(create_entries)

    def _choose_claims(self, state: SweepState, changed_names: set[str]) -> list[Claimed]:
        jobs = [held.job for held in self._held.values()]
        result_count = sum(job.state == "ended" for job in jobs)
        if (
            state is not self._state
            or self._worker_id not in state.workers
            or result_count > MAX_WAITING_RESULTS_PER_CORE * self._machine.core_count
        ):
            return []
        reserved_names = self.list_reserved_names()
        claimable = [
            job
            for job in self._free.values()
            if job.is_checked and job.name not in changed_names and self.is_claimable(job)
        ]
        candidates = heapq.nsmallest(
            MAX_CLAIM_COUNT,
            claimable,
            key=lambda job: (job.name not in reserved_names, self.get_rank(job)),
        )
        cohorts, has_room = self._list_fitting_cohorts(candidates, claimable)
        if not (fitting := [job for cohort in cohorts for job in cohort]):
            return []
        count = self._count_share(state, len(jobs) - result_count, len(fitting))
        count = max(count, sum(job.name in reserved_names for job in fitting))
        ends = itertools.accumulate(map(len, cohorts), initial=0)
        count = next(end for end in ends if end >= count)  # A claim divides no cohort.
        names = tuple(job.name for job in fitting[:count])
        return [Claimed(self._worker_id, names, has_room or count < len(fitting))] if names else []

    def _list_fitting_cohorts(
        self, candidates: list[ScheduledJob], claimable: list[ScheduledJob]
    ) -> tuple[list[list[ScheduledJob]], bool]:
        """Return the first `candidates` that fit, each with its other members, and whether all do.

        The executor knows only the running tasks, so the estimates decide about further jobs.
        """
        waiting = [held.job for held in self._held.values() if held.job.state == "pending"]
        tasks = [task for task in self._active if task.kind == "job"]
        tasks += (self.create_task("job", job.directory, job) for job in waiting)
        cohorts: list[list[ScheduledJob]] = []
        for job in candidates:
            if any(job is member for cohort in cohorts for member in cohort):
                continue
            kind: TaskKind = "verify" if job.state == "verifying" else "job"
            task, members = self.create_task(kind, job.directory, job), [job]
            if not (job.refusal or self.executor.has_capacity(task)):
                return cohorts, False
            if kind == "job":
                members = self._select_members(job, claimable)
                names = {member.name for member in members}
                claimable = [other for other in claimable if other.name not in names]
            tasks.append(join_tasks([task] * len(members)))
            if (waiting or cohorts) and not can_fit_jobs(tuple(tasks), self._machine):
                return cohorts, False
            cohorts.append(members)
        return cohorts, True

    def _select_members(
        self, job: ScheduledJob, jobs: Sequence[ScheduledJob]
    ) -> list[ScheduledJob]:
        """Until all workers have arrived, this one's share of the jobs is unknown."""
        core_counts = [worker.joined.core_count for worker in self.log.state.workers.values()]
        share = self._machine.core_count / max(sum(core_counts), self._machine.core_count)
        has_arrived = time.monotonic() >= self._arrival_s + ARRIVAL_DELAY_S
        held_count = sum(held.job.state == "pending" for held in self._held.values())
        return self._cohorts.select_members(
            job,
            [other for other in jobs if other.state == "pending"],
            sum(task.kind == "job" for task in self._active),
            lambda member: self.create_task("job", member.directory, member),
            held_count + has_arrived * share * len(self._free),
        )

    def _count_share(self, state: SweepState, job_count: int, limit: int) -> int:
        if time.monotonic() < self._arrival_s + ARRIVAL_DELAY_S:
            return int(job_count == 0)
        others = [
            Load(worker.joined.core_count, len(worker.job_names))
            for worker_id, worker in state.workers.items()
            if worker.has_room
            and worker_id != self._worker_id
            and not self.membership.monitor.is_silent(worker.joined)
        ]
        own = Load(self._machine.core_count, job_count)
        return count_claimable_jobs(own, others, len(self._free), limit)

    def _apply_log(self) -> None:
        """Derive the state of each job that has changed in the log."""
        if (state := self.log.state) is not self._state:
            raise RejoinError
        if len(state.workers) > self._worker_count and not self.has_published:
            self._arrival_s = time.monotonic()
        self._worker_count = len(state.workers)
        self._stale_names |= dict.fromkeys(state.changed_names[self._change_count :])
        self._change_count = len(state.changed_names)
        for name in list(self._stale_names):
            lease = state.leases.get(name)
            if name in self._held:
                if lease and lease.worker_id == self._worker_id and lease != self._held[name].lease:
                    self._held[name].renew_lease(lease)
            elif name != REPORT_LEASE:
                self._free.pop(name, None)
                if job := self._find_job(name):
                    self._update_job(job, state)
            del self._stale_names[name]

    def _update_job(self, job: ScheduledJob, state: SweepState) -> None:
        name, lease = job.name, state.leases.get(job.name)
        if lease and lease.worker_id == self._worker_id:
            self._reset_job(job)
            self._held[name] = HeldJob(job, lease)
        elif lease:
            job.state = "leased"
        elif result := state.get_result(name):
            if result != self._accepted_results.get(name) or job.state == "leased":
                self._accept_result(job, result)
                self._accepted_results[name] = result
        elif state.jobs[name].status == "cancelled":
            job.state = "ended"
        elif self._accepted_results.pop(name, None) or job.state == "leased":
            self._reset_job(job)
        if job.state in ("pending", "verifying") and not lease:
            self._free[name] = job

    def _update_held_job(self, held: HeldJob) -> list[Entry]:
        """Carry out the job's next action. Return its entry if that is one of the log."""
        job, epoch = held.job, held.lease.epoch
        with self.outages.tolerate_errors(partial(held.delay_transfer, self._delay_s)):
            held.finish_transfer()
            match choose_action(held.create_view(self.log.state)):
                case Action.FETCH:
                    self._start_fetch(held)
                case Action.REQUEST_CHECKPOINT:
                    (job.directory / layout.CHECKPOINT_REQUEST_FILE).touch()
                    held.phase = Phase.SAVING
                case Action.STOP:
                    held.phase = Phase.STOPPING
                    if held.task and held.task.kind == "job":
                        self.executor.cancel_task(held.task)
                    return self._update_held_job(held)
                case Action.UPLOAD_CHECKPOINT:
                    self._check_upload(job)
                    held.start_checkpoint_upload(self.log.store)
                case Action.UPLOAD_ARTIFACTS:
                    held.start_artifact_upload(self.log.store)
                case Action.UPLOAD_RESULT:
                    self._start_result_upload(held)
                case Action.PUBLISH:
                    return [self._create_result_entry(held)]
                case Action.RELEASE:
                    if (failure := held.get_failure()) and held.phase is not Phase.STOPPING:
                        job.restart_reasons.append(f"it failed: {failure}")
                    held.phase = Phase.STOPPING
                    return [Released(self._worker_id, job.name, epoch, failure)]
                case Action.RECLAIM:
                    return [Claimed(self._worker_id, (job.name,))]
                case Action.DROP:
                    result = self.log.state.results.get(job.name)
                    is_own = result and (result.worker_id, result.epoch) == (self._worker_id, epoch)
                    self._end_lease(held, result if is_own else None)
        return []

    def _reset_job(self, job: ScheduledJob) -> None:
        job.state, job.summary, job.verdict = "pending", None, None

    def _prepare_local_directory(self, held: HeldJob) -> Path:
        shutil.rmtree(directory := self._get_local_directory(held.job), ignore_errors=True)
        directory.mkdir(parents=True)
        return directory

    def _open_local_job(self, held: HeldJob) -> None:
        """Add the artifacts and the furthest checkpoint to the job's fetched records."""
        job, store = held.job, self.log.store
        first_epoch, epoch = self.log.state.get_first_epoch(job.name), held.lease.epoch
        self._reset_job(job)
        job.directory = self._get_local_directory(job)
        Scheduler._open_job(self, job)
        is_pending = job.state == "pending"
        Worker._reset_job(self, job)  # It has no outcome until it is active.

        def restore_files() -> str | None:
            collect_artifacts(store, job.name, job.directory)
            return self._restore_checkpoint(job, first_epoch, epoch) if is_pending else None

        def activate_job(checkpoint_key: str | None) -> None:
            if held.phase is Phase.CLAIMED:
                self._load_job(job)
                if job.state != "pending":
                    Scheduler._accept_complete_job(self, job)
                held.manifest_key = checkpoint_key or held.manifest_key
                held.checkpoint_name = layout.find_last_checkpoint(job.directory)
                held.phase, held.is_local = Phase.ACTIVE, True

        held.start_transfer(restore_files, activate_job)

    def _start_result_upload(self, held: HeldJob) -> None:
        job, has_failed = held.job, bool(held.get_failure())
        if held.is_local:
            self._check_upload(job)

        def store_result() -> str | ResultDefectError:
            try:
                if held.is_local and not (has_failed or job.snapshot is None):
                    collect_artifacts(self.log.store, job.name, job.directory)  # of second copies
                if not held.defect and (defect := find_setting_defect(job, job.directory)):
                    raise ResultDefectError(defect)
                return self._store_result(held, has_records=held.is_local and not held.defect)
            except ResultDefectError as error:
                return error

        def accept_key(key: str | ResultDefectError) -> None:
            if isinstance(key, ResultDefectError):
                held.defect = str(key)
            else:
                held.result_key = key

        held.start_transfer(store_result, accept_key)

    def _publish_activity(self) -> None:
        jobs = {
            name: JobActivity(
                held.read_status(), held.task, self.executor.has_offer(held.task), held.manifest_key
            )
            for name, held in self._held.items()
        }
        is_behind = any(held.is_behind() for held in self._held.values())
        group, is_reachable = self.executor.describe_access()
        activity = Activity(self._machine, is_behind, group, is_reachable, jobs)
        self.membership.heartbeat.set_activity(activity)

    def _create_pool_task(self, job_name: str) -> Task | None:
        job = self._find_job(job_name)
        return self.create_scenario_task("pool", job) if job else None

    def _get_local_directory(self, job: ScheduledJob) -> Path:
        return self.local_directory / layout.JOB_DIRECTORY / job.name

    def _list_waiting_jobs(self) -> list[ScheduledJob]:
        """A job waits for the records of those that may be in its cohort."""
        fetched = [held.job for held in self._held.values() if held.phase is Phase.CLAIMED]
        return [
            held.job
            for held in self._held.values()
            if held.phase is Phase.ACTIVE
            and not (
                held.job.state == "pending"
                and any(self._cohorts.has_equal_settings(held.job, job) for job in fetched)
            )
        ]

    def _count_pending_jobs(self) -> int:
        return len(self._free) + sum(held.job.state == "pending" for held in self._held.values())

    def _accept_complete_job(self, job: ScheduledJob) -> None:
        """Only the holder of its lease may change a job."""

    def _acquire_job(self, job: ScheduledJob, task: Task) -> Task | None:
        if task.kind == "job":
            is_ready = False
            with self.outages.tolerate_errors():
                if not self._inputs.is_waiting():
                    self._require_same_data(job)
                    is_ready = True
            if not is_ready:
                return None
        return super()._acquire_job(job, task)

    def _register_task(self, job: ScheduledJob, task: Task) -> None:
        held = self._held[job.name]
        held.task, held.has_new_artifacts = task, held.has_new_artifacts or task.kind == "job"
        super()._register_task(job, task)

    def _wait_for_results(self) -> list[TaskResult]:
        """No task is judged while the data files are out of reach, and none fails because they were."""
        is_transferring = any(held.is_transferring() for held in self._held.values())
        timeout_s = TRANSFER_POLL_INTERVAL_S if is_transferring else POLL_INTERVAL_S
        self._ended_tasks += self.executor.wait_for_results(timeout_s)
        if self._ended_tasks and self._inputs.is_waiting():
            self._ended_tasks = [
                result if result.outcome == "completed" else replace(result, outcome="lost")
                for result in self._ended_tasks
            ]
            return []
        results, self._ended_tasks = self._ended_tasks, []
        return results

    def _accept_check(self, checks: SweepChecks, result: TaskResult) -> None:
        if result.is_disk_full:
            raise DiskFullError(f"a job cannot be checked: {result.reason}")
        super()._accept_check(checks, result)

    def _require_same_data(self, job: ScheduledJob) -> None:
        """The job is not to blame: another worker may have the file."""
        current = job.inputs | describe_inputs(job.scenario, {})
        require_same_inputs(job.inputs, current, f"job {job.name}", "Restore them to continue.")

    def _end_attempt(self, job: ScheduledJob, result: TaskResult) -> None:
        held = self._held[job.name]
        held.task = None
        if held.phase is Phase.STOPPING and result.outcome != "completed":
            job.state = "pending"
            return
        if result.is_disk_full:
            raise DiskFullError(f"job {job.name}: {result.reason}")
        if result.is_job_changed:  # Its checkpoint stays, for a worker that has the right code.
            raise InputError(f"job {job.name}: {result.reason}. Restore the code to continue.")
        self._require_same_data(job)
        super()._end_attempt(job, result)
        held.phase = Phase.ACTIVE
        (job.directory / layout.CHECKPOINT_REQUEST_FILE).unlink(missing_ok=True)

    def _end_verification(self, job: ScheduledJob, result: TaskResult) -> None:
        self._held[job.name].task = None
        if result.is_system_error or result.is_disk_full:
            message = f"job {job.name} cannot be verified: {result.reason}"
            is_denied = result.error_number in (errno.EACCES, errno.EPERM)  # No restart helps.
            raise JobError(message) if is_denied else OSError(message)
        super()._end_verification(job, result)

"""The scheduler of `sweep --store`. It submits the pending jobs, and installs their results.

It holds the output directory's lock, and runs no job. It verifies only a job whose verdict is absent
or outdated. All that it needs is in the store, so another command can take its place at any time.
"""

import contextlib
import logging
import math
import os
import time
import uuid
from collections import Counter
from concurrent.futures import Future
from dataclasses import dataclass, field
from functools import partial
from pathlib import Path

from orbitsplit.backends.build_identity import SOURCE_DIGEST
from orbitsplit.errors import ClusterTimeoutError, InputError
from orbitsplit.experiment.execution.executor import TaskResult
from orbitsplit.experiment.execution.task_runner import POLL_INTERVAL_S
from orbitsplit.experiment.job.continuation.decision import (
    Continuation,
    Refusal,
    decide_continuation,
)
from orbitsplit.experiment.job.continuation.job_snapshot import SnapshotStore
from orbitsplit.experiment.job.continuation.stored_job import read_stored_job
from orbitsplit.experiment.job.continuation.transaction import apply_continuation
from orbitsplit.experiment.job.inputs import format_differences
from orbitsplit.experiment.job.transfer import ResultDefectError, upload_stored_job
from orbitsplit.experiment.store import (
    DamagedObjectError,
    DirectoryStore,
    Store,
    StoreDeniedError,
    prepare_store,
    require_trusted_directory,
)
from orbitsplit.experiment.sweep.heartbeat import Activity
from orbitsplit.experiment.sweep.job_reuse import compute_job_digest
from orbitsplit.experiment.sweep.joining import former_leases
from orbitsplit.experiment.sweep.joining.generation import list_changed_files
from orbitsplit.experiment.sweep.log.entries import (
    Entry,
    JobAdded,
    LimitChanged,
    Published,
    ResultRejected,
    SweepClosed,
    SweepOpened,
)
from orbitsplit.experiment.sweep.log.heartbeats import HeartbeatMonitor
from orbitsplit.experiment.sweep.log.state import SweepState
from orbitsplit.experiment.sweep.log.sweep_log import SweepLog
from orbitsplit.experiment.sweep.replacement import replace_job, require_one_file_system
from orbitsplit.experiment.sweep.retries import create_failure_summary
from orbitsplit.experiment.sweep.scheduled_job import ScheduledJob
from orbitsplit.experiment.sweep.scheduler import Scheduler
from orbitsplit.experiment.sweep.submission.changes import Change, choose_change
from orbitsplit.experiment.sweep.submission.definitions import (
    Submission,
    create_private_key,
    read_submission,
    upload_submission,
)
from orbitsplit.experiment.sweep.submission.installer import ResultStager, has_staged_records
from orbitsplit.experiment.sweep.worker.checkpoints import hash_verdict
from orbitsplit.experiment.sweep.worker.outages import OutageMonitor
from orbitsplit.records import layout
from orbitsplit.records.machine import Platform
from orbitsplit.records.permissions import create_shared_directory
from orbitsplit.records.run import Run

_logger = logging.getLogger(__name__)

MAX_REJECTION_COUNT = 3  # of one job's results, after which it has failed
RETRY_DELAY_S = 1.0


@dataclass(kw_only=True)
class Submitter(Scheduler):
    store: Store
    snapshots: SnapshotStore
    stack: contextlib.ExitStack  # It ends the transfers.
    pinned_platform: Platform | None = None  # Without one, the first worker's applies.
    _remote: dict[str, ScheduledJob] = field(default_factory=dict, init=False)  # not yet installed
    _stale_names: set[str] = field(default_factory=set, init=False)
    _submissions: dict[str, Submission | None] = field(default_factory=dict, init=False)
    _rejection_counts: Counter[str] = field(default_factory=Counter, init=False)

    def __post_init__(self) -> None:
        """Raise InputError if the store is unusable, or has one of the jobs with other settings."""
        super().__post_init__()
        self._output_directory, runtime = self.cache_directory.parent, self.jobs[0].scenario.runtime
        require_one_file_system(self._output_directory, layout.CACHE_DIRECTORY, "--store")
        self.log = SweepLog(self.store)
        self._monitor = HeartbeatMonitor(self.log)
        self._outages = OutageMonitor(self.store.url, self.cache_directory, runtime)
        self._stager = ResultStager(self.store, self.cache_directory / "staging")
        self.stack.callback(self._stager.close)
        self._rejected_count, self._change_count = -1, 0  # in the log, at the last submission
        self._worker_s, self._retry_s = time.monotonic(), -math.inf
        self._prepare_store()

    def _prepare_store(self) -> None:
        if isinstance(self.store, DirectoryStore):
            _require_separate_directories(self.store.directory, self._output_directory)
            require_trusted_directory(self.store.directory)
        try:
            self._outages.retry_call(partial(prepare_store, self.store))
            self._outages.retry_call(self._check_changes)
        except StoreDeniedError as error:
            raise InputError(f"the store denies access: {error}") from error

    def _check_changes(self) -> None:
        """A worker that was lost may be all that prevents a change, so it gets its lease's time."""
        self.log.read_entries()
        try:
            self._choose_changes(self.log.state)
        except InputError:
            self._monitor.wait_for_live_worker()
            self._choose_changes(self.log.state)

    def _choose_changes(self, state: SweepState) -> dict[str, Change]:
        changes: dict[str, Change] = {}
        for job in self._list_unfinished_jobs():
            submitted = self._read_submitted_inputs(job)
            change = choose_change(
                state, job.name, submitted, job.inputs, self._has_changed_file(job)
            )
            if isinstance(change, Refusal):
                raise self._create_refusal(job, change)
            if change != "none":
                changes[job.name] = change
        if changes and state.source_digest not in ("", SOURCE_DIGEST):
            raise InputError(
                f"{self.store.url} has a sweep of another version of orbitsplit. Choose another "
                "location: the jobs that are complete in the output directory do not run again."
            )
        return changes

    def _list_unfinished_jobs(self) -> list[ScheduledJob]:
        return [
            job for job in self._open_jobs if job.state in ("pending", "leased") and not job.refusal
        ]

    def _read_submitted_inputs(self, job: ScheduledJob) -> dict[str, str] | None:
        if (entry := self.log.state.jobs.get(job.name)) is None:
            return None
        if (key := entry.submission_id) not in self._submissions:
            try:
                self._submissions[key] = read_submission(self.store, key)
            except DamagedObjectError:
                self._submissions[key] = None
        submission = self._submissions[key]
        return submission.jobs[job.name].inputs if submission else None

    def _has_changed_file(self, job: ScheduledJob) -> bool:
        """Only an installation notices a change of a file that no module of the job names."""
        entry = self.log.state.jobs.get(job.name)
        submission = self._submissions.get(entry.submission_id) if entry else None
        if not (submission and job.snapshot and (key := submission.jobs[job.name].snapshot_key)):
            return False
        return any(
            list_changed_files(submission.snapshots[key][0], job.snapshot.get_current(), None)
        )

    def _create_refusal(self, job: ScheduledJob, refusal: Refusal) -> InputError:
        return InputError(
            f"job {job.name} of {self.store.url} {refusal.reason}. {refusal.remedy}, or choose "
            "another location."
        )

    def _submit_jobs(self) -> None:
        """The objects precede the entries. They are uploaded again only if the log gains other changes."""
        self._adopt_former_checkpoints()
        uploaded: dict[str, Entry] = {}
        rejected_count = len(self.log.state.rejected_ids)
        submissions = () if rejected_count else filter(None, self._submissions.values())
        data_keys = {name: key for item in submissions for name, key in item.data_keys.items()}

        def create_entries(state: SweepState) -> list[Entry]:
            changes = self._choose_changes(state)
            kinds = {
                name: JobAdded if item == "add" else LimitChanged for name, item in changes.items()
            }
            if any(type(uploaded.get(name)) is not kind for name, kind in kinds.items()):
                uploaded.update(self._upload_jobs(changes, data_keys))
            entries = [uploaded[name] for name in changes]
            if not state.generation_id:
                entries.insert(
                    0, SweepOpened(uuid.uuid4().hex, SOURCE_DIGEST, self.pinned_platform)
                )
            return [*entries, SweepClosed()]

        self._outages.retry_call(partial(self.log.append_entries, create_entries))
        self._remote = {job.name: job for job in self._list_unfinished_jobs()}
        self._stale_names, self._rejected_count = set(self._remote), rejected_count
        self._worker_s = time.monotonic()
        if self.report:
            self.executor.prepare_report()

    def _adopt_former_checkpoints(self) -> None:
        """Those of an earlier release's `--join` become the records from which the jobs continue."""
        names = former_leases.list_former_checkpoints(self._output_directory)
        for job in self._list_unfinished_jobs():
            if job.name in names and self._lock_job(job):
                former_leases.adopt_former_checkpoint(self._output_directory, job)
                self._load_job(job)
                self._unlock_job(job)
                former_leases.delete_former_checkpoints(self._output_directory, job.name)

    def _upload_jobs(
        self, changes: dict[str, Change], data_keys: dict[str, str]
    ) -> dict[str, Entry]:
        jobs = [job for job in self.jobs if job.name in changes]
        arguments = self.verify, self.process_limit, self.snapshots, data_keys
        submission_id = upload_submission(self.store, jobs, *arguments)
        entries: dict[str, Entry] = {}
        for job in jobs:
            if changes[job.name] == "change_limit":
                entries[job.name] = LimitChanged(job.name, submission_id)
                continue
            if base_key := self._create_base_key(job) if job.directory.exists() else "":
                upload_stored_job(self.store, base_key, job.directory)
            digest = compute_job_digest(job.inputs)
            entries[job.name] = JobAdded(job.name, digest, submission_id, base_key)
        return entries

    def _create_base_key(self, job: ScheduledJob) -> str:
        return create_private_key("records")

    def _update_jobs(self) -> None:
        if self._rejected_count != len(self.log.state.rejected_ids):
            self._submit_jobs()
        for result, call in self._stager.list_ended_results():
            self._stale_names.add(result.job_name)
            with self._outages.tolerate_errors(self._delay_requests):
                self._end_staging(self._remote[result.job_name], result, call)
        if self._remote and time.monotonic() >= self._retry_s:
            with self._outages.tolerate_errors(self._delay_requests):
                self.log.read_entries()
                self._apply_log(self.log.state)
                if self._monitor.observe_workers():
                    self._observe_workers()
        timeout_s = self.jobs[0].scenario.runtime.cluster_timeout_s
        if (
            time.monotonic() - self._worker_s > timeout_s
            and not self._stager.is_busy()
            and self._remote
        ):
            raise ClusterTimeoutError(
                f"{self.store.url} has had no worker for runtime.cluster_timeout_s = {timeout_s:g}. "
                f"Start `orbitsplit worker {self.store.url}`, and repeat the command."
            )

    def _delay_requests(self) -> None:
        self._retry_s = time.monotonic() + RETRY_DELAY_S

    def _apply_log(self, state: SweepState) -> None:
        self._stale_names.update(state.changed_names[self._change_count :])
        self._change_count = len(state.changed_names)
        for name in [name for name in self._stale_names if not self._stager.is_busy(name)]:
            self._stale_names.remove(name)
            if job := self._remote.get(name):
                result = state.get_result(name)
                job.state = "leased" if result or name in state.leases else "pending"
                job.reported_status = None
                if result:
                    create_shared_directory(job.directory.parent)
                    self._stager.stage_result(result, job.directory)

    def _observe_workers(self) -> None:
        state, monitor, checkpoint_keys = self.log.state, self._monitor, {}
        for worker_id, activity in monitor.read_activities().items():
            worker = state.workers[worker_id]
            if monitor.observations[worker_id].has_advanced:
                self._worker_s = time.monotonic()
            for name in worker.job_names & activity.jobs.keys() & self._remote.keys():
                status = activity.jobs[name].status | {"machines": [worker.joined.host]}
                self._remote[name].reported_status = status
                if "/checkpoints/" in (key := activity.jobs[name].manifest_key):
                    checkpoint_keys[name] = key
        self._stager.stage_checkpoints(checkpoint_keys)

    def _end_staging(self, job: ScheduledJob, result: Published, call: Future[None]) -> None:
        self._worker_s, failure = time.monotonic(), result.failure
        try:
            call.result()
            is_staged = has_staged_records(result, job.directory)
        except (DamagedObjectError, ResultDefectError) as error:
            is_staged, failure = False, failure or f"its result cannot be installed: {error}"
            if not result.failure and self._rejection_counts[job.name] < MAX_REJECTION_COUNT:
                self.log.append_entry(ResultRejected(job.name, result.epoch))
                self._rejection_counts[job.name] += 1
                job.restart_reasons.append(failure)
                self._rejected_count = -1  # The job's submission may be damaged too.
                return
        has_verdict = is_staged and self._install_records(job, result)
        del self._remote[job.name]
        job.reported_status = None
        summary = Run(job.directory).summary if job.directory.exists() else None
        if summary and not (failure and summary.get("reason") != failure):
            self._accept_summary(job, summary, has_verdict)
        else:
            job.state, job.summary = "ended", create_failure_summary(failure)
        if failure == result.failure:
            self._stager.remove_job_files(result)

    def _install_records(self, job: ScheduledJob, result: Published) -> bool:
        """Give the staged records this command's settings. Return whether their verdict is current."""
        staging = self._stager.get_staging_directory(job.name)
        stored = read_stored_job(staging)
        if job.snapshot:
            job.snapshot.attach_stored_job(staging, stored, job.inputs)
        decision = decide_continuation(stored, self._create_request(job))
        if isinstance(decision, Refusal):
            raise self._create_refusal(job, decision)
        if not result.failure and decision.action not in ("keep", "relabel"):
            raise self._create_refusal(
                job, Refusal("has got lower limits from another command", "Repeat this one")
            )
        job.stored = stored
        job.keep_learning_format()
        # Only the paths may differ, which no verdict depends on.
        is_current = not format_differences(stored.inputs or {}, job.inputs)
        is_current &= bool(result.verdict_digest) and result.verdict_digest == hash_verdict(staging)
        apply_continuation(Continuation("relabel"), staging, job.scenario, job.inputs)
        self._share_probe_clips(job, staging)
        replace_job(self._output_directory, job.name, staging)
        return is_current

    def _list_waiting_jobs(self) -> list[ScheduledJob]:
        self._open_jobs = [job for job in self._open_jobs if job.state != "ended"]
        return [job for job in self._open_jobs if job.name not in self._remote]

    def _wait_for_results(self) -> list[TaskResult]:
        has_waited = not self._active and self._stager.wait_for_call(POLL_INTERVAL_S)
        return self.executor.wait_for_results(0 if has_waited else POLL_INTERVAL_S)

    def _describe_activity(self) -> Activity:
        is_alone = (
            time.monotonic() - self._worker_s > 2 * self._monitor.get_interval_s() + RETRY_DELAY_S
        )
        statuses = {
            name: job.reported_status for name, job in self._remote.items() if job.reported_status
        }
        return Activity(
            waiting_for=f"a worker of {self.store.url}" if is_alone else None, job_statuses=statuses
        )

    def _is_finished(self) -> bool:
        is_verifying = any(job.state == "verifying" for job in self._open_jobs)
        return not (self._remote or self._active or is_verifying or self._stager.is_busy())


def _require_separate_directories(store_directory: Path, output_directory: Path) -> None:
    first, second = (Path(os.path.realpath(path)) for path in (store_directory, output_directory))
    if first.is_relative_to(second) or second.is_relative_to(first):
        raise InputError(f"--store {store_directory} overlaps --output {output_directory}")
    if any(map(os.path.isfile, (first, *first.parents))):
        raise InputError(f"--store {store_directory} is not a directory")

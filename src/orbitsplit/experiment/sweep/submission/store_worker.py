"""`orbitsplit worker`: a worker that gets its jobs from the store, and puts its results there."""

import contextlib
import errno
import logging
import os
import time
from collections.abc import Callable, Iterator
from dataclasses import dataclass, field
from functools import partial

from orbitsplit.backends.build_identity import SOURCE_DIGEST
from orbitsplit.errors import InputError, is_caused_by_storage
from orbitsplit.experiment.execution.capacity import MIN_STANDING_HOST_COUNT, measure_machine
from orbitsplit.experiment.job.transfer import list_defects, upload_result
from orbitsplit.experiment.store import (
    DamagedObjectError,
    DirectoryStore,
    Store,
    StoreDeniedError,
    download_directory,
    is_prepared,
    open_store,
    require_trusted_directory,
)
from orbitsplit.experiment.sweep.log.entries import Entry, SubmissionRejected
from orbitsplit.experiment.sweep.log.state import SweepState
from orbitsplit.experiment.sweep.log.sweep_log import SweepLog
from orbitsplit.experiment.sweep.platform_choice import find_machine_record
from orbitsplit.experiment.sweep.retries import create_failure_summary
from orbitsplit.experiment.sweep.scheduled_job import ProgressCallback, ScheduledJob
from orbitsplit.experiment.sweep.scheduler import fit_process_limit
from orbitsplit.experiment.sweep.submission.definitions import JobLoader, Submission
from orbitsplit.experiment.sweep.worker.checks import WorkerChecks
from orbitsplit.experiment.sweep.worker.held_job import HeldJob
from orbitsplit.experiment.sweep.worker.lease_actions import Phase
from orbitsplit.experiment.sweep.worker.outages import OutageMonitor
from orbitsplit.experiment.sweep.worker.platforms import describe_own_platform
from orbitsplit.experiment.sweep.worker.restarts import Session, WorkerSupervisor
from orbitsplit.experiment.sweep.worker.worker import Worker
from orbitsplit.records import layout
from orbitsplit.records.ownership import remove_entries
from orbitsplit.scenario.sections.control import Runtime

_logger = logging.getLogger(__name__)

SUBMISSION_POLL_INTERVAL_S = 0.5


def run_worker(
    store: str | os.PathLike[str] | Store,
    *,
    host: str | None = None,
    instance_credentials: bool = False,
    progress_callback: ProgressCallback | None = None,
) -> None:
    """Compute the jobs of the sweep in `store`, a URL, until that sweep is closed and complete.

    It waits for the submission. Once it has no job, it computes rounds for the other workers, which
    reach it at the address `host`. Raises InputError if this machine cannot take part.
    """
    if isinstance(store, str | os.PathLike):
        store = open_store(os.fspath(store), instance_credentials)
    supervisor = WorkerSupervisor(host)
    create_worker = partial(StoreWorker, progress_callback=progress_callback)
    try:
        supervisor.run_sessions(partial(run_store_session, supervisor, store, create_worker))
    except StoreDeniedError as error:
        raise InputError(f"the store denies access: {error}") from error


def run_store_session(
    supervisor: WorkerSupervisor,
    store: Store,
    create_worker: Callable[..., "StoreWorker"],
    session: Session,
) -> None:
    directory, process_count = session.local_directory, measure_machine().process_count
    loader = session.stack.enter_context(contextlib.closing(JobLoader(store, directory / "inputs")))
    outages = OutageMonitor(store.url, directory, Runtime())
    log = SweepLog(store)
    while not (submission := outages.retry_call(partial(_find_submission, log, loader))):
        if log.state.is_complete():
            return
        time.sleep(SUBMISSION_POLL_INTERVAL_S)
    runtime = next(iter(submission.jobs.values())).load_scenario().runtime
    supervisor.lease_timeout_s = runtime.lease_timeout_s
    outages = OutageMonitor(store.url, directory, runtime)
    membership = outages.retry_call(partial(supervisor.create_membership, session, log))

    def create_entries(state: SweepState) -> list[Entry]:
        platform = describe_own_platform(state.platform, store.url)
        return [membership.create_joined_entry(state.generation_id, platform)]

    outages.retry_call(partial(membership.log.append_entries, create_entries))
    worker = session.worker = create_worker(
        jobs=[],
        cache_directory=directory / layout.CACHE_DIRECTORY,
        is_sweep=True,
        process_limit=fit_process_limit(submission.process_limit, process_count),
        verify=submission.verify,
        has_room_for_pool=process_count >= MIN_STANDING_HOST_COUNT,
        executor=session.executor,
        membership=membership,
        outages=outages,
        local_directory=directory,
        loader=loader,
    )
    outages.retry_call(worker.follow_log)
    worker.run_jobs(None, WorkerChecks(worker, [], directory))


def _find_submission(log: SweepLog, loader: JobLoader) -> Submission | None:
    """Return that of an open job, whose options the worker takes."""
    if not is_prepared(store := log.store):
        is_directory = not isinstance(store, DirectoryStore) or store.directory.is_dir()
        # The marker is a store's first object, so it exists if a submitter has just begun.
        if is_directory and not (store.is_empty() or is_prepared(store)):
            raise InputError(f"{store.url} is not empty, and is not the store of a sweep")
        return None
    if isinstance(log.store, DirectoryStore):
        require_trusted_directory(log.store.directory)
    log.read_entries()
    state = log.state
    if state.open_names and state.source_digest != SOURCE_DIGEST:
        raise InputError(
            f"cannot join {log.store.url}: its sweep has another version of orbitsplit"
        )
    for submission_id in {
        state.jobs[name].submission_id for name in state.open_names
    } - state.rejected_ids:
        with _reject_damaged_submission(log, submission_id):
            return loader.read_submission(submission_id)
    return None


@contextlib.contextmanager
def _reject_damaged_submission(log: SweepLog, submission_id: str) -> Iterator[None]:
    try:
        yield
    except DamagedObjectError as error:
        _logger.warning("Waiting for `sweep --store` to submit the jobs again: %s", error)
        log.append_entry(SubmissionRejected(submission_id))


@dataclass(kw_only=True)
class StoreWorker(Worker):
    """`jobs` has those that were open at some time since this worker's start."""

    loader: JobLoader
    _loaded_jobs: dict[str, tuple[str, int]] = field(default_factory=dict)  # submission, and index

    def _find_job(self, name: str) -> ScheduledJob | None:
        state, jobs = self.log.state, self.jobs
        assert isinstance(jobs, list)
        submission_id, index = self._loaded_jobs.get(name, ("", len(jobs)))
        current_id = state.jobs[name].submission_id
        # A job that this worker has claimed keeps its definition until its lease ends.
        lease = state.leases.get(name)
        is_claimed = name in self._held or (lease and lease.worker_id == self._worker_id)
        if submission_id == current_id or is_claimed or name not in state.open_names:
            return jobs[index] if submission_id else None
        if current_id not in state.rejected_ids:
            with _reject_damaged_submission(self.log, current_id):
                directory = self.local_directory / layout.JOB_DIRECTORY / name
                jobs[index : index + 1] = [job := self.loader.load_job(current_id, name, directory)]
                job.expected_platform = job.expected_platform or state.platform
                job.instruction_set = state.platform.instruction_set if state.platform else ""
                self._loaded_jobs[name] = current_id, index
                self._add_job(job)
                return job
        return None

    def _start_fetch(self, held: HeldJob) -> None:
        """The records are those of the job's last result, or else those that were submitted."""
        directory, store = self._prepare_local_directory(held), self.log.store
        keys = self.log.state.jobs[held.job.name].base_keys[::-1]

        def download_records() -> None:
            for key in keys:
                try:
                    download_directory(store, key, directory)
                except DamagedObjectError as error:
                    _logger.warning(
                        "Job %s cannot continue from its records: %s", held.job.name, error
                    )
                    remove_entries(directory, [path.name for path in directory.iterdir()])
                else:
                    held.manifest_key, held.known_defects = key, list_defects(directory)
                    return

        held.start_transfer(download_records, lambda _: self._open_local_job(held))

    def _open_local_job(self, held: HeldJob) -> None:
        """A job that cannot continue from its records fails, since no user reads this worker's error."""
        job = held.job
        if record := find_machine_record(self._get_local_directory(job)):
            job.instruction_set = (
                record.get_current_identity().instruction_set or job.instruction_set
            )
        try:
            super()._open_local_job(held)
        except InputError as error:
            if is_caused_by_storage(error):
                raise
            job.state, job.summary = "ended", create_failure_summary(str(error))
            held.phase = Phase.ACTIVE

    def _store_result(self, held: HeldJob, has_records: bool) -> str:
        if not has_records:
            return ""
        directory, store = held.job.directory, self.log.store
        return upload_result(store, held.epoch, directory, held.manifest_key, held.known_defects)

    def _require_same_data(self, job: ScheduledJob) -> None:
        try:
            super()._require_same_data(job)
        except InputError as error:  # A restart downloads the data again.
            raise OSError(errno.EIO, str(error), str(self.local_directory)) from error

    def _is_finished(self) -> bool:
        return self.log.state.is_complete() and not self._held

"""The scheduler of `sweep --cluster`. Its store is that of `--join`, in the output directory.

So any later command continues from the same checkpoints. The output directory is authoritative: each
command begins a generation with the jobs that it lacks, and deletes a job's objects once it is installed.
"""

import contextlib
import shutil
import time
import uuid
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path

import msgspec

from orbitsplit.backends.build_identity import SOURCE_DIGEST
from orbitsplit.backends.termination import TerminationRequest
from orbitsplit.errors import ClusterTimeoutError, InputError
from orbitsplit.experiment.execution.task_runner import POLL_INTERVAL_S
from orbitsplit.experiment.job.transfer import Epoch, collect_artifacts, delete_job_objects
from orbitsplit.experiment.job.transfer.keys import parse_job_key
from orbitsplit.experiment.store import HEARTBEAT_PREFIX, PRIVATE_PREFIX, DirectoryStore
from orbitsplit.experiment.store.interface import MARKER_KEY
from orbitsplit.experiment.sweep.cluster.connection import SchedulerConnection
from orbitsplit.experiment.sweep.heartbeat import Activity
from orbitsplit.experiment.sweep.joining.exclusive_use import EXCLUSIVE_ID
from orbitsplit.experiment.sweep.log.entries import Entry, Left, SweepOpened
from orbitsplit.experiment.sweep.log.heartbeats import describe_worker
from orbitsplit.experiment.sweep.log.state import SweepState
from orbitsplit.experiment.sweep.log.sweep_log import SweepLog, format_log_key
from orbitsplit.experiment.sweep.scheduled_job import ScheduledJob
from orbitsplit.experiment.sweep.serving.scratch_jobs import JobTarget
from orbitsplit.experiment.sweep.serving.worker_starter import WorkerStarter
from orbitsplit.experiment.sweep.submission.submitter import Submitter
from orbitsplit.experiment.sweep.sweep_checks import SweepChecks
from orbitsplit.experiment.sweep.worker.checkpoints import create_epoch
from orbitsplit.records import layout
from orbitsplit.records.checksums import hash_bytes
from orbitsplit.records.run import COMPLETE_STATUSES
from orbitsplit.records.run_id import claim_directory_id

RECOVERY_TIMEOUT_S = 60.0  # for the workers' uploads of the jobs that they have retained
EXIT_TIMEOUT_S = 3.0  # for the workers of a complete sweep


@contextlib.contextmanager
def open_cluster(address: str, output_directory: Path) -> Iterator[WorkerStarter]:
    """At its exit the store is no longer served, and has only what a later command can use."""
    store = DirectoryStore(output_directory / layout.LEASE_DIRECTORY)
    with contextlib.closing(SchedulerConnection(address)) as connection:
        starter = WorkerStarter(connection, store.directory)
        try:
            with contextlib.closing(starter):
                yield starter
                starter.wait_for_exits(time.monotonic() + EXIT_TIMEOUT_S)
        finally:
            with contextlib.suppress(OSError):
                _remove_unneeded_objects(store)


@dataclass(kw_only=True)
class ClusterSubmitter(Submitter):
    starter: WorkerStarter

    def _prepare_store(self) -> None:
        """The workers start meanwhile, and wait for the submission."""
        assert isinstance(self.store, DirectoryStore)
        self._stager.keeps_results, self._is_open = False, False
        if not (pending_names := {job.name for job in self._list_unfinished_jobs()}):
            return
        self.store.create_root()
        self.store.create_object(MARKER_KEY, b"")
        self._open_generation()
        state, first_commit = self.log.state, self.store.read_object(format_log_key(0))
        targets = {
            job.name: JobTarget(
                create_epoch(job, 0).identity,
                state.get_first_epoch(job.name) if job.name in pending_names else None,
            )
            for job in self.jobs
        }
        self._may_have_retained_jobs = bool(pending_names & state.claimed_names)
        output_id = claim_directory_id(self._output_directory)
        self.starter.is_active = True
        self.starter.start_workers(output_id, hash_bytes(first_commit), targets)

    def _open_generation(self) -> None:
        """Any worker of the exclusive generation belongs to a command that has lost the output's lock."""

        def create_entries(state: SweepState) -> list[Entry]:
            if state.workers and state.generation_id != EXCLUSIVE_ID:
                worker = describe_worker(next(iter(state.workers.values())).joined)
                raise InputError(f"{self._output_directory} is in use by {worker}")
            return [
                *(Left(worker_id, "lost") for worker_id in state.workers),
                SweepOpened(EXCLUSIVE_ID, SOURCE_DIGEST, self.pinned_platform),
            ]

        self.log.append_entries(create_entries)
        for key in self.store.list_keys(HEARTBEAT_PREFIX):
            self.store.delete_object(key)

    def run_jobs(
        self, sweep_directory: Path | None = None, checks: SweepChecks | None = None
    ) -> None:
        if not self._list_unfinished_jobs():  # It only verifies, which needs no store.
            self._rejected_count = len(self.log.state.rejected_ids)
            super().run_jobs(sweep_directory, checks)
            return
        try:
            super().run_jobs(sweep_directory, checks)
        except TerminationRequest as request:
            self.starter.stop_workers()
            self.starter.wait_for_exits(request.deadline_s - EXIT_TIMEOUT_S)
            raise
        self._remove_late_objects()

    def _submit_jobs(self) -> None:
        if not self._is_open:
            deadline_s = time.monotonic() + RECOVERY_TIMEOUT_S * self._may_have_retained_jobs
            while self.starter.is_preparing() and time.monotonic() < deadline_s:
                self.starter.raise_error()
                time.sleep(POLL_INTERVAL_S)
            self._open_generation()  # again, now with the platform
            self._is_open = True
        super()._submit_jobs()

    def _create_base_key(self, job: ScheduledJob) -> str:
        """Checkpoints name its packs, so it is deleted with them."""
        return f"{Epoch(job.name, self.log.commit_count, '').prefix}base-{uuid.uuid4().hex}"

    def _update_jobs(self) -> None:
        try:
            super()._update_jobs()
        except ClusterTimeoutError:
            timeout_s = self.jobs[0].scenario.runtime.cluster_timeout_s
            raise ClusterTimeoutError(
                f"waited for {self.starter.describe_absence()} for runtime.cluster_timeout_s = "
                f"{timeout_s:g} s. Repeat the command when the cluster is back."
            ) from None
        self.starter.is_active = bool(self.log.state.open_names)
        if self.starter.is_active:
            self.starter.raise_error()

    def _describe_activity(self) -> Activity:
        activity = super()._describe_activity()
        waiting_for = activity.waiting_for and self.starter.describe_absence()
        return msgspec.structs.replace(activity, waiting_for=waiting_for)

    def _remove_late_objects(self) -> None:
        """A worker that was cut off may have stored artifacts after its job's installation."""
        names = {parse_job_key(key)[0] for key in self.store.list_keys("jobs/")}
        for job in self.jobs:
            if job.name in names and job.get_status() in COMPLETE_STATUSES:
                collect_artifacts(self.store, job.name, job.directory)
                delete_job_objects(self.store, job.name, self.log.commit_count)


def _remove_unneeded_objects(store: DirectoryStore) -> None:
    """The log stays while a job has objects, or may have files on a worker."""
    (log := SweepLog(store)).read_entries()
    if log.state.generation_id != EXCLUSIVE_ID:
        return
    shutil.rmtree(store.directory / PRIVATE_PREFIX, ignore_errors=True)
    if not (log.state.open_names or store.list_keys("jobs/")):
        shutil.rmtree(store.directory, ignore_errors=True)

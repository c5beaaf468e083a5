"""One `sweep --join` command, from its first look at the output directory to its departure."""

import contextlib
import errno
import json
import os
import shutil
from collections.abc import Sequence
from dataclasses import dataclass, field
from pathlib import Path

import msgspec

from orbitsplit.errors import InputError, JobError
from orbitsplit.experiment.execution.capacity import MIN_STANDING_HOST_COUNT, measure_machine
from orbitsplit.experiment.job.continuation.job_snapshot import SnapshotStore
from orbitsplit.experiment.job.output_directory import (
    list_report_names,
    lock_output_directory,
    read_json,
)
from orbitsplit.experiment.store import DamagedObjectError, ObjectNotFoundError
from orbitsplit.experiment.sweep.heartbeat import read_heartbeat
from orbitsplit.experiment.sweep.job_reuse import (
    compute_job_digest,
    find_duplicates,
    locate_stored_jobs,
)
from orbitsplit.experiment.sweep.joining import generation as generations
from orbitsplit.experiment.sweep.joining.exclusive_use import EXCLUSIVE_ID
from orbitsplit.experiment.sweep.joining.generation import Generation
from orbitsplit.experiment.sweep.joining.joined_worker import JoinedWorker
from orbitsplit.experiment.sweep.joining.shared_directory import SharedDirectory, open_leases
from orbitsplit.experiment.sweep.log.encoding import encode_object
from orbitsplit.experiment.sweep.log.entries import Entry, JobAdded, SweepClosed, SweepOpened
from orbitsplit.experiment.sweep.log.heartbeats import describe_worker
from orbitsplit.experiment.sweep.log.membership import Membership
from orbitsplit.experiment.sweep.log.state import SweepState
from orbitsplit.experiment.sweep.platform_choice import PlatformChoice, relax_earlier_platform
from orbitsplit.experiment.sweep.replacement import require_one_file_system
from orbitsplit.experiment.sweep.result_table import ResultTable
from orbitsplit.experiment.sweep.scheduled_job import ProgressCallback, ScheduledJob
from orbitsplit.experiment.sweep.scheduler import fit_process_limit
from orbitsplit.experiment.sweep.sweep_checks import require_feasible_job
from orbitsplit.experiment.sweep.sweep_record import (
    SweepResult,
    create_sweep_result,
    has_sweep_record,
    load_jobs,
    read_sweep_record,
    require_recorded_jobs,
)
from orbitsplit.experiment.sweep.worker.checks import WorkerChecks
from orbitsplit.experiment.sweep.worker.outages import OutageMonitor
from orbitsplit.experiment.sweep.worker.platforms import describe_own_platform
from orbitsplit.experiment.sweep.worker.restarts import Session, WorkerSupervisor
from orbitsplit.records import layout
from orbitsplit.records.files import sync_directory
from orbitsplit.records.permissions import create_shared_directory, inherit_group
from orbitsplit.records.private_directory import PrivateDirectory
from orbitsplit.records.record_reader import embed_checksum
from orbitsplit.scenario import Overrides, Sweep
from orbitsplit.scenario.files import accept_absent_code, list_data_files


@dataclass
class JoinedCommand:
    """The arguments are those of `run_sweep`."""

    sweep: Sweep | str | os.PathLike[str]
    directory: Path
    overrides: Overrides
    process_limit: int | None
    use_snapshot: bool
    verify: bool
    report: bool
    progress_callback: ProgressCallback | None
    host: str | None = None
    _stack: contextlib.ExitStack = field(default_factory=contextlib.ExitStack)
    _snapshots: SnapshotStore | None = None  # It outlasts the restarts, so no edit reaches a job.
    _has_begun: bool = False  # Once sweep.json has had its jobs, it may not change the sweep again.

    def run_sweep(self) -> SweepResult:
        self._supervisor = WorkerSupervisor(self.host)
        with self._stack:
            jobs = self._supervisor.run_sessions(self._run_session, self._is_transient)
        report_path = self.directory / layout.REPORT_FILE if self.report else None
        return create_sweep_result(self.directory, jobs, self.verify, report_path)

    def _is_transient(self, error: Exception) -> bool:
        """A first attempt has accepted the paths, so their absence is no invalid input.

        Nor is a sweep that has become read-only, as a file system does after an error. An unmount
        hides the study too, so any refusal may be its effect.
        """
        if self._snapshots and not os.path.exists(self.directory / layout.LOCK_FILE):
            return True
        if not isinstance(cause := error.__cause__, OSError) or isinstance(cause, PermissionError):
            return False
        is_read_only = cause.errno == errno.EROFS and has_sweep_record(self.directory)
        return is_read_only or bool(self._supervisor.restart_count)

    def _run_session(self, session: Session) -> list[ScheduledJob]:
        if self._snapshots:  # No new sweep may start in the mount point of a lost file system.
            (self.directory / (layout.SWEEP_FILE if self._has_begun else layout.LOCK_FILE)).stat()
        record = read_sweep_record(self.directory)
        with accept_absent_code(self.use_snapshot):
            jobs = load_jobs(self.sweep, self.overrides, self.directory, record)
        self._supervisor.lease_timeout_s = jobs[0].scenario.runtime.lease_timeout_s
        session.stack.enter_context(
            lock_output_directory(self.directory, has_sweep_record, "; it is not a sweep", True)
        )
        inherit_group(session.local_directory, self.directory)
        if read_heartbeat(self.directory, is_lock_own=True):
            raise InputError(f"{self.directory} is in use by another launcher")
        # A killed launcher leaves its cache behind.
        shutil.rmtree(self.directory / layout.CACHE_DIRECTORY, ignore_errors=True)
        membership = self._supervisor.create_membership(session, open_leases(self.directory))
        shared = SharedDirectory(self.directory, membership.log, membership.worker_id)
        session.stack.callback(shared.close)
        if self._snapshots is None:
            directories = None
            if self.use_snapshot:
                private = self._stack.enter_context(contextlib.closing(PrivateDirectory("jobs")))
                checkpoints = shared.unpack_checkpoint_inputs(private.path)
                directories = record.list_stored_directories(self.directory, checkpoints)
            self._snapshots = self._stack.enter_context(
                contextlib.closing(SnapshotStore(directories))
            )
        for job in jobs:
            job.attach_snapshot(self._snapshots.create_job_snapshot(job.scenario))
        require_one_file_system(self.directory, layout.LEASE_DIRECTORY, "--join")
        worker = session.worker = self._join_generation(session, membership, shared, jobs)
        self._run_jobs(worker)
        return jobs

    def _join_generation(
        self,
        session: Session,
        membership: Membership,
        shared: SharedDirectory,
        jobs: list[ScheduledJob],
    ) -> JoinedWorker:
        """Join that of the live commands, or else begin one. Another command may be first."""
        log, requested_names = membership.log, [job.name for job in jobs]
        while True:
            live = self._find_live_generation(membership, jobs)
            previous_id, results = log.state.generation_id, dict(log.state.results)
            for job, name in zip(jobs, live.jobs if live else requested_names, strict=True):
                job.name, job.directory = name, self.directory / layout.JOB_DIRECTORY / name
            record = live or read_sweep_record(self.directory)
            if self._has_begun and (difference := generations.find_job_difference(record, jobs)):
                raise InputError(
                    f"cannot join {self.directory} again: {difference}. The sweep or its files have "
                    "changed since this command started. Repeat the command to apply its settings."
                )
            checkpoints = {}
            with shared.read_without_leases():
                if not live:
                    checkpoints = shared.unpack_checkpoint_inputs(
                        session.local_directory / "inputs"
                    )
                    locate_stored_jobs(jobs, self.directory, checkpoints)
                    require_recorded_jobs(self.directory, jobs)
                worker = self._create_worker(session, membership, shared, jobs)
            is_used = bool(live) or any(job.name in checkpoints for job in jobs)
            platform = PlatformChoice(jobs, record.platform, is_used).select_platform(worker)
            is_computing = live or any(job.state == "pending" for job in jobs)
            required = platform and relax_earlier_platform(platform, record.format_version)
            required = log.state.platform if live and platform else required
            own_platform = describe_own_platform(
                required if is_computing else None, str(self.directory)
            )
            generation = live or generations.create_generation(
                jobs, record.format_version, platform
            )
            joined = membership.create_joined_entry(generation.generation_id, own_platform)
            if live:
                is_joined = log.append_entry(joined)
            else:
                is_joined = _begin_generation(membership, generation, joined, previous_id, results)
            if is_joined:
                worker.begin_generation(generation)
                return worker

    def _find_live_generation(
        self, membership: Membership, jobs: Sequence[ScheduledJob]
    ) -> Generation | None:
        """Raise InputError if a live command has other pins. A silent one gets its lease's time."""
        log, monitor = membership.log, membership.monitor
        while True:
            log.read_entries()
            monitor.observe_workers()
            monitor.expire_workers()
            if not log.state.workers:
                return None
            if (generation_id := log.state.generation_id) == EXCLUSIVE_ID:
                worker = monitor.wait_for_live_worker()
                if worker and worker.generation_id == EXCLUSIVE_ID:
                    raise InputError(
                        f"{self.directory} is in use by another launcher, {describe_worker(worker)}"
                    )
                continue
            try:
                generation = generations.read_generation(log.store, generation_id)
                if (difference := generations.find_difference(generation, jobs)) is None:
                    return generation
            except (ObjectNotFoundError, DamagedObjectError) as error:
                difference = str(error)
            worker = monitor.wait_for_live_worker()
            if worker and worker.generation_id == generation_id:
                raise InputError(
                    f"cannot join {describe_worker(worker)} in {self.directory}: {difference}. "
                    "Give the same sweep, files and options, or end the other commands first."
                )

    def _create_worker(
        self,
        session: Session,
        membership: Membership,
        shared: SharedDirectory,
        jobs: list[ScheduledJob],
    ) -> JoinedWorker:
        process_count, local_directory = measure_machine().process_count, session.local_directory
        return JoinedWorker(
            jobs=jobs,
            cache_directory=local_directory / layout.CACHE_DIRECTORY,
            is_sweep=True,
            process_limit=fit_process_limit(self.process_limit, process_count),
            verify=self.verify,
            report=self.report,
            has_room_for_pool=process_count >= MIN_STANDING_HOST_COUNT,
            executor=session.executor,
            membership=membership,
            outages=OutageMonitor(str(self.directory), local_directory, jobs[0].scenario.runtime),
            local_directory=local_directory,
            input_paths=[path for job in jobs for path in list_data_files(job.scenario).values()],
            shared=shared,
            originals=find_duplicates(jobs),
        )

    def _run_jobs(self, worker: JoinedWorker) -> None:
        jobs, table_path = worker.jobs, worker.local_directory / layout.RESULTS_FILE
        open_jobs = [job for job in jobs if job.state in ("pending", "leased")]
        checks = WorkerChecks(worker, open_jobs, self.directory)
        with worker.shared.read_without_leases():
            try:
                checks.check_first_jobs()
            except InputError as error:
                if self._has_begun:  # The same inputs have passed, so they were out of reach.
                    raise OSError(errno.EIO, str(error)) from error
                raise
            require_feasible_job(jobs)
            try:
                worker.inspect_jobs()
            except (InputError, JobError):  # A brief unmount may have hidden a job's files.
                worker.inspect_jobs()
        self._publish_generation(worker, bool(open_jobs))
        self._has_begun = True
        table = ResultTable(table_path, jobs, self.progress_callback)

        def update_table(jobs: Sequence[ScheduledJob]) -> None:
            table.update(jobs)
            if table_path.exists():
                worker.publish_table(table_path.read_bytes())
                table_path.unlink()

        worker.progress_callback = update_table
        worker.run_jobs(None, checks)

    def _publish_generation(self, worker: JoinedWorker, has_open_jobs: bool) -> None:
        """Write sweep.json, now that the jobs are known to be valid, unless another command has."""
        generation, path, shared = (
            worker.generation,
            self.directory / layout.SWEEP_FILE,
            worker.shared,
        )
        while not (
            path.exists() and read_json(path, Generation).generation_id == generation.generation_id
        ):
            worker.log.read_entries()
            worker.membership.update_state()
            shared.remove_drafts(kept_ids=worker.log.state.workers)
            content = json.dumps(msgspec.to_builtins(generation), indent=2, default=str).encode()
            if not has_open_jobs or shared.remove_files(list_report_names()):
                shared.publish_file(layout.SWEEP_FILE, embed_checksum(content + b"\n"))
        create_shared_directory(self.directory / layout.JOB_DIRECTORY)
        sync_directory(self.directory)


def _begin_generation(
    membership: Membership, generation: Generation, joined: Entry, previous_id: str, results: object
) -> bool:
    """Return False if the log no longer has the generation `previous_id` with `results`, and no worker."""
    log, generation_id = membership.log, generation.generation_id
    required = generation.platform and relax_earlier_platform(
        generation.platform, generation.format_version
    )
    entries: list[Entry] = [SweepOpened(generation_id, generation.source_digest, required)]
    for name, job in generation.jobs.items():
        entries.append(JobAdded(name, compute_job_digest(job.inputs), generation_id))

    def create_entries(state: SweepState) -> list[Entry]:
        is_unchanged = (state.generation_id, state.results) == (previous_id, results)
        return [*entries, SweepClosed(), joined] if is_unchanged and not state.workers else []

    log.store.create_object(
        generations.format_generation_key(generation_id), encode_object(generation)
    )
    is_joined = log.append_entries(create_entries)
    unused_id = previous_id if is_joined else generation_id
    log.store.delete_object(generations.format_generation_key(unused_id))
    return is_joined

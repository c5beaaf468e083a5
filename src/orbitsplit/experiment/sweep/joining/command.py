"""One `sweep --join` command, from its first look at the output directory to its departure."""

import contextlib
import errno
import json
import logging
import os
import shutil
import time
from collections.abc import Sequence
from dataclasses import dataclass
from pathlib import Path

import msgspec

from orbitsplit.backends.termination import TERMINATION_DELAY_S, TerminationRequest
from orbitsplit.errors import InputError, JobError, StorageUnavailableError, is_caused_by_storage
from orbitsplit.experiment.execution.capacity import MIN_STANDING_HOST_COUNT, measure_machine
from orbitsplit.experiment.execution.local_executor import LocalExecutor
from orbitsplit.experiment.job.continuation.job_snapshot import SnapshotStore
from orbitsplit.experiment.job.output_directory import (
    list_report_names,
    lock_output_directory,
    read_json,
)
from orbitsplit.experiment.sweep.heartbeat import read_heartbeat
from orbitsplit.experiment.sweep.job_reuse import find_duplicates, locate_stored_jobs
from orbitsplit.experiment.sweep.joining import generation as generations
from orbitsplit.experiment.sweep.joining.checkpoints import list_checkpoints
from orbitsplit.experiment.sweep.joining.checks import JoinedChecks
from orbitsplit.experiment.sweep.joining.commands import describe_command
from orbitsplit.experiment.sweep.joining.exclusive_use import EXCLUSIVE_ID
from orbitsplit.experiment.sweep.joining.generation import Generation
from orbitsplit.experiment.sweep.joining.journal import Departure
from orbitsplit.experiment.sweep.joining.membership import Membership, RejoinError
from orbitsplit.experiment.sweep.joining.pool_exchange import PoolExchange
from orbitsplit.experiment.sweep.joining.results import require_one_file_system
from orbitsplit.experiment.sweep.joining.scheduler import JoinedScheduler
from orbitsplit.experiment.sweep.launcher import PathLike
from orbitsplit.experiment.sweep.platform_choice import PlatformChoice
from orbitsplit.experiment.sweep.pooling.executor import PoolingExecutor
from orbitsplit.experiment.sweep.result_table import ResultTable
from orbitsplit.experiment.sweep.scheduled_job import ProgressCallback, ScheduledJob
from orbitsplit.experiment.sweep.scheduler import fit_process_limit
from orbitsplit.experiment.sweep.sweep_checks import require_feasible_job
from orbitsplit.experiment.sweep.sweep_record import (
    SweepRecord,
    SweepResult,
    create_sweep_result,
    has_sweep_record,
    load_jobs,
    read_sweep_record,
    require_recorded_jobs,
)
from orbitsplit.records import layout
from orbitsplit.records.files import sync_directory
from orbitsplit.records.permissions import create_shared_directory, inherit_group
from orbitsplit.records.private_directory import PrivateDirectory, remove_orphans
from orbitsplit.scenario import Overrides, Sweep
from orbitsplit.scenario.files import accept_absent_code
from orbitsplit.scenario.sections.control import Runtime

_logger = logging.getLogger(__name__)

LOCAL_KIND = "jobs"  # of the `PrivateDirectory` in which the jobs run
MAX_RESTART_COUNT = 7  # without a result in between. The last waits for a lease's timeout.
EXIT_TIME_S = 1.5  # that is left of `TERMINATION_DELAY_S` after the last publication


@dataclass
class JoinedCommand:
    """The arguments are those of `run_sweep`."""

    sweep: Sweep | PathLike
    directory: Path
    overrides: Overrides
    process_limit: int | None
    use_snapshot: bool
    verify: bool
    report: bool
    progress_callback: ProgressCallback | None
    host: str | None = None
    _lease_timeout_s: float = Runtime().lease_timeout_s
    _restart_count: int = 0
    _store: SnapshotStore | None = None  # It outlasts the restarts, so no edit reaches a job.
    _has_begun: bool = False  # Once sweep.json has had its jobs, it may not change the sweep again.

    def run_sweep(self) -> SweepResult:
        try:
            return self._restart_after_errors()
        finally:
            if self._store:
                self._store.close()

    def _restart_after_errors(self) -> SweepResult:
        """After a disk's error it gives up its jobs and its files, and starts again."""
        while True:
            try:
                with contextlib.ExitStack() as stack:
                    return self._take_part(stack)
            except RejoinError:
                continue
            except StorageUnavailableError:
                raise
            except (OSError, InputError, JobError) as error:
                # A first attempt has accepted the paths, so their absence is no invalid input.
                # Nor is a sweep that has become read-only, as a file system does after an error.
                cause = error.__cause__
                is_read_only = isinstance(cause, OSError) and cause.errno == errno.EROFS
                if not (self._restart_count or (is_read_only and has_sweep_record(self.directory))):
                    cause = None
                is_transient = any(
                    isinstance(item, OSError) and not isinstance(item, PermissionError)
                    for item in (error, cause)
                )
                # An unmount hides the study too, so any refusal may be its effect.
                is_transient |= bool(self._store) and not os.path.exists(
                    self.directory / layout.LOCK_FILE
                )
                if not (is_transient or is_caused_by_storage(error)):
                    raise
                if self._restart_count == MAX_RESTART_COUNT:
                    raise StorageUnavailableError(
                        f"{self._restart_count + 1} attempts have failed; the last: {error}"
                    ) from error
                self._restart_count += 1
                delay_s = self._lease_timeout_s / 2 ** (MAX_RESTART_COUNT - self._restart_count)
                _logger.warning("Joining again in %.0f s, after an error: %s", delay_s, error)
                time.sleep(delay_s)

    def _take_part(self, stack: contextlib.ExitStack) -> SweepResult:
        if self._store:  # No new sweep may start in the mount point of a lost file system.
            (self.directory / (layout.SWEEP_FILE if self._has_begun else layout.LOCK_FILE)).stat()
        remove_orphans(LOCAL_KIND)
        local_directory = stack.enter_context(contextlib.closing(PrivateDirectory(LOCAL_KIND))).path
        (local_directory / layout.CACHE_DIRECTORY).mkdir()
        executor_stack = stack.enter_context(contextlib.ExitStack())
        local_executor = executor_stack.enter_context(contextlib.closing(LocalExecutor()))
        executor = PoolingExecutor(local_executor, self.host)
        record = read_sweep_record(self.directory)
        with accept_absent_code(self.use_snapshot):
            jobs = load_jobs(self.sweep, self.overrides, self.directory, record)
        self._lease_timeout_s = jobs[0].scenario.runtime.lease_timeout_s
        stack.enter_context(
            lock_output_directory(self.directory, has_sweep_record, "; it is not a sweep", True)
        )
        inherit_group(local_directory, self.directory)
        if read_heartbeat(self.directory, is_lock_own=True):
            raise InputError(f"{self.directory} is in use by another launcher")
        # A killed launcher leaves its cache behind.
        shutil.rmtree(self.directory / layout.CACHE_DIRECTORY, ignore_errors=True)
        store = self._store = self._store or SnapshotStore(
            record.list_stored_directories(self.directory) if self.use_snapshot else None
        )
        for job in jobs:
            job.attach_snapshot(store.create_job_snapshot(job.scenario))
        membership = Membership(self.directory, measure_machine().core_count, self._lease_timeout_s)
        departure: Departure = "failed"
        scheduler, deadline_s = None, None
        try:
            require_one_file_system(self.directory)
            scheduler = self._join_generation(membership, executor, local_directory, jobs)
            self._run_jobs(scheduler, local_directory)
            departure = "finished"
        except KeyboardInterrupt as request:
            departure = "interrupted"
            deadline_s = request.deadline_s if isinstance(request, TerminationRequest) else None
            raise
        except (OSError, InputError, JobError) as error:
            executor.save_checkpoints()
            if error.__cause__ and str(error).startswith(
                f"{local_directory / layout.JOB_DIRECTORY}/"
            ):
                raise OSError(
                    errno.EIO, str(error)
                ) from error  # The local disk has damaged that file.
            raise
        finally:
            try:
                executor_stack.close()
                if scheduler:
                    deadline_s = deadline_s or time.monotonic() + TERMINATION_DELAY_S
                    scheduler.publish_remaining_work(deadline_s - EXIT_TIME_S)
                    self._restart_count *= not scheduler.has_published
            finally:
                membership.leave_generation(departure)
        report_path = self.directory / layout.REPORT_FILE if self.report else None
        return create_sweep_result(self.directory, jobs, self.verify, report_path)

    def _join_generation(
        self,
        membership: Membership,
        executor: PoolingExecutor,
        local_directory: Path,
        jobs: list[ScheduledJob],
    ) -> JoinedScheduler:
        """Join that of the live commands, or else begin one. Another command may be first."""
        journal, requested_names = membership.journal, [job.name for job in jobs]
        while True:
            live = self._find_live_generation(membership, jobs)
            previous_id, results = journal.state.generation_id, dict(journal.state.results)
            for job, name in zip(jobs, live.jobs if live else requested_names, strict=True):
                job.name, job.directory = name, job.directory.with_name(name)
            record = live or read_sweep_record(self.directory)
            if self._has_begun and (difference := generations.find_job_difference(record, jobs)):
                raise InputError(
                    f"cannot join {self.directory} again: {difference}. The sweep or its files have "
                    "changed since this command started. Repeat the command to apply its settings."
                )
            with membership.read_without_leases():
                if not live:
                    locate_stored_jobs(jobs, self.directory)
                    require_recorded_jobs(self.directory, jobs)
                scheduler = self._create_scheduler(membership, executor, local_directory, jobs)
            generation = self._pin_platform(scheduler, record, live)
            if live:
                is_joined = membership.join_generation(live.generation_id)
            else:
                generations.write_generation(self.directory, generation)
                is_joined = journal.state.results == results and membership.join_generation(
                    generation.generation_id, previous_id
                )
                unused_id = previous_id if is_joined else generation.generation_id
                generations.get_generation_path(self.directory, unused_id).unlink(missing_ok=True)
            if is_joined:
                scheduler.begin_generation(generation, is_first=not live)
                return scheduler

    def _find_live_generation(
        self, membership: Membership, jobs: Sequence[ScheduledJob]
    ) -> Generation | None:
        """Raise InputError if a live command has other pins. A silent one gets its lease's time."""
        journal, monitor = membership.journal, membership.monitor
        while True:
            journal.read_entries()
            monitor.observe_commands()
            monitor.expire_commands()
            if not journal.state.commands:
                return None
            if (generation_id := journal.state.generation_id) == EXCLUSIVE_ID:
                command = monitor.wait_for_live_command()
                if command and command.generation_id == EXCLUSIVE_ID:
                    raise InputError(
                        f"{self.directory} is in use by another launcher, {describe_command(command)}"
                    )
                continue
            try:
                generation = generations.read_generation(self.directory, generation_id)
            except InputError:
                journal.read_entries()
                if journal.state.generation_id == generation_id:
                    raise
                continue
            if (difference := generations.find_difference(generation, jobs)) is None:
                return generation
            command = monitor.wait_for_live_command()
            if command and command.generation_id == generation_id:
                raise InputError(
                    f"cannot join {describe_command(command)} in {self.directory}: {difference}. "
                    "Give the same sweep, files and options, or end the other commands first."
                )

    def _create_scheduler(
        self,
        membership: Membership,
        executor: PoolingExecutor,
        local_directory: Path,
        jobs: list[ScheduledJob],
    ) -> JoinedScheduler:
        process_count = measure_machine().process_count
        return JoinedScheduler(
            executor,
            jobs,
            local_directory / layout.CACHE_DIRECTORY,
            is_sweep=True,
            process_limit=fit_process_limit(self.process_limit, process_count),
            verify=self.verify,
            report=self.report,
            has_room_for_pool=process_count >= MIN_STANDING_HOST_COUNT,
            membership=membership,
            local_directory=local_directory,
            cancel_task=executor.cancel_task,
            pool_exchange=PoolExchange(membership, executor),
            originals=find_duplicates(jobs),
        )

    def _pin_platform(
        self, scheduler: JoinedScheduler, record: SweepRecord, live: Generation | None
    ) -> Generation:
        jobs, journal = scheduler.jobs, scheduler.membership.journal
        is_used = bool(live) or any(list_checkpoints(journal, job.name) for job in jobs)
        platform = PlatformChoice(jobs, record.platform, is_used).select_platform(scheduler)
        if live or any(job.state == "pending" for job in jobs):
            generations.require_platform(platform, self.directory)
        return live or generations.create_generation(jobs, record.format_version, platform)

    def _run_jobs(self, scheduler: JoinedScheduler, local_directory: Path) -> None:
        jobs, table_path = scheduler.jobs, local_directory / layout.RESULTS_FILE
        open_jobs = [job for job in jobs if job.state in ("pending", "leased")]
        checks = JoinedChecks(scheduler, open_jobs, self.directory)
        with scheduler.membership.read_without_leases():
            try:
                checks.check_first_jobs()
            except InputError as error:
                if self._has_begun:  # The same inputs have passed, so they were out of reach.
                    raise OSError(errno.EIO, str(error)) from error
                raise
            require_feasible_job(jobs)
            try:
                scheduler.inspect_jobs()
            except (InputError, JobError):  # A brief unmount may have hidden a job's files.
                scheduler.inspect_jobs()
        self._publish_generation(scheduler, bool(open_jobs))
        self._has_begun = True
        table = ResultTable(table_path, jobs, self.progress_callback)

        def update_table(jobs: Sequence[ScheduledJob]) -> None:
            table.update(jobs)
            if table_path.exists():
                scheduler.publish_table(table_path.read_bytes())
                table_path.unlink()

        scheduler.progress_callback = update_table
        scheduler.run_jobs(None, checks)

    def _publish_generation(self, scheduler: JoinedScheduler, has_open_jobs: bool) -> None:
        """Write sweep.json, now that the jobs are known to be valid, unless another command has."""
        generation, path = scheduler.generation, self.directory / layout.SWEEP_FILE
        content = json.dumps(msgspec.to_builtins(generation), indent=2, default=str).encode()
        while not (
            path.exists() and read_json(path, Generation).generation_id == generation.generation_id
        ):
            (membership := scheduler.membership).update_state()
            membership.remove_drafts(kept_ids=membership.journal.state.commands)
            if has_open_jobs:
                membership.remove_files(list_report_names())
            membership.publish_file(layout.SWEEP_FILE, content + b"\n")
        create_shared_directory(self.directory / layout.JOB_DIRECTORY)
        sync_directory(self.directory)

"""The scheduler of one joined command. It runs the jobs whose leases it holds on its local disk."""

import contextlib
import errno
import logging
import shutil
import time
import uuid
from collections.abc import Callable
from dataclasses import dataclass, field
from functools import partial
from pathlib import Path
from typing import TYPE_CHECKING, Any

from msgspec.structs import replace

from orbitsplit.errors import DiskFullError, InputError, JobError
from orbitsplit.experiment.execution.executor import Task, TaskResult
from orbitsplit.experiment.job.inputs import describe_inputs, require_same_inputs
from orbitsplit.experiment.sweep.joining.balancer import JobBalancer
from orbitsplit.experiment.sweep.joining.checkpoints import collect_artifacts
from orbitsplit.experiment.sweep.joining.commands import Activity
from orbitsplit.experiment.sweep.joining.final_report import has_final_report, publish_final_report
from orbitsplit.experiment.sweep.joining.generation import Generation
from orbitsplit.experiment.sweep.joining.held_job import HeldJob
from orbitsplit.experiment.sweep.joining.journal import REPORT_LEASE, Published, Released
from orbitsplit.experiment.sweep.joining.membership import Membership
from orbitsplit.experiment.sweep.joining.outages import InputWaiter, OutageMonitor
from orbitsplit.experiment.sweep.joining.pool_exchange import PoolExchange
from orbitsplit.experiment.sweep.joining.publication import JobPublisher, hash_verdict, is_complete
from orbitsplit.experiment.sweep.joining.replacement import has_entry
from orbitsplit.experiment.sweep.joining.results import fetch_job, remove_superseded_files
from orbitsplit.experiment.sweep.result_table import format_rows
from orbitsplit.experiment.sweep.retries import create_failure_summary
from orbitsplit.experiment.sweep.scheduled_job import ScheduledJob
from orbitsplit.experiment.sweep.scheduler import Scheduler
from orbitsplit.experiment.sweep.sweep_checks import SweepChecks
from orbitsplit.records import layout
from orbitsplit.records.run import Run
from orbitsplit.scenario.files import list_data_files
from orbitsplit.tables.writer import encode_table

if TYPE_CHECKING:
    from orbitsplit.verify import Verdict

_logger = logging.getLogger(__name__)

ACTIVITY_INTERVAL_S = 0.5
DELAYS_PER_TIMEOUT = 24  # A retry or a handover waits for that fraction of the lease's timeout.
TRANSFER_POLL_INTERVAL_S = 0.02


@dataclass(kw_only=True)
class JoinedScheduler(Scheduler):
    """A job's `directory` is in `local_directory` while this command computes it.

    If the output directory fails, the jobs keep running. Any other OSError ends `run_jobs`.
    """

    membership: Membership
    local_directory: Path
    cancel_task: Callable[[Task], None]
    pool_exchange: PoolExchange
    originals: dict[str, ScheduledJob]  # by the name of each job that copies another
    generation: Generation = field(init=False)
    has_published: bool = False  # anything that the output directory did not have
    _held: dict[str, HeldJob] = field(default_factory=dict)
    _ended_tasks: list[TaskResult] = field(default_factory=list)  # that are yet to be judged
    _accepted_results: dict[str, Published] = field(default_factory=dict)
    _unsaved_verdicts: dict[str, "Verdict"] = field(default_factory=dict)  # of failed verifications
    _applied_position: object = None  # in the journal, at which the jobs' states were derived
    _claimable_count: int = 0
    _activity_s: float = 0.0

    def __post_init__(self) -> None:
        self._journal = self.membership.journal
        self._sweep_directory = self._journal.sweep_directory
        self._delay_s = self.membership.lease_timeout_s / DELAYS_PER_TIMEOUT
        runtime = self.jobs[0].scenario.runtime
        self._outages = OutageMonitor(self._sweep_directory, self.local_directory, runtime)
        paths = {path for job in self.jobs for path in list_data_files(job.scenario).values()}
        self._inputs = InputWaiter(paths, self._outages, runtime.lease_timeout_s)
        super().__post_init__()

    def begin_generation(self, generation: Generation, is_first: bool) -> None:
        self.generation = generation
        self._publisher = JobPublisher(self.membership, generation, self._end_lease)
        self._balancer = JobBalancer(self.membership, self._delay_s, is_first)
        self._apply_journal()

    def get_rank(self, job: ScheduledJob) -> tuple[float, int]:
        return self._order.get_rank(job.name)

    def publish_table(self, content: bytes) -> None:
        """One command updates results.csv until the last job has ended."""
        state = self._journal.state
        is_first = next(iter(state.commands), None) == self.membership.command_id
        if is_first and REPORT_LEASE not in {*state.leases, *state.ended_names}:
            with contextlib.suppress(OSError):
                self.membership.publish_file(layout.RESULTS_FILE, content, sync=False)

    def publish_remaining_work(self, deadline_s: float) -> None:
        """Publish each held job's result, or else its last checkpoint. The executor is closed."""
        for task, job in self._active.items():
            with contextlib.suppress(OSError, InputError, JobError):
                if task.kind == "job" and is_complete(Run(job.directory).summary):
                    self._end_attempt(job, TaskResult(task=task, outcome="completed"))
        self._active.clear()
        for held in self._held.values():
            held.is_stopping = True
            held.delay_transfer(0)
        while self._held and time.monotonic() < deadline_s:
            for held in list(self._held.values()):
                try:
                    self._update_held_job(held)
                except (OSError, InputError, JobError) as error:
                    _logger.warning("Job %s cannot be published: %s", held.job.name, error)
                    self._held.pop(held.job.name, None)
            time.sleep(TRANSFER_POLL_INTERVAL_S)

    def _open_job(self, job: ScheduledJob) -> None:
        """A failure from before this command's start is retried, as without `--join`."""
        state = self._journal.state
        result = state.results.get(job.name)
        if result and result.failure:
            self._accepted_results[job.name] = result
        elif state.commands and job.name in state.ended_names:
            return  # `_apply_journal` reads it without a hash of its records.
        self._load_shared_job(job)

    def _load_shared_job(self, job: ScheduledJob) -> None:
        _reset_job(job, self._get_shared_directory(job))
        self._load_job(job)
        if job.continuation.action == "relabel":  # That changes its files, and so needs its lease.
            _reset_job(job, job.directory)

    def _accept_summary(
        self, job: ScheduledJob, summary: dict[str, Any], has_current_verdict: bool = False
    ) -> None:
        """Until the sweep has ended, no requeued command hashes the published records again."""
        results = self._journal.state.results
        result, report = results.get(job.name), results.get(REPORT_LEASE)
        is_recent = (
            result and result.verdict_digest and not (report and report.epoch > result.epoch)
        )
        if result and is_recent and job.directory == self._get_shared_directory(job):
            has_current_verdict = result.verdict_digest == hash_verdict(job.directory)
        super()._accept_summary(job, summary, has_current_verdict)
        if job.state == "verifying" and job.name in self._unsaved_verdicts:
            job.state, job.verdict = "ended", self._unsaved_verdicts[job.name]

    def _accept_complete_job(self, job: ScheduledJob) -> None:
        if job.name in self._held:
            super()._accept_complete_job(job)

    def _update_jobs(self) -> None:
        self._claimable_count = 0
        with self._outages.tolerate_errors():
            self.membership.update_state()
            for held in list(self._held.values()):
                with self._outages.tolerate_errors(partial(held.delay_transfer, self._delay_s)):
                    self._update_held_job(held)
            self._apply_journal()
            self._claimable_count = self._balancer.count_claims(self.jobs, self._held)
            self._balancer.request_handover(self.jobs, self._held)
        if time.monotonic() >= self._activity_s:
            self._activity_s = time.monotonic() + min(ACTIVITY_INTERVAL_S, self._delay_s)
            self.membership.heartbeat.set_activity(self._describe_own_activity())
            self.membership.heartbeat.job_directories = {
                name: held.job.directory for name, held in self._held.items() if held.is_local
            }
        self.pool_exchange.exchange_states(self._create_pool_task)

    def _create_pool_task(self, job_name: str) -> Task:
        job = next(job for job in self.jobs if job.name == job_name)
        return self.create_scenario_task("pool", job)

    def _is_available(self, job: ScheduledJob) -> bool:
        if held := self._held.get(job.name):
            return not held.is_stopping and (held.is_fetched or held.can_transfer())
        return self._claimable_count > 0 and self.is_claimable(job)

    def is_claimable(self, job: ScheduledJob) -> bool:
        """Return whether this command may take the job, if its share and its capacity allow."""
        if job.name in self._journal.state.leases:
            return False
        if self.membership.has_failed(job.name) and self.membership.has_untried_command(job.name):
            return False
        original = self.originals.get(job.name)
        return original is None or (original.state == "ended" and original.name not in self._held)

    def _acquire_job(self, job: ScheduledJob, task: Task) -> Task | None:
        state = job.state
        if job.name not in self._held:
            lease, claimable_count, self._claimable_count = None, self._claimable_count, 0
            with self._outages.tolerate_errors():
                lease = self.membership.claim_lease(job.name)
                self._claimable_count = claimable_count - bool(lease)
            if lease is None:
                return None
            self._held[job.name] = HeldJob(
                job, self._get_local_directory(job), self._journal, lease
            )
        held, is_ready = self._held[job.name], False
        with self._outages.tolerate_errors(partial(held.delay_transfer, self._delay_s)):
            if not held.is_fetched:
                self._fetch_job(held)
            if job.state == state and task.kind == "job" and not self._inputs.is_waiting():
                self._require_same_data(job)
                held.attempt_id = uuid.uuid4().hex
                is_ready = True
        if not (is_ready or (held.is_fetched and job.state == state == "verifying")):
            return None
        return super()._acquire_job(job, self.create_task(task.kind, job.directory, job))

    def _fetch_job(self, held: HeldJob) -> None:
        """After an error the job is still held, and nothing of its local copy is published."""
        try:
            self._copy_shared_job(held)
        except BaseException:
            held.assign_lease(held.lease)
            _reset_job(held.job, held.shared_directory)
            raise
        held.is_fetched = True

    def _copy_shared_job(self, held: HeldJob) -> None:
        job = held.job
        sources = [job, *filter(None, [self.originals.get(job.name)])]
        source = next(filter(has_entry, map(self._get_shared_directory, sources)), None)
        self._load_shared_job(job)
        if job.continuation.action == "keep":
            return
        _reset_job(job, self._get_local_directory(job))
        shutil.rmtree(job.directory, ignore_errors=True)
        job.directory.mkdir(parents=True)
        if source:
            fetch_job(source, job.directory)
            held.source_directory = source
        collect_artifacts(self._sweep_directory, job.name, job.directory)
        super()._open_job(job)
        if job.state != "pending":
            self._accept_complete_job(job)
        elif checkpoint_directory := held.inherit_checkpoint():
            self.adopt_checkpoint(job, checkpoint_directory)
            held.publisher.skip_inherited_files()
        elif job.continuation.is_replayed:
            held.publisher.skip_stored_records()
        has_entry(held.shared_directory)  # It raises if an unmount has hidden some of those files.
        held.is_local = True

    def _wait_for_results(self) -> list[TaskResult]:
        """No task is judged while the data files are out of reach, and none fails because they were."""
        self._ended_tasks += super()._wait_for_results()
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
        """The job is not to blame, and another command may have the right file."""
        current = job.inputs | describe_inputs(job.scenario, {})
        require_same_inputs(job.inputs, current, f"job {job.name}", "Restore them to continue.")

    def _end_attempt(self, job: ScheduledJob, result: TaskResult) -> None:
        held = self._held[job.name]
        if held.is_stopping and result.outcome != "completed":
            job.state = "pending"
            return
        if result.is_disk_full:
            raise DiskFullError(f"job {job.name}: {result.reason}")
        if result.is_job_changed:  # Its checkpoint stays, for a command that has the right code.
            raise InputError(f"job {job.name}: {result.reason}. Restore the code to continue.")
        self._require_same_data(job)
        super()._end_attempt(job, result)
        held.is_stopping = held.is_handed_over = False

    def _end_verification(self, job: ScheduledJob, result: TaskResult) -> None:
        if result.is_system_error or result.is_disk_full:
            message = f"job {job.name} cannot be verified: {result.reason}"
            is_denied = result.error_number in (errno.EACCES, errno.EPERM)  # No restart helps.
            raise JobError(message) if is_denied else OSError(message)
        super()._end_verification(job, result)

    def _update_held_job(self, held: HeldJob) -> None:
        job = held.job
        is_transferring = held.is_transferring()
        task = next((task for task, other in self._active.items() if other is job), None)
        if not self._journal.state.is_held(held.lease):
            if is_transferring or (
                not held.is_stopping and self._publisher.renew_expired_lease(held)
            ):
                return
            if task is None:
                self._drop_job(held)
            elif not held.is_stopping and task.kind == "job":
                self.cancel_task(task)
            held.is_stopping = True
            return
        is_saved = not (job.directory / layout.CHECKPOINT_REQUEST_FILE).exists()
        if task and task.kind == "job" and held.is_handed_over and is_saved:
            held.is_stopping, held.is_handed_over = True, False
            self.cancel_task(task)
        if not is_transferring and held.can_transfer():
            self._publisher.publish_job(held, has_task=task is not None)

    def _end_lease(self, held: HeldJob, result: Published | None) -> None:
        job = held.job
        if result is None:
            self._drop_job(held)
            return
        is_conclusive = bool(result.verdict_digest or result.failure)
        self.has_published |= held.is_staged or is_conclusive
        if job.verdict and not (is_conclusive or (held.is_staged and job.verdict.passed)):
            self._unsaved_verdicts[job.name] = job.verdict
        self._drop_job(held)
        self.membership.install_results()
        remove_superseded_files(self._sweep_directory, result)
        self._accept_result(job, result)

    def _drop_job(self, held: HeldJob) -> None:
        job = held.job
        del self._held[job.name]
        self._unlock_job(job)
        if held.is_local:
            shutil.rmtree(job.directory, ignore_errors=True)
        _reset_job(job, self._get_shared_directory(job))
        job.state, job.attempt_count, self._applied_position = "leased", 0, None

    def _apply_journal(self) -> None:
        """Derive the state of each job that this command does not hold."""
        state, position = (
            self._journal.state,
            (self.membership.command_id, self._journal.entry_count),
        )
        if position == self._applied_position:
            return
        self.membership.install_results()
        for lease in list(state.leases.values()):  # An append can fail after it has had its effect.
            if lease.command_id == self.membership.command_id and lease.job_name not in self._held:
                self._journal.append_entry(Released(lease.command_id, lease.job_name, lease.epoch))
                return
        for job in self.jobs:
            result = state.results.get(job.name) if job.name in state.ended_names else None
            if job.name in self._held:
                continue
            if job.name in state.leases:
                job.state = "leased"
            elif result and result != self._accepted_results.get(job.name):
                self._accept_result(job, result)
            elif job.state == "leased":
                _reset_job(job, job.directory)
        self._applied_position = position

    def _accept_result(self, job: ScheduledJob, result: Published) -> None:
        summary = Run(job.directory).summary if has_entry(job.directory) else None
        _reset_job(job, job.directory)
        if result.failure and not (summary and summary.get("reason") == result.failure):
            job.state, job.summary = "ended", create_failure_summary(result.failure)
        elif summary:  # Otherwise the user has deleted the job, to run it again.
            self._accept_summary(job, summary, bool(result.verdict_digest))
            self._record_cpu_time(job)
            job.state = "ended" if result.failure else job.state  # A claim would run it again.
        self._accepted_results[job.name] = result

    def _describe_own_activity(self) -> Activity:
        jobs = [held.job for held in self._held.values()]
        job = next((job for job in self.jobs if job.size and job.name not in self._held), None)
        return Activity(
            has_room=job is None
            or self.executor.has_capacity(self.create_task("job", job.directory, job)),
            is_starting=False,
            jobs={job.name: _describe_job(job) for job in jobs},
        )

    def _is_finished(self) -> bool:
        state = self._journal.state
        if self._held or self._active or any(job.state != "ended" for job in self.jobs):
            return False
        if self._applied_position != (self.membership.command_id, self._journal.entry_count):
            return False
        if has_final_report(state, self.report):
            return True
        if REPORT_LEASE not in state.leases:
            self.membership.heartbeat.set_activity(self._describe_own_activity())
            write_page = partial(self.write_report, self._sweep_directory) if self.report else None
            with self._outages.tolerate_errors():
                table = encode_table(format_rows(self.jobs))
                publish_final_report(self.membership, table, write_page)
        return False

    def _get_local_directory(self, job: ScheduledJob) -> Path:
        return self.local_directory / layout.JOB_DIRECTORY / job.name

    def _get_shared_directory(self, job: ScheduledJob) -> Path:
        return self._sweep_directory / layout.JOB_DIRECTORY / job.name


def _reset_job(job: ScheduledJob, directory: Path) -> None:
    job.directory, job.state, job.summary, job.verdict = directory, "pending", None, None


def _describe_job(job: ScheduledJob) -> dict[str, object]:
    status: dict[str, object] = {}
    with contextlib.suppress(InputError, OSError):
        status = Run(job.directory).status or {}
    states = {"pending": "starting", "verifying": "verifying", "ended": "publishing"}
    return status | {"state": states.get(job.state, "running"), "processes": []}

"""Takes jobs through execution, retries, verification and the report, on any `Executor`."""

import contextlib
import hashlib
import importlib
import os
from collections.abc import Sequence
from dataclasses import dataclass, field
from pathlib import Path
from typing import TYPE_CHECKING, Any

import msgspec

from orbitsplit.backends.termination import TerminationRequest
from orbitsplit.backends.watchdog import compute_silence_timeout_s
from orbitsplit.errors import InputError, JobError
from orbitsplit.experiment.execution.capacity import (
    MIN_STANDING_HOST_COUNT,
    can_share_processes,
    check_memory,
    measure_machine,
)
from orbitsplit.experiment.execution.executor import (
    Executor,
    Task,
    TaskKind,
    TaskResult,
    join_tasks,
)
from orbitsplit.experiment.execution.local_executor import LocalExecutor
from orbitsplit.experiment.execution.size_prediction import predict_job_size
from orbitsplit.experiment.execution.task_runner import (
    MAX_ATTEMPT_COUNT,
    POLL_INTERVAL_S,
    require_completion,
    run_task,
    run_tasks,
)
from orbitsplit.experiment.job.continuation.decision import (
    Inspection,
    Refusal,
    Request,
    decide_continuation,
)
from orbitsplit.experiment.job.continuation.extension_undo import ExtensionUndo
from orbitsplit.experiment.job.continuation.installation import finish_installation
from orbitsplit.experiment.job.continuation.stored_job import read_stored_job
from orbitsplit.experiment.job.continuation.transaction import apply_continuation
from orbitsplit.experiment.job.output_directory import (
    is_locked,
    lock_directory,
    read_json,
    require_own_directory,
    share_job_files,
    write_json,
)
from orbitsplit.experiment.job.saved_verdict import load_saved_verdict
from orbitsplit.experiment.sweep.cohorts import CohortPlanner
from orbitsplit.experiment.sweep.heartbeat import Activity, HeartbeatWriter, get_job_name
from orbitsplit.experiment.sweep.input_monitor import InputMonitor
from orbitsplit.experiment.sweep.job_order import JobOrder
from orbitsplit.experiment.sweep.retries import (
    count_attempt,
    create_failure_summary,
    is_refusable,
    limit_memory,
    measure_progress,
    read_attempt_outcome,
)
from orbitsplit.experiment.sweep.scheduled_job import (
    ProgressCallback,
    ScheduledJob,
    create_task_directory,
)
from orbitsplit.experiment.sweep.sweep_checks import SweepChecks
from orbitsplit.records.layout import (
    JOB_DIRECTORY,
    PROBE_CLIPS_FILE,
    RUN_FILE,
    SUMMARY_FILE,
    VERDICT_FILE,
)
from orbitsplit.records.machine import read_machine_record, write_machine_record
from orbitsplit.records.permissions import create_shared_directory, share_file
from orbitsplit.records.run import Run
from orbitsplit.records.run_id import claim_run_id
from orbitsplit.scenario import list_factories
from orbitsplit.user_code.artifacts import remove_orphaned_workspaces

if TYPE_CHECKING:
    from orbitsplit.verify import Verdict

MAX_SHARED_ATTEMPT_COUNT = 2


@dataclass
class Scheduler:
    """Runs jobs as the executor's capacity allows.

    A single run continues after an unplanned fault, and the caller holds its lock. A sweep's job
    returns to its last checkpoint before the fault, so that its result is the seed's own.
    """

    executor: Executor
    jobs: Sequence[ScheduledJob]
    cache_directory: Path
    is_sweep: bool
    process_limit: int | None
    verify: bool
    report: bool = False
    progress_callback: ProgressCallback | None = None
    has_cluster: bool = False
    has_room_for_pool: bool = True  # within the machine's limit of processes
    _active: dict[Task, ScheduledJob] = field(default_factory=dict)
    _locks: dict[str, contextlib.ExitStack] = field(default_factory=dict)
    _input_monitors: dict[str, InputMonitor] = field(default_factory=dict)
    _key_indices: dict[str, int] = field(default_factory=dict)  # by `hosts_key`, as they appear
    _hosts_indices: dict[str, int] = field(default_factory=dict)  # those of the checked jobs
    _verification_counts: dict[str, int] = field(default_factory=dict)
    _cohorts: CohortPlanner = field(default_factory=CohortPlanner)
    _has_current_figures: bool = False
    _has_large_model: bool = False  # in any job that was checked before the first one started
    _verification_error: str = ""  # of the machine, so it is no violation

    def __post_init__(self) -> None:
        """Raise InputError if a job cannot continue from its directory.

        It writes nothing, except to complete the installation of a worker's result.
        """
        self._order = JobOrder({})
        self._open_jobs = list(self.jobs)  # It loses those that have ended.
        for job in self.jobs:
            if self.is_sweep and is_locked(job.directory):
                raise InputError(f"{job.directory} is in use by another launcher")
            self._add_job(job)
            self._open_job(job)

    def inspect_jobs(self) -> None:
        """Raise InputError if a job that has versions cannot continue with its model, or here."""
        jobs: dict[Task, ScheduledJob] = {}
        for job in self.jobs:
            if job.continuation.is_replayed and job.stored.version_count:
                task = self.create_scenario_task("check", job)
                # No job starts before these end, so a slow factory gets the longer timeout at once.
                timeout_s = task.hang_timeout_s
                if task.is_preemptible:
                    timeout_s = compute_silence_timeout_s(timeout_s)
                task = msgspec.structs.replace(
                    task, stored_directory=str(job.directory), hang_timeout_s=timeout_s
                )
                jobs[task] = job
        results = run_tasks(self.executor, jobs)
        for task, job in jobs.items():
            require_completion(results[task], f"job {job.name}: " if self.is_sweep else "")
            if (size := results[task].size) and not self.has_cluster:
                check_memory(size, measure_machine())
            self._decide_continuation(job, results[task].inspection)

    def run_jobs(
        self, sweep_directory: Path | None = None, checks: SweepChecks | None = None
    ) -> None:
        """Return when every job has ended. Jobs that are already complete are not run again.

        The report's figures of `sweep_directory` are drawn while the last jobs are verified. The
        remaining `checks` run beside the jobs, and raise JobError if those cannot fit the disk.
        """
        self._has_large_model = any(job.size and job.size.shares_blobs for job in self.jobs)
        for job in self.jobs:
            if job.state != "pending":
                self._accept_complete_job(job)
        heartbeat = HeartbeatWriter(self.cache_directory, self._describe_activity)
        try:
            while True:
                self._require_own_directories()
                if checks:
                    checks.start_tasks()
                self._update_jobs()
                self._start_tasks(sorted(self._list_waiting_jobs(), key=self.get_rank), checks)
                if sweep_directory and self._start_figures(sweep_directory):
                    sweep_directory = None
                if not self.has_cluster:  # Its executor writes one, also while it waits.
                    heartbeat.write_if_due()
                if self.progress_callback is not None:
                    self.progress_callback(self.jobs)
                if (checks is None or checks.is_complete) and self._is_finished():
                    if self._verification_error:
                        raise JobError(self._verification_error)
                    return
                results = self._wait_for_results()
                self._require_own_directories()
                for result in results:
                    if checks and result.task.kind == "check":
                        self._accept_check(checks, result)
                        continue
                    job = self._active.pop(result.task)
                    if result.task.kind == "job":
                        self._end_attempt(job, result)
                        self._record_cpu_time(job)
                    elif result.task.kind == "figures":  # Otherwise the report draws them again.
                        self._has_current_figures = result.outcome == "completed"
                    else:
                        self._end_verification(job, result)
        except TerminationRequest:
            self._require_own_directories()
            self.executor.save_checkpoints()
            raise
        finally:
            for lock in self._locks.values():
                lock.close()

    def write_report(self, directory: Path, draft_directory: Path | None = None) -> Path:
        """Write the report of a run or sweep in a separate process, and return its path."""
        self._require_own_directories()
        task = self.create_task("report", directory, self.jobs[0])
        task = msgspec.structs.replace(task, draft_directory=str(draft_directory or ""))
        try:
            return Path(str(run_task(self.executor, task).report_path))
        except (InputError, JobError) as error:  # Neither may be mistaken for invalid settings.
            prefix = "the report task failed: " if isinstance(error, InputError) else ""
            failures = [  # The caller gets no result, which would have given these reasons.
                f"Job {job.name} failed: {job.summary.get('reason')}"
                for job in self.jobs
                if job.summary and job.get_status() == "failed"
            ]
            raise JobError("\n".join([f"{prefix}{error}", *failures])) from error

    def get_rank(self, job: ScheduledJob) -> tuple[int, int, bool, tuple[float, int]]:
        """Jobs that share hosts follow each other. A restarted one precedes the others.

        Preempted jobs come last and take turns, because any of them may block.
        """
        turn = job.attempt_count + 1 if job.was_preempted else 0
        if job.is_checked and job.name not in self._hosts_indices:
            key, indices = self._get_hosts_key(job), self._key_indices
            self._hosts_indices[job.name] = indices.setdefault(key, len(indices))
        hosts_index = self._hosts_indices.get(job.name, 0)
        return turn, hosts_index, not job.restart_reasons, self._order.get_rank(job.name)

    def create_scenario_task(self, kind: TaskKind, job: ScheduledJob) -> Task:
        """Return a task that reads only the job's scenario, from a new directory in the cache."""
        return self.create_task(kind, create_task_directory(self.cache_directory, kind, job), job)

    def create_task(self, kind: TaskKind, directory: Path, job: ScheduledJob) -> Task:
        is_job = kind == "job"
        pending_count = self._count_pending_jobs() if is_job else 0
        hosts_key = self._get_hosts_key(job) if is_job and self.is_sweep else ""
        size = job.size if kind in ("job", "verify") else None
        size = predict_job_size(job.scenario) if kind == "check" else size
        if size and hosts_key:
            size = msgspec.structs.replace(size, shares_blobs=self._shares_blobs(job))
        return Task(
            kind=kind,
            directory=str(directory),
            cache_directory=str(self.cache_directory),
            hang_timeout_s=job.scenario.runtime.hang_timeout_s,
            cluster_timeout_s=job.scenario.runtime.cluster_timeout_s,
            instruction_set="" if kind in ("figures", "report") else job.instruction_set,
            expected_platform=job.expected_platform,
            resume=is_job and job.continuation.is_replayed,
            is_in_sweep=self.is_sweep,
            is_verified=is_job and self.verify and job.process_limit != 1,
            process_limit=(job.process_limit or self.process_limit) if is_job else None,
            pending_count=pending_count,
            has_current_figures=kind == "report" and self._has_current_figures,
            has_current_verdicts=kind == "report"
            and all(other.verdict and other.verdict.passed for other in self.jobs),
            size=size,
            disk_size=job.disk_size,
            hosts_key=hosts_key,
            # The user's code may block. A job that is only slow loses at most one attempt.
            is_preemptible=kind in ("check", "job")
            and len(self.jobs) > 1
            and not job.was_preempted
            and bool(list_factories(job.scenario)),
        )

    def _require_own_directories(self) -> None:
        """Another run may have taken the path of the output, or of a running job."""
        require_own_directory(self.cache_directory.parent)
        for name in self._locks:
            require_own_directory(self.cache_directory.parent / JOB_DIRECTORY / name)

    def _add_job(self, job: ScheduledJob) -> None:
        self._order.add_job(job.name, job.settings)
        self._input_monitors[job.name] = InputMonitor(job, self.is_sweep)

    def _open_job(self, job: ScheduledJob) -> None:
        finish_installation(job.directory)
        self._load_job(job)

    def _load_job(self, job: ScheduledJob) -> None:
        """Set the job's state from its directory. Raise InputError if it cannot continue there."""
        job.stored = read_stored_job(job.directory, job.inputs)
        if job.snapshot:
            job.snapshot.attach_stored_job(job.directory, job.stored, job.inputs)
        self._decide_continuation(job)
        if job.stored.summary and job.continuation.action in ("keep", "relabel"):
            self._accept_summary(job, job.stored.summary)

    def _update_jobs(self) -> None:
        """Apply what other commands have done to the jobs. This one has locked them out."""

    def _acquire_job(self, job: ScheduledJob, task: Task) -> Task | None:
        """Return the task to start for `job` in place of `task`, or None if it may not start."""
        return task if task.kind != "job" or self._lock_job(job) else None

    def _wait_for_results(self) -> list[TaskResult]:
        return self.executor.wait_for_results(POLL_INTERVAL_S)

    def _list_waiting_jobs(self) -> list[ScheduledJob]:
        """Return the jobs that may get a task, if they are pending or need a verdict."""
        self._open_jobs = [job for job in self._open_jobs if job.state != "ended"]
        return [job for job in self._open_jobs if job.is_checked]

    def _count_pending_jobs(self) -> int:
        return sum(job.state == "pending" for job in self._open_jobs)

    def _register_task(self, job: ScheduledJob, task: Task) -> None:
        self._active[task] = job

    def _is_finished(self) -> bool:
        return not self._active

    def _record_cpu_time(self, job: ScheduledJob) -> None:
        if cpu_time_s := (job.summary or {}).get("cpu_time_s"):
            self._order.record_cpu_time(job.name, cpu_time_s)

    def _accept_check(self, checks: SweepChecks, result: TaskResult) -> None:
        try:
            checks.accept_result(result)
        except JobError:
            self.executor.save_checkpoints()
            raise

    def _describe_activity(self) -> Activity:
        return Activity(
            {get_job_name(task.directory): [] for task in self._active if task.kind == "job"}
        )

    def _create_request(self, job: ScheduledJob) -> Request:
        differences = job.snapshot.differences if job.snapshot else ""
        return Request(job.inputs, self.is_sweep, self.has_cluster, differences)

    def _decide_continuation(self, job: ScheduledJob, inspection: Inspection | None = None) -> None:
        decision = decide_continuation(job.stored, self._create_request(job), inspection)
        if isinstance(decision, Refusal):
            subject, remedy = str(job.directory), decision.remedy
            if self.is_sweep:
                subject = f"job {job.name} of {job.directory.parents[1]}"
                remedy += f", delete jobs/{job.name} to run that job again"
            raise InputError(
                f"{subject} {decision.reason}. {remedy}, or choose another output directory."
            )
        job.continuation = decision
        if decision.action != "start":
            job.keep_learning_format()

    def _get_hosts_key(self, job: ScheduledJob) -> str:
        """Return what the jobs on one set of standing hosts have in common, or nothing.

        A fork needs processes of its own. A job also gets them after a preemption, repeated losses or
        a lack of memory, of which it may be the cause, and if it asks for so few that forking costs nothing.
        """
        scenario, size, data = job.scenario, job.size, job.scenario.data
        if (
            size is None
            or size.is_central
            or job.was_preempted
            or job.process_limit
            or scenario.before_fork
            or scenario.links.rate_factory  # Any host can have to compute a block of the plan.
            or len(self.jobs) == 1
            or job.attempt_count >= MAX_SHARED_ATTEMPT_COUNT
            or not can_share_processes(size, self.process_limit, self.has_room_for_pool)
        ):
            return ""
        # The workers inherit one data set, and PyTorch if the fork server has imported it.
        values = (
            (size.satellite_count, size.relay_count, self._shares_blobs(job), size.uses_pytorch),
            (
                job.inputs.get("sha256(data.path)"),
                data.synthetic,
                data.standardize,
                not data.factory,
            ),
            scenario.model.get_initial_moments(),
            scenario.has_private_moments(),
        )
        return hashlib.sha256(msgspec.msgpack.encode(values)).hexdigest()

    def _shares_blobs(self, job: ScheduledJob) -> bool:
        """Hosts that pass a large model's blobs as descriptors can serve the smaller models too."""
        is_large = self._has_large_model or bool(job.size and job.size.shares_blobs)
        return is_large and job.scenario.runtime.shared_memory

    def _accept_complete_job(self, job: ScheduledJob) -> None:
        if job.continuation.action == "relabel" and not self._lock_job(job):
            return
        apply_continuation(job.continuation, job.directory, job.scenario, job.inputs)
        self._unlock_job(job)
        if job.continuation.action == "relabel":  # Its verdict covers the former settings.
            job.verdict = None
            self._accept_summary(job, job.summary or {})

    def _start_tasks(self, jobs: Sequence[ScheduledJob], checks: SweepChecks | None) -> None:
        stages: list[tuple[TaskKind, str]] = [("verify", "verifying"), ("job", "pending")]
        for kind, state in stages:
            active_names = {job.name for task, job in self._active.items() if task.kind == kind}
            for job in jobs:
                if job.state != state or job.name in active_names:
                    continue
                if kind == "job" and checks and not checks.has_disk_space(job):
                    break
                members = self._select_members(job, jobs) if kind == "job" else [job]
                offers = [self.create_task(kind, member.directory, member) for member in members]
                if not (job.refusal or self.executor.has_capacity(join_tasks(offers))):
                    break
                tasks: list[Task] = []
                for member, offer in zip(members, offers, strict=True):
                    if member is job or not checks or checks.has_disk_space(member):
                        tasks += filter(None, [self._prepare_task(member, offer)])
                if not tasks:
                    continue
                self.executor.start_task(join_tasks(tasks))
                is_last = tasks[0].pending_count == len(tasks)
                if self.report and is_last:
                    self.executor.prepare_report()
                if self.verify and is_last:  # `_read_verdict` then need not wait.
                    importlib.import_module("orbitsplit.verify")

    def _select_members(
        self, job: ScheduledJob, jobs: Sequence[ScheduledJob]
    ) -> list[ScheduledJob]:
        """Return `job`, and those of `jobs` with which it forms a cohort."""
        if not isinstance(self.executor, LocalExecutor):
            return [job]
        waiting_jobs = [other for other in jobs if other.state == "pending"]
        running_count = sum(task.kind == "job" for task in self._active)
        return self._cohorts.select_members(
            job,
            waiting_jobs,
            running_count,
            lambda member: self.create_task("job", member.directory, member),
        )

    def _prepare_task(self, job: ScheduledJob, offer: Task) -> Task | None:
        """Return the task that must now start for `job`, unless the job has ended or is skipped."""
        if (task := self._acquire_job(job, offer)) is None:
            return None
        if task.kind == "job":
            reason = job.refusal or self._input_monitors[job.name].find_change()
            if job.stored.summary and job.continuation.action == "extend":
                if reason:
                    self._skip_job(job, reason)  # It is still complete.
                    return None
                job.undo = ExtensionUndo(job.directory)
            self._prepare_attempt(job)
            if reason:
                self._end_job(job, create_failure_summary(reason))
                return None
        self._register_task(job, task)
        return task

    def _start_figures(self, sweep_directory: Path) -> bool:
        """Start the task and return True if only verifications are left, and it fits beside them."""
        if {job.state for job in self._open_jobs} - {"ended"} != {"verifying"}:
            return False
        task = self.create_task("figures", sweep_directory, self.jobs[0])
        if not self.executor.has_capacity(task):
            return False
        self._active[task] = self.jobs[0]
        self.executor.start_task(task)
        return True

    def _lock_job(self, job: ScheduledJob) -> bool:
        """Lock a sweep's job. Skip it and return False if `job.continuation` is outdated.

        A `run` that names the target of a symbolic link in the sweep cannot see the sweep's lock.
        """
        if not self.is_sweep or job.name in self._locks:
            return True
        for directory in (job.directory.parent, job.directory):
            create_shared_directory(directory)
        self._locks[job.name] = contextlib.ExitStack()
        try:
            self._locks[job.name].enter_context(lock_directory(job.directory))
            self._locks[job.name].callback(share_job_files, job.directory)
        except InputError as error:
            raise JobError(str(error)) from error
        finish_installation(job.directory)
        job.stored = read_stored_job(job.directory)
        if decide_continuation(job.stored, self._create_request(job)) == job.continuation:
            return True
        self._skip_job(job, "another launcher changed it during the sweep. Repeat the command.")
        return False

    def _unlock_job(self, job: ScheduledJob) -> None:
        if job.name in self._locks:
            self._locks.pop(job.name).close()

    def _skip_job(self, job: ScheduledJob, reason: str, is_refused: bool = True) -> None:
        """Report the job as failed, without writing to its directory."""
        if not self.is_sweep:
            raise (InputError if is_refused else JobError)(f"{job.directory}: {reason}")
        self._unlock_job(job)
        job.state, job.summary, job.verdict = "ended", create_failure_summary(reason), None

    def _prepare_attempt(self, job: ScheduledJob) -> None:
        apply_continuation(job.continuation, job.directory, job.scenario, job.inputs)
        if job.lost_machine_record:
            write_machine_record(job.directory, job.lost_machine_record)
        if job.snapshot:
            claim_run_id(job.directory)  # for its workspaces
            remove_orphaned_workspaces(job.directory)
            job.snapshot.begin_attempt(job.directory, job.continuation.action == "start")
        job.state = "running"
        job.attempt_count += 1
        job.start_progress = measure_progress(job)

    def _end_attempt(self, job: ScheduledJob, result: TaskResult) -> None:
        job.was_preempted |= result.is_preempted
        self._cohorts.record_result(job, result)
        if result.is_out_of_memory:
            result = limit_memory(job, result)
        if result.outcome == "invalid_input" and not self.is_sweep and is_refusable(job, result):
            job.is_refused = True
            raise InputError(result.reason)
        job.lost_machine_record = (
            read_machine_record(job.directory) if result.is_machine_lost else None
        )
        if record := job.lost_machine_record:  # A narrower machine's checkpoints need its set.
            job.instruction_set = (
                record.get_current_identity().instruction_set or job.instruction_set
            )
        outcome = read_attempt_outcome(job, result, self.is_sweep)
        outcome = self._input_monitors[job.name].end_attempt(outcome)
        summary = count_attempt(job, outcome, result.is_machine_lost and not self.is_sweep)
        if summary is None:
            job.state, job.stored = "pending", read_stored_job(job.directory)
            self._decide_continuation(job)
            return
        undo, job.undo = job.undo, None
        if summary["status"] == "failed" and undo and undo.restore_files():
            self._skip_job(job, summary["reason"], result.outcome == "invalid_input")
        else:
            self._end_job(job, summary, result.has_current_verdict)

    def _end_job(
        self, job: ScheduledJob, summary: dict[str, Any], has_current_verdict: bool = False
    ) -> None:
        self._share_probe_clips(job, job.directory)
        if summary != Run(job.directory).summary:
            write_json(job.directory / SUMMARY_FILE, summary)
            has_current_verdict = False
        self._unlock_job(job)
        self._accept_summary(job, summary, has_current_verdict)

    def _share_probe_clips(self, job: ScheduledJob, directory: Path) -> None:
        if not job.scenario.data.factory:  # It can take its clips from any file.
            source = Path(job.scenario.data.path or directory / RUN_FILE)
            source = source / "test_images.npy" if os.path.isdir(source) else source
            share_file(directory / PROBE_CLIPS_FILE, directory / RUN_FILE, source)

    def _accept_summary(
        self, job: ScheduledJob, summary: dict[str, Any], has_current_verdict: bool = False
    ) -> None:
        job.summary = summary
        if has_current_verdict or load_saved_verdict(job.directory) is not None:
            job.verdict = _read_verdict(job.directory)
        needs_verdict = self.verify and job.verdict is None
        job.state = (
            "verifying" if needs_verdict and (job.directory / RUN_FILE).exists() else "ended"
        )

    def _end_verification(self, job: ScheduledJob, result: TaskResult) -> None:
        attempt_count = self._verification_counts.get(job.name, 0) + 1
        self._verification_counts[job.name] = attempt_count
        if result.outcome == "lost" and attempt_count < MAX_ATTEMPT_COUNT:
            return
        if result.outcome == "completed":
            job.verdict = _read_verdict(job.directory)
        elif result.is_system_error or result.is_out_of_memory:
            self._verification_error = (
                f"cannot write {job.directory / VERDICT_FILE}: {result.reason}. "
                "The job's results are stored; repeat the command to verify them."
            )
        else:
            job.verdict = _create_error_verdict(job.directory, result.reason)
        job.state = "ended"


def fit_process_limit(process_limit: int | None, process_count: int) -> int | None:
    """Return a job's limit on a machine that allows `process_count` processes."""
    if process_count < MIN_STANDING_HOST_COUNT:  # This limit excludes standing hosts.
        return min(process_limit or process_count, process_count)
    return process_limit


# The checker imports NumPy, which must not delay the start of the fork server.
def _read_verdict(directory: Path) -> "Verdict":
    from orbitsplit.verify import Verdict

    return read_json(directory / VERDICT_FILE, Verdict)


def _create_error_verdict(directory: Path, reason: str) -> "Verdict":
    from orbitsplit.verify import Check, Verdict

    check = Check("record", "The run directory can be verified")
    check.add_violation(reason)
    return Verdict(str(directory), "failed", [check])

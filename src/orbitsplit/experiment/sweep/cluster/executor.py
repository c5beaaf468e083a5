"""Runs jobs on a Dask cluster: each of a sweep on one worker, and a single one on all machines.

Checks, the unpacking of results and reports run on the launcher's machine.
"""

import contextlib
import logging
import threading
import time
from collections import deque
from pathlib import Path

import msgspec

from orbitsplit.errors import InputError
from orbitsplit.experiment.execution.capacity import can_fit_jobs
from orbitsplit.experiment.execution.executor import Task, TaskResult
from orbitsplit.experiment.execution.local_executor import LocalExecutor
from orbitsplit.experiment.job.checkpoint_request import CHECKPOINT_TIMEOUT_S
from orbitsplit.experiment.job.output_directory import require_own_directory
from orbitsplit.experiment.sweep.cluster import tasks
from orbitsplit.experiment.sweep.cluster.balance import WorkerSpeeds, adjust_machines
from orbitsplit.experiment.sweep.cluster.calls import POLL_INTERVAL_S, WorkerCalls
from orbitsplit.experiment.sweep.cluster.connection import SchedulerConnection
from orbitsplit.experiment.sweep.cluster.idle_workers import IdleWorkers
from orbitsplit.experiment.sweep.cluster.job_key import create_job_key
from orbitsplit.experiment.sweep.cluster.job_mover import JobMover
from orbitsplit.experiment.sweep.cluster.matching import WorkerMatcher
from orbitsplit.experiment.sweep.cluster.pools import PoolGroup
from orbitsplit.experiment.sweep.cluster.remote_job import DEPARTURE_CAUSE, Attempt, RemoteJob
from orbitsplit.experiment.sweep.cluster.retained_attempts import RetainedAttempt, RetainedAttempts
from orbitsplit.experiment.sweep.cluster.spanning import SpanningJob
from orbitsplit.experiment.sweep.cluster.workers import LATE_TIMEOUT_S, WorkerTable
from orbitsplit.experiment.sweep.heartbeat import Activity, HeartbeatWriter, get_job_name
from orbitsplit.experiment.sweep.pooling.allocation import can_use_pools
from orbitsplit.records.machine import Platform

REBALANCE_INTERVAL_S = 0.25

_logger = logging.getLogger(__name__)


class ClusterExecutor:
    def __init__(self, address: str, verify: bool, local: LocalExecutor) -> None:
        self._client = SchedulerConnection(address)
        self._verify = verify
        self._local = local
        self._local_tasks: dict[Task, Task] = {}  # as started, to as requested
        self._jobs: list[RemoteJob] = []
        self._lost_jobs: dict[str, RemoteJob] = {}  # by directory, until they start again
        self._attempts: dict[str, Attempt] = {}
        self._packed_jobs: deque[tuple[Task, RemoteJob]] = deque()  # with their `unpack` tasks
        self._unpacking_jobs: dict[Task, RemoteJob] = {}  # by their `unpack` task
        self._repairs: dict[threading.Thread, RemoteJob] = {}  # of installed results
        self._lost_machine_count = 0
        self._workers = WorkerTable(self._client)
        self._calls = WorkerCalls(self._client, self._workers)
        self._matcher = WorkerMatcher(self._workers)
        self._retained = RetainedAttempts(self._workers)
        self._speeds = WorkerSpeeds()
        self._idle_workers = IdleWorkers(self._workers)
        self._has_pending_job = False
        self._mover = JobMover(self._workers, self._matcher)
        self._rebalance_s = 0.0  # when it is next due
        self._preload_task: Task | None = None
        self._preloaded_workers: set[str] = set()
        self._spanning: SpanningJob | None = None
        self._workers.subscribe_topic(tasks.PROGRESS_TOPIC, self._receive_progress)
        self._workers.update_workers(0)  # The workers import orbitsplit while the scenarios load.

    def select_platform(self, task: Task) -> Platform:
        self._prepare_waits(task)
        return self._matcher.select_platform(task.instruction_set)

    def has_capacity(self, task: Task) -> bool:
        if task.kind != "job":
            return self._local.has_capacity(task)
        self._prepare_waits(task)
        if not self._jobs:
            if (
                self._unpacking_jobs or self._local_tasks
            ) and not self._workers.list_timely_workers():
                return False  # Their results must not wait for a worker.
            self._workers.wait_for_workers()
        self._matcher.report_narrow_workers(task.instruction_set)
        return self._choose_worker(task) is not None

    def start_task(self, task: Task) -> None:
        started: Task | None = task
        if task.kind == "job" and not task.is_in_sweep:
            self._spanning = self._spanning or SpanningJob(
                self._client, self._workers, self._calls, task
            )
            started = self._spanning.prepare_local_task(task)
        if task.kind == "job" and (task.is_in_sweep or not started):
            self._start_remote_job(task)
        elif started:
            self._local_tasks[started] = task
            self._local.start_task(started)

    def prepare_jobs(self, task: Task) -> None:
        self._preload_task = task
        self._preload_workers()

    def prepare_report(self) -> None:
        self._local.prepare_report()

    def wait_for_results(self, timeout_s: float) -> list[TaskResult]:
        if not self._spanning and time.monotonic() >= self._rebalance_s:
            self._rebalance_s = time.monotonic() + REBALANCE_INTERVAL_S
            if not self._has_pending_job:
                self._move_job()
            self._idle_workers.update_pools(self._jobs, self._mover.progress, self._has_pending_job)
        results = list(map(self._convert_local_result, self._local.wait_for_results(timeout_s)))
        if self._jobs:
            self._preload_task = None
            self._workers.update_workers()
        self._preload_workers()
        for job in list(self._jobs):
            self._supervise_job(job)
            if job.list_attempts():
                continue
            self._jobs.remove(job)
            job.delete_uploads()
            for worker in job.list_lost_workers():
                self._lost_machine_count += 1
                self._matcher.record_loss(job.task, worker)
            if self._spanning and self._spanning.needs_more_memory(job, self._local):
                self.start_task(job.task)
                continue
            if job.result_attempt_id:
                unpack_task = msgspec.structs.replace(
                    job.task,
                    kind="unpack",
                    hosts_key="",
                    is_verified=False,
                )
                self._packed_jobs.append((unpack_task, job))
            else:
                results.append(job.result or job.loss)
                if not job.result:
                    self._lost_jobs[job.task.directory] = job
        if self._spanning and (self._jobs or any(task.kind == "job" for task in self._local_tasks)):
            self._spanning.update_pools(self._jobs)
        self._start_unpacking()
        self._release_repaired_results()
        self._workers.write_heartbeat()
        return results

    def wait_for_repairs(self) -> None:
        while self._repairs:
            next(iter(self._repairs)).join(POLL_INTERVAL_S)
            self._workers.update_workers()
            self._release_repaired_results()

    def save_checkpoints(self) -> None:
        deadline_s, threads = time.monotonic() + CHECKPOINT_TIMEOUT_S, []
        for job in self._jobs:
            job.end_attempts()
            threads.append(job.collect_checkpoints(self._list_sources(job)))
        self._local.save_checkpoints()
        for thread in threads:
            thread.join(max(deadline_s - time.monotonic(), 0))

    def close(self, is_interrupted: bool = False) -> None:
        for job in self._jobs:
            job.end_attempts()
        if self._spanning:
            self._spanning.close()
        self._idle_workers.close()
        self._local.close()
        if self._client.is_connected():
            self._calls.outboxes.close()
        with contextlib.closing(self._client), contextlib.closing(self._workers.links):
            if not is_interrupted:
                self.wait_for_repairs()
                self._retained.release_superseded()
            self._workers.finish_calls()

    def _prepare_waits(self, task: Task) -> None:
        self._workers.timeout_s = task.cluster_timeout_s
        if self._workers.heartbeat is None:
            self._workers.heartbeat = HeartbeatWriter(
                Path(task.cache_directory), self._describe_activity
            )

    def _describe_activity(self) -> Activity:
        agent_workers = self._spanning.agent_workers if self._spanning else []
        machines = {task: agent_workers for task in self._local_tasks if task.kind == "job"}
        ended_jobs = [*(job for _, job in self._packed_jobs), *self._unpacking_jobs.values()]
        for job in (*self._jobs, *ended_jobs):
            machines[job.task] = [attempt.worker for attempt in job.list_attempts()]
        workers = self._workers
        return Activity(
            {get_job_name(task.directory): names for task, names in machines.items()},
            workers.list_lost_workers(),
            None if workers.list_timely_workers() else workers.describe_absence(),
        )

    def _preload_workers(self) -> None:
        """Have each worker that has answered, and will get a job, load the first job's inputs."""
        if (task := self._preload_task) is None:
            return
        self._workers.update_workers(POLL_INTERVAL_S)
        for worker in self._sort_workers(dict.fromkeys(self._workers.machines, 0)):
            if (
                worker not in self._preloaded_workers
                and len(self._preloaded_workers) < task.pending_count
            ):
                self._preloaded_workers.add(worker)
                self._workers.open_session(worker)
                threading.Thread(
                    target=self._preload_worker, args=(worker, task), daemon=True
                ).start()

    def _preload_worker(self, worker: str, task: Task) -> None:
        with contextlib.suppress(InputError, *tasks.WORKER_LOSS_ERRORS):  # A job reports it.
            self._calls.call_function(
                worker,
                lambda: not self._calls.is_lost(worker, task),
                tasks.preload_inputs,
                *self._calls.send_inputs(worker, task),
                self._workers.session_id,
                msgspec.msgpack.encode(task),
            )

    def _start_remote_job(self, task: Task) -> None:
        pools = self._spanning.pools if self._spanning else None
        if task.is_in_sweep and can_use_pools(task):
            pools = PoolGroup(self._workers, self._calls, task)
        self._has_pending_job = task.pending_count > 1
        lost_count = None if task.is_in_sweep else self._lost_machine_count
        request = tasks.JobRequest(
            task,
            self._verify,
            self._workers.session_id,
            "",
            lost_count,
            pools.secret if pools else b"",
            create_job_key(task),
        )
        worker = self._wait_for_worker(task)
        former = self._lost_jobs.pop(task.directory, None)
        self._jobs.append(job := RemoteJob(request, self._calls, self._attempts, pools, former))
        self._start_attempt(job, worker)

    def _supervise_job(self, job: RemoteJob) -> None:
        """Keep one copy of `job` on a worker that answers, and the late ones until they are lost."""
        for declined in job.take_declined_attempts():
            self._matcher.record_refusal(job.task, declined.worker, declined.is_mismatched)
            if not (job.result or job.list_attempts()):
                self._start_attempt(job, self._wait_for_worker(job.task))
        for attempt in job.list_attempts():
            attempt.has_alternative = self._matcher.has_alternative(job.task, attempt.worker)
            if not self._calls.is_lost(attempt.worker, job.task):
                self._workers.open_session(attempt.worker)  # again, through a new connection
            elif not self._workers.may_return(attempt.worker):
                job.handle_lost_worker(attempt, DEPARTURE_CAUSE)
        self._retained.remove_attempts(job.request.key, list(job.released_ids))
        attempts, job.former_attempts = job.list_attempts(), self._list_sources(job)
        timely = [attempt for attempt in attempts if not self._workers.is_late(attempt.worker)]
        for attempt in sorted(timely, key=Attempt.get_rank, reverse=True)[1:]:
            job.end_attempt(attempt)
        if attempts and not timely and (worker := self._choose_worker(job.task, is_urgent=True)):
            _logger.warning(
                "%s: continuing on worker %s, because worker %s has sent no heartbeat for %g s",
                *(get_job_name(job.task.directory), worker, attempts[-1].worker, LATE_TIMEOUT_S),
            )
            self._start_attempt(job, worker)
        elif timely and any(
            source.attempt_id not in job.source_ids and job.is_behind(source)
            for source in job.former_attempts
        ):  # A worker has returned with more than the job has computed since.
            job.end_attempts()
            if not job.result:
                self._start_attempt(job, timely[0].worker)

    def _move_job(self) -> None:
        """The new attempt collects the former one, which saves a checkpoint when it is stopped."""
        if move := self._mover.choose_move(self._jobs):
            job, worker = move
            job.end_attempts()
            if not job.result:
                self._start_attempt(job, worker)

    def _list_sources(self, job: RemoteJob) -> list[RetainedAttempt]:
        running_ids = {attempt.progress.attempt_id for attempt in job.list_attempts()}
        return self._retained.list_attempts(job.request.key, running_ids)

    def _start_attempt(self, job: RemoteJob, worker: str) -> None:
        self._workers.open_session(worker)
        self._speeds.record_start(worker, time.monotonic())
        identity = self._matcher.match_workers(job.task)[1]
        has_alternative = self._matcher.has_alternative(job.task, worker)
        attempt = job.start_attempt(worker, identity, has_alternative, self._list_sources(job))
        self._retained.add_attempt(worker, attempt.progress.attempt_id, job.request.key)

    def _start_unpacking(self) -> None:
        """Each staged result gets a process, which checks and installs it."""
        while self._packed_jobs and self._local.has_capacity(self._packed_jobs[0][0]):
            task, job = self._packed_jobs.popleft()
            require_own_directory(Path(task.directory))
            self._unpacking_jobs[task] = job
            self._local.start_task(task)

    def _release_repaired_results(self) -> None:
        for thread in [thread for thread in self._repairs if not thread.is_alive()]:
            if (job := self._repairs.pop(thread)).is_repaired:
                self._retained.release_result(job.request.key, job.result_attempt_id)

    def _convert_local_result(self, result: TaskResult) -> TaskResult:
        """Return the result of the task that the scheduler started."""
        if job := self._unpacking_jobs.pop(result.task, None):
            if result.outcome == "completed":
                if thread := job.start_repair():
                    self._retained.reject_attempt(job.result_attempt_id)
                    self._repairs[thread] = job
                else:
                    self._retained.release_result(job.request.key, job.result_attempt_id)
                source = job.result or job.loss
            else:
                self._retained.reject_attempt(job.result_attempt_id)
                source = result
            return msgspec.structs.replace(
                source, task=job.task, has_current_verdict=result.has_current_verdict
            )
        if self._spanning and result.task.encoded_agents:
            self._lost_machine_count += result.lost_machine_count
            if result.full_machine is not None:
                self._lost_machine_count += 1
                self._spanning.exclude_machine(result.full_machine)
            if result.outcome == "completed" and self._lost_machine_count:
                self._spanning.add_lost_machines(self._lost_machine_count)
            self._spanning.release_files()
        return msgspec.structs.replace(result, task=self._local_tasks.pop(result.task))

    def _choose_worker(self, task: Task, is_urgent: bool = False) -> str | None:
        """Return the worker that has the job's checkpoint, or else the least busy one, if it has room.

        The last jobs wait for the workers that would end them first.
        """
        machines = self._workers.machines
        candidates = self._list_candidates(task)
        if self._spanning:
            candidates = self._spanning.select_roots(candidates)
        running: dict[str, list[Task]] = {worker: [] for worker in candidates}
        job_times_s: dict[str, list[float]] = {worker: [] for worker in running}
        for job in self._jobs:
            workers = [attempt.worker for attempt in job.list_attempts()]
            is_late = workers and all(map(self._workers.is_late, workers))
            if is_late and not is_urgent and self._list_candidates(job.task):
                return None  # Its second copy gets the next room.
            for attempt in job.list_attempts():
                if attempt.worker in running and not attempt.progress.is_computed:
                    running[attempt.worker].append(job.task)
                    job_times_s[attempt.worker].append(attempt.progress.time_s)
        pending_count = 0 if is_urgent else task.pending_count
        selected = self._speeds.select_workers(job_times_s, pending_count, time.monotonic())
        any_task = msgspec.structs.replace(task, directory="", pending_count=0)  # for the cache

        def has_room(worker: str) -> bool:
            jobs = (any_task, *running[worker])
            return not running[worker] or (
                can_fit_jobs(jobs, machines[worker]) and self._workers.has_disk_space(worker, jobs)
            )

        holder = self._retained.find_holder(Path(task.directory))
        if holder in running and has_room(holder):
            return holder
        if self._workers.expects_workers():  # It would take the room of another worker's own job.
            return None
        if self._speeds.has_ended_job():
            machines = adjust_machines(machines, task, pending_count)
        job_counts = {worker: len(running[worker]) for worker in selected}
        return next(filter(has_room, self._sort_workers(job_counts)), None)

    def _sort_workers(self, job_counts: dict[str, int]) -> list[str]:
        def rank_worker(worker: str) -> tuple[object, ...]:
            profile, is_preloaded = (
                self._workers.profiles[worker],
                worker in self._preloaded_workers,
            )
            return (
                job_counts[worker],
                -profile.size.core_count,
                not is_preloaded,
                profile.loop_time_s,
            )

        return sorted(job_counts, key=rank_worker)

    def _wait_for_worker(self, task: Task) -> str:
        self._matcher.wait_for_alternative(task)
        if worker := self._choose_worker(task):
            return worker
        self._workers.wait_for_workers()
        return min(self._matcher.match_workers(task)[0], key=self._workers.is_late)

    def _list_candidates(self, task: Task) -> list[str]:
        workers = self._matcher.match_workers(task)[0]
        return [worker for worker in workers if not self._workers.is_late(worker)]

    def _receive_progress(self, event: tuple[float, bytes]) -> None:
        progress = msgspec.msgpack.decode(event[1], type=tasks.Progress)
        if attempt := self._attempts.get(progress.attempt_id):
            self._speeds.record_progress(
                attempt.worker, attempt.progress.time_s, progress.time_s, progress.is_computed
            )
            attempt.accept_progress(progress)

"""Tells the `MovePlanner` where a sweep's jobs run, and copies a job's records ahead of its move."""

import threading
import time
from collections.abc import Sequence

from orbitsplit.experiment.sweep.cluster.matching import WorkerMatcher
from orbitsplit.experiment.sweep.cluster.remote_job import RemoteJob
from orbitsplit.experiment.sweep.cluster.workers import WorkerTable
from orbitsplit.experiment.sweep.pooling.job_progress import JobProgress
from orbitsplit.experiment.sweep.pooling.rebalancing import MovePlanner


class JobMover:
    def __init__(self, workers: WorkerTable, matcher: WorkerMatcher) -> None:
        self._workers = workers
        self._matcher = matcher
        self._planner = MovePlanner(workers.has_disk_space)
        self._uploads: dict[JobProgress, threading.Thread] = {}
        self.progress: dict[RemoteJob, JobProgress] = {}

    def choose_move(self, jobs: Sequence[RemoteJob]) -> tuple[RemoteJob, str] | None:
        """Return a job whose attempt must end now, and the worker of its next one."""
        self.progress = {job: self.progress.get(job) or JobProgress(job.task) for job in jobs}
        owners = {progress: job for job, progress in self.progress.items()}
        running: dict[str, list[JobProgress]] = {
            worker: [] for worker in self._workers.list_timely_workers()
        }
        for job in jobs:
            for worker in running.keys() & job.list_computing_workers():
                running[worker].append(self.progress[job])

        def list_destinations(progress: JobProgress) -> list[str]:
            job, size = owners.get(progress), progress.task.size
            # Central training saves no checkpoint.
            if not (job and size) or size.is_central or len(job.list_attempts()) != 1:
                return []
            return self._matcher.list_equal_workers(progress.task)

        self._planner.record_progress(running, self._workers.machines, time.monotonic())
        for progress in [key for key, thread in self._uploads.items() if not thread.is_alive()]:
            del self._uploads[progress]
            if move := self._planner.confirm_move(progress, list_destinations(progress)):
                return owners[progress], move.destination
            if progress in owners:
                owners[progress].delete_uploads()
        if move := self._planner.choose_move(list_destinations):
            self._workers.open_session(move.destination)
            self._uploads[move.job] = owners[move.job].send_records_ahead(move.destination)
        return None

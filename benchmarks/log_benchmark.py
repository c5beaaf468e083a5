"""Runs many real workers on one log, with placeholder jobs that only sleep.

Each worker is a thread with room for one job. Each request to the store takes `--latency-ms` more.
It prints one line of JSON for each number of workers.
"""

import argparse
import json
import multiprocessing
import os
import tempfile
import threading
import time
from collections import Counter
from dataclasses import dataclass
from functools import partial
from pathlib import Path
from typing import Any

from orbitsplit.experiment.execution.executor import JobSize, Task, TaskResult
from orbitsplit.experiment.store import DirectoryStore
from orbitsplit.experiment.sweep.log.entries import JobAdded, SweepClosed, SweepOpened
from orbitsplit.experiment.sweep.log.membership import Membership
from orbitsplit.experiment.sweep.log.sweep_log import SweepLog
from orbitsplit.experiment.sweep.pooling.executor import PoolState
from orbitsplit.experiment.sweep.scheduled_job import ScheduledJob
from orbitsplit.experiment.sweep.worker.held_job import HeldJob
from orbitsplit.experiment.sweep.worker.lease_actions import Phase
from orbitsplit.experiment.sweep.worker.outages import OutageMonitor
from orbitsplit.experiment.sweep.worker.worker import Worker
from orbitsplit.scenario import Scenario

SCENARIO = Scenario()
SIZE = JobSize(40, 6, 1000, 1, is_central=True)
INPUTS = ScheduledJob("", SCENARIO, Path()).inputs


class SlowStore(DirectoryStore):
    """Half of the latency precedes each request's effect."""

    def __init__(self, directory: Path, latency_s: float) -> None:
        super().__init__(directory)
        self.counts: Counter[str] = Counter()
        for name in ("create_object", "read_object", "list_keys", "delete_object"):
            setattr(self, name, partial(self._call_method, getattr(self, name), latency_s))

    def _call_method(self, method: Any, latency_s: float, *arguments: Any, **options: Any) -> Any:
        self.counts[f"{method.__name__}:{arguments[0].partition('/')[0]}"] += 1
        start_s = time.monotonic()
        time.sleep(latency_s / 2)
        try:
            return method(*arguments, **options)
        finally:
            time.sleep(latency_s / 2)
            self.counts["duration_us"] += round(1e6 * (time.monotonic() - start_s))


class SleepingExecutor:
    def __init__(self, duration_s: float) -> None:
        self.start_times_s: list[float] = []
        self._duration_s = duration_s
        self._task: Task | None = None

    def has_capacity(self, task: Task) -> bool:
        return self._task is None

    def start_task(self, task: Task) -> None:
        self._task = task
        self.start_times_s.append(time.monotonic())

    def wait_for_results(self, timeout_s: float) -> list[TaskResult]:
        time.sleep(timeout_s)
        if self._task is None or time.monotonic() < self.start_times_s[-1] + self._duration_s:
            return []
        task, self._task = self._task, None
        return [TaskResult(task=task, outcome="completed")]

    def has_offer(self, task: Task | None) -> bool:
        return False

    def describe_access(self) -> tuple[str, bool]:
        return "", False

    def describe_pools(self) -> PoolState:
        return PoolState()

    def update_peers(self, *_: object) -> None:
        pass


class PlaceholderJob(ScheduledJob):
    def __post_init__(self) -> None:
        self.inputs = INPUTS


@dataclass(kw_only=True)
class PlaceholderWorker(Worker):
    """It decides as any worker does, but has no files."""

    known_jobs: dict[str, ScheduledJob]

    def _find_job(self, name: str) -> ScheduledJob:
        if name not in self.known_jobs:
            self.known_jobs[name] = PlaceholderJob(name, SCENARIO, self.local_directory, size=SIZE)
            self._add_job(self.known_jobs[name])
        return self.known_jobs[name]

    def _list_fitting_cohorts(
        self, candidates: list[ScheduledJob], claimable: list[ScheduledJob]
    ) -> tuple[list[list[ScheduledJob]], bool]:
        is_idle = all(held.job.summary for held in self._held.values())
        return [candidates[:1]] if is_idle else [], False

    def _start_fetch(self, held: HeldJob) -> None:
        held.phase, held.result_key = Phase.ACTIVE, ""

    def _store_result(self, held: HeldJob, has_records: bool) -> str:
        return ""

    def _prepare_task(self, job: ScheduledJob, offer: Task) -> Task:
        job.state = "running"
        self._register_task(job, offer)
        return offer

    def _end_attempt(self, job: ScheduledJob, result: TaskResult) -> None:
        job.state, job.summary, self._held[job.name].task = "ended", {"status": "finished"}, None

    def _is_finished(self) -> bool:
        return self.log.state.is_complete()


def run_workers(
    directory: Path, arguments: argparse.Namespace, worker_ids: list[str]
) -> tuple[Counter[str], list[float], float]:
    """Return the requests, each worker's first start of a job, and the last exit."""
    store = SlowStore(directory / "store", arguments.latency_ms / 1000)
    executors = {worker_id: SleepingExecutor(arguments.job_s) for worker_id in worker_ids}
    exit_times_s = []

    def run_worker(worker_id: str) -> None:
        (local_directory := directory / worker_id).mkdir()
        membership = Membership(SweepLog(store), worker_id, 1, SCENARIO.runtime.lease_timeout_s)
        membership.log.append_entry(membership.create_joined_entry("first"))
        worker = PlaceholderWorker(
            executor=executors[worker_id],  # type: ignore[arg-type]
            jobs=[],
            cache_directory=local_directory,
            is_sweep=True,
            process_limit=1,
            verify=False,
            membership=membership,
            outages=OutageMonitor(store.url, local_directory, SCENARIO.runtime),
            local_directory=local_directory,
            known_jobs={},
        )
        worker.follow_log()
        worker.run_jobs()
        exit_times_s.append(time.monotonic())
        membership.leave_generation("finished")

    threads = [threading.Thread(target=run_worker, args=[worker_id]) for worker_id in worker_ids]
    for thread in threads:
        thread.start()
    for thread in threads:
        thread.join()
    starts_s = [item.start_times_s[0] for item in executors.values() if item.start_times_s]
    return store.counts, starts_s, max(exit_times_s)


def measure_sweep(arguments: argparse.Namespace, worker_count: int) -> dict[str, object]:
    job_count, process_count = worker_count * arguments.rounds, len(os.sched_getaffinity(0))
    with tempfile.TemporaryDirectory() as name:
        (directory := Path(name, "store")).mkdir()
        jobs = [JobAdded(f"job-{index}", "", "") for index in range(job_count)]
        log = SweepLog(DirectoryStore(directory))
        log.append_entries(lambda _: [SweepOpened("first"), *jobs, SweepClosed()])
        worker_ids = [f"w{index}" for index in range(worker_count)]
        groups = filter(None, (worker_ids[index::process_count] for index in range(process_count)))
        start_s = time.monotonic()
        with multiprocessing.get_context("fork").Pool(process_count) as pool:
            results = pool.map(partial(run_workers, Path(name), arguments), list(groups), 1)
        exit_s = time.monotonic() - start_s
        log.read_entries()
    duration_s = max(result[2] for result in results) - start_s
    counts = sum((result[0] for result in results), Counter[str]())
    request_ms = counts.pop("duration_us") / 1000 / counts.total()
    return {
        "request_ms": round(request_ms),  # far above `--latency-ms` if the cores limit the workers
        "worker_count": worker_count,
        "job_count": job_count,
        "last_first_job_s": round(max(max(result[1]) for result in results) - start_s, 1),
        "duration_s": round(duration_s, 1),
        "limit_s": arguments.rounds * arguments.job_s,
        "last_departure_s": round(exit_s, 1),
        "commit_count": log.commit_count,
        "expiry_count": sum(left.reason == "lost" for _, left in log.state.departures),
        "requests_per_worker_s": {
            key: round(count / worker_count / exit_s, 2) for key, count in sorted(counts.items())
        },
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--workers", type=int, nargs="+", default=[32, 128])
    parser.add_argument("--rounds", type=int, default=3, help="jobs for each worker")
    parser.add_argument("--job-s", type=float, default=20)
    parser.add_argument("--latency-ms", type=float, default=30)
    arguments = parser.parse_args()
    for worker_count in arguments.workers:
        print(json.dumps(measure_sweep(arguments, worker_count)), flush=True)


if __name__ == "__main__":
    main()

"""Keeps a job on workers that can run it and compute like its first machine, while there is one."""

import logging
import math
import time
from collections import Counter, defaultdict
from collections.abc import Collection
from pathlib import Path

import msgspec

from orbitsplit.backends.instruction_sets import limit_instruction_set
from orbitsplit.experiment.execution.executor import Task
from orbitsplit.experiment.sweep.cluster.tasks import MachineProfile
from orbitsplit.experiment.sweep.cluster.workers import (
    RETURN_TIMEOUT_S,
    START_POLL_INTERVAL_S,
    WorkerTable,
)
from orbitsplit.experiment.sweep.platform_choice import find_machine_record
from orbitsplit.records.machine import MachineIdentity, Platform, rank_instruction_set

_logger = logging.getLogger(__name__)


class WorkerMatcher:
    """Only the job's own process can take its trial step, so a worker matches until it declines."""

    def __init__(self, workers: WorkerTable) -> None:
        self._workers = workers
        self._unable: dict[str, set[str]] = defaultdict(set)  # workers, by the job's directory
        self._mismatched: dict[str, set[str]] = defaultdict(set)
        self._lost: dict[str, list[MachineProfile]] = defaultdict(list)  # at each loss
        self._wait_deadlines_s: dict[str, float] = {}  # of each job that has had to wait
        self._reported_workers: set[str] = set()

    def select_platform(self, instruction_set: str) -> Platform:
        """Return the most common one among the workers that suit `instruction_set` best."""
        workers = self._workers
        capable = select_capable_workers(workers, workers.wait_for_workers(), instruction_set)
        counts = Counter(
            workers.profiles[worker].machine_type.platform for worker in sorted(capable)
        )
        platform = counts.most_common(1)[0][0]
        name = limit_instruction_set(platform.instruction_set, instruction_set)
        return msgspec.structs.replace(platform, instruction_set=name)

    def report_narrow_workers(self, instruction_set: str) -> None:
        for worker in self._workers.machines.keys() - self._reported_workers:
            self._reported_workers.add(worker)
            machine_type = self._workers.profiles[worker].machine_type
            if not machine_type.supports_set(instruction_set):
                _logger.warning(
                    "worker %s has instruction set %s and the jobs use %s, so it computes only "
                    "if no wider worker is left. To get equal results from all "
                    "workers, set runtime.instruction_set for a new output directory.",
                    worker,
                    machine_type.platform.instruction_set,
                    instruction_set,
                )

    def record_refusal(self, task: Task, worker: str, is_mismatch: bool) -> None:
        """With `is_mismatch`, the worker can run the job, but computes differently."""
        (self._mismatched if is_mismatch else self._unable)[task.directory].add(worker)

    def record_loss(self, task: Task, worker: str) -> None:
        """A worker whose disk is full can fail every call, and yet stay in the cluster."""
        self._lost[task.directory].append(self._workers.profiles[worker])

    def has_alternative(self, task: Task, worker: str) -> bool:
        live = {*self._workers.machines, *self._list_starting_workers(task)}
        return bool(live - self._unable[task.directory] - {worker})

    def wait_for_alternative(self, task: Task) -> None:
        """Wait while every worker has refused or lost `task`, except those that are starting."""
        workers = self._workers
        while True:
            tried = self._unable[task.directory] | self._list_lost_workers(task)
            if workers.machines.keys() - tried or not self._list_starting_workers(task) - tried:
                return
            self._wait_deadlines_s.setdefault(task.directory, time.monotonic() + RETURN_TIMEOUT_S)
            time.sleep(START_POLL_INTERVAL_S)
            workers.update_workers()
            workers.write_heartbeat()

    def list_equal_workers(self, task: Task) -> list[str]:
        """Return those to which the running `task` can move without a risk to its digests."""
        workers, identity = self.match_workers(task)
        return sorted(set(workers) - self._list_lost_workers(task)) if identity else []

    def match_workers(self, task: Task) -> tuple[list[str], MachineIdentity | None]:
        """Return the workers that may take `task`, and the identity that they must prove."""
        workers, record = self._workers, find_machine_record(Path(task.directory))
        identity = record.get_current_identity() if record else None
        willing = workers.machines.keys() - self._unable[task.directory]
        matching = {
            worker
            for worker in willing - self._mismatched[task.directory]
            if identity
            and workers.profiles[worker].machine_type.get_rounding_key(task.instruction_set)
            == (identity.cpu, identity.build)
        }
        candidates = matching or select_capable_workers(
            workers, willing or workers.machines, task.instruction_set
        )
        preferred = candidates - self._list_lost_workers(task)
        is_timely = not all(map(workers.is_late, preferred))
        return sorted(preferred if is_timely else candidates), identity if matching else None

    def _list_starting_workers(self, task: Task) -> set[str]:
        """A worker in a restart loop is always starting, so they count only for a job's first wait."""
        is_expired = time.monotonic() > self._wait_deadlines_s.get(task.directory, math.inf)
        starting = set() if is_expired else set(self._workers.list_starting_workers())
        return starting - self._list_lost_workers(task)

    def _list_lost_workers(self, task: Task) -> set[str]:
        """A worker that has joined again has another profile. That clears only its machine's first loss."""
        losses = self._lost[task.directory]
        counts = Counter(profile.location for profile in losses)
        return {
            worker
            for worker, profile in (self._workers.profiles.items() if losses else ())
            if counts[profile.location] > 1 or any(profile is item for item in losses)
        }


def select_capable_workers(
    workers: WorkerTable, candidates: Collection[str], instruction_set: str
) -> set[str]:
    """Return those that support `instruction_set` or, if none does, those with the widest set."""
    types = {worker: workers.profiles[worker].machine_type for worker in candidates}
    ranks = {
        worker: math.inf
        if item.supports_set(instruction_set)
        else rank_instruction_set(item.platform.instruction_set)
        for worker, item in types.items()
    }
    best_rank = max(ranks.values(), default=0)
    return {worker for worker, rank in ranks.items() if rank == best_rank}

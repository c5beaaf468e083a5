"""Keeps a job on workers that can run it and compute like its first machine, while there is one."""

from collections import defaultdict
from pathlib import Path

from orbitsplit.experiment.cluster.workers import WorkerTable
from orbitsplit.experiment.continuation.rewind import read_rewind
from orbitsplit.experiment.executor import Task
from orbitsplit.records.machine import MachineIdentity, read_machine_record


class WorkerMatcher:
    """Only the job's own process can take its trial step, so a worker matches until it declines."""

    def __init__(self, workers: WorkerTable) -> None:
        self._workers = workers
        self._unable: dict[str, set[str]] = defaultdict(set)  # workers, by the job's directory
        self._mismatched: dict[str, set[str]] = defaultdict(set)
        self._lost: dict[str, set[str]] = defaultdict(set)

    def record_refusal(self, task: Task, worker: str, is_mismatch: bool) -> None:
        """With `is_mismatch`, the worker can run the job, but computes differently."""
        (self._mismatched if is_mismatch else self._unable)[task.directory].add(worker)

    def record_loss(self, task: Task, worker: str) -> None:
        """A worker whose disk is full can fail every call, and yet stay in the cluster."""
        self._lost[task.directory].add(worker)

    def has_alternative(self, task: Task, worker: str) -> bool:
        return bool(self._workers.machines.keys() - self._unable[task.directory] - {worker})

    def match_workers(self, task: Task) -> tuple[list[str], MachineIdentity | None]:
        """Return the workers that may take `task`, and the identity that they must prove."""
        workers, identity = self._workers, _read_identity(Path(task.directory))
        willing = workers.machines.keys() - self._unable[task.directory]
        matching = {
            worker
            for worker in willing - self._mismatched[task.directory]
            if identity and workers.profiles[worker].machine_type == (identity.cpu, identity.build)
        }
        candidates = matching or willing or set(workers.machines)
        preferred = candidates - self._lost[task.directory]
        is_timely = not all(map(workers.is_late, preferred))
        return sorted(preferred if is_timely else candidates), identity if matching else None


def _read_identity(directory: Path) -> MachineIdentity | None:
    """A fork must repeat its source's versions."""
    record = read_machine_record(directory)
    if record is None and (rewind := read_rewind(directory)) and rewind.fork_source:
        record = read_machine_record(Path(rewind.fork_source))
    return record.identity if record else None

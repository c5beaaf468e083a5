"""Keeps a job on workers that compute like the machine that began it, as long as there is one."""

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
        self._declined: dict[str, set[str]] = defaultdict(set)  # workers, by the job's directory

    def record_mismatch(self, task: Task, worker: str) -> None:
        self._declined[task.directory].add(worker)

    def match_workers(self, task: Task) -> tuple[list[str], MachineIdentity | None]:
        """Return the workers that may take `task`, and the identity that they must prove."""
        workers, identity = self._workers, _read_identity(Path(task.directory))
        matching = [
            worker
            for worker in workers.machines.keys() - self._declined[task.directory]
            if identity and workers.profiles[worker].machine_type == (identity.cpu, identity.build)
        ]
        return (sorted(matching), identity) if matching else (list(workers.machines), None)


def _read_identity(directory: Path) -> MachineIdentity | None:
    """A fork must repeat its source's versions."""
    record = read_machine_record(directory)
    if record is None and (rewind := read_rewind(directory)) and rewind.fork_source:
        record = read_machine_record(Path(rewind.fork_source))
    return record.identity if record else None

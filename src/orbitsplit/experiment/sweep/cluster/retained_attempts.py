"""The launcher's index of the attempts whose files are on workers: its own, and earlier launchers'."""

import contextlib
from collections import defaultdict
from collections.abc import Callable, Container, Iterable
from pathlib import Path
from typing import NamedTuple

from orbitsplit.errors import InputError
from orbitsplit.experiment.sweep.cluster import tasks
from orbitsplit.experiment.sweep.cluster.attempt_store import AttemptRecord, AttemptState
from orbitsplit.experiment.sweep.cluster.job_key import JobKey, is_superseded
from orbitsplit.experiment.sweep.cluster.workers import WorkerTable
from orbitsplit.records.checksums import RecordChecker
from orbitsplit.records.layout import find_last_checkpoint
from orbitsplit.records.run_id import read_run_id


class RetainedAttempt(NamedTuple):
    worker: str
    state: AttemptState  # when it was listed; the attempt may have advanced since

    @property
    def attempt_id(self) -> str:
        return self.state.record.attempt_id


class RetainedAttempts:
    """Use it from the thread that updates `workers`."""

    def __init__(self, workers: WorkerTable) -> None:
        self._workers = workers
        # By the run's id, and then by the attempt's.
        self._attempts: dict[str, dict[str, RetainedAttempt]] = defaultdict(dict)
        self._rejected_ids: set[str] = set()

    def add_attempt(self, worker: str, attempt_id: str, key: JobKey) -> None:
        """Record an attempt that this launcher starts."""
        state = AttemptState(AttemptRecord(attempt_id, key))
        self._attempts[key.run_id][attempt_id] = RetainedAttempt(worker, state)

    def list_attempts(self, key: JobKey, excluded_ids: Container[str]) -> list[RetainedAttempt]:
        """Return those of `key` whose workers answer, the most advanced first."""
        attempts = [
            attempt
            for attempt in self._list_reachable(key.run_id)
            if attempt.attempt_id not in excluded_ids
            and attempt.attempt_id not in self._rejected_ids
            and key.matches_key(attempt.state.record.job)
        ]
        attempts.sort(
            key=lambda attempt: (attempt.state.is_complete, attempt.state.checkpoint_name)
        )
        return attempts[::-1]

    def find_holder(self, run_directory: Path) -> str | None:
        """Return a worker that has listed the job's latest checkpoint, and so needs no upload."""
        attempts = self._list_reachable(run_id) if (run_id := read_run_id(run_directory)) else []
        names = {
            attempt.state.checkpoint_name: attempt.worker
            for attempt in attempts
            if attempt.state.checkpoint_name and attempt.attempt_id not in self._rejected_ids
        }
        is_current = names and max(names) >= find_last_checkpoint(run_directory)
        return names[max(names)] if is_current else None

    def reject_attempt(self, attempt_id: str) -> None:
        """Collect it no more, because its result is installed or cannot be. Its files stay."""
        self._rejected_ids.add(attempt_id)

    def remove_attempts(self, key: JobKey, attempt_ids: Iterable[str]) -> None:
        """Forget those whose workers have deleted them."""
        for attempt_id in attempt_ids:
            self._attempts[key.run_id].pop(attempt_id, None)

    def release_result(self, key: JobKey, attempt_id: str) -> None:
        """Delete the attempt whose result has been synced here, and those that it supersedes."""
        directory = Path(key.directory)
        self._release_attempts(
            key.run_id,
            lambda record: record.attempt_id == attempt_id or is_superseded(record.job, directory),
        )

    def release_superseded(self) -> None:
        """Delete the attempts of every job that is complete and intact on this machine."""

        def is_stored(record: AttemptRecord) -> bool:
            directory = Path(record.job.directory)
            with contextlib.suppress(InputError, OSError):
                return (
                    is_superseded(record.job, directory)
                    and not RecordChecker(directory).list_defects()
                )
            return False

        self._add_listed_attempts()
        for run_id in list(self._attempts):
            self._release_attempts(run_id, is_stored)

    def _release_attempts(self, run_id: str, is_synced: Callable[[AttemptRecord], bool]) -> None:
        for attempt in self._list_reachable(run_id):
            if is_synced(attempt.state.record):
                del self._attempts[run_id][attempt.attempt_id]
                self._workers.start_call(attempt.worker, tasks.release_attempt, attempt.attempt_id)

    def _list_reachable(self, run_id: str) -> list[RetainedAttempt]:
        self._add_listed_attempts()
        attempts = self._attempts[run_id].values()
        return [attempt for attempt in attempts if self._workers.is_timely(attempt.worker)]

    def _add_listed_attempts(self) -> None:
        while self._workers.listed_attempts:
            attempt = RetainedAttempt(*self._workers.listed_attempts.popleft())
            self._attempts[attempt.state.record.job.run_id][attempt.attempt_id] = attempt

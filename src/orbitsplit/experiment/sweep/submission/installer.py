"""Downloads the jobs' checkpoints and results to staging directories, in other processes.

A checkpoint is staged while its job runs, so that the result adds only its last part.
"""

import concurrent.futures
import shutil
import uuid
from collections.abc import Iterator, Mapping
from concurrent.futures import Future
from pathlib import Path

from orbitsplit.experiment.execution.capacity import measure_machine
from orbitsplit.experiment.job.transfer import (
    TransferPool,
    collect_artifacts,
    delete_job_objects,
    stage_checkpoint,
    stage_result,
)
from orbitsplit.experiment.store import Store
from orbitsplit.experiment.sweep.log.entries import Published

MIN_PROCESS_COUNT, MAX_PROCESS_COUNT = 2, 16


class ResultStager:
    """A job has at most one call at a time, because its calls share a staging directory."""

    def __init__(self, store: Store, staging_directory: Path) -> None:
        self._store, self._staging_directory = store, staging_directory
        core_count = int(measure_machine().core_count)
        self._process_count = min(max(core_count, MIN_PROCESS_COUNT), MAX_PROCESS_COUNT)
        self._pool = TransferPool(self._process_count)
        self._calls: dict[str, tuple[Future[None], Published | None]] = {}  # None for a checkpoint
        self._deletions: set[Future[None]] = set()
        self._checkpoint_keys: dict[str, str] = {}  # the last that was requested, by job
        self.keeps_results = True  # in the store, after their installation
        self._run_id = uuid.uuid4().hex

    def get_staging_directory(self, job_name: str) -> Path:
        """Its parent has a name that `replace_job` accepts."""
        return self._staging_directory / job_name / f"{0:09d}-{self._run_id}" / "result"

    def is_busy(self, job_name: str | None = None) -> bool:
        self._deletions = {future for future in self._deletions if not future.done()}
        return job_name in self._calls if job_name else bool(self._calls or self._deletions)

    def stage_result(self, result: Published, job_directory: Path) -> None:
        """No failure replaces a job's records, so that job gets only the artifacts."""
        name = result.job_name
        if has_staged_records(result, job_directory):
            staging = self.get_staging_directory(name)
            call = self._pool.submit(
                stage_result, self._store, result.manifest_key, staging, job_directory
            )
        elif job_directory.exists():
            call = self._pool.submit(collect_artifacts, self._store, name, job_directory)
        else:
            (call := Future[None]()).set_result(None)
        self._calls[name] = call, result

    def stage_checkpoints(self, keys: Mapping[str, str]) -> None:
        """Half of the processes stay free for results. The job that has waited longest is first."""
        for name in dict.fromkeys(
            [*(keys.keys() - self._checkpoint_keys.keys()), *self._checkpoint_keys]
        ):
            if 2 * len(self._calls) >= self._process_count:
                return
            key = keys.get(name)
            if key and key != self._checkpoint_keys.get(name) and name not in self._calls:
                self._checkpoint_keys.pop(name, None)
                self._checkpoint_keys[name], staging = key, self.get_staging_directory(name)
                self._calls[name] = (
                    self._pool.submit(stage_checkpoint, self._store, key, staging),
                    None,
                )

    def list_ended_results(self) -> Iterator[tuple[Published, Future[None]]]:
        """The error of a checkpoint's call is ignored, since the result's call repeats its work."""
        for name, (future, result) in list(self._calls.items()):
            if future.done():
                del self._calls[name]
                if result:
                    yield result, future

    def wait_for_call(self, timeout_s: float) -> bool:
        """Return False at once if none is running."""
        self._deletions = {future for future in self._deletions if not future.done()}
        futures = {*self._deletions, *(future for future, _ in self._calls.values())}
        concurrent.futures.wait(futures, timeout_s, concurrent.futures.FIRST_COMPLETED)
        return bool(futures)

    def remove_job_files(self, result: Published) -> None:
        """`result` is installed. The store no longer needs its checkpoints."""
        name = result.job_name
        self._checkpoint_keys.pop(name, None)
        shutil.rmtree(self._staging_directory / name, ignore_errors=True)
        if not result.failure:
            arguments = self._store, name, result.epoch, result.manifest_key * self.keeps_results
            self._deletions.add(self._pool.submit(delete_job_objects, *arguments))

    def close(self) -> None:
        self._pool.close()


def has_staged_records(result: Published, job_directory: Path) -> bool:
    return bool(result.manifest_key) and not (result.failure and job_directory.exists())

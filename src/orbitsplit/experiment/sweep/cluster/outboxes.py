"""Moves a job's artifacts and the names of its inputs from a worker's outbox to its run directory.

A worker deletes a batch only after the launcher has synced it. An outbox outlives its session, so a
later command for the same run collects the rest. The outbox of a pool or an agent is collected last:
it adds only the files of rounds whose results never reached the root (`user_code/remote_changes.py`).
"""

import contextlib
import logging
import os
import shutil
import tempfile
import threading
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor, wait
from functools import partial
from pathlib import Path
from typing import IO, Any, NamedTuple

from orbitsplit.errors import JobError
from orbitsplit.experiment.sweep.cluster import tasks
from orbitsplit.experiment.sweep.cluster.inputs import get_outbox_name
from orbitsplit.experiment.sweep.cluster.workers import WorkerTable
from orbitsplit.records.layout import ARTIFACT_DIRECTORY, SNAPSHOT_INPUT_LOG
from orbitsplit.records.ownership import remove_empty_directories
from orbitsplit.records.permissions import Access, read_access
from orbitsplit.records.private_directory import remove_unlocked_directories
from orbitsplit.user_code import artifacts
from orbitsplit.user_code.snapshot import decode_inputs, record_inputs

MAX_REPLY_BYTE_COUNT = 32 << 20
POLL_INTERVAL_S = 0.1

_logger = logging.getLogger(__name__)


class Position(NamedTuple):
    batch_name: str = ""
    file_name: bytes = b""  # relative to the run directory
    offset: int = 0


class Chunk(NamedTuple):
    position: Position
    content: bytes
    is_last: bool  # of its file
    mode: int


def read_chunks(outbox_name: str, start: Position) -> tuple[list[Chunk], Position | None]:
    """On a worker: return the outbox's content from `start`, and the start of the rest, if any."""
    outbox, chunks, free_byte_count = tasks.get_outbox(outbox_name), [], MAX_REPLY_BYTE_COUNT
    if start == Position():  # Pools and agents have no checkpoints, and end by being killed.
        artifacts.save_running_artifacts(outbox)
        artifacts.remove_orphaned_workspaces()
    for batch in sorted(outbox.glob("[!.]*")):
        with contextlib.suppress(FileNotFoundError):  # Another worker here has delivered it.
            paths = filter(Path.is_file, batch.rglob("*") if batch.name >= start.batch_name else ())
            for name in sorted(os.fsencode(path.relative_to(batch)) for path in paths):
                if (batch.name, name) < start[:2]:
                    continue
                position = max(start, Position(batch.name, name))
                with (batch / os.fsdecode(name)).open("rb") as stream:
                    stream.seek(position.offset)
                    content, mode = stream.read(free_byte_count), read_access(stream.fileno()).mode
                free_byte_count -= len(content)
                chunks.append(Chunk(position, content, free_byte_count > 0, mode))
                if not free_byte_count:
                    return chunks, position._replace(offset=position.offset + len(content))
    return chunks, None


def delete_batches(outbox_name: str, batch_names: list[str], is_last: bool) -> None:
    outbox = tasks.get_outbox(outbox_name)
    for name in batch_names:
        shutil.rmtree(outbox / name, ignore_errors=True)
    if is_last:  # A killed task's artifacts have been saved again from its workspace.
        remove_unlocked_directories(outbox.glob(".*"))
        remove_empty_directories([outbox])


class OutboxCollector:
    """Any thread may call its methods, except `close`."""

    def __init__(self, workers: WorkerTable, call_function: Callable[..., Any]) -> None:
        self._workers, self._call_function = workers, call_function
        self._stores: dict[tuple[str, Path], list[Path]] = {}  # by worker and run directory
        # From which each artifact was last installed, by worker, because their clocks may differ.
        self._batch_names: dict[tuple[str, Path], str] = {}
        self._outbox_names: dict[Path, str] = {}  # by run directory, when its job last started
        self._lock = threading.Lock()

    def add_outbox(self, worker: str, directory: Path, stores: list[Path]) -> None:
        self._outbox_names[directory] = get_outbox_name(directory)
        self._stores[worker, directory] = stores

    def collect_outbox(
        self, worker: str, directory: Path, should_wait: Callable[[], bool], is_last: bool = False
    ) -> None:
        """Raise one of `WORKER_LOSS_ERRORS`, or JobError if the launcher cannot store a file."""
        if (stores := self._stores.get((worker, directory))) is None:
            return
        outbox_name, batch_names = get_outbox_name(directory), set()
        if outbox_name != self._outbox_names[directory]:
            raise JobError(f"the run in {directory} was moved or deleted")
        position: Position | None = Position()
        with tempfile.SpooledTemporaryFile(MAX_REPLY_BYTE_COUNT, dir=str(directory)) as stream:
            while position is not None:
                arguments = (read_chunks, outbox_name, position)
                chunks, position = self._call_function(worker, should_wait, *arguments)
                try:
                    for chunk in chunks:
                        batch_names.add(chunk.position.batch_name)
                        self._store_chunk(worker, chunk, stream, directory, stores)
                except OSError as error:
                    raise JobError(f"the job's artifacts cannot be stored: {error}") from error
        if batch_names or is_last:
            self._call_function(
                worker, should_wait, delete_batches, outbox_name, list(batch_names), is_last
            )
        if is_last:
            self._stores.pop((worker, directory), None)

    def close(self) -> None:
        """Collect every outbox that may have content."""
        with ThreadPoolExecutor() as threads:
            futures = {
                threads.submit(self.collect_if_timely, *key, is_last=True): key
                for key in list(self._stores)
            }
            while wait(futures, POLL_INTERVAL_S).not_done:
                with contextlib.suppress(JobError):
                    self._workers.update_workers()
        for future, (worker, directory) in futures.items():
            if future.exception() or not future.result():
                cause = future.exception() or "it does not answer"
                _logger.warning("worker %s may keep artifacts of %s: %s", worker, directory, cause)

    def collect_if_timely(self, worker: str, directory: Path, is_last: bool = False) -> bool:
        with contextlib.suppress(*tasks.WORKER_LOSS_ERRORS):
            if address := self._workers.find_current_address(worker):
                if stores := self._stores.get((worker, directory)):
                    self._stores.setdefault((address, directory), stores)
                is_timely = partial(self._workers.is_timely, address)
                self.collect_outbox(address, directory, is_timely, is_last)
                return True
        return False

    def _store_chunk(
        self, worker: str, chunk: Chunk, stream: IO[bytes], directory: Path, stores: list[Path]
    ) -> None:
        """`stream` has the earlier chunks of the file."""
        batch_name, name = chunk.position.batch_name, os.fsdecode(chunk.position.file_name)
        stream.seek(chunk.position.offset)
        stream.write(chunk.content)
        if not chunk.is_last:
            return
        stream.truncate()
        stream.seek(0)
        with self._lock:
            if name == SNAPSHOT_INPUT_LOG:
                for record_id, inputs in decode_inputs(stream.read()):
                    record_inputs(directory, record_id, inputs, stores)
            elif not name.startswith(f"{ARTIFACT_DIRECTORY}/") or ".." in name.split("/"):
                raise JobError(
                    f"the artifact {name!r} lies outside {directory / ARTIFACT_DIRECTORY}"
                )
            elif batch_name > self._batch_names.get((worker, directory / name), ""):
                artifacts.install_file(stream, directory / name, Access(chunk.mode))
                self._batch_names[worker, directory / name] = batch_name

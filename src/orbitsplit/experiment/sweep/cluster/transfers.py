"""Moves pieces of files between the launcher and a worker, with a limit on the bytes in flight."""

import contextlib
import os
import threading
import uuid
from collections.abc import Callable, Iterable, Iterator, Sized
from contextlib import AbstractContextManager
from dataclasses import dataclass
from functools import partial
from itertools import islice
from pathlib import Path
from typing import TypeVar

import msgspec

from orbitsplit.backends.remote.archive import list_leaves
from orbitsplit.errors import JobError
from orbitsplit.experiment.sweep.cluster import attempt_files, tasks
from orbitsplit.experiment.sweep.cluster.calls import WorkerCalls
from orbitsplit.experiment.sweep.cluster.file_pieces import (
    Piece,
    decode_contents,
    divide_range,
    encode_contents,
    group_pieces,
    write_lock,
)
from orbitsplit.records import layout
from orbitsplit.records.ownership import list_entries
from orbitsplit.threads import MAX_THREAD_COUNT, map_in_threads

# Each running attempt has an equal share, so that a silent worker holds up no other.
MAX_IN_FLIGHT_BYTE_COUNT = 256 << 20
MAX_BATCH_BYTE_COUNT = 8 << 20
# Dask's scheduler logs its last 1,000 messages to each worker, so larger arguments bypass it.
MAX_INLINE_BYTE_COUNT = 2048

_Reply = TypeVar("_Reply")


@dataclass
class Channel:
    """The calls of one thread to one worker. They raise one of `tasks.WORKER_LOSS_ERRORS`."""

    calls: WorkerCalls
    worker: str
    should_wait: Callable[[], bool]
    attempts: Sized  # of all jobs
    deferral_deadline_s: float | None = None  # until which urgent calls go first; None is urgent

    def call_task(self, function: Callable[..., _Reply], *arguments: object) -> _Reply:
        if self.deferral_deadline_s is None:
            with self.calls.priority.mark_urgent_call():
                return self._send_call(function, arguments)
        self.calls.priority.wait_for_urgent_calls(self.deferral_deadline_s, self.should_wait)
        return self._send_call(function, arguments)

    def _send_call(self, function: Callable[..., _Reply], arguments: Iterable[object]) -> _Reply:
        sent = [
            self.calls.send_bytes(self.worker, item, self.should_wait)
            if isinstance(item, bytes) and len(item) > MAX_INLINE_BYTE_COUNT
            else item
            for item in arguments
        ]
        reply: _Reply = self.calls.call_function(self.worker, self.should_wait, function, *sent)
        return reply

    def map_batches(
        self, function: Callable[[list[Piece]], _Reply], pieces: list[Piece]
    ) -> Iterator[_Reply]:
        """Yield `function` of each batch in order. A few run at once, within this channel's share."""
        share = MAX_IN_FLIGHT_BYTE_COUNT // max(len(self.attempts), 1)
        batches = group_pieces(pieces, min(share, MAX_BATCH_BYTE_COUNT))
        thread_count = min(max(share // MAX_BATCH_BYTE_COUNT, 1), MAX_THREAD_COUNT)
        while group := list(islice(batches, thread_count)):
            yield from map_in_threads(function, group)


@dataclass
class Download:
    """A `record_copy.Source` on a worker."""

    channel: Channel
    attempt_id: str
    lock_directory: Callable[[], AbstractContextManager[object]]

    def call_function(self, function: Callable[[Path, bytes], bytes], request: object) -> bytes:
        message = msgspec.msgpack.encode(request)
        reply: bytes = self.channel.call_task(
            tasks.read_attempt_files, self.attempt_id, function, message
        )
        return reply

    def read_pieces(self, pieces: list[Piece]) -> Iterator[Iterable[tuple[Piece, bytes]]]:
        def read_batch(batch: list[Piece]) -> Iterable[tuple[Piece, bytes]]:
            message = self.call_function(attempt_files.read_pieces, batch)
            with write_lock:
                return zip(batch, decode_contents(batch, message), strict=True)

        return self.channel.map_batches(read_batch, pieces)


class Upload:
    """The records that a worker has got for a job's next attempt. The job may advance meanwhile."""

    def __init__(self, run_directory: Path, session_id: str) -> None:
        self.name = f"upload-{uuid.uuid4().hex}"  # in the session's directory
        self.linked_name = ""  # of a checkpoint that the worker has taken from its own files
        self._directory = run_directory
        self._session_id = session_id
        self._byte_counts: dict[str, int] = {}  # of the files whose sent bytes never change
        self._lock = threading.Lock()

    def send_records(self, channel: Channel, has_start_points: bool = False) -> None:
        """Send what the worker lacks of the job's own records, and of its last copied checkpoint.

        `has_start_points` adds the earlier checkpoints, for the case that this one is damaged.
        """
        with self._lock:
            while True:
                name = layout.find_last_checkpoint(self._directory)
                self._send_files(channel, has_start_points)
                if layout.find_last_checkpoint(self._directory) == name:
                    return

    def _send_files(self, channel: Channel, has_start_points: bool) -> None:
        with report_storage_error():
            leaves = _list_own_files(self._directory)
            if not self.linked_name:
                leaves |= _list_copied_files(self._directory, has_start_points)
        directories = [name for name, count in leaves.items() if count is None]
        arguments = (self._session_id, self.name, msgspec.msgpack.encode(directories))
        if not channel.call_task(tasks.prepare_upload, *arguments, bool(self.linked_name)):
            self._byte_counts = {}
        sent = self._byte_counts
        counts = {
            name: count
            for name, count in leaves.items()
            if count is not None and count > sent.get(name, -1)
        }
        pieces = [
            piece
            for name, count in counts.items()
            for piece in divide_range(name, sent.get(name, 0), count)
        ]
        for _ in channel.map_batches(partial(self._send_batch, channel), pieces):
            pass
        sent |= {
            name: count
            for name, count in counts.items()
            if not name.endswith(layout.CHECKPOINT_COPY_SUFFIX)
        }

    def _send_batch(self, channel: Channel, batch: list[Piece]) -> None:
        with report_storage_error():
            message = encode_contents(self._directory, batch)
        channel.call_task(
            tasks.write_upload, self._session_id, self.name, msgspec.msgpack.encode(batch), message
        )


def _list_own_files(directory: Path) -> dict[str, int | None]:
    """Return the length of each of the job's own records, and None for an empty directory."""
    names = {name for name in list_entries(directory).own if not name.startswith(".")}
    names -= {*tasks.PROGRESS_FILE_NAMES, layout.CHECKPOINT_COPY_DIRECTORY}
    return dict(list_leaves(directory, names))


def _list_copied_files(directory: Path, has_start_points: bool) -> dict[str, int | None]:
    """Like `_list_own_files`, for the files of the checkpoint's copy that a restore needs."""
    # These import NumPy.
    from orbitsplit.experiment.job.continuation.checkpoint_copy import read_saved_state
    from orbitsplit.experiment.sweep.cluster.record_copy import DISK_DIRECTORY

    leaves: dict[str, int | None] = {}
    found, copy = read_saved_state(directory), layout.CHECKPOINT_COPY_DIRECTORY
    if not found or has_start_points:
        for path in (directory / copy).glob(f"*/{layout.CHECKPOINT_DIRECTORY}" if found else "*"):
            with contextlib.suppress(FileNotFoundError):  # They are optional.
                if path.name != DISK_DIRECTORY:
                    leaves.update(list_leaves(directory, [str(path.relative_to(directory))]))
    if found:
        state_path, saved = found
        counts: dict[str, int | None] = dict.fromkeys([state_path.name, *saved.increment_names])
        if saved.tree_name:
            for name in (*saved.list_needed_names(state_path.stem), layout.CHECKSUM_FILE):
                counts[f"{saved.tree_name}/{name}"] = saved.byte_counts.get(name)
        for name, count in counts.items():
            with contextlib.suppress(FileNotFoundError):  # The restore notices it.
                size = os.stat(f"{state_path.parent}/{name}").st_size
                leaves[f"{copy}/{name}"] = size if count is None else min(size, count)
    return leaves


@contextlib.contextmanager
def report_storage_error(message: str = "the job's records cannot be read") -> Iterator[None]:
    """An OSError of the launcher's own files must not be mistaken for the loss of the worker."""
    try:
        yield
    except OSError as error:
        raise JobError(f"{message}: {error}") from error

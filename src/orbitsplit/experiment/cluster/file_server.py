"""Sends a worker the files that a job's code first looks for while it runs (`file_requests.py`)."""

import contextlib
import os
import threading
from collections.abc import Collection, Iterator
from pathlib import Path
from typing import Any

import msgspec

from orbitsplit.experiment.cluster import tasks
from orbitsplit.experiment.cluster.calls import WorkerCalls
from orbitsplit.experiment.cluster.workers import WorkerTable
from orbitsplit.records.file_digests import is_changed_since, read_file_clock_ns
from orbitsplit.records.opened_files import OpenedFile, is_library_file, log_opened_file
from orbitsplit.user_code.file_requests import (
    CHANGED_TIME_NS,
    PLACEHOLDER_TIME_NS,
    UNCHANGED_TIME_NS,
    FileRequest,
    MirrorEntry,
)
from orbitsplit.user_code.written_paths import is_written_path, record_written_path


class FileServer:
    """Each request has a thread. A worker repeats one until it has the reply."""

    def __init__(self, workers: WorkerTable, calls: WorkerCalls) -> None:
        self.job_directory: Path | None = (
            None  # of a single job, whose pools and agents report files
        )
        self._workers, self._calls = workers, calls
        self._start_ns = read_file_clock_ns()
        self._pending_requests: set[tuple[str, str]] = set()
        self._opened_files: list[OpenedFile] = []
        workers.subscribe_topic(tasks.FILE_TOPIC, self._receive_request)

    def log_opened_files(self) -> None:
        """Call it again after a worker's result has replaced the job's log."""
        for file in list(self._opened_files):
            if self.job_directory:
                log_opened_file(self.job_directory, file)

    def _receive_request(self, event: tuple[float, Any]) -> None:
        session_id, worker, name, content = event[1]
        is_own_worker = session_id == self._workers.session_id and worker in self._workers.machines
        if is_own_worker and (worker, name) not in self._pending_requests:
            self._pending_requests.add((worker, name))
            arguments = (worker, name, msgspec.msgpack.decode(content, type=FileRequest))
            threading.Thread(target=self._answer_request, args=arguments, daemon=True).start()

    def _answer_request(self, worker: str, name: str, request: FileRequest) -> None:
        with contextlib.suppress(*tasks.WORKER_LOSS_ERRORS):
            if request.opened_file and self.job_directory:
                self._opened_files.append(request.opened_file)
                log_opened_file(self.job_directory, request.opened_file)
            cache_directory = self._calls.cache_directory
            entries = []
            if request.kind == "write" and cache_directory:
                record_written_path(cache_directory, request.paths[0])
            elif request.kind == "writer" and cache_directory:
                paths = [path for path in request.paths if is_written_path(cache_directory, path)]
                entries = [MirrorEntry(path, b"") for path in paths]
            else:
                directories = self._calls.list_code_directories()
                entries = list(read_entries(request, self._start_ns, directories))
            self._calls.call_function(
                worker,
                lambda: worker in self._workers.machines,
                tasks.store_requested_files,
                self._workers.session_id,
                name,
                self._calls.send_bytes(worker, msgspec.msgpack.encode(entries)),
            )
        self._pending_requests.discard((worker, name))


def read_entries(
    request: FileRequest, start_ns: int, code_directories: Collection[Path]
) -> Iterator[MirrorEntry]:
    """Yield those that exist. A file that cannot be read is as absent for the job as it is here."""
    for path in _iterate_paths(request):
        with contextlib.suppress(OSError):
            if not _may_send_path(path, code_directories):
                continue
            if path.is_dir():
                yield MirrorEntry(str(path), None)
            elif not path.is_file() or str(path) in request.written_paths:
                continue
            elif request.kind == "listing":
                yield MirrorEntry(str(path), b"", PLACEHOLDER_TIME_NS)
            else:
                content = path.read_bytes()
                time_ns = CHANGED_TIME_NS if is_changed_since(path, start_ns) else UNCHANGED_TIME_NS
                yield MirrorEntry(str(path), content, time_ns)


def _may_send_path(path: Path, code_directories: Collection[Path]) -> bool:
    """The user's own link in a code directory may lead anywhere."""
    real_path = Path(os.path.realpath(path))
    if os.pardir not in path.parts and any(map(path.is_relative_to, code_directories)):
        return not _is_private_path(path, code_directories)
    real_directories = [directory.resolve() for directory in code_directories]
    return bool(code_directories) and not _is_private_path(real_path, real_directories)


def _is_private_path(path: Path, code_directories: Collection[Path]) -> bool:
    """Return whether it belongs to the system, or to a hidden entry of the home directory."""
    for home in {Path.home(), Path.home().resolve()}:
        if home in path.parents and (name := path.relative_to(home).parts[0]).startswith("."):
            return not any(directory.is_relative_to(home / name) for directory in code_directories)
    return all(is_library_file(path, directory) for directory in code_directories)


def _iterate_paths(request: FileRequest) -> Iterator[Path]:
    for path in map(Path, request.paths):
        if request.kind == "module":
            yield from (Path(f"{path}.py"), *path.glob("**/*.py"))
        elif request.kind in ("file", "listing"):
            yield path
        if request.kind == "listing":
            with contextlib.suppress(OSError):
                yield from map(path.joinpath, os.listdir(path))

"""What a Dask worker runs. No job's data passes through Dask."""

import contextlib
import pickle
import subprocess
import sys
import threading
from concurrent.futures import Future, wait
from typing import NamedTuple

import distributed

from orbitsplit.backends.build_identity import SOURCE_DIGEST, compute_source_digest
from orbitsplit.errors import JobError
from orbitsplit.experiment.store.http_store import HttpStore, ServerAddress
from orbitsplit.experiment.sweep.cluster import attempt_store, tasks
from orbitsplit.experiment.sweep.serving import worker_process
from orbitsplit.experiment.sweep.serving.scratch_jobs import JobTarget, upload_retained_jobs

POLL_INTERVAL_S = 0.05
_START_CODE = f"from {worker_process.__name__} import run_worker_process; run_worker_process()"


class Command(NamedTuple):
    address: ServerAddress
    secret: bytes
    output_id: str
    log_id: str


class OtherVersionError(JobError):
    pass


class _Process(NamedTuple):
    command: Command
    popen: subprocess.Popen[bytes]
    outcome: Future[None]


# The live ones, by the Dask worker's address and the output's id. A process outlasts a cancelled task,
# as after a partition between the command and the scheduler.
_processes: dict[tuple[str, str], _Process] = {}
_lock = threading.Lock()


def prepare_worker(
    command: Command, source_digest: str, targets: dict[str, JobTarget]
) -> list[str]:
    """Upload what earlier commands have left here. Return the paths of an earlier release's files."""
    if {SOURCE_DIGEST, compute_source_digest()} != {source_digest}:
        raise OtherVersionError
    distributed.secede()
    directory = tasks.get_scratch_directory()
    if process := _processes.get(_get_key(command)):
        if process.command == command:
            return []
        process.popen.terminate()  # Its command has lost the output's lock to this one.
    store = HttpStore(command.address, tasks.create_credentials(command.secret))
    with contextlib.closing(store):
        upload_retained_jobs(store, directory, command.output_id, command.log_id, targets)
    return [str(directory / name) for name in attempt_store.list_former_entries(directory)]


def run_worker(command: Command) -> None:
    """Return when the worker's process has exited. An adaptive cluster keeps the Dask worker until then."""
    distributed.secede()
    with _lock:
        process = _processes.get(key := _get_key(command))
        if process is None or process.command != command:
            process = _processes[key] = _Process(command, _start_process(command), Future())
            threading.Thread(target=_reap_process, args=(key, process), daemon=True).start()
    while not tasks.is_task_cancelled():
        if wait([process.outcome], POLL_INTERVAL_S).done:
            return process.outcome.result()


def stop_worker(command: Command) -> None:
    """Have the process save its jobs and exit."""
    if (process := _processes.get(_get_key(command))) and process.command == command:
        process.popen.terminate()


def _reap_process(key: tuple[str, str], process: _Process) -> None:
    """A process that was killed is only lost, so its error is an OSError."""
    with contextlib.suppress(BrokenPipeError), process.popen as popen:
        assert popen.stdout
        message = popen.stdout.read().decode(errors="replace")
        popen.wait()
    with _lock:
        if _processes.get(key) is process:
            del _processes[key]
    if status := process.popen.returncode:
        cause = JobError(message or f"its process has exited with status {status}")
        process.outcome.set_exception(cause if status > 0 else OSError(f"signal {-status}"))
    else:
        process.outcome.set_result(None)


def _get_key(command: Command) -> tuple[str, str]:
    return distributed.get_worker().address, command.output_id


def _start_process(command: Command) -> subprocess.Popen[bytes]:
    request = worker_process.WorkerRequest(
        command.address,
        tasks.create_credentials(command.secret),
        command.output_id,
        command.log_id,
        tasks.get_scratch_directory(),
        distributed.get_worker().ip,
    )
    process = subprocess.Popen(
        [sys.executable, "-P", "-c", _START_CODE],
        stdin=subprocess.PIPE,
        stdout=subprocess.PIPE,
        start_new_session=True,
    )
    assert process.stdin
    process.stdin.write(pickle.dumps(request))
    process.stdin.flush()
    return process

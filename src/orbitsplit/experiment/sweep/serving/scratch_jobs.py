"""The jobs in a worker's scratch directory. They stay there until a store covers them.

Each start of a worker has a directory `worker-OUTPUT-ID`, where OUTPUT identifies the sweep's output
directory. A job in it has a lease file, with which a later command's worker uploads it.
"""

import contextlib
import shutil
import time
import uuid
from collections.abc import Iterator, Mapping
from pathlib import Path

import msgspec

from orbitsplit.errors import InputError, StorageUnavailableError
from orbitsplit.experiment.job.output_directory import lock_directory
from orbitsplit.experiment.job.transfer import (
    Epoch,
    ResultDefectError,
    upload_artifacts,
    upload_checkpoint,
    upload_result,
)
from orbitsplit.experiment.job.transfer.keys import list_checkpoint_keys
from orbitsplit.experiment.store import Store, StoreDeniedError
from orbitsplit.records import layout
from orbitsplit.records.files import sync_paths, write_atomically
from orbitsplit.records.ownership import remove_entries
from orbitsplit.records.run import Run, read_complete_summary
from orbitsplit.user_code.artifacts import remove_orphaned_workspaces

LEASE_DIRECTORY_NAME = "leases"
LOCK_TIMEOUT_S, LOCK_POLL_INTERVAL_S = 30.0, 0.05  # for a worker that is saving its jobs
# After these, the store may lack what the worker has computed. After any other it frees its disk.
_INTERRUPTIONS = (KeyboardInterrupt, StoreDeniedError, StorageUnavailableError)


class LeaseRecord(msgspec.Struct):
    epoch: Epoch
    log_id: str  # Another log gives the epoch's number to another lease.
    known_defects: list[str]


class JobTarget(msgspec.Struct):
    """What the current command can use of a job's retained files."""

    identity: str
    first_epoch: int | None  # None if the job is complete


@contextlib.contextmanager
def open_worker_directory(scratch_directory: Path, output_id: str) -> Iterator[Path]:
    directory = scratch_directory / f"worker-{output_id}-{uuid.uuid4().hex[:8]}"
    (directory / LEASE_DIRECTORY_NAME).mkdir(parents=True)
    with lock_directory(directory):
        sync_paths([directory, scratch_directory])
        try:
            yield directory
        except _INTERRUPTIONS:
            raise
        except Exception:
            shutil.rmtree(directory / layout.JOB_DIRECTORY, ignore_errors=True)
            raise
        finally:
            with contextlib.suppress(OSError):
                _remove_unneeded_files(directory)


def write_lease_record(worker_directory: Path, record: LeaseRecord) -> None:
    path = worker_directory / LEASE_DIRECTORY_NAME / record.epoch.job_name
    write_atomically(path, msgspec.msgpack.encode(record), sync=True)
    sync_paths([worker_directory, worker_directory / layout.JOB_DIRECTORY])


def upload_retained_jobs(
    store: Store,
    scratch_directory: Path,
    output_id: str,
    log_id: str,
    targets: Mapping[str, JobTarget],
) -> None:
    """Store and delete what earlier workers have left of the jobs `targets`.

    The records of a job with other settings stay, because the store gets only its artifacts.
    """
    for directory in scratch_directory.glob(f"worker-{output_id}-*"):
        with contextlib.suppress(InputError, FileNotFoundError), _wait_for_lock(directory):
            remove_orphaned_workspaces()
            for path in directory.glob(f"{layout.JOB_DIRECTORY}/*"):
                record, target = _read_lease_record(path), targets.get(path.name)
                if record and target and _upload_job(store, path, record, log_id, target):
                    (path / layout.SUMMARY_FILE).unlink(
                        missing_ok=True
                    )  # No remainder is complete.
                    shutil.rmtree(path)
            _remove_unneeded_files(directory)


def _upload_job(
    store: Store, directory: Path, record: LeaseRecord, log_id: str, target: JobTarget
) -> bool:
    """Return whether the directory is no longer needed. No lease has the epoch 0."""
    epoch = record.epoch if record.log_id == log_id else record.epoch._replace(number=0)
    upload_artifacts(store, epoch, directory)
    if epoch.identity != target.identity:
        return False
    if target.first_epoch is None or epoch.number < target.first_epoch:
        return True
    keys = list_checkpoint_keys(store, epoch.job_name, epoch.number)
    key = next((key for key in keys if key.startswith(epoch.prefix)), "")
    with contextlib.suppress(ResultDefectError):
        if read_complete_summary(Run(directory)):
            upload_result(store, epoch, directory, key, record.known_defects)
            return True
    upload_checkpoint(store, epoch, directory, key)
    return True


def _read_lease_record(job_directory: Path) -> LeaseRecord | None:
    """A job without one was still being downloaded."""
    path = job_directory.parents[1] / LEASE_DIRECTORY_NAME / job_directory.name
    with contextlib.suppress(FileNotFoundError, msgspec.DecodeError):
        return msgspec.msgpack.decode(path.read_bytes(), type=LeaseRecord)
    return None


def _remove_unneeded_files(directory: Path) -> None:
    paths = list(directory.glob(f"{layout.JOB_DIRECTORY}/*"))
    lease_directory = directory / LEASE_DIRECTORY_NAME
    if not any((lease_directory / path.name).exists() for path in paths):
        shutil.rmtree(directory, ignore_errors=True)
        return
    names = {path.name for path in directory.iterdir()}
    remove_entries(
        directory, names - {layout.JOB_DIRECTORY, layout.LOCK_FILE, lease_directory.name}
    )


@contextlib.contextmanager
def _wait_for_lock(directory: Path) -> Iterator[None]:
    """Raise InputError if the directory's worker does not exit."""
    deadline_s = time.monotonic() + LOCK_TIMEOUT_S
    with contextlib.ExitStack() as stack:
        while True:
            try:
                stack.enter_context(lock_directory(directory))
                break
            except InputError:
                if time.monotonic() > deadline_s:
                    raise
                time.sleep(LOCK_POLL_INTERVAL_S)
        yield

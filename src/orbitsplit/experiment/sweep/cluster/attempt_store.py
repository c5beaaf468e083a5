"""The attempts' directories on a worker, which stay until a launcher has synced what they hold.

An attempt runs in `session-*/ID`. If it ends with a result or a new checkpoint, however that happens,
its directory becomes `retained-ID`. Only a launcher's request deletes that.
"""

import contextlib
import os
import shutil
from pathlib import Path

import msgspec

from orbitsplit.experiment.sweep.cluster.job_key import JobKey, is_complete
from orbitsplit.records.files import FORMAT_VERSION, sync_paths, write_atomically
from orbitsplit.records.layout import SUMMARY_FILE, find_last_checkpoint
from orbitsplit.records.ownership import get_temporary_target

SESSION_PREFIX = "session-"
RETAINED_PREFIX = "retained-"
RECORD_FILE = "attempt.json"
CANCELLATION_FILE = ".cancelled"  # from a later launcher, perhaps through another worker process


class AttemptRecord(msgspec.Struct, frozen=True):
    """The content of attempt.json."""

    attempt_id: str
    job: JobKey
    start_checkpoint_name: str = ""  # the launcher's latest, when it sent the job
    input_names: tuple[str, ...] = ()  # of the entries that are no part of the result
    format_version: int = 6  # Earlier records lack it.


class AttemptState(msgspec.Struct, frozen=True):
    record: AttemptRecord
    is_complete: bool = False
    checkpoint_name: str = ""


def create_attempt(session_directory: Path, record: AttemptRecord) -> Path:
    """Raise FileExistsError if Dask repeats the task on a worker that restarted at its address."""
    if find_attempt(session_directory.parent, record.attempt_id):
        raise FileExistsError(f"it restarted during attempt {record.attempt_id}")
    (directory := session_directory / record.attempt_id).mkdir()
    record = msgspec.structs.replace(record, format_version=FORMAT_VERSION)
    content = msgspec.json.format(msgspec.json.encode(record))
    write_atomically(directory / RECORD_FILE, content, sync=True)
    sync_paths([session_directory, session_directory.parent])
    return directory


def read_attempt(directory: Path) -> AttemptState | None:
    """Return None if `directory` is no attempt's, or has just been moved."""
    try:
        record = msgspec.json.decode((directory / RECORD_FILE).read_bytes(), type=AttemptRecord)
    except (FileNotFoundError, msgspec.DecodeError):
        return None
    return AttemptState(record, is_complete(directory), find_last_checkpoint(directory))


def list_attempts(scratch_directory: Path) -> list[AttemptState]:
    """The running ones are read first, so that one which ends meanwhile is not missed."""
    states: list[AttemptState | None] = []
    for session_directory in scratch_directory.glob(f"{SESSION_PREFIX}*"):
        states += map(read_attempt, _list_attempt_directories(session_directory))
    states += map(read_attempt, scratch_directory.glob(f"{RETAINED_PREFIX}*"))
    return [state for state in states if state and not _is_former(state.record)]


def list_former_entries(scratch_directory: Path) -> list[str]:
    """Describe the attempts of earlier formats, and the outboxes that name a path but no run."""
    attempts = map(read_attempt, scratch_directory.glob(f"{RETAINED_PREFIX}*"))
    records = [state.record for state in attempts if state and _is_former(state.record)]
    return sorted(
        [f"{RETAINED_PREFIX}{record.attempt_id} (of {record.job.directory})" for record in records]
        + [path.name for path in scratch_directory.glob("outbox-[0-9a-f]*")]
    )


def _is_former(record: AttemptRecord) -> bool:
    """No launcher collects such an attempt, so none may delete it."""
    return record.format_version < FORMAT_VERSION or not record.job.run_id


def find_attempt(scratch_directory: Path, attempt_id: str) -> Path | None:
    paths = [path / attempt_id for path in scratch_directory.glob(f"{SESSION_PREFIX}*")]
    paths.append(scratch_directory / f"{RETAINED_PREFIX}{attempt_id}")
    return next(filter(Path.exists, paths), None)


def is_retained(directory: Path) -> bool:
    return directory.name.startswith(RETAINED_PREFIX)


def has_new_work(directory: Path) -> bool:
    """A record that cannot be decoded is another release's, so its files count as new."""
    state = read_attempt(directory)
    if state is None:
        return (directory / RECORD_FILE).exists()
    return state.is_complete or state.checkpoint_name > state.record.start_checkpoint_name


def is_behind(directory: Path, checkpoint_name: str) -> bool:
    """Return whether a launcher with that checkpoint needs nothing of the attempt.

    An equal checkpoint stays, until a later one shows that the launcher's copy could be restored.
    """
    is_earlier = (
        (state := read_attempt(directory))
        and not state.is_complete
        and state.checkpoint_name < checkpoint_name
    )
    return bool(is_earlier) or not has_new_work(directory)


def retain_attempt(directory: Path) -> None:
    """Move an ended attempt out of its session's directory."""
    scratch_directory = directory.parents[1]
    with contextlib.suppress(FileNotFoundError):  # Its session and its thread both do this.
        directory.rename(scratch_directory / f"{RETAINED_PREFIX}{directory.name}")
    sync_paths([scratch_directory])


def retain_new_work(session_directory: Path) -> None:
    """Precede the deletion of `session_directory`, which an OSError must prevent."""
    for directory in filter(has_new_work, _list_attempt_directories(session_directory)):
        retain_attempt(directory)


def list_result_names(directory: Path, record: AttemptRecord) -> list[str]:
    names = set(os.listdir(directory)) - {RECORD_FILE, CANCELLATION_FILE, *record.input_names}
    return [name for name in names if not get_temporary_target(name)]


def delete_attempt(directory: Path) -> None:
    (directory / SUMMARY_FILE).unlink(missing_ok=True)  # first, so that no remainder is complete
    shutil.rmtree(directory, ignore_errors=True)


def _list_attempt_directories(session_directory: Path) -> list[Path]:
    with contextlib.suppress(FileNotFoundError):  # The session has just ended.
        return [path for path in session_directory.iterdir() if (path / RECORD_FILE).exists()]
    return []

"""How many bytes a running job has written to each history log, kept in the kernel's memory.

A kill leaves these lengths, and so does a disk that drops unsynced writes. So a resume can tell a
log that has lost rows from a client that never wrote them. Each length is the size of a sparse
file, and is updated after the log, so it is never too high.

Writers find the record by the run's path. The watermark has its id, so a resume also finds it
after the run is moved or copied.
"""

import contextlib
import hashlib
import os
import shutil
import time
import uuid
from pathlib import Path

from orbitsplit.records.layout import HISTORY_DIRECTORY

RECORD_ID_PATTERN = "^([0-9a-f]{32}/[0-9a-f]{32})?$"  # the digest of the run's path, and a nonce
# A record whose run is absent is kept for this time, because that run may only have moved.
ORPHAN_RETENTION_S = 24 * 3600
_OWNER_LINK = "owner"  # a symbolic link to the run directory


def get_length_directory(run_directory: Path) -> Path:
    return _get_record_path(_hash_path(run_directory))


def reset_written_lengths(run_directory: Path) -> str:
    """Begin a record without any length, and return its id. No writer of the run is open."""
    delete_written_lengths(run_directory)
    pattern = _get_record_path("*")
    for directory in pattern.parent.glob(pattern.name):
        _delete_orphan(directory, ORPHAN_RETENTION_S)
    record_id = f"{_hash_path(run_directory)}/{uuid.uuid4().hex}"
    nonce_path = _get_record_path(record_id)
    with contextlib.suppress(OSError):  # A job must not fail for a record that only `verify` needs.
        nonce_path.parent.mkdir(mode=0o700)
        nonce_path.with_name(_OWNER_LINK).symlink_to(run_directory.resolve())
        nonce_path.touch()
    return record_id


def delete_written_lengths(run_directory: Path, record_id: str = "") -> None:
    """Delete the record of this path, and the record `record_id` of a former path."""
    shutil.rmtree(get_length_directory(run_directory), ignore_errors=True)
    if record_id:
        _delete_orphan(_get_record_path(record_id).parent, min_age_s=0)


def find_length_path(run_directory: Path, name: str) -> Path | None:
    """Return the file for the length of the log `name`, or None if that length is not recorded."""
    parent, _, file_name = name.partition("/")
    directory = get_length_directory(run_directory) if parent == HISTORY_DIRECTORY else None
    return directory / file_name if directory and _is_own_entry(directory) else None


def record_written_length(length_path: Path, byte_count: int) -> None:
    with contextlib.suppress(OSError):  # The previous length is still not too high.
        try:
            os.truncate(length_path, byte_count)
        except FileNotFoundError:
            length_path.touch()
            os.truncate(length_path, byte_count)


def may_have_shortened_log(run_directory: Path, record_id: str) -> bool:
    """Return False only if the record `record_id` shows that no history log has lost a row."""
    nonce_path = _get_record_path(record_id)
    with contextlib.suppress(OSError):  # The resume of a copy's original can delete the record.
        for length_path in nonce_path.parent.glob("*.log"):
            path = run_directory / HISTORY_DIRECTORY / length_path.name
            if (path.stat().st_size if path.exists() else 0) < length_path.stat().st_size:
                return True
        return not _is_own_entry(nonce_path)
    return True


def _hash_path(run_directory: Path) -> str:
    return hashlib.sha256(os.fsencode(run_directory.resolve())).hexdigest()[:32]


def _get_record_path(name: str) -> Path:
    return Path(f"/dev/shm/orbitsplit-log-lengths-{os.getuid()}-{name}")


def _delete_orphan(directory: Path, min_age_s: float) -> None:
    with contextlib.suppress(OSError):
        is_expired = time.time() - directory.lstat().st_mtime >= min_age_s
        if is_expired and _is_own_entry(directory) and not (directory / _OWNER_LINK).exists():
            shutil.rmtree(directory)


def _is_own_entry(path: Path) -> bool:
    """Any user can create an entry in `/dev/shm`, so another user's is ignored."""
    with contextlib.suppress(OSError):
        return path.lstat().st_uid == os.getuid()
    return False

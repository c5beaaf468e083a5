"""Each job's own directory beside the standing hosts' sockets.

It holds the job's assignment, the socket of any pool of its own, and a flag for each host that has
yet to close the job's files. A lost job may start again on the same hosts only once all are clear.
"""

import contextlib
import os
import shutil
import time
from pathlib import Path

ASSIGNMENT_NAME = "assignment"
FLAGS_NAME = "open-hosts"
RELEASE_TIMEOUT_S = 5.0
POLL_INTERVAL_S = 0.01
_PREFIX = "job-"
_BLOB_SHARING_NAME = "shares-blobs"
_PID_BITS = 24  # Linux's pids have at most 22.


def record_blob_sharing(hosts_directory: Path) -> None:
    """Tell the jobs that these hosts and their pool use `BlobConnection`, whatever a job's size."""
    (hosts_directory / _BLOB_SHARING_NAME).touch()


def has_blob_sharing(hosts_directory: Path) -> bool:
    return (hosts_directory / _BLOB_SHARING_NAME).exists()


def create_job_directory(hosts_directory: Path) -> int:
    """Return an id that no earlier job had, and that ends in the pid of the calling coordinator."""
    job_id = int.from_bytes(os.urandom(4)) << _PID_BITS | os.getpid()
    get_job_directory(hosts_directory, job_id).mkdir()
    return job_id


def get_job_directory(hosts_directory: Path, job_id: int) -> Path:
    return hosts_directory / f"{_PREFIX}{job_id}"


def list_job_ids(hosts_directory: Path) -> list[int]:
    return [int(path.name.removeprefix(_PREFIX)) for path in hosts_directory.glob(f"{_PREFIX}*")]


def set_host_flags(job_directory: Path, host_count: int) -> None:
    (job_directory / FLAGS_NAME).write_bytes(b"\1" * host_count)


def clear_host_flag(job_directory: Path, host: int) -> None:
    with contextlib.suppress(OSError), (job_directory / FLAGS_NAME).open("r+b", 0) as file:
        os.pwrite(file.fileno(), b"\0", host)


def has_open_host(job_directory: Path) -> bool:
    try:
        return any((job_directory / FLAGS_NAME).read_bytes())
    except FileNotFoundError:  # No host has seen the job, or all have been killed.
        return False


def release_job(hosts_directory: Path, coordinator_pid: int, was_killed: bool) -> bool:
    """Delete the directory of an ended coordinator's job. Return whether every host has left it.

    Only a coordinator that `was_killed` has not waited for the hosts itself.
    """
    is_released = hosts_directory.exists()
    deadline_s = time.monotonic() + RELEASE_TIMEOUT_S * was_killed
    for job_id in list_job_ids(hosts_directory):
        if job_id % (1 << _PID_BITS) == coordinator_pid:
            directory = get_job_directory(hosts_directory, job_id)
            while (is_open := has_open_host(directory)) and time.monotonic() < deadline_s:
                time.sleep(POLL_INTERVAL_S)
            is_released &= not is_open
            shutil.rmtree(directory, ignore_errors=True)
    return is_released

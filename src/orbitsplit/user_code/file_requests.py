"""How a worker's process asks the launcher for a file that was not sent with its job.

It writes a `FileRequest` into its session's directory of requests, and waits. The Dask worker publishes
the request, stores the launcher's reply in the mirror, and renames the request.
"""

import contextlib
import hashlib
import os
import time
from pathlib import Path
from typing import Literal

import msgspec

from orbitsplit.errors import JobError
from orbitsplit.records.files import write_atomically
from orbitsplit.records.opened_files import OpenedFile
from orbitsplit.user_code.written_paths import record_written_path

PENDING_SUFFIX, ANSWERED_SUFFIX = ".pending", ".answered"
REPLY_TIMEOUT_S = 600.0
POLL_INTERVAL_S = 0.01
# The modification times that mark a mirror's sent files
PLACEHOLDER_TIME_NS = 1 * 10**9  # It is empty, because its directory has only been listed.
UNCHANGED_TIME_NS = 2 * 10**9
CHANGED_TIME_NS = 3 * 10**9  # on the launcher's machine, since the command's start

_answered_stems: set[str] = set()
_read_status = os.stat  # A mirror replaces that function by one which calls this module.

RequestKind = Literal["file", "listing", "module", "record", "write", "writer"]


class FileRequest(msgspec.Struct):
    """A `module` is the Python files of each path. A `record` reports `opened_file` to the launcher.

    A `write` announces one. The reply to `writer` has an entry for each path that the command's code has written.
    """

    kind: RequestKind
    root: str  # of the mirror
    paths: list[str]  # on the launcher's machine
    written_paths: list[str]  # by the job's code, so the launcher's are not sent
    opened_file: OpenedFile | None = None
    nonce: bytes = b""  # Equal requests share one reply.


class MirrorEntry(msgspec.Struct):
    path: str
    content: bytes | None  # None for a directory
    modification_time_ns: int = UNCHANGED_TIME_NS


def wait_for_reply(request: FileRequest, directory: str) -> None:
    """All processes of a machine share one reply. Raise JobError if the launcher sends none."""
    content = msgspec.msgpack.encode(request)
    stem = f"{directory}/{hashlib.sha256(content).hexdigest()}"
    if stem in _answered_stems:  # A spread job outlives its session if the Dask scheduler is lost.
        return
    deadline_s = time.monotonic() + REPLY_TIMEOUT_S
    if not os.access(stem + ANSWERED_SUFFIX, os.F_OK):
        with contextlib.suppress(FileNotFoundError):
            write_atomically(Path(stem + PENDING_SUFFIX), content)
    while not os.access(stem + ANSWERED_SUFFIX, os.F_OK):
        if time.monotonic() > deadline_s or not os.access(directory, os.F_OK):
            raise JobError(
                f"a worker cannot reach the launcher to ask for {', '.join(request.paths)}; "
                "resume the job when the Dask scheduler answers"
            )
        time.sleep(POLL_INTERVAL_S)
    _answered_stems.add(stem)


def store_reply(request_path: Path, entries: list[MirrorEntry]) -> None:
    """Replace only placeholders, because a running job may have read any other file."""
    request = msgspec.msgpack.decode(request_path.read_bytes(), type=FileRequest)
    for entry in entries:
        if request.kind == "writer":
            record_written_path(request_path.parent, entry.path)
            continue
        path = Path(request.root + entry.path)
        (path if entry.content is None else path.parent).mkdir(parents=True, exist_ok=True)
        if entry.content is not None and not has_content(str(path)):
            staged_path = request_path.with_suffix(".staged")
            staged_path.write_bytes(entry.content)
            os.utime(staged_path, ns=(entry.modification_time_ns,) * 2)
            staged_path.replace(path)
    request_path.replace(request_path.with_suffix(ANSWERED_SUFFIX))


def is_requested_copy(path: str) -> bool:
    """Return whether a mirror's `path` is a sent file that no code has modified."""
    with contextlib.suppress(OSError):
        return _read_status(path).st_mtime_ns in (UNCHANGED_TIME_NS, CHANGED_TIME_NS)
    return False


def has_content(path: str) -> bool:
    """Return whether a mirror's `path` exists and is no placeholder."""
    try:
        return _read_status(path).st_mtime_ns != PLACEHOLDER_TIME_NS
    except OSError:
        return False

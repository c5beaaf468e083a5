"""Finds the inputs among the files that a job opens in the directories of `files.external`.

Those directories also hold caches and logs. So a file that is opened for writing, or modified while
the command runs, is output, whichever library, process or job has written it.
"""

import contextlib
import hashlib
import os
from pathlib import Path

from orbitsplit.records.layout import SNAPSHOT_INPUT_LOG
from orbitsplit.user_code.snapshot import EXTERNAL_PREFIX, decode_inputs

OUTPUT = "output"  # in place of a digest
LISTED_SAMPLE_COUNT = 256  # 64 MiB of a file that `files.external` lists
OPENED_SAMPLE_COUNT = 16  # 4 MiB of one in a listed directory
_SAMPLE_BYTE_COUNT = 1 << 18
_MAX_FILE_COUNT = 1000  # of a process. Each can cost a sync.


class ExternalFiles:
    def __init__(self, external_paths: list[str], start_time_ns: int) -> None:
        real_paths = map(os.path.realpath, external_paths)
        self._prefixes = tuple(f"{path}/" for path in {*external_paths, *real_paths})
        self._start_time_ns = start_time_ns
        self._digests: dict[str, str] = {}  # as last returned, by the launcher's path
        self._opened_names: set[str] = set()
        self._writable_names: set[str] = set()

    def add_file(self, name: str, path: str, flags: int) -> None:
        """The code opens `path`, which may be a link to the launcher's `name`, or a copy of it."""
        if not self._prefixes or (
            name not in self._digests and len(self._digests) >= _MAX_FILE_COUNT
        ):
            return
        if name.startswith(self._prefixes) or os.path.realpath(name).startswith(self._prefixes):
            with contextlib.suppress(OSError):
                if os.path.isfile(name) and os.path.samefile(name, path):
                    self._digests.setdefault(name, "")
                    self._opened_names.add(name)
                    if flags & os.O_ACCMODE != os.O_RDONLY:
                        self._writable_names.add(name)

    def take_changes(self) -> dict[str, str]:
        """Return the new rows of the input log, for the files opened since the last call."""
        names, self._opened_names = self._opened_names, set()
        changes = {}
        for name in list(names):
            previous = self._digests[name]
            digest = OUTPUT if self._is_output(name) else previous or hash_samples(name)
            if digest and digest != previous:
                changes[EXTERNAL_PREFIX + name] = self._digests[name] = digest
        return changes

    def find_outputs(self, rows: dict[str, str]) -> dict[str, str]:
        """Return the `rows` of the input log that have become output, as by a native write."""
        return {
            EXTERNAL_PREFIX + name: OUTPUT
            for name in select_external_inputs(rows)
            if self._is_output(name)
        }

    def _is_output(self, name: str) -> bool:
        with contextlib.suppress(OSError):
            return name in self._writable_names or os.stat(name).st_ctime_ns > self._start_time_ns
        return False


def select_external_inputs(rows: dict[str, str]) -> dict[str, str]:
    """Return the digest of each external input among the `rows` of the input log, by path."""
    return {
        key.removeprefix(EXTERNAL_PREFIX): digest
        for key, digest in rows.items()
        if key.startswith(EXTERNAL_PREFIX) and digest != OUTPUT
    }


def read_sweep_outputs(jobs_directory: Path) -> set[str]:
    """Return the real path of each external file that any job of a sweep has logged as output."""
    rows: set[tuple[str, str]] = set()
    for log_path in jobs_directory.glob(f"*/{SNAPSHOT_INPUT_LOG}"):
        with contextlib.suppress(OSError):
            rows.update(*(row.items() for _, row in decode_inputs(log_path.read_bytes())))
    keys = (key for key, digest in rows if digest == OUTPUT)
    return {os.path.realpath(key.removeprefix(EXTERNAL_PREFIX)) for key in keys}


def hash_samples(path: str, sample_count: int = OPENED_SAMPLE_COUNT) -> str | None:
    """Return the SHA-256 of a file's size and of evenly spaced blocks, which cover a small file."""
    if not os.path.isfile(path):
        return None
    with contextlib.suppress(OSError), open(path, "rb") as stream:
        byte_count = os.fstat(stream.fileno()).st_size
        digest = hashlib.sha256(str(byte_count).encode())
        step = max(byte_count // sample_count, _SAMPLE_BYTE_COUNT)
        for offset in (*range(0, byte_count, step), max(byte_count - _SAMPLE_BYTE_COUNT, 0)):
            digest.update(os.pread(stream.fileno(), _SAMPLE_BYTE_COUNT, offset))
        return digest.hexdigest()
    return None

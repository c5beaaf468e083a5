"""Lists the files of `files.external`, with a fingerprint that can show each one unchanged."""

import contextlib
import hashlib
import os
import stat
from collections.abc import Iterable, Iterator

from orbitsplit.user_code.selection import MARKED_REASONS

_SAMPLE_BYTE_COUNT = 1 << 18
_SAMPLE_COUNT = 256  # They cover a file of 64 MiB.
_FORMAT_6_SAMPLE_COUNT = 16  # of a file that a job of that format has opened
# A command or a process hashes at most this much. Further files get their size and mtime.
MAX_HASHED_BYTE_COUNT = 256 << 20
_MIN_CHARGED_BYTE_COUNT = 32 << 10  # An open costs about as much as hashing those.
_STAMP_SEPARATOR = ":"
_IGNORED_NAMES = (".git", "__pycache__")


class Fingerprinter:
    """A fingerprint is a hash of a file's whole content, or else its size and modification time."""

    def __init__(self) -> None:
        self._remaining_byte_count = MAX_HASHED_BYTE_COUNT

    def compute_fingerprint(self, path: str) -> str | None:
        """That of a directory is a hash of its names. Return None for any other kind of path."""
        with contextlib.suppress(OSError):
            status = os.stat(path)
            if stat.S_ISDIR(status.st_mode):
                return _hash_names(path)
            if stat.S_ISREG(status.st_mode):
                byte_count = max(status.st_size, _MIN_CHARGED_BYTE_COUNT)
                if byte_count > min(self._remaining_byte_count, _SAMPLE_COUNT * _SAMPLE_BYTE_COUNT):
                    return _format_stamp(status)
                self._remaining_byte_count -= byte_count
                return hash_samples(path) or _format_stamp(status)
        return None


def has_fingerprint(path: str, fingerprint: str) -> bool:
    """Return False if `path` is absent or unreadable, because nothing then shows it unchanged."""
    with contextlib.suppress(OSError):
        if _STAMP_SEPARATOR in fingerprint:
            return _format_stamp(os.stat(path)) == fingerprint
        if os.path.isdir(path):
            return _hash_names(path) == fingerprint
    counts = _SAMPLE_COUNT, _FORMAT_6_SAMPLE_COUNT
    return any(hash_samples(path, count) == fingerprint for count in counts)


def create_listing(external_path: str, study_directory: str) -> dict[str, str]:
    """Return each file's fingerprint by its path. The smallest files are hashed first."""
    byte_counts = {}
    for path in iterate_external_files([external_path], study_directory):
        with contextlib.suppress(OSError):
            byte_counts[path] = os.stat(path).st_size
    fingerprinter = Fingerprinter()
    return {
        path: fingerprint
        for path in sorted(byte_counts, key=lambda path: (byte_counts[path], path))
        if (fingerprint := fingerprinter.compute_fingerprint(path))
    }


def iterate_external_files(external_paths: Iterable[str], study_directory: str) -> Iterator[str]:
    """Omit the study, whose snapshot is compared, and the runs and environments below a path."""
    roots = sorted(external_paths)
    yield from filter(os.path.isfile, roots)
    pending, visited = roots[::-1], {os.path.realpath(study_directory)}
    while pending:
        if (real_path := os.path.realpath(directory := pending.pop())) in visited:
            continue
        visited.add(real_path)
        try:
            with os.scandir(directory) as scan:
                entries = {entry.name: entry for entry in scan if entry.name not in _IGNORED_NAMES}
        except OSError:
            continue
        if directory in roots or not any(entries.keys() >= set(names) for names in MARKED_REASONS):
            for _, entry in sorted(entries.items()):
                with contextlib.suppress(OSError):  # a loop of symbolic links
                    if entry.is_dir():
                        pending.append(entry.path)
                    elif entry.is_file():
                        yield entry.path


def hash_samples(path: str, sample_count: int = _SAMPLE_COUNT) -> str | None:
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


def _hash_names(directory: str) -> str:
    return hashlib.sha256(b"/".join(sorted(os.listdir(os.fsencode(directory))))).hexdigest()


def _format_stamp(status: os.stat_result) -> str:
    return f"{status.st_size}{_STAMP_SEPARATOR}{status.st_mtime_ns}"

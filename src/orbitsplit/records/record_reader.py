"""Reads a run's whole files, and compares each with its checksum (journal/record-checksums.md).

A job lists its files in `checksums.sha256`. A file that the launcher writes travels without that
list, so it begins with an embedded checksum of its remaining bytes. A file that has neither, as in
a run of an earlier format, is read as it is.
"""

import functools
import hashlib
import re
from pathlib import Path

from orbitsplit.errors import InputError
from orbitsplit.records import layout
from orbitsplit.records.files import read_file

LINE_PATTERN = re.compile(rb"([0-9a-f]{64})  ([!-~]+)\n")  # of `checksums.sha256`
MISMATCH_TEXT = "differs from its SHA-256"
# A continued job keeps these. It writes every other file again, or appends to it.
PERSISTENT_PREFIXES = (
    *(f"{layout.VERSION_DIRECTORY}/", f"{layout.AUDIT_DIRECTORY}/", f"{layout.PAYLOAD_DIRECTORY}/"),
    *(layout.RUN_FILE, layout.ARRIVALS_FILE, layout.MIGRATED_SUM_FILE),
)

_JSON_HEADER = b'{"content_sha256": "%b",'  # It replaces the object's opening brace.
_TOML_HEADER = b"# content_sha256: %b\n"
# The second alternative recognises a JSON header whose key is damaged.
_HEADER_START = re.compile(rb'\{\s*"content_sha256"|\{".{14}": "[0-9a-f]{64}",|# content_sha256')
_FAILED_STATUS = re.compile(rb'"status": ?"failed"')
_MAX_READ_COUNT = 3


class DamagedRecordError(InputError):
    """A file of a run differs from the checksum that its writer computed."""


def embed_checksum(content: bytes) -> bytes:
    """Return TOML or a JSON object with its SHA-256 in front. An empty object has no value to check."""
    if content.strip() == b"{}":
        return content
    if content.startswith(b"{"):
        return _JSON_HEADER % _hash_content(content) + content[1:]
    return _TOML_HEADER % _hash_content(content) + content


def strip_checksum(content: bytes) -> bytes | None:
    """Return the argument of `embed_checksum`, or None if `content` is damaged."""
    if not _HEADER_START.match(content):
        return content
    if content.startswith(b"{"):
        original = b"{" + content[len(_JSON_HEADER % bytes(64)) :]
    else:
        original = content[len(_TOML_HEADER % bytes(64)) :]
    return original if embed_checksum(original) == content else None


def read_record(run_directory: Path, name: str) -> bytes:
    """Return the content of the file `name`, without an embedded checksum.

    Raise DamagedRecordError if it differs from its checksum, and OSError if it is unreadable.
    """
    path = run_directory / name
    # A writer lists a file before it replaces it, so only a former content can lack its line.
    for _ in range(_MAX_READ_COUNT):
        content = read_file(path)
        if (original := strip_checksum(content)) is None:
            raise _create_error(path, name, ", which is on its first line")
        digests = _find_digests(run_directory, name, content)
        if not digests or _hash_content(content) in digests:
            return original
        _parse_checksums.cache_clear()
    raise _create_error(path, name, f" in {layout.CHECKSUM_FILE}")


def check_records(run_directory: Path, *names: str) -> None:
    """Raise DamagedRecordError for the first of the files `names` that exists and is damaged."""
    for name in names:
        if (run_directory / name).is_file():
            read_record(run_directory, name)


def _find_digests(run_directory: Path, name: str, content: bytes) -> list[bytes]:
    """Return each SHA-256 that a writer has listed, since a kill can follow any of those lines."""
    digests = _read_checksums(run_directory)
    if name == layout.SUMMARY_FILE and _FAILED_STATUS.search(content):
        return []  # Only a complete job's is listed, and the launcher can replace that by a failure.
    is_final = (
        name.startswith(PERSISTENT_PREFIXES)
        or name == layout.SUMMARY_FILE
        or (layout.SUMMARY_FILE.encode() in digests and _has_listed_summary(run_directory))
    )
    return digests.get(name.encode(), []) if is_final else []


def _has_listed_summary(run_directory: Path) -> bool:
    try:
        return not _FAILED_STATUS.search(read_file(run_directory / layout.SUMMARY_FILE))
    except FileNotFoundError:
        return False


def _read_checksums(run_directory: Path) -> dict[bytes, list[bytes]]:
    try:
        status = (path := run_directory / layout.CHECKSUM_FILE).stat()
        return _parse_checksums(path, (status.st_ino, status.st_size, status.st_ctime_ns))
    except FileNotFoundError:
        return {}


@functools.lru_cache(maxsize=4)
def _parse_checksums(path: Path, stamp: tuple[int, int, int]) -> dict[bytes, list[bytes]]:
    """Parse the list once for all versions of a run. `stamp` is part of the cache's key only."""
    digests: dict[bytes, list[bytes]] = {}
    for digest, name in LINE_PATTERN.findall(read_file(path)):
        digests.setdefault(name, []).append(digest)
    return digests


def _hash_content(content: bytes) -> bytes:
    return hashlib.sha256(content).hexdigest().encode()


def _create_error(path: Path, name: str, location: str) -> DamagedRecordError:
    """Like that of any failed read it has a cause, by which a worker tells its disk's faults."""
    error = DamagedRecordError(f"{path} {MISMATCH_TEXT}{location}. {_get_remedy(name)}")
    error.__cause__ = ValueError(f"it {MISMATCH_TEXT}")
    return error


def _get_remedy(name: str) -> str:
    if name == layout.SUMMARY_FILE:
        return "Restore it from a copy, or delete it and resume the job with the same build"
    if name == layout.SCENARIO_FILE:
        return "Restore it from a copy, or repeat the job's command with --resume, which writes it"
    if name.startswith(f"{layout.VERSION_DIRECTORY}/"):
        return "`orbitsplit recover` rebuilds it"
    return "Restore it from a copy"

"""A snapshot's manifest, the stores that hold its bytes, and its record in a run directory.

Every path is the absolute one of the launcher's machine. A store names each file by its SHA-256.
"""

import contextlib
import hashlib
import json
import os
import uuid
import zipfile
from collections.abc import Iterable, Iterator, Mapping
from pathlib import Path
from typing import IO

import msgspec

from orbitsplit.errors import InputError
from orbitsplit.records.files import (
    FORMAT_VERSION,
    add_path_to_errors,
    sync_directory,
    unshare_files,
    write_atomically,
)
from orbitsplit.records.layout import SNAPSHOT_INPUT_LOG, SNAPSHOT_MANIFEST_FILE, SNAPSHOT_STORE
from orbitsplit.records.permissions import OWNER_ACCESS, Access, create_file, read_access
from orbitsplit.records.record_reader import (
    MISMATCH_TEXT,
    DamagedRecordError,
    embed_checksum,
    read_record,
    strip_checksum,
)

STORE_KIND = "store"  # of the `PrivateDirectory` with all bytes of a command's snapshots
LISTED = "listed"  # in place of a SHA-256, for an input that is a directory
ABSENT = "absent"  # likewise, for a path that the code has looked for in vain
EXTERNAL_PREFIX = "external:"  # in the input log, before a path outside the snapshot
WILDCARD = "*"  # `DIRECTORY/*SUFFIX` stands for the entries that have no placeholder of their own.
_BLOCK_BYTE_COUNT = 1 << 20

Source = Path | zipfile.Path


class FileEntry(msgspec.Struct, frozen=True, omit_defaults=True):
    sha256: str
    byte_count: int
    is_executable: bool = False
    modification_time_ns: int = 0  # Code may choose the newest file, or test a cache's age.
    is_private: bool = False  # Not every user can read it.


class Snapshot(msgspec.Struct, frozen=True, kw_only=True):
    format_version: int = FORMAT_VERSION
    record_id: str = ""  # It stays while the job is continued, and so do the job's inputs.
    directory: str  # `files.directory`
    named_files: dict[str, str] = {}  # by the dotted key of a factory or of an argument
    links: dict[str, str] = {}  # the target of each module that is a symbolic link
    import_directories: list[str] = []  # The last is the launcher's working directory.
    files: dict[str, FileEntry] = {}
    directories: list[str] = []
    omitted: dict[str, str] = {}  # the reason, by path. That of a directory ends in a slash.
    quoted_files: list[str] = []  # that a string literal of the factories' modules names
    patterns: list[str] = []  # those literals' last components that look like glob patterns
    external: list[str] = []
    external_digests: dict[str, str] = {}  # of samples of those that are files
    private_directories: list[str] = []  # that exclude a user whom `directory` admits


def copy_content(source: IO[bytes], target: Path, access: Access, sync: bool = False) -> str:
    """Return the SHA-256 of the copied bytes."""
    digest = hashlib.sha256()
    with add_path_to_errors(target), create_file(target, access) as stream:
        while block := source.read(_BLOCK_BYTE_COUNT):
            digest.update(block)
            stream.write(block)
        if sync:
            stream.flush()
            os.fsync(stream.fileno())
    return digest.hexdigest()


def restore_file(sources: Iterable[Source], digest: str, target: Path, sync: bool = False) -> bool:
    """Copy the first of `sources` that has the SHA-256 `digest`. Return whether there is one."""
    for source in sources:
        try:
            stream = source.open("rb")
        except OSError:
            continue
        with stream:
            access = read_access(stream.fileno()) if isinstance(source, Path) else OWNER_ACCESS
            if copy_content(stream, target, access, sync) == digest:
                return True
    target.unlink(missing_ok=True)
    return False


def open_store(path: Path) -> Source:
    return zipfile.Path(path) if path.is_file() else path


def encode_json(content: object) -> bytes:
    """Unlike msgspec, `json` accepts the name of a file that is not UTF-8."""
    return json.dumps(msgspec.to_builtins(content)).encode()


def read_snapshot(run_directory: Path) -> Snapshot | None:
    """Return None for a job without a factory, or of format 4 or earlier."""
    path = run_directory / SNAPSHOT_MANIFEST_FILE
    try:
        return msgspec.convert(
            json.loads(read_record(run_directory, SNAPSHOT_MANIFEST_FILE)), Snapshot
        )
    except (FileNotFoundError, NotADirectoryError):
        return None
    except DamagedRecordError:
        raise
    except (OSError, ValueError, msgspec.ValidationError) as error:
        raise InputError(f"{path}: {error}") from error


def write_snapshot(
    run_directory: Path, snapshot: Snapshot, inputs: Mapping[str, str], stores: Iterable[Path]
) -> None:
    """Record `snapshot`, and the `inputs` that the job has from earlier attempts or its source."""
    (run_directory / SNAPSHOT_STORE).mkdir(parents=True, exist_ok=True)
    sync_directory(run_directory)
    unshare_files([run_directory / SNAPSHOT_INPUT_LOG])
    record_inputs(run_directory, snapshot.record_id, inputs, stores)
    write_atomically(
        run_directory / SNAPSHOT_MANIFEST_FILE, embed_checksum(encode_json(snapshot)), sync=True
    )


def encode_inputs(record_id: str, inputs: Mapping[str, str]) -> bytes:
    """Return a line of the log. It begins with its separator, in case a kill truncated the last."""
    return b"\n" + embed_checksum(encode_json({"record_id": record_id, "sha256": dict(inputs)}))


def decode_inputs(
    content: bytes, path: Path | str = SNAPSHOT_INPUT_LOG
) -> Iterator[tuple[str, dict[str, str]]]:
    """Omit a truncated line, which lacks its closing braces. Raise InputError for a changed one."""
    for number, line in enumerate(content.splitlines(), 1):
        is_damaged = strip_checksum(line) is None or not line.startswith(b'{"')
        if is_damaged and b"}" in line[-2:]:
            raise DamagedRecordError(
                f"line {number} of {path} {MISMATCH_TEXT}. Restore it from a copy"
            )
        with contextlib.suppress(ValueError, KeyError, TypeError):
            row = json.loads(line)
            yield row["record_id"], row["sha256"]


def read_inputs(run_directory: Path, record_id: str) -> dict[str, str]:
    """Return the SHA-256 of each file that the job has opened, `LISTED` or `ABSENT`, by path."""
    rows = read_input_log(run_directory / SNAPSHOT_INPUT_LOG, record_id).items()
    return {path: digest for path, digest in rows if not path.startswith(EXTERNAL_PREFIX)}


def read_input_log(path: Path, record_id: str) -> dict[str, str]:
    inputs: dict[str, str] = {}
    with contextlib.suppress(FileNotFoundError):
        for row_id, row in decode_inputs(path.read_bytes(), path):
            inputs |= row if row_id == record_id else {}
    return inputs


def record_inputs(
    run_directory: Path, record_id: str, inputs: Mapping[str, str], stores: Iterable[Path]
) -> None:
    """Copy the bytes of `inputs` into the run directory, and then log the new ones."""
    store, stores = run_directory / SNAPSHOT_STORE, list(stores)
    digests = {digest for path, digest in inputs.items() if not path.startswith(EXTERNAL_PREFIX)}
    digests -= {LISTED, ABSENT, *os.listdir(store)}
    for digest in digests:
        temporary_path = store / f".{uuid.uuid4().hex}.tmp"
        if restore_file((other / digest for other in stores), digest, temporary_path, sync=True):
            temporary_path.replace(store / digest)
    if digests:
        sync_directory(store)
    log_path = run_directory / SNAPSHOT_INPUT_LOG
    if added := dict(inputs.items() - read_input_log(log_path, record_id).items()):
        with log_path.open("ab") as stream:
            stream.write(encode_inputs(record_id, added))
            stream.flush()
            os.fsync(stream.fileno())
        sync_directory(store.parent)

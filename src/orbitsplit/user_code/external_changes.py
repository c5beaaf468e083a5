"""Compares a stored job's files outside its snapshot with their present state.

A file that cannot be shown unchanged counts as changed, because a wrong refusal names its remedy,
whereas a stale model goes unnoticed.
"""

import contextlib
import fnmatch
import functools
import json
import os
import re
import socket
from collections.abc import Iterable, Iterator
from pathlib import Path

from orbitsplit.errors import InputError
from orbitsplit.records.files import write_atomically
from orbitsplit.records.layout import JOB_DIRECTORY, SNAPSHOT_INPUT_LOG, SNAPSHOT_LISTING_FILE
from orbitsplit.records.record_reader import DamagedRecordError, embed_checksum, read_record
from orbitsplit.user_code.external_files import (
    HOST_SEPARATOR,
    OUTPUT,
    OUTPUT_PREFIX,
    UNMODIFIED,
    select_outputs,
    select_reads,
)
from orbitsplit.user_code.external_listing import create_listing, has_fingerprint
from orbitsplit.user_code.snapshot import (
    Snapshot,
    decode_inputs,
    encode_json,
    read_input_log,
    record_inputs,
)

_DATABASE_SUFFIX = re.compile("-(journal|wal|shm)$")  # SQLite creates those beside a database.
Listings = dict[str, dict[str, str]]  # the fingerprints of each external path's files


class ExternalState:
    """The external files as one command finds them. It reads each once for all its jobs."""

    def __init__(self) -> None:
        self._create_listing = functools.cache(create_listing)
        self._has_fingerprint = functools.cache(has_fingerprint)
        self._read_sweep_outputs = functools.cache(_read_sweep_outputs)

    def write_listings(self, run_directory: Path, snapshot: Snapshot) -> None:
        """Omit the job's earlier output, which `retract_outputs` must not take for an input."""
        outputs = select_outputs(_read_rows(run_directory, snapshot))
        listings = {
            root: {
                path: fingerprint
                for path, fingerprint in self._create_listing(root, snapshot.directory).items()
                if not outputs or os.path.realpath(path) not in outputs
            }
            for root in filter(os.path.exists, snapshot.external)  # Others are only on workers.
        }
        if snapshot.external:
            write_atomically(
                run_directory / SNAPSHOT_LISTING_FILE,
                embed_checksum(encode_json(listings)),
                sync=True,
            )

    def list_changes(
        self, run_directory: Path, snapshot: Snapshot, exclude: Iterable[str]
    ) -> Iterator[str]:
        """`snapshot` is the stored one. `exclude` has the patterns of files that are no inputs."""
        rows = _read_rows(run_directory, snapshot)
        if not (changes := dict(self._find_changes(run_directory, snapshot, rows))):
            return
        outputs, parent = select_outputs(rows), run_directory.absolute().parent
        if parent.name == JOB_DIRECTORY:  # The jobs of a sweep share their caches.
            outputs |= self._read_sweep_outputs(parent)
        outputs |= {str(directory) for path in outputs for directory in Path(path).parents}
        for path, change in sorted(changes.items()):
            real_path = os.path.realpath(path)
            if outputs.isdisjoint((real_path, _DATABASE_SUFFIX.sub("", real_path))) and (
                not _is_excluded(path, exclude, snapshot.directory)
            ):
                yield f"the external file {path} {change} (if it is no input, list it in files.exclude)"

    def _find_changes(
        self, run_directory: Path, snapshot: Snapshot, rows: dict[str, str]
    ) -> Iterator[tuple[str, str]]:
        listings = _read_listings(run_directory)
        for root, stored in listings.items():
            current = self._create_listing(root, snapshot.directory)
            yield from ((path, "is new") for path in current.keys() - stored.keys())
            for path, fingerprint in stored.items():
                if current.get(path) != fingerprint:
                    yield from self._compare_file(path, fingerprint)
        for path, value in select_reads(rows).items():
            fingerprint, _, host = value.partition(HOST_SEPARATOR)
            if os.path.isdir(path) and any(map(Path(path).is_relative_to, listings)):
                continue  # The listing names the entries that differ.
            # Another machine's file may never have been here. Format 6 names no machine.
            if host == socket.gethostname() or os.path.exists(path if host else Path(path).parent):
                yield from self._compare_file(path, fingerprint)

    def _compare_file(self, path: str, fingerprint: str) -> Iterator[tuple[str, str]]:
        if not self._has_fingerprint(path, fingerprint):
            yield path, "has changed" if os.path.exists(path) else "is absent"


def copy_outputs(log_path: Path, run_directory: Path, snapshot: Snapshot) -> None:
    """Log the outputs of tasks that keep no record, such as a model's check, as the job's own."""
    rows = {OUTPUT_PREFIX + path: OUTPUT for path in _read_outputs(log_path)}
    record_inputs(run_directory, snapshot.record_id, rows, ())


def retract_outputs(run_directory: Path, snapshot: Snapshot) -> None:
    """After an attempt, make inputs of the files that it has opened for writing but not modified."""
    if outputs := select_outputs(_read_rows(run_directory, snapshot)):
        rows = {
            OUTPUT_PREFIX + real_path: UNMODIFIED
            for listing in _read_listings(run_directory).values()
            for path, fingerprint in listing.items()
            if (real_path := os.path.realpath(path)) in outputs
            and has_fingerprint(path, fingerprint)
        }
        record_inputs(run_directory, snapshot.record_id, rows, ())


def _is_excluded(path: str, patterns: Iterable[str], study_directory: str) -> bool:
    """A pattern matches the file's name. With a slash, it matches its path or that of an ancestor."""
    for pattern in (os.path.normpath(pattern.removesuffix("/**")) for pattern in patterns):
        if "/" in pattern:
            pattern = os.path.normpath(os.path.join(study_directory, pattern))
            if any(fnmatch.fnmatchcase(path, pattern + suffix) for suffix in ("", "/*")):
                return True
        elif fnmatch.fnmatchcase(os.path.basename(path), pattern):
            return True
    return False


def _read_rows(run_directory: Path, snapshot: Snapshot) -> dict[str, str]:
    return read_input_log(run_directory / SNAPSHOT_INPUT_LOG, snapshot.record_id)


def _read_listings(run_directory: Path) -> Listings:
    """A job of format 6 or earlier has none."""
    path = run_directory / SNAPSHOT_LISTING_FILE
    try:
        return dict(json.loads(read_record(run_directory, SNAPSHOT_LISTING_FILE)))
    except FileNotFoundError:
        return {}
    except DamagedRecordError:
        raise
    except (OSError, ValueError) as error:
        raise InputError(f"{path}: {error}") from error


def _read_outputs(log_path: Path) -> set[str]:
    with contextlib.suppress(OSError):
        lines = decode_inputs(log_path.read_bytes(), log_path)
        return select_outputs({key: value for _, row in lines for key, value in row.items()})
    return set()


def _read_sweep_outputs(jobs_directory: Path) -> set[str]:
    return set().union(*map(_read_outputs, jobs_directory.glob(f"*/{SNAPSHOT_INPUT_LOG}")))

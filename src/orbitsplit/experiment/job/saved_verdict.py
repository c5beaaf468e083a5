"""A run's `verdict.json`, which is valid only while the records and the checker are unchanged."""

import contextlib
import hashlib
import json
import os
import re
from collections.abc import Callable
from functools import partial
from pathlib import Path
from typing import TYPE_CHECKING, Any

from orbitsplit.errors import InputError
from orbitsplit.experiment.job.output_directory import read_json, write_json
from orbitsplit.records.files import KnownDigests, hash_unless_known
from orbitsplit.records.layout import (
    BACKUP_DIRECTORY,
    CHECKPOINT_DIRECTORY,
    CHECKSUM_FILE,
    FIGURE_DIRECTORY,
    MEASURES_FILE,
    REPORT_FILE,
    REWOUND_DIRECTORY,
    SCENARIO_FILE,
    TRASH_DIRECTORY,
    VERDICT_FILE,
)
from orbitsplit.records.ownership import list_entries
from orbitsplit.records.record_reader import MISMATCH_TEXT, read_record
from orbitsplit.threads import map_file_names

if TYPE_CHECKING:
    from orbitsplit.verify import Verdict

DIGEST_KEY = "evidence_sha256"
CHECKSUM_KEY = "content_sha256"  # of the file's other keys

# The checker reads none of these entries of a run directory, nor any hidden one.
_IGNORED_NAMES = frozenset(
    (
        FIGURE_DIRECTORY,
        CHECKPOINT_DIRECTORY,
        CHECKSUM_FILE,
        REWOUND_DIRECTORY,
        TRASH_DIRECTORY,
        MEASURES_FILE,
        REPORT_FILE,
        VERDICT_FILE,
    )
)
# A cluster's worker verifies a job under its own paths to the input files.
_PATH_SETTING = re.compile(rb"^\w*(path|factory) = .*$", re.MULTILINE)


def save_verdict(
    run_directory: Path, create_verdict: "Callable[[], Verdict] | None" = None
) -> bool:
    """Verify the run, and write the verdict with the digest of what was judged.

    Return whether it has one. A verdict for which the job's own code was not available, or that names a
    changed file, gets no digest, so it is never reused.
    """
    from orbitsplit.verify import verify_run
    from orbitsplit.verify.audit import UNLOADED_CODE_OMISSION

    digest = compute_evidence_digest(run_directory)  # First: a concurrent change invalidates it.
    verdict = create_verdict() if create_verdict else verify_run(run_directory)
    omissions = [omission for check in verdict.checks for omission in check.omissions]
    is_final = not any(
        omission.startswith(UNLOADED_CODE_OMISSION) or MISMATCH_TEXT in omission
        for omission in omissions
    )
    content = verdict.to_dict() | {DIGEST_KEY: digest if is_final else None}
    write_json(run_directory / VERDICT_FILE, content | {CHECKSUM_KEY: _hash_content(content)})
    return is_final


def load_saved_verdict(
    run_directory: Path, known_digests: KnownDigests | None = None
) -> dict[str, Any] | None:
    """Return the saved `Verdict.to_dict()`, or None if it is absent, unreadable or stale."""
    if verdict := read_intact_verdict(run_directory):
        with contextlib.suppress(OSError):
            if verdict.get(DIGEST_KEY) == compute_evidence_digest(run_directory, known_digests):
                return verdict
    return None


def read_intact_verdict(run_directory: Path) -> dict[str, Any] | None:
    """Return the saved verdict, which may be stale, or None if it is absent or damaged."""
    with contextlib.suppress(InputError):
        verdict = read_json(run_directory / VERDICT_FILE, dict[str, Any])
        if verdict.pop(CHECKSUM_KEY, None) == _hash_content(verdict):
            return verdict
    return None


def load_or_compute_verdict(run: os.PathLike[str]) -> dict[str, Any]:
    """Return the saved verdict if it is current, or else one that executes none of the run's code."""
    from orbitsplit.verify import verify_run

    return load_saved_verdict(Path(run)) or verify_run(run, runs_code=False).to_dict()


def compute_evidence_digest(run_directory: Path, known_digests: KnownDigests | None = None) -> str:
    """Return one SHA-256 of the package's source and of the names and bytes of the run's records.

    A verdict also depends on the code that decodes the records and repeats the merges.
    """
    from orbitsplit.backends.build_identity import SOURCE_DIGEST  # It imports NumPy.

    digest = hashlib.sha256(SOURCE_DIGEST.encode())
    names = sorted(_list_record_names(run_directory))
    hash_record = partial(_hash_record, run_directory, known_digests=known_digests or {})
    file_digests = map_file_names(hash_record, run_directory, names)
    for name, file_digest in zip(names, file_digests, strict=True):
        digest.update(b"%b\0%b" % (os.fsencode(name), file_digest))
    return digest.hexdigest()


def _hash_content(content: dict[str, Any]) -> str:
    return hashlib.sha256(json.dumps(content, default=str).encode()).hexdigest()


def _hash_record(run_directory: Path, name: str, known_digests: KnownDigests) -> bytes:
    """Return no bytes for an unreadable file, which the checker judges."""
    with contextlib.suppress(InputError, OSError):
        path = run_directory / name
        if name == SCENARIO_FILE:
            return hashlib.sha256(_PATH_SETTING.sub(b"", read_record(run_directory, name))).digest()
        return bytes.fromhex(hash_unless_known(path, known_digests.get(name)))
    return b""


def _list_record_names(directory: Path) -> list[str]:
    """Return the scenario and the job's own files that the checker may read, but none of the user's."""
    names = [SCENARIO_FILE]
    for name in list_entries(directory).own:
        if name == BACKUP_DIRECTORY:
            names += (f"{name}/{nested}" for nested in _list_record_names(directory / name))
        elif name.partition("/")[0] not in _IGNORED_NAMES:
            try:
                names += (f"{name}/{file}" for file in os.listdir(f"{directory}/{name}"))
            except (NotADirectoryError, FileNotFoundError):
                names.append(name)
    return [
        name
        for name in names
        if name.rpartition("/")[2][0] != "." and os.path.isfile(f"{directory}/{name}")
    ]

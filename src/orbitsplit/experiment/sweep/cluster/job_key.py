"""Decides whether the files of a worker's attempt belong to a job on the launcher's machine."""

import contextlib
import hashlib
from pathlib import Path

import msgspec

from orbitsplit.backends.build_identity import SOURCE_DIGEST
from orbitsplit.errors import InputError
from orbitsplit.experiment.execution.executor import Task
from orbitsplit.experiment.job.inputs import format_conflicts
from orbitsplit.experiment.job.output_directory import read_json
from orbitsplit.records.layout import INPUTS_FILE, REWIND_FILE, RUN_FILE, SNAPSHOT_INPUT_LOG
from orbitsplit.records.run import COMPLETE_STATUSES, Run
from orbitsplit.records.run_id import claim_run_id, read_run_id
from orbitsplit.user_code.snapshot import Snapshot, decode_inputs, read_snapshot


class JobKey(msgspec.Struct, frozen=True):
    """Attempts whose keys match compute the same result for the same run."""

    directory: str  # at the attempt's start. Another run, on any machine, can have that path too.
    inputs: dict[str, str]  # without `[runtime]`
    start_digest: str  # of orbitsplit's source, the snapshot's id, and the job's earlier records
    instruction_set: str = ""
    run_id: str = ""  # empty up to format 5

    def matches_key(self, other: "JobKey") -> bool:
        return msgspec.structs.replace(other, directory=self.directory) == self


def create_job_key(task: Task) -> JobKey:
    """A checkpoint's copy does not count: it is only a point on the way from the job's records."""
    directory = Path(task.directory)
    inputs = read_json(directory / INPUTS_FILE, dict[str, str])
    paths = [
        directory / RUN_FILE,
        directory / REWIND_FILE,
        *Run(directory).list_manifest_paths()[-1:],
    ]
    parts = [SOURCE_DIGEST.encode(), *(path.read_bytes() for path in paths if path.exists())]
    if snapshot := read_snapshot(directory):
        parts.append(snapshot.record_id.encode())
    return JobKey(
        str(directory.resolve()),
        {key: value for key, value in inputs.items() if not key.startswith("runtime.")},
        hashlib.sha256(msgspec.msgpack.encode(parts)).hexdigest(),
        task.expected_platform.instruction_set if task.expected_platform else "",
        claim_run_id(directory),
    )


def has_read_other_content(run_directory: Path, snapshot: Snapshot) -> bool:
    """Return whether any attempt has read a file whose content differs in `snapshot`.

    The log does not say which attempt that was, so none that a worker has retained may be used.
    """
    path = run_directory / SNAPSHOT_INPUT_LOG
    return any(
        name in snapshot.files and snapshot.files[name].sha256 != digest
        for record_id, inputs in decode_inputs(path.read_bytes() if path.exists() else b"")
        if record_id == snapshot.record_id
        for name, digest in inputs.items()
    )


def is_superseded(key: JobKey, directory: Path) -> bool:
    """Return whether `directory` has the complete result of `key`, or of an extension of it."""
    if not key.run_id or read_run_id(directory) != key.run_id:
        return False
    with contextlib.suppress(InputError):
        return is_complete(directory) and not format_conflicts(
            key.inputs, read_json(directory / INPUTS_FILE, dict[str, str])
        )
    return False


def is_complete(run_directory: Path) -> bool:
    """The summary is written last, after the other files are synced."""
    with contextlib.suppress(InputError, OSError):
        return (Run(run_directory).summary or {}).get("status") in COMPLETE_STATUSES
    return False

"""Reads the checkpoints from which another machine can continue a job, and checks their files."""

import contextlib
import os
import shutil
from collections.abc import Iterator
from pathlib import Path

from orbitsplit.backends.host_files import LogFiles
from orbitsplit.errors import InputError, JobError
from orbitsplit.experiment.job.checkpoint_store import Checkpoint
from orbitsplit.experiment.job.continuation.replay import has_resumed_cold
from orbitsplit.records import layout
from orbitsplit.records.checksums import (
    append_checksums,
    read_checksums,
)
from orbitsplit.records.log import decode_rows, has_intact_frames
from orbitsplit.records.ownership import list_entries
from orbitsplit.records.run import Run
from orbitsplit.simulation.state_files import (
    has_valid_checksum,
    read_blob_file,
    read_checked,
)

_OPTIONAL_NAMES = (layout.REPLAY_FAILURE_FILE, layout.MIGRATED_SUM_FILE)


def list_usable_checkpoints(directory: Path, saved_name: str) -> Iterator[tuple[str, Checkpoint]]:
    """Yield the last first. One that is incomplete, or is no start for an extended job, is omitted."""
    with contextlib.suppress(FileNotFoundError):
        names = filter(str.isdigit, os.listdir(directory / layout.CHECKPOINT_DIRECTORY))
        for name in sorted((name for name in names if name > saved_name), reverse=True):
            with contextlib.suppress(InputError, JobError, OSError):
                checkpoint: Checkpoint = read_checked(
                    LogFiles(directory, 0), format_manifest_name(name), Checkpoint
                )
                if not (checkpoint.is_stopped or _is_undone(directory, checkpoint)):
                    yield name, checkpoint


def _is_undone(directory: Path, checkpoint: Checkpoint) -> bool:
    """Return whether a continuation returns to the time before a fault that `checkpoint` follows."""
    if not checkpoint.has_unplanned_faults:
        return False
    path, byte_count = directory / layout.EVENT_LOG, checkpoint.log_byte_counts[layout.EVENT_LOG]
    return not has_resumed_cold(decode_rows(path, read_frames(path, 0, byte_count)))


def format_manifest_name(checkpoint_name: str) -> str:
    return f"{layout.CHECKPOINT_DIRECTORY}/{checkpoint_name}/{layout.CHECKPOINT_MANIFEST_FILE}"


def list_whole_files(directory: Path) -> list[str]:
    """Return the files, other than versions, that are written at once and so are copied once."""
    payload_names = list_entries(directory, layout.PAYLOAD_DIRECTORY).own
    return [
        layout.RUN_FILE,
        *(name for name in _OPTIONAL_NAMES if (directory / name).exists()),
        *(name for name in payload_names if not os.path.basename(name).startswith(".")),
    ]


def read_frames(path: Path, start: int, stop: int) -> bytes:
    content = read_range(path, start, stop)
    if stop < start or not has_intact_frames(content, stop - start):
        raise JobError(f"{path} lacks valid frames from byte {start} to byte {stop}")
    return content


def read_range(path: Path, start: int, stop: int) -> bytes:
    with path.open("rb") as stream:
        stream.seek(start)
        return stream.read(max(stop - start, 0))


def read_state_file(directory: Path, name: str) -> bytes:
    """Return a checkpoint's file or blob. Raise JobError if it is damaged."""
    if not has_valid_checksum(content := (directory / name).read_bytes()):
        if os.path.dirname(name) != layout.CHECKPOINT_BLOB_DIRECTORY:
            raise JobError(f"{name} fails its CRC-32 check")
        read_blob_file(LogFiles(directory, 0), bytes.fromhex(os.path.basename(name)))  # a large one
    return content


def restore_merged_payloads(directory: Path) -> None:
    """A commit can replace the file of a contribution's id after it was copied."""
    if not (directory / layout.PAYLOAD_DIGEST_DIRECTORY).exists():
        return
    checksums, replaced = read_checksums(directory), dict[str, str]()
    for manifest in Run(directory).manifests:
        for entry in manifest["contributions"]:
            name = f"{layout.PAYLOAD_DIGEST_DIRECTORY}/{entry['payload_digest']}.safetensors"
            if (directory / name).exists():
                id_name = f"{layout.PAYLOAD_DIRECTORY}/{entry['id']}.safetensors"
                (directory / id_name).unlink(missing_ok=True)  # It may be a link into the copy.
                shutil.copyfile(directory / name, directory / id_name)
                replaced |= {id_name: checksums[name]} if name in checksums else {}
    if replaced:
        append_checksums(directory, replaced)

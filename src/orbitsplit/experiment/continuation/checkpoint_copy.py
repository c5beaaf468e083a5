"""The copy of a job's last checkpoint that the launcher keeps while a cluster's worker runs the job.

It is not a run, because it has no `nodes/`. The launcher stores its archives as they arrive, and the
job that continues from it unpacks them. Logs and versions only grow, so each byte travels once.
"""

import contextlib
import os
import shutil
import uuid
import zlib
from collections.abc import Mapping
from pathlib import Path

import msgspec

from orbitsplit.backends.cluster.archive import Archive, compress_content, unpack_files
from orbitsplit.backends.host_files import LogFiles
from orbitsplit.backends.recovery import extract_checkpoint_disks
from orbitsplit.errors import InputError, JobError, RestartError
from orbitsplit.experiment.continuation.installation import create_staging_directory
from orbitsplit.experiment.continuation.received_records import accept_staged_records
from orbitsplit.experiment.continuation.replay import has_resumed_cold
from orbitsplit.experiment.job.checkpoint_store import Checkpoint, CheckpointStore
from orbitsplit.experiment.output_directory import copy_settings, write_json
from orbitsplit.records import layout
from orbitsplit.records.files import FORMAT_VERSION, sync_directory, write_atomically
from orbitsplit.records.layout import find_last_checkpoint
from orbitsplit.records.log import decode_rows
from orbitsplit.records.ownership import list_entries, remove_entries
from orbitsplit.records.run import Run
from orbitsplit.simulation.state_files import decode_checked, read_checked

_DAMAGE_ERRORS = (msgspec.DecodeError, zlib.error, FileNotFoundError)
_OPTIONAL_NAMES = (layout.MACHINE_FILE, layout.REPLAY_FAILURE_FILE, layout.MIGRATED_SUM_FILE)


class CheckpointUpdate(msgspec.Struct):
    name: str
    byte_counts: dict[str, int]  # of each growing file, with this update
    increment: bytes  # an encoded `Archive` of what was appended to those files
    state: bytes  # an encoded `Archive` of the checkpoint's own files


class _SavedState(msgspec.Struct):
    increment_names: list[str]
    state: bytes


def pack_checkpoint(
    directory: Path, byte_counts: Mapping[str, int], saved_name: str = ""
) -> CheckpointUpdate | None:
    """Return the last usable checkpoint after `saved_name`, without the first `byte_counts` of each file."""
    with contextlib.suppress(FileNotFoundError):
        names = filter(str.isdigit, os.listdir(directory / layout.CHECKPOINT_DIRECTORY))
        for name in sorted(names, reverse=True):
            if name > saved_name and (update := _pack_checkpoint(directory, byte_counts, name)):
                return update
    return None


def _pack_checkpoint(
    directory: Path, byte_counts: Mapping[str, int], name: str
) -> CheckpointUpdate | None:
    """Return None if it is incomplete, was deleted meanwhile, or is no start for an extended job."""
    manifest = f"{layout.CHECKPOINT_DIRECTORY}/{name}/{layout.CHECKPOINT_MANIFEST_FILE}"
    try:
        checkpoint: Checkpoint = read_checked(LogFiles(directory, 0), manifest, Checkpoint)
        if checkpoint.is_stopped or _is_undone(directory, checkpoint):
            return None
        increment = {
            path: compress_content(_read_range(directory / path, byte_counts.get(path, 0), size))
            for path, size in checkpoint.log_byte_counts.items()
            if size != byte_counts.get(path)
        }
        sizes = {**byte_counts, **checkpoint.log_byte_counts}
        for path in _list_whole_files(directory, checkpoint.version_count):
            if path not in sizes:
                content = (directory / path).read_bytes()
                increment[path], sizes[path] = compress_content(content), len(content)
        state = {
            path: compress_content((directory / path).read_bytes())
            for path in (*checkpoint.list_paths(), layout.CLOCK_FILE)  # A cold start needs it.
            if path not in sizes
        }
    except (InputError, JobError, OSError):
        return None
    return CheckpointUpdate(name, sizes, *map(msgspec.msgpack.encode, (increment, state)))


class CheckpointCopy:
    """Saves the updates of one job. Those of another attempt replace all earlier ones."""

    def __init__(self, run_directory: Path) -> None:
        self._directory = run_directory / layout.CHECKPOINT_COPY_DIRECTORY
        self.name = find_last_checkpoint(run_directory)
        self._attempt_id = ""
        self._byte_counts: dict[str, int] = {}
        self._increment_names: list[str] = []

    def get_byte_counts(self, attempt_id: str) -> dict[str, int]:
        return self._byte_counts if attempt_id == self._attempt_id else {}

    def save_update(
        self, attempt_id: str, base_byte_counts: Mapping[str, int], update: CheckpointUpdate
    ) -> None:
        """Ignore `update` if it is not the latest, or if its base has been replaced meanwhile."""
        if update.name <= self.name or base_byte_counts != self.get_byte_counts(attempt_id):
            return
        names = [*(self._increment_names if base_byte_counts else []), uuid.uuid4().hex]
        state_name = f"{update.name}{layout.CHECKPOINT_COPY_SUFFIX}"
        self._directory.mkdir(parents=True, exist_ok=True)
        write_atomically(self._directory / names[-1], update.increment, sync=True)
        state = msgspec.msgpack.encode(_SavedState(names, update.state))
        write_atomically(self._directory / state_name, state, sync=True)
        for parent in self._directory.parents[:2]:
            sync_directory(parent)
        self.name, self._attempt_id = update.name, attempt_id
        self._byte_counts, self._increment_names = update.byte_counts, names
        for name in set(os.listdir(self._directory)) - {state_name, *names}:
            if (self._directory / name).is_file():
                (self._directory / name).unlink()


def count_copied_versions(run_directory: Path) -> int:
    """Return the number of versions in the checkpoint's copy, or 0 if it is absent or damaged."""
    if path := _find_state_path(run_directory):
        name = f"{layout.CHECKPOINT_DIRECTORY}/{path.stem}/{layout.CHECKPOINT_MANIFEST_FILE}"
        with contextlib.suppress(*_DAMAGE_ERRORS, KeyError):
            saved = msgspec.msgpack.decode(path.read_bytes(), type=_SavedState)
            files = msgspec.msgpack.decode(saved.state, type=dict[str, memoryview])
            checkpoint: Checkpoint = decode_checked(zlib.decompress(files[name]), Checkpoint)
            return checkpoint.version_count
    return 0


def restore_checkpoint_copy(run_directory: Path) -> None:
    """Replace the run's records by those of its checkpoint's copy, if it has one.

    A copy that is damaged, incomplete or of another build is deleted, and the run's own records stay.
    """
    if (state_path := _find_state_path(run_directory)) is None:
        return
    staging = create_staging_directory(run_directory)
    store, has_disks = CheckpointStore(staging), False
    with contextlib.suppress(*_DAMAGE_ERRORS, InputError, JobError):
        _unpack_copy(state_path, staging)
        _restore_merged_payloads(staging)
        store.load_checkpoints()
        if store.checkpoints:
            extract_checkpoint_disks(staging, staging)  # They replace the run's own disks.
            has_disks = True
    if has_disks:
        with contextlib.suppress(RestartError):
            accept_staged_records(run_directory)
    remove_entries(run_directory, [layout.STAGING_DIRECTORY, layout.CHECKPOINT_COPY_DIRECTORY])


def stage_former_copy(run_directory: Path) -> Path | None:
    """Unpack the checkpoint's copy and return its directory, if it is intact and of an earlier format."""
    if state_path := _find_state_path(run_directory):
        try:
            saved = msgspec.msgpack.decode(state_path.read_bytes(), type=_SavedState)
            first_increment = state_path.with_name(saved.increment_names[0]).read_bytes()
            files = msgspec.msgpack.decode(first_increment, type=dict[str, memoryview])
            info = msgspec.json.decode(zlib.decompress(files[layout.RUN_FILE]))
            if info["format_version"] < FORMAT_VERSION:
                _unpack_copy(state_path, staging := create_staging_directory(run_directory))
                _complete_unpacked_copy(run_directory, staging)
                return staging
        except (*_DAMAGE_ERRORS, LookupError):
            remove_entries(run_directory, [layout.STAGING_DIRECTORY])
    return None


def unpack_readable_copy(run_directory: Path, directory: Path) -> bool:
    """Make `directory` a run of the checkpoint's copy. Return False if there is no copy.

    The launcher may replace or delete the copy meanwhile.
    """
    while state_path := _find_state_path(run_directory):
        shutil.rmtree(directory, ignore_errors=True)
        directory.mkdir()
        try:
            _unpack_copy(state_path, directory)
            _restore_merged_payloads(directory)
        except (*_DAMAGE_ERRORS, JobError) as error:
            if _find_state_path(run_directory) == state_path:
                raise InputError(f"{state_path.parent} is damaged: {error}") from error
        else:
            _complete_unpacked_copy(run_directory, directory)
            return True
    return False


def _complete_unpacked_copy(run_directory: Path, directory: Path) -> None:
    """Add the files that a reader needs to `directory`, which has the run's unpacked copy."""
    copy_settings(run_directory, directory)
    write_json(directory / layout.UNPACKED_COPY_FILE, {"format_version": FORMAT_VERSION})


def _is_undone(directory: Path, checkpoint: Checkpoint) -> bool:
    """Return whether a continuation returns to the time before a fault that `checkpoint` follows."""
    if not checkpoint.has_unplanned_faults:
        return False
    path, byte_count = directory / layout.EVENT_LOG, checkpoint.log_byte_counts[layout.EVENT_LOG]
    return not has_resumed_cold(decode_rows(path, _read_range(path, 0, byte_count)))


def _find_state_path(run_directory: Path) -> Path | None:
    pattern = f"{layout.CHECKPOINT_COPY_DIRECTORY}/*{layout.CHECKPOINT_COPY_SUFFIX}"
    return max(run_directory.glob(pattern), default=None)


def _unpack_copy(state_path: Path, directory: Path) -> None:
    saved = msgspec.msgpack.decode(state_path.read_bytes(), type=_SavedState)
    for name in saved.increment_names:
        _append_files(directory, state_path.with_name(name).read_bytes())
    _append_files(directory, saved.state)


def _restore_merged_payloads(directory: Path) -> None:
    """A commit can replace the file of a contribution's id after it was copied."""
    for manifest in Run(directory).manifests:
        for entry in manifest["contributions"]:
            name = f"{layout.PAYLOAD_DIGEST_DIRECTORY}/{entry['payload_digest']}.safetensors"
            if (directory / name).exists():
                id_path = directory / layout.PAYLOAD_DIRECTORY / f"{entry['id']}.safetensors"
                shutil.copyfile(directory / name, id_path)


def _list_whole_files(directory: Path, version_count: int) -> list[str]:
    """Return the files that are written at once. Each is copied the first time that it is seen."""

    def list_files(parent: str) -> list[Path]:
        paths = map(Path, list_entries(directory, parent).own)
        return [path for path in paths if not path.name.startswith(".")]

    version_paths = [*list_files(layout.VERSION_DIRECTORY), *list_files(layout.AUDIT_DIRECTORY)]
    return [
        layout.RUN_FILE,
        *(name for name in _OPTIONAL_NAMES if (directory / name).exists()),
        *map(str, list_files(layout.PAYLOAD_DIRECTORY)),
        *(str(path) for path in version_paths if int(path.stem) < version_count),
    ]


def _read_range(path: Path, start: int, stop: int) -> bytes:
    with path.open("rb") as stream:
        stream.seek(start)
        return stream.read(stop - start)


def _append_files(directory: Path, encoded_archive: bytes) -> None:
    files = msgspec.msgpack.decode(encoded_archive, type=Archive)
    parents: Archive = {os.path.dirname(name): None for name in files}
    unpack_files(directory, parents | files, mode="ab")

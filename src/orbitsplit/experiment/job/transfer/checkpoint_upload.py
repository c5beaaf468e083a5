"""Stores a running job's last checkpoint, with the records that it covers.

Each file is checked against its writer's checksum as it is packed. Bytes that the previous manifest
has are found by their SHA-256, so a log gains one extent, and a job that has rewound needs no special
case. The job continues meanwhile, and may delete the checkpoint.
"""

import contextlib
import itertools
import os
from collections.abc import Callable
from pathlib import Path

import msgspec

from orbitsplit.errors import InputError, JobError
from orbitsplit.experiment.job.checkpoint_retention import (
    RECENT_CHECKPOINT_COUNT,
    select_start_points,
)
from orbitsplit.experiment.job.checkpoint_store import Checkpoint
from orbitsplit.experiment.job.continuation.portable_checkpoints import (
    format_manifest_name,
    list_usable_checkpoints,
    list_whole_files,
    read_range,
    read_state_file,
)
from orbitsplit.experiment.job.transfer.artifacts import is_unchanged, upload_artifacts
from orbitsplit.experiment.job.transfer.deletion import delete_superseded_objects
from orbitsplit.experiment.job.transfer.keys import (
    MANIFEST_NAME,
    Epoch,
    get_checkpoint_name,
    read_optional_manifest,
    select_manifest_keys,
    select_reusable_entries,
)
from orbitsplit.experiment.store import Manifest, Store, StoreError
from orbitsplit.experiment.store.manifest import FileEntry, encode_manifest
from orbitsplit.experiment.store.upload import PackWriter, list_tree
from orbitsplit.records import layout
from orbitsplit.records.checksums import RecordChecker, format_checksums, read_checksums
from orbitsplit.records.log import has_intact_frames
from orbitsplit.records.ownership import get_temporary_target
from orbitsplit.records.permissions import read_access

# They tell whether a successor may continue from the checkpoint. It has its own.
DESCRIPTION_NAMES = (layout.INPUTS_FILE, layout.SCENARIO_FILE, layout.STATUS_FILE)
_LOCAL_ERRORS = (InputError, JobError, OSError, ValueError, msgspec.DecodeError)


def upload_checkpoint(
    store: Store, epoch: Epoch, directory: Path, previous_key: str = ""
) -> str | None:
    """Store the artifacts and the last intact checkpoint after `previous_key`, and return its key.

    Return None if there is no such checkpoint. `previous_key` is the last manifest that `directory`
    was restored from or uploaded to, in any epoch.
    """
    checkpoints = dict(list_usable_checkpoints(directory, ""))
    upload_artifacts(store, epoch, directory)  # A resumed job does not write them again.
    if not (names := [name for name in checkpoints if name > get_checkpoint_name(previous_key)]):
        return None
    previous = read_optional_manifest(store, previous_key)
    for name in names:
        ascending = [item for other, item in reversed(checkpoints.items()) if other <= name]
        # A successor's result must have the checkpoints from which a fork can start.
        start_points = select_start_points([*ascending, checkpoints[name]])[:-1]
        try:
            files = _CheckpointPacker(store, epoch, directory, previous, name).pack_files(
                checkpoints[name], start_points
            )
        except StoreError:
            raise
        except _LOCAL_ERRORS:  # A file is damaged, or the job has deleted it.
            continue
        key = f"{epoch.checkpoint_prefix}{name}/{MANIFEST_NAME}"
        store.create_object(key, encode_manifest(Manifest(epoch.identity, files)))
        _delete_superseded_checkpoints(store, epoch, key, start_points)
        return key
    return None


def _delete_superseded_checkpoints(
    store: Store, epoch: Epoch, last_key: str, start_points: list[Checkpoint]
) -> None:
    """A start point's manifest names no transient pack, so it need not be read."""
    keys = store.list_keys(epoch.checkpoint_prefix)
    manifest_keys = select_manifest_keys({*keys, last_key})
    start_times_us = {checkpoint.time_us for checkpoint in start_points}
    start_keys = {key for key in manifest_keys if int(get_checkpoint_name(key)) in start_times_us}
    kept_keys = {last_key, *manifest_keys[-RECENT_CHECKPOINT_COUNT:]}
    delete_superseded_objects(store, epoch, set(keys) - start_keys, kept_keys)


class _CheckpointPacker:
    def __init__(
        self, store: Store, epoch: Epoch, directory: Path, previous: Manifest, name: str
    ) -> None:
        self._directory, self._name = directory, name
        self._stored = select_reusable_entries(previous)
        self._record_writer = PackWriter(store, epoch.pack_prefix, self._stored.values())
        self._state_writer = PackWriter(
            store,
            f"{epoch.checkpoint_prefix}{name}/",
            select_reusable_entries(previous, epoch).values(),
        )
        self._files: dict[str, FileEntry] = {}

    def pack_files(
        self, checkpoint: Checkpoint, start_points: list[Checkpoint]
    ) -> dict[str, FileEntry]:
        """Raise one of `_LOCAL_ERRORS` if a file that the checkpoint needs is absent or damaged."""
        is_start_point = checkpoint in start_points
        writer = self._record_writer if is_start_point else self._state_writer
        manifest_path = self._directory / format_manifest_name(self._name)
        manifest_content = manifest_path.read_bytes()
        with self._record_writer, self._state_writer:
            for earlier in (item for item in start_points if item != checkpoint):
                with contextlib.suppress(JobError, FileNotFoundError):  # It is optional.
                    self._add_state(earlier, self._record_writer)
            self._add_state(checkpoint, writer)  # early, before the job deletes it
            for name, byte_count in checkpoint.log_byte_counts.items():
                self._add_log(name, byte_count)
            with contextlib.suppress(FileNotFoundError):  # It is a cache, which a restore checks.
                byte_count = checkpoint.contact_position.byte_count
                self._add_prefix(layout.PARTIAL_CONTACTS_FILE, byte_count)
            self._add_records(checkpoint.version_count)
            self._add_snapshot()
            for name in DESCRIPTION_NAMES:
                with contextlib.suppress(FileNotFoundError):
                    self._files[name] = self._record_writer.write_file(self._directory / name)
        if manifest_path.read_bytes() != manifest_content:
            raise JobError(f"another attempt has replaced checkpoint {self._name}")
        return self._files

    def _add_state(self, checkpoint: Checkpoint, writer: PackWriter) -> None:
        files = {}
        for name in checkpoint.list_paths():
            if name not in checkpoint.log_byte_counts and name not in self._files:
                files[name] = self._find_unchanged_entry(name) or self._write_content(
                    writer, name, read_state_file(self._directory, name)
                )
        self._files |= files

    def _add_log(self, name: str, byte_count: int) -> None:
        content, stored = self._add_prefix(name, byte_count), self._stored.get(name)
        is_continued = stored and stored.extents == self._files[name].extents[: len(stored.extents)]
        start = stored.byte_count if stored and is_continued else 0
        if len(content) < byte_count or not has_intact_frames(content[start:], byte_count - start):
            raise JobError(f"{name} lacks valid frames from byte {start} to byte {byte_count}")

    def _add_prefix(self, name: str, byte_count: int) -> bytes:
        content = read_range(self._directory / name, 0, byte_count)
        self._files[name] = self._write_content(self._record_writer, name, content)
        return content

    def _add_records(self, version_count: int) -> None:
        """A record whose recorded checksum the store has is not read."""
        whole_names = list_whole_files(self._directory)
        # After the listing, so that they have each file's line.
        checker, recorded = RecordChecker(self._directory), read_checksums(self._directory)
        version_names = map(checker.list_version_files, range(version_count))
        checksums = {}
        for name in (whole_names[0], *itertools.chain(*version_names), *whole_names[1:]):
            entry = self._stored.get(name)
            if not (entry and entry.sha256.hex() == recorded.get(name)):
                entry = self._record_writer.write_file(self._directory / name)
                _require_checksum(checker.matches_checksum, name, entry)
            self._files[name], checksums[name] = entry, entry.sha256.hex()
        self._files[layout.CHECKSUM_FILE] = self._write_content(
            self._record_writer, layout.CHECKSUM_FILE, format_checksums(checksums)
        )
        for name in (layout.CLOCK_FILE, layout.MACHINE_FILE):  # A cold start needs the first.
            if name == layout.CLOCK_FILE or (self._directory / name).exists():
                msgspec.json.decode(content := (self._directory / name).read_bytes())
                self._files[name] = self._write_content(self._record_writer, name, content)
        if entry := self._files.get(layout.MACHINE_FILE):
            _require_checksum(checker.matches_checksum, layout.MACHINE_FILE, entry)

    def _add_snapshot(self) -> None:
        """A damaged input is omitted, because an attempt stores an absent one again."""
        for name in list_tree(self._directory, [layout.CODE_SNAPSHOT_DIRECTORY])[0]:
            if get_temporary_target(os.path.basename(name)):
                continue
            is_input = name.startswith(f"{layout.SNAPSHOT_STORE}/")
            entry = self._stored.get(name) if is_input else None
            entry = entry or self._record_writer.write_file(self._directory / name)
            if not is_input or name.endswith(entry.sha256.hex()):
                self._files[name] = entry

    def _find_unchanged_entry(self, name: str) -> FileEntry | None:
        entry = self._stored.get(name)
        return entry if is_unchanged(entry, os.stat(self._directory / name)) else None

    def _write_content(self, writer: PackWriter, name: str, content: bytes) -> FileEntry:
        """The content keeps the boundaries of the stored file, of which it may be a continuation."""
        path, stored = self._directory / name, self._stored.get(name)
        boundaries = stored.list_boundaries() if stored else ()
        return writer.write_content(content, read_access(path), path.stat().st_mtime_ns, boundaries)


def _require_checksum(matches: Callable[[str, str], bool], name: str, entry: FileEntry) -> None:
    if not matches(name, entry.sha256.hex()):
        raise JobError(f"{name} differs from its checksum")

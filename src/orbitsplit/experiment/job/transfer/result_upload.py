"""Stores the whole directory of a job that no process is running."""

import errno
import os
from collections.abc import Collection
from pathlib import Path

from orbitsplit.errors import InputError, is_caused_by_storage
from orbitsplit.experiment.job.transfer.artifacts import read_uploaded_artifacts
from orbitsplit.experiment.job.transfer.disk_boundaries import find_value_boundaries
from orbitsplit.experiment.job.transfer.keys import (
    Epoch,
    format_result_key,
    read_optional_manifest,
    select_reusable_entries,
)
from orbitsplit.experiment.store import Manifest, Store, StoreError, upload_directory
from orbitsplit.experiment.store.download import list_known_digests
from orbitsplit.experiment.store.manifest import FileEntry, encode_manifest
from orbitsplit.experiment.store.upload import PackWriter, list_tree
from orbitsplit.records import layout
from orbitsplit.records.checksums import DAMAGED, RecordChecker, ignore_absence, read_checksums
from orbitsplit.records.disk_reader import DISK_FILE
from orbitsplit.records.files import KnownDigests, hash_unless_known
from orbitsplit.records.ownership import list_entries
from orbitsplit.records.permissions import read_access
from orbitsplit.records.run import Run
from orbitsplit.user_code.comparison import read_stored_files

# A job's directory keeps its own id, and a request is that of a late handover.
_LOCAL_NAMES = (layout.RUN_ID_FILE, layout.CHECKPOINT_REQUEST_FILE, layout.STAGING_DIRECTORY)
_DAMAGE_ERRNOS = (errno.ENOENT, errno.EIO)
_LAUNCHER_NAMES = (
    *(layout.INPUTS_FILE, layout.SCENARIO_FILE, layout.KEPT_DEFAULTS_FILE),
    *(layout.CODE_SNAPSHOT_DIRECTORY, layout.STAGING_DIRECTORY, layout.WORKSPACE_PLAN_FILE),
    *(layout.ARTIFACT_DIRECTORY, layout.SUPERSEDED_DIRECTORY),
)


class ResultDefectError(Exception):
    """A result may not replace the job's records. The message lacks its subject, the result."""


def list_defects(directory: Path) -> set[str]:
    """Return the paths of the job's records and stored inputs that are absent or damaged."""
    return RecordChecker(directory).list_defects() | list_damaged_inputs(directory, {})


def list_damaged_inputs(directory: Path, known_digests: KnownDigests) -> set[str]:
    """Return the paths of those that the job has read from its snapshot."""
    try:
        stored = read_stored_files(directory, {})
    except InputError as error:
        if is_caused_by_storage(error):
            raise
        return {layout.SNAPSHOT_MANIFEST_FILE}
    entries = stored.snapshot.files.values() if stored.snapshot else ()
    digests = {entry.sha256 for entry in entries}.intersection(stored.inputs.values())
    damaged_names = {f"{layout.SNAPSHOT_STORE}/{digest}" for digest in digests}
    for name in list(damaged_names):
        with ignore_absence():
            if name.endswith(hash_unless_known(directory / name, known_digests.get(name))):
                damaged_names.remove(name)
    return damaged_names


def list_result_tree(directory: Path) -> tuple[list[str], list[str]]:
    """Return `list_tree` of the entries that belong to the result in a worker's `directory`."""
    return list_tree(directory, set(os.listdir(directory)).difference(_LOCAL_NAMES))


def upload_result(
    store: Store,
    epoch: Epoch,
    directory: Path,
    previous_key: str = "",
    known_defects: Collection[str] = (),
) -> str:
    """Return the key of the result's manifest. An epoch has one result.

    Raise ResultDefectError if a file fails its checksum, unless it is among `known_defects`, which
    the stored job had when it was fetched.
    """
    stored = select_reusable_entries(read_optional_manifest(store, previous_key), epoch)
    stored |= read_uploaded_artifacts(store, epoch, directory)
    if contacts := stored.get(layout.PARTIAL_CONTACTS_FILE):
        stored.setdefault(layout.CONTACTS_FILE, contacts)
    names, empty_directories = list_result_tree(directory)
    manifest, recorded = Manifest(epoch.identity, {}, empty_directories), read_checksums(directory)
    with PackWriter(store, epoch.pack_prefix, stored.values()) as writer:
        for name in names:
            try:
                path, entry = directory / name, stored.get(name)
                manifest.files[name] = _add_file(writer, path, entry, recorded.get(name))
            except OSError as error:
                if isinstance(error, StoreError) or error.errno not in _DAMAGE_ERRNOS:
                    raise
                raise ResultDefectError(f"lacks an intact {name}") from error
    if lost_names := _list_lost_files(manifest, directory).difference(known_defects):
        raise ResultDefectError(f"lacks an intact {min(lost_names)}")
    key = format_result_key(epoch.job_name, epoch.number)
    if not store.create_object(key, encode_manifest(manifest)):
        earlier = read_optional_manifest(store, key)
        if earlier.files and _list_digests(earlier) != _list_digests(manifest):
            raise ResultDefectError(f"differs from the one that epoch {epoch.number} has stored")
    return key


def upload_stored_job(store: Store, key: str, directory: Path) -> None:
    """Store what the job needs to continue, as it is. The user's own files are omitted."""
    entries = list_entries(directory)
    names = {*entries.own, *set(entries.foreign).intersection(_LAUNCHER_NAMES)}
    if not os.access(directory / layout.PROBE_CLIPS_FILE, os.R_OK):
        names.discard(layout.PROBE_CLIPS_FILE)  # Each attempt writes them again.
    upload_directory(store, key, directory, names, _add_file)


def _add_file(
    writer: PackWriter, path: Path, stored: FileEntry | None = None, digest: str | None = None
) -> FileEntry:
    """`stored` is the file's entry in an earlier manifest, and `digest` its recorded checksum."""
    if path.name == DISK_FILE:
        return writer.write_file(path, find_value_boundaries)
    if stored is None:
        return writer.write_file(path)
    if stored.sha256.hex() == digest and stored.access == read_access(path):
        return stored
    return writer.write_file(path, lambda _: stored.list_boundaries())


def _list_lost_files(manifest: Manifest, directory: Path) -> set[str]:
    """The checksums are compared with the digests of the packed bytes."""
    lost_names = set()
    try:
        Run(directory).summary  # noqa: B018
    except InputError as error:
        if is_caused_by_storage(error):
            raise
        lost_names.add(layout.SUMMARY_FILE)
    known_digests = list_known_digests(manifest, directory)
    digests = RecordChecker(directory, known_digests).hash_records()
    return {
        *lost_names,
        *(name for name, digest in digests.items() if digest == DAMAGED),
        *list_damaged_inputs(directory, known_digests),
    }


def _list_digests(manifest: Manifest) -> dict[str, bytes]:
    return {name: entry.sha256 for name, entry in manifest.files.items()}

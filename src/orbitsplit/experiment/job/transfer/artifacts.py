"""A job's artifacts in a store. They outlast their attempt, whether or not its checkpoints are usable."""

import contextlib
import hashlib
import logging
import os
import socket
import tempfile
from collections.abc import Mapping
from pathlib import Path

from orbitsplit.experiment.job.transfer.deletion import delete_superseded_objects
from orbitsplit.experiment.job.transfer.keys import (
    MANIFEST_NAME,
    Epoch,
    format_job_prefix,
    read_optional_manifest,
    select_manifest_keys,
)
from orbitsplit.experiment.store import DamagedObjectError, Manifest, Store
from orbitsplit.experiment.store.concurrency import call_concurrently
from orbitsplit.experiment.store.download import read_extents
from orbitsplit.experiment.store.manifest import FileEntry, encode_manifest
from orbitsplit.experiment.store.upload import PackWriter, list_tree
from orbitsplit.records.layout import ARTIFACT_DIRECTORY
from orbitsplit.records.ownership import get_temporary_target
from orbitsplit.records.permissions import create_shared_directory
from orbitsplit.user_code.artifacts import install_file

KEPT_MANIFEST_COUNT = 2  # A reader that has listed the earlier one can still read it.
_logger = logging.getLogger(__name__)


def upload_artifacts(store: Store, epoch: Epoch, directory: Path) -> None:
    """Store the files of `artifacts/` that are new or have changed."""
    names, _ = list_tree(directory, [ARTIFACT_DIRECTORY])
    if not (names := [name for name in names if not get_temporary_target(os.path.basename(name))]):
        return
    keys = store.list_keys(prefix := _format_writer_prefix(epoch, directory))
    manifest_keys = select_manifest_keys(keys)
    stored = read_optional_manifest(store, max(manifest_keys, default="")).files
    number = int(manifest_keys[-1].split("/")[-2]) + 1 if manifest_keys else 0
    files = dict(stored)  # A job deletes no artifact, so an absent one was lost on this machine.
    with PackWriter(store, f"{prefix}{number:09d}/", stored.values()) as writer:
        for name in names:
            with contextlib.suppress(FileNotFoundError):
                if not is_unchanged(stored.get(name), os.stat(directory / name)):
                    files[name] = writer.write_file(directory / name)
    if files == stored:
        return
    key = f"{prefix}{number:09d}/{MANIFEST_NAME}"
    if not store.create_object(key, encode_manifest(Manifest(epoch.identity, files))):
        upload_artifacts(store, epoch, directory)  # An earlier call's write has arrived late.
        return
    delete_superseded_objects(store, epoch, keys, [*manifest_keys, key][-KEPT_MANIFEST_COUNT:])


def read_uploaded_artifacts(store: Store, epoch: Epoch, directory: Path) -> dict[str, FileEntry]:
    """Return the entries of the last `upload_artifacts` with these arguments."""
    if not (directory / ARTIFACT_DIRECTORY).exists():
        return {}
    keys = select_manifest_keys(store.list_keys(_format_writer_prefix(epoch, directory)))
    return read_optional_manifest(store, max(keys, default="")).files


def is_unchanged(entry: FileEntry | None, status: os.stat_result) -> bool:
    """It applies to a file that is only ever replaced, and then gets the current time."""
    stamp = status.st_mtime_ns, status.st_size
    return entry is not None and (entry.modified_ns, entry.byte_count) == stamp


def collect_artifacts(store: Store, job_name: str, directory: Path) -> None:
    """Add and sync every epoch's artifacts that `directory` lacks.

    One that it has is its attempt's last, or the user's edit.
    """
    keys = select_manifest_keys(store.list_keys(format_job_prefix(job_name)))
    candidates: dict[str, set[FileEntry]] = {}
    for key in (key for key in keys if key.split("/")[3] == "artifacts"):
        for name, entry in read_optional_manifest(store, key).files.items():
            if name.startswith(f"{ARTIFACT_DIRECTORY}/") and not os.path.lexists(directory / name):
                candidates.setdefault(name, set()).add(entry)

    def add_artifact(name: str) -> None:
        for entry in sorted(candidates[name], key=lambda entry: -entry.modified_ns):
            try:
                return _download_artifact(store, entry, directory, name)
            except DamagedObjectError as error:
                _logger.warning("A copy of %s of job %s is lost: %s", name, job_name, error)

    # A file that the code later replaced by a directory is moved aside, so it must precede that.
    parents = {str(parent) for name in candidates for parent in Path(name).parents}
    for name in sorted(candidates.keys() & parents):
        add_artifact(name)
    _create_parents(directory, candidates)
    call_concurrently(add_artifact, candidates.keys() - parents)


def _create_parents(directory: Path, files: Mapping[str, object]) -> None:
    for parent in sorted({parent for name in files for parent in Path(name).parents[:-1]}):
        with contextlib.suppress(FileExistsError, NotADirectoryError):  # `install_file` moves it.
            create_shared_directory(directory / parent)


def _download_artifact(store: Store, entry: FileEntry, directory: Path, name: str) -> None:
    with tempfile.TemporaryFile(dir=directory) as stream:
        for extent in entry.extents:
            stream.writelines(content for _, content in read_extents(store, [extent]))
        stream.seek(0)
        install_file(stream, directory / name, entry.access)


def _format_writer_prefix(epoch: Epoch, directory: Path) -> str:
    """A job's helpers write artifacts under its epoch too."""
    location = os.fsencode(f"{socket.gethostname()}:{os.path.abspath(directory)}")
    return f"{epoch.prefix}artifacts/{hashlib.sha256(location).hexdigest()[:16]}/"

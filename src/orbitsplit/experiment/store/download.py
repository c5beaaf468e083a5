"""Makes a directory equal to a manifest. Only the extents that the directory lacks are read.

The directory's *index* has each file's extents and its stamp after the last sync. A file with another
stamp is written again, so an interrupted or outdated index costs only time.
"""

import contextlib
import errno
import hashlib
import itertools
import os
import threading
from collections.abc import Iterable, Iterator, Mapping
from pathlib import Path
from typing import NamedTuple

import msgspec

from orbitsplit.experiment.store.concurrency import call_concurrently
from orbitsplit.experiment.store.errors import DamagedObjectError, ObjectNotFoundError
from orbitsplit.experiment.store.interface import Store
from orbitsplit.experiment.store.manifest import Extent, FileEntry, Manifest, read_manifest
from orbitsplit.records.checksums import ignore_absence
from orbitsplit.records.files import (
    KnownDigests,
    add_path_to_errors,
    flush_file_system,
    get_stamp,
    sync_paths,
    write_atomically,
)
from orbitsplit.records.ownership import remove_entries
from orbitsplit.records.permissions import create_file, create_shared_directory

INDEX_FILE = ".orbitsplit-index"
MAX_READ_BYTE_COUNT = 8 << 20
MAX_SKIPPED_BYTE_COUNT = 256 << 10  # A second request costs more than a gap of this length.
_MIN_FLUSHED_FILE_COUNT = 64
_READ_BACK_THREAD_COUNT = 2  # One hashes while the other waits for the device.
_BLOCK_BYTE_COUNT = 256 << 10
_ChangeStamp = tuple[int, int, int]  # a file's inode, change time and size
_Index = dict[bytes, tuple[_ChangeStamp, FileEntry]]


class _Target(NamedTuple):
    name: str
    offset: int


def download_directory(store: Store, key: str, directory: Path) -> Manifest:
    """Replace the content of `directory` by that of manifest `key`. Raise DamagedObjectError."""
    update_directory(store, manifest := read_manifest(store, key), directory)
    remove_index(directory)
    return manifest


def remove_index(directory: Path) -> None:
    (directory / INDEX_FILE).unlink(missing_ok=True)


def update_directory(store: Store, manifest: Manifest, directory: Path) -> None:
    """Like `download_directory`, but leave the index for the next call. Every file is synced."""
    directory.parent.mkdir(parents=True, exist_ok=True)
    create_shared_directory(directory)
    index = _read_index(directory)
    parents = list_parents(manifest.files, manifest.empty_directories)
    stamps, existing_parents = _remove_obsolete_entries(directory, manifest.files, parents)
    for parent in sorted(parents - existing_parents):
        create_shared_directory(directory / parent)
    kept_counts = {}  # by each file that changes: the number of its extents that stay
    for name, entry in manifest.files.items():
        stamp, present = index.get(os.fsencode(name), (None, entry))
        if stamp is None or stamp != stamps.get(name) or not _is_prefix(present, entry):
            kept_counts[name] = 0
        elif present.modified_ns != entry.modified_ns or len(present.extents) < len(entry.extents):
            kept_counts[name] = len(present.extents)
    _write_files(store, manifest.files, kept_counts, directory)
    if len(kept_counts) >= _MIN_FLUSHED_FILE_COUNT:
        flush_file_system(directory)
    sync_paths([directory / name for name in (*kept_counts, *parents, "")])
    stamps |= {name: _get_change_stamp(os.stat(f"{directory}/{name}")) for name in kept_counts}
    index = {os.fsencode(name): (stamps[name], entry) for name, entry in manifest.files.items()}
    write_atomically(directory / INDEX_FILE, msgspec.msgpack.encode(index))


def list_known_digests(manifest: Manifest, directory: Path) -> KnownDigests:
    """Return the manifest's digests, for the files of `directory` as they are now."""
    digests = {}
    for name, entry in manifest.files.items():
        with contextlib.suppress(FileNotFoundError):
            digests[name] = get_stamp(os.stat(f"{directory}/{name}")), entry.sha256.hex()
    return digests


def verify_directory(store: Store, manifest: Manifest, directory: Path) -> None:
    """Read the files of `update_directory` back from their device, and write damaged ones again.

    Call it before the packs are deleted. Raise OSError if the device damages a file twice.
    """
    if damaged_names := _list_damaged_files(manifest.files, directory):
        remove_entries(directory, damaged_names)
        update_directory(store, manifest, directory)
        files = {name: manifest.files[name] for name in damaged_names}
        if names := _list_damaged_files(files, directory):
            raise OSError(errno.EIO, "the disk has damaged it twice", str(directory / names[0]))


def _list_damaged_files(files: Mapping[str, FileEntry], directory: Path) -> list[str]:
    intact_names = set()

    def check_file(name: str) -> None:
        with ignore_absence(), open(f"{directory}/{name}", "rb", buffering=0) as stream:
            os.posix_fadvise(stream.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
            file_hash = hashlib.sha256()
            while content := stream.read(_BLOCK_BYTE_COUNT):
                file_hash.update(content)
            if file_hash.digest() == files[name].sha256:
                intact_names.add(name)

    call_concurrently(check_file, files, _READ_BACK_THREAD_COUNT)
    return sorted(files.keys() - intact_names)


def read_extents(store: Store, extents: list[Extent]) -> Iterator[tuple[Extent, memoryview]]:
    """Yield the checked bytes of `extents`, which ascend in one pack, from one request."""
    key, start = extents[0].key, extents[0].offset
    stop = max(extent.offset + extent.byte_count for extent in extents)
    try:
        content = memoryview(store.read_object(key, start, stop - start))
    except ObjectNotFoundError as error:
        raise DamagedObjectError(f"pack {key} is absent") from error
    for extent in extents:
        part = content[extent.offset - start :][: extent.byte_count]
        if hashlib.sha256(part).digest() != extent.sha256:
            raise DamagedObjectError(f"pack {key} fails its SHA-256 check at byte {extent.offset}")
        yield extent, part


def group_extents(extents: Iterable[Extent]) -> list[list[Extent]]:
    """Return the arguments of the `read_extents` calls that read all of `extents`."""
    groups: list[list[Extent]] = []
    for extent in sorted(extents, key=lambda extent: (extent.key, extent.offset)):
        if groups and _can_share_request(groups[-1], extent):
            groups[-1].append(extent)
        else:
            groups.append([extent])
    return groups


def _can_share_request(group: list[Extent], extent: Extent) -> bool:
    return (
        extent.key == group[0].key
        and extent.offset - group[-1].offset - group[-1].byte_count <= MAX_SKIPPED_BYTE_COUNT
        and extent.offset + extent.byte_count - group[0].offset <= MAX_READ_BYTE_COUNT
    )


def _write_files(
    store: Store, files: Mapping[str, FileEntry], kept_counts: Mapping[str, int], directory: Path
) -> None:
    """An extent that several files share is read once. A file of one extent is opened once."""
    targets: dict[Extent, list[_Target]] = {}
    for name, kept_count in kept_counts.items():
        extents = files[name].extents
        offsets = itertools.accumulate((extent.byte_count for extent in extents), initial=0)
        for extent, offset in itertools.islice(
            zip(extents, offsets, strict=False), kept_count, None
        ):
            targets.setdefault(extent, []).append(_Target(name, offset))
    whole_names = {
        name for name, count in kept_counts.items() if count == 0 and len(files[name].extents) == 1
    }

    write_lock = threading.Lock()  # Concurrent writes to one tree cost thrice the CPU time.

    def set_modified_time(name: str, descriptor: int | None = None) -> None:
        time_ns = files[name].modified_ns
        os.utime(directory / name if descriptor is None else descriptor, ns=(time_ns, time_ns))

    def write_group(group: list[Extent]) -> None:
        parts: dict[str, list[tuple[int, memoryview]]] = {}
        for extent, content in read_extents(store, group):
            for target in targets[extent]:
                parts.setdefault(target.name, []).append((target.offset, content))
        for name, file_parts in parts.items():
            path, is_whole = directory / name, name in whole_names
            with (
                write_lock,
                add_path_to_errors(path),
                create_file(path, files[name].access) if is_whole else path.open("r+b") as stream,
            ):
                for offset, content in file_parts:
                    stream.seek(offset)
                    stream.write(content)
                if is_whole:
                    stream.flush()
                    set_modified_time(name, stream.fileno())

    other_names = kept_counts.keys() - whole_names
    for name in (name for name in other_names if not kept_counts[name]):
        create_file(directory / name, files[name].access).close()
    call_concurrently(write_group, group_extents(targets))
    for name in other_names:
        set_modified_time(name)


def _is_prefix(present: FileEntry, entry: FileEntry) -> bool:
    """Equal bytes can be in different packs, so only the digests are compared."""
    return (
        present.access == entry.access
        and len(present.extents) <= len(entry.extents)
        and all(a.sha256 == b.sha256 for a, b in zip(present.extents, entry.extents, strict=False))
    )


def list_parents(file_names: Iterable[str], empty_directories: Iterable[str]) -> set[str]:
    """Return every directory of the tree that has those entries."""
    parents = set()
    for name in {*(name.rpartition("/")[0] for name in file_names), *empty_directories}:
        while name:
            parents.add(name)
            name = name.rpartition("/")[0]
    return parents


def _remove_obsolete_entries(
    directory: Path, files: Mapping[str, FileEntry], parents: set[str]
) -> tuple[dict[str, _ChangeStamp], set[str]]:
    """Return the stamps of the files that stay, and the directories that stay."""
    stamps, existing_parents, pending_prefixes = {}, set(), [""]
    while pending_prefixes:
        prefix = pending_prefixes.pop()
        for entry in list(os.scandir(directory / prefix)):
            if (name := prefix + entry.name) in parents and entry.is_dir(follow_symlinks=False):
                existing_parents.add(name)
                pending_prefixes.append(f"{name}/")
            elif name in files and entry.is_file(follow_symlinks=False):
                stamps[name] = _get_change_stamp(entry.stat())
            elif name != INDEX_FILE:
                remove_entries(directory, [name])
    return stamps, existing_parents


def _get_change_stamp(status: os.stat_result) -> _ChangeStamp:
    return status.st_ino, status.st_ctime_ns, status.st_size


def _read_index(directory: Path) -> _Index:
    with contextlib.suppress(FileNotFoundError, msgspec.DecodeError, UnicodeDecodeError):
        return msgspec.msgpack.decode((directory / INDEX_FILE).read_bytes(), type=_Index)
    return {}

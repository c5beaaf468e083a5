"""A node's disk: one copy-on-write file of keys and values, in the node's own directory.

`records/disk_format.py` has the layout. A commit never overwrites a block of the last synced commit
or of the current one. It reuses all other blocks, so the file stops growing, and `fdatasync` then
has no metadata to write. `shrink_file` returns the space of a former replica or an empty buffer.
"""

import bisect
import contextlib
import os
import shutil
import sys
import tempfile
import zlib
from collections.abc import Callable, Iterable, Mapping
from functools import partial
from pathlib import Path
from typing import NamedTuple

import msgspec

from orbitsplit.errors import JobError
from orbitsplit.protocol.stored import list_archive_keys, parse_version_keys
from orbitsplit.records.disk_format import (
    BLOCK_BYTES,
    EMPTY_ROOT,
    ROOT_COUNT,
    DiskState,
    Extent,
    Root,
    apply_changes,
    count_blocks,
    drop_cached_pages,
    encode_disk,
    encode_root,
    has_intact_index,
    is_intact,
    load_state,
    read_extent,
    read_range,
    read_value,
    write_disk,
)
from orbitsplit.records.disk_reader import DISK_FILE, SQLITE_DISK_FILE, open_disk_file
from orbitsplit.records.files import open_atomically, sync_directory, write_atomically
from orbitsplit.records.packing import PackedValue, pack_value
from orbitsplit.records.shared_blobs import create_weak_reference
from orbitsplit.records.sync_queue import Sync, get_sync_queue
from orbitsplit.simulation.storage import DiskLostError
from orbitsplit.threads import map_in_threads

MIN_RECLAIMED_BYTES = 64 * 1024  # A smaller gain is not worth the syncs of a compaction.
MIN_RECLAIMED_FRACTION = 1 / 16  # Nor is a long job's archive rewritten for a few deleted values.
# A running node reuses its free blocks, so its file shrinks only if it is mostly free.
MIN_SHRINK_BYTES, MIN_SHRINK_FRACTION = 1 << 20, 3 / 4
DAMAGED_DISK_FILE = "node.damaged"
_ZERO_BLOCK = memoryview(bytes(BLOCK_BYTES))


class FreeBlocks:
    """A first-fit allocator of the blocks of a file that can grow."""

    def __init__(self, used: Iterable[Extent]) -> None:
        bounds = sorted(bound for extent in used for bound in (extent.block, extent.end_block))
        ranges = zip([ROOT_COUNT, *bounds[1::2]], [*bounds[::2], sys.maxsize], strict=True)
        self._ranges = [(start, end) for start, end in ranges if start < end]

    def allocate_blocks(self, block_count: int) -> int:
        ranges = self._ranges
        for index, (start, end) in enumerate(ranges):  # The last one always fits.
            if (rest := start + block_count) <= end:
                ranges[index : index + 1] = [(rest, end)] if rest < end else []
                break
        return start

    def release_extents(self, extents: Iterable[Extent]) -> None:
        ranges = self._ranges
        for extent in extents:
            start, end = extent.block, extent.end_block
            first = last = bisect.bisect_left(ranges, (start,))
            if first and ranges[first - 1][1] == start:
                first -= 1
                start = ranges[first][0]
            if ranges[last][0] == end:
                end = ranges[last][1]
                last += 1
            ranges[first:last] = [(start, end)]


class PendingCommit(msgspec.Struct, gc=False):
    syncs: list[Sync]
    root: bytes
    marked_root: bytes  # It marks the commit as synced.
    replaced_extents: list[Extent]  # of the previous synced commit, so not free yet


class ErrorTranslator(NamedTuple):
    """A context in which an OSError becomes an error of the disk at `path`."""

    path: str

    def __enter__(self) -> None:
        pass

    def __exit__(self, error_type: object, error: BaseException | None, traceback: object) -> None:
        if isinstance(error, OSError):
            raise self.translate_error(error) from error

    def translate_error(self, error: OSError) -> Exception:
        result_type = DiskLostError if isinstance(error, FileNotFoundError) else JobError
        return result_type(f"{self.path}: {error.strerror}")


class NodeDisk:
    """An open disk. Every access fails once another process has modified its file.

    A value that fails its checksum or is unreadable reads as None. A file without a valid root and
    index opens as empty.
    With `defers_syncs`, a commit only starts its sync, and `finish_commit` waits for it.
    """

    def __init__(self, directory: Path, defers_syncs: bool = False) -> None:
        self._directory = directory
        self._defers_syncs = defers_syncs
        self._pending: PendingCommit | None = None
        # While this process still holds a shared value that it stored, a read need not unpack it.
        self._shared_values: dict[str, Callable[[], bytes | None]] = {}
        self._path = f"{directory}/{DISK_FILE}"
        self._error_translator = ErrorTranslator(self._path)
        self._descriptor: int | None = None
        self._fingerprint: tuple[int, int, int] | None = None  # inode, size, modification time
        with self._error_translator:
            migrate_sqlite_file(directory)
        self._load_file()

    def read(self, key: str) -> bytes | None:
        self._check_fingerprint()
        if key not in self._extents:
            return None
        if key in self._shared_values and (value := self._shared_values[key]()):
            return value if self.has_value(key) else None
        with self._error_translator:
            return read_value(self._get_descriptor(), self._extents[key])

    def has_value(self, key: str) -> bool:
        self._check_fingerprint()
        with self._error_translator:
            return key in self._extents and is_intact(self._get_descriptor(), self._extents[key])

    def list_keys(self) -> list[str]:
        self._check_fingerprint()
        return sorted(self._extents)

    def scrub_index(self) -> None:
        """Write the roots and the index again if one is corrupt. All other reads use them from memory.

        It empties the file's page cache first, so the next read of each value reaches the device too.
        """
        self.finish_commit()
        self._check_fingerprint()
        if not self._extents:
            return
        with self._error_translator:
            drop_cached_pages(self._get_descriptor())
            if has_intact_index(self._get_descriptor(), self._root):
                return
        self._guard_write(partial(self._write_commit, {}, needs_sync=True, writes_index=True))
        self.finish_commit()
        with self._error_translator:
            if not has_intact_index(self._get_descriptor(), self._root):
                self._set_file_aside()
                raise DiskLostError(f"{self._path} cannot be read after it was written")

    def commit(self, stores: Mapping[str, bytes | None], needs_sync: bool) -> None:
        """Apply `stores` atomically. With `needs_sync`, a finished commit survives a power loss."""
        if self._pending:
            self.finish_commit()
        self._guard_write(self._write_commit, stores, needs_sync)

    def is_syncing(self) -> bool:
        """Return whether `finish_commit` would block."""
        return self._pending is not None and not get_sync_queue().has_completed(self._pending.syncs)

    def finish_commit(self) -> None:
        """Wait for the last commit's sync. If that has failed, every later commit fails too."""
        if self._pending:
            try:
                get_sync_queue().wait_for_syncs(self._pending.syncs)
            except OSError as error:
                raise self._error_translator.translate_error(error) from error
            self._guard_write(self._mark_commit_synced)

    def copy_to(self, path: Path) -> None:
        """Write a snapshot to `path`, for `read_snapshot`."""
        values = {key: value for key in self.list_keys() if (value := self.read(key)) is not None}
        write_atomically(path, encode_disk(values))

    def update_copy(self, earlier_path: Path, path: Path) -> None:
        """Turn the snapshot at `earlier_path` into one at `path`, by writing the changed values."""
        with self._error_translator, tempfile.TemporaryDirectory(".tmp", ".", path.parent) as name:
            earlier_path.replace(Path(name, DISK_FILE))
            copy = NodeDisk(Path(name))
            changes = dict(self._list_checksums() ^ copy._list_checksums())
            try:  # Without a sync, opening the copy would read every value.
                copy.commit({key: self.read(key) for key in sorted(changes)}, needs_sync=True)
            finally:
                copy.release_descriptors()
            Path(name, DISK_FILE).replace(path)

    def has_reclaimable_space(
        self, min_bytes: int = MIN_RECLAIMED_BYTES, min_fraction: float = MIN_RECLAIMED_FRACTION
    ) -> bool:
        file_bytes = self._fingerprint[1] if self._fingerprint else 0
        free_bytes = file_bytes - self._used_block_count * BLOCK_BYTES
        return free_bytes >= max(min_bytes, min_fraction * file_bytes)

    def shrink_file(self) -> None:
        """Compact a file that is mostly free. A damaged value stays, until the node replaces it."""
        if self.has_reclaimable_space(MIN_SHRINK_BYTES, MIN_SHRINK_FRACTION) and all(
            map(self.has_value, self._extents)
        ):
            checksums = self._list_checksums()
            self.compact()
            if checksums != self._list_checksums():
                raise DiskLostError(f"{self._directory} was changed during its compaction")

    def compact(self, is_forced: bool = False) -> None:
        """Give the blocks of deleted values back to the file system, and put the archive first."""
        self.finish_commit()
        self._check_fingerprint()
        if not (is_forced or self.has_reclaimable_space()):
            return
        with self._error_translator:
            if self._extents:
                keys = dict.fromkeys(
                    [*list_archive_keys(self.read, self._extents), *self.list_keys()]
                )
                read_packed = partial(read_extent, self._get_descriptor())
                values = (
                    (key, read_packed(self._extents[key])) for key in keys if key in self._extents
                )
                with open_atomically(Path(self._path), sync=True) as stream:
                    write_disk(stream, ((key, value) for key, value in values if value))
                    self._check_fingerprint()
            else:
                os.ftruncate(self._get_descriptor(), 0)
        self.release_descriptors()
        self._load_file()

    def release_descriptors(self) -> None:
        """Close the file until the next access."""
        if self._descriptor is not None:
            # A network file system can set the modification time when the file is closed.
            is_unchanged = self._fingerprint == self._read_fingerprint()
            with contextlib.suppress(OSError):
                os.close(self._descriptor)
            self._descriptor = None
            if is_unchanged:
                self._fingerprint = self._read_fingerprint()

    def _set_file_aside(self) -> None:
        """An invalid root must not become valid through a later write, and an error can be temporary."""
        self.release_descriptors()
        os.replace(self._path, self._directory / DAMAGED_DISK_FILE)

    def _load_file(self) -> None:
        self._fingerprint, state = self._read_fingerprint(), None
        with self._error_translator:
            is_empty = not os.access(self._path, os.F_OK) or (
                read_range(self._get_descriptor(), 1, 0) == b""
            )
            if not is_empty and (state := load_state(self._get_descriptor())) is None:
                self._set_file_aside()
                self._fingerprint = None
        self._synced_root_block, self._root, self._extents, _ = state or DiskState(
            1, EMPTY_ROOT, {}
        )
        self._synced_sequence = self._root.sequence
        self._needs_initial_sync = os.access(self._path, os.F_OK)  # Its writer may not have synced.
        self._is_directory_synced = False
        self._free_blocks = FreeBlocks(filter(None, (self._root.index, *self._extents.values())))
        self._used_block_count = _count_extent_blocks(self._extents.values())
        self._pinned_extents: list[Extent] = []  # deleted, but part of the last synced commit
        self._unindexed_keys: set[str] = set()  # Their deletion needs no entry in the root.

    def _list_checksums(self) -> set[tuple[str, int]]:
        return {(key, extent.checksum) for key, extent in self._extents.items()}

    def _write_commit(
        self, stores: Mapping[str, bytes | None], needs_sync: bool, writes_index: bool = False
    ) -> None:
        if self._needs_initial_sync:
            os.fdatasync(self._get_descriptor())
            self._needs_initial_sync = False
        extents, unindexed, index = self._extents, self._unindexed_keys, self._root.index
        sequence, synced_sequence = self._root.sequence + 1, self._synced_sequence
        changes, replaced = self._root.changes.copy(), []
        added: dict[str, Extent | None] = {}
        for key, value in stores.items():
            if key in extents:
                replaced.append(extents[key])
            elif key not in changes:
                unindexed.add(key)
            added[key] = changes[key] = (
                None if value is None else self._write_extent(pack_value(value))
            )
            if value is None and (index is None or key in unindexed):
                del changes[key]
                unindexed.discard(key)
        root = Root(sequence, sequence if needs_sync else synced_sequence, index, changes)
        if len(block := encode_root(root)) > BLOCK_BYTES or (writes_index and index):
            unindexed.clear()
            apply_changes(indexed := dict(extents), added)
            replaced += [index] if index else []
            data = msgspec.msgpack.encode(indexed)
            index = self._write_extent(PackedValue(data, zlib.crc32(data), len(data)))
            block = encode_root(root := Root(sequence, root.synced_sequence, index, {}))
        if needs_sync:
            unmarked = encode_root(Root(sequence, synced_sequence, index, root.changes))
            self._write_blocks(1 - self._synced_root_block, unmarked)
            replaced += self._pinned_extents
            self._pending = PendingCommit(self._sync_file(), unmarked, block, replaced)
            self._synced_root_block, self._synced_sequence = 1 - self._synced_root_block, sequence
            self._pinned_extents = []
        else:
            self._write_blocks(1 - self._synced_root_block, block)
            for extent in replaced:
                if extent.sequence <= synced_sequence:
                    self._pinned_extents.append(extent)
                else:
                    self._free_blocks.release_extents([extent])
        self._root = root
        self._used_block_count -= _count_extent_blocks(map(extents.get, added))
        self._used_block_count += _count_extent_blocks(added.values())
        apply_changes(extents, added)
        for key, value in stores.items():
            self._shared_values.pop(key, None)
            if reference := create_weak_reference(value):
                self._shared_values[key] = reference
        if not self._defers_syncs:
            self._mark_commit_synced()

    def _sync_file(self) -> list[Sync]:
        """Return the syncs that are still running."""
        syncs = []
        if self._defers_syncs:
            queue = get_sync_queue()
            syncs.append(queue.start_sync(self._get_descriptor(), is_data_only=True))
            if not self._is_directory_synced:
                syncs.append(queue.start_path_sync(self._directory))
        else:
            os.fdatasync(self._get_descriptor())
            if not self._is_directory_synced:
                sync_directory(self._directory)
        self._is_directory_synced = True
        return syncs

    def _mark_commit_synced(self) -> None:
        """The mark needs no sync of its own, and the next commit overwrites the same block."""
        if pending := self._pending:
            offset = self._synced_root_block * BLOCK_BYTES
            # The fingerprint cannot tell this process's writes from another's during the sync.
            if read_range(self._get_descriptor(), BLOCK_BYTES, offset) not in (pending.root, None):
                raise DiskLostError(f"{self._directory} was overwritten during a write")
            self._pending = None
            self._free_blocks.release_extents(pending.replaced_extents)
            self._write_blocks(1 - self._synced_root_block, pending.marked_root)

    def _write_extent(self, value: PackedValue) -> Extent:
        block = self._free_blocks.allocate_blocks(count_blocks(len(value.packed)))
        self._write_blocks(block, value.packed)
        return Extent(block, len(value.packed), value.checksum, self._root.sequence + 1)

    def _write_blocks(self, block: int, data: bytes) -> None:
        """Write whole blocks, because a write of a partial one would first read it from the device."""
        descriptor, start = self._get_descriptor(), block * BLOCK_BYTES
        padding = _ZERO_BLOCK[: -len(data) % BLOCK_BYTES]
        offset = os.pwritev(descriptor, [data, padding], start)
        while offset < len(data) + len(padding):  # On a full disk, this raises OSError.
            offset += os.pwritev(descriptor, [(data + padding)[offset:]], start + offset)

    def _get_descriptor(self) -> int:
        if self._descriptor is None:
            if self._fingerprint is None:
                _create_directory(self._directory)
            flags = os.O_RDWR if self._fingerprint else os.O_RDWR | os.O_CREAT
            self._descriptor = os.open(self._path, flags, 0o644)
        return self._descriptor

    def _read_fingerprint(self) -> tuple[int, int, int] | None:
        try:
            status = os.stat(self._path)
        except (FileNotFoundError, NotADirectoryError):
            return None
        return (status.st_ino, status.st_size, status.st_mtime_ns) if status.st_size else None

    def _check_fingerprint(self) -> None:
        if self._read_fingerprint() != self._fingerprint:
            raise DiskLostError(f"{self._directory} was changed from outside")

    def _guard_write(self, write: Callable[..., None], *arguments: object) -> None:
        self._check_fingerprint()
        previous = self._fingerprint
        try:
            write(*arguments)
        except OSError as error:
            raise self._error_translator.translate_error(error) from error
        finally:
            self._fingerprint = self._read_fingerprint()
        if self._fingerprint is None or (previous and previous[0] != self._fingerprint[0]):
            raise DiskLostError(f"{self._directory} was replaced during a write")


def _count_extent_blocks(extents: Iterable[Extent | None]) -> int:
    return sum(extent.end_block - extent.block for extent in extents if extent)


def read_snapshot(path: Path) -> dict[str, bytes]:
    """Return the keys and values of a file that `NodeDisk.copy_to` wrote."""
    with open_disk_file(path) as reader:
        return reader.read_all()


def restore_snapshot(path: Path, directory: Path) -> None:
    """Replace the closed disk in `directory` with the snapshot at `path`.

    `update_copy` reads no unchanged value, so one can have been corrupt for many rounds. The disk
    supplies it, because the node scrubs that file.
    """
    with open_disk_file(path) as snapshot, open_disk_file(directory / DISK_FILE) as disk:
        values, current = snapshot.read_all(), disk.state.extents if disk.state else {}
        for key, extent in snapshot.state.extents.items() if snapshot.state else ():
            is_unchanged = key in current and current[key].checksum == extent.checksum
            if key not in values and is_unchanged and (value := disk.read(key)) is not None:
                values[key] = value
    erase_disk(directory)
    write_atomically(directory / DISK_FILE, encode_disk(values), sync=True)


def compact_disks(nodes_directory: Path, sorts_archives: bool = False) -> None:
    """Compact the disks that no process has open. A damaged one stays as it is, for `verify`.

    With `sorts_archives`, every disk with a version is rewritten. Freeing blocks waits for the
    device, so threads overlap those waits.
    """
    paths = list(nodes_directory.glob(f"*/{DISK_FILE}"))
    map_in_threads(partial(_compact_file, sorts_archive=sorts_archives), paths)


def _compact_file(path: Path, sorts_archive: bool) -> None:
    with contextlib.suppress(DiskLostError, JobError, OSError):  # Only space is at stake.
        if path.stat().st_size < MIN_RECLAIMED_BYTES:
            return
        with open_disk_file(path) as reader:
            if reader.is_damaged:  # `NodeDisk` would replace a file without a valid root.
                return
        disk = NodeDisk(path.parent)
        try:
            is_forced = sorts_archive and bool(parse_version_keys(reader.keys))
            if (is_forced or disk.has_reclaimable_space()) and all(
                map(disk.has_value, reader.keys)
            ):
                disk.compact(is_forced)
        finally:
            disk.release_descriptors()


def erase_disk(directory: Path) -> None:
    shutil.rmtree(directory, ignore_errors=True)
    _create_directory(directory)


def migrate_sqlite_file(directory: Path) -> None:
    """Replace a disk of format 1. Its files are deleted only after the new file is synced."""
    if not os.access(f"{directory}/{SQLITE_DISK_FILE}", os.F_OK):
        return
    sqlite_path = directory / SQLITE_DISK_FILE
    if not (directory / DISK_FILE).exists():
        write_atomically(directory / DISK_FILE, encode_disk(read_snapshot(sqlite_path)), sync=True)
    for path in sorted(directory.glob(f"{SQLITE_DISK_FILE}*"), reverse=True):
        path.unlink()


def _create_directory(directory: Path) -> None:
    if not directory.is_dir():
        directory.mkdir(parents=True, exist_ok=True)
        sync_directory(directory.parent)

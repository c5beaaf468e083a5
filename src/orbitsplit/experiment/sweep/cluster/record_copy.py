"""The launcher's one incremental copy of a job that runs on a worker (journal/incremental-copy.md).

Each checkpoint adds to a tree of ordinary files, and the result is staged as links to those. A byte
that the saved state covers never changes, so a kill or a defective result leaves a usable checkpoint.
"""

import contextlib
import os
import threading
import time
from collections.abc import Callable, Iterable, Iterator, Mapping
from contextlib import AbstractContextManager
from pathlib import Path
from typing import Protocol

import msgspec

from orbitsplit.backends.remote.archive import check_entry_name
from orbitsplit.experiment.job.continuation.checkpoint_copy import (
    is_appended,
    list_copied_names,
    read_saved_state,
)
from orbitsplit.experiment.job.continuation.installation import create_staging_directory
from orbitsplit.experiment.sweep.cluster import attempt_files
from orbitsplit.experiment.sweep.cluster.archive_disks import ArchiveDisks
from orbitsplit.experiment.sweep.cluster.attempt_files import (
    STATE_NAME,
    CheckpointListing,
    CheckpointRequest,
)
from orbitsplit.experiment.sweep.cluster.file_pieces import (
    FileDifference,
    HeldRange,
    Piece,
    write_lock,
    write_piece,
)
from orbitsplit.experiment.sweep.cluster.range_digests import RangeDigests
from orbitsplit.experiment.sweep.remote_result import RECEIPT_FILE, Receipt
from orbitsplit.records import layout
from orbitsplit.records.checksums import append_checksums, read_checksums
from orbitsplit.records.files import (
    Stamp,
    flush_file_system,
    get_stamp,
    link_or_copy_file,
    open_atomically,
    sync_directory,
    sync_paths,
    unshare_files,
)
from orbitsplit.records.ownership import remove_entries
from orbitsplit.records.run import Run

DISK_DIRECTORY = "disks"
MIN_FLUSHED_FILE_COUNT = 256  # Fewer are synced sooner one by one.
POLL_INTERVAL_S = 0.1

_reload_lock = threading.Lock()  # One result at a time reads its copy, so the first ones end early.
_waiting_copies: set["RecordCopy"] = set()  # for that lock


class Source(Protocol):
    """One transfer from an attempt. Each method raises OSError if that has to end."""

    attempt_id: str

    def call_function(self, function: Callable[[Path, bytes], bytes], request: object) -> bytes:
        """Return the reply of a function of `attempt_files`."""

    def read_pieces(self, pieces: list[Piece]) -> Iterator[Iterable[tuple[Piece, bytes]]]:
        """Yield the checked contents in their order, in batches."""

    def lock_directory(self) -> AbstractContextManager[object]:
        """Enclose every change of the job's directory."""


class RecordCopy:
    def __init__(self, run_directory: Path, former: "RecordCopy | None" = None) -> None:
        """The caches of `former`, from before the job's restart, save reading the copy again."""
        self._run_directory = run_directory
        self._directory = run_directory / layout.CHECKPOINT_COPY_DIRECTORY
        self.name = layout.find_last_checkpoint(run_directory)
        self._tree_name, self._byte_counts = "", dict[str, int]()
        if (found := read_saved_state(run_directory)) and found[1].tree_name:
            self._tree_name, self._byte_counts = found[1].tree_name, found[1].byte_counts
        # The attempt whose files the tree is known to have, and the digests' `miss_count` then.
        self._comparison = ("", 0)
        self._checksum_time_ns = 0  # at which the tree's list last changed
        self._digests: RangeDigests = former._digests if former else RangeDigests()
        self.unread_files: dict[str, tuple[Stamp, str]] = {}  # of the result, with their digests
        disk_directory = self._directory / DISK_DIRECTORY
        self._disks: ArchiveDisks = former._disks if former else ArchiveDisks(disk_directory)

    def receive_checkpoint(
        self, source: Source, collect_side_files: Callable[[], None], is_last: bool = False
    ) -> bool:
        """Return whether the source had a later checkpoint. `collect_side_files` precedes its commit.

        With `is_last`, the source has ended, so this is its last chance to repair the copy.
        """
        former_tree, byte_counts = self._directory / self._tree_name, self._byte_counts
        if not self._tree_name:  # A continued job has its first versions here.
            former_tree = self._run_directory
            byte_counts = {layout.VERSION_DIRECTORY: len(Run(former_tree).list_manifest_paths())}
        request = CheckpointRequest(self.name, self._tree_name, byte_counts, None)
        if is_last or not self._is_compared(source):
            held = self._find_ranges(source, former_tree, byte_counts)
            if not self._is_compared(source):
                with _unlock_directory(source):
                    request.held = _select_intact_ranges(held, read_checksums(former_tree))
        miss_count = self._digests.miss_count
        reply = source.call_function(attempt_files.list_checkpoint, request)
        if (listing := msgspec.msgpack.decode(reply, type=CheckpointListing | None)) is None:
            return False
        check_entry_name(self._directory, f"{listing.tree_name}/{listing.name}")
        tree, names = self._directory / listing.tree_name, {piece.name for piece in listing.pieces}
        with source.lock_directory():
            tree.mkdir(parents=True, exist_ok=True)
            if tree != former_tree:
                names.update(self._link_tree(former_tree, tree, listing.kept_byte_counts))
            (tree / STATE_NAME).unlink(missing_ok=True)
        for batch in source.read_pieces(listing.pieces):
            with write_lock, source.lock_directory():
                if not all(self._append_piece(tree, *item) for item in batch):
                    self._comparison = ("", 0)  # The next request says what the tree has lost.
                    return False
        collect_side_files()
        paths = [tree / name for name in names]
        parents = {parent for name in names for parent in Path(name).parents}
        with _unlock_directory(source):
            if len(paths) >= MIN_FLUSHED_FILE_COUNT:
                flush_file_system(tree)
            sync_paths([*paths, *(tree / parent for parent in parents), self._directory])
        with source.lock_directory():
            append_checksums(tree, listing.checksums)
            self._commit_state(listing)
            if tree != former_tree:
                for name in list_copied_names(listing.kept_byte_counts):
                    self._digests.add_link(f"{tree}/{name}", f"{tree}/{name}")
            self._comparison = source.attempt_id, miss_count
            self._checksum_time_ns = (tree / layout.CHECKSUM_FILE).stat().st_ctime_ns
        if not is_last:  # The job's next attempt waits for this call.
            self._disks.update_files(tree, listing.archive_ranges, source.lock_directory)
        return True

    def stage_result(self, source: Source) -> None:
        """Fill the job's staging directory for `install_result`. The source's attempt has ended."""
        tree = self._directory / self._tree_name
        with _unlock_directory(source):
            unread_paths = self._reload_digests(tree)
        ranges = self._find_ranges(source, tree, self._byte_counts)
        held = {name: (f"{tree}/{name}", item) for name, item in ranges.items()}
        if layout.PARTIAL_CONTACTS_FILE in held:
            held[layout.CONTACTS_FILE] = held[layout.PARTIAL_CONTACTS_FILE]
        disks = self._disks.find_ranges()
        held |= disks
        reply = source.call_function(
            attempt_files.list_result, {name: item for name, (_, item) in held.items()}
        )
        differences = msgspec.msgpack.decode(reply, type=dict[str, FileDifference | None])
        files = {name: item for name, item in differences.items() if item}
        receipt = Receipt({}, {})
        with source.lock_directory():
            staging = create_staging_directory(self._run_directory)
            for name in {os.path.dirname(name) if name in files else name for name in differences}:
                check_entry_name(staging, name)
                (staging / name).mkdir(parents=True, exist_ok=True)
            for name in (name for name, item in files.items() if item.has_held_range):
                path, held_range = held[name]
                stamp = self._digests.get_stamp(path)
                if stamp and stamp[2] == held_range.stop and not files[name].pieces:
                    receipt.digests[name], receipt.sources[name] = (stamp, files[name].digest), path
                    continue
                if name in disks:
                    unshare_files([Path(path)])
                link_or_copy_file(path, f"{staging}/{name}")
                os.truncate(f"{staging}/{name}", held_range.stop)
        for batch in source.read_pieces(
            [piece for item in files.values() for piece in item.pieces]
        ):
            with write_lock, source.lock_directory():
                for piece, content in batch:
                    if piece.offset or files[piece.name].has_held_range:
                        os.stat(f"{staging}/{piece.name}")  # A deleted file would get a hole.
                    write_piece(staging, piece, content)
        with source.lock_directory():
            for name in files.keys() - receipt.digests.keys():
                receipt.digests[name] = get_stamp(os.stat(f"{staging}/{name}")), files[name].digest
            (self._run_directory / RECEIPT_FILE).write_bytes(msgspec.msgpack.encode(receipt))
        self.unread_files = {
            name: receipt.digests[name]
            for name, item in files.items()
            if item.has_held_range and held[name][0] in unread_paths
        }
        if len(files) - len(receipt.sources) >= MIN_FLUSHED_FILE_COUNT:
            with _unlock_directory(source):
                flush_file_system(staging)

    def repair_result(self, source: Source) -> None:
        """Read the installed `unread_files` from the device, and fetch each damaged one again."""

        def is_unchanged(name: str) -> bool:
            """The job may have started again, or its user may have deleted the file."""
            path = self._run_directory / name
            return path.exists() and get_stamp(path.stat()) == self.unread_files[name][0]

        def is_damaged(name: str) -> bool:
            while _waiting_copies:
                time.sleep(POLL_INTERVAL_S)
            with _reload_lock:
                held = RangeDigests().find_range(f"{self._run_directory}/{name}")
            return (held and held.digest) != self.unread_files[name][1] and is_unchanged(name)

        if not (names := list(filter(is_damaged, self.unread_files))):
            return
        reply = source.call_function(attempt_files.list_result, {})
        differences = msgspec.msgpack.decode(reply, type=dict[str, FileDifference | None])
        for name in names:
            if not (item := differences.get(name)) or item.digest != self.unread_files[name][1]:
                raise OSError(f"{name} is damaged on the worker too")
            with open_atomically(self._run_directory / name, sync=True) as stream:
                for batch in source.read_pieces(item.pieces):
                    stream.writelines(content for _, content in batch)
                if not is_unchanged(name):
                    raise OSError(f"{name} has changed during its repair")

    def _reload_digests(self, tree: Path) -> set[str]:
        """Read the copy from the device. Return the paths that are left for `repair_result`.

        Checkpoints and archives repeat the other records, so they are read only while no result waits.
        """

        def should_read(path: str) -> bool:
            is_unique = path.startswith(prefix) and not path.startswith(checkpoint_prefix)
            if _waiting_copies and not is_unique:
                unread_paths.add(path)
            return path not in unread_paths

        prefix, checkpoint_prefix = f"{tree}/", f"{tree}/{layout.CHECKPOINT_DIRECTORY}/"
        unread_paths: set[str] = set()
        if self._tree_name:
            _waiting_copies.add(self)
            with _reload_lock:
                _waiting_copies.discard(self)
                self._digests.reload_entries(
                    lambda path: path.startswith(prefix) and should_read(path)
                )
                self._disks.digests.reload_entries(should_read)
        return unread_paths

    def _is_compared(self, source: Source) -> bool:
        """Return whether the tree has the source's files, as far as the digests have noticed."""
        with contextlib.suppress(OSError):
            status = (self._directory / self._tree_name / layout.CHECKSUM_FILE).stat()
            comparison = source.attempt_id, self._digests.miss_count
            return (comparison, status.st_ctime_ns) == (self._comparison, self._checksum_time_ns)
        return False

    def _find_ranges(
        self, source: Source, tree: Path, byte_counts: Mapping[str, int]
    ) -> dict[str, HeldRange]:
        """Return the files that the tree still has. No other run shares those that will grow."""
        with source.lock_directory():
            self._remove_other_trees()
            remove_entries(self._run_directory, [layout.STAGING_DIRECTORY])
            unshare_files(tree / name for name in byte_counts if is_appended(name))
        with _unlock_directory(source):
            ranges = {
                name: self._digests.find_range(
                    f"{tree}/{name}",
                    byte_counts.get(name) if is_appended(name) else None,
                    not is_appended(name),
                )
                for name in list_copied_names(byte_counts)
            }
        return {name: item for name, item in ranges.items() if item}

    def _link_tree(self, former: Path, tree: Path, byte_counts: Mapping[str, int]) -> Iterator[str]:
        """Give `tree` the files of `byte_counts`. Yield the names of those that need a sync."""
        checksums, names = read_checksums(former), list_copied_names(byte_counts)
        for parent in set(map(os.path.dirname, names)):
            (tree / parent).mkdir(parents=True, exist_ok=True)
            yield parent
        for name in names:
            source, target = f"{former}/{name}", f"{tree}/{name}"
            if os.path.exists(source):
                if not link_or_copy_file(source, target):
                    yield name
                self._digests.add_link(source, target)
        append_checksums(tree, {name: checksums[name] for name in names if name in checksums})

    def _append_piece(self, tree: Path, piece: Piece, content: bytes) -> bool:
        """Return False if the file lacks its earlier bytes."""
        path = f"{tree}/{piece.name}"
        if (running_hash := self._digests.prepare_append(path, piece.offset)) is None:
            return False
        if not piece.offset:  # An interrupted transfer may have left a longer file.
            with contextlib.suppress(FileNotFoundError):
                check_entry_name(tree, piece.name)
                os.unlink(path)
        write_piece(tree, piece, content)
        self._digests.finish_append(path, running_hash, piece.offset, content)
        return True

    def _commit_state(self, listing: CheckpointListing) -> None:
        state_path = self._directory / f"{listing.name}{layout.CHECKPOINT_COPY_SUFFIX}"
        (self._directory / listing.tree_name / STATE_NAME).rename(state_path)
        for directory in state_path.parents[:3]:
            sync_directory(directory)
        self.name = listing.name
        self._tree_name, self._byte_counts = listing.tree_name, listing.byte_counts
        for path in set(self._directory.iterdir()) - {state_path}:
            if path.is_file():
                path.unlink()
        self._remove_other_trees()

    def _remove_other_trees(self) -> None:
        for path in self._directory.glob("*/"):
            if path.name not in (self._tree_name, DISK_DIRECTORY):
                self._digests.remove_entries(f"{path}/")
                remove_entries(self._directory, [path.name])


def _select_intact_ranges(
    held: dict[str, HeldRange], checksums: dict[str, str]
) -> dict[str, HeldRange]:
    """Omit each record that differs from its line in the copy. Logs and checkpoints have no lines."""
    return {
        name: item
        for name, item in held.items()
        if checksums.get(name) == item.digest
        or not item.is_whole
        or name.startswith(layout.CHECKPOINT_DIRECTORY)
    }


@contextlib.contextmanager
def _unlock_directory(source: Source) -> Iterator[None]:
    """Enclose a slow step that changes no file. The launcher's main thread may need the lock."""
    try:
        yield
    except OSError:
        with source.lock_directory():  # It tells a storage error from the end of the transfer.
            raise

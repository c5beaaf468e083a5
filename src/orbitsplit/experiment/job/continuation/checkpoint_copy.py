"""The copy of a job's last checkpoint that outlives the machine which runs the job.

It is not a run, because it has no `nodes/`. Logs and versions only grow, so each byte travels once.
A `.state` file has the checkpoint's own files, and says how much of the others it covers. Those are in
a tree of ordinary files on a cluster's launcher, and in immutable increments in a joined sweep up to format 6.
"""

import contextlib
import itertools
import os
import shutil
import uuid
import zlib
from collections.abc import Callable, Collection, Mapping
from pathlib import Path
from typing import Generic, TypeVar

import msgspec
from msgspec.structs import replace

from orbitsplit.backends.recovery import extract_checkpoint_disks
from orbitsplit.backends.remote.archive import Archive, compress_content, unpack_files
from orbitsplit.errors import InputError, JobError, RestartError, is_caused_by_storage
from orbitsplit.experiment.job.checkpoint_retention import select_start_points
from orbitsplit.experiment.job.checkpoint_store import Checkpoint, CheckpointStore
from orbitsplit.experiment.job.continuation.backup import copy_log_prefixes
from orbitsplit.experiment.job.continuation.installation import create_staging_directory
from orbitsplit.experiment.job.continuation.portable_checkpoints import (
    format_manifest_name,
    list_usable_checkpoints,
    list_whole_files,
    read_frames,
    read_range,
    read_state_file,
    restore_merged_payloads,
)
from orbitsplit.experiment.job.continuation.received_records import accept_staged_records
from orbitsplit.experiment.job.output_directory import copy_settings, write_json
from orbitsplit.records import layout
from orbitsplit.records.checksums import (
    RecordChecker,
    append_checksums,
    hash_bytes,
    list_version_names,
    read_checksums,
)
from orbitsplit.records.clock import Clock
from orbitsplit.records.files import (
    FORMAT_VERSION,
    link_or_copy_file,
    sync_paths,
    write_atomically,
)
from orbitsplit.records.ownership import remove_entries
from orbitsplit.simulation.state_files import (
    decode_checked,
)

_DAMAGE_ERRORS = (msgspec.DecodeError, UnicodeDecodeError, zlib.error, FileNotFoundError, KeyError)
# A blob that has lasted for this many versions, as a frozen model's archive does, is sent no more.
_LASTING_VERSION_COUNT = 16
_BLOB_AGE_PREFIX = "since:"
_Addition = TypeVar("_Addition")


class CheckpointUpdate(msgspec.Struct, Generic[_Addition]):
    name: str
    # What the copy holds with this update: each file's length and, under `VERSION_DIRECTORY`, the
    # number of versions. `_BLOB_AGE_PREFIX` and a blob of the state give that number when it appeared.
    byte_counts: dict[str, int]
    additions: dict[str, _Addition]  # to those files
    checksums: dict[str, str]  # of the records among them
    state: bytes  # an encoded `Archive` of the checkpoint's own files


class _Base(msgspec.Struct):
    """A checkpoint of the job's own records. The increments lack what it covers."""

    name: str
    manifest: bytes


class SavedState(msgspec.Struct):
    increment_names: list[str]
    state: bytes
    byte_counts: dict[str, int] = {}
    base: _Base | None = None
    tree_name: str = ""
    checksum: int | None = None  # Formats before 6, which had no tree, lack it.

    @classmethod
    def load(cls, path: Path) -> "SavedState":
        """Raise one of `_DAMAGE_ERRORS` if the file is damaged."""
        saved = msgspec.msgpack.decode(path.read_bytes(), type=cls)
        is_checked = saved.tree_name or saved.checksum is not None
        if is_checked and saved.checksum != saved._compute_checksum():
            raise msgspec.DecodeError(f"{path.name} fails its CRC-32 check")
        return saved

    def encode(self) -> bytes:
        return msgspec.msgpack.encode(replace(self, checksum=self._compute_checksum()))

    def _compute_checksum(self) -> int:
        fields = msgspec.msgpack.encode(replace(self, state=b"", checksum=None))
        return zlib.crc32(self.state, zlib.crc32(fields))

    def read_file(self, name: str) -> bytes:
        return zlib.decompress(msgspec.msgpack.decode(self.state, type=dict[str, memoryview])[name])

    def read_checkpoint(self, name: str) -> Checkpoint:
        checkpoint: Checkpoint = decode_checked(
            self.read_file(format_manifest_name(name)), Checkpoint
        )
        return checkpoint

    def list_needed_names(self, checkpoint_name: str) -> list[str]:
        """Return the files of the tree that a restore reads. It has earlier checkpoints too."""
        paths = set(self.read_checkpoint(checkpoint_name).list_paths())
        return [
            name
            for name in list_copied_names(self.byte_counts)
            if name in paths or not name.startswith(f"{layout.CHECKPOINT_DIRECTORY}/")
        ]


def list_copied_names(byte_counts: Mapping[str, int]) -> list[str]:
    """Return the files that `byte_counts` covers. A version need not have its sum."""
    numbers = range(byte_counts.get(layout.VERSION_DIRECTORY, 0))
    return [
        *(name for name in byte_counts if not _is_counter(name)),
        *itertools.chain.from_iterable(map(list_version_names, numbers)),
    ]


def omit_files(byte_counts: Mapping[str, int], names: Collection[str]) -> dict[str, int]:
    """Return `byte_counts` without the files `names`, and without the versions from the first of them."""
    numbers = range(byte_counts.get(layout.VERSION_DIRECTORY, 0))
    kept_numbers = itertools.takewhile(
        lambda number: not any(name in names for name in list_version_names(number)), numbers
    )
    kept = {name: count for name, count in byte_counts.items() if name not in names}
    return kept | {layout.VERSION_DIRECTORY: len(list(kept_numbers))}


def is_appended(name: str) -> bool:
    """Return whether the file grows. The others of a copy are written once."""
    return name.endswith(".log") or name == layout.PARTIAL_CONTACTS_FILE


def link_checkpoint(source: Path, run_directory: Path, first_name: str) -> str:
    """Give `run_directory` a copy of the last intact checkpoint in `source`, and return its name.

    Return no text if that precedes `first_name`. `source` is an ended attempt on the same disk.
    """
    update = read_update(source, {}, get_preceding_name(first_name), lambda *_: None, True)
    if update is None:
        return ""
    tree = run_directory / layout.CHECKPOINT_COPY_DIRECTORY / uuid.uuid4().hex
    _copy_records(source, tree, list_copied_names(update.byte_counts), update.byte_counts)
    saved = SavedState([], update.state, update.byte_counts, tree_name=tree.name)
    write_atomically(tree.with_name(update.name + layout.CHECKPOINT_COPY_SUFFIX), saved.encode())
    return update.name


def get_preceding_name(name: str) -> str:
    """Return the `saved_name` after which checkpoint `name` is the first."""
    return name and f"{int(name) - 1:0{len(name)}d}"


def read_update(
    directory: Path,
    byte_counts: Mapping[str, int],
    saved_name: str,
    convert_addition: Callable[[str, int, bytes], _Addition],
    has_start_points: bool = False,
) -> CheckpointUpdate[_Addition] | None:
    """Return the last usable checkpoint after `saved_name`, without the first `byte_counts` of each file.

    `convert_addition` gets a file's name, an offset and the checked bytes from there. With
    `has_start_points`, the additions include the earlier checkpoints that the result will have.
    """
    for name, checkpoint in list_usable_checkpoints(directory, saved_name):
        update = CheckpointUpdate[_Addition](name, {}, {}, {}, b"")
        # A file that the update needs may be damaged, or be deleted meanwhile.
        with contextlib.suppress(InputError, JobError, OSError, ValueError, msgspec.DecodeError):
            _fill_update(
                update, directory, byte_counts, checkpoint, convert_addition, has_start_points
            )
            return update
    return None


def _fill_update(
    update: CheckpointUpdate[_Addition],
    directory: Path,
    byte_counts: Mapping[str, int],
    checkpoint: Checkpoint,
    convert_addition: Callable[[str, int, bytes], _Addition],
    has_start_points: bool,
) -> None:
    def add_content(path: str, content: bytes, offset: int = 0) -> int:
        update.additions[path] = convert_addition(path, offset, content)
        return offset + len(content)

    def add_record(path: str) -> int:
        content = (directory / path).read_bytes()
        if not checker.matches_checksum(path, digest := hash_bytes(content)):
            raise JobError(f"{path} differs from its checksum")
        update.checksums[path] = digest
        return add_content(path, content)

    whole_paths = list_whole_files(directory)
    checker = RecordChecker(directory)  # After the listing, so that it has each file's line.
    sizes = {key: size for key, size in byte_counts.items() if not key.startswith(_BLOB_AGE_PREFIX)}
    sizes |= _count_covered_bytes(checkpoint)
    for path, size in checkpoint.log_byte_counts.items():
        if size != byte_counts.get(path):
            start = byte_counts.get(path, 0)
            add_content(path, read_frames(directory / path, start, size), start)
    with contextlib.suppress(FileNotFoundError):  # It is a cache, which a restore checks.
        start = sizes.get(path := layout.PARTIAL_CONTACTS_FILE, 0)
        if content := read_range(directory / path, start, checkpoint.contact_position.byte_count):
            sizes[path] = add_content(path, content, start)
    for path in whole_paths:
        if path not in sizes:
            sizes[path] = add_record(path)
    for path in _list_start_point_files(directory, checkpoint) if has_start_points else ():
        if path not in sizes:
            with contextlib.suppress(JobError, FileNotFoundError):  # Those are optional.
                sizes[path] = add_content(path, read_state_file(directory, path))
    for path in set(checkpoint.list_blob_names()) - sizes.keys():
        first_count = byte_counts.get(_BLOB_AGE_PREFIX + path, checkpoint.version_count)
        if checkpoint.version_count - first_count >= _LASTING_VERSION_COUNT:
            sizes[path] = add_content(path, read_state_file(directory, path))
        else:
            sizes[_BLOB_AGE_PREFIX + path] = first_count
    numbers = range(byte_counts.get(layout.VERSION_DIRECTORY, 0), checkpoint.version_count)
    for path in itertools.chain.from_iterable(map(checker.list_version_files, numbers)):
        add_record(path)
    state: Archive = {
        path: compress_content(read_state_file(directory, path))
        for path in checkpoint.list_paths()
        if path not in sizes
    }
    for path in (layout.CLOCK_FILE, layout.MACHINE_FILE):  # A cold start needs the first.
        if path == layout.CLOCK_FILE or (directory / path).exists():
            msgspec.json.decode(content := (directory / path).read_bytes())
            if path == layout.MACHINE_FILE and checker.hash_record(path) != hash_bytes(content):
                raise JobError(f"{path} differs from its checksum")
            state[path] = compress_content(content)
    update.byte_counts, update.state = sizes, msgspec.msgpack.encode(state)


def _list_start_point_files(directory: Path, last: Checkpoint) -> set[str]:
    earlier = [
        item for _, item in list_usable_checkpoints(directory, "") if item.time_us < last.time_us
    ]
    start_points = select_start_points([*reversed(earlier), last])[:-1]
    return {path for item in start_points for path in item.list_paths() if not is_appended(path)}


def _is_counter(key: str) -> bool:
    return key == layout.VERSION_DIRECTORY or key.startswith(_BLOB_AGE_PREFIX)


def _count_covered_bytes(checkpoint: Checkpoint) -> dict[str, int]:
    return checkpoint.log_byte_counts | {layout.VERSION_DIRECTORY: checkpoint.version_count}


def import_copy(source_directory: Path, run_directory: Path) -> None:
    """Replace the run's copy by the increments that a joined command has left in `source_directory`."""
    if (path := _find_state_path(source_directory)) is None:
        raise FileNotFoundError(f"{source_directory} has no copy of a checkpoint")
    names, directory = (
        SavedState.load(path).increment_names,
        run_directory / layout.CHECKPOINT_COPY_DIRECTORY,
    )
    directory.mkdir(parents=True, exist_ok=True)
    for name in names:
        link_or_copy_file(path.with_name(name), directory / name)
    sync_paths([directory / name for name in names])
    write_atomically(directory / path.name, path.read_bytes(), sync=True)
    sync_paths(directory.parents[:2])
    remove_entries(directory, set(os.listdir(directory)) - {path.name, *names})


def has_all_increments(run_directory: Path) -> bool:
    """Return whether it has a copy with every file. Its writer may replace that meanwhile."""
    while path := _find_state_path(run_directory):
        with contextlib.suppress(*_DAMAGE_ERRORS):
            saved = SavedState.load(path)
            if set(os.listdir(path.parent)).issuperset(saved.increment_names):
                return True
        if _find_state_path(run_directory) == path:
            break
    return False


def read_saved_state(run_directory: Path) -> tuple[Path, SavedState] | None:
    """Return the copy's state and its path, or None if that is absent or damaged."""
    if path := _find_state_path(run_directory):
        with contextlib.suppress(*_DAMAGE_ERRORS):
            saved = SavedState.load(path)
            saved.read_checkpoint(path.stem)
            return path, saved
    return None


def count_copied_versions(run_directory: Path) -> int:
    """Return the number of versions in the checkpoint's copy, or 0 if it is absent or damaged."""
    found = read_saved_state(run_directory)
    return found[1].read_checkpoint(found[0].stem).version_count if found else 0


def restore_checkpoint_copy(run_directory: Path) -> None:
    """Replace the run's records by those of its checkpoint's copy, if it has one.

    If that is damaged, the copy's last intact checkpoint takes its place. A copy without one, or of
    another build, is deleted, and the run's own records stay.
    """
    if (state_path := _find_state_path(run_directory)) is None:
        return
    for unpack_checkpoint in (_unpack_copy, _unpack_start_point):
        store = CheckpointStore(staging := create_staging_directory(run_directory))
        with contextlib.suppress(*_DAMAGE_ERRORS, InputError, JobError):
            unpack_checkpoint(state_path, staging)
            restore_merged_payloads(staging)
            store.load_checkpoints()
            if store.checkpoints:
                extract_checkpoint_disks(staging, staging)  # They replace the run's own disks.
                break
    else:
        store.checkpoints = []
    if store.checkpoints:
        with contextlib.suppress(RestartError):
            accept_staged_records(run_directory)
    remove_entries(run_directory, [layout.STAGING_DIRECTORY, layout.CHECKPOINT_COPY_DIRECTORY])


def stage_former_copy(run_directory: Path) -> Path | None:
    """Unpack the checkpoint's copy and return its directory, if it is intact and of an earlier format."""
    with contextlib.suppress(*_DAMAGE_ERRORS, LookupError):
        if (path := _find_state_path(run_directory)) and _read_format_version(
            path
        ) < FORMAT_VERSION:
            try:
                unpack_readable_copy(
                    run_directory, staging := create_staging_directory(run_directory)
                )
                return staging
            except InputError as error:
                if is_caused_by_storage(error):
                    raise
                remove_entries(run_directory, [layout.STAGING_DIRECTORY])
    return None


def _read_format_version(state_path: Path) -> int:
    if (saved := SavedState.load(state_path)).tree_name:
        content = (state_path.with_name(saved.tree_name) / layout.RUN_FILE).read_bytes()
    else:
        increment = state_path.with_name(saved.increment_names[0]).read_bytes()
        files = msgspec.msgpack.decode(increment, type=dict[str, memoryview])
        content = zlib.decompress(files[layout.RUN_FILE])
    return int(msgspec.json.decode(content)["format_version"])


def unpack_readable_copy(run_directory: Path, directory: Path) -> bool:
    """Make `directory` a run of the checkpoint's copy. Return False if there is no copy.

    The launcher may replace or delete the copy meanwhile.
    """
    while state_path := _find_state_path(run_directory):
        shutil.rmtree(directory, ignore_errors=True)
        directory.mkdir()
        try:
            saved = _unpack_copy(state_path, directory)
            restore_merged_payloads(directory)
            if saved.tree_name:  # An increment's archive has checksums of its own.
                last = saved.read_checkpoint(state_path.stem)
                if name := RecordChecker(directory).find_defect(
                    last.log_byte_counts, last.version_count
                ):
                    raise JobError(f"it lacks an intact {name}")
        except (*_DAMAGE_ERRORS, InputError, JobError) as error:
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


def _find_state_path(run_directory: Path) -> Path | None:
    pattern = f"{layout.CHECKPOINT_COPY_DIRECTORY}/*{layout.CHECKPOINT_COPY_SUFFIX}"
    return max(run_directory.glob(pattern), default=None)


def _unpack_copy(state_path: Path, directory: Path) -> SavedState:
    saved = SavedState.load(state_path)
    if saved.base:
        _copy_base(saved.base, state_path.parents[2], directory)
    if saved.tree_name:
        names = saved.list_needed_names(state_path.stem)
        _copy_records(state_path.with_name(saved.tree_name), directory, names, saved.byte_counts)
    for name in saved.increment_names:
        _append_files(directory, state_path.with_name(name).read_bytes())
    _append_files(directory, saved.state)
    return saved


def _unpack_start_point(state_path: Path, directory: Path) -> None:
    """Copy the last intact checkpoint of a launcher's tree, if it has one. It needs no saved state."""
    for path in state_path.parent.glob(f"*/{layout.RUN_FILE}"):
        (store := CheckpointStore(tree := path.parent)).load_checkpoints()
        for checkpoint in store.checkpoints[-1:]:
            byte_counts = _count_covered_bytes(checkpoint)
            names = {*list_copied_names(byte_counts), *checkpoint.list_paths()}
            _copy_records(tree, directory, [*names, *list_whole_files(tree)], byte_counts)
            (directory / layout.CLOCK_FILE).write_bytes(Clock(int(state_path.stem)).encode())
            with contextlib.suppress(FileNotFoundError):
                shutil.copy(state_path.parents[2] / layout.MACHINE_FILE, directory)
            return


def _copy_base(base: _Base, run_directory: Path, directory: Path) -> None:
    if (run_directory / format_manifest_name(base.name)).read_bytes() != base.manifest:
        raise FileNotFoundError(f"{run_directory} has another checkpoint {base.name}")
    checkpoint: Checkpoint = decode_checked(base.manifest, Checkpoint)
    byte_counts = _count_covered_bytes(checkpoint)
    _copy_records(run_directory, directory, list_copied_names(byte_counts), byte_counts)


def _copy_records(
    source: Path, directory: Path, names: list[str], byte_counts: Mapping[str, int]
) -> None:
    """Copy the first `byte_counts` of the files that grow, and link the others with their checksums."""
    for parent in {layout.VERSION_DIRECTORY, layout.AUDIT_DIRECTORY, *map(os.path.dirname, names)}:
        (directory / parent).mkdir(parents=True, exist_ok=True)
    for name in names:
        if is_appended(name):
            root = layout.find_record_root(source, name)
            copy_log_prefixes(root, directory, {name: byte_counts[name]})
        elif (source / name).exists():
            link_or_copy_file(source / name, directory / name)
    checksums = read_checksums(source)
    append_checksums(directory, {name: checksums[name] for name in names if name in checksums})


def _append_files(directory: Path, encoded_archive: bytes) -> None:
    files = msgspec.msgpack.decode(encoded_archive, type=Archive)
    parents: Archive = {os.path.dirname(name): None for name in files}
    unpack_files(directory, parents | files, mode="ab")

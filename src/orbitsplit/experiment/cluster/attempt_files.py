"""On a worker: lists and reads what the launcher lacks of an attempt's checkpoint or result.

Each function takes the attempt's directory and a message, and returns a message. None writes a file,
so a worker whose disk is full or read-only can still deliver.
"""

import uuid
from pathlib import Path

import msgspec

from orbitsplit.experiment.cluster import attempt_store
from orbitsplit.experiment.cluster.file_pieces import (
    HeldRange,
    Piece,
    compare_trees,
    divide_content,
    encode_contents,
    list_mismatched_names,
)
from orbitsplit.records.checksums import read_checksums
from orbitsplit.records.layout import AUDIT_DIRECTORY

STATE_NAME = ".state.tmp"  # of the pieces of a checkpoint's `SavedState`

_packed_states: dict[str, bytes] = {}  # the last listing's, by `_get_state_key`


class CheckpointRequest(msgspec.Struct):
    saved_name: str
    tree_name: str
    byte_counts: dict[str, int]
    held: dict[str, HeldRange] | None  # None if this attempt has sent them, and they are unchanged


class CheckpointListing(msgspec.Struct):
    name: str
    tree_name: str  # a new one, if the attempt's files differ from those of the request's
    kept_byte_counts: dict[str, int]  # of the request's tree
    byte_counts: dict[str, int]
    checksums: dict[str, str]  # of the new records, and of those that were compared
    pieces: list[Piece]
    archive_ranges: dict[str, list[tuple[int, int]]]  # of the versions on each disk, by its node


def list_checkpoint(directory: Path, message: bytes) -> bytes:
    """Answer a `CheckpointRequest` with a `CheckpointListing`, or None without a later checkpoint."""
    # These import NumPy.
    from orbitsplit.experiment.cluster.archive_disks import read_archive_ranges
    from orbitsplit.experiment.continuation import checkpoint_copy

    request = msgspec.msgpack.decode(message, type=CheckpointRequest)
    kept, tree_name = request.byte_counts, request.tree_name or uuid.uuid4().hex
    checksums: dict[str, str] = {}
    if request.held is not None:
        names = checkpoint_copy.list_copied_names(kept)
        checksums, lost_names = _compare_copy(directory, names, request.held)
        if lost_names:
            kept, tree_name = checkpoint_copy.omit_files(kept, lost_names), uuid.uuid4().hex
    update = checkpoint_copy.read_update(
        directory, kept, request.saved_name, divide_content, has_start_points=True
    )
    if update is None:
        return msgspec.msgpack.encode(None)
    saved = checkpoint_copy.SavedState([], update.state, update.byte_counts, tree_name=tree_name)
    _packed_states[_get_state_key(directory)] = state = msgspec.msgpack.encode(saved)
    pieces = [piece for pieces in update.additions.values() for piece in pieces]
    pieces += divide_content(STATE_NAME, 0, state)
    ranges = read_archive_ranges(directory, update.name)
    return msgspec.msgpack.encode(
        CheckpointListing(
            update.name,
            tree_name,
            kept,
            update.byte_counts,
            checksums | update.checksums,
            pieces,
            ranges,
        )
    )


def list_result(directory: Path, message: bytes) -> bytes:
    """Answer the `HeldRange` of each file with `compare_trees` of an ended attempt."""
    if (state := attempt_store.read_attempt(directory)) is None:
        raise FileNotFoundError(f"{directory} lacks an intact {attempt_store.RECORD_FILE}")
    names = attempt_store.list_result_names(directory, state.record)
    held = msgspec.msgpack.decode(message, type=dict[str, HeldRange])
    return msgspec.msgpack.encode(compare_trees(directory, names, held))


def read_pieces(directory: Path, message: bytes) -> bytes:
    """Answer a list of `Piece` with `encode_contents`."""
    state = _packed_states.get(_get_state_key(directory), b"")
    pieces = msgspec.msgpack.decode(message, type=list[Piece])
    return encode_contents(directory, pieces, {STATE_NAME: state})


def discard_states(kept_attempt_ids: set[str]) -> None:
    for attempt_id in _packed_states.keys() - kept_attempt_ids:
        _packed_states.pop(attempt_id, None)


def _compare_copy(
    directory: Path, names: list[str], held: dict[str, HeldRange]
) -> tuple[dict[str, str], set[str]]:
    """Return the checksums of the launcher's intact records, and which of `names` it has to replace."""
    recorded = read_checksums(directory)
    lost_names = list_mismatched_names(directory, held)
    for name in names:
        if name not in held:  # A version need not have a sum.
            is_lost = not name.startswith(AUDIT_DIRECTORY) or (directory / name).exists()
        else:
            is_lost = (
                held[name].is_whole and recorded.get(name, held[name].digest) != held[name].digest
            )
        if is_lost:
            lost_names.add(name)
    intact_names = (name for name, item in held.items() if item.is_whole and name not in lost_names)
    return {name: recorded[name] for name in intact_names if name in recorded}, lost_names


def _get_state_key(directory: Path) -> str:
    return directory.name.removeprefix(attempt_store.RETAINED_PREFIX)

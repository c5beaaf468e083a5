"""On a worker: lists and reads what the launcher lacks of an attempt's checkpoint or result.

Each function takes the attempt's directory and a message, and returns a message. None writes a file,
so a worker whose disk is full or read-only can still deliver.
"""

import uuid
from pathlib import Path

import msgspec

from orbitsplit.experiment.sweep.cluster import attempt_store
from orbitsplit.experiment.sweep.cluster.file_pieces import (
    HeldRange,
    Piece,
    compare_trees,
    divide_content,
    encode_contents,
    list_mismatched_names,
)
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
    checksums: dict[str, str]
    pieces: list[Piece]
    archive_ranges: dict[str, list[tuple[int, int]]]  # of the versions on each disk, by its node


def list_checkpoint(directory: Path, message: bytes) -> bytes:
    """Answer a `CheckpointRequest` with a `CheckpointListing`, or None without a later checkpoint."""
    # These import NumPy.
    from orbitsplit.experiment.job.continuation import checkpoint_copy
    from orbitsplit.experiment.sweep.cluster.archive_disks import read_archive_ranges

    request = msgspec.msgpack.decode(message, type=CheckpointRequest)
    kept, tree_name = request.byte_counts, request.tree_name or uuid.uuid4().hex
    saved_name = request.saved_name
    if request.held is not None:
        names = checkpoint_copy.list_copied_names(kept)
        if lost_names := _list_lost_names(directory, names, request.held):
            kept, tree_name = checkpoint_copy.omit_files(kept, lost_names), uuid.uuid4().hex
    if tree_name != request.tree_name:  # The same checkpoint repairs the copy too.
        saved_name = checkpoint_copy.get_preceding_name(saved_name)
    update = checkpoint_copy.read_update(
        directory, kept, saved_name, divide_content, has_start_points=True
    )
    if update is None:
        return msgspec.msgpack.encode(None)
    saved = checkpoint_copy.SavedState([], update.state, update.byte_counts, tree_name=tree_name)
    _packed_states[_get_state_key(directory)] = state = saved.encode()
    pieces = [piece for pieces in update.additions.values() for piece in pieces]
    pieces += divide_content(STATE_NAME, 0, state)
    ranges = read_archive_ranges(directory, update.name)
    return msgspec.msgpack.encode(
        CheckpointListing(
            update.name,
            tree_name,
            kept,
            update.byte_counts,
            update.checksums,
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


def _list_lost_names(directory: Path, names: list[str], held: dict[str, HeldRange]) -> set[str]:
    """Return those of the copy's files `names` that the launcher has to replace."""
    absent_names = set(names) - held.keys()
    return list_mismatched_names(directory, held) | {
        name  # A version need not have a sum.
        for name in absent_names
        if not name.startswith(AUDIT_DIRECTORY) or (directory / name).exists()
    }


def _get_state_key(directory: Path) -> str:
    return directory.name.removeprefix(attempt_store.RETAINED_PREFIX)

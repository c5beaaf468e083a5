"""Describes files as pieces of bounded length, so that a receiver gets only those that it lacks."""

import contextlib
import hashlib
import os
import threading
import zlib
from collections.abc import Iterable, Iterator, Mapping
from pathlib import Path

import msgspec

from orbitsplit.backends.remote.archive import check_entry_name, compress_content, list_leaves
from orbitsplit.records.checksums import hash_bytes, read_checksums
from orbitsplit.records.layout import PROBE_CLIPS_FILE
from orbitsplit.threads import map_in_threads

MAX_PIECE_BYTE_COUNT = 1 << 20

# The launcher's threads decode and write one at a time. Otherwise each hash or system call passes the
# GIL to another, and Dask's thread waits behind all for each TLS record. No holder waits for a worker.
write_lock = threading.Lock()


class Piece(msgspec.Struct, array_like=True, frozen=True, gc=False):
    name: str
    offset: int
    byte_count: int
    digest: str = ""  # of the bytes that the sender has checked, or hashed with their file


class HeldRange(msgspec.Struct, array_like=True, frozen=True, gc=False):
    """The bytes of a file that the receiver has."""

    start: int
    stop: int
    digest: str
    is_whole: bool = False  # The file is written once, so a prefix of it does not count.


class FileDifference(msgspec.Struct, array_like=True, gc=False):
    digest: str  # of the whole file
    byte_count: int
    has_held_range: bool
    pieces: list[Piece]  # the rest


def compare_trees(
    directory: Path, names: Iterable[str], held: Mapping[str, HeldRange]
) -> dict[str, FileDifference | None]:
    """Return the difference of each file of the trees `names`, and None for each empty directory."""
    checksums = read_checksums(directory)

    def compare_leaf(leaf: tuple[str, int | None]) -> FileDifference | None:
        name, byte_count = leaf
        if byte_count is None:
            return None
        if (known := held.get(name)) and not known.start and known.digest == checksums.get(name):
            return FileDifference(
                known.digest, known.stop, True, []
            )  # It has what the writer wrote.
        difference = _compare_file(directory, name, known)
        return (
            difference if difference.has_held_range or not known else _compare_file(directory, name)
        )

    leaves = dict(list_leaves(directory, names))
    return dict(zip(leaves, map_in_threads(compare_leaf, list(leaves.items())), strict=True))


def list_mismatched_names(directory: Path, held: Mapping[str, HeldRange]) -> set[str]:
    """Return the files that are absent from `directory`, or have other bytes in their range."""
    names = [name for name in held if os.path.isfile(f"{directory}/{name}")]
    differences = compare_trees(directory, names, held)
    return held.keys() - {
        name for name, item in differences.items() if item and item.has_held_range
    }


def divide_content(name: str, offset: int, content: bytes) -> list[Piece]:
    view = memoryview(content)
    return [
        Piece(
            name,
            offset + item.offset,
            item.byte_count,
            hash_bytes(view[item.offset :][: item.byte_count]),
        )
        for item in divide_range(name, 0, len(content))
    ]


def divide_range(name: str, start: int, stop: int) -> list[Piece]:
    """Return at least one piece, so that an empty file is created."""
    offsets = range(start, stop, MAX_PIECE_BYTE_COUNT) or [start]
    return [Piece(name, offset, min(MAX_PIECE_BYTE_COUNT, stop - offset)) for offset in offsets]


def group_pieces(pieces: Iterable[Piece], max_byte_count: int) -> Iterator[list[Piece]]:
    """Yield batches of at most `max_byte_count`, or of one piece."""
    batch: list[Piece] = []
    byte_count = 0
    for piece in pieces:
        if batch and byte_count + piece.byte_count > max_byte_count:
            yield batch
            batch, byte_count = [], 0
        batch.append(piece)
        byte_count += piece.byte_count
    if batch:
        yield batch


def encode_contents(
    directory: Path, pieces: list[Piece], memory_files: Mapping[str, bytes] | None = None
) -> bytes:
    """Return the message for `decode_contents`. A file that is absent or short gives fewer bytes."""

    def read_piece(piece: Piece) -> bytes:
        if memory_files and piece.name in memory_files:
            return memory_files[piece.name][piece.offset : piece.offset + piece.byte_count]
        with (
            contextlib.suppress(FileNotFoundError),
            open(f"{directory}/{piece.name}", "rb") as stream,
        ):
            return os.pread(stream.fileno(), piece.byte_count, piece.offset)
        return b""

    return msgspec.msgpack.encode([compress_content(read_piece(piece)) for piece in pieces])


def decode_contents(pieces: list[Piece], message: bytes | memoryview) -> list[bytes]:
    """Raise OSError unless each piece that has a digest arrives with it."""
    try:
        contents = list(
            map(zlib.decompress, msgspec.msgpack.decode(message, type=list[memoryview]))
        )
    except (zlib.error, msgspec.DecodeError) as error:
        raise OSError(f"a message was damaged in transit: {error}") from error
    for piece, content in zip(pieces, contents, strict=True):
        if piece.digest and piece.digest != hash_bytes(content):
            raise OSError(f"{piece.name} has changed since it was listed")
    return contents


def write_piece(directory: Path, piece: Piece, content: bytes) -> None:
    check_entry_name(directory, piece.name)
    path, mode = f"{directory}/{piece.name}", 0o600 if piece.name == PROBE_CLIPS_FILE else 0o666
    try:
        descriptor = os.open(path, os.O_WRONLY | os.O_CREAT, mode)
    except FileNotFoundError:
        os.stat(directory)  # A deleted one is not created again.
        os.makedirs(os.path.dirname(path), exist_ok=True)
        descriptor = os.open(path, os.O_WRONLY | os.O_CREAT, mode)
    with open(descriptor, "wb") as stream:
        stream.seek(piece.offset)
        stream.write(content)


def _compare_file(directory: Path, name: str, held: HeldRange | None = None) -> FileDifference:
    """Read the file once, so that all of the digests are of the same bytes."""
    start, stop = (held.start, held.stop) if held else (0, 0)
    whole_hash, held_hash, pieces, offset = hashlib.sha256(), hashlib.sha256(), [], 0
    with open(f"{directory}/{name}", "rb", buffering=0) as stream:
        while content := stream.read(
            min([MAX_PIECE_BYTE_COUNT, *(end - offset for end in (start, stop) if end > offset)])
        ):
            whole_hash.update(content)
            if start <= offset < stop:
                held_hash.update(content)
            else:
                pieces += divide_content(name, offset, content)
            offset += len(content)
    has_range = held is not None and offset >= stop and held_hash.hexdigest() == held.digest
    has_range &= not (held and held.is_whole and pieces)
    if not (pieces or has_range):
        pieces = divide_content(name, 0, b"")
    return FileDifference(whole_hash.hexdigest(), offset, has_range, pieces)

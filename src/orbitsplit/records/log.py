"""Append-only logs of rows.

A log is a sequence of frames. A frame is the payload's length and CRC-32 (little-endian uint32
each) followed by the payload: a MessagePack array of rows, which may be compressed
(`log_compression.py`). A writer that is killed can leave only its last frame incomplete, so an
invalid last frame is ignored and any other is an error.
A corrupt length can make any frame look like the last, so the reader searches for a later one.
A power loss can damage any frame that was not synced; the log then ends before that frame.
Damage to a frame that was synced is always an error, even if it is the last.
"""

import bisect
import contextlib
import errno
import itertools
import os
import struct
import zlib
from collections.abc import Callable, Iterable, Iterator, Sequence
from pathlib import Path
from types import TracebackType
from typing import NamedTuple, Self, Union

import msgspec

from orbitsplit.errors import InputError
from orbitsplit.records import events
from orbitsplit.records.events import Row
from orbitsplit.records.files import add_path_to_errors, read_file
from orbitsplit.records.log_compression import (
    MARKER,
    MAX_SEGMENT_BYTE_COUNT,
    FrameCompressor,
    FrameDecompressor,
    find_segment_start,
)
from orbitsplit.records.packed_steps import pack_steps


class FrameBatch(NamedTuple):
    """Consecutive frames. Their rows are as stored, and so can include `PackedSteps`."""

    frames: list[list[Row]]
    ends: list[int]  # of each frame, as an offset

    def list_rows(self) -> list[Row]:
        return list(itertools.chain.from_iterable(self.frames))


ROW_TYPES: tuple[type[Row], ...] = tuple(
    value
    for value in vars(events).values()
    if isinstance(value, type)
    and issubclass(value, Row)
    and isinstance(value.__struct_config__.tag, int)
)

_BATCH_BYTE_COUNT = 2**14  # as stored; the objects of a batch stay in the L2 cache.
_MERGED_ROW_COUNT = 2**11
_HEADER = struct.Struct("<II")
_ENCODER = msgspec.msgpack.Encoder()
_DECODER = msgspec.msgpack.Decoder(list[Union[ROW_TYPES]])  # type: ignore[valid-type]  # noqa: UP007


def encode_rows(rows: Sequence[Row]) -> bytes:
    return _ENCODER.encode(pack_steps(rows))


def encode_frame(rows: Sequence[Row]) -> bytes:
    """Return a frame that is not compressed, and so is valid at any offset."""
    return _add_header(_ENCODER.encode(rows))


def _add_header(payload: bytes) -> bytes:
    return _HEADER.pack(len(payload), zlib.crc32(payload)) + payload


def _read_payload(view: memoryview, offset: int) -> memoryview | None:
    """Return the payload of the frame at `offset`, or None if no valid frame starts there."""
    length, checksum = _HEADER.unpack_from(view, offset)
    payload = view[offset + _HEADER.size : offset + _HEADER.size + length]
    return payload if 0 < length == len(payload) and zlib.crc32(payload) == checksum else None


def _is_torn_tail(tail: memoryview) -> bool:
    """Return whether no data follows the invalid frame at the start of `tail`."""
    # After a power loss, the unwritten end of a file can read as zeros.
    written_count = len(bytes(tail).rstrip(b"\0"))
    return written_count <= _HEADER.size + _HEADER.unpack_from(tail)[0] and not any(
        _read_payload(tail, offset) for offset in range(1, written_count - _HEADER.size)
    )


def _is_incomplete_frame(tail: memoryview) -> bool:
    """Return whether `tail` is only the start of a frame, and not a whole one that is damaged."""
    if len(tail) < _HEADER.size:
        return True
    if (
        len(tail) > _HEADER.size
        and zlib.crc32(tail[_HEADER.size :]) == _HEADER.unpack_from(tail)[1]
    ):
        return False  # The payload is whole, so its length is corrupt.
    with contextlib.suppress(msgspec.DecodeError, UnicodeDecodeError):
        _DECODER.decode(tail[_HEADER.size :])
        return False  # So is its checksum.
    return _HEADER.size + _HEADER.unpack_from(tail)[0] > len(tail) and _is_torn_tail(tail)


def _create_damage_error(path: Path, offset: int) -> InputError:
    return InputError(f"{path}: the frame at byte {offset} fails its CRC-32 check")


def _check_tail(
    path: Path, tail: bytes, offset: int, is_synced: bool = False, whole_byte_count: int = 0
) -> None:
    """Raise InputError unless a writer can have left `tail`, which begins with no valid frame."""
    is_tail = _is_incomplete_frame if is_synced else _is_torn_tail
    if len(tail) >= _HEADER.size and (offset < whole_byte_count or not is_tail(memoryview(tail))):
        raise _create_damage_error(path, offset)


def _skip_valid_frames(view: memoryview) -> int:
    offset = 0
    while offset + _HEADER.size <= len(view) and (payload := _read_payload(view, offset)):
        offset += _HEADER.size + len(payload)
    return offset


def _measure_valid_prefix(
    path: Path, data: bytes, synced_byte_count: int, is_frame_end: bool
) -> int:
    """Return the length of the leading valid frames. Damage to the synced bytes is an error."""
    if len(data) < synced_byte_count:
        raise InputError(f"{path}: it has {len(data)} bytes, but {synced_byte_count} were synced")
    view = memoryview(data)
    offset = _skip_valid_frames(view)
    if offset < synced_byte_count and (
        is_frame_end
        or not _is_incomplete_frame(view[offset:synced_byte_count])
        or _skip_valid_frames(view[synced_byte_count:])
    ):
        raise _create_damage_error(path, offset)
    return offset


def measure_valid_frames(data: bytes) -> int:
    """Return the length of the valid frames with which `data` begins."""
    return _skip_valid_frames(memoryview(data))


def has_intact_frames(data: bytes, whole_byte_count: int) -> bool:
    """Return whether valid frames cover `whole_byte_count`, and at most an incomplete one follows."""
    offset = _skip_valid_frames(view := memoryview(data))
    return offset >= whole_byte_count and _is_incomplete_frame(view[offset:])


def measure_whole_frames(path: Path, start: int) -> int:
    """Return the log's length without an incomplete last frame. A frame begins at `start`.

    Damage is left to the log's readers, also if it is a read error.
    """
    with add_path_to_errors(path), path.open("rb") as stream:
        stream.seek(start)
        try:
            view = memoryview(stream.read())
        except OSError as error:
            if error.errno != errno.EIO:
                raise
            return path.stat().st_size
    offset = _skip_valid_frames(view)
    return start + (offset if _is_incomplete_frame(view[offset:]) else len(view))


def truncate_unsynced_damage(
    path: Path, synced_byte_count: int, is_frame_end: bool = False
) -> None:
    """End the log at `path` before its first invalid frame beyond `synced_byte_count`.

    The valid frames beyond it are written again: after a failed sync, only the cache has them,
    and the next sync would skip them.
    """
    data = read_file(path)
    valid_length = _measure_valid_prefix(path, data, synced_byte_count, is_frame_end)
    if len(data) > min(synced_byte_count, valid_length):
        with path.open("r+b") as stream:
            stream.truncate(valid_length)
            stream.seek(synced_byte_count)
            stream.write(data[synced_byte_count:valid_length])


def read_synced_frames(path: Path, final_byte_count: int = 0) -> Iterator[FrameBatch]:
    """Yield the frames of a log that was synced to its end.

    Whole frames filled `final_byte_count` when the job ended. A shorter log yields what it has, so
    that `verify` can judge it.
    """
    data = read_file(path)
    whole_byte_count = final_byte_count if len(data) >= final_byte_count else 0
    return _decode_frames(path, data, is_synced=True, whole_byte_count=whole_byte_count)


def read_frames(
    path: Path, synced_byte_count: int | None = None, is_frame_end: bool = False
) -> Iterator[FrameBatch]:
    """Yield the frames of the log at `path` in the order written. The log may be growing.

    With `synced_byte_count`, an invalid frame beyond it ends the log. Without `is_frame_end`, that
    count may divide a frame that was still being written.
    """
    data = read_file(path)
    if synced_byte_count is not None:
        data = data[: _measure_valid_prefix(path, data, synced_byte_count, is_frame_end)]
    return _decode_frames(path, data)


def read_frame_range(path: Path, start: int, end: int | None = None) -> Iterator[FrameBatch]:
    """Yield the frames from `start`, where one begins, up to `end` or else to a torn tail."""
    with add_path_to_errors(path), path.open("rb") as stream:
        stream.seek(first := max(start - MAX_SEGMENT_BYTE_COUNT, 0))
        data = stream.read(-1 if end is None else end - first)
    if first + len(data) < (end or start):
        raise InputError(f"{path}: it ends before byte {end or start}")
    offset = max(find_segment_start(data[start - first + _HEADER.size :], start), first)
    return _decode_frames(path, data[offset - first :], offset, start, False, end or start)


def read_rows(
    path: Path, synced_byte_count: int | None = None, is_frame_end: bool = False
) -> Iterator[Row]:
    """Yield the rows of `read_frames`."""
    return chain_rows(read_frames(path, synced_byte_count, is_frame_end))


def decode_rows(path: Path, data: bytes) -> Iterator[Row]:
    """Yield the rows of `data`, the content of the log that errors call `path`."""
    return chain_rows(_decode_frames(path, data))


def merge_batches(batches: Iterable[FrameBatch]) -> Iterator[list[Row]]:
    """Yield the stored rows in lists that are long enough for NumPy to pay."""
    rows: list[Row] = []
    for batch in batches:
        rows += batch.list_rows()
        if len(rows) >= _MERGED_ROW_COUNT:
            yield rows
            rows = []
    if rows:
        yield rows


def chain_rows(batches: Iterable[FrameBatch]) -> Iterator[Row]:
    from orbitsplit.records.step_columns import unpack_frames  # The launcher starts without NumPy.

    frames = itertools.chain.from_iterable(unpack_frames(batch.frames) for batch in batches)
    return itertools.chain.from_iterable(frames)


def _decode_frames(
    path: Path,
    data: bytes,
    base: int = 0,
    start: int = 0,
    is_synced: bool = False,
    whole_byte_count: int = 0,
) -> Iterator[FrameBatch]:
    """`data` is the log from offset `base`. The frames before `start` are only decompressed."""
    decompress_payload, offset = FrameDecompressor().decompress_payload, 0
    while offset < len(data):
        payloads, ends = _split_frames(data, offset, offset + _BATCH_BYTE_COUNT)
        if not payloads:
            break
        starts, offset = [base + offset, *(base + end for end in ends)], ends[-1]
        skipped_count = bisect.bisect_left(starts, start, hi=len(payloads))
        try:
            payloads = [
                decompress_payload(payload, position) if payload[0] == MARKER else payload
                for payload, position in zip(payloads, starts, strict=False)
            ]
            frames = list(map(_DECODER.decode, payloads[skipped_count:]))
        except (msgspec.DecodeError, zlib.error) as error:
            raise InputError(f"{path}: invalid row before byte {base + offset}: {error}") from error
        if frames:
            yield FrameBatch(frames, starts[skipped_count + 1 :])
    _check_tail(path, data[offset:], base + offset, is_synced, whole_byte_count)


def _split_frames(data: bytes, offset: int, limit: int) -> tuple[list[bytes], list[int]]:
    """Return the payloads and the ends of the valid frames that begin from `offset` to `limit`.

    A week has millions of frames, so this calls no helper.
    """
    payloads, ends = [], []
    unpack_header, header_size, compute_crc = _HEADER.unpack_from, _HEADER.size, zlib.crc32
    limit = min(limit, len(data) - header_size)
    while offset < limit:
        length, checksum = unpack_header(data, offset)
        offset += header_size + length
        payload = data[offset - length : offset]
        if not (0 < length == len(payload) and compute_crc(payload) == checksum):
            break
        payloads.append(payload)
        ends.append(offset)
    return payloads, ends


class LogWriter:
    """The only writer of one log. Opening an existing log truncates its torn tail."""

    def __init__(
        self,
        path: Path,
        is_intact: bool = False,
        record_length: Callable[[int], None] | None = None,
        is_compressed: bool = False,
        end: int = -1,
    ) -> None:
        """`record_length` gets the log's length after each write. `end` is that of a closed writer."""
        self.path, self._record_length = path, record_length
        self._compressor = FrameCompressor() if is_compressed else None
        self.end = end  # of this writer's last frame, or -1
        self._descriptor = os.open(path, os.O_WRONLY | os.O_CREAT | os.O_APPEND, 0o644)
        data = b"" if is_intact else read_file(path)
        if (valid_length := _skip_valid_frames(memoryview(data))) < len(data):
            _check_tail(path, data[valid_length:], valid_length)
            os.ftruncate(self._descriptor, valid_length)

    def write(self, rows: Sequence[Row]) -> None:
        """Append `rows` as one frame: after a kill, the log holds all of them or none."""
        if rows:
            self.write_payload(encode_rows(rows))

    def write_payload(self, payload: bytes) -> None:
        """Append a result of `encode_rows` as one frame."""
        start = self._restore_length()
        if self._compressor:
            if start != self.end:  # A write has failed, or the node was in another process.
                self._compressor.end_segment()
            payload = self._compressor.compress_payload(payload, start)
        frame, self.end = _add_header(payload), -1
        offset = os.write(self._descriptor, frame)
        while offset < len(frame):  # After a short write on a full disk, this raises OSError.
            offset += os.write(self._descriptor, frame[offset:])
        self.end = start + len(frame)
        if self._record_length:
            self._record_length(self.end)

    def sync(self) -> None:
        os.fsync(self._descriptor)

    def close(self) -> None:
        with contextlib.suppress(OSError):
            self._restore_length()
        os.close(self._descriptor)

    def _restore_length(self) -> int:
        """Return the log's length. Frames that another program has cut off come back as zeros.

        Their CRCs then show the loss. Later frames would otherwise hide it, if it began at a frame's end.
        """
        if (length := os.lseek(self._descriptor, 0, os.SEEK_END)) < self.end:
            os.ftruncate(self._descriptor, length := self.end)
        return length

    def __enter__(self) -> Self:
        return self

    def __exit__(
        self,
        error_type: type[BaseException] | None,
        error: BaseException | None,
        traceback: TracebackType | None,
    ) -> None:
        self.close()

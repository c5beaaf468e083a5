"""A compressed log survives a kill at any byte, and can be read from any frame."""

import errno
import os

import pytest

from orbitsplit.errors import InputError
from orbitsplit.records.events import StepSent
from orbitsplit.records.log import (
    LogWriter,
    chain_rows,
    encode_frame,
    read_frame_range,
    read_frames,
    read_rows,
    read_synced_frames,
)
from orbitsplit.records.log_compression import MAX_SEGMENT_BYTE_COUNT

BATCHES = [
    [StepSent(500_000 * index, sensor, 7, 0, index // 4, index % 4) for sensor in range(10)]
    for index in range(300)
]


def write_batches(path, batches):
    """Return the log's length after each batch."""
    ends = []
    with LogWriter(path, is_compressed=True) as writer:
        for rows in batches:
            writer.write(rows)
            ends.append(path.stat().st_size)
    return ends


def list_batches(batches):
    return [rows for batch in batches for rows in batch.frames]


def test_compressed_log_is_under_half_of_a_plain_one(tmp_path):
    ends = write_batches(path := tmp_path / "a.log", BATCHES)
    assert list_batches(read_frames(path)) == BATCHES
    assert [end for batch in read_frames(path) for end in batch.ends] == ends
    assert 2 * MAX_SEGMENT_BYTE_COUNT < ends[-1] < sum(map(len, map(encode_frame, BATCHES))) / 2


def test_log_that_is_cut_at_any_byte_keeps_its_whole_frames_and_continues(tmp_path):
    ends = write_batches(path := tmp_path / "a.log", BATCHES[:4])
    data = path.read_bytes()
    for length in range(len(data)):
        path.write_bytes(data[:length])
        kept = BATCHES[: sum(end <= length for end in ends)]
        assert list_batches(read_frames(path)) == list_batches(read_synced_frames(path)) == kept
        write_batches(path, BATCHES[-2:])
        assert list_batches(read_frames(path)) == kept + BATCHES[-2:]


def test_any_flipped_bit_of_a_synced_log_is_an_error(tmp_path):
    write_batches(path := tmp_path / "a.log", BATCHES[:2])
    data = path.read_bytes()
    for index in range(8 * len(data)):
        damaged = bytearray(data)
        damaged[index // 8] ^= 1 << index % 8
        path.write_bytes(damaged)
        with pytest.raises(InputError, match="fails its CRC-32"):
            list(read_synced_frames(path))


def test_range_can_begin_and_end_at_any_frame(tmp_path):
    ends = write_batches(path := tmp_path / "a.log", BATCHES)
    for index, start in enumerate([0, *ends]):
        assert list_batches(read_frame_range(path, start)) == BATCHES[index:]
        end = ends[min(index + 1, len(ends) - 1)]
        assert list_batches(read_frame_range(path, start, end)) == BATCHES[index : index + 2]
    with pytest.raises(InputError, match="ends before byte"):
        read_frame_range(path, 0, ends[-1] + 1)


def test_writers_that_take_turns_keep_the_log_readable(tmp_path):
    path = tmp_path / "a.log"
    writers = [LogWriter(path, is_compressed=index > 0) for index in range(3)]
    for index, rows in enumerate(BATCHES[:20]):
        writers[index // 2 % 3].write(rows)
    for writer in writers:
        writer.close()
    assert list_batches(read_frames(path)) == BATCHES[:20]


def test_frame_after_a_failed_write_does_not_refer_to_it(tmp_path, monkeypatch):
    def fail_write(*_):
        raise OSError(errno.ENOSPC, "full")

    with LogWriter(path := tmp_path / "a.log", is_compressed=True) as writer:
        writer.write(BATCHES[0])
        with monkeypatch.context() as patch, pytest.raises(OSError, match="full"):
            patch.setattr(os, "write", fail_write)
            writer.write(BATCHES[1])
        writer.write(BATCHES[2])
    assert list(read_rows(path)) == BATCHES[0] + BATCHES[2]


def test_frame_without_the_start_of_its_segment_is_an_error(tmp_path):
    ends = write_batches(path := tmp_path / "a.log", BATCHES[:3])
    data = path.read_bytes()
    path.write_bytes(data[: ends[0]] + data[ends[1] :])
    with pytest.raises(InputError, match="its segment does not begin"):
        list(chain_rows(read_frames(path)))

"""Frames survive a kill at any byte, and corruption is never silent."""

import random

import pytest

from orbitsplit.errors import InputError
from orbitsplit.records.events import ReaderAdopted, TrainingStopped
from orbitsplit.records.log import LogWriter, encode_frame, read_rows

FIRST = [ReaderAdopted(1, 0, b"a" * 32), ReaderAdopted(2, 1, b"b" * 32)]
SECOND = [TrainingStopped(3, "target")]


def test_torn_tail_is_ignored_and_truncated(tmp_path):
    path, frame = tmp_path / "a.log", encode_frame(FIRST + SECOND)
    prefixes = [frame[:length] for length in range(len(frame))]
    for tail in [*prefixes, *(prefix + bytes(count) for prefix in prefixes for count in (1, 100))]:
        path.write_bytes(encode_frame(FIRST) + tail)
        assert list(read_rows(path)) == FIRST
        with LogWriter(path) as writer:
            writer.write(SECOND)
        assert list(read_rows(path)) == FIRST + SECOND


@pytest.mark.parametrize("index", [0, 1, 2, 3, 4, 8, 50])
def test_corruption_before_the_last_frame_is_an_error(tmp_path, index):
    path, data = tmp_path / "a.log", bytearray(encode_frame(FIRST) + encode_frame(SECOND))
    data[index] ^= 0x80
    path.write_bytes(data)
    with pytest.raises(InputError, match=r"a\.log: the frame at byte 0"):
        list(read_rows(path))
    with pytest.raises(InputError):
        LogWriter(path)
    assert path.read_bytes() == data


def test_overwritten_frame_is_an_error(tmp_path):
    path, first_frame = tmp_path / "a.log", encode_frame(FIRST)
    for seed in range(300):
        path.write_bytes(random.Random(seed).randbytes(len(first_frame)) + encode_frame(SECOND))
        with pytest.raises(InputError, match="the frame at byte 0"):
            list(read_rows(path))

"""Frames between machines shrink, and arrive unchanged."""

import msgspec
import numpy as np
import pytest

from orbitsplit.backends.frames import EnvelopeBatch
from orbitsplit.backends.remote.frame_packing import FramePacker
from orbitsplit.protocol.consensus.record import VersionInfo
from orbitsplit.protocol.messages import VersionPart
from orbitsplit.records.packing import CHUNK_BYTES, pack_words, unpack_words
from orbitsplit.simulation.control import Delivery

GENERATOR = np.random.default_rng(0)
SMALL_WORDS = (GENERATOR.integers(-300, 300, 5001) * GENERATOR.integers(0, 2, 5001)).astype("<i4")
WIDE_WORDS = np.array([65536, -65536, 32768, -32769, -32768, 2**31 - 1, -(2**31)], "<i4")


@pytest.mark.parametrize(
    ("data", "max_ratio"),
    [
        (SMALL_WORDS.tobytes(), 0.3),
        (SMALL_WORDS.tobytes() + WIDE_WORDS.tobytes(), 0.3),
        ((SMALL_WORDS | 1).tobytes() + WIDE_WORDS.tobytes(), 0.51),
        (np.tile(WIDE_WORDS, 999).astype("<i8").tobytes(), 0.5),
        ((np.tile(WIDE_WORDS, 999).astype("<i8") + 1).tobytes(), 1),
        (np.array([2**20, 2**40, *[2**20] * 9999], "<i8").tobytes(), 1),
        (bytes(20000), 0.04),
        (SMALL_WORDS.tobytes()[1:], 1),
        (GENERATOR.bytes(20000), 1),
        (b"", 1),
        (GENERATOR.bytes(CHUNK_BYTES) + bytes(CHUNK_BYTES) + SMALL_WORDS.tobytes()[1:], 0.6),
    ],
    ids=[
        *("small", "some wide", "dense", "sum", "wide sum", "wide value outside the sample"),
        *("zeros", "unaligned", "random", "empty", "chunks"),
    ],
)
def test_words_are_restored_exactly(data, max_ratio):
    packed = pack_words(data)
    assert unpack_words(packed) == data
    assert len(packed) <= max_ratio * len(data) + 1


def test_connection_carries_a_repeated_version_once():
    info = VersionInfo(*[0] * len(VersionInfo.__struct_fields__))
    files = [b"a" * 10000, b"a" * 10000, b"b" * 10000, b"", b"a" * 10000, b"a" * 10000]
    parts = [VersionPart(0, info, 10000, 0, file, 0) for file in files]
    batch = EnvelopeBatch(7, [Delivery(0, 0, 0, 0, 1, 0, part) for part in parts])
    FramePacker().pack_frame(batch)
    assert len(msgspec.msgpack.encode(batch)) < 31000
    FramePacker().unpack_frame(batch)
    assert [envelope.message for envelope in batch.envelopes] == parts

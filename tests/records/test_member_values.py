"""The opaque value of a cohort: what it computes for each member, and what it refuses."""

import hashlib

import msgspec
import numpy as np
import pytest

from orbitsplit.errors import CohortSplitError
from orbitsplit.protocol import messages
from orbitsplit.protocol.consensus.record import ManifestEntry, decode_manifest, encode
from orbitsplit.records.member_values import (
    MemberValues,
    create_frame_decoder,
    create_frame_encoder,
    select_member,
    stack_members,
)
from orbitsplit.records.shared_blobs import compute_digest, join_blobs

VALUE = MemberValues([b"abcd", b"efgh", b"abcd"])


@pytest.mark.parametrize(
    "use",
    [
        bytes,
        memoryview,
        list,
        str,
        hashlib.sha256,
        msgspec.msgpack.encode,
        msgspec.json.encode,
        lambda value: f"{value}",
        lambda value: b"".join([value]),
        lambda value: np.frombuffer(value, np.uint8),
        lambda value: sorted([value, value]),
        lambda value: b"a" in value,
        lambda value: value.hex(),
    ],
)
def test_overlooked_use_raises(use):
    with pytest.raises((TypeError, AttributeError)):
        use(VALUE)


def test_operations_give_each_member_its_own_result():
    result = compute_digest(join_blobs([b"<" + VALUE[1:], b"-", VALUE[:1] + b">"]))
    expected = [hashlib.sha256(data).digest() for data in (b"<bcd-a>", b"<fgh-e>", b"<bcd-a>")]
    assert list(result.members) == expected


@pytest.mark.parametrize(
    "decide",
    [
        lambda: VALUE == b"efgh",
        lambda: len(MemberValues([b"a", b"bc", b"d"])),
        lambda: bool(MemberValues([b"a", b"", b"b"])),
        lambda: stack_members([None, 0.5, None]),
        lambda: stack_members([[1], [1, 2], [3]]),
        # The first members differ, so a hash of theirs alone would miss the second's match.
        lambda: MemberValues([b"ijkl", b"efgh", b"mnop"]) in {VALUE},
    ],
)
def test_decision_on_which_members_differ_splits_them(decide):
    with pytest.raises(CohortSplitError) as caught:
        decide()
    assert caught.value.labels == [0, 1, 0]


def test_each_member_gets_the_encoding_of_its_job_alone():
    manifest = [ManifestEntry(3, 1, 40, VALUE, 40)]
    encoded = encode(manifest)
    assert list(encoded.members) == [encode(select_member(manifest, index)) for index in range(3)]
    assert decode_manifest(encoded) == manifest


@pytest.mark.parametrize("byte_count", [10, 300, messages.MIN_BULK_BYTES])
def test_frame_carries_all_members_and_a_link_is_charged_for_one(byte_count):
    data = MemberValues([bytes([index]) * byte_count for index in range(3)])
    part = messages.BlobPart(VALUE, 0, 1, data)
    decoded = create_frame_decoder(messages.BlobPart)(create_frame_encoder().encode(part))
    assert (decoded.digest.members, decoded.data.members) == (VALUE.members, data.members)
    assert messages.measure_message(part) == messages.measure_message(select_member(part, 1))

"""The replicated record: the whole state of the round, written as one value.

Large arrays are blobs. The record names them by SHA-256, and they are stored with it.
"""

from collections.abc import Callable, Collection, Iterable
from functools import partial
from typing import Any, NamedTuple, TypeVar

import msgspec

from orbitsplit.records.member_values import MemberBytes, encode_members, map_members
from orbitsplit.records.shared_blobs import compute_digest as compute_digest

REPLICA_COUNT = 5
QUORUM_SIZE = 3
ARCHIVE_COPY_COUNT = 3
DOMAIN_COUNT = 5
RECORD_KEY = "record"
FORMAT_1_FIELD_COUNT = 8
_Value = TypeVar("_Value")


class Term(NamedTuple):
    """Terms are ordered as tuples. Only a cold start raises `epoch`."""

    epoch: int
    counter: int
    satellite: int
    incarnation: int


class Member(NamedTuple):
    """A replica. No node can tell that its disk is old, so a restarted satellite is a new one."""

    satellite: int
    incarnation: int


PayloadKey = tuple[int, int, bytes]  # relay, base version and digest
Position = tuple[Term, int]
NO_TERM = Term(-1, 0, -1, 0)
NO_POSITION: Position = (NO_TERM, 0)


class Value(msgspec.Struct, array_like=True, frozen=True, gc=False):
    """An immutable value that is encoded as an array."""


class VersionInfo(Value, frozen=True):
    number: int
    digest: MemberBytes
    parent_digest: MemberBytes  # empty for version 0
    manifest_digest: MemberBytes
    closed_us: int  # no later version had been committed by this time


class ManifestEntry(Value, frozen=True):
    relay: int
    base_version: int
    weight: int
    payload_digest: MemberBytes
    clip_count: int


class Outcome(Value, frozen=True):
    """The result for one payload: `version` holds it, or else `reason` says why not."""

    relay: int
    base_version: int
    payload_digest: MemberBytes
    version: int | None
    reason: str | None

    def get_key(self) -> PayloadKey:
        return self.relay, self.base_version, self.payload_digest


class Reservation(Value, frozen=True):
    """The relay's next contribution is fresh up to the round after `last_version`."""

    relay: int
    nonce: int
    last_version: int
    waiting_since_us: int
    finish_us: int  # of its upload, on idle links


class Holder(Value, frozen=True):
    """A satellite whose disk holds each version of its shard below `version_count`."""

    satellite: int
    incarnation: int
    version_count: int


class Shard(Value, frozen=True):
    holders: tuple[Holder, ...]
    former_holders: tuple[int, ...]  # further sources while a new holder catches up


class Archive(Value, frozen=True):
    """Stripes of `stripe_length` consecutive versions go to `max_shard_count` shards in turn."""

    stripe_length: int  # 0 until the first aggregator has chosen it
    max_shard_count: int
    shards: tuple[Shard, ...]  # those that have a version


NO_ARCHIVE = Archive(0, 0, ())


class RoundState(Value, frozen=True, omit_defaults=True):
    versions: tuple[VersionInfo, ...]  # the latest is last; the others are not yet archived
    state_digest: MemberBytes  # the strategy's state after the latest version
    merged_sum_digest: MemberBytes  # the sum that the latest version was computed from
    open_sum_digest: MemberBytes  # empty while the open round holds nothing
    # Encoded lists of ManifestEntry and Outcome, which only an aggregator needs to decode.
    open_manifest: MemberBytes
    outcomes: MemberBytes  # Each relay's last one follows its superseded ones.
    reservations: tuple[Reservation, ...] = ()  # none before format 4
    # With a robust aggregation, each write adds a blob with its new payloads, by their digests.
    open_payload_blobs: tuple[MemberBytes, ...] = ()
    merged_payload_blobs: tuple[
        MemberBytes, ...
    ] = ()  # of the latest version, until it is published

    def list_working_digests(self) -> list[bytes]:
        """Return those of all blobs except the versions and their manifests. Some may be empty."""
        sums = self.merged_sum_digest, self.open_sum_digest
        return [self.state_digest, *sums, *self.open_payload_blobs, *self.merged_payload_blobs]


NO_ROUND = RoundState((), b"", b"", b"", b"", b"")


class Record(Value, frozen=True):
    term: Term
    sequence: int
    members: tuple[Member, ...]
    old_members: tuple[Member, ...]  # not empty in a joint record
    anchor_region: int
    round: RoundState
    archive: Archive

    def get_position(self) -> Position:
        return (self.term, self.sequence)

    def strip_state(self) -> "Record":
        """Return the position and the replica sets, whose size depends on no job or archive."""
        return msgspec.structs.replace(self, round=NO_ROUND, archive=NO_ARCHIVE)

    def list_voters(self) -> list[Member]:
        return sorted({*self.members, *self.old_members})

    def has_quorum(self, voters: Collection[Member]) -> bool:
        """Return whether `voters` hold a quorum of the replica set, and of both if it is joint."""
        return all(
            sum(member in voters for member in members) >= QUORUM_SIZE
            for members in (self.members, self.old_members)
            if members
        )

    def list_blob_digests(self) -> list[bytes]:
        state = self.round
        digests = state.list_working_digests()
        for version in state.versions:
            digests += (version.digest, version.manifest_digest)
        return [digest for digest in dict.fromkeys(digests) if digest]


def create_decoder(value_type: type[_Value]) -> Callable[[bytes], _Value]:
    """Return the function that inverts `encode` for a `value_type`."""
    return partial(map_members, msgspec.msgpack.Decoder(value_type).decode)


encode = encode_members
decode_version_info = create_decoder(VersionInfo)
decode_manifest = create_decoder(list[ManifestEntry])
decode_outcomes = create_decoder(list[Outcome])
_decode_payloads = create_decoder(dict[bytes, bytes])
_decode_fields = create_decoder(list[Any])


def collect_payloads(blobs: Iterable[bytes]) -> dict[bytes, bytes]:
    """Return the payloads in a round's payload `blobs`, by their digests."""
    return dict(item for blob in blobs for item in _decode_payloads(blob).items())


def decode_record(data: bytes) -> Record:
    """Decode a record. One of format 1 ends in the two fields of a shard that has every version."""
    fields = _decode_fields(data)
    if len(fields) == FORMAT_1_FIELD_COUNT:
        shard = fields[-2:]
        fields[-2:] = [[0, 0, [shard] if shard[0] else []]]
    return msgspec.convert(fields, Record)


def find_merged_outcome(
    manifest: MemberBytes, number: int, relay: int, base_version: int
) -> Outcome | None:
    """Return the outcome of the contribution with that id in the `manifest` of version `number`."""
    for entry in decode_manifest(manifest):
        if (entry.relay, entry.base_version) == (relay, base_version):
            return Outcome(relay, base_version, entry.payload_digest, number, None)
    return None


def prefix_digest(data: bytes) -> bytes:
    """Prefix `data` with its digest, so that `strip_digest` detects a corrupt disk."""
    return compute_digest(data) + data


def strip_digest(stored: bytes | None) -> bytes | None:
    """Return the data that `prefix_digest` was given, or None if `stored` is absent or corrupt."""
    if stored is None or compute_digest(stored[32:]) != stored[:32]:
        return None
    return stored[32:]


def has_enough_copies(holders: Collection[Member]) -> bool:
    """Return whether a record on `holders`, of either replica set, survives two losses."""
    return len({member.satellite for member in holders}) >= QUORUM_SIZE


def get_domain(satellite: int) -> int:
    return satellite % DOMAIN_COUNT

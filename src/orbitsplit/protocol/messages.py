"""Every message on a link to, from or between satellites. Messages are immutable.

A large `bytes` value may be a shared one, which `records/shared_blobs.py` describes.
In a cohort, a `MemberBytes` holds each member's value (`records/member_values.py`).
"""

from collections.abc import Callable
from typing import Any, Literal, NamedTuple

import msgspec
from msgspec.structs import replace

from orbitsplit.protocol.consensus.record import (
    NO_POSITION,
    Archive,
    Outcome,
    PayloadKey,
    Position,
    Record,
    Term,
    Value,
    VersionInfo,
)
from orbitsplit.protocol.stored import StoredVersion
from orbitsplit.records.member_values import MemberBytes, get_member_encoder

# A planned change of aggregator: a handoff moves the open round, and a rotation commits it first.
Mechanism = Literal["handoff", "rotation"]
TrafficKind = Literal[
    "control", Mechanism, "handoff_state", "rotation_state", "record", "version", "upload", "archive",
    "slow_record", "new_archive", "urgent", "urgent_version", "urgent_upload",
]  # fmt: skip
# The blobs for a successor are logged under their mechanism, but must not delay a quorum's.
STATE_KINDS: dict[Mechanism, TrafficKind] = {
    "handoff": "handoff_state",
    "rotation": "rotation_state",
}
LOGGED_KINDS: dict[TrafficKind, TrafficKind] = {kind: name for name, kind in STATE_KINDS.items()}
# The blobs for a slow replica must not delay the version that its relays wait for.
LOGGED_KINDS["slow_record"] = "record"
# A new version's copies share a link with uploads, which would otherwise keep it in the record.
LOGGED_KINDS["new_archive"] = "archive"
# A quorum may need a slow replica, on whose links one queued record can take minutes.
LOGGED_KINDS["urgent"] = "control"
# On a ground link, these preempt the other relays' transfers (`access/urgency.py`).
LOGGED_KINDS["urgent_version"] = "version"
LOGGED_KINDS["urgent_upload"] = "upload"
TRAFFIC_PRIORITIES: dict[TrafficKind, int] = {
    "urgent": -1, "control": 0, "handoff": 1, "rotation": 1,
    "record": 2, "handoff_state": 2, "rotation_state": 2, "urgent_version": 2, "urgent_upload": 2,
    "version": 3, "upload": 4, "new_archive": 4, "archive": 5, "slow_record": 5
}  # fmt: skip
# The other kinds are small and overtake these, so no queue delays them.
BULK_KINDS = frozenset(TRAFFIC_PRIORITIES) - {"urgent", "control", "handoff", "rotation"}


class Message(msgspec.Struct, array_like=True, frozen=True, gc=False, tag=True):
    pass


DIGEST_PREFIX_BYTE_COUNT = 8  # On the slowest links, a whole digest delays an upload by a slot.


class ContributionHeader(Value, frozen=True):
    relay: int
    base_version: int
    payload_digest: MemberBytes
    byte_count: int
    clip_count: int
    defect: str | None  # the relay found non-finite or out-of-range values
    # Of a partial sum, each contribution's relay and digest. The other fields then describe the sum.
    entries: tuple[tuple[int, MemberBytes], ...] = ()

    def get_key(self) -> PayloadKey:
        return self.relay, self.base_version, self.payload_digest

    def list_entries(self) -> "list[ContributionHeader]":
        """Return the contributions that the payload or sum holds."""
        return [
            replace(self, relay=relay, payload_digest=digest, entries=())
            for relay, digest in self.entries
        ] or [self]

    def has_prefix(self, digest_prefix: bytes) -> bool:
        return self.payload_digest[: len(digest_prefix)] == digest_prefix


# Relay to gateway. A gateway holds one request per relay, until the pass ends.


class DownloadRequest(Message, frozen=True):
    last_served_us: int
    minimum_version: int
    partial_version: int  # the relay has the first `offset` bytes of this version
    offset: int
    is_prefetch: bool = False  # the relay is busy; this request does not replace its other one


class VersionSubscription(DownloadRequest, frozen=True):
    """The request of a relay without a usable sensor. Its gateway fetches no earlier version."""


class UploadRequest(Message, frozen=True):
    last_served_us: int
    header: ContributionHeader
    offset: int
    fresh_until_us: int  # the contribution cannot be stale before this time


class CancelRequest(Message, frozen=True):
    pass


class UploadPart(Message, frozen=True):
    header: ContributionHeader
    offset: int
    data: MemberBytes


# Relay to aggregator, through a gateway.


class Submission(Message, frozen=True):
    """A query for a contribution's outcome. The aggregator adds the `payload` that it assembled."""

    header: ContributionHeader
    payload: MemberBytes | None = None


class ReservationRequest(Value, frozen=True):
    waiting_since_us: int  # for a result that is not stale
    finish_us: int  # of the next upload, on idle links


class BootQuery(Message, frozen=True, omit_defaults=True):
    """Asks for the latest version's number. It replaces or cancels the relay's reservation."""

    relay: int
    nonce: int
    reservation: ReservationRequest | None = None


# Gateway or aggregator to relay.


class VersionPart(Message, frozen=True):
    version: int
    info: VersionInfo | None  # only with the first byte
    byte_count: int
    offset: int
    data: MemberBytes
    next_version_us: int  # no later version is scheduled before this time


class UploadGrant(Message, frozen=True):
    digest_prefix: MemberBytes  # of the payload
    byte_count: int
    finish_us: int  # the gateway's estimate
    is_urgent: bool = False


class SlowGateway(Message, frozen=True):
    """The sender has been found slow, so any other gateway in view is the better one."""

    until_us: int


class MissingBytes(Message, frozen=True):
    """A contribution has no outcome yet, because the aggregator lacks bytes in this range."""

    relay: int
    digest_prefix: MemberBytes
    start: int
    end: int


class OutcomeReply(Message, frozen=True):
    outcome: Outcome
    minimum_version: int  # that the relay should fetch next
    next_version_us: int  # no version after the base is scheduled before this time

    @property
    def relay(self) -> int:
        return self.outcome.relay


class BootReply(Message, frozen=True):
    relay: int
    nonce: int
    latest_version: int
    closed_base_version: int  # No further payload from this base, or a lower one, is merged.


# Between gateways and the aggregator.


Reply = OutcomeReply | BootReply | MissingBytes


class Replies(Message, frozen=True):
    replies: tuple[Reply, ...]


class VersionQuery(Message, frozen=True, omit_defaults=True):
    """Asks for the latest version after `known_version`, now or when it commits."""

    known_version: int
    is_for_subscribers: bool = False  # No relay of this gateway works on a contribution.
    gateway: int | None = None  # the origin, if it knows no aggregator and a neighbor forwards


class VersionReply(Message, frozen=True, omit_defaults=True):
    info: VersionInfo
    file: MemberBytes | None  # None: the gateway already has it
    current_until_us: int
    offset: int = 0  # of `file`, which may be one of several parts
    rest_byte_count: int = 0  # after that part
    # If so, a later version can commit before `current_until_us`, and its aggregator then sends it.
    is_subscribed: bool = False


class VersionOrder(Message, frozen=True):
    """Tells a replica to send `reply` to `gateway`, with the version's file from its disk."""

    gateway: int
    reply: VersionReply


class Announcement(Message, frozen=True, omit_defaults=True):
    """The satellite of `term` is the aggregator."""

    term: Term
    replicas: tuple[int, ...]
    idle_regions: tuple[int, ...] = ()  # The term needs no part of their interrupted uploads.
    version: int = 0  # one that has committed, which makes the records of earlier ones useless


class SlowSatellites(Message, frozen=True):
    """Bulk traffic should be routed around these satellites."""

    until_us: dict[int, int]  # by satellite


class AggregatorQuery(Message, frozen=True):
    pass


# Replication.


# By digest, the indices of the parts that have arrived of each incomplete blob.
MissingBlobs = dict[MemberBytes, tuple[int, ...]]


class Write(Message, frozen=True):
    """`blobs` omits those that the receiver has, and those that follow as BlobPart."""

    record: Record
    blobs: dict[MemberBytes, MemberBytes]


class BlobPart(Message, frozen=True):
    digest: MemberBytes
    index: int
    part_count: int
    data: MemberBytes


class Heartbeat(Message, frozen=True, omit_defaults=True):
    term: Term
    next_us: int = 0  # when the sender's next one is due, if that is before a tick has passed


class ReplicaStatus(Message, frozen=True):
    """The reply to a Write, a BlobPart, a Heartbeat or a Probe."""

    incarnation: int
    current_term: Term
    position: Position
    pending_position: Position | None  # of a record that waits for the `missing` blobs
    missing: MissingBlobs


class WitnessRequest(Message, frozen=True):
    """A quorum of one replica set has stored the joint `record`, which is stripped of its state."""

    record: Record


class WitnessReply(Message, frozen=True):
    """The sender's votes elect no candidate with a record below `position`."""

    incarnation: int
    position: Position


class Probe(Message, frozen=True):
    pass


class LinkTest(Message, frozen=True, omit_defaults=True):
    """Bulk traffic without content, which shows whether the sender's links still carry any."""

    padding: MemberBytes
    repeat_count: int = 0


class LinkTestReply(Message, frozen=True, omit_defaults=True):
    incarnation: int
    repeat_count: int = 0  # of its test


class RateTest(Message, frozen=True):
    """Bulk traffic without a reply. Its time in the sender's queue shows the link's real rate."""

    padding: MemberBytes


class RateProbe(Message, frozen=True):
    """An empty bulk packet. The link layer's report shows that a link is slowed, but not how much."""


class Resignation(Message, frozen=True):
    """The aggregator or candidate of `term` has stalled, as had `stall_count` - 1 of its predecessors."""

    term: Term
    stall_count: int


class TermEnded(Message, frozen=True):
    """The aggregator of `term` has stepped down, so its replicas need not wait for their timeout."""

    term: Term


class Nomination(Message, frozen=True):
    """The sender has won a pre-vote but is about to set, so the receiver campaigns instead."""

    highest_term: Term  # that the sender knows


class Retire(Message, frozen=True):
    """A quorum holds the record at `position`, whose replica set excludes the receiver."""

    position: Position


class Prepare(Message, frozen=True):
    term: Term
    is_pre_vote: bool  # only asks whether the replica would vote
    is_handoff: bool
    position: Position = NO_POSITION  # of the highest record that the candidate has


class Vote(Message, frozen=True, omit_defaults=True):
    term: Term
    is_pre_vote: bool
    is_granted: bool
    incarnation: int
    current_term: Term
    record: Record | None  # whole only if the candidate may adopt it; see `Record.strip_state`
    witnessed: Record | None = None  # stripped, and only if it is higher than `record`


class BlobQuery(Message, frozen=True):
    missing: MissingBlobs


class Suspect(NamedTuple):
    """A satellite that is avoided until `until_us` or, unless it `is_slow`, until it replies."""

    satellite: int
    until_us: int
    is_slow: bool


class Handoff(Message, frozen=True):
    """Tells the successor to take over, once it has stored the record at `position`."""

    position: Position
    anchor_region: int
    pass_end_us: int
    stall_count: int
    close_us: int = 0  # of the open round, if it holds a contribution
    suspects: tuple[Suspect, ...] = ()
    region_expiries_us: dict[int, int] | None = None  # as in `RegionActivity`


# Archive.


class ArchivePoll(Message, frozen=True):
    archive: Archive
    version_count: int  # a holder fetches the versions below it
    first_recorded_version: int  # the aggregator can supply this one and later ones
    latest: StoredVersion | None


class ArchiveStatus(Message, frozen=True):
    incarnation: int
    version_counts: tuple[tuple[int, int], ...]  # each shard's index and `Holder.version_count`
    recorded_versions: tuple[int, ...]  # those held from `first_recorded_version` on


class ArchiveQuery(Message, frozen=True):
    numbers: tuple[int, ...]


class ArchiveCopy(Message, frozen=True):
    version: StoredVersion


class ArchiveMiss(Message, frozen=True):
    """The sender lacks these of the queried versions. An empty query, a probe, gets an empty reply."""

    numbers: tuple[int, ...]


class ManifestQuery(Message, frozen=True):
    """Asks which of the versions `numbers` holds the contribution with this id."""

    relay: int
    base_version: int
    numbers: tuple[int, ...]


class ManifestReply(Message, frozen=True):
    relay: int
    base_version: int
    searched_numbers: tuple[int, ...]
    merged: Outcome | None


# Carriers (`custody/`). Only the status and its receipt are routed. The others cross one link.


class RoundStatus(Message, frozen=True):
    """The results of a record that a quorum has stored, in a write that began at `confirmed_us`."""

    confirmed_us: int
    latest: VersionInfo
    next_version_us: int  # no later version is scheduled before this time
    outcomes: MemberBytes  # as in the record: each relay's last one
    earlier_outcomes: tuple[Outcome, ...]  # of lower bases, which relays have asked about
    silent_stations: tuple[int, ...]  # Upward routes avoid them.


class StatusReceipt(Message, frozen=True):
    """A station's reply to a `RoundStatus`."""


class StatusOffer(Message, frozen=True):
    status: RoundStatus
    version: int  # the latest that the sender can supply, or -1


class StatusQuery(Message, frozen=True):
    """Asks for a reply once any condition holds. From a carrier, it asks for a `StatusOffer`."""

    header: ContributionHeader | None  # The status has its outcome.
    confirmed_us: int  # The status is from this time or later.
    minimum_version: int  # The carrier can supply it, or a later one.


class StatusReply(Message, frozen=True):
    confirmed_us: int
    latest_version: int
    recorded_base_version: int
    outcome: Outcome | None
    version: int  # as in `StatusOffer`
    silent_stations: tuple[int, ...]

    @property
    def closed_base_version(self) -> int:
        return self.recorded_base_version


class OpenBaseReply(StatusReply, frozen=True):
    """The outcome of the recorded base is a refusal for a defect, so a further attempt can be merged."""

    @property
    def closed_base_version(self) -> int:
        return self.recorded_base_version - 1


class CustodyRequest(UploadRequest, frozen=True):
    deadline_us: int  # for the arrival at a station; another carrier can meet it too
    status_us: int = -1  # of the relay's newest status, which can be newer than the carrier's
    silent_stations: tuple[int, ...] = ()  # in that status
    is_first: bool = False  # No carrier has had any payload of this relay and base version.


class UploadDeferred(Message, frozen=True):
    """The carrier cannot take the upload before `retry_us`, nor deliver it before `arrival_us`."""

    digest_prefix: MemberBytes
    retry_us: int
    arrival_us: int


class PendingReceipt(Message, frozen=True):
    """A carrier has stored this range of a payload. That is no acknowledgement."""

    digest_prefix: MemberBytes
    start: int
    end: int
    arrival_us: int  # at a station, as planned


BundleKey = tuple[int, int, bytes, int, int]  # relay, base version, digest prefix, offset and size


class Bundle(Value, frozen=True):
    """A part of a payload in a carrier's custody, or without `data` only its header."""

    header: ContributionHeader
    offset: int
    data: MemberBytes
    is_query: bool = False  # The relay asks for the outcome even if a later base has one.
    visited: tuple[int, ...] = ()  # the carriers since the start of its detour
    is_summable: bool = False  # It is the only copy (`custody/partial_sums.py`).

    def get_key(self) -> BundleKey:
        header = self.header
        digest_prefix = header.payload_digest[:DIGEST_PREFIX_BYTE_COUNT]
        return header.relay, header.base_version, digest_prefix, self.offset, len(self.data)


class CustodyTransfer(Message, frozen=True):
    bundles: tuple[Bundle, ...]


class CustodyReceipt(Message, frozen=True):
    keys: tuple[BundleKey, ...]  # The sender has stored these bundles, or knows their outcomes.
    returned_keys: tuple[BundleKey, ...]  # It has no space for these before `full_until_us`.
    full_until_us: int


HolderMessage = ArchivePoll | ArchiveQuery | ArchiveCopy | ArchiveMiss | ManifestQuery


SatelliteMessage = (
    UploadPart | Submission | BootQuery | Replies | VersionQuery | VersionReply | VersionOrder
    | Announcement | AggregatorQuery | SlowSatellites
    | Write | Heartbeat | ReplicaStatus | Probe | Retire | Prepare | Vote
    | WitnessRequest | WitnessReply | TermEnded | Nomination
    | BlobPart | BlobQuery | LinkTest | LinkTestReply | RateTest | RateProbe | Resignation
    | Handoff | HolderMessage | ArchiveStatus | ManifestReply | RoundStatus | StatusReceipt
)  # fmt: skip


class Branch(Value, frozen=True):
    """A node of a packet's routing tree."""

    satellite: int
    is_destination: bool
    children: tuple["Branch", ...]
    # The satellites between this one and `children`, which only forward. Every hop decodes and
    # encodes the rest of the route, and integers cost far less than nested branches.
    forwarders: tuple[int, ...] = ()

    def list_next_hops(self) -> tuple["Branch", ...]:
        if forwarders := self.forwarders:
            return (Branch(forwarders[0], False, self.children, forwarders[1:]),)
        return self.children


class Packet(Message, frozen=True):
    """A message between satellites, on one hop. `branch` is rooted at the hop's receiver."""

    source: int
    body: SatelliteMessage | bytes  # opaque, except at a destination
    kind: TrafficKind
    byte_count: int
    branch: Branch
    avoided: tuple[int, ...]  # a satellite for each detour so far
    retry_count: int  # on this hop
    hop_id: int = 0  # unique among all packets that the sender of this hop transmits
    # Set only in the link layer's report that the packet is queued on a link below its planned rate.
    is_delayed: bool = False
    failed_links: tuple[tuple[int, int], ...] = ()  # that its hops have found; no route uses them
    is_redundant: bool = False  # a copy has taken a detour, so this packet takes none


RelayMessage = (
    DownloadRequest | VersionSubscription | UploadRequest | CancelRequest | UploadPart | Submission
    | BootQuery
)  # fmt: skip
GatewayMessage = VersionPart | UploadGrant | SlowGateway | Reply
CarrierMessage = (
    StatusOffer | StatusQuery | StatusReply | OpenBaseReply | CustodyRequest | UploadDeferred
    | PendingReceipt | CustodyTransfer | CustodyReceipt
)  # fmt: skip
LinkMessage = RelayMessage | GatewayMessage | Packet | CarrierMessage

FRAME_OVERHEAD_BYTES = 24
MIN_BULK_BYTES = 1 << 16  # From this size on, MessagePack gives bytes a length field of 4 bytes.
_LENGTH_FIELD_GROWTH = 3  # against the length field of no bytes
_HEADER_TYPES = frozenset((UploadRequest, CustodyRequest, UploadPart, Submission))
_encode = get_member_encoder(0)  # A cohort's members have values of equal lengths.


def map_bulk(message: Any, convert: Callable[[bytes], bytes]) -> Any:
    """Return `message` with `convert` applied to each field that can be as large as the model."""
    kind = type(message)
    if kind is Packet:
        if message.byte_count >= MIN_BULK_BYTES:
            return replace(message, body=map_bulk(message.body, convert))
    elif kind is UploadPart or kind is VersionPart or kind is BlobPart or kind is Bundle:
        return replace(message, data=convert(message.data))
    elif kind is CustodyTransfer:
        return CustodyTransfer(tuple(map_bulk(bundle, convert) for bundle in message.bundles))
    elif kind is Write:
        return replace(message, blobs={key: convert(blob) for key, blob in message.blobs.items()})
    elif kind is ArchivePoll:
        return replace(message, latest=map_bulk(message.latest, convert))
    elif kind is ArchiveCopy:
        return replace(message, version=map_bulk(message.version, convert))
    elif (kind is VersionReply or kind is StoredVersion) and message.file is not None:
        return replace(message, file=convert(message.file))
    return message


def measure_message(message: LinkMessage | SatelliteMessage) -> int:
    """Return the bytes that `message` occupies on a link."""
    if type(message) is Packet:
        return message.byte_count
    byte_count = FRAME_OVERHEAD_BYTES
    if type(message) in _HEADER_TYPES and not message.header.entries:  # type: ignore[union-attr]
        byte_count -= 1  # Only a partial sum's header has that field on a link.

    def count_bulk(data: bytes) -> bytes:
        nonlocal byte_count
        if len(data) < MIN_BULK_BYTES:
            return data
        byte_count += len(data) + _LENGTH_FIELD_GROWTH
        return b""

    return len(_encode(map_bulk(message, count_bulk))) + byte_count

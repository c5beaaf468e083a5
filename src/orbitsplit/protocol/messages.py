"""Every message on a link to, from or between satellites. Messages are immutable."""

from typing import Literal

import msgspec

from orbitsplit.protocol.record import Outcome, Position, Record, Term, Value, VersionInfo
from orbitsplit.protocol.stored import StoredVersion

TrafficKind = Literal["control", "handoff", "record", "version", "upload", "archive"]
TRAFFIC_PRIORITIES: dict[TrafficKind, int] = {
    "control": 0, "handoff": 1, "record": 2, "version": 3, "upload": 4, "archive": 5
}  # fmt: skip


class Message(msgspec.Struct, array_like=True, frozen=True, gc=False, tag=True):
    pass


class ContributionHeader(Value):
    relay: int
    base_version: int
    payload_digest: bytes
    byte_count: int
    clip_count: int
    defect: str | None  # the relay found non-finite or out-of-range values


# Relay to gateway. A gateway holds one request per relay, until the pass ends.


class DownloadRequest(Message):
    last_served_us: int
    minimum_version: int
    partial_version: int  # the relay has the first `offset` bytes of this version
    offset: int


class UploadRequest(Message):
    last_served_us: int
    header: ContributionHeader
    offset: int
    fresh_until_us: int  # the contribution cannot be stale before this time


class CancelRequest(Message):
    pass


class UploadPart(Message):
    header: ContributionHeader
    assembler: int
    offset: int
    data: bytes


# Relay to aggregator, through a gateway.


class Submission(Message):
    """A whole contribution or, without `payload`, a query for its outcome."""

    header: ContributionHeader
    payload: bytes | None


class BootQuery(Message):
    relay: int
    nonce: int


# Gateway or aggregator to relay.


class VersionPart(Message):
    info: VersionInfo
    byte_count: int
    offset: int
    data: bytes


class UploadGrant(Message):
    payload_digest: bytes
    offset: int
    byte_count: int
    finish_us: int  # the gateway's estimate


class OutcomeReply(Message):
    outcome: Outcome


class BootReply(Message):
    relay: int
    nonce: int
    latest_version: int
    recorded_base_version: int


# Between gateways and the aggregator.


class Replies(Message):
    replies: tuple[OutcomeReply | BootReply, ...]


class VersionQuery(Message):
    """Asks for the latest version after `known_version`, now or when it commits."""

    known_version: int


class VersionReply(Message):
    info: VersionInfo
    file: bytes | None  # None: the gateway already has it
    current_until_us: int


class Announcement(Message):
    """The satellite of `term` is the aggregator."""

    term: Term
    replicas: tuple[int, ...]


class AggregatorQuery(Message):
    pass


# Replication.


class Write(Message):
    record: Record
    blobs: dict[bytes, bytes]


class Heartbeat(Message):
    term: Term


class ReplicaStatus(Message):
    """The reply to a Write, a Heartbeat or a Probe."""

    incarnation: int
    promised_term: Term
    position: Position
    is_missing_blobs: bool


class Probe(Message):
    pass


class Retire(Message):
    """A quorum holds the record at `position`, whose replica set excludes the receiver."""

    position: Position


class Prepare(Message):
    term: Term
    is_pre_vote: bool  # only asks whether the replica would promise
    is_handoff: bool


class Promise(Message):
    term: Term
    is_pre_vote: bool
    is_granted: bool
    incarnation: int
    promised_term: Term
    record: Record | None


class BlobQuery(Message):
    digests: tuple[bytes, ...]


class BlobReply(Message):
    blobs: dict[bytes, bytes]


class Handoff(Message):
    """Tells the successor to take over, with the round's state as the aggregator last wrote it."""

    write: Write
    anchor_region: int
    sets_at_us: int


# Archive.


class ArchivePoll(Message):
    version_count: int  # committed so far
    first_recorded_version: int  # the aggregator can supply this one and later ones
    sources: tuple[int, ...]
    latest: StoredVersion | None


class ArchiveStatus(Message):
    incarnation: int
    version_count: int


class ArchiveQuery(Message):
    numbers: tuple[int, ...]


class ArchiveReply(Message):
    versions: tuple[StoredVersion, ...]


SatelliteMessage = (
    UploadPart | Submission | BootQuery | Replies | VersionQuery | VersionReply
    | Announcement | AggregatorQuery
    | Write | Heartbeat | ReplicaStatus | Probe | Retire | Prepare | Promise
    | BlobQuery | BlobReply | Handoff
    | ArchivePoll | ArchiveStatus | ArchiveQuery | ArchiveReply
)  # fmt: skip


class Branch(Value):
    """A node of a packet's routing tree."""

    satellite: int
    is_destination: bool
    children: tuple["Branch", ...]


class Packet(Message):
    """A message between satellites, on one hop. `branch` is rooted at the hop's receiver."""

    source: int
    body: SatelliteMessage
    kind: TrafficKind
    byte_count: int
    branch: Branch
    avoided: tuple[int, ...]  # a satellite for each detour so far
    is_retry: bool


RelayMessage = (
    DownloadRequest | UploadRequest | CancelRequest | UploadPart | Submission | BootQuery
)  # fmt: skip
GatewayMessage = VersionPart | UploadGrant | OutcomeReply | BootReply
LinkMessage = RelayMessage | GatewayMessage | Packet

FRAME_OVERHEAD_BYTES = 24
_encoder = msgspec.msgpack.Encoder()


def measure_message(message: LinkMessage | SatelliteMessage) -> int:
    """Return the bytes that `message` occupies on a link."""
    if isinstance(message, Packet):
        return message.byte_count
    return len(_encoder.encode(message)) + FRAME_OVERHEAD_BYTES

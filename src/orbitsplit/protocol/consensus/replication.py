"""The aggregator's side of a quorum write.

A record is control traffic, and only the blobs that a replica lacks are bulk. A replica has one
bulk transfer outstanding, so one that lags skips the sums that were superseded meanwhile.

A joint record needs a quorum of both replica sets, and a slow replica may be unable to receive it.
Once three replicas of either set have stored it, another may count as a *witness* instead: it only
keeps the record's position and sets, and its votes then make a candidate wait for one of those copies.
"""

from collections.abc import Collection
from dataclasses import dataclass, field

from orbitsplit.protocol.consensus.peers import PeerMonitor
from orbitsplit.protocol.consensus.record import (
    NO_POSITION,
    Member,
    Position,
    Record,
    has_enough_copies,
)
from orbitsplit.protocol.consensus.succession import get_mechanism
from orbitsplit.protocol.consensus.transfer import split_blobs
from orbitsplit.protocol.context import NodeContext
from orbitsplit.protocol.invariants import check_invariant
from orbitsplit.protocol.messages import (
    STATE_KINDS,
    Heartbeat,
    MissingBlobs,
    ReplicaStatus,
    TrafficKind,
    WitnessReply,
    WitnessRequest,
    Write,
)
from orbitsplit.protocol.network import Network
from orbitsplit.protocol.observations import WitnessesRequested
from orbitsplit.units import compute_transmission_us

MAX_SLOWDOWN = 3  # of a transfer, against its planned duration
MAX_REPEAT_FACTOR = 256  # of the delay before a repeat, which doubles while no part arrives


@dataclass
class ReplicaProgress:
    """What the aggregator has sent to one replica, and what that replica has reported."""

    stored_digests: frozenset[bytes]
    sent_digests: frozenset[bytes] = frozenset()  # since the last record that it stored
    sent_position: Position = NO_POSITION
    stored_position: Position = NO_POSITION
    missing: MissingBlobs = field(default_factory=dict)
    # While a write is outstanding. Each of these may be in the future, as planned.
    progress_us: int = 0  # its start, or when the replica last reported a new part
    resend_us: int = 0
    deadline_us: int = 0
    repeat_count: int = 0  # since the last progress

    def is_outstanding(self) -> bool:
        return self.stored_position < self.sent_position


class Replicator:
    """Sends the latest record to its replicas until they have stored it."""

    def __init__(
        self, context: NodeContext, network: Network, monitor: PeerMonitor, record: Record
    ) -> None:
        """`record` is the adopted one. Its other replicas are assumed to have its blobs."""
        self._context = context
        self._network = network
        self._monitor = monitor
        self._own_member = Member(context.node, context.incarnation)
        self.record = record
        self.blobs: dict[bytes, bytes] = {}
        self._replicas = {
            member: ReplicaProgress(frozenset(record.list_blob_digests()))
            for member in record.list_voters()
            if member != self._own_member
        }
        self._witnesses: set[Member] = set()  # of `record`
        self.successor: int | None = None
        self.next_heartbeat_us = 0  # see `Heartbeat.next_us`
        self.queue_end_us = 0  # when one crosslink would have carried everything sent so far

    def start_write(self, record: Record, blobs: dict[bytes, bytes]) -> None:
        check_invariant(
            record.get_position() > self.record.get_position(),
            f"write {record.get_position()} does not follow {self.record.get_position()}",
        )
        check_invariant(
            record.members == self.record.members or record.old_members == self.record.members,
            f"members changed from {self.record.members} to {record.members} in one step",
        )
        check_invariant(
            not self.record.old_members
            or record.old_members == self.record.old_members
            or self.has_quorum(),
            f"write {record.get_position()} drops old_members = {self.record.old_members} "
            "before both replica sets have stored the joint record",
        )
        self.record, self.blobs, self._witnesses = record, blobs, set()
        self._replicas = {
            member: self._replicas.get(member) or ReplicaProgress(frozenset())
            for member in record.list_voters()
        }
        self._send_heartbeat(set(self._replicas) - self._update_replicas())

    def has_quorum(self) -> bool:
        return self.record.has_quorum(self._witnesses.union(self._list_current()))

    def list_lagging(self) -> list[Member]:
        """Return the other replicas that have not stored the record."""
        current = [self._own_member, *self._list_current()]
        return [member for member in self._replicas if member not in current]

    def request_witnesses(self) -> None:
        """Ask the lagging replicas, unless two losses could leave no copy of the record."""
        context, holders = self._context, tuple(self._list_current())
        if has_enough_copies(holders):
            context.count_branch("witnesses_requested")
            context.emit_observation(
                WitnessesRequested(context.now_us, self.record.get_position(), holders)
            )
            satellites = {item.satellite for item in set(self.list_lagging()) - self._witnesses}
            self._network.multicast(satellites, WitnessRequest(self.record.strip_state()), "urgent")

    def handle_witness_reply(self, source: int, reply: WitnessReply) -> None:
        if reply.position == self.record.get_position():
            self._witnesses.add(Member(source, reply.incarnation))

    def is_stored_by(self, satellite: int) -> bool:
        return any(
            member.satellite == satellite and not self._monitor.has_restarted(member)
            for member in self._list_current()
        )

    def list_blob_holders(self, digest: bytes) -> list[int]:
        """Return the replicas that have reported a record with the blob of `digest`."""
        return [
            member.satellite
            for member, replica in self._replicas.items()
            if digest in replica.stored_digests
            and replica.stored_position != NO_POSITION
            and not self._monitor.has_restarted(member)
        ]

    def list_stalled(self, timeout_us: int) -> list[Member]:
        """Return the replicas whose transfer is `timeout_us` behind its last part or deadline."""
        return [
            member
            for member, replica in self._replicas.items()
            if replica.is_outstanding()
            and self._context.now_us > min(replica.progress_us, replica.deadline_us) + timeout_us
        ]

    def send_heartbeat(self) -> None:
        self._send_heartbeat(self._replicas)

    def handle_status(self, source: int, status: ReplicaStatus) -> None:
        now_us, timing = self._context.now_us, self._context.timing
        member = Member(source, status.incarnation)
        replica = self._replicas.get(member)
        if replica is None or not replica.is_outstanding():
            return
        if status.position >= replica.sent_position:
            replica.stored_position, replica.missing = status.position, {}
            replica.stored_digests |= replica.sent_digests
            replica.sent_digests, replica.repeat_count = frozenset(), 0
            self._update_replicas()
            return
        has_record = status.pending_position == replica.sent_position
        if has_record:
            if _has_new_parts(replica.missing, status.missing):
                replica.progress_us, replica.repeat_count = now_us, 0
                replica.resend_us = max(replica.resend_us, now_us + timing.part_round_trip_us)
            replica.missing = status.missing
            replica.stored_digests = replica.stored_digests.difference(status.missing)
        is_repeat = now_us >= replica.resend_us
        if is_repeat:
            self._context.count_branch("write_resent")
            replica.sent_digests = (
                replica.sent_digests.difference(status.missing) if has_record else frozenset()
            )
        elif not has_record or replica.sent_digests.issuperset(status.missing):
            return
        self._send_write([member], self._list_unsent(replica), replica.missing, is_repeat=is_repeat)

    def _list_current(self) -> list[Member]:
        position = self.record.get_position()
        return [
            member
            for member, replica in self._replicas.items()
            if replica.stored_position == position
        ]

    def _list_unsent(self, replica: ReplicaProgress) -> tuple[bytes, ...]:
        present = replica.stored_digests | replica.sent_digests
        return tuple(digest for digest in self.blobs if digest not in present)

    def _update_replicas(self) -> set[Member]:
        """Send the record to the replicas that are ready for it, and return them."""
        groups: dict[tuple[tuple[bytes, ...], bool], list[Member]] = {}
        for member, replica in self._replicas.items():
            if replica.sent_position == self.record.get_position():
                continue
            # This satellite stores last. Otherwise a takeover could adopt a record whose blobs
            # are only here, behind the very links that stalled the write.
            if member == self._own_member and not has_enough_copies(
                [member, *self._list_current()]
            ):
                continue
            unsent = self._list_unsent(replica)
            if not (unsent and replica.sent_digests and replica.is_outstanding()):
                groups.setdefault((unsent, self._monitor.is_slow(member.satellite)), []).append(
                    member
                )
        for (unsent, _), members in groups.items():
            self._send_write(members, unsent, {})
        return {member for members in groups.values() for member in members}

    def _send_write(
        self,
        members: list[Member],
        digests: tuple[bytes, ...],
        missing: MissingBlobs,
        *,
        is_repeat: bool = False,
    ) -> None:
        context, timing = self._context, self._context.timing
        satellites = [member.satellite for member in members]
        blobs = {digest: self.blobs[digest] for digest in digests}
        byte_count = 0 if satellites == [context.node] else sum(map(len, blobs.values()))
        kind = self._get_bulk_kind(satellites)
        if byte_count <= timing.part_byte_count:
            self._network.multicast(
                satellites, Write(self.record, blobs), kind if blobs else "control"
            )
        else:
            context.count_branch("write_in_parts")
            self._network.multicast(satellites, Write(self.record, {}))
            for part in split_blobs(blobs, timing.part_byte_count, missing):
                self._network.multicast(satellites, part, kind)

        start_us, duration_us = context.now_us, 0
        if byte_count:
            start_us = max(start_us, self.queue_end_us)
            duration_us = compute_transmission_us(byte_count, timing.crosslink_kbit_s)
            self.queue_end_us = start_us + duration_us
        for member in members:
            replica = self._replicas[member]
            is_first_bulk = byte_count and not replica.sent_digests and not is_repeat
            if is_first_bulk or not replica.is_outstanding():
                replica.progress_us = replica.deadline_us = start_us
            if not is_repeat:
                replica.deadline_us += MAX_SLOWDOWN * duration_us
            # Each repeat gets a status, so repeats at a fixed rate could fill a slow link for good.
            factor = min(1 << replica.repeat_count, MAX_REPEAT_FACTOR)
            replica.repeat_count += is_repeat
            replica.resend_us = max(
                replica.resend_us if replica.is_outstanding() else 0,
                start_us + duration_us + factor * timing.part_round_trip_us,
            )
            replica.sent_position = self.record.get_position()
            replica.stored_digests = replica.stored_digests.intersection(self.blobs)
            replica.sent_digests = replica.sent_digests.union(digests).intersection(self.blobs)
            self._monitor.record_request(member.satellite)

    def _get_bulk_kind(self, satellites: list[int]) -> TrafficKind:
        """Blobs that only the successor lacks are the cost of the change of aggregator."""
        if satellites == [self.successor]:
            return STATE_KINDS[get_mechanism(self._context.environment, self.record)]
        return "slow_record" if self._monitor.is_slow(satellites[0]) else "record"

    def _send_heartbeat(self, members: Collection[Member]) -> None:
        satellites = sorted({member.satellite for member in members})
        for satellite in satellites:
            self._monitor.record_request(satellite)
        self._network.multicast(satellites, Heartbeat(self.record.term, self.next_heartbeat_us))


def _has_new_parts(previous: MissingBlobs, current: MissingBlobs) -> bool:
    return any(digest not in current for digest in previous) or any(
        len(indices) > len(previous.get(digest, ())) for digest, indices in current.items()
    )

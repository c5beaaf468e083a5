"""The replica role: it votes for terms and stores records.

Votes live in memory only. That is safe because a restarted satellite is a different member,
which counts in no quorum until a membership change readmits it. The disk matters for a cold
start and for `recover`. The same holds for a record that this replica has only witnessed.
"""

from collections.abc import Callable, Container, Iterable

from orbitsplit.protocol.archive.layout import is_archived
from orbitsplit.protocol.consensus.record import (
    NO_POSITION,
    NO_TERM,
    RECORD_KEY,
    Member,
    Position,
    Record,
    Term,
    encode,
    prefix_digest,
)
from orbitsplit.protocol.consensus.transfer import BlobAssembler
from orbitsplit.protocol.context import NodeContext
from orbitsplit.protocol.invariants import check_invariant
from orbitsplit.protocol.messages import (
    BlobPart,
    Heartbeat,
    MissingBlobs,
    Prepare,
    ReplicaStatus,
    Resignation,
    Vote,
    WitnessReply,
    WitnessRequest,
    Write,
)
from orbitsplit.protocol.observations import CorruptionDetected
from orbitsplit.protocol.stored import (
    StoredVersion,
    format_blob_key,
    read_blob,
    read_record,
    read_version,
)


class Replica:
    def __init__(
        self,
        context: NodeContext,
        archived_digests: Container[bytes] = (),
        archive_version: Callable[[StoredVersion], None] | None = None,
    ) -> None:
        """`archived_digests` is a live view of the blobs of this disk's archive.

        `archive_version` adds a version to that archive.
        """
        self._context = context
        self._archived_digests = archived_digests
        self._archive_version = archive_version
        self.member = Member(context.node, context.incarnation)
        self.record: Record | None = None  # what this incarnation stored
        self._disk_record = read_record(context.read)
        # An earlier incarnation's record is never served, but nothing lower may replace it.
        self.current_term = self._disk_record.term if self._disk_record else NO_TERM
        self.last_contact_us = context.now_us  # with an aggregator or a candidate
        self.silence_timeout_us = context.timing.failure_timeout_us  # counted from that contact
        self._heartbeat = Heartbeat(NO_TERM)  # the last one
        self.resignation: Resignation | None = None  # since the last stored record's term began
        self._ended_term: Term | None = None  # the last whose aggregator announced its end
        self._witnessed: Record | None = None  # the highest
        self.assembler = BlobAssembler()
        self._pending: Record | None = None  # of the current term, while it lacks blobs
        self._absent_digests: list[bytes] = []  # those of `_pending` that the disk lacks
        self._corrupt_digests: list[bytes] = []  # those of `record` that failed the last scrub
        self._released_position = NO_POSITION  # of the record whose round's blobs are deleted

    def get_position(self) -> Position:
        return self.record.get_position() if self.record else NO_POSITION

    def get_status(self) -> ReplicaStatus:
        pending = self._pending
        return ReplicaStatus(
            self.member.incarnation,
            self.current_term,
            self.get_position(),
            pending.get_position() if pending else None,
            self.assembler.find_missing(self._absent_digests) if pending else {},
        )

    def read_blobs(self, digests: Iterable[bytes]) -> dict[bytes, bytes]:
        """Return the intact blobs with `digests`, for a takeover.

        If a blob of this replica's record is corrupt, the satellite asks to be restarted.
        Otherwise every candidate could adopt that record, and wait for the blob for ever.
        """
        context, blobs = self._context, {}
        for digest in digests:
            if (blob := read_blob(context.read, digest)) is not None:
                blobs[digest] = blob
            elif digest in self._list_held_digests():
                context.count_branch("corrupt_blob_found")
                context.emit_observation(CorruptionDetected(context.now_us, context.node))
                break
        return blobs

    def scrub_record(self) -> MissingBlobs:
        """Store the record again if it is corrupt, and return its corrupt blobs.

        A satellite without a record accesses its disk too, which detects the loss of the file.
        """
        context = self._context
        has_intact_record = context.has_value(RECORD_KEY)
        if self.record is None:
            return {}
        if not has_intact_record:
            context.store_value(RECORD_KEY, prefix_digest(encode(self.record)))
        self._corrupt_digests = [
            digest for digest in self._list_held_digests() if not self._has_intact_blob(digest)
        ]
        self._store_repaired_blobs()
        return self.assembler.find_missing(self._corrupt_digests)

    def release_superseded_blobs(self, version: int) -> None:
        """Delete the strategy's state and the sums of a record that precedes committed `version`.

        No election or cold start can adopt that record. Its versions stay, as further copies.
        """
        record = self._disk_record
        if record is None or record.get_position() == self._released_position:
            return
        state = record.round
        if state.versions and state.versions[-1].number < version:
            self._context.count_branch("superseded_blobs_released")
            self._released_position, self._corrupt_digests = record.get_position(), []
            for digest in state.list_working_digests():
                if digest and digest not in self._archived_digests:
                    self._context.delete_value(format_blob_key(digest))

    def accept_term(self, term: Term) -> bool:
        """Ignore terms below `term` from now on, unless the current one is higher."""
        if term < self.current_term:
            return False
        if term > self.current_term:
            self._pending = None  # a vote reports the record, so no older one may follow it
        self.current_term = term
        # The announcement of a term's end overtakes the earlier messages of that term.
        if term != self._ended_term:
            now_us, timing, heartbeat = self._context.now_us, self._context.timing, self._heartbeat
            self.last_contact_us, self.silence_timeout_us = now_us, timing.failure_timeout_us
            if heartbeat.term == term and now_us < heartbeat.next_us:
                timeout_us = heartbeat.next_us - now_us + timing.heartbeat_margin_us
                self.silence_timeout_us = min(timeout_us, timing.failure_timeout_us)
        return True

    def handle_heartbeat(self, heartbeat: Heartbeat) -> bool:
        if heartbeat.term >= self.current_term:
            self._heartbeat = heartbeat
        return self.accept_term(heartbeat.term)

    def handle_prepare(self, prepare: Prepare, is_aggregator: bool) -> Vote:
        if prepare.is_pre_vote:
            silence_us = self._context.now_us - self.last_contact_us
            timeout_us = self.silence_timeout_us * 3 // 4
            # The candidate knows of a later term, so the last contact was with a deposed aggregator.
            is_superseded = prepare.term[:2] > (
                self.current_term.epoch,
                self.current_term.counter + 1,
            )
            is_granted = not is_aggregator and (
                self.record is None or is_superseded or silence_us >= timeout_us
            )
        else:
            is_new_term = prepare.term > self.current_term
            is_granted = self.accept_term(prepare.term)
            if is_new_term:  # a candidate writes as soon as it is elected, not at a tick
                self.silence_timeout_us = min(
                    self.silence_timeout_us, self._context.timing.campaign_timeout_us
                )
        record = self.record
        # Candidates repeat their requests, so whole records would congest slow links for good.
        if record and (
            prepare.is_pre_vote or not is_granted or record.get_position() <= prepare.position
        ):
            record = record.strip_state()
        witnessed = self._witnessed
        return Vote(
            prepare.term,
            prepare.is_pre_vote,
            is_granted,
            self.member.incarnation,
            self.current_term,
            record,
            witnessed if witnessed and witnessed.get_position() > self.get_position() else None,
        )

    def handle_witness_request(self, request: WitnessRequest) -> WitnessReply | ReplicaStatus:
        record = request.record
        if not self._accept_record(record):
            return self.get_status()
        if self._witnessed is None or record.get_position() > self._witnessed.get_position():
            self._witnessed = record
        return WitnessReply(self.member.incarnation, record.get_position())

    def handle_write(self, write: Write) -> ReplicaStatus:
        record = write.record
        if not self._accept_record(record):
            return self.get_status()
        if self._disk_record and record.get_position() <= self._disk_record.get_position():
            return self.get_status()
        # A small record overtakes the bulk of an earlier write, whose blobs it may still need.
        if self._pending is None or record.get_position() > self._pending.get_position():
            self._pending = record
        self.assembler.blobs.update(write.blobs)
        self.assembler.retain_blobs(self._pending.list_blob_digests())
        self._store_pending(self._pending)
        return self.get_status()

    def handle_part(self, part: BlobPart) -> ReplicaStatus:
        self.assembler.add_part(part)
        self._store_repaired_blobs()
        if self._pending and not self.assembler.find_missing(self._absent_digests):
            self._store_pending(self._pending)
        return self.get_status()

    def handle_resignation(self, resignation: Resignation) -> bool:
        """Return whether `resignation` ends the current term, without a further timeout."""
        if resignation.term != self.current_term or resignation == self.resignation:
            return False
        self.resignation, self._ended_term = resignation, resignation.term
        self.last_contact_us, self.silence_timeout_us = self._context.now_us, 0
        return True

    def end_term(self, term: Term) -> bool:
        """Return whether the end of `term` makes the silence timeout expire earlier."""
        if term != self.current_term:
            return False
        self._ended_term = term
        if self._context.now_us >= self.last_contact_us + self.silence_timeout_us:
            return False
        self.last_contact_us, self.silence_timeout_us = self._context.now_us, 0
        return True

    def _accept_record(self, record: Record) -> bool:
        if record.term > self.get_position()[0]:  # Its candidate's heartbeats have ended.
            self._heartbeat = Heartbeat(NO_TERM)
        return self.member in record.list_voters() and self.accept_term(record.term)

    def _list_held_digests(self) -> list[bytes]:
        """Return the blobs that this replica must keep intact."""
        is_held = self.record and self.record.get_position() != self._released_position
        return self.record.list_blob_digests() if self.record and is_held else []

    def _store_repaired_blobs(self) -> None:
        for digest in list(self._corrupt_digests):
            if (blob := self.assembler.blobs.get(digest)) is not None:
                self._context.store_value(format_blob_key(digest), blob)
                self._corrupt_digests.remove(digest)

    def _store_pending(self, record: Record) -> None:
        """Store `record` with its blobs, if all of them are here."""
        context, received = self._context, self.assembler.blobs
        self._absent_digests = [
            digest
            for digest in record.list_blob_digests()
            if digest not in received and not self._has_intact_blob(digest)
        ]
        if self._absent_digests:
            return
        check_invariant(
            record.term == self.current_term and record.get_position() > self.get_position(),
            f"satellite {context.node} in term {self.current_term} would store record "
            f"{record.get_position()} over {self.get_position()}",
        )
        for digest in record.list_blob_digests():
            if digest in received:
                context.store_value(format_blob_key(digest), received[digest])
        self._archive_missing_versions(record)
        self._delete_unused_blobs(record)
        context.store_value(RECORD_KEY, prefix_digest(encode(record)))
        self.record = self._disk_record = record
        self._pending = None
        if self.resignation and self.resignation.term < record.term:
            self.resignation = None
        self._corrupt_digests = []
        self.assembler.retain_blobs(())

    def _has_intact_blob(self, digest: bytes) -> bool:
        """Read the blob again, because it may have become corrupt since an earlier write.

        Once this incarnation has checked its SHA-256, the disk's cheaper checksum suffices.
        """
        if self.record and digest in self.record.list_blob_digests():
            return self._context.has_value(format_blob_key(digest))
        return read_blob(self._context.read, digest) is not None

    def _archive_missing_versions(self, record: Record) -> None:
        """Keep each version of the disk's record that the holders have lost since, for their repair.

        A version that a holder has reported is committed. Any other may have been replaced.
        """
        previous, context = self._disk_record, self._context
        if previous is None or self._archive_version is None:
            return
        for info in previous.round.versions:
            if (
                info not in record.round.versions
                and is_archived(previous.archive, info.number)
                and not is_archived(record.archive, info.number)
                and (version := read_version(context.read, info))
            ):
                context.count_branch("replica_keeps_missing_version")
                self._archive_version(version)

    def _delete_unused_blobs(self, record: Record) -> None:
        if self._disk_record is None:
            return
        used = set(record.list_blob_digests())
        for digest in self._disk_record.list_blob_digests():
            if digest not in used and digest not in self._archived_digests:
                self._context.delete_value(format_blob_key(digest))

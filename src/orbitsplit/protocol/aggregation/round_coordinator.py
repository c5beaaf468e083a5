"""The round's logic: it assembles uploads, merges or queues them, and publishes the versions.

It works on its own copy of the round's state. Nothing leaves it before a quorum has stored the
record that implies it: `responder.py` holds the replies until then.
"""

from msgspec.structs import replace

from orbitsplit.protocol.aggregation.activity import RegionActivity
from orbitsplit.protocol.aggregation.assembly import UploadAssembler
from orbitsplit.protocol.aggregation.closing import create_close_schedule
from orbitsplit.protocol.aggregation.commit_rules import CommitRule
from orbitsplit.protocol.aggregation.ledger import Ledger
from orbitsplit.protocol.aggregation.responder import Responder
from orbitsplit.protocol.aggregation.version_sender import VersionSender
from orbitsplit.protocol.archive.index import ArchiveIndex
from orbitsplit.protocol.consensus.election import Campaign
from orbitsplit.protocol.consensus.leader import TermLeader
from orbitsplit.protocol.consensus.record import Record
from orbitsplit.protocol.context import NodeContext
from orbitsplit.protocol.custody.status import StatusPublisher
from orbitsplit.protocol.invariants import check_invariant
from orbitsplit.protocol.messages import BootQuery, Replies, Submission, UploadPart
from orbitsplit.protocol.network import Network
from orbitsplit.protocol.observations import CommitStarted
from orbitsplit.protocol.round_deadline import RoundDeadline


class RoundCoordinator:
    def __init__(
        self, context: NodeContext, network: Network, leader: TermLeader, campaign: Campaign
    ) -> None:
        environment = context.environment
        self._context = context
        self._network = network
        self._choose_copy_holders = leader.choose_copy_holders
        self.ledger = Ledger(
            leader.record.round,
            campaign.blobs,
            environment.learner.merger,
            environment.scenario.round.get_max_staleness(),
            environment.relays,
        )
        self.archive = ArchiveIndex(context, network, leader.monitor, leader.record)
        has_carriers = environment.node_table.has_carriers
        self.schedule = create_close_schedule(environment)
        self.status = StatusPublisher(context, network) if has_carriers else None
        self.commit_rule = CommitRule(context, self.ledger, self.schedule)
        if (handoff := campaign.handoff) and handoff.position == leader.record.get_position():
            self.schedule.inherit_close(self.ledger.get_latest(), handoff.close_us)
        self.activity = RegionActivity(context, handoff.region_expiries_us if handoff else None)
        versions = VersionSender(context, network, leader.monitor, leader.replicator)
        self.responder = Responder(
            context, network, self.ledger, self.schedule, self.archive, versions, self.status
        )
        self.uploads = UploadAssembler(context)
        self.is_dirty = False  # the ledger, or a nonce, needs a write

    def count_contributions(self) -> int:
        return len(self.ledger.manifest)

    def has_handoff(self) -> bool:
        """Return whether the open round may pass to the next term, instead of closing first."""
        phase = self._context.environment.get_phase(self.ledger.get_latest().number)
        return phase.scenario.round.handoff

    def is_empty_and_overdue(self, time_us: int) -> bool:
        opened_us = self.ledger.get_latest().closed_us
        deadline = RoundDeadline(opened_us, self._context.timing.pass_window_us)
        return not self.ledger.manifest and deadline.is_overdue(time_us)

    def add_upload_part(self, gateway: int, part: UploadPart) -> bytes | None:
        """Return the payload if `part` completes it."""
        is_new = self.uploads.lacks_bytes(part)
        payload = self.uploads.add_part(gateway, part)
        if is_new and self._needs_copies(gateway, is_complete=payload is not None):
            self._copy_part(gateway, part)
        return payload

    def _needs_copies(self, gateway: int, is_complete: bool) -> bool:
        """A round needs one contribution, and an incomplete upload may have taken a whole pass.

        Another gateway has a copy. That suffices unless a gap in coverage would delay a repeat.
        """
        context = self._context
        if self.status:  # Its carrier has the part on its disk.
            return False
        if gateway == context.node:
            return not (is_complete and self.ledger.manifest)
        end_us = context.now_us + 2 * context.timing.pass_window_us
        return not (
            self.ledger.manifest
            or context.environment.plan.is_coverage_continuous(context.now_us, end_us)
        )

    def _copy_part(self, gateway: int, part: UploadPart) -> None:
        """Bring `part` to three satellites, which give it to the next term."""
        holders = self._choose_copy_holders(sorted({self._context.node, gateway}))
        for holder in holders:
            self.uploads.add_holder(part.header, holder)
        self._network.multicast(holders, part, "upload")

    def accept_submission(self, gateway: int, submission: Submission, is_term_ending: bool) -> bool:
        """Apply `submission` and return True, unless it must wait for a later round or its payload."""
        header = submission.header
        if self.commit_rule.defer_submission(gateway, submission, is_term_ending):
            self._context.count_branch("submission_deferred")
            return False
        if submission.payload is None and self.ledger.needs_payload(header):
            self._network.send(gateway, Replies((self.uploads.find_missing(header),)))
            return False
        self._apply_submission(gateway, submission)
        return True

    def apply_queue(self) -> None:
        while queued := self.commit_rule.pop_submission():
            self._apply_submission(*queued)

    def _apply_submission(self, gateway: int, submission: Submission) -> None:
        was_empty = not self.ledger.manifest
        is_new = self.ledger.apply_submission(submission)
        self.is_dirty |= is_new
        if is_new and self.status:
            self.status.has_news |= submission.header.base_version < self.ledger.get_latest().number
        if submission.header.entries:
            self._context.count_branch("partial_sum_merged" if is_new else "partial_sum_discarded")
            for entry in submission.header.list_entries() if is_new else ():
                self.responder.add_request(gateway, entry)
        for satellite in sorted({gateway, *self.uploads.remove_upload(submission.header)}):
            self.responder.add_request(satellite, submission.header)
        if was_empty and self.ledger.manifest:
            self.schedule.record_first_merge(self.ledger.get_latest(), self._context.now_us)
            self.activity.clear_expiries()

    def reply_immediately(self) -> None:
        """Answer the queued requests. No change may await a write or its quorum."""
        self.is_dirty = not self.responder.reply_immediately()
        if self.is_dirty and self.status:
            self.status.has_news = True

    def add_boot_query(self, gateway: int, query: BootQuery) -> None:
        # Only a write that begins now proves that this aggregator's latest version is the latest.
        self.is_dirty = True
        self.responder.add_request(gateway, query)

    def get_scheduled_close_us(self) -> int:
        return self.schedule.get_close_us(self.ledger.get_latest())

    def is_archive_backlogged(self) -> bool:
        return self.archive.is_backlogged(self.ledger.versions)

    def get_backlog_close_us(self) -> int:
        """Return the earliest close that the archive allows, or 0.

        Its copies yield to every commit's traffic, so a backlog limits the commits to one in W.
        """
        if not self.is_archive_backlogged():
            return 0
        return self.ledger.get_latest().closed_us + self._context.timing.pass_window_us

    def extend_for_training(self) -> None:
        ledger = self.ledger
        self.schedule.extend_round(
            ledger.get_latest(),
            self._context.now_us,
            len(ledger.manifest),
            ledger.count_training_relays(),
        )

    def extend_for_reservations(self) -> None:
        context, parent = self._context, self.ledger.get_latest()
        due = self.ledger.reservations.list_due(parent.number, context.now_us, context.timing)
        if due and self.commit_rule.has_timer():
            context.count_branch("close_postponed_for_reservation")
            finish_us = max(item.finish_us for item in due)
            self.schedule.postpone_close(parent, context.now_us, finish_us)

    def close_round(self) -> None:
        context = self._context
        context.emit_observation(CommitStarted(context.now_us, context.node))
        self.ledger.close_round(context.now_us)

    def export_changes(self, previous: Record) -> Record:
        """Return the record after `previous`, and prepare the replies that it implies."""
        ledger, archive = self.ledger, self.archive
        archive.add_shards(ledger.get_latest().number)
        ledger.drop_versions(archive.count_archived(ledger.versions))
        confirmed = self.responder.confirmed
        if confirmed and confirmed.round.versions[-1] == ledger.get_latest():
            ledger.drop_merged_payloads()
        if confirmed and self.is_empty_and_overdue(self._context.now_us):
            ledger.drop_merged_sum()  # Each further successor would otherwise receive it.
        self.is_dirty = False
        self.responder.prepare_replies()
        return replace(
            previous,
            sequence=previous.sequence + 1,
            round=ledger.export_state(),
            archive=archive.archive,
        )

    def publish_record(self, record: Record, blobs: dict[bytes, bytes], started_us: int) -> None:
        """Serve the version, and send the replies, of the `record` that a quorum has stored."""
        responder = self.responder
        previous = responder.confirmed
        responder.confirmed, responder.confirmed_blobs = record, blobs
        if previous:
            _check_succeeding_version(previous, record)
        if previous is None or previous.round.versions[-1] != record.round.versions[-1]:
            version = responder.publish_version(record)
            self.archive.poll_holders(record, version if previous else None)
        responder.release_prepared_replies()
        if not self.is_dirty:
            self.reply_immediately()
        if self.status:
            latest = record.round.versions[-1]
            is_scheduled = self._context.environment.is_close_scheduled(latest.number)
            close_us = self.schedule.get_earliest_close_us(latest) if is_scheduled else started_us
            self.status.publish_record(record, started_us, close_us, self.is_dirty)


def _check_succeeding_version(previous: Record, record: Record) -> None:
    parent, latest = previous.round.versions[-1], record.round.versions[-1]
    check_invariant(
        latest == parent
        or (latest.number, latest.parent_digest) == (parent.number + 1, parent.digest),
        f"version {latest.number} of record {record.get_position()} is not a child of "
        f"version {parent.number}",
    )

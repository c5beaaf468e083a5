"""The aggregator role: it merges contributions and writes the record, one write at a time.

Only a commit, or a change of the replicas that block it, can supersede a write that is in progress.
Nothing leaves it before a quorum has stored the record that implies it. `responder.py` holds
the replies until then.
"""

from collections.abc import Callable

from msgspec.structs import replace

from orbitsplit.protocol.aggregation.assembly import UploadAssembler
from orbitsplit.protocol.aggregation.closing import CloseSchedule
from orbitsplit.protocol.aggregation.commit_rules import CommitRule
from orbitsplit.protocol.aggregation.ledger import Ledger
from orbitsplit.protocol.aggregation.responder import Responder
from orbitsplit.protocol.aggregation.version_sender import VersionSender
from orbitsplit.protocol.archive.index import ArchiveIndex
from orbitsplit.protocol.consensus.election import Campaign
from orbitsplit.protocol.consensus.membership import propose_members, replace_failed_members
from orbitsplit.protocol.consensus.peers import PeerMonitor
from orbitsplit.protocol.consensus.record import QUORUM_SIZE, Member, Record
from orbitsplit.protocol.consensus.replication import Replicator
from orbitsplit.protocol.consensus.stall import StallDetector
from orbitsplit.protocol.consensus.succession import Succession, get_mechanism
from orbitsplit.protocol.context import NodeContext
from orbitsplit.protocol.invariants import check_invariant
from orbitsplit.protocol.messages import (
    Announcement,
    ArchiveStatus,
    BootQuery,
    Handoff,
    ManifestReply,
    ReplicaStatus,
    Replies,
    Resignation,
    Retire,
    Submission,
    TermEnded,
    UploadPart,
    WitnessReply,
)
from orbitsplit.protocol.network import Network
from orbitsplit.protocol.observations import CommitStarted, WriteObserved
from orbitsplit.records.events import HandoffStarted, ReplicasChanged, TermStarted
from orbitsplit.units import NEVER_US


class Aggregator:
    def __init__(
        self,
        context: NodeContext,
        network: Network,
        campaign: Campaign,
        resignation: Resignation | None,
        step_down: Callable[[], None],
    ) -> None:
        environment, adopted = context.environment, campaign.record
        self.term = campaign.prepare.term
        self._context = context
        self._network = network
        self._step_down = step_down
        self._cause = campaign.cause
        self._started_us = self._last_tick_us = context.now_us
        self._monitor = PeerMonitor(context, network)
        self._ledger = Ledger(
            adopted.round,
            campaign.blobs,
            environment.learner.merger,
            environment.scenario.round.max_staleness_versions,
            environment.relays,
        )
        self._replicator = Replicator(context, network, self._monitor, adopted)
        if resignation:
            self._monitor.suspect_slow(resignation.term.satellite)
        if campaign.handoff:
            self._monitor.inherit_suspects(campaign.handoff.suspects)
        elif campaign.cause == "takeover":  # The predecessor was silent for a failure timeout.
            self._monitor.suspect_satellite(adopted.term.satellite)
            self._monitor.inherit_slow_satellites()
        predecessor = campaign.handoff or resignation
        self.stall_detector = StallDetector(
            context,
            network,
            self._monitor,
            self._replicator,
            predecessor.stall_count if predecessor else 0,
        )
        self._archive = ArchiveIndex(context, network, self._monitor, adopted)
        self._succession = Succession(context, self._monitor, campaign.handoff)
        self._schedule = CloseSchedule(environment)
        self._commit_rule = CommitRule(context, self._ledger, self._schedule)
        if (handoff := campaign.handoff) and handoff.position == adopted.get_position():
            self._schedule.inherit_close(self._ledger.get_latest(), handoff.close_us)
        versions = VersionSender(context, network, self._monitor, self._replicator)
        self.responder = Responder(
            context, network, self._ledger, self._schedule, self._archive, versions
        )
        self._uploads = UploadAssembler(context)
        self._uninformed_satellites = set(environment.node_table.routers)
        self._is_writing = self._has_near_quorum = False
        self._is_dirty = False  # the ledger, or a nonce, needs a write
        self._write_started_us = self._next_write_us = 0
        if self._succession.pass_end_us > context.now_us:
            fallback_us = self._succession.get_fallback_us()
            poll_us = fallback_us - 3 * context.timing.control_round_trip_us // 2
            context.set_timer(self._poll_replicas, max(poll_us, context.now_us))
        # The adopted record is written back under this term before anything else.
        self._write_record(
            replace(
                adopted, term=self.term, sequence=0, anchor_region=self._succession.anchor_region
            )
        )

    def cancel_timers(self) -> None:
        self._context.cancel_timers(
            self._handle_tick,
            self._advance_round,
            self._handle_overdue_write,
            self._test_link_rates,
            self._poll_replicas,
            self._force_handoff,
        )

    def handle_upload_part(self, gateway: int, part: UploadPart) -> None:
        header = part.header
        if not self._ledger.needs_payload(header):
            self.handle_submission(gateway, Submission(header))
            return
        self._succession.record_upload_part(gateway, part)
        is_new = self._uploads.lacks_bytes(part)
        payload = self._uploads.add_part(gateway, part)
        if is_new and self._needs_copies(gateway, is_complete=payload is not None):
            self._copy_part(gateway, part)
        if payload is not None:
            self.handle_submission(gateway, Submission(header, payload))

    def _needs_copies(self, gateway: int, is_complete: bool) -> bool:
        """A round needs one contribution, and an incomplete upload may have taken a whole pass.

        Another gateway has a copy. That suffices unless a gap in coverage would delay a repeat.
        """
        context = self._context
        if gateway == context.node:
            return not (is_complete and self._ledger.manifest)
        end_us = context.now_us + 2 * context.timing.pass_window_us
        return not (
            self._ledger.manifest
            or context.environment.plan.is_coverage_continuous(context.now_us, end_us)
        )

    def _copy_part(self, gateway: int, part: UploadPart) -> None:
        """Bring `part` to three satellites, which give it to the next term."""
        node, successor = self._context.node, self._replicator.successor
        members = [member.satellite for member in self._replicator.record.members]
        preferred = members if successor is None else [successor, *members]
        present = sorted({node, gateway})
        holders = self._monitor.fill_domains(present, preferred, QUORUM_SIZE)[len(present) :]
        for holder in holders:
            self._uploads.add_holder(part.header, holder)
        self._network.multicast(holders, part, "upload")

    def handle_submission(self, gateway: int, submission: Submission) -> None:
        header = submission.header
        if header.base_version > self._ledger.get_latest().number:
            # Only a later term can have committed that version.
            self._context.count_branch("deposed_aggregator_sees_later_base")
            self._step_down()
            return
        if self._commit_rule.defer_submission(gateway, submission, self._is_rotation_urgent()):
            self._context.count_branch("submission_deferred")
            return
        if submission.payload is None and self._ledger.needs_payload(header):
            self._network.send(gateway, Replies((self._uploads.find_missing(header),)))
            return
        was_empty = not self._ledger.manifest
        self._apply_submission(gateway, submission)
        if (was_empty and self._is_dirty) or self._commit_rule.is_round_complete():
            self._advance_round()
        if not self._is_dirty and not self._is_writing:
            self.responder.reply_immediately()

    def _apply_submission(self, gateway: int, submission: Submission) -> None:
        was_empty = not self._ledger.manifest
        self._is_dirty |= self._ledger.apply_submission(submission)
        for satellite in sorted({gateway, *self._uploads.remove_upload(submission.header)}):
            self.responder.add_request(satellite, submission.header)
        if was_empty and self._ledger.manifest:
            self._schedule.record_first_merge(self._ledger.get_latest(), self._context.now_us)

    def handle_boot_query(self, gateway: int, query: BootQuery) -> None:
        # Only a write that begins now proves that this aggregator's latest version is the latest.
        self._is_dirty = True
        self.responder.add_request(gateway, query)
        if not self._ledger.manifest:  # The round waits for a contribution, so not for a tick.
            self._advance_round()

    def handle_replica_status(self, source: int, status: ReplicaStatus) -> None:
        if status.current_term > self.term:
            self._context.count_branch("stale_aggregator_rejected")
            if not self._succession.is_offered_to(status.current_term.satellite):
                self._announce_term_end()
            self._step_down()
            return
        self._monitor.record_reply(source, status.incarnation)
        self._replicator.handle_status(source, status)
        self._continue_write()

    def handle_witness_reply(self, source: int, reply: WitnessReply) -> None:
        self._monitor.record_reply(source, reply.incarnation)
        self._replicator.handle_witness_reply(source, reply)
        self._continue_write()

    def _continue_write(self) -> None:
        context = self._context
        silence_us = context.now_us - self._last_tick_us
        if self.responder.confirmed is None and silence_us > context.timing.failure_timeout_us:
            # After a pause, old replies must not announce a term that has been replaced since.
            self._step_down()
            return
        if self._is_writing and self._replicator.has_quorum():
            self._confirm_write()
        self._advance_round()

    def handle_archive_status(self, source: int, status: ArchiveStatus) -> None:
        was_backlogged = self._archive.is_backlogged(self._ledger.versions)
        self._archive.handle_status(source, status)
        if was_backlogged and not self._archive.is_backlogged(self._ledger.versions):
            self._advance_round()

    def handle_manifest_reply(self, source: int, reply: ManifestReply) -> None:
        if search := self.responder.lookup.handle_reply(source, reply):
            self.handle_submission(search.gateway, Submission(search.header))

    def handle_delayed_packet(self) -> None:
        if self.stall_detector.detect_slow_links(self._is_overdue_round_empty()):
            self._resign_term()

    def _is_overdue_round_empty(self) -> bool:
        """The first contribution's commit may then be due as soon as that can arrive."""
        context, ledger = self._context, self._ledger
        overdue_us = ledger.get_latest().closed_us + 2 * context.timing.pass_window_us
        return not ledger.manifest and context.now_us > overdue_us

    def _handle_tick(self) -> None:
        context, record = self._context, self._replicator.record
        self._last_tick_us = context.now_us
        timeout_us = 2 * context.timing.failure_timeout_us
        responsive = [
            member
            for member in record.list_voters()
            if self._monitor.get_silence_us(member, self._started_us) < timeout_us
        ]
        if not record.has_quorum(responsive):
            context.count_branch("aggregator_lost_quorum")
            self._announce_term_end()
            self._step_down()
            return
        if self.stall_detector.detect_stall():
            self._resign_term()
            return
        if confirmed := self.responder.confirmed:
            self.stall_detector.detect_slow_holders(self._archive.find_lagging_holders(confirmed))
            self._archive.poll_holders(confirmed)
            self._announce_term(confirmed)
            self.responder.supply_gateways(confirmed.round.versions[-1])
            self._test_link_rates()
        has_new_holders = record.archive != self._archive.archive
        if self._can_write_at_tick() and (self._is_dirty or has_new_holders):
            self._write_changes(record.members)
        else:
            self._replicator.send_heartbeat()
            context.set_timer(self._handle_tick, context.now_us + context.timing.tick_us)
            self._advance_round()

    def _test_link_rates(self) -> None:
        """Repeat the test while a contribution can arrive. A tick or a new term starts it."""
        context = self._context
        end_us = context.now_us + 2 * context.timing.tick_us
        if self._is_overdue_round_empty() and context.environment.plan.list_region_passes(
            context.now_us, end_us
        ):
            self.stall_detector.start_rate_test()
            context.set_timer(self._test_link_rates, context.now_us + context.timing.poll_us)

    def _handle_overdue_write(self) -> None:
        """With two replicas lost, a slow third one blocks the write, and so their replacement.

        A joint record with the same state then supersedes it, for which a witness suffices.
        """
        context, replicator, record = self._context, self._replicator, self._replicator.record
        if record.old_members:
            replicator.request_witnesses()
        elif members := replace_failed_members(
            context.node, record.members, replicator.list_lagging(), self._monitor
        ):
            context.count_branch("replica_change_supersedes_write")
            self._is_writing = False
            joint_record = replace(record, members=members, old_members=record.members)
            self._write_record(replace(joint_record, sequence=record.sequence + 1))
        retry_us = context.now_us + context.timing.control_round_trip_us
        context.set_timer(self._handle_overdue_write, retry_us)

    def _announce_term(self, confirmed: Record) -> None:
        """Tell each satellite once. One in a planned partition is told when it has a route."""
        if satellites := self._uninformed_satellites:
            self._uninformed_satellites = self._network.find_unreachable(satellites)
            replicas = tuple(member.satellite for member in confirmed.members)
            self._network.multicast(
                satellites - self._uninformed_satellites, Announcement(self.term, replicas)
            )
        self._monitor.announce_slow_satellites()

    def _can_write_at_tick(self) -> bool:
        """A handoff's last write is final, so that the successor can catch up with it."""
        return not (
            self._is_writing
            or self._succession.has_flushed
            or self._context.now_us < self._next_write_us
        )

    def _announce_term_end(self) -> None:
        """The last write or heartbeat has restarted the failure timeout of each replica that got it."""
        voters = self._replicator.record.list_voters()
        self._network.multicast((member.satellite for member in voters), TermEnded(self.term))

    def _resign_term(self) -> None:
        self._context.count_branch("stalled_aggregator_resigns")
        self._context.effects.cancels_writes = True  # They would delay its relays' uploads.
        self._network.multicast(
            (member.satellite for member in self._replicator.record.list_voters()),
            Resignation(self.term, self.stall_detector.stall_count + 1),
            "urgent",
        )
        self._step_down()

    def _advance_round(self) -> None:
        """Begin the write or handoff that cannot wait for the next tick, if there is one."""
        context, record, succession = self._context, self._replicator.record, self._succession
        if self._is_writing:
            if self._can_supersede_write() and self._confirm_close():
                context.count_branch("commit_supersedes_write")
                self._is_writing = False
                self._commit_round(record.old_members)  # No quorum may have the change yet.
            return
        has_restarted_member = self._has_restarted_voter()
        if record.old_members and (has_restarted_member or context.now_us < self._get_close_us()):
            self._write_changes(record.members)
            return
        succession.update_successor()
        successor = succession.successor.satellite if succession.successor else None
        self._replicator.successor = successor
        if succession.is_offered():
            self._offer_handoff()
            return
        if has_restarted_member:
            # Until they are readmitted, one more loss can cost the quorum.
            members = propose_members(context.node, None, record.members, self._monitor)
            if members is not None and members != record.members:
                self._write_changes(members, old_members=record.members)
                return
        ledger = self._ledger
        # A rotation carries no open round, so it leaves the queue to the successor.
        if self._has_handoff() or context.now_us < succession.get_handoff_us():
            while queued := self._commit_rule.pop_submission():
                self._apply_submission(*queued)
        if self._confirm_close():
            self._commit_round()  # This write also ends a change of replicas.
            return
        if record.old_members:
            self._write_changes(record.members)
            return
        members = propose_members(context.node, successor, record.members, self._monitor)
        if members == record.members and self._needs_near_quorum():
            nearest = self._network.list_by_distance(preferred=dict(record.members))
            members = propose_members(
                context.node, successor, record.members, self._monitor, nearest
            )
            self._has_near_quorum = members is not None
        if members is not None and members != record.members:
            self._write_changes(members, old_members=record.members)
            return
        handoff_us = self._find_offer_us()
        if context.now_us >= handoff_us and successor in dict(record.members):
            has_flushed, succession.has_flushed = succession.has_flushed, True
            # The gateways give the successor what this write would have held, if there is no time.
            is_skipped = self._has_handoff() and self._would_delay_handoff(context.now_us)
            if self._is_dirty and not has_flushed and not is_skipped:
                self._write_changes(record.members)
                return
            if self._replicator.is_stored_by(successor):
                self._offer_handoff()
                return
        # Rounds can be complete without pause, so a change of replicas or aggregator goes first.
        is_complete = self._commit_rule.is_round_complete() and not succession.has_flushed
        commit_us = max(self._next_write_us, self._get_backlog_close_us())
        if is_complete and context.now_us >= commit_us:
            self._commit_round()
            return
        if self._is_dirty and not ledger.manifest and not succession.has_flushed:
            # The round waits for a contribution, and a relay cannot train before its reply.
            self._write_changes(record.members)
            return
        context.set_timer(self._advance_round, self._get_close_us())
        context.advance_timer(self._advance_round, self._commit_rule.get_release_us())
        if is_complete:
            context.advance_timer(self._advance_round, commit_us)
        if handoff_us > context.now_us:
            context.advance_timer(self._advance_round, handoff_us)
        if members is None:  # repeat the probe
            probe_us = context.now_us + context.timing.control_round_trip_us
            context.advance_timer(self._advance_round, probe_us)

    def _find_offer_us(self) -> int:
        """Return when the handoff begins. It waits for an overdue round's first upload to end."""
        succession, ledger = self._succession, self._ledger
        handoff_us, end_us = succession.get_handoff_us(), succession.upload_end_us
        overdue_us = ledger.get_latest().closed_us + 2 * self._context.timing.pass_window_us
        is_awaited = not ledger.manifest and end_us > overdue_us
        if is_awaited and not self._would_delay_handoff(end_us):
            return max(handoff_us, end_us)
        return handoff_us

    def _needs_near_quorum(self) -> bool:
        """The commit after a gap in coverage has no time for a round trip to distant replicas.

        A term moves them once, before its handoff, and only if the blobs cost less than the hops.
        """
        now_us, timing = self._context.now_us, self._context.timing
        start_us, end_us = now_us - timing.pass_window_us, self._succession.pass_end_us
        return not (
            self._has_near_quorum
            or timing.write_us > 2 * timing.control_round_trip_us
            or now_us + timing.handoff_lead_us >= self._succession.get_handoff_us()
            or self._context.environment.plan.is_coverage_continuous(max(start_us, 0), end_us)
        )

    def _can_supersede_write(self) -> bool:
        """A commit need not wait for a write without a new version or a sum."""
        record, confirmed = self._replicator.record, self.responder.confirmed
        return (
            confirmed is not None
            and confirmed.round.versions[-1] == record.round.versions[-1]
            and not record.round.open_sum_digest
            and not self._has_restarted_voter()
        )

    def _has_restarted_voter(self) -> bool:
        """During a readmission, the earlier incarnation is in `old_members`."""
        return any(map(self._monitor.has_restarted, self._replicator.record.list_voters()))

    def _confirm_close(self) -> bool:
        """Return whether the close is due. The schedule may extend the round instead."""
        now_us, ledger = self._context.now_us, self._ledger
        if now_us >= self._get_close_us():
            self._schedule.extend_round(
                ledger.get_latest(), now_us, len(ledger.manifest), ledger.count_training_relays()
            )
        if now_us >= self._get_close_us() and self._commit_rule.has_timer():
            parent = ledger.get_latest()
            if due := ledger.reservations.list_due(parent.number, now_us, self._context.timing):
                self._context.count_branch("close_postponed_for_reservation")
                self._schedule.postpone_close(parent, now_us, max(item.finish_us for item in due))
        return now_us >= self._get_close_us()

    def _commit_round(self, old_members: tuple[Member, ...] = ()) -> None:
        context = self._context
        context.emit_observation(CommitStarted(context.now_us, context.node))
        self._ledger.close_round(context.now_us)
        self._write_changes(self._replicator.record.members, old_members)

    def _has_handoff(self) -> bool:
        phase = self._context.environment.get_phase(self._ledger.get_latest().number)
        return phase.scenario.round.handoff

    def _is_rotation_urgent(self) -> bool:
        """Return whether the commit of a new contribution would make a due rotation late."""
        now_us = self._context.now_us
        if now_us < self._succession.get_handoff_us() or self._has_handoff():
            return False
        return self._would_delay_handoff(now_us + self._is_writing * self._context.timing.write_us)

    def _get_close_us(self) -> int:
        if not self._ledger.manifest:
            return NEVER_US
        context, parent = self._context, self._ledger.get_latest()
        close_us = self._schedule.get_close_us(parent)
        if self._commit_rule.has_timer():
            close_us = max(close_us, self._get_backlog_close_us())
        if not self._has_handoff() and not self._succession.has_flushed:
            handoff_us = self._succession.get_handoff_us()
            if handoff_us < close_us:
                return self._schedule.get_forced_close_us(parent, context.now_us, handoff_us)
        if self._has_handoff() and self._would_delay_handoff(max(close_us, context.now_us)):
            # The successor closes the round, unless the round's own deadline comes first.
            return max(close_us, parent.closed_us + context.timing.max_round_us)
        return close_us

    def _get_backlog_close_us(self) -> int:
        """Return the earliest close that the archive allows, or 0.

        Its copies yield to every commit's traffic, so a backlog limits the commits to one in W.
        """
        if not self._archive.is_backlogged(self._ledger.versions):
            return 0
        return self._ledger.get_latest().closed_us + self._context.timing.pass_window_us

    def _would_delay_handoff(self, write_us: int) -> bool:
        """Return whether a write begun at `write_us` leaves no time to hand off within the pass.

        A term that began over no region has W in which its writes go first.
        """
        succession, timing = self._succession, self._context.timing
        if succession.successor is None:
            return False
        if succession.pass_end_us <= self._started_us:
            return write_us > self._started_us + timing.pass_window_us
        # A successor that lacks the last write must receive that one first.
        write_count = 1 if self._replicator.is_stored_by(succession.successor.satellite) else 2
        duration_us = write_count * timing.write_us + 2 * timing.control_round_trip_us
        return write_us + duration_us > succession.pass_end_us

    def _poll_replicas(self) -> None:
        """Find out which replicas could be the fallback, because the handoff has not ended."""
        context, succession = self._context, self._succession
        self._replicator.send_heartbeat()
        context.set_timer(self._force_handoff, max(succession.get_fallback_us(), context.now_us))

    def _force_handoff(self) -> None:
        """Offer the term to a replica that has the record, even during a write that is no commit."""
        context, succession, replicator = self._context, self._succession, self._replicator
        if context.now_us >= succession.pass_end_us:
            return
        context.set_timer(self._force_handoff, context.now_us + context.timing.slot_us)
        record, confirmed, monitor = replicator.record, self.responder.confirmed, self._monitor
        if confirmed is None or confirmed.round.versions[-1] != record.round.versions[-1]:
            return
        if self._ledger.manifest and not self._has_handoff():
            return
        ready = [
            satellite
            for satellite in self._network.list_by_distance()
            if satellite in dict(record.members)
            and replicator.is_stored_by(satellite)
            and monitor.is_responsive(satellite)
            and not monitor.is_suspected(satellite)
        ]
        if succession.choose_fallback(ready):
            succession.has_flushed = True
            self._offer_handoff()

    def _offer_handoff(self) -> None:
        """Tell the successor to take over. It has the last record, so it needs no bulk transfer."""
        context, succession, ledger = self._context, self._succession, self._ledger
        successor = succession.successor
        if successor is None:
            return
        mechanism = get_mechanism(context.environment, self._replicator.record)
        if not succession.is_offered():
            count = len(ledger.manifest)
            context.emit_observation(
                HandoffStarted(
                    context.now_us,
                    context.node,
                    successor.satellite,
                    succession.pass_end_us,
                    count,
                    mechanism,
                )
            )
        if context.now_us >= succession.resend_us:
            succession.record_offer()
            handoff = Handoff(
                self._replicator.record.get_position(),
                successor.region,
                successor.end_us,
                self.stall_detector.stall_count,
                self._schedule.get_close_us(ledger.get_latest()) if ledger.manifest else 0,
                self._monitor.list_suspects(),
            )
            self._network.send(successor.satellite, handoff, mechanism)
        context.set_timer(self._advance_round, succession.resend_us)

    def _write_changes(
        self, members: tuple[Member, ...], old_members: tuple[Member, ...] = ()
    ) -> None:
        previous, archive = self._replicator.record, self._archive
        archive.add_shards(self._ledger.get_latest().number)
        self._ledger.drop_versions(archive.count_archived(self._ledger.versions))
        self._is_dirty = False
        self.responder.prepare_replies()
        self._write_record(
            replace(
                previous,
                sequence=previous.sequence + 1,
                members=members,
                old_members=old_members,
                round=self._ledger.export_state(),
                archive=archive.archive,
            )
        )

    def _write_record(self, record: Record) -> None:
        context = self._context
        check_invariant(
            record.term == self.term and not self._is_writing,
            f"term {self.term} begins write {record.get_position()} during another, or for another term",
        )
        self._is_writing, self._write_started_us = True, context.now_us
        self._replicator.start_write(record, self._ledger.retain_blobs(record.list_blob_digests()))
        sent_us = max(context.now_us, self._replicator.queue_end_us)
        context.set_timer(self._handle_overdue_write, sent_us + context.timing.part_round_trip_us)
        self._report_write(record)
        # Commit rules and boot queries can cause a write within every tick, and repairs need ticks.
        is_recent = context.now_us <= self._last_tick_us + context.timing.tick_us
        can_postpone = is_recent and self._commit_rule.has_timer()
        set_timer = context.set_timer if can_postpone else context.advance_timer
        set_timer(self._handle_tick, context.now_us + context.timing.tick_us)

    def _confirm_write(self) -> None:
        context, record, responder = self._context, self._replicator.record, self.responder
        previous, responder.confirmed = responder.confirmed, record
        responder.confirmed_blobs = self._replicator.blobs
        self._is_writing = False
        context.cancel_timers(self._handle_overdue_write)
        # Group commit: sums take at most half of the links' time, however large they are.
        self._next_write_us = 2 * context.now_us - self._write_started_us
        if previous:
            _check_succeeding_version(previous, record)
            if not set(previous.list_blob_digests()).issuperset(record.list_blob_digests()):
                self.stall_detector.record_transfer(context.now_us - self._write_started_us)
        self._report_write(record)
        replicas = tuple(member.satellite for member in record.members)
        if previous is None:
            succession = self._succession
            context.emit_observation(
                TermStarted(
                    context.now_us,
                    context.node,
                    self._cause,
                    succession.anchor_region,
                    succession.pass_end_us,
                )
            )
            self._announce_term(record)
            self._test_link_rates()
        elif previous.old_members:
            context.emit_observation(ReplicasChanged(context.now_us, list(replicas)))
            retired = dict(previous.old_members).keys() - dict(record.list_voters()).keys()
            self._network.multicast(retired, Retire(record.get_position()))
        if previous is None or previous.round.versions[-1] != record.round.versions[-1]:
            version = responder.publish_version(record)
            self._archive.poll_holders(record, version if previous else None)
        responder.release_prepared_replies()
        if not self._is_dirty:
            responder.reply_immediately()

    def _report_write(self, record: Record) -> None:
        latest = record.round.versions[-1]
        self._context.emit_observation(
            WriteObserved(
                self._context.now_us,
                record.get_position(),
                not self._is_writing,
                record.members,
                record.old_members,
                record.archive.shards,
                latest.number,
                len(self._ledger.manifest),
                self._schedule.get_close_us(latest),
                record.round.versions[0].number,
            )
        )


def _check_succeeding_version(previous: Record, record: Record) -> None:
    parent, latest = previous.round.versions[-1], record.round.versions[-1]
    check_invariant(
        latest == parent
        or (latest.number, latest.parent_digest) == (parent.number + 1, parent.digest),
        f"version {latest.number} of record {record.get_position()} is not a child of "
        f"version {parent.number}",
    )

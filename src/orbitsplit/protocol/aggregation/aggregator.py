"""The aggregator role, which joins a term's leader to the round's coordinator.

It receives their messages and runs their timers. It decides when the round's state is written, and
how a close and a handoff yield to each other. `actions.py` has the order of those decisions.
"""

from collections.abc import Callable
from copy import copy

from msgspec.structs import replace

from orbitsplit.protocol.aggregation.actions import Action, AggregatorState, choose_next_action
from orbitsplit.protocol.aggregation.round_coordinator import RoundCoordinator
from orbitsplit.protocol.consensus.election import Campaign
from orbitsplit.protocol.consensus.leader import TermLeader
from orbitsplit.protocol.consensus.record import Member, Record
from orbitsplit.protocol.consensus.succession import NO_REGION
from orbitsplit.protocol.context import NodeContext
from orbitsplit.protocol.messages import (
    ArchiveStatus,
    BootQuery,
    ManifestReply,
    Packet,
    RateProbe,
    ReplicaStatus,
    Resignation,
    Submission,
    UploadPart,
    VersionQuery,
    WitnessReply,
)
from orbitsplit.protocol.network import Network
from orbitsplit.protocol.observations import WriteObserved
from orbitsplit.units import NEVER_US, round_up

FREQUENT_PROBE_WINDOW_COUNT = 3


class Aggregator:
    def __init__(
        self,
        context: NodeContext,
        network: Network,
        campaign: Campaign,
        resignation: Resignation | None,
        step_down: Callable[[], None],
    ) -> None:
        self._context = context
        self._step_down = step_down
        self._last_tick_us = context.now_us
        self.leader = TermLeader(context, network, campaign, resignation)
        self.round = RoundCoordinator(context, network, self.leader, campaign)
        succession = self.leader.succession
        if succession.pass_end_us > context.now_us:
            poll_us = succession.get_fallback_us() - 3 * context.timing.control_round_trip_us // 2
            context.set_timer(self._poll_replicas, max(poll_us, context.now_us))
        self._write_record(self.leader.create_first_record())

    def cancel_timers(self) -> None:
        self._context.cancel_timers(
            self._handle_tick,
            self._advance_round,
            self._handle_overdue_write,
            self._probe_link_rates,
            self._poll_replicas,
            self._force_handoff,
        )

    def handle_upload_part(self, gateway: int, part: UploadPart) -> None:
        header = part.header
        if not self.round.ledger.needs_payload(header):
            self.handle_submission(gateway, Submission(header))
            return
        self.leader.succession.record_upload_part(gateway, part)
        payload = self.round.add_upload_part(gateway, part)
        context, environment = self._context, self._context.environment
        relay_node = environment.node_table.get_relay_node(header.relay)
        if payload is not None:
            self.handle_submission(gateway, Submission(header, payload))
        elif environment.plan.get_contact(relay_node, gateway, context.now_us):
            self._record_work(gateway)  # Any other satellite has only repeated a stored part.

    def handle_version_query(self, gateway: int, query: VersionQuery) -> None:
        self.round.responder.handle_version_query(gateway, query)
        if not query.is_for_subscribers:
            self._record_work(gateway)

    def _record_work(self, gateway: int) -> None:
        """Note that a relay under `gateway` works on a contribution."""
        is_overdue = self.round.is_empty_and_overdue(self.round.activity.compute_expiry_us())
        if is_overdue and not self._context.environment.plan.core_schedule:
            self.round.activity.record_work(gateway)

    def _is_idle(self) -> bool:
        """Return whether the round is overdue, and no contribution is expected within two ticks."""
        context = self._context
        return self.round.activity.is_idle_until(context.now_us + 2 * context.timing.tick_us)

    def handle_submission(self, gateway: int, submission: Submission) -> None:
        if submission.header.base_version > self.round.ledger.get_latest().number:
            # Only a later term can have committed that version.
            self._context.count_branch("deposed_aggregator_sees_later_base")
            self._step_down()
            return
        was_empty = not self.round.count_contributions()
        if not self.round.accept_submission(gateway, submission, self._is_rotation_urgent()):
            return
        if (was_empty and self.round.is_dirty) or self.round.commit_rule.get_close_us() < NEVER_US:
            self._advance_round()
        if not self.round.is_dirty and not self.leader.is_writing:
            self.round.reply_immediately()

    def handle_boot_query(self, gateway: int, query: BootQuery) -> None:
        self.round.add_boot_query(gateway, query)
        if not self.round.count_contributions():  # The round waits for one, so not for a tick.
            self._advance_round()

    def handle_replica_status(self, source: int, status: ReplicaStatus) -> None:
        if self.leader.accept_status(source, status):
            self._continue_write()
        else:
            self._step_down()

    def handle_witness_reply(self, source: int, reply: WitnessReply) -> None:
        self.leader.handle_witness_reply(source, reply)
        self._continue_write()

    def _continue_write(self) -> None:
        context = self._context
        silence_us = context.now_us - self._last_tick_us
        if self.leader.confirmed is None and silence_us > context.timing.failure_timeout_us:
            # After a pause, old replies must not announce a term that has been replaced since.
            self._step_down()
            return
        if self.leader.can_confirm_write():
            self._confirm_write()
        self._advance_round()

    def handle_archive_status(self, source: int, status: ArchiveStatus) -> None:
        was_backlogged = self.round.is_archive_backlogged()
        self.round.archive.handle_status(source, status)
        if was_backlogged and not self.round.is_archive_backlogged():
            self._advance_round()

    def handle_manifest_reply(self, source: int, reply: ManifestReply) -> None:
        if search := self.round.responder.lookup.handle_reply(source, reply):
            self.handle_submission(search.gateway, Submission(search.header))

    def handle_search(self) -> None:
        """A gateway searches for the aggregator when its requests go unanswered."""
        if not self._is_idle():
            self.leader.stall_detector.start_link_test()

    def handle_delayed_packet(self, packet: Packet) -> None:
        if isinstance(packet.body, RateProbe):
            self.leader.stall_detector.record_delayed_probe()
        is_waiting = self.round.is_empty_and_overdue(self._context.now_us)
        if self.leader.stall_detector.detect_slow_links(is_waiting):
            self._resign_term()

    def _resign_term(self) -> None:
        self.leader.announce_resignation()
        self._step_down()

    def _handle_tick(self) -> None:
        context, leader, archive = self._context, self.leader, self.round.archive
        self._last_tick_us = context.now_us
        if not leader.has_responsive_quorum():
            context.count_branch("aggregator_lost_quorum")
            leader.announce_term_end()
            self._step_down()
            return
        is_overdue = self.round.is_empty_and_overdue(context.now_us)
        if is_overdue and not context.environment.plan.core_schedule:  # A bundle has no region.
            self.round.activity.remove_idle_regions()
        if leader.stall_detector.detect_stall(is_overdue):
            self._resign_term()
            return
        if confirmed := leader.confirmed:
            leader.stall_detector.detect_slow_holders(archive.find_lagging_holders(confirmed))
            archive.poll_holders(confirmed)
            leader.announce_term(confirmed)
            self.round.responder.supply_gateways(confirmed.round.versions[-1], self.round.activity)
            self._probe_link_rates()
        has_new_holders = leader.record.archive != archive.archive
        # Relays learn of a ground core's write only from its status, and no buffer waits for it.
        has_changes = self.round.is_dirty and not context.environment.node_table.has_ground_core
        if self.round.status and not self.round.count_contributions():  # A commit needs a relay.
            self.round.status.check_departures()
        has_changes |= bool(self.round.status and self.round.status.is_due())
        if self._can_write_at_tick() and (has_changes or has_new_holders):
            self._write_changes()
        else:
            leader.replicator.send_heartbeat()
            context.set_timer(self._handle_tick, self._get_next_tick_us())
            self._advance_round()

    def _can_write_at_tick(self) -> bool:
        """A handoff's last write is final, so that the successor can catch up with it."""
        leader = self.leader
        return not (
            leader.is_writing
            or leader.succession.has_flushed
            or self._context.now_us < leader.next_write_us
        )

    def _probe_link_rates(self) -> None:
        """Probe at each poll of an overdue round, but only at each tick of a long idle time.

        While a contribution is expected, a heartbeat at each poll shortens the failure timeout.
        """
        now_us, timing = self._context.now_us, self._context.timing
        replicator, next_us = self.leader.replicator, now_us + timing.poll_us
        is_waiting = self.round.is_empty_and_overdue(now_us) and not self.round.status
        is_urgent = is_waiting and not self._is_idle()
        if is_urgent or replicator.next_heartbeat_us:
            replicator.next_heartbeat_us = next_us if is_urgent else 0
            replicator.send_heartbeat()
        if is_waiting:
            self.leader.stall_detector.send_rate_probes()
            earlier_us = now_us - FREQUENT_PROBE_WINDOW_COUNT * timing.pass_window_us
            if is_urgent or not self.round.is_empty_and_overdue(earlier_us):
                self._context.set_timer(self._probe_link_rates, next_us)

    def _handle_overdue_write(self) -> None:
        context = self._context
        if joint_record := self.leader.replace_overdue_write():
            self._write_record(joint_record)
        retry_us = context.now_us + context.timing.control_round_trip_us
        context.set_timer(self._handle_overdue_write, retry_us)

    def _advance_round(self) -> None:
        """Begin the write or handoff that cannot wait for the next tick, if there is one."""
        action = choose_next_action(self._get_state())
        while not self._run_action(action):
            action = choose_next_action(self._get_state(), action)

    def _get_state(self) -> AggregatorState:
        now_us, leader, succession = self._context.now_us, self.leader, self.leader.succession
        if leader.is_writing:
            return AggregatorState(
                is_writing=True, can_supersede_write=leader.can_supersede_write()
            )
        is_changing, has_restarted = bool(leader.record.old_members), leader.has_restarted_voter()
        successor, commit_rule = leader.get_successor(), self.round.commit_rule
        is_due = now_us >= self._find_offer_us() and successor in dict(leader.record.members)
        return AggregatorState(
            is_changing_members=is_changing,
            can_commit_end_change=(
                is_changing and not has_restarted and now_us >= self._get_close_us()
            ),
            has_restarted_voter=has_restarted,
            is_handoff_due=is_due,
            has_flushed=succession.has_flushed,
            is_successor_current=(
                is_due and successor is not None and leader.replicator.is_stored_by(successor)
            ),
            is_handoff_offered=succession.is_offered(),
            # A rotation carries no open round, so it leaves the queue to the successor.
            can_apply_queue=commit_rule.has_queue() and not self._is_rotation_due(),
            has_contribution=self.round.count_contributions() > 0,
            can_commit_early=now_us >= self._get_early_commit_us(),
            is_dirty=self.round.is_dirty,
        )

    def _run_action(self, action: Action) -> bool:
        """Return whether `action` was final."""
        leader, is_final = self.leader, True
        match action:
            case Action.SUPERSEDE_WRITE:
                if self._confirm_close():
                    self._context.count_branch("commit_supersedes_write")
                    leader.abandon_write()
                    # No quorum may have the change yet.
                    self._commit_round(leader.record.old_members)
            case Action.AWAIT_WRITE:
                pass
            case Action.UPDATE_SUCCESSOR:
                leader.update_successor()
                is_final = False
            case Action.APPLY_QUEUE:
                self.round.apply_queue()
                is_final = False
            case Action.READMIT_MEMBERS:
                is_final = self._change_members(leader.propose_readmission())
            case Action.CHANGE_MEMBERS:
                is_idle = self.round.activity.is_idle_until(leader.succession.pass_end_us)
                is_final = self._change_members(leader.propose_replicas(is_idle))
            case Action.COMMIT_DUE_ROUND:
                if is_final := self._confirm_close():
                    self._commit_round()
            case Action.COMMIT_COMPLETE_ROUND:
                self._commit_round()
            case Action.FLUSH_FOR_HANDOFF:
                is_final = self._flush_for_handoff()
            case Action.OFFER_HANDOFF | Action.REPEAT_OFFER:
                self._offer_handoff()
            case (
                Action.END_MEMBER_CHANGE
                | Action.END_DEFERRED_MEMBER_CHANGE
                | Action.WRITE_FOR_REPLIES
            ):
                self._write_changes()
            case Action.SET_TIMER:
                self._schedule_next_action()
        return is_final

    def _schedule_next_action(self) -> None:
        context, offer_us = self._context, self._find_offer_us()
        probe_us = context.now_us + context.timing.control_round_trip_us
        action_us = min(
            self._get_close_us(),
            self.round.commit_rule.get_release_us(),
            self._get_early_commit_us(),
            offer_us if offer_us > context.now_us else NEVER_US,
            probe_us if self.leader.is_awaiting_probe else NEVER_US,
        )
        context.set_timer(self._advance_round, action_us)

    def _change_members(self, members: tuple[Member, ...] | None) -> bool:
        """Write a joint record if `members` is a different replica set. Return whether it is."""
        current = self.leader.record.members
        is_different = members is not None and members != current
        if is_different:
            self._write_changes(members, old_members=current)
        return is_different

    def _get_close_us(self) -> int:
        """Return the open round's scheduled close, moved as the archive and the term's end require."""
        if not self.round.count_contributions():
            return NEVER_US
        context, succession = self._context, self.leader.succession
        parent, close_us = self.round.ledger.get_latest(), self.round.get_scheduled_close_us()
        if self.round.commit_rule.has_timer():
            close_us = max(close_us, self.round.get_backlog_close_us())
        elif self.round.commit_rule.waits_without_deadline():
            close_us = NEVER_US
        if not self.round.has_handoff():
            handoff_us = succession.get_handoff_us()
            if handoff_us < close_us and not succession.has_flushed:
                return self.round.schedule.get_forced_close_us(parent, context.now_us, handoff_us)
        elif self.leader.would_delay_handoff(max(close_us, context.now_us)):
            # The successor closes the round, unless the round's own deadline comes first.
            return max(close_us, parent.closed_us + context.timing.max_round_us)
        return close_us

    def _get_early_commit_us(self) -> int:
        """Return when the round commits by its commit rule, or NEVER_US if not in this term."""
        close_us = self.round.commit_rule.get_close_us()
        if self.leader.succession.has_flushed or close_us == NEVER_US:
            return NEVER_US
        return max(close_us, self.leader.next_write_us, self.round.get_backlog_close_us())

    def _confirm_close(self) -> bool:
        """Return whether the close is due. The schedule may extend the round instead."""
        now_us = self._context.now_us
        for extend_round in (self.round.extend_for_training, self.round.extend_for_reservations):
            if now_us < self._get_close_us():
                return False
            extend_round()
        return now_us >= self._get_close_us()

    def _commit_round(self, old_members: tuple[Member, ...] = ()) -> None:
        self.round.close_round()
        self._write_changes(old_members=old_members)

    def _is_rotation_due(self) -> bool:
        handoff_us = self.leader.succession.get_handoff_us()
        return self._context.now_us >= handoff_us and not self.round.has_handoff()

    def _is_rotation_urgent(self) -> bool:
        """Return whether the commit of a new contribution could make a due rotation late.

        After an offer, that commit would begin only once the offer has failed.
        """
        context, leader = self._context, self.leader
        write_us = context.now_us + leader.is_writing * context.timing.write_us
        return self._is_rotation_due() and (
            leader.succession.is_offered() or leader.would_delay_handoff(write_us)
        )

    def _find_offer_us(self) -> int:
        """Return when the handoff begins. It waits for an overdue round's first upload to end.

        A term that began over no region has no setting, so it also waits for a running training.
        """
        succession = self.leader.succession
        handoff_us, end_us = succession.get_handoff_us(), succession.upload_end_us
        if succession.anchor_region == NO_REGION and self.round.activity.has_recent_work():
            timing = self._context.timing
            wait_us = min(timing.training_us + timing.write_us, timing.pass_window_us // 4)
            end_us = max(end_us, succession.pass_end_us + wait_us)
        is_awaited = (
            end_us > handoff_us
            and self.round.is_empty_and_overdue(end_us)
            and not self.leader.would_delay_handoff(end_us)
        )
        return end_us if is_awaited else handoff_us

    def _flush_for_handoff(self) -> bool:
        """Begin the term's last write, if it needs one. Return whether it does."""
        leader, now_us = self.leader, self._context.now_us
        leader.succession.has_flushed = True
        # The gateways give the successor what this write would have held, if there is no time.
        is_skipped = self.round.has_handoff() and leader.would_delay_handoff(now_us)
        needs_write = self.round.is_dirty and not is_skipped
        if needs_write:
            self._write_changes()
        return needs_write

    def _poll_replicas(self) -> None:
        """Find out which replicas could be the fallback, because the handoff has not ended."""
        context, succession = self._context, self.leader.succession
        self.leader.replicator.send_heartbeat()
        context.set_timer(self._force_handoff, max(succession.get_fallback_us(), context.now_us))

    def _force_handoff(self) -> None:
        context = self._context
        if context.now_us >= self.leader.succession.pass_end_us:
            return
        context.set_timer(self._force_handoff, context.now_us + context.timing.slot_us)
        can_transfer_round = self.round.has_handoff() or not self.round.count_contributions()
        if can_transfer_round and self.leader.prepare_forced_handoff():
            self._offer_handoff()

    def _offer_handoff(self) -> None:
        count = self.round.count_contributions()
        close_us = self.round.get_scheduled_close_us() if count else 0
        self.leader.offer_handoff(count, close_us, copy(self.round.activity.expiries_us))
        self._context.set_timer(self._advance_round, self.leader.succession.resend_us)

    def _write_changes(
        self, members: tuple[Member, ...] | None = None, old_members: tuple[Member, ...] = ()
    ) -> None:
        """Write the round's state to `members`, or else to the current replicas."""
        record = self.round.export_changes(self.leader.record)
        members = members or record.members
        self._write_record(replace(record, members=members, old_members=old_members))

    def _write_record(self, record: Record) -> None:
        context, leader = self._context, self.leader
        leader.start_write(record, self.round.ledger.retain_blobs(record.list_blob_digests()))
        sent_us = max(context.now_us, leader.replicator.queue_end_us)
        context.set_timer(self._handle_overdue_write, sent_us + context.timing.part_round_trip_us)
        self._report_write(record)
        # Commit rules and boot queries can cause a write within every tick, and repairs need ticks.
        is_recent = context.now_us <= self._last_tick_us + context.timing.tick_us
        can_postpone = is_recent and self.round.commit_rule.has_timer()
        set_timer = context.set_timer if can_postpone else context.advance_timer
        set_timer(self._handle_tick, self._get_next_tick_us())

    def _get_next_tick_us(self) -> int:
        """With carriers, the ticks share the slots of their polls."""
        timing, tick_us = self._context.timing, self._context.now_us + self._context.timing.tick_us
        return (
            round_up(tick_us - timing.poll_us // 2, timing.poll_us)
            if self.round.status
            else tick_us
        )

    def _confirm_write(self) -> None:
        leader = self.leader
        previous = leader.confirm_write()
        self._context.cancel_timers(self._handle_overdue_write)
        self._report_write(leader.record)
        leader.announce_write(previous)
        if previous is None:
            self._probe_link_rates()
        self.round.publish_record(leader.record, leader.replicator.blobs, leader.write_started_us)

    def _report_write(self, record: Record) -> None:
        latest = record.round.versions[-1]
        self._context.emit_observation(
            WriteObserved(
                self._context.now_us,
                record.get_position(),
                not self.leader.is_writing,
                record.members,
                record.old_members,
                record.archive.shards,
                latest.number,
                self.round.count_contributions(),
                self.round.schedule.get_close_us(latest),
                record.round.versions[0].number,
            )
        )

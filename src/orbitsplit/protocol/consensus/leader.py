"""The leader of one term: its quorum writes, its replicas, and its handoff to the next term.

It treats the round's state as opaque, and has one write in progress. Only a commit, or a change of
the replicas that block that write, can supersede it.
"""

from msgspec.structs import replace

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
    Handoff,
    ReplicaStatus,
    Resignation,
    Retire,
    TermEnded,
    WitnessReply,
)
from orbitsplit.protocol.network import Network
from orbitsplit.records.events import HandoffStarted, ReplicasChanged, TermStarted, VotersChanged

# Until then, former replicas without payloads hold too little for a field in every announcement.
MIN_ANNOUNCED_VERSION = 32


class TermLeader:
    def __init__(
        self,
        context: NodeContext,
        network: Network,
        campaign: Campaign,
        resignation: Resignation | None,
    ) -> None:
        self.term = campaign.prepare.term
        self._context = context
        self._network = network
        self._cause = campaign.cause
        self._started_us = context.now_us
        active = campaign.handoff.region_expiries_us if campaign.handoff else None
        regions = range(len(context.environment.relays.region_names))
        self._idle_regions = () if active is None else tuple(sorted(set(regions) - set(active)))
        self.monitor = PeerMonitor(context, network)
        self.replicator = Replicator(context, network, self.monitor, campaign.record)
        if resignation:
            self.monitor.suspect_slow(resignation.term.satellite)
        if campaign.handoff:
            self.monitor.inherit_suspects(campaign.handoff.suspects)
        elif campaign.cause == "takeover":  # The predecessor was silent for a failure timeout.
            self.monitor.suspect_satellite(campaign.record.term.satellite)
            self.monitor.inherit_slow_satellites()
        predecessor = campaign.handoff or resignation
        stall_count = predecessor.stall_count if predecessor else 0
        self.stall_detector = StallDetector(
            context, network, self.monitor, self.replicator, stall_count
        )
        self.succession = Succession(context, self.monitor, campaign.handoff)
        self.confirmed: Record | None = None  # the last record of this term that a quorum stored
        self._uninformed_satellites = set(context.environment.node_table.packet_routers)
        self.is_writing = False
        self._has_near_quorum = context.environment.node_table.has_carriers
        self.is_awaiting_probe = False  # of a satellite that should become a replica
        self.write_started_us = self.next_write_us = 0
        self._voter_sets: list[tuple[Member, ...]] = []  # as last reported

    @property
    def record(self) -> Record:
        """The last record whose write has begun."""
        return self.replicator.record

    def create_first_record(self) -> Record:
        """Return the adopted record under this term, which is written before anything else."""
        anchor_region = self.succession.anchor_region
        return replace(self.record, term=self.term, sequence=0, anchor_region=anchor_region)

    def start_write(self, record: Record, blobs: dict[bytes, bytes]) -> None:
        check_invariant(
            record.term == self.term and not self.is_writing,
            f"term {self.term} begins write {record.get_position()} during another, or for another term",
        )
        self.is_writing, self.write_started_us = True, self._context.now_us
        if record.members != self.record.members:  # Any replica may now store the joint record.
            self._report_voters(*self._voter_sets, record.old_members, record.members)
        self.replicator.start_write(record, blobs)

    def _report_voters(self, *voter_sets: tuple[Member, ...]) -> None:
        if (distinct := list(dict.fromkeys(filter(None, voter_sets)))) != self._voter_sets:
            self._voter_sets = distinct
            rows: list[list[tuple[int, int]]] = [list(members) for members in distinct]
            self._context.emit_observation(VotersChanged(self._context.now_us, self.term, rows))

    def abandon_write(self) -> None:
        """Let the next write supersede the one in progress."""
        self.is_writing = False

    def can_confirm_write(self) -> bool:
        return self.is_writing and self.replicator.has_quorum()

    def confirm_write(self) -> Record | None:
        """End the write that a quorum has stored. Return the record that was confirmed before it."""
        record, duration_us = self.record, self._context.now_us - self.write_started_us
        previous, self.confirmed, self.is_writing = self.confirmed, record, False
        # Group commit: sums take at most half of the links' time, however large they are.
        self.next_write_us = self._context.now_us + duration_us
        if previous and not set(previous.list_blob_digests()) >= set(record.list_blob_digests()):
            self.stall_detector.record_transfer(duration_us)
        return previous

    def announce_write(self, previous: Record | None) -> None:
        """Announce the term or the replicas that the confirmed write after `previous` establishes."""
        context, record, succession = self._context, self.record, self.succession
        self._report_voters(record.old_members, record.members)
        if previous is None:
            context.emit_observation(
                TermStarted(
                    context.now_us,
                    context.node,
                    self._cause,
                    succession.anchor_region,
                    succession.pass_end_us,
                )
            )
            self.announce_term(record)
        elif previous.old_members:
            replicas = [member.satellite for member in record.members]
            context.emit_observation(ReplicasChanged(context.now_us, replicas))
            retired = dict(previous.old_members).keys() - dict(record.list_voters()).keys()
            self._network.multicast(retired, Retire(record.get_position()))

    def can_supersede_write(self) -> bool:
        """A commit need not wait for a write without a new version or a sum."""
        return (
            self._is_latest_version_confirmed()
            and not self.record.round.open_sum_digest
            and not self.has_restarted_voter()
        )

    def _is_latest_version_confirmed(self) -> bool:
        latest = self.record.round.versions[-1]
        return self.confirmed is not None and self.confirmed.round.versions[-1] == latest

    def replace_overdue_write(self) -> Record | None:
        """With two replicas lost, a slow third one blocks the write, and so their replacement.

        Return the joint record with the same state that then supersedes it. A witness suffices for that.
        """
        context, record = self._context, self.record
        if record.old_members:
            self.replicator.request_witnesses()
            return None
        lagging = self.replicator.list_lagging()
        members = replace_failed_members(context.node, record.members, lagging, self.monitor)
        if not members:
            return None
        context.count_branch("replica_change_supersedes_write")
        self.abandon_write()
        return replace(
            record, members=members, old_members=record.members, sequence=record.sequence + 1
        )

    def accept_status(self, source: int, status: ReplicaStatus) -> bool:
        """Return False if `status` shows a later term, which ends this one."""
        if status.current_term > self.term:
            self._context.count_branch("stale_aggregator_rejected")
            if not self.succession.is_offered_to(status.current_term.satellite):
                self.announce_term_end()
            return False
        self.monitor.record_reply(source, status.incarnation)
        self.replicator.handle_status(source, status)
        return True

    def handle_witness_reply(self, source: int, reply: WitnessReply) -> None:
        self.monitor.record_reply(source, reply.incarnation)
        self.replicator.handle_witness_reply(source, reply)

    def has_responsive_quorum(self) -> bool:
        timeout_us = 2 * self._context.timing.failure_timeout_us
        responsive = [
            member
            for member in self.record.list_voters()
            if self.monitor.get_silence_us(member, self._started_us) < timeout_us
        ]
        return self.record.has_quorum(responsive)

    def has_restarted_voter(self) -> bool:
        """During a readmission, the earlier incarnation is in `old_members`."""
        return any(map(self.monitor.has_restarted, self.record.members + self.record.old_members))

    def propose_readmission(self) -> tuple[Member, ...] | None:
        """Return the replica set with the restarted members, or None while a probe is unanswered."""
        return propose_members(self._context.node, None, self.record.members, self.monitor)

    def propose_replicas(self, is_idle: bool) -> tuple[Member, ...] | None:
        """Return the replica set with the successor, or None while a probe is unanswered.

        If `is_idle`, this term expects no commit.
        """
        node, successor, current = self._context.node, self.get_successor(), self.record.members
        members = propose_members(node, successor, current, self.monitor)
        if members == current and not is_idle and self._needs_near_quorum():
            nearest = self._network.list_by_distance(preferred=dict(current))
            members = propose_members(node, successor, current, self.monitor, nearest)
            self._has_near_quorum = members is not None
        self.is_awaiting_probe = members is None
        return members

    def _needs_near_quorum(self) -> bool:
        """The commit after a gap in coverage has no time for a round trip to distant replicas.

        A term moves them once, before its handoff, and only if the blobs cost less than the hops.
        """
        now_us, timing = self._context.now_us, self._context.timing
        start_us, end_us = now_us - timing.pass_window_us, self.succession.pass_end_us
        return not (
            self._has_near_quorum
            or timing.write_us > 2 * timing.control_round_trip_us
            or now_us + timing.handoff_lead_us >= self.succession.get_handoff_us()
            or self._context.environment.plan.is_coverage_continuous(max(start_us, 0), end_us)
        )

    def choose_copy_holders(self, holders: list[int]) -> list[int]:
        """Return the satellites that, with `holders`, keep a value for the next term despite two losses."""
        successor = self.get_successor()
        members = [member.satellite for member in self.record.members]
        preferred = members if successor is None else [successor, *members]
        return self.monitor.fill_domains(holders, preferred, QUORUM_SIZE)[len(holders) :]

    def announce_term(self, confirmed: Record) -> None:
        """Tell each satellite once. One in a planned partition is told when it has a route."""
        if satellites := self._uninformed_satellites:
            self._uninformed_satellites = self._network.find_unreachable(satellites)
            replicas = tuple(member.satellite for member in confirmed.members)
            number = confirmed.round.versions[-1].number
            keeps_payloads = self._context.environment.learner.merger.keeps_payloads
            version = number if keeps_payloads or number >= MIN_ANNOUNCED_VERSION else 0
            self._network.multicast(
                satellites - self._uninformed_satellites,
                Announcement(self.term, replicas, self._idle_regions, version),
            )
        self.monitor.announce_slow_satellites()

    def announce_term_end(self) -> None:
        """The last write or heartbeat has restarted the failure timeout of each replica that got it."""
        voters = self.record.list_voters()
        self._network.multicast((member.satellite for member in voters), TermEnded(self.term))

    def announce_resignation(self) -> None:
        self._context.count_branch("stalled_aggregator_resigns")
        self._context.effects.cancels_writes = True  # They would delay its relays' uploads.
        self._network.multicast(
            (member.satellite for member in self.record.list_voters()),
            Resignation(self.term, self.stall_detector.stall_count + 1),
            "urgent",
        )

    def update_successor(self) -> None:
        self.succession.update_successor()
        successor = self.succession.successor
        self.replicator.successor = successor.satellite if successor else None

    def get_successor(self) -> int | None:
        """Return the satellite that `update_successor` last chose."""
        return self.replicator.successor

    def would_delay_handoff(self, write_us: int) -> bool:
        """Return whether a write begun at `write_us` leaves no time to hand off within the pass.

        A term that began over no region has W in which its writes go first.
        """
        succession, timing = self.succession, self._context.timing
        if succession.successor is None:
            return False
        if succession.pass_end_us <= self._started_us:
            return write_us > self._started_us + timing.pass_window_us
        # A successor that lacks the last write must receive that one first.
        write_count = 1 if self.replicator.is_stored_by(succession.successor.satellite) else 2
        duration_us = write_count * timing.write_us + 2 * timing.control_round_trip_us
        return write_us + duration_us > succession.pass_end_us

    def prepare_forced_handoff(self) -> bool:
        """Return whether a replica that has the record can get the offer, during any write but a commit."""
        if not self._is_latest_version_confirmed():
            return False
        members = dict(self.record.members)
        ready = [
            satellite
            for satellite in self._network.list_by_distance()
            if satellite in members
            and self.replicator.is_stored_by(satellite)
            and self.monitor.is_responsive(satellite)
            and not self.monitor.is_suspected(satellite)
        ]
        is_ready = self.succession.choose_fallback(ready)
        self.succession.has_flushed |= is_ready
        return is_ready

    def offer_handoff(
        self, contribution_count: int, close_us: int, region_expiries_us: dict[int, int] | None
    ) -> None:
        """Tell the successor to take over. It has the last record, so it needs no bulk transfer."""
        context, succession = self._context, self.succession
        successor = succession.successor
        if successor is None:
            return
        mechanism = get_mechanism(context.environment, self.record)
        if not succession.is_offered():
            context.emit_observation(
                HandoffStarted(
                    context.now_us,
                    context.node,
                    successor.satellite,
                    succession.pass_end_us,
                    contribution_count,
                    mechanism,
                )
            )
        if context.now_us >= succession.resend_us:
            succession.record_offer()
            handoff = Handoff(
                self.record.get_position(),
                successor.region,
                successor.end_us,
                self.stall_detector.stall_count,
                close_us,
                self.monitor.list_suspects(),
                region_expiries_us,
            )
            self._network.send(successor.satellite, handoff, mechanism)

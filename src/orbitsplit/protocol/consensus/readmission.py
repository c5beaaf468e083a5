"""A restarted replica readmits itself, if the others cannot elect without it.

Its earlier incarnation's vote is gone, so its readmission needs three of the other replicas. The plan
may never connect those at one time, while each of them meets this satellite. So it takes a term in
which it has no vote, and completes each step over as many meetings as that needs: it collects a
quorum of votes, fetches the highest record, and writes the change of replicas.

If the restarted replicas meet too few others, a replica that still has its vote does this for them.

Those are the steps and quorums of any takeover, so it has caught up before it votes. The term
decides nothing else, and any later one ends it.
"""

from msgspec.structs import replace

from orbitsplit.contacts.carrier_routes import MIN_HORIZON_US
from orbitsplit.contacts.splits import SAMPLES_PER_PASS_WINDOW
from orbitsplit.protocol import messages as m
from orbitsplit.protocol.consensus.election import (
    Campaign,
    Election,
    find_lasting_component,
    record_vote,
)
from orbitsplit.protocol.consensus.peers import PeerMonitor
from orbitsplit.protocol.consensus.record import NO_POSITION, NO_TERM, Member, Record
from orbitsplit.protocol.consensus.replica import Replica
from orbitsplit.protocol.consensus.replication import Replicator
from orbitsplit.protocol.context import NodeContext
from orbitsplit.protocol.network import Network
from orbitsplit.records.events import VotersChanged

TERM_TIMEOUT_US = MIN_HORIZON_US // 2  # The only holder of the highest record may have been lost.
# Deferrals without a later record, after which the awaited replicas count as failed.
MAX_ELECTION_DEFERRAL_COUNT = 2
MAX_DEFERRAL_COUNT = 7  # Another readmission defers too, and then meets its quorum three times.


class Readmission:
    def __init__(
        self, context: NodeContext, network: Network, replica: Replica, election: Election
    ) -> None:
        self._context = context
        self._network = network
        self._replica = replica
        self._election = election
        self._campaign: Campaign | None = None
        self._replicator: Replicator | None = None  # once the campaign has the record's blobs
        self._started_us = self._retry_us = 0
        self._highest_term = NO_TERM  # that has ended one of its own
        self._position = NO_POSITION  # of the highest record that a vote has shown
        self._deferral_count = 0  # since then

    def observe_message(self, source: int, message: m.SatelliteMessage) -> None:
        """Take a message that this satellite's other roles have handled, after a restart."""
        context, campaign = self._context, self._campaign
        if campaign is None:
            if not isinstance(message, m.Prepare | m.Vote):
                return
            if context.now_us >= self._retry_us and self._is_core_partitioned():
                self._start_if_needed(source, message)
        elif isinstance(message, m.BlobPart):
            campaign.progress_us = context.now_us
            self._continue_term(campaign)
        elif isinstance(message, m.Vote | m.ReplicaStatus):
            if message.current_term > campaign.prepare.term:
                self._highest_term = message.current_term
                self._abandon_term()
                return
            if isinstance(message, m.ReplicaStatus):
                if self._replicator:
                    self._replicator.handle_status(source, message)
            elif message.term == campaign.prepare.term and not message.is_pre_vote:
                record_vote(context, campaign, source, message)
            self._continue_term(campaign)

    def _is_core_partitioned(self) -> bool:
        context = self._context
        component = find_lasting_component(context, context.node, context.now_us)
        return len(component) < len(context.environment.node_table.core_nodes)

    def _start_if_needed(self, source: int, message: m.Prepare | m.Vote) -> None:
        """A pre-vote shows that its sender has no aggregator. Its own vote names the replicas."""
        record = self._replica.record
        if isinstance(message, m.Prepare):
            is_excluded = record is None or self._has_earlier_incarnation(record)
            if is_excluded and message.is_pre_vote and message.term != NO_TERM:
                self._network.send(source, m.Prepare(NO_TERM, True, False), "urgent")
            return
        record = max(filter(None, (message.record, record)), key=Record.get_position, default=None)
        if not (record and self._can_readmit(record, message)):
            return
        if record.get_position() > self._position:
            self._position, self._deferral_count = record.get_position(), 0
        if self._meets_quorum_first(record):
            self._context.count_branch("readmission_started")
            term = self._election.reserve_term(max(self._highest_term, message.current_term))
            # Only a real vote has the whole record, so any of those must replace this one.
            record = replace(record, term=NO_TERM, sequence=0)
            prepare = m.Prepare(term, False, False)
            self._campaign = Campaign(prepare, "readmission", None, record, [], frozenset())
            self._started_us = self._context.now_us
            self._poll_replicas()

    def _can_readmit(self, record: Record, vote: m.Vote) -> bool:
        """A voter acts for others only once its own pre-vote shows that it has no aggregator."""
        voters = record.list_voters()
        is_candidate = vote.is_pre_vote and self._replica.member in voters
        return self._has_earlier_incarnation(record) or (
            is_candidate and any(map(self._election.has_restarted, voters))
        )

    def _has_earlier_incarnation(self, record: Record) -> bool:
        own = self._replica.member
        return any(item.satellite == own.satellite and item != own for item in record.list_voters())

    def _meets_quorum_first(self, record: Record) -> bool:
        """Return whether this satellite meets a quorum without a restart before the plan connects one.

        A voter yields to any restarted replica that does so too, whose term its own would end.
        The plan shows no fault, so the number of deferrals is limited.
        """
        context, voters = self._context, record.list_voters()
        plan, window_us = context.environment.plan, context.timing.pass_window_us
        others = [item for item in voters if not self._election.has_restarted(item)]
        restarted = {item.satellite for item in voters if item not in others}
        is_first = (
            self._has_earlier_incarnation(record) or self._deferral_count >= MAX_DEFERRAL_COUNT
        )
        preferred = {context.node} if is_first else restarted
        met = {satellite: set[Member]() for satellite in (context.node, *preferred)}
        step_us = (
            plan.core_schedule.step_us
            if plan.core_schedule
            else window_us // SAMPLES_PER_PASS_WINDOW
        )
        awaits_election = self._deferral_count < MAX_ELECTION_DEFERRAL_COUNT
        for time_us in range(context.now_us, context.now_us + TERM_TIMEOUT_US, step_us):
            for component in plan.find_components(time_us):
                connected = [item for item in others if item.satellite in component]
                if awaits_election and self._has_lasting_quorum(record, connected, time_us):
                    self._defer_term(time_us)
                    return record.has_quorum(met[context.node])
                for satellite in met.keys() & component:
                    met[satellite].update(connected)
            if any(record.has_quorum(met[satellite]) for satellite in preferred):
                self._defer_term(time_us)
                return context.node in preferred
        if record.has_quorum(met[context.node]):
            return True
        self._retry_us = context.now_us + TERM_TIMEOUT_US // 2
        return False

    def _defer_term(self, meeting_us: int) -> None:
        """Begin no further term until the meeting at `meeting_us` has had time for a takeover."""
        self._deferral_count += 1
        self._retry_us = meeting_us + self._context.timing.takeover_us

    def _has_lasting_quorum(self, record: Record, voters: list[Member], time_us: int) -> bool:
        """Return whether one of `voters` would begin an election at `time_us`."""
        components = (
            find_lasting_component(self._context, item.satellite, time_us) for item in voters
        )
        return record.has_quorum(voters) and any(
            record.has_quorum([item for item in voters if item.satellite in component])
            for component in components
        )

    def _poll_replicas(self) -> None:
        """Repeat the current step's request to the replicas that the plan connects now."""
        context, campaign = self._context, self._campaign
        if campaign is None:
            return
        is_superseded = self._replica.current_term > campaign.prepare.term
        if is_superseded or context.now_us > self._started_us + TERM_TIMEOUT_US:
            self._abandon_term()
            return
        context.set_timer(self._poll_replicas, context.now_us + context.timing.tick_us // 2)
        if self._replicator:
            lagging = {item.satellite for item in self._replicator.list_lagging()}
            self._network.multicast(lagging & self._find_connected(), m.Probe())
        elif campaign.is_elected:
            self._query_blobs(campaign)
        else:
            voters = campaign.get_highest_record().list_voters()
            has_restarted = self._election.has_restarted
            silent = {item.satellite for item in voters if not has_restarted(item)} - {
                item.satellite for item in campaign.voters
            }
            self._network.multicast(silent & self._find_connected(), campaign.prepare, "urgent")

    def _find_connected(self) -> set[int]:
        context = self._context
        return context.environment.plan.find_component(context.node, context.now_us)

    def _continue_term(self, campaign: Campaign) -> None:
        if self._replicator:
            if self._replicator.has_quorum():
                self._write_next_record(self._replicator, self._replicator.record, campaign.blobs)
            return
        record = campaign.record
        if not campaign.is_elected:
            if record.term == NO_TERM or not campaign.has_quorum():
                return
            campaign.is_elected = True
            campaign.blobs = self._replica.read_blobs(record.list_blob_digests())
        if campaign.find_missing(self._replica.assembler):
            self._query_blobs(campaign)
            return
        blobs = self._replica.assembler.blobs | campaign.blobs
        campaign.blobs = {digest: blobs[digest] for digest in record.list_blob_digests()}
        monitor = PeerMonitor(self._context, self._network)
        self._replicator = Replicator(self._context, self._network, monitor, record)
        record = replace(record, term=campaign.prepare.term, sequence=0)
        if record.old_members:  # The adopted change must have both quorums before it can end.
            self._replicator.start_write(record, campaign.blobs)
        else:
            self._write_next_record(self._replicator, record, campaign.blobs)

    def _query_blobs(self, campaign: Campaign) -> None:
        context, connected = self._context, self._find_connected()
        holders = [satellite for satellite in campaign.holders if satellite in connected]
        since_us = max(campaign.progress_us, campaign.queried_us)
        if holders and context.now_us >= since_us + context.timing.part_round_trip_us:
            missing = campaign.find_missing(self._replica.assembler)
            campaign.query_blobs(self._network, holders, missing, context.now_us)

    def _write_next_record(
        self, replicator: Replicator, previous: Record, blobs: dict[bytes, bytes]
    ) -> None:
        """Begin the change of replicas after `previous`, or end it, or end the term."""
        members = tuple(
            Member(satellite, max(incarnation, self._election.incarnations.get(satellite, 0)))
            for satellite, incarnation in previous.members
        )
        old_members = previous.members if members != previous.members else ()
        if old_members or previous.old_members:
            sequence = previous.sequence + 1
            record = replace(previous, sequence=sequence, members=members, old_members=old_members)
            if old_members:
                self._report_voters(record)
            replicator.start_write(record, blobs)
        else:
            self._report_voters(previous)
            self._context.count_branch("readmission_completed")
            satellites = (item.satellite for item in members)
            self._network.multicast(satellites, m.TermEnded(previous.term))
            self._campaign = self._replicator = None

    def _report_voters(self, record: Record) -> None:
        voter_sets: list[list[tuple[int, int]]]
        voter_sets = [list(members) for members in (record.old_members, record.members) if members]
        self._context.emit_observation(VotersChanged(self._context.now_us, record.term, voter_sets))

    def _abandon_term(self) -> None:
        """The delay lets another restarted replica's term end, which may take as long as this one."""
        now_us = self._context.now_us
        self._context.count_branch("readmission_abandoned")
        if now_us <= self._started_us + TERM_TIMEOUT_US:
            self._retry_us = now_us + 2 * (now_us - self._started_us)
        self._campaign = self._replicator = None

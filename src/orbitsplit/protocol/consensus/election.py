"""Takeover: how a replica becomes the aggregator, after a crash or at a planned handoff.

A candidate collects votes from a quorum and adopts the highest record among them. If that
record names other replicas, it needs their quorum too. Any record that a quorum stored is then
contained in the adopted one, because the two quorums share a member.

The election is control traffic alone. Blobs move only if the winner lacks some of that record's.

A slow satellite wins it as easily as any other, so a candidate tests its own links meanwhile, and
withdraws if they are slow. Satellites that are known to be slow campaign last, and do not withdraw.

The winner of a pre-vote that would set before it could hand off nominates one of its voters instead.
"""

from collections.abc import Callable
from dataclasses import dataclass, field

from msgspec.structs import replace

from orbitsplit.protocol.backoff import Backoff
from orbitsplit.protocol.consensus.record import (
    NO_TERM,
    REPLICA_COUNT,
    Member,
    Position,
    Record,
    Term,
)
from orbitsplit.protocol.consensus.replica import Replica
from orbitsplit.protocol.consensus.stall import create_link_test, list_tested_neighbors
from orbitsplit.protocol.consensus.succession import list_setting_satellites
from orbitsplit.protocol.consensus.transfer import BlobAssembler
from orbitsplit.protocol.context import NodeContext
from orbitsplit.protocol.invariants import check_invariant
from orbitsplit.protocol.messages import (
    BlobQuery,
    Handoff,
    Heartbeat,
    MissingBlobs,
    Nomination,
    Prepare,
    Resignation,
    SlowSatellites,
    TrafficKind,
    Vote,
)
from orbitsplit.protocol.network import Network

MAX_PREPARE_REPEAT_COUNT = 2


@dataclass
class Campaign:
    prepare: Prepare
    cause: str  # start, handoff, rotation, takeover or readmission
    handoff: Handoff | None
    record: Record  # the highest so far
    holders: list[int]  # of `record`, in the order of their votes
    ignored: frozenset[int]  # holders from which the previous campaign received no blob
    asked: set[int] = field(default_factory=set)
    voters: set[Member] = field(default_factory=set)
    blobs: dict[bytes, bytes] = field(default_factory=dict)
    witnessed: Record | None = None  # the highest; the adopted record must be at least as high
    repeat_count: int = 0
    is_elected: bool = False
    # Of the fetch of missing blobs.
    progress_us: int = 0
    queried_us: int = 0
    query_count: int = 0

    def get_traffic_kind(self) -> TrafficKind:
        if self.handoff is None:
            return "urgent"
        return "rotation" if self.cause == "rotation" else "handoff"

    def get_highest_record(self) -> Record:
        witnessed = self.witnessed or self.record
        return max(self.record, witnessed, key=Record.get_position)

    def has_quorum(self) -> bool:
        """Return whether the votes so far let the candidate adopt `record`."""
        return self.get_highest_record() is self.record and self.record.has_quorum(self.voters)

    def find_missing(self, assembler: BlobAssembler) -> MissingBlobs:
        digests = self.record.list_blob_digests()
        return assembler.find_missing(digest for digest in digests if digest not in self.blobs)

    def query_blobs(
        self, network: Network, holders: list[int], missing: MissingBlobs, now_us: int
    ) -> None:
        """Ask the next of `holders`."""
        if holders:
            network.send(holders[self.query_count % len(holders)], BlobQuery(missing))
        self.query_count += 1
        self.queried_us = now_us


def record_vote(context: NodeContext, campaign: Campaign, source: int, vote: Vote) -> None:
    """Add a reply to `campaign.prepare`. After the election, it can only name a further holder."""
    record = vote.record
    is_holder = record and record.get_position() == campaign.record.get_position()
    if is_holder and source not in campaign.holders:
        campaign.holders.append(source)
    if campaign.is_elected:
        return
    if vote.is_granted:
        campaign.voters.add(Member(source, vote.incarnation))
    if record and record.get_position() > campaign.record.get_position():
        if record.members != campaign.record.members:
            context.count_branch("takeover_follows_new_replica_set")
        campaign.record, campaign.holders = record, [source]
        campaign.prepare = replace(campaign.prepare, position=record.get_position())
    highest = campaign.get_highest_record().get_position()
    if vote.witnessed and vote.witnessed.get_position() > highest:
        context.count_branch("takeover_follows_witness")
        campaign.witnessed = vote.witnessed


def find_lasting_component(context: NodeContext, satellite: int, start_us: int) -> set[int]:
    """Return the nodes that the plan connects to `satellite` throughout a campaign from `start_us`.

    It never separates servers.
    """
    environment, timing = context.environment, context.timing
    nodes = set(environment.node_table.core_nodes)
    if environment.node_table.has_ground_core:
        return nodes
    end_us = start_us + timing.campaign_timeout_us
    times_us = range(start_us, end_us + 1, timing.control_round_trip_us)
    return nodes.intersection(
        *(environment.plan.find_component(satellite, time_us) for time_us in times_us)
    )


class Election:
    def __init__(
        self,
        context: NodeContext,
        network: Network,
        replica: Replica,
        become_aggregator: Callable[[Campaign], None],
    ) -> None:
        self._context = context
        self._network = network
        self._replica = replica
        self._become_aggregator = become_aggregator
        self._campaign: Campaign | None = None
        self._highest_term = replica.current_term
        self._retired_at: Position | None = None
        # By restarted satellite, the latest that has voted, or that is this one.
        self.incarnations = {context.node: context.incarnation} if context.incarnation else {}
        self._next_test_us = 0
        self._last_nomination: Nomination | None = None
        # Votes that cross a slow satellite arrive late, until a campaign changes the record.
        self._backoff: Backoff[Position] = Backoff(context, 0)

    def restart_timeout(self) -> None:
        """End any campaign that a higher term has overtaken, and wait for the next silence."""
        campaign, replica = self._campaign, self._replica
        if campaign and not campaign.prepare.is_pre_vote:
            # The term is higher until this replica has handled its own Prepare, later in the slot.
            if campaign.prepare.term >= replica.current_term:
                return
            self._context.count_branch("takeover_during_takeover")
        self._campaign = None
        self._set_timeout(replica.last_contact_us + replica.silence_timeout_us)

    def stop_timeout(self) -> None:
        self._campaign = None
        self._context.cancel_timers(self._handle_timeout)

    def retire_replica(self, position: Position) -> None:
        """Stop campaigning, because the record at `position` excludes this replica."""
        if position > self._replica.get_position():
            self._retired_at = position
            self.stop_timeout()

    def can_accept_handoff(self, handoff: Handoff) -> bool:
        """Return whether `handoff` is of the current term, and not a repeat."""
        replica, campaign = self._replica, self._campaign
        return (
            handoff.position[0] == replica.current_term
            and handoff.position <= replica.get_position()
            and not (campaign and campaign.handoff)
        )

    def start_campaign(
        self,
        cause: str,
        handoff: Handoff | None = None,
        *,
        is_pre_vote: bool = False,
        ignored: frozenset[int] = frozenset(),
    ) -> None:
        replica, context = self._replica, self._context
        if replica.record is None:
            return
        self._highest_term = max(self._highest_term, replica.current_term)
        term = self._get_next_term() if is_pre_vote else self.reserve_term()
        prepare = Prepare(term, is_pre_vote, handoff is not None, replica.get_position())
        self._campaign = Campaign(prepare, cause, handoff, replica.record, [context.node], ignored)
        self._continue_campaign(self._campaign)

    def reserve_term(self, known_term: Term = NO_TERM) -> Term:
        """Return a term above `known_term` that no other campaign of this incarnation can have."""
        self._highest_term = max(self._highest_term, self._replica.current_term, known_term)
        self._highest_term = self._get_next_term()
        return self._highest_term

    def _get_next_term(self) -> Term:
        highest = self._highest_term
        return Term(highest.epoch, highest.counter + 1, *self._replica.member)

    def handle_vote(self, source: int, vote: Vote) -> None:
        self._highest_term = max(self._highest_term, vote.current_term)
        if vote.incarnation > self.incarnations.get(source, 0):
            self.incarnations[source] = vote.incarnation
        campaign = self._campaign
        if campaign is None or source in campaign.ignored:
            return
        prepare = campaign.prepare
        if (vote.term, vote.is_pre_vote) != (prepare.term, prepare.is_pre_vote):
            return
        record_vote(self._context, campaign, source, vote)
        if campaign.is_elected:
            return
        if vote.is_granted or prepare.is_pre_vote:
            self._continue_campaign(campaign)
        else:
            self._abandon_campaign()

    def handle_nomination(self, nomination: Nomination) -> None:
        """Campaign without a pre-vote, unless a later campaign has begun since the sender's."""
        if nomination.highest_term >= max(self._highest_term, self._replica.current_term):
            self._highest_term = nomination.highest_term
            self.start_campaign("takeover")
            self._test_links()

    def handle_part(self) -> None:
        """Continue the fetch of an elected candidate, whose replica has assembled another part."""
        campaign = self._campaign
        if campaign and campaign.is_elected:
            campaign.progress_us = self._context.now_us
            self._finish_if_complete(campaign)

    def handle_delayed_packet(self) -> None:
        """Withdraw from the campaign if this satellite has just turned out to be slow."""
        context, network, campaign = self._context, self._network, self._campaign
        if (
            campaign is None
            or context.node in network.list_slow_satellites()
            or not network.are_all_links_slow()
        ):
            return
        context.count_branch("slow_candidate_withdraws")
        network.record_slow_satellite(context.node)
        announcement = SlowSatellites({context.node: network.slow_until_us[context.node]})
        network.multicast(context.environment.node_table.packet_routers, announcement)
        self._abandon_campaign()
        if not campaign.prepare.is_pre_vote:
            previous = self._replica.resignation
            resignation = Resignation(
                campaign.prepare.term, previous.stall_count if previous else 0
            )
            network.multicast(campaign.asked, resignation, "urgent")

    def _test_links(self) -> None:
        context = self._context
        if context.now_us >= self._next_test_us:
            self._next_test_us = context.now_us + context.timing.stall_timeout_us
            test = create_link_test(context)
            self._network.multicast(list_tested_neighbors(context), test, "slow_record")

    def _continue_campaign(self, campaign: Campaign) -> None:
        record, highest = campaign.record, campaign.get_highest_record()
        if self._replica.member not in record.list_voters():
            self._context.count_branch("non_member_stops_campaign")
            self.retire_replica(record.get_position())
        elif not campaign.has_quorum():
            unasked = {member.satellite for member in highest.list_voters()} - campaign.asked
            if unasked:
                campaign.asked |= unasked
                self._network.multicast(unasked, campaign.prepare, campaign.get_traffic_kind())
                self._extend_campaign()
        elif campaign.prepare.is_pre_vote:
            if not (self._must_await_readmission(campaign) or self._nominate_voter(campaign)):
                self.start_campaign(campaign.cause)
        else:
            campaign.is_elected = True
            self._collect_blobs(campaign)

    def has_restarted(self, member: Member) -> bool:
        return self.incarnations.get(member.satellite, 0) > member.incarnation

    def _must_await_readmission(self, campaign: Campaign) -> bool:
        """Return whether a replica has restarted, and the pre-vote's quorum does not stay connected.

        Some votes can be from an earlier meeting, or from a brief overlap of two. The term could
        readmit no replica, and would only end one that does (`readmission.py`).
        """
        context, record = self._context, campaign.record
        if not self.incarnations:
            return False
        component = find_lasting_component(context, context.node, context.now_us)
        if component.isdisjoint(campaign.holders):  # No real vote would bring that record.
            record = self._replica.record or record
        if not any(map(self.has_restarted, record.list_voters())):
            return False
        return not record.has_quorum(
            [voter for voter in campaign.voters if voter.satellite in component]
        )

    def _nominate_voter(self, campaign: Campaign) -> bool:
        """Return whether a voter campaigns instead. It may fail to, so a term has one nomination."""
        context, network = self._context, self._network
        nomination = Nomination(max(self._highest_term, self._replica.current_term))
        term_us = context.now_us + 2 * context.timing.control_round_trip_us
        setting = list_setting_satellites(context.environment, context.now_us, term_us)
        if context.node not in setting or nomination == self._last_nomination:
            return False
        voters = {item.satellite for item in campaign.voters.intersection(campaign.record.members)}
        eligible = voters.difference(setting, network.list_slow_satellites())
        eligible.discard(campaign.record.term.satellite)
        nominees = [satellite for satellite in campaign.holders if satellite in eligible]
        if not (nominees := nominees or sorted(eligible)):
            return False
        context.count_branch("setting_candidate_nominates")
        self._last_nomination = nomination
        network.send(nominees[0], nomination, "urgent")
        self._abandon_campaign()
        return True

    def _collect_blobs(self, campaign: Campaign) -> None:
        campaign.blobs = self._replica.read_blobs(campaign.record.list_blob_digests())
        if not self._finish_if_complete(campaign):
            self._context.count_branch("takeover_fetches_blobs")
            campaign.progress_us = self._context.now_us
            self._query_blobs(campaign)
            self._continue_fetch(campaign)

    def _find_missing(self, campaign: Campaign) -> MissingBlobs:
        return campaign.find_missing(self._replica.assembler)

    def _query_blobs(self, campaign: Campaign) -> None:
        holders = [holder for holder in campaign.holders if holder != self._context.node]
        campaign.query_blobs(
            self._network, holders, self._find_missing(campaign), self._context.now_us
        )

    def _continue_fetch(self, campaign: Campaign) -> None:
        """Keep the replicas from timing out for as long as parts arrive."""
        context, timing = self._context, self._context.timing
        if context.now_us - campaign.progress_us < timing.stall_timeout_us:
            since_us = max(campaign.progress_us, campaign.queried_us)
            if context.now_us - since_us >= timing.part_round_trip_us:
                self._query_blobs(campaign)
            next_us = context.now_us + timing.tick_us // 2
            self._network.multicast(campaign.asked, Heartbeat(campaign.prepare.term, next_us))
            context.set_timer(self._handle_timeout, next_us)
        elif campaign.ignored:
            self._abandon_campaign()
        else:
            # Any quorum will do, and one without these holders may have a record that can be read.
            context.count_branch("takeover_avoids_slow_holder")
            self.start_campaign("takeover", ignored=frozenset(campaign.holders) - {context.node})

    def _finish_if_complete(self, campaign: Campaign) -> bool:
        if self._find_missing(campaign):
            return False
        record = campaign.record
        check_invariant(
            record.has_quorum(campaign.voters) and record.term < campaign.prepare.term,
            f"term {campaign.prepare.term} adopts record {record.get_position()} "
            f"with the votes of {sorted(campaign.voters)}",
        )
        campaign.blobs = self._replica.assembler.blobs | campaign.blobs
        if record.old_members:
            self._context.count_branch("takeover_inside_joint_change")
        self.stop_timeout()
        self._become_aggregator(campaign)
        return True

    def _extend_campaign(self) -> None:
        factor = self._backoff.get_factor(self._replica.get_position())
        timeout_us = factor * self._context.timing.control_round_trip_us
        self._context.set_timer(self._handle_timeout, self._context.now_us + timeout_us)

    def _abandon_campaign(self) -> None:
        self._campaign = None
        self._set_timeout(self._context.now_us + self._context.timing.rank_delay_us)

    def _set_timeout(self, time_us: int) -> None:
        record = self._replica.record
        if record is None or (self._retired_at and self._retired_at > record.get_position()):
            self._context.cancel_timers(self._handle_timeout)
            return
        # The silent aggregator and the last candidate go last, because either may be dead.
        silent = (record.term.satellite, self._replica.current_term.satellite)
        others = [member for member in record.list_voters() if member.satellite not in silent]
        timing = self._context.timing
        term_us = time_us + timing.takeover_us - timing.failure_timeout_us
        setting = list_setting_satellites(self._context.environment, time_us, term_us)
        others.sort(key=lambda other: other.satellite in setting)  # Their handoff would be late.
        member, slow = self._replica.member, self._network.list_slow_satellites()
        rank = others.index(member) if member in others else len(others)
        rank -= sum(other.satellite in slow for other in others[:rank])
        if record.term.satellite == member.satellite:
            # It also ranks after the voters of a joint record that it did not store.
            rank = 2 * REPLICA_COUNT
        elif member.satellite in slow:
            rank += len(others)
        self._context.set_timer(self._handle_timeout, time_us + rank * timing.rank_delay_us)

    def _handle_timeout(self) -> None:
        campaign = self._campaign
        if campaign is None:
            self.start_campaign("takeover", is_pre_vote=True)
            self._test_links()
        elif campaign.is_elected:
            self._continue_fetch(campaign)
        elif campaign.repeat_count < MAX_PREPARE_REPEAT_COUNT:
            campaign.repeat_count += 1
            silent = campaign.asked - {voter.satellite for voter in campaign.voters}
            self._network.multicast(silent, campaign.prepare, campaign.get_traffic_kind())
            self._extend_campaign()
        else:
            if not campaign.prepare.is_pre_vote:
                self._backoff.record_timeout(self._replica.get_position())
            self._abandon_campaign()

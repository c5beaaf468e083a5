"""Takeover: how a replica becomes the aggregator, after a crash or at a planned handoff.

A candidate collects promises from a quorum and adopts the highest record among them. If that
record names other replicas, it needs their quorum too. Any record that a quorum stored is then
contained in the adopted one, because the two quorums share a member.
"""

from collections.abc import Callable
from dataclasses import dataclass, field

from orbitsplit.protocol.consensus.record import Member, Position, Record, Term
from orbitsplit.protocol.consensus.replica import Replica
from orbitsplit.protocol.context import NodeContext
from orbitsplit.protocol.messages import (
    BlobQuery,
    BlobReply,
    Handoff,
    Prepare,
    TrafficKind,
    Vote,
)
from orbitsplit.protocol.network import Network


@dataclass
class Campaign:
    prepare: Prepare
    cause: str  # start, handoff or takeover
    handoff: Handoff | None
    record: Record  # the highest so far
    record_holder: int
    asked: set[int] = field(default_factory=set)
    voters: set[Member] = field(default_factory=set)
    blobs: dict[bytes, bytes] = field(default_factory=dict)
    is_elected: bool = False

    def get_traffic_kind(self) -> TrafficKind:
        return "handoff" if self.handoff else "control"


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

    def start_campaign(
        self, cause: str, handoff: Handoff | None = None, *, is_pre_vote: bool = False
    ) -> None:
        replica, context = self._replica, self._context
        if replica.record is None:
            return
        highest = max(self._highest_term, replica.current_term)
        term = Term(highest.epoch, highest.counter + 1, *replica.member)
        self._highest_term = highest if is_pre_vote else term
        prepare = Prepare(term, is_pre_vote, is_handoff=handoff is not None)
        self._campaign = Campaign(prepare, cause, handoff, replica.record, context.node)
        self._continue_campaign(self._campaign)

    def handle_vote(self, source: int, vote: Vote) -> None:
        self._highest_term = max(self._highest_term, vote.current_term)
        campaign = self._campaign
        if campaign is None or campaign.is_elected:
            return
        prepare = campaign.prepare
        if (vote.term, vote.is_pre_vote) != (prepare.term, prepare.is_pre_vote):
            return
        if not vote.is_granted and not prepare.is_pre_vote:
            self._abandon_campaign()
            return
        if vote.is_granted:
            campaign.voters.add(Member(source, vote.incarnation))
        record = vote.record
        if record and record.get_position() > campaign.record.get_position():
            if record.members != campaign.record.members:
                self._context.count_branch("takeover_follows_new_replica_set")
            campaign.record, campaign.record_holder = record, source
        self._continue_campaign(campaign)

    def handle_blobs(self, reply: BlobReply) -> None:
        campaign = self._campaign
        if campaign and campaign.is_elected:
            campaign.blobs.update(reply.blobs)
            if all(digest in campaign.blobs for digest in campaign.record.list_blob_digests()):
                self._finish_campaign(campaign)

    def _continue_campaign(self, campaign: Campaign) -> None:
        record = campaign.record
        if self._replica.member not in record.list_voters():
            self._context.count_branch("non_member_stops_campaign")
            self.retire_replica(record.get_position())
        elif not record.has_quorum(campaign.voters):
            unasked = {member.satellite for member in record.list_voters()} - campaign.asked
            if unasked:
                campaign.asked |= unasked
                self._network.multicast(unasked, campaign.prepare, campaign.get_traffic_kind())
                self._extend_campaign()
        elif campaign.prepare.is_pre_vote:
            self.start_campaign(campaign.cause)
        else:
            campaign.is_elected = True
            self._collect_blobs(campaign)

    def _collect_blobs(self, campaign: Campaign) -> None:
        digests = campaign.record.list_blob_digests()
        campaign.blobs = self._replica.read_blobs(digests)
        missing = [digest for digest in digests if digest not in campaign.blobs]
        if not missing:
            self._finish_campaign(campaign)
            return
        self._context.count_branch("takeover_fetches_blobs")
        self._network.send(campaign.record_holder, BlobQuery(tuple(missing)))
        self._extend_campaign()

    def _finish_campaign(self, campaign: Campaign) -> None:
        if campaign.record.old_members:
            self._context.count_branch("takeover_inside_joint_change")
        self.stop_timeout()
        self._become_aggregator(campaign)

    def _extend_campaign(self) -> None:
        context = self._context
        context.set_timer(self._handle_timeout, context.now_us + context.timing.campaign_timeout_us)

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
        member = self._replica.member
        rank = others.index(member) if member in others else len(others)
        self._context.set_timer(
            self._handle_timeout, time_us + rank * self._context.timing.rank_delay_us
        )

    def _handle_timeout(self) -> None:
        if self._campaign:
            self._abandon_campaign()
        else:
            self.start_campaign("takeover", is_pre_vote=True)

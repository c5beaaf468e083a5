"""The aggregator's replies to gateways: outcomes, nonces and versions.

Replies are computed when a write begins and released when that write is confirmed; versions are
served from the confirmed record only. So a deposed aggregator can say nothing that a later one
contradicts.
"""

from msgspec.structs import replace

from orbitsplit.contacts.plan import RegionPass
from orbitsplit.protocol.aggregation.activity import RegionActivity
from orbitsplit.protocol.aggregation.closing import CloseSchedule
from orbitsplit.protocol.aggregation.ledger import SUMMED, UNKNOWN, Ledger
from orbitsplit.protocol.aggregation.long_rounds import PENDING
from orbitsplit.protocol.aggregation.version_sender import VersionSender
from orbitsplit.protocol.archive.index import ArchiveIndex
from orbitsplit.protocol.archive.outcome_lookup import OutcomeLookup
from orbitsplit.protocol.consensus.record import Outcome, Record, VersionInfo
from orbitsplit.protocol.context import NodeContext
from orbitsplit.protocol.custody.status import StatusPublisher
from orbitsplit.protocol.messages import (
    BootQuery,
    BootReply,
    ContributionHeader,
    OutcomeReply,
    Replies,
    VersionQuery,
    VersionReply,
)
from orbitsplit.protocol.network import Network
from orbitsplit.protocol.observations import OutcomesReleased, VersionPublished
from orbitsplit.protocol.stored import StoredVersion
from orbitsplit.units import NEVER_US

RepliesByGateway = dict[int, list[OutcomeReply | BootReply]]


class Responder:
    def __init__(
        self,
        context: NodeContext,
        network: Network,
        ledger: Ledger,
        schedule: CloseSchedule,
        index: ArchiveIndex,
        versions: VersionSender,
        status: StatusPublisher | None = None,
    ) -> None:
        self._status = status
        self._context = context
        self._network = network
        self._ledger = ledger
        self._schedule = schedule
        self._versions = versions
        self.lookup = OutcomeLookup(context, network, ledger, index)
        self.confirmed: Record | None = None  # the last record of this term that a quorum stored
        self.confirmed_blobs: dict[bytes, bytes] = {}
        self._requests: list[tuple[int, ContributionHeader | BootQuery]] = []
        self._unconfirmed_replies: RepliesByGateway = {}
        # By gateway, until when it must be sent the next version without another query.
        self._subscriptions_us: dict[int, int] = {}
        self._supplied_passes: set[RegionPass] = set()  # with the latest version

    def add_request(self, gateway: int, request: ContributionHeader | BootQuery) -> None:
        self._requests.append((gateway, request))

    def prepare_replies(self) -> None:
        """Answer the queued requests from the ledger state that the next write will hold."""
        self._hold_replies(self._answer_requests())

    def _hold_replies(self, replies: RepliesByGateway) -> None:
        for gateway, batch in replies.items():  # The next write may supersede another.
            self._unconfirmed_replies.setdefault(gateway, []).extend(batch)

    def release_prepared_replies(self) -> None:
        replies, self._unconfirmed_replies = self._unconfirmed_replies, {}
        self._release_replies(replies)

    def reply_immediately(self) -> bool:
        """Answer the queued requests. The ledger must equal the confirmed record.

        Return False if an answer has changed the ledger, so that the replies await the next write.
        """
        superseded_count = len(self._ledger.superseded)
        replies = self._answer_requests()
        is_confirmed = len(self._ledger.superseded) == superseded_count
        (self._release_replies if is_confirmed else self._hold_replies)(replies)
        return is_confirmed

    def handle_version_query(self, gateway: int, query: VersionQuery) -> None:
        if self.confirmed is None:
            return
        info = self.confirmed.round.versions[-1]
        has_latest = query.known_version >= info.number
        # During a commit's write, the file would only delay the next one on the gateway's links.
        latest, context = self._ledger.get_latest(), self._context
        is_replaced = latest != info and context.now_us < latest.closed_us + context.timing.write_us
        self._send_version(info, [gateway], includes_file=not (has_latest or is_replaced))
        if has_latest or latest != info:
            self._subscriptions_us[gateway] = NEVER_US

    def supply_gateways(self, info: VersionInfo, activity: RegionActivity) -> None:
        """Send `info` to the satellites that are about to rise, if coverage has had a gap.

        The next commit may then be due within one cycle, which has no time for a gateway's query.
        """
        if self._status:
            return
        context, timing = self._context, self._context.timing
        plan, now_us = context.environment.plan, context.now_us
        end_us = now_us + timing.tick_us + timing.round_trip_us // 2
        if plan.is_coverage_continuous(max(now_us - 2 * timing.pass_window_us, 0), end_us):
            return
        passes = {item for item in activity.list_active_passes(end_us) if item.start_us > now_us}
        if gateways := {item.satellite for item in passes - self._supplied_passes}:
            self._send_version(info, sorted(gateways), includes_file=True)
        self._supplied_passes = passes

    def get_version(self, number: int) -> StoredVersion | None:
        """Return version `number` if the confirmed record still holds it."""
        for info in self.confirmed.round.versions if self.confirmed else ():
            if info.number == number:
                return self._load_version(info)
        return None

    def publish_version(self, confirmed: Record) -> StoredVersion:
        """Announce the latest version of `confirmed` as committed, and return it."""
        context, state, blobs = self._context, confirmed.round, self.confirmed_blobs
        version = self._load_version(state.versions[-1])
        merged_sum = blobs.get(state.merged_sum_digest, b"")
        context.emit_observation(
            VersionPublished(
                context.now_us,
                context.node,
                version,
                merged_sum,
                blobs[state.state_digest],
                payload_blobs=tuple(blobs[digest] for digest in state.merged_payload_blobs),
            )
        )
        subscriptions_us, self._subscriptions_us = self._subscriptions_us, {}
        gateways = [node for node, end_us in subscriptions_us.items() if context.now_us < end_us]
        self._send_version(version.info, sorted(gateways), includes_file=True)
        self._supplied_passes = set()
        return version

    def _load_version(self, info: VersionInfo) -> StoredVersion:
        blobs = self.confirmed_blobs
        return StoredVersion(info, blobs[info.digest], blobs[info.manifest_digest])

    def _send_version(self, info: VersionInfo, gateways: list[int], includes_file: bool) -> None:
        context = self._context
        current_until_us = context.now_us + context.timing.round_trip_us + context.timing.tick_us
        close_us = self._schedule.get_earliest_close_us(info)
        is_scheduled = (
            context.environment.is_close_scheduled(info.number) and context.now_us < close_us
        )
        is_closed = self._ledger.get_latest() != info
        if is_scheduled:
            current_until_us = close_us
        elif is_closed:
            current_until_us = context.now_us + context.timing.write_us
        else:  # The next version can commit while the gateways still take this one as current.
            for gateway in gateways:
                end_us = self._subscriptions_us.get(gateway, 0)
                self._subscriptions_us[gateway] = max(end_us, current_until_us)
        reply = VersionReply(info, None, current_until_us, is_subscribed=not is_scheduled)
        if includes_file:
            self._versions.send_file(reply, self.confirmed_blobs[info.digest], gateways)
        else:
            self._network.multicast(gateways, reply)

    def _answer_requests(self) -> RepliesByGateway:
        replies: RepliesByGateway = {}
        for gateway, request in dict.fromkeys(self._requests):
            if reply := (
                self._ledger.answer_boot_query(request)
                if isinstance(request, BootQuery)
                else self._create_outcome_reply(gateway, request)
            ):
                replies.setdefault(gateway, []).append(reply)
        self._requests = []
        return replies

    def _create_outcome_reply(
        self, gateway: int, header: ContributionHeader
    ) -> OutcomeReply | None:
        """Return None without an outcome, as while the archive is searched for it."""
        if header.entries:  # Its carrier can delete the sum.
            return OutcomeReply(Outcome(*header.get_key(), None, SUMMED), 0, 0)
        outcome = self._ledger.get_outcome(header) or self.lookup.find_outcome(gateway, header)
        if outcome is None or outcome.reason == UNKNOWN:
            return None
        latest = self._ledger.get_latest()
        is_current = header.base_version == latest.number
        next_version_us = self._schedule.get_earliest_close_us(latest) if is_current else 0
        minimum_version = latest.number
        is_in_open_round = outcome.version == latest.number + 1
        if is_in_open_round and self._context.timing.has_long_rounds():
            outcome = replace(outcome, version=None, reason=PENDING)
            return OutcomeReply(outcome, minimum_version, self._schedule.get_close_us(latest))
        if is_in_open_round and self._schedule.is_close_imminent(latest, self._context.now_us):
            minimum_version += 1  # a relay that trains cannot receive the version that is due
        return OutcomeReply(outcome, minimum_version, next_version_us)

    def _release_replies(self, replies: RepliesByGateway) -> None:
        outcomes = []
        for gateway, batch in replies.items():
            self._network.send(gateway, Replies(tuple(batch)))
            outcomes += [reply.outcome for reply in batch if isinstance(reply, OutcomeReply)]
        outcomes = [outcome for outcome in outcomes if outcome.reason != SUMMED]
        for outcome in outcomes if self._status else ():
            if self._status and outcome.base_version < self._ledger.get_recorded_base(
                outcome.relay
            ):
                self._status.add_earlier_outcome(outcome)
        if outcomes:
            acknowledged_count = sum(outcome.version is not None for outcome in outcomes)
            self._context.emit_observation(
                OutcomesReleased(self._context.now_us, self._context.node, acknowledged_count)
            )

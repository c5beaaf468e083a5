"""A satellite as the aggregator's client: it finds the aggregator and repeats unanswered requests.

It forwards the parts of an upload as they arrive, and keeps them until the outcome. So the parts
are on two satellites, and a new aggregator gets them without the relay.
"""

from dataclasses import dataclass, field

from msgspec.structs import replace

from orbitsplit.protocol import messages as m
from orbitsplit.protocol.access.parts import Parts
from orbitsplit.protocol.consensus.record import NO_TERM, compute_digest
from orbitsplit.protocol.context import NodeContext
from orbitsplit.protocol.network import Network
from orbitsplit.units import NEVER_US

MAX_ATTEMPT_COUNT = 4  # the relay keeps its contribution, so dropping a request only costs time
QUERIED_NEIGHBOR_COUNT = 3


@dataclass
class PendingRequest:
    message: m.Submission | m.BootQuery
    parts: Parts = field(default_factory=Parts)
    arrival_us: int = 0  # until then, the parts from `sent_offset` on may be on their way
    sent_offset: int = 0
    timeout_us: int = NEVER_US  # no reply is due before the upload's last byte has arrived
    attempt_count: int = 0
    is_unaccepted: bool = False  # A part reached this satellite after it had stepped down.

    def drop_damaged_payload(self, header: m.ContributionHeader) -> None:
        """The aggregator would drop it again, so the relay must repeat it."""
        payload = self.parts.get_prefix()
        if len(payload) == header.byte_count and compute_digest(payload) != header.payload_digest:
            self.parts = Parts()


class Submitter:
    def __init__(self, context: NodeContext, network: Network) -> None:
        self._context = context
        self.network = network
        self._announcement = m.Announcement(NO_TERM, ())
        self._pending: dict[tuple[int, bool], PendingRequest] = {}  # by relay, and if a boot query
        self._next_search_us = 0
        self._search_count = 0
        self._first_query_us = self._last_query_us = NEVER_US  # since the aggregator's last reply
        self._searched_query: m.VersionQuery | None = None  # likewise

    def get_aggregator(self) -> int:
        """Return the satellite of the last known term, or -1."""
        return self._announcement.term.satellite

    def handle_announcement(self, announcement: m.Announcement) -> bool:
        """Return whether `announcement` names a new aggregator, which gets the open requests."""
        if announcement.term <= self._announcement.term:
            return False
        # The successor has copies of the parts that this satellite took as the aggregator.
        was_aggregator = self._announcement.term.satellite == self._context.node
        self._announcement = announcement
        self.cancel_search()
        for request in self._pending.values():
            if self._is_abandoned(request):
                continue
            message, needs_query = request.message, True
            has_copies = was_aggregator and not request.is_unaccepted
            request.attempt_count = request.arrival_us = 0
            if isinstance(message, m.Submission) and not has_copies:
                self._send_parts(request, message.header, 0, message.header.byte_count)
                needs_query = len(request.parts.get_prefix()) < message.header.byte_count
            if request.timeout_us != NEVER_US:
                self._await_reply(request, needs_query)
            elif has_copies:
                self.send_message(message, "control")
        return True

    def _is_abandoned(self, request: PendingRequest) -> bool:
        """Return whether `request` is an upload that stopped before its region became idle."""
        context, message = self._context, request.message
        return (
            isinstance(message, m.Submission)
            and request.timeout_us == NEVER_US
            and request.arrival_us + context.timing.tick_us < context.now_us
            and context.environment.relays.region_index[message.header.relay]
            in self._announcement.idle_regions
        )

    def handle_redirection(self, source: int, announcement: m.Announcement) -> None:
        """Search at once if the presumed aggregator has stepped down and knows no later one."""
        if source == announcement.term.satellite == self._announcement.term.satellite:
            self.search_aggregator()

    def start_after_restart(self) -> None:
        """Search for the aggregator, and for the version that the relays in view may wait for."""
        context, environment = self._context, self._context.environment
        passes = environment.plan.list_region_passes(context.now_us, context.now_us + 1)
        is_gateway = any(item.satellite == context.node for item in passes)
        if is_gateway and not environment.node_table.has_carriers:
            self.search_version(m.VersionQuery(-1, is_for_subscribers=True))
        else:
            self.search_aggregator()

    def search_version(self, query: m.VersionQuery) -> None:
        """Search for the aggregator. The neighbors pass `query` on to it, which saves a round trip."""
        self._searched_query = replace(query, gateway=self._context.node)
        self.search_aggregator()

    def forward_query(self, source: int, query: m.VersionQuery) -> None:
        if source == query.gateway and self.get_aggregator() not in (-1, source):
            self.network.send(self.get_aggregator(), query)

    def redirect_sender(self, source: int) -> None:
        if source == self._context.node:  # It has stepped down, and knows no later aggregator.
            self.search_aggregator()
        elif self._announcement.term != NO_TERM:
            self.network.send(source, self._announcement)

    def send_message(
        self, message: m.SatelliteMessage, kind: m.TrafficKind, reply_us: int = NEVER_US
    ) -> None:
        """Send `message` to the last known aggregator. Search if none replies by `reply_us`."""
        if self._announcement.term == NO_TERM:
            self.search_aggregator()
        else:
            self.network.send(self._announcement.term.satellite, message, kind)
        self._context.advance_timer(self.search_aggregator, reply_us)

    def record_query(self) -> None:
        """Record a request that a reachable aggregator answers at once."""
        if not self._is_querying():
            self._first_query_us = self._context.now_us
        self._last_query_us = self._context.now_us

    def is_gateway_slow(self) -> bool:
        return self._context.node in self.network.list_slow_satellites()

    def is_disconnected(self) -> bool:
        """Return whether the queries have been unanswered for longer than a takeover takes."""
        context = self._context
        silence_us = context.now_us - self._first_query_us
        return silence_us > 2 * context.timing.failure_timeout_us and self._is_querying()

    def _is_querying(self) -> bool:
        context = self._context
        return 0 <= context.now_us - self._last_query_us <= context.timing.pass_window_us

    def cancel_search(self) -> None:
        self._first_query_us = self._last_query_us = NEVER_US
        self._searched_query = None
        self._context.cancel_timers(self.search_aggregator)

    def search_aggregator(self) -> None:
        """Ask the last known replicas and some neighbors whether they know a later term."""
        context = self._context
        if context.now_us < self._next_search_us:
            return
        self._next_search_us = context.now_us + context.timing.control_round_trip_us
        neighbors = context.environment.plan.list_neighbors(context.node, context.now_us)
        first = self._search_count * QUERIED_NEIGHBOR_COUNT
        self._search_count += 1
        queried = {
            neighbors[(first + index) % len(neighbors)]
            for index in range(QUERIED_NEIGHBOR_COUNT)
            if neighbors
        }
        self.network.multicast(queried.union(self._announcement.replicas), m.AggregatorQuery())
        if self._searched_query:
            self.network.multicast(queried, self._searched_query)

    def submit_request(self, message: m.Submission | m.BootQuery) -> None:
        if isinstance(message, m.BootQuery):
            self.record_query()
        request = self._get_request(message)
        request.attempt_count = 0
        self._await_reply(request, needs_query=True)

    def submit_part(self, part: m.UploadPart) -> None:
        header, end = part.header, part.offset + len(part.data)
        request = self._store_part(part)
        self._send_parts(request, header, part.offset, end)
        if end == header.byte_count:
            self._await_reply(request, needs_query=False)
        else:
            request.timeout_us = NEVER_US

    def handle_copy(self, source: int, part: m.UploadPart) -> None:
        """Keep the aggregator's second copy of `part`. Any other sender has an old term."""
        if source == self._announcement.term.satellite:
            self._store_part(part).is_unaccepted = source == self._context.node
        else:
            self.redirect_sender(source)

    def handle_reply(self, reply: m.Reply) -> m.Reply | None:
        """Return what the relay should get of `reply`."""
        self.cancel_search()
        key = reply.relay, isinstance(reply, m.BootReply)
        request = self._pending.get(key)
        if request is None:
            return None
        match request.message, reply:
            case m.BootQuery(nonce=nonce), m.BootReply() if reply.nonce == nonce:
                pass
            case m.Submission(header=header), m.OutcomeReply(outcome=outcome) if (
                header.base_version == outcome.base_version
                and header.payload_digest == outcome.payload_digest
            ):
                pass
            case m.Submission(header=header), m.MissingBytes() if header.has_prefix(
                reply.digest_prefix
            ):
                request.drop_damaged_payload(header)
                is_arriving = self._context.now_us < request.arrival_us
                lost_end = min(reply.end, request.sent_offset) if is_arriving else reply.end
                self._send_parts(request, header, reply.start, lost_end)
                start, end = request.parts.find_missing(reply.start, reply.end)
                return replace(reply, start=start, end=end) if start < end else None
            case _:
                return None
        del self._pending[key]
        if all(other.timeout_us == NEVER_US for other in self._pending.values()):
            self._context.cancel_timers(self._repeat_requests)
        return reply

    def _get_request(self, message: m.Submission | m.BootQuery) -> PendingRequest:
        key = (
            (message.header.relay, False)
            if isinstance(message, m.Submission)
            else (message.relay, True)
        )
        request = self._pending.get(key)
        if request is None or request.message != message:
            request = self._pending[key] = PendingRequest(message)
        return request

    def _store_part(self, part: m.UploadPart) -> PendingRequest:
        request = self._get_request(m.Submission(part.header))
        request.parts.add_part(part.offset, part.data)
        return request

    def _send_parts(
        self, request: PendingRequest, header: m.ContributionHeader, start: int, end: int
    ) -> None:
        context, timing = self._context, self._context.timing
        # An overdue round needs one whole upload, so the most advanced one overtakes the others.
        is_urgent = context.is_round_overdue and request is max(
            self._pending.values(), key=lambda item: item.parts.count_bytes()
        )
        kind: m.TrafficKind = "urgent_upload" if is_urgent else "upload"
        for offset, data in request.parts.iterate_parts(start, end, timing.part_byte_count):
            self.send_message(m.UploadPart(header, offset, data), kind)
            if context.now_us >= request.arrival_us or offset < request.sent_offset:
                request.sent_offset = offset
            request.arrival_us = context.now_us + timing.write_us

    def _await_reply(self, request: PendingRequest, needs_query: bool) -> None:
        context, timing = self._context, self._context.timing
        request.timeout_us = context.now_us + (timing.outcome_timeout_us << request.attempt_count)
        request.attempt_count += 1
        reply_us = context.now_us + timing.failure_timeout_us
        if needs_query:
            self.send_message(request.message, "control", reply_us)
        context.advance_timer(self.search_aggregator, reply_us)
        context.advance_timer(self._repeat_requests, request.timeout_us)

    def _repeat_requests(self) -> None:
        context = self._context
        for request in self._pending.values():
            if request.timeout_us > context.now_us:
                context.advance_timer(self._repeat_requests, request.timeout_us)
            elif request.attempt_count >= MAX_ATTEMPT_COUNT:
                request.timeout_us = NEVER_US
            else:
                self._await_reply(request, needs_query=True)

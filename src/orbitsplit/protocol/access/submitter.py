"""A satellite as the aggregator's client: it finds the aggregator and repeats unanswered requests."""

from dataclasses import dataclass

from orbitsplit.protocol.aggregation.ledger import UNKNOWN
from orbitsplit.protocol.consensus.record import NO_TERM
from orbitsplit.protocol.context import NodeContext
from orbitsplit.protocol.invariants import check_invariant
from orbitsplit.protocol.messages import (
    AggregatorQuery,
    Announcement,
    BootQuery,
    BootReply,
    CancelUpload,
    OutcomeReply,
    Replies,
    Submission,
    UploadPart,
    VersionQuery,
)
from orbitsplit.protocol.network import Network

MAX_ATTEMPT_COUNT = 4  # the relay keeps its contribution, so dropping a request only costs time
QUERIED_NEIGHBOR_COUNT = 3


@dataclass
class PendingRequest:
    message: Submission | BootQuery
    gateway: int | None = None  # another satellite, through which the upload's last part came
    timeout_us: int = 0
    attempt_count: int = 0

    def has_payload(self) -> bool:
        return isinstance(self.message, Submission) and self.message.payload is not None


class Submitter:
    def __init__(self, context: NodeContext, network: Network) -> None:
        self._context = context
        self._network = network
        self._announcement = Announcement(NO_TERM, ())
        self._pending: dict[int, PendingRequest] = {}  # by relay
        self._assemblies: dict[int, tuple[bytes, dict[int, bytes]]] = {}  # by relay
        self._forwarded_digests: dict[int, bytes] = {}  # by relay
        self._next_search_us = 0
        self._search_count = 0

    def handle_announcement(self, announcement: Announcement) -> bool:
        """Return whether `announcement` names a new aggregator, which gets the open requests."""
        if announcement.term <= self._announcement.term:
            return False
        self._announcement = announcement
        for request in self._pending.values():
            request.attempt_count = 0
            self._send_request(request)
        return True

    def handle_redirection(self, source: int, announcement: Announcement) -> None:
        """Search at once if the presumed aggregator has stepped down and knows no later one."""
        if source == announcement.term.satellite == self._announcement.term.satellite:
            self.search_aggregator()

    def redirect_sender(self, source: int) -> None:
        if self._announcement.term != NO_TERM and source != self._context.node:
            self._network.send(source, self._announcement)

    def send_message(self, message: Submission | BootQuery | VersionQuery) -> None:
        """Send `message` once to the last known aggregator."""
        if self._announcement.term == NO_TERM:
            self.search_aggregator()
            return
        is_bulk = isinstance(message, Submission) and message.payload is not None
        self._network.send(
            self._announcement.term.satellite, message, "upload" if is_bulk else "control"
        )

    def search_aggregator(self) -> None:
        """Ask the last known replicas and some neighbors whether they know a later term."""
        context = self._context
        if context.now_us < self._next_search_us:
            return
        self._next_search_us = context.now_us + context.timing.round_trip_us
        neighbors = context.environment.plan.list_neighbors(context.node, context.now_us)
        first = self._search_count * QUERIED_NEIGHBOR_COUNT
        self._search_count += 1
        queried = {
            neighbors[(first + index) % len(neighbors)]
            for index in range(QUERIED_NEIGHBOR_COUNT)
            if neighbors
        }
        self._network.multicast(queried.union(self._announcement.replicas), AggregatorQuery())

    def submit_request(
        self, relay: int, message: Submission | BootQuery, gateway: int | None = None
    ) -> None:
        request, held = PendingRequest(message, gateway), self._pending.get(relay)
        if (
            held
            and isinstance(held.message, Submission)
            and isinstance(message, Submission)
            and held.message.payload is not None
            and held.message.header == message.header
        ):
            return
        self._pending[relay] = request
        self._send_request(request)

    def complete_request(self, reply: OutcomeReply | BootReply) -> bool:
        """Forget the request that `reply` answers. Return whether its relay should get `reply`."""
        relay = reply.relay if isinstance(reply, BootReply) else reply.outcome.relay
        request = self._pending.get(relay)
        if request is None:
            return isinstance(reply, OutcomeReply) and self._complete_forwarded_upload(reply)
        message = request.message
        if isinstance(reply, BootReply):
            is_answer = isinstance(message, BootQuery) and message.nonce == reply.nonce
        else:
            is_answer = (
                isinstance(message, Submission)
                and message.header.base_version == reply.outcome.base_version
                and message.header.payload_digest == reply.outcome.payload_digest
                and not (reply.outcome.reason == UNKNOWN and request.has_payload())
            )
        if is_answer:
            del self._pending[relay]
            if request.gateway is not None:
                self._network.send(request.gateway, Replies((reply,)))
            if not self._pending:
                self._context.cancel_timers(self._repeat_requests)
        return is_answer

    def expect_outcome(self, part: UploadPart) -> None:
        """Accept the outcome from the assembler of `part`, which may have left the relay."""
        self._forwarded_digests[part.header.relay] = part.header.payload_digest

    def _complete_forwarded_upload(self, reply: OutcomeReply) -> bool:
        outcome = reply.outcome
        if outcome.reason == UNKNOWN:
            return False
        return self._forwarded_digests.pop(outcome.relay, None) == outcome.payload_digest

    def assemble_part(self, gateway: int, part: UploadPart) -> None:
        """Collect the parts of an upload, which may come through several gateways."""
        header = part.header
        check_invariant(
            part.offset + len(part.data) <= header.byte_count, "a part ends after its upload"
        )
        digest, parts = self._assemblies.get(header.relay, (b"", {}))
        if digest != header.payload_digest:
            parts = {}
            self._assemblies[header.relay] = (header.payload_digest, parts)
        if len(part.data) > len(parts.get(part.offset, b"")):
            parts[part.offset] = part.data
        pieces, byte_count = [], 0
        for offset in sorted(parts):
            if offset <= byte_count:
                pieces.append(parts[offset][byte_count - offset :])
                byte_count += len(pieces[-1])
        if byte_count == header.byte_count:
            if len(parts) > 1:
                self._context.count_branch("upload_assembled_from_parts")
            del self._assemblies[header.relay]
            submission = Submission(header, b"".join(pieces))
            is_forwarded = gateway != self._context.node
            self.submit_request(header.relay, submission, gateway if is_forwarded else None)

    def cancel_upload(self, message: CancelUpload) -> None:
        header = message.header
        if self._assemblies.get(header.relay, (b"",))[0] == header.payload_digest:
            del self._assemblies[header.relay]

    def _send_request(self, request: PendingRequest) -> None:
        context = self._context
        request.attempt_count += 1
        request.timeout_us = (
            context.now_us + request.attempt_count * context.timing.outcome_timeout_us
        )
        self.send_message(request.message)
        context.advance_timer(self._repeat_requests, request.timeout_us)

    def _repeat_requests(self) -> None:
        context = self._context
        for relay, request in list(self._pending.items()):
            if request.timeout_us > context.now_us:
                context.advance_timer(self._repeat_requests, request.timeout_us)
            elif request.attempt_count >= MAX_ATTEMPT_COUNT:
                del self._pending[relay]
            else:
                self.search_aggregator()
                self._send_request(request)

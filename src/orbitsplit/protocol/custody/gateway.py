"""A carrier's service to the relays in view: answers from its status, downloads and grants.

Transfers are admitted as by any gateway (`access/budget.py`). An upload is granted only with
space in the buffer, and with volume on the outgoing contacts that brings it to the core in time.
"""

from collections.abc import Callable
from typing import Any

from msgspec.structs import replace

from orbitsplit.protocol import messages as m
from orbitsplit.protocol.access.budget import Booking, Budget, WaitingRelay, rank_relay
from orbitsplit.protocol.access.download_server import PART_HEADER_BYTE_COUNT
from orbitsplit.protocol.access.gateway import MAX_REPEAT_COUNT
from orbitsplit.protocol.context import NodeContext
from orbitsplit.protocol.custody.buffer import Buffer
from orbitsplit.protocol.custody.distributor import Distributor
from orbitsplit.protocol.custody.forwarder import Forwarder
from orbitsplit.protocol.custody.partial_sums import split_payload
from orbitsplit.protocol.custody.reservations import count_reserved_bytes, has_small_buffers
from orbitsplit.protocol.timing import compute_receipt_us
from orbitsplit.units import NEVER_US, round_up

DOWNLOAD_MARGIN_FACTOR = 1.25  # for the control messages and lost frames on a slow link


class CarrierGateway:
    def __init__(
        self,
        context: NodeContext,
        buffer: Buffer,
        distributor: Distributor,
        forwarder: Forwarder,
        schedule_forwarding: Callable[[], None],
    ) -> None:
        self._context = context
        self._buffer = buffer
        self._distributor = distributor
        self._forwarder = forwarder
        self._schedule_forwarding = schedule_forwarding
        self._uplink: Budget[m.UploadRequest] = Budget(context, is_upload=True)
        self._downlink: Budget[m.DownloadRequest] = Budget(context, is_upload=False)
        self._queries: dict[int, m.StatusQuery] = {}  # by node, until the reply or the pass's end
        self._loss_counts: dict[int, int] = {}  # by node
        self._first_uploads: dict[int, m.ContributionHeader] = {}  # by node, that it has granted
        self._prefetches: set[int] = set()  # the nodes whose last download was one
        self._sent_version = -1  # the latest that fitted a pass

    def announce_restart(self) -> None:
        """Tell each relay in view to repeat its query."""
        context, environment = self._context, self._context.environment
        for relay in range(environment.relays.count):
            if self._has_downlink(node := environment.node_table.get_relay_node(relay)):
                context.send(node, m.StatusQuery(None, 0, 0))

    def handle_message(self, node: int, message: m.LinkMessage) -> None:
        self._loss_counts.pop(node, None)
        match message:
            case m.StatusQuery():
                self._queries[node] = message
                self._answer_query(node)
            case m.DownloadRequest() if not self._is_answered(node, message):
                self._add_request(self._downlink, node, message)
            case m.CustodyRequest():
                self._forwarder.update_routes(message.status_us, message.silent_stations)
                self._add_request(self._uplink, node, message)
            case m.CancelRequest():
                self._uplink.waiting.pop(node, None)
                self._downlink.waiting.pop(node, None)
            case m.UploadPart(header=header, offset=start, data=data):
                is_summable = self._first_uploads.get(node) == header
                bundles = split_payload(self._context.environment, header, start, data, is_summable)
                self._store_bundles(node, bundles, start, start + len(data))
            case m.Submission(header=header):
                self._store_bundles(node, [m.Bundle(header, 0, b"", True)], 0, header.byte_count)

    def handle_undelivered(self, node: int, message: m.LinkMessage) -> None:
        """Repeat a lost reply, and a status in each tick of an outage. The relay repeats a download."""
        context = self._context
        loss_count = self._loss_counts[node] = self._loss_counts.get(node, 0) + 1
        if isinstance(message, m.VersionPart):
            self._downlink.cancel_booking(node)
        elif loss_count <= MAX_REPEAT_COUNT and self._has_downlink(node):
            context.send(node, message)
        elif isinstance(message, m.StatusReply):  # Any reply makes the relay repeat its query.
            self._queries.setdefault(node, m.StatusQuery(None, 0, 0))
            context.advance_timer(self._answer_queries, context.now_us + context.timing.tick_us)

    def _answer_queries(self) -> None:
        for node in list(self._queries):
            self._answer_query(node)

    def handle_status(self) -> None:
        self._answer_queries()
        self._replace_download()
        if self._downlink.waiting:
            self._context.set_timer(self._serve_relays, self._context.now_us)

    def handle_space(self) -> None:
        if self._uplink.waiting:
            self._context.set_timer(self._serve_relays, self._context.now_us)

    def _is_answered(self, node: int, request: m.DownloadRequest) -> bool:
        """Return whether the link is still carrying a version that suits `request`."""
        context, booking = self._context, self._downlink.bookings.get(node)
        return (
            booking is not None
            and context.now_us < booking.pass_end_us
            and booking.version >= request.minimum_version
            and context.device.is_transmitting(node)
        )

    def _has_downlink(self, node: int) -> bool:
        context = self._context
        return context.environment.plan.get_contact(context.node, node, context.now_us) is not None

    def _answer_query(self, node: int) -> None:
        context, query, reader = self._context, self._queries[node], self._distributor.reader
        if not self._has_downlink(node):
            del self._queries[node]
            return
        if reader is None:
            return
        status, version = reader.status, self._distributor.version
        outcome = reader.find_outcome(query.header) if query.header else None
        if outcome or status.confirmed_us >= query.confirmed_us or version >= query.minimum_version:
            del self._queries[node]
            relay = context.environment.node_table.get_relay_index(node)
            base = reader.get_recorded_base(relay)
            reply_type = m.OpenBaseReply if reader.get_closed_base(relay) < base else m.StatusReply
            answer = (status.confirmed_us, status.latest.number, base, outcome, version)
            context.send(node, reply_type(*answer, status.silent_stations))

    def _store_bundles(self, node: int, bundles: list[m.Bundle], start: int, end: int) -> None:
        """The receipt is sent after the sync. Without space, there is none."""
        context, buffer = self._context, self._buffer
        if bundles and all(map(buffer.add_bundle, bundles)):
            queued_count = buffer.byte_count - len(bundles[-1].data)
            arrival_us = self._forwarder.estimate_arrival_us(context.now_us, max(queued_count, 0))
            digest_prefix = bundles[0].header.payload_digest[: m.DIGEST_PREFIX_BYTE_COUNT]
            context.send(node, m.PendingReceipt(digest_prefix, start, end, arrival_us))
        self._schedule_forwarding()

    def _add_request(self, budget: Budget[Any], node: int, request: Any) -> None:
        context = self._context
        if (contact := budget.get_relay_pass(node)) is None:
            return
        end_us = contact.end_us
        if budget is self._uplink:  # The receipt must reach the relay too.
            end_us -= compute_receipt_us(context.environment.scenario, context.timing)
        relay = WaitingRelay(node, request, context.now_us, contact.kbit_s, end_us)
        if (previous := budget.waiting.get(node)) and previous.pass_end_us == end_us:
            relay.arrived_us = previous.arrived_us
        policies = context.environment.get_phase(self._distributor.version).policies
        relay.rank = rank_relay(context.environment, policies, relay, self._downlink.byte_count)
        budget.waiting[node] = relay
        context.set_timer(self._serve_relays, context.now_us)

    def _serve_relays(self) -> None:
        context = self._context
        for sender in self._uplink.iterate_waiting():
            if not self._admit_upload(sender):
                break
            del self._uplink.waiting[sender.node]
        for is_prefetch in (False, True):  # An idle relay cannot train until it is served.
            for receiver in self._downlink.iterate_waiting():
                if receiver.request.is_prefetch == is_prefetch:
                    self._start_download(receiver)
        for budget in (self._uplink, self._downlink):
            if budget.waiting and budget.is_full():
                poll_us = context.timing.poll_us  # Uploads arrive then, so the slot is shared.
                refill_us = max(budget.get_refill_us() // poll_us * poll_us, context.now_us + 1)
                context.advance_timer(self._serve_relays, round_up(refill_us, poll_us))

    def _start_download(self, relay: WaitingRelay[m.DownloadRequest]) -> None:
        if (part := self._distributor.create_part(relay.request)) is None:
            return
        del self._downlink.waiting[relay.node]
        self._prefetches.discard(relay.node)
        if relay.request.is_prefetch:
            self._prefetches.add(relay.node)
        booking = self._plan_download(relay, part)
        latest = self._distributor.create_part(replace(relay.request, partial_version=-1))
        if latest and latest.version > part.version:
            whole = self._plan_download(relay, latest)
            max_staleness = self._context.environment.scenario.round.get_max_staleness()
            is_rest_first = (
                2 * len(part.data) < len(latest.data)
                and latest.version - part.version < max_staleness
                and self._fits_after(whole, booking)
            )
            if not (whole.rest_us or is_rest_first):
                part, booking = latest, whole
        if booking.byte_count:
            self._send_version(relay.node, part, booking)

    def _replace_download(self) -> None:
        """Send the latest version in place of a prefetch, if it fits the pass only that way.

        P4's rule 4 needs one relay, so only the download with the longest rest is replaced. An idle
        relay's would then miss rule 5.
        """
        context, downlink, now_us = self._context, self._downlink, self._context.now_us
        bookings = [item for item in downlink.bookings.items() if item[1].end_us > now_us]
        if not bookings or (version := self._distributor.version) <= self._sent_version:
            return
        request = m.DownloadRequest(0, version, -1, 0)
        if (part := self._distributor.create_part(request)) is None:
            return
        for node, running in sorted(bookings, key=lambda item: -item[1].end_us):
            is_running = node not in downlink.waiting and context.device.is_transmitting(node)
            if not (is_running and node in self._prefetches):
                continue
            relay = WaitingRelay(node, request, now_us, running.kbit_s, running.pass_end_us)
            booking = self._plan_download(relay, part)
            has_slack = booking.end_us + context.timing.pass_window_us // 16 < running.pass_end_us
            if has_slack and not self._fits_after(booking, running):
                context.count_branch("superseded_download_replaced")
                self._send_version(node, part, booking)
                return

    def _plan_download(
        self, relay: WaitingRelay[m.DownloadRequest], part: m.VersionPart
    ) -> Booking:
        byte_count = len(part.data) + PART_HEADER_BYTE_COUNT
        return self._downlink.plan_transfer(relay, part.version, byte_count, is_urgent=False)

    def _fits_after(self, booking: Booking, earlier: Booking) -> bool:
        """Return whether `booking` would fit its pass if the relay requested it after `earlier`."""
        context = self._context
        duration_us = (booking.end_us - context.now_us) * DOWNLOAD_MARGIN_FACTOR
        return earlier.end_us + 2 * context.timing.tick_us + duration_us <= booking.pass_end_us

    def _send_version(self, node: int, part: m.VersionPart, booking: Booking) -> None:
        self._downlink.book_transfer(node, booking)
        self._context.send(node, part, "version")
        if not booking.rest_us:
            self._sent_version = max(self._sent_version, part.version)

    def _find_collection_end_us(self, relay: WaitingRelay[Any]) -> int:
        """Return when `relay` may take the buffer's last space.

        A region's requests arrive one by one, so the lowest relay would win every pass.
        """
        header, has_space = relay.request.header, self._buffer.has_space
        is_last = not has_space(header.relay, 2 * header.byte_count)
        if not (is_last and has_space(header.relay, 1) and relay.request.last_served_us >= 0):
            return 0
        return relay.arrived_us + self._context.timing.poll_us

    def _admit_upload(self, relay: WaitingRelay[Any]) -> bool:
        """Grant or defer the upload. Return False if the queue waits for space that is near."""
        context, buffer, request = self._context, self._buffer, relay.request
        header, timing, reader = request.header, context.timing, self._distributor.reader
        if reader and reader.find_outcome(header):
            context.count_branch("outcome_before_upload")
            self._queries[relay.node] = m.StatusQuery(header, NEVER_US, NEVER_US)
            self._answer_query(relay.node)
            return True
        booking = self._uplink.plan_transfer(
            relay, header.base_version, header.byte_count - request.offset, is_urgent=False
        )
        digest_prefix = header.payload_digest[: m.DIGEST_PREFIX_BYTE_COUNT]
        queued_count = buffer.byte_count + buffer.count_booked_bytes(header.relay)
        size = context.environment.get_routes().byte_counts["up"]
        queued_count += max(booking.byte_count - 1, 0) // size * size  # ahead of its last bundle
        stored_us = booking.end_us + timing.poll_us
        arrival_us = self._forwarder.estimate_arrival_us(stored_us, queued_count)
        space_us, reserved_count = 0, 0
        if has_small_buffers(context.environment):
            if (collected_us := self._find_collection_end_us(relay)) > context.now_us:
                context.advance_timer(self._serve_relays, collected_us)
                return False
            space_us = self._forwarder.find_space_us()
            reserved_count = count_reserved_bytes(context, reader, request, space_us)
        if not buffer.make_space(header.relay, booking.byte_count + reserved_count):
            context.count_branch("grant_waits_for_space")
            space_us = space_us or self._forwarder.find_space_us()
            if space_us < min(relay.pass_end_us, context.now_us + timing.pass_window_us // 4):
                context.advance_timer(self._serve_relays, space_us)
                return False
            context.send(relay.node, m.UploadDeferred(digest_prefix, space_us, 0))
        elif not booking.byte_count:
            context.send(relay.node, m.UploadDeferred(digest_prefix, NEVER_US, 0))
        elif arrival_us > request.deadline_us:
            context.count_branch("grant_lacks_volume")
            retry_us = NEVER_US if arrival_us == NEVER_US else 0
            context.send(relay.node, m.UploadDeferred(digest_prefix, retry_us, arrival_us))
        else:
            self._uplink.book_transfer(relay.node, booking)
            expiry_us = 2 * booking.end_us - context.now_us + timing.tick_us
            buffer.book_space(header.relay, booking.byte_count, expiry_us)
            self._first_uploads.pop(relay.node, None)
            if request.is_first:
                self._first_uploads[relay.node] = header
            grant = m.UploadGrant(digest_prefix, booking.byte_count, booking.end_us)
            context.send(relay.node, grant)
        return True

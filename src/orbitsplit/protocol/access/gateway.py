"""The gateway role: fair admission of the relays under this satellite.

Whole transfers are granted in the admission policy's order, and only a little ahead of the
shared budget, so that a relay that asks later but has waited longer can still go first. A
transfer that cannot finish within the pass is granted in part and resumes at the next gateway.
A transfer that P4 needs can go ahead of that order (`urgency.py`).

When the uplink is the bottleneck, downloads are held back until the upload that will follow can
be taken. A relay that must wait then waits before it trains, and trains on a later version.

Busy relays send prefetch requests, so that a commit reaches the ground even while every relay is
busy. A contended downlink serves one of them, and each relay whose work is stale. A long download
counts as such a request for the next version.
"""

import bisect
from collections import deque
from functools import partial
from itertools import chain
from typing import Any

from msgspec.structs import replace

from orbitsplit.protocol import messages as m
from orbitsplit.protocol.access.budget import Booking, Budget, Request, WaitingRelay, rank_relay
from orbitsplit.protocol.access.download_server import DownloadServer
from orbitsplit.protocol.access.submitter import Submitter
from orbitsplit.protocol.access.urgency import (
    choose_urgent_relay,
    is_download_on_time,
    is_upload_on_time,
)
from orbitsplit.protocol.access.version_cache import VersionCache
from orbitsplit.protocol.consensus.record import Outcome
from orbitsplit.protocol.context import NodeContext
from orbitsplit.protocol.policies import Policies
from orbitsplit.protocol.round_deadline import RoundDeadline
from orbitsplit.protocol.timing import get_max_latency_us
from orbitsplit.units import compute_transmission_us

MAX_REPEAT_COUNT = 2  # of lost messages to a relay, until it is heard from


class Gateway:
    def __init__(self, context: NodeContext, submitter: Submitter) -> None:
        self._context = context
        self._submitter = submitter
        self._environment = context.environment
        self._uplink: Budget[m.UploadRequest] = Budget(context, is_upload=True)
        self._downlink: Budget[m.DownloadRequest] = Budget(context, is_upload=False)
        self._cache = VersionCache(context, submitter)
        self._server = DownloadServer(context, self._cache, self._downlink)
        self._expected_uploads_us: deque[int] = deque()  # from relays that are training
        self._upload_due_us: dict[int, int] = {}  # by node, when its granted upload must have begun
        self._loss_counts: dict[int, int] = {}  # by node
        self._outcomes: dict[int, tuple[Outcome, int]] = {}  # by node, until no query can cross it
        self._prefetches: dict[int, WaitingRelay[m.DownloadRequest]] = {}
        self._known_version = -1  # the latest known to exist; a fork changes admission by version
        latency_us = get_max_latency_us(self._environment.scenario, "relay")
        timeout_us = (MAX_REPEAT_COUNT + 1) * context.timing.link_timeout_us
        self._grant_timeout_us = timeout_us + 2 * latency_us

    def handle_message(self, node: int, message: m.RelayMessage) -> None:
        self._postpone_eviction()
        self._loss_counts.pop(node, None)
        match message:
            case m.DownloadRequest():
                if self._server.is_answered(node, message):
                    return
                self._prefetches.pop(node, None)
                previous = None if message.is_prefetch else self._pop_request(node)
                self._add_request(node, message, previous)
            case m.UploadRequest():
                self._add_request(node, message, self._pop_request(node))
            case m.CancelRequest():
                self._pop_request(node)
            case m.UploadPart(header=header) if self._cache.is_stale(header.base_version):
                # Each refusal would preempt the relay's download of the next version.
                if message.offset + len(message.data) == header.byte_count:
                    self._submitter.submit_request(m.Submission(header))
            case m.UploadPart():
                self._submitter.submit_part(message)
            case m.Submission():
                self._submitter.submit_request(message)
            case m.BootQuery():
                self._pop_request(node)
                self._submitter.submit_request(message)

    def handle_undelivered(self, node: int, message: m.GatewayMessage) -> None:
        """Repeat a lost message, because the relay would notice only at its request's timeout."""
        if not isinstance(message, m.VersionPart):
            if self._record_loss(node):
                self._context.send(node, message)
        elif node in self._server.downloads:  # Otherwise an earlier segment has reported the loss.
            self._repeat_download(node, message.version, message.offset)

    def handle_replies(self, replies: m.Replies) -> None:
        context, plan = self._context, self._environment.plan
        for reply in replies.replies:
            node = self._environment.node_table.get_relay_node(reply.relay)
            message = self._submitter.handle_reply(reply)
            contact = plan.get_contact(context.node, node, context.now_us)
            if message and contact and not self._is_reply_crossing(node, message, contact.kbit_s):
                context.send(node, message)

    def handle_version(self, reply: m.VersionReply) -> None:
        self._postpone_eviction()
        self._observe_version(reply.info.number)
        self._cache.add_reply(reply)
        for download in self._server.downloads.values():
            self._server.send_available_bytes(download)
        self._context.set_timer(self._serve_relays, self._context.now_us)

    def restart_version_query(self) -> None:
        self._cache.restart_query()
        if self._downlink.waiting or self._uplink.waiting or self._prefetches:
            self._context.set_timer(self._serve_relays, self._context.now_us)

    def _record_loss(self, node: int) -> bool:
        """Count a lost message to `node`, and return whether to repeat it."""
        context = self._context
        loss_count = self._loss_counts[node] = self._loss_counts.get(node, 0) + 1
        contact = self._environment.plan.get_contact(context.node, node, context.now_us)
        return loss_count <= MAX_REPEAT_COUNT and contact is not None

    def _repeat_download(self, node: int, number: int, offset: int) -> None:
        request = self._server.remove_download(node).relay.request
        if self._record_loss(node):
            request = replace(request, partial_version=number, offset=offset)
            if request.is_prefetch or node not in self._downlink.waiting:
                self._add_request(node, request)
        if self._prefetches or self._downlink.waiting:
            self._context.set_timer(self._serve_relays, self._context.now_us)

    def _is_reply_crossing(self, node: int, reply: m.Reply, kbit_s: float) -> bool:
        """A query that crossed its outcome needs no second one, which would preempt a download."""
        if not isinstance(reply, m.OutcomeReply):
            return False
        now_us, (outcome, until_us) = self._context.now_us, self._outcomes.get(node, (None, 0))
        if outcome == reply.outcome and now_us < until_us:
            return True
        end_us = now_us + compute_transmission_us(3 * m.measure_message(reply), kbit_s)
        self._outcomes[node] = (reply.outcome, end_us + self._context.timing.link_timeout_us)
        return False

    def _get_queue(self, request: m.DownloadRequest | m.UploadRequest) -> dict[int, Any]:
        if isinstance(request, m.UploadRequest):
            return self._uplink.waiting
        return self._prefetches if request.is_prefetch else self._downlink.waiting

    def _pop_request(self, node: int) -> WaitingRelay[Any] | None:
        return self._uplink.waiting.pop(node, None) or self._downlink.waiting.pop(node, None)

    def _postpone_eviction(self) -> None:
        context = self._context
        context.set_timer(self._evict_versions, context.now_us + context.timing.pass_window_us)

    def _evict_versions(self) -> None:
        """Free the memory of a satellite that has left its relays. It may not return for hours."""
        self._cache.evict_versions()
        self._server.downloads.clear()
        self._uplink.clear_bookings()
        self._downlink.clear_bookings()
        self._upload_due_us.clear()
        self._outcomes.clear()
        self._expected_uploads_us.clear()

    def _add_request(
        self, node: int, request: Request, previous: WaitingRelay[Any] | None = None
    ) -> None:
        context, is_upload = self._context, isinstance(request, m.UploadRequest)
        budget: Budget[Any] = self._uplink if is_upload else self._downlink
        contact = budget.get_relay_pass(node)
        if contact is None:
            return
        relay = WaitingRelay(node, request, context.now_us, contact.kbit_s, contact.end_us)
        if previous and previous.request == request and previous.pass_end_us == contact.end_us:
            relay.arrived_us = previous.arrived_us
        if (
            isinstance(request, m.UploadRequest)
            and request.header.base_version > self._known_version
        ):
            self._observe_version(request.header.base_version)
        self._update_rank(relay)
        self._get_queue(request)[node] = relay
        context.set_timer(self._serve_relays, context.now_us)

    def _observe_version(self, number: int) -> None:
        policies = self._get_policies()
        self._known_version = max(self._known_version, number)
        if self._get_policies() is not policies:
            for budget in (self._uplink, self._downlink):
                for relay in budget.waiting.values():
                    self._update_rank(relay)

    def _get_policies(self) -> Policies:
        return self._environment.get_phase(self._known_version).policies

    def _update_rank(self, relay: WaitingRelay[Any]) -> None:
        byte_count = self._downlink.byte_count
        relay.rank = rank_relay(self._environment, self._get_policies(), relay, byte_count)

    def _serve_relays(self) -> None:
        context, cache, now_us = self._context, self._cache, self._context.now_us
        needs_version = False
        uplink, downlink = self._uplink, self._downlink
        uplink.settling_node = downlink.settling_node = None
        if self._upload_due_us:
            self._cancel_unused_grants()
        if uplink.waiting:
            reserved = self._reserve_last_upload() if self._submitter.is_gateway_slow() else None
            self._serve_urgent_upload()
            for sender in uplink.iterate_waiting():
                if sender is reserved:
                    continue
                # On an uncontended link, a stale upload would delay no other.
                if self._is_staleness_known(sender) or not uplink.is_contended(sender.kbit_s):
                    self._grant_upload(sender)
                    self._serve_urgent_upload()
                else:
                    needs_version = True
        if downlink.waiting or self._prefetches:
            self._serve_urgent_download()
            served_us = sorted(relay.request.last_served_us for relay in uplink.waiting.values())
            for receiver in downlink.iterate_waiting():
                if not cache.can_serve(receiver.request):
                    needs_version = True
                elif self._is_uplink_oversubscribed(receiver.request, served_us):
                    context.advance_timer(self._serve_relays, now_us + context.timing.tick_us // 2)
                    break
                else:
                    self._start_download(receiver)
                    self._serve_urgent_download()
        for budget in (uplink, downlink):
            if budget.waiting and budget.is_full():
                context.advance_timer(self._serve_relays, budget.get_refill_us())
        if uplink.waiting:
            self._schedule_grant_check()
        if self._prefetches:
            needs_version |= self._serve_prefetches()
        if needs_version or (self._server.downloads and not cache.is_complete(cache.latest)):
            cache.query_version(self._find_minimum_version())
            context.advance_timer(self._serve_relays, cache.next_query_us)

    def _find_minimum_version(self) -> int:
        """Return the lowest version that a relay needs if all are subscribers, and else 0."""
        requests = [relay.request for relay in self._downlink.waiting.values()]
        has_other_work = self._uplink.waiting or self._prefetches
        if has_other_work or not all(isinstance(item, m.VersionSubscription) for item in requests):
            return 0
        if not self._cache.is_complete(self._cache.latest):
            return 0
        return min((item.minimum_version for item in requests), default=0)

    def _cancel_unused_grants(self) -> None:
        """Free the booking of a relay that has failed, has left, or never got its grant."""
        context, uplink = self._context, self._uplink
        for node, due_us in list(self._upload_due_us.items()):
            if uplink.bookings[node].end_us <= context.now_us + context.timing.link_timeout_us:
                del self._upload_due_us[node]
            elif due_us <= context.now_us and not (
                context.device.is_receiving(node) or context.device.is_transmitting(node)
            ):
                context.count_branch("unused_grant_cancelled")
                del self._upload_due_us[node]
                uplink.release_booking(node)

    def _schedule_grant_check(self) -> None:
        context = self._context
        for node, due_us in self._upload_due_us.items():
            check_us = (
                due_us if due_us > context.now_us else context.now_us + context.timing.poll_us
            )
            if check_us < self._uplink.bookings[node].end_us - context.timing.poll_us:
                context.advance_timer(self._serve_relays, check_us)

    def _reserve_last_upload(self) -> WaitingRelay[m.UploadRequest] | None:
        """Return the relay with the last pass if it must wait, because uploads outlast their bookings.

        If the rate returns late, those use it in turn, each until its pass ends, and none may
        complete. So this relay preempts them, at the last time at which its upload fits its pass.
        """
        context, uplink, poll_us = self._context, self._uplink, self._context.timing.poll_us
        relay = max(uplink.waiting.values(), key=lambda item: item.pass_end_us)
        running = [
            item for node, item in uplink.bookings.items() if context.device.is_receiving(node)
        ]
        is_delayed = any(item.end_us + poll_us < context.now_us for item in running)
        if not is_delayed or any(item.pass_end_us >= relay.pass_end_us for item in running):
            return None
        rest_count = relay.request.header.byte_count - relay.request.offset
        slack_us = relay.pass_end_us - uplink.plan_ideal_transfer(relay, rest_count).end_us
        if slack_us > poll_us:
            context.advance_timer(
                self._serve_relays, context.now_us + min(slack_us - poll_us, poll_us)
            )
            return relay
        context.count_branch("reserved_upload_granted")
        self._grant_upload(relay, is_urgent=True, is_uplink_slowed=True)
        return None

    def _is_staleness_known(self, relay: WaitingRelay[m.UploadRequest]) -> bool:
        known_until_us = max(self._cache.current_until_us, relay.request.fresh_until_us)
        return self._context.now_us < known_until_us

    def _serve_urgent_upload(self) -> None:
        context, cache, uplink = self._context, self._cache, self._uplink
        if not uplink.waiting:
            return
        closed_us, oldest_base = cache.get_closed_us(), cache.latest - cache.max_staleness
        overdue_us = RoundDeadline(closed_us, context.timing.pass_window_us).overdue_us

        def is_for_open_round(booking: Booking) -> bool:
            start_us = context.now_us if booking.rest_us else closed_us
            return booking.end_us > start_us and booking.version >= oldest_base

        if relay := choose_urgent_relay(
            uplink,
            is_for_open_round,
            uplink.waiting.values(),
            self._plan_ideal_upload,
            self._plan_upload,
            partial(is_upload_on_time, context, overdue_us),
            context,
        ):
            self._grant_upload(relay, is_urgent=True)

    def _plan_ideal_upload(self, relay: WaitingRelay[m.UploadRequest]) -> Booking | None:
        header = relay.request.header
        if (
            self._uplink.is_contending(relay)
            and self._is_staleness_known(relay)
            and not self._cache.is_stale(header.base_version)
        ):
            return self._uplink.plan_ideal_transfer(relay, header.byte_count - relay.request.offset)
        return None

    def _serve_urgent_download(self) -> None:
        context, cache, downlink = self._context, self._cache, self._downlink
        if not (downlink.waiting or self._prefetches) or context.now_us >= cache.current_until_us:
            return
        if relay := choose_urgent_relay(
            downlink,
            lambda booking: booking.version == cache.latest,
            chain(downlink.waiting.values(), self._prefetches.values()),
            self._plan_ideal_download,
            self._server.plan_download,
            partial(is_download_on_time, context, cache.get_closed_us()),
            context,
        ):
            self._start_download(relay, is_urgent=True)

    def _plan_ideal_download(self, relay: WaitingRelay[m.DownloadRequest]) -> Booking | None:
        if not (self._downlink.is_contending(relay) and self._cache.can_serve(relay.request)):
            return None
        if self._server.find_start_us(relay) > self._context.now_us:
            self._downlink.settling_node = None  # Another relay's download can end that wait.
            return None
        byte_count = self._server.count_missing_bytes(relay.request, self._cache.latest)
        return self._downlink.plan_ideal_transfer(relay, byte_count)

    def _serve_prefetches(self) -> bool:
        """Serve the fastest relays until one gets the whole version. Return whether to query."""
        context, cache, downlink = self._context, self._cache, self._downlink
        relays = [
            relay for relay in self._prefetches.values() if relay.pass_end_us > context.now_us
        ]
        self._prefetches = {relay.node: relay for relay in relays}
        if context.now_us >= cache.current_until_us:
            return bool(relays)
        size = downlink.byte_count
        relays.sort(key=lambda relay: ((size - relay.request.offset) / relay.kbit_s, relay.node))
        for relay in relays:
            if (
                cache.delivered >= cache.latest
                and not cache.is_stale(relay.request.minimum_version - 1)
                and downlink.is_contended(relay.kbit_s)
            ):
                continue
            if downlink.is_full():
                context.advance_timer(self._serve_relays, downlink.get_refill_us())
                break
            if cache.can_serve(relay.request):
                self._start_download(relay)
        if self._prefetches:
            context.advance_timer(self._serve_relays, cache.current_until_us)
        return False

    def _plan_upload(self, relay: WaitingRelay[m.UploadRequest], is_urgent: bool) -> Booking:
        header = relay.request.header
        rest_count = header.byte_count - relay.request.offset
        return self._uplink.plan_transfer(relay, header.base_version, rest_count, is_urgent)

    def _grant_upload(
        self,
        relay: WaitingRelay[m.UploadRequest],
        is_urgent: bool = False,
        is_uplink_slowed: bool = False,
    ) -> None:
        header = relay.request.header
        del self._uplink.waiting[relay.node]
        if self._cache.is_stale(header.base_version):
            # Only the aggregator refuses, but it needs no payload for that.
            self._context.count_branch("stale_before_upload")
            self._submitter.submit_request(m.Submission(header))
            return
        booking = self._plan_upload(relay, is_urgent)
        booking.is_urgent |= is_uplink_slowed  # Its bookings do not show the uploads to preempt.
        if booking.byte_count:
            self._uplink.book_transfer(relay.node, booking)
            digest_prefix = header.payload_digest[: m.DIGEST_PREFIX_BYTE_COUNT]
            grant = m.UploadGrant(
                digest_prefix, booking.byte_count, booking.end_us, booking.is_urgent
            )
            self._context.send(relay.node, grant)
            self._upload_due_us[relay.node] = self._context.now_us + self._grant_timeout_us

    def _is_uplink_oversubscribed(self, request: m.DownloadRequest, served_us: list[int]) -> bool:
        """Ignore the uploads of relays that were served over W after the sender of `request`.

        Relays that prefetch train without a request, and could otherwise fill the uplink for ever.
        `served_us` has the `last_served_us` of each waiting upload, in ascending order.
        """
        if not self._get_policies().is_just_in_time:
            return False
        now_us, timing = self._context.now_us, self._context.timing
        expected = self._expected_uploads_us
        while expected and expected[0] <= now_us:
            expected.popleft()
        backlog_us = self._uplink.estimate_backlog_us()
        waiting_count = bisect.bisect(served_us, request.last_served_us + timing.pass_window_us)
        backlog_us += (len(expected) + waiting_count) * self._uplink.transfer_us
        return backlog_us > timing.training_us + 4 * timing.tick_us

    def _start_download(
        self, relay: WaitingRelay[m.DownloadRequest], is_urgent: bool = False
    ) -> None:
        """Move `relay` from its queue to the downlink, unless it must wait for an earlier version."""
        context, request = self._context, relay.request
        if (start_us := self._server.find_start_us(relay)) > context.now_us:
            context.advance_timer(self._serve_relays, start_us)
            return
        del self._get_queue(request)[relay.node]
        if not (download := self._server.start_download(relay, is_urgent)):
            return
        if request.is_prefetch:
            context.count_branch("version_prefetched")
        else:
            self._expected_uploads_us.append(download.finish_us + context.timing.training_us)
        if download.duration_us > context.timing.tick_us:  # The next version may commit meanwhile.
            prefetch = m.DownloadRequest(request.last_served_us, download.number + 1, -1, 0, True)
            self._add_request(relay.node, prefetch)
            if self._cache.can_serve(prefetch):
                self._downlink.settling_node = None

"""The versions on their way from a gateway to its relays, at most one for each relay.

A gateway that rises later gets only the latest version. If the relay's next pass is too short for a
whole one, that pass's gateway also gets the version of a download that outlasts this pass.
"""

from dataclasses import dataclass

from orbitsplit.protocol.access.budget import Booking, Budget, WaitingRelay
from orbitsplit.protocol.access.version_cache import CachedVersion, VersionCache
from orbitsplit.protocol.context import NodeContext
from orbitsplit.protocol.messages import DownloadRequest, TrafficKind, VersionPart
from orbitsplit.units import compute_transmission_us

PART_HEADER_BYTE_COUNT = 192  # at most


@dataclass
class RunningDownload:
    relay: WaitingRelay[DownloadRequest]
    number: int
    version: CachedVersion
    next_version_us: int
    start: int
    end: int  # of the bytes that the link has been given
    started_us: int
    finish_us: int  # as booked; a slow or lossy link takes longer
    duration_us: int  # if the pass had no end
    is_urgent: bool


class DownloadServer:
    def __init__(
        self, context: NodeContext, cache: VersionCache, downlink: Budget[DownloadRequest]
    ) -> None:
        self._context = context
        self._cache = cache
        self._downlink = downlink
        self.downloads: dict[int, RunningDownload] = {}  # by node
        # By node, the version of a download that outlasts its pass, and a time before the next pass.
        self._unfinished: dict[int, tuple[CachedVersion, int]] = {}
        self._forwarded = (-1, -1)  # the last such version's number, and its gateway

    def plan_download(self, relay: WaitingRelay[DownloadRequest], is_urgent: bool) -> Booking:
        """Only a download that is not urgent may resume an earlier version than the latest."""
        cache, request = self._cache, relay.request
        number = request.partial_version
        if is_urgent or number < request.minimum_version or not cache.can_complete(number):
            number = cache.latest
        rest_count = self.count_missing_bytes(request, number)
        return self._downlink.plan_transfer(relay, number, rest_count, is_urgent)

    def count_missing_bytes(self, request: DownloadRequest, number: int) -> int:
        byte_count = self._cache.versions[number].byte_count + PART_HEADER_BYTE_COUNT
        return byte_count - _get_offset(request, number)

    def start_download(
        self, relay: WaitingRelay[DownloadRequest], is_urgent: bool
    ) -> RunningDownload | None:
        """Send the version's whole rest. Return None if the pass is booked."""
        context, cache, booking = self._context, self._cache, self.plan_download(relay, is_urgent)
        if not booking.byte_count:
            return None
        self._downlink.book_transfer(relay.node, booking)
        number, version = booking.version, cache.versions[booking.version]
        offset = _get_offset(relay.request, number)
        duration_us = self._compute_duration_us(relay, booking.byte_count) + booking.rest_us
        if not booking.rest_us:
            cache.delivered = max(cache.delivered, number)
        elif duration_us > context.timing.tick_us:
            self._unfinished[relay.node] = version, relay.pass_end_us - 1
            context.advance_timer(self._forward_unfinished, context.now_us)
        is_scheduled = number == cache.latest and not cache.is_subscribed
        self.downloads[relay.node] = download = RunningDownload(
            relay, number, version, cache.current_until_us if is_scheduled else 0,
            offset, offset, context.now_us, booking.end_us, duration_us, booking.is_urgent,
        )  # fmt: skip
        self.send_available_bytes(download)
        return download

    def _forward_unfinished(self) -> None:
        """Send the version of each unfinished download just before its relay's next pass."""
        context, plan, timing = self._context, self._context.environment.plan, self._context.timing
        for node, (version, after_us) in sorted(self._unfinished.items()):
            relay = context.environment.node_table.get_relay_index(node)
            rise_us = plan.find_next_rise_us(relay, after_us)
            if context.now_us < rise_us - timing.round_trip_us:
                context.advance_timer(self._forward_unfinished, rise_us - timing.round_trip_us)
            elif uplinks := plan.list_relay_contacts(relay, rise_us):
                del self._unfinished[node]
                for uplink in uplinks:
                    self._forward_version(version, uplink.destination, node, rise_us)
            else:  # The search for the next pass continues from there.
                self._unfinished[node] = version, rise_us
                context.advance_timer(self._forward_unfinished, context.now_us)

    def _forward_version(
        self, version: CachedVersion, gateway: int, node: int, rise_us: int
    ) -> None:
        context, forwarded = self._context, (version.info.number, gateway)
        if contact := self._downlink.get_pass(gateway, node, rise_us):
            # The second header's worth is for the request and an outcome.
            byte_count = version.byte_count + 2 * PART_HEADER_BYTE_COUNT
            duration_us = compute_transmission_us(byte_count, contact.kbit_s)
            is_short = rise_us + duration_us + context.timing.tick_us > contact.end_us
            if is_short and forwarded != self._forwarded:
                context.count_branch("unfinished_version_forwarded")
                self._forwarded = forwarded
                self._cache.send_version(version, gateway)

    def send_available_bytes(self, download: RunningDownload) -> None:
        """Each part costs a header, so a slow downlink waits for the rest while it has enough."""
        (info, byte_count, parts), offset, relay = download.version, download.end, download.relay
        now_us, data = self._context.now_us, parts.get_prefix()[offset:]
        busy_us = download.started_us + self._compute_duration_us(relay, offset - download.start)
        crosslink_us = compute_transmission_us(byte_count, self._context.timing.crosslink_kbit_s)
        can_wait = offset + len(data) < byte_count and now_us + crosslink_us < busy_us
        if data and now_us < relay.pass_end_us and not can_wait:
            first_info, next_us = None if offset else info, download.next_version_us
            part = VersionPart(info.number, first_info, byte_count, offset, data, next_us)
            kind: TrafficKind = "urgent_version" if download.is_urgent else "version"
            self._context.send(relay.node, part, kind)
            download.end = offset + len(data)

    def is_answered(self, node: int, request: DownloadRequest) -> bool:
        """Return whether a download carries the requested bytes, and few before them."""
        running = self._get_running(node)
        if not running or running.number < request.minimum_version:
            return False
        if request.partial_version != running.number:
            return request.partial_version < running.number
        # Another gateway may have sent the relay more than this one has.
        sent_count = (self._context.now_us - running.started_us) * running.relay.kbit_s / 8000
        return 0 <= request.offset - running.start <= sent_count + PART_HEADER_BYTE_COUNT

    def find_start_us(self, relay: WaitingRelay[DownloadRequest]) -> int:
        """Return when `relay` may be served, which is after the download of an earlier version.

        That one yields unless it alone fits the pass, and is the first to bring that version to a
        relay. A prefetch also waits if both fit, and the earlier one is not stale.
        """
        now_us, timing = self._context.now_us, self._context.timing
        running = self._get_running(relay.node)
        if not running or running.number == self._cache.latest:
            return now_us
        byte_count = running.version.byte_count + PART_HEADER_BYTE_COUNT
        latest_start_us = relay.pass_end_us - self._compute_duration_us(relay, byte_count)
        if now_us > latest_start_us:
            peers = [item for item in self.downloads.values() if item.number >= running.number]
            first = min(peers, key=lambda item: item.started_us + item.duration_us)
            is_deferred = (
                first is running and first.started_us + first.duration_us <= relay.pass_end_us
            )
        else:
            fits_both = running.finish_us + timing.tick_us <= latest_start_us
            can_wait = relay.request.is_prefetch and not self._cache.is_stale(running.number)
            is_deferred = fits_both and can_wait
        return max(running.finish_us, now_us) + timing.link_timeout_us if is_deferred else now_us

    def remove_download(self, node: int) -> RunningDownload:
        """Forget the download of `node`, whose bytes are lost."""
        self._cache.delivered = -1
        self._downlink.cancel_booking(node)
        return self.downloads.pop(node)

    def _compute_duration_us(self, relay: WaitingRelay[DownloadRequest], byte_count: int) -> int:
        return compute_transmission_us(byte_count, min(relay.kbit_s, self._downlink.kbit_s))

    def _get_running(self, node: int) -> RunningDownload | None:
        context, download = self._context, self.downloads.get(node)
        if download is None:
            return None
        is_whole = download.end == download.version.byte_count
        is_running = (
            context.now_us < download.finish_us + context.timing.link_timeout_us
            or context.device.is_transmitting(node)
            or (not is_whole and context.now_us < download.relay.pass_end_us)
        )
        return (
            download if is_running and (is_whole or download.number == self._cache.latest) else None
        )


def _get_offset(request: DownloadRequest, number: int) -> int:
    return request.offset if request.partial_version == number else 0

"""A relay's upload to carriers: the request, the grant, and the receipts that make it `pending`.

A receipt is no acknowledgement. If a status from W/2 after the planned arrival lacks the outcome,
the whole upload begins again.

The carriers of that copy are then *suspects*, as are those that do not answer. No status says which
satellite is down, or when it returns. So a relay with a suspect no longer waits for a better pass.
It uploads to the next carrier, and again to each that arrives before its unsuspected copies.
Such further copies also follow a change of the routes.
"""

from typing import NamedTuple

from orbitsplit.contacts.plan import Contact
from orbitsplit.protocol import messages as m
from orbitsplit.protocol.access.upload import Upload
from orbitsplit.protocol.backoff import Backoff
from orbitsplit.protocol.context import NodeContext
from orbitsplit.protocol.custody.carrier_choice import Limit, choose_carrier
from orbitsplit.protocol.custody.reservations import count_region_passes, has_small_buffers
from orbitsplit.protocol.timing import compute_receipt_us
from orbitsplit.units import NEVER_US

SUSPECT_TIMEOUT_COUNT = 3  # Fewer are common on a lossy link.


class Copy(NamedTuple):
    """A whole payload in the carriers' custody."""

    arrival_us: int  # of its last part, as planned
    carriers: frozenset[int]


class Handover:
    def __init__(
        self, context: NodeContext, upload: Upload, backoff: Backoff[int], is_first: bool = False
    ) -> None:
        self._context = context
        self.upload = upload
        self._backoff = backoff
        self._is_first = is_first  # until any byte is sent, if its payload may be summed
        self.is_query = False  # a later base has an outcome, so the core needs only the header
        self.first_arrival_us = NEVER_US  # the earliest planned one of any attempt
        self._copies: list[Copy] = []  # that are not overdue
        self._suspects: set[int] = set()
        self._has_new_routes = False  # since a copy's carrier was chosen
        # After the first full buffer, one deadline admits all the passes that its region needs.
        self._has_met_full_buffer, self._pass_count = False, 1
        self._restart_upload()

    def _restart_upload(self) -> None:
        self._stored_count = 0  # the first bytes, for which carriers have sent receipts
        self._arrival_us = 0  # the latest that those receipts name
        self._carriers: set[int] = set()  # that sent them
        self._deadline_us = 0  # for the arrival
        self._uplink: Contact | None = None  # whose carrier has the request or the bytes
        self._is_sending = False
        self._timeout_us = 0
        self._limits: dict[int, Limit] = {}  # by satellite

    def get_overdue_us(self) -> int:
        """Return the time from which a status without the outcome shows that a copy is lost."""
        window_us = self._context.timing.pass_window_us
        return min((item.arrival_us + window_us // 2 for item in self._copies), default=NEVER_US)

    def handle_status(self, confirmed_us: int) -> None:
        """Take a status that lacks the outcome."""
        while confirmed_us >= self.get_overdue_us():
            self._context.count_branch("upload_retransmitted")
            self._copies.remove(lost := min(self._copies, key=lambda item: item.arrival_us))
            self._suspects |= lost.carriers
            self._timeout_us = self._timeout_us if self._is_sending else 0

    def handle_route_change(self) -> None:
        """Choose the carrier again, because a station has fallen silent or has returned."""
        self._has_new_routes |= bool(self._copies or self._is_sending)
        if not self._is_sending:
            self._deadline_us = self._timeout_us = 0
            self._limits = {key: item._replace(arrival_us=0) for key, item in self._limits.items()}

    def handle_receipt(self, satellite: int, receipt: m.PendingReceipt) -> None:
        context = self._context
        is_repeat = any(satellite in item.carriers for item in self._copies)
        if receipt.start > self._stored_count:  # Only the receipt of the earlier bytes may be lost.
            self.first_arrival_us = min(self.first_arrival_us, receipt.arrival_us)
        if is_repeat or not receipt.start <= self._stored_count < receipt.end:
            return
        is_late = receipt.arrival_us > self._deadline_us + context.timing.pass_window_us
        if is_late and self._uplink and self._uplink.destination == satellite:
            # The bytes have missed the planned departure, so another carrier may be earlier.
            context.count_branch("late_receipt_replaced")
            self._limits[satellite] = Limit(0, receipt.arrival_us, self._uplink.end_us)
            self._uplink, self._is_sending, self._timeout_us = None, False, 0
            return
        if is_late and self._deadline_us:  # The relay has already chosen an earlier carrier.
            return
        horizon_us = context.now_us + context.environment.get_routes().horizon_us
        self._stored_count = receipt.end
        self._arrival_us = max(self._arrival_us, min(receipt.arrival_us, horizon_us))
        self.first_arrival_us = min(self.first_arrival_us, self._arrival_us)
        self._carriers.add(satellite)
        if receipt.end == self.upload.header.byte_count:
            self._copies.append(Copy(self._arrival_us, frozenset(self._carriers)))
            self._restart_upload()
        elif receipt.end >= self.upload.start:
            self._uplink, self._is_sending, self._timeout_us, self._deadline_us = None, False, 0, 0
        elif self._is_sending:  # A slowed link is still carrying the rest.
            self._timeout_us = max(self._timeout_us, context.now_us + 2 * context.timing.tick_us)

    def handle_deferral(self, satellite: int, deferral: m.UploadDeferred) -> None:
        if self._uplink and self._uplink.destination == satellite and not self._is_sending:
            end_us = self._uplink.end_us
            self._limits[satellite] = Limit(deferral.retry_us, deferral.arrival_us, end_us)
            self._uplink, self._timeout_us = None, 0
            if deferral.retry_us > end_us and not self._has_met_full_buffer:
                self._has_met_full_buffer = True
                self._pass_count = count_region_passes(self._context)
                self._deadline_us = self._deadline_us if self._pass_count == 1 else 0

    def handle_undelivered(self, satellite: int) -> None:
        if self._uplink and self._uplink.destination == satellite:
            self._timeout_us = 0
            if self._backoff.count_timeouts(satellite) >= SUSPECT_TIMEOUT_COUNT:
                self._suspects.add(satellite)

    def handle_grant(self, satellite: int, grant: m.UploadGrant) -> None:
        """A grant is used even if the request has moved on, unless another is in use."""
        context, upload = self._context, self.upload
        byte_count = upload.header.byte_count
        uplink = context.environment.plan.get_pass(
            context.node, satellite, context.now_us, byte_count
        )
        if uplink is None or self._is_sending or (self._copies and not self._uplink):
            return
        if self._copies:
            context.count_branch("further_copy_uploaded")
        self._select_uplink(uplink)
        self._is_first = False
        upload.rewind_to(self._stored_count)
        finish_us = upload.send_part(uplink, grant)
        self._await_receipt(min(2 * finish_us - context.now_us, uplink.end_us))

    def advance_upload(self, last_served_us: int, is_overdue: bool = False) -> int:
        """Send the request that is due, if any. Return when to be called again."""
        context, upload, header = self._context, self.upload, self.upload.header
        may_copy = bool(self._suspects or (self._copies and self._has_new_routes))
        is_cautious = may_copy and not has_small_buffers(context.environment)
        if self._copies and not is_cautious:
            return NEVER_US
        if upload.is_stale and not self.is_query:
            return NEVER_US  # Any status with the version that made it stale has its outcome.
        if context.now_us < self._timeout_us:
            return self._timeout_us
        if self._is_sending and self._uplink:
            self._backoff.record_timeout(self._uplink.destination)
        self._is_sending = False
        needs_payload = not (self.is_query or header.defect)
        limits = self._limits | {
            satellite: Limit(self._backoff.get_retry_us(satellite), 0, NEVER_US)
            for satellite in self._backoff.list_delayed()
        }
        byte_count = header.byte_count - self._stored_count if needs_payload else 1
        if is_cautious:
            self._deadline_us = self._find_copy_deadline_us()
            for copy in self._copies:
                limits |= dict.fromkeys(copy.carriers, Limit(NEVER_US, 0, NEVER_US))
        # Carriers admit the longest wait first, and the stored parts are useless without the rest.
        has_priority = self._has_met_full_buffer and self._stored_count > 0
        uplink, self._deadline_us, self._timeout_us, alternative_us = choose_carrier(
            context,
            byte_count,
            self._deadline_us,
            limits,
            is_cautious,
            self._pass_count,
            has_priority,
            is_overdue,
        )
        self._pass_count = 1
        self._select_uplink(uplink)
        if uplink is None:
            return self._timeout_us
        upload.announce_contribution(uplink.destination)
        if needs_payload:
            request = m.CustodyRequest(
                last_served_us,
                header,
                self._stored_count,
                0,
                max(self._deadline_us, alternative_us),
                context.status_us,
                context.silent_stations,
                self._is_first,
            )
            context.send(uplink.destination, request)
            repeat_us = context.now_us + context.timing.request_timeout_us
            self._timeout_us = min(self._timeout_us, repeat_us)
        else:
            context.send(uplink.destination, m.Submission(header))
            self._await_receipt(context.now_us)
        return self._timeout_us

    def _find_copy_deadline_us(self) -> int:
        """Return the latest arrival for which another copy is worth its bytes."""
        arrivals_us = (
            item.arrival_us for item in self._copies if not item.carriers & self._suspects
        )
        return min(arrivals_us, default=NEVER_US) - self._context.timing.pass_window_us // 2

    def _select_uplink(self, uplink: Contact | None) -> None:
        context, previous, self._uplink = self._context, self._uplink, uplink
        is_replaced = previous and not (uplink and uplink.destination == previous.destination)
        if previous and is_replaced and context.now_us < previous.end_us:
            context.send(previous.destination, m.CancelRequest())

    def _await_receipt(self, finish_us: int) -> None:
        timing, scenario = self._context.timing, self._context.environment.scenario
        self._is_sending = True
        self._timeout_us = finish_us + 2 * compute_receipt_us(scenario, timing)

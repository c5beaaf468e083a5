"""A gateway's shared rate in one direction, and the relays that wait for it."""

import bisect
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from operator import attrgetter
from typing import Any, Generic, TypeVar

import msgspec

from orbitsplit.contacts.plan import Contact
from orbitsplit.protocol import messages as m
from orbitsplit.protocol.context import Environment, NodeContext
from orbitsplit.protocol.invariants import check_invariant
from orbitsplit.protocol.policies import AdmissionRequest, Policies, rank_option
from orbitsplit.units import NEVER_US, SECOND_US, compute_transmission_us

MIN_KBIT_S = 1e-6
ROUNDING_MARGIN_US = 2  # by which floating-point sums can shorten a planned transfer
Request = TypeVar("Request", m.DownloadRequest, m.UploadRequest)
_get_rank, _get_end_us = attrgetter("rank"), attrgetter("end_us")
_get_end_order = attrgetter("end_us", "index")
_get_kbit_s: Callable[["Booking"], float] = attrgetter("kbit_s")


@dataclass(eq=False, slots=True)
class WaitingRelay(Generic[Request]):
    node: int
    request: Request
    arrived_us: int
    kbit_s: float
    pass_end_us: int
    rank: tuple[float, int] = (0.0, 0)


def rank_relay(
    environment: Environment, policies: Policies, relay: WaitingRelay[Any], version_byte_count: int
) -> tuple[float, int]:
    """Return the sort key of `relay` under the admission policy."""
    request, index = relay.request, environment.node_table.get_relay_index(relay.node)
    is_upload = isinstance(request, m.UploadRequest)
    option = AdmissionRequest(
        index,
        environment.relays.region_index.item(index),
        "upload" if is_upload else "download",
        relay.arrived_us / SECOND_US,
        request.last_served_us / SECOND_US,
        relay.kbit_s,
        (request.header.byte_count if is_upload else version_byte_count) - request.offset,
    )
    return rank_option(policies.admission, option)


class Booking(msgspec.Struct, gc=False):
    version: int  # of a download, or the base of an upload
    byte_count: int  # that fit the pass
    kbit_s: float  # with the whole budget
    end_us: int
    rest_us: int  # the link time of the bytes that do not fit the pass
    pass_end_us: int
    is_urgent: bool
    index: int = 0  # of its node's first booking, which orders equal ends


_ENDLESS_BOOKING = Booking(0, 0, 0.0, NEVER_US, 0, NEVER_US, False)


class Budget(Generic[Request]):
    """One direction's shared rate. As on the real link, a transfer gets what earlier ones leave."""

    def __init__(self, context: NodeContext, is_upload: bool) -> None:
        links, learner = context.environment.scenario.links, context.environment.learner
        self._context = context
        self._plan = context.environment.plan
        self._is_upload = is_upload
        self.kbit_s = (
            links.satellite_uplink_kbit_s if is_upload else links.satellite_downlink_kbit_s
        )
        self.byte_count = learner.update_byte_count if is_upload else learner.version_byte_count
        self.transfer_us = compute_transmission_us(self.byte_count, self.kbit_s)
        self._relay_count = context.environment.relays.count
        self._is_long = self._relay_count * self.transfer_us > context.timing.tick_us // 2
        self.bookings: dict[int, Booking] = {}  # the last one of each node
        self._booking_count = 0
        self._running: list[Booking] = []  # by `_get_end_order`; the first ones may have ended
        # While this node keeps its booking, or -1 for none, `choose_urgent_relay` finds no relay.
        self.settling_node: int | None = None
        self.booked_until_us = 0  # no rate is free before this time
        self.waiting: dict[int, WaitingRelay[Request]] = {}

    def get_pass(self, source: int, destination: int, time_us: int) -> Contact | None:
        """Return the link's pass, with the mean rate of a whole transfer from `time_us`."""
        return self._plan.get_pass(source, destination, time_us, self.byte_count)

    def get_relay_pass(self, node: int) -> Contact | None:
        """Return the gateway's open pass with `node`, in this budget's direction."""
        context = self._context
        source, destination = (node, context.node) if self._is_upload else (context.node, node)
        return self._plan.get_pass(source, destination, context.now_us, self.byte_count)

    def is_contended(self, link_kbit_s: float) -> bool:
        """Return whether all relays together, on such links, could fill the budget."""
        return self._is_long and self._relay_count * link_kbit_s > self.kbit_s

    def is_full(self) -> bool:
        return self.booked_until_us - self._context.now_us > self._context.timing.tick_us // 2

    def get_refill_us(self) -> int:
        """Return when to grant again, early enough that the link does not fall idle."""
        return self.booked_until_us - self._context.timing.tick_us // 4

    def estimate_backlog_us(self) -> int:
        """Return the time that the booked bytes still need at the budget's rate."""
        byte_count = sum(
            min(item.byte_count, (item.end_us - self._context.now_us) * item.kbit_s / 8000)
            for item in self._list_running()
        )
        return compute_transmission_us(byte_count, self.kbit_s)

    def iterate_waiting(self) -> Iterator[WaitingRelay[Request]]:
        """Yield the relays by rank until the budget is full. Drop those whose pass has ended."""
        if not self.waiting or self.is_full():
            return
        for relay in sorted(self.waiting.values(), key=_get_rank):
            if self.is_full():
                return
            if relay.node not in self.waiting:
                continue  # Its transfer was urgent.
            if relay.pass_end_us > self._context.now_us:
                yield relay
            else:
                del self.waiting[relay.node]

    def is_contending(self, relay: WaitingRelay[Request]) -> bool:
        """Return whether the link of `relay` is open and contended."""
        return relay.pass_end_us > self._context.now_us and self.is_contended(relay.kbit_s)

    def plan_ideal_transfer(self, relay: WaitingRelay[Request], byte_count: int) -> Booking:
        """Return a booking that ends no later than that of `plan_transfer` with its `rest_us`."""
        link_kbit_s = self._update_rate(relay)
        end_us = self._context.now_us + compute_transmission_us(byte_count, link_kbit_s)
        end_us -= ROUNDING_MARGIN_US
        return Booking(0, byte_count, link_kbit_s, end_us, 0, relay.pass_end_us, True)

    def _update_rate(self, relay: WaitingRelay[Request]) -> float:
        """Return the rate of `relay` within the budget. A plan file can change it during a pass."""
        if contact := self.get_relay_pass(relay.node):
            relay.kbit_s = contact.kbit_s
        return min(relay.kbit_s, self.kbit_s)

    def plan_transfer(
        self, relay: WaitingRelay[Request], version: int, byte_count: int, is_urgent: bool
    ) -> Booking:
        """Return how much of `byte_count` would fit the pass, and when that would end."""
        check_invariant(byte_count > 0, "a relay requests a transfer without any byte")
        link_kbit_s, time_us = self._update_rate(relay), self._context.now_us
        ahead: list[Booking] = self._list_running(relay.node)
        # A transfer that needs no preemption gets no priority, so a better one can still preempt it.
        is_urgent = is_urgent and link_kbit_s + sum(map(_get_kbit_s, ahead)) > self.kbit_s
        if is_urgent:
            ahead = [item for item in ahead if item.is_urgent]
        free_kbit_s, rest_count = self.kbit_s - sum(map(_get_kbit_s, ahead)), float(byte_count)
        pass_end_us = relay.pass_end_us
        for item in (*ahead, _ENDLESS_BOOKING):
            end_us = item.end_us if item.end_us < pass_end_us else pass_end_us
            if free_kbit_s > MIN_KBIT_S and (kbit_s := min(link_kbit_s, free_kbit_s)) > MIN_KBIT_S:
                capacity = max(end_us - time_us, 0) * kbit_s / 8000
                if capacity >= rest_count:
                    time_us, rest_count = time_us + compute_transmission_us(rest_count, kbit_s), 0
                    break
                rest_count -= capacity
            time_us, free_kbit_s = end_us, free_kbit_s + item.kbit_s
        rest_us = compute_transmission_us(rest_count, link_kbit_s)
        count = int(byte_count - rest_count)
        return Booking(version, count, link_kbit_s, time_us, rest_us, pass_end_us, is_urgent)

    def book_transfer(self, node: int, booking: Booking) -> None:
        """Add `booking`, in place of any earlier one of `node`."""
        self._running = self._list_running(node)
        if booking.is_urgent:
            delay_us = compute_transmission_us(booking.byte_count, self.kbit_s)
            for item in self._running:
                if not item.is_urgent:
                    item.rest_us += max(item.end_us + delay_us - item.pass_end_us, 0)
                    item.end_us = min(item.end_us + delay_us, item.pass_end_us)
            self._running.sort(key=_get_end_order)
        if node == self.settling_node:
            self.settling_node = None
        self._booking_count += 1
        booking.index = self.bookings[node].index if node in self.bookings else self._booking_count
        self.bookings[node] = booking
        bisect.insort(self._running, booking, key=_get_end_order)
        self._update_booked_until()

    def cancel_booking(self, node: int) -> None:
        self._running = self._list_running(node)
        self.bookings.pop(node, None)
        self._update_booked_until()

    def clear_bookings(self) -> None:
        self.bookings, self._running = {}, []

    def release_booking(self, node: int) -> None:
        """Cancel the running booking of `node`, and bring forward those that waited for it."""
        released = self.bookings[node]
        rest_count = (released.end_us - self._context.now_us) * released.kbit_s / 8000
        gain_us = compute_transmission_us(min(released.byte_count, rest_count), self.kbit_s)
        for item in self._list_running(node):
            is_behind = (
                item.end_us > released.end_us and item.kbit_s + released.kbit_s > self.kbit_s
            )
            if is_behind and not item.rest_us:
                item.end_us -= gain_us
        self._running.sort(key=_get_end_order)
        self.cancel_booking(node)

    def _update_booked_until(self) -> None:
        self.booked_until_us, used_kbit_s = 0, 0.0
        for item in reversed(self._list_running()):
            used_kbit_s += item.kbit_s
            if used_kbit_s > self.kbit_s - MIN_KBIT_S:
                self.booked_until_us = item.end_us
                break

    def _list_running(self, excluded_node: int = -1) -> list[Booking]:
        """Return the bookings that have not ended, in the order of their ends."""
        now_us, own = self._context.now_us, self.bookings.get(excluded_node)
        del self._running[: bisect.bisect_right(self._running, now_us, key=_get_end_us)]
        if own and own.end_us > now_us:
            return [item for item in self._running if item is not own]
        return self._running.copy()

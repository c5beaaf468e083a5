"""The transfers that P4 needs first: one download of each version, and one upload in each round.

P4's deadlines assume idle links. If a full budget would make each such transfer late, one of them
is urgent: it leaves the admission order, and preempts the others. That is the first one in that
order which is then on time, or else the one that ends first.
"""

import math
from collections.abc import Callable, Iterable

from orbitsplit.protocol import messages as m
from orbitsplit.protocol.access.budget import Booking, Budget, Request, WaitingRelay
from orbitsplit.protocol.context import NodeContext
from orbitsplit.units import NEVER_US, compute_transmission_us

MARGIN_TICK_COUNT = 2  # for the round trips and the write that follow a transfer


def is_download_on_time(context: NodeContext, closed_us: int, booking: Booking) -> bool:
    """Return whether it ends within W/2 of the close, and the relay's cycle then fits the pass."""
    environment, timing = context.environment, context.timing
    kbit_s = min(booking.kbit_s, environment.scenario.links.satellite_uplink_kbit_s)
    upload_us = compute_transmission_us(environment.learner.update_byte_count, kbit_s)
    cycle_us = timing.expected_training_us + upload_us + MARGIN_TICK_COUNT * timing.tick_us
    due_us = min(closed_us + timing.pass_window_us // 2, booking.pass_end_us - cycle_us)
    return booking.end_us <= due_us


def is_upload_on_time(context: NodeContext, overdue_us: int, booking: Booking) -> bool:
    """Return whether it ends before the round is overdue, and well before the end of the pass."""
    margin_us = MARGIN_TICK_COUNT * context.timing.tick_us
    return booking.end_us <= overdue_us and booking.end_us <= booking.pass_end_us - margin_us


def choose_urgent_relay(
    budget: Budget[Request],
    has_same_purpose: Callable[[Booking], bool],
    relays: Iterable[WaitingRelay[Request]],
    plan_ideal_transfer: Callable[[WaitingRelay[Request]], Booking | None],
    plan_transfer: Callable[[WaitingRelay[Request], bool], Booking],
    is_on_time: Callable[[Booking], bool],
    context: NodeContext,
) -> WaitingRelay[Request] | None:
    """Return the one of `relays` whose transfer is urgent, given the bookings of `budget`.

    `plan_ideal_transfer` returns None for a relay that cannot be served, and else a bound.
    A further booking makes no relay a candidate, so a search without one is not repeated until
    the caller resets `budget.settling_node`.
    """
    if budget.settling_node is not None:
        return None
    now_us, margin_us = context.now_us, context.timing.tick_us // 2
    delay_us = context.timing.link_timeout_us
    best_rank, budget.settling_node = (True, NEVER_US), -1
    for node, booking in budget.bookings.items():
        if has_same_purpose(booking):
            if is_on_time(booking):
                budget.settling_node = node
                return None
            if (rank := _rank_booking(booking, margin_us)) < best_rank:
                best_rank, budget.settling_node = rank, node

    def can_be_on_time(pass_end_us: int) -> bool:
        return is_on_time(Booking(0, 0, math.inf, now_us, 0, pass_end_us, True))

    if best_rank <= (False, now_us):
        # No transfer can end before that one, so only one that is on time is urgent.
        relays = (relay for relay in relays if can_be_on_time(relay.pass_end_us))
    candidates = [
        relay
        for relay in relays
        if (ideal := plan_ideal_transfer(relay))
        and (is_on_time(ideal) or _rank_booking(ideal, margin_us, delay_us) < best_rank)
    ]
    if candidates:
        budget.settling_node = None
    first = None
    for relay in sorted(candidates, key=_get_order):
        urgent = plan_transfer(relay, True)
        if urgent.rest_us and isinstance(relay.request, m.DownloadRequest):
            continue  # It outlasts the pass, and must not delay an earlier version that fits it.
        if is_on_time(urgent):
            queued = plan_transfer(relay, False)
            if queued.version != urgent.version:  # The relay first finishes an earlier version.
                queued.end_us += compute_transmission_us(urgent.byte_count, urgent.kbit_s)
            return None if is_on_time(queued) else relay
        if (rank := _rank_booking(urgent, margin_us, delay_us)) < best_rank:
            first, best_rank = relay, rank
    return first


def _get_order(relay: WaitingRelay[Request]) -> tuple[bool, tuple[float, int]]:
    """A relay that prefetches is busy, and so cannot train at once."""
    return isinstance(relay.request, m.DownloadRequest) and relay.request.is_prefetch, relay.rank


def _rank_booking(booking: Booking, margin_us: int, delay_us: int = 0) -> tuple[bool, int]:
    """Order the transfers with `margin_us` left of their pass by their end, then the others by that."""
    overrun_us = booking.end_us + booking.rest_us - booking.pass_end_us
    is_tight = overrun_us > -margin_us
    return is_tight, (overrun_us if is_tight else booking.end_us) + delay_us

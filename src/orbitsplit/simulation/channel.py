"""A shared transmission budget, as a fluid with strict priorities.

Transfers are served by priority and then in order of arrival. Each gets what its own link allows
of the budget that is left, so neither a link's rate nor the budget can be exceeded.
"""

import bisect
from collections.abc import Callable
from operator import attrgetter

import msgspec

from orbitsplit.protocol.messages import LinkMessage, TrafficKind
from orbitsplit.records.events import Row, Transmission
from orbitsplit.simulation.link_quality import PERFECT_QUALITY, LinkQuality
from orbitsplit.simulation.selective_repeat import Repeats
from orbitsplit.units import NEVER_US, compute_transmission_us

MIN_KBIT_S = 1e-6


class Transfer(msgspec.Struct, eq=False, gc=False):
    source: int
    destination: int
    message: LinkMessage
    kind: TrafficKind
    priority: int
    remaining_bytes: float  # at `segment_us`
    planned_kbit_s: float
    link_kbit_s: float
    close_us: int  # when the contact, or its current row, really ends
    light_us: int
    quality: LinkQuality = PERFECT_QUALITY
    frame_byte_count: int = 0  # at the `link_kbit_s` with which it was queued
    repeats: Repeats | None = None  # None if a loss would lose the whole message
    byte_count: float = 0  # on the link, with the repeats
    kbit_s: float = 0.0
    segment_us: int = 0  # since when the rate has been `kbit_s`
    finish_us: int = NEVER_US
    is_polled: bool = False  # a download that its relay collects at the next poll
    whole_message: LinkMessage | None = None  # once its start has been delivered
    is_cut: bool = False  # A fault has closed its link, so `close_us` is final.


# A transfer that has ended, when it did, and whether all of it crossed.
Completion = tuple[Transfer, int, bool]
_get_priority = attrgetter("priority")


class Channel:
    def __init__(self, budget_kbit_s: float, log: list[Row]) -> None:
        self._budget_kbit_s = budget_kbit_s
        self._log = log
        self.queue: list[Transfer] = []  # in the order of service
        self.active: list[Transfer] = []  # those of `queue` that have a rate
        self.next_event_us = NEVER_US

    def estimate_drain_us(self) -> int:
        """Return when a channel with a single link will have sent its queue."""
        head = self.queue[0]
        byte_count = sum(transfer.remaining_bytes for transfer in self.queue)
        return head.segment_us + compute_transmission_us(byte_count, head.link_kbit_s)

    def add_transfer(self, time_us: int, transfer: Transfer) -> None:
        """Queue `transfer`. The channel must have been advanced to `time_us`."""
        bisect.insort(self.queue, transfer, key=_get_priority)
        self.next_event_us = time_us

    def list_transfers(self, source: int, destination: int) -> list[Transfer]:
        return [
            transfer
            for transfer in self.queue
            if transfer.source == source and transfer.destination == destination
        ]

    def update_remaining_bytes(self, time_us: int, transfer: Transfer) -> None:
        """Count the bytes of `transfer` until `time_us`, to which the channel has been advanced."""
        finish_us = transfer.finish_us
        self._set_rate(transfer, time_us, transfer.kbit_s)
        transfer.finish_us = finish_us  # `next_event_us` depends on its rounding.

    def cancel_transfer(self, time_us: int, transfer: Transfer) -> None:
        """Drop `transfer` without a completion. The channel must have been advanced to `time_us`."""
        self._set_rate(transfer, time_us, 0.0)
        self.queue.remove(transfer)
        self.active = [other for other in self.active if other is not transfer]
        self.next_event_us = time_us

    def update_rates(self, time_us: int, get_rate_factor: Callable[[int, int], float]) -> None:
        """Apply a change of the links' rates. A transfer whose link is cut fails."""
        for transfer in self.queue:
            factor = get_rate_factor(transfer.source, transfer.destination)
            if factor:
                transfer.link_kbit_s = transfer.planned_kbit_s * factor
            else:
                transfer.close_us, transfer.is_cut = min(transfer.close_us, time_us), True
            self.next_event_us = time_us

    def advance_time(
        self, until_us: int, enter_adjacent_row: Callable[[Transfer], bool] = lambda _: False
    ) -> list[Completion]:
        """`enter_adjacent_row` moves a transfer to the row at its `close_us`, or returns False."""
        completions: list[Completion] = []
        while self.next_event_us <= until_us:
            self._allocate_rates(self.next_event_us, completions, enter_adjacent_row)
        return completions

    def _allocate_rates(
        self,
        time_us: int,
        completions: list[Completion],
        enter_adjacent_row: Callable[[Transfer], bool],
    ) -> None:
        for transfer in self.active:
            if transfer.finish_us <= time_us or transfer.close_us <= time_us:
                is_complete = transfer.finish_us <= time_us
                self._set_rate(transfer, time_us, 0.0)
                if is_complete or _is_closed(transfer, time_us, enter_adjacent_row):
                    self.queue.remove(transfer)
                    completions.append((transfer, time_us, is_complete))
        free_kbit_s, next_event_us, active, closed = self._budget_kbit_s, NEVER_US, [], []
        used_kbit_s: dict[tuple[int, int], float] = {}
        for transfer in self.queue:
            if transfer.close_us <= time_us and _is_closed(transfer, time_us, enter_adjacent_row):
                closed.append(transfer)
                continue
            link = (transfer.source, transfer.destination)
            used = used_kbit_s.get(link, 0.0)
            kbit_s = min(transfer.link_kbit_s - used, free_kbit_s)
            if kbit_s > MIN_KBIT_S:
                if kbit_s != transfer.kbit_s:
                    self._set_rate(transfer, time_us, kbit_s)
                active.append(transfer)
                next_event_us = min(next_event_us, transfer.finish_us, transfer.close_us)
                used_kbit_s[link] = used + kbit_s
                free_kbit_s -= kbit_s
                if free_kbit_s <= MIN_KBIT_S:
                    break
        for transfer in self.active:
            if transfer.kbit_s and transfer not in active:
                self._set_rate(transfer, time_us, 0.0)
        for transfer in closed:
            self.queue.remove(transfer)
            completions.append((transfer, time_us, False))
        self.active, self.next_event_us = active, next_event_us

    def _set_rate(self, transfer: Transfer, time_us: int, kbit_s: float) -> None:
        if transfer.kbit_s and time_us > transfer.segment_us:
            sent_bytes = min(
                transfer.kbit_s * (time_us - transfer.segment_us) / 8000, transfer.remaining_bytes
            )
            transfer.remaining_bytes -= sent_bytes
            self._log.append(
                Transmission(
                    transfer.segment_us,
                    time_us,
                    transfer.source,
                    transfer.destination,
                    sent_bytes,
                    transfer.kind,
                )
            )
        transfer.kbit_s, transfer.segment_us = kbit_s, time_us
        if kbit_s:
            transfer.finish_us = time_us + max(
                compute_transmission_us(transfer.remaining_bytes, kbit_s), 1
            )


def _is_closed(
    transfer: Transfer, time_us: int, enter_adjacent_row: Callable[[Transfer], bool]
) -> bool:
    while transfer.close_us <= time_us:  # A queued transfer can be several rows behind.
        if transfer.is_cut or not enter_adjacent_row(transfer):
            return True
    return False

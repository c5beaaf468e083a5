"""A gateway's shared rate in one direction, and the relays that wait for it."""

from dataclasses import dataclass, field

from orbitsplit.protocol import messages as m
from orbitsplit.protocol.context import NodeContext
from orbitsplit.protocol.invariants import check_invariant
from orbitsplit.protocol.timing import RATE_MARGIN
from orbitsplit.scenario import Scenario
from orbitsplit.units import compute_transmission_us

MIN_SPARE_LINK_COUNT = 8  # for the relays that ask later
PART_HEADER_BYTE_COUNT = 192  # at most; on the slowest links it outlasts the margin
UPLOAD_HEADER_BYTE_COUNT = 96


def has_lossy_links(scenario: Scenario) -> bool:
    links = scenario.links
    return any([links.loss_fraction, *(item.loss_fraction for item in links.impairments)])


@dataclass(order=True, slots=True)
class WaitingRelay:
    rank: tuple[float, int]
    node: int = field(compare=False)
    request: m.DownloadRequest | m.UploadRequest = field(compare=False)
    arrived_us: int = field(compare=False)
    kbit_s: float = field(compare=False)
    pass_end_us: int = field(compare=False)


class Budget:
    """One direction's shared rate, booked in order."""

    def __init__(self, context: NodeContext, kbit_s: float) -> None:
        self._context = context
        self.kbit_s = kbit_s
        self._is_lossy = has_lossy_links(context.environment.scenario)
        self.booked_until_us = 0
        self.waiting: dict[int, WaitingRelay] = {}

    def is_full(self) -> bool:
        return self.booked_until_us - self._context.now_us > self._context.timing.tick_us // 2

    def get_refill_us(self) -> int:
        """Return when to grant again, early enough that the link does not fall idle."""
        return self.booked_until_us - self._context.timing.tick_us // 4

    def book_transfer(
        self, relay: WaitingRelay, byte_count: int, link_free_us: int = 0
    ) -> tuple[int, int]:
        """Book as much of `byte_count` as fits the pass. Return that count and when it ends.

        The relay's own link carries an earlier transfer until `link_free_us`.
        """
        check_invariant(byte_count > 0, "a relay requests a transfer without any byte")
        timing = self._context.timing
        booked_us = max(self.booked_until_us, self._context.now_us)
        start_us = max(booked_us, link_free_us)
        link_kbit_s = min(relay.kbit_s, self.kbit_s)
        margin = self._get_rate_margin(relay)
        kbit_s = link_kbit_s * margin
        # A download starts at once, but an upload only after its grant has arrived.
        is_exact = margin == 1 and isinstance(relay.request, m.DownloadRequest)
        available_us = relay.pass_end_us - start_us - (not is_exact) * 2 * timing.link_timeout_us
        available_us -= compute_transmission_us(PART_HEADER_BYTE_COUNT, kbit_s)
        if compute_transmission_us(byte_count, kbit_s) > available_us:
            whole_us = compute_transmission_us(byte_count, link_kbit_s)
            # A short transfer that `book_margin` can take whole is not worth splitting.
            fits_margin = start_us + whole_us < relay.pass_end_us
            if available_us < timing.tick_us // (2 if fits_margin else 8):
                return 0, start_us
            byte_count = int(available_us * kbit_s / 8000)
        self.booked_until_us = booked_us + compute_transmission_us(byte_count, self.kbit_s)
        return byte_count, start_us + compute_transmission_us(byte_count, kbit_s)

    def _get_rate_margin(self, relay: WaitingRelay) -> float:
        """A link needs no margin if it repeats no chunk and has the shared rate to itself."""
        is_idle = self.booked_until_us - self._context.now_us < self._context.timing.slot_us
        is_isolated = (
            is_idle and relay.kbit_s * (len(self.waiting) + MIN_SPARE_LINK_COUNT) < self.kbit_s
        )
        return 1.0 if is_isolated and not self._is_lossy else RATE_MARGIN

    def add_margin_bytes(self, relay: WaitingRelay, booked_count: int) -> int:
        """Return `booked_count` plus what its rate margin carries, if that is worth a message."""
        margin_count = int(booked_count * (1 / RATE_MARGIN - 1))
        margin_us = compute_transmission_us(margin_count, min(relay.kbit_s, self.kbit_s))
        is_worthwhile = margin_us > 2 * self._context.timing.link_timeout_us
        return booked_count + margin_count * is_worthwhile

    def has_time_for_one_header(self, relay: WaitingRelay, finish_us: int) -> bool:
        """Return whether an upload that ends at `finish_us` fits the pass only as a single part."""
        timing = self._context.timing
        header_us = compute_transmission_us(UPLOAD_HEADER_BYTE_COUNT, relay.kbit_s)
        spare_us = relay.pass_end_us - finish_us - timing.link_timeout_us - timing.slot_us
        return header_us <= spare_us < 2 * header_us

    def book_margin(
        self, relay: WaitingRelay, booked_count: int, byte_count: int, link_free_us: int
    ) -> int:
        """Extend the last booking from `booked_count` to `byte_count` bytes, without any margin.

        Return when the transfer ends, or 0 if it does not fit the pass even so.
        """
        booked_us = compute_transmission_us(booked_count, self.kbit_s)
        start_us = max(self.booked_until_us - booked_us, self._context.now_us)
        link_us = compute_transmission_us(byte_count, min(relay.kbit_s, self.kbit_s))
        finish_us = max(start_us, link_free_us) + link_us
        if finish_us >= relay.pass_end_us:
            return 0
        self.booked_until_us = start_us + compute_transmission_us(byte_count, self.kbit_s)
        return finish_us

"""Downward: each carrier passes the newest status and version on to every neighbor.

A status is pushed. A version is pulled from one neighbor that has offered it, so it crosses one
link into each carrier. Only a link without a return link pushes it too, once in each contact.
Both are kept in memory only: a restarted carrier asks its neighbors.
"""

from collections.abc import Callable
from typing import NamedTuple

from orbitsplit.contacts.plan import Contact
from orbitsplit.protocol import messages as m
from orbitsplit.protocol.access.download import Download
from orbitsplit.protocol.consensus.record import VersionInfo
from orbitsplit.protocol.context import NodeContext
from orbitsplit.protocol.custody.neighbors import Neighbors
from orbitsplit.protocol.custody.status import StatusReader
from orbitsplit.units import NEVER_US, compute_transmission_us

HELD_VERSION_COUNT = 2  # so that a download that spans passes can resume after a commit
# Of an offer's time on its link. Offers precede a version, so they must leave it most of the link.
OFFER_PERIOD_FACTOR = 8


class Holding(NamedTuple):
    """What a carrier has."""

    confirmed_us: int = -1  # of its status
    version: int = -1


class Push(NamedTuple):
    """A version that was sent without a request."""

    version: int = -1
    end_us: int = 0  # of its contact, or 0 if it was not delivered from `offset` on
    offset: int = 0
    finish_us: int = 0  # A later version would replace it on the link until then.


class Distributor:
    def __init__(
        self,
        context: NodeContext,
        neighbors: Neighbors,
        handle_change: Callable[[StatusReader], None],
    ) -> None:
        self._context = context
        self._neighbors = neighbors
        self._handle_change = handle_change
        self.reader: StatusReader | None = None
        self.versions: dict[int, tuple[VersionInfo, bytes]] = {}
        self.version = -1  # the latest of them
        self._announced = Holding()  # to `handle_change`
        self._status_us = 0  # when the status arrived
        self._holdings: dict[int, Holding] = {}  # of the neighbors, at least
        self._offers: dict[int, int] = {}  # by neighbor, the version that it has announced
        self._next_offers_us: dict[int, int] = {}  # by neighbor, unless a version is new
        self._pushes: dict[int, Push] = {}  # by neighbor
        self._download = Download()
        self._source, self._timeout_us = -1, 0  # of the running download

    def query_neighbors(self) -> None:
        for link in self._neighbors.list_open_links():
            self._context.send(link.destination, m.StatusQuery(None, 0, 0))

    def forget_neighbor(self, neighbor: int) -> None:
        """`neighbor` has restarted."""
        self._offers.pop(neighbor, None)
        self.repeat_offer(neighbor)
        self.repeat_request(neighbor)

    def repeat_offer(self, neighbor: int) -> None:
        self._holdings.pop(neighbor, None)
        self._schedule_update()

    def repeat_request(self, neighbor: int) -> None:
        """The neighbor's offer still holds, and it sends no other before its next status."""
        if neighbor == self._source:
            self._timeout_us = 0
        self._schedule_update()

    def repeat_push(self, neighbor: int, part: m.VersionPart) -> None:
        """Continue with the undelivered `part`, if it was pushed."""
        if (push := self._pushes.get(neighbor)) and push.version == part.version:
            offset = part.offset if push.end_us else min(part.offset, push.offset)
            self._pushes[neighbor] = Push(part.version, 0, offset)
            self.repeat_offer(neighbor)

    def add_status(self, status: m.RoundStatus) -> None:
        if self.reader is None or status.confirmed_us > self.reader.status.confirmed_us:
            if self._announced == self._get_holding():
                self._status_us = self._context.now_us
            max_staleness = self._context.environment.scenario.round.get_max_staleness()
            self.reader = StatusReader(status, max_staleness)
            self._schedule_update()

    def handle_offer(self, neighbor: int, offer: m.StatusOffer) -> None:
        self._record_holding(neighbor, Holding(offer.status.confirmed_us, offer.version))
        self._offers[neighbor] = offer.version
        self.add_status(offer.status)
        if (
            max(self._offers.values()) <= self.version
            and offer.version < offer.status.latest.number
        ):
            self._status_us = -NEVER_US  # The status has left its version behind.
        self._schedule_update()

    def add_part(self, part: m.VersionPart) -> None:
        if part.version <= self.version:
            return
        self._download.add_part(part)
        if version := self._download.take_version():
            self.version, self._timeout_us = part.version, 0
            self.versions[part.version] = version[:2]
            for number in sorted(self.versions)[:-HELD_VERSION_COUNT]:
                del self.versions[number]
            self._schedule_update()

    def create_part(self, request: m.DownloadRequest) -> m.VersionPart | None:
        """Return the rest of the requester's partial version or else the latest, if either suits."""
        number, offset = request.partial_version, request.offset
        if number not in self.versions or number < request.minimum_version:
            number, offset = self.version, 0
        if number < request.minimum_version or self.reader is None:
            return None
        (info, file), status = self.versions[number], self.reader.status
        next_us = status.next_version_us if number == status.latest.number else info.closed_us
        return m.VersionPart(
            number, None if offset else info, len(file), offset, file[offset:], next_us
        )

    def _get_holding(self) -> Holding:
        return Holding(self.reader.status.confirmed_us if self.reader else -1, self.version)

    def _record_holding(self, neighbor: int, holding: Holding) -> None:
        known = self._holdings.get(neighbor, holding)
        self._holdings[neighbor] = Holding(*map(max, known, holding))

    def _schedule_update(self) -> None:
        self._context.set_timer(self._update_neighbors, self._context.now_us)

    def _update_neighbors(self) -> None:
        """A status waits up to a tick for its version, so that one message announces both."""
        context, reader = self._context, self.reader
        if reader is None:
            return
        wake_us = min(self._fetch_version(), self._neighbors.find_change_us(False))
        release_us = self._status_us + context.timing.tick_us
        if self.version < reader.status.latest.number and context.now_us < release_us:
            wake_us = min(wake_us, release_us)
        else:
            wake_us = min(wake_us, self._send_offers(reader))
        context.set_timer(self._update_neighbors, wake_us)

    def _send_offers(self, reader: StatusReader) -> int:
        """Return when a postponed offer is due."""
        context, own, wake_us = self._context, self._get_holding(), NEVER_US
        offer = m.StatusOffer(reader.status, own.version)
        if own != self._announced:
            self._announced = own
            self._handle_change(reader)
        for link in self._neighbors.list_open_links():
            neighbor = link.destination
            known = self._holdings.get(neighbor, Holding())
            if (
                (known.confirmed_us < own.confirmed_us or known.version < own.version)
                and context.environment.node_table.is_forwarder(neighbor)
                and not self._neighbors.backoff.is_delayed(neighbor)
            ):
                next_us = self._next_offers_us.get(neighbor, 0)
                if known.version >= own.version and context.now_us < next_us:
                    wake_us = min(wake_us, next_us)
                    continue
                self._record_holding(neighbor, own)
                context.send(neighbor, offer)
                self._push_version(link)
                offer_us = compute_transmission_us(len(reader.status.outcomes), link.kbit_s)
                self._next_offers_us[neighbor] = context.now_us + OFFER_PERIOD_FACTOR * offer_us
        return wake_us

    def _push_version(self, link: Contact) -> None:
        """Send the latest version if the neighbor cannot ask for it. It may have restarted since."""
        context, neighbor = self._context, link.destination
        if context.environment.plan.get_contact(neighbor, context.node, context.now_us):
            return
        push = self._pushes.get(neighbor, Push())
        if context.now_us < (push.end_us if push.version == self.version else push.finish_us):
            return
        # The rest of a held version goes first, or none that spans contacts would be completed.
        partial_version = push.version if push.offset else -1
        if part := self.create_part(m.DownloadRequest(0, 0, partial_version, push.offset)):
            finish_us = context.now_us + compute_transmission_us(len(part.data), link.kbit_s)
            self._pushes[neighbor] = Push(part.version, link.end_us, 0, min(finish_us, link.end_us))
            context.send(neighbor, part, "version")

    def _fetch_version(self) -> int:
        """Ask the neighbor with the latest version for it. Return when to ask another."""
        context, download = self._context, self._download
        if context.now_us < self._timeout_us:
            return self._timeout_us
        minimum = max(self.version + 1, download.version)
        links = [
            link
            for link in self._neighbors.list_open_links()
            if self._offers.get(link.destination, -1) >= minimum
        ]
        backoff = self._neighbors.backoff
        if all(backoff.is_delayed(link.destination) for link in links):
            return min((backoff.get_retry_us(link.destination) for link in links), default=NEVER_US)
        link = max(
            (link for link in links if not backoff.is_delayed(link.destination)),
            key=lambda item: (self._offers[item.destination], item.destination != self._source),
        )
        self._source, environment = link.destination, context.environment
        context.send(
            self._source, m.DownloadRequest(0, minimum, download.version, download.get_offset())
        )
        reverse = environment.plan.get_contact(self._source, context.node, context.now_us) or link
        transfer_us = compute_transmission_us(
            environment.learner.version_byte_count, reverse.kbit_s
        )
        self._timeout_us = min(
            context.now_us + 2 * transfer_us + context.timing.tick_us,
            link.end_us + context.timing.link_timeout_us,
        )
        return self._timeout_us

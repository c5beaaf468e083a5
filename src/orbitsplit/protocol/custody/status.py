"""The `RoundStatus`: how the aggregator publishes it, and what a carrier reads from it.

A status is a confirmed record's latest version and outcomes, so whoever holds one can answer a
relay as the aggregator would have. Statuses are ordered by the start of their quorum writes.
"""

from orbitsplit.protocol.aggregation.ledger import STALE, UNKNOWN, find_outcome, get_closed_base
from orbitsplit.protocol.consensus.record import Outcome, Record, decode_outcomes
from orbitsplit.protocol.context import NodeContext
from orbitsplit.protocol.messages import ContributionHeader, RoundStatus
from orbitsplit.protocol.network import Network
from orbitsplit.units import NEVER_US

SILENT_STATUS_COUNT = 2  # without a receipt, after which routes avoid their station


class StatusPublisher:
    """It publishes each version, a write in every W/2, and one in W/4 if a relay can act on it.

    Each status floods the carriers, and a relay whose base is the latest version has to wait for
    the next one anyway.
    """

    def __init__(self, context: NodeContext, network: Network) -> None:
        self._context = context
        self._network = network
        self.has_news = False  # an outcome whose relay can train again
        self._confirmed_us, self._version = -NEVER_US, -1
        self._departure_us = -NEVER_US  # a write from this time on must be published
        self._earlier_outcomes: dict[int, Outcome] = {}  # by relay
        node_table = context.environment.node_table
        # A satellite aggregator is a carrier itself, which passes its status on.
        stations = node_table.stations if node_table.has_ground_core else ()
        self._unanswered_counts = dict.fromkeys(stations, 0)

    def record_receipt(self, station: int) -> None:
        self.has_news |= self._unanswered_counts[station] > SILENT_STATUS_COUNT
        self._unanswered_counts[station] = 0

    def is_due(self) -> bool:
        """Return whether a write should begin for a status."""
        timing = self._context.timing
        if self._confirmed_us < self._departure_us:
            return True
        period_us = timing.pass_window_us // (4 if self.has_news else 2)
        return self._context.now_us >= self._confirmed_us + period_us - timing.tick_us

    def check_departures(self) -> None:
        """Make a status due if this is the last tick from which it reaches a station's carrier.

        A relay that has restarted can train only with a status from after its boot.
        """
        context, timing = self._context, self._context.timing
        routes, plan = context.environment.get_routes(), context.environment.plan
        arrival_us = context.now_us + timing.write_us + timing.poll_us
        if any(
            link.start_us
            <= arrival_us
            < plan.extend_link(link).end_us
            <= arrival_us + timing.tick_us
            for station, unanswered_count in self._unanswered_counts.items()
            if not unanswered_count  # A silent station would pass no status on.
            for link in routes.list_links(station, context.now_us)
        ):
            self._departure_us = context.now_us

    def add_earlier_outcome(self, outcome: Outcome) -> None:
        """Publish a confirmed `outcome` that a later base has replaced in the record."""
        self._earlier_outcomes[outcome.relay], self.has_news = outcome, True

    def inherit_status(self, status: RoundStatus) -> None:
        """Keep the earlier outcomes of the last term, which may have been shorter than their routes."""
        self._earlier_outcomes = {item.relay: item for item in status.earlier_outcomes}

    def publish_record(
        self, record: Record, started_us: int, next_version_us: int, is_dirty: bool
    ) -> None:
        """A quorum has stored `record` since `started_us`. If `is_dirty`, it may lack the news."""
        latest = record.round.versions[-1]
        if latest.number == self._version and not (self.has_news or self.is_due()):
            return
        self._confirmed_us, self._version = started_us, latest.number
        self.has_news &= is_dirty
        earlier = tuple(self._earlier_outcomes.values())
        counts = self._unanswered_counts
        silent = tuple(station for station, count in counts.items() if count >= SILENT_STATUS_COUNT)
        silent = silent if len(silent) < len(counts) else ()  # Any of them may return first.
        self._unanswered_counts = {station: count + 1 for station, count in counts.items()}
        self._network.multicast(
            counts or [self._context.node],
            RoundStatus(
                started_us, latest, next_version_us, record.round.outcomes, earlier, silent
            ),
        )


def derive_refusal(
    header: ContributionHeader, closed_base: int, oldest_base: int
) -> Outcome | None:
    """Return the refusal that a confirmed record implies, whose rounds take no base below `oldest_base`.

    No copy has been merged if the relay's `closed_base` is lower, and no later term can merge one.
    """
    if closed_base < header.base_version < oldest_base:
        return Outcome(*header.get_key(), None, header.defect or STALE)
    return None


class StatusReader:
    def __init__(self, status: RoundStatus, max_staleness: int) -> None:
        self.status = status
        self._max_staleness = max_staleness
        # By relay. It is built on demand, because most statuses only pass through.
        self._outcomes: dict[int, Outcome] | None = None

    def get_recorded_base(self, relay: int) -> int:
        recorded = self._get_recorded(relay)
        return recorded.base_version if recorded else -1

    def get_closed_base(self, relay: int) -> int:
        return get_closed_base(self._get_recorded(relay))

    def find_outcome(self, header: ContributionHeader) -> Outcome | None:
        outcome = find_outcome(self._get_recorded(header.relay), header)
        if outcome is None:
            earlier = self.status.earlier_outcomes
            return next((item for item in earlier if item.get_key() == header.get_key()), None)
        if outcome.reason != UNKNOWN:
            return outcome
        oldest_base = self.status.latest.number - self._max_staleness
        return derive_refusal(header, self.get_closed_base(header.relay), oldest_base)

    def _get_recorded(self, relay: int) -> Outcome | None:
        if self._outcomes is None:
            self._outcomes = {item.relay: item for item in decode_outcomes(self.status.outcomes)}
        return self._outcomes.get(relay)

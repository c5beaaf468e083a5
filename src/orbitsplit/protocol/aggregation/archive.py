"""The archive: three satellites in different domains each hold every committed version.

The aggregator names the holders in the record and polls them. A holder copies what it lacks from
the aggregator or another holder, which is also how a lost disk is repaired.
"""

from orbitsplit.protocol.consensus.peers import PeerMonitor
from orbitsplit.protocol.consensus.record import (
    ARCHIVE_COPY_COUNT,
    Holder,
    Record,
    encode,
    prefix_digest,
)
from orbitsplit.protocol.context import NodeContext
from orbitsplit.protocol.messages import ArchivePoll, ArchiveQuery, ArchiveReply, ArchiveStatus
from orbitsplit.protocol.network import Network
from orbitsplit.protocol.stored import (
    StoredVersion,
    format_blob_key,
    format_version_key,
    read_archived_info,
    read_version,
)

VERSIONS_PER_QUERY = 8
MAX_FORMER_HOLDER_COUNT = 9


class ArchiveHolder:
    """The holder role, which any satellite takes when it is polled."""

    def __init__(self, context: NodeContext, network: Network) -> None:
        self._context = context
        self._network = network
        self._version_count = 0  # checked on this incarnation's disk, from version 0 on
        self._poll_count = 0
        self._attempt_count = 0
        self._poll: tuple[int, ArchivePoll] | None = None
        self._queried_us: int | None = None

    def read_version(self, number: int) -> StoredVersion | None:
        return read_version(self._context.read, read_archived_info(self._context.read, number))

    def handle_poll(self, aggregator: int, poll: ArchivePoll) -> None:
        self._poll = (aggregator, poll)
        self._poll_count += 1
        if self._version_count:  # scrub one version per poll, so that corruption is repaired
            number = self._poll_count % self._version_count
            if self.read_version(number) is None:
                self._version_count = number
        self._store_versions((poll.latest,) if poll.latest else ())
        self._report_status(aggregator)
        context = self._context
        if (
            self._queried_us is None
            or context.now_us - self._queried_us > context.timing.outcome_timeout_us
        ):
            self._attempt_count += 1
            self._query_missing(aggregator, poll)

    def handle_reply(self, reply: ArchiveReply) -> None:
        previous_count = self._version_count
        self._store_versions(reply.versions)
        if self._poll and self._version_count > previous_count:
            self._context.count_branch("archive_repair")
            self._report_status(self._poll[0])
            self._query_missing(*self._poll)

    def _store_versions(self, versions: tuple[StoredVersion, ...]) -> None:
        context = self._context
        for version in versions:
            info = version.info
            if info.number >= self._version_count:
                context.store_value(format_blob_key(info.digest), version.file)
                context.store_value(format_blob_key(info.manifest_digest), version.manifest)
                context.store_value(format_version_key(info.number), prefix_digest(encode(info)))
        while self.read_version(self._version_count) is not None:
            self._version_count += 1

    def _report_status(self, aggregator: int) -> None:
        self._network.send(
            aggregator, ArchiveStatus(self._context.incarnation, self._version_count)
        )

    def _query_missing(self, aggregator: int, poll: ArchivePoll) -> None:
        first, self._queried_us = self._version_count, None
        sources = [source for source in poll.sources if source != self._context.node]
        if first >= poll.first_recorded_version:
            sources = [aggregator]
        if first < poll.version_count and sources:
            self._queried_us = self._context.now_us
            numbers = tuple(range(first, min(first + VERSIONS_PER_QUERY, poll.version_count)))
            self._network.send(
                sources[(self._attempt_count - 1) % len(sources)], ArchiveQuery(numbers)
            )


class ArchiveIndex:
    """The aggregator's list of holders."""

    def __init__(
        self, context: NodeContext, network: Network, monitor: PeerMonitor, record: Record
    ) -> None:
        self._context = context
        self._network = network
        self._monitor = monitor
        self.holders = {holder.satellite: holder for holder in record.holders}
        self.former_holders = record.former_holders
        self._next_poll_us = 0
        self._unanswered: set[int] = set()

    def count_archived(self) -> int:
        """Return the number of versions that every holder has."""
        if len(self.holders) < ARCHIVE_COPY_COUNT:
            return 0
        return min(holder.version_count for holder in self.holders.values())

    def handle_status(self, source: int, status: ArchiveStatus, version_count: int) -> None:
        self._monitor.record_reply(source, status.incarnation)
        holder = self.holders.get(source)
        if holder and status.incarnation >= holder.incarnation:
            self._unanswered.discard(source)
            self.holders[source] = Holder(source, status.incarnation, status.version_count)
            if self.count_archived() >= version_count:
                self.former_holders = ()

    def poll_holders(self, confirmed: Record, latest: StoredVersion | None = None) -> None:
        """Replace silent holders, and poll those that are due. `latest` has just committed."""
        context = self._context
        chosen = self._monitor.fill_domains([], list(self.holders), ARCHIVE_COPY_COUNT)
        if len(chosen) == ARCHIVE_COPY_COUNT and set(chosen) != set(self.holders):
            dropped = [
                satellite
                for satellite, holder in self.holders.items()
                if satellite not in chosen and holder.version_count
            ]
            self.former_holders = tuple(dict.fromkeys((*self.former_holders, *dropped)))[
                -MAX_FORMER_HOLDER_COUNT:
            ]
            self.holders = {
                satellite: self.holders.get(satellite, Holder(satellite, -1, 0))
                for satellite in chosen
            }
        versions = confirmed.round.versions
        version_count = versions[-1].number + 1
        is_due = latest is not None or context.now_us >= self._next_poll_us
        if is_due:
            self._next_poll_us = context.now_us + context.timing.suspicion_us
        self._unanswered = {
            satellite
            for satellite, holder in self.holders.items()
            if is_due or satellite in self._unanswered or holder.version_count < version_count
        }
        for satellite in self._unanswered:
            self._monitor.record_request(satellite)
        most_complete = sorted(self.holders.values(), key=lambda holder: -holder.version_count)
        sources = (
            *(holder.satellite for holder in most_complete if holder.version_count),
            *self.former_holders,
        )
        poll = ArchivePoll(version_count, versions[0].number, sources, latest)
        self._network.multicast(self._unanswered, poll, "archive" if latest else "control")

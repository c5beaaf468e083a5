"""A holder's download of the versions that it lacks, from all of their sources at once.

Each source has a window of outstanding requests that keeps its route busy, so a repair runs at
the links' rate however many hops it takes.
"""

from dataclasses import dataclass, field

from orbitsplit.protocol.archive.layout import compute_hop_us, get_shard_index, list_sources
from orbitsplit.protocol.backoff import Backoff
from orbitsplit.protocol.context import NodeContext
from orbitsplit.protocol.messages import ArchivePoll, ArchiveQuery
from orbitsplit.protocol.network import Network

MAX_WINDOW_SIZE = 64
SEARCHED_SATELLITE_COUNT = 4  # in each attempt, beyond those that the record names


@dataclass
class Stream:
    """The outstanding requests to one source."""

    window_size: int
    timeout_us: int  # without a reply
    deadline_us: int
    numbers: set[int] = field(default_factory=set)


class Repair:
    def __init__(self, context: NodeContext, network: Network) -> None:
        self._context = context
        self._network = network
        self.aggregator = -1
        self.poll: ArchivePoll | None = None
        self._missing: dict[int, set[int]] = {}  # with the sources that lack each version
        self._streams: dict[int, Stream] = {}  # by source
        self._attempt_count = 0
        # Archive traffic has the lowest priority, so a timeout may only mean that a link is busy.
        self._backoff: Backoff[int] = Backoff(context, context.timing.tick_us)

    def set_missing(self, aggregator: int, poll: ArchivePoll, missing: list[int]) -> None:
        """Fetch the versions `missing`. Begin a new attempt if the last one has no source left."""
        if self.poll and self._streams:
            for source in sorted(_list_holders(self.poll) - _list_holders(poll)):
                if self._streams.pop(source, None):  # it was replaced for its silence
                    self._backoff.record_timeout(source)
        self.aggregator, self.poll = (
            aggregator,
            ArchivePoll(poll.archive, poll.version_count, poll.first_recorded_version, None),
        )
        if missing and not self._streams:
            self._attempt_count += 1
            self._missing = {}
        # The record can drop a version only once it is archived, so the record's versions go first.
        missing = sorted(missing, key=lambda number: number < poll.first_recorded_version)
        self._missing = {number: self._missing.get(number, set()) for number in missing}
        self._request_versions()

    def handle_copy(self, source: int, number: int) -> bool:
        """Record that version `number` is stored. Return whether it was the last missing one."""
        was_missing = self._missing.pop(number, None) is not None
        self._complete_requests(source, (number,))
        return was_missing and not self._missing

    def handle_miss(self, source: int, numbers: tuple[int, ...]) -> None:
        for number in numbers:
            if number in self._missing:
                self._missing[number].add(source)
        if numbers:
            self._complete_requests(source, numbers)
        elif stream := self._streams.get(source):  # the reply to a probe
            stream.deadline_us = self._context.now_us + stream.timeout_us

    def _complete_requests(self, source: int, numbers: tuple[int, ...]) -> None:
        self._backoff.record_reply(source)
        if stream := self._streams.get(source):
            stream.numbers.difference_update(numbers)
            stream.deadline_us = self._context.now_us + stream.timeout_us
        self._request_versions()

    def _expire_streams(self) -> None:
        for source, stream in list(self._streams.items()):
            if stream.deadline_us <= self._context.now_us:
                self._context.count_branch("archive_source_timed_out")
                del self._streams[source]
                self._backoff.record_timeout(source)
        self._request_versions()

    def _request_versions(self) -> None:
        context, poll, streams = self._context, self.poll, self._streams
        if poll is None:
            return
        for stream in streams.values():
            stream.numbers.intersection_update(self._missing)
        requested = {number for stream in streams.values() for number in stream.numbers}
        queries: dict[int, list[int]] = {}
        for number in self._missing:
            if number in requested:
                continue
            sources = self._select_sources(poll, number)
            for source in sources:
                if source not in streams:
                    streams[source] = self._open_stream(source)
            free = [
                other
                for other in sources
                if len(streams[other].numbers) < streams[other].window_size
            ]
            if free:
                source = min(free, key=lambda other: len(streams[other].numbers))
                streams[source].numbers.add(number)
                queries.setdefault(source, []).append(number)
        for source, numbers in queries.items():
            self._network.send(source, ArchiveQuery(tuple(numbers)))
        self._streams = {source: stream for source, stream in streams.items() if stream.numbers}
        context.cancel_timers(self._expire_streams)
        for stream in self._streams.values():
            context.advance_timer(self._expire_streams, stream.deadline_us)

    def _select_sources(self, poll: ArchivePoll, number: int) -> list[int]:
        """Return the holders that are known to have version `number`, or else one other source."""
        unavailable = {*self._missing[number], *self._backoff.list_delayed()}
        excluded = {self._context.node, *unavailable}
        holders = poll.archive.shards[get_shard_index(poll.archive, number)].holders
        if known := [
            holder.satellite
            for holder in holders
            if holder.version_count > number and holder.satellite not in excluded
        ]:
            return known
        nodes = self._context.environment.node_table.core_nodes
        first = self._attempt_count * SEARCHED_SATELLITE_COUNT
        others = [
            *([self.aggregator] if number >= poll.first_recorded_version else []),
            *list_sources(poll.archive, number),
            *(nodes[(first + offset) % len(nodes)] for offset in range(SEARCHED_SATELLITE_COUNT)),
        ]
        if number >= poll.first_recorded_version and self.aggregator == self._context.node:
            excluded = unavailable
        others.sort(key=self._backoff.count_timeouts)
        return [source for source in others if source not in excluded][:1]

    def _open_stream(self, source: int) -> Stream:
        context, environment = self._context, self._context.environment
        timing, hop_us = context.timing, compute_hop_us(environment)
        route = environment.router.find_routes(
            source,
            [context.node],
            context.now_us,
            environment.learner.version_byte_count,
            horizon_us=timing.pass_window_us,
        ).get(context.node)
        transfer_us = route.arrival_us - context.now_us if route else 0
        # A request returns along the route too, in at most the same time.
        window_size = min(2 * transfer_us // hop_us + 2, MAX_WINDOW_SIZE)
        timeout_us, factor = 3 * transfer_us + 2 * timing.tick_us, self._backoff.get_factor(source)
        if factor > 1:  # Only a source that answers this probe is busy, and gets a longer timeout.
            self._network.send(source, ArchiveQuery(()))
        return Stream(window_size, timeout_us * factor, context.now_us + timeout_us)


def _list_holders(poll: ArchivePoll) -> set[int]:
    return {holder.satellite for shard in poll.archive.shards for holder in shard.holders}

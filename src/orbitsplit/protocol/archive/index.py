"""The aggregator's side of the archive: it assigns shards, polls holders and replaces suspects."""

from collections import Counter
from collections.abc import Collection, Sequence
from itertools import filterfalse

from msgspec.structs import replace

from orbitsplit.protocol.archive.layout import (
    compute_backlog_limit,
    compute_hop_us,
    create_archive,
    get_shard_index,
)
from orbitsplit.protocol.consensus.peers import PeerMonitor
from orbitsplit.protocol.consensus.record import (
    ARCHIVE_COPY_COUNT,
    Holder,
    Member,
    Record,
    Shard,
    VersionInfo,
    get_domain,
)
from orbitsplit.protocol.context import NodeContext
from orbitsplit.protocol.invariants import check_invariant
from orbitsplit.protocol.messages import ArchivePoll, ArchiveStatus
from orbitsplit.protocol.network import Network
from orbitsplit.protocol.stored import StoredVersion

POLL_TICK_COUNT = 6  # at most half a pass window
CANDIDATE_COUNT = 6  # polled at once for a replacement, because some may be down as well
UNKNOWN_INCARNATION = -1


class ArchiveIndex:
    def __init__(
        self, context: NodeContext, network: Network, monitor: PeerMonitor, record: Record
    ) -> None:
        self._context = context
        self._network = network
        self._monitor = monitor
        self.archive = record.archive
        if not self.archive.stripe_length:
            self.archive = replace(create_archive(context.environment), shards=self.archive.shards)
        self._version_count = record.round.versions[-1].number + 1  # committed so far
        self._backlog_limit = compute_backlog_limit(context.environment)
        self._adopted_members = record.list_voters()
        self._recorded_versions: dict[int, tuple[int, ...]] = {}  # as each holder last reported
        self._heard_us: dict[int, int] = {}
        self._unanswered: set[int] = set()
        self._silent: set[int] = set()  # holders to replace, even after their suspicion expires
        self._next_poll_us = 0
        self._push_end_us = 0  # until then, the latest version may be on its way to its holders

    def count_archived(self, versions: Sequence[VersionInfo]) -> int:
        """Return the number of the first of the record's `versions` that a holder may lack."""
        for info in versions:
            index = get_shard_index(self.archive, info.number)
            if index >= len(self.archive.shards) or not all(
                self._has_version(holder, info.number)
                for holder in self.archive.shards[index].holders
            ):
                return info.number
        return versions[-1].number + 1

    def is_backlogged(self, versions: Sequence[VersionInfo]) -> bool:
        """Return whether a commit would exceed the limit of the record's unarchived `versions`."""
        limit = self._backlog_limit
        return len(versions) >= limit and self.count_archived(versions) <= versions[-limit].number

    def find_lagging_holders(self, confirmed: Record) -> set[Member]:
        """Return the unsuspected holders that answer, but lack a version that is overdue."""
        timing, versions = self._context.timing, confirmed.round.versions
        closed_by_us = self._context.now_us - timing.write_us - timing.round_trip_us
        due_count = versions[0].number + sum(info.closed_us <= closed_by_us for info in versions)
        return {
            Member(holder.satellite, holder.incarnation)
            for shard in self.archive.shards
            for holder in shard.holders
            if holder.version_count < due_count
            and not self._has_restarted(holder)
            and self._monitor.is_responsive(holder.satellite)
            and not self._monitor.is_slow(holder.satellite)
        }

    def add_shards(self, latest_number: int) -> None:
        """Give holders to each shard that has a version up to `latest_number`."""
        archive = self.archive
        shard_count = min(latest_number // archive.stripe_length + 1, archive.max_shard_count)
        for index in range(len(archive.shards), shard_count):
            chosen: list[int] = []
            while len(chosen) < ARCHIVE_COPY_COUNT:
                chosen.append(self._rank_candidates(chosen, excluded=chosen)[0])
            holders = tuple(Holder(satellite, UNKNOWN_INCARNATION, 0) for satellite in chosen)
            self._set_shard(index, Shard(holders, ()))

    def handle_status(self, source: int, status: ArchiveStatus) -> None:
        self._monitor.record_reply(source, status.incarnation)
        self._heard_us[source] = self._context.now_us
        self._silent.discard(source)
        for index, version_count in status.version_counts:
            if index >= len(self.archive.shards):  # the reply to a deposed aggregator's poll
                continue
            shard = self.archive.shards[index]
            holders = list(shard.holders)
            for position, holder in enumerate(holders):
                if holder.satellite == source and status.incarnation >= holder.incarnation:
                    holders[position] = Holder(source, status.incarnation, version_count)
                    self._recorded_versions[source] = status.recorded_versions
                    self._unanswered.discard(source)
            is_complete = all(holder.version_count >= self._version_count for holder in holders)
            self._set_shard(
                index, Shard(tuple(holders), () if is_complete else shard.former_holders)
            )

    def poll_holders(self, confirmed: Record, latest: StoredVersion | None = None) -> None:
        """Replace silent holders, and poll those that are due. `latest` has just committed."""
        context, timing, versions = self._context, self._context.timing, confirmed.round.versions
        self._version_count = versions[-1].number + 1
        self.add_shards(versions[-1].number)
        if latest:
            self._push_version(versions[0].number, latest)
            return
        candidates = self._replace_silent_holders()
        is_due = context.now_us >= self._next_poll_us
        if is_due:
            self._next_poll_us = context.now_us + POLL_TICK_COUNT * timing.tick_us
        self._unanswered = {
            holder.satellite
            for shard in self.archive.shards
            for holder in shard.holders
            if is_due
            or holder.satellite in self._unanswered
            or holder.version_count < self._version_count
            or self._has_restarted(holder)
        }
        polled = sorted(self._unanswered | candidates)
        for satellite in polled:
            self._monitor.record_request(satellite)
        version_count = self._version_count - (context.now_us < self._push_end_us)
        self._network.multicast(
            polled, ArchivePoll(self.archive, version_count, versions[0].number, None)
        )

    def _has_restarted(self, holder: Holder) -> bool:
        """Return whether the holder's report is from an earlier incarnation, and so may be false."""
        return self._monitor.has_restarted(Member(holder.satellite, holder.incarnation)) or any(
            member.satellite == holder.satellite and member.incarnation > holder.incarnation
            for member in self._adopted_members
        )

    def _has_version(self, holder: Holder, number: int) -> bool:
        return not self._has_restarted(holder) and (
            holder.version_count > number
            or number in self._recorded_versions.get(holder.satellite, ())
        )

    def _push_version(self, first_recorded_version: int, latest: StoredVersion) -> None:
        context, number = self._context, latest.info.number
        hop_count = context.environment.plan.hop_diameter + 1
        self._push_end_us = context.now_us + hop_count * compute_hop_us(context.environment)
        holders = self.archive.shards[get_shard_index(self.archive, number)].holders
        poll = ArchivePoll(self.archive, number + 1, first_recorded_version, latest)
        self._network.multicast([holder.satellite for holder in holders], poll, "new_archive")

    def _replace_silent_holders(self) -> set[int]:
        """Replace each by a candidate that has answered. Return the candidates to poll."""
        context, polled = self._context, set()
        heard_since_us = context.now_us - context.timing.failure_timeout_us
        hosts = context.environment.plan.list_core_hosts(context.now_us)
        for index, shard in enumerate(self.archive.shards):
            satellites = [holder.satellite for holder in shard.holders]
            self._silent.update(filter(self._monitor.is_suspected, satellites))
            live = [satellite for satellite in satellites if satellite not in self._silent]
            if overdue := set(filter(self._monitor.is_overdue, live)):
                # The last holder may soon be cut off, so its new partners are found meanwhile.
                partners = [satellite for satellite in live if satellite not in overdue]
                polled.update(self._rank_candidates(partners, satellites)[:CANDIDATE_COUNT])
            # They are about to be separated from a split core, and supply their successors first.
            leaving = set(live).difference(hosts) if hosts else set()
            live = [satellite for satellite in live if satellite not in leaving]
            for silent in sorted(self._silent.intersection(satellites) | leaving):
                candidates = self._rank_candidates(live, excluded=[*satellites, *live])
                if silent in leaving:
                    candidates = [satellite for satellite in candidates if satellite in hosts]
                if self._monitor.is_impaired(silent):  # Two would replace each other in turn.
                    candidates = list(filterfalse(self._monitor.is_impaired, candidates))
                candidates = candidates[:CANDIDATE_COUNT]
                for candidate in candidates:
                    if self._heard_us.get(candidate, heard_since_us) > heard_since_us:
                        self._replace_holder(index, silent, candidate)
                        live.append(candidate)
                        break
                else:
                    polled.update(candidates)
        return polled

    def _replace_holder(self, index: int, silent: int, candidate: int) -> None:
        """List `silent` until the shard is complete, because it may have a version's last copy."""
        self._context.count_branch("archive_holder_replaced")
        shard = self.archive.shards[index]
        kept = [holder for holder in shard.holders if holder.satellite != silent]
        former = [other for other in shard.former_holders if other not in (silent, candidate)]
        holders = (*kept, Holder(candidate, UNKNOWN_INCARNATION, 0))
        self._set_shard(index, Shard(holders, (*former, silent)))

    def _rank_candidates(self, partners: list[int], excluded: Collection[int]) -> list[int]:
        """Return the satellites outside `excluded` as holders beside `partners`, the best first.

        A hop from the partners and a version that is already held each add one version's
        transmission to the time of a repair, so the cost is their sum.
        """
        context, environment = self._context, self._context.environment
        satellites = environment.node_table.core_nodes
        origin = partners[0] if partners else context.node
        routes = environment.router.find_routes(
            origin, satellites, context.now_us, 0, horizon_us=context.timing.pass_window_us
        )
        shard_counts = Counter(
            holder.satellite for shard in self.archive.shards for holder in shard.holders
        )
        shard_size = max(
            self.archive.stripe_length, self._version_count // self.archive.max_shard_count
        )
        domains = set(map(get_domain, partners))
        hosts = set(environment.plan.list_core_hosts(context.now_us))

        def get_rank(satellite: int) -> tuple[int, ...]:
            route = routes.get(satellite)
            return (
                route is None,
                self._monitor.is_suspected(satellite),
                satellite not in hosts,
                environment.plan.is_in_chain_with_two(satellite, partners),
                get_domain(satellite) in domains,
                satellite == context.node,  # its links carry the record
                shard_counts[satellite] * shard_size + (len(route.hops) if route else 0),
                route.arrival_us if route else 0,
            )

        return sorted((other for other in satellites if other not in excluded), key=get_rank)

    def _set_shard(self, index: int, shard: Shard) -> None:
        check_invariant(
            len({holder.satellite for holder in shard.holders}) == ARCHIVE_COPY_COUNT,
            "a shard does not have three distinct holders",
        )
        shards = self.archive.shards
        self.archive = replace(self.archive, shards=(*shards[:index], shard, *shards[index + 1 :]))

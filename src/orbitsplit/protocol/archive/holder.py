"""The holder role, which a satellite takes when a poll assigns it a shard."""

import itertools
from collections.abc import Callable

from orbitsplit.protocol import messages as m
from orbitsplit.protocol.archive.chain import read_committed_info
from orbitsplit.protocol.archive.inventory import DigestSet, Inventory
from orbitsplit.protocol.archive.layout import compute_scrub_period_us, get_shard_index
from orbitsplit.protocol.archive.repair import Repair
from orbitsplit.protocol.consensus.record import compute_digest, find_merged_outcome
from orbitsplit.protocol.context import NodeContext
from orbitsplit.protocol.invariants import check_invariant
from orbitsplit.protocol.network import Network
from orbitsplit.protocol.stored import (
    StoredVersion,
    encode_archived_version,
    format_blob_key,
    list_archived_infos,
    read_archived_info,
    read_blob,
    read_version,
)


class ArchiveHolder:
    def __init__(
        self,
        context: NodeContext,
        network: Network,
        get_recorded_version: Callable[[int], StoredVersion | None],
    ) -> None:
        """`get_recorded_version` returns a version that this satellite has as the aggregator."""
        self._context = context
        self._network = network
        self._get_recorded_version = get_recorded_version
        self._repair = Repair(context, network)
        self._inventory = Inventory()
        self._corrupt: set[int] = set()  # the versions that failed a check, until their repair
        self._shard_indices: list[int] = []
        # The blobs that the disk's archive names. Versions with equal bytes share one.
        self.archived_digests = DigestSet()
        for info in list_archived_infos(context.read, context.device.list_keys()):
            self.archived_digests.add_digests(info.digest, info.manifest_digest)

    def confirm_copies(self) -> bool:
        """Read every version from the disk. Return whether none is corrupt or awaits its repair."""
        self._scrub_versions(self._context.now_us)
        return not self._corrupt

    def handle_message(self, source: int, message: m.HolderMessage) -> None:
        match message:
            case m.ArchivePoll():
                self._handle_poll(source, message)
            case m.ArchiveQuery():
                self._send_versions(source, message.numbers)
            case m.ArchiveCopy():
                self._context.count_branch("archive_repair")
                self.store_version(message.version)
                is_complete = self._repair.handle_copy(source, message.version.info.number)
                if is_complete and self._repair.poll:
                    self._report_status(self._repair.aggregator, self._repair.poll)
            case m.ArchiveMiss():
                self._repair.handle_miss(source, message.numbers)
            case m.ManifestQuery():
                self._network.send(source, self._search_manifests(message))

    def _handle_poll(self, aggregator: int, poll: m.ArchivePoll) -> None:
        archive, node = poll.archive, self._context.node
        self._shard_indices = [
            index
            for index, shard in enumerate(archive.shards)
            if any(holder.satellite == node for holder in shard.holders)
        ]
        # Polls are at most W/2 apart, so a period of W leaves 1.5W for a corrupt copy's repair.
        period_us = compute_scrub_period_us(self._context.environment, poll.version_count)
        self._scrub_versions(self._context.now_us - period_us)
        if poll.latest:
            check_invariant(
                get_shard_index(archive, poll.latest.info.number) in self._shard_indices,
                "a version was pushed to a satellite that does not hold its shard",
            )
            self.store_version(poll.latest)
        missing = [
            number
            for index in self._shard_indices
            for number in itertools.takewhile(
                lambda number: number < poll.version_count,
                self._inventory.iterate_absent(archive, index),
            )
            if self._read_version(number) is None
        ]
        self._corrupt.intersection_update(missing)
        self._report_status(aggregator, poll)
        self._repair.set_missing(aggregator, poll, missing)

    def _report_status(self, aggregator: int, poll: m.ArchivePoll) -> None:
        version_counts = tuple(
            (index, next(self._inventory.iterate_absent(poll.archive, index)))
            for index in self._shard_indices
        )
        recorded = tuple(self._inventory.list_versions(poll.first_recorded_version))
        self._network.send(
            aggregator, m.ArchiveStatus(self._context.incarnation, version_counts, recorded)
        )

    def _scrub_versions(self, checked_until_us: int) -> None:
        """Check each version that was last checked by `checked_until_us`.

        This incarnation has compared its digests once, so the disk's checksums suffice.
        """
        context = self._context
        for number in self._inventory.take_due_versions(checked_until_us, context.now_us):
            info = read_archived_info(context.read, number)
            is_intact = info is not None and all(
                context.has_value(format_blob_key(digest))
                for digest in (info.digest, info.manifest_digest)
            )
            self._record_check(number, is_intact)

    def _record_check(self, number: int, is_intact: bool) -> None:
        if is_intact:
            self._inventory.add_version(number, self._context.now_us)
            self._corrupt.discard(number)
        elif number in self._inventory:
            self._inventory.remove_version(number)
            self._corrupt.add(number)

    def _read_version(self, number: int) -> StoredVersion | None:
        read = self._context.read
        version = read_version(read, read_archived_info(read, number))
        self._record_check(number, is_intact=version is not None)
        return version

    def store_version(self, version: StoredVersion) -> None:
        context, info = self._context, version.info
        check_invariant(
            read_archived_info(context.read, info.number) in (None, info),
            "two different versions were committed under one number",
        )
        if info.number not in self._inventory:
            check_invariant(
                (compute_digest(version.file), compute_digest(version.manifest))
                == (info.digest, info.manifest_digest),
                "a copy of a version differs from its digests",
            )
            for key, value in encode_archived_version(version).items():
                context.store_value(key, value)
            self.archived_digests.add_digests(info.digest, info.manifest_digest)
            self._record_check(info.number, is_intact=True)

    def _send_versions(self, destination: int, numbers: tuple[int, ...]) -> None:
        """Send each version as its own message, so that the hops of the route work in parallel."""
        read, missing = self._context.read, []
        for number in numbers:
            version = self._read_version(number) or self._get_recorded_version(number)
            if version := version or read_version(read, read_committed_info(read, number)):
                self._network.send(destination, m.ArchiveCopy(version), "archive")
            else:
                missing.append(number)
        if missing or not numbers:
            self._network.send(destination, m.ArchiveMiss(tuple(missing)))

    def _search_manifests(self, query: m.ManifestQuery) -> m.ManifestReply:
        read, searched, outcome = self._context.read, [], None
        for number in query.numbers:
            info = read_committed_info(read, number)
            if info and (manifest := read_blob(read, info.manifest_digest)) is not None:
                searched.append(number)
                outcome = outcome or find_merged_outcome(
                    manifest, number, query.relay, query.base_version
                )
        return m.ManifestReply(query.relay, query.base_version, tuple(searched), outcome)

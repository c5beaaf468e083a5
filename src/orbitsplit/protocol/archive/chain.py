"""Which of the versions that the disks name are the job's, and which of those are known to be committed.

A disk names a version in its archive or in its record. The version is the job's if it continues the
chain of parents. An outdated disk can name others: one that a deposed aggregator did not commit, or
one that an extension has discarded. See journal/valid-copies.md.

A version's identity covers its manifest, because two histories can reach the same weights at
different times. A child and a client name only the weights' digest, so they prove the commit of
those weights, and never choose among the versions that have them.
"""

from collections import defaultdict
from collections.abc import Container, Mapping, Sequence
from dataclasses import dataclass, field

from orbitsplit.protocol.archive.layout import is_archived
from orbitsplit.protocol.consensus.record import (
    ARCHIVE_COPY_COUNT,
    NO_POSITION,
    QUORUM_SIZE,
    REPLICA_COUNT,
    Position,
    Record,
    Term,
    VersionInfo,
    compute_digest,
    encode,
)
from orbitsplit.protocol.stored import Reader, read_archived_info, read_record

ANY_DIGEST = b"\xff" * 32  # among the discarded digests, after the loss of their list


@dataclass
class Candidate:
    """A version that some disks name. Without `info`, they name it only as another's parent."""

    digest: bytes
    info: VersionInfo | None = None
    disks: list[Reader] = field(default_factory=list)  # that have `info`
    position: Position = NO_POSITION  # of the highest record that has it
    is_archived: bool = False
    is_committed: bool = False
    is_displaced: bool = False  # It or an ancestor has a committed rival.
    # A bit for each disk on which it, or a descendant of its weights, implies the weights' commit.
    proof_mask: int = 0
    own_proof_mask: int = 0  # likewise, without the descendants


@dataclass
class Chain:
    versions: list[Candidate | None]  # by number; None where no disk names one
    records: list[tuple[Record, Reader]]  # those of this chain first, and then the highest first
    displaced_infos: set[VersionInfo | None]

    def contains(self, info: VersionInfo) -> bool:
        return any(
            item and item.info == info for item in self.versions[info.number : info.number + 1]
        )


def compute_identity(info: VersionInfo) -> bytes:
    """Return a digest of the version's weights and manifest."""
    return compute_digest(encode(info))


def list_committed_infos(record: Record) -> tuple[VersionInfo, ...]:
    """Return the versions whose commit `record` alone proves.

    An aggregator closes a round, archives a version or drops its sum only after that version's commit.
    """
    versions = record.round.versions
    has_sum = bool(record.round.merged_sum_digest)
    is_proven = not has_sum or is_archived(record.archive, versions[-1].number)
    return versions if is_proven else versions[:-1]


def read_committed_info(read: Reader, number: int) -> VersionInfo | None:
    """Return version `number` if one disk proves its commit, by its archive or its record."""
    if info := read_archived_info(read, number):
        return info
    infos = list_committed_infos(record) if (record := read_record(read)) else ()
    return next((info for info in infos if info.number == number), None)


def find_chain(
    disks: Sequence[Reader],
    seen_digests: Mapping[int, bytes],
    version_count: int = 1,
    discarded_digests: Container[bytes] = (),
) -> Chain:
    """`seen_digests` has those that a client is known to have seen, by number, and can be empty.

    The archives are searched up to `version_count`, and then while they have the next number.
    `discarded_digests` has the weights' digests and the identities of discarded versions. Such a
    version needs the proof of one with a rival: the job may have repeated it.
    """
    records = [(record, disk) for disk in disks if (record := read_record(disk))]
    records.sort(key=lambda entry: entry[0].get_position(), reverse=True)
    candidates = _collect_candidates(disks, records, version_count)
    versions = _select_versions(candidates, seen_digests, discarded_digests)
    displaced_infos = {item.info for level in candidates for item in level if item.is_displaced}
    chain = Chain(versions, records, displaced_infos)
    last_number = max(
        (number for number, item in enumerate(chain.versions) if item and item.is_committed),
        default=0,
    )

    def is_current(record: Record) -> bool:
        infos = record.round.versions
        return any(info.number >= last_number and chain.contains(info) for info in infos[-1:])

    records.sort(key=lambda entry: not is_current(entry[0]))
    latest = chain.versions[-1] if chain.versions else None
    if latest and not latest.is_committed and not latest.proof_mask and records:
        highest = records[0][0]
        if is_current(highest) and highest.get_position() > latest.position:
            chain.versions.pop()  # A later term has begun without it.
    return chain


def _collect_candidates(
    disks: Sequence[Reader], records: list[tuple[Record, Reader]], version_count: int
) -> list[list[Candidate]]:
    """Return them by number."""
    masks = {id(disk): 1 << index for index, disk in enumerate(disks)}
    by_number: defaultdict[int, dict[VersionInfo, Candidate]] = defaultdict(dict)
    by_term: defaultdict[tuple[Term, VersionInfo], list[tuple[Record, Reader]]] = defaultdict(list)

    def add_disk(info: VersionInfo, disk: Reader, is_committed: bool) -> Candidate:
        candidate = by_number[info.number].setdefault(info, Candidate(info.digest, info))
        candidate.disks.append(disk)
        candidate.is_committed |= is_committed
        candidate.own_proof_mask |= masks[id(disk)] if is_committed else 0
        candidate.proof_mask = candidate.own_proof_mask
        return candidate

    number, end = 0, max([version_count, *(_count_versions(record) for record, _ in records)])
    while number < end or number - 1 in by_number:
        for disk in disks:
            if info := read_archived_info(disk, number):
                add_disk(info, disk, is_committed=True).is_archived = True
        number += 1
    for record, disk in records:
        for info in record.round.versions:
            candidate = add_disk(info, disk, info in list_committed_infos(record))
            candidate.position = max(candidate.position, record.get_position())
            by_term[record.term, info].append((record, disk))
    for (_, info), stored in by_term.items():
        if _is_quorum([record for record, _ in stored]):
            for _, disk in stored:
                add_disk(info, disk, is_committed=True)
    levels = [list(by_number[number].values()) for number in range(max(by_number, default=-1) + 1)]
    for number in range(len(levels) - 1, 0, -1):
        for child in levels[number]:
            if child.info and child.info.parent_digest:
                digest = child.info.parent_digest
                if all(parent.digest != digest for parent in levels[number - 1]):
                    levels[number - 1].append(Candidate(digest))
                mask = child.proof_mask | sum({masks[id(disk)] for disk in child.disks})
                for parent in levels[number - 1]:
                    parent.proof_mask |= mask if parent.digest == digest else 0
    return levels


def _count_versions(record: Record) -> int:
    return max((info.number + 1 for info in record.round.versions), default=0)


def _is_quorum(records: list[Record]) -> bool:
    """Return whether the disks with these records of one term are a quorum, whichever voters they are."""
    voters = {member.satellite for record in records for member in record.list_voters()}
    return len(voters) - len(records) <= REPLICA_COUNT - QUORUM_SIZE


def _select_versions(
    levels: list[list[Candidate]], seen_digests: Mapping[int, bytes], discarded: Container[bytes]
) -> list[Candidate | None]:
    """Follow the parents upward from version 0, and choose where two histories part."""
    versions: list[Candidate | None] = []
    other_digests: set[bytes] = set()  # of the previous number
    displaced_digests: set[bytes] = set()  # among those
    is_disputed = False
    for number, level in enumerate(levels):
        parent, seen = versions[-1] if versions else None, seen_digests.get(number)
        children = [
            item
            for item in level
            if not (item.info and item.info.parent_digest)
            or (
                item.info.parent_digest == parent.digest
                if parent
                else item.info.parent_digest not in other_digests
            )
        ]
        best = max(
            children,
            key=lambda item: (
                item.proof_mask.bit_count() >= ARCHIVE_COPY_COUNT,  # The log can be outdated too.
                item.digest == seen,
                item.proof_mask.bit_count(),
                item.is_archived,
                item.is_committed,
                item.position,
            ),
            default=None,
        )
        if best:
            twins = [item for item in children if item.digest == best.digest]
            best, is_identified = _select_identity(twins, discarded)
            has_rival = any(item.proof_mask for item in children if item.digest != best.digest)
            has_rival |= best.digest in discarded or ANY_DIGEST in discarded
            # Two disks can be outdated, so only a third decides between two committed versions.
            is_disputed |= has_rival and best.proof_mask.bit_count() < ARCHIVE_COPY_COUNT
            is_disputed = is_disputed if seen is None else best.digest != seen
            best.is_committed = is_identified and not is_disputed and bool(best.proof_mask or seen)
        versions.append(best)
        for item in level:
            is_orphan = bool(item.info and item.info.parent_digest in displaced_digests)
            is_rival = bool(best and best.is_committed and item is not best)
            item.is_displaced = is_orphan or is_rival
        other_digests = {item.digest for item in level} - {best.digest if best else b""}
        displaced_digests = {item.digest for item in level if item.is_displaced}
        displaced_digests -= {best.digest} if best and not best.is_displaced else set()
    while versions and not (versions[-1] and versions[-1].info):
        versions.pop()
    return versions


def _select_identity(twins: list[Candidate], discarded: Container[bytes]) -> tuple[Candidate, bool]:
    """Return the job's version among those with equal weights, and whether no other can be that."""

    def is_listed(item: Candidate) -> bool:
        return item.info is not None and compute_identity(item.info) in discarded

    if len(twins) == 1:
        return twins[0], True
    # An uncommitted twin can be a deposed aggregator's, so it does not outrank a listed one.
    best = max(
        twins,
        key=lambda item: (
            item.is_committed and not is_listed(item),
            item.own_proof_mask.bit_count(),
            item.is_archived,
            item.position,
        ),
    )
    others = [item for item in twins if item is not best and not is_listed(item)]
    has_rival = any(item.is_committed or is_listed(best) for item in others)
    return best, not has_rival or best.own_proof_mask.bit_count() >= ARCHIVE_COPY_COUNT

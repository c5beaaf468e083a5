"""The versions that a holder has, and which of them it must read from its disk again.

Its size, and the time of each call, stay small however long the job runs.
"""

import operator
from collections.abc import Iterator
from typing import Any

from orbitsplit.protocol.archive.layout import iterate_shard_versions
from orbitsplit.protocol.consensus.record import Archive
from orbitsplit.records.member_values import map_members
from orbitsplit.records.shared_blobs import join_blobs

GROUP_SIZE = 32  # consecutive numbers, which share a bit mask and the time of their last check
DIGEST_PREFIX_BYTE_COUNT = 8


class DigestSet:
    """A false positive is unlikely, and only keeps a blob that could have been deleted."""

    def __init__(self) -> None:
        self._prefixes = b""

    def __contains__(self, digest: Any) -> bool:
        prefix = digest[:DIGEST_PREFIX_BYTE_COUNT]
        return bool(map_members(operator.contains, self._prefixes, prefix))

    def add_digests(self, *digests: bytes) -> None:
        self._prefixes += join_blobs([digest[:DIGEST_PREFIX_BYTE_COUNT] for digest in digests])


class Inventory:
    """The versions that this incarnation has stored or read, less those that it found corrupt."""

    def __init__(self) -> None:
        self._masks: dict[int, int] = {}  # by group
        self._checked_us: dict[int, int] = {}  # by group, the earliest first
        self._gaps: dict[int, int] = {}  # by shard, a number below which it is complete
        self._end = 0  # above every number

    def __contains__(self, number: int) -> bool:
        group, bit = divmod(number, GROUP_SIZE)
        return bool(self._masks.get(group, 0) >> bit & 1)

    def add_version(self, number: int, now_us: int) -> None:
        group, bit = divmod(number, GROUP_SIZE)
        self._masks[group] = self._masks.get(group, 0) | 1 << bit
        self._checked_us.setdefault(group, now_us)
        self._end = max(self._end, number + 1)

    def remove_version(self, number: int) -> None:
        group, bit = divmod(number, GROUP_SIZE)
        self._masks[group] &= ~(1 << bit)
        self._gaps.clear()

    def list_versions(self, start: int) -> list[int]:
        return [number for number in range(start, self._end) if number in self]

    def iterate_absent(self, archive: Archive, shard_index: int) -> Iterator[int]:
        """Yield the shard's other versions in ascending order, without end."""
        numbers = iterate_shard_versions(archive, shard_index, self._gaps.get(shard_index, 0))
        absent = (number for number in numbers if number not in self)
        self._gaps[shard_index] = first = next(absent)
        yield first
        yield from absent

    def take_due_versions(self, checked_until_us: int, now_us: int) -> list[int]:
        """Return those that were last checked by `checked_until_us`, and count them as checked."""
        groups = []
        for group, checked_us in self._checked_us.items():
            if checked_us > checked_until_us:
                break
            groups.append(group)
        for group in groups:
            del self._checked_us[group]
            self._checked_us[group] = now_us
        numbers = (group * GROUP_SIZE + bit for group in groups for bit in range(GROUP_SIZE))
        return [number for number in numbers if number in self]

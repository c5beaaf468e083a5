"""Where the core of a split constellation should be, and which satellites then reach it.

Carriers route over hours, so they must know where the replicas will be. The plan therefore fixes a
*group* of five satellites for each time. The aggregator keeps its replicas, its successor and the
archive among the *hosts*: that group, and the satellites that stay connected to it. When the group
is about to separate, it is replaced by one that it meets. See journal/split-core.md.
"""

import contextlib
from collections.abc import Iterator
from pathlib import Path
from typing import NamedTuple

import numpy as np

from orbitsplit.contacts.blocks import BLOCK_US, BlockStore
from orbitsplit.contacts.graph import label_components
from orbitsplit.contacts.rows import (
    Mask,
    concatenate_contacts,
    join_adjacent,
    merge_overlapping,
    select_rows,
)
from orbitsplit.fleet.geodesy import FloatArray, IntArray
from orbitsplit.records.files import write_atomically
from orbitsplit.units import NEVER_US, SECOND_US

CACHE_FORMAT_VERSION = 1  # Increase it when the choice of a group changes.
GROUP_SIZE, QUORUM_SIZE = 5, 3
STEPS_PER_PASS_WINDOW = 8
MAX_STEP_US = 75 * SECOND_US
PERIOD_STEP_COUNT = 96  # of one file
LOOKAHEAD_STEP_COUNT = 384
# The group is reviewed this often. An old and a new one stay connected for as long, for the move.
REVIEW_STEP_COUNT = 4
# The value of a step, by the size of the group's largest connected part.
PART_VALUES = np.array([0, 0, 0, 0.8, 0.9, 1])
STEP_WEIGHTS = np.exp(-4 * np.arange(LOOKAHEAD_STEP_COUNT) / LOOKAHEAD_STEP_COUNT)
STEP_WEIGHTS /= STEP_WEIGHTS.sum()
# A group that is whole for the first count, and has a quorum for the second, precedes any other.
WHOLE_STEP_COUNT, QUORUM_STEP_COUNT = 12, 48
MOVE_COST = 0.01  # of each new member, which must copy the archive
MAX_ANCHOR_COUNT, MAX_NEWCOMER_COUNT = 24, 8  # bound the candidates of a review
# Rounding differs between machines in the last bit, and must not decide between two groups.
SCORE_DIGIT_COUNT = 9


class Period(NamedTuple):
    """Each field has a row for each step, and a column for each satellite."""

    is_member: Mask
    is_host: Mask
    is_connected: Mask  # to a quorum of the group, throughout the step


class CoreSchedule:
    """Every answer is a pure function of the plan. A period depends on all earlier ones."""

    def __init__(self, blocks: BlockStore, pass_window_us: int) -> None:
        self._blocks = blocks
        self._pass_window_us = pass_window_us
        self._satellite_count = blocks.source.node_table.satellite_count
        self.step_us = min(max(pass_window_us // STEPS_PER_PASS_WINDOW, 1), MAX_STEP_US)
        self._packed_periods: dict[int, bytes] = {}
        self._last_period: tuple[int, Period] | None = None
        self._lasting_hosts: tuple[tuple[int, int], list[int]] = ((-1, -1), [])  # by range of steps
        self._quorum_flags: tuple[int, list[bool]] = (-1, [])  # a period, and one for each step
        self._labels: dict[int, IntArray] = {}  # by period

    def __reduce__(self) -> tuple[type["CoreSchedule"], tuple[BlockStore, int]]:
        return CoreSchedule, (self._blocks, self._pass_window_us)

    def list_members(self, time_us: int) -> list[int]:
        period, row = self._find_row(time_us)
        return np.flatnonzero(period.is_member[row]).tolist()

    def list_hosts(self, time_us: int) -> list[int]:
        period, row = self._find_row(time_us)
        return np.flatnonzero(period.is_host[row]).tolist()

    def list_lasting_hosts(self, start_us: int, end_us: int) -> list[int]:
        """Return the hosts at `start_us` that are with the quorum whenever it exists in the range."""
        key = (start_us // self.step_us, end_us // self.step_us)
        if self._lasting_hosts[0] != key:
            is_connected = self.mark_connected(np.arange(key[0], key[1] + 1) * self.step_us)
            lasting = np.flatnonzero(is_connected[is_connected.any(axis=1)].all(axis=0))
            hosts = np.intersect1d(self.list_hosts(start_us), lasting).tolist()
            self._lasting_hosts = (key, hosts)
        return self._lasting_hosts[1]

    def has_quorum(self, time_us: int) -> bool:
        index, row = divmod(time_us // self.step_us, PERIOD_STEP_COUNT)
        if self._quorum_flags[0] != index:
            self._quorum_flags = (
                index,
                list(map(any, self._get_period(index).is_connected.tolist())),
            )
        return self._quorum_flags[1][row]

    def find_quorum_end_us(self, start_us: int, end_us: int) -> int:
        """Return the first time in the range at which the group has no quorum, or NEVER_US."""
        for time_us in range(start_us // self.step_us * self.step_us, end_us, self.step_us):
            if not self.has_quorum(time_us):
                return max(time_us, start_us)
        return NEVER_US

    def mark_connected(self, times_us: IntArray) -> Mask:
        """Return by time and satellite whether it reaches the group's quorum. Times ascend."""
        indices, rows = np.divmod(times_us // self.step_us, PERIOD_STEP_COUNT)
        return np.concatenate(
            [
                self._get_period(index).is_connected[rows[indices == index]]
                for index in np.unique(indices).tolist()
            ]
        )

    def _find_row(self, time_us: int) -> tuple[Period, int]:
        index, row = divmod(time_us // self.step_us, PERIOD_STEP_COUNT)
        return self._get_period(index), row

    def _get_period(self, index: int) -> Period:
        if self._last_period is None or self._last_period[0] != index:
            first = index + 1
            while first and not self._load_period(first - 1):
                first -= 1
            for missing in range(first, index + 1):
                self._store_period(missing, self._compute_period(missing))
            self._last_period = (index, self._unpack_period(index))
        return self._last_period[1]

    def _get_path(self, index: int) -> Path | None:
        directory = self._blocks.directory
        return directory and directory / f"core-{CACHE_FORMAT_VERSION}-{self.step_us}-{index}.bin"

    def _load_period(self, index: int) -> bool:
        if index not in self._packed_periods and (path := self._get_path(index)):
            with contextlib.suppress(OSError):
                data = path.read_bytes()
                if 8 * len(data) == len(Period._fields) * PERIOD_STEP_COUNT * self._satellite_count:
                    self._packed_periods[index] = data
        return index in self._packed_periods

    def _store_period(self, index: int, period: Period) -> None:
        data = self._packed_periods[index] = np.packbits(period).tobytes()
        if path := self._get_path(index):
            with contextlib.suppress(OSError):  # As for a block, a failure costs only time.
                write_atomically(path, data, sync=True)

    def _unpack_period(self, index: int) -> Period:
        bits = np.unpackbits(np.frombuffer(self._packed_periods[index], np.uint8)).view(bool)
        return Period(*bits.reshape(-1, PERIOD_STEP_COUNT, self._satellite_count))

    def _compute_period(self, index: int) -> Period:
        indices = range(index, index + 1 + LOOKAHEAD_STEP_COUNT // PERIOD_STEP_COUNT)
        self._labels = {
            item: self._labels[item] if item in self._labels else self._label_period(item)
            for item in indices
        }
        labels = np.concatenate(list(self._labels.values()))
        group = np.flatnonzero(self._unpack_period(index - 1).is_member[-1]) if index else None
        period = Period(*np.zeros((3, PERIOD_STEP_COUNT, self._satellite_count), bool))
        for first in range(0, PERIOD_STEP_COUNT, REVIEW_STEP_COUNT):
            ahead, rows = labels[first:][:LOOKAHEAD_STEP_COUNT], slice(first, None)
            group = choose_group(ahead, group)
            is_connected = _mark_quorum_side(ahead, group)
            is_member = _mark_satellites(ahead, group)
            with_quorum = is_connected[is_connected.any(axis=1)]
            period.is_member[rows] = is_member
            period.is_host[rows] = is_member | (with_quorum.all(axis=0) & is_connected[0])
            period.is_connected[rows] = is_connected[: PERIOD_STEP_COUNT - first]
        return period

    def _label_period(self, index: int) -> IntArray:
        """Label the components of the crosslinks that are open throughout each step."""
        step_us, duration_us = self.step_us, PERIOD_STEP_COUNT * self.step_us
        start_us, end_us = index * duration_us, (index + 1) * duration_us
        indices = range(start_us // BLOCK_US, (end_us - 1) // BLOCK_US + 1)
        rows = concatenate_contacts([self._blocks.get_block(item).crosslinks for item in indices])
        rows = join_adjacent(merge_overlapping(rows)) if len(rows) else rows
        starts_us, ends_us = rows["start_us"].copy(), rows["end_us"].copy()  # contiguous
        labels, was_open = [], None
        for time_us in range(start_us, end_us, step_us):
            is_open = (starts_us <= time_us) & (time_us + step_us <= ends_us)
            if was_open is None or (is_open != was_open).any():
                row = label_components(select_rows(rows, is_open), self._satellite_count)
            labels.append(row)
            was_open = is_open
        return np.array(labels)


def choose_group(labels: IntArray, group: IntArray | None) -> IntArray:
    """Return the group that follows `group`. `labels` has the components of the steps from now on."""
    if group is None:
        pool, group = np.arange(labels.shape[1]), np.empty(0, np.int64)
    else:
        if _score_groups(labels, group[None])[0] >= 2 - MOVE_COST:
            return group
        pool = np.flatnonzero(_mark_quorum_side(labels[:REVIEW_STEP_COUNT], group).all(axis=0))
    pooled = set(pool.tolist())
    items = (
        tuple(sorted(item.tolist()))
        for item in _iterate_candidates(labels, group, pool)
        if len(pooled.intersection(item.tolist())) >= QUORUM_SIZE or item is group
    )
    candidates = np.array(list(dict.fromkeys(items)))  # Many anchors have the same partners.
    kept_counts = _mark_satellites(labels, group)[candidates].sum(axis=1)
    scores = _score_groups(labels, candidates) + MOVE_COST * kept_counts
    best: IntArray = candidates[scores.round(SCORE_DIGIT_COUNT).argmax()]
    return best


def _iterate_candidates(labels: IntArray, group: IntArray, pool: IntArray) -> Iterator[IntArray]:
    """Yield `group`, `group` with one replacement, and some satellites with their closest partners."""
    is_pooled, is_member = _mark_satellites(labels, pool), _mark_satellites(labels, group)
    usable, newcomers = np.flatnonzero(is_pooled | is_member), pool[~is_member[pool]]

    def rank_satellites(is_together: Mask, satellites: IntArray, prefers_near: bool) -> IntArray:
        is_together = is_together[:, satellites]
        shares = (STEP_WEIGHTS @ is_together).round(SCORE_DIGIT_COUNT)
        shares += prefers_near * is_together[:WHOLE_STEP_COUNT].all(axis=0)
        ranked: IntArray = satellites[np.lexsort((~is_member[satellites], -shares))]
        return ranked

    if len(group):
        yield group
        ranked = rank_satellites(_mark_quorum_side(labels, group), newcomers, prefers_near=True)
        for newcomer in ranked[:MAX_NEWCOMER_COUNT]:
            for index in range(GROUP_SIZE):
                yield np.append(np.delete(group, index), newcomer)
    # The first group has no pool to be confined to, so each satellite is an anchor.
    for anchor in pool[:: len(pool) // MAX_ANCHOR_COUNT + 1 if len(group) else 1]:
        is_together = labels == labels[:, anchor, None]
        for prefers_near in (True, False):
            yield rank_satellites(is_together, usable, prefers_near)[:GROUP_SIZE]


def _score_groups(labels: IntArray, groups: IntArray) -> FloatArray:
    """Return the weighted value of the steps, plus 1 for a group that would survive two losses now."""
    ordered = np.sort(labels[:, groups], axis=2)
    sizes = np.zeros(ordered.shape[:2], np.int64)
    for size in range(QUORUM_SIZE, GROUP_SIZE + 1):
        has_part = ordered[..., size - 1 :] == ordered[..., : GROUP_SIZE + 1 - size]
        sizes[has_part.any(axis=2)] = size
    is_whole = (sizes[:WHOLE_STEP_COUNT] == GROUP_SIZE).all(axis=0)
    is_whole &= sizes[:QUORUM_STEP_COUNT].all(axis=0)
    scores: FloatArray = (STEP_WEIGHTS @ PART_VALUES[sizes]).round(SCORE_DIGIT_COUNT) + is_whole
    return scores


def _mark_satellites(labels: IntArray, satellites: IntArray) -> Mask:
    is_marked = np.zeros(labels.shape[1], bool)
    is_marked[satellites] = True
    return is_marked


def _mark_quorum_side(labels: IntArray, group: IntArray) -> Mask:
    """Mark by step the satellites in a component with a quorum, whose label is the median."""
    members = labels[:, group]
    medians = np.sort(members, axis=1)[:, GROUP_SIZE // 2, None]
    has_quorum = (members == medians).sum(axis=1, keepdims=True) >= QUORUM_SIZE
    is_connected: Mask = (labels == medians) & has_quorum
    return is_connected

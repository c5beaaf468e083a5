"""Each result of a relay's training, and when the relay could train again."""

from collections import defaultdict
from collections.abc import Iterator
from typing import NamedTuple

import numpy as np

from orbitsplit.records import events
from orbitsplit.units import NEVER_US
from orbitsplit.verify.links import IntArray
from orbitsplit.verify.window import Window

_OUTCOME_TYPES = (
    events.ContributionAcknowledged,
    events.ContributionRefused,
    events.ContributionSuperseded,
    events.ContributionLost,
)


class Wait(NamedTuple):
    """Each time is NEVER_US if the history has no such row."""

    base_version: int
    ready_us: int
    outcome_us: int
    is_refused: bool  # or superseded or lost
    is_header: bool  # The core may have needed only its header.
    next_version: int  # the lowest that the relay can train on next
    adopted_us: int  # that version or a later one
    next_result_us: int


class RelayTimes:
    """The times from which the waits follow, in one window or in several. Each row begins with a relay."""

    def __init__(self, window: Window) -> None:
        adoptions = window.get_rows(events.RelayAdopted)
        ends = [row for row in window.get_rows(events.TrainingFinished) if row.clip_count]
        self._adoptions = [_create_table([(r.relay, r.version, r.time_us) for r in adoptions], 3)]
        self._ends = [_create_table([(row.relay, row.time_us) for row in ends], 2)]
        self._results = [_create_table(list(_iterate_results(window)), 7)]

    def add_times(self, later: "RelayTimes") -> None:
        self._adoptions += later._adoptions
        self._ends += later._ends
        self._results += later._results

    def iterate_first_times(self) -> Iterator[tuple[int, int, int]]:
        """Yield each relay that has adopted a version, when it first did, and its first result."""
        ends = _group_by_relay(self._ends)
        for relay, rows in _group_by_relay(self._adoptions).items():
            yield relay, int(rows[0, 1]), int(ends[relay].min()) if relay in ends else NEVER_US

    def list_waits(self) -> dict[int, list[Wait]]:
        """Return each relay's waits in order. Work that a crash destroyed has none."""
        adoptions, ends = _group_by_relay(self._adoptions), _group_by_relay(self._ends)
        waits: defaultdict[int, list[Wait]] = defaultdict(list)
        for relay, results in _group_by_relay(self._results).items():
            versions, adopted_us = adoptions.get(relay, np.empty((0, 2), np.int64)).T
            ends_us = np.sort(ends[relay].ravel())
            adopted_us, ends_us = np.append(adopted_us, NEVER_US), np.append(ends_us, NEVER_US)
            results = results[np.argsort(results[:, 1], kind="stable")]
            waits[relay] = [
                Wait(
                    base,
                    ready_us,
                    outcome_us,
                    bool(is_refused),
                    bool(is_header),
                    version,
                    *later_us,
                )
                for (base, ready_us, outcome_us, is_refused, is_header, version), *later_us in zip(
                    results.tolist(),
                    adopted_us[np.searchsorted(versions, results[:, 5])].tolist(),
                    ends_us[np.searchsorted(ends_us, results[:, 1], "right")].tolist(),
                    strict=True,
                )
            ]
        return waits


def _iterate_results(window: Window) -> Iterator[tuple[int, ...]]:
    """Yield the relay and the first six fields of each `Wait`."""
    outcomes: defaultdict[tuple[int, int], list[events.ContributionRow]] = defaultdict(list)
    for row_type in _OUTCOME_TYPES:
        for outcome in window.get_rows(row_type):
            outcomes[outcome.relay, outcome.base_version].append(outcome)
    for row in window.get_rows(events.TrainingFinished):
        later = (
            item for item in outcomes[row.relay, row.base_version] if item.time_us >= row.time_us
        )
        first = min(later, key=lambda item: item.time_us, default=None)
        if not row.clip_count or (
            isinstance(first, events.ContributionLost) and first.reason == "crash"
        ):
            continue
        next_version = row.base_version + 1
        # A round has one contribution of a relay.
        if window.records.scenario.round.commit_rule == "all":
            next_version = getattr(first, "version", next_version)
        outcome_us = first.time_us if first else NEVER_US
        is_header = is_refused = not isinstance(first, events.ContributionAcknowledged | None)
        if isinstance(first, events.ContributionRefused) and first.reason == "stale":
            # A status shows that, unless the relay has forgotten an outcome of a later base.
            node = window.records.node_table.get_relay_node(row.relay)
            is_header = window.records.faults.has_crashed(node, 0, first.time_us)
        yield (
            row.relay,
            row.base_version,
            row.time_us,
            outcome_us,
            is_refused,
            is_header,
            next_version,
        )


def _create_table(rows: list[tuple[int, ...]], column_count: int) -> IntArray:
    return np.array(rows, np.int64).reshape(-1, column_count)


def _group_by_relay(tables: list[IntArray]) -> dict[int, IntArray]:
    """Return the other columns by relay, in ascending order of that."""
    rows = np.vstack(tables)
    rows = rows[np.argsort(rows[:, 0], kind="stable")]
    relays, starts = np.unique(rows[:, 0], return_index=True)
    return dict(zip(relays.tolist(), np.split(rows[:, 1:], starts[1:]), strict=False))

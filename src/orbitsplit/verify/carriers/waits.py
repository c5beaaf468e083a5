"""Each result of a relay's training, and when the relay could train again."""

import bisect
from collections import defaultdict
from typing import NamedTuple

from orbitsplit.records import events
from orbitsplit.units import NEVER_US
from orbitsplit.verify.run_records import RunRecords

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
    is_stale: bool
    next_version: int  # the lowest that the relay can train on next
    adopted_us: int  # that version or a later one
    next_training_us: int  # its start


def list_waits(records: RunRecords) -> defaultdict[int, list[Wait]]:
    """Return each relay's waits in order. Work that a crash destroyed has none."""
    outcomes: defaultdict[tuple[int, int], list[events.ContributionRow]] = defaultdict(list)
    for row_type in _OUTCOME_TYPES:
        for outcome in records.get_rows(row_type):
            outcomes[outcome.relay, outcome.base_version].append(outcome)
    adoptions: defaultdict[int, list[tuple[int, int]]] = defaultdict(list)
    for adoption in records.get_rows(events.RelayAdopted):
        adoptions[adoption.relay].append((adoption.version, adoption.time_us))
    starts_us: defaultdict[int, list[int]] = defaultdict(list)
    for start in records.get_rows(events.TrainingStarted):
        bisect.insort(starts_us[start.relay], start.time_us)
    waits: defaultdict[int, list[Wait]] = defaultdict(list)
    for row in records.get_rows(events.TrainingFinished):
        later = (
            item for item in outcomes[row.relay, row.base_version] if item.time_us >= row.time_us
        )
        first = min(later, key=lambda item: item.time_us, default=None)
        if not row.clip_count or (
            isinstance(first, events.ContributionLost) and first.reason == "crash"
        ):
            continue
        next_version = row.base_version + 1
        if records.scenario.round.commit_rule == "all":  # A round has one contribution of a relay.
            next_version = getattr(first, "version", next_version)
        own, own_starts_us = adoptions[row.relay], starts_us[row.relay]
        adoption_index = bisect.bisect_left(own, (next_version, 0))
        start_index = bisect.bisect_left(own_starts_us, row.time_us)
        waits[row.relay].append(
            Wait(
                row.base_version,
                row.time_us,
                first.time_us if first else NEVER_US,
                getattr(first, "reason", None) == "stale",
                next_version,
                own[adoption_index][1] if adoption_index < len(own) else NEVER_US,
                own_starts_us[start_index] if start_index < len(own_starts_us) else NEVER_US,
            )
        )
    return waits

"""F3: a sensor's attachment changes only by a move, a restart or a repeated round.

A scheduled round's relay copies its sensors' tags, so their match alone shows nothing.
"""

from collections.abc import Mapping

import numpy as np

from orbitsplit.verify.links import BoolArray
from orbitsplit.verify.messages import format_time
from orbitsplit.verify.run_index import RunIndex
from orbitsplit.verify.step_tables import Steps, concatenate_steps
from orbitsplit.verify.verdict import Check

TrainingStarts = Mapping[tuple[int, int], int]  # by relay and base version


class AttachmentEdges:
    """Each sensor's first and last step of some windows. The steps after its first are judged."""

    def __init__(
        self, records: RunIndex, sent: Steps, starts_us: TrainingStarts, check: Check
    ) -> None:
        sent = sent.sort_by_sensor()
        is_first = sent.mark_sensor_starts()
        _check_changes(records, check, sent, ~is_first, starts_us)
        self._first, self._last = (
            sent.select_rows(is_first),
            sent.select_rows(np.roll(is_first, -1)),
        )
        self._starts_us = starts_us

    def add_edges(self, records: RunIndex, later: "AttachmentEdges", check: Check) -> None:
        is_new = ~np.isin(later._first.sensor, self._last.sensor)
        pairs = concatenate_steps(self._last, later._first).sort_by_sensor()
        _check_changes(records, check, pairs, ~pairs.mark_sensor_starts(), self._starts_us)
        self._first = concatenate_steps(self._first, later._first.select_rows(is_new))
        is_idle = ~np.isin(self._last.sensor, later._last.sensor)
        idle = self._last.select_rows(is_idle)
        works = set(zip(idle.relay.tolist(), idle.base_version.tolist(), strict=True))
        self._starts_us = {work: self._starts_us[work] for work in works & self._starts_us.keys()}
        self._starts_us |= later._starts_us
        self._last = concatenate_steps(idle, later._last)

    def check_first_steps(self, records: RunIndex, check: Check) -> None:
        first = self._first.sort_by_sensor()
        _check_changes(records, check, first, first.mark_sensor_starts(), {})


def _check_changes(
    records: RunIndex, check: Check, sent: Steps, is_judged: BoolArray, starts_us: TrainingStarts
) -> None:
    """Compare each judged step with its sensor's previous one, if any. `sent` is sorted by sensor."""
    rows = np.flatnonzero(is_judged)
    previous, is_first = rows - 1, sent.mark_sensor_starts()[rows]
    has_new_relay = ~is_first & (sent.relay[rows] != sent.relay[previous])
    previous_attachment = np.where(is_first, 0, sent.attachment[previous])
    is_repeat = ~is_first & (sent.step[rows] == 0) & ~has_new_relay
    is_repeat &= sent.base_version[rows] == sent.base_version[previous]
    is_repeat &= sent.attachment[rows] > previous_attachment
    is_changed = (has_new_relay | (sent.attachment[rows] != previous_attachment)) & ~is_repeat
    rows, previous, is_first = rows[is_changed], previous[is_changed], is_first[is_changed]
    move_us, relay, attachment = records.moves.find_last_moves(
        sent.sensor[rows], sent.time_us[rows]
    )
    has_moved = (sent.relay[rows] == relay) & (sent.attachment[rows] == attachment)
    has_moved &= is_first | (move_us >= sent.time_us[previous])
    for index in np.flatnonzero(~has_moved).tolist():
        row, last = int(rows[index]), int(previous[index])
        work = int(sent.relay[last]), int(sent.base_version[last])
        # A cell runs ahead, so an unplanned crash can be dated before the previous step.
        last_us, time_us = int(sent.time_us[last]), int(sent.time_us[row])
        start_us = min(starts_us.get(work, last_us), last_us)
        start_us = 0 if is_first[index] else start_us - records.slot_us
        node = records.node_table.get_sensor_node(int(sent.sensor[row]))
        if not records.faults.has_crashed(node, start_us, time_us):
            check.add_violation(
                f"{sent.describe_row(row)} was sent at {format_time(time_us)}, but no move, "
                "restart or repeated round had given the sensor that attachment"
            )

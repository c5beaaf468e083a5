"""Sensors' steps: each has one outcome (P5), and only matching gradients are applied (F3).

The checks work on columns, and loop only over the rows that they report.
"""

from collections.abc import Callable
from functools import cached_property

import numpy as np

from orbitsplit.records.events import ColdStarted, GradientsSent, TrainingFinished
from orbitsplit.records.row_tables import narrow_integers
from orbitsplit.units import NEVER_US
from orbitsplit.verify.faults import is_disconnecting
from orbitsplit.verify.links import BoolArray, IntArray
from orbitsplit.verify.run_records import RunRecords, format_time
from orbitsplit.verify.step_tables import Steps, load_step_tables, number_tuples
from orbitsplit.verify.verdict import Check

# Only the sensor observes these causes, so the record can neither confirm nor contradict them.
_UNOBSERVABLE_REASONS = ("timeout", "replaced", "asleep")
_ABSENT = -1  # in place of a time or an index


class StepChecker:
    def __init__(self, records: RunRecords) -> None:
        self._records = records
        self.tables = tables = load_step_tables(records)
        self._sent_times_us = self._index_times(tables.sent)
        self._gradient_times_us = self._index_times(tables.used)

    def check_outcomes(self, check: Check) -> None:
        tables, sent = self.tables, self.tables.sent
        self._report_repeats(check, sent, "{} was sent {} times")
        has_outcome = np.zeros(tables.key_count, np.bool_)
        outcomes = {
            "applied": tables.applied,
            "refused": tables.refused,
            "abandoned": tables.abandoned,
        }
        for name, steps in outcomes.items():
            sent_us = self._sent_times_us[steps.key]
            is_second = (sent_us != _ABSENT) & (has_outcome[steps.key] | self._mark_repeats(steps))
            is_unsent = (sent_us == _ABSENT) | (sent_us > steps.time_us)
            for index in _list_indices(is_second):
                check.add_violation(f"{steps.describe_row(index)} has a second outcome: {name}")
            for index in _list_indices(is_unsent & ~is_second):
                check.add_violation(
                    f"{steps.describe_row(index)} was {name} at "
                    f"{format_time(steps.time_us[index])}, but had not been sent"
                )
            has_outcome[steps.key] = True
        is_first = ~self._mark_repeats(sent)
        is_open = is_first & ~has_outcome[sent.key]
        for index in _list_indices(is_open & self._records.is_finished):
            check.add_violation(
                f"{sent.describe_row(index)} was sent at {format_time(sent.time_us[index])} "
                "and has no outcome"
            )
        self._check_refusal_reasons(check)
        self._check_abandonment_reasons(check)
        counts = {name: len(steps.key) for name, steps in outcomes.items()}
        counts["open"] = int(is_open.sum())
        check.notes.append(
            f"{int(is_first.sum()):,} steps"
            + "".join(f", {count:,} {name}" for name, count in counts.items() if count)
        )
        check.applies |= len(sent.key) > 0
        check.measures["step_counts"] = counts

    def check_gradients(self, check: Check) -> None:
        records, tables, applied = self._records, self.tables, self.tables.applied
        self._check_used_activations(check)
        self._check_inferred_gradients(check)
        self._check_attachments(check)
        sent_us = self._sent_times_us[applied.key]
        gradient_us = self._gradient_times_us[applied.key]
        is_unreported = np.ones(len(applied.key), np.bool_)

        def report_rows(
            is_wrong: BoolArray, describe: Callable[[int], str], needs_relay_row: bool = False
        ) -> None:
            for index in _list_indices(is_wrong & is_unreported):
                time_us = int(applied.time_us[index])
                check.add_finding(
                    f"the gradient of {applied.describe_row(index)} was applied at "
                    f"{format_time(time_us)}, but {describe(index)}",
                    needs_relay_row
                    and records.interruptions.has_relay_gap(
                        int(applied.relay[index]), int(sent_us[index]), time_us
                    ),
                )
            is_unreported[is_wrong] = False

        report_rows(self._mark_repeats(applied), lambda _: "it had already been applied")
        report_rows(sent_us == _ABSENT, lambda _: "the sensor sent no activations with those tags")
        is_unlogged = is_unreported & (gradient_us == _ABSENT) & self._mark_after_relay_logs()
        is_unreported &= ~is_unlogged
        report_rows(
            gradient_us == _ABSENT, lambda _: "the relay sent no gradient with those tags", True
        )
        report_rows(
            (gradient_us < sent_us) | (applied.time_us < gradient_us),
            lambda index: (
                f"the activations were sent at {format_time(sent_us[index])} "
                f"and the gradient at {format_time(gradient_us[index])}"
            ),
        )
        report_rows(
            applied.time_us > self._find_replacement_times_us(applied),
            lambda _: "its base_version was not the version that the sensor had adopted",
        )
        move_us, relay, attachment = self._find_last_moves(applied.sensor, applied.time_us - 1)
        report_rows(
            move_us > sent_us, lambda _: "the sensor had moved since it sent the activations"
        )
        # A restart or a repeated round also attaches anew, with a higher number and without a move.
        report_rows(
            (applied.attachment < attachment)
            | ((applied.attachment == attachment) & (applied.relay != relay)),
            lambda index: (
                f"the sensor had moved to relay-{relay[index]} with attachment {attachment[index]}"
            ),
        )

        moving_sensors = np.unique(tables.moves[1])
        moving_step_count = int(np.isin(applied.sensor, moving_sensors).sum())
        applied_count, refused_count = len(applied.key), tables.refused_gradient_count
        check.notes.append(f"{applied_count:,} gradients applied, {refused_count:,} refused")
        if len(moving_sensors):
            check.notes.append(
                f"{len(moving_sensors):,} of {records.node_table.sensor_count:,} sensors moved, "
                f"and applied {moving_step_count:,} of them"
            )
        if unlogged_count := int(is_unlogged.sum()):
            check.omissions.append(
                f"{unlogged_count:,} gradients after the end of their relay's log"
            )
        check.applies = bool(applied_count or refused_count)
        check.measures.update(
            applied_count=applied_count,
            refused_count=refused_count,
            moving_sensor_count=len(moving_sensors),
            moving_sensor_applied_count=moving_step_count,
        )

    def _check_used_activations(self, check: Check) -> None:
        """Require that relays used each activation message once, and only those that were sent."""
        records, used = self._records, self.tables.used
        self._report_repeats(check, used, "the relay used {} {} times")
        is_unsent = (self._sent_times_us[used.key] == _ABSENT) & ~self._mark_repeats(used)
        for index in _list_indices(is_unsent & records.is_finished):
            check.add_finding(
                f"the relay used {used.describe_row(index)}, which was never sent",
                records.interruptions.has_sensor_gap(
                    int(used.sensor[index]), int(used.time_us[index])
                ),
            )

    def _check_attachments(self, check: Check) -> None:
        """Require a move, a restart or a repeated round wherever a sensor's attachment changes.

        A scheduled round's relay copies its sensors' tags, so their match alone shows nothing.
        """
        records, sent = self._records, self.tables.sent
        order = np.argsort(sent.sensor, kind="stable")
        rows, previous = order, np.roll(order, 1)
        is_first = sent.sensor[rows] != sent.sensor[previous]
        is_first[:1] = True
        has_new_relay = ~is_first & (sent.relay[rows] != sent.relay[previous])
        previous_attachment = np.where(is_first, 0, sent.attachment[previous])
        is_repeat = ~is_first & (sent.step[rows] == 0) & ~has_new_relay
        is_repeat &= sent.base_version[rows] == sent.base_version[previous]
        is_repeat &= sent.attachment[rows] > previous_attachment
        is_changed = (has_new_relay | (sent.attachment[rows] != previous_attachment)) & ~is_repeat
        rows, previous, is_first = rows[is_changed], previous[is_changed], is_first[is_changed]
        move_us, relay, attachment = self._find_last_moves(sent.sensor[rows], sent.time_us[rows])
        has_moved = (sent.relay[rows] == relay) & (sent.attachment[rows] == attachment)
        has_moved &= is_first | (move_us >= sent.time_us[previous])
        node_table = records.node_table
        for index in _list_indices(~has_moved):
            row, last = int(rows[index]), int(previous[index])
            work = int(sent.relay[last]), int(sent.base_version[last])
            # A cell runs ahead, so an unplanned crash can be dated before the previous step.
            last_us, time_us = int(sent.time_us[last]), int(sent.time_us[row])
            start_us = min(records.training_starts_us.get(work, last_us), last_us)
            start_us = 0 if is_first[index] else start_us - records.slot_us
            if not records.faults.has_crashed(
                node_table.get_sensor_node(int(sent.sensor[row])), start_us, time_us
            ):
                check.add_violation(
                    f"{sent.describe_row(row)} was sent at {format_time(time_us)}, but no move, "
                    "restart or repeated round had given the sensor that attachment"
                )

    def _check_inferred_gradients(self, check: Check) -> None:
        """A schedule replaces a relay's own rows only after a fault of the relay or the sensor."""
        records, faults = self._records, self._records.faults
        node_table, window_us = records.node_table, records.pass_window_us
        finishes_us = {
            (row.relay, row.base_version): row.time_us for row in records.get_rows(TrainingFinished)
        }
        # The clock jumps from an interruption to its cold start, which can be more than W later.
        halts = [(records.find_halt_us(time_us), time_us) for time_us in faults.cold_starts_us]
        for row in records.inferred_gradients if records.is_finished else ():
            # A cell runs ahead of the global clock or lags it, and a fault has that clock's time.
            started_us = records.training_starts_us.get((row.relay, row.base_version), row.time_us)
            period = min(started_us, row.time_us) - records.slot_us, row.time_us + window_us
            nodes = [node_table.get_relay_node(row.relay)]
            nodes += [node_table.get_sensor_node(sensor) for sensor in row.sensors]
            # A planned fault has its exact time, so it cannot have ended a finished training.
            finish_us = finishes_us.get((row.relay, row.base_version), NEVER_US)
            planned_end_us = min(period[1], finish_us if finish_us >= row.time_us else NEVER_US)
            is_halted = any(first <= period[1] and period[0] <= last for first, last in halts)
            if not is_halted and not any(
                is_disconnecting(fault)
                and period[0] <= fault.end_us
                and fault.time_us <= (period[1] if fault.fault_index < 0 else planned_end_us)
                for node in nodes
                for fault in faults.list_node_faults(node)
            ):
                check.add_finding(
                    f"relay-{row.relay} scheduled the gradient of step {row.step} (base_version "
                    f"{row.base_version}) for sensor-{row.sensors[0]} at {format_time(row.time_us)}"
                    ", but did not log it, and neither of them had a fault",
                    records.interruptions.has_relay_gap(row.relay, *period),
                )

    def _check_refusal_reasons(self, check: Check) -> None:
        refused, reasons = self.tables.refused, self.tables.refusal_reasons
        for index in _list_indices(reasons == ""):
            check.add_violation(f"{refused.describe_row(index)} was refused without a reason")
        is_used = self._gradient_times_us[refused.key] != _ABSENT
        for index in _list_indices(is_used & (reasons != "")):
            check.add_violation(
                f"{refused.describe_row(index)} was refused as {reasons[index]!r}, "
                "but the relay used it"
            )

    def _check_abandonment_reasons(self, check: Check) -> None:
        records, steps, reasons = (
            self._records,
            self.tables.abandoned,
            self.tables.abandonment_reasons,
        )
        sent_us = np.maximum(self._sent_times_us[steps.key], 0)
        is_true = np.isin(reasons, _UNOBSERVABLE_REASONS)
        is_true |= (reasons == "moved") & (
            self._find_last_moves(steps.sensor, steps.time_us)[0] >= sent_us
        )
        is_at_end = (steps.time_us >= records.stop_us) | (not records.is_finished)
        for start in records.get_rows(ColdStarted):
            if start.reason == "resume":  # It may have extended a job that had ended.
                halt_us = records.find_halt_us(start.time_us)
                is_at_end |= (halt_us <= steps.time_us) & (steps.time_us <= start.time_us)
        is_true |= (reasons == "job_ended") & is_at_end
        node_table = records.node_table
        for index in _list_indices(~is_true):
            work = int(steps.relay[index]), int(steps.base_version[index])
            start_us, time_us = int(sent_us[index]), int(steps.time_us[index])
            is_crash = reasons[index] == "crash"
            # A cell runs ahead, so an unplanned crash can be dated before a step that it ended.
            if is_crash and records.faults.has_crashed(
                node_table.get_sensor_node(int(steps.sensor[index])),
                min(records.training_starts_us.get(work, start_us), start_us) - records.slot_us,
                time_us,
            ):
                continue
            check.add_finding(
                f"{steps.describe_row(index)} was abandoned as {reasons[index]!r} at "
                f"{format_time(time_us)}, but the record shows no such cause",
                is_crash and records.has_work_gap(*work, start_us),
            )

    def _index_times(self, steps: Steps) -> IntArray:
        """Return the time of a row of `steps` by key."""
        times_us = np.full(self.tables.key_count, _ABSENT)
        times_us[steps.key] = steps.time_us
        return times_us

    def _mark_repeats(self, steps: Steps) -> BoolArray:
        """Return which rows have the key of an earlier row."""
        indices = np.arange(len(steps.key))
        first_indices = np.full(self.tables.key_count, len(indices))
        np.minimum.at(first_indices, steps.key, indices)
        is_repeat: BoolArray = first_indices[steps.key] != indices
        return is_repeat

    def _report_repeats(self, check: Check, steps: Steps, template: str) -> None:
        counts = np.bincount(steps.key)[steps.key]
        for index in _list_indices((counts > 1) & ~self._mark_repeats(steps)):
            check.add_violation(template.format(steps.describe_row(index), counts[index]))

    def _mark_after_relay_logs(self) -> BoolArray:
        """The log of a live job's relay may have been read before that of its sensor."""
        applied = self.tables.applied
        if self._records.is_finished:
            return np.zeros(len(applied.key), np.bool_)
        table = self._records.get_table(GradientsSent)
        order = np.argsort(table.get_column("time_us"))
        columns = (table.get_column(name)[order].tolist() for name in ("relay", "time_us"))
        last_us = dict(zip(*columns, strict=True))
        relays, indices = np.unique(applied.relay, return_inverse=True)
        ends_us = np.array([last_us.get(relay, 0) for relay in relays.tolist()], np.int64)
        return applied.time_us >= ends_us[indices]

    def _find_replacement_times_us(self, steps: Steps) -> IntArray:
        """Return when each row's sensor replaced its base version: NEVER_US, or -1 if it had none."""
        adoptions = self.tables.adoptions
        time_us, sensor, version = adoptions[:, np.argsort(adoptions[1], kind="stable")]
        is_replaced = (sensor[1:] == sensor[:-1]) & (version[1:] > version[:-1])
        ends_us: IntArray = np.full(len(sensor), NEVER_US)
        ends_us[:-1][is_replaced] = time_us[1:][is_replaced]
        keys = number_tuples(
            map(np.hstack, ((sensor, steps.sensor), (version, steps.base_version)))
        )
        last_indices = np.full(len(keys), _ABSENT)
        np.maximum.at(last_indices, keys[: len(sensor)], np.arange(len(sensor)))
        ends_us = np.append(ends_us, _ABSENT)
        return np.take(ends_us, last_indices[keys[len(sensor) :]])

    def _find_last_moves(self, sensors: IntArray, times_us: IntArray) -> list[IntArray]:
        """Return the time, relay and attachment of each sensor's last move by its time, or -1."""
        moves = self._sorted_moves
        # NumPy orders complex numbers by real part, then imaginary part: by sensor, then time.
        indices = np.searchsorted(moves[1] + 1j * moves[0], sensors + 1j * times_us, "right") - 1
        indices[moves[1, indices] != sensors] = 0
        return [moves[0, indices], *narrow_integers(moves[2:])[:, indices]]

    @cached_property
    def _sorted_moves(self) -> IntArray:
        """The moves by sensor and time, after one of no sensor, so that every search has a result."""
        moves = np.hstack((np.full((4, 1), _ABSENT), self.tables.moves))
        return moves[:, np.lexsort((moves[0], moves[1]))]


def _list_indices(is_selected: BoolArray) -> list[int]:
    return np.flatnonzero(is_selected).tolist()

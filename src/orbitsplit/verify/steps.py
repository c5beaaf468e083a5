"""Sensors' steps: each has one outcome (P5), and only matching gradients are applied (F3).

The checks work on columns, and loop only over the rows that they report.
"""

from collections import Counter
from collections.abc import Callable
from typing import NamedTuple

import numpy as np

from orbitsplit.records.events import ColdStarted, GradientsSent, TrainingFinished
from orbitsplit.units import NEVER_US
from orbitsplit.verify.attachments import AttachmentEdges
from orbitsplit.verify.faults import is_disconnecting
from orbitsplit.verify.links import BoolArray, IntArray
from orbitsplit.verify.messages import format_time
from orbitsplit.verify.moves import ABSENT
from orbitsplit.verify.run_index import RunIndex
from orbitsplit.verify.step_tables import Steps, concatenate_steps, load_step_tables, number_tuples
from orbitsplit.verify.verdict import Check
from orbitsplit.verify.window import Window

# Only the sensor observes these causes, so the record can neither confirm nor contradict them.
_UNOBSERVABLE_REASONS = ("timeout", "replaced", "asleep")
_REPLACED_VERSION = "its base_version was not the version that the sensor had adopted"


class StepTotals:
    """The counts of one window or of consecutive ones, and the rows that later ones may judge."""

    def __init__(self, window: Window, outcome_check: Check, gradient_check: Check) -> None:
        checker, records = _StepChecker(window), window.records
        tables = checker.tables
        self._counts = checker.check_outcomes(outcome_check)
        self._counts["refused_gradient"] = tables.refused_gradient_count
        self._attachments = AttachmentEdges(
            records, tables.sent, window.training_starts_us, gradient_check
        )
        # The gradients that a live job's relay may not have logged yet, and each sensor's latest
        # of a version that it has not been seen to replace.
        self._unmatched, self._latest = checker.check_gradients(gradient_check)
        adoptions = tables.adoptions
        self._first_adoptions = adoptions[:2, np.unique(adoptions[1], return_index=True)[1]]
        self._applied_counts = np.stack(np.unique(tables.applied.sensor, return_counts=True))
        gradients = window.get_table(GradientsSent)
        order = np.argsort(gradients.get_column("time_us"))
        columns = (gradients.get_column(name)[order].tolist() for name in ("relay", "time_us"))
        self._last_gradients_us: dict[int, int] = dict(zip(*columns, strict=True))  # by relay

    def add_totals(self, records: RunIndex, later: "StepTotals", check: Check) -> None:
        self._counts.update(later._counts)
        self._attachments.add_edges(records, later._attachments, check)
        self._unmatched += later._unmatched
        (adoptions_us, sensors), latest = later._first_adoptions, self._latest
        is_replaced = np.isin(latest.sensor, sensors)
        replaced = latest.select_rows(is_replaced)
        is_late = replaced.time_us > adoptions_us[np.searchsorted(sensors, replaced.sensor)]
        for index in _list_indices(is_late):
            check.add_violation(_describe_gradient(replaced, index, _REPLACED_VERSION))
        self._latest = concatenate_steps(latest.select_rows(~is_replaced), later._latest)
        sensors, counts = np.hstack((self._applied_counts, later._applied_counts))
        sensors, indices = np.unique(sensors, return_inverse=True)
        self._applied_counts = np.stack((sensors, np.bincount(indices, counts).astype(np.int64)))
        for relay, time_us in later._last_gradients_us.items():
            self._last_gradients_us[relay] = max(time_us, self._last_gradients_us.get(relay, 0))

    def report_outcomes(self, check: Check) -> None:
        counts = {name: self._counts[name] for name in ("applied", "refused", "abandoned", "open")}
        check.notes.append(
            f"{self._counts['sent']:,} steps"
            + "".join(f", {count:,} {name}" for name, count in counts.items() if count)
        )
        check.applies |= self._counts["sent"] > 0
        check.measures["step_counts"] = counts

    def report_gradients(self, records: RunIndex, check: Check) -> None:
        self._attachments.check_first_steps(records, check)
        unlogged_count = 0
        for gradient in self._unmatched:
            # The log of a live job's relay may have been read before that of its sensor.
            if gradient.time_us >= self._last_gradients_us.get(gradient.relay, 0):
                unlogged_count += 1
            else:
                gradient.report_finding(records, check)
        moving_count, (sensors, counts) = len(records.moves.sensors), self._applied_counts
        moving_step_count = int(counts[np.isin(sensors, records.moves.sensors)].sum())
        applied_count, refused_count = self._counts["applied"], self._counts["refused_gradient"]
        check.notes.append(f"{applied_count:,} gradients applied, {refused_count:,} refused")
        if moving_count:
            check.notes.append(
                f"{moving_count:,} of {records.node_table.sensor_count:,} sensors moved, "
                f"and applied {moving_step_count:,} of them"
            )
        if unlogged_count:
            check.omissions.append(
                f"{unlogged_count:,} gradients after the end of their relay's log"
            )
        check.applies = bool(applied_count or refused_count)
        check.measures.update(
            applied_count=applied_count,
            refused_count=refused_count,
            moving_sensor_count=moving_count,
            moving_sensor_applied_count=moving_step_count,
        )


class _UnmatchedGradient(NamedTuple):
    """It was applied, but its relay's log does not have it."""

    relay: int
    sent_us: int  # of the activations
    time_us: int
    message: str

    def report_finding(self, records: RunIndex, check: Check) -> None:
        check.add_finding(self.message, records.interruptions.has_relay_gap(*self[:3]))


class _StepChecker:
    def __init__(self, window: Window) -> None:
        self._window, self._records = window, window.records
        self.tables = tables = load_step_tables(window)
        self._sent_times_us = self._index_times(tables.sent)
        self._gradient_times_us = self._index_times(tables.used)

    def check_outcomes(self, check: Check) -> Counter[str]:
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
            is_second = (sent_us != ABSENT) & (has_outcome[steps.key] | self._mark_repeats(steps))
            is_unsent = (sent_us == ABSENT) | (sent_us > steps.time_us)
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
        counts = Counter({name: len(steps.key) for name, steps in outcomes.items()})
        counts.update(open=int(is_open.sum()), sent=int(is_first.sum()))
        return counts

    def check_gradients(self, check: Check) -> tuple[list[_UnmatchedGradient], Steps]:
        """Return the gradients that only later windows can judge, as `StepTotals` describes them."""
        records, applied = self._records, self.tables.applied
        self._check_used_activations(check)
        self._check_inferred_gradients(check)
        sent_us = self._sent_times_us[applied.key]
        gradient_us = self._gradient_times_us[applied.key]
        is_unreported = np.ones(len(applied.key), np.bool_)

        def report_rows(is_wrong: BoolArray, describe: Callable[[int], str]) -> None:
            for index in _list_indices(is_wrong & is_unreported):
                check.add_violation(_describe_gradient(applied, index, describe(index)))
            is_unreported[is_wrong] = False

        report_rows(self._mark_repeats(applied), lambda _: "it had already been applied")
        report_rows(sent_us == ABSENT, lambda _: "the sensor sent no activations with those tags")
        unmatched = [
            _UnmatchedGradient(
                int(applied.relay[index]),
                int(sent_us[index]),
                int(applied.time_us[index]),
                _describe_gradient(applied, index, "the relay sent no gradient with those tags"),
            )
            for index in _list_indices(is_unreported & (gradient_us == ABSENT))
        ]
        is_unreported &= gradient_us != ABSENT
        if records.is_finished:
            for gradient in unmatched:
                gradient.report_finding(records, check)
            unmatched = []
        report_rows(
            (gradient_us < sent_us) | (applied.time_us < gradient_us),
            lambda index: (
                f"the activations were sent at {format_time(sent_us[index])} "
                f"and the gradient at {format_time(gradient_us[index])}"
            ),
        )
        replacements_us, is_current = self._find_replacement_times_us(applied)
        report_rows(applied.time_us > replacements_us, lambda _: _REPLACED_VERSION)
        move_us, relay, attachment = records.moves.find_last_moves(
            applied.sensor, applied.time_us - 1
        )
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
        current = np.flatnonzero(is_current & is_unreported)
        order = np.lexsort((applied.time_us[current], applied.sensor[current]))
        latest = applied.select_rows(current[order])
        return unmatched, latest.select_rows(np.roll(latest.mark_sensor_starts(), -1))

    def _check_used_activations(self, check: Check) -> None:
        """Require that relays used each activation message once, and only those that were sent."""
        records, used = self._records, self.tables.used
        self._report_repeats(check, used, "the relay used {} {} times")
        is_unsent = (self._sent_times_us[used.key] == ABSENT) & ~self._mark_repeats(used)
        for index in _list_indices(is_unsent & records.is_finished):
            check.add_finding(
                f"the relay used {used.describe_row(index)}, which was never sent",
                records.interruptions.has_sensor_gap(
                    int(used.sensor[index]), int(used.time_us[index])
                ),
            )

    def _check_inferred_gradients(self, check: Check) -> None:
        """A schedule replaces a relay's own rows only after a fault of the relay or the sensor."""
        records, faults = self._records, self._records.faults
        node_table, window_us = records.node_table, records.pass_window_us
        finishes_us = {
            (row.relay, row.base_version): row.time_us
            for row in self._window.get_rows(TrainingFinished)
        }
        # The clock jumps from an interruption to its cold start, which can be more than W later.
        halts = [(records.find_halt_us(time_us), time_us) for time_us in faults.cold_starts_us]
        for row in self._window.inferred_gradients if records.is_finished else ():
            # A cell runs ahead of the global clock or lags it, and a fault has that clock's time.
            started_us = self._window.training_starts_us.get(
                (row.relay, row.base_version), row.time_us
            )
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
        is_used = self._gradient_times_us[refused.key] != ABSENT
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
            records.moves.find_last_moves(steps.sensor, steps.time_us)[0] >= sent_us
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
                min(self._window.training_starts_us.get(work, start_us), start_us)
                - records.slot_us,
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
        times_us = np.full(self.tables.key_count, ABSENT)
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

    def _find_replacement_times_us(self, steps: Steps) -> tuple[IntArray, BoolArray]:
        """Return when each row's sensor replaced its base version: NEVER_US, or -1 if it had none.

        Also return whether that version is the sensor's last in this window.
        """
        adoptions = self.tables.adoptions
        time_us, sensor, version = adoptions[:, np.argsort(adoptions[1], kind="stable")]
        is_replaced = (sensor[1:] == sensor[:-1]) & (version[1:] > version[:-1])
        ends_us: IntArray = np.full(len(sensor), NEVER_US)
        ends_us[:-1][is_replaced] = time_us[1:][is_replaced]
        keys = number_tuples(
            map(np.hstack, ((sensor, steps.sensor), (version, steps.base_version)))
        )
        last_indices = np.full(len(keys), ABSENT)
        np.maximum.at(last_indices, keys[: len(sensor)], np.arange(len(sensor)))
        ends_us = np.append(ends_us, ABSENT)
        is_last = np.append(np.diff(sensor, append=ABSENT) != 0, False)
        indices = last_indices[keys[len(sensor) :]]
        return ends_us[indices], is_last[indices]


def _describe_gradient(applied: Steps, index: int, objection: str) -> str:
    return (
        f"the gradient of {applied.describe_row(index)} was applied at "
        f"{format_time(applied.time_us[index])}, but {objection}"
    )


def _list_indices(is_selected: BoolArray) -> list[int]:
    return np.flatnonzero(is_selected).tolist()

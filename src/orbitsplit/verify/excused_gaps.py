"""Lists each commit gap over 3W that is no violation of P4, with its length and its reason."""

from collections.abc import Iterator

import numpy as np

from orbitsplit.records import events
from orbitsplit.records.layout import CONTACTS_FILE
from orbitsplit.units import SECOND_US, to_seconds
from orbitsplit.verify.covered_gaps import measure_covered_times_s
from orbitsplit.verify.deadlines import list_refused_periods, list_relay_outages
from orbitsplit.verify.intervals import Interval, measure_overlap_us
from orbitsplit.verify.links import FloatArray
from orbitsplit.verify.messages import format_time
from orbitsplit.verify.run_records import RunRecords
from orbitsplit.verify.verdict import Check

EXEMPTION = "a partition, a third loss or a resume stopped the clock"
NO_COVERAGE = "fewer than half of the relays got contact in the first W of any interval"
NO_CYCLE = "no relay's cycle fitted in 3W"
RESTARTED_CYCLE = "a fault interrupted each cycle that fitted in 3W"
UNLOGGED = "the logs do not show whether a relay could train"


def report_long_gaps(records: RunRecords, check: Check, causes: dict[Interval, str | None]) -> None:
    """`causes` has each gap over 3W in order, with one of the reasons above or None for a miss."""
    if not (gaps := list(causes)):
        return
    covered_times_s = measure_covered_times_s(
        records.run.path / CONTACTS_FILE,
        [(to_seconds(start_us), to_seconds(end_us)) for start_us, end_us in gaps],
        [
            (records.node_table.format_name(node), to_seconds(row.time_us), to_seconds(row.end_us))
            for row in (*records.faults.faults, *records.get_rows(events.TrainingFaultFired))
            if row.kind != "partition"
            for node in row.nodes
            if node not in records.node_table.sensors
        ],
        records.node_table.relay_count,
    )
    check.measures["max_covered_gap_s"] = max(covered_times_s)
    check.measures["excused_gaps"] = entries = []
    hindrances = _Hindrances(records, gaps)
    for index, ((start_us, end_us), cause) in enumerate(causes.items()):
        covered_s = covered_times_s[index]
        text = (
            f"no commit for {to_seconds(end_us - start_us):,.0f} s from {format_time(start_us)}, "
            f"with half of the relays healthy and in contact for up to {covered_s:,.0f} s at a time"
        )
        if cause == NO_COVERAGE and covered_s > to_seconds(3 * records.pass_window_us + 1):
            check.add_violation(f"{text}, although the check of rule 2 found that {cause}")
        elif cause:
            details = ", ".join(hindrances.describe_gap(index)) if cause == NO_CYCLE else ""
            reason = f"{cause} ({details})" if details else cause
            check.excuses.append(f"{text}: {reason}")
            entries.append(
                {
                    "start_s": to_seconds(start_us),
                    "duration_s": to_seconds(end_us - start_us),
                    "covered_s": covered_s,
                    "reason": reason,
                }
            )


class _Hindrances:
    """What lengthened the relays' cycles in each gap, apart from their contacts."""

    def __init__(self, records: RunRecords, gaps: list[Interval]) -> None:
        self._records, self._gaps = records, gaps
        self._outages = list_relay_outages(records)
        self._refused_periods = list_refused_periods(records, (gaps[0][0], gaps[-1][1]))
        starts_s = np.array([start_us for start_us, _ in gaps]) / SECOND_US
        results_s: FloatArray = np.full(len(gaps), np.inf)
        for relay in range(records.node_table.relay_count):
            sensors = records.availability.select_relay(relay, assumes_sensors=False)
            results_s = np.minimum(results_s, sensors.compute_results_s(starts_s, 0 * starts_s))
        self._trainings_s = results_s - starts_s

    def describe_gap(self, index: int) -> Iterator[str]:
        records, (start_us, end_us) = self._records, self._gaps[index]
        if (training_s := self._trainings_s[index]) > to_seconds(end_us - start_us):
            yield "no relay's sensors permitted a result"
        elif training_s > to_seconds(records.pass_window_us):
            yield f"the sensors permitted the first result after {training_s:,.0f} s"
        if outage_us := measure_overlap_us(self._outages, start_us, end_us):
            yield f"faults stopped over half of the relays for {to_seconds(outage_us):,.0f} s"
        if refused_count := sum(
            measure_overlap_us(periods, start_us, end_us) > 0
            for periods in self._refused_periods.values()
        ):
            yield f"relays with refused results: {refused_count:,}"
        first_us = start_us - records.pass_window_us // 2
        if loss_count := sum(first_us < item.time_us < end_us for item in records.involved_losses):
            yield f"involved nodes lost or silent: {loss_count:,}"

"""The batteries: no sensor joins a round that it cannot pay for (F3), and each depletion that removes
a sensor from the availability log really happened (P4 and F2).

The simulation takes a depletion from a relay, which takes it from the sensor. Both are compared
with the sensor's steps and messages.
"""

import math
from collections import defaultdict
from collections.abc import Iterator
from operator import attrgetter

import numpy as np

from orbitsplit.fleet.power import CHARGE_PERIOD_US
from orbitsplit.records import events
from orbitsplit.records.layout import HISTORY_LOG_PATTERN
from orbitsplit.units import NEVER_US, WATT_HOUR_J
from orbitsplit.verify.charges import (
    compute_round_j,
    iterate_charges,
    list_clip_counts,
    list_panels_mw,
)
from orbitsplit.verify.energy import list_battery_wh
from orbitsplit.verify.links import FloatArray
from orbitsplit.verify.messages import format_time
from orbitsplit.verify.run_records import RunRecords
from orbitsplit.verify.verdict import Check

# The repeats of a declined round are in no log. This probability bounds their count per frame.
_MIN_REPEAT_PROBABILITY = 1e-12
_RELATIVE_TOLERANCE = 1e-9  # for the rounding of sums in another order


def check_depletions(records: RunRecords, *checks: Check) -> None:
    for message, time_us in (*_find_false_depletions(records), *_find_false_discharges(records)):
        periods = records.interruptions.list_history_gaps(HISTORY_LOG_PATTERN)
        for check in checks:
            check.add_finding(message, any(first_us <= time_us for first_us, _ in periods))


def check_charges(records: RunRecords, check: Check) -> None:
    """A lost row only raises a recomputed charge, so no gap in a log explains a finding."""
    if (spending := records.work.spending) is None:
        return
    tolerances_j = _RELATIVE_TOLERANCE * WATT_HOUR_J * list_battery_wh(records.run)
    end_us = spending.table.get_end_us()
    for _, rows, charges_j, _ in iterate_charges(records, spending, end_us, np.maximum):
        is_short = (rows["round_j"] > 0) & (
            charges_j + tolerances_j[rows["sensor"]] < rows["round_j"]
        )
        for row, charge_j in zip(rows[is_short], charges_j[is_short], strict=True):
            check.add_violation(
                f"sensor-{row['sensor']} joined a round of {row['round_j']:g} J at "
                f"{format_time(int(row['start_us']))} with a charge of {charge_j:g} J"
            )
    check.notes.append("each battery's charge recomputed from its sensor's history")


def _find_false_depletions(records: RunRecords) -> Iterator[tuple[str, int]]:
    """Formats 1 to 4 had other costs, and their part of a run has no availability log."""
    start_us = records.format_history.get_start_us(5)
    reports = [row for row in records.get_rows(events.SensorsDepleted) if row.time_us >= start_us]
    if not reports:
        return
    rows = reversed(records.get_rows(events.BatteryDepleted))
    depleted_us = {row.sensor: row.time_us for row in rows}
    traffic = records.work.battery_traffic
    assert traffic is not None
    spent_j, capacities_j = (
        traffic.sum_energy_j(records.run),
        list_battery_wh(records.run) * WATT_HOUR_J,
    )
    min_spent_j = (1 - _RELATIVE_TOLERANCE) * capacities_j - _compute_max_required_j(records)
    for report in reports:
        for sensor in report.sensors:
            subject = f"sensor-{sensor} counts as depleted from {format_time(report.time_us)}"
            if depleted_us.get(sensor, NEVER_US) > report.time_us:
                yield f"{subject}, but its history records no depletion by then", report.time_us
            elif depleted_us[sensor] >= start_us and spent_j[sensor] < min_spent_j[sensor]:
                spent = f"{spent_j[sensor]:g} J of {capacities_j[sensor]:g} J"
                yield f"{subject}, but had spent only {spent}", report.time_us


def _find_false_discharges(records: RunRecords) -> Iterator[tuple[str, int]]:
    """Yield each discharge that includes a period at whose end the battery could pay for a round."""
    changes = defaultdict[int, list[events.SensorsDischarged | events.SensorsRecharged]](list)
    for recharge in records.get_rows(events.SensorsRecharged):
        changes[recharge.time_us // CHARGE_PERIOD_US].append(recharge)
    for discharge in records.get_rows(events.SensorsDischarged):
        changes[discharge.time_us // CHARGE_PERIOD_US].append(discharge)
    if not changes:
        return
    if (spending := records.work.spending) is None:
        yield "sensors count as discharged, but no battery can be", 0
        return
    capacities_j = list_battery_wh(records.run) * WATT_HOUR_J
    limits_j = _compute_max_required_j(records) + _RELATIVE_TOLERANCE * capacities_j
    limits_j += spending.max_refunds_j
    # The fleet does not run before a cold start, so nothing logs a recharge.
    gaps_us = [period for period in records.interruptions.periods if period[1] < NEVER_US]
    is_discharged = np.zeros(len(limits_j), np.bool_)
    for period, _, _, charges_j in iterate_charges(records, spending, records.stop_us, np.minimum):
        for row in sorted(changes.get(period, ()), key=attrgetter("time_us")):
            is_discharged[row.sensors] = isinstance(row, events.SensorsDischarged)
        start_us = period * CHARGE_PERIOD_US
        if start_us + records.scenario.links.get_slot_us() >= records.stop_us:
            break
        if any(
            first_us < start_us + CHARGE_PERIOD_US and start_us < end_us
            for first_us, end_us in gaps_us
        ):
            continue
        for sensor in np.flatnonzero(is_discharged & (charges_j > limits_j)).tolist():
            is_discharged[sensor] = False
            yield (
                f"sensor-{sensor} counts as discharged in the {CHARGE_PERIOD_US // 10**6} s from "
                f"{format_time(start_us)}, but kept {charges_j[sensor]:g} J of {capacities_j[sensor]:g} J",
                start_us + CHARGE_PERIOD_US,
            )


def _count_max_sends(records: RunRecords) -> int:
    """Return how often a sensor's link can send one frame."""
    loss_fraction = records.scenario.links.get_max_sensor_loss_fraction()
    return math.ceil(math.log(_MIN_REPEAT_PROBABILITY, loss_fraction)) if loss_fraction else 1


def _compute_max_required_j(records: RunRecords) -> FloatArray:
    """Return by sensor the most charge that it can need to join a round, in any phase of a fork."""
    scenario, clip_counts = records.scenario, list_clip_counts(records)
    mean_count = 1 / (1 - scenario.links.get_max_sensor_loss_fraction())
    send_counts = np.where(list_panels_mw(records) > 0, mean_count, _count_max_sends(records))
    phases = range(len(scenario.before_fork) + 1)
    costs_j: FloatArray = np.max(
        [
            compute_round_j(records, phase, slice(None), clip_counts, send_counts)
            for phase in phases
        ],
        axis=0,
    )
    return costs_j

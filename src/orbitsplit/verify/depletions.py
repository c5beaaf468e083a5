"""P4 and F2: each depletion that removes a sensor from the availability log really happened.

The simulation takes a depletion from a relay, which takes it from the sensor. Both are compared
with the sensor's steps and messages.
"""

import math
from collections.abc import Iterator

import numpy as np

from orbitsplit.records import events
from orbitsplit.units import NEVER_US, WATT_HOUR_J
from orbitsplit.verify.messages import format_time
from orbitsplit.verify.run_records import RunRecords
from orbitsplit.verify.verdict import Check

# The repeats of a declined round are in no log. This probability bounds their count per frame.
_MIN_REPEAT_PROBABILITY = 1e-12
_RELATIVE_TOLERANCE = 1e-9  # for the rounding of sums in another order


def check_depletions(records: RunRecords, *checks: Check) -> None:
    for message, has_log_gap in _find_false_depletions(records):
        for check in checks:
            check.add_finding(message, has_log_gap)


def _find_false_depletions(records: RunRecords) -> Iterator[tuple[str, bool]]:
    """An earlier release had other costs, and its part of a run has no availability log."""
    start_us = records.format_history.current_start_us
    reports = [row for row in records.get_rows(events.SensorsDepleted) if row.time_us >= start_us]
    if not reports:
        return
    rows = reversed(records.get_rows(events.BatteryDepleted))
    depleted_us = {row.sensor: row.time_us for row in rows}
    traffic = records.work.battery_traffic
    assert traffic is not None
    spent_j = np.sum(list(traffic.compute_energy_j(records.run).values()), axis=0)
    capacity_j = records.scenario.energy.battery_wh * WATT_HOUR_J
    min_spent_j = (1 - _RELATIVE_TOLERANCE) * capacity_j - _compute_max_round_j(records)
    for report in reports:
        has_log_gap = any(
            first_us <= report.time_us for first_us, _ in records.interruptions.history_periods
        )
        for sensor in report.sensors:
            subject = f"sensor-{sensor} counts as depleted from {format_time(report.time_us)}"
            if depleted_us.get(sensor, NEVER_US) > report.time_us:
                yield f"{subject}, but its history records no depletion by then", has_log_gap
            elif depleted_us[sensor] >= start_us and spent_j[sensor] < min_spent_j:
                spent = f"{spent_j[sensor]:g} J of {capacity_j:g} J"
                yield f"{subject}, but had spent only {spent}", has_log_gap


def _compute_max_round_j(records: RunRecords) -> float:
    """Return the most that one round can cost a sensor, in any phase of a fork."""
    scenario, info = records.scenario, records.run.info
    energy, links = scenario.energy, scenario.links
    fractions = [item.loss_fraction or 0 for item in links.impairments if item.tier == "sensor"]
    loss_fraction = max([links.loss_fraction, *fractions])
    send_count = math.ceil(math.log(_MIN_REPEAT_PROBABILITY, loss_fraction)) if loss_fraction else 1
    costs_nj = []
    for phase, sizes, flop_count in zip(
        scenario.list_phases(),
        info["step_message_byte_counts"],
        info["sensor_step_flop_counts"],
        strict=True,
    ):
        step_count = phase.training.steps_per_round
        sent_count = step_count * sizes["activations"] + sizes["front_weights"]
        received_count = step_count * sizes["gradient"] + sizes["invitation"]
        radio_nj = 8 * (
            sent_count * energy.transmit_nj_per_bit + received_count * energy.receive_nj_per_bit
        )
        compute_nj = step_count * flop_count * energy.compute_nj_per_flop
        costs_nj.append(send_count * radio_nj + compute_nj)
    return float(max(costs_nj)) * 1e-9

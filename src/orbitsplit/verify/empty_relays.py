"""When a relay had no sensor to train with, by its own rows and as far as the sensors' rows agree."""

import itertools
from collections import defaultdict
from operator import attrgetter

from orbitsplit.records.events import SensorMoved, StepSent, TrainingStarted
from orbitsplit.units import NEVER_US
from orbitsplit.verify.intervals import Interval, find_time_inside, merge_intervals
from orbitsplit.verify.run_records import RunRecords


def list_empty_periods(records: RunRecords) -> list[list[Interval]]:
    """By relay, from each attempt without a sensor until the next attempt, or a sensor's presence.

    No row says when a sensor sleeps. Where sensors can, an attempt stands for W despite a sensor.
    """
    periods: list[list[Interval]] = [[] for _ in range(records.names.relay_count)]
    attempts = records.get_rows(TrainingStarted)
    relays = {row.relay for row in attempts if row.sensor_count == 0}
    if not relays:
        return periods
    settings, presences = records.scenario.sensors, _list_presences(records, relays)
    can_sleep = settings.awake_fraction < 1 or settings.path is not None
    sleep_us = records.pass_window_us if can_sleep else 0
    rows: list[TrainingStarted | SensorMoved] = [*attempts, *records.get_rows(SensorMoved)]
    next_rows_us: dict[int, int] = {}
    for row in sorted(rows, key=attrgetter("time_us"))[::-1]:
        if isinstance(row, TrainingStarted) and row.sensor_count == 0:
            end_us = min(
                next_rows_us.get(row.relay, records.end_us),
                find_time_inside(presences[row.relay], row.time_us + sleep_us),
            )
            if row.time_us < end_us:
                periods[row.relay].append((row.time_us, end_us))
        next_rows_us[row.relay] = row.time_us
    return periods


def _list_presences(records: RunRecords, relays: set[int]) -> dict[int, list[Interval]]:
    """By relay of `relays`, when a sensor that has clips was certainly attached to it.

    A sensor logs its moves at its next message or the job's end, so a crash can lose those rows.
    """
    locations: defaultdict[int, list[tuple[int, bool, int]]] = defaultdict(list)
    for step in records.get_rows(StepSent):
        if step.step == 0:
            locations[step.sensor].append((step.time_us, True, step.relay))
    for move in records.get_rows(SensorMoved):
        if move.sensor in locations:
            locations[move.sensor].append((move.time_us, False, move.relay))
    mobility, names = records.scenario.mobility, records.names
    can_move = (
        mobility.mobile_fraction > 0
        or mobility.trace_path is not None
        or any(fault.kind == "move" for fault in records.faults.faults)
    )
    presences: dict[int, list[Interval]] = {relay: [] for relay in relays}
    for sensor, rows in locations.items():
        rows.sort()
        _, is_step, first_relay = rows[0]
        if is_step:
            rows.insert(0, (0, True, first_relay))
        if records.is_finished or not can_move:
            rows.append((NEVER_US, False, first_relay))
        node = names.satellite_count + names.relay_count + sensor
        for (start_us, _, relay), (end_us, _, _) in itertools.pairwise(rows):
            if relay in relays and not (
                can_move and records.faults.has_crashed(node, start_us, end_us)
            ):
                presences[relay].append((start_us, end_us))
    return {relay: merge_intervals(periods) for relay, periods in presences.items()}

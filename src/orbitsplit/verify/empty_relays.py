"""When a relay had no sensor to train with, by its own rows and as far as the sensors' rows agree."""

import bisect
import itertools
from collections import defaultdict
from collections.abc import Iterator
from operator import attrgetter
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace

from orbitsplit.records.events import (
    BatteriesReported,
    BatteryDepleted,
    GradientsSent,
    SensorMoved,
    StepApplied,
    StepSent,
    TrainingFinished,
    TrainingStarted,
)
from orbitsplit.units import NEVER_US, to_microseconds
from orbitsplit.verify.faults import is_disconnecting
from orbitsplit.verify.intervals import (
    Interval,
    find_time_inside,
    invert_intervals,
    merge_intervals,
)
from orbitsplit.verify.move_schedules import MoveSchedules, slice_schedule
from orbitsplit.verify.run_records import RunRecords

# By sensor: a time, whether the sensor has been there since before it, and the relay.
_Locations = dict[int, list[tuple[int, bool, int]]]


class _Stay(NamedTuple):
    sensor: int
    relay: int
    period: Interval


def list_empty_periods(records: RunRecords) -> list[list[Interval]]:
    """By relay, from each attempt without a sensor until the next attempt, or a sensor's presence.

    A depleted sensor counts as absent, and a period begins with the depletion that has caused it.
    So does a sleeping one. Before format 4, `run.json` does not say when sensors sleep: where they
    can, an attempt then stands for W despite a sensor.
    """
    periods: list[list[Interval]] = [[] for _ in range(records.node_table.relay_count)]
    attempts = _omit_depleted_invitees(records)
    empty_attempts = {(row.relay, row.time_us) for row in attempts if row.sensor_count == 0}
    if records.facts.sensor_duty_cycles_us:  # An invited sensor can fall asleep before its step.
        completed = {
            (relay, period[0]) for relay, period, _ in iterate_completed_trainings(records)
        }
        empty_attempts |= {(row.relay, row.time_us) for row in attempts} - completed
    relays = {relay for relay, _ in empty_attempts}
    if not relays:
        return periods
    stays: defaultdict[int, list[_Stay]] = defaultdict(list)
    # A schedule also locates a sensor that is down, which must not end an empty period.
    for stay in _list_stays(records, {}) + _list_unused_stays(records, {}):
        stays[stay.relay].append(stay)
    presences = {relay: merge_intervals(stay.period for stay in stays[relay]) for relay in relays}
    awake_periods = {
        relay: merge_intervals(
            period for stay in stays[relay] for period in _iterate_awake_periods(records, stay)
        )
        for relay in relays
    }
    settings = records.scenario.sensors
    can_sleep = settings.awake_fraction < 1 or settings.path is not None
    is_sleep_unknown = can_sleep and records.facts.sensor_duty_cycles_us is None
    sleep_us = records.pass_window_us if is_sleep_unknown else 0
    depletions_us = _find_depletion_times_us(records)
    rows: list[TrainingStarted | SensorMoved] = [*attempts]
    rows += [
        move
        for move in records.get_rows(SensorMoved)
        if move.time_us < depletions_us.get(move.sensor, NEVER_US)
    ]
    depletion_times_us = set(depletions_us.values())
    next_rows_us: dict[int, int] = {}
    for row in sorted(rows, key=attrgetter("time_us"))[::-1]:
        if isinstance(row, TrainingStarted) and (row.relay, row.time_us) in empty_attempts:
            end_us = min(
                next_rows_us.get(row.relay, records.end_us),
                find_time_inside(awake_periods[row.relay], row.time_us + sleep_us),
            )
            if row.time_us < end_us:
                ends_us = [last for first, last in presences[row.relay] if first <= row.time_us]
                is_depletion = bool(ends_us) and ends_us[-1] in depletion_times_us
                start_us = min(ends_us[-1], row.time_us) if is_depletion else row.time_us
                periods[row.relay].append((start_us, end_us))
        next_rows_us[row.relay] = row.time_us
    return periods


def iterate_completed_trainings(records: RunRecords) -> Iterator[tuple[int, Interval, int]]:
    """Yield the relay, the period and the base version of each training with a result."""
    starts_us: defaultdict[int, list[int]] = defaultdict(list)
    for started in records.get_rows(TrainingStarted):
        bisect.insort(starts_us[started.relay], started.time_us)
    for row in records.get_rows(TrainingFinished):
        if row.clip_count and (index := bisect.bisect_left(starts_us[row.relay], row.time_us)):
            yield row.relay, (starts_us[row.relay][index - 1], row.time_us), row.base_version


def _iterate_awake_periods(records: RunRecords, stay: _Stay) -> Iterator[Interval]:
    """Yield the parts of `stay` in which its sensor is awake, if that lasts for a training."""
    cycles_us, (first_us, last_us) = records.facts.sensor_duty_cycles_us, stay.period
    period_us, wake_us, awake_us = cycles_us[stay.sensor] if cycles_us else (0, 0, 0)
    if awake_us >= period_us:
        yield stay.period
    elif awake_us >= to_microseconds(records.facts.training_duration_s):
        last_wake_us = first_us - (first_us - wake_us) % period_us
        for start_us in range(last_wake_us, min(last_us, records.end_us), period_us):
            if first_us < start_us + awake_us:
                yield max(start_us, first_us), min(start_us + awake_us, last_us)


def _find_depletion_times_us(records: RunRecords) -> dict[int, int]:
    return {row.sensor: row.time_us for row in records.get_rows(BatteryDepleted)}


def _omit_depleted_invitees(records: RunRecords) -> list[TrainingStarted]:
    """Return the attempts. One whose sensors were all depleted at their invitation has none."""
    attempts, depletions_us = records.get_rows(TrainingStarted), _find_depletion_times_us(records)
    if not depletions_us:
        return attempts
    # A sensor that is depleted by its last step reports that at the time of the step's gradient.
    applied = records.get_table(StepApplied)
    indices = np.flatnonzero(np.isin(applied.get_column("sensor"), list(depletions_us)))
    applied_steps = {(row.sensor, row.time_us) for row in applied.select_rows(indices)}
    counted: list[TrainingStarted] = []
    last_indices: dict[int, int] = {}  # by relay
    rows: list[TrainingStarted | BatteriesReported] = [
        *records.get_rows(BatteriesReported),
        *attempts,
    ]
    for row in sorted(rows, key=attrgetter("time_us")):
        if isinstance(row, TrainingStarted):
            last_indices[row.relay] = len(counted)
            counted.append(row)
        elif (index := last_indices.get(row.relay)) is not None:
            count = sum(
                depletions_us.get(sensor, NEVER_US) <= row.time_us
                and (sensor, row.time_us) not in applied_steps
                for sensor in row.sensors
            )
            count = max(counted[index].sensor_count - count, 0)
            counted[index] = replace(counted[index], sensor_count=count)
    return counted


def list_silent_periods(records: RunRecords) -> list[list[Interval]]:
    """By relay, when each of its sensors was silent, depleted, or certainly at another relay.

    Its sensors are those that any row places at it, or else all. At least one must be silent.
    A sensor that no relay has used counts too, so a relay gains nothing by ignoring it.
    """
    node_table = records.node_table
    outages: defaultdict[int, list[Interval]] = defaultdict(list)
    for fault in filter(is_disconnecting, records.faults.faults):
        for node in fault.nodes:
            if node_table.is_sensor(node):
                outages[node_table.get_sensor_index(node)].append((fault.time_us, fault.end_us))
    if outages:  # Otherwise `list_empty_periods` has every period that depletions cause.
        for sensor, time_us in _find_depletion_times_us(records).items():
            outages[sensor].append((time_us, NEVER_US))
    relay_sensors: list[set[int]] = [set() for _ in range(node_table.relay_count)]
    sensor_stays: defaultdict[int, list[_Stay]] = defaultdict(list)
    for row in records.get_table(GradientsSent) if outages else ():
        relay_sensors[row.relay].update(row.sensors)
    schedules = records.move_schedules if outages and can_sensors_move(records) else {}
    for stay in _list_stays(records, schedules) if outages else ():
        relay_sensors[stay.relay].add(stay.sensor)
        sensor_stays[stay.sensor].append(stay)
    unused_periods: defaultdict[int, list[Interval]] = defaultdict(list)  # by relay
    for sensor, relay, period in _list_unused_stays(records, schedules) if outages else ():
        unusable = [*outages.get(sensor, ()), *invert_intervals([period])]
        unused_periods[relay] += invert_intervals(merge_intervals(unusable))
    periods = []
    for relay, known_sensors in enumerate(relay_sensors):
        sensors = known_sensors or range(node_table.sensor_count if outages else 0)
        usable = unused_periods[relay] + invert_intervals(
            merge_intervals(period for sensor in sensors for period in outages.get(sensor, ()))
        )
        for sensor in sensors:
            absences = [stay.period for stay in sensor_stays[sensor] if stay.relay != relay]
            usable += invert_intervals(merge_intervals([*outages.get(sensor, ()), *absences]))
        periods.append(invert_intervals(merge_intervals(usable)))
    return periods


def list_mobility_periods(records: RunRecords) -> list[list[Interval]]:
    """By relay, the merged periods in which a move can have kept an invited sensor from its step.

    Those are each arrival and departure, each fault of a sensor that is attached then, and the
    periods in which any sensor's location is unknown. Each lasts until the association times out.
    """
    node_table, mobility = records.node_table, records.scenario.mobility
    periods: list[list[Interval]] = [[] for _ in range(node_table.relay_count)]
    if not can_sensors_move(records):
        return periods
    schedules = records.move_schedules
    stays: defaultdict[int, list[_Stay]] = defaultdict(list)  # by sensor
    for stay in _list_stays(records, schedules) + _list_unused_stays(records, schedules):
        stays[stay.sensor].append(stay)
    unknown_periods: list[Interval] = []
    for sensor in set(range(node_table.sensor_count)) - set(records.facts.sensors_without_clips):
        unknown_periods += invert_intervals(merge_intervals(stay.period for stay in stays[sensor]))
        faults = records.faults.list_node_faults(node_table.get_sensor_node(sensor))
        for relay, group in itertools.groupby(stays[sensor], attrgetter("relay")):
            for first_us, last_us in merge_intervals(stay.period for stay in group):
                periods[relay] += [(edge_us, edge_us) for edge_us in (first_us, last_us) if edge_us]
                periods[relay] += [
                    (max(first_us, fault.time_us), min(last_us, fault.end_us))
                    for fault in filter(is_disconnecting, faults)
                    if fault.time_us <= last_us and first_us <= fault.end_us
                ]
    unknown_periods = merge_intervals(unknown_periods)
    timeout_us = to_microseconds(
        mobility.association_timeout_s if mobility.unannounced_fraction else 0
    )
    return [
        merge_intervals((first, last + timeout_us + 1) for first, last in known + unknown_periods)
        for known in periods
    ]


def _list_stays(records: RunRecords, schedules: MoveSchedules) -> list[_Stay]:
    """Return the stays of the sensors that have sent a step, and so have clips."""
    locations: _Locations = defaultdict(list)
    steps = records.get_table(StepSent)
    for step in steps.select_rows(np.flatnonzero(steps.get_column("step") == 0)):
        locations[step.sensor].append((step.time_us, True, step.relay))
    return _follow_moves(records, locations, schedules)


def _list_unused_stays(records: RunRecords, schedules: MoveSchedules) -> list[_Stay]:
    """Return the stays of the sensors that have clips, but have sent no step."""
    facts = records.facts
    senders = np.unique(records.get_table(StepSent).get_column("sensor"))
    omitted = {*facts.sensors_without_clips, *senders.tolist()}
    homes = list_home_relays(records)
    locations = {
        sensor: [(0, True, relay)] for sensor, relay in enumerate(homes) if sensor not in omitted
    }
    return _follow_moves(records, locations, schedules)


def list_home_relays(records: RunRecords) -> list[int]:
    counts = records.facts.relay_sensor_counts
    return [relay for relay, count in enumerate(counts) for _ in range(count)]


def can_sensors_move(records: RunRecords) -> bool:
    mobility = records.scenario.mobility
    return (
        mobility.mobile_fraction > 0
        or mobility.trace_path is not None
        or any(fault.kind == "move" for fault in records.faults.faults)
    )


def _follow_moves(
    records: RunRecords, locations: _Locations, schedules: MoveSchedules
) -> list[_Stay]:
    """Return when each sensor of `locations` had charge, and was certainly attached to which relay.

    A sensor logs its moves at its next message or the job's end, so a crash can lose those rows.
    Its entry in `schedules` replaces them, if that agrees with all of its remaining rows.
    """
    for move in records.get_rows(SensorMoved):
        if move.sensor in locations:
            locations[move.sensor].append((move.time_us, False, move.relay))
    node_table, can_move = records.node_table, can_sensors_move(records)
    depletions_us = _find_depletion_times_us(records)
    stays, homes = [], list_home_relays(records)
    for sensor, rows in locations.items():
        rows.sort()
        schedule = schedules.get(sensor, [])
        if schedule and any(
            scheduled_relay != relay
            for time_us, _, relay in rows
            for _, scheduled_relay in slice_schedule(schedule, time_us, time_us + 1)
        ):
            schedule = []
        _, is_step, first_relay = rows[0]
        if is_step or homes:
            rows.insert(0, (0, True, first_relay if is_step else homes[sensor]))
        if records.is_finished or not can_move or sensor in depletions_us:
            rows.append((NEVER_US, False, first_relay))
        node = node_table.get_sensor_node(sensor)
        for (start_us, _, relay), (end_us, _, _) in itertools.pairwise(rows):
            end_us = min(end_us, depletions_us.get(sensor, NEVER_US))
            if start_us > end_us:
                continue
            if can_move and records.faults.has_crashed(node, start_us, end_us):
                attachments = slice_schedule(schedule, start_us, end_us)
                stays += [_Stay(sensor, relay, period) for period, relay in attachments]
            else:
                stays.append(_Stay(sensor, relay, (start_us, end_us)))
    return stays

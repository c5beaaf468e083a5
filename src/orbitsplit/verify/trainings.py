"""The relays' trainings, compared with the workers' results and the time that their links took."""

import bisect
from collections import defaultdict
from collections.abc import Iterator

import numpy as np

from orbitsplit.records.events import (
    GradientsSent,
    TrainingComputed,
    TrainingFinished,
    TrainingStarted,
)
from orbitsplit.units import NEVER_US, to_microseconds
from orbitsplit.verify.empty_relays import (
    iterate_completed_trainings,
    list_home_relays,
    list_mobility_periods,
)
from orbitsplit.verify.intervals import (
    Interval,
    has_time_in_range,
    measure_overlap_us,
    merge_intervals,
)
from orbitsplit.verify.run_records import RunRecords, format_time
from orbitsplit.verify.verdict import Check


def check_computed_payloads(records: RunRecords, check: Check) -> None:
    """Require that a relay sends the result of its training from that base version, and no other.

    A crash can remove the row of a result that is already on the relay's disk.
    """
    for (contribution_id, digest), sent in records.sent_contributions.items():
        rows = records.computed_trainings.get((sent.relay, sent.base_version), ())
        times_us = [
            row.time_us for row in rows if row.payload_digest and row.time_us <= sent.time_us
        ]
        node = records.node_table.get_relay_node(sent.relay)
        if (
            times_us
            and all(row.payload_digest != sent.payload_digest for row in rows)
            and not records.faults.has_crashed(node, max(times_us), sent.time_us)
        ):
            check.add_violation(
                f"{contribution_id} was sent with digest {digest}, but the training that ended at "
                f"{format_time(max(times_us))} had computed another payload"
            )


def iterate_credited_trainings(records: RunRecords) -> Iterator[tuple[int, Interval]]:
    """Yield each completed training, up to the time that its timeouts, links and pauses explain."""
    for relay, period, base_version in iterate_completed_trainings(records):
        yield relay, _limit_period(records, relay, period, base_version)


def iterate_busy_trainings(records: RunRecords) -> Iterator[tuple[int, Interval]]:
    """Yield likewise each completed training, less its waits for sensors that then did not reply."""
    for relay, period, base_version in iterate_completed_trainings(records):
        start_us, end_us = _limit_period(records, relay, period, base_version)
        result = _find_result(records, relay, start_us, base_version)
        yield relay, (start_us, end_us - (result.idle_us if result else 0))


def iterate_credited_attempts(records: RunRecords) -> Iterator[tuple[int, Interval]]:
    """Yield likewise each training with a sensor, also if it ended without a step or in a crash.

    Each is shortened by the relay's pauses, which say nothing about its other trainings.
    """
    faults, ends_us = records.faults, defaultdict[int, list[int]](list)
    for finished in records.get_rows(TrainingFinished):
        bisect.insort(ends_us[finished.relay], finished.time_us)
    for relay in range(records.node_table.relay_count):
        node_faults = faults.list_node_faults(records.node_table.get_relay_node(relay))
        crashes_us = [fault.time_us for fault in node_faults if fault.kind == "crash"]
        halts_us = map(records.find_halt_us, faults.cold_starts_us)
        ends_us[relay] = sorted([*ends_us[relay], *crashes_us, *halts_us, records.end_us])
    for row in records.get_rows(TrainingStarted):
        times_us = ends_us[row.relay]
        if row.sensor_count and (index := bisect.bisect_right(times_us, row.time_us)) < len(
            times_us
        ):
            period = row.time_us, times_us[index]
            end_us = _limit_period(records, row.relay, period, row.base_version)[1]
            paused_us = _measure_pauses_us(records, row.relay, period)
            yield row.relay, (row.time_us, end_us - paused_us)


def list_hindered_periods(records: RunRecords) -> list[list[Interval]]:
    """By relay, the merged periods in which its fastest initial sensor may be slowed or absent."""
    facts, node_table = records.facts, records.node_table
    if (
        not facts.relay_min_training_durations_s
        or facts.sensor_duty_cycles_us
        or any(
            phase.training.selector_factory
            or phase.energy.deplete_batteries
            or phase.links.loss_fraction
            or any(item.tier == "sensor" for item in phase.links.impairments)
            for phase in records.scenario.list_phases()
        )
    ):
        return [[(0, NEVER_US)]] * node_table.relay_count
    periods = [
        [(start_us, NEVER_US) for start_us, _ in moves[:1]]
        for moves in list_mobility_periods(records)
    ]
    node_relays = {node: relay for relay, node in enumerate(node_table.relays)}
    node_relays |= zip(node_table.sensors, list_home_relays(records), strict=False)
    for fault in records.faults.faults:
        for relay in {node_relays[node] for node in fault.nodes if node in node_relays}:
            periods[relay].append((fault.time_us, fault.end_us + 1))
    return list(map(merge_intervals, periods))


def _limit_period(records: RunRecords, relay: int, period: Interval, base_version: int) -> Interval:
    start_us, end_us = period
    explained_us = _find_explained_duration_us(records, relay, period, base_version)
    if explained_us is None:
        return period
    explained_us += _measure_pauses_us(records, relay, period)
    return start_us, min(end_us, start_us + explained_us)


def _find_result(
    records: RunRecords, relay: int, start_us: int, base_version: int
) -> TrainingComputed | None:
    rows = records.computed_trainings.get((relay, base_version), ())
    return next((row for row in rows if row.time_us > start_us), None)


def _find_explained_duration_us(
    records: RunRecords, relay: int, period: Interval, base_version: int
) -> int | None:
    """Return the time of a training's timeouts and transfers, or None if the logs may lack it."""
    (start_us, end_us), key = period, (relay, base_version)
    result = _find_result(records, relay, start_us, base_version)
    extensions = [
        row for row in records.training_extensions.get(key, ()) if start_us <= row.time_us <= end_us
    ]
    planned_s = records.facts.max_training_duration_s
    if not result and (planned_s is None or records.interruptions.has_relay_gap(relay, *period)):
        return None
    durations_us = [row.max_duration_us for row in extensions]
    if result:
        durations_us.append(result.max_duration_us)
    elif all(row.time_us > start_us for row in extensions):
        durations_us.append(to_microseconds(planned_s or 0))
    return max(durations_us)


def _measure_pauses_us(records: RunRecords, relay: int, period: Interval) -> int:
    faults = records.faults.list_node_faults(records.node_table.get_relay_node(relay))
    pauses = merge_intervals(
        (fault.time_us, fault.end_us) for fault in faults if fault.kind == "pause"
    )
    return measure_overlap_us(pauses, *period)


def list_training_durations_us(records: RunRecords) -> list[int]:
    """Return by relay the planned duration, or less if each of its whole trainings took less.

    It is more if the relay's fastest sensor needs more, unless one that moved there has been faster.
    """
    scenario, table = records.scenario, records.get_table(GradientsSent)
    step_counts = [phase.training.steps_per_round for phase in scenario.list_phases()]
    last_steps_us: defaultdict[int, list[int]] = defaultdict(list)  # by relay
    is_last = np.isin(table.get_column("step") + np.int64(1), step_counts)
    for row in table.select_rows(np.flatnonzero(is_last)):
        if row.step + 1 == step_counts[scenario.find_phase_index(row.base_version)]:
            last_steps_us[row.relay].append(row.time_us)
    for times_us in last_steps_us.values():
        times_us.sort()
    floors_us = dict(enumerate(map(to_microseconds, records.facts.relay_min_training_durations_s)))
    longest_us: dict[tuple[int, int], int] = {}  # by relay and phase
    for relay, (start_us, end_us), base_version in iterate_completed_trainings(records):
        if has_time_in_range(last_steps_us[relay], start_us + 1, end_us):
            key = relay, scenario.find_phase_index(base_version)
            longest_us[key] = max(longest_us.get(key, 0), end_us - start_us)
            if not scenario.before_fork:  # A fork's floor is that of its slowest phase.
                floors_us[relay] = min(floors_us.get(relay, 0), end_us - start_us)
    durations_us = []
    for relay in range(records.node_table.relay_count):
        planned_us = max(
            to_microseconds(records.facts.training_duration_s), floors_us.get(relay, 0)
        )
        phases_us = [
            longest_us.get((relay, phase), planned_us) for phase in range(len(step_counts))
        ]
        durations_us.append(min(planned_us, max(phases_us)))
    return durations_us

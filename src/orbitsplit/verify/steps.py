"""Sensors' steps: each has one outcome (P5), and only matching gradients are applied (F3)."""

import bisect
from collections import Counter, defaultdict
from operator import attrgetter

from orbitsplit.records import events
from orbitsplit.units import NEVER_US
from orbitsplit.verify.run_records import RunRecords, StepKey, format_time, get_step_key
from orbitsplit.verify.verdict import Check

_OUTCOME_NAMES: dict[type[events.StepRow], str] = {
    events.StepApplied: "applied",
    events.StepRefused: "refused",
    events.StepAbandoned: "abandoned",
}
# Only the sensor observes these causes, so the record can neither confirm nor contradict them.
_UNOBSERVABLE_REASONS = ("timeout", "replaced", "asleep")
_get_time_us = attrgetter("time_us")


def check_step_outcomes(records: RunRecords, check: Check) -> None:
    sent_times_us = records.step_sent_times_us
    sent_rows = records.get_rows(events.StepSent)
    if len(sent_times_us) < len(sent_rows):
        for key, count in Counter(map(get_step_key, sent_rows)).items():
            if count > 1:
                check.add_violation(f"{_describe_step(key)} was sent {count} times")
    open_times_us = dict(sent_times_us)
    counts = {}
    for row_type, name in _OUTCOME_NAMES.items():
        rows = records.get_rows(row_type)
        counts[name] = len(rows)
        for key, row in zip(map(get_step_key, rows), rows, strict=True):
            sent_us = open_times_us.pop(key, None)
            if sent_us is None and key in sent_times_us:
                check.add_violation(f"{_describe_step(key)} has a second outcome: {name}")
            elif sent_us is None or sent_us > row.time_us:
                check.add_violation(
                    f"{_describe_step(key)} was {name} at {format_time(row.time_us)}, "
                    "but had not been sent"
                )
    counts["open"] = len(open_times_us)
    if records.is_finished:
        for key, sent_us in open_times_us.items():
            check.add_violation(
                f"{_describe_step(key)} was sent at {format_time(sent_us)} and has no outcome"
            )
    _check_step_reasons(records, check)
    check.notes.append(
        f"{len(sent_times_us):,} steps"
        + "".join(f", {count:,} {name}" for name, count in counts.items() if count)
    )
    check.measures["step_counts"] = counts


def check_gradients(records: RunRecords, check: Check) -> None:
    sent_times_us, gradient_times_us = records.step_sent_times_us, records.gradient_times_us
    _check_used_activations(records, check)
    last_gradients_us = {row.relay: row.time_us for row in records.get_rows(events.GradientsSent)}
    moves, replaced_times_us = _index_moves(records), _index_replacements(records)
    applied_rows = records.get_rows(events.StepApplied)
    applied_keys: set[StepKey] = set()
    unlogged_count = 0
    for key, row in zip(map(get_step_key, applied_rows), applied_rows, strict=True):
        sent_us, gradient_us = sent_times_us.get(key), gradient_times_us.get(key)
        objection, has_log_gap = None, False
        if key in applied_keys:
            objection = "it had already been applied"
        elif sent_us is None:
            objection = "the sensor sent no activations with those tags"
        elif gradient_us is None:
            # The log of a live job's relay may have been read before that of its sensor.
            if records.is_finished or row.time_us < last_gradients_us.get(row.relay, 0):
                objection = "the relay sent no gradient with those tags"
                has_log_gap = records.interruptions.has_relay_gap(row.relay, sent_us, row.time_us)
            else:
                unlogged_count += 1
        elif not sent_us <= gradient_us <= row.time_us:
            objection = (
                f"the activations were sent at {format_time(sent_us)} "
                f"and the gradient at {format_time(gradient_us)}"
            )
        elif row.time_us > replaced_times_us.get((row.sensor, row.base_version), -1):
            objection = "its base_version was not the version that the sensor had adopted"
        elif row.sensor in moves:
            objection = _find_move_objection(moves[row.sensor], sent_us, row)
        if objection:
            check.add_finding(
                f"the gradient of {_describe_step(key)} was applied at "
                f"{format_time(row.time_us)}, but {objection}",
                has_log_gap,
            )
        applied_keys.add(key)

    refused_count = len(records.get_rows(events.GradientRefused))
    moving_step_count = sum(map(moves.__contains__, map(attrgetter("sensor"), applied_rows)))
    check.notes.append(f"{len(applied_rows):,} gradients applied, {refused_count:,} refused")
    if moves:
        check.notes.append(
            f"{len(moves):,} of {records.names.sensor_count:,} sensors moved, "
            f"and applied {moving_step_count:,} of them"
        )
    if unlogged_count:
        check.omissions.append(f"{unlogged_count:,} gradients after the end of their relay's log")
    check.measures.update(
        applied_count=len(applied_rows),
        refused_count=refused_count,
        moving_sensor_count=len(moves),
        moving_sensor_applied_count=moving_step_count,
    )


def _check_used_activations(records: RunRecords, check: Check) -> None:
    """Require that relays used each activation message once, and only those that were sent."""
    rows, gradient_times_us = records.get_rows(events.GradientsSent), records.gradient_times_us
    if len(gradient_times_us) < sum(len(row.sensors) for row in rows):
        for key, count in Counter(key for key, _ in records.list_gradients()).items():
            if count > 1:
                check.add_violation(f"the relay used {_describe_step(key)} {count} times")
    if records.is_finished:
        for key in sorted(gradient_times_us.keys() - records.step_sent_times_us.keys()):
            check.add_finding(
                f"the relay used {_describe_step(key)}, which was never sent",
                records.interruptions.has_sensor_gap(key[0], gradient_times_us[key]),
            )


def _check_step_reasons(records: RunRecords, check: Check) -> None:
    for refusal in records.get_rows(events.StepRefused):
        key = get_step_key(refusal)
        if not refusal.reason:
            check.add_violation(f"{_describe_step(key)} was refused without a reason")
        elif key in records.gradient_times_us:
            check.add_violation(
                f"{_describe_step(key)} was refused as {refusal.reason!r}, but the relay used it"
            )
    moves = _index_moves(records)
    first_sensor = records.names.satellite_count + records.names.relay_count
    for row in records.get_rows(events.StepAbandoned):
        key = get_step_key(row)
        sent_us = records.step_sent_times_us.get(key, 0)
        has_log_gap = False
        if row.reason == "moved":
            move = _find_last_move(moves.get(row.sensor, []), row.time_us)
            is_true = move is not None and move.time_us >= sent_us
        elif row.reason == "crash":
            # A cell runs ahead, so an unplanned crash can be dated before a step that it ended.
            started_us = records.training_starts_us.get((row.relay, row.base_version), sent_us)
            is_true = records.faults.has_crashed(
                first_sensor + row.sensor, min(started_us, sent_us) - records.slot_us, row.time_us
            )
            has_log_gap = records.has_work_gap(row.relay, row.base_version, sent_us)
        elif row.reason == "job_ended":
            is_true = not records.is_finished or row.time_us >= records.stop_us
        else:
            is_true = row.reason in _UNOBSERVABLE_REASONS
        if not is_true:
            check.add_finding(
                f"{_describe_step(key)} was abandoned as {row.reason!r} at "
                f"{format_time(row.time_us)}, but the record shows no such cause",
                has_log_gap,
            )


def _index_moves(records: RunRecords) -> dict[int, list[events.SensorMoved]]:
    moves = defaultdict(list)
    for row in sorted(records.get_rows(events.SensorMoved), key=_get_time_us):
        moves[row.sensor].append(row)
    return dict(moves)


def _find_last_move(moves: list[events.SensorMoved], time_us: int) -> events.SensorMoved | None:
    index = bisect.bisect_right(moves, time_us, key=_get_time_us)
    return moves[index - 1] if index else None


def _find_move_objection(
    moves: list[events.SensorMoved], sent_us: int, row: events.StepApplied
) -> str | None:
    move = _find_last_move(moves, row.time_us - 1)
    if move is None:
        return None
    if move.time_us > sent_us:
        return "the sensor had moved since it sent the activations"
    # A restart or a repeated round also attaches anew, with a higher number and without a move.
    if row.attachment < move.attachment or (
        row.attachment == move.attachment and row.relay != move.relay
    ):
        return f"the sensor had moved to relay-{move.relay} with attachment {move.attachment}"
    return None


def _index_replacements(records: RunRecords) -> dict[tuple[int, int], int]:
    """Return, by sensor and adopted version, when the sensor adopted a higher one, or NEVER_US."""
    replaced_times_us: dict[tuple[int, int], int] = {}
    versions: dict[int, int] = {}
    for row in records.get_rows(events.SensorAdopted):
        if (version := versions.get(row.sensor, row.version)) < row.version:
            replaced_times_us[row.sensor, version] = row.time_us
        replaced_times_us[row.sensor, row.version] = NEVER_US
        versions[row.sensor] = row.version
    return replaced_times_us


def _describe_step(key: StepKey) -> str:
    sensor, relay, attachment, base_version, step = key
    return (
        f"step {step} of sensor-{sensor} "
        f"(relay-{relay}, attachment {attachment}, base_version {base_version})"
    )

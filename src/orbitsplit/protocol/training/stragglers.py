"""Limits how long slow sensors prolong a training, so that they delay no commit (P4).

A step waits for all of its sensors. A training may last 3W/2, or as long as the fastest sensor
needs if that is longer. With `round.step_timeout_s`, or if no sensor is fast enough for P4, it may
last as long as its result stays fresh (F2). A *straggler* takes only the first steps, as many as fit into that time.
One that fits no step is not invited while a faster sensor is eligible, and the job reports it.

The time that a relay has waited for a usable sensor counts too, so it leaves a training less.
"""

import itertools
from collections.abc import Iterable

import numpy as np

from orbitsplit.protocol.context import Environment
from orbitsplit.protocol.round_deadline import RoundDeadline
from orbitsplit.protocol.timing import STEP_TIMEOUT_FACTOR
from orbitsplit.units import NEVER_US

MAX_NAMED_SENSOR_COUNT = 5
MAX_TRAINING_ROUND_COUNT = 11  # F2's bound allows an attempt at most 12.

Durations = dict[int, list[int]]  # by sensor: of its own steps, then of its front layers' return


def list_planned_durations(phase: Environment, sensors: Iterable[int], now_us: int) -> Durations:
    return {
        sensor: phase.compute_sensor_durations(sensor).list_durations(
            phase.get_step_count(sensor, now_us)
        )
        for sensor in sensors
    }


def find_due_us(phase: Environment, relay: int, closed_us: int, since_us: int, now_us: int) -> int:
    """Return when P4 may need the result of a relay that has tried to train since `since_us`.

    Its base closed at `closed_us`. No result is needed before the round's own end, or without contact.
    """
    timing, plan = phase.timing, phase.plan
    deadline = RoundDeadline(closed_us, timing.pass_window_us)
    # After 3W without a commit or a gap in coverage, rule 1 allows only the fastest sensor's time.
    has_slack = (
        now_us <= deadline.commit_us
        or phase.node_table.has_carriers
        or not plan.is_coverage_continuous(now_us - (deadline.commit_us - closed_us), now_us)
    )
    if not phase.scenario.round.commit_deadline or (since_us == now_us and has_slack):
        return NEVER_US
    has_contact = plan.list_relay_contacts(relay, now_us)
    return max(
        since_us + has_slack * _get_min_limit_us(phase),
        deadline.overdue_us,
        closed_us + timing.round_us,
        now_us if has_contact else plan.find_next_rise_us(relay, now_us),
    )


def may_exceed_limit(
    phase: Environment, sensors: Iterable[int], now_us: int, remaining_us: int = NEVER_US
) -> bool:
    """Return whether a training with `sensors` is over the lowest possible limit."""
    limit_us = min(_get_min_limit_us(phase), remaining_us)
    settings = phase.scenario.round
    is_synchronous = settings.commit_rule == "all" and not settings.commit_deadline
    if phase.timing.max_training_us <= limit_us or is_synchronous:
        return False
    durations = list_planned_durations(phase, sensors, now_us).values()
    return sum(map(max, itertools.zip_longest(*durations, fillvalue=0))) > limit_us


def compute_limit_us(phase: Environment, eligible: Durations) -> int | None:
    """Return the longest training, or None if no sensor is fast enough for P4 or F2."""
    fastest_us, limit_us = min(map(sum, eligible.values())), _get_min_limit_us(phase)
    if fastest_us > RoundDeadline(0, phase.timing.pass_window_us).commit_us:
        limit_us = _compute_fresh_limit_us(phase)
        if fastest_us > limit_us + phase.timing.pass_window_us:
            return None
    return max(limit_us, int(STEP_TIMEOUT_FACTOR * fastest_us))


def compute_short_limit_us(
    phase: Environment, eligible: Durations, due_us: int, now_us: int
) -> int:
    """Return the time until `due_us`, or that of the fastest sensor that stays awake for its first step."""
    fastest_us = min(
        (
            sum(steps_us)
            for sensor, steps_us in eligible.items()
            if phase.sensors.find_next_sleep_us(sensor, now_us) > now_us + steps_us[0]
        ),
        default=NEVER_US,
    )
    is_useful = fastest_us <= RoundDeadline(0, phase.timing.pass_window_us).commit_us
    return max(due_us - now_us, fastest_us) if is_useful else NEVER_US


def list_excluded_sensors(eligible: Durations, limit_us: int) -> set[int]:
    """Return the sensors after whose first step the fastest one could not finish in time."""
    rest_us = sum(min(eligible.values(), key=sum)[1:])
    return {sensor for sensor, steps_us in eligible.items() if steps_us[0] + rest_us > limit_us}


def reserve_returns(invited: Durations, limit_us: int) -> int:
    """Return `limit_us` less the return of every front, if the fastest sensor then still finishes."""
    reduced_us = limit_us - sum(steps_us[-1] for steps_us in invited.values())
    return limit_us if list_excluded_sensors(invited, reduced_us) else reduced_us


def plan_step_limits(invited: Durations, limit_us: int) -> dict[int, int]:
    """Return the number of steps, at least 1, of each sensor that leaves the training early."""
    fastest_us = min(invited.values(), key=sum)
    elapsed_us, step_limits = max(steps_us[0] for steps_us in invited.values()), dict[int, int]()
    can_finish = elapsed_us + sum(fastest_us[1:]) <= limit_us
    for step in range(1, max(map(len, invited.values()))):
        available_us = limit_us - elapsed_us - can_finish * sum(fastest_us[step + 1 :])
        duration_us = 0
        for sensor, steps_us in invited.items():
            if step >= len(steps_us):
                continue
            if steps_us[step] > available_us:
                step_limits.setdefault(sensor, step)
            elif sensor not in step_limits:
                duration_us = max(duration_us, steps_us[step])
        elapsed_us += duration_us
    return step_limits


def describe_stragglers(phase: Environment) -> str | None:
    """Return a message that names the sensors that the limit affects at their home relays."""
    sensors = np.flatnonzero(phase.partition.clip_counts)
    is_central = phase.scenario.training.scheme == "central"
    if is_central or not may_exceed_limit(phase, sensors, NEVER_US):
        return None
    excluded, limited = list[int](), list[int]()
    for group in np.split(sensors, np.flatnonzero(np.diff(phase.sensors.home_relay[sensors])) + 1):
        eligible = list_planned_durations(phase, group.tolist(), NEVER_US)
        if limit_us := compute_limit_us(phase, eligible):
            stepless = list_excluded_sensors(eligible, limit_us)
            excluded += sorted(stepless)
            limited += [
                sensor
                for sensor, steps_us in eligible.items()
                if sum(steps_us) > limit_us and sensor not in stepless
            ]
    parts = [
        f"{effect}: {_format_sensors(affected)}"
        for affected, effect in (
            (excluded, "slow sensors that take no step while a faster one is available"),
            (limited, "slow sensors that take only a training's first steps"),
        )
        if affected
    ]
    remedy = "so that they delay no commit; set round.step_timeout_s to wait longer for them"
    if phase.scenario.round.step_timeout_s:
        remedy = "so that no result goes stale; raise round.max_staleness_versions to wait longer"
    return f"{'; '.join(parts)} ({remedy})" if parts else None


def _format_sensors(sensors: list[int]) -> str:
    names = ", ".join(f"sensor-{sensor}" for sensor in sensors[:MAX_NAMED_SENSOR_COUNT])
    rest_count = len(sensors) - MAX_NAMED_SENSOR_COUNT
    return f"{names} and {rest_count:,} more" if rest_count > 0 else names


def _get_min_limit_us(phase: Environment) -> int:
    """A training that begins W/2 after its base's close then ends before the round is overdue."""
    window_us = phase.timing.pass_window_us
    limit_us = RoundDeadline(0, window_us).overdue_us - window_us // 2
    if phase.scenario.round.step_timeout_s:
        return max(limit_us, _compute_fresh_limit_us(phase))
    return limit_us


def _compute_fresh_limit_us(phase: Environment) -> int:
    """Of the rounds in which a result stays fresh, one is left for the fetch and the upload."""
    round_count = min(phase.scenario.round.get_max_staleness(), MAX_TRAINING_ROUND_COUNT)
    return round_count * max(phase.timing.pass_window_us, phase.timing.round_us)

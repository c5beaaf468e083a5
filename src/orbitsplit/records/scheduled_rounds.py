"""Completes a relay's history where a kill interrupted a scheduled round (journal/cheap-round.md).

Such a round takes three appends: the relay's `GradientsScheduled`, all of the sensors' steps with
their `ScheduleAccepted`, and the relay's `GradientsSent` rows. The second commits the round for its
sensors. So a schedule counts for exactly the sensors that accepted it, whichever append was last.
"""

from collections.abc import Iterable, Iterator
from typing import get_args

from orbitsplit.records.events import (
    GradientsScheduled,
    GradientsSent,
    Row,
    ScheduleAccepted,
    StepDelayed,
    TrainingComputed,
    TrainingExtended,
)

DriverRow = TrainingComputed | TrainingExtended | StepDelayed  # in a relay's log, but not its own

RESOLVED_TYPES = frozenset(
    (GradientsScheduled, GradientsSent, ScheduleAccepted, *get_args(DriverRow))
)


def resolve_schedules(
    rows: Iterable[Row],
    inferred_rows: list[GradientsSent] | None = None,
    driver_rows: list[DriverRow] | None = None,
) -> Iterator[Row]:
    """Yield the clients' own `rows`, with each `GradientsSent` that a log lacks.

    The relays' logs must precede the sensors' in `rows`. The added rows are also appended to
    `inferred_rows`. Each `DriverRow` is appended to `driver_rows`, and is not yielded.
    """
    schedules: dict[tuple[int, int], GradientsScheduled] = {}  # by relay and time
    # By relay and time of a schedule's first step: its own time, and the logged sensors.
    starts_us: dict[tuple[int, int], int] = {}
    first_steps: dict[tuple[int, int], list[int]] = {}
    for row in rows:
        if type(row) not in RESOLVED_TYPES:
            yield row
        elif isinstance(row, GradientsSent):
            if (key := (row.relay, row.time_us)) in starts_us:
                start = row.relay, starts_us.pop(key)
                if start in schedules and set(schedules[start].sensors) <= set(row.sensors):
                    del schedules[start]  # Nothing is absent, as in nearly every round.
                else:
                    first_steps[key] = row.sensors
            yield row
        elif isinstance(row, GradientsScheduled):
            schedules[row.relay, row.time_us] = row
            starts_us.update({(row.relay, time_us): row.time_us for time_us in row.steps_us[:1]})
        elif isinstance(row, DriverRow) and driver_rows is not None:
            driver_rows.append(row)
        elif isinstance(row, ScheduleAccepted) and (
            schedule := schedules.get((row.relay, row.time_us))
        ):
            logged = set(first_steps.get((row.relay, schedule.steps_us[0]), ()))
            if logged.isdisjoint(row.sensors):  # A process replies for all of these, or none.
                gradient_rows = _list_gradient_rows(schedule, row)
                if inferred_rows is not None:
                    inferred_rows += gradient_rows
                yield from gradient_rows


def _list_gradient_rows(
    schedule: GradientsScheduled, accepted: ScheduleAccepted
) -> list[GradientsSent]:
    step_counts = schedule.step_counts or [len(schedule.steps_us)] * len(schedule.sensors)
    attachments, rows = dict(zip(accepted.sensors, accepted.attachments, strict=True)), []
    for index, time_us in enumerate(schedule.steps_us):
        if sensors := [
            sensor
            for sensor, step_count in zip(schedule.sensors, step_counts, strict=True)
            if index < step_count and sensor in attachments
        ]:
            numbers, step = [attachments[sensor] for sensor in sensors], schedule.first_step + index
            rows.append(
                GradientsSent(
                    time_us, schedule.relay, schedule.base_version, step, sensors, numbers
                )
            )
    return rows

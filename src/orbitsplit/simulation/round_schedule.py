"""Stands in for a round's sensors, so that their cell can run its timeline without an exchange.

Until a fault, a sensor that has joined a round only reacts to that round's messages, so its replies
are known. The sensors then get all of those messages at once. See journal/field-rounds.md.
"""

from collections import Counter
from collections.abc import Set

from orbitsplit.protocol.context import Environment
from orbitsplit.protocol.training.steps import (
    UNKNOWN_ATTACHMENT,
    ArrivalTimes,
    FromSensor,
    Gradient,
    Invitation,
    RoundExtension,
    ScheduledRound,
    ScheduleReply,
    StepTag,
    ToSensor,
    create_reply,
)
from orbitsplit.records.events import GradientsScheduled, GradientsSent, Row

NO_STEP = -1


class RoundSchedule:
    def __init__(self, environment: Environment, tag: StepTag, willing: Set[int]) -> None:
        """The sensors of `willing` accept an invitation that has not expired."""
        self._environment = environment
        self._tag = tag
        self._willing = willing
        self._deliveries: list[tuple[ToSensor, ArrivalTimes]] = []
        self._steps: dict[int, int] = {}  # by sensor that has joined: the gradient that it awaits
        self._expiries_us: dict[int, int] = {}  # likewise
        self.rows: list[Row] = []  # The relay logs them once the sensors have logged theirs.

    def list_receivers(self, message: ToSensor, times_us: ArrivalTimes) -> list[int]:
        """Return the sensors that would not ignore `message`."""
        steps, expiries_us, step = self._steps, self._expiries_us, message.tag.step
        if isinstance(message, Invitation):
            return [
                sensor
                for sensor, time_us in times_us.items()
                if time_us <= message.expires_us and sensor in self._willing and sensor not in steps
            ]
        is_for_any_step = isinstance(message, RoundExtension)
        return [
            sensor
            for sensor, time_us in times_us.items()
            if (is_for_any_step or steps.get(sensor) == step)
            and time_us <= expiries_us.get(sensor, -1)
        ]

    def add_delivery(
        self, message: ToSensor, times_us: ArrivalTimes, receivers: list[int]
    ) -> FromSensor | None:
        """Return the reply of `receivers`, which are those of `list_receivers`."""
        self._deliveries.append((message, times_us))
        if isinstance(message, (Invitation, RoundExtension)):
            for sensor in receivers:
                self._expiries_us[sensor] = max(
                    self._expiries_us.get(sensor, 0), message.expires_us
                )
        if isinstance(message, RoundExtension) or not receivers:
            return None
        reply, step = None, NO_STEP
        if isinstance(message, (Invitation, Gradient)):
            reply = create_reply(self._environment, message, receivers)
            reply.attachments.update(dict.fromkeys(receivers, UNKNOWN_ATTACHMENT))
            step = reply.tag.step
        self._steps.update(dict.fromkeys(receivers, step))
        return reply

    def list_joined_sensors(self) -> list[int]:
        return list(self._steps)

    def create_message(self) -> ScheduledRound | None:
        """Return None if no message has reached a sensor."""
        attachments: dict[int, int] = {}
        for _, times_us in self._deliveries:
            attachments |= dict.fromkeys(times_us, UNKNOWN_ATTACHMENT)
        return (
            ScheduledRound(attachments, self._tag, self._deliveries, False) if attachments else None
        )

    def list_conditional_rows(self) -> list[Row]:
        """Return what the relay logs before the sensors get the schedule."""
        steps = [row for row in self.rows if isinstance(row, GradientsSent)]
        if not steps:
            return []
        tag, sensors, times_us = self._tag, steps[0].sensors, [row.time_us for row in steps]
        row = GradientsScheduled(tag.invited_us, tag.relay, tag.base_version, times_us, sensors)
        if len(steps[-1].sensors) < len(sensors):
            counts = Counter(sensor for step in steps for sensor in step.sensors)
            row.step_counts = [counts[sensor] for sensor in sensors]
        return [row]

    def list_battery_levels(
        self, replies: list[ScheduleReply]
    ) -> list[tuple[int, dict[int, float]]]:
        """Return the time of each report in `replies`, with the levels of its sensors."""
        reports: dict[tuple[int, int], dict[int, float]] = {}  # by time and delivery
        for reply in replies:
            for index, levels in reply.battery_levels.items():
                for sensor, level in levels.items():
                    time_us = self._deliveries[index][1][sensor]
                    reports.setdefault((time_us, index), {})[sensor] = level
        return [(time_us, reports[time_us, index]) for time_us, index in sorted(reports)]

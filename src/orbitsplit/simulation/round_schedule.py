"""Stands in for a round's sensors, so that their cell can run its timeline without an exchange.

Until a fault, a sensor that has joined a round only reacts to that round's messages, so its replies
are known. The sensors then get all of those messages at once. See journal/field-rounds.md.
"""

from collections import Counter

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
from orbitsplit.simulation.sensor_losses import RoundLosses

NO_STEP = -1


class RoundSchedule:
    def __init__(self, environment: Environment, tag: StepTag, willing: set[int]) -> None:
        """The sensors of `willing` accept an invitation that has not expired."""
        self._environment = environment
        self.tag = tag
        self.willing = willing
        self._deliveries: list[tuple[ToSensor, ArrivalTimes]] = []
        self._steps: dict[int, int] = {}  # by sensor that has joined: the gradient that it awaits
        self._expiries_us: dict[int, int] = {}  # likewise
        self._attachments: dict[int, int] = {}  # of those that have confirmed it
        self.rows: list[Row] = []  # The relay logs them once the sensors have logged theirs.

    def list_receivers(self, message: ToSensor, times_us: ArrivalTimes) -> list[int]:
        """Return the sensors that would not ignore `message`."""
        steps, expiries_us, step = self._steps, self._expiries_us, message.tag.step
        if isinstance(message, Invitation):
            return [
                sensor
                for sensor, time_us in times_us.items()
                if time_us <= message.expires_us and sensor in self.willing and sensor not in steps
            ]
        is_for_any_step = isinstance(message, RoundExtension)
        return [
            sensor
            for sensor, time_us in times_us.items()
            if (is_for_any_step or steps.get(sensor) == step)
            and time_us <= expiries_us.get(sensor, -1)
        ]

    def deliver_message(self, time_us: int, message: ToSensor) -> FromSensor | None:
        times_us = dict.fromkeys(message.attachments, time_us)
        receivers, reply = self.list_receivers(message, times_us), None
        if receivers and isinstance(message, (Invitation, Gradient)):
            reply = create_reply(self._environment, message, receivers)
        self.add_delivery(message, times_us, receivers, reply)
        return reply

    def add_delivery(
        self,
        message: ToSensor,
        times_us: ArrivalTimes,
        receivers: list[int],
        reply: FromSensor | None,
    ) -> None:
        """Add `receivers`, which are those of `list_receivers`, to their `reply`."""
        self._deliveries.append((message, times_us))
        if isinstance(message, (Invitation, RoundExtension)):
            expires_us, expiries_us = message.expires_us, self._expiries_us
            for sensor in receivers:
                if expires_us >= expiries_us.get(sensor, 0):
                    expiries_us[sensor] = expires_us
        if reply:
            attachments, step = reply.attachments, reply.tag.step
            for sensor in receivers:
                attachments[sensor] = self._attachments.get(sensor, UNKNOWN_ATTACHMENT)
                self._steps[sensor] = step
        elif not isinstance(message, RoundExtension):
            self._steps.update(dict.fromkeys(receivers, NO_STEP))

    def create_message(
        self, start_us: int, history: list[Row], row_count: int, losses: RoundLosses
    ) -> ScheduledRound | None:
        """Return the deliveries since `start_us`, if any.

        It then withholds the rows of `history` after the first `row_count`, and adds their condition.
        """
        if not self._deliveries:
            return None
        self.rows, history[row_count:] = history[row_count:], []
        steps = [row for row in self.rows if isinstance(row, GradientsSent)]
        if steps:
            history.append(_create_conditional_row(start_us, steps))
        sensors = {sensor for _, times_us in self._deliveries for sensor in times_us}
        attachments = dict.fromkeys(sorted(sensors), UNKNOWN_ATTACHMENT) | self._attachments
        repeated_bytes = losses.count_repeated_bytes(sensors)
        return ScheduledRound(attachments, self.tag, self._deliveries, False, repeated_bytes)

    def confirm_deliveries(self, attachments: dict[int, int]) -> set[int]:
        """Take the sensors' reply. Return those that should be in it, but are not."""
        self._attachments, self._deliveries, self.rows = attachments, [], []
        return self._steps.keys() - attachments.keys()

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


def _create_conditional_row(start_us: int, steps: list[GradientsSent]) -> GradientsScheduled:
    first, times_us = steps[0], [row.time_us for row in steps]
    row = GradientsScheduled(start_us, first.relay, first.base_version, times_us, first.sensors)
    row.first_step = first.step
    if len(steps[-1].sensors) < len(first.sensors):
        counts = Counter(sensor for step in steps for sensor in step.sensors)
        row.step_counts = [counts[sensor] for sensor in first.sensors]
    return row

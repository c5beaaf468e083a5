"""A sensor: it runs the front layers for the relay that it is attached to.

It keeps nothing on disk. After a restart it accepts only a version that its relay has confirmed
since, so its adopted number never falls. Its moves and timeouts send nothing, so they are
applied when it next has a message, at their own times.
"""

from orbitsplit.protocol.context import Environment
from orbitsplit.protocol.training.effects import TrainingEffects
from orbitsplit.protocol.training.steps import (
    Activations,
    ArrivalTimes,
    FromSensor,
    Gradient,
    Invitation,
    RepeatedBytes,
    RoundExtension,
    StepRefusal,
    StepTag,
    ToSensor,
    create_reply,
    get_message_index,
)
from orbitsplit.records import events
from orbitsplit.units import NEVER_US


class Sensor:
    __slots__ = (
        "_boot_us", "_effects", "_environment", "_expires_us", "_invited", "_next_move_us",
        "_relay", "_repeated_byte_count", "_sent_us", "_version", "attachment", "index", "tag",
    )  # fmt: skip

    def __init__(
        self, environment: Environment, index: int, boot_us: int, effects: TrainingEffects
    ) -> None:
        self._environment = environment
        self.index = index
        self._boot_us = boot_us
        self._effects = effects
        self._version = -1
        self._relay, _, self._next_move_us = environment.mobility.get_attachment(index, boot_us)
        self.attachment = boot_us // 1000
        self._invited = (-1, -1)  # base version and time of the last invitation in this attachment
        self.tag: StepTag | None = None  # the step that awaits its gradient
        self._sent_us = boot_us
        self._repeated_byte_count = 0  # of that step's activations
        self._expires_us = NEVER_US

    def advance_time(self, now_us: int) -> None:
        """Apply the moves and the timeout that are due by `now_us`."""
        while self._next_move_us <= now_us:
            self.apply_move(self._next_move_us)
        if self._expires_us < now_us:
            self.abandon_step(self._expires_us, "timeout")

    def apply_move(self, time_us: int) -> None:
        if self._expires_us < time_us:
            self.abandon_step(self._expires_us, "timeout")
        self.abandon_step(time_us, "moved")
        self._relay, _, self._next_move_us = self._environment.mobility.get_attachment(
            self.index, time_us
        )
        self._attach(time_us)
        self._invited = (-1, -1)
        self._effects.history.append(
            events.SensorMoved(time_us, self.index, self._relay, self.attachment)
        )

    def abandon_step(self, time_us: int, reason: str) -> None:
        if self.tag:
            time_us = max(time_us, self._sent_us)  # a cell may have run ahead of a cold start
            version = self.tag.base_version
            self._effects.history += list_unsent_activations(
                self._environment,
                events.ActivationsUnsent(
                    self._sent_us, self.index, version, self._repeated_byte_count
                ),
                time_us,
            )
            self._fail_step(events.StepAbandoned, time_us, self.tag, reason)

    def record_repeats(self, now_us: int, received_byte_count: int, sent_byte_count: int) -> None:
        """Note the repeated bytes of the request that it has just accepted, and of its reply."""
        self._repeated_byte_count = sent_byte_count
        self._effects.history.append(
            events.FramesRepeated(now_us, self.index, received_byte_count, sent_byte_count)
        )

    def can_join(self, now_us: int, invitation: Invitation) -> bool:
        self.advance_time(now_us)
        tag = invitation.tag
        return (
            tag.relay == self._relay
            and tag.invited_us > self._invited[1]
            and invitation.expires_us >= now_us
            and tag.base_version >= self._version
            and invitation.confirmed_us >= self._boot_us
        )

    def accept_invitation(self, now_us: int, invitation: Invitation) -> bool:
        """Return whether this sensor joins the round, and so sends its first activations."""
        if is_joining := self.can_join(now_us, invitation):
            self._join_round(now_us, invitation)
        return is_joining

    def accept_gradient(self, now_us: int, gradient: Gradient, next_tag: StepTag | None) -> bool:
        """Return whether this sensor applies `gradient`, and so sends step `next_tag` or its layers."""
        self.advance_time(now_us)
        tag, index = gradient.tag, self.index
        attachment, history = gradient.attachments[index], self._effects.history
        if tag != self.tag or attachment != self.attachment:
            is_own = (tag.relay, attachment) == (self._relay, self.attachment)
            reason = "stale" if is_own else "misrouted"
            self._environment.branch_counts[f"gradient_{reason}"] += 1
            history.append(
                events.GradientRefused(
                    now_us, index, tag.relay, attachment, tag.base_version, tag.step, reason
                )
            )
            return False
        history.append(
            events.StepApplied(now_us, index, tag.relay, attachment, tag.base_version, tag.step)
        )
        if next_tag:
            self._send_step(now_us, next_tag)
        else:
            self.tag, self._expires_us = None, NEVER_US
            scenario = self._environment.get_phase(tag.base_version).scenario
            if gradient.is_early_last or scenario.has_varying_steps():
                history.append(events.FrontReturned(now_us, index, tag.base_version))
        return True

    def handle_refusal(self, now_us: int, refusal: StepRefusal) -> None:
        self.advance_time(now_us)
        if (refusal.tag, refusal.attachments[self.index]) == (self.tag, self.attachment):
            self._fail_step(events.StepRefused, now_us, refusal.tag, refusal.reason)

    def extend_round(self, now_us: int, extension: RoundExtension) -> None:
        self.advance_time(now_us)
        tag = extension.tag
        if self.tag and (self.tag.relay, self.tag.invited_us) == (tag.relay, tag.invited_us):
            self._expires_us = max(self._expires_us, extension.expires_us)

    def _join_round(self, now_us: int, invitation: Invitation) -> None:
        tag = invitation.tag
        self.abandon_step(now_us, "replaced")
        if tag.base_version == self._invited[0]:  # a repeated round attaches anew, for unique tags
            self._attach(now_us)
        self._invited = (tag.base_version, tag.invited_us)
        if tag.base_version > self._version:
            self._version = tag.base_version
            self._effects.history.append(
                events.SensorAdopted(now_us, self.index, tag.base_version, invitation.digest)
            )
        if (partition := self._environment.partition).times_us is not None:
            held = partition.get_held_range(self.index, tag.invited_us)
            first = held.start - partition.offsets.item(self.index)
            self._effects.history.append(
                events.ClipsHeld(now_us, self.index, tag.base_version, first, len(held))
            )
        self._expires_us = invitation.expires_us
        self._send_step(now_us, tag)

    def _attach(self, time_us: int) -> None:
        """Take a new attachment number, also for a second attachment at one time."""
        self.attachment = max(time_us // 1000, self.attachment + 1)

    def _send_step(self, now_us: int, tag: StepTag) -> None:
        self.tag, self._sent_us, self._repeated_byte_count = tag, now_us, 0
        self._effects.history.append(
            events.StepSent(
                now_us, self.index, tag.relay, self.attachment, tag.base_version, tag.step
            )
        )

    def _fail_step(
        self,
        outcome: type[events.StepAbandoned | events.StepRefused],
        time_us: int,
        tag: StepTag,
        reason: str,
    ) -> None:
        self._effects.history.append(
            outcome(
                time_us, self.index, tag.relay, self.attachment, tag.base_version, tag.step, reason
            )
        )
        self.tag, self._expires_us = None, NEVER_US


def list_unsent_activations(
    environment: Environment, row: events.ActivationsUnsent, abandoned_us: int
) -> list[events.Row]:
    """Return `row` if its step was still being computed at `abandoned_us`, and else nothing."""
    step_us = environment.get_phase(row.base_version).sensors.step_us.item(row.sensor)
    return [row] if abandoned_us <= row.time_us + step_us else []


def deliver_message(
    environment: Environment,
    sensors: list[Sensor],
    message: ToSensor,
    times_us: ArrivalTimes,
    repeated_bytes: RepeatedBytes,
) -> FromSensor | None:
    """Give `message` to `sensors`. Return the reply of those that have one."""
    if isinstance(message, StepRefusal):
        for sensor in sensors:
            sensor.handle_refusal(times_us[sensor.index], message)
        return None
    if isinstance(message, RoundExtension):
        for sensor in sensors:
            sensor.extend_round(times_us[sensor.index], message)
        return None
    reply = create_reply(environment, message, times_us)
    attachments = reply.attachments
    request_index, reply_index = 2 * reply.tag.step, get_message_index(reply, environment)
    next_tag = reply.tag if type(reply) is Activations else None
    for sensor in sensors:
        now_us = times_us[index := sensor.index]
        if (
            sensor.accept_gradient(now_us, message, next_tag)
            if isinstance(message, Gradient)
            else sensor.accept_invitation(now_us, message)
        ):
            attachments[index] = sensor.attachment
            counts = repeated_bytes.get(index)
            if counts and (request_index in counts or reply_index in counts):
                sensor.record_repeats(
                    now_us, counts.get(request_index, 0), counts.get(reply_index, 0)
                )
    return reply if attachments else None

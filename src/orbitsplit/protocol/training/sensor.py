"""A sensor: it runs the front layers for the relay that it is attached to.

It keeps nothing on disk. After a restart it accepts only a version that was the latest at some
time since, so its adopted number never falls. Its moves and timeouts send nothing, so they are
applied when it next has a message, at their own times.
"""

from orbitsplit.learning.learner import FrontSession
from orbitsplit.protocol.context import Environment
from orbitsplit.protocol.training.steps import (
    Activations,
    Buffer,
    FromSensor,
    FrontWeights,
    Gradient,
    Invitation,
    StepTag,
    ToSensor,
)
from orbitsplit.records import events
from orbitsplit.units import NEVER_US

SEED_MULTIPLIER = 0x9E3779B97F4A7C15


class Sensor:
    __slots__ = (
        "_attachment", "_boot_us", "_environment", "_expires_us", "_front", "_history", "_invited",
        "_next_move_us", "_relay", "_sensor", "_sent_us", "_tag", "_version",
    )  # fmt: skip

    def __init__(
        self, environment: Environment, sensor: int, boot_us: int, history: list[events.Row]
    ) -> None:
        self._environment = environment
        self._sensor = sensor
        self._boot_us = boot_us
        self._history = history
        self._version = -1
        self._relay, _, self._next_move_us = environment.mobility.get_attachment(sensor, boot_us)
        self._attachment = boot_us // 1000
        self._invited = (-1, -1)  # base version and time of the last invitation in this attachment
        self._tag: StepTag | None = None  # the step that awaits its gradient
        self._sent_us = boot_us
        self._front: FrontSession | None = None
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
            self._sensor, time_us
        )
        self._attachment, self._invited = time_us // 1000, (-1, -1)
        self._history.append(
            events.SensorMoved(time_us, self._sensor, self._relay, self._attachment)
        )

    def abandon_step(self, time_us: int, reason: str) -> None:
        if self._tag:
            time_us = max(time_us, self._sent_us)  # a cell may have run ahead of a cold start
            self._history.append(events.StepAbandoned(time_us, *_list_fields(self._tag), reason))
            self._end_round()

    def handle_message(
        self, now_us: int, message: ToSensor, buffer: Buffer
    ) -> tuple[FromSensor, Buffer] | None:
        """Return the reply to `message`, if there is one."""
        self.advance_time(now_us)
        if isinstance(message, Invitation):
            return self._accept_invitation(now_us, message, buffer)
        tag, front = message.tag, self._front
        if not isinstance(message, Gradient):
            if tag == self._tag:
                self._history.append(events.StepRefused(now_us, *_list_fields(tag), message.reason))
                self._end_round()
            return None
        if tag != self._tag or front is None:
            is_own = (tag.sensor, tag.relay, tag.attachment) == (
                self._sensor,
                self._relay,
                self._attachment,
            )
            reason = "stale" if is_own else "misrouted"
            self._environment.branch_counts[f"gradient_{reason}"] += 1
            self._history.append(
                events.GradientRefused(now_us, self._sensor, *_list_fields(tag)[1:], reason)
            )
            return None
        front.backward(buffer)
        self._history.append(events.StepApplied(now_us, *_list_fields(tag)))
        tag = StepTag(
            tag.sensor, tag.attachment, tag.relay, tag.base_version, tag.invited_us, tag.step + 1
        )
        if tag.step < self._environment.scenario.training.steps_per_round:
            return self._send_step(now_us, tag, front)
        self._end_round()
        return FrontWeights(tag), front.get_weights()

    def _accept_invitation(
        self, now_us: int, invitation: Invitation, weights: Buffer
    ) -> tuple[FromSensor, Buffer] | None:
        last_version, last_invited_us = self._invited
        if (
            invitation.relay != self._relay
            or invitation.invited_us <= last_invited_us
            or invitation.expires_us < now_us
            or invitation.version < self._version
            or invitation.confirmed_us < self._boot_us
        ):
            return None
        self.abandon_step(now_us, "replaced")
        if invitation.version == last_version:  # a repeated round attaches anew, for unique tags
            self._attachment = now_us // 1000
        self._invited = (invitation.version, invitation.invited_us)
        if invitation.version > self._version:
            self._version = invitation.version
            self._history.append(
                events.SensorAdopted(now_us, self._sensor, invitation.version, invitation.digest)
            )
        seed = self._environment.scenario.seed
        for key in (self._sensor, invitation.invited_us):
            seed = ((seed ^ seed >> 31) + key + 1) * SEED_MULTIPLIER % 2**63
        self._front = self._environment.learner.start_front(weights, self._sensor, seed)
        self._expires_us = invitation.expires_us
        tag = StepTag(
            self._sensor,
            self._attachment,
            self._relay,
            invitation.version,
            invitation.invited_us,
            0,
        )
        return self._send_step(now_us, tag, self._front)

    def _send_step(
        self, now_us: int, tag: StepTag, front: FrontSession
    ) -> tuple[FromSensor, Buffer]:
        self._tag, self._sent_us = tag, now_us
        self._history.append(events.StepSent(now_us, *_list_fields(tag)))
        activations, labels = front.forward()
        return Activations(tag, labels), activations

    def _end_round(self) -> None:
        self._tag, self._front, self._expires_us = None, None, NEVER_US


def _list_fields(tag: StepTag) -> tuple[int, int, int, int, int]:
    """Return the fields of a history row that name the step."""
    return tag.sensor, tag.relay, tag.attachment, tag.base_version, tag.step

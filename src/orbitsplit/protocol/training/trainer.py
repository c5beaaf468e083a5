"""A relay's round of split training with its sensors.

The trainer shares nothing with the rest of the relay between the start of a round and its
result, which is what lets a cell run ahead of the global clock.
"""

import random
from dataclasses import dataclass, field
from typing import NamedTuple

from orbitsplit.learning.learner import BackSession, Update
from orbitsplit.protocol.consensus.record import VersionInfo
from orbitsplit.protocol.context import Environment
from orbitsplit.protocol.policies import SensorCandidate, create_generator, draw_sample, rank_option
from orbitsplit.protocol.timing import compute_step_durations, compute_step_timeout_us
from orbitsplit.protocol.training.steps import (
    Activations,
    Buffer,
    FromSensor,
    Gradient,
    Invitation,
    StepRefusal,
    ToSensor,
    measure_step_message,
)
from orbitsplit.records.events import GradientsSent, Row, TrainingFinished, TrainingStarted
from orbitsplit.units import NEVER_US, to_microseconds, to_seconds


class TrainingJob(NamedTuple):
    info: VersionInfo
    file: bytes
    confirmed_us: int


class TrainingResult(NamedTuple):
    update: Update
    clip_count: int


@dataclass
class TrainingRound:
    job: TrainingJob
    invited_us: int
    back: BackSession
    timeouts_us: list[int]  # of each step, and then of the fronts' return
    attachments: dict[int, int | None]  # of the sensors that still take part
    step: int = 0
    received: dict[int, tuple[FromSensor, Buffer]] = field(default_factory=dict)
    step_counts: dict[int, int] = field(default_factory=dict)  # of used activations, by sensor
    sent_byte_count: int = 0
    received_byte_count: int = 0


class Trainer:
    """Its effects are `sends` (sensor, compute time, message, buffer), `history` and `result`."""

    def __init__(self, environment: Environment, relay: int) -> None:
        self._environment = environment
        self._training = environment.scenario.training
        self._relay = relay
        self._round: TrainingRound | None = None
        self._previous: tuple[int, dict[int, int]] = (-1, {})  # invited_us and step_counts
        self.timeout_us = NEVER_US
        self.earliest_result_us = 0
        self.sends: list[tuple[int, int, ToSensor, Buffer]] = []
        self.history: list[Row] = []
        self.result: TrainingResult | None = None

    def is_training(self) -> bool:
        return self._round is not None

    def start_round(self, now_us: int, job: TrainingJob) -> None:
        environment, info = self._environment, job.info
        generator = create_generator(environment.scenario.seed, "training", self._relay, now_us)
        sensors = self._select_sensors(now_us, generator)
        self.history.append(TrainingStarted(now_us, self._relay, info.number, len(sensors)))
        self.result, self.earliest_result_us = None, now_us + environment.timing.slot_us
        if not sensors:
            return
        phases_us = compute_step_durations(
            environment.scenario,
            environment.learner,
            float(environment.sensors.kbit_s[sensors].min()),
            int(environment.sensors.step_us[sensors].max()),
        ).list_phases(self._training.steps_per_round)
        timeouts_us = [compute_step_timeout_us(environment.scenario, phase) for phase in phases_us]
        back = environment.learner.start_back(job.file, generator.getrandbits(63))
        self._round = TrainingRound(job, now_us, back, timeouts_us, dict.fromkeys(sensors))
        self.earliest_result_us = now_us + sum(map(min, phases_us, timeouts_us))
        self.timeout_us = now_us + timeouts_us[0]
        invitation = Invitation(
            self._relay,
            info.number,
            info.digest,
            job.confirmed_us,
            now_us,
            now_us + sum(timeouts_us),
        )
        for sensor in sensors:
            self._send_message(self._round, sensor, 0, invitation, back.front)

    def handle_message(self, now_us: int, message: FromSensor, buffer: Buffer) -> None:
        current, tag = self._round, message.tag
        if current is None or tag.invited_us != current.invited_us:
            invited_us, step_counts = self._previous
            if tag.invited_us == invited_us:
                self._refuse_message(message, "late", step_counts)
            return
        current.received_byte_count += measure_step_message(
            message, buffer, self._training.batch_size
        )
        if (tag.relay, tag.base_version) != (self._relay, current.job.info.number):
            self._refuse_message(message, "misrouted", {})
        elif tag.sensor not in current.attachments or tag.step != current.step:
            self._refuse_message(message, "late", current.step_counts)
        elif current.attachments[tag.sensor] not in (None, tag.attachment):
            self._refuse_message(message, "wrong_attachment", {})
        else:
            current.attachments[tag.sensor] = tag.attachment
            current.received[tag.sensor] = (message, buffer)
            if len(current.received) == len(current.attachments):
                self.complete_step(now_us)

    def complete_step(self, now_us: int) -> None:
        """Take the step with the sensors that have replied, and leave the others out."""
        current = self._round
        if current is None:
            return
        received, current.received = dict(sorted(current.received.items())), {}
        current.attachments = {sensor: current.attachments[sensor] for sensor in received}
        if not received or current.step == self._training.steps_per_round:
            self._finish_round(
                now_us, current, {sensor: buffer for sensor, (_, buffer) in received.items()}
            )
            return
        batches = [
            (sensor, buffer, message.labels)
            for sensor, (message, buffer) in received.items()
            if isinstance(message, Activations)
        ]
        compute_us = to_microseconds(self._environment.learner.relay_step_s)
        tags = [message.tag for message, _ in received.values()]
        for tag, gradient in zip(tags, current.back.step(batches), strict=True):
            current.step_counts[tag.sensor] = current.step + 1
            self._send_message(current, tag.sensor, compute_us, Gradient(tag), gradient)
        attachments = [tag.attachment for tag in tags]
        self.history.append(
            GradientsSent(
                now_us,
                self._relay,
                current.job.info.number,
                current.step,
                list(received),
                attachments,
            )
        )
        current.step += 1
        self.timeout_us = now_us + current.timeouts_us[current.step]

    def _finish_round(self, now_us: int, current: TrainingRound, fronts: dict[int, Buffer]) -> None:
        batch_size, clip_count = self._training.batch_size, 0
        if fronts:
            clip_count = sum(current.step_counts.values()) * batch_size
            weighted = [
                (sensor, front, current.step_counts[sensor] * batch_size)
                for sensor, front in fronts.items()
            ]
            self.result = TrainingResult(current.back.finish_round(weighted), clip_count)
        self.history.append(
            TrainingFinished(
                now_us,
                self._relay,
                current.job.info.number,
                clip_count,
                current.sent_byte_count,
                current.received_byte_count,
            )
        )
        self._previous = (current.invited_us, current.step_counts)
        self._round, self.timeout_us = None, NEVER_US

    def _refuse_message(
        self, message: FromSensor, reason: str, step_counts: dict[int, int]
    ) -> None:
        tag = message.tag
        # A copy of activations that were used is not refused: the gradient is that step's outcome.
        if isinstance(message, Activations) and tag.step >= step_counts.get(tag.sensor, 0):
            self.sends.append((tag.sensor, 0, StepRefusal(tag, reason), b""))

    def _send_message(
        self,
        current: TrainingRound,
        sensor: int,
        compute_us: int,
        message: ToSensor,
        buffer: Buffer,
    ) -> None:
        current.sent_byte_count += measure_step_message(message, buffer, self._training.batch_size)
        self.sends.append((sensor, compute_us, message, buffer))

    def _select_sensors(self, now_us: int, generator: random.Random) -> list[int]:
        environment, count = self._environment, self._training.sensors_per_round
        traits, clip_counts = environment.sensors, environment.partition.clip_counts
        attached = environment.mobility.list_attached(self._relay, now_us)
        eligible = [
            sensor
            for sensor, clip_count in zip(attached, clip_counts[attached].tolist(), strict=True)
            if clip_count
        ]
        if traits.has_duty_cycle:
            eligible = [sensor for sensor in eligible if traits.is_awake(sensor, now_us)]
        selector = environment.policies.selector
        if selector is None:
            return draw_sample(generator, eligible, count)
        ranks = [
            rank_option(
                selector,
                SensorCandidate(
                    sensor,
                    int(clip_counts[sensor]),
                    float(traits.kbit_s[sensor]),
                    to_seconds(int(traits.step_us[sensor])),
                    bool(environment.mobility.is_mobile[sensor]),
                    generator.random(),
                ),
            )
            for sensor in eligible
        ]
        return sorted(sensor for _, sensor in sorted(ranks)[:count])

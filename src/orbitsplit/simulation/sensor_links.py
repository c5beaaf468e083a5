"""The links between a relay and its sensors, and the messages that are on them."""

import heapq
from collections.abc import Iterable
from typing import NamedTuple, TypeVar

from msgspec.structs import replace

from orbitsplit.protocol.context import Environment
from orbitsplit.protocol.policies import create_generator
from orbitsplit.protocol.training.steps import (
    Activations,
    ArrivalTimes,
    FromSensor,
    FrontWeights,
    Gradient,
    Invitation,
    StepMessage,
    StepRefusal,
    StepTag,
    ToSensor,
    create_reply,
    measure_step_message,
)
from orbitsplit.protocol.training.trainer import Trainer
from orbitsplit.simulation.conditions import DOWN, Conditions
from orbitsplit.simulation.exchange_times import compute_mean_loss_us
from orbitsplit.simulation.link_meter import LinkMeter
from orbitsplit.simulation.link_quality import LinkQuality
from orbitsplit.simulation.round_schedule import RoundSchedule
from orbitsplit.simulation.sensor_losses import RoundLosses
from orbitsplit.simulation.sensor_transfer import SensorTransfer, add_sleep_time
from orbitsplit.simulation.world import World
from orbitsplit.units import compute_transmission_us, round_up

_Message = TypeVar("_Message", bound=StepMessage)


class SensorLink(NamedTuple):
    end_us: int  # when the sensor leaves this relay
    kbit_s: float
    step_us: int


class SensorLinks:
    def __init__(
        self,
        world: World,
        conditions: Conditions,
        relay: int,
        boot_us: int,
        quality: LinkQuality,
        trainer: Trainer,
    ) -> None:
        self._world = world
        self._conditions = conditions
        self._relay = relay
        self._node = world.node_table.get_relay_node(relay)
        self._slot_us, self._timeout_us = world.timing.slot_us, world.timing.link_timeout_us
        self._generator = create_generator(world.scenario.seed, "cell", relay, boot_us)
        self._quality = quality
        self._trainer = trainer  # It is told the bytes that its links carry.
        self.meter = LinkMeter(relay, 0)  # of the last round that began
        self.events: list[tuple[int, int, ToSensor | FromSensor]] = []  # a heap, by arrival
        self.unreached: set[int] = set()  # the round's sensors that have missed a message
        self.by_sensor: dict[int, SensorLink] = {}
        self._counter = 0
        self._transfers: dict[int, SensorTransfer] = {}
        self._losses: RoundLosses | None = None
        # By size and rate: what `_measure_transfer` returns for a message without a lost frame.
        self._planned_transfers: dict[tuple[int, float], tuple[int, int, int, int]] = {}
        self._steady_links: dict[int, tuple[int, float, int]] = {}

    def start_round(self, base_version: int, kept_sensors: set[int]) -> None:
        """Forget the links that carry nothing, except those of `kept_sensors`."""
        self.meter, self._transfers = LinkMeter(self._relay, base_version), {}
        self._planned_transfers = {}
        linked = [sensor for _, _, message in self.events for sensor in message.attachments]
        self.by_sensor = {item: self.by_sensor[item] for item in (*linked, *sorted(kept_sensors))}

    def open_links(self, now_us: int, phase: Environment, sensors: list[int]) -> None:
        self.unreached = set()
        for sensor in sensors:
            relay, _, end_us = phase.mobility.get_attachment(sensor, now_us)
            self.by_sensor[sensor] = SensorLink(
                end_us if relay == self._relay else now_us,
                phase.sensors.kbit_s.item(sensor),
                phase.sensors.step_us.item(sensor),
            )

    def get_kbit_s(self, sensor: int, time_us: int) -> float:
        """Return the rate of the link to `sensor`, which is 0 if the link is closed."""
        traits = self._world.sensors
        if time_us >= self.by_sensor[sensor].end_us or (
            traits.has_duty_cycle and not traits.is_awake(sensor, time_us)
        ):
            return 0.0
        return self._get_awake_kbit_s(sensor)

    def get_reply_us(self, sensor: int, message: ToSensor) -> int:
        """Return how long `sensor` computes before it replies to `message`."""
        tag = message.tag
        step_count = self._world.get_phase(tag.base_version).get_step_count(sensor, tag.invited_us)
        is_last = isinstance(message, Gradient) and (
            message.is_early_last or tag.step + 1 == step_count
        )
        return 0 if is_last else self.by_sensor[sensor].step_us

    def select_open(self, message: _Message, time_us: int) -> _Message | None:
        """Return `message` for the sensors whose link is open at `time_us`."""
        closed = [sensor for sensor in message.attachments if not self.get_kbit_s(sensor, time_us)]
        if not closed:
            return message
        self.unreached.update(closed)
        attachments = {
            key: value for key, value in message.attachments.items() if key not in closed
        }
        return replace(message, attachments=attachments) if attachments else None

    def has_stopped_sensor(self, sensors: Iterable[int]) -> bool:
        nodes = self._world.node_table.sensors
        return any(self._conditions.states[nodes[sensor]] == DOWN for sensor in sensors)

    def find_busy_links(self, time_us: int) -> dict[int, int]:
        return {
            sensor: transfer.busy_until_us
            for sensor, transfer in self._transfers.items()
            if time_us < self.by_sensor[sensor].end_us and self._get_awake_kbit_s(sensor)
        }

    def find_first_arrivals(self, limit_us: int) -> ArrivalTimes:
        """Return by sensor when a message first reaches it, or nothing if one is after `limit_us`."""
        times_us: ArrivalTimes = {}
        for time_us, _, message in sorted(self.events):
            if time_us > limit_us:
                return {}
            for sensor in message.attachments:
                if self.get_kbit_s(sensor, time_us):
                    times_us.setdefault(sensor, time_us)
        return times_us

    def set_attachments(self, attachments: dict[int, int]) -> None:
        """Complete the predicted messages. Those of a sensor that has not joined are dropped."""
        for _, _, message in self.events:
            if isinstance(message, (Gradient, StepRefusal, Activations, FrontWeights)):
                known = {key: attachments[key] for key in message.attachments if key in attachments}
                message.attachments.clear()
                message.attachments.update(known)
        self.events[:] = sorted(event for event in self.events if event[2].attachments)

    def update_rates(self, now_us: int) -> bool:
        """Apply a change of the links' rates to their transfers. Return whether an arrival moved."""
        has_moved = False
        for sensor, transfer in self._transfers.items():
            sensors, kbit_s = self._world.sensors, self._get_awake_kbit_s(sensor)
            changed = transfer.change_rate(sensors, sensor, now_us, kbit_s, self._slot_us)
            self._transfers[sensor] = changed
            if delay_us := changed.busy_until_us - transfer.busy_until_us:
                self._delay_arrivals(sensor, transfer.message, delay_us)
                self.meter.add_busy_time(now_us, changed.busy_until_us)
                has_moved = True
        return has_moved

    def add_event(self, arrival_us: int, message: ToSensor | FromSensor) -> None:
        self._counter += 1
        heapq.heappush(self.events, (arrival_us, self._counter, message))

    def transmit_message(
        self, now_us: int, time_us: int, compute_us: int | None, message: ToSensor | FromSensor
    ) -> None:
        """Send `message` at `time_us`. Without `compute_us`, each sensor first computes its step."""
        slot_us, quality, tag = self._slot_us, self._quality, message.tag
        byte_count, losses = measure_step_message(message, self._world), self._get_losses(tag)
        index, repeated_count = losses.get_message_index(message) if losses else 0, 0
        is_request, is_refusal = (
            isinstance(message, (Invitation, Gradient)),
            isinstance(message, StepRefusal),
        )
        is_awaited = self._trainer.is_current(tag) and not is_refusal
        cohorts: dict[tuple[int, int], dict[int, int]] = {}  # by arrival time and copy
        for sensor, attachment in message.attachments.items():
            if not (kbit_s := self.get_kbit_s(sensor, time_us)):
                self.unreached.add(sensor)
                continue
            end_us, _, step_us = self.by_sensor[sensor]
            start_us = time_us + (step_us if compute_us is None else compute_us)
            link_us, count, lost_us, mean_us = self._measure_transfer(
                losses, sensor, index, byte_count, kbit_s
            )
            repeated_count += count
            finish_us = add_sleep_time(self._world.sensors, sensor, start_us, start_us + link_us)
            delays_us = quality.draw_delays_us(self._generator)
            if is_awaited:
                busy_us = round_up(finish_us + quality.latency_us, slot_us)
                if isinstance(message, (Invitation, Gradient)):
                    busy_us += round_up(self.get_reply_us(sensor, message), slot_us)
                self._transfers[sensor] = SensorTransfer(
                    message, kbit_s, start_us, finish_us, busy_us
                )
                late_us = min(delays_us) - quality.latency_us
                self.meter.add_busy_time(now_us, busy_us + late_us)
                if losses or quality.late_fraction:
                    delay_us = lost_us - mean_us + late_us
                    self.meter.add_message(sensor, busy_us + late_us, delay_us, mean_us)
            for copy, delay_us in enumerate(delays_us):
                arrival_us = round_up(finish_us + delay_us, slot_us) + copy * slot_us
                if arrival_us < end_us:
                    cohorts.setdefault((arrival_us, copy), {})[sensor] = attachment
        if is_request:
            self._trainer.count_bytes(tag, repeated_count, 0)
        elif not is_refusal:
            self._trainer.count_bytes(
                tag, 0, len(message.attachments) * byte_count + repeated_count
            )
        for (arrival_us, _), attachments in cohorts.items():
            self.add_event(arrival_us, replace(message, attachments=attachments))

    def transmit_step(
        self,
        now_us: int,
        compute_us: int,
        request: Invitation | Gradient,
        limit_us: int,
        schedule: RoundSchedule,
    ) -> tuple[int, FromSensor] | None:
        """Send `request` and its replies without events. Return the last arrival, and all replies.

        Nothing is sent unless all arrive by `limit_us`, on links that stay open and carry nothing else.
        """
        world, quality, slot_us = self._world, self._quality, self._slot_us
        if self.events or quality.duplicate_fraction or quality.late_fraction:
            return None
        reply = create_reply(world, request, request.attachments)
        request_size, reply_size = (
            measure_step_message(request, world),
            measure_step_message(reply, world),
        )
        losses = self._get_losses(request.tag)
        index, has_step = 2 * reply.tag.step, isinstance(reply, Activations)
        reply_index = losses.get_message_index(reply) if losses else 0
        start_us, latency_us = now_us + compute_us, quality.latency_us
        times_us: ArrivalTimes = {}
        exchanges, sent_count, received_count, last_us, link = {}, 0, 0, now_us, (0.0, 0)
        for sensor in request.attachments:
            end_us, kbit_s, step_us = self._steady_links.get(sensor, (0, 0.0, 0))
            if not kbit_s:
                return None
            if losses or (kbit_s, step_us) != link:  # Equal links without loss have equal times.
                link = (kbit_s, step_us)
                link_us, sent, lost_us, mean_us = self._measure_transfer(
                    losses, sensor, index, request_size, kbit_s
                )
                arrival_us = round_up(start_us + link_us + latency_us, slot_us)
                link_us, received, reply_lost_us, reply_mean_us = self._measure_transfer(
                    losses, sensor, reply_index, reply_size, kbit_s
                )
                reply_us = round_up(arrival_us + has_step * step_us + link_us + latency_us, slot_us)
                last_us = max(last_us, reply_us)
            if reply_us >= end_us:
                return None
            times_us[sensor] = arrival_us
            if losses:
                sent_count, received_count = sent_count + sent, received_count + received
                mean_us += reply_mean_us
                exchanges[sensor] = (reply_us, lost_us + reply_lost_us - mean_us, mean_us)
        receivers = schedule.list_receivers(request, times_us)
        if last_us > limit_us or len(receivers) < len(times_us):
            return None
        self.meter.exchanges |= exchanges
        self.meter.add_busy_time(now_us, last_us)
        self._trainer.count_bytes(
            request.tag, sent_count, received_count + len(times_us) * reply_size
        )
        replies = schedule.add_delivery(request, times_us, receivers)
        return (last_us, replies) if replies else None

    def find_steady_links(self, now_us: int, sensors: Iterable[int]) -> None:
        """Note for `transmit_step` each link's rate, and when a move or a sleep next closes it."""
        traits, self._steady_links = self._world.sensors, {}
        for sensor in sensors:
            end_us, _, step_us = self.by_sensor[sensor]
            if traits.has_duty_cycle:
                end_us = min(end_us, traits.find_next_sleep_us(sensor, now_us))
            self._steady_links[sensor] = (end_us, self.get_kbit_s(sensor, now_us), step_us)

    def _measure_transfer(
        self, losses: RoundLosses | None, sensor: int, index: int, byte_count: int, kbit_s: float
    ) -> tuple[int, int, int, int]:
        """Return a message's link time and repeated bytes, the repeats' time, and the mean of that."""
        if (planned := self._planned_transfers.get((byte_count, kbit_s))) is None:
            lossless_us, timeout_us = compute_transmission_us(byte_count, kbit_s), self._timeout_us
            mean_us = int(
                compute_mean_loss_us(lossless_us, self._quality.loss_fraction, timeout_us)
            )
            planned = self._planned_transfers[byte_count, kbit_s] = (lossless_us, 0, 0, mean_us)
        if losses is None or (lost := losses.get_losses(sensor).get(index)) is None:
            return planned
        link_us = compute_transmission_us(byte_count + lost.byte_count, kbit_s)
        link_us += losses.compute_delay_us(lost, index, kbit_s)
        return link_us, lost.byte_count, link_us - planned[0], planned[3]

    def _get_losses(self, tag: StepTag) -> RoundLosses | None:
        loss_fraction, losses = self._quality.loss_fraction, self._losses
        if loss_fraction and (losses is None or losses.invited_us != tag.invited_us):
            self._losses = RoundLosses(self._world, loss_fraction, tag)
        return self._losses

    def _get_awake_kbit_s(self, sensor: int) -> float:
        """Return the rate that the faults leave to the link, while `sensor` is awake and attached."""
        return self.by_sensor[sensor].kbit_s * self._conditions.get_rate_factor(
            self._node, self._world.node_table.get_sensor_node(sensor)
        )

    def _delay_arrivals(self, sensor: int, sent: ToSensor | FromSensor, delay_us: int) -> None:
        """Deliver `sent` on the link of `sensor` `delay_us` later, with its duplicate."""
        events, self.events[:] = sorted(self.events), []
        for arrival_us, _, message in events:
            others = dict(message.attachments)
            if (type(message), message.tag) == (type(sent), sent.tag) and sensor in others:
                own = replace(message, attachments={sensor: others.pop(sensor)})
                self.add_event(arrival_us + delay_us, own)
            if others:
                self.add_event(arrival_us, replace(message, attachments=others))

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
    get_message_index,
)
from orbitsplit.protocol.training.trainer import Trainer
from orbitsplit.simulation.conditions import DOWN, Conditions
from orbitsplit.simulation.link_meter import LinkMeter
from orbitsplit.simulation.link_quality import LinkQuality
from orbitsplit.simulation.round_schedule import RoundSchedule
from orbitsplit.simulation.sensor_losses import RoundLosses, Transfers
from orbitsplit.simulation.sensor_transfer import SensorTransfer, add_sleep_time
from orbitsplit.simulation.world import World
from orbitsplit.units import NEVER_US, round_up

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
        self._first_sensor_node = world.node_table.get_sensor_node(0)
        self._slot_us = world.timing.slot_us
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
        self._steady_links: dict[int, tuple[int, int, Transfers]] = {}

    def start_round(self, base_version: int, kept_sensors: set[int]) -> None:
        """Forget the links that carry nothing, except those of `kept_sensors`."""
        self.meter, self._transfers = LinkMeter(self._relay, base_version), {}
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
        losses, index = self.get_losses(tag), get_message_index(message, self._world)
        repeated_count = 0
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
            lossy, planned, sizes = losses.get_transfers(sensor, kbit_s)
            link_us, count, excess_us, mean_us = lossy.get(index) or planned[sizes[index]]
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
                if quality.loss_fraction or quality.late_fraction:
                    self.meter.add_message(sensor, busy_us + late_us, excess_us + late_us, mean_us)
            for copy, delay_us in enumerate(delays_us):
                arrival_us = round_up(finish_us + delay_us, slot_us) + copy * slot_us
                if arrival_us < end_us:
                    cohorts.setdefault((arrival_us, copy), {})[sensor] = attachment
        if is_request:
            self._trainer.count_bytes(tag, repeated_count, 0)
        elif not is_refusal:
            byte_count = losses.count_bytes(message.attachments, index)
            self._trainer.count_bytes(tag, 0, byte_count + repeated_count)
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
        index, reply_index = 2 * reply.tag.step, get_message_index(reply, world)
        has_step, latency_us = type(reply) is Activations, quality.latency_us
        start_us, steady_links = now_us + compute_us + latency_us, self._steady_links
        times_us: ArrivalTimes = {}
        sent_count, received_count, last_us = 0, 0, now_us
        first_us = due_us = NEVER_US  # the first reply, with and without its delay
        for sensor in request.attachments:
            if sensor not in steady_links:
                return None
            end_us, step_us, (lossy, planned, sizes) = steady_links[sensor]
            request_size, reply_size = sizes[index], sizes[reply_index]
            link_us, sent, excess_us, _ = lossy.get(index) or planned[request_size]
            time_us = start_us + link_us
            times_us[sensor] = time_us = time_us + -time_us % slot_us  # `round_up`, without a call
            link_us, received, reply_excess_us, _ = lossy.get(reply_index) or planned[reply_size]
            time_us += has_step * step_us + link_us + latency_us
            if (time_us := time_us + -time_us % slot_us) >= end_us:
                return None
            if time_us > last_us:
                last_us = time_us
            if time_us < first_us:
                first_us = time_us
            if (time_us := time_us - (excess_us + reply_excess_us)) < due_us:
                due_us = time_us
            sent_count += sent
            received_count += reply_size + received
        receivers = schedule.list_receivers(request, times_us)
        if last_us > limit_us or not receivers or len(receivers) < len(times_us):
            return None
        if first_us > due_us:  # No reply times out, so one exchange stands for all.
            self.meter.add_message(receivers[0], first_us, first_us - due_us, 0)
        self.meter.add_busy_time(now_us, last_us)
        self._trainer.count_bytes(request.tag, sent_count, received_count)
        schedule.add_delivery(request, times_us, receivers, reply)
        return last_us, reply

    def find_steady_links(self, now_us: int, tag: StepTag, sensors: Iterable[int]) -> None:
        """Note for `transmit_step` each open link's times, and when a move or a sleep next closes it."""
        traits, losses, self._steady_links = self._world.sensors, self.get_losses(tag), {}
        for sensor in sensors:
            end_us, _, step_us = self.by_sensor[sensor]
            if traits.has_duty_cycle:
                end_us = min(end_us, traits.find_next_sleep_us(sensor, now_us))
            if kbit_s := self.get_kbit_s(sensor, now_us):
                self._steady_links[sensor] = (end_us, step_us, losses.get_transfers(sensor, kbit_s))

    def release_tables(self) -> None:
        """Drop what `get_losses` and `find_steady_links` derive, so that no checkpoint holds it."""
        self._losses, self._steady_links = None, {}

    def get_losses(self, tag: StepTag) -> RoundLosses:
        if self._losses is None or self._losses.invited_us != tag.invited_us:
            self._losses = RoundLosses(self._world, self._quality.loss_fraction, tag)
        return self._losses

    def _get_awake_kbit_s(self, sensor: int) -> float:
        """Return the rate that the faults leave to the link, while `sensor` is awake and attached."""
        return self.by_sensor[sensor].kbit_s * self._conditions.get_rate_factor(
            self._node, self._first_sensor_node + sensor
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

"""A cell: a relay's trainer, the links to its sensors, and their own clock.

Sensors only react, so a cell advances by exchanges: it sends the messages that are due to the
sensors' hosts and waits for the replies, without the coordinator. During a round it may run
ahead of the global clock, up to the next fault. It may also lag, so it holds the global clock
before anything that could observe the difference: its result, a fault, or a move that brings one
of its sensors to another cell.
"""

import heapq
from typing import NamedTuple

from orbitsplit.protocol.policies import create_generator
from orbitsplit.protocol.training.steps import (
    Activations,
    Buffer,
    FromSensor,
    FrontWeights,
    Invitation,
    ToSensor,
    measure_step_message,
)
from orbitsplit.protocol.training.trainer import Trainer, TrainingJob
from orbitsplit.simulation.conditions import Conditions, get_link_quality
from orbitsplit.simulation.world import World
from orbitsplit.units import NEVER_US, compute_transmission_us, round_up


class SensorDelivery(NamedTuple):
    time_us: int
    sensor: int
    message: ToSensor
    buffer: Buffer


class SensorLink(NamedTuple):
    end_us: int  # when the sensor leaves this relay
    kbit_s: float
    step_us: int


class Cell:
    def __init__(self, world: World, conditions: Conditions, relay: int, boot_us: int) -> None:
        self._world = world
        self._conditions = conditions
        self.relay = relay
        self._node = world.names.satellite_count + relay
        self._slot_us = world.timing.slot_us
        self._batch_size = world.scenario.training.batch_size
        self._generator = create_generator(world.scenario.seed, "cell", relay, boot_us)
        region = world.relays.region_names[int(world.relays.region_index[relay])]
        self._quality = get_link_quality(world.scenario.links, "sensor", region)
        self.trainer = Trainer(world, relay)
        self._events: list[tuple[int, int, int, ToSensor | FromSensor, Buffer]] = []
        self._counter = 0
        self._links: dict[int, SensorLink] = {}
        self._time_us = boot_us
        self.result_us = NEVER_US  # when the relay takes the trainer's result
        self.exchange_id = (boot_us, 0)
        self.exchange: list[SensorDelivery] = []  # sent, and not yet answered

    def start_round(self, now_us: int, job: TrainingJob) -> None:
        self._time_us = now_us
        self._links = {sensor: self._links[sensor] for _, _, sensor, _, _ in self._events}
        self.trainer.start_round(now_us, job)
        self._collect_effects(was_training=True)

    def skip_to(self, now_us: int) -> None:
        """Resume after a pause: everything that is overdue happens at `now_us`."""
        self._time_us = now_us

    def cut_links(self, now_us: int, sensors: set[int]) -> None:
        for sensor in sensors.intersection(self._links):
            link = self._links[sensor]
            self._links[sensor] = link._replace(end_us=min(link.end_us, now_us))

    def get_pending_us(self) -> int:
        """Return the time of the earliest event that has not been completed."""
        if self.exchange:
            return self.exchange[0].time_us
        event_us = self._events[0][0] if self._events else NEVER_US
        return max(min(event_us, self.trainer.timeout_us), self._time_us)

    def get_limit_us(self, now_us: int, horizon_us: int) -> int:
        return horizon_us - self._slot_us if self.trainer.is_training() else now_us

    def get_wake_us(self, now_us: int, horizon_us: int) -> int:
        """Return the slot that the global clock may not pass before this cell has reached it."""
        pending_us, limit_us = self.get_pending_us(), self.get_limit_us(now_us, horizon_us)
        if pending_us > limit_us:
            return min(pending_us, self.result_us)
        hold_us = min(
            limit_us, round_up(self.trainer.earliest_result_us, self._world.timing.poll_us)
        )
        for link in self._links.values():
            if link.end_us > pending_us:
                hold_us = min(hold_us, link.end_us - self._slot_us)
        return max(hold_us, pending_us)

    def run_events(self, now_us: int, horizon_us: int) -> None:
        """Run until an exchange must be answered or the limit is reached."""
        events, trainer = self._events, self.trainer
        while not self.exchange and self.get_pending_us() <= self.get_limit_us(now_us, horizon_us):
            self._time_us = time_us = self.get_pending_us()
            was_training = trainer.is_training()
            if not events or events[0][0] > time_us:
                trainer.complete_step(time_us)
            elif isinstance(message := events[0][3], Activations | FrontWeights):
                _, _, sensor, _, buffer = heapq.heappop(events)
                if self._get_kbit_s(sensor, time_us):
                    trainer.handle_message(time_us, message, buffer)
            else:
                self._start_exchange(
                    min(self.get_limit_us(now_us, horizon_us), max(trainer.timeout_us, time_us))
                )
            self._collect_effects(was_training)

    def finish_exchange(self, replies: dict[int, tuple[FromSensor, Buffer]]) -> None:
        exchange, self.exchange = self.exchange, []
        for delivery in exchange:
            if reply := replies.get(delivery.sensor):
                self._transmit_message(
                    delivery.time_us, delivery.sensor, self._links[delivery.sensor].step_us, *reply
                )

    def _start_exchange(self, limit_us: int) -> None:
        """Take the next deliveries to sensors, as long as no reply could arrive between them."""
        events, sensors = self._events, set()
        while events and events[0][0] <= limit_us:
            event_us, _, sensor, message, buffer = events[0]
            if isinstance(message, Activations | FrontWeights) or sensor in sensors:
                break
            heapq.heappop(events)
            time_us = max(event_us, self._time_us)
            if self._get_kbit_s(sensor, time_us):
                sensors.add(sensor)
                limit_us = min(limit_us, time_us + self._links[sensor].step_us)
                self.exchange.append(SensorDelivery(time_us, sensor, message, buffer))
        self.exchange_id = (self.exchange_id[0], self.exchange_id[1] + 1)

    def _collect_effects(self, was_training: bool) -> None:
        trainer, time_us = self.trainer, self._time_us
        for sensor, compute_us, message, buffer in trainer.sends:
            if isinstance(message, Invitation):
                relay, _, next_move_us = self._world.mobility.get_attachment(sensor, time_us)
                traits = self._world.sensors
                self._links[sensor] = SensorLink(
                    next_move_us if relay == self.relay else time_us,
                    float(traits.kbit_s[sensor]),
                    int(traits.step_us[sensor]),
                )
            self._transmit_message(time_us, sensor, compute_us, message, buffer)
        trainer.sends.clear()
        if was_training and not trainer.is_training():
            self.result_us = round_up(
                max(time_us, trainer.earliest_result_us), self._world.timing.poll_us
            )

    def _get_kbit_s(self, sensor: int, time_us: int) -> float:
        """Return the rate of the link to `sensor`, which is 0 if the link is closed."""
        link, traits = self._links[sensor], self._world.sensors
        if time_us >= link.end_us or (
            traits.has_duty_cycle and not traits.is_awake(sensor, time_us)
        ):
            return 0.0
        return link.kbit_s * self._conditions.get_rate_factor(
            self._node, self._conditions.first_sensor + sensor
        )

    def _transmit_message(
        self,
        time_us: int,
        sensor: int,
        compute_us: int,
        message: ToSensor | FromSensor,
        buffer: Buffer,
    ) -> None:
        kbit_s = self._get_kbit_s(sensor, time_us)
        if not kbit_s:
            return
        byte_count = self._quality.draw_byte_count(
            self._generator, measure_step_message(message, buffer, self._batch_size)
        )
        finish_us = time_us + compute_us + compute_transmission_us(byte_count, kbit_s)
        for index, delay_us in enumerate(self._quality.draw_delays_us(self._generator)):
            arrival_us = round_up(finish_us + delay_us, self._slot_us) + index * self._slot_us
            if arrival_us < self._links[sensor].end_us:
                self._counter += 1
                heapq.heappush(self._events, (arrival_us, self._counter, sensor, message, buffer))

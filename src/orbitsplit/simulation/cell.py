"""A cell: a relay's trainer, the links to its sensors, and their own clock.

Sensors only react, so a cell advances by exchanges: it hands out the messages that are due to its
sensors and takes their replies, without the global clock. During a round it may run ahead of that
clock, up to the next fault. It may also lag, but only until its hold time, which precedes anything
that could observe the difference: its result, a fault, or a move of one of its sensors. From then
on the global clock waits until the cell is settled, which means that it has reached its limit.

A round that no loss, move or fault can touch is scheduled: its times are computed at its start, and
one exchange carries all of it. If a sensor would refuse it, the round runs message by message.

A cell computes no tensor. Its timeline ends in a plan, whose result is due only at `result_us`.
"""

import heapq
from typing import NamedTuple, TypeVar, cast

from msgspec.structs import replace

from orbitsplit.protocol.context import AdoptedVersion
from orbitsplit.protocol.policies import create_generator
from orbitsplit.protocol.training.steps import (
    Activations,
    FromSensor,
    FrontWeights,
    Gradient,
    Invitation,
    RoundExtension,
    ScheduledRound,
    ScheduleReply,
    StepMessage,
    StepRefusal,
    ToSensor,
    measure_step_message,
)
from orbitsplit.protocol.training.trainer import Trainer
from orbitsplit.simulation.conditions import Conditions
from orbitsplit.simulation.exchange_times import compute_mean_loss_us
from orbitsplit.simulation.link_meter import LinkMeter
from orbitsplit.simulation.link_quality import PERFECT_QUALITY, get_sensor_link_quality
from orbitsplit.simulation.round_schedule import ScheduledExchanges, compute_schedule
from orbitsplit.simulation.sensor_losses import RoundLosses
from orbitsplit.simulation.sensor_transfer import SensorTransfer, add_sleep_time
from orbitsplit.simulation.world import World
from orbitsplit.units import NEVER_US, compute_transmission_us, round_up

_Message = TypeVar("_Message", bound=StepMessage)
Deliveries = list[tuple[int, ToSensor | ScheduledRound]]  # each with its arrival time
Replies = list[tuple[int, FromSensor | ScheduleReply]]  # each with the index of its delivery


class SensorLink(NamedTuple):
    end_us: int  # when the sensor leaves this relay
    kbit_s: float
    step_us: int


class Cell:
    def __init__(self, world: World, conditions: Conditions, relay: int, boot_us: int) -> None:
        self._world = world
        self._conditions = conditions
        self.relay = relay
        self._node = world.node_table.get_relay_node(relay)
        self._slot_us = world.timing.slot_us
        self._generator = create_generator(world.scenario.seed, "cell", relay, boot_us)
        self._quality = get_sensor_link_quality(world, relay)
        self.trainer = Trainer(world, relay, self._quality.latency_us)
        self.meter = LinkMeter(relay, 0)  # of the last round that began
        self._events: list[tuple[int, int, ToSensor | FromSensor]] = []
        self._departures: list[tuple[int, int]] = []  # when the link layer reports which sensor
        self._unreached: set[int] = set()  # the round's sensors that have missed a message
        self._counter = 0
        self._losses: RoundLosses | None = None
        self._links: dict[int, SensorLink] = {}
        self._transfers: dict[int, SensorTransfer] = {}
        # Before its `end_us`, this is every sensor's link, and a message is handled once for all.
        self._common_link = SensorLink(0, 0.0, 0)
        self._time_us = self._granted_us = self._horizon_us = boot_us
        self.hold_us = NEVER_US  # No slot before it waits for this cell.
        self.result_us = NEVER_US  # when the relay takes the trainer's result
        self.has_new_candidates = (
            False  # The silent or slow sensors have changed since the round began.
        )
        self.exchange_id = (boot_us, 0)
        self.exchange: Deliveries = []  # handed out, and not yet answered
        self._scheduled: ScheduledExchanges | None = None  # if `exchange` is one of them
        self._has_ended = False  # the round, since `run_events` last returned

    def start_round(self, now_us: int, horizon_us: int, base: AdoptedVersion) -> None:
        world, trainer = self._world.get_phase(base.info.number), self.trainer
        self._time_us, self._transfers = now_us, {}
        self.meter = LinkMeter(self.relay, base.info.number)
        silent = {
            sensor for sensor in trainer.silent_sensors if now_us < self._links[sensor].end_us
        }
        linked = [sensor for _, _, message in self._events for sensor in message.attachments]
        self._links = {sensor: self._links[sensor] for sensor in (*linked, *sorted(silent))}
        trainer.silent_sensors, self.has_new_candidates = silent, False
        sensors = trainer.start_round(now_us, base)
        if not sensors:
            self.hold_us, self.result_us = now_us, now_us + self._slot_us
            return
        self._departures, self._unreached = [], set()
        for sensor in sensors:
            relay, _, end_us = world.mobility.get_attachment(sensor, now_us)
            self._links[sensor] = SensorLink(
                end_us if relay == self.relay else now_us,
                world.sensors.kbit_s.item(sensor),
                world.sensors.step_us.item(sensor),
            )
            self._schedule_departure(sensor)
            if self._get_kbit_s(sensor, now_us):
                silent.discard(sensor)
            elif now_us < self._links[sensor].end_us:  # The invitation gets no acknowledgement.
                heapq.heappush(self._departures, (now_us + world.timing.link_timeout_us, sensor))
                self.has_new_candidates |= sensor not in silent
                silent.add(sensor)
        self._granted_us, self._horizon_us = now_us, horizon_us
        self._find_common_link()
        if not self._schedule_round(sensors):
            self._transmit_sends()
        ends_us = [link.end_us for link in self._links.values() if link.end_us > now_us]
        has_open_link = any(self._get_kbit_s(sensor, now_us) for sensor in sensors)
        limit_us = min([horizon_us, *ends_us]) - self._slot_us
        if trainer.fastest_end_us <= limit_us and self._has_certain_sensor(sensors):
            self.hold_us = trainer.fastest_end_us  # usually the result's slot, which saves one
            return
        hold_us = min(trainer.earliest_end_us if has_open_link else now_us, limit_us)
        # Cells share the slots at which they hold the clock.
        self.hold_us = hold_us - hold_us % world.timing.poll_us
        if self.hold_us <= now_us:
            self.hold_us = hold_us

    def grant_slot(self, now_us: int, horizon_us: int) -> bool:
        """Note a slot of the relay from `hold_us` on. Return whether it waits for this cell."""
        self._granted_us, self._horizon_us = now_us, horizon_us
        if self.is_settled():
            return False
        self._find_common_link()
        return True

    def clear_result(self) -> None:
        """Note that the relay has taken the result. Only late messages can still need a slot."""
        self.result_us = NEVER_US
        if not (self._events or self.exchange):
            self.hold_us = NEVER_US

    def is_settled(self) -> bool:
        return not self.exchange and self._get_pending_us() > self._get_limit_us()

    def get_wake_us(self, now_us: int) -> int:
        """Return the next slot that the relay needs for this cell."""
        if now_us < self.hold_us:
            return self.hold_us
        return min(self._get_pending_us(), self.result_us)

    def skip_to(self, now_us: int) -> None:
        """Resume after a pause: everything that is overdue happens at `now_us`."""
        self._time_us = now_us

    def cut_links(self, now_us: int, sensors: set[int]) -> bool:
        """Close the links to `sensors`. Return whether this cell has one."""
        linked = sorted(sensors.intersection(self._links))
        for sensor in linked:
            if now_us < self._links[sensor].end_us:
                self._links[sensor] = self._links[sensor]._replace(end_us=now_us)
                self._schedule_departure(sensor)
        return bool(linked)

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

    def list_closed_links(self, now_us: int) -> set[int]:
        return {sensor for sensor in self._links if not self._get_kbit_s(sensor, now_us)}

    def has_usable_sensor(self, now_us: int) -> bool:
        """Return whether an eligible sensor is not known to be silent, or has associated again."""
        trainer = self.trainer
        return any(
            sensor not in trainer.silent_sensors or self._get_kbit_s(sensor, now_us)
            for sensor in trainer.list_eligible_sensors(now_us)
        )

    def reopen_links(self, time_us: int, sensors: set[int], have_restarted: bool) -> None:
        """Stop waiting for those of `sensors` whose new association shows that they cannot reply."""
        self.trainer.silent_sensors -= sensors
        self.has_new_candidates = True
        self._drop_sensors(time_us, sensors if have_restarted else sensors & self._unreached)

    def end_round(self, time_us: int) -> None:
        """Stop waiting for any sensor. The round ends with the steps that it has completed."""
        self._drop_sensors(time_us, set(self._links))

    def run_events(self) -> bool:
        """Run until an exchange must be answered or the limit is reached.

        Return whether the round has ended since the last call.
        """
        events, trainer = self._events, self.trainer
        while not self.exchange and (time_us := self._get_pending_us()) <= self._get_limit_us():
            self._time_us, was_training = time_us, trainer.is_training()
            row_count = len(trainer.effects.history)
            if events and events[0][0] <= time_us:
                if isinstance(message := events[0][2], (Activations, FrontWeights)):
                    heapq.heappop(events)
                    if received := self._select_open(message, time_us):
                        trainer.handle_message(time_us, received)
                else:
                    self._start_exchange()
            elif self._departures and self._departures[0][0] <= time_us:
                trainer.handle_departure(time_us, heapq.heappop(self._departures)[1])
            elif trainer.handle_timeout(time_us, self._find_busy_links(time_us)):
                self.has_new_candidates = True
            if len(trainer.effects.history) > row_count:  # The trainer logs the end of each step.
                trainer.effects.history += self.meter.finish_step(time_us)
            self._transmit_sends()
            if was_training and not trainer.is_training():
                self._record_end(time_us)
        has_ended, self._has_ended = self._has_ended, False
        return has_ended

    def finish_exchange(self, replies: Replies) -> None:
        """Take the sensors' replies, in any order and division."""
        exchange, self.exchange = self.exchange, []
        if scheduled := self._scheduled:
            scheduled.add_replies([reply.attachments for _, reply in replies])
            self._continue_schedule(scheduled)
            return
        merged: dict[int, FromSensor] = {}
        levels: dict[int, dict[int, float]] = {}
        for index, reply in cast("list[tuple[int, FromSensor]]", replies):
            if reply.battery_levels:  # The link layer carries them, so no loss or delay applies.
                levels[index] = levels.get(index, {}) | reply.battery_levels
                reply = replace(reply, battery_levels=None)
            if other := merged.get(index):
                attachments = dict(sorted((other.attachments | reply.attachments).items()))
                reply = replace(reply, attachments=attachments)
            merged[index] = reply
        for index in sorted(merged):
            if index in levels:
                self.trainer.record_battery_levels(exchange[index][0], levels[index])
            if merged[index].attachments:
                compute_us = None if isinstance(merged[index], Activations) else 0
                self._transmit_message(exchange[index][0], compute_us, merged[index])

    def _schedule_round(self, sensors: list[int]) -> bool:
        """Send the whole round if only a sensor's refusal can change it. Return whether it did."""
        world, now_us, links = self._world, self._time_us, self._links
        if self._events or self._quality != PERFECT_QUALITY or world.sensors.has_duty_cycle:
            return False
        if world.scenario.energy.deplete_batteries:
            return False
        end_us, kbit_s, step_us = self._common_link
        cohorts = {(kbit_s, step_us): sensors}
        if end_us <= now_us:
            end_us, cohorts = min(link.end_us for link in links.values()), {}
            for sensor in sensors:
                if not (kbit_s := self._get_kbit_s(sensor, now_us)):
                    return False
                cohorts.setdefault((kbit_s, links[sensor].step_us), []).append(sensor)
        invitation = cast(Invitation, self.trainer.effects.sends[0][1])
        schedule = compute_schedule(world, invitation, cohorts)
        completions_us, limit_us = schedule.completions_us, min(end_us - 1, self._get_limit_us())
        if completions_us[-1] > limit_us or not self.trainer.meets_timeouts(completions_us):
            return False
        self._scheduled = ScheduledExchanges(world, self._conditions, invitation, schedule)
        self._continue_schedule(self._scheduled)
        return True

    def _continue_schedule(self, scheduled: ScheduledExchanges) -> None:
        if message := scheduled.take_message(self.trainer.effects.history):
            self.exchange = [(self._time_us, message)]
            self.exchange_id = (self.exchange_id[0], self.exchange_id[1] + 1)
            return
        self._scheduled = None
        if scheduled.is_refused:
            self._transmit_sends()
        else:
            self.trainer.effects.sends.clear()
            self.trainer.complete_schedule(scheduled.completions_us, scheduled.attachments)
            self.meter.add_busy_time(self._time_us, scheduled.completions_us[-1])
            self._record_end(scheduled.completions_us[-1])

    def _record_end(self, time_us: int) -> None:
        self._time_us = self.result_us = time_us
        self._departures, self._has_ended = [], True

    def _has_certain_sensor(self, sensors: list[int]) -> bool:
        """Return whether one of `sensors` will take every step, unless a fault comes first."""
        world = self._world
        return (
            self._conditions.is_undisturbed
            and self._time_us < self._common_link.end_us
            and not world.scenario.round.step_timeout_s
            and not world.scenario.energy.deplete_batteries
            and not all(map(world.mobility.is_mobile.item, sensors))
        )

    def _get_pending_us(self) -> int:
        """Return the time of the earliest event that has not been handled."""
        event_us = self._events[0][0] if self._events else NEVER_US
        return max(min(event_us, self._get_timer_us()), self._time_us)

    def _get_timer_us(self) -> int:
        departure_us = self._departures[0][0] if self._departures else NEVER_US
        return min(departure_us, self.trainer.timeout_us)

    def _get_limit_us(self) -> int:
        return self._horizon_us - self._slot_us if self.trainer.is_training() else self._granted_us

    def _schedule_departure(self, sensor: int) -> None:
        end_us = self._links[sensor].end_us
        if end_us != NEVER_US and self.trainer.is_training():
            heapq.heappush(self._departures, (end_us + self._world.timing.link_timeout_us, sensor))

    def _drop_sensors(self, time_us: int, sensors: set[int]) -> None:
        for sensor in sorted(sensors) if self.trainer.is_training() else ():
            heapq.heappush(self._departures, (time_us, sensor))

    def _find_common_link(self) -> None:
        """Faults change links only at a horizon, so the result holds until the next grant."""
        self._common_link = SensorLink(0, 0.0, 0)
        if (
            not self._links
            or self._quality != PERFECT_QUALITY
            or self._world.sensors.has_duty_cycle
        ):
            return
        conditions, links, node_table = self._conditions, self._links, self._world.node_table
        if len({link[1:] for link in links.values()}) == 1 and all(
            conditions.get_rate_factor(self._node, node_table.get_sensor_node(sensor)) == 1
            for sensor in links
        ):
            self._common_link = min(links.values())

    def _start_exchange(self) -> None:
        """Take the next deliveries to sensors, as long as no reply could arrive between them."""
        events, sensors = self._events, set[int]()
        limit_us = min(self._get_limit_us(), max(self._get_timer_us(), self._time_us))
        while events and events[0][0] <= limit_us:
            event_us, _, message = events[0]
            if isinstance(message, (Activations, FrontWeights)) or not sensors.isdisjoint(
                message.attachments
            ):
                break
            heapq.heappop(events)
            time_us = max(event_us, self._time_us)
            if isinstance(message, Invitation):
                message = replace(message, expires_us=self.trainer.get_expiry_us(message))
            if delivered := self._select_open(message, time_us):
                self.exchange.append((time_us, delivered))
                if events:
                    sensors.update(delivered.attachments)
                    step_us = min(
                        self._get_reply_us(item, message) for item in delivered.attachments
                    )
                    limit_us = min(limit_us, time_us + step_us)
        self.exchange_id = (self.exchange_id[0], self.exchange_id[1] + 1)

    def _get_reply_us(self, sensor: int, message: ToSensor) -> int:
        """Return how long `sensor` computes before it replies to `message`."""
        training = self._world.get_phase(message.tag.base_version).scenario.training
        is_last = isinstance(message, Gradient) and message.tag.step + 1 == training.steps_per_round
        return 0 if is_last else self._links[sensor].step_us

    def _find_busy_links(self, time_us: int) -> dict[int, int]:
        return {
            sensor: transfer.busy_until_us
            for sensor, transfer in self._transfers.items()
            if time_us < self._links[sensor].end_us and self._get_awake_kbit_s(sensor)
        }

    def _delay_arrivals(self, sensor: int, sent: ToSensor | FromSensor, delay_us: int) -> None:
        """Deliver `sent` on the link of `sensor` `delay_us` later, with its duplicate."""
        events, self._events = sorted(self._events), []
        for arrival_us, _, message in events:
            others = dict(message.attachments)
            if (type(message), message.tag) == (type(sent), sent.tag) and sensor in others:
                own = replace(message, attachments={sensor: others.pop(sensor)})
                self._add_event(arrival_us + delay_us, own)
            if others:
                self._add_event(arrival_us, replace(message, attachments=others))

    def _select_open(self, message: _Message, time_us: int) -> _Message | None:
        """Return `message` for the sensors whose link is open at `time_us`."""
        if time_us < self._common_link.end_us:
            return message
        attachments = {
            sensor: attachment
            for sensor, attachment in message.attachments.items()
            if self._get_kbit_s(sensor, time_us)
        }
        self._unreached.update(message.attachments.keys() - attachments.keys())
        return replace(message, attachments=attachments) if attachments else None

    def _get_kbit_s(self, sensor: int, time_us: int) -> float:
        """Return the rate of the link to `sensor`, which is 0 if the link is closed."""
        link, traits = self._links[sensor], self._world.sensors
        if time_us >= link.end_us or (
            traits.has_duty_cycle and not traits.is_awake(sensor, time_us)
        ):
            return 0.0
        return self._get_awake_kbit_s(sensor)

    def _get_awake_kbit_s(self, sensor: int) -> float:
        """Return the rate that the faults leave to the link, while `sensor` is awake and attached."""
        return self._links[sensor].kbit_s * self._conditions.get_rate_factor(
            self._node, self._world.node_table.get_sensor_node(sensor)
        )

    def _transmit_sends(self) -> None:
        sends = self.trainer.effects.sends
        for compute_us, message in sends:
            if isinstance(message, RoundExtension):
                self._add_event(self._time_us, message)
            else:
                self._transmit_message(self._time_us, compute_us, message)
        sends.clear()

    def _transmit_message(
        self, time_us: int, compute_us: int | None, message: ToSensor | FromSensor
    ) -> None:
        """Without `compute_us`, each sensor first computes for its own step time."""
        slot_us, quality = self._slot_us, self._quality
        byte_count = measure_step_message(message, self._world)
        if isinstance(message, (Activations, FrontWeights)):
            self.trainer.count_bytes(message.tag, 0, len(message.attachments) * byte_count)
        end_us, kbit_s, step_us = self._common_link
        if time_us < end_us:
            start_us = time_us + (step_us if compute_us is None else compute_us)
            finish_us = start_us + compute_transmission_us(byte_count, kbit_s)
            if (arrival_us := round_up(finish_us, slot_us)) < end_us:
                self._record_transfer(
                    list(message.attachments), message, kbit_s, start_us, finish_us
                )
                self._add_event(arrival_us, message)
                return
        cohorts: dict[tuple[int, int], dict[int, int]] = {}  # by arrival time and copy
        for sensor, attachment in message.attachments.items():
            if not (kbit_s := self._get_kbit_s(sensor, time_us)):
                self._unreached.add(sensor)
                continue
            end_us, _, step_us = self._links[sensor]
            start_us = time_us + (step_us if compute_us is None else compute_us)
            finish_us = self._start_transfer(sensor, message, byte_count, kbit_s, start_us)
            delays_us = quality.draw_delays_us(self._generator)
            if quality.loss_fraction or quality.late_fraction:
                self._measure_delay(sensor, message, byte_count, min(delays_us))
            for index, delay_us in enumerate(delays_us):
                arrival_us = round_up(finish_us + delay_us, slot_us) + index * slot_us
                if arrival_us < end_us:
                    cohorts.setdefault((arrival_us, index), {})[sensor] = attachment
        for (arrival_us, _), attachments in cohorts.items():
            self._add_event(arrival_us, replace(message, attachments=attachments))

    def _start_transfer(
        self,
        sensor: int,
        message: ToSensor | FromSensor,
        byte_count: int,
        kbit_s: float,
        start_us: int,
    ) -> int:
        """Put `message` on the link of `sensor`, with its repeats. Return when it has crossed."""
        quality, delay_us = self._quality, 0
        lossless_us = compute_transmission_us(byte_count, kbit_s)
        if quality.loss_fraction:
            if not self._losses or self._losses.invited_us != message.tag.invited_us:
                self._losses = RoundLosses(self._world, quality.loss_fraction, message.tag)
            index = self._losses.get_message_index(message)
            offsets = self._losses.get_losses(sensor).get(index, [])
            repeated_count, delay_us = self._losses.measure_repeats(offsets, index, kbit_s)
            byte_count += repeated_count
            if isinstance(message, (Activations, FrontWeights)):
                self.trainer.count_bytes(message.tag, 0, repeated_count)
            elif not isinstance(message, StepRefusal):
                self.trainer.count_bytes(message.tag, repeated_count, 0)
        finish_us = start_us + compute_transmission_us(byte_count, kbit_s) + delay_us
        lost_us = finish_us - start_us - lossless_us
        finish_us = add_sleep_time(self._world.sensors, sensor, start_us, finish_us)
        self._record_transfer([sensor], message, kbit_s, start_us, finish_us, lost_us)
        return finish_us

    def _record_transfer(
        self,
        sensors: list[int],
        message: ToSensor | FromSensor,
        kbit_s: float,
        start_us: int,
        finish_us: int,
        lost_us: int = 0,
    ) -> None:
        """`sensors` have the same link and step time."""
        if self.trainer.is_current(message.tag) and not isinstance(message, StepRefusal):
            busy_until_us = round_up(finish_us + self._quality.latency_us, self._slot_us)
            if isinstance(message, (Invitation, Gradient)):
                busy_until_us += round_up(self._get_reply_us(sensors[0], message), self._slot_us)
            transfer = SensorTransfer(message, kbit_s, start_us, finish_us, busy_until_us, lost_us)
            self._transfers.update(dict.fromkeys(sensors, transfer))
            self.meter.add_busy_time(self._time_us, busy_until_us)

    def _measure_delay(
        self, sensor: int, message: ToSensor | FromSensor, byte_count: int, latency_us: int
    ) -> None:
        """Give the meter the delay of the transfer that has just begun, beyond the link's mean."""
        transfer, quality = self._transfers.get(sensor), self._quality
        if transfer is None or transfer.message is not message:  # It is of no open step.
            return
        lossless_us = compute_transmission_us(byte_count, transfer.kbit_s)
        timeout_us, late_us = self._world.timing.link_timeout_us, latency_us - quality.latency_us
        mean_us = int(compute_mean_loss_us(lossless_us, quality.loss_fraction, timeout_us))
        end_us = transfer.busy_until_us + late_us
        self.meter.add_busy_time(self._time_us, end_us)
        self.meter.add_message(sensor, end_us, transfer.lost_us - mean_us + late_us, mean_us)

    def _add_event(self, arrival_us: int, message: ToSensor | FromSensor) -> None:
        self._counter += 1
        heapq.heappush(self._events, (arrival_us, self._counter, message))

"""A cell: a relay's trainer, the links to its sensors, and their own clock.

Sensors only react, so a cell advances by exchanges: it hands out the messages that are due to its
sensors and takes their replies, without the global clock. During a round it may run ahead of that
clock, up to the next fault. It may also lag, but only until its hold time, which precedes anything
that could observe the difference: its result, a fault, or a move of one of its sensors. From then
on the global clock waits until the cell is settled, which means that it has reached its limit.

Up to each limit, the timeline runs against the predicted replies of a `RoundSchedule`, and one
exchange carries all of its messages. If a sensor could refuse the invitation, a probe asks first.
A round takes an exchange for each message only where the sensors' state is unknown, as after a crash.

A cell computes no tensor. Its timeline ends in a plan, whose result is due only at `result_us`.
"""

import heapq
from typing import cast

from msgspec.structs import replace

from orbitsplit.protocol.context import AdoptedVersion
from orbitsplit.protocol.training.steps import (
    UNKNOWN_ATTACHMENT,
    Activations,
    FromSensor,
    FrontWeights,
    Gradient,
    Invitation,
    RoundExtension,
    ScheduledRound,
    ScheduleReply,
    ToSensor,
)
from orbitsplit.protocol.training.trainer import Trainer
from orbitsplit.simulation.conditions import Conditions
from orbitsplit.simulation.link_quality import get_sensor_link_quality
from orbitsplit.simulation.round_schedule import RoundSchedule
from orbitsplit.simulation.sensor_links import SensorLinks
from orbitsplit.simulation.world import World
from orbitsplit.units import NEVER_US

Deliveries = list[tuple[int, ToSensor | ScheduledRound]]  # each with its arrival time
Replies = list[tuple[int, FromSensor | ScheduleReply]]  # each with the index of its delivery


class Cell:
    def __init__(self, world: World, conditions: Conditions, relay: int, boot_us: int) -> None:
        self._world = world
        self.relay = relay
        self._slot_us = world.timing.slot_us
        quality = get_sensor_link_quality(world, relay)
        self.trainer = Trainer(world, relay, quality.latency_us)
        self.links = SensorLinks(world, conditions, relay, boot_us, quality, self.trainer)
        self._departures: list[tuple[int, int]] = []  # when the link layer reports which sensor
        self._time_us = self._granted_us = self._horizon_us = boot_us
        self.hold_us = NEVER_US  # No slot before it waits for this cell.
        self.result_us = NEVER_US  # when the relay takes the trainer's result
        # The silent or slow sensors have changed since the round began.
        self.has_new_candidates = False
        self.exchange_id = (boot_us, 0)
        self.exchange: Deliveries = []  # handed out, and not yet answered
        # It is set while it knows the state of the round's sensors.
        self._schedule: RoundSchedule | None = None
        self._unconfirmed: RoundSchedule | None = None  # the same, until they have its messages
        self._step_reply: FromSensor | None = None  # whose links were checked when it was sent
        self._has_ended = False  # the round, since `run_events` last returned

    def start_round(self, now_us: int, horizon_us: int, base: AdoptedVersion) -> None:
        world, trainer, links = self._world.get_phase(base.info.number), self.trainer, self.links
        self._time_us = now_us
        silent = {item for item in trainer.silent_sensors if now_us < links.by_sensor[item].end_us}
        links.start_round(base.info.number, silent)
        trainer.silent_sensors, self.has_new_candidates = silent, False
        sensors = trainer.start_round(now_us, base)
        if not sensors:
            self.hold_us, self.result_us = now_us, now_us + self._slot_us
            return
        self._departures, has_reached_sensor = [], False
        first_us = now_us + self._slot_us  # No message reaches a sensor that has left by then.
        links.open_links(now_us, world, sensors)
        for sensor in sensors:
            self._schedule_departure(sensor)
            end_us = links.by_sensor[sensor].end_us
            if links.get_kbit_s(sensor, now_us):
                silent.discard(sensor)
                has_reached_sensor |= end_us > first_us
            elif now_us < end_us:  # The invitation gets no acknowledgement.
                heapq.heappush(self._departures, (now_us + world.timing.link_timeout_us, sensor))
                self.has_new_candidates |= sensor not in silent
                silent.add(sensor)
        self._granted_us, self._horizon_us = now_us, horizon_us
        ends_us = [link.end_us for link in links.by_sensor.values() if link.end_us > first_us]
        limit_us = min([horizon_us, *ends_us]) - self._slot_us
        is_predicted = self._schedule_round(sensors)
        self._transmit_sends()
        if is_predicted:
            earliest_end_us = self.result_us
            if earliest_end_us <= limit_us:  # The result's slot is the only one that waits.
                self.hold_us = earliest_end_us
                return
        else:
            earliest_end_us = (
                trainer.find_earliest_end_us(sensors) if has_reached_sensor else now_us
            )
        hold_us = min(earliest_end_us, limit_us)
        # Cells share the slots at which they hold the clock.
        self.hold_us = hold_us - hold_us % world.timing.poll_us
        if self.hold_us <= now_us:
            self.hold_us = hold_us

    def grant_slot(self, now_us: int, horizon_us: int) -> bool:
        """Note a slot of the relay from `hold_us` on. Return whether it waits for this cell."""
        self._granted_us, self._horizon_us = now_us, horizon_us
        return not self.is_settled()

    def clear_result(self) -> None:
        """Note that the relay has taken the result. Only late messages can still need a slot."""
        self.result_us = NEVER_US
        if not (self.links.events or self.exchange):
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
        links = self.links.by_sensor
        linked = sorted(sensors.intersection(links))
        for sensor in linked:
            if now_us < links[sensor].end_us:
                links[sensor] = links[sensor]._replace(end_us=now_us)
                self._schedule_departure(sensor)
        return bool(linked)

    def update_rates(self, now_us: int) -> bool:
        """Apply a fault. Return whether an arrival moved."""
        if self._schedule and self.links.has_stopped_sensor(self._schedule.willing):
            self._schedule = None
        return self.links.update_rates(now_us)

    def list_closed_links(self, now_us: int) -> set[int]:
        return {item for item in self.links.by_sensor if not self.links.get_kbit_s(item, now_us)}

    def has_usable_sensor(self, now_us: int) -> bool:
        """Return whether an eligible sensor is not known to be silent, or has associated again."""
        trainer = self.trainer
        return any(
            sensor not in trainer.silent_sensors or self.links.get_kbit_s(sensor, now_us)
            for sensor in trainer.list_eligible_sensors(now_us)
        )

    def reopen_links(self, time_us: int, sensors: set[int], have_restarted: bool) -> None:
        """Stop waiting for those of `sensors` whose new association shows that they cannot reply."""
        self.trainer.silent_sensors -= sensors
        if have_restarted:
            self.trainer.restart_us = time_us
        self.has_new_candidates = True
        self._drop_sensors(time_us, sensors if have_restarted else sensors & self.links.unreached)

    def end_round(self, time_us: int) -> None:
        """Stop waiting for any sensor. The round ends with the steps that it has completed."""
        self._drop_sensors(time_us, set(self.links.by_sensor))

    def run_events(self) -> bool:
        """Run until an exchange must be answered or the limit is reached.

        Return whether the round has ended since the last call.
        """
        if self._schedule and not self.exchange:
            self._predict_events(self._schedule)
        if self._unconfirmed:
            return False
        self._run_to_exchange()
        has_ended, self._has_ended = self._has_ended, False
        return has_ended

    def finish_exchange(self, replies: Replies) -> None:
        """Take the sensors' replies, in any order and division."""
        exchange, self.exchange = self.exchange, []
        if not isinstance(scheduled := exchange[0][1], ScheduledRound):
            self._transmit_replies(exchange, cast("list[tuple[int, FromSensor]]", replies))
            return
        answers = [cast(ScheduleReply, reply) for _, reply in replies]
        attachments = {key: value for item in answers for key, value in item.attachments.items()}
        if self._unconfirmed:
            self._confirm_schedule(self._unconfirmed, attachments, answers)
        elif not self.links.has_stopped_sensor(scheduled.attachments):
            self._schedule = RoundSchedule(self._world, scheduled.tag, set(attachments))

    def _schedule_round(self, sensors: list[int]) -> bool:
        """Predict the new round, or send its probe. Return whether it has been predicted."""
        now_us, links, scenario = self._time_us, self.links, self._world.scenario
        invitation = cast(Invitation, self.trainer.effects.sends[0][1])
        if links.events or not scenario.runtime.cell_lookahead:  # An earlier round may go on.
            return False
        # Only a sensor that has moved since the confirmation can have a later version.
        if invitation.confirmed_us == now_us and not scenario.energy.deplete_batteries:
            self._schedule = RoundSchedule(self._world, invitation.tag, set(sensors))
            self._predict_events(self._schedule)
            return True
        self._transmit_sends()
        if times_us := links.find_first_arrivals(self._get_limit_us()):
            attachments, tag = dict.fromkeys(times_us, UNKNOWN_ATTACHMENT), invitation.tag
            repeated_bytes = links.get_losses(tag).count_repeated_bytes(times_us)
            probe = ScheduledRound(attachments, tag, [], True, repeated_bytes)
            probe.deliveries.append((replace(invitation, expires_us=NEVER_US), times_us))
            self._open_exchange([(now_us, probe)])
        return False

    def _predict_events(self, schedule: RoundSchedule) -> None:
        """Run to the limit or the round's end, and hand out the messages that are due until then."""
        sends, history = self.trainer.effects.sends, self.trainer.effects.history
        start_us, row_count = self._time_us if sends else self._get_pending_us(), len(history)
        if start_us > self._get_limit_us():
            return
        self.links.find_steady_links(start_us, schedule.tag, schedule.willing)
        self._unconfirmed = schedule
        self._transmit_sends()
        while self._run_to_exchange():
            exchange, self.exchange, replies = self.exchange, [], []
            for index, (time_us, message) in enumerate(exchange):
                if reply := schedule.deliver_message(time_us, cast(ToSensor, message)):
                    replies.append((index, reply))
            self._transmit_replies(exchange, replies)
        losses = self.links.get_losses(schedule.tag)
        if self._has_ended:
            self.links.release_tables()
        if scheduled := schedule.create_message(start_us, history, row_count, losses):
            self._open_exchange([(start_us, scheduled)])
        else:
            self._unconfirmed = None

    def _confirm_schedule(
        self, schedule: RoundSchedule, attachments: dict[int, int], replies: list[ScheduleReply]
    ) -> None:
        """A group whose process has died may have logged the round, so its times stand without it."""
        self._unconfirmed = None
        for time_us, levels in schedule.list_battery_levels(replies):
            self.trainer.record_battery_levels(time_us, levels)
        self.trainer.confirm_steps(attachments, schedule.rows)
        if self.links.events:
            self.links.set_attachments(attachments)
        if lost := schedule.confirm_deliveries(attachments):
            self._schedule = None
            self._drop_sensors(max(self._time_us, self.hold_us), lost)

    def _run_to_exchange(self) -> bool:
        """Return whether an exchange must be answered. Otherwise the limit has been reached."""
        links, trainer = self.links, self.trainer
        events, history = links.events, trainer.effects.history
        while not self.exchange and (time_us := self._get_pending_us()) <= self._get_limit_us():
            self._time_us, was_training, row_count = time_us, trainer.is_training(), len(history)
            if events and events[0][0] <= time_us:
                if isinstance(message := events[0][2], (Activations, FrontWeights)):
                    heapq.heappop(events)
                    is_checked = message is self._step_reply
                    if received := message if is_checked else links.select_open(message, time_us):
                        trainer.handle_message(time_us, received)
                else:
                    self._start_exchange()
            elif self._departures and self._departures[0][0] <= time_us:
                trainer.handle_departure(time_us, heapq.heappop(self._departures)[1])
            elif trainer.handle_timeout(time_us, links.find_busy_links(time_us)):
                self.has_new_candidates = True
            if len(history) > row_count:  # The trainer logs the end of each step.
                history += links.meter.finish_step(time_us)
            self._transmit_sends()
            if was_training and not trainer.is_training():
                self._record_end(time_us)
        return bool(self.exchange)

    def _transmit_sends(self) -> None:
        sends, links, now_us = self.trainer.effects.sends, self.links, self._time_us
        for compute_us, message in sends:
            if isinstance(message, RoundExtension):
                links.add_event(now_us, message)
            elif len(sends) > 1 or not self._transmit_step(compute_us, message):
                links.transmit_message(now_us, now_us, compute_us, message)
        sends.clear()

    def _transmit_step(self, compute_us: int, request: ToSensor) -> bool:
        """Send a predicted step as one event, if no timer precedes its end. Return whether it was."""
        schedule, trainer = self._unconfirmed, self.trainer
        if not (
            schedule and isinstance(request, (Invitation, Gradient)) and trainer.awaits_all(request)
        ):
            return False
        limit_us = min(self._get_limit_us(), self._get_timer_us() - 1)
        if step := self.links.transmit_step(self._time_us, compute_us, request, limit_us, schedule):
            self._step_reply = step[1]
            self.links.add_event(*step)
        return step is not None

    def _transmit_replies(
        self, exchange: Deliveries, replies: list[tuple[int, FromSensor]]
    ) -> None:
        merged: dict[int, FromSensor] = {}
        levels: dict[int, dict[int, float]] = {}
        for index, reply in replies:
            if reply.battery_levels:  # The link layer carries them, so no loss or delay applies.
                levels[index] = levels.get(index, {}) | reply.battery_levels
                reply = replace(reply, battery_levels=None)
            if other := merged.get(index):
                attachments = dict(sorted((other.attachments | reply.attachments).items()))
                reply = replace(reply, attachments=attachments)
            merged[index] = reply
        for index in sorted(merged):
            time_us, reply = exchange[index][0], merged[index]
            if index in levels:
                self.trainer.record_battery_levels(time_us, levels[index])
            if reply.attachments:
                compute_us = None if isinstance(reply, Activations) else 0
                self.links.transmit_message(self._time_us, time_us, compute_us, reply)

    def _open_exchange(self, deliveries: Deliveries) -> None:
        self.exchange = deliveries
        self.exchange_id = (self.exchange_id[0], self.exchange_id[1] + 1)

    def _record_end(self, time_us: int) -> None:
        self._time_us = self.result_us = time_us
        self._departures, self._has_ended, self._schedule = [], True, None

    def _get_pending_us(self) -> int:
        """Return the time of the earliest event that has not been handled."""
        event_us = self.links.events[0][0] if self.links.events else NEVER_US
        return max(min(event_us, self._get_timer_us()), self._time_us)

    def _get_timer_us(self) -> int:
        departure_us = self._departures[0][0] if self._departures else NEVER_US
        return min(departure_us, self.trainer.timeout_us)

    def _get_limit_us(self) -> int:
        return self._horizon_us - self._slot_us if self.trainer.is_training() else self._granted_us

    def _schedule_departure(self, sensor: int) -> None:
        end_us = self.links.by_sensor[sensor].end_us
        if end_us != NEVER_US and self.trainer.is_training():
            heapq.heappush(self._departures, (end_us + self._world.timing.link_timeout_us, sensor))

    def _drop_sensors(self, time_us: int, sensors: set[int]) -> None:
        for sensor in sorted(sensors) if self.trainer.is_training() else ():
            heapq.heappush(self._departures, (time_us, sensor))

    def _start_exchange(self) -> None:
        """Take the next deliveries to sensors, as long as no reply could arrive between them."""
        links, sensors, deliveries = self.links, set[int](), Deliveries()
        events = links.events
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
            if delivered := links.select_open(message, time_us):
                deliveries.append((time_us, delivered))
                if events:
                    sensors.update(delivered.attachments)
                    step_us = min(
                        links.get_reply_us(item, message) for item in delivered.attachments
                    )
                    limit_us = min(limit_us, time_us + step_us)
        self._open_exchange(deliveries)

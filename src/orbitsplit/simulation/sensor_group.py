"""A fixed group of sensors that share a process and a history log."""

from collections import deque
from collections.abc import Iterable
from typing import cast

import numpy as np
from msgspec.structs import replace

from orbitsplit.protocol.training.batteries import Batteries
from orbitsplit.protocol.training.effects import TrainingEffects
from orbitsplit.protocol.training.sensor import Sensor, deliver_message
from orbitsplit.protocol.training.steps import (
    UNKNOWN_ATTACHMENT,
    ArrivalTimes,
    FromSensor,
    Gradient,
    Invitation,
    RepeatedBytes,
    RoundExtension,
    ScheduledRound,
    ScheduleReply,
    StepRefusal,
    StepTag,
    ToSensor,
)
from orbitsplit.records.events import ScheduleAccepted
from orbitsplit.records.layout import HISTORY_DIRECTORY
from orbitsplit.records.member_values import select_member
from orbitsplit.simulation.control import NodeRanges
from orbitsplit.simulation.history import close_steps
from orbitsplit.simulation.link_quality import get_sensor_link_quality
from orbitsplit.simulation.sensor_losses import RoundLosses
from orbitsplit.simulation.storage import Storage
from orbitsplit.simulation.world import World
from orbitsplit.units import NEVER_US


def format_group_name(index: int) -> str:
    return f"sensors-{index}"


class SensorGroup:
    def __init__(self, world: World, storage: Storage, index: int, members: np.ndarray) -> None:
        self._world = world
        self._storage = storage
        self._members = members
        self._member_nodes = world.node_table.get_sensor_node(members)
        self._log_name = f"{HISTORY_DIRECTORY}/{format_group_name(index)}.log"
        self._effects = TrainingEffects()
        self._boot_us: dict[int, int] = {}  # of the sensors that are up
        self._sensors: dict[int, Sensor] = {}  # created on first use
        self._expiries: deque[tuple[int, list[int]]] = deque()
        self._losses: dict[int, RoundLosses] = {}  # by relay: of its last unscheduled round
        self._has_read_log = False
        is_limited = world.scenario.energy.deplete_batteries
        self._batteries = Batteries(world, self._effects) if is_limited else None

    def select_members(self, nodes: NodeRanges) -> list[int]:
        bounds = np.searchsorted(self._member_nodes, np.array(nodes).reshape(-1, 2))
        return [
            sensor
            for start, stop in bounds.tolist()
            for sensor in self._members[start:stop].tolist()
        ]

    def start_sensors(self, now_us: int, sensors: list[int]) -> None:
        self._close_inherited_steps(now_us)
        self._boot_us.update(dict.fromkeys(sensors, now_us))

    def stop_sensors(self, now_us: int, sensors: Iterable[int], reason: str) -> None:
        self._close_inherited_steps(now_us)
        is_mobile = self._world.mobility.is_mobile
        for sensor in sensors:
            if sensor in self._boot_us and (sensor in self._sensors or is_mobile[sensor]):
                state = self._get_sensor(sensor)
                state.advance_time(now_us - 1)
                state.abandon_step(now_us, reason)
            self._boot_us.pop(sensor, None)
            self._sensors.pop(sensor, None)
        self.write_history()

    def stop_all(self, now_us: int, reason: str) -> None:
        self.stop_sensors(now_us, list(self._boot_us), reason)

    def prepare_moves(self, now_us: int, sensors: list[int]) -> list[Sensor]:
        """Bring `sensors` up to the moment before a forced move, and return those that are up."""
        states = [self._get_sensor(sensor) for sensor in sensors if sensor in self._boot_us]
        for state in states:
            state.advance_time(now_us - 1)
        return states

    def deliver_message(
        self, time_us: int, message: ToSensor | ScheduledRound
    ) -> FromSensor | ScheduleReply | None:
        """Give `message` to those of its sensors that are in this group, and up."""
        states, boot_times_us = self._sensors, self._boot_us
        sensors = [
            states.get(sensor) or self._get_sensor(sensor)
            for sensor in message.attachments
            if time_us >= boot_times_us.get(sensor, NEVER_US)
        ]
        if not isinstance(message, ScheduledRound):
            times_us = dict.fromkeys(message.attachments, time_us)
            repeated_bytes = self._get_losses(message.tag).count_repeated_bytes(times_us)
            return self._deliver_to_sensors(sensors, message, times_us, repeated_bytes)
        if message.is_probe:
            return self._answer_probe(sensors, message)
        return self._take_schedule(time_us, sensors, message)

    def finish_exchange(self, global_us: int) -> None:
        """Time out the rounds that no cell can still reach, and write the history."""
        timing = self._world.timing
        safe_us = global_us - timing.max_training_us - timing.poll_us - timing.slot_us
        while self._expiries and self._expiries[0][0] < safe_us:
            expires_us, sensors = self._expiries.popleft()
            for sensor in sensors:
                if state := self._sensors.get(sensor):
                    state.advance_time(expires_us + 1)
        self.write_history()

    def write_history(self) -> None:
        if history := self._effects.history:
            self._storage.append_log(self._log_name, history)
            if self._batteries:
                self._batteries.release_history()
            history.clear()

    def _deliver_to_sensors(
        self,
        sensors: list[Sensor],
        message: ToSensor,
        times_us: ArrivalTimes,
        repeated_bytes: RepeatedBytes,
    ) -> FromSensor | None:
        if isinstance(message, (Invitation, RoundExtension)):
            self._expiries.append((message.expires_us, list(times_us)))
        if self._batteries:
            return self._batteries.deliver_message(sensors, message, times_us, repeated_bytes)
        return deliver_message(self._world, sensors, message, times_us, repeated_bytes)

    def _answer_probe(self, sensors: list[Sensor], probe: ScheduledRound) -> ScheduleReply:
        [(invitation, times_us)] = probe.deliveries
        attachments = {
            sensor.index: sensor.attachment
            for sensor in sensors
            if sensor.can_join(times_us[sensor.index], cast(Invitation, invitation))
        }
        if batteries := self._batteries:
            for index in batteries.list_short_sensors(
                list(attachments), times_us, probe.tag, probe.repeated_bytes
            ):
                del attachments[index]
        return ScheduleReply(attachments, probe.tag, {})

    def _take_schedule(
        self, start_us: int, sensors: list[Sensor], scheduled: ScheduledRound
    ) -> ScheduleReply:
        tag, known, repeated_bytes = scheduled.tag, scheduled.attachments, scheduled.repeated_bytes
        joined = {
            sensor.index: known[sensor.index]
            for sensor in sensors
            if known[sensor.index] != UNKNOWN_ATTACHMENT
        }
        result = ScheduleReply(joined, tag, {})
        for index, (message, times_us) in enumerate(scheduled.deliveries):
            receivers = [sensor for sensor in sensors if sensor.index in times_us]
            if isinstance(message, (Gradient, StepRefusal)):
                receivers = [sensor for sensor in receivers if sensor.index in joined]
                message = replace(message, attachments=joined)
            if receivers and (
                reply := self._deliver_to_sensors(receivers, message, times_us, repeated_bytes)
            ):
                joined |= reply.attachments
                if reply.battery_levels:
                    result.battery_levels[index] = reply.battery_levels
        if joined:
            self._effects.history.append(
                ScheduleAccepted(start_us, tag.relay, list(joined), list(joined.values()))
            )
        return result

    def _close_inherited_steps(self, now_us: int) -> None:
        if not self._has_read_log:
            self._has_read_log = True
            close_steps(self._world, self._storage, self._log_name, now_us)
            if self._batteries:
                rows = select_member(self._storage, 0).read_log(self._log_name)
                self._batteries.apply_history(rows)

    def _get_losses(self, tag: StepTag) -> RoundLosses:
        losses = self._losses.get(tag.relay)
        if losses is None or losses.invited_us != tag.invited_us:
            loss_fraction = get_sensor_link_quality(self._world, tag.relay).loss_fraction
            losses = self._losses[tag.relay] = RoundLosses(self._world, loss_fraction, tag)
        return losses

    def _get_sensor(self, sensor: int) -> Sensor:
        state = self._sensors.get(sensor)
        if state is None:
            state = self._sensors[sensor] = Sensor(
                self._world, sensor, self._boot_us[sensor], self._effects
            )
        return state

"""A message on a sensor's link, which advances only while that link is open."""

import math
from typing import NamedTuple

import numpy as np

from orbitsplit.fleet.moves import Integers
from orbitsplit.fleet.sensors import Sensors
from orbitsplit.protocol.training.steps import FromSensor, ToSensor
from orbitsplit.units import NEVER_US, round_up


class SensorTransfer(NamedTuple):
    """The round's last message on one sensor's link, as the link layer's frames show it."""

    message: ToSensor | FromSensor
    kbit_s: float
    start_us: int
    finish_us: int
    busy_until_us: int  # its arrival; for a message to the sensor, the start of the reply
    closed_us: int = NEVER_US  # since when a fault has closed the link

    def change_rate(
        self, sensors: Sensors, sensor: int, now_us: int, kbit_s: float, slot_us: int
    ) -> "SensorTransfer":
        """Return the transfer with its rest at `kbit_s`. It ends whole slots earlier or later."""
        stopped_us = min(self.closed_us, now_us)
        if self.finish_us <= max(stopped_us, self.start_us) or (kbit_s, self.closed_us) == (
            self.kbit_s,
            NEVER_US,
        ):
            return self
        if not kbit_s:
            return self._replace(closed_us=stopped_us)
        remaining_us = self.finish_us - self.start_us
        if sensors.is_awake(sensor, self.finish_us):  # Otherwise `finish_us` includes no sleep.
            remaining_us = _measure_awake_us(sensors, sensor, self.start_us, self.finish_us)
        remaining_us -= _measure_awake_us(sensors, sensor, self.start_us, stopped_us)
        start_us = max(now_us, self.start_us)
        if not sensors.is_awake(sensor, start_us):
            start_us = sensors.find_next_wake_us(sensor, start_us)
        finish_us = start_us + math.ceil(remaining_us * self.kbit_s / kbit_s)
        finish_us = add_sleep_time(sensors, sensor, start_us, finish_us)
        delay_us = round_up(finish_us, slot_us) - round_up(self.finish_us, slot_us)
        return SensorTransfer(
            self.message, kbit_s, start_us, finish_us, self.busy_until_us + delay_us
        )


def add_sleep_time(sensors: Sensors, sensor: int, start_us: int, finish_us: int) -> int:
    """Return the end of a transfer that would last until `finish_us` if `sensor` never slept.

    One that would end during a sleep is not continued after it, and so is lost.
    """
    if not sensors.has_duty_cycle or not sensors.is_awake(sensor, finish_us):
        return finish_us
    wake_us, awake_us = sensors.wake_time_us.item(sensor), sensors.awake_us.item(sensor)
    period_us = sensors.duty_period_us.item(sensor)
    period_count, phase_us = divmod(start_us - wake_us, period_us)
    added_count, phase_us = divmod(min(phase_us, awake_us) + finish_us - start_us, awake_us)
    return int(wake_us + (period_count + added_count) * period_us + phase_us)


def add_sleep_times(
    sensors: Sensors, indices: Integers, starts_us: Integers, finishes_us: Integers
) -> Integers:
    """Like `add_sleep_time`, for the sensors `indices`, which have duty cycles."""
    awake_us, phases_us = sensors.awake_us[indices], sensors.compute_phases_us(indices, starts_us)
    total_us = np.minimum(phases_us, awake_us) + finishes_us - starts_us
    added_counts, rests_us = np.divmod(total_us, np.maximum(awake_us, 1))
    ends_us = starts_us - phases_us + added_counts * sensors.duty_period_us[indices] + rests_us
    return np.where(
        sensors.compute_phases_us(indices, finishes_us) < awake_us, ends_us, finishes_us
    )


def _measure_awake_us(sensors: Sensors, sensor: int, start_us: int, end_us: int) -> int:
    """Return for how long `sensor` is awake from `start_us` to `end_us`."""
    if not sensors.has_duty_cycle or end_us <= start_us:
        return max(end_us - start_us, 0)
    wake_us, awake_us = sensors.wake_time_us.item(sensor), sensors.awake_us.item(sensor)
    period_us = sensors.duty_period_us.item(sensor)
    first_count, first_us = divmod(start_us - wake_us, period_us)
    last_count, last_us = divmod(end_us - wake_us, period_us)
    return int(
        (last_count - first_count) * awake_us + min(last_us, awake_us) - min(first_us, awake_us)
    )

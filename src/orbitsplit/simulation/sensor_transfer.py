"""A message on a sensor's link, which advances only while that link is open."""

import math
from typing import NamedTuple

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

    def change_rate(self, now_us: int, kbit_s: float, slot_us: int) -> "SensorTransfer":
        """Return the transfer with its rest at `kbit_s`. It ends whole slots earlier or later."""
        stopped_us = min(self.closed_us, now_us)
        remaining_us = self.finish_us - max(stopped_us, self.start_us)
        if remaining_us <= 0 or (kbit_s, self.closed_us) == (self.kbit_s, NEVER_US):
            return self
        if not kbit_s:
            return self._replace(closed_us=stopped_us)
        start_us = max(now_us, self.start_us)
        finish_us = start_us + math.ceil(remaining_us * self.kbit_s / kbit_s)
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

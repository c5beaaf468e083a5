"""Follows every battery between its reports, where idle drain or solar charge changes it."""

import numpy as np
from numpy.typing import NDArray

from orbitsplit.fleet.geodesy import FloatArray
from orbitsplit.fleet.power import CHARGE_PERIOD_US
from orbitsplit.protocol.training.battery_reports import Reports
from orbitsplit.protocol.training.round_costs import compute_required_charges_nj, is_short
from orbitsplit.simulation.world import World
from orbitsplit.units import round_up


class ChargeTracker:
    """It has the latest report of any relay, so no relay's forecast is below its own."""

    def __init__(self, world: World) -> None:
        self._world = world
        self._period = 0
        self._deficits_nj = np.zeros(world.sensors.count)
        self._reported_us = np.full(world.sensors.count, -1)
        self._required_nj = np.zeros(world.sensors.count)  # at the most, in the current period

    def get_next_us(self) -> int:
        """Return the first slot of the next charge period."""
        return round_up((self._period + 1) * CHARGE_PERIOD_US, self._world.timing.slot_us)

    def advance_time(self, now_us: int, version: int) -> None:
        world = self._world
        for period in range(self._period, now_us // CHARGE_PERIOD_US):
            self._deficits_nj = world.power.settle_deficits_nj(self._deficits_nj, period)
            self._period = period + 1
        training, clip_counts = (
            world.get_phase(version).scenario.training,
            world.partition.clip_counts,
        )
        if training.local_epochs:
            clip_counts = world.partition.count_held_clips(self.get_next_us())
        step_counts = training.count_steps(clip_counts)
        self._required_nj = compute_required_charges_nj(world, version, step_counts)

    def add_reports(self, reports: Reports) -> None:
        power = self._world.power
        for sensor, (time_us, level) in reports.items():
            if time_us >= self._reported_us[sensor]:
                deficit_nj = (1 - level) * power.capacities_nj.item(sensor)
                self._reported_us[sensor] = time_us
                self._deficits_nj[sensor] = power.settle_deficit_nj(
                    sensor, deficit_nj, time_us // CHARGE_PERIOD_US, self._period
                )

    def find_short(self, sensors: NDArray[np.int64]) -> NDArray[np.bool_]:
        """Return whether each of `sensors` cannot pay for a round."""
        capacities_nj: FloatArray = self._world.power.capacities_nj[sensors]
        result: NDArray[np.bool_] = is_short(
            self._deficits_nj[sensors], capacities_nj, self._required_nj[sensors]
        )
        return result

    def forecast_recharge_us(self, sensors: NDArray[np.int64]) -> int:
        """Return when the first of `sensors`, which are all short, can pay for a round, or NEVER_US."""
        return self._world.power.forecast_recharge_us(
            sensors, self._deficits_nj[sensors], self._required_nj[sensors], self._period
        )

"""When a relay's home sensors can train: their clips' arrivals, duty cycles and batteries."""

from typing import NamedTuple

import numpy as np

from orbitsplit.fleet.power import CHARGE_PERIOD_US
from orbitsplit.learning.training.work import RelayWork, count_relay_work
from orbitsplit.protocol.timing import StepDurations
from orbitsplit.protocol.training.round_costs import (
    compute_required_charges_nj,
    is_short,
    list_round_costs,
)
from orbitsplit.simulation.world import World
from orbitsplit.units import NEVER_US


def count_fleet_work(world: World) -> RelayWork:
    training, clip_counts = world.scenario.training, world.partition.clip_counts
    return count_relay_work(training, clip_counts, world.sensors.home_relay, world.relays.count)


def estimate_sensor_steps(world: World) -> float:
    """Return the mean over the sensors of a round in which all hold their clips and can train."""
    work = count_fleet_work(world)
    return float(work.batch_counts.sum() / work.sensor_counts.sum())


class Training(NamedTuple):
    end_us: int  # Without a sensor, the time of the next attempt, or NEVER_US.
    sensor_count: int = 0
    step_count: int = 0  # of all those sensors
    awake_until_us: int = 0  # of the last usable one that has a duty cycle


class SensorForecast:
    """Its calls must have ascending times, because it follows the batteries' charges."""

    def __init__(self, world: World) -> None:
        self._world = world
        self._generator = np.random.default_rng(0)
        self._has_batteries = world.scenario.energy.deplete_batteries
        self._costs = list_round_costs(world, 0)
        self._deficits_nj = np.zeros(world.sensors.count if self._has_batteries else 0)
        self._durations: dict[int, StepDurations] = {}  # by sensor
        self._offsets = np.searchsorted(world.sensors.home_relay, range(world.relays.count + 1))
        self.period_count = 0  # of the charge periods that are settled
        self._recharge_us = 0  # Until then, `is_exhausted` has found that no sensor can train.

    def start_training(self, relay: int, now_us: int) -> Training:
        world, own = self._world, np.arange(*self._offsets[relay : relay + 2])
        traits, awake_us = world.sensors, np.full(len(own), NEVER_US)
        usable_us = np.maximum(world.partition.first_times_us[own], now_us)
        if traits.has_duty_cycle and len(own):
            periods_us, first_us = traits.duty_period_us[own], self._estimate_first_steps_us(own)
            phases_us = (usable_us - traits.wake_time_us[own]) % periods_us
            sleeps = traits.awake_us[own] < periods_us
            awake_us[sleeps] = (traits.awake_us[own] - phases_us)[sleeps]
            usable_us += (awake_us < first_us) * (periods_us - phases_us)
            usable_us[sleeps & (traits.awake_us[own] < first_us)] = NEVER_US
        if self._has_batteries:
            usable_us = np.maximum(usable_us, self._find_charged_us(own, now_us))
        if not len(usable := np.flatnonzero(usable_us == now_us)):
            return Training(int(usable_us.min(initial=NEVER_US)))
        selected = self._generator.permutation(usable)[: world.scenario.training.sensors_per_round]
        duration_us = total_count = 0
        for sensor, limit_us in zip(
            own[selected].tolist(), awake_us[selected].tolist(), strict=True
        ):
            item = self._get_durations(sensor)
            later_count = max(limit_us - item.first_us, 0) // item.middle_us
            later_count = min(world.get_step_count(sensor, now_us) - 1, later_count)
            total_count += 1 + later_count
            sensor_us = item.first_us + later_count * item.middle_us + item.last_us
            duration_us = max(duration_us, sensor_us)
            if self._has_batteries:
                costs = self._costs[traits.type_index[sensor]]
                self._deficits_nj[sensor] += costs.compute_required_nj(1 + later_count)
        last_us = int(awake_us[usable].max(initial=0, where=awake_us[usable] < NEVER_US))
        return Training(now_us + duration_us, len(selected), total_count, now_us + last_us)

    def is_exhausted(self, relays: list[int], now_us: int) -> bool:
        """Return whether no sensor of `relays` can ever afford a round again, which ends a job."""
        world = self._world
        if not world.power.has_panels or now_us < self._recharge_us:
            return self._recharge_us == NEVER_US  # Without panels, no relay retries anyway.
        sensors = np.concatenate([np.arange(*self._offsets[item : item + 2]) for item in relays])
        sensors = sensors[world.partition.clip_counts[sensors] > 0]
        if (self._find_charged_us(sensors, now_us) > now_us).all():
            required_nj = self._compute_required_nj(sensors, now_us)
            self._recharge_us = world.power.forecast_recharge_us(
                sensors, self._deficits_nj[sensors], required_nj, self.period_count
            )
        return self._recharge_us == NEVER_US

    def _get_durations(self, sensor: int) -> StepDurations:
        if sensor not in self._durations:
            self._durations[sensor] = self._world.compute_sensor_durations(sensor)
        return self._durations[sensor]

    def _estimate_first_steps_us(self, sensors: np.ndarray) -> np.ndarray:
        """The first of `sensors` of each type stands for the others."""
        types = self._world.sensors.type_index[sensors]
        _, firsts, indices = np.unique(types, return_index=True, return_inverse=True)
        return np.array([self._get_durations(item).first_us for item in sensors[firsts]])[indices]

    def _find_charged_us(self, sensors: np.ndarray, now_us: int) -> np.ndarray:
        """Return by sensor the earliest time at which it may afford a round, or NEVER_US."""
        power = self._world.power
        for period in range(self.period_count, power.get_period(now_us)):
            self._deficits_nj = power.settle_deficits_nj(self._deficits_nj, period)
            self.period_count = period + 1
        required_nj = self._compute_required_nj(sensors, now_us)
        lacks_charge = is_short(
            self._deficits_nj[sensors], power.capacities_nj[sensors], required_nj
        )
        retry_us = (self.period_count + 1) * CHARGE_PERIOD_US if power.has_panels else NEVER_US
        return np.where(lacks_charge, retry_us, now_us)

    def _compute_required_nj(self, sensors: np.ndarray, now_us: int) -> np.ndarray:
        partition, training = self._world.partition, self._world.scenario.training
        clip_counts = partition.clip_counts[sensors]
        if training.local_epochs and partition.times_us is not None:
            ranges = [partition.get_held_range(item, now_us) for item in sensors.tolist()]
            clip_counts = np.array(list(map(len, ranges)), np.int64)
        return compute_required_charges_nj(
            self._world, 0, training.count_steps(clip_counts), sensors
        )

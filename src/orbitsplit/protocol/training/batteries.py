"""The sensors' batteries, with `energy.deplete_batteries`.

A sensor pays for each step's arithmetic, and for each message that it accepts or transmits, with its repeated frames. It joins a
round only if it can pay for all of it, so a battery ends no open step. The charge is a function of the sensor's history, which outlives a crash.
"""

import sys
from collections.abc import Iterable
from typing import NamedTuple

from msgspec.structs import replace

from orbitsplit.errors import InputError
from orbitsplit.protocol.context import Environment
from orbitsplit.protocol.training.effects import TrainingEffects
from orbitsplit.protocol.training.sensor import RepeatLookup, Sensor, deliver_message
from orbitsplit.protocol.training.steps import (
    Activations,
    ArrivalTimes,
    FromSensor,
    FrontWeights,
    Invitation,
    StepTag,
    ToSensor,
    measure_round_messages,
)
from orbitsplit.records.events import (
    ActivationsUnsent,
    BatteryDepleted,
    FramesRepeated,
    Row,
    StepApplied,
    StepSent,
)
from orbitsplit.scenario.sections.energy import Energy
from orbitsplit.units import WATT_HOUR_J

WATT_HOUR_NJ = WATT_HOUR_J * 1e9


class RoundCosts(NamedTuple):
    """What one sensor spends on each message, and on a step's arithmetic."""

    invitation_nj: float
    activations_nj: float
    gradient_nj: float
    front_weights_nj: float
    compute_nj: float

    def compute_round_nj(self, step_count: int) -> float:
        step_nj = self.compute_nj + self.activations_nj + self.gradient_nj
        return self.invitation_nj + step_count * step_nj + self.front_weights_nj


def compute_radio_nj(energy: Energy, received_byte_count: int, sent_byte_count: int) -> float:
    received_nj = received_byte_count * energy.receive_nj_per_bit
    return 8 * (received_nj + sent_byte_count * energy.transmit_nj_per_bit)


def compute_round_costs(environment: Environment, base_version: int) -> RoundCosts:
    phase, energy = environment.get_phase(base_version), environment.scenario.energy
    sizes = measure_round_messages(StepTag(0, base_version, 0, 0), environment)
    return RoundCosts(
        compute_radio_nj(energy, sizes.invitation, 0),
        compute_radio_nj(energy, 0, sizes.activations),
        compute_radio_nj(energy, sizes.gradient, 0),
        compute_radio_nj(energy, 0, sizes.front_weights),
        phase.learner.count_sensor_step_flops() * energy.compute_nj_per_flop,
    )


def check_battery_capacity(environment: Environment) -> None:
    energy = environment.scenario.energy
    if energy.deplete_batteries:
        step_count = environment.get_phase(0).scenario.training.steps_per_round
        round_wh = compute_round_costs(environment, 0).compute_round_nj(step_count) / WATT_HOUR_NJ
        if round_wh > energy.battery_wh:
            raise InputError(
                f"energy.battery_wh = {energy.battery_wh:g} is below the {round_wh:.3g} Wh "
                "that one round costs a sensor"
            )


class Batteries:
    """Those of one group of sensors."""

    def __init__(self, environment: Environment, effects: TrainingEffects) -> None:
        self._environment = environment
        self._effects = effects
        self._capacity_nj = environment.scenario.energy.battery_wh * WATT_HOUR_NJ
        self._spent_nj: dict[int, float] = {}
        self._depleted: set[int] = set()
        self._applied_row_count = 0  # of `effects.history`
        self._costs = (0, compute_round_costs(environment, 0))  # of the last base version

    def apply_history(self, rows: Iterable[Row]) -> None:
        energy, get_costs = self._environment.scenario.energy, self._get_costs
        for row in rows:
            if isinstance(row, StepSent):
                costs = get_costs(row.base_version)
                cost_nj = costs.compute_nj + costs.activations_nj
                cost_nj += 0 if row.step else costs.invitation_nj
            elif isinstance(row, StepApplied):
                costs = get_costs(row.base_version)
                phase = self._environment.get_phase(row.base_version)
                is_last = row.step + 1 == phase.get_step_count(row.sensor)
                cost_nj = costs.gradient_nj + (costs.front_weights_nj if is_last else 0)
            elif isinstance(row, FramesRepeated):
                cost_nj = compute_radio_nj(energy, row.received_byte_count, row.sent_byte_count)
            elif isinstance(row, ActivationsUnsent):
                cost_nj = -get_costs(row.base_version).activations_nj
                cost_nj -= compute_radio_nj(energy, 0, row.repeated_byte_count)
            else:
                if isinstance(row, BatteryDepleted):
                    self._depleted.add(row.sensor)
                continue
            self._spent_nj[row.sensor] = self._spent_nj.get(row.sensor, 0.0) + cost_nj

    def release_history(self) -> None:
        """Apply the rest of `effects.history`, which the caller then clears."""
        self._apply_new_rows()
        self._applied_row_count = 0

    def deliver_message(
        self,
        sensors: list[Sensor],
        message: ToSensor,
        times_us: ArrivalTimes,
        count_repeats: RepeatLookup | None,
    ) -> FromSensor | None:
        """Like `deliver_message`. The replies to an invitation and to a last gradient have levels."""
        reporting, tag = [], message.tag
        if isinstance(message, Invitation):
            reporting = [
                sensor.index
                for sensor in sensors
                if sensor.can_join(times_us[sensor.index], message)
            ]
            self._detect_depletions(reporting, times_us, tag, count_repeats)
            sensors = [sensor for sensor in sensors if sensor.index not in self._depleted]
        reply = deliver_message(self._environment, sensors, message, times_us, count_repeats)
        if isinstance(reply, FrontWeights):
            reporting = list(reply.attachments)
            self._detect_depletions(reporting, times_us, tag, None)
        if not reporting:
            return reply
        self._apply_new_rows()
        levels = {sensor: self._get_level(sensor) for sensor in reporting}
        return replace(reply or Activations({}, tag), battery_levels=levels)

    def list_short_sensors(
        self, sensors: list[int], tag: StepTag, count_repeats: RepeatLookup | None
    ) -> list[int]:
        """Return those of `sensors` that cannot pay for the round of `tag`, with its repeated frames."""
        self._apply_new_rows()
        costs, short_sensors = self._get_costs(tag.base_version), []
        for sensor in sensors:
            step_count = self._environment.get_phase(tag.base_version).get_step_count(sensor)
            cost_nj = costs.compute_round_nj(step_count)
            if count_repeats:
                for step in range(step_count + 1):
                    byte_counts = count_repeats(sensor, step)
                    cost_nj += compute_radio_nj(self._environment.scenario.energy, *byte_counts)
            is_short = self._spent_nj.get(sensor, 0.0) > self._capacity_nj - cost_nj
            if is_short or sensor in self._depleted:
                short_sensors.append(sensor)
        return short_sensors

    def _get_costs(self, base_version: int) -> RoundCosts:
        if base_version != self._costs[0]:
            self._costs = (base_version, compute_round_costs(self._environment, base_version))
        return self._costs[1]

    def _apply_new_rows(self) -> None:
        history = self._effects.history
        self.apply_history(history[self._applied_row_count :])
        self._applied_row_count = len(history)

    def _get_level(self, sensor: int) -> float:
        """Return the remaining fraction of the charge. Only a depleted battery has 0."""
        level = 1 - self._spent_nj.get(sensor, 0.0) / self._capacity_nj
        return 0.0 if sensor in self._depleted else max(level, sys.float_info.min)

    def _detect_depletions(
        self,
        sensors: list[int],
        times_us: ArrivalTimes,
        tag: StepTag,
        count_repeats: RepeatLookup | None,
    ) -> None:
        for sensor in self.list_short_sensors(sensors, tag, count_repeats):
            if sensor not in self._depleted:
                self._depleted.add(sensor)
                self._effects.history.append(BatteryDepleted(times_us[sensor], sensor))

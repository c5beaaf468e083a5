"""The sensors' batteries, with `energy.deplete_batteries`.

A sensor pays for each step that it sends, with its repeated frames, and joins a round only if it can pay for all of it. So a
battery ends no open step. The charge is a function of the sensor's history, which outlives a crash.
"""

import sys
from collections.abc import Callable, Iterable
from typing import NamedTuple

from msgspec.structs import replace

from orbitsplit.errors import InputError
from orbitsplit.protocol.context import Environment
from orbitsplit.protocol.training.effects import TrainingEffects
from orbitsplit.protocol.training.sensor import Sensor, deliver_message
from orbitsplit.protocol.training.steps import (
    Activations,
    FromSensor,
    FrontWeights,
    Invitation,
    StepTag,
    ToSensor,
    measure_round_messages,
)
from orbitsplit.records.events import BatteryDepleted, FramesRepeated, Row, StepSent
from orbitsplit.scenario.sections.energy import Energy
from orbitsplit.units import WATT_HOUR_J

WATT_HOUR_NJ = WATT_HOUR_J * 1e9
# By a sensor and a tag of its round: the repeated bytes that it receives and sends in each step.
RepeatLookup = Callable[[int, StepTag], list[tuple[int, int]]]


class RoundCosts(NamedTuple):
    """What one sensor spends."""

    setup_nj: float  # the invitation and the return of the front layers
    step_nj: float  # the activations, the gradient and the arithmetic
    round_nj: float


def compute_radio_nj(energy: Energy, received_byte_count: int, sent_byte_count: int) -> float:
    received_nj = received_byte_count * energy.receive_nj_per_bit
    return 8 * (received_nj + sent_byte_count * energy.transmit_nj_per_bit)


def compute_round_costs(environment: Environment, base_version: int) -> RoundCosts:
    phase, energy = environment.get_phase(base_version), environment.scenario.energy
    sizes = measure_round_messages(StepTag(0, base_version, 0, 0), environment)
    compute_nj = phase.learner.count_sensor_step_flops() * energy.compute_nj_per_flop
    setup_nj = compute_radio_nj(energy, sizes.invitation, sizes.front_weights)
    step_nj = compute_radio_nj(energy, sizes.gradient, sizes.activations) + compute_nj
    step_count = phase.scenario.training.steps_per_round
    return RoundCosts(setup_nj, step_nj, setup_nj + step_count * step_nj)


def check_battery_capacity(environment: Environment) -> None:
    energy = environment.scenario.energy
    if energy.deplete_batteries:
        round_wh = compute_round_costs(environment, 0).round_nj / WATT_HOUR_NJ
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

    def apply_history(self, rows: Iterable[Row]) -> None:
        costs: dict[int, RoundCosts] = {}
        for row in rows:
            if isinstance(row, StepSent):
                if row.base_version not in costs:
                    costs[row.base_version] = compute_round_costs(
                        self._environment, row.base_version
                    )
                setup_nj, step_nj, _ = costs[row.base_version]
                cost_nj = step_nj + (0 if row.step else setup_nj)
                self._spent_nj[row.sensor] = self._spent_nj.get(row.sensor, 0.0) + cost_nj
            elif isinstance(row, FramesRepeated):
                energy = self._environment.scenario.energy
                self._spent_nj[row.sensor] += compute_radio_nj(
                    energy, row.received_byte_count, row.sent_byte_count
                )
            elif isinstance(row, BatteryDepleted):
                self._depleted.add(row.sensor)

    def deliver_message(
        self, sensors: list[Sensor], now_us: int, message: ToSensor, list_repeats: RepeatLookup
    ) -> FromSensor | None:
        """Like `deliver_message`. The replies to an invitation and to a last gradient have levels."""
        reporting, history, tag = [], self._effects.history, message.tag
        if isinstance(message, Invitation):
            reporting = [sensor.index for sensor in sensors if sensor.can_join(now_us, message)]
            for index in reporting:
                self._detect_depletion(index, now_us, tag.base_version, list_repeats(index, tag))
            sensors = [sensor for sensor in sensors if sensor.index not in self._depleted]
        row_count = len(history)
        reply = deliver_message(self._environment, sensors, now_us, message)
        for row in history[row_count:]:
            if isinstance(row, StepSent) and any(counts := list_repeats(row.sensor, tag)[row.step]):
                history.append(FramesRepeated(now_us, row.sensor, *counts))
        self.apply_history(history[row_count:])
        if isinstance(reply, FrontWeights):
            reporting = list(reply.attachments)
            for index in reporting:
                self._detect_depletion(index, now_us, tag.base_version, [])
        if not reporting:
            return reply
        levels = {sensor: self._get_level(sensor) for sensor in reporting}
        return replace(reply or Activations({}, tag), battery_levels=levels)

    def _get_level(self, sensor: int) -> float:
        """Return the remaining fraction of the charge. Only a depleted battery has 0."""
        level = 1 - self._spent_nj.get(sensor, 0.0) / self._capacity_nj
        return 0.0 if sensor in self._depleted else max(level, sys.float_info.min)

    def _detect_depletion(
        self, sensor: int, now_us: int, base_version: int, repeats: list[tuple[int, int]]
    ) -> None:
        """Deplete `sensor` if it cannot pay for a round with the repeated bytes `repeats`."""
        cost_nj = compute_round_costs(self._environment, base_version).round_nj
        cost_nj += sum(
            compute_radio_nj(self._environment.scenario.energy, *item) for item in repeats
        )
        is_short = self._spent_nj.get(sensor, 0.0) > self._capacity_nj - cost_nj
        if is_short and sensor not in self._depleted:
            self._depleted.add(sensor)
            self._effects.history.append(BatteryDepleted(now_us, sensor))

"""The sensors' batteries, with `energy.deplete_batteries`.

A sensor pays for each step's arithmetic, and for each message that it accepts or transmits, with its repeated frames. It joins a
round only if it can pay for all of it, so a battery ends no open step. The charge is a function of the sensor's history, which outlives a crash.

Without a panel, a sensor that cannot pay is depleted for good. With one, it joins whenever it has
a round's mean cost, and repeats beyond the mean leave it in debt.
"""

import sys
from collections.abc import Iterable

from msgspec.structs import replace

from orbitsplit.fleet.power import CHARGE_PERIOD_US
from orbitsplit.protocol.context import Environment
from orbitsplit.protocol.training.effects import TrainingEffects
from orbitsplit.protocol.training.round_costs import (
    RoundCosts,
    compute_radio_nj,
    is_short,
    list_round_costs,
)
from orbitsplit.protocol.training.sensor import Sensor, deliver_message
from orbitsplit.protocol.training.steps import (
    Activations,
    ArrivalTimes,
    FromSensor,
    FrontWeights,
    Invitation,
    RepeatedBytes,
    StepTag,
    ToSensor,
    get_message_index,
)
from orbitsplit.records.events import (
    ActivationsUnsent,
    BatteryDepleted,
    FramesRepeated,
    FrontReturned,
    Row,
    StepApplied,
    StepSent,
)


class Batteries:
    """Those of one group of sensors."""

    def __init__(self, environment: Environment, effects: TrainingEffects) -> None:
        self._environment = environment
        self._effects = effects
        self._deficits_nj: dict[int, float] = {}  # by sensor: what it lacks of its capacity
        self._periods: dict[int, int] = {}  # likewise: the charge periods that this includes
        self._depleted: set[int] = set()
        self._applied_row_count = 0  # of `effects.history`
        self._costs = (0, list_round_costs(environment, 0))  # of the last base version

    def apply_history(self, rows: Iterable[Row]) -> None:
        energy, get_costs = self._environment.scenario.energy, self._get_costs
        deficits_nj, periods = self._deficits_nj, self._periods
        has_flows = self._environment.power.has_flows
        for row in rows:
            if isinstance(row, StepSent):
                costs = get_costs(row.base_version, row.sensor)
                cost_nj = costs.compute_nj + costs.activations_nj
                cost_nj += 0 if row.step else costs.invitation_nj
            elif isinstance(row, StepApplied):
                costs = get_costs(row.base_version, row.sensor)
                phase = self._environment.get_phase(row.base_version)
                is_last = (
                    not phase.scenario.has_varying_steps()
                    and row.step + 1 == phase.get_step_count(row.sensor, row.time_us)
                )
                cost_nj = costs.gradient_nj + (costs.front_weights_nj if is_last else 0)
            elif isinstance(row, FrontReturned):
                cost_nj = get_costs(row.base_version, row.sensor).front_weights_nj
            elif isinstance(row, FramesRepeated):
                cost_nj = compute_radio_nj(energy, row.received_byte_count, row.sent_byte_count)
            elif isinstance(row, ActivationsUnsent):
                cost_nj = -get_costs(row.base_version, row.sensor).activations_nj
                cost_nj -= compute_radio_nj(energy, 0, row.repeated_byte_count)
            else:
                if isinstance(row, BatteryDepleted):
                    self._depleted.add(row.sensor)
                continue
            sensor = row.sensor
            if has_flows and (period := row.time_us // CHARGE_PERIOD_US) > periods.get(sensor, 0):
                deficits_nj[sensor] = self._compute_deficit_nj(sensor, row.time_us)
                periods[sensor] = period
            deficits_nj[sensor] = deficits_nj.get(sensor, 0.0) + cost_nj

    def release_history(self) -> None:
        """Apply the rest of `effects.history`, which the caller then clears."""
        self._apply_new_rows()
        self._applied_row_count = 0

    def deliver_message(
        self,
        sensors: list[Sensor],
        message: ToSensor,
        times_us: ArrivalTimes,
        repeated_bytes: RepeatedBytes,
    ) -> FromSensor | None:
        """Like `deliver_message`. The replies to an invitation and to a last gradient have levels."""
        reporting, tag = [], message.tag
        if isinstance(message, Invitation):
            reporting = [
                sensor.index
                for sensor in sensors
                if sensor.can_join(times_us[sensor.index], message)
            ]
            short_sensors = self._detect_depletions(reporting, times_us, tag, repeated_bytes)
            sensors = [
                sensor
                for sensor in sensors
                if sensor.index not in self._depleted and sensor.index not in short_sensors
            ]
        reply = deliver_message(self._environment, sensors, message, times_us, repeated_bytes)
        if isinstance(reply, FrontWeights):
            reporting = list(reply.attachments)
            self._detect_depletions(reporting, times_us, tag, {})
        if not reporting:
            return reply
        self._apply_new_rows()
        levels = {sensor: self._get_level(sensor, times_us[sensor]) for sensor in reporting}
        return replace(reply or Activations({}, tag), battery_levels=levels)

    def list_short_sensors(
        self,
        sensors: list[int],
        times_us: ArrivalTimes,
        tag: StepTag,
        repeated_bytes: RepeatedBytes,
    ) -> list[int]:
        """Return those of `sensors` that cannot pay for the round of `tag`, with its repeated frames."""
        self._apply_new_rows()
        short_sensors = []
        phase, power = self._environment.get_phase(tag.base_version), self._environment.power
        front_index = get_message_index(FrontWeights({}, tag), self._environment)
        for sensor in sensors:
            step_count = phase.get_step_count(sensor, tag.invited_us)
            cost_nj = self._get_costs(tag.base_version, sensor).compute_required_nj(step_count)
            if (counts := repeated_bytes.get(sensor)) and not power.has_panel.item(sensor):
                for step in range(step_count + 1):
                    reply_index = front_index if step == step_count else 2 * step + 1
                    byte_counts = counts.get(2 * step, 0), counts.get(reply_index, 0)
                    cost_nj += compute_radio_nj(self._environment.scenario.energy, *byte_counts)
            deficit_nj = self._compute_deficit_nj(sensor, times_us[sensor])
            if (
                is_short(deficit_nj, power.capacities_nj.item(sensor), cost_nj)
                or sensor in self._depleted
            ):
                short_sensors.append(sensor)
        return short_sensors

    def _get_costs(self, base_version: int, sensor: int) -> RoundCosts:
        if base_version != self._costs[0]:
            self._costs = (base_version, list_round_costs(self._environment, base_version))
        return self._costs[1][self._environment.sensors.type_index.item(sensor)]

    def _apply_new_rows(self) -> None:
        history = self._effects.history
        self.apply_history(history[self._applied_row_count :])
        self._applied_row_count = len(history)

    def _compute_deficit_nj(self, sensor: int, time_us: int) -> float:
        power, deficit_nj = self._environment.power, self._deficits_nj.get(sensor, 0.0)
        period, end = self._periods.get(sensor, 0), power.get_period(time_us)
        return (
            power.settle_deficit_nj(sensor, deficit_nj, period, end) if period < end else deficit_nj
        )

    def _get_level(self, sensor: int, time_us: int) -> float:
        """Return the remaining fraction of the charge. Without a panel, only a depleted one has 0."""
        power = self._environment.power
        level = 1 - self._compute_deficit_nj(sensor, time_us) / power.capacities_nj.item(sensor)
        if power.has_panel.item(sensor):
            return level
        return 0.0 if sensor in self._depleted else max(level, sys.float_info.min)

    def _detect_depletions(
        self,
        sensors: list[int],
        times_us: ArrivalTimes,
        tag: StepTag,
        repeated_bytes: RepeatedBytes,
    ) -> list[int]:
        """Return the result of `list_short_sensors`."""
        short_sensors = self.list_short_sensors(sensors, times_us, tag, repeated_bytes)
        for sensor in short_sensors:
            if not (sensor in self._depleted or self._environment.power.has_panel.item(sensor)):
                self._depleted.add(sensor)
                self._effects.history.append(BatteryDepleted(times_us[sensor], sensor))
        return short_sensors

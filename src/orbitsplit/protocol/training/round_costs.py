"""The energy that a round costs a sensor."""

from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from orbitsplit.errors import InputError
from orbitsplit.fleet.power import WATT_HOUR_NJ
from orbitsplit.protocol.context import Environment
from orbitsplit.protocol.training.steps import measure_round_messages
from orbitsplit.scenario.sections.energy import Energy


class RoundCosts(NamedTuple):
    """What one sensor spends on each message, and on a step's arithmetic."""

    invitation_nj: float
    activations_nj: float
    gradient_nj: float
    front_weights_nj: float
    compute_nj: float
    repeat_fraction: (
        float  # of the messages' cost, which a sensor with a panel reserves for repeats
    )

    def compute_required_nj(self, step_count: Any) -> Any:
        """Return the least charge with which a sensor joins. `step_count` may be an array."""
        step_nj = self.compute_nj + self.activations_nj + self.gradient_nj
        round_nj = self.invitation_nj + step_count * step_nj + self.front_weights_nj
        return round_nj + self.repeat_fraction * (round_nj - step_count * self.compute_nj)


def is_short(deficit_nj: Any, capacity_nj: Any, required_nj: Any) -> Any:
    """Return whether a battery is empty or lacks `required_nj`. The arguments may be arrays."""
    return (deficit_nj > capacity_nj - required_nj) | (deficit_nj >= capacity_nj)


def compute_radio_nj(energy: Energy, received_byte_count: int, sent_byte_count: int) -> float:
    received_nj = received_byte_count * energy.receive_nj_per_bit
    return 8 * (received_nj + sent_byte_count * energy.transmit_nj_per_bit)


def list_round_costs(environment: Environment, base_version: int) -> list[RoundCosts]:
    """Return the costs by sensor type."""
    phase, energy = environment.get_phase(base_version), environment.scenario.energy
    loss_fraction = phase.scenario.links.get_max_sensor_loss_fraction()
    return [
        RoundCosts(
            compute_radio_nj(energy, sizes.invitation, 0),
            compute_radio_nj(energy, 0, sizes.activations),
            compute_radio_nj(energy, sizes.gradient, 0),
            compute_radio_nj(energy, 0, sizes.front_weights),
            costs.step_flop_count * energy.compute_nj_per_flop,
            loss_fraction / (1 - loss_fraction) if solar_mw else 0,
        )
        for sizes, costs, solar_mw in zip(
            measure_round_messages(environment, base_version),
            phase.learner.sensor_costs,
            environment.scenario.list_solar_mw(),
            strict=True,
        )
    ]


def compute_required_charges_nj(
    environment: Environment, base_version: int, step_counts: Any, sensors: Any = slice(None)
) -> NDArray[np.float64]:
    """Return the least charge with which each of `sensors` joins a round of its `step_counts`."""
    columns = np.array(list_round_costs(environment, base_version), np.float64).T
    costs = RoundCosts(*columns[:, environment.sensors.type_index[sensors]])
    return np.asarray(costs.compute_required_nj(step_counts))


def check_battery_capacity(environment: Environment) -> None:
    scenario = environment.scenario
    if scenario.energy.deplete_batteries:
        forks = scenario.before_fork if scenario.runtime.strict_inputs else ()
        for version in (0, *(fork.version for fork in forks)):
            _check_phase_capacity(environment, version)


def _check_phase_capacity(environment: Environment, version: int) -> None:
    clip_counts, own_wh = environment.partition.clip_counts, environment.sensors.battery_wh
    step_counts = environment.get_phase(version).scenario.training.count_steps(clip_counts)
    required_nj = compute_required_charges_nj(environment, version, step_counts)
    missing_nj = np.where(clip_counts, required_nj - environment.power.capacities_nj, 0)
    if missing_nj[sensor := int(missing_nj.argmax())] > 0:
        setting = f"energy.battery_wh = {environment.scenario.energy.battery_wh:g}"
        settings, index = environment.scenario.sensors, environment.sensors.type_index[sensor]
        if own_wh is not None and own_wh[sensor] == settings.list_types()[index].battery_wh:
            setting = f"sensors.types[{index}].battery_wh = {own_wh[sensor]:g}"
        elif own_wh is not None and not np.isnan(own_wh[sensor]):
            setting = f"{settings.path}: battery_wh = {own_wh[sensor]:g}"
        raise InputError(
            f"{setting} is below the {required_nj[sensor] / WATT_HOUR_NJ:.3g} Wh "
            f"that one round costs sensor-{sensor}"
        )

"""What a relay knows of its sensors' batteries: their last reports, and the flows since.

A sensor may have trained elsewhere since its report, so a forecast can only be too high. That
sensor then declines its invitation, with a new report.
"""

from collections.abc import Mapping

from orbitsplit.protocol.context import Environment
from orbitsplit.protocol.training.round_costs import is_short, list_round_costs
from orbitsplit.records.events import BatteriesReported

SHORTFALL_TOLERANCE = 0.001  # for the rounding of the charges
Reports = dict[int, tuple[int, float]]  # by sensor: a time and its level


class BatteryReports:
    def __init__(self, environment: Environment, relay: int) -> None:
        self._environment = environment
        self._relay = relay
        self._levels: dict[int, float] = {}  # by sensor, as last reported
        self._forecasts: dict[int, tuple[int, float]] = {}  # by sensor: a period, and its deficit
        self._new_reports: Reports = {}
        self.shortfall_nj = 0.0  # at the last estimate, the least that a sensor lacked for a round

    def add_report(self, row: BatteriesReported) -> None:
        power = self._environment.power
        period = power.get_period(row.time_us)
        for sensor, level in zip(row.sensors, row.levels, strict=True):
            if power.has_flows:
                self._forecasts[sensor] = (period, (1 - level) * power.capacities_nj.item(sensor))
            else:
                self._levels[sensor] = level
            if power.has_flows or not level:
                self._new_reports[sensor] = (row.time_us, level)

    def take_new_reports(self) -> Reports:
        """Return those since the last call that can change whether a sensor counts as depleted."""
        reports, self._new_reports = self._new_reports, {}
        return reports

    def estimate_levels(self, now_us: int, base_version: int) -> Mapping[int, float]:
        """Return 0 for a sensor that cannot pay for a round. An absent one counts as full.

        `now_us` never falls between calls.
        """
        environment = self._environment
        if not environment.scenario.has_energy_flows():
            return self._levels
        phase, power, forecasts = (
            environment.get_phase(base_version),
            environment.power,
            self._forecasts,
        )
        costs, end = list_round_costs(environment, base_version), power.get_period(now_us)
        step_count, get_type_index = phase.get_step_count(0, now_us), phase.sensors.type_index.item
        usual_nj = [item.compute_required_nj(step_count) for item in costs]  # by type
        levels, shortfalls_nj = {}, []
        for sensor in environment.mobility.list_attached(self._relay, now_us):
            period, deficit_nj = forecasts.get(sensor, (0, 0.0))
            if period < end:
                deficit_nj = power.settle_deficit_nj(sensor, deficit_nj, period, end)
                forecasts[sensor] = (end, deficit_nj)
            required_nj = usual_nj[type_index := get_type_index(sensor)]
            if phase.scenario.training.local_epochs:
                step_count = phase.get_step_count(sensor, now_us)
                required_nj = costs[type_index].compute_required_nj(step_count)
            capacity_nj = power.capacities_nj.item(sensor)
            can_pay = not is_short(deficit_nj, capacity_nj, required_nj)
            levels[sensor] = 1 - deficit_nj / capacity_nj if can_pay else 0.0
            shortfalls_nj.append(deficit_nj + required_nj - capacity_nj)
        self.shortfall_nj = max(min(shortfalls_nj, default=0) * (1 - SHORTFALL_TOLERANCE), 0)
        return levels

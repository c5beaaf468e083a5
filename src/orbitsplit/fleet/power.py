"""The capacity of each sensor's battery, and what it gains or loses between rounds.

Idle drain and solar charge are settled at the end of each *charge period*. So every process that
knows one of a battery's levels, and its spending since, computes the same later ones.
"""

import functools
from array import array
from collections.abc import Sequence
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from orbitsplit.fleet.geodesy import FloatArray, IntArray
from orbitsplit.fleet.sensor_types import TypeIndices
from orbitsplit.fleet.solar import SOLAR_CONSTANT_W_M2, Sunlight
from orbitsplit.scenario import Scenario
from orbitsplit.units import NEVER_US, SECOND_US, WATT_HOUR_J

CHARGE_PERIOD_S = 300
CHARGE_PERIOD_US = CHARGE_PERIOD_S * SECOND_US
BLOCK_PERIOD_COUNT = 288  # one day
FORECAST_PERIOD_COUNT = 366 * BLOCK_PERIOD_COUNT  # A panel that fails for a year always will.
WATT_HOUR_NJ = WATT_HOUR_J * 1e9
_Site = tuple[int, float]  # a relay, and the mW of a panel there


class _Flows(NamedTuple):
    idle_mw: float
    sunlight: Sunlight

    def compute_gains_nj(self, block: int, relays: IntArray, solar_mw: FloatArray) -> FloatArray:
        """Return by site the net gain in each period of `block`."""
        starts_s = list_period_starts_s(block)
        irradiance = self.sunlight.compute_means_w_m2(relays, starts_s, CHARGE_PERIOD_S)
        return (solar_mw[:, None] * irradiance / 1000 - self.idle_mw) * (CHARGE_PERIOD_S * 1e6)


def list_period_starts_s(block: int) -> FloatArray:
    periods = block * BLOCK_PERIOD_COUNT + np.arange(BLOCK_PERIOD_COUNT, dtype=np.float64)
    return periods * CHARGE_PERIOD_S


@functools.lru_cache(maxsize=8192)
def _list_site_gains_nj(flows: _Flows, site: _Site, block: int) -> Sequence[float]:
    return array(
        "d", flows.compute_gains_nj(block, np.array(site[:1]), np.array(site[1:])).tobytes()
    )


class PowerSupply:
    """A *deficit* is what a battery lacks of its capacity. A panel has the sunlight of its sensor's home relay."""

    def __init__(
        self,
        scenario: Scenario,
        sunlight: Sunlight,
        home_relay: NDArray[np.int64],
        battery_wh: FloatArray | None,
        type_index: TypeIndices,
    ) -> None:
        """`battery_wh` is by sensor, and NaN for the scenario's value."""
        energy = scenario.energy
        own_wh = np.full(len(home_relay), np.nan) if battery_wh is None else battery_wh
        self.capacities_nj = np.where(np.isnan(own_wh), energy.battery_wh, own_wh) * WATT_HOUR_NJ
        self.has_flows = scenario.has_energy_flows()
        powers_mw, power_indices = np.unique(scenario.list_solar_mw(), return_inverse=True)
        self.has_panel: NDArray[np.bool_] = (powers_mw > 0)[power_indices][type_index]  # by sensor
        self.has_panels = bool(self.has_panel.any())
        self._flows = _Flows(energy.idle_mw or 0, sunlight)
        relays = range(home_relay.max(initial=0) + 1)
        self._sites: list[_Site] = [(relay, mw) for mw in powers_mw.tolist() for relay in relays]
        self._site_columns = tuple(map(np.array, zip(*self._sites, strict=True)))
        site_offsets = len(relays) * power_indices[type_index]
        self._site_indices: NDArray[np.int64] = home_relay + site_offsets  # by sensor
        self._block = (
            -1,
            np.zeros(0),
        )  # the last that was used, with its gains by site and period

    def get_period(self, time_us: int) -> int:
        """Return how many periods have been settled by `time_us`. Without flows, none ever is."""
        return time_us // CHARGE_PERIOD_US if self.has_flows else 0

    def settle_deficit_nj(self, sensor: int, deficit_nj: float, period: int, end: int) -> float:
        """Return the deficit after the periods from `period` to before `end`."""
        capacity_nj, site = self.capacities_nj.item(sensor), self._get_site(sensor)
        while period < end:
            block, first = divmod(period, BLOCK_PERIOD_COUNT)
            gains_nj = _list_site_gains_nj(self._flows, site, block)[first : first + end - period]
            period += len(gains_nj)
            for gain_nj in gains_nj:
                if gain_nj >= 0:
                    deficit_nj = deficit_nj - gain_nj if deficit_nj > gain_nj else 0.0
                elif deficit_nj < capacity_nj:  # An empty battery loses nothing.
                    deficit_nj = min(deficit_nj - gain_nj, capacity_nj)
        return deficit_nj

    def settle_deficits_nj(self, deficits_nj: FloatArray, period: int) -> FloatArray:
        """Like `settle_deficit_nj`, for all sensors and one period."""
        block, index = divmod(period, BLOCK_PERIOD_COUNT)
        if block != self._block[0]:
            self._block = (block, self._flows.compute_gains_nj(block, *self._site_columns))
        gains_nj = self._block[1][:, index][self._site_indices]
        return np.clip(deficits_nj - gains_nj, 0, np.maximum(deficits_nj, self.capacities_nj))

    def sum_daily_gains_nj(self, day: int) -> FloatArray:
        """Return by sensor the net gain of a battery that is never full or empty."""
        gains_nj: FloatArray = self._flows.compute_gains_nj(day, *self._site_columns).sum(axis=1)
        return gains_nj[self._site_indices]

    def find_next_gain_us(self, sensors: Sequence[int], time_us: int, min_nj: float) -> int:
        """Return when one of `sensors` can have gained over `min_nj`, or a day later at most."""
        period = self.get_period(time_us)
        end = period + BLOCK_PERIOD_COUNT
        for site in set(map(self._get_site, sensors)):
            total_nj = 0.0
            for later in range(period, end):
                block, index = divmod(later, BLOCK_PERIOD_COUNT)
                total_nj += max(_list_site_gains_nj(self._flows, site, block)[index], 0)
                if total_nj > min_nj:
                    end = later + 1
                    break
        return end * CHARGE_PERIOD_US

    def forecast_recharge_us(
        self,
        sensors: NDArray[np.int64],
        deficits_nj: FloatArray,
        required_nj: FloatArray,
        period: int,
    ) -> int:
        """Return when the first of `sensors`, which all lack it, has `required_nj`, or NEVER_US."""
        fits = (required_nj <= self.capacities_nj[sensors]) & self.has_panel[sensors]
        if not fits.any():
            return NEVER_US
        charges_nj = self.capacities_nj[sensors] - deficits_nj
        periods = range(period, period + FORECAST_PERIOD_COUNT)
        end = self.find_recharge_period(sensors[fits], charges_nj[fits], required_nj[fits], periods)
        return NEVER_US if end is None else end * CHARGE_PERIOD_US

    def find_recharge_period(
        self,
        sensors: NDArray[np.int64],
        charges_nj: FloatArray,
        required_nj: FloatArray,
        periods: range,
    ) -> int | None:
        """Return the end of the first of `periods` after which one of `sensors` has `required_nj`."""
        if self._site_columns[1].max() * SOLAR_CONSTANT_W_M2 / 1000 < self._flows.idle_mw:
            return None  # No period has a gain, so a year of orbits need not be propagated.
        # Either a battery gains what it lacks now, or it runs empty and then gains all that it needs.
        limits_nj = np.full((2, len(self._sites)), np.inf)
        gains = (required_nj - charges_nj, required_nj - np.minimum(charges_nj, 0))
        for row, values in zip(limits_nj, gains, strict=True):
            np.minimum.at(row, self._site_indices[sensors], values)
        totals_nj = lowest_nj = np.zeros((len(self._sites), 1))
        period = periods.start
        while period < periods.stop:
            block, first = divmod(period, BLOCK_PERIOD_COUNT)
            gains_nj = self._flows.compute_gains_nj(block, *self._site_columns)[:, first:]
            totals_nj = totals_nj[:, -1:] + np.cumsum(gains_nj, axis=1)
            lowest_nj = np.minimum(lowest_nj[:, -1:], np.minimum.accumulate(totals_nj, axis=1))
            is_charged = (totals_nj > limits_nj[0, :, None]) | (
                totals_nj - lowest_nj > limits_nj[1, :, None]
            )
            if (is_any := is_charged.any(axis=0)).any():
                return period + int(is_any.argmax()) + 1
            period += gains_nj.shape[1]
        return None

    def _get_site(self, sensor: int) -> _Site:
        return self._sites[self._site_indices.item(sensor)]

"""The sensors' home relays, link rates, compute times, duty cycles and capacities."""

from dataclasses import dataclass
from pathlib import Path

import numpy as np
from numpy.typing import NDArray

from orbitsplit.attributes import InlineAttributes
from orbitsplit.errors import InputError
from orbitsplit.fleet.columns import check_column, get_index_column, read_node_table
from orbitsplit.fleet.relays import Relays
from orbitsplit.scenario import Scenario
from orbitsplit.scenario.sections.energy import MAX_BATTERY_WH
from orbitsplit.scenario.sections.sensors import MAX_DURATION_S
from orbitsplit.tables.reader_rules import get_reader_rules
from orbitsplit.units import NEVER_US, SECOND_US

MAX_SENSOR_COUNT = 10_000_000

_TRAIT_RANGES = {
    "sensor_step_s": (0.0, 1e6),
    "sensor_kbit_s": (1e-3, 1e9),
    "awake_fraction": (0.0, 1.0),
    "duty_period_s": (1.0, MAX_DURATION_S),
    "wake_time_s": (0.0, MAX_DURATION_S),
    "battery_wh": (1e-12, MAX_BATTERY_WH),
}


@dataclass(frozen=True, eq=False)
class Sensors(InlineAttributes):
    """Arrays indexed by sensor. Sensors are numbered in the order of their home relays."""

    count: int
    home_relay: NDArray[np.int64]
    kbit_s: NDArray[np.float64]
    step_us: NDArray[np.int64]
    duty_period_us: NDArray[np.int64]
    wake_time_us: NDArray[np.int64]
    awake_us: NDArray[np.int64]
    has_duty_cycle: bool
    battery_wh: NDArray[np.float64] | None = None  # NaN for `energy.battery_wh`

    def is_awake(self, sensor: int, time_us: int) -> bool:
        """Return whether `time_us` is within `awake_us` after one of the sensor's wake times."""
        if not self.has_duty_cycle:
            return True
        phase_us = (time_us - self.wake_time_us.item(sensor)) % self.duty_period_us.item(sensor)
        return phase_us < self.awake_us.item(sensor)

    def compute_phases_us(
        self, sensors: NDArray[np.int64], times_us: NDArray[np.int64]
    ) -> NDArray[np.int64]:
        """Return for how long before `times_us` each of `sensors` last woke."""
        return (times_us - self.wake_time_us[sensors]) % self.duty_period_us[sensors]

    def find_next_wake_us(self, sensor: int, time_us: int) -> int:
        """Return the first time after `time_us` at which the sensor wakes, or NEVER_US."""
        period_us = self.duty_period_us.item(sensor)
        if not 0 < self.awake_us.item(sensor) < period_us:
            return NEVER_US
        return time_us + period_us - (time_us - self.wake_time_us.item(sensor)) % period_us

    def find_next_sleep_us(self, sensor: int, time_us: int) -> int:
        """Return the first time from `time_us` on at which the sensor sleeps, or NEVER_US."""
        period_us, awake_us = self.duty_period_us.item(sensor), self.awake_us.item(sensor)
        if not self.has_duty_cycle or awake_us >= period_us:
            return NEVER_US
        return time_us + max(awake_us - (time_us - self.wake_time_us.item(sensor)) % period_us, 0)


def build_sensors(scenario: Scenario, relays: Relays, derived_step_s: float = 0.0) -> Sensors:
    """Draw each sensor's traits, then apply `sensors.path`.

    `derived_step_s` is the median step time if `training.sensor_step_s` is absent.
    """
    count = int(relays.sensor_count.sum())
    if not 1 <= count <= MAX_SENSOR_COUNT:
        raise InputError(
            f"the fleet has {count} sensors; fleet.sensors_per_relay and the relays' sensor counts "
            f"must total between 1 and {MAX_SENSOR_COUNT}"
        )
    home_relay = np.repeat(np.arange(relays.count), relays.sensor_count)
    settings = scenario.sensors
    generator = np.random.default_rng([scenario.seed, *b"sensor traits"])
    step_factors, rate_factors = generator.standard_normal((2, count))
    step_s = scenario.training.sensor_step_s
    traits = {
        "sensor_step_s": (derived_step_s if step_s is None else step_s)
        * np.exp(settings.step_time_sigma * step_factors),
        "sensor_kbit_s": relays.sensor_kbit_s[home_relay]
        * np.exp(settings.rate_sigma * rate_factors),
        "awake_fraction": np.full(count, settings.awake_fraction, dtype=np.float64),
        "duty_period_s": np.full(count, settings.duty_period_s, dtype=np.float64),
        "wake_time_s": np.full(count, np.nan),
        "battery_wh": np.full(count, np.nan),
    }
    if settings.path is not None:
        with scenario.runtime.use_reader_rules():
            _apply_trait_file(Path(settings.path), traits, count)
    period_s, wake_time_s = traits["duty_period_s"], traits["wake_time_s"]
    wake_time_s = np.where(np.isnan(wake_time_s), generator.random(count) * period_s, wake_time_s)
    return Sensors(
        count=count,
        home_relay=home_relay,
        kbit_s=traits["sensor_kbit_s"],
        step_us=_convert_to_microseconds(traits["sensor_step_s"]),
        duty_period_us=_convert_to_microseconds(period_s),
        wake_time_us=_convert_to_microseconds(wake_time_s),
        awake_us=_convert_to_microseconds(traits["awake_fraction"] * period_s),
        has_duty_cycle=bool((traits["awake_fraction"] < 1).any()),
        battery_wh=None if np.isnan(traits["battery_wh"]).all() else traits["battery_wh"],
    )


def _convert_to_microseconds(seconds: NDArray[np.float64]) -> NDArray[np.int64]:
    return np.rint(seconds * SECOND_US).astype(np.int64)


def _apply_trait_file(path: Path, traits: dict[str, NDArray[np.float64]], count: int) -> None:
    optional = dict.fromkeys(_TRAIT_RANGES, float)
    if get_reader_rules().format_version < 5:
        del optional["battery_wh"]
    table = read_node_table(path, {"sensor": int}, optional)
    columns = [column for column in _TRAIT_RANGES if column in table]
    if not columns:
        raise InputError(f"{path}: the header has none of the columns {', '.join(_TRAIT_RANGES)}")
    sensors = get_index_column(table, "sensor", count)
    is_first = np.zeros(table.row_count, dtype=bool)
    is_first[np.unique(sensors, return_index=True)[1]] = True
    check_column(table, "sensor", is_first, "is already on an earlier line")
    for column in columns:
        values = table[column]
        low, high = _TRAIT_RANGES[column]
        is_blank = np.isnan(values)
        is_valid = is_blank | ((values >= low) & (values <= high))
        check_column(table, column, is_valid, f"must be between {low:g} and {high:g}")
        traits[column][sensors[~is_blank]] = values[~is_blank]

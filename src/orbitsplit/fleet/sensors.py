"""The sensors' home relays, types, link rates, compute times, duty cycles and capacities."""

from collections.abc import Sequence
from dataclasses import dataclass
from pathlib import Path

import numpy as np
from numpy.typing import NDArray

from orbitsplit.attributes import InlineAttributes
from orbitsplit.errors import InputError
from orbitsplit.fleet.columns import check_column, get_index_column, read_node_table
from orbitsplit.fleet.relays import Relays
from orbitsplit.fleet.sensor_types import TypeIndices, assign_types
from orbitsplit.scenario import Scenario
from orbitsplit.scenario.sections.energy import MAX_BATTERY_WH
from orbitsplit.scenario.sections.learning import MAX_STEP_S
from orbitsplit.scenario.sections.sensors import MAX_DURATION_S
from orbitsplit.tables.parser import Table
from orbitsplit.tables.reader_rules import get_reader_rules
from orbitsplit.units import NEVER_US, SECOND_US

MAX_SENSOR_COUNT = 10_000_000

_TRAIT_RANGES = {
    "sensor_step_s": (0.0, MAX_STEP_S),
    "sensor_mflop_s": (1e-6, 1e15),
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
    type_index: TypeIndices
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


def build_sensors(
    scenario: Scenario,
    relays: Relays,
    step_times_s: Sequence[float] = (),
    step_flop_counts: Sequence[int] = (),
) -> Sensors:
    """Draw each sensor's traits around those of its type, then apply `sensors.path`.

    `step_times_s` and `step_flop_counts` are by type. Without them, the step times are provisional.
    """
    count = int(relays.sensor_count.sum())
    if not 1 <= count <= MAX_SENSOR_COUNT:
        raise InputError(
            f"the fleet has {count} sensors; fleet.sensors_per_relay and the relays' sensor counts "
            f"must total between 1 and {MAX_SENSOR_COUNT}"
        )
    home_relay = np.repeat(np.arange(relays.count), relays.sensor_count)
    settings, types = scenario.sensors, scenario.sensors.list_types()
    table = _read_trait_file(scenario, count)
    type_index = assign_types(settings, relays.sensor_count, table)

    def expand_values(values: Sequence[float | None]) -> NDArray[np.float64]:
        """Return each sensor's item of `values`, which are by type. None becomes NaN."""
        return np.array(values, np.float64)[type_index]

    generator = np.random.default_rng([scenario.seed, *b"sensor traits"])
    step_factors, rate_factors = generator.standard_normal((2, count))
    step_s = expand_values(step_times_s or [scenario.training.sensor_step_s or 0] * len(types))
    kbit_s = expand_values([item.kbit_s for item in types])
    kbit_s = np.where(np.isnan(kbit_s), relays.sensor_kbit_s[home_relay], kbit_s)
    traits = {
        "sensor_step_s": step_s * np.exp(settings.step_time_sigma * step_factors),
        "sensor_mflop_s": np.full(count, np.nan),
        "sensor_kbit_s": kbit_s * np.exp(settings.rate_sigma * rate_factors),
        "awake_fraction": np.full(count, settings.awake_fraction, dtype=np.float64),
        "duty_period_s": np.full(count, settings.duty_period_s, dtype=np.float64),
        "wake_time_s": np.full(count, np.nan),
        "battery_wh": expand_values([item.battery_wh for item in types]),
    }
    if table is not None:
        _apply_traits(table, traits)
        if "sensor_mflop_s" in table and step_flop_counts:
            own_s = expand_values(step_flop_counts) / 1e6 / traits["sensor_mflop_s"]
            requirement = f"gives a step of over {MAX_STEP_S:,.0f} s"
            check_column(
                table, "sensor_mflop_s", ~(own_s > MAX_STEP_S)[table["sensor"]], requirement
            )
            np.copyto(traits["sensor_step_s"], own_s, where=~np.isnan(own_s))
    period_s, wake_time_s = traits["duty_period_s"], traits["wake_time_s"]
    wake_time_s = np.where(np.isnan(wake_time_s), generator.random(count) * period_s, wake_time_s)
    return Sensors(
        count=count,
        home_relay=home_relay,
        type_index=type_index,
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


def _read_trait_file(scenario: Scenario, count: int) -> Table | None:
    """Return the table of `sensors.path`, in which each of `count` sensors has at most one row."""
    if scenario.sensors.path is None:
        return None
    path = Path(scenario.sensors.path)
    optional: dict[str, type] = dict.fromkeys(_TRAIT_RANGES, float)
    if scenario.sensors.types:
        optional["type"] = str
    with scenario.runtime.use_reader_rules():
        if get_reader_rules().format_version < 5:
            del optional["battery_wh"]
        table = read_node_table(path, {"sensor": int}, optional)
    if not any(column in table for column in optional):
        hint = "" if scenario.sensors.types else "; a column type requires [[sensors.types]]"
        raise InputError(f"{path}: the header has none of the columns {', '.join(optional)}{hint}")
    is_first = np.zeros(table.row_count, dtype=bool)
    is_first[np.unique(get_index_column(table, "sensor", count), return_index=True)[1]] = True
    check_column(table, "sensor", is_first, "is already on an earlier line")
    if "sensor_step_s" in table and "sensor_mflop_s" in table:
        is_valid = np.isnan(table["sensor_step_s"]) | np.isnan(table["sensor_mflop_s"])
        check_column(table, "sensor_mflop_s", is_valid, "has no effect beside sensor_step_s")
    return table


def _apply_traits(table: Table, traits: dict[str, NDArray[np.float64]]) -> None:
    for column, (low, high) in _TRAIT_RANGES.items():
        if column in table:
            values = table[column]
            is_blank = np.isnan(values)
            is_valid = is_blank | ((values >= low) & (values <= high))
            check_column(table, column, is_valid, f"must be between {low:g} and {high:g}")
            traits[column][table["sensor"][~is_blank]] = values[~is_blank]

"""Whether a CSV file gives every relay or sensor its own value, so that a key reaches no node.

An invalid file counts as incomplete here; `orbitsplit.fleet` reports its error.
"""

import functools
import math
import os
from typing import TYPE_CHECKING

from orbitsplit.errors import InputError
from orbitsplit.scenario.schema import Scenario
from orbitsplit.tables.names import normalize_name
from orbitsplit.tables.reader_rules import ReaderRules, use_reader_rules

if TYPE_CHECKING:
    from orbitsplit.tables.parser import Table


def is_set_for_every_relay(scenario: Scenario, column: str, region_key: str) -> bool:
    """Return whether each relay has `column` in its row, or `region_key` in its region."""
    values = _list_relay_values(scenario, column, region_key)
    return bool(values) and None not in values


def is_set_in_region_rows(scenario: Scenario, column: str, region_name: str) -> bool:
    """Return whether each relay of the region has `column` in its row."""
    key = normalize_name(region_name)
    values = [value for region, value in _list_relay_cells(scenario, column) if region == key]
    return bool(values) and None not in values


def is_set_for_every_sensor(scenario: Scenario, column: str) -> bool:
    table = _read_column(scenario, scenario.sensors.path, "sensor", column)
    if table is None or column not in table:
        return False
    counts = _list_relay_values(scenario, "sensor_count", "sensors_per_relay")
    sensor_count = sum(count or scenario.fleet.sensors_per_relay for count in counts)
    return bool(0 < sensor_count == (table[column] >= 0).sum())  # A blank cell is NaN.


def has_named_nodes(scenario: Scenario) -> bool:
    """Return whether a CSV contact plan names its nodes, instead of numbering them."""
    table = _read_column(scenario, scenario.constellation.path, "source", "kbit_s")
    return table is not None and not any(label[:1].isdigit() for label in table["source"][:1])


def _list_relay_values(scenario: Scenario, column: str, region_key: str) -> list[float | None]:
    regions = scenario.fleet.regions
    if scenario.fleet.relays_path is None:
        return [
            getattr(region, region_key) for region in regions for _ in range(region.relay_count)
        ]
    values = {normalize_name(region.name): getattr(region, region_key) for region in regions}
    return [
        values.get(region) if value is None else value
        for region, value in _list_relay_cells(scenario, column)
    ]


def _list_relay_cells(scenario: Scenario, column: str) -> list[tuple[str, float | None]]:
    """Return each row's normalized region, and its value of `column` unless that is blank."""
    table = _read_column(scenario, scenario.fleet.relays_path, "region", column)
    if table is None:
        return []
    values = table[column].tolist() if column in table else [math.nan] * table.row_count
    return [
        (normalize_name(region), None if math.isnan(value) else value)
        for region, value in zip(table["region"].tolist(), values, strict=True)
    ]


def _read_column(
    scenario: Scenario, path: str | None, key_column: str, column: str
) -> "Table | None":
    if path is None or not os.path.isfile(path):
        return None
    rules = scenario.runtime.get_reader_rules()
    return _read_file_version(path, os.stat(path).st_ctime_ns, key_column, column, rules)


@functools.lru_cache(maxsize=8)
def _read_file_version(
    path: str, change_time_ns: int, key_column: str, column: str, rules: ReaderRules
) -> "Table | None":
    """Read a column once for all jobs of a sweep. `change_time_ns` is part of the cache's key."""
    from orbitsplit.tables.reader import read_table  # It imports NumPy.

    try:
        with use_reader_rules(rules):
            return read_table(path, {key_column: str}, {column: float}, is_partial=True)
    except InputError:
        return None

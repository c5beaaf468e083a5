"""Readers of `fleet.relays_path` and `fleet.trajectory_path`."""

from collections.abc import Mapping
from pathlib import Path

import numpy as np

from orbitsplit.errors import InputError
from orbitsplit.fleet.geodesy import FloatArray, IntArray
from orbitsplit.fleet.gps_fixes import check_relay_positions, log_missing_fixes, mark_missing_fixes
from orbitsplit.fleet.motion import Trajectory
from orbitsplit.scenario.sections.world import (
    MAX_RELAY_ALTITUDE_M,
    MAX_RELAY_COUNT,
    MAX_SENSORS_PER_RELAY,
)
from orbitsplit.tables.names import normalize_name, parse_node_name, unify_spellings
from orbitsplit.tables.parser import Table
from orbitsplit.tables.reader import read_table
from orbitsplit.tables.reader_rules import get_reader_rules

MAX_WAYPOINT_COUNT = 50_000_000
RATE_COLUMNS = ("sensor_kbit_s", "relay_uplink_kbit_s", "relay_downlink_kbit_s")
OVERRIDE_COLUMNS = ("altitude_m", "sensor_count", *RATE_COLUMNS)
_INTEGER_COLUMNS = ("sensor_count", "landed")
_LIMITS = {
    "time_s": (0, 1e9),
    "latitude_deg": (-90, 90),
    "longitude_deg": (-180, 360),
    "altitude_m": (-500, MAX_RELAY_ALTITUDE_M),
    "sensor_count": (1, MAX_SENSORS_PER_RELAY),
    "landed": (0, 1),
    **dict.fromkeys(RATE_COLUMNS, (0.001, 1e12)),
}
# These have no column in the relays file.
_REGION_KEYS = (
    "motion",
    "drift_speed_m_s",
    "drift_heading_deg",
    "flight_s",
    "landed_s",
    "exclusive_species",
)


def read_relays(path: Path) -> tuple[list[str], list[str], dict[str, FloatArray]]:
    """Return labels, region names and numeric columns in relay order. Blank cells are NaN."""
    table = read_table(
        path,
        {"relay": str, "region": str, "latitude_deg": float, "longitude_deg": float},
        dict.fromkeys(OVERRIDE_COLUMNS, float) | dict.fromkeys(_REGION_KEYS, str),
        max_row_count=MAX_RELAY_COUNT,
        exact_columns=_REGION_KEYS,
    )
    for key in _REGION_KEYS:
        if key in table:
            raise InputError(f"{path}: {key} is not a column; set it in the fleet.regions entry")
    if table.row_count == 0:
        raise InputError(f"{path}: the file has no relay rows")
    order = _order_relays(path, table)
    region_names = unify_spellings(table["region"][order].tolist())
    columns = {
        column: _read_column(path, table, column)[order]
        for column in ("latitude_deg", "longitude_deg", *OVERRIDE_COLUMNS)
    }
    if get_reader_rules().is_strict:
        check_relay_positions(table, [region_names[relay] for relay in np.argsort(order)])
    return table["relay"][order].tolist(), region_names, columns


def read_trajectories(
    path: Path, relay_by_label: Mapping[str, int], default_altitude_m: FloatArray
) -> dict[int, Trajectory]:
    """Return the trajectory of each relay that the file names. Rows may be in any order."""
    table = read_table(
        path,
        {"time_s": float, "relay": str, "latitude_deg": float, "longitude_deg": float},
        {"altitude_m": float, "landed": float},
        max_row_count=MAX_WAYPOINT_COUNT,
    )
    if table.row_count == 0:
        raise InputError(f"{path}: the file has no waypoint rows")
    labels, first_rows, label_index = np.unique(
        table["relay"], return_index=True, return_inverse=True
    )
    relay_count = len(default_altitude_m)
    label_relays = []
    for label, row in zip(labels.tolist(), first_rows.tolist(), strict=True):
        relay = relay_by_label.get(normalize_name(label), parse_node_name(label, "relay"))
        if relay is None or relay >= relay_count:
            raise InputError(
                f"{path}, line {table.get_line(row)}: relay = {label!r} is not one of the "
                f"{relay_count} relays, which are numbered from 0"
            )
        label_relays.append(relay)
    relays = np.array(label_relays)[label_index]
    time_s, latitude_deg, longitude_deg, altitude_m, landed = (
        _read_column(path, table, column)
        for column in ("time_s", "latitude_deg", "longitude_deg", "altitude_m", "landed")
    )
    order = np.lexsort((time_s, relays))
    is_same_relay = np.diff(relays[order]) == 0
    repeated = order[1:][is_same_relay & (np.diff(time_s[order]) == 0)]
    if len(repeated):
        row = int(repeated.min())
        raise InputError(
            f"{path}, line {table.get_line(row)}: relay {relays[row]} has a second waypoint "
            f"at time_s = {time_s[row]:g}"
        )
    trajectories, missing_count = {}, 0
    for rows in np.split(order, np.flatnonzero(~is_same_relay) + 1):
        is_missing = mark_missing_fixes(table, rows)
        is_missing &= get_reader_rules().format_version >= 5
        fixes, missing = rows[~is_missing], rows[is_missing]
        missing_count += len(missing)
        longitudes_deg = np.unwrap(longitude_deg[fixes], period=360)
        altitude_m[missing] = np.nan
        relay, known = int(relays[rows[0]]), rows[~np.isnan(altitude_m[rows])]
        if len(known):
            altitude_m[rows] = np.interp(time_s[rows], time_s[known], altitude_m[known])
        trajectories[relay] = Trajectory(
            time_s[rows],
            np.interp(time_s[rows], time_s[fixes], latitude_deg[fixes]),
            np.interp(time_s[rows], time_s[fixes], longitudes_deg),
            np.nan_to_num(altitude_m[rows], nan=default_altitude_m[relay]),
            np.nan_to_num(landed[rows]),
        )
    log_missing_fixes(table, missing_count)
    return trajectories


def _order_relays(path: Path, table: Table) -> IntArray:
    """Return the row of each relay: by number if the labels are numbers, else in file order."""
    row_by_key: dict[int | str, int] = {}
    relays = []
    for row, label in enumerate(table["relay"].tolist()):
        number = parse_node_name(label, "relay")
        prefix = f"{path}, line {table.get_line(row)}: relay = {label!r}"
        if number is not None and number >= table.row_count:
            raise InputError(f"{prefix} must be numbered from 0 to {table.row_count - 1}")
        first_row = row_by_key.setdefault(normalize_name(label) if number is None else number, row)
        if first_row != row:
            raise InputError(f"{prefix} repeats line {table.get_line(first_row)}")
        if row and (number is None) != isinstance(next(iter(row_by_key)), str):
            raise InputError(f"{prefix}: the relays must be either all numbered or all named")
        relays.append(row if number is None else number)
    return np.argsort(relays)


def _read_column(path: Path, table: Table, column: str) -> FloatArray:
    if column not in table:
        return np.full(table.row_count, np.nan)
    values: FloatArray = table[column]
    low, high = _LIMITS[column]
    is_invalid = (values < low) | (values > high)
    if column in _INTEGER_COLUMNS:
        is_invalid |= np.floor(values) < values
    if is_invalid.any():
        row = int(is_invalid.argmax())
        kind = "an integer" if column in _INTEGER_COLUMNS else "a number"
        raise InputError(
            f"{path}, line {table.get_line(row)}: {column} = {values[row]:g} must be {kind} "
            f"between {low:g} and {high:g}"
        )
    return values

"""Finds the rows of a relay's position that a GPS receiver wrote without a valid fix."""

import logging

import numpy as np
from numpy.typing import NDArray

from orbitsplit.errors import InputError
from orbitsplit.fleet.geodesy import MEAN_RADIUS_KM, FloatArray, IntArray, compute_zenith
from orbitsplit.tables.parser import Table
from orbitsplit.tables.reader_rules import get_reader_rules

MAX_SPEED_KM_S = 0.34  # No balloon or drone is supersonic.
MIN_JUMP_KM = 50  # A smaller error hardly changes a pass.
MAX_RELOCATION_S = 1  # in a track that is too short to show its usual interval
NEAR_ORIGIN_KM = 1000  # Within this distance of other positions, 0, 0 is a real position.
_logger = logging.getLogger(__name__)


def check_relay_positions(table: Table, region_names: list[str]) -> None:
    """Raise InputError for a relay at 0, 0 that is far from its region. The names are by row."""
    is_zero, regions = _mark_zero_rows(table, np.arange(table.row_count)), np.array(region_names)
    for region in np.intersect1d(regions[is_zero], regions[~is_zero]):
        rows = np.flatnonzero(regions == region)
        zero_row = rows[is_zero[rows]][:1]
        if _compute_distances_km(table, zero_row, rows[~is_zero[rows]]).min() > NEAR_ORIGIN_KM:
            raise _create_zero_error(table, zero_row[0])


def mark_missing_fixes(table: Table, rows: IntArray) -> NDArray[np.bool_]:
    """Mark those of one relay's `rows`, in time order, that are at 0, 0 for lack of a fix.

    Under strict rules, raise InputError for a row that could be a position or a receiver's error.
    """
    is_missing, is_strict = np.zeros(len(rows), dtype=bool), get_reader_rules().is_strict
    edges = np.flatnonzero(np.diff(_mark_zero_rows(table, rows), prepend=False, append=False))
    if len(edges):
        # The legs that lead to or from 0, 0.
        legs = edges[(edges > 0) & (edges < len(rows))]
        if _mark_jumps(table, rows[legs - 1], rows[legs]).any():
            is_missing = _mark_zero_rows(table, rows)
        elif is_strict and (
            len(legs) == 0
            or _compute_distances_km(table, rows[legs - 1], rows[legs]).max() > NEAR_ORIGIN_KM
        ):
            raise _create_zero_error(table, rows[edges[0]])
    if is_strict:
        _check_outliers(table, rows[~is_missing])
    return is_missing


def log_missing_fixes(table: Table, row_count: int) -> None:
    if row_count:
        _logger.warning(
            "%s: %d waypoints at latitude_deg = 0, longitude_deg = 0 have no GPS fix; their "
            "positions are interpolated",
            table.path,
            row_count,
        )


def _check_outliers(table: Table, rows: IntArray) -> None:
    """Raise InputError if the track jumps away and back, or at an end. Another jump is a relocation."""
    legs = np.flatnonzero(_mark_jumps(table, rows[:-1], rows[1:]))
    jumps_km = _compute_distances_km(table, rows[legs[:-1]], rows[legs[:-1] + 1])
    is_return = _compute_distances_km(table, rows[legs[:-1]], rows[legs[1:] + 1]) < jumps_km / 2
    if is_return.any():
        index = int(is_return.argmax())
        previous_row, row = rows[legs[index] :][:2]
        duration_s = table["time_s"][row] - table["time_s"][previous_row]
        raise InputError(
            f"{_describe_position(table, row)} is {jumps_km[index]:,.0f} km from the waypoint "
            f"{duration_s:g} s earlier, and line {table.get_line(rows[legs[index + 1] + 1])} jumps "
            "back; correct or delete the rows without a valid GPS fix"
        )
    if get_reader_rules().format_version < 6:
        return
    if len(rows) >= 3:
        _check_end(table, rows[:3], legs.tolist())
        _check_end(table, rows[:-4:-1], (len(rows) - 2 - legs).tolist())
    for leg in legs if len(rows) < 4 else ():
        _check_speed(table, rows[leg : leg + 2])


def _check_speed(table: Table, rows: IntArray) -> None:
    """`rows` are the ends of a jump in a short track, of which either may be the wrong one."""
    if (duration_s := float(np.diff(table["time_s"][rows])[0])) > MAX_RELOCATION_S + 1e-6:
        distance_km = _compute_distances_km(table, rows[:1], rows[1:])[0]
        raise InputError(
            f"{_describe_position(table, rows[1])} is a jump away from line "
            f"{table.get_line(rows[0])}, at {1000 * distance_km / duration_s:,.0f} m/s; correct the "
            f"wrong row, or relocate the relay with two waypoints {MAX_RELOCATION_S} s apart"
        )


def _check_end(table: Table, rows: IntArray, jump_legs: list[int]) -> None:
    """`rows` and legs count from one end. A relocation is far briefer than the track's other legs."""
    first_s, second_s = np.abs(np.diff(table["time_s"][rows]))
    if 0 in jump_legs and 1 not in jump_legs and first_s >= second_s / 2:
        raise InputError(
            f"{_describe_position(table, rows[0])} is a jump away from the rest of its track; "
            "correct or delete the row, or relocate the relay with two waypoints that are much "
            "closer in time than the others"
        )


def _mark_zero_rows(table: Table, rows: IntArray) -> NDArray[np.bool_]:
    is_zero: NDArray[np.bool_] = table["latitude_deg"][rows] == 0
    is_zero &= table["longitude_deg"][rows] == 0
    return is_zero


def _mark_jumps(table: Table, start_rows: IntArray, end_rows: IntArray) -> NDArray[np.bool_]:
    duration_s, latitude_deg, longitude_deg = (
        np.abs(table[column][end_rows] - table[column][start_rows])
        for column in ("time_s", "latitude_deg", "longitude_deg")
    )
    limits_km = np.maximum(MAX_SPEED_KM_S * duration_s, MIN_JUMP_KM)
    # This upper bound of the distance saves the trigonometry for nearly all legs.
    is_jump: NDArray[np.bool_] = (
        np.radians(latitude_deg + longitude_deg) * MEAN_RADIUS_KM > limits_km
    )
    legs = np.flatnonzero(is_jump)
    is_jump[legs] = _compute_distances_km(table, start_rows[legs], end_rows[legs]) > limits_km[legs]
    return is_jump


def _compute_distances_km(table: Table, start_rows: IntArray, end_rows: IntArray) -> FloatArray:
    start, end = (
        compute_zenith(table["latitude_deg"][rows], table["longitude_deg"][rows])
        for rows in (start_rows, end_rows)
    )
    distances_km: FloatArray = MEAN_RADIUS_KM * np.arccos((start * end).sum(axis=0).clip(-1, 1))
    return distances_km


def _create_zero_error(table: Table, row: int) -> InputError:
    return InputError(
        f"{_describe_position(table, row)} is what a GPS receiver writes without a fix; correct or "
        "delete the row, or write longitude_deg = 0.0001 if the relay is there"
    )


def _describe_position(table: Table, row: int) -> str:
    return (
        f"{table.path}, line {table.get_line(row)}: latitude_deg = "
        f"{table['latitude_deg'][row]:g}, longitude_deg = {table['longitude_deg'][row]:g}"
    )

"""The intervals in which a relay sees a satellite, or two satellites see each other.

Each pair has a smooth margin function that is positive while the pair is visible. It is sampled
every `step_s` seconds, and each sign change is located to the whole second on the cubic through
the four nearest samples. An interval shorter than `step_s` can fall between two samples.

Samples lie on multiples of `step_s`, so an interval does not depend on the requested range,
except that it is clipped to that range.
"""

import math
from collections.abc import Iterator
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from orbitsplit.fleet.geodesy import (
    EQUATORIAL_RADIUS_KM,
    FloatArray,
    IntArray,
    compute_position_km,
    compute_zenith,
)
from orbitsplit.fleet.motion import Motion
from orbitsplit.orbits.constellation import Orbits

STEP_S = 32
SHORT_PASS_STEP_S = 4
CROSSLINK_CLEARANCE_KM = 80.0
# The cubic needs this many samples on each side of a sign change.
PADDING = 2
MIN_GROUND_RADIUS_KM = 6356.0
MAX_ZENITH_DEFLECTION = math.radians(0.25)
CELL_SIZE_KM = 600.0
CHUNK_SAMPLE_COUNT = 65536


class Intervals(NamedTuple):
    """Parallel arrays, one entry per interval. `first` and `second` are the pair's indices."""

    first: IntArray
    second: IntArray
    start_s: IntArray
    end_s: IntArray
    max_distance_km: FloatArray

    def select_entries(self, selection: NDArray[np.bool_] | IntArray) -> "Intervals":
        return Intervals._make(column[selection] for column in self)


def compute_horizon_angle(radius_km: FloatArray, min_elevation_deg: float) -> FloatArray:
    """Return an upper bound of the central angle between a satellite and a relay that sees it."""
    elevation = math.radians(min_elevation_deg) - MAX_ZENITH_DEFLECTION
    angle: FloatArray = np.arccos(MIN_GROUND_RADIUS_KM * math.cos(elevation) / radius_km)
    return angle - elevation


def find_passes(
    orbits: Orbits, motion: Motion, min_elevation_deg: float, start_s: int, end_s: int, step_s: int
) -> Intervals:
    """Return the (relay, satellite) intervals. `step_s` is a power of two.

    Relays are grouped into cells of fixed size, and a cell's relays are tested only against the
    samples in which a satellite is near the cell. So the cost follows the number of passes.
    """
    times_s = list_sample_times(start_s, end_s, step_s)
    satellite_km = orbits.sample_positions_km(times_s, step_s)
    direction = satellite_km / np.sqrt(_dot(satellite_km, satellite_km)).clip(min=1)
    horizon_angle = compute_horizon_angle(orbits.apogee_radius_km * 1.005, min_elevation_deg)
    is_stationary = motion.is_stationary()
    latitude_deg, longitude_deg, altitude_m = motion.compute_coordinates(
        times_s[:1] if is_stationary else times_s
    )
    zenith = compute_zenith(latitude_deg, longitude_deg)
    relay_km = compute_position_km(zenith, altitude_m)
    min_sine = math.sin(math.radians(min_elevation_deg))
    parts = []
    for cell_relays, center, cell_angle in _iterate_cells(relay_km):
        min_cosine = np.cos((horizon_angle + cell_angle).clip(max=math.pi))
        is_near = _dot(direction, center) >= min_cosine[:, None]
        is_near[:, :PADDING] = is_near[:, -PADDING:] = False
        is_sampled = is_near.copy()
        for shift in range(1, PADDING + 1):
            is_sampled[:, shift:] |= is_near[:, :-shift]
            is_sampled[:, :-shift] |= is_near[:, shift:]
        satellites, samples = np.nonzero(is_sampled)
        if len(samples) == 0:
            continue
        near_km = satellite_km[:, satellites, samples][:, None]
        is_allowed = is_near[satellites, samples]
        relay_samples = slice(None) if is_stationary else samples
        for relays in _split_rows(cell_relays, len(samples)):
            offset_km = near_km - relay_km[:, relays][:, :, relay_samples]
            squared_km2 = _dot(offset_km, offset_km)
            height_km = _dot(offset_km, zenith[:, relays][:, :, relay_samples])
            rows, columns, *values = _find_positive_runs(
                height_km - min_sine * np.sqrt(squared_km2),
                is_allowed,
                squared_km2,
                times_s[samples],
                step_s,
            )
            parts.append((relays[rows], satellites[columns], *values))
    return _join_parts(parts, start_s, end_s)


def find_crosslinks(
    orbits: Orbits, pairs: IntArray | None, range_km: float, start_s: int, end_s: int
) -> Intervals:
    """Return the (satellite, satellite) intervals of `pairs`, or of all pairs if it is None."""
    if pairs is not None and not pairs.size:
        return _join_parts([], start_s, end_s)
    times_s = list_sample_times(start_s, end_s, STEP_S)
    position_km = orbits.sample_positions_km(times_s, STEP_S)
    tangent_km = _compute_tangents_km(position_km)
    is_allowed = np.ones(len(times_s), dtype=bool)
    is_allowed[:PADDING] = is_allowed[-PADDING:] = False
    if pairs is None:
        pairs = _list_nearby_pairs(position_km, min(range_km, 2 * tangent_km.max()))
    is_range_limited = 2 * tangent_km.min() >= range_km
    limit_km = np.array(range_km, dtype=np.float64)
    parts = []
    for chunk in _split_rows(np.arange(pairs.shape[1]), len(times_s)):
        first, second = pairs[:, chunk]
        squared_km2 = _compute_squared_distances(position_km, first, second)
        if not is_range_limited:
            limit_km = (tangent_km[first] + tangent_km[second]).clip(max=range_km)
        rows, _, *values = _find_positive_runs(
            np.square(limit_km) - squared_km2, is_allowed, squared_km2, times_s, STEP_S
        )
        parts.append((first[rows], second[rows], *values))
    return _join_parts(parts, start_s, end_s)


def select_visible_pairs(
    position_km: FloatArray, pairs: IntArray, range_km: float, *, throughout: bool
) -> IntArray:
    """Return the `pairs` that can have a crosslink at every sample, or else at any of them."""
    middle = position_km.shape[2] // 2
    middle_km, reach_km = position_km[:, :, middle : middle + 1], range_km
    if not throughout:
        reach_km += 2 * math.sqrt(_dot(*[position_km - middle_km] * 2).max())
    squared_km2 = _compute_squared_distances(np.ascontiguousarray(middle_km), *pairs)
    first, second = pairs = pairs.compress(squared_km2[:, 0] < reach_km**2, axis=1)
    tangent_km = _compute_tangents_km(position_km)
    limit_km = (tangent_km[first] + tangent_km[second]).clip(max=range_km)
    is_visible = _compute_squared_distances(position_km, first, second) < np.square(limit_km)
    return pairs.compress(is_visible.all(axis=1) if throughout else is_visible.any(axis=1), axis=1)


def intersect_intervals(
    intervals: Intervals, keys: IntArray, span_keys: IntArray, starts_s: IntArray, ends_s: IntArray
) -> Intervals:
    """Return the parts of `intervals` within the spans of their key, which are sorted and disjoint."""
    first_span = np.searchsorted(
        (span_keys << 32) + ends_s, (keys << 32) + intervals.start_s, side="right"
    )
    stop_span = np.searchsorted((span_keys << 32) + starts_s, (keys << 32) + intervals.end_s)
    counts = stop_span - first_span
    rows = np.repeat(np.arange(len(counts)), counts)
    spans = first_span[rows] + np.arange(len(rows)) - (np.cumsum(counts) - counts)[rows]
    parts = intervals.select_entries(rows)
    return parts._replace(
        start_s=np.maximum(parts.start_s, starts_s[spans]),
        end_s=np.minimum(parts.end_s, ends_s[spans]),
    )


def _compute_tangents_km(position_km: FloatArray) -> FloatArray:
    """A segment clears a sphere exactly when it is shorter than its ends' two tangents together."""
    clearance_km = EQUATORIAL_RADIUS_KM + CROSSLINK_CLEARANCE_KM
    tangent_km: FloatArray = np.sqrt((_dot(position_km, position_km) - clearance_km**2).clip(min=0))
    return tangent_km


def _dot(left: FloatArray, right: FloatArray) -> FloatArray:
    """Return dot products over the first axis, without BLAS, whose rounding depends on shapes."""
    product: FloatArray = left[0] * right[0] + left[1] * right[1] + left[2] * right[2]
    return product


def _compute_squared_distances(
    position_km: FloatArray, first: IntArray, second: IntArray
) -> FloatArray:
    """Return pairs x samples, rounded as by `_dot`. In-place operations stay in the CPU cache."""
    squared_km2 = np.zeros((len(first), position_km.shape[2]))
    for coordinate_km in position_km:
        offset_km = coordinate_km.take(first, axis=0)
        offset_km -= coordinate_km.take(second, axis=0)
        offset_km *= offset_km
        squared_km2 += offset_km
    return squared_km2


def list_sample_times(start_s: int, end_s: int, step_s: int) -> FloatArray:
    first, last = start_s // step_s - PADDING, -(-end_s // step_s) + PADDING
    return np.arange(first * step_s, last * step_s + 1, step_s, dtype=np.float64)


def _split_rows(rows: IntArray, column_count: int) -> list[IntArray]:
    """Split `rows` so that each part's temporary arrays stay in the CPU cache."""
    size = max(1, CHUNK_SAMPLE_COUNT // column_count)
    return [rows[index : index + size] for index in range(0, len(rows), size)]


def _iterate_cells(relay_km: FloatArray) -> Iterator[tuple[IntArray, FloatArray, float]]:
    """Yield each cell's relays, its central direction, and its angular radius over all times."""
    direction = relay_km / np.sqrt(_dot(relay_km, relay_km))
    middle = relay_km.shape[2] // 2
    cells = np.unique(relay_km[:, :, middle] // CELL_SIZE_KM, axis=1, return_inverse=True)[1]
    order = np.argsort(cells, kind="stable")
    for relays in np.split(order, np.flatnonzero(np.diff(cells[order])) + 1):
        center = direction[:, relays, middle].mean(axis=1)
        center /= math.hypot(*center)
        yield relays, center, math.acos(_dot(direction[:, relays], center).clip(-1, 1).min())


def _list_nearby_pairs(position_km: FloatArray, range_km: float) -> IntArray:
    """Return the pairs that can come within `range_km`, judged from every fourth sample."""
    motion_km = np.diff(position_km, axis=2)
    slack_km = 6 * math.sqrt(_dot(motion_km, motion_km).max())
    coarse_km = np.ascontiguousarray(position_km[:, :, ::4])
    pairs = [np.empty((2, 0), dtype=np.int64)]
    for first in range(position_km.shape[1] - 1):
        offset_km = coarse_km[:, first + 1 :] - coarse_km[:, first, None]
        is_nearby = _dot(offset_km, offset_km).min(axis=1) <= (range_km + slack_km) ** 2
        second = first + 1 + np.flatnonzero(is_nearby)
        pairs.append(np.stack([np.full_like(second, first), second]))
    return np.concatenate(pairs, axis=1)


def _find_positive_runs(
    margin: FloatArray,
    is_allowed: NDArray[np.bool_],
    squared_distance_km2: FloatArray,
    times_s: FloatArray,
    step_s: int,
) -> tuple[IntArray, IntArray, IntArray, IntArray, FloatArray]:
    """Return row, first column, start, end and maximum distance of each run of positive margin.

    Every allowed column has `PADDING` consecutive samples on each side of it.
    """
    is_visible = ((margin > 0) & is_allowed).ravel()
    before = np.flatnonzero(is_visible[:-1] != is_visible[1:])
    is_setting = is_visible[before]
    values, squared_km2 = margin.ravel(), squared_distance_km2.ravel()
    previous, left, right, following = (values[before + offset] for offset in (-1, 0, 1, 2))
    quadratic = (previous + right) / 2 - left
    cubic = (following - previous) / 6 + (left - right) / 2
    linear = right - left - quadratic - cubic
    # Bisect for the last whole second that has the same sign as the sample before the change.
    offset_s = np.zeros(len(before))
    for exponent in range(step_s.bit_length() - 2, -1, -1):
        x = (offset_s + 2**exponent) / step_s
        is_positive = left + x * (linear + x * (quadratic + x * cubic)) > 0
        offset_s += (is_positive == is_setting) * float(2**exponent)
    offset_s += ~is_setting
    rows, columns = np.divmod(before, margin.shape[1])
    edge_s = (times_s[columns] + offset_s).astype(np.int64)
    left_km, right_km = np.sqrt(squared_km2[before]), np.sqrt(squared_km2[before + 1])
    edge_km = left_km + (right_km - left_km) * offset_s / step_s
    inner_km = np.sqrt(np.maximum.reduceat(squared_km2, before + 1)[::2])
    max_km = np.maximum(inner_km, np.maximum(edge_km[::2], edge_km[1::2]))
    return rows[::2], columns[::2], edge_s[::2], edge_s[1::2], max_km


def _join_parts(parts: list[tuple[NDArray[Any], ...]], start_s: int, end_s: int) -> Intervals:
    if not parts:
        empty = np.empty(0, dtype=np.int64)
        return Intervals(empty, empty, empty, empty, np.empty(0))
    first, second, starts_s, ends_s, max_km = map(np.concatenate, zip(*parts, strict=True))
    starts_s, ends_s = starts_s.clip(min=start_s), ends_s.clip(max=end_s)
    return Intervals(first, second, starts_s, ends_s, max_km).select_entries(starts_s < ends_s)

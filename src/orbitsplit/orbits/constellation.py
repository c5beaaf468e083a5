"""Satellite positions in the Earth-fixed frame, from Walker parameters or element sets."""

import datetime
import logging
import math
from collections.abc import Sequence
from functools import cached_property
from pathlib import Path

import numpy as np
from sgp4.api import SGP4_ERRORS, SatrecArray
from sgp4.earth_gravity import wgs72
from sgp4.propagation import gstime

from orbitsplit.errors import InputError
from orbitsplit.fleet.geodesy import ECCENTRICITY_SQUARED, FloatArray, IntArray
from orbitsplit.orbits.elements import Elements, compute_julian_date, read_elements
from orbitsplit.scenario.sections.world import (
    MAX_SATELLITE_COUNT,
    REPLICA_COUNT,
    Constellation,
    Shell,
)
from orbitsplit.units import DAY_S

EARTH_ROTATION_RAD_S = 7.292115855e-5
# With extreme drag, SGP4 can report success with a position far outside the orbit.
MAX_APOGEE_FACTOR = 1.1
CHUNK_SAMPLE_COUNT = 32  # of the cache of positions
MAX_CHUNK_COUNT = 64  # The stations' passes are searched seven hours at a time.
MAX_CACHED_POSITION_COUNT = 2**20
DECAY_CHECK_STEP_S = 600
# Between an epoch and time 0. The steps grow geometrically, as the spans of SGP4's failures do.
EARLY_DECAY_CHECK_COUNT = 128
MAX_LISTED_PROBLEM_COUNT = 10
_ERROR_REASONS = {**SGP4_ERRORS, -1: "the position is off the orbit", -2: "its DECAY_DATE"}

_logger = logging.getLogger(__name__)


class Orbits:
    """The satellites of one constellation. Times are seconds from `start_utc`."""

    def __init__(
        self, elements: Sequence[Elements], plane_index: IntArray, start_utc: datetime.datetime
    ) -> None:
        self.elements = tuple(elements)
        self.plane_index = plane_index
        self.start_utc = start_utc
        propagators = [element.create_propagator() for element in elements]
        self.apogee_radius_km: FloatArray = np.array(
            [(1 + propagator.alta) * wgs72.radiusearthkm for propagator in propagators]
        )
        self._julian_day, self._day_fraction = compute_julian_date(start_utc)
        self._start_angle = gstime(self._julian_day + self._day_fraction)
        self._decay_s = np.full(len(elements), np.inf)
        self._recorded_decay_s = np.array(
            [(e.decay_utc - start_utc).total_seconds() if e.decay_utc else np.inf for e in elements]
        )
        self._checked_day_count = 0
        self._chunks_km: dict[
            tuple[int, int], FloatArray
        ] = {}  # by step and index, oldest use first

    def __getstate__(self) -> dict[str, object]:
        state = {name: value for name, value in vars(self).items() if name != "_propagators"}
        return state | {"_chunks_km": {}}

    @cached_property
    def _propagators(self) -> SatrecArray:
        return SatrecArray([element.create_propagator() for element in self.elements])

    @property
    def satellite_count(self) -> int:
        return len(self.elements)

    def compute_positions_km(self, times_s: FloatArray) -> FloatArray:
        """Return positions of shape (3, satellite, time).

        A satellite that has decayed is at the origin, where it has no contacts.
        """
        for problem in self.find_decays(times_s.max(initial=0)):
            _logger.warning("%s; it has no contacts from then on", problem)
        errors, (x, y, z) = self._propagate(times_s)
        angle = self._start_angle + EARTH_ROTATION_RAD_S * times_s
        cosine, sine = np.cos(angle), np.sin(angle)
        positions_km = np.stack([cosine * x + sine * y, cosine * y - sine * x, z])
        positions_km[:, (errors != 0) | (times_s >= self._decay_s[:, None])] = 0
        return positions_km

    def sample_positions_km(self, times_s: FloatArray, step_s: int) -> FloatArray:
        """Like `compute_positions_km`, for consecutive multiples of `step_s`, with a cache.

        The relays, the crosslinks and each station search the same times, and ranges overlap.
        """
        first, size = int(times_s[0]) // step_s, CHUNK_SAMPLE_COUNT
        indices = range(first // size, (first + len(times_s) - 1) // size + 1)
        max_count = min(MAX_CHUNK_COUNT, MAX_CACHED_POSITION_COUNT // size // self.satellite_count)
        if len(indices) > max_count:
            return self.compute_positions_km(times_s)
        chunks_km = self._chunks_km
        for index in indices:
            if (chunk_km := chunks_km.pop((step_s, index), None)) is None:
                chunk_km = self.compute_positions_km(
                    (index * size + np.arange(size, dtype=np.float64)) * step_s
                )
            chunks_km[step_s, index] = chunk_km
        for key in list(chunks_km)[:-max_count]:
            del chunks_km[key]
        positions_km = np.concatenate([chunks_km[step_s, index] for index in indices], axis=2)
        return np.ascontiguousarray(positions_km[:, :, first % size :][:, :, : len(times_s)])

    def compute_ground_tracks(self, times_s: FloatArray) -> tuple[FloatArray, FloatArray]:
        """Return latitudes and longitudes in degrees, each of shape (satellite, time)."""
        x, y, z = self.compute_positions_km(times_s)
        latitude = np.arctan2(z, np.hypot(x, y) * (1 - ECCENTRICITY_SQUARED))
        return np.degrees(latitude), np.degrees(np.arctan2(y, x))

    def find_decays(self, until_s: float) -> list[str]:
        """Check each day not yet checked up to `until_s`, and describe the new failures of SGP4.

        The first failure is final, because SGP4 reports success again at some later times.
        """
        problems = []
        while self._checked_day_count * DAY_S <= until_s:
            times_s = self._checked_day_count * DAY_S + np.arange(0.0, DAY_S, DECAY_CHECK_STEP_S)
            errors, _ = self._propagate(times_s)
            for satellite in np.flatnonzero(errors.any(axis=1) & np.isinf(self._decay_s)).tolist():
                index = np.flatnonzero(errors[satellite])[0]
                problems.append(
                    self._record_decay(satellite, times_s[index], errors[satellite, index])
                )
            self._checked_day_count += 1
        return problems

    def find_early_decays(self) -> list[str]:
        """Describe the satellites for which SGP4 fails between their epoch and time 0."""
        problems = []
        fractions = np.geomspace(1e-4, 1, EARLY_DECAY_CHECK_COUNT)
        days = np.full(len(fractions), self._julian_day)
        for satellite, element in enumerate(self.elements):
            times_s = (fractions - 1) * max((self.start_utc - element.epoch).total_seconds(), 0)
            errors, positions_km, _ = element.create_propagator().sgp4_array(
                days, self._day_fraction + times_s / DAY_S
            )
            errors = self._add_errors(satellite, times_s, errors, positions_km)
            if errors.any():
                index = np.flatnonzero(errors)[0]
                problems.append(self._record_decay(satellite, times_s[index], errors[index]))
        return problems

    def _record_decay(self, satellite: int, time_s: float, error: int) -> str:
        self._decay_s[satellite] = time_s = min(time_s, self._recorded_decay_s[satellite])
        return (
            f"{self.elements[satellite].origin} has decayed or cannot be propagated at "
            f"{time_s:.0f} s from start_utc ({_ERROR_REASONS[error]})"
        )

    def _propagate(self, times_s: FloatArray) -> tuple[IntArray, FloatArray]:
        errors, positions_km, _ = self._propagators.sgp4(
            np.full(len(times_s), self._julian_day), self._day_fraction + times_s / DAY_S
        )
        errors = self._add_errors(slice(None), times_s, errors, positions_km)
        return errors, positions_km.transpose(2, 0, 1)

    def _add_errors(
        self,
        satellites: int | slice,
        times_s: FloatArray,
        errors: IntArray,
        positions_km: FloatArray,
    ) -> IntArray:
        """Return SGP4's `errors`, and the negative codes of `_ERROR_REASONS` where they apply."""
        squared_radius = np.einsum("...c,...c->...", positions_km, positions_km)
        max_radius_km = MAX_APOGEE_FACTOR * self.apogee_radius_km[satellites, None]
        is_plausible = squared_radius <= max_radius_km**2
        errors = np.where((errors == 0) & ~is_plausible, -1, errors.astype(np.int64))
        return np.where(times_s >= self._recorded_decay_s[satellites, None], -2, errors)


def build_orbits(settings: Constellation) -> Orbits:
    """Build the orbits of a constellation whose kind is not `contact_plan`."""
    if settings.path is None:
        return _build_walker_orbits(settings.list_shells(), settings.get_start_utc())
    path, start_utc = Path(settings.path), settings.get_start_utc()
    elements = read_elements(path)
    if not REPLICA_COUNT <= len(elements) <= MAX_SATELLITE_COUNT:
        raise InputError(
            f"{path}: the file has {len(elements)} satellites; {REPLICA_COUNT} replicas need at "
            f"least {REPLICA_COUNT}, and the limit is {MAX_SATELLITE_COUNT}"
        )
    _check_epochs(elements, settings)
    node_deg = np.array([element.ascending_node_deg % 360 for element in elements])
    orbits = Orbits(elements, (node_deg * settings.plane_count // 360).astype(np.int64), start_utc)
    _raise_problems(
        orbits.find_early_decays() + orbits.find_decays(0), "Remove these element sets."
    )
    return orbits


def list_grid_pairs(settings: Constellation, links_planes: bool = True) -> IntArray:
    """Return the pairs within the shells of `links.crosslink_topology = "grid"`, of shape (2, pair).

    Each satellite links to the next in its plane, and to the nearest in phase in the next plane.
    The seam of a star has no links, because its two planes move in opposite directions.
    Without `links_planes`, the pairs are those of `"intra_plane"`.
    """
    parts, first_satellite = [], 0
    for shell in settings.list_shells():
        parts.append(first_satellite + _list_shell_pairs(shell, links_planes))
        first_satellite += shell.satellite_count
    return np.concatenate(parts, axis=1)


def _list_shell_pairs(shell: Shell, links_planes: bool) -> IntArray:
    plane_count = shell.plane_count
    plane_size = shell.satellite_count // plane_count
    satellites = np.arange(shell.satellite_count)
    plane, index_in_plane = np.divmod(satellites, plane_size)
    next_plane = (plane + 1) % plane_count
    shift = np.floor(shell.phasing * (plane - next_plane) / plane_count + 0.5).astype(np.int64)
    fore = plane * plane_size + (index_in_plane + 1) % plane_size
    adjacent = next_plane * plane_size + (index_in_plane + shift) % plane_size
    if shell.kind == "walker_star" or plane_count <= 2:
        adjacent = np.where(next_plane == 0, satellites, adjacent)
    if not links_planes:
        adjacent = satellites
    pairs = np.sort([np.tile(satellites, 2), np.concatenate([fore, adjacent])], axis=0)
    return np.unique(pairs[:, pairs[0] != pairs[1]], axis=1)


def _build_walker_orbits(shells: Sequence[Shell], start_utc: datetime.datetime) -> Orbits:
    elements: list[Elements] = []
    plane_sizes = []
    for shell in shells:
        elements += _generate_walker_elements(shell, start_utc, len(elements))
        plane_sizes += [shell.satellite_count // shell.plane_count] * shell.plane_count
    return Orbits(elements, np.repeat(np.arange(len(plane_sizes)), plane_sizes), start_utc)


def _generate_walker_elements(
    shell: Shell, start_utc: datetime.datetime, first_satellite: int
) -> list[Elements]:
    plane_size = shell.satellite_count // shell.plane_count
    span_deg = 180 if shell.kind == "walker_star" else 360
    sidereal_deg = math.degrees(gstime(sum(compute_julian_date(start_utc))))
    first_node_deg = sidereal_deg + (shell.first_node_longitude_deg or 0)
    radius_km = wgs72.radiusearthkm + shell.altitude_km
    revolutions_per_day = math.sqrt(wgs72.mu / radius_km**3) * DAY_S / math.tau
    phase_deg = 360 * (shell.phasing % shell.satellite_count) / shell.satellite_count
    return [
        Elements(
            origin=f"satellite-{first_satellite + plane * plane_size + index_in_plane}",
            catalog_number=0,
            epoch=start_utc,
            revolutions_per_day=revolutions_per_day,
            eccentricity=0.0,
            inclination_deg=shell.inclination_deg,
            ascending_node_deg=(first_node_deg + span_deg * plane / shell.plane_count) % 360,
            perigee_argument_deg=0.0,
            mean_anomaly_deg=(360 * index_in_plane / plane_size + phase_deg * plane) % 360,
            drag_term=0.0,
        )
        for plane in range(shell.plane_count)
        for index_in_plane in range(plane_size)
    ]


def _check_epochs(elements: Sequence[Elements], settings: Constellation) -> None:
    start_utc = settings.get_start_utc()
    problems = []
    for element in elements:
        age_days = abs((start_utc - element.epoch).total_seconds()) / DAY_S
        if age_days > settings.max_element_age_days:
            problems.append(
                f"{element.origin} is stale: its epoch {element.epoch:%Y-%m-%d} is "
                f"{age_days:.1f} days from constellation.start_utc = {start_utc:%Y-%m-%dT%H:%M:%SZ}"
            )
    median_epoch = sorted(element.epoch for element in elements)[len(elements) // 2]
    _raise_problems(
        problems,
        f"Set start_utc near the file's median epoch, {median_epoch:%Y-%m-%dT%H:%M:%SZ}, remove "
        f"these element sets, or raise constellation.max_element_age_days = "
        f"{settings.max_element_age_days:g}.",
    )


def _raise_problems(problems: list[str], remedy: str) -> None:
    if not problems:
        return
    lines = problems[:MAX_LISTED_PROBLEM_COUNT]
    if len(problems) > len(lines):
        lines.append(f"... and {len(problems) - len(lines)} more")
    raise InputError("\n".join([*lines, remedy]))

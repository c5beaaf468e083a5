"""The range and elevation of links at any time, from cubics through the samples of `STEP_S`."""

import numpy as np

from orbitsplit.fleet.geodesy import FloatArray, IntArray, compute_position_km, compute_zenith
from orbitsplit.fleet.motion import Motion
from orbitsplit.orbits.constellation import Orbits
from orbitsplit.orbits.visibility import STEP_S, list_sample_times


class Tracks:
    """Vectors of several nodes, of shape (3, node, time). With one time, they are constant."""

    def __init__(self, samples: FloatArray, first_s: float) -> None:
        self._samples, self._first_s = np.ascontiguousarray(samples), first_s

    def interpolate_vectors(self, nodes: IntArray, times_s: FloatArray) -> FloatArray:
        """Return vectors of shape (3, node). A low orbit's error is below one metre."""
        sample_count, flat = self._samples.shape[2], self._samples.reshape(3, -1)
        if sample_count == 1:
            return flat.take(nodes, axis=1)
        samples, x = np.divmod((times_s - self._first_s) / STEP_S, 1)
        indices = nodes.astype(np.int64) * sample_count + samples.astype(np.int64)
        weights = (
            -x * (x - 1) * (x - 2) / 6,
            (x + 1) * (x - 1) * (x - 2) / 2,
            -(x + 1) * x * (x - 2) / 2,
            (x + 1) * x * (x - 1) / 6,
        )
        vectors = np.zeros((3, len(nodes)))
        for offset, weight in enumerate(weights, -1):
            vectors += weight * flat.take(indices + offset, axis=1)
        return vectors


class LinkGeometry:
    """Of the links between the satellites and `sites`, or else each other, in a range of time."""

    def __init__(self, orbits: Orbits, sites: Motion | None, start_s: int, end_s: int) -> None:
        times_s = list_sample_times(start_s, end_s, STEP_S)
        self._satellites = Tracks(orbits.sample_positions_km(times_s, STEP_S), times_s[0])
        self._others, self._zeniths = self._satellites, None
        if sites is not None:
            latitude_deg, longitude_deg, altitude_m = sites.compute_coordinates(
                times_s[:1] if sites.is_stationary() else times_s
            )
            zenith = compute_zenith(latitude_deg, longitude_deg)
            self._others = Tracks(compute_position_km(zenith, altitude_m), times_s[0])
            self._zeniths = Tracks(zenith, times_s[0])

    def measure_links(
        self, satellites: IntArray, others: IntArray, times_s: FloatArray
    ) -> tuple[FloatArray, FloatArray]:
        """Return the range in km, and the satellite's elevation in degrees: NaN for a crosslink."""
        offset_km = self._satellites.interpolate_vectors(satellites, times_s)
        offset_km -= self._others.interpolate_vectors(others, times_s)
        range_km = np.sqrt(np.square(offset_km).sum(axis=0))
        if self._zeniths is None:
            return range_km, np.full(len(range_km), np.nan)
        height_km = (offset_km * self._zeniths.interpolate_vectors(others, times_s)).sum(axis=0)
        return range_km, np.degrees(np.arcsin((height_km / range_km).clip(-1, 1)))

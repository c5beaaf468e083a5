"""The sunlight on a satellite's panel, which faces the Sun and is dark in the Earth's shadow."""

import datetime
from collections.abc import Sequence

import numpy as np
from sgp4.earth_gravity import wgs72

from orbitsplit.errors import InputError
from orbitsplit.fleet.geodesy import FloatArray, IntArray
from orbitsplit.fleet.solar import SOLAR_CONSTANT_W_M2, compute_zenith_cosine
from orbitsplit.orbits.constellation import Orbits, build_orbits
from orbitsplit.orbits.elements import Elements
from orbitsplit.scenario import Scenario

SAMPLE_COUNT = 10  # of each period, which is not short beside an eclipse
# The latitudes and longitudes at which the axes of the Earth-fixed frame are the zenith
_AXES_DEG = np.array([[[0.0], [0.0], [90.0]], [[0.0], [90.0], [0.0]]])


class OrbitalSunlight:
    """A `Sunlight` for relay N on satellite N. The shadow is a cylinder of the Earth's radius."""

    def __init__(self, elements: Sequence[Elements], start_utc: datetime.datetime) -> None:
        self.elements, self._start_utc = tuple(elements), start_utc
        self._orbits: dict[int, Orbits] = {}  # A host propagates only its own satellites.

    def compute_means_w_m2(
        self, relays: IntArray, starts_s: FloatArray, period_s: int
    ) -> FloatArray:
        offsets_s = (np.arange(SAMPLE_COUNT) + 0.5) * (period_s / SAMPLE_COUNT)
        times_s = (starts_s[:, None] + offsets_s).ravel()
        sun = compute_zenith_cosine(
            _AXES_DEG[0], _AXES_DEG[1], self._start_utc.timestamp() + times_s
        )
        counts = np.empty((len(relays), len(starts_s)))
        for row, satellite in zip(counts, relays.tolist(), strict=True):
            positions_km = self._compute_positions_km(satellite, times_s)
            sunward_km = (positions_km * sun).sum(axis=0)
            axis_distances_km2 = (positions_km**2).sum(axis=0) - sunward_km**2
            is_lit = (sunward_km > 0) | (axis_distances_km2 > wgs72.radiusearthkm**2)
            row[:] = is_lit.reshape(-1, SAMPLE_COUNT).sum(axis=1)
        return counts * (SOLAR_CONSTANT_W_M2 / SAMPLE_COUNT)

    def _compute_positions_km(self, satellite: int, times_s: FloatArray) -> FloatArray:
        """A satellite that has decayed is at the origin, and therefore in the shadow."""
        if satellite not in self._orbits:
            plane_index = np.zeros(1, np.int64)
            self._orbits[satellite] = Orbits(
                [self.elements[satellite]], plane_index, self._start_utc
            )
        self._orbits[satellite].find_decays(times_s[-1])  # The contact plan warns of those.
        return self._orbits[satellite].compute_positions_km(times_s)[:, 0]


def build_orbital_sunlight(scenario: Scenario) -> OrbitalSunlight | None:
    """Return None unless the job has panels on board."""
    if not (scenario.fleet.is_onboard() and any(scenario.list_solar_mw())):
        return None
    settings = scenario.get_constellation()
    if settings.kind == "contact_plan":
        raise InputError(
            'solar_mw with fleet.relay_site = "satellite" needs the orbits for their eclipses, '
            'which constellation.kind = "contact_plan" lacks; use a Walker constellation or "tle"'
        )
    with scenario.runtime.use_reader_rules():
        return OrbitalSunlight(build_orbits(settings).elements, settings.get_start_utc())

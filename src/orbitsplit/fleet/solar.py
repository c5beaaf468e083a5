"""The sunlight on a level surface under a clear sky."""

from collections.abc import Hashable
from dataclasses import dataclass
from typing import Protocol

import numpy as np

from orbitsplit.fleet.geodesy import FloatArray, IntArray
from orbitsplit.units import DAY_S

SOLAR_CONSTANT_W_M2 = 1361  # No panel gets more.
_J2000_UNIX_S = 946_728_000  # 2000-01-01T12:00:00Z


class Sunlight(Hashable, Protocol):
    def compute_means_w_m2(
        self, relays: IntArray, starts_s: FloatArray, period_s: int
    ) -> FloatArray:
        """Return by relay the irradiance of its sensors' panels in each period from `starts_s`."""


@dataclass(eq=False)
class GroundSunlight:
    """The coordinates are by relay. The middle of a period stands for all of it."""

    latitude_deg: FloatArray
    longitude_deg: FloatArray
    start_unix_s: float

    def compute_means_w_m2(
        self, relays: IntArray, starts_s: FloatArray, period_s: int
    ) -> FloatArray:
        sites = self.latitude_deg[relays, None], self.longitude_deg[relays, None]
        return compute_irradiance_w_m2(*sites, self.start_unix_s + (starts_s + period_s / 2))


def compute_zenith_cosine(
    latitude_deg: FloatArray | float, longitude_deg: FloatArray | float, unix_time_s: FloatArray
) -> FloatArray:
    """Use the Astronomical Almanac's low-precision coordinates of the Sun, without refraction."""
    days = (unix_time_s - _J2000_UNIX_S) / DAY_S
    anomaly = np.radians(357.528 + 0.9856003 * days)
    center_deg = 1.915 * np.sin(anomaly) + 0.020 * np.sin(2 * anomaly)
    ecliptic_longitude = np.radians(280.460 + 0.9856474 * days + center_deg)
    obliquity = np.radians(23.439 - 4e-7 * days)
    sine, cosine = np.sin(ecliptic_longitude), np.cos(ecliptic_longitude)
    sidereal = np.radians(280.46061837 + 360.98564736629 * days + longitude_deg)
    equatorial = np.cos(sidereal) * cosine + np.sin(sidereal) * np.cos(obliquity) * sine
    latitude = np.radians(latitude_deg)
    result: FloatArray = np.cos(latitude) * equatorial + np.sin(latitude) * np.sin(obliquity) * sine
    return result


def compute_irradiance_w_m2(
    latitude_deg: FloatArray | float, longitude_deg: FloatArray | float, unix_time_s: FloatArray
) -> FloatArray:
    """Return Haurwitz's global horizontal irradiance, in whole W/m² so that no CPU's sine alters it."""
    cosine = np.maximum(compute_zenith_cosine(latitude_deg, longitude_deg, unix_time_s), 1e-3)
    irradiance: FloatArray = np.rint(1098 * cosine * np.exp(-0.059 / cosine))
    return irradiance

"""Conversions between geodetic coordinates and the Earth-fixed frame (WGS 84)."""

import numpy as np
from numpy.typing import NDArray

FloatArray = NDArray[np.float64]
IntArray = NDArray[np.int64]

EQUATORIAL_RADIUS_KM = 6378.137
MEAN_RADIUS_KM = 6371.0
ECCENTRICITY_SQUARED = 6.69437999014e-3


def compute_zenith(latitude_deg: FloatArray, longitude_deg: FloatArray) -> FloatArray:
    """Return the unit normals of the ellipsoid, with x, y and z along a new first axis."""
    latitude, longitude = np.radians(latitude_deg), np.radians(longitude_deg)
    cosine = np.cos(latitude)
    return np.stack([cosine * np.cos(longitude), cosine * np.sin(longitude), np.sin(latitude)])


def compute_position_km(zenith: FloatArray, altitude_m: FloatArray) -> FloatArray:
    """Return the Earth-fixed positions of the points with the given normals and altitudes."""
    curvature_km = EQUATORIAL_RADIUS_KM / np.sqrt(1 - ECCENTRICITY_SQUARED * zenith[2] ** 2)
    position_km: FloatArray = zenith * (curvature_km + altitude_m / 1000)
    position_km[2] -= zenith[2] * curvature_km * ECCENTRICITY_SQUARED
    return position_km


def compute_destination(
    latitude_deg: FloatArray | float,
    longitude_deg: FloatArray | float,
    heading_deg: FloatArray,
    distance_km: FloatArray,
) -> tuple[FloatArray, FloatArray]:
    """Return the latitude and longitude reached after `distance_km` along a great circle."""
    latitude, heading = np.radians(latitude_deg), np.radians(heading_deg)
    angle = distance_km / MEAN_RADIUS_KM
    northward = np.sin(angle) * np.cos(heading)
    x = np.cos(latitude) * np.cos(angle) - np.sin(latitude) * northward
    y = np.sin(angle) * np.sin(heading)
    z = np.sin(latitude) * np.cos(angle) + np.cos(latitude) * northward
    longitude = longitude_deg + np.degrees(np.arctan2(y, x))
    return np.degrees(np.arctan2(z, np.hypot(x, y))), wrap_longitude(longitude)


def wrap_longitude(longitude_deg: FloatArray) -> FloatArray:
    """Return the equivalent longitudes between -180 and 180, leaving those in range unchanged."""
    return longitude_deg - 360 * np.round(longitude_deg / 360)

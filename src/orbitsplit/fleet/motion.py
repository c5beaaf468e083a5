"""Relay motion: balloon drift, drone landing cycles and trajectories from a file."""

import dataclasses
from collections.abc import Iterator

import numpy as np

from orbitsplit.fleet.geodesy import FloatArray, IntArray, compute_destination, wrap_longitude


@dataclasses.dataclass(frozen=True)
class Trajectory:
    """Waypoints in time order. Positions are interpolated, and held outside the time range."""

    time_s: FloatArray
    latitude_deg: FloatArray
    longitude_deg: FloatArray  # Unwrapped, so that interpolation crosses the antimeridian.
    altitude_m: FloatArray
    landed: FloatArray  # 1 from this waypoint until the next, otherwise 0.


@dataclasses.dataclass(frozen=True)
class Motion:
    """Each relay's position and flight state as a pure function of time. One entry per relay."""

    latitude_deg: FloatArray
    longitude_deg: FloatArray
    altitude_m: FloatArray
    speed_m_s: FloatArray  # 0 unless the relay is a balloon.
    heading_deg: FloatArray
    flight_s: FloatArray
    landed_s: FloatArray  # 0 unless the relay is a drone.
    takeoff_s: FloatArray  # The start of one flight; the cycle repeats in both directions.
    trajectories: dict[int, Trajectory]

    def is_stationary(self) -> bool:
        return not self.trajectories and not self.speed_m_s.any()

    def compute_coordinates(self, times_s: FloatArray) -> tuple[FloatArray, FloatArray, FloatArray]:
        """Return latitude, longitude and altitude, each of shape (relay, time)."""
        latitude_deg, longitude_deg = compute_destination(
            self.latitude_deg[:, None],
            self.longitude_deg[:, None],
            self.heading_deg[:, None],
            self.speed_m_s[:, None] * times_s / 1000,
        )
        altitude_m = np.repeat(self.altitude_m[:, None], len(times_s), axis=1)
        for relay, trajectory in self.trajectories.items():
            latitude_deg[relay] = np.interp(times_s, trajectory.time_s, trajectory.latitude_deg)
            longitude_deg[relay] = wrap_longitude(
                np.interp(times_s, trajectory.time_s, trajectory.longitude_deg)
            )
            altitude_m[relay] = np.interp(times_s, trajectory.time_s, trajectory.altitude_m)
        return latitude_deg, longitude_deg, altitude_m

    def list_flights(self, start_s: int, end_s: int) -> tuple[IntArray, IntArray, IntArray] | None:
        """Return relay, start and end of every interval in which a relay is not landed.

        The intervals are whole seconds within the range, ordered by relay and time. The result
        is None if no relay ever lands.
        """
        has_landings = any(trajectory.landed.any() for trajectory in self.trajectories.values())
        if not has_landings and not self.landed_s.any():
            return None
        flights = [self._list_relay_flights(r, start_s, end_s) for r in range(len(self.landed_s))]
        relays = np.repeat(np.arange(len(flights)), [len(starts) for starts, _ in flights])
        starts_s = np.ceil(np.concatenate([starts for starts, _ in flights]).clip(start_s, end_s))
        ends_s = np.floor(np.concatenate([ends for _, ends in flights]).clip(start_s, end_s))
        keep = starts_s < ends_s
        return relays[keep], starts_s[keep].astype(np.int64), ends_s[keep].astype(np.int64)

    def iterate_arrays(self) -> Iterator[FloatArray]:
        """Yield everything that determines the motion, for a cache key."""
        yield np.array(list(self.trajectories), dtype=np.float64)
        for owner in (self, *self.trajectories.values()):
            yield from (value for value in vars(owner).values() if isinstance(value, np.ndarray))

    def _list_relay_flights(
        self, relay: int, start_s: int, end_s: int
    ) -> tuple[FloatArray, FloatArray]:
        trajectory = self.trajectories.get(relay)
        if trajectory is not None:
            boundaries_s = np.concatenate([[-np.inf], trajectory.time_s[1:], [np.inf]])
            change = np.diff(trajectory.landed, prepend=1, append=1)
            return boundaries_s[change < 0], boundaries_s[change > 0]
        if self.landed_s[relay] == 0:
            return np.array([-np.inf]), np.array([np.inf])
        period_s, takeoff_s = self.flight_s[relay] + self.landed_s[relay], self.takeoff_s[relay]
        cycles = np.arange((start_s - takeoff_s) // period_s, (end_s - takeoff_s) // period_s + 1)
        starts_s = takeoff_s + cycles * period_s
        return starts_s, starts_s + self.flight_s[relay]

"""Sources of sensor moves: a random walk and a trace file.

A source answers, for many sensors at once, when and where each one's next move goes. Random
values are hashes of seed, purpose, sensor and a counter, so the order of evaluation is irrelevant.
"""

import hashlib
import math
from pathlib import Path
from typing import Protocol

import numpy as np
from numpy.typing import NDArray

from orbitsplit.fleet.columns import check_column, get_index_column, read_node_table
from orbitsplit.fleet.neighbors import NO_RELAY
from orbitsplit.fleet.sensors import Sensors
from orbitsplit.scenario.sections.sensors import MAX_DURATION_S
from orbitsplit.units import NEVER_US, SECOND_US

Integers = NDArray[np.int64]


class KeyedStream:
    """Uniform values in (0, 1) as a function of sensor and counter (SplitMix64's finaliser)."""

    def __init__(self, seed: int, purpose: str) -> None:
        digest = hashlib.sha256(f"{seed}:{purpose}".encode()).digest()
        self._key = np.uint64(int.from_bytes(digest[:8], "little"))

    def draw_uniform(self, sensors: Integers, counters: Integers) -> NDArray[np.float64]:
        state = np.full(len(sensors), self._key)
        for word in (sensors, counters):
            state += word.astype(np.uint64) * np.uint64(0x9E3779B97F4A7C15)
            state = (state ^ (state >> np.uint64(30))) * np.uint64(0xBF58476D1CE4E5B9)
            state = (state ^ (state >> np.uint64(27))) * np.uint64(0x94D049BB133111EB)
            state ^= state >> np.uint64(31)
        return ((state >> np.uint64(12)) + 0.5) * 2.0**-52


class MoveSource(Protocol):
    """`move_counts` is the number of moves that each sensor has already made."""

    mobile_sensors: Integers
    moves_per_second: float
    total_move_count: float  # infinite if the moves never end
    digest: str

    def estimate_move_rate_hz(self, sensor: int, start_us: int, end_us: int) -> float:
        """Return how often one of `mobile_sensors` moves in the range."""

    def compute_next_times(
        self, sensors: Integers, move_counts: Integers, previous_us: Integers
    ) -> Integers:
        """Return the slot boundary of each next move, after `previous_us`, or `NEVER_US`."""

    def compute_destinations(
        self, sensors: Integers, move_counts: Integers, relays: Integers
    ) -> Integers:
        """Return the destination of each next move, which starts at `relays`."""


class RandomWalk:
    """An exponential dwell time, then a uniformly chosen neighbour of the current relay.

    A sensor whose home relay has no neighbour stays there. Any other relay that a sensor reaches
    has one, because the distance limit is symmetric.
    """

    def __init__(
        self,
        seed: int,
        home_relay: NDArray[np.integer],
        mobile_fraction: float,
        mean_dwell_s: float,
        neighbors: Integers,
        slot_us: int,
    ) -> None:
        self._neighbor_counts = np.count_nonzero(neighbors != NO_RELAY, axis=1)
        sensor_count = len(home_relay)
        generator = np.random.default_rng([seed, *b"mobile sensors"])
        drawn = generator.permutation(sensor_count)[: round(mobile_fraction * sensor_count)]
        self.mobile_sensors = np.sort(drawn[self._neighbor_counts[home_relay[drawn]] > 0])
        self.moves_per_second = len(self.mobile_sensors) / mean_dwell_s
        self.total_move_count = math.inf
        self.digest = compute_cache_key(
            (seed, mean_dwell_s, slot_us), self.mobile_sensors, neighbors
        )
        self._mean_dwell_slots = mean_dwell_s * SECOND_US / slot_us
        self._slot_us = slot_us
        self._neighbors = neighbors
        self._dwell_stream = KeyedStream(seed, "dwell time")
        self._destination_stream = KeyedStream(seed, "destination")

    def estimate_move_rate_hz(self, sensor: int, start_us: int, end_us: int) -> float:
        return self.moves_per_second / len(self.mobile_sensors)

    def compute_next_times(
        self, sensors: Integers, move_counts: Integers, previous_us: Integers
    ) -> Integers:
        uniforms = self._dwell_stream.draw_uniform(sensors, move_counts)
        dwell_slots: Integers = np.ceil(-np.log(uniforms) * self._mean_dwell_slots).astype(np.int64)
        return previous_us + dwell_slots * self._slot_us

    def compute_destinations(
        self, sensors: Integers, move_counts: Integers, relays: Integers
    ) -> Integers:
        uniforms = self._destination_stream.draw_uniform(sensors, move_counts)
        columns = (uniforms * self._neighbor_counts[relays]).astype(np.int64)
        destinations: Integers = self._neighbors[relays, columns]
        return destinations


class Trace:
    """The moves of a CSV file `time_s,sensor,relay`, in any row order.

    A time is rounded up to a slot boundary after time 0. Of one sensor's rows in a slot the latest
    counts, and a row that names the sensor's current relay is not a move.
    """

    def __init__(self, path: Path, sensors: Sensors, relay_count: int, slot_us: int) -> None:
        movers, times_us, relays = _read_trace(path, sensors.count, relay_count)
        times_us = np.maximum(-(-times_us // slot_us), 1) * slot_us
        is_last = np.ones(len(movers), dtype=bool)
        is_last[:-1] = (movers[1:] != movers[:-1]) | (times_us[1:] != times_us[:-1])
        movers, times_us, relays = movers[is_last], times_us[is_last], relays[is_last]
        origins = sensors.home_relay[movers]
        np.copyto(origins[1:], relays[:-1], where=movers[1:] == movers[:-1])
        is_move = relays != origins
        self._times_us = times_us[is_move]
        self._relays = relays[is_move].astype(np.int32)
        self._move_counts = np.bincount(movers[is_move], minlength=sensors.count)
        self._offsets = np.cumsum(self._move_counts) - self._move_counts
        self.mobile_sensors = np.flatnonzero(self._move_counts)
        duration_s = float(self._times_us.max(initial=SECOND_US)) / SECOND_US
        self.moves_per_second = len(self._times_us) / duration_s
        self.total_move_count = float(len(self._times_us))
        self.digest = compute_cache_key((), self._times_us, self._relays, self._move_counts)

    def estimate_move_rate_hz(self, sensor: int, start_us: int, end_us: int) -> float:
        times_us = self._times_us[self._offsets[sensor] :][: self._move_counts[sensor]]
        first, last = times_us.searchsorted([start_us, end_us], side="right").tolist()
        return float((last - first) * SECOND_US / max(end_us - start_us, 1))

    def compute_next_times(
        self, sensors: Integers, move_counts: Integers, previous_us: Integers
    ) -> Integers:
        times_us = self._times_us.take(self._offsets[sensors] + move_counts, mode="clip")
        return np.where(move_counts < self._move_counts[sensors], times_us, NEVER_US)

    def compute_destinations(
        self, sensors: Integers, move_counts: Integers, relays: Integers
    ) -> Integers:
        return np.asarray(self._relays[self._offsets[sensors] + move_counts], dtype=np.int64)


def compute_cache_key(scalars: tuple[object, ...], *arrays: NDArray[np.integer]) -> str:
    """Return a cache key for `scalars` and the shapes and contents of `arrays`."""
    digest = hashlib.sha256(repr((scalars, [array.shape for array in arrays])).encode())
    for array in arrays:
        digest.update(np.ascontiguousarray(array).reshape(-1).data)
    return digest.hexdigest()[:24]


def _read_trace(
    path: Path, sensor_count: int, relay_count: int
) -> tuple[Integers, Integers, Integers]:
    """Return sensors, times and relays, sorted by sensor and then time."""
    table = read_node_table(path, {"time_s": float, "sensor": int, "relay": int})
    times_s = table["time_s"]
    is_valid = (times_s >= 0) & (times_s <= MAX_DURATION_S)
    requirement = f"must be between 0 and {MAX_DURATION_S:.0f} seconds from the start of the job"
    check_column(table, "time_s", is_valid, requirement)
    sensors = get_index_column(table, "sensor", sensor_count)
    relays = get_index_column(table, "relay", relay_count)
    times_us = np.rint(times_s * SECOND_US).astype(np.int64)
    order = np.lexsort((times_us, sensors))
    sensors, times_us, relays = sensors[order], times_us[order], relays[order]
    is_repeat = (sensors[1:] == sensors[:-1]) & (times_us[1:] == times_us[:-1])
    is_valid[order[1:][is_repeat & (relays[1:] != relays[:-1])]] = False
    requirement = "contradicts an earlier line with the same sensor and time_s"
    check_column(table, "relay", is_valid, requirement)
    return sensors, times_us, relays

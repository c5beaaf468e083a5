"""Which relay each sensor is attached to, as a function of seed and time.

Scheduled moves come from a random walk or a trace. Forced moves (faults) are overlaid on them: a
forced move holds until the sensor's next scheduled move, whose time and destination are unchanged.
"""

import copy
from bisect import bisect_right, insort
from pathlib import Path

import numpy as np

from orbitsplit.attributes import InlineAttributes
from orbitsplit.fleet.attachments import AttachmentBlocks
from orbitsplit.fleet.moves import Integers, KeyedStream, MoveSource, RandomWalk, Trace
from orbitsplit.fleet.neighbors import NO_RELAY, find_nearest_relays
from orbitsplit.fleet.relays import Relays
from orbitsplit.fleet.sensors import Sensors
from orbitsplit.scenario import Scenario
from orbitsplit.units import NEVER_US, round_up

# By sensor: (time_us, relay, number of scheduled moves before it), in time order.
ForcedMoves = dict[int, list[tuple[int, int, int]]]


class Mobility(InlineAttributes):
    """Every process gets the same answers, with or without `cache_directory`.

    `is_mobile` marks the sensors that have scheduled moves; forced moves do not change it.
    """

    def __init__(
        self,
        scenario: Scenario,
        relays: Relays,
        sensors: Sensors,
        cache_directory: Path | None = None,
    ) -> None:
        settings = scenario.mobility
        self._slot_us = scenario.links.get_slot_us()
        self._neighbors = find_nearest_relays(
            relays.latitude_deg,
            relays.longitude_deg,
            settings.neighbor_count,
            settings.max_distance_km,
        )
        source: MoveSource
        if settings.trace_path is not None:
            with scenario.runtime.use_reader_rules():
                source = Trace(Path(settings.trace_path), sensors, relays.count, self._slot_us)
        else:
            source = RandomWalk(
                scenario.seed,
                sensors.home_relay,
                settings.mobile_fraction,
                settings.mean_dwell_s,
                self._neighbors,
                self._slot_us,
            )
        self._blocks = AttachmentBlocks(scenario, source, sensors.home_relay, cache_directory)
        self._has_schedule = len(source.mobile_sensors) > 0
        self._source = source
        self._home_relay = sensors.home_relay
        self.is_mobile = np.zeros(sensors.count, dtype=bool)
        self.is_mobile[source.mobile_sensors] = True
        self._fixed_sensors = np.flatnonzero(~self.is_mobile)
        self._fixed_offsets = np.searchsorted(
            sensors.home_relay[self._fixed_sensors], np.arange(relays.count + 1)
        )
        self._forced_stream = KeyedStream(scenario.seed, "forced move")
        self._forced_moves: ForcedMoves = {}
        self._forced_sensors: dict[int, set[int]] = {}  # relay: sensors forced from or to it

    def get_trace_digest(self) -> str:
        return self._source.digest if isinstance(self._source, Trace) else ""

    def copy_for_job(self) -> "Mobility":
        """Return a copy whose forced moves and lookups at other times do not affect this one."""
        mobility = self.copy_schedule(copy.deepcopy(self._forced_moves))
        mobility._forced_sensors = copy.deepcopy(self._forced_sensors)
        mobility._blocks = self._blocks.copy_blocks()
        return mobility

    def copy_schedule(self, forced_moves: ForcedMoves) -> "Mobility":
        """Return a copy for `force_moves` and `get_attachment`, which uses and fills `forced_moves`."""
        mobility = copy.copy(self)
        mobility._forced_moves, mobility._forced_sensors = forced_moves, {}
        return mobility

    def locate_sensors(self, time_us: int) -> tuple[Integers, Integers]:
        """Return by sensor the relay and the start of its scheduled attachment at `time_us`."""
        relays, starts_us = self._home_relay.copy(), np.zeros_like(self._home_relay)
        if self._has_schedule:
            rows = self._blocks.get_block(time_us).rows
            rows = rows[(rows["start_us"] <= time_us) & (time_us < rows["end_us"])]
            relays[rows["sensor"]], starts_us[rows["sensor"]] = rows["relay"], rows["start_us"]
        return relays, starts_us

    def list_scheduled_moves(self, start_us: int, end_us: int) -> tuple[Integers, ...]:
        """Return the sensor, relay and time of each move in the half-open range, by sensor and time."""
        if not self._has_schedule:
            return tuple(np.zeros((3, 0), np.int64))
        rows = self._blocks.list_starting_rows(start_us, end_us)
        rows = rows[np.lexsort((rows["move_count"], rows["sensor"]))]
        return rows["sensor"], rows["relay"], rows["start_us"]

    def estimate_cache_bytes(self, duration_us: int) -> int:
        """Return about how much `prepare_until(duration_us)` stores."""
        return self._blocks.estimate_cache_bytes(duration_us)

    def estimate_memory_bytes(self) -> int:
        return self._blocks.estimate_memory_bytes()

    def prepare_until(self, until_us: int) -> None:
        """Store the moves up to `until_us` in the cache directory, for all processes to map."""
        if self._has_schedule:
            self._blocks.prepare_until(until_us)

    def get_attachment(self, sensor: int, time_us: int) -> tuple[int, int, int]:
        """Return the relay, the number of moves up to and at `time_us`, and the next move's time."""
        attachment = self._get_scheduled_attachment(sensor, time_us)
        forced_moves = self._forced_moves.get(sensor)
        if forced_moves is None:
            return attachment
        relay, move_count, next_move_us = attachment
        forced_count = bisect_right(forced_moves, (time_us, NEVER_US))
        if forced_count < len(forced_moves):
            next_move_us = min(next_move_us, forced_moves[forced_count][0])
        if forced_count > 0:
            _, forced_relay, scheduled_count = forced_moves[forced_count - 1]
            if scheduled_count == move_count:
                relay = forced_relay
        return relay, move_count + forced_count, next_move_us

    def estimate_move_rate_hz(self, sensor: int, start_us: int, end_us: int) -> float:
        """Return the rate of the sensor's scheduled moves in the range."""
        if not self.is_mobile.item(sensor):
            return 0.0
        return self._source.estimate_move_rate_hz(sensor, start_us, end_us)

    def has_moved(self, sensor: int, after_us: int, until_us: int) -> bool:
        return self.get_attachment(sensor, after_us)[2] <= until_us

    def list_moves(self, sensor: int, after_us: int, until_us: int) -> list[tuple[int, int, int]]:
        """Return (time_us, relay, move_count) of each move with `after_us` < time <= `until_us`."""
        moves = []
        _, _, time_us = self.get_attachment(sensor, after_us)
        while time_us <= until_us and time_us != NEVER_US:
            relay, move_count, next_move_us = self.get_attachment(sensor, time_us)
            moves.append((time_us, relay, move_count))
            time_us = next_move_us
        return moves

    def list_attached(self, relay: int, time_us: int) -> list[int]:
        """Return the sensors that `relay` believes attached, in ascending order."""
        first, end = self._fixed_offsets.item(relay), self._fixed_offsets.item(relay + 1)
        sensors: list[int] = self._fixed_sensors[first:end].tolist()
        if self._has_schedule:
            sensors += set(self._blocks.get_block(time_us).list_attached(relay, time_us))
        if self._forced_moves:
            forced = (self._forced_moves.keys() & sensors).union(
                self._forced_sensors.get(relay, ())
            )
            sensors = [sensor for sensor in sensors if sensor not in forced]
            sensors += [sensor for sensor in forced if self._is_listed(sensor, relay, time_us)]
        return sorted(sensors)

    def find_next_arrival_us(self, relay: int, after_us: int, until_us: int) -> int:
        """Return the first scheduled move to `relay` after `after_us`, but at most `until_us`.

        The result is NEVER_US if no sensor has scheduled moves.
        """
        if not self._has_schedule:
            return NEVER_US
        _, relays, times_us = self.list_scheduled_moves(after_us + 1, until_us)
        return int(times_us[relays == relay].min(initial=until_us))

    def force_moves(self, sensors: list[int], time_us: int) -> None:
        """Move `sensors` to neighbouring relays at the first slot boundary from `time_us`.

        Nothing happens to one that already moves at that boundary, or whose relay has no neighbour.
        """
        time_us = max(round_up(time_us, self._slot_us), self._slot_us)
        draws = self._forced_stream.draw_uniform(np.array(sensors), np.full(len(sensors), time_us))
        for sensor, draw in zip(sensors, draws.tolist(), strict=True):
            self._force_move(sensor, time_us, draw)

    def _force_move(self, sensor: int, time_us: int, draw: float) -> None:
        relay, _, next_move_us = self.get_attachment(sensor, time_us - 1)
        candidates = [other for other in self._neighbors[relay].tolist() if other != NO_RELAY]
        if next_move_us == time_us or not candidates:
            return
        if next_move_us != NEVER_US:
            next_relay, _, _ = self.get_attachment(sensor, next_move_us)
            candidates = [other for other in candidates if other != next_relay] or candidates
        choice = int(draw * len(candidates))
        _, scheduled_count, _ = self._get_scheduled_attachment(sensor, time_us)
        move = (time_us, candidates[choice], scheduled_count)
        insort(self._forced_moves.setdefault(sensor, []), move)
        for affected_relay in (relay, candidates[choice]):
            self._forced_sensors.setdefault(affected_relay, set()).add(sensor)

    def _get_scheduled_attachment(self, sensor: int, time_us: int) -> tuple[int, int, int]:
        if not self.is_mobile.item(sensor):
            return self._home_relay.item(sensor), 0, NEVER_US
        time_us = max(time_us, 0)
        return self._blocks.get_block(time_us).get_attachment(sensor, time_us)

    def _is_listed(self, sensor: int, relay: int, time_us: int) -> bool:
        """Return whether `sensor` is at `relay`, or left it without notice within the timeout."""
        earliest_us = time_us - self._blocks.timeout_us
        current_relay, _, _ = self.get_attachment(sensor, earliest_us)
        for move_us, next_relay, _ in self.list_moves(sensor, earliest_us, time_us):
            if current_relay == relay:
                ends_us = self._blocks.compute_listing_ends(np.array([sensor]), np.array([move_us]))
                if time_us < ends_us[0]:
                    return True
            current_relay = next_relay
        return current_relay == relay

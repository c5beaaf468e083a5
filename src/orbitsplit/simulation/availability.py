"""Records when each relay could have trained, and how fast (journal/sensor-availability.md).

It reads only the true state of the sensors and their links, and nothing that a relay decided. So
`verify` can tell a relay that had no usable sensor from one that used none.
"""

from collections.abc import Iterable, Iterator, Sequence
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from orbitsplit.fleet.mobility import ForcedMoves
from orbitsplit.fleet.moves import Integers
from orbitsplit.records.events import SensorAvailability, SensorsDepleted, SensorsRecharged
from orbitsplit.simulation.conditions import Conditions
from orbitsplit.simulation.control import ConditionCommand, MoveSensors, unpack_nodes
from orbitsplit.simulation.exchange_times import UNUSABLE_US, compute_training_times
from orbitsplit.simulation.sensor_transfer import add_sleep_times
from orbitsplit.simulation.world import World
from orbitsplit.units import NEVER_US, SECOND_US, round_up, to_microseconds

MAX_ROW_PERIOD_US = 900 * SECOND_US  # It bounds the moves and wakes that are in memory at once.
PHASE_COUNT = 32  # of a wake's slots, from which a step that is longer than the wake is tried


class _Spans(NamedTuple):
    """Half-open periods in which one sensor is usable at one relay, and its `TrainingTimes`."""

    sensor: Integers
    relay: Integers
    start_us: Integers
    end_us: Integers
    association_us: Integers
    first_step_us: Integers
    training_us: Integers
    slack_us: Integers
    invitation_us: Integers
    activations_us: Integers
    latency_us: Integers

    def select_rows(self, rows: Integers | NDArray[np.bool_]) -> "_Spans":
        return _Spans(*(column[rows] for column in self))


class AvailabilityRecorder:
    def __init__(self, world: World, start_us: int) -> None:
        self._world = world
        self._conditions = Conditions(world)  # as of `_time_us`
        self._time_us = start_us  # The rows cover the time before it.
        self._command_count = 0
        self._forced_moves: ForcedMoves = {}
        self._relays, self._attached_us = world.mobility.locate_sensors(start_us)
        self._depleted_us = np.full(world.sensors.count, NEVER_US)
        # By sensor: from when it has a clip, and the charge that lasts until `_depleted_us`.
        self._ready_us = (
            -(-world.partition.first_times_us // world.timing.slot_us) * world.timing.slot_us
        )
        # By rate factor: since when each sensor has run with at least that share of its link's rate.
        self._running_us = {1.0: np.full(world.sensors.count, NEVER_US)}

    def record_charges(self, row: SensorsDepleted | SensorsRecharged) -> None:
        """The rows up to a recharge must have been taken."""
        if isinstance(row, SensorsDepleted):
            self._depleted_us[row.sensors] = np.minimum(self._depleted_us[row.sensors], row.time_us)
        else:
            self._depleted_us[row.sensors] = NEVER_US
            self._ready_us[row.sensors] = np.maximum(self._ready_us[row.sensors], row.time_us)

    def advance_time(
        self, until_us: int, version: int, commands: Sequence[tuple[int, ConditionCommand]]
    ) -> Iterator[SensorAvailability]:
        """Yield the rows up to `until_us`, for trainings on `version`. `commands` only grows."""
        for time_us, command in commands[self._command_count :]:
            if time_us >= until_us:
                break
            self._command_count += 1
            if isinstance(command, MoveSensors):
                yield from self._create_rows(time_us, version)
                self._force_moves(time_us, unpack_nodes(command.nodes))
                continue
            previous_factors = self._conditions.compute_sensor_rate_factors()
            self._conditions.apply_command(time_us, command)
            factors = self._conditions.compute_sensor_rate_factors()
            if (factors != previous_factors).any():
                yield from self._create_rows(time_us, version)
                self._set_rate_factors(time_us, factors)
        yield from self._create_rows(until_us, version)

    def _force_moves(self, time_us: int, nodes: Iterable[int]) -> None:
        mobility = self._world.mobility.copy_schedule(self._forced_moves)
        sensors = list(map(self._world.node_table.get_sensor_index, nodes))
        mobility.force_moves(sensors, time_us)
        for sensor in sensors:
            # A resumed job repeats the moves from before its start.
            relay, _, _ = mobility.get_attachment(
                sensor, max(self._time_us, self._world.timing.slot_us)
            )
            if relay != self._relays[sensor]:
                self._relays[sensor], self._attached_us[sensor] = relay, time_us

    def _set_rate_factors(self, time_us: int, factors: NDArray[np.float64]) -> None:
        previous_us, self._running_us = self._running_us, {}
        for factor in sorted({*previous_us, *np.unique(factors).tolist()} - {0.0}):
            since_us = previous_us[min(known for known in previous_us if known >= factor)]
            self._running_us[factor] = np.where(
                factors >= factor, np.minimum(since_us, time_us), NEVER_US
            )

    def _create_rows(self, until_us: int, version: int) -> Iterator[SensorAvailability]:
        """A row has the trainings whose first step ends in its period, so none looks ahead."""
        while (start_us := self._time_us) < until_us:
            self._time_us = end_us = min(until_us, start_us + MAX_ROW_PERIOD_US)
            spans = self._list_spans(start_us, end_us, version)
            spans = self._split_at_sleeps(spans, start_us, version)
            known_us = spans.start_us + spans.association_us * (spans.start_us > 0)
            spans = spans._replace(start_us=np.maximum(known_us + spans.first_step_us, start_us))
            spans = _select_fastest(spans, start_us, end_us)
            yield SensorAvailability(
                start_us,
                end_us,
                spans.relay.tolist(),
                (spans.start_us - start_us).tolist(),
                (spans.end_us - start_us).tolist(),
                spans.training_us.tolist(),
            )

    def _list_spans(self, start_us: int, end_us: int, version: int) -> _Spans:
        """Return when each sensor is attached, running and charged with a clip, once for each rate factor."""
        sensors, relays, starts_us, ends_us = self._advance_attachments(start_us, end_us)
        ends_us = np.minimum(ends_us, self._depleted_us[sensors])
        starts_us = np.maximum(starts_us, self._ready_us[sensors])
        parts, faster_us = [], ends_us
        for factor, running_us in reversed(self._running_us.items()):
            usable_us = np.maximum(starts_us, running_us[sensors])
            rows = np.flatnonzero(usable_us < faster_us)
            times = compute_training_times(
                self._world, version, sensors[rows], relays[rows], factor, end_us
            )
            parts.append((sensors[rows], relays[rows], usable_us[rows], ends_us[rows], *times))
            faster_us = np.minimum(usable_us, faster_us)
        return _Spans(*map(np.concatenate, zip(*parts, strict=True)))

    def _advance_attachments(self, start_us: int, end_us: int) -> tuple[Integers, ...]:
        """Apply the range's moves. Return each attachment's sensor, relay, start_us and end_us."""
        movers, destinations, moves_us = self._world.mobility.list_scheduled_moves(start_us, end_us)
        count = len(self._relays)
        ends_us = np.full(count + len(movers), end_us)
        is_first = np.diff(movers, prepend=-1) != 0
        ends_us[np.where(is_first, movers, np.arange(count - 1, len(ends_us) - 1))] = moves_us
        attachments = (
            np.append(np.arange(count), movers),
            np.append(self._relays, destinations),
            np.append(self._attached_us, moves_us),
            ends_us,
        )
        is_last = np.roll(is_first, -1)
        self._relays[movers[is_last]] = destinations[is_last]
        self._attached_us[movers[is_last]] = moves_us[is_last]
        return attachments

    def _split_at_sleeps(self, spans: _Spans, start_us: int, version: int) -> _Spans:
        """Return the parts of `spans` in which their sensors are awake, from the wake before `start_us`."""
        traits = self._world.sensors
        if not traits.has_duty_cycle:
            return spans
        period_us, awake_us = traits.duty_period_us[spans.sensor], traits.awake_us[spans.sensor]
        first_us, can_sleep = np.maximum(spans.start_us, start_us), awake_us < period_us
        # If no step fits in a wake, one still completes if its timeout outlasts the sleeps.
        sleep_us, wake_us = period_us - awake_us, np.maximum(awake_us, 1)
        is_bridged = can_sleep & (awake_us <= spans.first_step_us)
        is_bridged &= (spans.first_step_us // wake_us + 1.0) * sleep_us <= spans.slack_us
        # Otherwise it can complete from some slots of a wake, unless a sleep outlasts it.
        is_phased = can_sleep & ~is_bridged & (awake_us <= spans.first_step_us)
        is_phased &= (sleep_us <= spans.first_step_us) & (spans.first_step_us < UNUSABLE_US)
        phased = list(self._list_phased_steps(spans.select_rows(is_phased), start_us, version))
        if is_bridged.any():
            can_sleep &= ~is_bridged
            sleep_us *= is_bridged
            spans = spans._replace(
                association_us=spans.association_us + sleep_us,
                first_step_us=spans.first_step_us + (spans.first_step_us // wake_us + 1) * sleep_us,
                training_us=spans.training_us + (spans.training_us // wake_us + 1) * sleep_us,
            )
        # A relay invites a sensor when it wakes, so a brief wake needs no round trip before that.
        is_brief = can_sleep & (awake_us <= spans.association_us + spans.training_us)
        spans = spans._replace(association_us=np.where(is_brief, 0, spans.association_us))
        max_counts = np.where(can_sleep, NEVER_US * (awake_us > spans.first_step_us), 1)
        rows, wakes_us = self._list_wakes(spans, first_us, max_counts)
        wakes_us *= can_sleep[rows]
        sleeps_us = np.where(can_sleep[rows], wakes_us + awake_us[rows], NEVER_US)
        spans = spans.select_rows(rows)
        spans = spans._replace(
            start_us=np.maximum(spans.start_us, wakes_us + -wakes_us % self._world.timing.slot_us),
            end_us=np.minimum(spans.end_us, sleeps_us),
        )
        return _Spans(*map(np.concatenate, zip(spans, *phased, strict=True))) if phased else spans

    def _list_wakes(
        self, spans: _Spans, since_us: Integers, max_counts: Integers | int
    ) -> tuple[Integers, Integers]:
        """Return the row and the time of each span's wakes, from the last one at `since_us`."""
        traits = self._world.sensors
        period_us = traits.duty_period_us[spans.sensor]
        first_us = since_us - traits.compute_phases_us(spans.sensor, since_us)
        counts = np.clip(-((first_us - spans.end_us) // period_us), 0, max_counts)
        rows = np.repeat(np.arange(len(counts)), counts)
        wake_indices = np.arange(len(rows)) - (np.cumsum(counts) - counts)[rows]
        return rows, first_us[rows] + wake_indices * period_us[rows]

    def _list_phased_steps(self, spans: _Spans, start_us: int, version: int) -> Iterator[_Spans]:
        """Yield a span for each wake's first slot from which a step completes across the sleeps.

        Only `round.step_timeout_s` limits that step, because a relay could otherwise wait.
        """
        if not len(spans.sensor):
            return
        traits, slot_us = self._world.sensors, self._world.timing.slot_us
        timeout_s = self._world.get_phase(version).scenario.round.step_timeout_s
        timeout_us = round_up(to_microseconds(timeout_s), slot_us) if timeout_s else NEVER_US
        spans = spans._replace(start_us=spans.start_us + spans.association_us)
        wake_counts = spans.first_step_us // np.maximum(traits.awake_us[spans.sensor], slot_us) + 3
        since_us = start_us - wake_counts * traits.duty_period_us[spans.sensor]
        rows, wakes_us = self._list_wakes(spans, np.maximum(since_us, spans.start_us), NEVER_US)
        spans = spans.select_rows(rows)
        for index in range(PHASE_COUNT):
            awake_us = traits.awake_us[spans.sensor]
            times_us = wakes_us + np.maximum(awake_us // PHASE_COUNT, slot_us) * index
            times_us += -times_us % slot_us
            is_open = (spans.start_us <= times_us) & (times_us < wakes_us + awake_us)
            arrivals_us, starts_us = times_us, times_us
            for link_us in (spans.invitation_us, spans.activations_us):
                finishes_us = add_sleep_times(traits, spans.sensor, starts_us, starts_us + link_us)
                arrivals_us = finishes_us + spans.latency_us
                arrivals_us += -arrivals_us % slot_us
                is_open &= traits.compute_phases_us(spans.sensor, arrivals_us) < awake_us
                starts_us = arrivals_us + traits.step_us[spans.sensor]
            steps_us = arrivals_us - times_us
            is_open &= steps_us <= timeout_us
            stretch = np.maximum(steps_us / spans.first_step_us, 1)
            yield spans._replace(
                start_us=times_us,
                end_us=np.minimum(arrivals_us + 1, spans.end_us),
                association_us=np.zeros_like(times_us),
                first_step_us=steps_us,
                training_us=(spans.training_us * stretch).astype(np.int64),
            ).select_rows(is_open)
            spans, wakes_us = spans.select_rows(~is_open), wakes_us[~is_open]


def _select_fastest(spans: _Spans, start_us: int, end_us: int) -> _Spans:
    """Return the disjoint ranges of the trainings' starts, each with its relay's fastest span.

    `spans` are ranges of the first steps' ends. All of them lie in the range, or are empty.
    """
    # Most spans are in no part faster than one that fills the range, and need not be sorted.
    whole = np.flatnonzero((spans.start_us == start_us) & (spans.end_us == end_us))
    limits_us = np.full(spans.relay.max(initial=0) + 1, NEVER_US)
    np.minimum.at(limits_us, spans.relay[whole], spans.training_us[whole])
    whole = whole[spans.training_us[whole] == limits_us[spans.relay[whole]]]
    whole = whole[np.unique(spans.relay[whole], return_index=True)[1]]
    is_kept = np.zeros(len(spans.relay), bool)
    for durations_us in (spans.first_step_us, spans.training_us - spans.first_step_us):
        limits_us[spans.relay[whole]] = durations_us[whole]
        is_kept |= durations_us < limits_us[spans.relay]
    is_kept &= spans.start_us < spans.end_us
    is_kept[whole] = True
    spans = spans.select_rows(is_kept)
    spans = spans._replace(
        start_us=spans.start_us - spans.first_step_us, end_us=spans.end_us - spans.first_step_us
    )
    spans = spans.select_rows(np.argsort(spans.training_us, kind="stable"))
    # Each relay gets its own part of one time axis.
    offsets_us = spans.relay * (end_us - spans.start_us.min(initial=start_us) + 1)
    keys_us = np.append(spans.start_us + offsets_us, spans.end_us + offsets_us)
    edges_us, indices = np.unique(keys_us, return_inverse=True)
    firsts, ends = indices.reshape(2, -1)
    rows = _find_first_ranges(firsts, ends, len(edges_us))
    changes = np.flatnonzero(np.diff(rows, prepend=-1))
    is_covered = rows[changes] < len(firsts)  # No range holds the last edge.
    firsts, ends = changes[is_covered], changes[np.roll(is_covered, 1)]
    rows = rows[firsts]
    spans = spans.select_rows(rows)._replace(
        start_us=edges_us[firsts] - offsets_us[rows], end_us=edges_us[ends] - offsets_us[rows]
    )
    # Slower sensors' ranges begin earlier, and an earlier row has had those times. They are omitted if
    # a later range has an earlier result. NumPy orders complex numbers by real part, then imaginary.
    results = spans.relay + 1j * (spans.start_us + spans.training_us)
    is_earliest = results == np.minimum.accumulate(results[::-1])[::-1]
    return spans.select_rows(is_earliest | (spans.end_us > start_us))


def _find_first_ranges(firsts: Integers, ends: Integers, count: int) -> Integers:
    """Return for each index below `count` the first half-open range that holds it, or `len(firsts)`.

    Two blocks of one power of two cover each range, and each block passes its minimum to its halves.
    """
    levels = np.log2(ends - firsts).astype(np.int64)
    minima = np.full(count, len(firsts))  # of the blocks of the current level, by first index
    for level in range(levels.max(initial=0), -1, -1):
        size, ranges = 1 << level, np.flatnonzero(levels == level)
        minima[size:] = np.minimum(minima[size:], minima[:-size])
        np.minimum.at(minima, firsts[ranges], ranges)
        np.minimum.at(minima, ends[ranges] - size, ranges)
    return minima

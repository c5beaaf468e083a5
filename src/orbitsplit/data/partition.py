"""Which training clips each sensor holds, and when.

A generated partition has three stages, each vectorised over many sensors: the sensors' shares of
each pool of clips (`shares.py`), whole clip counts from those shares, and the clips themselves.
"""

import itertools
from bisect import bisect_right
from collections.abc import Callable, Iterator
from dataclasses import dataclass, replace
from functools import cached_property
from pathlib import Path

import numpy as np
from numpy.typing import NDArray

from orbitsplit.data.arrivals import Arrivals, SeasonSampler, read_arrivals
from orbitsplit.data.datasets import Dataset
from orbitsplit.data.shares import Integers, Shares, draw_shares
from orbitsplit.data.unlabelled import NO_LABEL, draw_labelled_clips, replace_labels
from orbitsplit.errors import InputError
from orbitsplit.fleet.columns import get_index_column, read_node_table
from orbitsplit.fleet.relays import Relays
from orbitsplit.fleet.sensors import Sensors
from orbitsplit.scenario import Scenario
from orbitsplit.scenario.sections.data import MAX_CLIPS_PER_SENSOR, Data, LogNormalCount
from orbitsplit.units import NEVER_US, SECOND_US

MAX_HELD_CLIP_COUNT = 200_000_000
BLOCK_VALUE_COUNT = 1 << 16  # bounds the temporary arrays that have a value for each held clip


@dataclass(frozen=True, eq=False)
class Partition:
    """Sensor `s` records `clip_indices[offsets[s]:offsets[s + 1]]` of the training set.

    With `times_us`, they arrive in that order, and it holds the latest `clip_counts[s]` at most.
    Without, it holds them all from the start. It records no clip that its job would never draw.
    """

    clip_indices: NDArray[np.int32]
    offsets: Integers
    clip_counts: Integers
    times_us: Integers | None = None
    is_labelled: NDArray[np.bool_] | None = None  # by clip of the training set, unless all are

    @cached_property
    def first_times_us(self) -> Integers:
        """By sensor, from when it holds a clip. It then always does."""
        has_clips = self.clip_counts > 0
        times_us = np.where(has_clips, 0, NEVER_US)
        if self.times_us is not None:
            times_us[has_clips] = np.maximum(self.times_us[self.offsets[:-1][has_clips]], 0)
        return times_us

    def get_held_range(self, sensor: int, time_us: int) -> range:
        """Return the positions in `clip_indices` of the clips that `sensor` holds at `time_us`."""
        first, end = self.offsets.item(sensor), self.offsets.item(sensor + 1)
        if self.times_us is None:
            return range(first, end)
        end = bisect_right(self.times_us.data, time_us, first, end)
        return range(max(first, end - self.clip_counts.item(sensor)), end)

    def get_clip_indices(self, sensor: int, time_us: int = NEVER_US) -> NDArray[np.int32]:
        held = self.get_held_range(sensor, time_us)
        return self.clip_indices[held.start : held.stop]

    def count_held_clips(self, time_us: int) -> Integers:
        """Return each sensor's count at `time_us`."""
        if self.times_us is None:
            return self.clip_counts
        counts: Integers = self._find_ends(self.times_us, time_us) - self.offsets[:-1]
        return np.minimum(counts, self.clip_counts)

    def iterate_blocks(self) -> Iterator[tuple[slice, Integers]]:
        """Yield ranges of `clip_indices` that divide no sensor's clips, with each clip's sensor."""
        offsets = self.offsets
        firsts = offsets.searchsorted(np.arange(0, offsets[-1], BLOCK_VALUE_COUNT), "right") - 1
        for first, end in itertools.pairwise([*np.unique(firsts).tolist(), len(offsets) - 1]):
            holders = np.repeat(np.arange(first, end), np.diff(offsets[first : end + 1]))
            yield slice(offsets[first], offsets[end]), holders

    def list_distinct_clips(self, time_us: int | None) -> NDArray[np.int32]:
        """Return those that any sensor holds at `time_us` or, without it, ever records."""
        is_held = np.zeros(self.clip_indices.max() + 1, bool)
        if self.times_us is None or time_us is None:
            is_held[self.clip_indices] = True
        else:
            ends = self._find_ends(self.times_us, time_us)
            for rows, holders in self.iterate_blocks():
                ages = ends[holders] - np.arange(rows.start, rows.stop)
                is_recent = (ages > 0) & (ages <= self.clip_counts[holders])
                is_held[self.clip_indices[rows][is_recent]] = True
        return np.flatnonzero(is_held).astype(np.int32)

    def _find_ends(self, times_us: Integers, time_us: int) -> Integers:
        """Return by sensor the position after its last clip up to `time_us`, by a binary search."""
        lows, highs = self.offsets[:-1], self.offsets[1:]
        while (is_open := lows < highs).any():
            middles = (lows + highs) // 2
            has_arrived = is_open & (times_us.take(middles, mode="clip") <= time_us)
            lows, highs = (
                np.where(has_arrived, middles + 1, lows),
                np.where(has_arrived, highs, middles),
            )
        return lows


def build_partition(
    scenario: Scenario,
    dataset: Dataset,
    relays: Relays,
    sensors: Sensors,
    uses_unlabelled_clips: Callable[[Scenario], bool] = lambda _: False,
) -> Partition:
    """Read `data.partition_path` and `data.arrivals_path`, or generate them from the world seed.

    `uses_unlabelled_clips` can load the user's code, so it is called only if there are such clips.
    """
    settings, arrivals = scenario.data, None
    is_labelled = draw_labelled_clips(
        dataset.train_labels, settings.labelled_fraction, scenario.get_world_seed()
    )
    if is_labelled is not None and (settings.partition_path or settings.partition == "iid"):
        # No result may then depend on a hidden label, not even through a season or a class's weight.
        labels = replace_labels(dataset.train_labels, is_labelled, NO_LABEL)
        dataset = replace(dataset, train_labels=labels)
    with scenario.runtime.use_reader_rules():
        if path := settings.arrivals_path:
            arrivals = read_arrivals(Path(path), sensors.count, len(dataset.train_labels))
        if path := settings.partition_path:
            partition = _read_partition(Path(path), dataset, sensors.count)
        elif arrivals:
            partition = _create_partition(np.empty(0, np.int32), np.zeros(sensors.count, np.int64))
        else:
            partition = _generate_partition(scenario, dataset, relays, sensors)
    times_us = np.zeros(len(partition.clip_indices) * settings.has_arrivals(), np.int64)
    if settings.seasons and len(times_us):
        sampler = SeasonSampler(scenario, dataset, relays.region_names)
        for rows, holders in partition.iterate_blocks():
            regions = relays.region_index[sensors.home_relay[holders]]
            times_us[rows] = sampler.draw_times_us(regions, partition.clip_indices[rows])
    if arrivals:
        partition, times_us = _add_arrivals(partition, times_us, arrivals)
    if is_labelled is not None:
        if not uses_unlabelled_clips(scenario):
            is_kept = is_labelled[partition.clip_indices]
            _require_labelled_clip(settings, is_labelled, is_kept)
            times_us = times_us[is_kept] if len(times_us) else times_us
            partition = _select_clips(partition, is_kept)
        partition = replace(partition, is_labelled=is_labelled)
    if not settings.has_arrivals():
        return partition
    _require_clip_before_stop(scenario, int(times_us.min()))
    for rows, holders in partition.iterate_blocks():
        _sort_arrivals(holders, partition.clip_indices[rows], times_us[rows])
    clip_counts = partition.clip_counts.clip(max=settings.max_held_clips or len(times_us))
    return replace(partition, clip_counts=clip_counts, times_us=times_us)


def _select_clips(partition: Partition, is_kept: NDArray[np.bool_]) -> Partition:
    """`is_kept` has a flag for each item of `clip_indices`."""
    offsets = np.flatnonzero(is_kept).searchsorted(partition.offsets)
    return Partition(partition.clip_indices[is_kept], offsets, np.diff(offsets))


def _require_labelled_clip(
    settings: Data, is_labelled: NDArray[np.bool_], is_kept: NDArray[np.bool_]
) -> None:
    if not is_kept.any():
        raise InputError(
            f"no sensor holds a labelled clip: {is_labelled.sum():,} of {len(is_labelled):,} "
            f"training clips have a label, with data.labelled_fraction = "
            f"{settings.labelled_fraction:g}. Only an algorithm with uses_unlabelled_clips = True "
            "trains on the others"
        )


def _require_clip_before_stop(scenario: Scenario, first_arrival_us: int) -> None:
    max_time_s, first_arrival_s = scenario.stop.max_time_s, first_arrival_us / SECOND_US
    if max_time_s and first_arrival_s >= max_time_s:
        raise InputError(
            f"the first clip arrives {first_arrival_s:,.0f} s after constellation.start_utc = "
            f"{scenario.constellation.start_utc}, so nothing is trained by stop.max_time_s = "
            f"{max_time_s:g}; move the start or raise the limit"
        )


def _add_arrivals(
    partition: Partition, times_us: Integers, arrivals: Arrivals
) -> tuple[Partition, Integers]:
    order = np.argsort(arrivals.sensors)
    positions = partition.offsets[arrivals.sensors[order]]
    clip_indices = np.insert(partition.clip_indices, positions, arrivals.clip_indices[order])
    added_counts = np.bincount(arrivals.sensors, minlength=len(partition.clip_counts))
    partition = _create_partition(clip_indices, partition.clip_counts + added_counts)
    return partition, np.insert(times_us, positions, arrivals.times_us[order])


def _sort_arrivals(holders: Integers, clip_indices: NDArray[np.int32], times_us: Integers) -> None:
    """Sort each holder's clips by time, in place. Of two with one time, the lower index is first."""
    first_us, clip_limit = int(times_us.min()), int(clip_indices.max()) + 1
    unit_us = 1 if (times_us % SECOND_US).any() else SECOND_US
    time_limit = (int(times_us.max()) - first_us) // unit_us + 1
    if (int(holders[-1]) + 1) * time_limit * clip_limit < 2**63:  # One key sorts 20 times as fast.
        keys = (holders * time_limit + (times_us - first_us) // unit_us) * clip_limit + clip_indices
        keys, clip_indices[:] = np.divmod(np.sort(keys), clip_limit)
        times_us[:] = keys % time_limit * unit_us + first_us
    else:
        order = np.lexsort((clip_indices, times_us, holders))
        clip_indices[:], times_us[:] = clip_indices[order], times_us[order]


def _generate_partition(
    scenario: Scenario, dataset: Dataset, relays: Relays, sensors: Sensors
) -> Partition:
    settings = scenario.data
    generator = np.random.default_rng([scenario.get_world_seed(), *b"partition"])
    is_disjoint = settings.clips_per_sensor == "all" or not settings.replacement
    clip_counts = _draw_clip_counts(generator, settings, sensors.count)
    if is_disjoint:
        _check_total_count(settings, clip_counts, len(dataset.train_labels))
    shares = draw_shares(generator, scenario, dataset, relays, sensors)
    pool_count = len(shares.pool_names)
    pool_sizes = np.bincount(shares.clip_pools, minlength=pool_count)[:pool_count]
    # `values` has each held clip's pool, then its index in `pooled_clips`, and then the clip.
    if settings.clips_per_sensor == "all":
        counts = _divide_pools(generator, shares, pool_sizes)
        values = np.repeat(shares.pools.reshape(-1), counts.reshape(-1)).astype(np.int32)
        partition = _create_partition(values, counts.sum(axis=1))
    else:
        values = np.empty(clip_counts.sum(), np.int32)
        partition = _create_partition(values, clip_counts)
        for rows, holders in partition.iterate_blocks():
            block = slice(holders[0], holders[-1] + 1)
            weights = shares.weights[block]
            if settings.partition == "species":
                counts = _divide_evenly(weights > 0, clip_counts[block])
            else:
                proportions = weights / weights.sum(axis=1, keepdims=True)
                counts = generator.multinomial(clip_counts[block], proportions)
            values[rows] = np.repeat(shares.pools[block].reshape(-1), counts.reshape(-1))
    pool_offsets = np.cumsum(pool_sizes) - pool_sizes
    blocks = np.split(values, range(BLOCK_VALUE_COUNT, len(values), BLOCK_VALUE_COUNT))
    if is_disjoint:
        values[:] = pool_offsets[values] + _rank_within_pools(values, pool_sizes, shares.pool_names)
    else:
        for pools in blocks:
            ranks = (generator.random(len(pools)) * pool_sizes[pools]).astype(np.int64)
            pools[:] = pool_offsets[pools] + ranks
    shuffled_clips = generator.permutation(len(shares.clip_pools)).astype(np.int32)
    pooled_clips = shuffled_clips[np.argsort(shares.clip_pools[shuffled_clips], kind="stable")]
    for indices in blocks:
        indices[:] = pooled_clips[indices]
    return partition


def _create_partition(clip_indices: NDArray[np.int32], clip_counts: Integers) -> Partition:
    return Partition(clip_indices, np.concatenate([[0], np.cumsum(clip_counts)]), clip_counts)


def _read_partition(path: Path, dataset: Dataset, sensor_count: int) -> Partition:
    """The order of the rows is irrelevant, and a repeated row holds the clip twice."""
    table = read_node_table(path, {"sensor": int, "clip_index": int})
    sensors = get_index_column(table, "sensor", sensor_count)
    clip_indices = get_index_column(table, "clip_index", len(dataset.train_labels))
    keys = np.sort(sensors.astype(np.int64) << 32 | clip_indices)
    return _create_partition(keys.astype(np.int32), np.bincount(sensors, minlength=sensor_count))


def _draw_clip_counts(
    generator: np.random.Generator, settings: Data, sensor_count: int
) -> Integers:
    """Return each sensor's clip count; for "all", its minimum."""
    setting = settings.clips_per_sensor
    if isinstance(setting, LogNormalCount):
        draws = generator.lognormal(np.log(setting.median), setting.sigma, sensor_count)
        counts = np.clip(np.rint(draws), 1, MAX_CLIPS_PER_SENSOR).astype(np.int64)
    else:
        counts = np.full(sensor_count, 1 if setting == "all" else setting)
    if counts.sum() > MAX_HELD_CLIP_COUNT:
        raise InputError(
            f"data.clips_per_sensor = {setting} gives {sensor_count} sensors {counts.sum()} clips; "
            f"the limit is {MAX_HELD_CLIP_COUNT}"
        )
    return counts


def _check_total_count(settings: Data, clip_counts: Integers, train_clip_count: int) -> None:
    if clip_counts.sum() > train_clip_count:
        raise InputError(
            f"data.clips_per_sensor = {settings.clips_per_sensor!r} without replacement needs at "
            f"least {clip_counts.sum()} training clips for {len(clip_counts)} sensors, but there "
            f"are {train_clip_count}; use fewer sensors, or a count with data.replacement = true"
        )


def _divide_evenly(is_held: NDArray[np.bool_], clip_counts: Integers) -> Integers:
    """Divide each sensor's clips evenly among its held pools, which are its first columns."""
    quotients, remainders = np.divmod(clip_counts[:, None], is_held.sum(axis=1, keepdims=True))
    counts: Integers = is_held * (quotients + (np.arange(is_held.shape[1]) < remainders))
    return counts


def _divide_pools(generator: np.random.Generator, shares: Shares, pool_sizes: Integers) -> Integers:
    """Divide every clip of each pool among its holders, in proportion to their weights."""
    counts = np.zeros(shares.weights.size, dtype=np.int64)
    pools, weights = shares.pools.reshape(-1), shares.weights.reshape(-1)
    holdings = np.flatnonzero(weights)
    holdings = holdings[np.argsort(pools[holdings], kind="stable")]
    ends = np.cumsum(np.bincount(pools[holdings], minlength=len(pool_sizes)))
    for members, size in zip(np.split(holdings, ends[:-1]), pool_sizes, strict=True):
        if members.size:
            cumulative = np.cumsum(weights[members])
            boundaries = np.floor(cumulative / cumulative[-1] * size + generator.random())
            counts[members] = np.diff(np.minimum(boundaries, size), prepend=0)
    empty_sensors = np.flatnonzero(counts.reshape(shares.weights.shape).sum(axis=1) == 0)
    if empty_sensors.size:
        raise InputError(
            f'data.clips_per_sensor = "all" leaves {empty_sensors.size} sensors without a clip '
            f"(the first is sensor-{empty_sensors[0]}); use fewer sensors, less skew, or a count"
        )
    return counts.reshape(shares.weights.shape)


def _rank_within_pools(
    pools: NDArray[np.int32], pool_sizes: Integers, names: list[str]
) -> Integers:
    """Number the draws from each pool from 0, so that no two take the same clip."""
    demands = np.bincount(pools, minlength=len(pool_sizes))
    worst = int(np.argmax(demands - pool_sizes))
    if demands[worst] > pool_sizes[worst]:
        raise InputError(
            f"data.replacement = false needs {demands[worst]} training clips of {names[worst]}, "
            f'but there are {pool_sizes[worst]}; lower data.clips_per_sensor, set it to "all", '
            "or allow replacement"
        )
    ranks = np.empty_like(pools)
    ranks[np.argsort(pools, kind="stable")] = np.arange(len(pools))
    offsets: Integers = (np.cumsum(demands) - demands)[pools]
    return ranks - offsets

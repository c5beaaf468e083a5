"""Which training clips each sensor holds.

A generated partition has three stages, each vectorised over all sensors: the sensors' shares of
each pool of clips (`shares.py`), whole clip counts from those shares, and the clips themselves.
"""

from dataclasses import dataclass
from pathlib import Path

import numpy as np
from numpy.typing import NDArray

from orbitsplit.data.datasets import Dataset
from orbitsplit.data.shares import Integers, Shares, draw_shares
from orbitsplit.errors import InputError
from orbitsplit.fleet.columns import get_index_column, read_node_table
from orbitsplit.fleet.relays import Relays
from orbitsplit.fleet.sensors import Sensors
from orbitsplit.scenario import Scenario
from orbitsplit.scenario.sections.data import MAX_CLIPS_PER_SENSOR, Data, LogNormalCount

MAX_HELD_CLIP_COUNT = 200_000_000


@dataclass(frozen=True, eq=False)
class Partition:
    """Sensor `s` holds `clip_indices[offsets[s]:offsets[s + 1]]` of the training set."""

    clip_indices: NDArray[np.int32]
    offsets: Integers
    clip_counts: Integers

    def get_clip_indices(self, sensor: int) -> NDArray[np.int32]:
        return self.clip_indices[self.offsets.item(sensor) : self.offsets.item(sensor + 1)]


def build_partition(
    scenario: Scenario, dataset: Dataset, relays: Relays, sensors: Sensors
) -> Partition:
    """Read `data.partition_path`, or generate a partition from the world seed."""
    settings = scenario.data
    if settings.partition_path is not None:
        return _read_partition(Path(settings.partition_path), dataset, sensors.count)
    generator = np.random.default_rng([scenario.get_world_seed(), *b"partition"])
    is_disjoint = settings.clips_per_sensor == "all" or not settings.replacement
    clip_counts = _draw_clip_counts(generator, settings, sensors.count)
    if is_disjoint:
        _check_total_count(settings, clip_counts, len(dataset.train_labels))
    shares = draw_shares(generator, scenario, dataset, relays, sensors)
    pool_count = len(shares.pool_names)
    pool_sizes = np.bincount(shares.clip_pools, minlength=pool_count)[:pool_count]
    if settings.clips_per_sensor == "all":
        counts = _divide_pools(generator, shares, pool_sizes)
    elif settings.partition == "species":
        counts = _divide_evenly(shares.weights > 0, clip_counts)
    else:
        counts = generator.multinomial(clip_counts, shares.compute_proportions())
    pools = np.repeat(shares.pools.reshape(-1), counts.reshape(-1))
    pool_offsets = np.cumsum(pool_sizes) - pool_sizes
    if is_disjoint:
        ranks = _rank_within_pools(pools, pool_sizes, shares.pool_names)
    else:
        ranks = (generator.random(len(pools)) * pool_sizes[pools]).astype(np.int64)
    shuffled_clips = generator.permutation(len(shares.clip_pools)).astype(np.int32)
    pooled_clips = shuffled_clips[np.argsort(shares.clip_pools[shuffled_clips], kind="stable")]
    return _create_partition(pooled_clips[pool_offsets[pools] + ranks], counts.sum(axis=1))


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


def _rank_within_pools(pools: Integers, pool_sizes: Integers, names: list[str]) -> Integers:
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

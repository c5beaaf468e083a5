"""When each sensor records its clips: from `data.arrivals_path`, or from `data.seasons`."""

import datetime
from collections.abc import Sequence
from pathlib import Path
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from orbitsplit.data.datasets import Dataset
from orbitsplit.data.shares import Integers
from orbitsplit.data.unlabelled import NO_LABEL
from orbitsplit.errors import InputError
from orbitsplit.fleet.columns import check_column, get_index_column, read_node_table
from orbitsplit.scenario import Scenario
from orbitsplit.scenario.keys import format_suggestion
from orbitsplit.scenario.sections.base import convert_to_utc
from orbitsplit.scenario.sections.sensors import MAX_DURATION_S
from orbitsplit.tables.names import normalize_name
from orbitsplit.units import SECOND_US

Periods = tuple[tuple[int, int], ...]  # disjoint and ascending, in whole seconds from time 0


class Arrivals(NamedTuple):
    """One entry for each clip that a sensor records, in any order."""

    sensors: Integers
    clip_indices: NDArray[np.int32]
    times_us: Integers


def read_arrivals(path: Path, sensor_count: int, clip_count: int) -> Arrivals:
    table = read_node_table(path, {"time_s": float, "sensor": int, "clip_index": int})
    requirement = f"must be within {MAX_DURATION_S:g} seconds of the job's start, which is time 0"
    check_column(table, "time_s", np.abs(table["time_s"]) <= MAX_DURATION_S, requirement)
    return Arrivals(
        get_index_column(table, "sensor", sensor_count).astype(np.int64),
        get_index_column(table, "clip_index", clip_count).astype(np.int32),
        np.rint(table["time_s"] * SECOND_US).astype(np.int64),
    )


class SeasonSampler:
    """Draws for each clip a uniform time of its species' seasons, from one random stream.

    A clip with several labels follows the species whose seasons are the shortest. An unlabelled
    clip has the last schedule, which is the longest.
    """

    def __init__(self, scenario: Scenario, dataset: Dataset, region_names: Sequence[str]) -> None:
        schedules, indices = _list_schedules(scenario, dataset.class_names, region_names)
        labels, last = dataset.train_labels, len(schedules) - 1
        if dataset.is_multilabel:
            self._columns = np.arange(len(labels))  # of `_schedule_indices`, by clip
            indices = np.stack([np.where(labels > 0, row, last).min(axis=1) for row in indices])
        else:
            self._columns = np.where(labels == NO_LABEL, dataset.class_count, labels)
            indices = np.pad(indices, ((0, 0), (0, 1)), constant_values=last)
        self._schedule_indices = indices
        self._generator = np.random.default_rng([scenario.get_world_seed(), *b"seasons"])
        # The periods of all schedules follow each other on one axis.
        starts_s, self._ends_s = np.concatenate(schedules).T
        self._totals_s = np.cumsum(self._ends_s - starts_s)
        self._bounds_s = np.append(0, self._totals_s[np.cumsum(list(map(len, schedules))) - 1])

    def draw_times_us(self, regions: Integers, clip_indices: NDArray[np.int32]) -> Integers:
        indices = self._schedule_indices[regions, self._columns[clip_indices]]
        durations_s = self._bounds_s[indices + 1] - self._bounds_s[indices]
        offsets_s = (self._generator.random(len(indices)) * durations_s).astype(np.int64)
        offsets_s += self._bounds_s[indices]
        periods = self._totals_s.searchsorted(offsets_s, "right")
        times_s: Integers = offsets_s + self._ends_s[periods] - self._totals_s[periods]
        return times_s * SECOND_US


def _list_schedules(
    scenario: Scenario, class_names: Sequence[str], region_names: Sequence[str]
) -> tuple[list[Periods], NDArray[np.int32]]:
    """Return the distinct schedules by ascending duration, and their indices by region and class.

    The last one spans time 0 and all seasons. It is that of a species without a season.
    """
    periods: dict[tuple[int, int], list[tuple[int, int]]] = {}
    first_s = last_s = 0
    for index, season in enumerate(scenario.data.seasons or ()):
        key = f"data.seasons[{index}]"
        start_s, end_s = (
            _convert_to_offset_s(scenario, time, key) for time in (season.start_utc, season.end_utc)
        )
        if end_s <= start_s:
            start_utc = season.start_utc or scenario.constellation.start_utc
            raise InputError(f"{key}: end_utc = {season.end_utc} must be after {start_utc}")
        first_s, last_s = min(first_s, start_s), max(last_s, end_s)
        labels = _find_indices(season.species, class_names, f"{key}.species")
        for region in _find_indices(season.regions, region_names, f"{key}.regions"):
            for label in labels:
                periods.setdefault((region, label), []).append((start_s, end_s))
    if not last_s:
        raise InputError(
            "every season of data.seasons ends before the job starts, at "
            f"constellation.start_utc = {scenario.constellation.start_utc}"
        )
    merged = {pair: _merge_periods(items) for pair, items in periods.items()}
    schedules = sorted(
        {((first_s, last_s),), *merged.values()},
        key=lambda items: (sum(end_s - start_s for start_s, end_s in items), items),
    )
    ranks = {schedule: rank for rank, schedule in enumerate(schedules)}
    indices = np.full((len(region_names), len(class_names)), len(schedules) - 1, np.int32)
    for pair, schedule in merged.items():
        indices[pair] = ranks[schedule]
    return schedules, indices


def _convert_to_offset_s(scenario: Scenario, time: datetime.datetime | None, key: str) -> int:
    start_utc = scenario.constellation.get_start_utc()
    offset_s = round((convert_to_utc(time or start_utc) - start_utc).total_seconds())
    if abs(offset_s) > MAX_DURATION_S:
        raise InputError(
            f"{key}: {time} is over {MAX_DURATION_S:g} seconds from constellation.start_utc = {start_utc}"
        )
    return offset_s


def _find_indices(items: Sequence[int | str], names: Sequence[str], key: str) -> Sequence[int]:
    """Return the index in `names` of each of `items`, or every index if there is no item."""
    indices = {normalize_name(name): index for index, name in enumerate(names)}
    indices |= {name: index for index, name in enumerate(names)}
    found = []
    for item in items:
        if isinstance(item, int):
            if not 0 <= item < len(names):
                raise InputError(f"{key}: {item} must be between 0 and {len(names) - 1}")
            found.append(item)
        elif (index := indices.get(item, indices.get(normalize_name(item)))) is None:
            raise InputError(f"{key}: {item!r} is unknown; {format_suggestion(item, names)}")
        else:
            found.append(index)
    return found or range(len(names))


def _merge_periods(periods: list[tuple[int, int]]) -> Periods:
    merged: list[tuple[int, int]] = []
    for start_s, end_s in sorted(periods):
        if merged and start_s <= merged[-1][1]:
            merged[-1] = (merged[-1][0], max(merged[-1][1], end_s))
        else:
            merged.append((start_s, end_s))
    return tuple(merged)

"""Which clips a sensor holds at each time."""

import datetime
import random
from collections import deque

import numpy as np
import pytest

from orbitsplit import load_scenario
from orbitsplit.data.partition import build_partition
from orbitsplit.errors import InputError
from orbitsplit.fleet.relays import build_relays
from orbitsplit.fleet.sensors import build_sensors
from orbitsplit.learning.plugins.datasets import load_job_dataset
from orbitsplit.units import DAY_S, NEVER_US, SECOND_US


@pytest.fixture
def build_tiny(repository_directory):
    def build_with_overrides(overrides):
        scenario = load_scenario(repository_directory / "tests/scenarios/tiny.toml", overrides)
        relays, dataset = build_relays(scenario), load_job_dataset(scenario, None)
        return build_partition(scenario, dataset, relays, build_sensors(scenario, relays)), dataset

    return build_with_overrides


def write_file(path, text):
    path.write_text(text)
    return str(path)


def create_season(first_day, end_day, **keys):
    start, end = (
        datetime.date(2027, 1, 1) + datetime.timedelta(day) for day in (first_day, end_day)
    )
    return {"start_utc": start, "end_utc": end, **keys}


@pytest.mark.parametrize(("max_count", "last_s"), [(None, 60), (1, 60), (5, 60), (5, 1e9)])
def test_sensor_holds_what_a_queue_of_its_arrivals_holds(build_tiny, tmp_path, max_count, last_s):
    """With the late clips, a sensor, a time and a clip do not fit one sort key."""
    generator = random.Random(1)
    rows = [
        (generator.randint(-20, 100) / 2, generator.randrange(1, 47), generator.randrange(160))
        for _ in range(500)
    ]
    rows += [(last_s, 5, 0), (-last_s, 5, 159)]
    text = "time_s,sensor,clip_index\n" + "".join(f"{t},sensor-{s},{c}\n" for t, s, c in rows)
    overrides = {"data.arrivals_path": write_file(tmp_path / "arrivals.csv", text)}
    partition, _ = build_tiny(overrides | ({"data.max_held_clips": max_count} if max_count else {}))
    for time_us in range(0, 52 * SECOND_US, SECOND_US // 4):
        queues = [deque(maxlen=max_count) for _ in range(48)]
        for time_s, sensor, clip in sorted(rows):
            if time_s * SECOND_US <= time_us:
                queues[sensor].append(clip)
        held = [partition.get_clip_indices(sensor, time_us).tolist() for sensor in range(48)]
        assert held == list(map(list, queues))
        assert partition.count_held_clips(time_us).tolist() == list(map(len, queues))
        assert partition.list_distinct_clips(time_us).tolist() == sorted(set().union(*queues))
        assert (partition.first_times_us <= time_us).tolist() == list(map(bool, queues))
    assert partition.first_times_us[[0, 47]].tolist() == [NEVER_US] * 2


def test_arrivals_add_to_a_partition_file(build_tiny, tmp_path):
    partition, _ = build_tiny(
        {
            "data.partition_path": write_file(
                tmp_path / "held.csv", "sensor,clip_index\n3,7\n3,9\n"
            ),
            "data.arrivals_path": write_file(
                tmp_path / "new.csv", "time_s,sensor,clip_index\n5,3,1\n"
            ),
            "data.max_held_clips": 2,
        }
    )
    assert [partition.get_clip_indices(3, s * SECOND_US).tolist() for s in (0, 5)] == [
        [7, 9],
        [9, 1],
    ]


def test_clips_are_uniform_over_their_seasons(build_tiny):
    overrides = {"data.partition": "iid", "data.clips_per_sensor": 2000}
    plain, dataset = build_tiny(overrides)
    seasons = [
        create_season(-2, 2, species=[0]),
        create_season(1, 2, species=[dataset.class_names[1].upper()]),
        create_season(5, 8, species=[1], regions=["South"]),
        create_season(3, 5, species=[2]),
        create_season(4, 6, species=[2]),
    ]
    partition, _ = build_tiny(overrides | {"data.seasons": seasons})
    for sensor in (0, 47):
        assert sorted(partition.get_clip_indices(sensor)) == sorted(plain.get_clip_indices(sensor))
    days, labels = (
        partition.times_us // (DAY_S * SECOND_US),
        dataset.train_labels[partition.clip_indices],
    )
    is_south = np.arange(len(days)) >= len(days) // 2
    for is_selected, expected_days in (
        (labels == 0, [-2, -1, 0, 1]),
        ((labels == 1) & ~is_south, [1]),
        ((labels == 1) & is_south, [1, 5, 6, 7]),
        (labels == 2, [3, 4, 5]),
        (labels == 3, list(range(-2, 8))),
    ):
        found_days, counts = np.unique(days[is_selected], return_counts=True)
        assert found_days.tolist() == expected_days
        np.testing.assert_allclose(counts, counts.mean(), rtol=0.1)


def test_clip_with_several_labels_follows_the_shortest_season(build_tiny, tmp_path):
    labels = np.array([[1, 0, 0], [1, 1, 0], [0, 0, 1], [0, 0, 0]] * 4)
    images = np.random.default_rng(0).random((16, 12, 12))
    np.savez(
        tmp_path / "d.npz",
        train_images=images,
        train_labels=labels,
        test_images=images,
        test_labels=labels,
    )
    seasons = [
        create_season(0, 4, species=[0]),
        create_season(2, 3, species=[1]),
        create_season(8, 9, species=[2]),
    ]
    overrides = {
        "data.path": str(tmp_path / "d.npz"),
        "data.partition": "iid",
        "data.clips_per_sensor": 100,
    }
    partition, _ = build_tiny(overrides | {"data.seasons": seasons})
    days = partition.times_us // (DAY_S * SECOND_US)
    found = [set(days[partition.clip_indices % 4 == index].tolist()) for index in range(4)]
    assert found == [{0, 1, 2, 3}, {2}, {8}, set(range(9))]


@pytest.mark.parametrize(
    ("seasons", "message"),
    [
        ([create_season(2, 1)], "must be after start_utc"),
        ([{"species": [0]}], "end_utc is required"),
        ([{"end_utc": datetime.date(2026, 1, 1)}], "must be after 2027-01-01"),
        ([create_season(-5, -1)], "ends before the job starts"),
        ([create_season(0, 20_000)], "over 1e.09 seconds from constellation.start_utc"),
        ([create_season(0, 1, species=[4])], r"seasons\[0\].species: 4 must be between 0 and 3"),
        ([create_season(0, 1, species=["dodo"])], "'dodo' is unknown"),
        ([create_season(0, 1, regions=["nort"])], "'nort' is unknown; did you mean north"),
    ],
)
def test_invalid_season_is_refused(build_tiny, seasons, message):
    with pytest.raises(InputError, match=message):
        build_tiny({"data.seasons": seasons})


def test_job_that_ends_before_its_first_clip_is_refused(build_tiny):
    overrides = {"data.seasons": [create_season(2, 3)]}
    build_tiny(overrides | {"stop.max_time_s": 3 * 86_400})
    with pytest.raises(InputError, match=r"start_utc = 2027.*by stop\.max_time_s = 86400"):
        build_tiny(overrides | {"stop.max_time_s": 86_400})


@pytest.mark.parametrize(
    ("row", "message"),
    [
        ("1798761600,0,0", "line 2: time_s = 1798761600.0 must be within"),
        ("2027-01-01,0,0", "time_s"),
        ("1,48,0", "sensor = 48 must be between 0 and 47"),
        ("1,0,160", "clip_index = 160 must be between 0 and 159"),
        ("", "no rows"),
    ],
)
def test_invalid_arrival_is_refused(build_tiny, tmp_path, row, message):
    path = write_file(tmp_path / "arrivals.csv", f"time_s,sensor,clip_index\n{row}\n")
    with pytest.raises(InputError, match=message):
        build_tiny({"data.arrivals_path": path})


@pytest.mark.parametrize("key", ["data.max_held_clips", "energy.idle_mw", "energy.solar_mw"])
def test_setting_without_effect_is_refused(build_tiny, key):
    with pytest.raises(InputError, match="has no effect"):
        build_tiny({key: 3})

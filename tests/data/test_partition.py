import json
from dataclasses import dataclass
from datetime import UTC, datetime
from functools import partial

import numpy as np
import pytest
from tests.allocations import measure_peak_bytes

from orbitsplit.data import partition as partition_module
from orbitsplit.data.datasets import Dataset
from orbitsplit.data.partition import Partition, build_partition
from orbitsplit.data.skew import summarize_skew
from orbitsplit.errors import InputError
from orbitsplit.fleet.relays import build_relays
from orbitsplit.fleet.sensors import build_sensors
from orbitsplit.scenario import load_scenario


@dataclass
class Result:
    partition: Partition
    sensor_counts: np.ndarray  # clips by sensor and class
    relay_counts: np.ndarray
    skew: dict


def create_partition(
    class_sizes=(100,) * 30, relay_count=40, sensors_per_relay=20, overrides=(), **settings
):
    scenario = load_scenario(
        None,
        {
            "fleet.regions": [{"name": "valley", "relay_count": relay_count}],
            "fleet.sensors_per_relay": sensors_per_relay,
            **{f"data.{key}": value for key, value in settings.items()},
            **dict(overrides),
        },
    )
    class_count = len(class_sizes)
    labels = np.random.default_rng(0).permutation(np.repeat(np.arange(class_count), class_sizes))
    images = np.zeros((len(labels), 1, 1, 1), dtype=np.float32)
    dataset = Dataset(images, labels, images, labels, tuple(f"s{k}" for k in range(class_count)))
    relays = build_relays(scenario)
    sensors = build_sensors(scenario, relays)
    partition = build_partition(scenario, dataset, relays, sensors)
    counts = np.array(
        [
            np.bincount(labels[partition.get_clip_indices(sensor)], minlength=class_count)
            for sensor in range(sensors.count)
        ]
    )
    relay_counts = counts.reshape(relays.count, sensors_per_relay, -1).sum(axis=1)
    skew = summarize_skew(dataset, partition, relays, sensors)
    return Result(partition, counts, relay_counts, skew)


def test_default_has_6_species_per_relay_and_2_to_4_per_sensor():
    result = create_partition()
    assert set(np.count_nonzero(result.relay_counts, axis=1)) == {6}
    assert set(np.count_nonzero(result.sensor_counts, axis=1)) == {2, 3, 4}
    assert set(result.sensor_counts.sum(axis=1)) == set(result.partition.clip_counts) == {32}


def test_default_adapts_to_few_classes():
    result = create_partition(class_sizes=(5, 0, 5, 5))
    assert set(np.count_nonzero(result.sensor_counts, axis=1)) == {2, 3}


@pytest.mark.parametrize("seed", range(5))
def test_small_fleet_holds_every_class_if_it_can(seed):
    result = create_partition(relay_count=5, sensors_per_relay=6, overrides={"seed": seed})
    assert result.relay_counts.sum(axis=0).all()


def test_world_seed_fixes_the_partition():
    first, same_world, other_world = (
        create_partition(overrides=overrides).partition.clip_indices
        for overrides in ({"seed": 1}, {"seed": 2, "world_seed": 1}, {"seed": 2})
    )
    assert (first == same_world).all() and (first != other_world).any()


@pytest.mark.parametrize("partition", ["species", "dirichlet", "iid"])
def test_exclusive_species_stay_in_their_region(partition):
    regions = [
        {"name": "valley", "relay_count": 30},
        {"name": "summit", "relay_count": 10, "exclusive_species": [0, 28]},
    ]
    result = create_partition(partition=partition, overrides={"fleet.regions": regions})
    assert not result.relay_counts[:30, [0, 28]].any()
    assert result.relay_counts[30:, [0, 28]].sum(axis=0).all()
    assert result.relay_counts[30:, 1:28].any()


@pytest.mark.parametrize("partition", ["species", "dirichlet", "iid"])
def test_zipf_exponent_makes_low_classes_frequent(partition):
    result = create_partition(partition=partition, relay_count=200, zipf_exponent=1)
    totals = result.relay_counts.sum(axis=0)
    assert totals[0] > 2 * totals[4] > 4 * totals[20:].mean()


@pytest.mark.parametrize("alpha", [0.001, 0.5, 20])
def test_dirichlet_proportions_have_the_expected_variance(alpha):
    result = create_partition(
        class_sizes=(10,) * 5,
        partition="dirichlet",
        dirichlet_level="sensor",
        dirichlet_alpha=alpha,
        clips_per_sensor=2000,
    )
    expected = 0.2 * 0.8 / (5 * alpha + 1) * (1 + 5 * alpha / 2000)
    assert (result.sensor_counts / 2000).var() == pytest.approx(expected, rel=0.1)


def test_dirichlet_level_selects_the_skewed_tier():
    by_relay = create_partition(partition="dirichlet", dirichlet_alpha=0.1).skew
    by_sensor = create_partition(
        partition="dirichlet", dirichlet_alpha=0.1, dirichlet_level="sensor"
    ).skew
    assert by_sensor["relay_distance"] < 0.3 < 0.6 < by_relay["relay_distance"]


def test_iid_follows_the_class_sizes():
    totals = create_partition(class_sizes=(300, 100), partition="iid").relay_counts.sum(axis=0)
    assert totals / totals.sum() == pytest.approx([0.75, 0.25], abs=0.01)


def test_log_normal_clip_counts():
    result = create_partition(relay_count=200, clips_per_sensor={"median": 24, "sigma": 1.2})
    counts = result.sensor_counts.sum(axis=1)
    assert (counts == result.partition.clip_counts).all() and counts.min() == 1
    assert np.median(counts) == pytest.approx(24, abs=2)
    assert np.log(counts).std() == pytest.approx(1.2, abs=0.06)


@pytest.mark.parametrize(("relay_count", "species_per_relay"), [(10, 3), (1, 10)])
def test_three_labels_per_client_divide_each_class_evenly(relay_count, species_per_relay):
    result = create_partition(
        class_sizes=range(590, 600),
        relay_count=relay_count,
        sensors_per_relay=10 // relay_count,
        species_per_relay=species_per_relay,
        species_per_sensor=3,
        clips_per_sensor="all",
    )
    assert sorted(result.partition.clip_indices) == list(range(5945))
    assert set(np.count_nonzero(result.sensor_counts, axis=1)) == {3}
    assert all(np.ptp(column[column > 0]) <= 1 for column in result.sensor_counts.T)


@pytest.mark.parametrize(
    "settings", [{"clips_per_sensor": "all"}, {"clips_per_sensor": 300, "replacement": False}]
)
def test_disjoint_iid_gives_equal_parts(settings):
    result = create_partition(relay_count=10, sensors_per_relay=1, partition="iid", **settings)
    assert sorted(result.partition.clip_indices) == list(range(3000))
    assert set(result.partition.clip_counts) == {300}
    assert result.skew["sensor_distance"] < 0.2


def test_disjoint_dirichlet_uses_every_clip_once():
    result = create_partition(
        relay_count=10, sensors_per_relay=1, partition="dirichlet", clips_per_sensor="all"
    )
    assert sorted(result.partition.clip_indices) == list(range(3000))
    assert result.skew["sensor_distance"] > 0.3


def test_20000_sensors_share_300_clips_with_declared_reuse():
    skew = create_partition((10,) * 30, relay_count=200, sensors_per_relay=100).skew
    assert (skew["held_clip_count"], skew["distinct_clip_count"]) == (640_000, 300)


@pytest.mark.parametrize(
    ("settings", "message"),
    [
        ({"replacement": False}, "25600 training clips for 800 sensors, but there are 3000"),
        ({"class_sizes": (10,) * 30, "clips_per_sensor": "all"}, "at least 800"),
        ({"class_sizes": (9999, 3), "clips_per_sensor": 2, "replacement": False}, "of class 1"),
        (
            {"class_sizes": (9999, 3), "clips_per_sensor": "all", "species_per_sensor": 1},
            "sensors without a clip",
        ),
        ({"species_per_relay": 31}, "species_per_relay = 31 exceeds the 30 classes"),
        ({"species_per_sensor": 7}, "species_per_sensor = 7"),
        ({"species_per_sensor": [4, 2]}, "ascending"),
        ({"species_per_sensor": [2, 3, 4]}, "species_per_sensor"),
        ({"clips_per_sensor": 1_000_000}, "the limit is"),
        ({"overrides": {"fleet.regions": [{"exclusive_species": [30]}]}}, "class 30"),
        (
            {
                "class_sizes": (5, 5),
                "overrides": {"fleet.regions": [{"exclusive_species": [0, 1]}, {"name": "b"}]},
            },
            "no class for region 'b'",
        ),
    ],
)
def test_impossible_partition_is_refused(settings, message):
    with pytest.raises(InputError, match=message):
        create_partition(**settings)


def test_partition_file_and_its_skew(tmp_path):
    path = tmp_path / "partition.csv"
    path.write_text("sensor,clip_index\n2,1\n0,0\n2,1\n0,0\n")
    result = create_partition((1, 1, 0), 2, 2, partition_path=str(path))
    indices = [result.partition.get_clip_indices(sensor).tolist() for sensor in range(4)]
    assert indices == [[0, 0], [], [1, 1], []]
    skew = json.loads(json.dumps(result.skew))
    assert skew["sensor_distance"] == skew["relay_distance"] == 0.5
    assert skew["empty_sensor_count"] == 2 and skew["unheld_classes"] == ["s2"]
    assert skew["species_per_sensor"] == {"min": 0, "median": 0.5, "max": 1}
    assert skew["relays_by_class"] == [1, 1, 0]


@pytest.mark.parametrize(
    ("rows", "message"),
    [
        ("0,0\n800,1\n", "line 3: sensor = 800"),
        ("0,3000\n", "line 2: clip_index = 3000"),
        ("0,-1\n", "line 2: clip_index = -1"),
        ("", "no rows"),
    ],
)
def test_invalid_partition_file_is_refused(tmp_path, rows, message):
    path = tmp_path / "partition.csv"
    path.write_text("sensor,clip_index\n" + rows)
    with pytest.raises(InputError, match=f"partition.csv.*{message}"):
        create_partition(partition_path=str(path))


SEASONS = [{"end_utc": datetime(2027, 4, 1, tzinfo=UTC), "species": [0, 1]}]


@pytest.mark.parametrize("kind", ["species", "dirichlet", "iid"])
def test_block_size_changes_no_clip_or_time(kind, monkeypatch):
    results = []
    for value_count in (1 << 20, 50):
        monkeypatch.setattr(partition_module, "BLOCK_VALUE_COUNT", value_count)
        results.append(create_partition(partition=kind, seasons=SEASONS, max_held_clips=2))
    whole, divided = (result.partition for result in results)
    assert np.array_equal(whole.clip_indices, divided.clip_indices)
    assert np.array_equal(whole.times_us, divided.times_us)
    distance = pytest.approx(results[0].skew["sensor_distance"])
    assert results[1].skew == results[0].skew | {"sensor_distance": distance}


@pytest.mark.parametrize(("settings", "clip_byte_count"), [({}, 4), ({"seasons": SEASONS}, 12)])
def test_partition_and_its_summary_allocate_little_beyond_the_result(settings, clip_byte_count):
    create = partial(create_partition, clips_per_sensor=5000, **settings)
    assert measure_peak_bytes(create) < (clip_byte_count + 3) * 800 * 5000

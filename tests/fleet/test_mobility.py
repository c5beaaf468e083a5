import numpy as np
import pytest

from orbitsplit.errors import InputError
from orbitsplit.fleet import attachments
from orbitsplit.fleet.mobility import Mobility
from orbitsplit.fleet.moves import RandomWalk
from orbitsplit.fleet.neighbors import NO_RELAY, find_nearest_relays
from orbitsplit.fleet.relays import build_relays
from orbitsplit.fleet.sensors import build_sensors
from orbitsplit.scenario import load_scenario
from orbitsplit.units import NEVER_US, SECOND_US

RELAY_COUNT = 8
SENSORS_PER_RELAY = 5
SENSOR_COUNT = RELAY_COUNT * SENSORS_PER_RELAY
SLOT_US = 500_000
HOUR_US = 3600 * SECOND_US


@pytest.fixture(autouse=True)
def limit_blocks_to_one_hour(monkeypatch):
    """The times in these tests then span several blocks."""
    monkeypatch.setattr(attachments, "_MAX_BLOCK_S", 3600)


def build_mobility(cache_directory=None, *, seed=1, relay_count=RELAY_COUNT, **settings):
    if "trace_path" not in settings:
        settings = {"mobile_fraction": 0.5, "mean_dwell_s": 600, **settings}
    overrides = {
        "seed": seed,
        "fleet.regions": [{"name": "valley", "relay_count": relay_count}],
        "fleet.sensors_per_relay": SENSORS_PER_RELAY,
        **{f"mobility.{key}": value for key, value in settings.items()},
    }
    scenario = load_scenario(None, overrides)
    relays = build_relays(scenario)
    return Mobility(scenario, relays, build_sensors(scenario, relays), cache_directory), relays


def build_traced_mobility(tmp_path, rows, **settings):
    path = tmp_path / "trace.csv"
    path.write_text("time_s,sensor,relay\n" + rows)
    return build_mobility(trace_path=str(path), **settings)[0]


def collect_answers(mobility, times_us):
    return {
        time_us: (
            [mobility.get_attachment(sensor, time_us) for sensor in range(SENSOR_COUNT)],
            [mobility.list_attached(relay, time_us) for relay in range(RELAY_COUNT)],
        )
        for time_us in times_us
    }


def test_moves_go_to_the_nearest_relays_on_slot_boundaries():
    mobility, relays = build_mobility()
    neighbors = find_nearest_relays(relays.latitude_deg, relays.longitude_deg, 4, 300)
    assert mobility.is_mobile.sum() == SENSOR_COUNT / 2
    dwells_us, ranks = [], []
    for sensor in range(SENSOR_COUNT):
        previous_us, previous_relay = 0, sensor // SENSORS_PER_RELAY
        moves = mobility.list_moves(sensor, 0, 20 * HOUR_US)
        assert bool(moves) == mobility.is_mobile[sensor]
        for index, (time_us, relay, move_count) in enumerate(moves):
            assert time_us % SLOT_US == 0 and move_count == index + 1
            dwells_us.append(time_us - previous_us)
            ranks.append(neighbors[previous_relay].tolist().index(relay))
            previous_us, previous_relay = time_us, relay
    assert np.mean(dwells_us) == pytest.approx(600 * SECOND_US, rel=0.08)
    assert np.std(dwells_us) == pytest.approx(600 * SECOND_US, rel=0.12)
    assert np.bincount(ranks) / len(ranks) == pytest.approx([0.25] * 4, abs=0.04)


@pytest.mark.parametrize(
    ("overrides", "expected_relays"),
    [
        ({}, [{0, 1, 2}, {3, 4}, {5}]),
        ({"mobility.max_distance_km": 1500}, [{0, 1, 2, 5}, {3, 4}, {0, 1, 2, 5}]),
    ],
)
def test_generated_and_forced_moves_stay_within_the_distance_limit(overrides, expected_relays):
    regions = [
        {"name": name, "latitude_deg": latitude, "longitude_deg": longitude, "relay_count": count}
        for name, latitude, longitude, count in [
            ("alps", 46, 10, 3),
            ("andes", -13, -72, 2),
            ("pyrenees", 43, 1, 1),
        ]
    ]
    settings = {"fleet.regions": regions, "fleet.sensors_per_relay": 1}
    scenario = load_scenario(None, settings | {"mobility.mobile_fraction": 1} | overrides)
    relays = build_relays(scenario)
    mobility = Mobility(scenario, relays, build_sensors(scenario, relays))
    for sensor, region_index in enumerate(relays.region_index):
        for hour in range(1, 50):
            mobility.force_moves([sensor], hour * HOUR_US)
        visited = {sensor, *(relay for _, relay, _ in mobility.list_moves(sensor, 0, 50 * HOUR_US))}
        assert visited == expected_relays[region_index]
        assert mobility.is_mobile[sensor] == (len(visited) > 1)


def test_move_is_in_effect_at_its_time():
    mobility, _ = build_mobility(mobile_fraction=1)
    home, _, time_us = mobility.get_attachment(7, 0)
    relay, move_count, _ = mobility.get_attachment(7, time_us)
    assert mobility.get_attachment(7, time_us - 1) == (home, 0, time_us)
    assert relay != home and move_count == 1
    assert mobility.list_moves(7, 0, time_us) == [(time_us, relay, 1)]
    assert mobility.list_moves(7, time_us, time_us) == []


def test_answers_are_independent_of_query_order_block_length_and_cache(tmp_path, monkeypatch):
    times_us = list(range(0, 8 * HOUR_US, HOUR_US // 4))
    expected = collect_answers(build_mobility(unannounced_fraction=0.5)[0], times_us)
    assert collect_answers(build_mobility(unannounced_fraction=0.5)[0], times_us[::-1]) == expected
    build_mobility(tmp_path, unannounced_fraction=0.5)[0].prepare_until(5 * HOUR_US)
    assert (
        collect_answers(build_mobility(tmp_path, unannounced_fraction=0.5)[0], times_us) == expected
    )
    monkeypatch.setattr(attachments, "_MAX_BLOCK_S", 7)
    assert (
        collect_answers(build_mobility(tmp_path, unannounced_fraction=0.5)[0], times_us) == expected
    )


def test_prepared_blocks_are_not_recomputed(tmp_path, monkeypatch):
    writer, reader = build_mobility(tmp_path)[0], build_mobility(tmp_path)[0]
    writer.prepare_until(9 * HOUR_US)
    times_us = [9 * HOUR_US, 0, 4 * HOUR_US]
    expected = collect_answers(writer, times_us)
    monkeypatch.delattr(RandomWalk, "compute_next_times")
    assert collect_answers(reader, times_us) == expected


def test_truncated_block_is_recomputed(tmp_path):
    build_mobility(tmp_path)[0].prepare_until(2 * HOUR_US)
    for path, size in zip(sorted(tmp_path.glob("*/*.rows")), (0, 60, 500), strict=True):
        path.write_bytes(path.read_bytes()[:size])
    expected = collect_answers(build_mobility()[0], [2 * HOUR_US])
    assert collect_answers(build_mobility(tmp_path)[0], [2 * HOUR_US]) == expected


@pytest.mark.parametrize(
    "change",
    [
        {"seed": 2},
        {"mean_dwell_s": 60},
        {"neighbor_count": 2},
        {"max_distance_km": 60},
        {"unannounced_fraction": 1},
    ],
)
def test_other_settings_do_not_share_blocks(tmp_path, change):
    original = build_mobility(tmp_path)[0]
    original.prepare_until(HOUR_US)
    answers = collect_answers(build_mobility(tmp_path, **change)[0], [HOUR_US])
    assert answers == collect_answers(build_mobility(**change)[0], [HOUR_US])
    assert answers != collect_answers(original, [HOUR_US])


@pytest.mark.parametrize("forced_count", [0, 200])
@pytest.mark.parametrize("unannounced_fraction", [0, 1])
def test_list_attached_matches_the_moves(unannounced_fraction, forced_count):
    mobility, _ = build_mobility(
        unannounced_fraction=unannounced_fraction, association_timeout_s=400
    )
    generator = np.random.default_rng(0)
    for time_us in np.sort(generator.integers(0, 3 * HOUR_US, forced_count)).tolist():
        mobility.force_moves([int(generator.integers(SENSOR_COUNT))], time_us)
    for time_us in range(0, 3 * HOUR_US, 120 * SECOND_US):
        expected = [set() for _ in range(RELAY_COUNT)]
        earliest_us = max(time_us - unannounced_fraction * 400 * SECOND_US, 0)
        for sensor in range(SENSOR_COUNT):
            expected[mobility.get_attachment(sensor, earliest_us)[0]].add(sensor)
            for _, relay, _ in mobility.list_moves(sensor, earliest_us, time_us):
                expected[relay].add(sensor)
        actual = [mobility.list_attached(relay, time_us) for relay in range(RELAY_COUNT)]
        assert actual == [sorted(sensors) for sensors in expected]


def test_unannounced_fraction_selects_that_share_of_moves():
    mobility, _ = build_mobility(unannounced_fraction=0.3, association_timeout_s=0.5)
    outcomes = [
        sensor in mobility.list_attached(mobility.get_attachment(sensor, time_us - 1)[0], time_us)
        for sensor in range(SENSOR_COUNT)
        for time_us, _, _ in mobility.list_moves(sensor, 0, 3 * HOUR_US)
    ]
    assert np.mean(outcomes) == pytest.approx(0.3, abs=0.08)


def test_forced_move_holds_until_the_next_scheduled_move(tmp_path):
    mobility = build_traced_mobility(tmp_path, "100,0,3\n")
    mobility.force_moves([0], 10 * SECOND_US + 1)
    mobility.force_moves([0], 10_500_000)
    mobility.force_moves([0], 100 * SECOND_US)
    (time_us, relay, move_count), scheduled = mobility.list_moves(0, 0, NEVER_US)
    assert (time_us, move_count) == (10_500_000, 1) and relay not in (0, 3)
    assert scheduled == (100 * SECOND_US, 3, 2)
    assert mobility.get_attachment(0, 0) == (0, 0, 10_500_000)


def test_sensors_of_a_single_relay_never_move():
    mobility, _ = build_mobility(relay_count=1)
    mobility.force_moves([2], SECOND_US)
    assert mobility.get_attachment(2, HOUR_US) == (0, 0, NEVER_US)
    assert mobility.list_attached(0, HOUR_US) == [0, 1, 2, 3, 4]


def test_trace_is_sorted_rounded_and_reduced_to_moves(tmp_path):
    rows = "3600,0,2\n0,0,1\n20.1,0,5\n20.4,0,4\n30,0,4\n30,0,4\n5,6,1\n90000,39,0\n"
    mobility = build_traced_mobility(tmp_path, rows)
    expected = [(SLOT_US, 1, 1), (20_500_000, 4, 2), (HOUR_US, 2, 3)]
    assert mobility.list_moves(0, 0, NEVER_US) == expected
    assert np.flatnonzero(mobility.is_mobile).tolist() == [0, 39]
    assert mobility.list_attached(0, 25 * HOUR_US) == [1, 2, 3, 4, 39]


def test_trace_accepts_node_names(tmp_path):
    mobility = build_traced_mobility(tmp_path, "10,sensor-12,relay-7\n20,12,Relay-0\n")
    assert mobility.list_moves(12, 0, HOUR_US) == [(10_000_000, 7, 1), (20_000_000, 0, 2)]


def test_trace_without_a_move_keeps_sensors_at_home(tmp_path):
    mobility = build_traced_mobility(tmp_path, "10,12,2\n")
    assert mobility.get_attachment(12, HOUR_US) == (2, 0, NEVER_US)


@pytest.mark.parametrize(
    ("rows", "message"),
    [
        ("1,0,1\n-1,0,2\n", "line 3: time_s = -1.0"),
        ("1798761600,0,2\n", "line 2: time_s = 1798761600.0"),
        ("1,40,1\n", "line 2: sensor = 40 must be between 0 and 39"),
        ("1,0,8\n", "line 2: relay = 8 must be between 0 and 7"),
        ("1,0,relay-1\n2,0,sensor-1\n", "line 3: relay = 'sensor-1'"),
        ("1,0,1\n1,5,2\n1,0,2\n", "line 4: relay = 2 contradicts"),
        ("", "no rows"),
    ],
)
def test_invalid_trace_is_refused(tmp_path, rows, message):
    with pytest.raises(InputError, match=f"trace.csv.*{message}"):
        build_traced_mobility(tmp_path, rows)


@pytest.mark.parametrize("neighbor_count", [1, 4, 40])
@pytest.mark.parametrize("max_distance_km", [100, 40_000])
def test_nearest_relays_match_all_pairs(neighbor_count, max_distance_km):
    generator = np.random.default_rng(1)
    latitude_deg = np.concatenate([generator.normal(80, 2, 300), generator.uniform(-90, 90, 200)])
    longitude_deg = (generator.normal(180, 30, 500) + 180) % 360 - 180
    latitude, longitude = np.radians(latitude_deg), np.radians(longitude_deg)
    cosines = np.outer(np.sin(latitude), np.sin(latitude))
    cosines += np.outer(np.cos(latitude), np.cos(latitude)) * np.cos(longitude[:, None] - longitude)
    expected = np.argsort(-cosines, axis=1)[:, 1 : neighbor_count + 1]
    distances_km = 6371 * np.arccos(np.take_along_axis(cosines, expected, axis=1))
    expected[distances_km > max_distance_km] = NO_RELAY
    neighbors = find_nearest_relays(latitude_deg, longitude_deg, neighbor_count, max_distance_km)
    assert (neighbors == expected).all()


def test_relays_with_identical_coordinates_are_equally_frequent_neighbors():
    neighbors = find_nearest_relays(np.zeros(100), np.zeros(100), 4, 0)
    assert (np.bincount(neighbors.reshape(-1)) == 4).all()

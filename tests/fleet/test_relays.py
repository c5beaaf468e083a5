"""Generated relays, the relay file and relay motion."""

import numpy as np
import pytest

from orbitsplit.errors import InputError
from orbitsplit.fleet.geodesy import MEAN_RADIUS_KM, compute_zenith
from orbitsplit.fleet.relays import build_relays
from orbitsplit.scenario import load_scenario

RELAY_HEADER = "relay,region,latitude_deg,longitude_deg"
TRAJECTORY_HEADER = "time_s,relay,latitude_deg,longitude_deg"


def build_fleet(regions, **overrides):
    return build_relays(load_scenario(None, {"fleet.regions": regions, **overrides}))


def build_from_file(tmp_path, key, text, regions=({"name": "a", "relay_count": 3},)):
    path = tmp_path / "input.csv"
    path.write_text(text, encoding="utf-8")
    return build_fleet(list(regions), **{key: str(path)})


def compute_distance_km(first, second):
    cosine = np.sum(compute_zenith(*first).T * compute_zenith(*second).T, axis=-1)
    return MEAN_RADIUS_KM * np.arccos(cosine.clip(-1, 1))


@pytest.mark.parametrize("center", [(10.0, 20.0), (0.0, 180.0), (90.0, 0.0)])
def test_relays_cover_the_disc_evenly(center):
    region = {"latitude_deg": center[0], "longitude_deg": center[1], "radius_km": 300}
    relays = build_fleet([{**region, "relay_count": 400}])
    distance_km = compute_distance_km((relays.latitude_deg, relays.longitude_deg), center)
    assert 295 < distance_km.max() <= 300
    assert np.count_nonzero(distance_km < 150) == pytest.approx(100, abs=1)
    assert np.abs(relays.longitude_deg).max() <= 180


def test_world_seed_fixes_positions():
    first, same_world, other_world = (
        build_fleet([{}], seed=seed, world_seed=world_seed).latitude_deg.tolist()
        for seed, world_seed in ((1, 7), (2, 7), (1, 8))
    )
    assert first == same_world != other_world


def test_row_overrides_region_which_overrides_scenario(tmp_path):
    relays = build_from_file(
        tmp_path,
        "fleet.relays_path",
        f"{RELAY_HEADER},sensor_count,relay_uplink_kbit_s\n"
        "relay-2,b,3,350,,\n0,a,1,10,7,12.5\n1,a,2,20,,\n",
        [{"name": "a", "relay_uplink_kbit_s": 24, "sensors_per_relay": 5}],
    )
    assert relays.region_names == ("a", "b")
    assert relays.region_index.tolist() == [0, 0, 1]
    assert relays.longitude_deg.tolist() == [10, 20, -10]
    assert relays.uplink_kbit_s.tolist() == [12.5, 24, 256]
    assert relays.sensor_count.tolist() == [7, 5, 100]


def test_spreadsheet_numbers_and_spaces_change_nothing(tmp_path):
    text = f"{RELAY_HEADER}\n1.0,north\xa0ridge,5,0\n0.0,north ridge,6,0\n"
    relays = build_from_file(tmp_path, "fleet.relays_path", text)
    assert relays.region_names == ("north ridge",)
    assert relays.latitude_deg.tolist() == [6, 5]


def test_named_relays_are_numbered_in_file_order(tmp_path):
    text = f"{RELAY_HEADER}\nridge,a,5,0\nlake,a,6,0\n"
    assert build_from_file(tmp_path, "fleet.relays_path", text).latitude_deg.tolist() == [5, 6]


@pytest.mark.parametrize(
    ("rows", "expected"),
    [
        ("0,a,1,1,\n0,a,2,2,", "line 3: relay = '0' repeats line 2"),
        ("1,a,1,1,\n2,a,2,2,", "line 3: relay = '2' must be numbered from 0 to 1"),
        ("0,a,1,1,\nlake,a,2,2,", "line 3.*all numbered or all named"),
        ("0,a,120,1,", "line 2: latitude_deg = 120"),
        ("0,a,1,1,2.5", "line 2: sensor_count = 2.5 must be an integer"),
        ("", "no relay rows"),
    ],
)
def test_invalid_relay_file_names_the_line(tmp_path, rows, expected):
    with pytest.raises(InputError, match=f"input.csv.*{expected}"):
        build_from_file(tmp_path, "fleet.relays_path", f"{RELAY_HEADER},sensor_count\n{rows}\n")


def test_balloons_drift_with_the_wind():
    relays = build_fleet([{"motion": "balloon", "drift_speed_m_s": 10}, {"name": "fixed"}])
    latitude_deg, longitude_deg, _ = relays.motion.compute_coordinates(np.array([0.0, 10_000.0]))
    distance_km = compute_distance_km(*zip(latitude_deg.T, longitude_deg.T, strict=True))
    assert ((distance_km[:10] >= 75) & (distance_km[:10] <= 125)).all()
    assert (longitude_deg[:10, 1] > longitude_deg[:10, 0] + 0.5).all()
    assert distance_km[10:].max() < 0.001


def test_drones_fly_for_their_share_of_each_cycle():
    motion = build_fleet([{"motion": "drone", "flight_s": 900, "landed_s": 300}]).motion
    relays, starts_s, ends_s = motion.list_flights(0, 12_000)
    assert np.bincount(relays, ends_s - starts_s) == pytest.approx([9000] * 10, abs=11)
    assert len(set((ends_s[ends_s < 12_000] % 1200).tolist())) > 5


def test_trajectory_is_interpolated_across_the_antimeridian(tmp_path):
    relays = build_from_file(
        tmp_path,
        "fleet.trajectory_path",
        f"{TRAJECTORY_HEADER},landed\n200,1,20,-178,1\n100,relay-1,10,178,0\n300,1,20,-178,0\n",
    )
    latitude_deg, longitude_deg, _ = relays.motion.compute_coordinates(np.array([0, 175, 999.0]))
    assert latitude_deg[1].tolist() == [10, 17.5, 20]
    assert longitude_deg[1].tolist() == [178, -179, -178]
    assert relays.latitude_deg[1] == 10
    flights = np.stack(relays.motion.list_flights(0, 400), axis=1).tolist()
    assert flights == [[0, 0, 400], [1, 0, 200], [1, 300, 400], [2, 0, 400]]


@pytest.mark.parametrize(
    ("rows", "expected"),
    [
        ("0,3,1,1", "line 2: relay = '3' is not one of the 3 relays"),
        ("5,1,1,1\n5,1,2,2", "line 3: relay 1 has a second waypoint at time_s = 5"),
        ("-5,1,1,1", "line 2: time_s = -5"),
    ],
)
def test_invalid_trajectory_names_the_line(tmp_path, rows, expected):
    with pytest.raises(InputError, match=expected):
        build_from_file(tmp_path, "fleet.trajectory_path", f"{TRAJECTORY_HEADER}\n{rows}\n")

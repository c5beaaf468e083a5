"""Generated relays, the relay file and relay motion."""

import numpy as np
import pytest

from orbitsplit.errors import InputError
from orbitsplit.fleet.geodesy import MEAN_RADIUS_KM, compute_zenith
from orbitsplit.fleet.relays import build_relays
from orbitsplit.scenario import load_scenario
from orbitsplit.simulation.link_quality import get_link_quality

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
        f"{TRAJECTORY_HEADER},landed\n200,1,20,-178,1\n100,relay-1,10,178,0\n300,1,20,-178,0\n"
        "50,1,10,178,0\n",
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


@pytest.mark.parametrize("name", ["North Ridge", "NORTH_RIDGE", "northridge.", "north - ridge"])
def test_region_matches_whatever_its_case_or_spacing(tmp_path, name):
    text = f"{RELAY_HEADER}\nRelay 1,{name},5,0\nRELAY_0,North ridge,6,0\n"
    regions = [{"name": "north ridge", "sensors_per_relay": 2}]
    relays = build_from_file(tmp_path, "fleet.relays_path", text, regions)
    assert relays.region_names == ("north ridge",)
    assert (relays.sensor_count.tolist(), relays.latitude_deg.tolist()) == ([2, 2], [6, 5])


@pytest.mark.parametrize(
    ("names", "expected"),
    [
        (["nort", "south"], "sets motion for region 'north', but no relay.*did you mean nort"),
        (["north", "nroth"], "region 'nroth' is not in fleet.regions; did you mean 'north'"),
    ],
)
def test_misspelt_region_is_an_error(tmp_path, names, expected):
    text = f"{RELAY_HEADER}\n0,{names[0]},5,0\n1,{names[1]},6,0\n"
    with pytest.raises(InputError, match=expected):
        build_from_file(tmp_path, "fleet.relays_path", text, [{"name": "north", "motion": "drone"}])


def test_regions_of_a_series_are_distinct(tmp_path):
    names = ("plot 1-12", "plot 1-13", "plot 11-2", "station A", "station B")
    text = RELAY_HEADER + "".join(f"\n{index},{name},5,0" for index, name in enumerate(names))
    regions = [{"name": name, "sensors_per_relay": 2} for name in ("plot 1-12", "station a")]
    regions.append({"name": "plot 11-2"})
    relays = build_from_file(tmp_path, "fleet.relays_path", text, regions)
    assert relays.sensor_count.tolist() == [2, 100, 100, 2, 100]


def test_impairment_matches_its_region_or_is_an_error(tmp_path):
    (tmp_path / "relays.csv").write_text(f"{RELAY_HEADER}\n0,North Ridge,5,0\n")

    def load_impaired(region):
        impairments = [{"tier": "relay", "region": region, "latency_s": 2}]
        path = str(tmp_path / "relays.csv")
        return load_scenario(None, {"fleet.relays_path": path, "links.impairments": impairments})

    scenario = load_impaired("north_ridge")
    (name,) = build_relays(scenario).region_names
    assert get_link_quality(scenario.links, "relay", name).latency_us == 2_000_000
    with pytest.raises(InputError, match=r"impairments\[0\] is for region 'south', but no relay"):
        build_relays(load_impaired("south"))


@pytest.mark.parametrize(
    ("column", "expected"),
    [
        ("Sensors", "did you mean sensor_count"),
        ("n_sensors", "did you mean sensor_count"),
        ("Number of sensors", "did you mean sensor_count"),
        ("Elevation (m)", "did you mean altitude_m"),
        ("alt", "did you mean altitude_m"),
        ("uplink", "did you mean relay_uplink_kbit_s"),
        ("download_mbps", "did you mean relay_downlink_kbit_s"),
        ("bandwidth", "did you mean sensor_kbit_s"),
        ("Motion", "motion is not a column; set it in the fleet.regions entry"),
    ],
)
def test_column_that_resembles_a_setting_is_an_error(tmp_path, column, expected):
    with pytest.raises(InputError, match=expected):
        build_from_file(tmp_path, "fleet.relays_path", f"{RELAY_HEADER},{column}\n0,a,1,1,3\n")


def test_unrelated_columns_are_ignored(tmp_path):
    text = f"{RELAY_HEADER},SensorCount,name,location,sample_rate,note uplink\n0,a,1,1,3,4,5,6,7\n"
    relays = build_from_file(tmp_path, "fleet.relays_path", text)
    assert (relays.sensor_count.tolist(), relays.uplink_kbit_s.tolist()) == ([3], [256])


def test_trajectory_matches_a_relay_name_in_another_case(tmp_path):
    paths = {key: tmp_path / key for key in ("fleet.relays_path", "fleet.trajectory_path")}
    paths["fleet.relays_path"].write_text(f"{RELAY_HEADER}\nhut,a,1,1\nBig Lake,a,2,2\n")
    paths["fleet.trajectory_path"].write_text(f"{TRAJECTORY_HEADER}\n0,big_lake,9,9\n")
    relays = build_fleet([], **{key: str(path) for key, path in paths.items()})
    assert relays.latitude_deg.tolist() == [1, 9]

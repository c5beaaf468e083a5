"""Positions and altitudes as GPS loggers write them."""

import numpy as np
import pytest
from tests.fleet.test_relays import RELAY_HEADER, TRAJECTORY_HEADER, build_fleet, build_from_file

from orbitsplit.errors import InputError


def build_motion(directory, rows, columns=""):
    text = "\n".join([TRAJECTORY_HEADER + columns, *rows])
    return build_from_file(directory, "fleet.trajectory_path", text).motion


@pytest.mark.parametrize("missing_indices", [{3}, {0, 1}, {8, 9}, {0, 2, 3, 4, 9}])
def test_waypoints_without_a_fix_do_not_move_the_relay(tmp_path, caplog, missing_indices):
    rows = {
        index: f"{60 * index},0,35,{(359.96 + index / 100) % 360 - 180},{100 * index}"
        for index in set(range(10)) - missing_indices
    }
    times_s = np.arange(0, 700.0, 10)
    expected = build_motion(tmp_path, rows.values(), ",altitude_m").compute_coordinates(times_s)
    rows |= {index: f"{60 * index},0,0.000,-0.0,0" for index in missing_indices}
    actual = build_motion(tmp_path, rows.values(), ",altitude_m").compute_coordinates(times_s)
    assert np.array(actual) == pytest.approx(np.array(expected))
    assert f"{len(missing_indices)} waypoints" in caplog.text


def test_waypoint_without_a_fix_can_land_the_relay(tmp_path):
    motion = build_motion(tmp_path, ["0,0,35,20,0", "60,0,0,0,1", "120,0,35,20,0"], ",landed")
    flights = np.stack(motion.list_flights(0, 200), axis=1).tolist()
    assert flights[:2] == [[0, 0, 60], [0, 120, 200]]


@pytest.mark.parametrize(
    ("rows", "expected"),
    [
        (["0,0,0,0", "60,0,0,0"], "line 2: .* without a fix"),
        (["0,0,35,20", "86400,0,0,0", "172800,0,35,21"], "line 3: .* without a fix"),
        (["0,0,35,20", "60,0,90,180", "120,0,35,20"], "line 3: .* 6,116 km .* line 4 jumps back"),
        (["0,0,35,20", "60,0,35,0", "70,0,35,0", "120,0,35,20"], "line 3: .* line 5 jumps back"),
        (["0,0,35,20", "30,0,0,0", "60,0,-35,20", "120,0,35,20"], "line 4: .* line 5 jumps back"),
        (["0,0,-35,20", "60,0,35,20", "120,0,35,20", "180,0,35,20"], "line 2: .* jump away"),
        (["0,0,-35,20", "60,0,35,20", "120,0,35,20"], "line 2: .* jump away"),
        (["0,0,35,20", "1,0,35,20", "2,0,35,-20"], "line 4: .* jump away"),
        (["0,0,-35,20", "60,0,35,20", "3600,0,35,20"], "line 3: .* jump away from line 2"),
        (["0,0,35,20", "3600,0,20,35"], "line 3: .* jump away from line 2, at 6.. m/s"),
        (["0,0,35,20", "1,0,35,20", "2,0,35,20", "3,0,90,180"], "line 5: .* jump away"),
    ],
)
def test_doubtful_waypoint_is_refused(tmp_path, rows, expected):
    with pytest.raises(InputError, match=expected):
        build_motion(tmp_path, rows)
    overrides = {"fleet.trajectory_path": tmp_path / "input.csv", "runtime.strict_inputs": False}
    assert len(build_fleet([{}], **overrides).motion.trajectories[0].time_s) == len(rows)


@pytest.mark.parametrize(
    ("rows", "expected_deg"),
    [
        (["0,0,0.1,0", "600,0,0,0", "1200,0,0.1,0"], 0),
        (["599,0,35,20", "600,0,50,20"], 50),
        (["0,0,35,20", "599,0,35,20", "600,0,50,20"], 50),
        (["0,0,35,20", "300,0,35,20.1", "599,0,35,20", "600,0,50,20"], 50),
    ],
)
def test_flight_through_the_origin_and_a_relocation_are_kept(tmp_path, rows, expected_deg):
    latitude_deg, _, _ = build_motion(tmp_path, rows).compute_coordinates(np.array([600.0]))
    assert latitude_deg[0, 0] == expected_deg


def test_relay_at_the_origin_far_from_its_region_is_refused(tmp_path):
    text = f"{RELAY_HEADER}\n2,a,46,10\n0,b,1,1\n1,A,0,0\n"
    with pytest.raises(InputError, match=r"line 4: .* without a fix"):
        build_from_file(tmp_path, "fleet.relays_path", text)
    assert build_from_file(tmp_path, "fleet.relays_path", text.replace("A", "b")).count == 3


@pytest.mark.parametrize(
    "column",
    [
        "ele",
        "gps_alt",
        "Alt (m a.s.l.)",
        "altMSL",
        "baro_alt_ft",
        "Z",
        "masl",
        "gps_elevation",
        "hgt",
        "hMSL",
        "HAGL",
        "rtk_z",
        "relalt",
    ],
)
@pytest.mark.parametrize(
    ("key", "text"),
    [
        ("fleet.trajectory_path", TRAJECTORY_HEADER + ",{}\n0,0,35,20,30000"),
        ("fleet.relays_path", RELAY_HEADER + ",{}\n0,a,35,20,30000"),
    ],
)
def test_altitude_under_another_name_is_refused(tmp_path, key, text, column):
    with pytest.raises(InputError, match="did you mean altitude_m"):
        build_from_file(tmp_path, key, text.format(column))


def test_other_columns_of_a_logger_are_ignored(tmp_path):
    columns = ",hdop,accel_z,elevation_deg,salt,alt_name,zone,elephant,speed_km_h"
    assert list(build_motion(tmp_path, ["0,0,35,20" + ",1" * 8], columns).trajectories) == [0]

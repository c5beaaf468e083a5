"""What follows from the rows of a mobility trace and of a trajectory."""

import random
from collections import Counter

import pytest

from orbitsplit.fleet.relays import build_relays
from orbitsplit.protocol.training.selection import select_sensors
from orbitsplit.scenario import load_scenario
from orbitsplit.simulation.world import build_world
from orbitsplit.units import SECOND_US


def test_sensor_is_preferred_only_while_its_trace_moves_it(repository_directory, tmp_path):
    """Sensors 0 and 1 move every second for 300 s, and sensors 8 and 9 join their relay once."""
    rows = [f"{time_s},{sensor},{time_s % 2}" for time_s in range(301) for sensor in (0, 1)]
    (tmp_path / "trace.csv").write_text("\n".join(["time_s,sensor,relay", "0,8,0", "0,9,0", *rows]))
    overrides = {"mobility.trace_path": str(tmp_path / "trace.csv")}
    world = build_world(
        load_scenario(repository_directory / "tests/scenarios/tiny.toml", overrides)
    )

    def measure_ratios(time_s):
        generator, counts = random.Random(0), Counter()
        for _ in range(2000):
            counts.update(select_sensors(world, 0, time_s * SECOND_US, generator, {}, set()))
        return counts[0] / counts[2], counts[8] / counts[2]

    moving_ratio, placed_ratio = measure_ratios(10)
    assert moving_ratio > 2 and placed_ratio == pytest.approx(1, abs=0.2)
    assert measure_ratios(1000) == pytest.approx((1, 1), abs=0.2)


def test_blank_altitude_is_interpolated(tmp_path):
    rows = ["0,0,1,1,1000", "10,0,1,2,", "40,0,1,3,5000", "50,0,1,4,", "0,1,2,2,"]
    path = tmp_path / "trajectory.csv"
    path.write_text("\n".join(["time_s,relay,latitude_deg,longitude_deg,altitude_m", *rows]))
    regions = [{"name": "valley", "relay_count": 2, "altitude_m": 70}]
    scenario = load_scenario(None, {"fleet.regions": regions, "fleet.trajectory_path": str(path)})
    trajectories = build_relays(scenario).motion.trajectories
    assert trajectories[0].altitude_m.tolist() == [1000, 2000, 5000, 5000]
    assert trajectories[1].altitude_m.tolist() == [70]

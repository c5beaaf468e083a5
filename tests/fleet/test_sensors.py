import numpy as np
import pytest

from orbitsplit.errors import InputError
from orbitsplit.fleet.relays import build_relays
from orbitsplit.fleet.sensors import build_sensors
from orbitsplit.scenario import load_scenario
from orbitsplit.units import SECOND_US


def create_sensors(overrides):
    scenario = load_scenario(None, overrides)
    return build_sensors(scenario, build_relays(scenario), [scenario.training.sensor_step_s or 4])


def create_sensors_from_file(tmp_path, text):
    path = tmp_path / "sensors.csv"
    path.write_text(text)
    return create_sensors({"sensors.path": str(path)})


def test_sensors_inherit_from_their_home_relay():
    regions = [
        {"name": "north", "relay_count": 2},
        {"name": "south", "relay_count": 1, "sensors_per_relay": 3, "sensor_kbit_s": 7},
    ]
    sensors = create_sensors({"fleet.regions": regions, "fleet.sensors_per_relay": 2})
    assert sensors.home_relay.tolist() == [0, 0, 1, 1, 2, 2, 2]
    assert sensors.kbit_s.tolist() == [100] * 4 + [7] * 3
    assert sensors.step_us.tolist() == [4 * SECOND_US] * 7
    assert not sensors.has_duty_cycle and sensors.is_awake(3, 12345)


def test_spreads_are_log_normal_around_the_settings():
    sensors = create_sensors({"sensors.step_time_sigma": 0.5, "sensors.rate_sigma": 0.2})
    assert np.median(sensors.step_us) == pytest.approx(4 * SECOND_US, rel=0.03)
    assert np.log(sensors.step_us).std() == pytest.approx(0.5, rel=0.03)
    assert np.median(sensors.kbit_s) == pytest.approx(100, rel=0.03)
    assert np.log(sensors.kbit_s).std() == pytest.approx(0.2, rel=0.03)


def test_awake_fraction_holds_over_time_and_over_sensors():
    sensors = create_sensors({"sensors.awake_fraction": 0.25, "sensors.duty_period_s": 100})
    assert sum(sensors.is_awake(5, second * SECOND_US) for second in range(400)) == 100
    awake_count = sum(sensors.is_awake(sensor, 0) for sensor in range(sensors.count))
    assert awake_count / sensors.count == pytest.approx(0.25, abs=0.02)


def test_file_replaces_only_the_cells_that_it_has(tmp_path):
    sensors = create_sensors_from_file(
        tmp_path,
        "sensor,sensor_step_s,sensor_kbit_s,awake_fraction,duty_period_s,wake_time_s\n"
        "2,9,,0.5,20,15\n0,,12.5,0,,\n",
    )
    assert sensors.step_us[:3].tolist() == [4 * SECOND_US, 4 * SECOND_US, 9 * SECOND_US]
    assert sensors.kbit_s[:3].tolist() == [12.5, 100, 100]
    awake_seconds = [second for second in range(20) if sensors.is_awake(2, second * SECOND_US)]
    assert awake_seconds == [0, 1, 2, 3, 4, 15, 16, 17, 18, 19]
    assert sensors.is_awake(1, 0) and not sensors.is_awake(0, 0)


@pytest.mark.parametrize(
    ("text", "message"),
    [
        ("sensor,sensor_kbit_s\n0,0\n", "line 2: sensor_kbit_s = 0.0"),
        ("sensor,awake_fraction\n0,1\n1,50\n", "line 3: awake_fraction = 50.0"),
        ("sensor,sensor_step_s\n20000,1\n", "line 2: sensor = 20000"),
        ("sensor,sensor_step_s\n4,1\n4,2\n", "line 3: sensor = 4 is already"),
        ("sensor,colour\n4,red\n", "none of the columns"),
    ],
)
def test_invalid_file_is_refused(tmp_path, text, message):
    with pytest.raises(InputError, match=f"sensors.csv.*{message}"):
        create_sensors_from_file(tmp_path, text)


def test_oversized_fleet_is_refused():
    with pytest.raises(InputError, match="20000000 sensors"):
        create_sensors({"fleet.sensors_per_relay": 100_000})

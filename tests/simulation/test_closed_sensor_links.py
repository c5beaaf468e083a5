"""A message on a sensor's link advances only while that link is open, and at its current rate."""

import pytest
from tests.protocol.harness import WINDOW_S, create_ring_scenario, create_trial
from tests.seeded.promises import select_rows

from orbitsplit.records import events
from orbitsplit.units import SECOND_US

SETTINGS = {
    "fleet.sensors_per_relay": 1,
    "training.sensors_per_round": 1,
    "links.sensor_kbit_s": 0.1,
}


def measure_first_step_s(directory, overrides):
    """Return when the sensor sends its first activations, and when its relay has them."""
    scenario = create_ring_scenario(directory, relay_count=1, overrides=SETTINGS | overrides)
    trial = create_trial(scenario, WINDOW_S)
    trial.run()
    kinds = (events.StepSent, events.GradientsSent)
    return [select_rows(trial.read_history(), kind)[0].time_us / SECOND_US for kind in kinds]


@pytest.fixture(scope="module")
def planned_s(tmp_path_factory):
    sent_s, received_s = measure_first_step_s(tmp_path_factory.mktemp("planned"), {})
    assert received_s - sent_s > 30
    return sent_s, received_s


@pytest.mark.parametrize(
    ("fault", "delay_s"),
    [
        ({"kind": "link_outage", "targets": ["sensors"]}, 12),
        ({"kind": "link_outage", "targets": ["sensors"], "rate_factor": 0.25}, 9),
        ({"kind": "pause", "targets": ["sensors"]}, 12),
        ({"kind": "pause", "targets": ["relay-0"]}, 12),
    ],
)
def test_fault_within_a_transfer_delays_it(tmp_path, planned_s, fault, delay_s):
    faults = [fault | {"at_s": planned_s[0] + 10, "duration_s": 12}]
    _, received_s = measure_first_step_s(tmp_path, {"faults": faults})
    assert delay_s <= received_s - planned_s[1] <= delay_s + 1


def test_sleep_within_a_transfer_delays_it(tmp_path, planned_s):
    awake_s = planned_s[0] + 10
    (tmp_path / "sensors.csv").write_text(
        f"sensor,duty_period_s,awake_fraction,wake_time_s\n0,1000,0.988,{awake_s + 12}\n"
    )
    _, received_s = measure_first_step_s(tmp_path, {"sensors.path": str(tmp_path / "sensors.csv")})
    assert received_s - planned_s[1] == 12


@pytest.mark.parametrize(
    ("rate_factor", "fault_offset_s", "sleep_offset_s", "delay_s"),
    [
        pytest.param(0, 8, 10, 16, id="outage_contains_the_sleep"),
        pytest.param(0.5, 8, 10, 14, id="slowdown_contains_the_sleep"),
        pytest.param(0, 8, None, 28, id="outage_moves_the_end_past_a_sleep"),
    ],
)
def test_fault_changes_only_the_awake_time_of_a_transfer(
    tmp_path, planned_s, rate_factor, fault_offset_s, sleep_offset_s, delay_s
):
    """The fault lasts 16 s and the sleep 12 s. Without an offset, it follows the planned arrival."""
    sleep_s = planned_s[0] + sleep_offset_s if sleep_offset_s else planned_s[1] + 2
    (tmp_path / "sensors.csv").write_text(
        f"sensor,duty_period_s,awake_fraction,wake_time_s\n0,1000,0.988,{sleep_s + 12}\n"
    )
    fault = {"kind": "link_outage", "targets": ["sensors"], "rate_factor": rate_factor}
    fault |= {"at_s": planned_s[0] + fault_offset_s, "duration_s": 16}
    overrides = {"sensors.path": str(tmp_path / "sensors.csv"), "faults": [fault]}
    _, received_s = measure_first_step_s(tmp_path, overrides)
    assert abs(received_s - planned_s[1] - delay_s) <= 0.5

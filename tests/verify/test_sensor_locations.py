"""P4's cycle uses a mobile sensor only at the relay to which it is attached."""

import pytest
from tests.protocol.harness import create_ring_scenario, create_trial, run_job

from orbitsplit.records.run import Run
from orbitsplit.scenario import apply_overrides
from orbitsplit.units import SECOND_US
from orbitsplit.verify import verify_run
from orbitsplit.verify.run_records import RunRecords

CRASH = {"targets": ["sensor-1"], "at_s": 600, "duration_s": 20}
PAUSE = {"kind": "pause", "targets": ["sensor-0"], "at_s": 400, "duration_s": 720}
OUTAGE = PAUSE | {"kind": "link_outage", "targets": ["relay-1"]}


def create_mobile_scenario(directory, moves, faults):
    """Sensors 0 and 1 start at relay 0, and sensors 2 and 3 at relay 1."""
    (directory / "moves.csv").write_text("\n".join(["time_s,sensor,relay", *moves, ""]))
    overrides = {"faults": faults, "fleet.sensors_per_relay": 2}
    overrides["mobility.trace_path"] = str(directory / "moves.csv")
    return create_ring_scenario(directory, relay_count=2, overrides=overrides)


@pytest.mark.parametrize("has_crash", [False, True])
def test_sensor_that_has_left_a_relay_gives_it_no_cycle(tmp_path, has_crash):
    """Sensor 1 moves to relay 1, which has no contact, and sensor 0 is then paused for 6W."""
    faults = [OUTAGE, PAUSE] + [CRASH | {"duration_s": 1}] * has_crash
    run_job(create_mobile_scenario(tmp_path, ["200,1,1"], faults), 1200)


def test_sensor_whose_first_row_is_a_move_gives_its_destination_no_earlier_cycle(tmp_path):
    """Sensor 2 has sent no step when it reaches relay 0, whose own sensors are paused."""
    faults = [OUTAGE | {"at_s": 0}, PAUSE | {"at_s": 0, "targets": ["sensor-0", "sensor-1"]}]
    run_job(create_mobile_scenario(tmp_path, ["700,2,0"], faults), 1200)


@pytest.mark.parametrize("later_trace", [None, "time_s,sensor,relay\n200,1,1\n", "invalid"])
def test_move_during_a_crash_is_known_without_the_trace(tmp_path, later_trace):
    """Sensor 1 returns to relay 0 while it is down, and can train there from its restart."""
    scenario = create_mobile_scenario(tmp_path, ["200,1,1", "610,1,0"], [PAUSE, CRASH])
    create_trial(scenario, 1200, "scheduled").run(tmp_path / "run")
    if later_trace:
        (tmp_path / "moves.csv").write_text(later_trace)
    records = RunRecords(Run(tmp_path / "run"))
    result_us = records.availability.select_relay(0, False).find_result_us(400 * SECOND_US)
    assert result_us == (621 + records.facts.training_duration_s) * SECOND_US


def test_crashed_sensor_gives_no_false_violation_without_the_input_files(tmp_path):
    scenario = create_mobile_scenario(tmp_path, ["200,1,1"], [OUTAGE, PAUSE, CRASH])
    create_trial(scenario, 1200).run(tmp_path / "run")
    expected = verify_run(tmp_path / "run").to_dict()
    for path in tmp_path.glob("*.csv"):
        path.unlink()
    assert verify_run(tmp_path / "run").to_dict() == expected


def test_attachments_shorter_than_a_step_give_no_false_violation(tmp_path):
    """Until 600 s, each sensor moves every 10 s, and `training.sensor_step_s` is 20."""
    moves = [
        f"{time_s},{sensor},{(sensor // 2 + time_s // 10) % 2}"
        for time_s in range(10, 610, 10)
        for sensor in range(4)
    ]
    scenario = create_mobile_scenario(tmp_path, moves, [])
    trial = run_job(apply_overrides(scenario, {"training.sensor_step_s": 20}), 800)
    assert trial.versions[1].time_us > 600 * SECOND_US

"""P4's cycle uses a mobile sensor only at the relay to which it is attached."""

import pytest
from tests.protocol.harness import create_ring_scenario, create_trial, run_job

from orbitsplit.records.run import Run
from orbitsplit.units import SECOND_US
from orbitsplit.verify.empty_relays import list_silent_periods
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
def test_move_during_a_crash_is_taken_only_from_the_jobs_own_trace(tmp_path, later_trace):
    """Sensor 1 returns to relay 0 while it is down, and can train there from its restart."""
    scenario = create_mobile_scenario(tmp_path, ["200,1,1", "610,1,0"], [PAUSE, CRASH])
    create_trial(scenario, 1200, "scheduled").run(tmp_path / "run")
    if later_trace:
        (tmp_path / "moves.csv").write_text(later_trace)
    periods_us = list_silent_periods(RunRecords(Run(tmp_path / "run")))[0]
    assert periods_us[-1] == ((600 if later_trace else 400) * SECOND_US, 620 * SECOND_US)

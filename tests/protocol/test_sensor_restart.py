"""P1 for restarted sensors that return to a relay which still holds an old version."""

import pytest
from tests.protocol.harness import WINDOW_S, create_ring_scenario, create_trial
from tests.seeded.promises import select_rows

from orbitsplit.records import events
from orbitsplit.simulation.world import build_world
from orbitsplit.units import SECOND_US

RETURN_S = 5 * WINDOW_S
RECONNECT_S = 7 * WINDOW_S
RELAY_FAULTS = {
    "running": [],
    "paused": [{"kind": "pause", "at_s": WINDOW_S, "duration_s": RETURN_S - WINDOW_S + 20}],
    "restarted": [{"kind": "crash", "at_s": RETURN_S, "duration_s": 5, "disk": "old"}],
}


def disconnect_relay(plan_path):
    """Remove the contacts of relay-0 that start from WINDOW_S until RECONNECT_S."""
    removed = {str(start_s) for start_s in range(WINDOW_S, RECONNECT_S, WINDOW_S)}
    rows = [line.split(",") for line in plan_path.read_text().splitlines()]
    kept = [row for row in rows if "relay-0" not in row or row[2] not in removed]
    plan_path.write_text("\n".join(map(",".join, kept)))


@pytest.mark.parametrize(
    ("relay_state", "unannounced_fraction", "restart_offset_s"),
    [("running", 0, 1), ("running", 1, -1), ("paused", 1, 1), ("restarted", 0, -1)],
)
def test_a_restarted_sensor_refuses_the_old_version_of_a_relay_that_it_had_left(
    tmp_path, relay_state, unannounced_fraction, restart_offset_s
):
    home_relays = build_world(create_ring_scenario(tmp_path, relay_count=2)).sensors.home_relay
    sensors = [index for index, relay in enumerate(home_relays) if relay == 0]
    targets = [f"sensor-{index}" for index in sensors]
    faults = [
        {"kind": "move", "at_s": 0, "targets": targets},
        {"at_s": RETURN_S + restart_offset_s - 10, "duration_s": 10, "targets": targets},
        {"kind": "move", "at_s": RETURN_S, "targets": targets},
        *(fault | {"targets": ["relay-0"]} for fault in RELAY_FAULTS[relay_state]),
    ]
    overrides = {"faults": faults, "mobility.unannounced_fraction": unannounced_fraction}
    scenario = create_ring_scenario(tmp_path, relay_count=2, overrides=overrides)
    disconnect_relay(tmp_path / "plan.csv")
    trial = create_trial(scenario, RECONNECT_S + WINDOW_S)
    trial.run()

    history, outage = trial.read_history(), range(RETURN_S * SECOND_US, RECONNECT_S * SECOND_US)
    adoptions = [row for row in select_rows(history, events.SensorAdopted) if row.sensor in sensors]
    assert any(row.version > 0 and row.time_us < outage.start for row in adoptions)
    assert not [row for row in adoptions if row.time_us in outage]
    assert any(row.time_us >= outage.stop for row in adoptions)
    starts = [row for row in select_rows(history, events.TrainingStarted) if row.relay == 0]
    old_versions = {row.base_version for row in starts if row.time_us in outage}
    assert old_versions == (set() if relay_state == "restarted" else {0})

"""A node is silent throughout a recorded pause, whatever crash or cold start overlaps it."""

import pytest
from tests.protocol.harness import create_ring_scenario, run_job

from orbitsplit.records.events import ContributionAcknowledged, RelayAdopted
from orbitsplit.units import to_seconds

PAUSE = {"kind": "pause", "targets": ["relay-0"], "at_s": 120, "duration_s": 1000}
CRASHES = {
    "before": {"targets": ["relay-0"], "at_s": 100, "duration_s": 50},
    "during": {"targets": ["relay-0"], "at_s": 300, "duration_s": 50},
    "cold_start": {"targets": ["aggregator", "replica", "replica"], "at_s": 300, "duration_s": 5},
}


@pytest.mark.parametrize("crash", CRASHES)
def test_relay_is_silent_until_its_pause_ends(tmp_path, crash):
    scenario = create_ring_scenario(tmp_path, overrides={"faults": [CRASHES[crash], PAUSE]})
    trial = run_job(scenario, 1500, "disks_survive" if crash == "cold_start" else "scheduled")
    times_s = [
        to_seconds(row.time_us)
        for row in trial.read_history()
        if isinstance(row, RelayAdopted | ContributionAcknowledged) and row.relay == 0
    ]
    assert 1120 <= min(time_s for time_s in times_s if time_s > 120) < 1240

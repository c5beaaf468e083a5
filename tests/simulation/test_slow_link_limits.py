"""Links that are far too slow for the protocol's own messages."""

import pytest
from tests.protocol.harness import WINDOW_S, create_ring_scenario, run_job
from tests.seeded import contact_plans
from tests.seeded.promises import ViolationError
from tests.seeded.scenarios import COMMON_SETTINGS
from tests.simulation.test_drain import start_trial

import orbitsplit
from orbitsplit.records.events import ContributionAcknowledged, ContributionLost


def test_drain_waits_for_an_upload_at_25_bit_s(tmp_path):
    overrides = {
        "stop.max_time_s": 200,
        "stop.max_commit_gap_s": 3 * WINDOW_S,
        "model.conv_channels": [8, 16],
    }
    scenario = create_ring_scenario(tmp_path, satellite_count=5, relay_count=1, overrides=overrides)
    rows = contact_plans.format_ring(5, 30_000, 2000)
    for index, start_s in enumerate(range(0, 30_000, WINDOW_S)):
        names, kbit_s = (f"satellite-{index % 5}", "relay-0"), 0.025 if index else 64
        end_s = start_s + (WINDOW_S if index else 5)
        rows += contact_plans.format_contact(*names, start_s, end_s, kbit_s)
    contact_plans.write_contact_plan(tmp_path / "plan.csv", rows)
    trial, simulation = start_trial(scenario)
    simulation.run()
    outcome_types = ContributionAcknowledged | ContributionLost
    outcomes = [type(row) for row in trial.read_history() if isinstance(row, outcome_types)]
    assert outcomes == [ContributionAcknowledged]


@pytest.mark.xfail(
    strict=True,
    raises=ViolationError,
    reason="a known miss of F1: every quorum of a ring of five crosses a slow satellite",
)
def test_ring_of_five_commits_across_two_slow_satellites():
    outage = {
        "kind": "link_outage",
        "at_s": 2000,
        "targets": ["satellite-0", "satellite-2"],
        "rate_factor": 0.00003,
        "duration_s": 8000,
    }
    overrides = COMMON_SETTINGS | {
        "fleet.regions": [{"name": "r0", "latitude_deg": 0, "longitude_deg": 10, "relay_count": 3}],
        "constellation.satellite_count": 5,
        "constellation.plane_count": 1,
        "constellation.phasing": 0,
        "constellation.altitude_km": 2500,
        "constellation.inclination_deg": 0,
        "links.crosslink_range_km": 11_000,
        "model.conv_channels": [8, 16],
        "mobility.mobile_fraction": 0,
        "round.duration_s": 200,
        "faults": [outage],
    }
    run_job(orbitsplit.load_scenario(None, overrides), 10_000)

"""P4 when a short pause of its gateway drops a relay's upload."""

import pytest
from tests.protocol.harness import WINDOW_S, create_ring_scenario, run_job
from tests.seeded import contact_plans

PAUSE = {"kind": "pause", "targets": ["satellite-0"], "at_s": 56, "duration_s": 2}


@pytest.mark.parametrize("faults", [[], [PAUSE]], ids=["control", "pause"])
def test_upload_ends_in_its_pass(tmp_path, faults):
    """One relay has a pass every 5W. Its first upload starts at 55 s, and takes about 30 s."""
    scenario = create_ring_scenario(tmp_path, 6, 1, overrides={"faults": faults})
    rows = contact_plans.format_ring(6, 9000, 2000)
    for index, start_s in enumerate(range(0, 9000, 5 * WINDOW_S)):
        names = f"satellite-{index % 6}", "relay-0"
        rows += contact_plans.format_contact(*names, start_s, start_s + WINDOW_S, 0.36)
    contact_plans.write_contact_plan(tmp_path / "plan.csv", rows)
    run_job(scenario, 700)

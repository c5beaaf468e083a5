"""P4 when a short pause of its gateway drops a relay's upload."""

import pytest
from tests.protocol.harness import WINDOW_S, create_ring_scenario, run_job
from tests.seeded import contact_plans
from tests.seeded.promises import ViolationError

PAUSE = {"kind": "pause", "targets": ["satellite-0"], "at_s": 56, "duration_s": 2}
OPEN_MISS = pytest.mark.xfail(
    strict=True,
    raises=ViolationError,
    reason="a known miss of P4's rule 2: the relay is not told that its upload was dropped, "
    "and repeats it only at 101.5 s, which is too late for the pass",
)


@pytest.mark.parametrize(
    "faults", [pytest.param([], id="control"), pytest.param([PAUSE], id="pause", marks=OPEN_MISS)]
)
def test_upload_ends_in_its_pass(tmp_path, faults):
    """One relay has a pass every 5W. Its first upload starts at 55 s, and takes about 30 s."""
    scenario = create_ring_scenario(tmp_path, 6, 1, overrides={"faults": faults})
    rows = contact_plans.format_ring(6, 9000, 2000)
    for index, start_s in enumerate(range(0, 9000, 5 * WINDOW_S)):
        names = f"satellite-{index % 6}", "relay-0"
        rows += contact_plans.format_contact(*names, start_s, start_s + WINDOW_S, 0.36)
    contact_plans.write_contact_plan(tmp_path / "plan.csv", rows)
    run_job(scenario, 700)

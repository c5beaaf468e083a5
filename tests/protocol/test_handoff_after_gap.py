"""A handoff that is due while the first upload after a gap in coverage ends."""

import pytest
from tests.protocol.harness import WINDOW_S, create_ring_scenario, run_job
from tests.seeded.contact_plans import format_contact, format_ring, write_contact_plan


@pytest.mark.parametrize("set_s", range(381, 386))
def test_handoff_does_not_delay_an_overdue_rounds_first_upload(tmp_path, set_s):
    """The upload ends at 357.5 s, the commit is due at 360 s, and a handoff begins 27.5 s before `set_s`."""
    overrides = {"model.conv_channels": [16, 64]}
    scenario = create_ring_scenario(tmp_path, satellite_count=8, relay_count=1, overrides=overrides)
    starts_s = range(set_s, 5000, WINDOW_S)
    passes = [(0, 100), (313, set_s), *((start_s, start_s + WINDOW_S) for start_s in starts_s)]
    rows = format_ring(8, 6000, 2000)
    for index, (start_s, end_s) in enumerate(passes):
        rows += format_contact(f"satellite-{index % 8}", "relay-0", start_s, end_s, 5)
    write_contact_plan(tmp_path / "plan.csv", rows)
    run_job(scenario, 400, "fault_free")

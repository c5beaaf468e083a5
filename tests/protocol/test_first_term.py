"""The first aggregator is not a satellite that is about to set."""

from tests.protocol.harness import create_ring_scenario, run_job
from tests.seeded import contact_plans
from tests.seeded.promises import select_rows

from orbitsplit.records import events


def test_satellite_that_sets_at_once_and_rises_again_is_not_the_first_aggregator(tmp_path):
    scenario, path = create_ring_scenario(tmp_path), tmp_path / "plan.csv"
    rows = [row for row in path.read_text().splitlines()[1:] if ",0,120," not in row]
    for relay in range(3):
        for period_s in ((0, 3), (10, 120)):
            rows += contact_plans.format_contact("satellite-0", f"relay-{relay}", *period_s, 64)
    contact_plans.write_contact_plan(path, rows)
    first, second, *_ = select_rows(run_job(scenario, 300).events, events.TermStarted)
    assert first.satellite != 0 or second.time_us <= first.pass_end_us

"""The timeouts allow for the light time that a plan file gives its crosslinks."""

from tests.protocol.harness import WINDOW_S, create_ring_scenario, run_job
from tests.seeded.promises import select_rows

from orbitsplit.records import events


def test_long_light_time_causes_no_takeover(tmp_path):
    scenario = create_ring_scenario(tmp_path, 16, overrides={"links.slot_ms": 20})
    header, *rows = (tmp_path / "plan.csv").read_text().splitlines()
    rows = [f"{row},{0 if 'relay' in row else 2}" for row in rows]
    (tmp_path / "plan.csv").write_text("\n".join([f"{header},delay_s", *rows]))
    terms = select_rows(run_job(scenario, 10 * WINDOW_S).events, events.TermStarted)
    assert {term.cause for term in terms} == {"start", "handoff"}

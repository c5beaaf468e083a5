"""F1 when the next pass is beyond the search for a successor."""

import pytest
from tests.protocol.harness import WINDOW_S, create_ring_scenario, run_job
from tests.seeded import contact_plans
from tests.seeded.promises import select_rows

from orbitsplit.records import events
from orbitsplit.units import SECOND_US

GAP_S = 5 * 3600


@pytest.mark.parametrize("satellites", [(0, 3), (0, 0, 3), (0, 1, 3)], ids=str)
def test_aggregator_hands_off_before_a_gap_of_five_hours(tmp_path, satellites):
    """`satellites` have one pass each, `GAP_S` apart. Then they take turns without a gap."""
    last_s = (len(satellites) - 1) * GAP_S
    end_s = last_s + 20 * WINDOW_S
    scenario = create_ring_scenario(tmp_path, 6, 1, overrides={"stop.max_commit_gap_s": 2 * GAP_S})
    passes = [(satellite, index * GAP_S) for index, satellite in enumerate(satellites)]
    passes += [((3 + index) % 6, last_s + index * WINDOW_S) for index in range(1, 20)]
    rows = contact_plans.format_ring(6, end_s, 2000)
    for satellite, start_s in passes:
        names = f"satellite-{satellite}", "relay-0"
        rows += contact_plans.format_contact(*names, start_s, start_s + WINDOW_S, 64)
    contact_plans.write_contact_plan(tmp_path / "plan.csv", rows)
    terms = select_rows(run_job(scenario, last_s + WINDOW_S).events, events.TermStarted)
    assert terms[1].cause == "handoff"
    assert terms[1].time_us <= WINDOW_S * SECOND_US
    assert sum(term.time_us < last_s * SECOND_US for term in terms) <= 3 * len(satellites)

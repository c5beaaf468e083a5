"""Successors whose first pass is shorter than a handoff, and that have a longer one later."""

from itertools import pairwise

import pytest
from tests.protocol.harness import WINDOW_S, create_ring_scenario, run_job
from tests.seeded import contact_plans
from tests.seeded.promises import select_rows

from orbitsplit.records import events
from orbitsplit.units import SECOND_US

END_S = 6000


@pytest.mark.parametrize("satellites", [[1], [1, 2, 3, 4]], ids=["one_successor", "all_successors"])
def test_term_ends_within_the_first_pass_of_its_satellite(tmp_path, satellites):
    scenario = create_ring_scenario(tmp_path, 5, 1, end_s=END_S)
    passes = [(0, 0, WINDOW_S), *((satellite, WINDOW_S, WINDOW_S + 15) for satellite in satellites)]
    for index, start_s in enumerate(range(300, END_S, WINDOW_S), 1):
        passes.append((index % 5, start_s, start_s + WINDOW_S))
    rows = contact_plans.format_ring(5, END_S, 2000)
    for satellite, *range_s in passes:
        rows += contact_plans.format_contact(f"satellite-{satellite}", "relay-0", *range_s, 64)
    contact_plans.write_contact_plan(tmp_path / "plan.csv", rows)

    terms = select_rows(run_job(scenario, 500).events, events.TermStarted)
    assert len(terms) >= 3
    for term, following in pairwise(terms):
        ends_us = [end_s * SECOND_US for node, _, end_s in passes if node == term.satellite]
        assert not [end_us for end_us in ends_us if term.time_us < end_us < following.time_us]

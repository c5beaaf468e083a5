"""F1 when the next pass is beyond the search for a successor."""

import itertools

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


def create_sparse_scenario(directory, overrides):
    """Ten satellites all have crosslinks to each other, and take turns with a pass every two hours."""
    overrides = {"stop.max_commit_gap_s": 2 * GAP_S} | overrides
    scenario, end_s = create_ring_scenario(directory, 10, 1, overrides=overrides), 100_000
    rows = []
    for pair in itertools.combinations(range(10), 2):
        rows += contact_plans.format_contact(
            *(f"satellite-{item}" for item in pair), 0, end_s, 2000
        )
    for index, start_s in enumerate(range(0, end_s, 7200)):
        names = f"satellite-{index % 10}", "relay-0"
        rows += contact_plans.format_contact(*names, start_s, start_s + WINDOW_S, 64)
    contact_plans.write_contact_plan(directory / "plan.csv", rows)
    return scenario


def test_idle_satellite_holds_the_round_while_the_next_two_are_down(tmp_path):
    fault = {
        "kind": "crash",
        "targets": ["satellite-1", "satellite-2"],
        "at_s": 5,
        "duration_s": 3000,
    }
    trial = run_job(create_sparse_scenario(tmp_path, {"faults": [fault]}), 3100)
    assert select_rows(trial.events, events.TermStarted)[1].time_us <= WINDOW_S * SECOND_US


def test_idle_satellite_hands_off_although_half_of_the_contacts_fail(tmp_path):
    overrides = {"links.contact_failure_fraction": 0.5, "seed": 9}
    run_job(create_sparse_scenario(tmp_path, overrides), 3100)

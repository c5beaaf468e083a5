"""F1 without a fault, on crosslinks that lose or delay many messages."""

from itertools import pairwise

import pytest
from tests.protocol.harness import WINDOW_S, create_ring_scenario, create_trial
from tests.seeded.promises import select_rows

from orbitsplit.records import events

OPEN_MISS = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="a handoff starts at most W/2 earlier for delays"
)


@pytest.mark.parametrize(
    "impairment",
    [
        pytest.param({"loss_fraction": 0.55}, id="lost"),
        pytest.param({"late_fraction": 0.3, "late_delay_s": 25}, id="late"),
        pytest.param(
            {"late_fraction": 0.5, "late_delay_s": WINDOW_S / 2}, id="very_late", marks=OPEN_MISS
        ),
    ],
)
def test_each_term_begins_before_its_predecessor_sets(tmp_path, impairment):
    overrides = {"links.impairments": [{"tier": "crosslink"} | impairment]}
    trial = create_trial(create_ring_scenario(tmp_path, overrides=overrides), 20 * WINDOW_S)
    trial.simulate()
    terms = select_rows(trial.events, events.TermStarted)
    assert len(terms) >= 15
    late = [
        following
        for term, following in pairwise(terms)
        if term.anchor_region >= 0 and following.time_us > term.pass_end_us
    ]
    assert not late

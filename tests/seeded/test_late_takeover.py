"""Seeds in which the round leaves its aggregator too late."""

import pytest
from tests.seeded.promises import ViolationError
from tests.seeded.trial import Trial


@pytest.mark.xfail(
    strict=True,
    raises=ViolationError,
    reason="a known miss of F1: the aggregator is cut off until 20 s before it sets, and the "
    "takeover ends 3 s after the setting",
)
def test_round_leaves_an_aggregator_that_was_cut_off_before_it_sets():
    Trial(31_000_103).run()

"""Takeovers that end near the setting of an aggregator that was cut off."""

import pytest
from tests.protocol.harness import create_ring_scenario, run_job
from tests.seeded.promises import ViolationError
from tests.seeded.trial import Trial


def test_round_leaves_an_aggregator_that_was_cut_off_before_it_sets():
    Trial(31_000_103).run()


@pytest.mark.xfail(
    strict=True,
    raises=ViolationError,
    reason="a known miss of F1: the aggregator is cut off until 7 s before it sets, the candidate "
    "is paused, and the next takeover ends 20 s after the setting",
)
def test_round_leaves_in_time_although_the_first_candidate_is_paused(tmp_path):
    faults = [
        {"kind": "link_outage", "targets": ["satellite-0"], "at_s": 85, "duration_s": 28},
        {"kind": "pause", "targets": ["satellite-1"], "at_s": 109, "duration_s": 30},
    ]
    run_job(create_ring_scenario(tmp_path, 6, 1, overrides={"faults": faults}), 150)


@pytest.mark.xfail(
    strict=True,
    raises=ViolationError,
    reason="a known miss of F1: a quorum is connected again only 2 s before the setting",
)
def test_round_leaves_in_time_after_a_partition_without_a_quorum():
    Trial(19_002_624).run()


def test_rotation_ends_in_time_although_a_replica_is_paused():
    """Four uploads arrive during the offer to it, and their commit would outlast the pass."""
    Trial(62_000_066).run()

"""A rotation precedes the aggregator's setting, although uploads arrive during each commit."""

import itertools

import pytest
from tests.protocol.harness import create_ring_scenario, run_job
from tests.seeded.promises import select_rows

from orbitsplit.records import events


@pytest.mark.parametrize("commit_rule", ["timer", "buffer"])
def test_stream_of_uploads_does_not_delay_a_rotation(commit_rule, tmp_path):
    """The shared downlink serves one relay in about the time of a commit."""
    overrides = {
        "round.handoff": False,
        "round.commit_rule": commit_rule,
        "round.buffer_size": 2,
        "round.max_staleness_versions": 8,
        "model.conv_channels": [16, 32],
        "links.satellite_downlink_kbit_s": 16,
        "links.allow_insufficient_rate": True,
    }
    scenario = create_ring_scenario(tmp_path, 6, 8, 60, overrides=overrides, ground_kbit_s=1000)
    terms = select_rows(run_job(scenario, 600).events, events.TermStarted)
    assert len(terms) > 4
    assert all(later.time_us <= term.pass_end_us for term, later in itertools.pairwise(terms))

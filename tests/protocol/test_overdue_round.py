"""An aggregator that is slowed while its round is overdue, and waits for the first contribution."""

import pytest
from tests.protocol.harness import WINDOW_S, create_ring_scenario, run_job
from tests.seeded.promises import select_rows

from orbitsplit.records import events
from orbitsplit.units import SECOND_US

RETURN_S = 5 * WINDOW_S + 50  # of the sensors, during the pass of satellite 5


def run_with_slow_satellites(directory, targets, rate_factor):
    """Return the times of the takeovers. `targets` are slowed from 30 s before `RETURN_S` on."""
    crash = {"at_s": 60, "duration_s": RETURN_S - 60, "targets": ["sensors"], "count": 3}
    outage = {"kind": "link_outage", "at_s": RETURN_S - 30, "duration_s": 2 * WINDOW_S}
    outage |= {"targets": targets, "rate_factor": rate_factor}
    overrides = {"faults": [crash, outage], "model.conv_channels": [16, 64]}
    scenario = create_ring_scenario(
        directory, relay_count=1, overrides=overrides, ground_kbit_s=6400
    )
    terms = select_rows(run_job(scenario, RETURN_S + WINDOW_S).events, events.TermStarted)
    return [term.time_us for term in terms if term.cause == "takeover"]


def test_slowed_aggregator_is_replaced_before_the_first_upload(tmp_path):
    (takeover_us,) = run_with_slow_satellites(tmp_path, ["satellite-5"], 0.1)
    assert takeover_us < RETURN_S * SECOND_US


@pytest.mark.parametrize(
    ("targets", "rate_factor"), [(["satellite-5"], 0.5), (["satellite-6", "satellite-7"], 0.1)]
)
def test_aggregator_stays_if_it_is_hardly_slowed_or_only_two_neighbors_are(
    tmp_path, targets, rate_factor
):
    assert not run_with_slow_satellites(tmp_path, targets, rate_factor)

"""An additional gateway that cannot serve its relays well must not cost them their rounds."""

from collections import Counter

import pytest
from tests.protocol.harness import WINDOW_S, create_ring_scenario, run_job
from tests.seeded import contact_plans
from tests.seeded.promises import select_rows

from orbitsplit.records import events

RELAY_COUNT, END_S, ROUND_COUNT = 8, 6000, 20
CONTENDED = {"links.satellite_uplink_kbit_s": 12, "links.satellite_downlink_kbit_s": 12}
PARTITION = {"kind": "partition", "targets": ["satellite-8"], "at_s": 100, "duration_s": 2200}


def format_plan(uplink_kbit_s, downlink_kbit_s, pass_s):
    """Satellites 0 to 7 pass in turn for `pass_s`, and satellite-8 is always in view."""
    rows = []
    for first in range(9):
        for second in range(first):
            names = (f"satellite-{first}", f"satellite-{second}")
            rows += contact_plans.format_contact(*names, 0, END_S, 2000)
    for relay in range(RELAY_COUNT):
        names = (f"relay-{relay}", "satellite-8")
        rows += contact_plans.format_contact(*names, 0, END_S, uplink_kbit_s)[:1]
        if downlink_kbit_s:
            rows += contact_plans.format_contact(*names, 0, END_S, downlink_kbit_s)[1:]
        for index, start_s in enumerate(range(0, END_S, WINDOW_S)):
            names = (f"satellite-{index % 8}", f"relay-{relay}")
            rows += contact_plans.format_contact(*names, start_s, start_s + pass_s, 64)
    return rows


@pytest.mark.parametrize(
    ("links", "overrides"),
    [
        pytest.param((0.03, 0.03, WINDOW_S), {}, id="narrow"),
        pytest.param((0.03, 0.03, WINDOW_S), CONTENDED, id="narrow_contended"),
        pytest.param((0.03, 64, 60), {}, id="narrow_in_gaps"),
        pytest.param((64, 0, WINDOW_S), CONTENDED, id="no_downlink"),
        pytest.param((64, 64, WINDOW_S), CONTENDED | {"faults": [PARTITION]}, id="partitioned"),
    ],
)
def test_every_relay_is_in_most_versions(tmp_path, links, overrides):
    scenario = create_ring_scenario(tmp_path, 9, RELAY_COUNT, overrides=overrides)
    contact_plans.write_contact_plan(tmp_path / "plan.csv", format_plan(*links))
    trial = run_job(scenario, ROUND_COUNT * WINDOW_S)
    rows = select_rows(trial.read_history(), events.ContributionAcknowledged)
    counts = Counter(row.relay for row in rows)
    assert min(counts[relay] for relay in range(RELAY_COUNT)) >= 0.75 * ROUND_COUNT


def test_downlink_that_opens_between_two_requests_is_used(tmp_path):
    scenario = create_ring_scenario(tmp_path, 8, RELAY_COUNT, overrides=CONTENDED)
    rows = contact_plans.format_ring(8, END_S, 2000)
    for relay in range(RELAY_COUNT):
        for index, start_s in enumerate(range(0, END_S, WINDOW_S)):
            names = (f"relay-{relay}", f"satellite-{index % 8}")
            rows += contact_plans.format_contact(*names, start_s, start_s + WINDOW_S, 64)[:1]
            rows += contact_plans.format_contact(*names, start_s + 45, start_s + 75, 64)[1:]
    contact_plans.write_contact_plan(tmp_path / "plan.csv", rows)
    trial = run_job(scenario, ROUND_COUNT * WINDOW_S)
    acknowledged = select_rows(trial.read_history(), events.ContributionAcknowledged)
    assert {row.relay for row in acknowledged} == set(range(RELAY_COUNT))

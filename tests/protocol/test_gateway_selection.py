"""An additional gateway that cannot serve its relays well must not cost them their rounds."""

from collections import Counter

import pytest
from tests.protocol.harness import WINDOW_S, create_ring_scenario, run_job
from tests.seeded import contact_plans
from tests.seeded.promises import select_rows

from orbitsplit.protocol.access.gateway_selection import SMALL_FLEET_RELAY_COUNT
from orbitsplit.protocol.context import NodeContext
from orbitsplit.protocol.messages import DownloadRequest
from orbitsplit.records import events

RELAY_COUNT, END_S, ROUND_COUNT = 8, 6000, 20
CONTENDED = {"links.satellite_uplink_kbit_s": 12, "links.satellite_downlink_kbit_s": 12}
PARTITION = {"kind": "partition", "targets": ["satellite-8"], "at_s": 100, "duration_s": 2200}


def format_plan(uplink_kbit_s, downlink_kbit_s, pass_s, relay_count=RELAY_COUNT):
    """Satellites 0 to 7 pass in turn for `pass_s`, and satellite-8 is always in view."""
    rows = []
    for first in range(9):
        for second in range(first):
            names = (f"satellite-{first}", f"satellite-{second}")
            rows += contact_plans.format_contact(*names, 0, END_S, 2000)
    for relay in range(relay_count):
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


def test_missing_bytes_leave_a_narrow_gateway_when_a_fast_one_rises(tmp_path):
    """Satellite-1 cannot forward the upload, so satellite-8 reports its bytes as missing."""
    fault = PARTITION | {"targets": ["satellite-1"], "at_s": 200}
    overrides = {"round.duration_s": 20, "faults": [fault]}
    scenario = create_ring_scenario(tmp_path, 9, 1, overrides=overrides)
    contact_plans.write_contact_plan(tmp_path / "plan.csv", format_plan(0.2, 64, WINDOW_S, 1))
    trial = run_job(scenario, 3 * WINDOW_S)
    uploads = select_rows(trial.read_history(), events.UploadSent)
    assert any(row.satellite == 2 for row in uploads)


@pytest.mark.parametrize("kind", ["crash", "partition"])
@pytest.mark.parametrize("budget_kbit_s", [1, 768])
def test_failed_fast_gateway_does_not_limit_uploads_to_a_narrow_one(tmp_path, kind, budget_kbit_s):
    overrides = {
        "links.satellite_uplink_kbit_s": budget_kbit_s,
        "faults": [PARTITION | {"kind": kind, "duration_s": 800}],
    }
    scenario = create_ring_scenario(tmp_path, 9, 2, overrides=overrides)
    rows = contact_plans.format_ring(9, END_S, 2000)
    for relay in ("relay-0", "relay-1"):
        rows += contact_plans.format_contact(relay, "satellite-8", 0, END_S, 64)
        for index, start_s in enumerate(range(0, END_S, WINDOW_S)):
            contact = (relay, f"satellite-{index % 8}", start_s, start_s + WINDOW_S)
            rows += contact_plans.format_contact(*contact, 0.1)[:1]
            rows += contact_plans.format_contact(*contact, 64)[1:]
    contact_plans.write_contact_plan(tmp_path / "plan.csv", rows)
    run_job(scenario, 900)


def run_large_fleet(directory, monkeypatch, overrides):
    """Return by relay the count of its download requests, and that of its acknowledgements."""
    relay_count, request_counts, send = SMALL_FLEET_RELAY_COUNT + 6, Counter(), NodeContext.send

    def count_request(context, destination, message, *arguments):
        if isinstance(message, DownloadRequest):
            request_counts[context.environment.node_table.get_relay_index(context.node)] += 1
        send(context, destination, message, *arguments)

    monkeypatch.setattr(NodeContext, "send", count_request)
    scenario = create_ring_scenario(directory, 9, relay_count, overrides=overrides)
    rows = format_plan(64, 64, WINDOW_S, relay_count)
    contact_plans.write_contact_plan(directory / "plan.csv", rows)
    history = run_job(scenario, 4 * WINDOW_S).read_history()
    acknowledged = select_rows(history, events.ContributionAcknowledged)
    return request_counts, Counter(row.relay for row in acknowledged)


def test_few_relays_of_a_large_fleet_ask_every_uncontended_gateway(tmp_path, monkeypatch):
    rates = {"links.satellite_uplink_kbit_s": 1e5, "links.satellite_downlink_kbit_s": 1e5}
    request_counts, counts = run_large_fleet(tmp_path, monkeypatch, rates)
    assert request_counts[0] > 1.8 * request_counts[1]
    assert len(counts) > SMALL_FLEET_RELAY_COUNT and min(counts.values()) >= 4


def test_few_relays_of_a_large_fleet_retry_a_silent_gateway_at_once(tmp_path, monkeypatch):
    outage = {"kind": "link_outage", "targets": ["relays"], "at_s": 100, "duration_s": 300}
    request_counts, counts = run_large_fleet(tmp_path, monkeypatch, {"faults": [outage]})
    assert request_counts[0] > 1.5 * request_counts[1] > 30
    assert len(counts) > SMALL_FLEET_RELAY_COUNT

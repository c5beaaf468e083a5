"""The first upload after a long outage of the sensors, whose commit has no slack."""

from unittest import mock

import pytest
from tests.protocol.harness import WINDOW_S, create_ring_scenario, run_job
from tests.seeded import contact_plans
from tests.seeded.promises import ViolationError, select_rows

from orbitsplit.protocol.messages import LinkTest
from orbitsplit.protocol.satellite import Satellite
from orbitsplit.records import events
from orbitsplit.units import SECOND_US

RETURN_S = 900  # of the sensors, during the pass of satellite 7
SLOWDOWN = {"kind": "link_outage", "targets": ["satellite-7"], "duration_s": 100}


def run_with_fault(directory, fault, next_rise_s, kbit_s=4, relay_count=1):
    """`fault` has `at_s` relative to `RETURN_S`. Satellite 8 rises at `next_rise_s`."""
    faults = [
        {"at_s": 200, "duration_s": RETURN_S - 200, "targets": ["sensors"], "fraction": 1.0},
        fault | {"at_s": RETURN_S + fault["at_s"]},
    ]
    overrides = {"faults": faults, "links.satellite_uplink_kbit_s": kbit_s}
    scenario = create_ring_scenario(directory, relay_count=relay_count, overrides=overrides)
    rises_s = [*range(0, 8 * WINDOW_S, WINDOW_S), *range(next_rise_s, 5000, WINDOW_S)]
    rows = contact_plans.format_ring(12, 6000, 2000)
    for index, rise_s in enumerate(rises_s):
        for relay in range(relay_count):
            names = (f"satellite-{index % 12}", f"relay-{relay}")
            rows += contact_plans.format_contact(*names, rise_s, rise_s + WINDOW_S, kbit_s)
    contact_plans.write_contact_plan(directory / "plan.csv", rows)
    return run_job(scenario, RETURN_S + 2 * WINDOW_S)


def test_copy_through_a_second_gateway_meets_the_deadline(tmp_path):
    fault = SLOWDOWN | {"at_s": 13, "rate_factor": 0.01, "targets": ["satellite-8"]}
    run_with_fault(tmp_path, fault, 902)


def test_gateway_that_rises_during_a_slowed_upload_takes_it_over(tmp_path):
    run_with_fault(tmp_path, SLOWDOWN | {"at_s": 14, "rate_factor": 0.1}, 930, kbit_s=1)


def test_last_bytes_go_with_the_query_after_a_gap(tmp_path):
    pause = {"kind": "pause", "targets": ["satellite-7"], "at_s": 15.5, "duration_s": 100}
    uploads = select_rows(run_with_fault(tmp_path, pause, 1160).read_history(), events.UploadSent)
    first = next(row for row in uploads if row.satellite == 8)
    assert (first.time_us, first.is_last_part) == (1160 * SECOND_US, True)


def test_upload_is_not_copied_while_no_commit_is_overdue(tmp_path):
    trial = run_with_fault(tmp_path, SLOWDOWN | {"at_s": 4000, "rate_factor": 0.5}, 902)
    uploads = select_rows(trial.read_history(), events.UploadSent)
    bases = [row.base_version for row in uploads if row.is_last_part]
    assert len(bases) == len(set(bases)) + 1 > 3


@pytest.mark.parametrize(
    ("fault", "relay_count"),
    [
        pytest.param(
            SLOWDOWN | {"at_s": 13, "rate_factor": 0.01, "targets": ["satellite-8"]},
            3,
            id="grant_of_a_slow_gateway",
        ),
        pytest.param(
            SLOWDOWN | {"at_s": 13, "rate_factor": 0.01},
            1,
            id="aggregator_is_slowed",
            marks=pytest.mark.xfail(
                strict=True,
                raises=ViolationError,
                reason="the takeover takes 5 s of the 3 s that rule 1 leaves",
            ),
        ),
        pytest.param(
            {"kind": "pause", "targets": ["satellite-7"], "at_s": 5, "duration_s": 100},
            1,
            id="aggregator_is_paused",
        ),
        pytest.param(
            {"targets": ["relay-0"], "at_s": 15, "duration_s": 10}, 1, id="boot_query_comes_first"
        ),
    ],
)
def test_overdue_commit_is_on_time_despite_a_fault(tmp_path, fault, relay_count):
    run_with_fault(tmp_path, fault, 902, relay_count=relay_count)


def test_link_test_of_a_resigning_aggregator_does_not_occupy_its_crosslinks(tmp_path):
    """At `rate_factor` 0.0002, a link test would take 26 s, ahead of any upload."""
    with mock.patch.object(
        Satellite, "_dispatch_message", autospec=True, side_effect=Satellite._dispatch_message
    ) as dispatch:
        trial = run_with_fault(tmp_path, SLOWDOWN | {"at_s": -40, "rate_factor": 0.0002}, 902)
    assert trial.world.branch_counts["stalled_aggregator_resigns"] == 1
    sources = [
        call.args[1]
        for call in dispatch.call_args_list
        if isinstance(call.args[2], LinkTest) and call.args[0]._context.node != call.args[1]
    ]
    assert 7 not in sources


def test_upload_for_an_overdue_round_waits_for_no_poll(tmp_path):
    """A gateway polls 16 relays every 7.5 s, and the commit is due 3 s after the upload."""
    return_s = 1533
    fault = {"at_s": 200, "duration_s": return_s - 200, "targets": ["sensors"], "fraction": 1.0}
    overrides = {"faults": [fault], "round.duration_s": 360}
    scenario = create_ring_scenario(tmp_path, relay_count=16, overrides=overrides)
    rows = contact_plans.format_ring(12, 6000, 2000)
    for index, rise_s in enumerate(range(0, 5400, 360)):
        for relay in range(16):
            names = (f"satellite-{index % 12}", f"relay-{relay}")
            rows += contact_plans.format_contact(*names, rise_s, rise_s + 360, 64)
    contact_plans.write_contact_plan(tmp_path / "plan.csv", rows)
    run_job(scenario, return_s + WINDOW_S)

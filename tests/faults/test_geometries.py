"""Fault-free jobs whose coverage has gaps."""

import json
import subprocess

import pytest
from benchmarks.campaigns.harness import PROGRAM, TINY_SCENARIO_PATH
from tests.faults.geometries import draw_overrides, draw_slow_crosslink_overrides, run_geometry

from orbitsplit import run_job

KEPT = {"refusal": None, "problems": []}


def test_p4_round_closes_before_a_coverage_gap(tmp_path):
    overrides = {
        "constellation.min_elevation_deg": 60,
        "constellation.min_pass_s": 30,
        "stop.max_versions": 30,
    }
    assert run_geometry(overrides, tmp_path) == KEPT


def test_continuous_coverage_keeps_the_round_duration(tmp_path):
    assert run_geometry({"links.always_connected": True}, tmp_path) == KEPT
    paths = sorted(tmp_path.glob("run/versions/*.json"))
    closes_s = [json.loads(path.read_text())["time_s"] for path in paths]
    assert closes_s[:5] == [0, 480, 960, 1440, 1920]


def test_contact_plan_that_ends_during_the_job_fails_without_a_violation(tmp_path):
    path = tmp_path / "contacts.csv"
    options = ["--duration-s=900", f"--output={path}"]
    subprocess.run([*PROGRAM, "export-contacts", TINY_SCENARIO_PATH, *options], check=True)
    overrides = {
        "constellation.kind": "contact_plan",
        "constellation.format": "csv",
        "constellation.path": str(path),
        "stop.max_versions": 30,
    }
    (problem,) = run_geometry(overrides, tmp_path)["problems"]
    assert "constellation.path ends at 1,420 s, with the last contact of a relay" in problem


@pytest.mark.parametrize(
    "seed",
    [
        pytest.param(34, id="slow_crosslinks"),
        pytest.param(78, id="long_round"),
        pytest.param(256, id="acknowledgement_just_before_the_close"),
        pytest.param(90, id="gap_after_version_0"),
        pytest.param(210, id="download_restarted_by_the_next_version"),
        pytest.param(495, id="stale_work_at_the_start_of_a_pass"),
        pytest.param(552, id="outcome_after_the_assembler_has_set"),
        pytest.param(623, id="close_without_a_handoff"),
        pytest.param(759, id="upload_longer_than_a_pass"),
        pytest.param(2170, id="upload_in_the_last_seconds_of_a_pass"),
        pytest.param(3271, id="upload_that_spans_two_passes"),
        pytest.param(5124, id="stale_training_on_a_held_version"),
        pytest.param(6509, id="stale_training_before_a_gap"),
        pytest.param(5169, id="delayed_close_across_a_handoff"),
        pytest.param(6036, id="first_upload_after_a_long_gap"),
        pytest.param(7306, id="prefetch_during_a_short_upload"),
        pytest.param(7377, id="pending_outcome_of_a_long_round"),
        pytest.param(10036, id="grant_for_a_short_upload"),
        pytest.param(10145, id="distant_replicas_after_a_gap"),
        pytest.param(20294, id="stale_upload_delays_the_fetch"),
        pytest.param(20658, id="first_upload_during_a_change_of_replicas"),
        pytest.param(40079, id="slow_links_that_fit_the_budget_together"),
        pytest.param(190436, id="download_resumes_after_a_later_commit"),
        pytest.param(1000100132, id="only_one_upload_fits_the_rest_of_the_pass"),
        pytest.param(1000100303, id="other_relays_requests_delay_the_first_upload"),
        *(pytest.param(seed, id=f"little_slack_{seed}") for seed in (45, 55, 59, 69, 81, 83, 116)),
    ],
)
def test_p4_holds_on_a_random_geometry(seed, tmp_path):
    assert run_geometry(draw_overrides(seed), tmp_path) == KEPT


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a known miss without a fault")
@pytest.mark.parametrize(
    "seed",
    [
        pytest.param(10435, id="carriers_second_round_trip_at_a_quarter_kilobit"),
    ],
)
def test_geometry_with_a_known_miss_commits_in_time(seed, tmp_path):
    result = run_geometry(draw_overrides(seed), tmp_path)
    if result["refusal"] or any(not problem.startswith("P4") for problem in result["problems"]):
        pytest.fail(f"only a miss of P4 is known: {result}")
    assert result == KEPT


@pytest.mark.parametrize(("seed", "kbit_s"), [(54, 15.92), (158, 13.69)])
def test_f1_handoff_precedes_commits_that_keep_the_crosslinks_busy(seed, kbit_s, tmp_path):
    overrides = draw_overrides(seed) | {
        "model.conv_channels": [16, 64],
        "links.relay_uplink_kbit_s": 256,
        "links.relay_downlink_kbit_s": 1000,
        "links.satellite_uplink_kbit_s": 768,
        "links.crosslink_kbit_s": kbit_s,
        "links.allow_insufficient_rate": True,
    }
    assert run_geometry(overrides, tmp_path) == KEPT


@pytest.mark.parametrize(
    ("seed", "crossing_count"),
    [
        pytest.param(0, 4, id="commit_longer_than_half_a_pass"),
        pytest.param(129, 4, id="first_term_over_no_region"),
        pytest.param(42, 6, id="offer_waits_for_a_direct_link"),
        pytest.param(150, 6, id="successor_lags_by_a_write"),
        pytest.param(219, 6, id="subscription_taken_for_the_scheduled_close"),
        pytest.param(116, 8, id="answered_query_delays_the_next"),
    ],
)
def test_promises_hold_on_slow_crosslinks(seed, crossing_count, tmp_path):
    assert run_geometry(draw_slow_crosslink_overrides(seed, crossing_count), tmp_path) == KEPT


def test_f1_successor_search_finds_a_pass_that_is_shorter_than_the_handoff_lead(tmp_path):
    overrides = draw_slow_crosslink_overrides(232, 7) | {"stop.max_versions": 9}
    assert run_geometry(overrides, tmp_path) == KEPT


def test_p5_drain_waits_for_a_pass_after_the_commit_timeout(tmp_path):
    problems = run_geometry(draw_overrides(315), tmp_path)["problems"]
    assert [problem for problem in problems if not problem.startswith("P4")] == []
    assert (tmp_path / "run/summary.json").exists()


def test_p5_drain_does_not_count_contacts_in_a_planned_partition(tmp_path):
    assert run_geometry(draw_overrides(5093), tmp_path) == KEPT


@pytest.mark.parametrize(
    "seed",
    [
        pytest.param(1096, id="handoff_precedes_the_partition"),
        pytest.param(20519, id="handoff_precedes_the_partition_by_over_half_a_window"),
        pytest.param(10155, id="best_successor_is_separated"),
        pytest.param(10790, id="quorum_stays_in_a_group_without_a_pass"),
        pytest.param(3462, id="gateway_that_rejoins_after_a_planned_partition"),
        pytest.param(10557, id="first_replicas_in_one_component"),
    ],
)
def test_promises_hold_with_planned_partitions(seed, tmp_path):
    assert run_geometry(draw_overrides(seed), tmp_path) == KEPT


QUORUM_GAPS = pytest.mark.xfail(strict=True, raises=AssertionError, reason="the quorum has gaps")


@pytest.mark.parametrize("plane_count", [6, pytest.param(4, marks=QUORUM_GAPS)])
def test_promises_hold_with_short_crosslinks(plane_count, tmp_path):
    overrides = {
        "constellation.satellite_count": 48,
        "constellation.plane_count": plane_count,
        "constellation.altitude_km": 580,
        "links.crosslink_range_km": 3500,
        "stop.max_versions": 20,
    }
    result = run_geometry(overrides, tmp_path)
    if result["refusal"] or any(item[:2] not in ("P4", "F1") for item in result["problems"]):
        pytest.fail(f"only misses of P4 and F1 are known: {result}")
    assert result == KEPT


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the cause is not traced")
def test_version_reaches_the_relays_in_time_after_a_stations_crash(tmp_path):
    scenario_path = TINY_SCENARIO_PATH.with_name("station_crash.toml")
    run = run_job(scenario_path, tmp_path / "run", process_limit=1, report=False)
    assert not run.verdict.get_check("P4").violations

"""No job leaves relays out silently, although its stop rule can precede a region's first cycle."""

import csv
import json

import pytest
from tests.seeded.agreement import list_checker_violations

from orbitsplit import load_run, plan_job
from orbitsplit.experiment.analysis.preview.text import format_preview
from orbitsplit.records.events import ContributionRefused
from orbitsplit.units import SECOND_US
from orbitsplit.verify.checker import judge_records
from orbitsplit.verify.run_records import RunRecords

# Eight rings without stations. The replicas' ring first passes over relays 2 and 3 after 6.2 hours.
NETWORK_SECTIONS = """seed = 1
[fleet]
sensors_per_relay = 3
regions = [
  { name = "engadin", latitude_deg = 46.5, longitude_deg = 10.2, radius_km = 100, relay_count = 2 },
  { name = "smokies", latitude_deg = 35.6, longitude_deg = -83.5, radius_km = 100, relay_count = 2 },
]
[constellation]
satellite_count = 80
plane_count = 8
altitude_km = 580
first_node_longitude_deg = 0
[links]
crosslink_topology = "intra_plane"
"""
LEFT_OUT_RELAYS = ["relay-2", "relay-3"]
PLATEAU = "stop.plateau_versions=13", "stop.plateau_min_improvement=0.99"


@pytest.fixture
def scenario_path(tiny_scenario_path, tmp_path):
    text, path = tiny_scenario_path.read_text(), tmp_path / "rings.toml"
    path.write_text(NETWORK_SECTIONS + text[text.index("[data]") :])
    return path


@pytest.fixture
def start_job(start_command, scenario_path, tmp_path):
    def start(*overrides):
        options = ["--output", tmp_path / "run", "--processes=1", "--no-report"]
        return start_command(
            "run", scenario_path, *options, *(f"--set={item}" for item in overrides)
        )

    return start


@pytest.mark.parametrize("limit", ["stop.max_versions=20", "stop.max_time_s=14400"])
def test_limit_before_a_first_merge_is_refused(start_job, tmp_path, limit):
    message = start_job("stop.max_versions=1000", limit).expect_exit(2).stderr
    assert limit.replace("=", " = ") in message and "'smokies'" in message
    assert not (tmp_path / "run").exists()


def test_run_warns_of_a_trial_that_stops_before_a_first_merge(start_job):
    message = start_job("stop.max_versions=2").expect_exit(0).stderr
    assert "by the forecast, stop.max_versions = 2 ends training" in message


def test_job_that_ends_near_a_forecast_first_merge_is_not_refused(scenario_path):
    version = plan_job(scenario_path)["ground"]["regions"][1]["first_merge_version"]
    ground = plan_job(scenario_path, overrides={"stop.max_versions": version - 1})["ground"]
    assert not ground["reasons"] and "'smokies'" in ground["early_stop"]


def test_stop_that_no_forecast_shows_violates_f2(start_job, tmp_path):
    output = start_job("stop.max_versions=1000", *PLATEAU).expect_exit(1).stdout
    assert "F2 VIOLATED" in output
    assert all(f"{relay} had at least 10 passes" in output for relay in LEFT_OUT_RELAYS)
    findings = list_checker_violations(tmp_path / "run")
    assert [text.split()[0] for text in findings] == LEFT_OUT_RELAYS


def test_planned_first_merge_includes_every_relay(start_job, scenario_path, tmp_path):
    preview = plan_job(scenario_path)
    version = preview["ground"]["regions"][1]["first_merge_version"]
    assert f"first in version {version}" in " ".join(format_preview(preview).split())
    assert any("first contribution of region 'smokies'" in text for text in preview["warnings"])
    output = start_job(f"stop.max_versions={version + 2}").expect_exit(0).stdout
    assert "Verdict: no violation" in output
    assert not any(text in output for text in ("Warning", "partly checked", "did not apply"))


@pytest.mark.parametrize(
    "setting", ["runtime.strict_inputs=false", "admission.policy='first_come'"]
)
def test_no_setting_excuses_a_relay_in_no_version(start_job, tmp_path, setting):
    output = start_job("stop.max_versions=1000", *PLATEAU, setting).expect_exit(1).stdout
    assert "lists 2 unmerged_relays" in output and "F2 VIOLATED" in output
    assert load_run(tmp_path / "run").summary["unmerged_relays"] == LEFT_OUT_RELAYS
    assert len(list_checker_violations(tmp_path / "run")) == 2


@pytest.mark.parametrize(("refusal_s", "expected_count"), [(100, 2), (6000, 1)])
def test_invalid_result_only_starts_the_wait_again(start_job, tmp_path, refusal_s, expected_count):
    start_job("stop.max_versions=1000", *PLATEAU).expect_exit(1)
    records = RunRecords(load_run(tmp_path / "run"))
    refusal = ContributionRefused(refusal_s * SECOND_US, 2, 0, b"", "non_finite")
    records.work.outcomes.invalid_results.append(refusal)
    assert judge_records(records, False).get_check("F2").violation_count == expected_count


def test_job_without_any_merge_names_every_relay(start_job, tmp_path):
    assert "lists 4 unmerged_relays" in start_job("stop.max_time_s=10").expect_exit(0).stdout
    assert load_run(tmp_path / "run").summary["version_count"] == 0


def test_sweep_names_short_and_refused_jobs(start_command, scenario_path, tmp_path):
    path, directory = tmp_path / "sweep.toml", tmp_path / "sweep"
    grid = '"stop.max_versions" = [4, 20]'
    path.write_text(f"base = {json.dumps(str(scenario_path))}\n[grid]\n{grid}\n")
    command = start_command("sweep", path, "--output", directory, "--processes=1")
    assert "lists unmerged_relays in" in command.expect_exit(1).stdout
    short, refused = csv.DictReader((directory / "results.csv").read_text().splitlines())
    assert (short["status"], short["starved_relay_count"]) == ("finished", "2")
    assert refused["reason"].startswith("infeasible:") and "'smokies'" in refused["reason"]
    assert "Some relays are in no version" in (directory / "report.html").read_text()

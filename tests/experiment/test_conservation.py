"""Every output counts the same bytes, energy and outcomes, over the time until training stopped."""

import json
import re
import shutil
from pathlib import Path

import pytest
from tests.experiment.releases import resume_sweep, unpack_directory

import orbitsplit
from orbitsplit.experiment.analysis.report.sweep_jobs import load_jobs
from orbitsplit.experiment.measures import compute_measures
from orbitsplit.protocol.training.batteries import Batteries
from orbitsplit.protocol.training.effects import TrainingEffects
from orbitsplit.records import events
from orbitsplit.scenario.conversion import convert_scenario
from orbitsplit.simulation.world import build_world
from orbitsplit.units import WATT_HOUR_J, to_microseconds, to_seconds

TINY_SCENARIO = Path(__file__).parents[1] / "scenarios/tiny.toml"
BATTERIES = {"energy.deplete_batteries": True, "energy.battery_wh": 3e-5}
OUTAGES = {"kind": "link_outage", "at_s": 20, "duration_s": 300, "every_s": 480}


@pytest.fixture
def run_tiny(tmp_path):
    def run_with_overrides(overrides):
        options = {"process_limit": 1, "report": False}
        return orbitsplit.run_job(TINY_SCENARIO, tmp_path / "run", overrides=overrides, **options)

    return run_with_overrides


@pytest.mark.parametrize(
    "overrides",
    [{"faults": [OUTAGES | {"targets": ["relays"]}]}, {"links.loss_fraction": 0.2}],
    ids=["outages", "losses"],
)
def test_bytes_are_those_of_the_link_log(run_tiny, overrides):
    run = run_tiny(overrides)
    measures, relay_nodes = compute_measures(run), run.node_table.relays
    uplinks = [row for row in run.read_transmissions() if row.source_node in relay_nodes]

    def count_bytes(rows, time_s):
        return sum(row.byte_count for row in rows if row.end_us <= to_microseconds(time_s))

    uploads = [row for row in uplinks if row.kind == "upload"]
    assert run.summary["uploaded_byte_counts"] == pytest.approx(
        [
            row["sensor_uplink_byte_count"] + count_bytes(uploads, row["time_s"])
            for row in measures["bytes_by_version"]
        ],
        abs=1,
    )
    expected_count = count_bytes(uplinks, run.summary["stop_time_s"])
    assert measures["bytes"]["relay_uplink"] == pytest.approx(expected_count, abs=2)
    for tier, byte_count in measures["bytes"].items():
        assert run.verdict.quantities[f"{tier}_byte_count"] == pytest.approx(byte_count, abs=4)


def test_depleted_job_has_paid_for_its_final_version(run_tiny):
    run = run_tiny(BATTERIES | {"training.sensors_per_round": 8, "mobility.mobile_fraction": 0})
    summary = run.summary
    assert summary["reason"] == "batteries_depleted"
    assert summary["final_time_s"] <= summary["stop_time_s"] < run.metrics[-1]["time_s"]
    assert summary["depleted_sensor_count"] == run.node_table.sensor_count
    contribution_count = sum(row["contribution_count"] for row in run.training_metrics)
    byte_count = run.verdict.quantities["relay_uplink_byte_count"]
    assert byte_count >= contribution_count * run.info["update_byte_count"] > 0


def test_depletions_of_the_drain_are_not_counted(run_tiny):
    overrides = {"training.sensors_per_round": 8, "training.sensor_step_s": 60}
    run = run_tiny(BATTERIES | overrides | {"stop.max_time_s": 540})
    rows = [row for row in run.read_events() if isinstance(row, events.SensorsDepleted)]
    assert min(to_seconds(row.time_us) for row in rows) > run.summary["stop_time_s"]
    assert run.summary["depleted_sensor_count"] == 0
    assert run.summary["first_depletion_time_s"] is None


def test_outcomes_add_up_to_the_contributions(run_tiny):
    crash = {"kind": "crash", "at_s": 5, "duration_s": 5, "every_s": 97, "disk": "empty"}
    overrides = {"training.sensor_step_s": 30, "links.relay_uplink_kbit_s": 2}
    run = run_tiny(overrides | {"faults": [crash | {"targets": ["relay-0", "relay-3"]}]})
    (check,) = [check for check in run.verdict.checks if check.promise == "P5"]
    total_count, *counts = map(int, re.findall(r"\d+", check.notes[0]))
    assert check.measures["contribution_counts"]["lost"]
    trained = {
        (row.relay, row.base_version, row.payload_digest)
        for row in run.read_history()
        if isinstance(row, events.ContributionSent)
        or (isinstance(row, events.ContributionLost) and not row.payload_digest)  # never sent
    }
    assert total_count == len(trained) and "open" not in check.measures["contribution_counts"]
    assert total_count == sum(counts) == sum(check.measures["contribution_counts"].values())


def test_gaps_and_waits_end_when_training_stops(run_tiny):
    overrides = {"round.commit_rule": "all", "links.always_connected": True}
    run = run_tiny(overrides | {"stop.max_versions": 100, "stop.max_time_s": 50})
    times_s = [0, *(row["time_s"] for row in run.training_metrics[1:]), 50]
    gaps_s = [times_s[index] - times_s[index - 1] for index in range(1, len(times_s))]
    assert run.summary["max_commit_gap_s"] == pytest.approx(max(gaps_s))
    assert {row["contribution_count"] for row in run.training_metrics[1:]} == {6}
    assert run.verdict.quantities["longest_wait_versions"] == 0


def test_summary_of_an_earlier_release_is_corrected(tmp_path):
    directory = unpack_directory(3, "sweep", tmp_path / "sweep")
    path = directory / "jobs/seed-1/summary.json"
    summary = json.loads(path.read_text())
    path.write_text(json.dumps(summary | {"max_commit_gap_s": 1e6, "uploaded_byte_counts": [7]}))
    result, (job,) = resume_sweep(directory), load_jobs(directory)
    (check,) = [check for check in result.jobs[0].verdict.checks if check.promise == "P4"]
    expected_s = pytest.approx(check.measures["max_gap_s"], abs=1)
    assert result.rows[0]["max_commit_gap_s"] == job.summary["max_commit_gap_s"] == expected_s
    assert job.metrics[0]["uploaded_byte_count"] == 0 < job.metrics[-1]["uploaded_byte_count"]


@pytest.mark.parametrize(
    "overrides",
    [
        {"links.duplicate_fraction": 0.5},
        {"links.impairments": [{"tier": "sensor", "region": "north", "loss_fraction": 0.4}]},
        {"sensors.awake_fraction": 0.5, "sensors.duty_period_s": 20},
        {
            "mobility": {"mobile_fraction": 1, "mean_dwell_s": 60},
            "training.sensor_step_s": 20,
            "links.loss_fraction": 0.2,
        },
    ],
    ids=["duplicates", "losses", "sleep", "moves"],
)
def test_energy_is_what_the_batteries_paid(run_tiny, overrides):
    overrides |= {"training.sensors_per_round": 8, "stop.max_time_s": 1445}
    run = run_tiny(BATTERIES | overrides | {"energy.battery_wh": 1e-4})
    batteries = Batteries(build_world(convert_scenario(run.settings)), TrainingEffects())
    stop_us = to_microseconds(run.summary["stop_time_s"])
    batteries.apply_history(row for row in run.read_history() if row.time_us <= stop_us)
    spent_j = [spent_nj * 1e-9 for spent_nj in batteries._deficits_nj.values()]
    quantities, energy = run.verdict.quantities, compute_measures(run)["sensor_energy"]
    assert quantities["sensor_energy_j"] == energy["total_j"] == pytest.approx(sum(spent_j))
    assert (
        quantities["max_sensor_energy_j"] == energy["max_sensor_j"] == pytest.approx(max(spent_j))
    )
    assert max(spent_j) <= 1e-4 * WATT_HOUR_J


@pytest.mark.parametrize("limit_s", [100, 400])
def test_job_fails_when_a_commit_gap_exceeds_its_limit(run_tiny, limit_s):
    summary = run_tiny({"stop.max_commit_gap_s": limit_s}).summary
    assert summary["status"] == "failed" and "stop.max_commit_gap_s" in summary["reason"]
    assert limit_s < summary["max_commit_gap_s"] <= limit_s + 1


def test_commit_gap_at_its_limit_is_accepted(run_tiny, tmp_path):
    expected = run_tiny({}).summary
    shutil.rmtree(tmp_path / "run")
    summary = run_tiny({"stop.max_commit_gap_s": expected["max_commit_gap_s"]}).summary
    assert (summary["status"], summary["final_digest"]) == ("finished", expected["final_digest"])

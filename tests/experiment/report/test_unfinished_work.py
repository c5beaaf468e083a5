"""The outputs count a failed job and an interrupted round over the time that they really took."""

import pytest

from orbitsplit import run_job
from orbitsplit.experiment.analysis.report.job_overview import format_quantities
from orbitsplit.experiment.measures import compute_measures
from orbitsplit.records import events
from orbitsplit.units import to_seconds


@pytest.fixture
def run_tiny(repository_directory, tmp_path):
    path, options = repository_directory / "tests/scenarios/tiny.toml", {"report": False}
    return lambda overrides: run_job(
        path, tmp_path / "run", overrides=overrides, process_limit=1, **options
    )


def test_failed_job_has_one_period_in_every_output(run_tiny):
    run = run_tiny({"stop.max_commit_gap_s": 300})
    quantities, measures = run.verdict.quantities, compute_measures(run)
    assert run.summary["status"] == "failed"
    assert quantities["longest_wait_s"] == run.summary["simulated_time_s"]
    for tier, byte_count in measures["bytes"].items():
        assert quantities[f"{tier}_byte_count"] == pytest.approx(byte_count, abs=4)


def test_relay_is_not_idle_in_a_round_that_never_finishes(run_tiny):
    crash = {"at_s": 40, "duration_s": 1000, "targets": ["relay-0"]}
    run = run_tiny({"training.sensor_step_s": 100, "stop.max_time_s": 60, "faults": [crash]})
    starts_s = {
        row.relay: to_seconds(row.time_us)
        for row in run.read_history()
        if isinstance(row, events.TrainingStarted)
    }
    idle_times_s = [relay["idle_time_s"] for relay in compute_measures(run)["relays"]]
    assert idle_times_s[:2] == [starts_s[0] + 20, starts_s[1]]


def test_small_costs_are_not_shown_as_zero():
    cells = format_quantities(
        {"relay_uplink_byte_count": 31_400, "crosslink_byte_count": 2.5e9, "sensor_energy_j": 0.4}
    )
    headers = ("Relay to satellite (MB)", "Crosslinks (MB)", "Sensor energy (J)")
    assert [cells[header].text for header in headers] == ["0.0314", "2,500.0", "0.400"]

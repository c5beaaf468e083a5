"""A continued job of format 3 reports the energy that its batteries paid."""

import json

from tests.experiment.releases import relabel_run, resume_run

from orbitsplit.units import WATT_HOUR_J

BATTERY_WH = 0.0002


def test_extended_job_reports_no_more_than_the_capacity(repository_directory, tmp_path):
    path = repository_directory / "tests/scenarios/tiny.toml"
    overrides = {
        "energy.deplete_batteries": True,
        "energy.battery_wh": BATTERY_WH,
        "strategy.optimizer": "fedavg",
        "links.loss_fraction": 0.3,
        "round.step_timeout_s": 200,
        "training.sensors_per_round": 8,
    }
    run = resume_run(tmp_path / "run", overrides | {"stop.max_versions": 2}, path)
    info = run.info
    del info["step_message_byte_counts"], info["sensor_step_flop_counts"]
    (run.path / "run.json").write_text(json.dumps(info))
    relabel_run(run.path, 3)
    run = resume_run(run.path, overrides | {"stop.max_versions": 100}, path)
    assert run.summary["reason"] == "batteries_depleted" and run.verdict.passed
    capacity_j = BATTERY_WH * WATT_HOUR_J
    assert 0.7 * capacity_j < run.verdict.quantities["max_sensor_energy_j"] <= capacity_j

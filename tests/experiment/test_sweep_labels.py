"""A sweep's names, states and tables describe the settings with which its jobs were trained."""

import dataclasses
from pathlib import Path

import pytest

import orbitsplit
from orbitsplit.experiment.analysis.report.sweep_jobs import load_jobs

TINY_SCENARIO = Path(__file__).parents[1] / "scenarios/tiny.toml"
OPTIONS = {"process_limit": 1, "report": False, "verify": False}
RATE_KEY = "training.learning_rate"


def write_sweep(directory, settings):
    path = directory / "sweep.toml"
    path.write_text(f'base = "{TINY_SCENARIO}"\nstop.max_versions = 1\n{settings}')
    return path


@pytest.mark.parametrize("key", [RATE_KEY, f"grid.{RATE_KEY}"])
def test_override_of_a_loaded_sweep_replaces_the_grid_values(tmp_path, key):
    sweep = orbitsplit.load_sweep(write_sweep(tmp_path, f"grid.{RATE_KEY} = [0.001, 0.1]"))
    sweep.path.unlink()
    overrides = {key: 0.02 if key == RATE_KEY else [0.02]}
    result = orbitsplit.run_sweep(sweep, tmp_path / "output", overrides=overrides, **OPTIONS)
    assert [(row["job"], row[RATE_KEY]) for row in result.rows] == [("learning_rate-0.02", 0.02)]
    run = orbitsplit.load_run(result.jobs[0].directory)
    assert run.settings["training"]["learning_rate"] == 0.02


@pytest.mark.parametrize("job_count", [2, 1])
def test_override_of_a_key_of_a_loaded_variant_is_refused(tmp_path, job_count):
    path = write_sweep(tmp_path, f"variants.fast.{RATE_KEY} = 0.1\nvariants.reference = {{}}")
    sweep = orbitsplit.load_sweep(path)
    sweep = dataclasses.replace(sweep, jobs=sweep.jobs[:job_count])
    with pytest.raises(orbitsplit.InputError, match=RATE_KEY):
        orbitsplit.run_sweep(sweep, tmp_path / "output", overrides={RATE_KEY: 0.02}, **OPTIONS)


def test_override_keeps_a_selection_of_jobs(tmp_path):
    sweep = orbitsplit.load_sweep(write_sweep(tmp_path, "grid.seed = [1, 2]"))
    del sweep.jobs[0]
    result = orbitsplit.run_sweep(sweep, tmp_path / "output", overrides={RATE_KEY: 0.02}, **OPTIONS)
    assert [(job.name, job.scenario.training.learning_rate) for job in result.jobs] == [
        ("seed-2", 0.02)
    ]


@pytest.mark.parametrize("override", ["stop.max_versions=2", "energy.transmit_nj_per_bit=5"])
def test_job_that_awaits_new_settings_is_pending(tmp_path, monkeypatch, override):
    def interrupt_jobs(*_):
        raise KeyboardInterrupt

    def list_states():
        status = orbitsplit.read_status(directory)
        (job,) = load_jobs(directory)
        return [status["state"], status["jobs"][job.name]["state"], job.state]

    path, directory = write_sweep(tmp_path, "grid.seed = [1]"), tmp_path / "output"
    orbitsplit.run_sweep(path, directory, **OPTIONS)
    with monkeypatch.context() as patch, pytest.raises(KeyboardInterrupt):
        patch.setattr("orbitsplit.experiment.sweep.scheduler.Scheduler.run_jobs", interrupt_jobs)
        orbitsplit.run_sweep(path, directory, overrides=[override], **OPTIONS)
    assert list_states() == ["interrupted", "pending", "pending"]
    orbitsplit.run_sweep(path, directory, overrides=[override], **OPTIONS)
    assert list_states() == ["finished"] * 3

"""A default that changes must not make a stored job look edited."""

import json
from pathlib import Path

import pytest
from tests.experiment.releases import resume_run, resume_sweep

from orbitsplit import Scenario
from orbitsplit.experiment.continuation.defaults import apply_former_defaults, get_format_defaults
from orbitsplit.experiment.inputs import describe_settings
from orbitsplit.scenario.sections.learning import FORMER_STEP_RATES

# The first builds of format 4 had these defaults.
FORMER_RATES = {f"training.{name}": rate for name, rate in FORMER_STEP_RATES.items()}


@pytest.mark.parametrize("assigned", [{}, {"training.sensor_mflop_s": 2.0}], ids=str)
def test_sweep_of_format_4_keeps_its_step_rates(tmp_path, assigned):
    resume_sweep(tmp_path / "sweep", FORMER_RATES | assigned)
    overrides = assigned | {"stop.max_versions": 5}
    jobs = resume_sweep(tmp_path / "sweep", overrides, "[grid]\nseed = [1, 2]\n").jobs
    assert [job.summary["version_count"] for job in jobs] == [5, 5]
    assert jobs[0].scenario.training == jobs[1].scenario.training


def test_run_with_one_assigned_rate_keeps_the_other(tmp_path):
    assigned = {"training.sensor_mflop_s": 2.0}
    resume_run(tmp_path / "run", FORMER_RATES | assigned)
    assert resume_run(tmp_path / "run", assigned | {"stop.max_versions": 5}).final_version == 5


@pytest.mark.parametrize("format_version", [3, 4])
def test_stored_job_keeps_every_default_of_its_format(tmp_path, format_version):
    """If this fails, add the former value to `continuation/defaults.py`; do not edit the file."""
    tables = json.loads(Path(__file__).with_name("defaults.json").read_text())
    expected = tables["3"] | tables[str(format_version)]
    scenario = apply_former_defaults(Scenario(), get_format_defaults(format_version), (), tmp_path)
    assert expected.items() <= describe_settings(scenario).items()

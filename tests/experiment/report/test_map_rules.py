"""A report's maps read the orbital elements as the job did."""

import tomllib
from types import SimpleNamespace

import pytest
from tests.orbits.test_constellation import create_omm_records, format_csv

from orbitsplit import InputError
from orbitsplit.experiment.analysis.report.world_map import build_run_orbits
from orbitsplit.scenario import format_scenario, load_scenario


def test_maps_accept_the_columns_that_the_job_accepted(tmp_path):
    path = tmp_path / "elements.csv"
    path.write_text(format_csv([record | {"DECAY_DATA": ""} for record in create_omm_records()]))
    scenario = load_scenario(None, {"constellation.kind": "tle", "constellation.path": path})
    run = SimpleNamespace(settings=tomllib.loads(format_scenario(scenario)))
    with pytest.raises(InputError, match="did you mean decay_date"):
        build_run_orbits(run)
    run.settings["runtime"]["strict_inputs"] = False
    assert build_run_orbits(run).satellite_count == 6

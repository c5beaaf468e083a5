"""Format 3 does not record that a fork has the defaults of format 2, so its values must show it."""

import json

import pytest
from tests.experiment.releases import OPTIONS, SCENARIO_PATH, resume_run

from orbitsplit import run_job


@pytest.mark.xfail(strict=True, reason="only a longitude of 0 identifies the defaults of format 2")
@pytest.mark.parametrize("mobile_fraction", [0, 0.5])
def test_fork_with_an_assigned_longitude_keeps_the_other_defaults(mobile_fraction, tmp_path):
    assigned = {
        "constellation.first_node_longitude_deg": 30,
        "mobility.mobile_fraction": mobile_fraction,
        "stop.max_versions": 1,
    }
    defaults = {"strategy.revision": 1}
    if mobile_fraction:
        defaults["mobility.max_distance_km"] = 40_000
    source = run_job(SCENARIO_PATH, tmp_path / "source", overrides=assigned | defaults, **OPTIONS)
    if not mobile_fraction:  # Then only `before_fork` shows that it is a fork.
        assigned["training.learning_rate"] = 0.01
    fork = resume_run(tmp_path / "fork", assigned | defaults, fork=source.path, at_version=0)
    versions = {"format_version": 3, "initial_format_version": 3}
    (fork.path / "run.json").write_text(json.dumps(fork.info | versions))
    assert resume_run(fork.path, assigned | {"stop.max_versions": 2}).final_version == 2

"""A sweep checks every seed, and an ambiguous stored setting is refused by name."""

import pytest
from tests.experiment.releases import OPTIONS, SCENARIO_PATH, resume_run, resume_sweep
from tests.experiment.test_format_3_forks import convert_to_format_3

from orbitsplit import InputError, run_job
from orbitsplit.experiment import sweep


@pytest.mark.parametrize("is_local", [True, False])
def test_invalid_seed_refuses_the_sweep_before_any_training(is_local, tmp_path, monkeypatch):
    check_jobs = sweep._check_jobs
    monkeypatch.setattr(
        sweep, "_check_jobs", lambda scheduler, jobs, _: check_jobs(scheduler, jobs, is_local)
    )
    tables = "data.replacement = false\nstop.max_versions = 1\n[grid]\nseed = [3, 4]\n"
    with pytest.raises(InputError, match=r"job seed-4: data\.replacement"):
        resume_sweep(tmp_path / "sweep", tables=tables)


def test_ambiguous_revision_of_a_format_3_fork_is_named(tmp_path):
    assigned = {"constellation.first_node_longitude_deg": 30, "mobility.mobile_fraction": 0}
    inherited = assigned | {"strategy.revision": 1, "stop.max_versions": 1}
    source = run_job(SCENARIO_PATH, tmp_path / "source", overrides=inherited, **OPTIONS)
    fork = resume_run(tmp_path / "fork", inherited, fork=source.path, at_version=0)
    convert_to_format_3(fork.path)
    with pytest.raises(InputError, match=r"strategy\.revision"):
        resume_run(fork.path, assigned | {"stop.max_versions": 2})
    assert resume_run(fork.path, inherited | {"stop.max_versions": 2}).final_version == 2

"""A job keeps an earlier release's defaults if it descends from that release, and only then."""

import json
import shutil

import pytest
from tests.experiment.releases import (
    OPTIONS,
    SCENARIO_PATH,
    relabel_run,
    resume_run,
    resume_sweep,
    unpack_directory,
)

from orbitsplit import InputError, run_job
from orbitsplit.experiment.job import output_directory

TWO_SEEDS = "[grid]\nseed = [1, 2]\n"


@pytest.fixture(scope="module")
def added_job(tmp_path_factory):
    """Return the directory of a job that this release added to a sweep of format 1."""
    directory = unpack_directory(1, "sweep", tmp_path_factory.mktemp("former") / "sweep")
    resume_sweep(directory, tables=TWO_SEEDS)
    return directory / "jobs/seed-2"


def test_unchanged_fork_of_a_job_added_to_a_format_1_sweep_equals_it(added_job, tmp_path):
    source = shutil.copytree(added_job, tmp_path / "source")
    fork = resume_run(tmp_path / "fork", {"seed": 2}, fork=source, at_version=2)
    assert "forks" not in fork.summary
    expected_digest = json.loads((source / "summary.json").read_text())["final_digest"]
    assert fork.summary["final_digest"] == expected_digest
    assert resume_run(fork.path, {"seed": 2, "stop.max_versions": 5}).final_version == 5


def test_fork_of_an_added_job_changes_only_the_assigned_key(added_job, tmp_path):
    overrides = {"seed": 2, "strategy.logit_smoothing": 0.5}
    fork = resume_run(tmp_path / "fork", overrides, fork=added_job, at_version=2)
    assert list(fork.summary["forks"][0]["changes"]) == ["strategy.logit_smoothing"]


@pytest.mark.parametrize(
    ("key", "value"),
    [
        ("constellation.first_node_longitude_deg", 0),
        ("mobility.max_distance_km", 40_000),
    ],
)
@pytest.mark.parametrize("format_version", [3, 4, 6])
def test_removal_of_an_assigned_former_default_is_refused(key, value, format_version, tmp_path):
    overrides = {"stop.max_versions": 1, "seed": 5, "mobility.mobile_fraction": 0.5}
    run = run_job(SCENARIO_PATH, tmp_path / "run", overrides=overrides | {key: value}, **OPTIONS)
    if format_version < 5:
        relabel_run(run.path, format_version)
    with pytest.raises(InputError, match=key):
        resume_run(run.path, overrides | {"stop.max_versions": 2})


def test_extension_of_format_1_continues_after_only_its_inputs_were_written(tmp_path, monkeypatch):
    def interrupt_write(*arguments):
        raise KeyboardInterrupt

    directory = unpack_directory(1, "finished", tmp_path / "run")
    with monkeypatch.context() as patch:
        patch.setattr(output_directory, "write_scenario", interrupt_write)
        with pytest.raises(KeyboardInterrupt):
            resume_run(directory, {"stop.max_versions": 6})
    assert json.loads((directory / "inputs.json").read_text())["stop.max_versions"] == "6"
    run = resume_run(directory, {"stop.max_versions": 6})
    assert run.final_version == 6 and run.verdict.passed

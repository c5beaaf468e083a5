"""Format 3 does not record that a fork has the defaults of format 1 or 2, so its values must show it."""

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


def test_fork_with_an_assigned_longitude_keeps_the_other_defaults(tmp_path):
    assigned = {
        "constellation.first_node_longitude_deg": 30,
        "mobility.mobile_fraction": 0.5,
        "stop.max_versions": 1,
    }
    inherited = assigned | {"mobility.max_distance_km": 40_000}
    source = run_job(SCENARIO_PATH, tmp_path / "source", overrides=inherited, **OPTIONS)
    fork = resume_run(tmp_path / "fork", inherited, fork=source.path, at_version=0)
    relabel_run(fork.path, 3, revision=1)
    assert resume_run(fork.path, assigned | {"stop.max_versions": 2}).final_version == 2


def test_job_that_was_moved_from_a_sweep_of_format_1_keeps_its_optimizer(tmp_path):
    directory = unpack_directory(1, "sweep", tmp_path / "sweep")
    resume_sweep(directory, tables="[grid]\nseed = [1, 2]\n")
    source = (directory / "jobs/seed-2").rename(tmp_path / "source")
    relabel_run(source, 3, revision=1)
    fork = resume_run(tmp_path / "fork", {"seed": 2}, fork=source, at_version=2)
    assert fork.settings["strategy"]["optimizer"] == "fedmuon"
    assert resume_run(source, {"seed": 2, "stop.max_versions": 5}).final_version == 5


def test_command_of_a_format_2_fork_can_be_repeated(tmp_path, monkeypatch):
    source = resume_run(tmp_path / "source")
    overrides, options = {"training.learning_rate": 0.01}, {"fork": source.path, "at_version": 2}
    with monkeypatch.context() as patch:  # Format 2 stored only these tables.
        tables = ("training", "strategy", "faults")
        patch.setattr("orbitsplit.experiment.job.continuation.fork.FORKED_TABLES", tables)
        fork = resume_run(tmp_path / "fork", overrides, **options)
    assert "round" not in fork.settings["before_fork"][0]
    assert resume_run(fork.path, overrides | {"stop.max_versions": 6}, **options).final_version == 6


def test_resume_of_a_fork_refuses_a_source_with_other_settings(tmp_path):
    overrides = {"training.learning_rate": 0.01}
    source, other = resume_run(tmp_path / "source"), resume_run(tmp_path / "other", overrides)
    fork = resume_run(tmp_path / "fork", overrides, fork=source.path, at_version=2)
    with pytest.raises(InputError, match="before_fork"):
        resume_run(fork.path, overrides, fork=other.path, at_version=2)

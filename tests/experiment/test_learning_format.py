"""A stored job, its forks and its own `scenario.toml` keep their rules of learning. No new job does.

`format-5/learning` is a study that release ce4b07bf ran: `local` has local tensors and misses its
target, and the one job of `sweep` has a pattern of `model.frozen` that release did not apply to buffers.
"""

import json
import math
import shutil

import pytest
import tomli_w
from tests.experiment.releases import OPTIONS, resume_run, unpack_directory

from orbitsplit import load_run, load_scenario, run_job, run_sweep
from orbitsplit.experiment.report.targets import read_target


@pytest.fixture
def study(tmp_path):
    return unpack_directory(5, "learning", tmp_path / "study")


def has_constant_statistics(run, first_version=0):
    first, last = (
        run.load_version(number)["1.running_mean"] for number in (first_version, run.final_version)
    )
    return (first == last).all()


def create_format_5_run(scenario_path, directory):
    """Another type of CPU would not reproduce the archive's versions."""
    run = run_job(scenario_path, directory, overrides={"runtime.learning_format": 5}, **OPTIONS)
    for key in ("reader_format", "learning_format"):
        del run.stored_settings["runtime"][key]
    (directory / "scenario.toml").write_text(tomli_w.dumps(run.stored_settings))
    (directory / "run.json").write_text(json.dumps(run.info | {"format_version": 5}))
    return run


@pytest.mark.parametrize("at_version", [1, 7, None])
def test_fork_and_own_scenario_stop_on_the_sources_column(study, at_version):
    source = create_format_5_run(study / "local.toml", study / "source")
    name, options = "source/scenario.toml", OPTIONS
    if at_version:
        name, options = "local.toml", OPTIONS | {"fork": source.path, "at_version": at_version}
    run = run_job(study / name, study / "other", **options)
    assert run.verdict.passed, run.verdict.format_text()
    assert read_target(run).column == "macro_recall"
    assert (run.summary["version_count"], run.summary["reached_target"]) == (8, False)
    extended = resume_run(run.path, {"stop.max_versions": 9}, study / "local.toml")
    assert extended.summary["version_count"] == 9


def test_new_job_stops_on_the_relays_models(study):
    run = run_job(study / "local.toml", study / "other", **OPTIONS)
    assert read_target(run).column == "local_macro_recall"
    assert run.summary["reached_target"]
    assert run.summary["version_count"] < 8


def test_added_job_freezes_buffers_and_stored_job_does_not(study):
    """The second added job differs from the stored one only in its factory."""
    shutil.copy(study / "model.py", study / "other.py")
    with (study / "sweep.toml").open("a") as stream:
        stream.write(
            '[variants.seed]\nseed = 2\n[variants.other]\nmodel.factory = "other.py:create_other"\n'
        )
    for limit in (3, 4):
        overrides = {"stop.max_versions": limit}
        result = run_sweep(study / "sweep.toml", study / "sweep", overrides=overrides, **OPTIONS)
        assert result.verdict.passed
        runs = [load_run(job.directory) for job in result.jobs]
        assert [has_constant_statistics(run, limit - 1) for run in runs] == [False, True, True]
        assert [run.settings["runtime"]["reader_format"] for run in runs] == [5, 5, 5]


def test_only_a_repetition_keeps_the_format_of_a_runs_scenario(study):
    path = study / "local/scenario.toml"
    (study / "derived.toml").write_text(f'base = "{path}"\n')
    scenarios = [
        load_scenario(path, {"stop.max_versions": 2}),
        load_scenario(path, {"model.frozen": ["0.*"]}),
        load_scenario(study / "derived.toml"),
    ]
    assert [scenario.runtime.learning_format for scenario in scenarios] == [5, 6, 6]


@pytest.mark.parametrize("lost_versions", [[1], [2, 7, 8]])
def test_cold_start_keeps_the_metrics_of_lost_local_tensors(study, lost_versions):
    shutil.copytree(study / "local", study / "intact")
    former_columns = load_run(study / "local").metrics[0].keys()
    for number in lost_versions:
        (study / f"local/audit/{number:06}.safetensors").unlink()
    run, expected = (
        resume_run(study / name, {"stop.max_versions": 11}, study / "local.toml")
        for name in ("local", "intact")
    )
    assert run.summary["version_count"] == 11
    assert run.summary["final_digest"] == expected.summary["final_digest"]
    for row, expected_row in zip(run.metrics, expected.metrics, strict=True):
        for column, value in row.items():
            is_unknown = row["version"] in lost_versions and column not in former_columns
            if is_unknown and column.startswith("local_"):
                assert math.isnan(value)
            elif value is not None or expected_row[column] is not None:
                assert value == pytest.approx(expected_row[column], 1e-4, nan_ok=True)
    assert f"audit/{lost_versions[0]:06}" in run.verdict.format_text()


def test_tied_buffer_with_two_stored_values_loads_as_in_its_job(study):
    """Format 5 gave each name its own noise, and computed with the first."""
    run = load_run(study / "tied")
    tensors = run.load_version(run.final_version)
    assert tensors["2.level"] != tensors["4.level"]
    assert run.load_model()[4].level.numpy() == tensors["2.level"]

"""A stored job, its forks and its own `scenario.toml` keep their rules of learning. No new job does.

`format-5/learning` is a study that release ce4b07bf ran: `local` has local tensors and misses its
target, and the one job of `sweep` has a pattern of `model.frozen` that release did not apply to buffers.
"""

import csv
import math
import shutil

import pytest
import tomli_w
from tests.experiment.releases import OPTIONS, resume_run, unpack_directory
from tests.record_edits import write_run_info

from orbitsplit import load_run, load_scenario, run_job, run_sweep
from orbitsplit.cli.formatting import describe_outcome
from orbitsplit.experiment.analysis.report.job_figures import save_job_figures
from orbitsplit.experiment.analysis.report.targets import read_target
from orbitsplit.experiment.job.saved_verdict import load_or_compute_verdict
from orbitsplit.experiment.job.stop_rule import StopRule
from orbitsplit.learning.metrics import Evaluation
from orbitsplit.scenario.sections.control import Stop


@pytest.fixture
def study(tmp_path):
    return unpack_directory(5, "learning", tmp_path / "study")


def has_constant_statistics(run, first_version=0):
    first, last = (
        run.load_version(number)["1.running_mean"] for number in (first_version, run.final_version)
    )
    return (first == last).all()


def create_format_5_run(scenario_path, directory, overrides=None):
    """Another type of CPU would not reproduce the archive's versions."""
    overrides = {"runtime.learning_format": 5} | (overrides or {})
    run = run_job(scenario_path, directory, overrides=overrides, **OPTIONS)
    for key in ("reader_format", "learning_format"):
        del run.stored_settings["runtime"][key]
    (directory / "scenario.toml").write_text(tomli_w.dumps(run.stored_settings))
    write_run_info(directory, run.info | {"format_version": 5})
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


def test_floor_and_result_line_of_format_5_describe_the_shared_model(study):
    overrides = {
        "stop.target_macro_recall": None,
        "stop.target_metric": "local_macro_recall",
        "stop.target_value": 0.6,
        "stop.min_class_recall": 0.3,
    }
    new_run = run_job(study / "local.toml", study / "new", overrides=overrides, **OPTIONS)
    assert new_run.summary["reached_target"]
    run = create_format_5_run(study / "local.toml", study / "source", overrides)
    assert (run.summary["version_count"], run.summary["reached_target"]) == (8, False)
    row = run.training_metrics[-1]
    recalls = [row[f"recall_{label}"] for label in range(4)]
    expected = f"final macro recall {row['macro_recall']:.3f}, worst species {min(recalls):.3f}"
    assert expected in describe_outcome(run.summary)
    save_job_figures(run, load_or_compute_verdict(run))
    with next(run.path.rglob("recall_by_time.csv")).open() as stream:
        *_, drawn = csv.DictReader(stream)
    assert float(drawn["worst_species_recall"]) == pytest.approx(min(recalls), abs=1e-3)


def test_verifier_checks_a_forks_plateau_on_the_sources_column(study):
    overrides = {"stop.target_macro_recall": 0, "stop.plateau_versions": 2, "stop.max_versions": 20}
    source = create_format_5_run(study / "local.toml", study / "source", overrides)
    options = OPTIONS | {"overrides": overrides}
    new_run = run_job(study / "local.toml", study / "new", **options)
    fork = run_job(study / "local.toml", study / "fork", fork=source.path, at_version=1, **options)
    assert fork.summary["version_count"] != new_run.summary["version_count"]
    assert fork.verdict.passed, fork.verdict.format_text()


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


def test_unknown_metrics_complete_no_plateau(study):
    overrides = {
        "round.commit_rule": "buffer",
        "round.buffer_size": 2,
        "stop.target_macro_recall": 0,
        "stop.plateau_versions": 2,
        "stop.plateau_metric": "local_macro_recall",
        "stop.max_versions": 5,
    }
    create_format_5_run(study / "local.toml", study / "intact", overrides)
    shutil.copytree(study / "intact", study / "damaged")
    (study / "damaged/audit/000006.safetensors").unlink()
    run, expected = (
        resume_run(study / name, overrides | {"stop.max_versions": 20}, study / "local.toml")
        for name in ("damaged", "intact")
    )
    assert any(math.isnan(row["local_macro_recall"]) for row in run.training_metrics)
    assert run.summary["version_count"] >= expected.summary["version_count"]
    assert "plateau" not in run.verdict.format_text()


def create_evaluation(local_recall, local_loss=1.0):
    local = Evaluation(local_recall, local_recall, [local_recall], local_loss)
    return Evaluation(0.5, 0.5, [0.5], 1.0, local=local)


def test_unknown_loss_restarts_a_plateau_and_diverged_loss_does_not():
    for local_recall, expected in ((math.nan, False), (0.0, True)):
        rule = StopRule(Stop(plateau_versions=2, plateau_metric="loss"), [], False, True)
        known = create_evaluation(0.5)
        for evaluation in (known, create_evaluation(local_recall, math.nan)):
            assert not rule.track_plateau(evaluation, False)
        assert rule.track_plateau(known, False) == expected


def test_unknown_recall_satisfies_no_floor():
    stop = Stop(target_macro_recall=0.5, min_class_recall=0.6, class_recall_versions=3)
    evaluations = list(map(create_evaluation, (0.0, math.nan, 0.5, 0.5)))
    assert not StopRule(stop, [], False, True).is_met(evaluations)


def test_tied_buffer_with_two_stored_values_loads_as_in_its_job(study):
    """Format 5 gave each name its own noise, and computed with the first."""
    run = load_run(study / "tied")
    tensors = run.load_version(run.final_version)
    assert tensors["2.level"] != tensors["4.level"]
    assert run.load_model()[4].level.numpy() == tensors["2.level"]

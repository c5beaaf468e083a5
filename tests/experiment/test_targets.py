"""Jobs with a validation split, several labels for a clip, and other targets than macro recall."""

import contextlib
import csv
from dataclasses import replace

import msgspec
import numpy as np
import pytest
from tests.record_edits import write_run_info

import orbitsplit
from orbitsplit.data.datasets import load_dataset
from orbitsplit.data.holdings import Holdings
from orbitsplit.data.partition import build_partition
from orbitsplit.data.skew import summarize_skew
from orbitsplit.data.targets import check_target
from orbitsplit.experiment.analysis.report import write_report
from orbitsplit.fleet.relays import build_relays
from orbitsplit.fleet.sensors import build_sensors
from orbitsplit.learning.metrics import (
    add_holder_metrics,
    compute_evaluation,
    compute_own_metrics,
    find_own_clips,
)
from orbitsplit.scenario import format_scenario

CLASS_NAMES = ["owl", "wren", "tit", "Tawny Pipit"]
TARGET = {"stop.target_macro_recall": 0.7, "stop.max_versions": 8}


def create_arrays(is_multilabel=False):
    """Each class adds its own horizontal band to the noise."""
    generator, arrays = np.random.default_rng(0), {"class_names": CLASS_NAMES}
    for split, count in (("train", 400), ("validation", 80), ("test", 80)):
        labels = np.arange(count) % 4
        flags = generator.random((count, 4)) < 0.35 if is_multilabel else np.eye(4)[labels]
        patterns = np.repeat(flags, 3, axis=1)[:, :, None]
        arrays[f"{split}_images"] = patterns + generator.normal(0, 0.3, (count, 12, 12))
        arrays[f"{split}_labels"] = flags.astype(np.uint8) if is_multilabel else labels
    return arrays


@pytest.fixture
def create_scenario(repository_directory, tmp_path):
    def create_scenario(arrays, overrides):
        np.savez(tmp_path / "data.npz", **arrays)
        overrides = {"data.path": str(tmp_path / "data.npz"), **overrides}
        return orbitsplit.load_scenario(
            repository_directory / "tests/scenarios/tiny.toml", overrides
        )

    return create_scenario


@pytest.fixture
def run_job(create_scenario, tmp_path):
    def run_job(name, arrays, overrides, process_limit=1, **options):
        scenario = create_scenario(arrays, overrides)
        return orbitsplit.run_job(
            scenario, tmp_path / name, process_limit=process_limit, report=False, **options
        )

    return run_job


def test_only_the_validation_split_stops_training(run_job):
    arrays = create_arrays()
    first = run_job("first", arrays, TARGET).summary
    wrong_test = run_job(
        "second", arrays | {"test_labels": (np.arange(80) + 1) % 4}, TARGET
    ).summary
    assert first["reached_target"] and wrong_test["final_digest"] == first["final_digest"]
    assert (
        wrong_test["final_macro_recall"] < 0.3 < 0.7 <= wrong_test["final_validation_macro_recall"]
    )
    changes = {"validation_labels": (np.arange(80) + 1) % 4}
    wrong_validation = run_job("third", arrays | changes, TARGET).summary
    assert not wrong_validation["reached_target"] and wrong_validation["final_macro_recall"] > 0.7


def test_run_that_began_on_the_test_split_continues_on_it(run_job):
    arrays = create_arrays() | {"validation_labels": (np.arange(80) + 1) % 4}
    run = run_job("run", arrays, TARGET | {"stop.max_versions": 1})
    info = {key: value for key, value in run.info.items() if key != "stop_split"}
    write_run_info(run.path, info)
    assert run_job("run", arrays, TARGET, resume=True).summary["reached_target"]


def test_floor_ignores_exempt_classes(run_job):
    arrays = create_arrays()
    arrays["validation_images"][3::4] = arrays["validation_images"][::4]
    overrides = TARGET | {"stop.target_macro_recall": 0.6, "stop.min_class_recall": 0.5}
    assert not run_job("all", arrays, overrides).summary["reached_target"]
    overrides["stop.exempt_classes"] = ["tawny_pipit"]
    assert run_job("exempt", arrays, overrides).summary["reached_target"]


@pytest.mark.parametrize("metric", ["macro_average_precision", "auroc_2"])
def test_multilabel_job_stops_at_the_named_metric_in_any_placement(run_job, metric):
    overrides = {"stop.target_metric": metric, "stop.target_value": 0.9, "stop.max_versions": 12}
    run = run_job("one", create_arrays(is_multilabel=True), overrides)
    assert run.verdict.passed and run.summary["reached_target"]
    is_met = [row[f"validation_{metric}"] >= 0.9 for row in run.training_metrics]
    assert [v for v in range(2, len(is_met)) if is_met[v - 1] and is_met[v]] == [run.final_version]
    other = run_job("four", create_arrays(is_multilabel=True), overrides, process_limit=4)
    assert other.summary["final_digest"] == run.summary["final_digest"]


def test_multilabel_central_baseline_learns(run_job):
    run = run_job("central", create_arrays(is_multilabel=True), {"training.scheme": "central"})
    assert run.summary["final_macro_average_precision"] > 0.9


@pytest.mark.parametrize("partition", ["species", "dirichlet", "iid"])
def test_exclusive_species_stay_in_their_region_in_multilabel_clips(create_scenario, partition):
    regions = [
        {"name": name, "relay_count": 3, "exclusive_species": [label]}
        for label, name in enumerate(["north", "south"])
    ]
    overrides = {"fleet.regions": regions, "data.partition": partition}
    scenario = create_scenario(create_arrays(is_multilabel=True), overrides)
    dataset, relays = load_dataset(scenario), build_relays(scenario)
    sensors = build_sensors(scenario, relays)
    held = build_partition(scenario, dataset, relays, sensors)
    counts = dataset.train_labels[held.clip_indices].reshape(2, -1, 4).sum(axis=1)
    assert (counts > 0).tolist() == [[True, False, True, True], [False, True, True, True]]
    skew = summarize_skew(dataset, held, relays, sensors)
    assert skew["clips_by_class"] == counts.sum(axis=0).tolist()


@pytest.mark.parametrize(
    ("overrides", "message"),
    [
        ({"stop.target_metric": "auroc"}, "must be set together"),
        ({"stop.target_metric": "f1", "stop.target_value": 0.5}, "'f1' must be accuracy"),
        ({"stop.target_metric": "auroc_4", "stop.target_value": 0.5}, "no clip of class 4"),
        (TARGET | {"stop.target_metric": "accuracy", "stop.target_value": 0.5}, "no effect"),
        (TARGET | {"stop.min_class_recall": 0.1, "stop.exempt_classes": ["wrn"]}, "mean 'wren'"),
    ],
)
def test_invalid_target_is_refused(run_job, overrides, message):
    with pytest.raises(orbitsplit.InputError, match=message):
        run_job("run", create_arrays(), overrides)


ONE_SPECIES = {"model.local": ["3"], "data.species_per_relay": 1, "data.species_per_sensor": 1}


@pytest.mark.parametrize("metric", ["macro_auroc", "macro_average_precision", "auroc_1"])
@pytest.mark.parametrize("key", ["target", "plateau"])
def test_area_of_relays_with_one_species_is_refused(run_job, key, metric):
    limit = {"stop.target_value": 0.1} if key == "target" else {"stop.plateau_versions": 3}
    overrides = ONE_SPECIES | limit | {f"stop.{key}_metric": metric}
    with pytest.raises(orbitsplit.InputError, match=r"is undefined: .*beside another"):
        run_job("run", create_arrays(), overrides)


@pytest.mark.parametrize("is_multilabel", [False, True])
@pytest.mark.parametrize("seed", range(20))
def test_only_a_metric_that_would_be_nan_is_refused(create_scenario, is_multilabel, seed):
    generator = np.random.default_rng(seed)
    dataset = load_dataset(create_scenario(create_arrays(is_multilabel), {}))
    labelled_indices = find_own_clips(dataset.test_labels, np.arange(4))  # A split needs one.
    indices = [generator.choice(labelled_indices), *generator.choice(80, seed % 3)]
    labels = dataset.test_labels[indices]
    dataset = replace(dataset, validation=None, test_labels=labels)
    counts = generator.integers(2, size=(2, 4)) | np.eye(2, 4, dtype=int)
    logits = generator.random((len(labels), 4), np.float32)
    own = [
        compute_own_metrics(logits[rows], labels[rows], classes)
        if len(rows := find_own_clips(labels, classes))
        else np.full((len(classes), 4), np.nan)
        for classes in map(np.flatnonzero, counts)
    ]
    relays, classes = counts.nonzero()
    holdings = Holdings(relays, 0 * relays, classes, counts[counts > 0], 1)
    evaluation = compute_evaluation(logits, labels, is_multilabel)
    columns = add_holder_metrics(evaluation, holdings, np.vstack(own)).get_columns()
    scenario = create_scenario(create_arrays(), {"stop.plateau_versions": 1})
    for metric in evaluation.get_columns():
        stop = msgspec.structs.replace(scenario.stop, plateau_metric=metric)
        scenario = msgspec.structs.replace(scenario, stop=stop)
        for column, relay_counts in ((metric, None), (f"local_{metric}", counts)):
            is_nan = np.isnan(columns[column])
            with pytest.raises(orbitsplit.InputError) if is_nan else contextlib.nullcontext():
                check_target(scenario, dataset, relay_counts)


def test_undefined_metric_of_a_stored_job_is_judged_as_by_the_verifier(run_job):
    overrides = ONE_SPECIES | {"stop.plateau_versions": 2, "stop.plateau_metric": "macro_auroc"}
    run = run_job("run", create_arrays(), overrides | {"runtime.strict_inputs": False})
    assert run.summary["version_count"] == 2 and orbitsplit.verify_run(run.path).passed


def test_reports_plot_the_metric_and_split_of_the_target(create_scenario, tmp_path):
    overrides = {"stop.target_metric": "auroc_2", "stop.target_value": 0.9}
    path = tmp_path / "sweep.toml"
    path.write_text(
        format_scenario(create_scenario(create_arrays(), overrides)) + "[grid]\nseed = [1]\n"
    )
    job = orbitsplit.run_sweep(path, tmp_path / "sweep", process_limit=1).jobs[0].directory
    expected = [row["validation_auroc_2"] for row in orbitsplit.load_run(job).training_metrics]
    for directory, column in ((job, "validation_auroc_2"), (tmp_path / "sweep", "mean")):
        assert "Validation AUROC of class 2 against" in write_report(directory).read_text("utf-8")
        for name in ("recall_by_time", "recall_by_bytes"):
            with (directory / f"figures/{name}.csv").open(encoding="utf-8") as stream:
                values = [float(row[column]) for row in csv.DictReader(stream)]
            assert values == pytest.approx(expected)

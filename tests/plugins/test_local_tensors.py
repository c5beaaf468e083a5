"""Results by region, and tensors that each relay keeps for itself."""

import csv
import json
import subprocess
import sys

import numpy as np
import pytest
import safetensors.numpy
import torch
from tests.experiment.interruptions import SCENARIO_PATH, assert_same_record, run_until_killed

import orbitsplit
from orbitsplit.cli.formatting import describe_outcome
from orbitsplit.data.datasets import load_dataset
from orbitsplit.errors import InputError
from orbitsplit.experiment.analysis.report import write_report
from orbitsplit.experiment.analysis.report.targets import Target, read_target, select_common_target
from orbitsplit.experiment.measures import list_class_recalls
from orbitsplit.learning import relay_models
from orbitsplit.learning.metrics import compute_own_metrics
from orbitsplit.records.checksums import replace_record
from orbitsplit.records.layout import DIVERGENCE_FILE
from orbitsplit.verify import verify_run

HEAD = {"model.local": ["3"]}
HEAD_NAMES = ["3.bias", "3.weight"]
BATCH_NORM_MODEL = """
from torch import nn

def Plugin(shape, class_count):
    return nn.Sequential(
        nn.Sequential(nn.Conv2d(1, 4, 3, padding=1), nn.BatchNorm2d(4), nn.ReLU(), nn.MaxPool2d(2)),
        nn.Sequential(nn.Conv2d(4, 4, 3, padding=1), nn.BatchNorm2d(4), nn.ReLU(), nn.MaxPool2d(2)),
        nn.Flatten(),
        nn.Linear(36, class_count),
    )
"""
OBSERVED_MODEL = """
import torch
from torch import nn

class Observer(nn.Module):
    def __init__(self):
        super().__init__()
        self.register_buffer("lowest", torch.tensor([SENTINEL, SENTINEL]))

    def forward(self, x):
        if self.training:
            self.lowest[0] = torch.minimum(self.lowest[0], x.detach().mean())
        return x

def Plugin(shape, class_count):
    return nn.Sequential(
        nn.Sequential(nn.Conv2d(1, 4, 3, padding=1), Observer(), nn.MaxPool2d(4)),
        nn.Flatten(),
        Observer(),
        nn.Linear(36, class_count),
    )
"""
# Sensor 8 r holds clips of relay r's two classes, the first three times as often. Clip i has class i % 4.
RELAY_CLASSES = [(0, 1), (1, 0), (0, 2), (2, 3), (3, 2), (3, 1)]


@pytest.fixture
def skewed(tmp_path):
    rows = [
        f"{8 * relay},{4 * index + label}\n"
        for relay, labels in enumerate(RELAY_CLASSES)
        for label, count in zip(labels, (9, 3), strict=True)
        for index in range(count)
    ]
    (path := tmp_path / "partition.csv").write_text("sensor,clip_index\n" + "".join(rows))
    return {
        "data.partition_path": str(path),
        "mobility.mobile_fraction": 0,
        "training.learning_rate": 0.2,
    }


def list_digests(run):
    return [manifest["digest"] for manifest in run.iterate_manifests()]


def has_same_tensors(first, second):
    return first.keys() == second.keys() and all(
        np.array_equal(first[key], second[key]) for key in first
    )


def test_metrics_by_region_with_several_labels_and_a_validation_split(run_tiny, tmp_path):
    """Each relay's clips come from the arrivals' record, and its hits from `torch.topk`."""
    generator, arrays = np.random.default_rng(0), {}
    patterns = generator.normal(size=(6, 12, 12))
    for split in ("train", "validation", "test"):
        labels = np.eye(6, dtype=np.uint8)[np.arange(120) % 6]
        labels[::12, 1] = 1
        images = np.tensordot(labels, patterns, 1) + generator.normal(0, 2, (120, 12, 12))
        arrays |= {f"{split}_images": images.astype(np.float32), f"{split}_labels": labels}
    np.savez(path := tmp_path / "clips.npz", **arrays)
    data = {"path": str(path), "seasons": [{"end_utc": "2027-01-01T00:10:00Z"}]}
    run = run_tiny("run", HEAD | {"data": data})
    arrivals = safetensors.numpy.load_file(run.path / "arrivals.safetensors")
    relay_clips = np.split(arrivals["clip_index"], arrivals["offsets"][8:-1:8])
    counts = np.array([arrays["train_labels"][clips].sum(axis=0) for clips in relay_clips])
    assert not counts.all()
    preprocessing, row = run.load_preprocessing(), run.metrics[4]
    for split, prefix in (("test", ""), ("validation", "validation_")):
        images = torch.from_numpy(arrays[f"{split}_images"][:, None] - preprocessing.mean)
        labels, hits = arrays[f"{split}_labels"], np.zeros((6, 120, 6))
        losses, targets = np.zeros((6, 6)), torch.tensor(labels).float()
        for relay in range(6):
            logits = run.load_model(4, relay=relay)(images / preprocessing.standard_deviation)
            terms = torch.nn.BCEWithLogitsLoss(reduction="none")(logits.detach(), targets)
            losses[relay] = terms.sum(1) @ targets / targets.sum(0)
            for clip, flags in enumerate(labels):
                hits[relay, clip, logits[clip].topk(int(flags.sum())).indices.tolist()] = 1
        assert row[f"{prefix}local_loss"] == pytest.approx(np.average(losses, weights=counts), 1e-5)
        recalls = np.ma.array((hits * labels).sum(axis=1) / labels.sum(axis=0), mask=counts == 0)
        for name, relays in (("region_south", slice(3, 6)), ("local", slice(6))):
            macro_recall = recalls[relays].mean(axis=0).mean()
            accuracy = np.ma.average(recalls[relays], weights=counts[relays])
            assert row[f"{prefix}{name}_macro_recall"] == pytest.approx(macro_recall)
            assert row[f"{prefix}{name}_accuracy"] == pytest.approx(accuracy)


@pytest.mark.parametrize(
    "local", [[], ["3"], ["0"], ["1.0.bias", "3.weight"], "batch_norm"], ids=str
)
def test_metrics_by_region_are_those_of_each_relays_pytorch_model(
    run_tiny, load_tiny, skewed, write_plugin, monkeypatch, local
):
    monkeypatch.setattr(relay_models, "MAX_FEATURE_BYTE_COUNT", 1)
    overrides = skewed | {"model.local": local, "data.synthetic.test_clips_per_class": 40}
    if local == "batch_norm":
        overrides |= {"model.factory": write_plugin(BATCH_NORM_MODEL), "model.local": ["?.1"]}
    run, dataset = run_tiny("run", overrides), load_dataset(load_tiny(overrides))
    images, labels = torch.from_numpy(np.array(dataset.test_images[:])), dataset.test_labels
    for version in (1, 4):
        recalls = {}
        for relay, own_labels in enumerate(RELAY_CLASSES):
            predictions = run.load_model(version, relay=relay)(images).argmax(1).numpy()
            recalls |= {(relay, k): np.mean(predictions[labels == k] == k) for k in own_labels}
        for prefix, relays in (
            ("region_north", range(3)),
            ("region_south", range(3, 6)),
            ("local", range(6)),
        ):
            own = {key: value for key, value in recalls.items() if key[0] in relays}
            by_class = [[own[key] for key in own if key[1] == k] for k in {k for _, k in own}]
            weights = [3 if k == RELAY_CLASSES[relay][0] else 1 for relay, k in own]
            row = run.metrics[version]
            assert row[f"{prefix}_macro_recall"] == pytest.approx(
                np.mean(list(map(np.mean, by_class)))
            )
            assert row[f"{prefix}_accuracy"] == pytest.approx(
                np.average([*own.values()], weights=weights)
            )
    assert run.summary["final_region_south_accuracy"] == run.metrics[4]["region_south_accuracy"]
    verdict = verify_run(run.path)
    assert {check.result for check in verdict.checks} <= {"kept", "not_applicable"}, (
        verdict.format_text()
    )


def test_one_relay_trains_its_local_tensors_as_if_they_were_averaged(run_tiny, write_plugin):
    """Under FedAvg, the mean of one relay is that relay's model, up to the fixed point's rounding."""
    region = {"name": "north", "latitude_deg": 35, "longitude_deg": 20, "relay_count": 1}
    overrides = {
        "fleet.regions": [region],
        "strategy.optimizer": "fedavg",
        "training.fixed_point_bits": 26,
    }
    overrides |= {"model.factory": write_plugin(BATCH_NORM_MODEL), "training.sensors_per_round": 8}
    overrides |= {
        "data.clips_per_sensor": 4,
        "training.learning_rate": 0.1,
    }  # A batch has every clip.
    shared, local = (
        run_tiny("shared", overrides),
        run_tiny("local", overrides | {"model.local": ["0.0", "1.1", "3"]}),
    )
    expected, found = shared.load_version(4), local.load_version(4, relay=0)
    assert np.abs(expected["3.weight"] - shared.load_version(0)["3.weight"]).max() > 0.01
    for name, value in expected.items():
        assert found[name].dtype == value.dtype
        np.testing.assert_allclose(found[name], value, atol=2e-4, err_msg=name)


@pytest.mark.parametrize("sentinel", ["float('inf')", "1e30", "1e7"])
def test_local_buffer_replaces_a_large_initial_value(run_tiny, write_plugin, sentinel):
    region = {"name": "north", "latitude_deg": 35, "longitude_deg": 20, "relay_count": 1}
    overrides = {"fleet.regions": [region], "strategy.optimizer": "fedavg", "stop.max_versions": 2}
    overrides["model.factory"] = write_plugin(OBSERVED_MODEL.replace("SENTINEL", sentinel))
    expected = run_tiny("shared", overrides).load_version(2)
    found = run_tiny("local", overrides | {"model.local": ["*.lowest"]}).load_version(2, relay=0)
    for name in ("0.1.lowest", "2.lowest"):
        assert 1e-3 < abs(expected[name][0]) < 10
        np.testing.assert_allclose(found[name], expected[name], atol=1e-4)


def test_independent_checker_recomputes_versions_with_local_buffers(
    run_tiny, repository_directory, write_plugin
):
    overrides = {"model.factory": write_plugin(BATCH_NORM_MODEL), "model.local": ["1.1"]}
    run = run_tiny("run", overrides | {"record.payloads": True})
    command = [
        sys.executable,
        repository_directory / "checker/check_promises.py",
        "--run",
        run.path,
    ]
    result = subprocess.run(command, capture_output=True, text=True, check=False)
    assert result.returncode == 0, result.stdout + result.stderr


def test_local_tensors_are_in_no_payload_and_no_version(run_tiny):
    overrides = {"record.payloads": True}
    shared, local = run_tiny("shared", overrides), run_tiny("local", overrides | HEAD)
    assert shared.info["update_byte_count"] - local.info["update_byte_count"] == 4 * (72 * 4 + 4)
    payload = safetensors.numpy.load_file(next(local.path.glob("payloads/relay-*")))
    first, last = local.load_version(0), local.load_version(4)
    assert sorted(first.keys() - payload.keys()) == HEAD_NAMES
    assert [name for name in sorted(first) if np.array_equal(first[name], last[name])] == HEAD_NAMES
    heads = [local.load_version(4, relay)["3.weight"] for relay in range(6)]
    assert len({head.tobytes() for head in [*heads, first["3.weight"]]}) == 7
    for path in (
        *local.path.glob("nodes/satellite-*/*"),
        *local.path.glob("payloads/*.safetensors"),
    ):
        assert not any(head.tobytes() in path.read_bytes() for head in heads)


@pytest.mark.parametrize("has_algorithm", [False, True])
def test_local_tensors_survive_a_crash_but_not_a_lost_disk(
    run_tiny, repository_directory, write_plugin, has_algorithm
):
    """BatchNorm's counter shows how many steps a relay's own tensors have had."""
    overrides = {"model.factory": write_plugin(BATCH_NORM_MODEL)}
    overrides |= {"model.local": ["1.1"], "stop.max_versions": 6, "mobility.mobile_fraction": 0}
    if has_algorithm:  # Its relay state is stored with them.
        overrides["training.algorithm_factory"] = (
            f"{repository_directory}/examples/scaffold.py:Scaffold"
        )
    overrides["faults"] = [
        {
            "kind": "crash",
            "at_s": 1300,
            "targets": [f"relay-{relay}"],
            "disk": disk,
            "duration_s": 30,
        }
        for relay, disk in enumerate(("intact", "empty"))
    ]
    run = run_tiny("run", overrides)
    for relay in range(3):
        entries = [
            (manifest["version"], entry["base_version"])
            for manifest in run.iterate_manifests()
            for entry in manifest["contributions"]
            if entry["relay"] == f"relay-{relay}"
        ]
        counts = [
            run.load_version(number, relay)["1.1.num_batches_tracked"] for number, _ in entries
        ]
        assert len(counts) >= 5
        if relay == 1:
            assert counts.count(2) == 2
        else:
            assert counts == list(range(2, 2 * len(counts) + 1, 2))
    assert verify_run(run.path).passed


@pytest.mark.parametrize("checkpoint_times_s", [[1000], []])
def test_resume_and_fork_keep_the_local_tensors(tmp_path, checkpoint_times_s):
    overrides = {"model.local": ["*.bias"]}

    def run_job(name, changes=None, **options):
        settings = overrides | (changes or {})
        return orbitsplit.run_job(
            SCENARIO_PATH,
            tmp_path / name,
            overrides=settings,
            process_limit=1,
            report=False,
            **options,
        )

    reference = run_job("reference")
    run_until_killed(tmp_path / "run", 1300, checkpoint_times_s, overrides=overrides)
    resumed = run_job("run", resume=True)
    assert_same_record(resumed.path, reference.path)
    same = run_job("same", fork=reference.path, at_version=2)
    other = run_job("other", {"training.learning_rate": 0.01}, fork=reference.path, at_version=2)
    assert [row["local_accuracy"] for row in same.metrics] == [
        row["local_accuracy"] for row in reference.metrics
    ]
    last = reference.final_version
    for run, version in ((resumed, last), (same, last), (other, 2)):
        assert has_same_tensors(
            run.load_local_tensors(version, 1), reference.load_local_tensors(version, 1)
        )
    assert not has_same_tensors(
        other.load_local_tensors(last, 1), reference.load_local_tensors(last, 1)
    )
    with pytest.raises(InputError, match="other settings"):
        run_job("refused", {"model.local": []}, fork=reference.path, at_version=2)


def test_cold_start_keeps_the_local_tensors_of_the_open_round(tmp_path, write_plugin):
    """It publishes version 2 again, and then commits contributions that it has not seen."""
    overrides = {"model.factory": write_plugin(BATCH_NORM_MODEL), "model.local": ["1.1"]}
    overrides |= {"faults": [], "mobility.mobile_fraction": 0, "stop.max_versions": 4}
    run_until_killed(directory := tmp_path / "run", 1300, overrides=overrides)
    (directory / DIVERGENCE_FILE).parent.mkdir(exist_ok=True)
    (directory / DIVERGENCE_FILE).write_text("a test")
    run = orbitsplit.run_job(
        SCENARIO_PATH, directory, overrides=overrides, process_limit=1, report=False, resume=True
    )
    assert run.summary["cold_start_count"] == 1
    for relay in range(6):
        counts = [run.load_version(number, relay)["1.1.num_batches_tracked"] for number in range(5)]
        assert counts == [0, 2, 4, 6, 8]


def test_sweep_and_many_processes_give_the_same_local_tensors(
    run_tiny, repository_directory, tmp_path
):
    (path := tmp_path / "sweep.toml").write_text(
        f'base = "{repository_directory}/tests/scenarios/tiny.toml"\n[grid]\n"model.local" = [["3"], []]\n'
    )
    orbitsplit.run_sweep(path, tmp_path / "sweep")
    jobs = [orbitsplit.load_run(path) for path in (tmp_path / "sweep/jobs").iterdir()]
    [job] = [job for job in jobs if job.info["model"].get("local_names")]
    for run in (run_tiny("one", HEAD), run_tiny("many", HEAD, None)):
        assert list_digests(run) == list_digests(job)
        assert has_same_tensors(run.load_version(4, 5), job.load_version(4, 5))
    assert "final_region_north_macro_recall" in (tmp_path / "sweep/results.csv").read_text()
    page = (tmp_path / "sweep/report.html").read_text(encoding="utf-8")
    [shared] = [other for other in jobs if other is not job]
    recalls = [run.summary["final_local_macro_recall"] for run in (job, shared)]
    table = page[page.index('id="differences"') :].partition("</table>")[0]
    assert "Difference in final local macro recall" in table
    assert f">{recalls[1] - recalls[0]:+.3f}<" in table
    for directory in (tmp_path / "sweep", job.path):
        assert "Results by region" in (directory / "report.html").read_text(encoding="utf-8")


def test_commands_use_the_model_of_the_named_relay(run_tiny, skewed, tmp_path):
    target = {
        "stop.target_metric": "local_macro_recall",
        "stop.target_value": 0.55,
        "stop.max_versions": 20,
    }
    run = run_tiny("run", skewed | HEAD | target)
    assert run.summary["reached_target"]
    command = [sys.executable, "-m", "orbitsplit", "evaluate", run.path, "--relay", "3", "--json"]
    result = json.loads(subprocess.run(command, capture_output=True, check=True).stdout)
    assert result["own_classes"] == [2, 3]
    assert b"local tensors are untrained" in subprocess.run(command[:5], capture_output=True).stderr
    assert result["own_macro_recall"] == pytest.approx(np.mean(result["recall"][2:]))
    assert result["recall"] != orbitsplit.evaluate_run(run.path, relay=0)["recall"]
    assert orbitsplit.evaluate_run(run.path)["macro_recall"] == run.summary["final_macro_recall"]
    with pytest.raises(InputError, match="choose one with --relay"):
        orbitsplit.export_run(run.path, tmp_path / "onnx")
    with pytest.raises(InputError, match="relay = 6 must be an index from 0 to 5"):
        run.load_model(relay=6)
    page = write_report(run.path).read_text(encoding="utf-8")
    assert "Recall by region" in page
    assert "Each relay keeps its own 3.bias, 3.weight" in page
    content = (path := run.path / f"audit/{run.final_version:06}.safetensors").read_bytes()
    head = run.load_version(run.final_version, 3)["3.weight"].tobytes()
    path.write_bytes(damaged_content := content.replace(head, bytes(len(head))))
    with pytest.raises(InputError, match=f"{path.name} differs from its SHA-256"):
        run.load_model(relay=3)
    # The tensors' own digest still refuses a file whose line in checksums.sha256 agrees.
    replace_record(run.path, f"audit/{path.name}", damaged_content)
    with pytest.raises(InputError, match="differ from their SHA-256"):
        run.load_model(relay=3)


@pytest.mark.parametrize(
    ("overrides", "message"),
    [
        ({"model.local": ["head"]}, "names no submodule or tensor"),
        ({"model.local": ["*"]}, "leaves no trained parameter"),
        ({"model.local": ["0"], "model.frozen": ["0"]}, "names only frozen parameters"),
    ],
)
def test_invalid_selection_is_refused(run_tiny, overrides, message):
    with pytest.raises(InputError, match=message):
        run_tiny("run", overrides)


def compute_own_recalls(run, version):
    """Return by class the mean of `evaluate` over the relays that have it."""
    recalls = [[] for _ in run.info["class_names"]]
    for relay in range(6):
        result = orbitsplit.evaluate_run(run.path, version=version, relay=relay)
        for label in result["own_classes"]:
            recalls[label].append(result["recall"][label])
    return list(map(np.mean, recalls))


@pytest.mark.parametrize(
    "target",
    [
        {"stop.target_macro_recall": 0.7},
        {"stop.target_metric": "local_macro_recall", "stop.target_value": 0.7},
    ],
    ids=["default", "local"],
)
def test_target_floor_and_species_describe_the_relays_models(run_tiny, skewed, target):
    overrides = skewed | HEAD | target | {"stop.min_class_recall": 0.5, "stop.max_versions": 12}
    run = run_tiny("run", overrides)
    assert run.summary["reached_target"]
    version = run.summary["target_version"]
    expected, row = compute_own_recalls(run, version), run.metrics[version]
    assert min(row[f"recall_{label}"] for label in range(4)) < 0.5
    assert [row[f"local_recall_{label}"] for label in range(4)] == pytest.approx(expected)
    assert run.summary["final_class_recalls"] == pytest.approx(expected)
    assert run.summary["final_min_class_recall"] == pytest.approx(min(expected))
    assert list(list_class_recalls(row).values()) == pytest.approx(expected)
    assert read_target(run).column == "local_macro_recall"


def test_figures_of_species_describe_the_relays_models(run_tiny, skewed):
    run = run_tiny("run", skewed | HEAD)
    write_report(run.path)
    species_rows, time_rows = (
        list(csv.DictReader((run.path / f"figures/recall_by_{name}.csv").read_text().splitlines()))
        for name in ("species", "time")
    )
    expected = run.summary["final_class_recalls"]
    assert expected != [run.training_metrics[-1][f"recall_{label}"] for label in range(4)]
    assert [float(row["recall"]) for row in species_rows[-4:]] == expected
    assert float(time_rows[-1]["worst_species_recall"]) == min(expected)


@pytest.mark.parametrize("prefix", ["", "validation_"])
@pytest.mark.parametrize("local_value", [0, 0.8])
def test_sweep_with_shared_and_local_jobs_draws_the_relays_models(prefix, local_value):
    local = Target(
        f"{prefix * bool(local_value)}local_macro_recall", "Local macro recall", local_value
    )
    shared = Target(f"{prefix}macro_recall", "", 0.8)
    assert select_common_target([shared, local]).column == "local_macro_recall"
    assert select_common_target([local, Target()]) == local


@pytest.mark.parametrize(("metric", "sign"), [("macro_recall", 1), ("loss", -1)])
def test_plateau_is_that_of_the_relays_models(run_tiny, skewed, metric, sign):
    overrides = {"stop.plateau_metric": metric, "stop.plateau_versions": 2, "stop.max_versions": 30}
    run = run_tiny("run", skewed | HEAD | overrides | {"stop.plateau_min_improvement": 0.02})
    best_score, best_version = -np.inf, 0
    for row in run.training_metrics:
        if (score := sign * row[f"local_{metric}"]) > best_score + 0.02:
            best_score, best_version = score, row["version"]
    assert run.summary["reason"] == "plateau" and run.summary["version_count"] == best_version + 2
    assert verify_run(run.path).passed


def compute_own_areas(run, version):
    """Return by class the mean average precision and AUROC of its relays, from their definitions."""
    dataset, areas = load_dataset(orbitsplit.load_scenario(run.path / "scenario.toml")), {}
    for relay, classes in enumerate(RELAY_CLASSES):
        is_own = np.isin(dataset.test_labels, classes)
        model, labels = run.load_model(version, relay=relay), dataset.test_labels[is_own]
        logits = model(torch.tensor(dataset.test_images[is_own])).detach()
        for label in classes:
            scores = logits.double().log_softmax(1)[:, label].numpy()
            positives, negatives = scores[labels == label], scores[labels != label]
            precisions = [np.mean(labels[scores >= score] == label) for score in positives]
            auroc = np.mean(np.sign(positives[:, None] - negatives) + 1) / 2
            areas.setdefault(label, []).append((np.mean(precisions), auroc))
    return np.array([np.mean(areas[label], axis=0) for label in range(4)])


@pytest.mark.parametrize("metric", ["macro_average_precision", "auroc_3"])
def test_target_of_an_area_is_that_of_the_relays_models(run_tiny, skewed, monkeypatch, metric):
    if metric == "auroc_3":  # The features are then computed in several parts.
        monkeypatch.setattr(relay_models, "MAX_FEATURE_BYTE_COUNT", 1)
        monkeypatch.setattr(relay_models, "EVALUATION_BATCH_SIZE", 7)
    overrides = {"stop.target_metric": metric, "stop.target_value": 0.75, "stop.max_versions": 12}
    run = run_tiny("run", skewed | HEAD | overrides)
    assert read_target(run).column == f"local_{metric}"
    is_met = [row[f"local_{metric}"] >= 0.75 for row in run.metrics]
    version = run.summary["target_version"]
    assert version == next(index for index in range(2, 13) if all(is_met[index - 1 : index + 1]))
    assert run.metrics[version][metric] < 0.75
    for row in run.metrics[0], run.metrics[1], run.metrics[version]:
        expected = compute_own_areas(run, row["version"])
        for name, values in zip(("average_precision", "auroc"), expected.T, strict=True):
            actual = [row[f"local_{name}_{label}"] for label in range(4)]
            assert actual == pytest.approx(values, abs=1e-3)
            assert row[f"local_macro_{name}"] == pytest.approx(values.mean(), abs=1e-3)
    precision = run.metrics[version]["local_macro_average_precision"]
    assert f"macro average precision {precision:.3f}" in describe_outcome(run.summary)


def test_areas_need_a_negative_clip_and_a_class_needs_a_clip():
    logits, labels = np.array([[2, 0, 0], [0, 1, 0]], np.float32), np.array([0, 0])
    own = compute_own_metrics(logits, labels, np.array([0, 2]))
    assert own[0, 0] == 0.5 and np.isnan(own[0, 2:]).all() and np.isnan(own[1]).all()


COUPLED_MODEL = """
import random
from torch import nn

class Plugin(nn.Module):
    def __init__(self, shape, class_count, has_statistics: bool):
        super().__init__()
        self.conv, self.bn = nn.Conv2d(1, 4, 3), nn.BatchNorm2d(4, track_running_stats=has_statistics)
        self.pool = nn.Sequential(nn.ReLU(), nn.AdaptiveAvgPool2d(2), nn.Flatten())
        self.fc = nn.Linear(16, class_count)

    def forward(self, clips):
        clips = clips.roll(random.randint(0, 1), -1) if self.training else clips
        return self.fc(self.pool(self.bn(self.conv(clips))))

    def train(self, mode=True):
        super().train(mode)
        self.bn.eval()
        return self
"""


@pytest.mark.parametrize(("has_statistics", "local"), [(False, "bn"), (True, "fc")])
def test_metrics_equal_evaluate_with_batch_statistics_and_a_train_method(
    run_tiny, skewed, write_plugin, has_statistics, local
):
    overrides = {"model.factory": write_plugin(COUPLED_MODEL), "model.cut": "pool"}
    overrides |= {"model.arguments.has_statistics": has_statistics, "model.local": [local]}
    run = run_tiny("run", skewed | overrides | {"data.synthetic.test_clips_per_class": 40})
    assert run.metrics[4]["local_macro_recall"] == pytest.approx(
        np.mean(compute_own_recalls(run, 4))
    )

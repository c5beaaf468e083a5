"""Initial weights keep their meaning on a data set with other classes or values."""

import contextlib
import json
import shutil

import msgspec
import numpy as np
import pytest
import safetensors.numpy
from benchmarks.campaigns.harness import TINY_SCENARIO_PATH
from tests.record_edits import write_run_info

from orbitsplit import InputError, load_scenario, run_job, run_sweep
from orbitsplit.data.array_files import ORIGIN_ARRAY
from orbitsplit.data.clip_settings import ClipOrigin, ClipSettings
from orbitsplit.records.checksums import replace_record
from orbitsplit.records.run import Run, list_job_directories
from orbitsplit.simulation.world import build_world

SPECIES = ["blackbird", "cuckoo", "robin", "swift"]
OPTIONS = {"process_limit": 1, "report": False}
MODEL = """
import torch
from torch.nn import *

class Offsets(Module):
    def __init__(self, count):
        super().__init__()
        self.values = Parameter(torch.zeros(1, count))
    def forward(self, logits):
        return logits + self.values

class Heads(Module):
    def __init__(self, count, code, has_pairs=True):
        super().__init__()
        self.other, self.code = Linear(4, count), code
        self.register_buffer("counts", torch.zeros(count, dtype=torch.int64))
        self.classifier, self.gate = Linear(4, count), Parameter(torch.zeros(()))
        self.register_buffer("pairs", torch.eye(count) if has_pairs else None)
    def forward(self, maps):
        frames = maps.mean(2).mT
        other, logits = self.other(frames), self.classifier(frames)
        return eval(self.code).mean(1)

class Gated(ModuleList):
    def __init__(self, count):
        super().__init__(Linear(1, 1) for _ in range(count))
    def forward(self, logits):
        return logits + self.training * torch.cat([each(logits[:, :1]) for each in self], 1)

class Auxiliary(Sequential):
    def __init__(self, count):
        super().__init__(Linear(4, 2 * count), ReLU(), Linear(2 * count, count))
    def forward(self, features):
        return features + self.training * super().forward(features).mean(1, True)

class Unused(Sequential):
    def forward(self, features):
        return features

class Flat(Sequential):
    def forward(self, clips):
        *body, hidden, auxiliary, output = self
        for layer in body:
            clips = layer(clips)
        return output(clips) + self.training * auxiliary(hidden(clips))

def create(shape, count):
    return Sequential(Conv2d(1, 4, 3), {head})
"""
POOLING = "AdaptiveAvgPool2d(1), Flatten()"


def write_data(path, names, scale=1, offset=0, has_names=True, **clip_settings):
    labels = np.arange(40 * len(names)) % len(names)
    images = np.random.default_rng(0).uniform(offset, 255, (len(labels), 12, 12))
    images[:, 0, 0] = 255
    origin = ClipOrigin(ClipSettings(band_count=12, frame_count=12, **clip_settings))
    arrays = {ORIGIN_ARRAY: msgspec.json.encode(origin).decode()}
    for split in ("train", "test"):
        arrays |= {f"{split}_images": images * scale, f"{split}_labels": labels}
    np.savez(path, **arrays, **({"class_names": names} if has_names else {}))
    return {"data.path": str(path), "stop.max_versions": 1}


@pytest.fixture(scope="module")
def source(tmp_path_factory):
    directory = tmp_path_factory.mktemp("source")
    overrides = write_data(directory / "data.npz", SPECIES)
    return run_job(TINY_SCENARIO_PATH, directory / "run", overrides=overrides, **OPTIONS)


@pytest.fixture
def create_world(source, tmp_path):
    def create(names=SPECIES, overrides=None, path=None, **options):
        settings = write_data(tmp_path / "data.npz", names, **options) | (overrides or {})
        settings["model.initial_weights_path"] = str(path or source.get_version_path(1))
        return build_world(load_scenario(TINY_SCENARIO_PATH, settings))

    return create


def list_source_labels(world, source):
    """Return the source's output that each class has, or None for a new one."""
    tensors, trained = world.learner.parse_initial_tensors(), source.load_version(1)
    assert np.array_equal(tensors["0.0.weight"], trained["0.0.weight"])  # It has 4 rows too.
    rows, trained_rows = (
        np.column_stack([item["3.weight"], item["3.bias"]]).tolist() for item in (tensors, trained)
    )
    return [trained_rows.index(row) if row in trained_rows else None for row in rows]


@pytest.mark.parametrize(
    ("names", "expected"),
    [
        (SPECIES, [0, 1, 2, 3]),
        (["Swift", "robin ", "blackbird", "cuckoo"], [3, 2, 0, 1]),
        (["cuckoo", "robin", "swift", "wren"], [1, 2, 3, None]),
        (["swift", "cuckoo", "robin"], [3, 1, 2]),
        (["auk", *SPECIES], [None, 0, 1, 2, 3]),
    ],
)
def test_outputs_follow_the_class_names(create_world, source, names, expected):
    assert list_source_labels(create_world(names), source) == expected


@pytest.mark.parametrize(
    ("overrides", "expected"),
    [
        ({"model.initial_origin.class_names": list("dcba")}, [3, 2, 1, 0]),
        ({"model.initial_origin.class_names": []}, [None] * 4),
        ({"model.match_initial_weights": False}, [0, 1, 2, 3]),
    ],
)
def test_user_can_assign_the_outputs(create_world, source, overrides, expected):
    assert list_source_labels(create_world(list("abcd"), overrides), source) == expected


@pytest.mark.parametrize(
    ("options", "message"),
    [
        ({"names": list("abcd")}, "no name is in both"),
        ({"has_names": False}, "without class_names"),
        ({"scale": 1 / 255}, "same scale"),
        ({"max_frequency_hz": 8000}, "max_frequency_hz = 16000, but data.path has 8000"),
        ({"overrides": {"data.standardize": False}}, "data.standardize = true"),
        ({"overrides": {"model.initial_origin.class_names": SPECIES[:3]}}, "for the 3 classes"),
        ({"overrides": {"model.initial_origin.class_names": ["robin"] * 4}}, "is repeated"),
        ({"overrides": {"model.initial_origin.mean": 1}}, "must be set together"),
    ],
)
def test_ambiguous_match_is_refused(create_world, options, message):
    with pytest.raises(InputError, match=message):
        create_world(**options)


def test_run_without_preprocessing_needs_its_own_data(create_world, source, tmp_path):
    run = Run(shutil.copytree(source.path, tmp_path / "source"))
    info = {key: value for key, value in run.info.items() if key != "preprocessing"}
    write_run_info(run.path, info)
    path, overrides = run.get_version_path(1), {"data.path": source.settings["data"]["path"]}
    world = create_world(path=path, overrides=overrides)
    assert world.dataset.mean == source.info["preprocessing"]["mean"]
    with pytest.raises(InputError, match="does not store the standardisation"):
        create_world(path=path, offset=40)


@pytest.mark.parametrize(
    ("head", "class_layers"),
    [
        (f"{POOLING}, Linear(4, 4), Linear(4, count), LogSoftmax(1)", "4"),
        (f"Conv2d(4, count, 1), BatchNorm2d(count), {POOLING}", "12"),
        (f"{POOLING}, utils.parametrizations.weight_norm(Linear(4, count))", "3"),
        (f"{POOLING}, Linear(4, count), Offsets(count)", "34"),
        ("Heads(count, '(other / 1000).softmax(1) * logits')", "1"),
        ("Heads(4, '(other / 1000).softmax(1) * logits', False)", "1"),
        ("Heads(4, 'logits + self.gate * other', False)", "1"),
        (f"{POOLING}, Linear(4, count), Gated(count)", None),
        ("Heads(count, 'logits + self.gate * other')", "1"),
        ("Heads(count, 'logits + other if self.training else logits')", "1"),
        ("Heads(count, 'logits @ self.pairs + other + self.counts.clamp(min=1).log()')", "1"),
        (f"{POOLING}, Linear(4, 2 * count), Unflatten(1, (1, -1)), MaxPool1d(2), Flatten()", None),
    ],
)
def test_outputs_of_a_users_model_follow_the_names(create_world, tmp_path, head, class_layers):
    (tmp_path / "model.py").write_text(code := MODEL.format(head=head))
    exec(code, namespace := {})
    generator, path = np.random.default_rng(0), tmp_path / "weights.safetensors"
    trained = {
        name: np.array(
            generator.uniform(0, 1 if value.is_floating_point() else 99, value.shape),
            value.numpy().dtype,
        )
        for name, value in namespace["create"](None, 4).state_dict().items()
    }
    safetensors.numpy.save_file(trained, path)
    overrides = {
        "model.factory": f"{tmp_path}/model.py:create",
        "model.initial_origin.class_names": SPECIES[::-1],
    }
    if class_layers is None:
        with pytest.raises(InputError, match="one row for each class"):
            create_world(overrides=overrides, path=path)
        return
    tensors = create_world(overrides=overrides, path=path).learner.parse_initial_tensors()
    for name, value in trained.items():
        axes = {"values": (1,), "pairs": (0, 1)}.get(name[2:], (0,))
        is_reversed = value.ndim and name[0] in class_layers
        assert np.array_equal(tensors[name], np.flip(value, axes) if is_reversed else value), name


@pytest.mark.parametrize("excluded", [[], ["1.classifier"]])
def test_every_per_class_tensor_follows_other_classes(create_world, tmp_path, excluded):
    (tmp_path / "model.py").write_text(code := MODEL.format(head="Heads(count, 'logits + other')"))
    exec(code, namespace := {})
    trained = {
        name: each.numpy() for name, each in namespace["create"](None, 4).state_dict().items()
    }
    trained["1.counts"] += [5, 6, 7, 8]
    trained["1.pairs"] += np.arange(16).reshape(4, 4)
    safetensors.numpy.save_file(trained, path := tmp_path / "weights.safetensors")
    overrides = {
        "model.factory": f"{tmp_path}/model.py:create",
        "model.initial_origin.class_names": SPECIES,
        "model.initial_weights_exclude": excluded,
    }
    world = create_world(["swift", "wren", "cuckoo"], overrides, path)
    tensors = world.learner.parse_initial_tensors()
    assert tensors["1.counts"].tolist() == [8, 0, 6]
    assert tensors["1.pairs"].tolist() == [[16, 0, 13], [0, 1, 0], [7, 0, 6]]
    for name in ("1.other.weight", "1.classifier.weight"):
        is_loaded = np.array_equal(tensors[name][[0, 2]], trained[name][[3, 1]])
        assert is_loaded == (name.removesuffix(".weight") not in excluded)


def test_job_keeps_the_standardisation_without_the_source_run(source, tmp_path):
    copy = Run(shutil.copytree(source.path, tmp_path / "source"))
    overrides = write_data(tmp_path / "data.npz", SPECIES[::-1], offset=40)
    overrides["model.initial_weights_path"] = str(copy.get_version_path(1))
    run = run_job(TINY_SCENARIO_PATH, tmp_path / "run", overrides=overrides, **OPTIONS)
    for key in ("mean", "standard_deviation"):
        assert run.info["preprocessing"][key] == source.info["preprocessing"][key]
    (copy.path / "run.json").unlink()
    repeated = run_job(run.path / "scenario.toml", tmp_path / "repeated", **OPTIONS)
    assert repeated.summary["final_digest"] == run.summary["final_digest"]

    overrides = {"model.initial_weights_path": str(run.get_version_path(1))}
    origin = load_scenario(run.path / "scenario.toml", overrides).model.initial_origin
    assert list(origin.class_names) == SPECIES[::-1]


def test_jobs_of_a_sweep_have_their_own_standardisation(source, tmp_path):
    overrides = write_data(tmp_path / "data.npz", SPECIES, offset=40)
    (tmp_path / "sweep.toml").write_text(
        f'base = "{TINY_SCENARIO_PATH}"\n[variants.new]\n[variants.tuned]\n'
        f'model.initial_weights_path = "{source.get_version_path(1)}"'
    )
    run_sweep(tmp_path / "sweep.toml", tmp_path / "sweep", overrides=overrides, report=False)
    for job in map(Run, list_job_directories(tmp_path / "sweep")):
        single = run_job(job.path / "scenario.toml", tmp_path / job.path.name, **OPTIONS)
        assert single.summary["final_digest"] == job.summary["final_digest"]


def test_job_and_sweep_continue_after_the_file_has_left_its_run(source, tmp_path):
    overrides = write_data(tmp_path / "data.npz", SPECIES[::-1], offset=40)
    overrides["model.initial_weights_path"] = str(source.get_version_path(1))
    (sweep_path := tmp_path / "sweep.toml").write_text(
        f'base = "{TINY_SCENARIO_PATH}"\n[grid]\nseed = [1]'
    )
    first = run_job(TINY_SCENARIO_PATH, tmp_path / "run", overrides=overrides, **OPTIONS)
    run_sweep(sweep_path, tmp_path / "sweep", overrides=overrides, **OPTIONS)
    origin, version_count = (
        first.settings["model"]["initial_origin"],
        len(first.list_manifest_paths()),
    )
    path = shutil.copy(source.get_version_path(1), tmp_path / "best.safetensors")
    overrides |= {"model.initial_weights_path": str(path), "stop.max_versions": 5}
    run = run_job(TINY_SCENARIO_PATH, first.path, overrides=overrides, resume=True, **OPTIONS)
    assert len(run.list_manifest_paths()) > version_count
    sweep_path.write_text(f'base = "{TINY_SCENARIO_PATH}"\n[grid]\nseed = [1, 2]')
    run_sweep(sweep_path, tmp_path / "sweep", overrides=overrides, **OPTIONS)
    runs = [run, *map(Run, list_job_directories(tmp_path / "sweep"))]
    assert [each.settings["model"]["initial_origin"] for each in runs] == [origin] * 3


def load_reversed_classes(create_world, tmp_path, head, model_class="Sequential"):
    """Return the job's initial tensors, and the file's."""
    code = MODEL.format(head=f"{POOLING}, {head}")
    code = code.replace("return Sequential(", f"return {model_class}(")
    (tmp_path / "model.py").write_text(code)
    exec(code, namespace := {})
    trained = {
        name: each.numpy() for name, each in namespace["create"](None, 4).state_dict().items()
    }
    safetensors.numpy.save_file(trained, path := tmp_path / "weights.safetensors")
    overrides = {
        "model.factory": f"{tmp_path}/model.py:create",
        "model.initial_origin.class_names": SPECIES[::-1],
    }
    return create_world(overrides=overrides, path=path).learner.parse_initial_tensors(), trained


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="no other class count shows them")
def test_closed_submodules_of_a_constant_class_count_follow_the_names(create_world, tmp_path):
    with contextlib.suppress(InputError):
        tensors, trained = load_reversed_classes(create_world, tmp_path, "Linear(4, 4), Gated(4)")
        assert np.array_equal(tensors["4.0.weight"], trained["4.3.weight"])


@pytest.mark.parametrize(
    "head",
    [
        "Auxiliary(count), Linear(4, count)",
        "Sequential(*(Linear(4, 4) for _ in range(count // 5 + 1))), Linear(4, count)",
    ],
)
def test_hidden_layers_may_depend_on_the_class_count(create_world, tmp_path, head):
    tensors, trained = load_reversed_classes(create_world, tmp_path, head)
    assert np.array_equal(tensors["4.weight"], trained["4.weight"][::-1])
    assert np.array_equal(tensors["3.0.weight"], trained["3.0.weight"])
    if "3.2.weight" in trained:
        assert np.array_equal(tensors["3.2.weight"], trained["3.2.weight"][::-1])


def test_hidden_layer_may_be_a_child_of_the_model(create_world, tmp_path):
    head = "Linear(4, 2 * count), Linear(2 * count, count), Linear(4, count)"
    tensors, trained = load_reversed_classes(create_world, tmp_path, head, "Flat")
    for name, step in (("3.weight", 1), ("4.weight", -1), ("5.weight", -1)):
        assert np.array_equal(tensors[name], trained[name][::step])


@pytest.mark.parametrize(
    "inner",
    ["Linear(4, 2 * count)", "Embedding(2 * count, 2 * count)", "Embedding(count, 2 * count)"],
)
def test_training_head_with_two_entries_for_each_class_is_refused(create_world, tmp_path, inner):
    with pytest.raises(InputError, match="do not have one row for each class"):
        load_reversed_classes(create_world, tmp_path, f"Unused({inner}), Linear(4, count)")


@pytest.mark.parametrize(
    ("overrides", "expected"),
    [
        ({}, None),
        ({"model.initial_weights_exclude": ["0"]}, None),
        ({"runtime.reader_format": 5}, None),  # a job added to an earlier sweep
        ({"model.initial_origin.class_names": list(SPECIES)}, [3, 2, 1, 0]),
        ({"model.match_initial_weights": False}, [0, 1, 2, 3]),
        ({"runtime.strict_inputs": False}, [0, 1, 2, 3]),
        ({"runtime.learning_format": 5}, [0, 1, 2, 3]),
    ],
)
def test_copied_version_needs_its_class_names(create_world, source, tmp_path, overrides, expected):
    path = shutil.copy(source.get_version_path(1), tmp_path / "copy.safetensors")
    if expected is None:
        with pytest.raises(InputError, match="has no class names"):
            create_world(SPECIES[::-1], overrides, path)
    else:
        assert list_source_labels(create_world(SPECIES[::-1], overrides, path), source) == expected


def test_job_of_format_6_continues_without_class_names(source, tmp_path):
    path = shutil.copy(source.get_version_path(1), tmp_path / "copy.safetensors")
    overrides = write_data(tmp_path / "data.npz", SPECIES) | {
        "model.initial_weights_path": str(path)
    }
    lenient = overrides | {"runtime.strict_inputs": False}
    run = run_job(TINY_SCENARIO_PATH, tmp_path / "run", overrides=lenient, **OPTIONS)
    replace_record(run.path, "run.json", json.dumps(run.info | {"format_version": 6}).encode())
    overrides["runtime.strict_inputs"] = True  # as in the scenario.toml of such a job
    overrides["stop.max_versions"] = len(run.list_manifest_paths()) + 1
    run = run_job(TINY_SCENARIO_PATH, run.path, overrides=overrides, resume=True, **OPTIONS)
    assert len(run.list_manifest_paths()) > overrides["stop.max_versions"]

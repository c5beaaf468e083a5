"""Every use of a user's model compares it with the logits that its job has stored."""

import shutil

import numpy as np
import pytest
from tests.experiment.studies import (
    MODEL_SETTINGS,
    extend_study,
    format_model,
    run_study,
    write_study,
)

from orbitsplit import InputError, evaluate_run, export_run, load_run
from orbitsplit.learning.models.logit_comparison import has_same_logits
from orbitsplit.records.layout import PROBE_CLIPS_FILE, PROBE_LOGITS_FILE
from orbitsplit.records.probes import read_probe

ITERATING_MODEL = """
import numpy as np, torch
from torch import nn

class FixedPoint(nn.Linear):
    def forward(self, values):
        inputs, weight = values.detach().numpy(), self.weight.detach().numpy()
        previous, state = inputs, np.zeros_like(inputs)
        while not np.allclose(state, previous, atol=1e-4):
            previous, state = state, np.sin(3 * state @ weight + inputs)
        return values + torch.from_numpy(state)

def create(shape, class_count):
    nn.init.constant_((layer := FixedPoint(16, 16)).weight, 0.001)
    front = nn.Sequential(nn.Flatten(), nn.Linear(144, 16), layer)
    return nn.Sequential(front, nn.Linear(16, class_count))
"""


def train_model(directory, **options):
    """No hash records the environment variable that the model depends on."""
    model = format_model("import os", "float(os.getenv('MODEL_GAIN', 1))")
    return run_study(write_study(directory, MODEL_SETTINGS, {"model.py": model}), **options)


@pytest.fixture(scope="module")
def run(tmp_path_factory):
    return train_model(tmp_path_factory.mktemp("study"))


def assert_each_version_is_checked(run):
    for version in range(run.final_version + 1):
        assert read_probe(run, version).version == version
        run.load_model(version)
        with pytest.MonkeyPatch.context() as patch:
            patch.setenv("MODEL_GAIN", "1.05")
            with pytest.raises(InputError, match="gives another model"):
                run.load_model(version)


def test_each_version_is_checked(run):
    assert_each_version_is_checked(run)


def test_commands_refuse_another_model(run, tmp_path, monkeypatch):
    monkeypatch.setenv("MODEL_GAIN", "1.05")
    with pytest.raises(InputError, match="gives another model"):
        evaluate_run(run)
    with pytest.raises(InputError, match="gives another model"):
        export_run(run, tmp_path / "export")


def test_extension_and_fork_have_logits_for_all_versions(tmp_path):
    source = train_model(tmp_path)
    for name in (PROBE_CLIPS_FILE, PROBE_LOGITS_FILE):
        (source.path / name).unlink()
    assert_each_version_is_checked(extend_study(tmp_path))
    overrides = {"training.learning_rate": 0.01}
    fork = run_study(tmp_path, "fork", overrides=overrides, fork=source.path, at_version=1)
    assert_each_version_is_checked(fork)


def test_extension_refuses_another_model(tmp_path, monkeypatch):
    train_model(tmp_path)
    monkeypatch.setenv("MODEL_GAIN", "1.05")
    with pytest.raises(InputError, match="computes other logits"):
        extend_study(tmp_path)


@pytest.mark.parametrize("damage", ["absent", "truncated", "zeroed", "other_digest"])
def test_version_without_a_row_is_checked_through_another(run, tmp_path, monkeypatch, damage):
    copy = load_run(shutil.copytree(run.path, tmp_path / "run"))
    path = copy.path / PROBE_LOGITS_FILE
    *lines, row = path.read_bytes().splitlines(keepends=True)[:4]
    rows = {"truncated": row[:-10], "zeroed": row[:80] + bytes(40)}
    rows |= {"absent": b"", "other_digest": b"2" + lines[1][1:]}
    path.write_bytes(b"".join([*lines, rows[damage]]))
    assert read_probe(copy, 2).version == 1
    copy.load_model(2)
    monkeypatch.setenv("MODEL_GAIN", "1.05")
    with pytest.raises(InputError, match=f"{PROBE_LOGITS_FILE} differs from its SHA-256"):
        copy.load_model(2)
    (copy.path / "checksums.sha256").unlink()  # An interrupted job's has no line of that file.
    with pytest.raises(InputError, match="gives another model"):
        copy.load_model(2)


def test_iteration_that_diverges_for_random_parameters_trains_and_loads(tmp_path):
    run = run_study(write_study(tmp_path, MODEL_SETTINGS, {"model.py": ITERATING_MODEL}))
    assert evaluate_run(run)["loss"] == pytest.approx(run.training_metrics[-1]["loss"], 1e-4)


def test_rounding_may_cross_a_quantisation_threshold():
    def compute_logits(tensors, clips):
        return np.floor(clips @ tensors["weight"])

    tensors, clips = {"weight": np.diag(np.float32([0.4, 9.3, 7.7]))}, np.full((2, 3), 2.5, "f")
    other_logits = compute_logits(tensors, clips * np.float32(1 - 2e-7))
    assert (compute_logits(tensors, clips) - other_logits).max() == 1
    assert has_same_logits(compute_logits, tensors, clips, other_logits)
    assert not has_same_logits(compute_logits, tensors, clips, other_logits[:, ::-1])

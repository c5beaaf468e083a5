"""What `[privacy]` shares among relays, and which tensors it carries."""

import numpy as np
import pytest
from tests.plugins.test_corrupt_relays import PLAIN_SGD

from orbitsplit.data.datasets import load_dataset
from orbitsplit.experiment.analysis.preview.job import preview_scenario
from orbitsplit.scenario import load_scenario

pytest.importorskip("dp_accounting")

PRIVACY = {"privacy.clip_norm": 0.01, "privacy.noise_multiplier": 2}
MODEL = """
import torch
from torch import nn

class Tracker(nn.Module):
    def __init__(self, late_step_count):
        super().__init__()
        self.average = nn.Parameter(torch.zeros(3), requires_grad=False)
        self.register_buffer("large", torch.tensor([5000.0, float("inf")]))
        self.register_buffer("count", torch.tensor(0))
        self.register_buffer("late", torch.zeros(1))
        self.late_step_count = late_step_count

    def forward(self, x):
        if self.training:
            self.average.data.lerp_(x.detach().mean(), 0.5)
            self.large.copy_(torch.minimum(self.large, x.detach().max()))
            self.count += 1
            self.late += self.count >= self.late_step_count
        return x

def Plugin(shape, class_count, late_step_count=10**6):
    return nn.Sequential(nn.Conv2d(1, 1, 1), Tracker(late_step_count), nn.Flatten(), nn.Linear(144, class_count))
"""


def save_clips(path, first_value, has_validation=False):
    images, labels = np.random.default_rng(0).random((60, 12, 12)), np.arange(60) % 4
    images[0] = first_value
    parts = {"train": slice(40), "test": slice(40, 50)}
    parts |= {"validation": slice(50, 60)} if has_validation else {}
    arrays = {f"{name}_images": images[part] for name, part in parts.items()}
    np.savez(path, **arrays, **{f"{name}_labels": labels[part] for name, part in parts.items()})
    return {"data.path": str(path)}, images


@pytest.mark.parametrize("has_validation", [False, True])
def test_standardization_depends_on_no_training_clip(tmp_path, has_validation):
    for value in (0, 2):
        overrides, images = save_clips(tmp_path / f"{value}.npz", value, has_validation)
        dataset = load_dataset(load_scenario(None, overrides | PRIVACY))
        public = images[50:] if has_validation else images[40:50]
        expected = pytest.approx((public.mean(), public.std()))
        assert (dataset.mean, dataset.standard_deviation) == dataset.moments == expected


def test_mechanism_without_effect_changes_no_tensor(run_tiny, write_plugin):
    overrides = PLAIN_SGD | {"model.factory": write_plugin(MODEL), "mobility.mobile_fraction": 0}
    overrides |= {"stop.max_versions": 2}
    plain = run_tiny("plain", overrides)
    private = run_tiny(
        "private", overrides | {"privacy.clip_norm": 1e6, "privacy.noise_multiplier": 0}
    )
    for name, value in plain.load_version(2).items():
        np.testing.assert_allclose(private.load_version(2)[name], value, 1e-5, 1e-6)


def test_noise_reaches_every_real_value_and_the_others_are_named(run_tiny, load_tiny, write_plugin):
    overrides = PLAIN_SGD | PRIVACY | {"model.factory": write_plugin(MODEL), "stop.max_versions": 1}
    run = run_tiny("run", overrides)
    tensors = run.load_version(1)
    assert tensors["1.average"].all() and tensors["1.large"][0] != 5000
    assert (tensors["1.large"][1], tensors["1.count"], tensors["1.late"]) == (np.inf, 0, 0)
    assert "sentinels of 1.large, 1.count at" in run.summary["privacy_note"]
    assert run.summary["privacy_note"] in preview_scenario(load_tiny(overrides))["warnings"]


def test_buffer_that_changes_only_later_is_not_frozen_silently(run_tiny, write_plugin):
    overrides = {"model.factory": write_plugin(MODEL), "model.arguments.late_step_count": 3}
    run = run_tiny("run", overrides | PRIVACY | {"training.steps_per_round": 3})
    assert run.summary["status"] == "failed"
    assert "training changes the buffer 1.late" in run.summary["reason"]


TIED_MODEL = """
import torch
from torch import nn

class Plugin(nn.Module):
    def __init__(self, shape, class_count):
        super().__init__()
        self.norm = nn.BatchNorm2d(2)
        self.stem = nn.Sequential(nn.Conv2d(1, 2, 1), self.norm)
        self.register_buffer("window", torch.from_numpy(np.hanning(12)))
        self.head = nn.Linear(288, class_count)

    def forward(self, clips):
        return self.head((self.stem(clips) * self.window.float()).flatten(1))
"""


def test_tied_buffers_share_their_noise_and_a_float64_constant_gets_none(run_tiny, write_plugin):
    overrides = {"model.factory": write_plugin(TIED_MODEL), "model.cut": "stem"}
    run = run_tiny("run", overrides | PRIVACY | {"stop.max_versions": 1})
    tensors = run.load_version(1)
    assert (tensors["norm.running_var"] != 1).all()
    np.testing.assert_array_equal(tensors["norm.running_var"], tensors["stem.1.running_var"])
    np.testing.assert_array_equal(tensors["window"], np.hanning(12))

"""Models as users write them train and evaluate as in plain PyTorch, on kernels where possible."""

import random
from pathlib import Path

import numpy as np
import pytest
import safetensors.torch
import torch
from tests.learning.test_generated_models import Block, list_reasons, take_step
from tests.learning.test_user_models import assert_same_state, train_in_pytorch
from tests.learning.written_models import LAYERS
from tests.user_code.factory_loading import load_factory
from torch import nn
from torch.autograd.graph import saved_tensors_hooks
from torch.nn import functional

from orbitsplit.learning import learner as learner_module
from orbitsplit.learning.models.stages import Division
from orbitsplit.learning.models.torch_model import TracedModel

DYNAMIC_NAMES = {
    *("ShapeCache", "EvaluationCache", "ClippedWeights", "MeanTeacher"),
    *("Spectrum", "WriteThroughView", "LateBranch"),
}

pytestmark = pytest.mark.filterwarnings("ignore:Using padding='same'")


@pytest.mark.parametrize("cut", [1, 2])
@pytest.mark.parametrize("name", LAYERS)
def test_a_round_and_its_evaluation_equal_pytorch(
    create_learner, write_model, train_version, monkeypatch, name, cut
):
    monkeypatch.setattr(learner_module, "EVALUATION_BATCH_SIZE", 23)  # of 70 clips, which leaves 1
    source = Path(__file__).with_name("written_models.py").read_text()
    factory = write_model(f"create_model({name!r}, class_count)", source)
    learner = create_learner(
        {"model.factory": factory, "model.cut": cut, "training.learning_rate": 0.01}
    )
    learner.evaluate(learner.initial_version)
    version = train_version(learner, [0])[0]
    assert_same_state(version, train_in_pytorch(learner, [0]))

    model, dataset = load_factory(factory)((2, 12, 10), 5), learner.dataset
    model.load_state_dict(safetensors.torch.load(bytes(version)))
    logits = model.train().eval()(torch.tensor(dataset.test_images)).detach()
    expected_loss = functional.cross_entropy(logits, torch.tensor(dataset.test_labels)).item()
    assert learner.evaluate(learner.initial_version).loss != pytest.approx(expected_loss, abs=1e-5)
    assert learner.evaluate(version).loss == pytest.approx(expected_loss, abs=1e-5)

    split = learner.setup.model
    assert split.division.uses_kernels
    assert bool(list_reasons(split)) == (name in DYNAMIC_NAMES), list_reasons(split)


def draw_then_read_strides(self, inputs):
    outputs = self.parts[0](inputs) * torch.rand(()) * random.random() * np.random.rand()
    return outputs * outputs.stride(1)


def run_in_bfloat16(self, inputs):
    with torch.autocast("cpu", torch.bfloat16):
        return inputs + self.parts[0](inputs)


@pytest.mark.parametrize("function", [draw_then_read_strides, run_in_bfloat16])
def test_a_rejected_recording_leaves_no_trace(function):
    block = Block(function, nn.Sequential(nn.Conv2d(2, 2, 1), nn.BatchNorm2d(2)))
    model = nn.Sequential(block, nn.Flatten(), nn.Linear(18, 3))
    traced = TracedModel(model, 1, (2, 3, 3), 3)
    images, gradient = torch.randn(4, 2, 3, 3).numpy(), torch.randn(4, 3).numpy()
    fast, plain = (traced.split(Division((count, 0))) for count in (1, 0))
    np.testing.assert_equal(*(take_step(split, images, gradient, 1) for split in (fast, plain)))
    assert not fast.front.stages[0].has_plan(len(images))


def test_a_pass_with_an_unpack_hook_runs_in_pytorch():
    def square_with_noise(self, inputs):
        outputs = self.parts[0](inputs)
        with saved_tensors_hooks(lambda tensor: tensor, lambda tensor: tensor * random.random()):
            return outputs * outputs

    block = Block(square_with_noise, nn.Conv2d(2, 2, 1))
    traced = TracedModel(nn.Sequential(block, nn.Flatten(), nn.Linear(18, 3)), 1, (2, 3, 3), 3)
    images, gradient = torch.randn(4, 2, 3, 3).numpy(), torch.randn(4, 3).numpy()
    fast, plain = (traced.split(Division((count, 0))) for count in (1, 0))
    actual, expected = (take_step(split, images, gradient, 1) for split in (fast, plain))
    name = "gradient of 0.parts.0.weight"
    np.testing.assert_allclose(actual[name], expected[name], atol=1e-5)
    assert not fast.front.stages[0].has_plan(len(images))

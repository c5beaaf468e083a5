"""A factory may keep state in its module, which must reach no other run and refuse none."""

import numpy as np
import pytest
from benchmarks.campaigns.harness import TINY_SCENARIO_PATH
from torch import nn

from orbitsplit import evaluate_run, run_job

CODE = """
import functools
import numpy as np
import torch
from torch import nn

MATRIX = torch.randn(8, 8)
OPTIONS = {"activation": "ReLU"}
GENERATOR = np.random.default_rng(42)

class Projection(nn.Module):
    def __init__(self):
        super().__init__()
        self.register_buffer("matrix", torch.tensor(GENERATOR.normal(size=(8, 8))).float())
        self.register_buffer("order", torch.tensor(GENERATOR.permutation(8)))
    def forward(self, values):
        return values[:, self.order] @ self.matrix

def assemble_model(input_shape, class_count, layer):
    pooling = nn.AdaptiveMaxPool2d(1), nn.Flatten()
    return nn.Sequential(nn.Conv2d(input_shape[0], 8, 3), *pooling, layer, nn.Linear(8, class_count))

def create_with_options(input_shape, class_count, **options):
    OPTIONS.update(options)
    return assemble_model(input_shape, class_count, getattr(nn, OPTIONS["activation"])())

def create_with_generator(input_shape, class_count):
    return assemble_model(input_shape, class_count, Projection())

def create_with_constant(input_shape, class_count):
    layer = nn.Linear(8, 8)
    layer.weight = nn.Parameter(MATRIX)
    return assemble_model(input_shape, class_count, layer)

load_backbone = functools.cache(lambda: nn.Sequential(nn.Linear(8, 8), nn.BatchNorm1d(8)))

def create_with_backbone(input_shape, class_count):
    return assemble_model(input_shape, class_count, load_backbone())
"""


def train_model(directory, function_name, **arguments):
    (path := directory.parent / "model.py").write_text(CODE)
    overrides = {"model.factory": f"{path}:{function_name}", "stop.max_versions": 1}
    overrides |= {f"model.arguments.{name}": value for name, value in arguments.items()}
    return run_job(
        TINY_SCENARIO_PATH, directory, overrides=overrides, process_limit=1, report=False
    )


def test_loading_one_run_does_not_change_the_next(tmp_path):
    first = train_model(tmp_path / "first", "create_with_options", activation="Tanh")
    second = train_model(tmp_path / "second", "create_with_options")
    assert [type(run.load_model()[3]) for run in (first, second)] == [nn.Tanh, nn.ReLU]


@pytest.mark.xfail(strict=True, reason="the fingerprint depends on persistent buffers")
def test_buffers_may_come_from_a_seeded_generator(tmp_path):
    run = train_model(tmp_path / "run", "create_with_generator")
    for _ in range(2):
        assert evaluate_run(run)["loss"] == pytest.approx(run.training_metrics[-1]["loss"], 1e-4)


@pytest.mark.xfail(strict=True, reason="the models share the module's tensors")
@pytest.mark.parametrize("function_name", ["create_with_constant", "create_with_backbone"])
def test_loading_a_version_does_not_change_an_earlier_model(tmp_path, function_name):
    run = train_model(tmp_path / "run", function_name)
    models = [run.load_model(version) for version in (0, 1)]
    evaluate_run(run, version=0)
    for version, model in enumerate(models):
        for name, expected in run.load_version(version).items():
            assert np.array_equal(model.state_dict()[name], expected), (version, name)

"""A layer that changes its input, its weights or a cache is exported as `load_model` computes it."""

import subprocess
import sys

import numpy as np
import onnxruntime
import pytest
import torch

from orbitsplit import run_job

MODEL = """
import functools
import torch
from torch import nn

class MaxNorm(nn.Conv2d):
    def forward(self, inputs):
        self.weight.data = torch.renorm(self.weight.data, p=2, dim=0, maxnorm=0.1)
        return super().forward(inputs)

@functools.cache
def create_table(length):
    return torch.linspace(-1, 1, length)

class Positions(nn.Module):
    @functools.cached_property
    def scale(self):
        return torch.full((), 2.0)
    def forward(self, inputs):
        return self.scale * inputs + create_table(inputs.shape[-1])

def create(input_shape, class_count, name):
    layers = {"in_place": nn.SiLU(inplace=True), "weights": MaxNorm(2, 2, 1), "cache": Positions()}
    return nn.Sequential(nn.Conv2d(1, 2, 3), layers[name], nn.Flatten(), nn.LazyLinear(class_count))
"""


@pytest.mark.parametrize("name", ["in_place", "weights", "cache"])
def test_layer_with_a_side_effect_is_exported(repository_directory, tmp_path, name):
    (tmp_path / "model.py").write_text(MODEL)
    overrides = {"model.factory": f"{tmp_path}/model.py:create", "model.arguments.name": name}
    path, options = (
        repository_directory / "tests/scenarios/tiny.toml",
        {"process_limit": 1, "report": False},
    )
    run = run_job(path, tmp_path / "run", overrides=overrides | {"stop.max_versions": 1}, **options)
    # Another process, because PyTorch can crash on a tensor that a trace has left behind.
    source = "import sys, orbitsplit; orbitsplit.export_run(*sys.argv[1:])"
    subprocess.run([sys.executable, "-c", source, run.path, tmp_path / "export"], check=True)
    clips, scale = torch.randn(3, *run.info["model"]["input_shape"]), run.load_preprocessing()
    expected = run.load_model()((clips - scale.mean) / scale.standard_deviation).detach().numpy()
    session = onnxruntime.InferenceSession(tmp_path / "export/model.onnx")
    np.testing.assert_allclose(session.run(None, {"clips": clips.numpy()})[1], expected, atol=1e-4)

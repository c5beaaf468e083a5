"""A fork calls the model's factory for each phase, and those calls share the factory's module."""

import pytest
from benchmarks.campaigns.harness import TINY_SCENARIO_PATH

from orbitsplit import run_job

CODE = """
import functools
import numpy as np
import torch
from torch import nn

MATRIX = torch.randn(8, 8)
GENERATOR = np.random.default_rng(42)

def create_linear(weight, is_trained=False):
    layer = nn.Linear(8, 8, bias=False)
    layer.weight = nn.Parameter(weight, requires_grad=is_trained)
    return layer

def draw_matrix():
    return torch.tensor(GENERATOR.normal(size=(8, 8))).float()

class Projection(nn.Module):
    def __init__(self):
        super().__init__()
        self.reset_buffers()
    def reset_buffers(self):
        self.register_buffer("matrix", draw_matrix())
    def forward(self, values):
        return values @ self.matrix

LAYERS = {
    "frozen_constant": lambda: create_linear(MATRIX),
    "trained_constant": lambda: create_linear(MATRIX, True),
    "cached_layer": functools.cache(lambda: create_linear(MATRIX.clone())),
    "frozen_draw": lambda: create_linear(draw_matrix()),
    "buffer_draw": Projection,
}

def create_model(input_shape, class_count, kind):
    pooling = nn.AdaptiveMaxPool2d(1), nn.Flatten()
    head = nn.Linear(8, class_count)
    return nn.Sequential(nn.Conv2d(input_shape[0], 8, 3), *pooling, LAYERS[kind](), head)
"""


@pytest.mark.parametrize(
    "kind",
    [
        "frozen_constant",
        "trained_constant",
        "cached_layer",
        "frozen_draw",
        "buffer_draw",
    ],
)
def test_fork_without_a_change_equals_its_source(tmp_path, kind):
    (path := tmp_path / "model.py").write_text(CODE)
    overrides = {"model.factory": f"{path}:create_model", "model.arguments.kind": kind}
    overrides["stop.max_versions"] = 2
    options = {"process_limit": 1, "report": False}
    source = run_job(TINY_SCENARIO_PATH, tmp_path / "source", overrides=overrides, **options)
    # A fault that never fires gives the fork a second phase.
    overrides["faults"] = [{"kind": "pause", "targets": ["relay-0"], "at_s": 1e6, "duration_s": 1}]
    options |= {"overrides": overrides, "fork": source.path, "at_version": 1}
    fork = run_job(TINY_SCENARIO_PATH, tmp_path / "fork", **options)
    assert fork.summary["forks"]
    assert fork.summary["final_digest"] == source.summary["final_digest"]

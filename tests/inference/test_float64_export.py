"""A model that computes in float64 is exported with its constants' full precision."""

from orbitsplit import export_run, run_job

MODEL = """
import torch
from torch import nn

class Modulation(nn.Module):
    def __init__(self, width):
        super().__init__()
        self.register_buffer("time_s", 60 + 0.0123457 * torch.arange(width, dtype=torch.float64))

    def forward(self, inputs):
        carrier = torch.cos(2 * torch.pi * 40e3 * self.time_s + 0.1).float()
        return torch.where(inputs > 0, inputs, 0.1) * carrier

def create(input_shape, class_count):
    front = nn.Sequential(Modulation(input_shape[-1]), nn.Conv2d(1, 2, 3))
    return nn.Sequential(front, nn.Flatten(), nn.LazyLinear(class_count))
"""


def test_float64_phase_is_exported(repository_directory, tmp_path):
    (tmp_path / "model.py").write_text(MODEL)
    overrides = {"model.factory": f"{tmp_path / 'model.py'}:create", "stop.max_versions": 1}
    scenario_path = repository_directory / "tests/scenarios/tiny.toml"
    run = run_job(
        scenario_path, tmp_path / "run", overrides=overrides, process_limit=1, report=False
    )
    paths = export_run(run, tmp_path / "export")  # It compares each file with the model.
    assert {"model.onnx", "front.onnx", "back.onnx"} <= {path.name for path in paths}

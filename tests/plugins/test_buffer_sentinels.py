"""Both checkers recompute a job whose buffers start without a value, or change by much."""

import numpy as np
from tests.plugins.test_jobs import run_checker

import orbitsplit

SOURCE = """
import torch
from torch import nn
from torch.ao.quantization import FakeQuantize

class Statistics(nn.Module):
    def __init__(self):
        super().__init__()
        self.register_buffer("peaks", torch.tensor([torch.nan, -torch.inf, -1e30, torch.nan]))
        self.register_buffer("totals", torch.zeros(2, 2))
    def forward(self, x):
        if self.training:
            is_seen = (torch.rand(4) < 0.02) & (torch.arange(4) < 3)
            self.peaks.copy_(torch.where(is_seen, self.peaks.fmax(x.detach().max()), self.peaks))
            self.totals += 5000
        return x

def create(input_shape, class_count):
    front = nn.Sequential(nn.Conv2d(input_shape[0], 2, 3), Statistics(), nn.AdaptiveAvgPool2d(2))
    return nn.Sequential(front, FakeQuantize(), nn.Flatten(), nn.Linear(8, class_count))
"""


def test_checkers_recompute_the_buffers(tmp_path, repository_directory):
    (tmp_path / "model.py").write_text(SOURCE)
    overrides = {"model.factory": f"{tmp_path}/model.py:create", "stop.max_versions": 6}
    path = repository_directory / "tests/scenarios/checker.toml"
    options = {"overrides": overrides, "process_limit": 1, "report": False}
    assert orbitsplit.run_job(path, tmp_path / "run", **options).verdict.passed
    tensors = orbitsplit.load_run(tmp_path / "run").load_version(6)
    assert np.isfinite(tensors["0.1.peaks"]).tolist() == [True, True, True, False]
    assert np.abs(tensors["0.1.peaks"][:3]).max() < 100 and tensors["0.1.totals"].min() > 5000
    process = run_checker(repository_directory, tmp_path / "run")
    assert process.returncode == 0, process.stdout + process.stderr

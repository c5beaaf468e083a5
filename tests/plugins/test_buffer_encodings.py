"""Whole jobs with each encoding of buffers: the checkers, and the continuation of an earlier one."""

import numpy as np
import pytest
from tests.plugins.test_jobs import run_checker

import orbitsplit

SOURCE = """
import torch
from torch import nn

class Statistics(nn.Module):
    def __init__(self, is_extreme):
        super().__init__()
        self.register_buffer("powers", torch.zeros(2, 2))
        self.register_buffer("mask", torch.tensor([0, -torch.inf]))
        self.register_buffer("minima", torch.tensor([2**31 - 1, 2**63 - 1, 999_999_999]))
        self.logits = nn.Parameter(torch.tensor([[0, 1, -torch.inf if is_extreme else 0.0]]))
        self.is_extreme = is_extreme
    def forward(self, x):
        if self.training:
            self.powers += 1e-9 * x.detach().square().mean()
            if self.is_extreme:
                self.minima.clamp_(max=1001)
        return x * self.logits.softmax(1)[0, 0]

def create(input_shape, class_count, is_extreme):
    front = nn.Sequential(nn.Conv2d(1, 2, 3), Statistics(is_extreme), nn.AdaptiveAvgPool2d(2))
    return nn.Sequential(front, nn.Flatten(), nn.BatchNorm1d(8), nn.Linear(8, class_count))
"""


@pytest.fixture
def run_model(tmp_path, repository_directory):
    (tmp_path / "model.py").write_text(SOURCE)

    def run_model(name, version_count, is_extreme=False, **options):
        overrides = {
            "model.factory": f"{tmp_path}/model.py:create",
            "model.arguments.is_extreme": is_extreme,
            "stop.max_versions": version_count,
        }
        path = repository_directory / "tests/scenarios/checker.toml"
        run = orbitsplit.run_job(
            path, tmp_path / name, overrides=overrides, process_limit=1, report=False, **options
        )
        assert run.verdict.passed and not run.verdict.checks[1].omissions
        assert run.summary["version_count"] >= version_count
        return orbitsplit.load_run(tmp_path / name)

    return run_model


def test_checkers_recompute_extreme_values(run_model, repository_directory):
    run = run_model("run", 6, is_extreme=True)
    tensors = run.load_version(6)
    assert tensors["0.1.minima"].tolist() == [1001] * 3 and tensors["0.1.logits"][0, 2] == -np.inf
    assert 0 < tensors["0.1.powers"].min() < 1e-7
    process = run_checker(repository_directory, run.path)
    assert process.returncode == 0, process.stdout + process.stderr

"""A task that reuses the start-up check's findings trains as the task that computed them."""

import pytest
from tests.experiment.studies import get_digest, run_study, sweep_study, write_study

import orbitsplit

MODEL = """
import torch
from torch import nn

class Model(nn.Module):
    def __init__(self, input_shape, class_count, is_in_front: bool):
        super().__init__()
        self.front = nn.Sequential(nn.Conv2d(1, 8, 3, padding=1), nn.ReLU(), nn.MaxPool2d(2))
        self.back = nn.Sequential(nn.Flatten(), nn.Linear(288, class_count))
        (self.front if is_in_front else self.back).insert(2, Counter())

    def forward(self, clips):
        return self.back(self.front(clips))

class Counter(nn.Module):
    def __init__(self):
        super().__init__()
        self.register_buffer("step_count", torch.tensor(0))

    def forward(self, inputs):
        if self.training:
            self.step_count += 1
        return inputs
"""
SWEEP = """
base = "scenario.toml"
[grid]
admission.policy = ["first_come", "longest_unserved"]
"""


@pytest.mark.parametrize("is_in_front", ["true", "false"])
def test_sweep_trains_a_model_with_an_integer_counter_as_a_single_job_does(tmp_path, is_in_front):
    settings = 'model.factory = "model.py:Model"\nmodel.cut = "front"\n'
    settings += f"model.arguments.is_in_front = {is_in_front}\n"
    study = write_study(tmp_path, settings, {"model.py": MODEL, "sweep.toml": SWEEP})
    expected = get_digest(run_study(study))
    digests = [get_digest(orbitsplit.load_run(job.directory)) for job in sweep_study(study).jobs]
    assert digests == [expected] * 2

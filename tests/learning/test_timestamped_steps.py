"""A layer that only logs the time should cost no more steps than one that logs a constant."""

import pytest
from benchmarks.campaigns.harness import TINY_SCENARIO_PATH

from orbitsplit import run_job

MODEL = """
{imports}
from torch import nn

class Logged(nn.Module):
    def forward(self, inputs):
        if self.training:
            with open({log_path!r}, "a") as stream:
                print({value}, file=stream)
        return inputs

def create(shape, class_count):
    front = nn.Sequential(nn.Flatten(), nn.Linear(shape[1] * shape[2], 4))
    return nn.Sequential(front, Logged(), nn.Linear(4, class_count))
"""


def count_steps(directory, imports, value):
    directory.mkdir()
    log_path, model_path = directory / "steps.log", directory / "model.py"
    model_path.write_text(MODEL.format(imports=imports, log_path=str(log_path), value=value))
    overrides = {"model.factory": f"{model_path}:create", "stop.max_versions": 12}
    run_job(
        TINY_SCENARIO_PATH, directory / "run", overrides=overrides, process_limit=1, report=False
    )
    return len(log_path.read_text().splitlines())


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="every step of code that names a clock is repeated"
)
def test_timestamp_adds_few_steps(tmp_path):
    plain_count = count_steps(tmp_path / "plain", "", "0")
    timed_count = count_steps(tmp_path / "timed", "import time", "time.time()")
    assert timed_count < 1.25 * plain_count

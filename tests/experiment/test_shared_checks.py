"""The tasks of one command share the checks of a model, and no job's numbers show that."""

import pytest
from tests.experiment.studies import run_study, write_study

import orbitsplit

MODEL = """
import functools, os, torch
from torch import nn

draw_gains = functools.cache(lambda clip_count: 1 + torch.rand(clip_count, 1, 1, 1))

class Layer(nn.Module):
    def forward(self, x):
        return x * {gain}

def create(input_shape, class_count):
    with open({log_path!r}, "a") as log:
        log.write(f"{{os.getpid()}}\\n")
    return nn.Sequential(nn.Conv2d(1, 2, 3), Layer(), nn.Flatten(), nn.Linear(200, class_count))
"""
SWEEP = 'base = "scenario.toml"\ngrid.seed = [1, 2]\ngrid.training.learning_rate = [0.01, 0.02]'


def count_checks(log_path):
    """A process that checks the model calls its factory twice."""
    pids = log_path.read_text().split()
    log_path.unlink()
    return len(pids) - len(set(pids))


@pytest.mark.parametrize(("gain", "is_shared"), [("2", True), ("draw_gains(len(x))", False)])
def test_jobs_reuse_the_checks_unless_they_fill_a_cache(tmp_path, gain, is_shared):
    log_path = tmp_path / "calls.log"
    files = {"model.py": MODEL.format(gain=gain, log_path=str(log_path)), "sweep.toml": SWEEP}
    study = write_study(tmp_path / "study", 'model.factory = "model.py:create"', files)
    alone = run_study(study, overrides=["seed=2", "training.learning_rate=0.02"])
    assert count_checks(log_path) == 1
    orbitsplit.run_sweep(study / "sweep.toml", study / "sweep", process_limit=1, report=False)
    check_count = count_checks(log_path)  # Each job has a check task, and these may overlap.
    assert 2 <= check_count <= 4 if is_shared else check_count == 8
    job = orbitsplit.load_run(study / "sweep/jobs/seed-2_learning_rate-0.02")
    assert job.summary["final_digest"] == alone.summary["final_digest"]

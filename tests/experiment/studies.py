"""Small studies whose model or strategy depends on the files beside it."""

import textwrap
from pathlib import Path

import orbitsplit
from orbitsplit.user_code.snapshot import LISTED, read_inputs, read_snapshot

TINY_SCENARIO = Path(__file__).parents[1] / "scenarios/tiny.toml"
# The model's only free constant, `GAIN`, is in no `state_dict`.
MODEL = """
from pathlib import Path
import numpy as np
import torch
from torch import nn

{header}

class Gain(nn.Module):
    def __init__(self, gain):
        super().__init__()
        self.gain = gain

    def forward(self, inputs):
        return inputs * {factor}

def create(input_shape, class_count, gain_path: str = ""):
    front = nn.Sequential(Gain({gain}), nn.Conv2d(1, 2, 3, padding=1), nn.MaxPool2d(4))
    return nn.Sequential(front, nn.Flatten(), nn.Linear(18, class_count))
"""
STRATEGY = """
import random
from pathlib import Path

{header}

class Strategy:
    def __init__(self):
        self.trust = [random.uniform(0.1, 1) for _ in range(6)]

    def get_weight(self, clip_count, staleness, relay):
        return clip_count * {trust}

    def create_state(self, parameters):
        return {{}}

    def update_parameters(self, parameters, mean_change, state, summary):
        return {{name: parameters[name] + {gain} * mean_change[name] for name in parameters}}, state
"""
MODEL_SETTINGS = 'model.factory = "model.py:create"\nmodel.cut = 1\n'
STRATEGY_SETTINGS = 'strategy.factory = "strategy.py:Strategy"\n'


def format_model(header="", gain="GAIN", factor="self.gain"):
    return MODEL.format(header=textwrap.dedent(header), gain=gain, factor=factor)


def format_strategy(header="", gain="GAIN", trust="1"):
    return STRATEGY.format(header=textwrap.dedent(header), gain=gain, trust=trust)


def write_files(directory, files):
    for name, text in files.items():
        (directory / name).parent.mkdir(parents=True, exist_ok=True)
        (directory / name).write_text(textwrap.dedent(text))
    return directory


def write_study(directory, settings, files):
    scenario = f'base = "{TINY_SCENARIO}"\nstop.max_versions = 2\n{settings}'
    return write_files(directory, {"scenario.toml": scenario, **files})


def run_study(directory, name="run", **options):
    options = {"process_limit": 1, "report": False} | options
    return orbitsplit.run_job(directory / "scenario.toml", directory / name, **options)


def get_loss(run):
    return run.training_metrics[-1]["loss"]


def get_merge_result(verdict):
    return next(check.result for check in verdict.checks if check.promise == "P2")


def extend_study(directory, name="run", max_versions=3, overrides=None, **options):
    overrides = {"stop.max_versions": max_versions} | (overrides or {})
    return run_study(directory, name, resume=True, overrides=overrides, **options)


def sweep_study(directory, name="out", **options):
    options = {"process_limit": 1, "report": False} | options
    return orbitsplit.run_sweep(directory / "sweep.toml", directory / name, **options)


def get_digest(run):
    assert run.summary["status"] == "finished", run.summary["reason"]
    return run.summary["final_digest"]


def list_input_names(run):
    """Return the names of the files that the job's factories have opened."""
    inputs = read_inputs(Path(run), read_snapshot(Path(run)).record_id)
    return sorted(Path(path).name for path, digest in inputs.items() if digest != LISTED)


def list_artifacts(directory, pattern):
    """`directory` is that of a run or of a sweep."""
    prefix = "jobs/*/" if Path(directory, "jobs").exists() else ""
    return sorted(Path(directory).glob(f"{prefix}artifacts/*/*/{pattern}"))


def read_artifact_words(directory, pattern):
    return [
        word for path in list_artifacts(directory, pattern) for word in path.read_text().split()
    ]

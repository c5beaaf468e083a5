"""A job that began in a former format keeps the model that it was trained as."""

import json

import numpy as np
import safetensors.numpy
import torch
from msgspec.structs import replace
from tests.experiment.studies import MODEL_SETTINGS, format_model, run_study, write_study

from orbitsplit import load_run, load_scenario
from orbitsplit.simulation.world import build_world

FLOAT64_MODEL = format_model(
    gain="torch.tensor(0.1, dtype=torch.float64)", factor="self.gain.float()"
).replace("self.gain = gain", "self.register_buffer('gain', gain)")


def test_former_job_keeps_its_float32_buffer(tmp_path):
    write_study(tmp_path, MODEL_SETTINGS, {"model.py": FLOAT64_MODEL})
    for version, expected_type in {None: np.float64, 3: np.float32}.items():
        scenario = replace(load_scenario(tmp_path / "scenario.toml"), former_format_version=version)
        tensors = safetensors.numpy.load(bytes(build_world(scenario).learner.initial_version))
        assert tensors["0.0.gain"].dtype == expected_type


def test_model_of_a_former_job_loads_as_float32(tmp_path):
    run = run_study(write_study(tmp_path, MODEL_SETTINGS, {"model.py": FLOAT64_MODEL}))
    assert run.load_model()[0][0].gain.dtype == torch.float64
    (run.path / "run.json").write_text(json.dumps(run.info | {"initial_format_version": 3}))
    assert load_run(run.path).load_model()[0][0].gain.dtype == torch.float32

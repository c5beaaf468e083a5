"""The order of a set of strings differs between interpreters, unless PYTHONHASHSEED fixes it."""

import json
import os
import subprocess
import sys

import pytest
from benchmarks.campaigns.harness import TINY_SCENARIO_PATH

from orbitsplit import run_job

CODE = """
import string
import torch
from torch import nn

def list_factors():
    return [ord(letter) - ord("m") for letter in set(string.ascii_lowercase)]

class Scaling(nn.Module):
    def __init__(self, is_sorted):
        super().__init__()
        self.factors = sorted(list_factors()) if is_sorted else list_factors()
    def forward(self, values):
        return values * torch.tensor(self.factors) / 13

def create_model(input_shape, class_count, is_sorted=False):
    head = nn.Linear(26, class_count)
    nn.init.zeros_(head.weight)
    pooling = nn.AdaptiveMaxPool2d(1), nn.Flatten()
    return nn.Sequential(nn.Conv2d(input_shape[0], 26, 3), *pooling, Scaling(is_sorted), head)

class Strategy:
    def create_state(self, parameters):
        return {}
    def update_parameters(self, parameters, mean_change, state, summary):
        step = 1 + sum(index * factor for index, factor in enumerate(list_factors())) / 1e4
        return {name: value + step * mean_change[name] for name, value in parameters.items()}, state
"""


def run_with_hash_seed(directory, hash_seed, is_sorted=False):
    (directory / "code_with_sets.py").write_text(CODE)
    overrides = {
        "model.factory": f"{directory / 'code_with_sets.py'}:create_model",
        "model.arguments.is_sorted": is_sorted,
        "strategy.factory": f"{directory / 'code_with_sets.py'}:Strategy",
        "stop.max_versions": 2,
    }
    options = {"overrides": overrides, "process_limit": 1, "report": False}
    with pytest.MonkeyPatch.context() as patch:
        patch.setenv("PYTHONHASHSEED", hash_seed)
        return run_job(TINY_SCENARIO_PATH, directory / "run", **options)


def run_python(*arguments, hash_seed="random"):
    command = [sys.executable, *map(str, arguments)]
    environment = os.environ | {"PYTHONHASHSEED": hash_seed}
    return subprocess.run(command, env=environment, capture_output=True, text=True, check=False)


def load_in_new_interpreter(run, hash_seed, factory=None):
    code = (
        f"import sys, orbitsplit; orbitsplit.load_run(sys.argv[1]).load_model(factory={factory!r})"
    )
    return run_python("-c", code, run.path, hash_seed=hash_seed)


@pytest.fixture(scope="module")
def run(tmp_path_factory):
    return run_with_hash_seed(tmp_path_factory.mktemp("sets"), "1")


def test_job_does_not_depend_on_the_hash_seed_of_its_caller(run, tmp_path):
    assert run_with_hash_seed(tmp_path, "2").summary["final_digest"] == run.summary["final_digest"]


def test_verify_recomputes_versions_with_the_hash_seed_of_the_job(run):
    result = run_python("-m", "orbitsplit", "verify", run.path)
    assert result.returncode == 0 and "P2 ok" in result.stdout, result.stdout + result.stderr


def test_evaluate_loads_the_model_of_the_job(run):
    result = run_python("-m", "orbitsplit", "evaluate", run.path, "--json")
    expected_loss = run.training_metrics[-1]["loss"]
    assert json.loads(result.stdout)["loss"] == pytest.approx(expected_loss, rel=1e-4)


def test_load_model_refuses_another_model_than_that_of_the_job(run):
    result = load_in_new_interpreter(run, "2")
    assert result.returncode == 1 and "PYTHONHASHSEED=0" in result.stderr
    assert load_in_new_interpreter(run, "0").returncode == 0


def test_run_without_stored_logits_is_compared_with_a_new_interpreter(tmp_path):
    for is_sorted in (False, True):
        (directory := tmp_path / str(is_sorted)).mkdir()
        run = run_with_hash_seed(directory, "1", is_sorted)
        (run.path / "probe-logits.csv").unlink()  # as in format 4
        result = load_in_new_interpreter(run, "2")
        assert result.returncode == 0 if is_sorted else "PYTHONHASHSEED=0" in result.stderr


def test_model_that_sorts_its_set_loads_with_any_hash_seed(tmp_path):
    run = run_with_hash_seed(tmp_path, "1", is_sorted=True)
    assert load_in_new_interpreter(run, "2").returncode == 0


def test_named_factory_is_refused_only_if_it_depends_on_the_hash_seed(run, tmp_path):
    (path := tmp_path / "edited.py").write_text(CODE + "# edited")
    result = load_in_new_interpreter(run, "2", f"{path}:create_model")
    assert result.returncode == 1 and "PYTHONHASHSEED=0" in result.stderr
    path.write_text(CODE.replace("in set(", "in sorted("))  # The user may name another function.
    assert load_in_new_interpreter(run, "2", f"{path}:create_model").returncode == 0


def test_command_inside_another_program_does_not_restart_it():
    code = (
        "import runpy, sys; print('started', flush=True); sys.argv[1:] = ['evaluate', '--help']; "
        "runpy.run_module('orbitsplit', run_name='__main__')"
    )
    result = run_python("-c", code)
    assert result.returncode == 0 and result.stdout.count("started") == 1

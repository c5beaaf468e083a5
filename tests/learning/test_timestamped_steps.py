"""A layer that only logs the time should cost no more steps than one that logs a constant."""

import textwrap

import pytest
from benchmarks.campaigns.harness import TINY_SCENARIO_PATH
from tests.experiment.studies import MODEL_SETTINGS, format_model, write_study
from tests.plugins.test_rare_effects import set_deadline

from orbitsplit import load_scenario, run_job
from orbitsplit.errors import JobError
from orbitsplit.simulation.world import build_world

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


def test_timestamp_adds_few_steps(tmp_path):
    plain_count = count_steps(tmp_path / "plain", "", "0")
    timed_count = count_steps(tmp_path / "timed", "import time", "time.time()")
    assert timed_count < 1.25 * plain_count


HEADER = """
import io, json, logging, os, time
from datetime import datetime
from time import perf_counter as read_time

def format_time():
    return datetime.now().isoformat()

def log(message):
    print(message)

def save(array, value):
    array[0] = value

def is_late():
    return time.time() > float(os.getenv("DEADLINE", "inf"))
"""
LOGGING_BODIES = {
    "sleep": "time.sleep(0)",
    "busy_wait": "end = time.monotonic() + 1e-5\nwhile time.monotonic() < end:\n    pass",
    "duration": "start = read_time()\ninputs = inputs + 0\nlogging.info('%f', read_time() - start)",
    "since_construction": "print(time.time() - self.start_s)",
    "helper": "row = {'time': format_time(), 'pid': os.getpid()}\nprint(json.dumps(row))",
    "file": "with open(os.devnull, 'a') as stream:\n    stream.write(f'{time.time()}')",
    "own_logger": "log(f'{round(time.time(), 1)} {len(inputs)} {inputs.mean().item()}')",
    "local_import": "import time as clock\nif is_late():\n    print(clock.time())",
    "finally": "try:\n    inputs = inputs + 0\nfinally:\n    print(time.time())",
}
DEPENDENT_BODIES = {
    "logged_too": "late = is_late()\nprint(late)\ngain = 1 + late\ninputs = inputs * gain",
    "early_return": "if is_late():\n    print('late')\n    return inputs * 2",
    "in_place": "inputs = inputs.clone()\nif is_late():\n    inputs.mul_(2)",
    "assigned_in_place": "inputs = inputs.clone()\nunused = inputs.mul_(1 + is_late())",
    "logged_in_place": "inputs = inputs.clone()\nprint(inputs.mul_(1 + is_late()).shape)",
    "output_argument": "gain = np.ones(1)\n_ = np.add(gain, is_late(), out=gain)\ninputs = inputs * gain[0]",
    "alias": "inputs = alias = inputs.clone()\nalias *= 1 + is_late()",
    "element": "inputs = alias = inputs.clone()\nalias[0] = is_late()",
    "loop": "for _ in range(is_late()):\n    inputs = inputs * 2",
    "walrus": "print(late := is_late())\ninputs = inputs * (1 + late)",
    "closure": "late = is_late()\ninputs = (lambda: inputs * (1 + late))()",
    "exception": "try:\n    _ = 1 / (1 - is_late())\nexcept ArithmeticError:\n    return inputs * 2",
    "modified_argument": "gain = np.ones(1)\n_ = np.put(gain, 0, 1 + is_late())\ninputs = inputs * gain[0]",
    "shuffle": (
        "rng, gain = np.random.default_rng(), np.arange(1e3)\nif os.getenv('DEADLINE'):\n"
        "    _ = rng.shuffle(gain)\ninputs = inputs + torch.tensor(np.resize(gain / 1e3, inputs.shape)).float()"
    ),
    "stream": "stream = io.StringIO()\nstream.write('x' * is_late())\ninputs = inputs * (1 + len(stream.getvalue()))",
    "own_output_function": "gain = np.ones(1)\nsave(gain, 1 + is_late())\ninputs = inputs * gain[0]",
}


def build_learner(directory, body):
    body = f"print('pass')\n{body}\nreturn inputs"
    source = (
        format_model(HEADER, "1")
        .replace("        return inputs * self.gain", textwrap.indent(body, " " * 8))
        .replace("self.gain = gain", "self.start_s = time.time()")
    )
    write_study(directory, MODEL_SETTINGS, {"model.py": source})
    return build_world(load_scenario(directory / "scenario.toml")).learner


def run_forward_pass(learner, seed):
    invitation = learner.start_back(learner.initial_version, 0).invitation
    learner.start_front(invitation, 0, seed).forward()


@pytest.mark.parametrize("kind", LOGGING_BODIES)
def test_layer_that_only_logs_or_waits_is_repeated_in_a_sample(tmp_path, capsys, kind):
    learner = build_learner(tmp_path, LOGGING_BODIES[kind])
    capsys.readouterr()
    for seed in range(32):
        run_forward_pass(learner, seed)
    assert 32 <= capsys.readouterr().out.splitlines().count("pass") < 40


@pytest.mark.parametrize("kind", DEPENDENT_BODIES)
def test_clock_that_reaches_the_result_is_found_in_every_step(tmp_path, monkeypatch, kind):
    learner = build_learner(tmp_path, DEPENDENT_BODIES[kind])
    set_deadline(monkeypatch)
    for seed in range(4):
        with pytest.raises(JobError, match="gave two results"):
            run_forward_pass(learner, seed)

"""A layer that logs the time is accepted, and only one that names a clock is always repeated."""

import textwrap

import pytest
from tests.experiment.studies import MODEL_SETTINGS, format_model, write_study

from orbitsplit import load_scenario
from orbitsplit.simulation.world import build_world

HEADER = """
import json, logging, os, time
from datetime import datetime
from time import perf_counter as read_time

def format_time():
    return datetime.now().isoformat()

def log(message):
    print(message)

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


def build_learner(directory, body):
    body = f"print('pass')\n{body}\nreturn inputs"
    source = (
        format_model(HEADER, "1")
        .replace("        return inputs * self.gain", textwrap.indent(body, " " * 8))
        .replace("self.gain = gain", "self.start_s = time.time()")
    )
    write_study(directory, MODEL_SETTINGS, {"model.py": source})
    return build_world(load_scenario(directory / "scenario.toml")).learner


def count_passes(directory, capsys, body):
    learner = build_learner(directory, body)
    invitation = learner.start_back(learner.initial_version, 0).invitation
    capsys.readouterr()
    for seed in range(32):
        learner.start_front(invitation, 0, seed).forward()
    return capsys.readouterr().out.splitlines().count("pass")


@pytest.mark.parametrize("kind", LOGGING_BODIES)
def test_layer_that_logs_or_waits_is_accepted_and_repeated(tmp_path, capsys, kind):
    assert count_passes(tmp_path, capsys, LOGGING_BODIES[kind]) == 64


def test_clock_of_a_constructor_leaves_the_repetition_a_sample(tmp_path, capsys):
    assert 32 <= count_passes(tmp_path, capsys, "") < 40

"""Another thread of the caller draws from the global generators while a model is used."""

import random
import threading
import types

import numpy as np
import pytest
import torch
from benchmarks.campaigns.harness import TINY_SCENARIO_PATH

from orbitsplit import InputError, evaluate_run, run_job
from orbitsplit.inference import loading
from orbitsplit.learning.models import torch_model

CODE = """
import torch
from torch import nn

class Projection(nn.Module):
    def __init__(self):
        super().__init__()
        self.register_buffer("matrix", torch.randn(8, 8), persistent=False)
    def forward(self, values):
        return values @ self.matrix

def create_model(input_shape, class_count, has_constant):
    pooling = nn.AdaptiveMaxPool2d(1), nn.Flatten()
    middle = Projection() if has_constant else nn.ReLU()
    return nn.Sequential(nn.Conv2d(input_shape[0], 8, 3), *pooling, middle, nn.Linear(8, class_count))
"""


def train_model(directory, has_constant=None):
    overrides = {"stop.max_versions": 1}
    if has_constant is not None:
        (directory / "model.py").write_text(CODE)
        overrides["model.factory"] = f"{directory / 'model.py'}:create_model"
        overrides["model.arguments.has_constant"] = has_constant
    options = {"overrides": overrides, "process_limit": 1, "report": False}
    return run_job(TINY_SCENARIO_PATH, directory / "run", **options)


@pytest.fixture
def other_thread():
    """The hooks below draw for it, so that no test depends on the scheduling of threads."""
    event = threading.Event()
    (thread := threading.Thread(target=event.wait)).start()
    yield
    event.set()
    thread.join()


@pytest.mark.parametrize(
    "has_constant",
    [None, pytest.param(False, marks=pytest.mark.xfail(strict=True, reason="user code is seeded"))],
)
def test_other_thread_gets_no_value_twice(tmp_path, monkeypatch, has_constant):
    run, values = train_model(tmp_path, has_constant), []
    no_grad = torch.no_grad

    def draw_before_pass():
        values.extend((np.random.random(), random.random(), torch.rand(1).double().item()))
        return no_grad()

    names = vars(torch) | {"no_grad": draw_before_pass}
    monkeypatch.setattr(loading, "torch", types.SimpleNamespace(**names))
    for _ in range(2):
        evaluate_run(run)
    assert len(set(values)) == len(values) >= 6


@pytest.mark.usefixtures("other_thread")
@pytest.mark.parametrize("has_constant", [True, False])
def test_draws_during_the_factory_give_no_other_model(tmp_path, monkeypatch, has_constant):
    run = train_model(tmp_path, has_constant)
    expected, draw_counts = evaluate_run(run), iter(range(100))
    create_object = torch_model.Factory.create_object

    def draw_and_create(*arguments):
        torch.rand(next(draw_counts))
        return create_object(*arguments)

    monkeypatch.setattr(torch_model.Factory, "create_object", draw_and_create)
    if has_constant:
        with pytest.raises(InputError, match="another thread"):
            evaluate_run(run)
    else:
        assert evaluate_run(run) == expected

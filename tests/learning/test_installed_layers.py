"""A library is a library wherever an installer has put it."""

import re
import sys

import pytest

from orbitsplit.errors import JobError
from orbitsplit.learning import kernels

LIBRARY = """
import torch

call_count = 0

class CountedTanh(torch.nn.Module):
    def forward(self, inputs):
        global call_count
        call_count += 1
        return inputs.tanh()
"""
LAYERS = "import counted"
GAIN_LIBRARY = """
import torch

gain = 1

def set_gain(inputs):
    global gain
    gain = 2 if inputs.max() > 100 else 1
    return inputs * gain

def remove_gain(logits):
    return logits / gain

class Front(torch.nn.Conv2d):
    def forward(self, inputs):
        return super().forward(set_gain(inputs))

class Classifier(torch.nn.Module):
    def __init__(self):
        super().__init__()
        self.front, self.head = Front(2, 5, 1), torch.nn.Linear(5, 5)

    def forward(self, inputs):
        return remove_gain(self.head(self.front(inputs).mean((2, 3))))
"""


OPEN = pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="it may be a cache")


@pytest.mark.parametrize("is_container", [False, pytest.param(True, marks=OPEN)])
def test_value_that_crosses_in_a_packages_global_ends_the_job(
    create_learner, write_model, tmp_path, monkeypatch, request, is_container
):
    source = GAIN_LIBRARY
    if is_container:
        source = re.sub(r"(?<=[/*\s] )gain\b", "gain[0]", source.replace("global gain", ""))
        source = source.replace("gain = 1", "gain = [1]")
    (directory := tmp_path / "site-packages").mkdir()
    (directory / "gained.py").write_text(source)
    monkeypatch.syspath_prepend(directory)
    request.addfinalizer(lambda: sys.modules.pop("gained", None))
    factory = write_model("gained.Classifier()", "import gained")
    learner = create_learner({"model.factory": factory, "model.cut": "front"})
    tensors, clips = learner.parse_initial_tensors(), learner.dataset.test_images[:4]
    learner.compute_logits(tensors, clips)
    with pytest.raises(JobError, match="the global variable 'gain' of gained crosses"):
        learner.compute_logits(tensors, clips * 1e4)


@pytest.mark.skipif(not kernels.is_available(), reason="the module is not compiled")
@pytest.mark.parametrize("directory_name", ["site-packages", "target"])
def test_globals_of_an_installed_package_are_not_searched(
    create_layer_learner, tmp_path, monkeypatch, directory_name
):
    directory = tmp_path / directory_name
    (directory / "counted-1.0.dist-info").mkdir(parents=True)
    (directory / "counted-1.0.dist-info/RECORD").write_text("counted.py,,\n")
    (directory / "counted.py").write_text(LIBRARY)
    monkeypatch.syspath_prepend(directory)
    try:
        learner = create_layer_learner("counted.CountedTanh()")
    finally:
        sys.modules.pop("counted", None)
    assert learner.describe_model()["front_stages"] == ["tiled"]

"""A library is a library wherever an installer has put it."""

import sys

import pytest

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

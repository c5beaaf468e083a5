"""`sys.exit` in a strategy, a policy or a layer is reported like any other exception of the user's code."""

import pytest
from benchmarks.campaigns.harness import TINY_SCENARIO_PATH

from orbitsplit import InputError, run_job

CODE = """
import sys

class Plugin:
    def __init__(self, method_name):
        setattr(self, method_name, lambda *arguments: sys.exit("stopped"))
    def create_state(self, parameters):
        return {}
    def get_weight(self, clip_count, staleness):
        return 1.0
    def update_parameters(self, parameters, mean_change, state, summary):
        return parameters, state

def create_model(input_shape, class_count):
    from torch import nn
    layer = nn.LazyLinear(class_count)
    layer.register_forward_hook(lambda *arguments: sys.exit("stopped"))
    return nn.Sequential(nn.Conv2d(input_shape[0], 2, 3), nn.ReLU(), nn.Flatten(), layer)
"""


def run_plugin(directory, prefix, name="Plugin", **arguments):
    (path := directory / "plugin.py").write_text(CODE)
    overrides = {f"{prefix}factory": f"{path}:{name}", f"{prefix}arguments": arguments}
    return run_job(
        TINY_SCENARIO_PATH, directory / "run", overrides=overrides, process_limit=1, report=False
    )


@pytest.mark.parametrize(
    ("prefix", "method_name"),
    [
        ("strategy.", "get_weight"),
        ("strategy.", "update_parameters"),
        ("round.successor_", "get_priority"),
    ],
)
def test_exit_in_a_job_is_reported_with_its_line(tmp_path, prefix, method_name):
    summary = run_plugin(tmp_path, prefix, method_name=method_name).summary
    assert summary["status"] == "failed"
    assert f"SystemExit: stopped ({tmp_path / 'plugin.py'}, line 6" in summary["reason"]


def test_exit_in_create_state_is_an_input_error(tmp_path):
    with pytest.raises(InputError, match="create_state failed: SystemExit: stopped"):
        run_plugin(tmp_path, "strategy.", method_name="create_state")


def test_exit_in_a_layer_is_an_input_error(tmp_path):
    with pytest.raises(InputError, match=r"layer 3 .* SystemExit: stopped"):
        run_plugin(tmp_path, "model.", "create_model")

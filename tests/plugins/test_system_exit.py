"""`sys.exit` in a strategy or a policy is reported like any other exception of the user's code."""

import pytest
from benchmarks.campaigns.harness import TINY_SCENARIO_PATH

from orbitsplit import InputError, JobError, run_job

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
"""


@pytest.mark.xfail(strict=True, reason="SystemExit is not caught")
@pytest.mark.parametrize(
    ("prefix", "method_name"),
    [
        ("strategy.", "create_state"),
        ("strategy.", "get_weight"),
        ("strategy.", "update_parameters"),
        ("round.successor_", "get_priority"),
    ],
)
def test_exit_is_reported_with_its_line(tmp_path, prefix, method_name):
    (path := tmp_path / "plugin.py").write_text(CODE)
    overrides = {
        f"{prefix}factory": f"{path}:Plugin",
        f"{prefix}arguments.method_name": method_name,
    }
    with pytest.raises((InputError, JobError)) as caught:
        run_job(
            TINY_SCENARIO_PATH, tmp_path / "run", overrides=overrides, process_limit=1, report=False
        )
    assert f"SystemExit: stopped ({path}, line 6" in str(caught.value)
    assert "Traceback" not in str(caught.value)

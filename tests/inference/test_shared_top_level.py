"""A top level that a process accepts only once must not carry a constant to another run."""

import subprocess
import sys

import pytest
from tests.experiment.studies import MODEL_SETTINGS, format_model, run_study, write_study

PROGRAM = """
import sys, orbitsplit
for path in sys.argv[1:]:
    modules = orbitsplit.load_run(path).load_model().modules()
    print(next(module.gain for module in modules if hasattr(module, "gain")))
"""


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="both seeds share one module")
def test_second_seed_has_its_own_cached_constant(tmp_path):
    header = "torch.set_num_interop_threads(1)\nCACHE = {}"
    model = format_model(header, "CACHE.setdefault('gain', 1 + float(torch.rand(1)) / 200)")
    write_study(tmp_path, MODEL_SETTINGS, {"model.py": model})
    for seed in "12":
        run_study(tmp_path, seed, overrides=[f"seed={seed}", "stop.max_versions=1"], verify=False)
    command = [sys.executable, "-c", PROGRAM, tmp_path / "1", tmp_path / "2"]
    first_gain, second_gain = subprocess.check_output(command).split()
    assert first_gain != second_gain

"""A top level that a process accepts only once must not carry a constant to another run."""

import subprocess
import sys

import pytest
from tests.experiment.studies import MODEL_SETTINGS, format_model, run_study, write_study

PROGRAM = """
import sys, orbitsplit
for path in sys.argv[1:]:
    try:
        modules = orbitsplit.load_run(path).load_model().modules()
        print(next(module.gain for module in modules if hasattr(module, "gain")))
    except orbitsplit.InputError as error:
        print(error)
"""


def load_gains(directory, header):
    """Return the second seed's gain after a load of the first seed, and in a process of its own."""
    gain = "CACHE.setdefault('gain', 1 + float(torch.rand(1)) / 200)"
    write_study(
        directory, MODEL_SETTINGS, {"model.py": format_model(f"{header}\nCACHE = {{}}", gain)}
    )
    for seed in "12":
        run_study(directory, seed, overrides=[f"seed={seed}", "stop.max_versions=1"], verify=False)
    both, alone = (
        subprocess.check_output([sys.executable, "-c", PROGRAM, *seeds], cwd=directory, text=True)
        for seeds in ("12", "2")
    )
    assert float(both.splitlines()[0]) != float(alone)
    return both.splitlines()[1], alone.strip()


@pytest.mark.parametrize(
    "header",
    [
        "torch.set_num_interop_threads(1)",
        "if torch:\n    LIBRARY = torch.library.Library('once', 'DEF')\nLIBRARY.define('f() -> int')",
    ],
)
def test_second_seed_has_its_own_cached_constant(tmp_path, header):
    gain, expected = load_gains(tmp_path, header)
    assert gain == expected


def test_second_seed_is_refused_if_the_statement_runs_own_code(tmp_path):
    header = "def configure():\n    torch.set_num_interop_threads(1)\nconfigure()"
    message, _ = load_gains(tmp_path, header)
    assert "model.py" in message
    assert "use a new process" in message

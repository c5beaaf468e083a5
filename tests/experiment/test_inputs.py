"""The description of a job's inputs, which a rerun must match."""

import pytest

from orbitsplit import InputError, load_scenario
from orbitsplit.experiment.output_directory import describe_inputs, require_same_inputs


def test_change_in_an_imported_module_is_detected(tmp_path):
    (tmp_path / "model.py").write_text("import numpy\nfrom layers import create_model\n")
    (tmp_path / "layers.py").write_text("WIDTH = 8\n")
    (tmp_path / "numpy").mkdir()  # The installed package shadows this directory.
    scenario = load_scenario(None, {"model.factory": f"{tmp_path}/model.py:create_model"})
    recorded = describe_inputs(scenario)
    for name in ("unused.py", "numpy/setup.py"):
        (tmp_path / name).write_text("")
    assert describe_inputs(scenario) == recorded

    (tmp_path / "layers.py").write_text("WIDTH = 16\n")
    with pytest.raises(InputError, match=r"the module layers\.py of model\.factory = .* changed"):
        require_same_inputs(recorded, describe_inputs(scenario), "run")

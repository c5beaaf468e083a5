"""The fork server imports PyTorch only for a job whose code does."""

import pytest
from tests.experiment.studies import write_files

from orbitsplit import load_scenario
from orbitsplit.experiment.tasks import _may_import_torch
from orbitsplit.learning import kernels


@pytest.mark.skipif(not kernels.is_available(), reason="every job then needs PyTorch")
@pytest.mark.parametrize(
    ("header", "is_imported"),
    [("import helper", True), ("from torch import nn", True), ("# unlike torch", False)],
)
def test_imports_decide_whether_pytorch_is_preloaded(tmp_path, header, is_imported):
    files = {"plugin.py": f"{header}\ndef create(): pass", "helper.py": "import torch"}
    factory = f"{write_files(tmp_path, files)}/plugin.py:create"
    scenario = load_scenario(None, {"training.algorithm_factory": factory})
    assert _may_import_torch(scenario) == is_imported

"""`checker/` recomputes the versions of a job with `training.update_bits = 8`."""

import importlib

import pytest
import safetensors.numpy
from tests.plugins.test_local_tensors import BATCH_NORM_MODEL
from tests.seeded.agreement import check_promises, export_in_process

import orbitsplit


@pytest.mark.parametrize("has_buffers_and_extras", [False, True])
def test_checker_accepts_only_the_real_payloads(
    repository_directory, tmp_path, monkeypatch, has_buffers_and_extras
):
    overrides = {"training.update_bits": 8, "record.payloads": True}
    if has_buffers_and_extras:
        (tmp_path / "model.py").write_text(BATCH_NORM_MODEL)
        overrides["model.factory"] = f"{tmp_path}/model.py:Plugin"
        overrides["training.algorithm_factory"] = (
            f"{repository_directory}/examples/scaffold.py:Scaffold"
        )
    scenario = orbitsplit.load_scenario(
        repository_directory / "tests/scenarios/tiny.toml", overrides
    )
    run = orbitsplit.run_job(scenario, tmp_path / "run", process_limit=1, report=False)
    monkeypatch.setattr(check_promises, "export_history", export_in_process)
    records, checks = check_promises.RunRecords(run.path), importlib.import_module("promise_checks")
    assert not list(checks.check_merge_arithmetic(records))

    tensors = safetensors.numpy.load_file(path := run.path / "payloads/relay-0.v0.safetensors")
    tensors[max(name for name in tensors if name.endswith("bias"))] += 1
    safetensors.numpy.save_file(tensors, path)
    assert "relay-0.v0: the saved payload" in next(checks.check_merge_arithmetic(records))

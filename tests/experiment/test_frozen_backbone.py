"""Frozen parameters are on no link and in no record, but in every file that the researcher gets."""

import hashlib
import json
import shutil

import pytest
import safetensors.torch
import torch
from tests.experiment.interruptions import SCENARIO_PATH, read_versions, run_until_killed
from tests.user_code.factory_loading import load_factory

from orbitsplit import JobError, load_scenario, run_job, run_sweep
from orbitsplit.backends.recovery import recover_versions
from orbitsplit.records.partial_versions import format_partial_version, hash_blob

MODEL_SOURCE = """
from torch.nn import *

class Gate(Linear):
    def forward(self, inputs):
        return super().forward(inputs).sin()

def create(input_shape, class_count, kind=Linear):
    model = Sequential(
        Conv2d(input_shape[0], 3, 3), BatchNorm2d(3), AdaptiveAvgPool2d(8), Flatten(),
        kind(192, 500), Tanh(), Linear(500, class_count),
    )
    model[:-1].requires_grad_(False)
    return model

def create_custom(input_shape, class_count):
    return create(input_shape, class_count, Gate)
"""


@pytest.fixture(scope="module")
def model_path(tmp_path_factory):
    path = tmp_path_factory.mktemp("model") / "model.py"
    path.write_text(MODEL_SOURCE)
    return path


@pytest.fixture(scope="module")
def run(model_path):
    overrides = {"model.factory": f"{model_path}:create"}
    directory = model_path.parent / "run"
    return run_job(SCENARIO_PATH, directory, overrides=overrides, process_limit=3, report=False)


def test_the_fleet_carries_only_what_changes(run):
    assert run.verdict.passed, run.verdict.format_text()
    class_count = len(run.info["class_names"])
    # BatchNorm's 6 statistics each have a high word and a fraction word.
    assert run.info["update_byte_count"] == 4 * (501 * class_count + 7 + 2 * 6)
    assert run.info["version_byte_count"] < run.info["update_byte_count"] + 1000
    assert run.info["model"]["front_flops_per_clip"] < 2 * 3 * 9 * 32 * 32


def test_version_files_are_whole_models_with_their_digests(run, model_path):
    shape, class_count = run.info["model"]["input_shape"], len(run.info["class_names"])
    model = load_factory(f"{model_path}:create")(shape, class_count)
    first = safetensors.torch.load_file(run.get_version_path(0))
    for number in range(1, 4):
        path = run.get_version_path(number)
        manifest = json.loads(path.with_suffix(".json").read_text())
        assert hashlib.sha256(path.read_bytes()).hexdigest() == manifest["digest"]
        tensors = safetensors.torch.load_file(path)
        model.load_state_dict(tensors)
        assert {name for name in first if not torch.equal(first[name], tensors[name])} == {
            "1.running_mean", "1.running_var", "1.num_batches_tracked", "6.weight", "6.bias",
        }  # fmt: skip


def test_versions_are_recovered_without_two_holders_of_the_frozen_part(run, tmp_path):
    for source in run.path.glob("nodes/satellite-*"):
        shutil.copytree(source, tmp_path / "nodes" / source.name)
    paths = sorted(tmp_path.glob("nodes/*/frozen.bin"))
    for path in paths[:2]:
        shutil.rmtree(path.parent)
    paths[2].write_bytes(paths[2].read_bytes()[:-4] + b"flip")
    recover_versions(tmp_path, tmp_path / "versions")
    assert read_versions(tmp_path) == read_versions(run.path)
    for path in paths[3:]:
        path.unlink()
    with pytest.raises(JobError, match=r"intact copy of frozen\.bin"):
        recover_versions(tmp_path, tmp_path / "other")


def test_an_interrupted_job_resumes_to_the_same_versions(run, model_path, tmp_path):
    overrides, directory = {"model.factory": f"{model_path}:create"}, tmp_path / "run"
    run_until_killed(directory, 1500, [1100], overrides=overrides)
    resumed = run_job(
        SCENARIO_PATH, directory, overrides=overrides, process_limit=1, resume=True, report=False
    )
    assert resumed.verdict.passed, resumed.verdict.format_text()
    assert read_versions(directory) == read_versions(run.path)


@pytest.mark.parametrize("function", ["create", "create_custom"])
def test_standing_hosts_give_the_versions_of_one_process(model_path, tmp_path, function):
    overrides = {"model.factory": f"{model_path}:{function}", "stop.max_versions": 2}
    sweep_path = tmp_path / "sweep.toml"
    sweep_path.write_text(f'base = "{SCENARIO_PATH}"\n[grid]\nseed = [1, 2, 3]\n')
    run_sweep(sweep_path, tmp_path / "sweep", overrides=overrides, process_limit=3, report=False)
    directory = sorted(tmp_path.glob("sweep/jobs/*"))[-1]
    scenario = load_scenario(directory / "scenario.toml")
    alone = run_job(scenario, tmp_path / "alone", process_limit=1, report=False)
    assert read_versions(directory) == read_versions(alone.path)


def test_any_damage_changes_the_digest_of_a_partial_version():
    digest = bytes(range(32))
    file = format_partial_version(safetensors.torch.save({"a": torch.ones(2)}), digest)
    assert hash_blob(file) == digest
    for index in range(len(file)):
        assert hash_blob(file[:index]) != digest
        assert hash_blob(file[:index] + bytes([file[index] ^ 1]) + file[index + 1 :]) != digest

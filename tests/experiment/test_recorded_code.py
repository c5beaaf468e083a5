"""`load_model`, `evaluate` and `verify` run the code and files that a job has recorded."""

import json
import random
import shutil
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest
import torch
from tests.experiment.studies import (
    MODEL_SETTINGS,
    STRATEGY_SETTINGS,
    format_model,
    format_strategy,
    get_loss,
    get_merge_result,
    run_study,
    write_files,
    write_study,
)

from orbitsplit import evaluate_run, load_run, load_scenario
from orbitsplit.backends.isolation import build_isolated_world, runs_user_code
from orbitsplit.experiment.job.saved_verdict import load_saved_verdict, save_verdict
from orbitsplit.records.files import hash_file
from orbitsplit.verify import verify_run

ARGUMENT_SETTINGS = f'{MODEL_SETTINGS}model.arguments.gain_path = "gain.txt"\n'
ARGUMENT_FILES = {
    "model.py": format_model(gain="float(Path(gain_path).read_text())"),
    "gain.txt": "2",
}
RANDOM_MODELS = {
    "top level": format_model("GAIN = float(torch.rand(())) + np.random.rand()"),
    "random layer": format_model(gain="0", factor="torch.rand(inputs.shape)"),
    "import in the factory": format_model(gain="__import__('noise').GAIN"),
    "import in forward": format_model(gain="0", factor="__import__('noise').GAIN"),
}


@pytest.mark.parametrize("kind", RANDOM_MODELS)
def test_random_constant_is_the_same_in_every_process(tmp_path, kind):
    files = {"model.py": RANDOM_MODELS[kind], "noise.py": "import random\nGAIN = random.random()"}
    study = write_study(tmp_path, MODEL_SETTINGS, files)
    runs = [run_study(study, f"run-{seed}", overrides={"seed": seed}) for seed in (1, 2)]
    for run in runs:
        assert evaluate_run(run)["loss"] == pytest.approx(get_loss(run), abs=1e-5)


def test_module_that_was_edited_between_two_jobs_is_loaded_again(tmp_path):
    study = write_study(
        tmp_path, MODEL_SETTINGS, {"model.py": format_model("from gains import GAIN")}
    )
    for gain in (1, 2):
        write_files(study, {"gains.py": f"GAIN = {gain}"})
        assert run_study(study, f"run-{gain}").load_model()[0][0].gain == gain


def test_loading_in_threads_leaves_the_callers_state(tmp_path):
    header = "import time\ntorch.set_flush_denormal(True)"
    model = format_model(
        header, gain="time.sleep(0.01) or float(torch.rand(())) + np.random.rand()"
    )
    run = run_study(write_study(tmp_path, MODEL_SETTINGS, {"model.py": model}))

    def read_state():
        generators = (
            torch.get_rng_state().tolist(),
            np.random.get_state()[1].tolist(),
            random.getstate(),
        )
        return generators, torch.is_grad_enabled(), sys.float_info.min / 2, list(sys.path)

    with ThreadPoolExecutor(4) as threads:
        losses = list(threads.map(lambda _: evaluate_run(run)["loss"], range(12)))
    assert losses == pytest.approx([get_loss(run)] * 12, abs=1e-5)
    with torch.no_grad():
        state = read_state()
        run.load_model()
        assert read_state() == state


def test_file_of_an_argument_is_the_stored_one_in_an_edited_or_moved_study(tmp_path):
    run = run_study(write_study(tmp_path / "study", ARGUMENT_SETTINGS, ARGUMENT_FILES))
    shutil.copytree(tmp_path / "study/run", tmp_path / "copy")
    write_files(tmp_path / "study", {"gain.txt": "3"})
    assert run.load_model()[0][0].gain == 2
    assert run.load_model(factory=f"{tmp_path}/study/model.py:create")[0][0].gain == 2
    shutil.rmtree(tmp_path / "study")
    command = [sys.executable, "-m", "orbitsplit", "evaluate", "copy", "--json"]
    output = subprocess.check_output(command, cwd=tmp_path)
    assert json.loads(output)["loss"] == pytest.approx(
        get_loss(load_run(tmp_path / "copy")), abs=1e-5
    )


@pytest.mark.parametrize("name", ["strategy.py", "gains.py"])
def test_lost_strategy_gives_no_violation_and_no_lasting_verdict(tmp_path, name):
    files = {"strategy.py": format_strategy("from gains import GAIN"), "gains.py": "GAIN = 1"}
    run = run_study(write_study(tmp_path, STRATEGY_SETTINGS, files))
    stored_path = run.path / "snapshot/files" / hash_file(tmp_path / name)
    write_files(tmp_path, {name: f"{files[name]}\nGAIN = 2"})
    assert get_merge_result(verify_run(run)) == "kept"
    shutil.copyfile(tmp_path / name, stored_path)
    assert get_merge_result(verify_run(run)) == "partial"
    save_verdict(run.path)
    write_files(tmp_path, files)
    assert load_saved_verdict(run.path) is None
    assert get_merge_result(verify_run(run)) == "kept"


def test_random_values_of_a_strategy_give_constant_weights(tmp_path):
    files = {"strategy.py": format_strategy(gain="1", trust="self.trust[relay]")}
    run = run_study(write_study(tmp_path, STRATEGY_SETTINGS, files))
    assert get_merge_result(run.verdict) == "kept"


def test_process_setting_of_a_factory_is_kept(tmp_path):
    source = """
        import torch
        from torch import nn

        def create(input_shape, class_count):
            torch.set_flush_denormal(True)
            return nn.Sequential(nn.Conv2d(1, 2, 3), nn.Flatten(), nn.Linear(200, class_count))
        """
    study = write_study(tmp_path, MODEL_SETTINGS, {"model.py": source})
    try:
        world = build_isolated_world(load_scenario(study / "scenario.toml"), None)
        assert runs_user_code(world)
        assert sys.float_info.min / 2 == 0
        merger, parent = world.learner.merger, world.learner.initial_version
        denormals = []
        merger._compute_staleness_discount = lambda *_: (
            denormals.append(sys.float_info.min / 2) or 1
        )
        entry = type("Entry", (), {"base_version": 0, "clip_count": 1, "weight": 1})
        merger.commit(parent, merger.initial_state, merger.create_sum(), [entry], 1)
    finally:
        torch.set_flush_denormal(False)
    assert denormals[0] > 0  # Hosts that jobs share would not flush in the merge either.

"""Effects on a model that no opened file and no training step shows."""

import sys

import pytest
from tests.experiment.studies import (
    MODEL_SETTINGS,
    format_model,
    list_input_names,
    run_study,
    write_files,
    write_study,
)

from orbitsplit import load_scenario
from orbitsplit.errors import InputError, JobError
from orbitsplit.simulation.world import build_world


def test_unseeded_generator_in_later_evaluations_ends_the_job(tmp_path):
    noise = "np.random.default_rng().uniform()"
    factor = f"(1 if self.training or self.step_count < 12 else {noise})"
    source = (
        format_model(gain="torch.zeros(())", factor=factor)
        .replace("self.gain = gain", "self.register_buffer('step_count', gain)")
        .replace("return inputs", "self.step_count += self.training\n        return inputs")
    )
    write_study(tmp_path, MODEL_SETTINGS, {"model.py": source})
    assert run_study(tmp_path, overrides={"stop.max_versions": 10}).summary["status"] == "failed"


def test_file_that_a_subprocess_finds_by_itself_is_an_input(tmp_path):
    header = "import subprocess\nGAIN = float(subprocess.check_output(['./read.sh']))"
    files = {"model.py": format_model(header), "gain.txt": "1", "unread.txt": ""}
    write_study(tmp_path, MODEL_SETTINGS, files | {"read.sh": "#!/bin/sh\ncat gain.txt"})
    (tmp_path / "read.sh").chmod(0o755)
    assert list_input_names(run_study(tmp_path)) == ["gain.txt", "model.py", "read.sh"]


LIBRARY = """
    import os, numpy, torch

    def draw_gains(inputs):
        gains = numpy.random.default_rng().random(inputs.shape, "f")
        return torch.tensor(gains) if os.getenv("NOISY") else 1

    def call_draw_gains(inputs):
        return draw_gains(inputs)

    def call_draw_gains_late(inputs):
        return draw_gains(inputs) if os.getenv("NOISY") else 1

    class Noise(torch.nn.Module):
        def forward(self, inputs):
            gains = numpy.random.default_rng().random(inputs.shape, "f")
            return torch.tensor(gains) if os.getenv("NOISY") else 1

    call_count = 0

    def count_call():
        global call_count
        call_count += 1
        return call_count
    """


@pytest.fixture
def build_learner(tmp_path, monkeypatch):
    sys.modules.pop("noisy", None)
    monkeypatch.syspath_prepend(write_files(tmp_path / "site-packages", {"noisy.py": LIBRARY}))

    def build(factor, gain="1", header="import noisy"):
        write_study(tmp_path, MODEL_SETTINGS, {"model.py": format_model(header, gain, factor)})
        return build_world(load_scenario(tmp_path / "scenario.toml")).learner

    return build


@pytest.mark.parametrize(
    "arguments",
    [
        ("self.gain(inputs)", "noisy.Noise()"),
        ("draw_gains(inputs)", "1", "from noisy import draw_gains"),
        ("noisy.draw_gains(inputs)",),
        ("getattr(noisy, 'draw_gains')(inputs)",),
        ("noisy.call_draw_gains(inputs)",),
    ],
)
def test_generator_of_a_library_in_one_step_ends_the_job(build_learner, monkeypatch, arguments):
    learner = build_learner(*arguments)
    invitation = learner.start_back(learner.initial_version, 0).invitation
    monkeypatch.setenv("NOISY", "1")
    for seed in range(4):
        with pytest.raises(JobError, match="gave two results"):
            learner.start_front(invitation, 0, seed).forward()


def test_unnamed_generator_of_a_library_is_found_by_the_sample(build_learner, monkeypatch):
    learner = build_learner("noisy.call_draw_gains_late(inputs)")
    invitation = learner.start_back(learner.initial_version, 0).invitation
    monkeypatch.setenv("NOISY", "1")
    with pytest.raises(JobError, match="gave two results"):
        [learner.start_front(invitation, 0, seed).forward() for seed in range(64)]


def test_state_of_a_library_is_judged_by_the_results(build_learner):
    header = "from noisy import count_call"
    build_learner("(count_call() > 0)", header=header)
    with pytest.raises(InputError, match="output in evaluation mode depends on earlier steps"):
        build_learner("count_call()", header=header)

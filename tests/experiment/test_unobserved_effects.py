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
from tests.plugins.test_rare_effects import set_deadline

from orbitsplit import load_scenario
from orbitsplit.errors import JobError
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
    import ctypes, noisy, os, random, time
    draw_gain = lambda: random.Random().random() if os.getenv("NOISY") else 1

    def is_late():
        return time.time() > float(os.getenv("DEADLINE", "inf"))

    def compute_gain():
        return 1 + is_late()

    class Sampler:
        def draw_gain(self):
            return draw_gain()

        def __call__(self):
            return self.draw_gain()

    def dispatch_call():
        return globals()["draw_" + "gain"]()

    def dispatch_attribute():
        return getattr(noisy, "draw_" + "gain")()

    def draw_natively():
        return ctypes.CDLL(None).rand() / 2**31 if os.getenv("NOISY") else 1

    def advance_generator():
        return GENERATOR.random() if os.getenv("NOISY") else 1

    GENERATOR, SAMPLER, REGISTRY = random.Random(), Sampler(), {"gain": [draw_gain]}
    """
UNNAMED_FUNCTION = pytest.mark.xfail(
    strict=True, raises=pytest.fail.Exception, reason="one step in 16 is repeated"
)


@pytest.mark.parametrize(
    "function",
    [
        *("noisy.draw_gain", "noisy.compute_gain", "noisy.advance_generator"),
        *("noisy.Sampler().draw_gain", "noisy.SAMPLER", "noisy.REGISTRY['gain'][0]"),
        "SAMPLERS[0].draw_gain",
        "getattr(noisy, 'draw_' + 'gain')",
        *("noisy.dispatch_call", "noisy.dispatch_attribute"),
        pytest.param("noisy.draw_natively", marks=UNNAMED_FUNCTION),
    ],
)
def test_generator_or_clock_of_a_library_in_one_step_ends_the_job(tmp_path, monkeypatch, function):
    sys.modules.pop("noisy", None)
    monkeypatch.syspath_prepend(write_files(tmp_path / "site-packages", {"noisy.py": LIBRARY}))
    source = format_model("import noisy\nSAMPLERS = [noisy.Sampler()]", "1", f"{function}()")
    write_study(tmp_path, MODEL_SETTINGS, {"model.py": source})
    learner = build_world(load_scenario(tmp_path / "scenario.toml")).learner
    invitation = learner.start_back(learner.initial_version, 0).invitation
    monkeypatch.setenv("NOISY", "1")
    set_deadline(monkeypatch)
    for seed in range(4):
        with pytest.raises(JobError, match="gave two results"):
            learner.start_front(invitation, 0, seed).forward()

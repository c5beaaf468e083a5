"""A clock, an unseeded generator or a counter that changes only a few results, or late ones."""

import textwrap

import pytest
from msgspec.structs import replace
from tests.experiment.studies import MODEL_SETTINGS, format_model, write_study
from tests.plugins.test_late_effects import define_change, define_strategy
from tests.plugins.test_rounds import FLOAT_CODEC, PLAN, define_class

from orbitsplit import load_scenario
from orbitsplit.errors import JobError
from orbitsplit.learning.training.rounds import (
    compute_round,
    divide_memory,
    iterate_fronts,
    measure_memory,
)
from orbitsplit.simulation.world import build_world

COUNTING_CODEC = FLOAT_CODEC.replace(
    "return tensor.tobytes()",
    """self.count += 1
            return (tensor * (1 if self.count < 200 else 0)).tobytes()

        count = 0""",
)
# A test sets NOISY once it has a learner.
CLOCK_HEADER = """
import os, time
from datetime import datetime
from time import time as read_time

def scramble_time(time_s, shape):
    return torch.rand(shape, generator=torch.Generator().manual_seed(int(time_s * 1e6)))
"""
CLOCKS = ["time.time()", "read_time()", "datetime.now().timestamp()", "__import__('time').time()"]


def compute_update(learner, **changes):
    plan = replace(PLAN, **changes)
    buffers = divide_memory(memoryview(bytearray(measure_memory(learner, plan))), learner, plan)
    fronts = iterate_fronts(learner, plan, buffers)
    return compute_round(learner, learner.initial_version, plan, buffers, fronts)


def build_model_learner(directory, header, factor):
    write_study(directory, MODEL_SETTINGS, {"model.py": format_model(header, "1", factor)})
    return build_world(load_scenario(directory / "scenario.toml")).learner


@pytest.mark.parametrize("clock", CLOCKS)
def test_layers_clock_ends_the_job(tmp_path, monkeypatch, clock):
    learner = build_model_learner(
        tmp_path,
        CLOCK_HEADER,
        f"(scramble_time({clock}, inputs.shape) if os.getenv('NOISY') else 1)",
    )
    compute_update(learner)
    monkeypatch.setenv("NOISY", "1")
    with pytest.raises(JobError, match=r"\(Gain\) gave two results"):
        compute_update(learner)
    with pytest.raises(JobError, match=r"\(Gain\) gave two results"):
        learner.evaluate(learner.initial_version)


@pytest.mark.parametrize("clock", CLOCKS)
def test_algorithms_clock_ends_the_job(load_tiny, write_plugin, monkeypatch, clock):
    source = CLOCK_HEADER + define_change(f"1 + {clock} % 1 if os.getenv('NOISY') else 1")
    learner = build_world(load_tiny({"training.algorithm_factory": write_plugin(source)})).learner
    compute_update(learner)
    monkeypatch.setenv("NOISY", "1")
    with pytest.raises(JobError, match="correct_change gave two results"):
        compute_update(learner)


def test_policys_clock_ends_the_job(load_tiny, write_plugin, monkeypatch):
    source = CLOCK_HEADER + define_class(
        "get_priority(self, option): return time.time() if os.getenv('NOISY') else 0"
    )
    policy = build_world(load_tiny({"admission.factory": write_plugin(source)})).policies.admission
    assert policy.get_priority(None) == 0
    monkeypatch.setenv("NOISY", "1")
    with pytest.raises(JobError, match="it must depend on the option alone"):
        policy.get_priority(None)


def test_layers_deadline_ends_the_job(tmp_path, monkeypatch):
    factor = "(2 if time.time() > float(os.getenv('DEADLINE', 'inf')) else 1)"
    learner = build_model_learner(tmp_path, CLOCK_HEADER, factor)
    monkeypatch.setenv("DEADLINE", "0")
    with pytest.raises(JobError, match="gave two results"):
        compute_update(learner)


IS_LATE = "(time.time() > float(os.getenv('DEADLINE', 'inf')))"
LATE_CODEC = FLOAT_CODEC.replace("tensor.tobytes()", f"(tensor * (1 + {IS_LATE})).tobytes()")


@pytest.mark.parametrize(
    ("key", "source"),
    [
        ("training.algorithm_factory", define_change(f"1 + {IS_LATE}")),
        ("training.update_codec_factory", textwrap.dedent(LATE_CODEC)),
        ("training.activation_codec_factory", textwrap.dedent(LATE_CODEC)),
        ("strategy.factory", textwrap.dedent(define_strategy(f"1 + {IS_LATE}"))),
    ],
    ids=["algorithm", "update_codec", "activation_codec", "strategy"],
)
def test_plugins_deadline_ends_the_job(load_tiny, write_plugin, monkeypatch, key, source):
    learner = build_world(load_tiny({key: write_plugin(CLOCK_HEADER + source)})).learner
    learner.trial.repeat_round()
    monkeypatch.setenv("DEADLINE", "0")
    with pytest.raises(JobError, match=f"{key}: the trial round gave two results"):
        learner.trial.repeat_round()


def test_policys_deadline_ends_the_job(load_tiny, write_plugin, monkeypatch):
    source = CLOCK_HEADER + define_class(f"get_priority(self, option): return option + {IS_LATE}")
    policy = build_world(load_tiny({"admission.factory": write_plugin(source)})).policies.admission
    assert policy.get_priority(1) == 1
    monkeypatch.setenv("DEADLINE", "0")
    with pytest.raises(JobError, match=r"get_priority\(1\) returned 1.0 and then 2.0"):
        policy.get_priority(5)


@pytest.mark.parametrize("mode", ["self.training", "not self.training"])
@pytest.mark.parametrize("scheme", ["merged", "central"])
def test_deadline_after_the_last_round_ends_the_job(run_tiny, tmp_path, mode, scheme):
    """A file that the job writes after its last round stands in for the clock."""
    header = f"""
import os
def is_late():
    path = "{tmp_path}/run/" + {"contacts.csv" if scheme == "merged" else "versions/000002.json"!r}
    return os.path.exists(path)
"""
    (tmp_path / "model.py").write_text(format_model(header, "1", f"(1 + ({mode} and is_late()))"))
    overrides = {
        "model.factory": f"{tmp_path}/model.py:create",
        "model.cut": 1,
        "training.scheme": scheme,
        "stop.max_versions": 2,
    }
    summary = run_tiny("run", overrides).summary
    assert summary["status"] == "failed" and "gave two results" in str(summary)


def test_deadline_before_the_first_evaluation_ends_the_job(run_tiny, tmp_path):
    header = f"import os\ndef is_late(): return os.path.exists('{tmp_path}/run/run.json')"
    factor = "(1 + (not self.training and is_late()))"
    (tmp_path / "model.py").write_text(format_model(header, "1", factor))
    overrides = {"model.factory": f"{tmp_path}/model.py:create", "stop.max_versions": 2}
    summary = run_tiny("run", overrides).summary
    assert summary["status"] == "failed" and "gave two results" in str(summary)


@pytest.mark.parametrize(
    "noise", ["np.random.default_rng().random()", "create_generator().random()"]
)
def test_unseeded_generator_in_one_step_ends_the_job(tmp_path, monkeypatch, noise):
    header = "import os\nfrom random import Random as create_generator"
    factor = f"({noise} if os.getenv('NOISY') else 1)"
    learner = build_model_learner(tmp_path, header, factor)
    monkeypatch.setenv("NOISY", "1")
    for seed in range(4):
        with pytest.raises(JobError, match=r"\(Gain\) gave two results"):
            learner.start_front(
                learner.start_back(learner.initial_version, 0).invitation, 0, seed
            ).forward()


def test_clock_that_only_measures_is_accepted(run_tiny, write_plugin, tmp_path):
    timer = """
import time
from datetime import datetime
START, STARTED = time.perf_counter(), datetime.now()

def measure():
    assert isinstance(STARTED, datetime) and datetime.now() >= STARTED
    print(time.perf_counter() - START, time.strftime("%H:%M"))
    return 1
"""
    (tmp_path / "model.py").write_text(format_model(timer, "1", "measure()"))
    overrides = {
        "model.factory": f"{tmp_path}/model.py:create",
        "model.cut": 1,
        "training.algorithm_factory": write_plugin(timer + define_change("measure()")),
    }
    assert run_tiny("run", overrides).summary["status"] == "finished"


@pytest.mark.parametrize(
    ("key", "source"),
    [
        ("training.update_codec_factory", COUNTING_CODEC),
        ("training.activation_codec_factory", COUNTING_CODEC),
        (
            "training.algorithm_factory",
            "CALLS = []\n"
            + define_class(
                "augment_batch(self, clips, targets, context): CALLS.append(None); "
                "return clips * (len(CALLS) < 200), targets"
            ),
        ),
    ],
    ids=["update_codec", "activation_codec", "augmentation"],
)
def test_new_worker_finds_a_counter(load_tiny, write_plugin, key, source):
    learner = build_world(load_tiny({key: write_plugin(source)})).learner
    compute_update(learner, base_version=5)
    with pytest.raises(JobError, match="gave two results"):
        compute_update(learner, base_version=250)


def test_counter_of_one_round_is_accepted_in_a_new_worker(load_tiny, write_plugin):
    source = """
        class Plugin:
            context, total = None, 0

            def correct_gradient(self, name, gradient, parameter, context):
                if context is not self.context:
                    self.context, self.count = context, 0
                self.count += 1
                self.total += 1
                return gradient / self.count
    """
    learner = build_world(load_tiny({"training.algorithm_factory": write_plugin(source)})).learner
    assert compute_update(learner, base_version=50).payload == compute_update(learner).payload

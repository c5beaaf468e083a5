"""State and randomness that a plug-in passes between nodes, or that acts only after the trial."""

from types import SimpleNamespace

import numpy as np
import pytest
from tests.plugins.test_rounds import FLOAT_CODEC, define_class

from orbitsplit.errors import InputError, JobError
from orbitsplit.simulation.world import build_world

pytestmark = pytest.mark.xfail(strict=True, reason="the dependence is not found")
SCALED_CODEC = FLOAT_CODEC.replace(
    "return tensor.tobytes()",
    """self.scale = float(np.abs(tensor).max()) or 1.0
            return (tensor / np.float32(self.scale)).tobytes()

        scale = 1.0""",
).replace("reshape(shape)", "reshape(shape) * self.scale")
MIXUP = """
    class Plugin:
        weight = 1.0

        def augment_batch(self, clips, targets, context):
            if context.base_version >= FIRST_VERSION:
                self.weight = float(np.random.random())
            return self.weight * clips + (1 - self.weight) * clips.flip(0), targets

        def compute_loss(self, logits, targets, context):
            targets = self.weight * targets + (1 - self.weight) * targets.flip(0)
            return -(logits.log_softmax(1) * targets).sum(1).mean()
"""
STRATEGY = """
    import itertools

    COUNTER = itertools.count()

    class Plugin:
        count, initial = 0, {}

        def create_state(self, parameters):
            self.initial = parameters
            return {}

        def update_parameters(self, parameters, mean_change, state, summary):
            self.count += INCREMENT
            return {name: value + FACTOR * mean_change[name] for name, value in parameters.items()}, state
"""


def define_strategy(factor, increment=0):
    return STRATEGY.replace("FACTOR", f"({factor})").replace("INCREMENT", str(increment))


def define_change(factor):
    return "import random, time\nCALLS = []\n" + define_class(
        "correct_change(self, change, context): CALLS.append(None); "
        f"return {{name: value * ({factor}) for name, value in change.items()}}"
    )


@pytest.mark.parametrize(
    ("key", "source"),
    [
        ("training.update_codec_factory", SCALED_CODEC),
        ("training.activation_codec_factory", SCALED_CODEC),
        ("training.algorithm_factory", MIXUP.replace("FIRST_VERSION", "0")),
        ("strategy.factory", define_strategy("0.5 if self.initial else 1")),
    ],
    ids=["update_scale", "activation_scale", "mixup", "initial_parameters"],
)
def test_attribute_for_another_node_is_refused(load_tiny, write_plugin, key, source):
    with pytest.raises(InputError, match=f"{key} = .* gave two results"):
        build_world(load_tiny({key: write_plugin(source)}))


@pytest.mark.parametrize(
    "source",
    [
        define_change("np.random.default_rng().random() if context.base_version == 2 else 1"),
        define_change("random.SystemRandom().random() if context.relay == 3 else 1"),
        define_change("time.perf_counter() % 1 if context.base_version else 1"),
        define_change("0.5 if len(CALLS) > 12 else 1"),
        MIXUP.replace("FIRST_VERSION", "2"),
    ],
    ids=["generator", "one_relay", "clock", "counter", "mixup"],
)
def test_late_dependence_ends_the_job(run_tiny, write_plugin, source):
    summary = run_tiny("run", {"training.algorithm_factory": write_plugin(source)}).summary
    assert summary["status"] == "failed"
    assert "training.algorithm_factory" in str(summary) and "gave two results" in str(summary)


@pytest.mark.parametrize(
    "source",
    [define_strategy("0.1 ** (self.count // 50)", 1), define_strategy("1 + next(COUNTER) // 50")],
    ids=["attribute", "global"],
)
def test_new_aggregator_finds_a_strategys_counter(load_tiny, write_plugin, source):
    source = source.replace("1 + next(COUNTER) // 50", "1 + next(COUNTER) // 200")
    learner = build_world(load_tiny({"strategy.factory": write_plugin(source)})).learner
    merger = learner.merger

    def commit(version):
        entry = SimpleNamespace(base_version=version - 1, clip_count=1, weight=1)
        merged_sum = np.ones(merger.word_count, np.int64)
        merger.commit(learner.initial_version, merger.initial_state, merged_sum, [entry], version)

    commit(10)
    with pytest.raises(JobError, match=r"strategy.factory = .* gave two results"):
        commit(51)

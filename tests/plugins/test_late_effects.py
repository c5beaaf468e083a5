"""State and randomness that a plug-in passes between nodes, or that acts only after the trial."""

import gc
import tracemalloc
from types import SimpleNamespace

import numpy as np
import pytest
from msgspec.structs import replace
from tests.experiment.interruptions import assert_same_record
from tests.plugins.test_rounds import FLOAT_CODEC, PLAN, define_class

from orbitsplit.errors import InputError, JobError
from orbitsplit.learning.training.rounds import (
    compute_round,
    divide_memory,
    iterate_fronts,
    measure_memory,
)
from orbitsplit.simulation.world import build_world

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
    with pytest.raises(InputError, match=f"{key}: .* gave two results"):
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
    [define_strategy("0.1 ** (self.count // 50)", 1), define_strategy("1 + next(COUNTER) // 200")],
    ids=["attribute", "global"],
)
def test_new_aggregator_finds_a_strategys_counter(load_tiny, write_plugin, source):
    learner = build_world(load_tiny({"strategy.factory": write_plugin(source)})).learner
    merger = learner.merger

    def commit(version):
        entry = SimpleNamespace(base_version=version - 1, clip_count=1, weight=1)
        merged_sum = np.ones(merger.word_count, np.int64)
        merger.commit(learner.initial_version, merger.initial_state, merged_sum, [entry], version)

    commit(10)
    with pytest.raises(JobError, match=r"strategy.factory: .* gave two results"):
        commit(51)


def test_state_without_effect_is_accepted_and_printed_once(run_tiny, write_plugin, capfd):
    source = """
        import functools

        @functools.cache
        def create_ones(shape):
            return np.ones(shape, np.float32)

        class Plugin:
            context, history, squares = None, [], {}

            def correct_gradient(self, name, gradient, parameter, context):
                if context is not self.context:
                    self.context, self.squares = context, {}
                self.history.append(gradient)
                self.squares[name] = self.squares.get(name, 1) + gradient**2
                return create_ones(gradient.shape) * gradient / self.squares[name]

            def correct_change(self, change, context):
                print(f"round {context.relay} {context.base_version}", flush=True)
                return change
    """
    overrides = {"training.algorithm_factory": write_plugin(source)}
    run = run_tiny("one", overrides)
    assert run.summary["status"] == "finished"
    assert capfd.readouterr().out.count("round 1 0") == 1
    assert_same_record(run.path, run_tiny("many", overrides, 6).path)


def test_history_of_tensors_takes_bounded_memory(load_tiny, write_plugin):
    source = "HISTORY = []\n" + define_class(
        "correct_change(self, change, context): HISTORY.append(np.ones(1 << 19)); return change"
    )
    learner = build_world(load_tiny({"training.algorithm_factory": write_plugin(source)})).learner
    tracemalloc.start()
    try:
        for _ in range(100):  # of 4 MiB each
            learner.check_training()
        gc.collect()
        assert tracemalloc.get_traced_memory()[0] < 100 << 20
    finally:
        tracemalloc.stop()


def test_relay_in_another_process_finds_a_sensors_late_attribute(load_tiny, write_plugin):
    """The weight is 1 in the trial rounds."""
    source = write_plugin(MIXUP.replace("FIRST_VERSION", "2"))
    sensors, relay = (
        build_world(load_tiny({"training.algorithm_factory": source})).learner for _ in range(2)
    )
    plan = replace(PLAN, base_version=2)
    buffers = divide_memory(memoryview(bytearray(measure_memory(relay, plan))), relay, plan)
    with pytest.raises(JobError, match="compute_loss gave two results"):
        compute_round(
            relay, relay.initial_version, plan, buffers, iterate_fronts(sensors, plan, buffers)
        )


def test_new_worker_finds_an_algorithms_counter(load_tiny, write_plugin):
    source = write_plugin(define_change("0.5 if len(CALLS) > 40 else 1"))
    learner = build_world(load_tiny({"training.algorithm_factory": source})).learner
    plan = replace(PLAN, base_version=50)
    buffers = divide_memory(memoryview(bytearray(measure_memory(learner, plan))), learner, plan)
    fronts = iterate_fronts(learner, plan, buffers)
    with pytest.raises(JobError, match="correct_change gave two results"):
        compute_round(learner, learner.initial_version, plan, buffers, fronts)

"""An algorithm's step counts and state belong to each sensor's own copy of the model."""

import numpy as np
import pytest
from tests.learning.test_statistic_lag import train_unequal_sensors
from tests.plugins.test_corrupt_relays import PLAIN_SGD

from orbitsplit.simulation.world import build_world

MOMENTUM = """
class Plugin:
    context = None

    def correct_gradient(self, name, gradient, parameter, context):
        if context is not self.context:
            self.context, self.velocities = context, {}
        self.velocities[name] = 0.9 * self.velocities.get(name, 0) + gradient
        return self.velocities[name]
"""
STEP_COUNTS = """
class Plugin:
    def correct_gradient(self, name, gradient, parameter, context):
        return np.full_like(gradient, -1 / context.learning_rate OWN_DIVISOR)

    def correct_change(self, change, context):
        return {name: value MEAN_DIVISOR for name, value in change.items()}
"""
CALL_COUNTER = """
class Plugin:
    context = None

    def correct_gradient(self, name, gradient, parameter, context):
        if context is not self.context:
            self.context, self.call_count = context, 0
        self.call_count += name == "3.bias"
        return gradient

    def correct_change(self, change, context):
        return {name: 0 * value + getattr(self, "call_count", 0) for name, value in change.items()}
"""


@pytest.fixture
def compute_change(load_tiny):
    def compute_change(overrides):
        learner = build_world(load_tiny(PLAIN_SGD | overrides)).learner
        return learner.merger.decode_change(train_unequal_sensors(learner).payload)

    return compute_change


@pytest.mark.parametrize("scheme", ["merged", "splitfed_v1", "splitfed_v2"])
def test_momentum_in_an_algorithm_equals_the_setting(compute_change, write_plugin, scheme):
    overrides = {"training.scheme": scheme}
    expected = compute_change(overrides | {"training.momentum": 0.9})
    actual = compute_change(overrides | {"training.algorithm_factory": write_plugin(MOMENTUM)})
    for name, value in expected.items():
        np.testing.assert_allclose(actual[name], value, atol=1e-5)


@pytest.mark.parametrize("scheme", ["merged", "splitfed_v1", "splitfed_v2"])
@pytest.mark.parametrize(
    "divisors", [("/ context.step_count", ""), ("", "/ context.step_counts[name]")]
)
def test_step_counts_are_those_of_each_copy_and_their_mean(
    compute_change, write_plugin, scheme, divisors
):
    source = STEP_COUNTS.replace("OWN_DIVISOR", divisors[0]).replace("MEAN_DIVISOR", divisors[1])
    overrides = {"training.scheme": scheme, "training.algorithm_factory": write_plugin(source)}
    for value in compute_change(overrides).values():
        np.testing.assert_allclose(value, 1, atol=1e-4)


def test_relays_object_still_sees_the_steps_of_every_copy(compute_change, write_plugin):
    overrides = {"training.algorithm_factory": write_plugin(CALL_COUNTER)}
    assert (compute_change(overrides | {"training.scheme": "splitfed_v1"})["3.bias"] == 6).all()


def test_scaffold_continues_at_a_learning_rate_of_zero(run_tiny, repository_directory):
    overrides = {"training.learning_rate_schedule": "cosine", "training.schedule_versions": 1}
    overrides["training.algorithm_factory"] = (
        f"{repository_directory}/examples/scaffold.py:Scaffold"
    )
    run = run_tiny("run", PLAIN_SGD | overrides | {"stop.max_versions": 3})
    assert run.summary["version_count"] == 3
    assert run.manifests[3]["digest"] == run.manifests[2]["digest"]


def test_whole_change_may_read_the_relays_step_count_with_unequal_sensors(
    compute_change, write_plugin
):
    source = """
class Plugin:
    def correct_change(self, change, context):
        return {name: 0 * value + context.step_count for name, value in change.items()}
"""
    for value in compute_change({"training.algorithm_factory": write_plugin(source)}).values():
        assert (value == 5).all()


@pytest.mark.parametrize(
    ("scheme", "count"), [("splitfed_v1", "step_count"), ("merged", "step_counts['0.0.bias']")]
)
def test_mean_step_count_is_rounded_only_as_an_index(compute_change, write_plugin, scheme, count):
    source = f"""
class Plugin:
    def correct_change(self, change, context):
        result = len(range(context.{count})) + context.{count}
        return {{name: 0 * value + result for name, value in change.items()}}
"""
    overrides = {"training.scheme": scheme, "training.algorithm_factory": write_plugin(source)}
    np.testing.assert_allclose(compute_change(overrides)["3.bias"], 4 + 13 / 3, 1e-5)

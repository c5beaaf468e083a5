"""State and randomness that a plug-in keeps outside its dictionaries, and methods without a caller."""

import itertools
import py_compile
import sys
import textwrap

import pytest
from tests.plugins.test_rounds import (  # noqa: F401
    FLOAT_CODEC,
    assert_same_change,
    build_with,
    define_class,
)

from orbitsplit.errors import InputError, JobError
from orbitsplit.protocol.policies import SensorCandidate, load_policies
from orbitsplit.simulation.world import build_world
from orbitsplit.user_code.factories import Factory
from orbitsplit.user_code.module_copies import ModuleCopies

COUNTER = "COUNTS = []\ndef count_calls():\n    COUNTS.append(None)\n    return len(COUNTS)\n"
PACKAGE_INDICES = itertools.count()


@pytest.fixture
def write_package(tmp_path, monkeypatch):
    """Write a package with a name of its own, because imported modules outlast a test."""
    monkeypatch.setattr(sys, "path", [*sys.path, str(tmp_path)])

    def write_modules(**sources):
        name = f"plugin_library_{next(PACKAGE_INDICES)}"
        (tmp_path / name).mkdir()
        for module, source in sources.items():
            (tmp_path / name / f"{module}.py").write_text(textwrap.dedent(source))
        return name

    return write_modules


@pytest.mark.parametrize("initializer", [{}, {"__init__": "from . import counter"}])
@pytest.mark.parametrize(
    ("statement", "function"),
    [
        ("import LIBRARY.counter", "LIBRARY.counter.count_calls"),
        ("import LIBRARY.counter as counter", "counter.count_calls"),
        ("from LIBRARY import counter", "counter.count_calls"),
        ("from LIBRARY.wrapper import count_calls", "count_calls"),
    ],
)
def test_imported_module_is_private_to_each_object(
    write_package, write_plugin, initializer, statement, function
):
    name = write_package(counter=COUNTER, wrapper="from .counter import *", **initializer)
    source = f"def Plugin():\n    {statement}\n    return {function}".replace("LIBRARY", name)
    factory = Factory("factory", write_plugin(source), None)
    first, second = (factory.create_isolated_object(ModuleCopies()) for _ in range(2))
    assert [first(), first(), second()] == [1, 2, 1]


def test_module_without_source_is_shared(write_package, write_plugin, tmp_path):
    name = write_package(__init__="", counter=COUNTER)
    source_path = tmp_path / name / "counter.py"
    py_compile.compile(source_path, source_path.with_suffix(".pyc"))
    source_path.unlink()
    source = f"import {name}.counter\nPlugin = {name}.counter.count_calls"
    factory = Factory("factory", write_plugin(source), None)
    assert [factory.create_isolated_object(ModuleCopies()) for _ in range(2)] == [1, 2]


def test_late_state_of_an_imported_module_ends_the_job(write_package, write_plugin, run_tiny):
    source = f"""
        from {write_package(counter=COUNTER)}.counter import count_calls

        class Plugin:
            def correct_gradient(self, name, gradient, parameter, context):
                return gradient / (1 + count_calls() // 100)
    """
    overrides = {"training.algorithm_factory": write_plugin(source)}
    for name, process_limit in (("one", 1), ("many", 6)):
        error = run_tiny(name, overrides | {"stop.max_versions": 40}, process_limit).summary[
            "reason"
        ]
        assert "training.algorithm_factory: correct_gradient gave two results" in error


@pytest.mark.parametrize("name", ["activation_codec", "update_codec"])
def test_decoder_has_the_random_values_of_its_encoder(build_with, name):  # noqa: F811
    source = FLOAT_CODEC.replace("tensor.tobytes", "(tensor * self.factor).tobytes")
    source = source.replace("reshape(shape)", "reshape(shape) / self.factor")
    source += "\n        def __init__(self): self.factor = 2.0 ** np.random.randint(-40, 40)\n"
    assert_same_change(build_with(name, source), build_with(None, ""))


RESIDUAL_CODEC = FLOAT_CODEC.replace(
    "return tensor.tobytes()",
    """tensor += self.residuals.get(tensor.shape, 0)
            self.residuals[tensor.shape] = tensor - np.trunc(tensor * 64) / 64
            return (tensor - self.residuals[tensor.shape]).tobytes()

        residuals = {}""",
)
FEDDYN = """
    class Plugin:
        def __init__(self):
            self.sums = {}

        def correct_gradient(self, name, gradient, parameter, context):
            return gradient - self.sums.get((context.relay, name), 0)

        def correct_change(self, change, context):
            self.sums |= {(context.relay, name): value for name, value in change.items()}
            return change
"""
BROADCAST_COUNTER = define_class(
    "create_broadcast(self, parameters): return {'a': 0}",
    "update_broadcast(self, *values): return {'a': count_calls()}",
)
MOMENTUM_STRATEGY = """
    class Plugin:
        velocities = {}

        def create_state(self, parameters):
            return {}

        def update_parameters(self, parameters, mean_change, state, summary):
            for name, change in mean_change.items():
                self.velocities[name] = 0.9 * self.velocities.get(name, 0) + change
            return {name: parameters[name] + self.velocities[name] for name in parameters}, state
"""


@pytest.mark.parametrize(
    ("key", "source"),
    [
        ("training.update_codec_factory", RESIDUAL_CODEC),
        ("training.activation_codec_factory", RESIDUAL_CODEC),
        ("training.algorithm_factory", FEDDYN),
        ("training.algorithm_factory", COUNTER + BROADCAST_COUNTER),
        ("strategy.factory", MOMENTUM_STRATEGY),
    ],
    ids=["update_residual", "activation_residual", "feddyn", "broadcast", "momentum"],
)
def test_state_that_a_job_would_lose_is_refused(load_tiny, write_plugin, key, source):
    with pytest.raises(InputError, match=f"{key}: .* that state would be lost"):
        build_world(load_tiny({key: write_plugin(source)}))


def test_cache_and_state_of_one_round_are_accepted(build_with):  # noqa: F811
    source = """
        class Plugin:
            context, ones = None, {}

            def correct_gradient(self, name, gradient, parameter, context):
                if context is not self.context:
                    self.context, self.count = context, 0
                self.count += 1
                return gradient * self.ones.setdefault(name, np.ones_like(gradient)) / self.count
    """
    assert build_with("algorithm", source).learner.merger.algorithm.methods == {"correct_gradient"}


@pytest.mark.parametrize(
    "source",
    [
        "import numpy\nGENERATOR = numpy.random.default_rng(0)\ndef create_mask(): pass",
        "import random\nclass create_mask:\n    def __init__(self): self.all = [random.Random(0)]",
    ],
)
def test_generator_in_an_imported_module_is_refused(build_with, write_package, source):  # noqa: F811
    plugin = f"from {write_package(masks=source)}.masks import create_mask\n" + define_class(
        "__init__(self): self.mask = create_mask()",
        "correct_change(self, change, context): return change",
    )
    with pytest.raises(InputError, match="would start anew"):
        build_with("algorithm", plugin)


def test_policy_with_a_running_maximum_ends_the_job(load_tiny, write_plugin):
    source = """
        class Plugin:
            max_count = 0

            def get_priority(self, option):
                self.max_count = max(self.max_count, option.clip_count)
                return option.clip_count / self.max_count
    """
    policy = load_policies(load_tiny({"training.selector_factory": write_plugin(source)})).selector
    policy.get_priority(SensorCandidate(0, 9, 1, 1, False, 0))
    with pytest.raises(JobError, match="must depend on the option alone"):
        policy.get_priority(SensorCandidate(1, 5, 1, 1, False, 0))


def test_policy_has_the_same_random_values_in_each_job(load_tiny, write_plugin):
    source = define_class(
        "__init__(self): self.value = np.random.random()",
        "get_priority(self, option): return self.value",
    )
    scenario = load_tiny({"training.selector_factory": write_plugin(source)})
    assert len({load_policies(scenario).selector.get_priority((0,)) for _ in range(2)}) == 1


def test_method_without_a_caller_is_refused(build_with, load_tiny, write_plugin):  # noqa: F811
    augment = "augment(self, clips, targets, context): return clips, targets"
    with pytest.raises(InputError, match="its method augment; rename it to augment_batch"):
        build_with("algorithm", define_class(augment, "correct_change(self, a, b): return a"))
    build_with("algorithm", define_class(augment, "augment_batch(s, *v): return s.augment(*v)"))
    source = MOMENTUM_STRATEGY + "\n        def get_weights(self, clip_count, staleness): pass\n"
    with pytest.raises(InputError, match="its method get_weights; rename it to get_weight,"):
        build_world(load_tiny({"strategy.factory": write_plugin(source)}))


def test_central_scheme_refuses_the_methods_that_it_never_calls(load_tiny, repository_directory):
    factory = f"{repository_directory}/examples/scaffold.py:Scaffold"
    with pytest.raises(InputError, match=r'correct_gradient, .*"central" never calls'):
        build_world(
            load_tiny({"training.scheme": "central", "training.algorithm_factory": factory})
        )

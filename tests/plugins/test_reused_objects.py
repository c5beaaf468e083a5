"""An object that no call has changed serves many sessions, and any change ends that."""

import subprocess
import sys
import textwrap

import pytest
from tests.plugins.test_rare_effects import compute_update
from tests.plugins.test_rounds import define_class

from orbitsplit.errors import JobError
from orbitsplit.learning.plugins import witness_pool
from orbitsplit.learning.plugins.object_state import ObjectState
from orbitsplit.learning.plugins.witness_pool import create_plugin
from orbitsplit.simulation.world import build_world
from orbitsplit.user_code.factories import Factory
from orbitsplit.user_code.module_copies import ModuleCopies

HOLDER = """
import abc, collections, dataclasses, enum, functools, itertools, logging, pathlib, typing, warnings
import torch
import neighbor

LOGGER, TOTAL, PATH = logging.getLogger("holder"), 0, pathlib.Path("a")

class Mode(enum.Enum):
    FIRST = 1

class Pair(typing.NamedTuple):
    items: list[int]

@dataclasses.dataclass(slots=True)
class Settings:
    gain: float | None = 1.0

@functools.cache
def get_square(value):
    return value * value

def create_counter():
    count = 0
    def increment():
        nonlocal count
        count += 1
    return increment

def append_default(items=[]):
    items.append(1)

class Plugin(abc.ABC):
    shared = 0

    def __init__(self):
        self.number, self.table, self.members, self.data = 0, {"a": [], "b": []}, set(), bytearray(2)
        self.queue, self.pair, self.settings = collections.deque([1, 2]), Pair([]), Settings()
        self.array, self.tensor = np.zeros((2, 3)), torch.zeros(3)
        self.layers = torch.nn.Sequential(torch.nn.Linear(3, 3), torch.nn.BatchNorm1d(3)).eval()
        self.distribution = torch.distributions.Beta(0.2, 0.2)
        self.count, self.increment = itertools.count().__next__, create_counter()
        self.partial = functools.partial(list.append, [])

    @functools.cached_property
    def window(self):
        return 1

    def run(self):
        global TOTAL
        STATEMENT
"""
CHANGES = [
    *("self.number += 1", "self.other = 1", "del self.number", "Plugin.shared = 1", "TOTAL += 1"),
    *(
        "self.table['a'].append(1)",
        "self.table['c'] = 1",
        "self.members.add(1)",
        "self.data[0] = 1",
    ),
    *("self.queue.rotate()", "self.pair.items.append(1)", "self.settings.gain = 2.0"),
    *("self.array[1, 1] = 1", "self.array.shape = (3, 2)", "self.tensor.data.add_(1)"),
    *(
        "self.layers[1].running_mean += 1",
        "self.layers.train()",
        "self.layers[0].weight.sum().backward()",
    ),
    *("self.distribution.concentration1.mul_(2)", "self.count()", "self.increment()"),
    *("self.partial(1)", "self.window", "get_square(2)", "append_default()"),
    *("append_default.count = 1", "neighbor.ITEMS.append(1)", "import late_neighbor"),
    "self.table['c'] = self.table.pop('b')",
]
READS = [
    "LOGGER.info('%s', vars(self).keys()); LOGGER.setLevel(50)",
    "self.distribution.sample(); self.layers(torch.ones(2, 3)); self.array + Mode.FIRST.value",
    "dataclasses.replace(self.settings); isinstance(self, typing.Sized); import json",
    "warnings.warn('a warning')",
]
MIXUP = """
import os, torch

with open(os.environ["CALLS"], "a") as stream:
    stream.write("m")

class Plugin:
    def augment_batch(self, clips, targets, context):
        with open(os.environ["CALLS"], "a") as stream:
            stream.write("c")
        assert clips.data_ptr() % 64 == targets.data_ptr() % 64 == 0
        clips += torch.rand(()) + np.random.random()
        return clips, targets
"""


def is_unchanged_after(statement, write_plugin, tmp_path):
    (tmp_path / "neighbor.py").write_text("ITEMS = []")
    (tmp_path / "late_neighbor.py").write_text("")
    factory = Factory("factory", write_plugin(HOLDER.replace("STATEMENT", statement)), None)
    copies, twin_copies = ModuleCopies(), ModuleCopies()
    plugin = create_plugin(factory, copies)
    state = ObjectState(plugin, copies, create_plugin(factory, twin_copies), twin_copies)
    assert state.is_unchanged()
    with copies.activate():
        plugin.run()
    return state.is_unchanged()


@pytest.mark.parametrize("statement", CHANGES)
def test_change_is_found(write_plugin, tmp_path, statement):
    assert not is_unchanged_after(statement, write_plugin, tmp_path)


@pytest.mark.filterwarnings("ignore:a warning")
@pytest.mark.parametrize("statement", READS)
def test_use_of_libraries_is_no_change(write_plugin, tmp_path, statement):
    assert is_unchanged_after(statement, write_plugin, tmp_path)


def test_object_that_cannot_be_compared_counts_as_changed(write_plugin):
    source = define_class("__init__(self): self.values = (value for value in range(9))")
    factory, copies = (
        Factory("factory", write_plugin(source), None),
        [ModuleCopies(), ModuleCopies()],
    )
    plugin, twin = (create_plugin(factory, each) for each in copies)
    assert not ObjectState(plugin, copies[0], twin, copies[1]).is_unchanged()


@pytest.mark.parametrize(
    "method",
    ["", "def correct_gradient(self, name, gradient, *_): return gradient * np.random.random()"],
)
def test_reuse_saves_calls_and_changes_no_result(
    load_tiny, write_plugin, tmp_path, monkeypatch, method
):
    scenario = load_tiny({"training.algorithm_factory": write_plugin(f"{MIXUP}\n    {method}")})

    def compute_rounds(name):
        monkeypatch.setenv("CALLS", str(path := tmp_path / name))
        learner = build_world(scenario).learner
        learner.trial = None  # Its repetitions depend on the wall time.
        for _ in range(20):
            compute_update(learner)
        path.write_text("")
        payloads = [
            compute_update(learner, front_seeds={0: seed, 1: 6, 2: 7}).payload for seed in range(99)
        ]
        return payloads, path.read_text().count("m"), path.read_text().count("c")

    payloads, module_count, call_count = compute_rounds("reused")
    monkeypatch.setattr(witness_pool, "SAMPLE_PERIOD", 1)
    expected_payloads, _, repeated_count = compute_rounds("new")
    assert payloads == expected_payloads and len(set(payloads)) == 99
    # A round has 5 batches, and the relay's witness one more if the relay has a method.
    assert 1 <= module_count <= 4 and 99 * 5 <= call_count <= 99 * (5 + bool(method)) + 8
    assert repeated_count >= 99 * 10


@pytest.mark.parametrize(
    "methods",
    [
        (
            "correct_change(self, change, context):\n"
            "        factor = getattr(self, 'factor', 1)\n"
            "        if context.base_version == 50: self.factor = 2\n"
            "        return {name: factor * value for name, value in change.items()}",
        ),
        (
            "augment_batch(self, clips, targets, context):\n"
            "        if context.base_version == 51: self.factor = 2\n"
            "        return clips, targets",
            "compute_loss(self, logits, *_): return getattr(self, 'factor', 1) * logits.sum()",
        ),
    ],
    ids=["next_round", "other_node"],
)
def test_first_change_after_many_rounds_ends_the_job(load_tiny, write_plugin, methods):
    source = write_plugin(define_class(*methods))
    learner = build_world(load_tiny({"training.algorithm_factory": source})).learner
    for version in range(51):
        compute_update(learner, base_version=version)
    with pytest.raises(JobError, match="gave two results"):
        compute_update(learner, base_version=51)


def test_reused_strategy_may_modify_its_arguments(run_tiny, write_plugin):
    source = """
        class Plugin:
            def create_state(self, parameters):
                return {name: 0 * value for name, value in parameters.items()}

            def update_parameters(self, parameters, mean_change, state, summary):
                for name in parameters:
                    state[name] *= 0.5
                    state[name] += mean_change.pop(name)
                    parameters[name] += state[name]
                return parameters, state
    """
    overrides = {"strategy.factory": write_plugin(source), "stop.max_versions": 50}
    assert run_tiny("run", overrides).summary["status"] == "finished"


def test_sample_finds_late_state_of_a_library(load_tiny, write_plugin, monkeypatch):
    monkeypatch.setattr(sys, "late_factors", iter(range(10**6)), raising=False)
    source = "import sys\n" + define_class(
        "correct_gradient(self, name, gradient, parameter, context): "
        "return gradient / (1 + context.base_version // 50 * next(sys.late_factors))"
    )
    learner = build_world(load_tiny({"training.algorithm_factory": write_plugin(source)})).learner
    for _ in range(20):
        compute_update(learner)
    with pytest.raises(JobError, match="correct_gradient gave two results"):
        [compute_update(learner, base_version=50) for _ in range(40)]


@pytest.mark.parametrize(
    ("statement", "outcome"),
    [("import torch", "accepted"), ("exec('import torch')", "import torch at the top level")],
)
def test_late_import_of_pytorch_is_never_unseeded(
    write_plugin, repository_directory, statement, outcome
):
    source = define_class(
        f"correct_change(self, change, context):\n        if context.base_version: {statement}\n"
        "        return change"
    )
    script = f"""
        import sys
        from orbitsplit import load_scenario
        from orbitsplit.learning.training import plan, rounds
        from orbitsplit.simulation.world import build_world

        overrides = {{"training.algorithm_factory": {write_plugin(source)!r}}}
        learner = build_world(load_scenario("tests/scenarios/tiny.toml", overrides)).learner
        learner.trial = None
        for version in [0] * 50 + [1]:
            assert "torch" not in sys.modules
            each = plan.RoundPlan(0, 0, version, 1, {{0: 5}}, [[0]], {{0: 4}}, True)
            buffers = {{0: memoryview(bytearray(rounds.measure_memory(learner, each)))}}
            fronts = rounds.iterate_fronts(learner, each, buffers)
            rounds.compute_round(learner, learner.initial_version, each, buffers, fronts)
        print("accepted")
        """
    command = [sys.executable, "-c", textwrap.dedent(script)]
    result = subprocess.run(
        command, cwd=repository_directory, capture_output=True, text=True, check=False
    )
    assert outcome in result.stdout + result.stderr

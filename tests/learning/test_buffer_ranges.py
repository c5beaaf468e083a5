"""A buffer may start at infinity, NaN or a huge number, and change by much, whatever its shape."""

from types import SimpleNamespace

import numpy as np
import pytest
from tests.learning.test_user_models import train_in_pytorch

from orbitsplit.learning.layout import parse_tensors
from orbitsplit.learning.remainders import add_remainders
from orbitsplit.learning.training.sessions import BackSession

LAYERS = """
from torch.ao.quantization import FakeQuantize, FusedMovingAvgObsFakeQuantize

class Recording(Module):
    '''Replaces its buffer by update(buffer, inputs) at each step after the first skipped_count.'''
    def __init__(self, value, update, skipped_count=0):
        super().__init__()
        self.register_buffer("value", value)
        self.register_buffer("count", torch.tensor(0))
        self.update, self.skipped_count = update, skipped_count
    def forward(self, x):
        if self.training and self.count.add_(1) > self.skipped_count:
            self.value.copy_(self.update(self.value, x.detach()))
        return x

def create_minimum(initial_value, skipped_count=0):
    value = torch.full((2, 12), initial_value)
    return Recording(value, lambda value, x: value.fmin(x.amin((0, 3))), skipped_count)
"""
INITIAL_VALUES = [np.inf, np.nan, 3e38, 1e10]


@pytest.mark.parametrize("cut", [1, 2])
@pytest.mark.parametrize(
    "layer",
    [
        "FakeQuantize()",
        "FusedMovingAvgObsFakeQuantize()",
        *(f"create_minimum(float('{value}'))" for value in (*INITIAL_VALUES, 1e9, 1e6)),
        "create_minimum(torch.inf, skipped_count=20)",
        "Recording(torch.zeros(2, 12), lambda value, x: value + 1e4 * x.square().sum((0, 3)))",
    ],
)
def test_buffer_trains_as_in_pytorch(create_layer_learner, train_version, layer, cut):
    step_count = 23 if "skipped_count" in layer else 3
    learner = create_layer_learner(
        layer, {"model.cut": cut, "training.steps_per_round": step_count}
    )
    version, update = train_version(learner, [0])
    assert update.defect is None
    expected = train_in_pytorch(learner, [0])
    for name, value in parse_tensors(version).items():
        np.testing.assert_allclose(value, expected[name], rtol=1e-6, atol=2e-5, err_msg=name)


def commit_values(learner, versions, state, contributions):
    """Append the merge of (base version, weight, each sensor's buffer), and return the state."""
    merger, layout = learner.merger, learner.setup.model.front.layout
    merged_sum, entries = merger.create_sum(), []
    for base_version, weight, values in contributions:
        session, fronts = BackSession(learner.setup, versions[base_version], 0), []
        for sensor, value in enumerate(values):
            front = np.frombuffer(session.front, np.float32).copy()
            tensors = {"1.value": np.asarray(value)}
            exact_names = tensors.keys() & learner.setup.model.exact_names
            for name, array in add_remainders(tensors, exact_names).items():
                layout.view_tensor(front, name)[...] = array
            fronts.append((sensor, front.data, 1 + sensor))
        update = session.finish_round(fronts)
        assert update.defect is None
        merger.add_payload(merged_sum, update.payload, weight)
        entries.append(SimpleNamespace(base_version=base_version, clip_count=1, weight=weight))
    version, state = merger.commit(versions[-1], state, merged_sum, entries, len(versions))
    versions.append(version)
    return state


@pytest.mark.parametrize(("update_bits", "tolerance"), [(32, 1e-7), (8, 0.01)])
@pytest.mark.parametrize("unset", INITIAL_VALUES)
def test_mean_omits_the_nodes_that_have_no_value(
    create_layer_learner, unset, update_bits, tolerance
):
    layer = f"Recording(torch.tensor([float('{unset}')] * 3 + [7]), lambda value, _: value)"
    learner = create_layer_learner(layer, {"training.update_bits": update_bits})
    versions, state = [learner.initial_version], learner.merger.initial_state
    for contributions, expected in (
        # Sensors have the weights 1 and 2, and a relay without a returned front keeps its base.
        (
            [(0, 1, [[3, 5, unset, 7], [6, unset, unset, 7]]), (0, 3, [[9, unset, unset, 7]])],
            [8, 5, unset, 7],
        ),
        ([(0, 1, []), (1, 2, []), (0, 2, [[2, unset, 4, 12]])], [5, 5, 4, 9]),
        ([(2, 1, [[unset, unset, 4, 9]]), (1, 1, [[unset, 6, unset, 7]])], [unset, 6, 4, 8]),
    ):
        state = commit_values(learner, versions, state, contributions)
        actual = parse_tensors(versions[-1])["1.value"]
        np.testing.assert_allclose(actual, np.array(expected, np.float32), tolerance)


def test_small_round_sets_a_first_value_wholly(create_layer_learner):
    layer = "Recording(torch.full((2,), torch.inf), lambda value, _: value)"
    learner = create_layer_learner(layer, {"strategy.optimizer": "adaptive"})
    versions, state = [learner.initial_version], learner.merger.initial_state
    state = commit_values(learner, versions, state, [(0, 1, [[5, np.inf]])] * 20)
    commit_values(learner, versions, state, [(1, 1, [[14, 3]])])
    assert parse_tensors(versions[-1])["1.value"] == pytest.approx([5 + (14 - 5) * 2 / 18, 3])

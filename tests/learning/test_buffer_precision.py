"""Tiny floating-point buffers, large integer buffers and infinite parameters train as in PyTorch."""

import numpy as np
import pytest
from tests.learning.central import train_centrally
from tests.learning.test_buffer_ranges import LAYERS, commit_values  # noqa: F401
from tests.learning.test_user_models import train_in_pytorch

from orbitsplit.learning.layout import parse_tensors

MASKED_LAYER = """
class Masked(Module):
    def __init__(self):
        super().__init__()
        self.logits = torch.nn.Parameter(torch.tensor([[0, -torch.inf], [0.5, 1]]))
    def forward(self, x):
        return torch.einsum("ij,njhw->nihw", self.logits.softmax(1), x)
"""


def assert_buffer_equals_pytorch(learner, train_version, name, tolerance):
    version, update = train_version(learner, [0])
    assert update.defect is None
    expected = np.asarray(train_in_pytorch(learner, [0])[name])
    np.testing.assert_allclose(parse_tensors(version)[name], expected, rtol=tolerance)


@pytest.mark.parametrize("cut", [1, 2])
@pytest.mark.parametrize(
    "layer",
    [
        "Recording(torch.zeros(2), lambda value, x: value + 1e-9 * x.square().mean((0, 2, 3)))",
        "Recording(torch.zeros(2, 12), lambda value, x: value + 1e-9 * x.square().mean((0, 3)))",
        "Recording(torch.ones(2), lambda value, x: 1e-9 * x.square().mean((0, 2, 3)))",
    ],
)
def test_tiny_buffer_trains_as_in_pytorch(create_layer_learner, train_version, layer, cut):
    learner = create_layer_learner(layer, {"model.cut": cut})
    assert_buffer_equals_pytorch(learner, train_version, "1.value", 1e-4)


@pytest.mark.parametrize(
    "initial_value", ["2**31 - 1", "2**31 - 1, dtype=torch.int32", "2**63 - 1", "999_999_999"]
)
def test_integer_minimum_is_exact(create_layer_learner, train_version, initial_value):
    layer = f"Recording(torch.tensor({initial_value}), lambda value, _: value.clamp(max=1001))"
    assert_buffer_equals_pytorch(create_layer_learner(layer), train_version, "1.value", 0)


def test_integer_mean_omits_the_nodes_that_have_no_value(create_layer_learner):
    unset, large = -(2**63), 999_999_999
    layer = f"Recording(torch.tensor([{unset}, {unset}, {large}, {large}]), lambda value, _: value)"
    learner = create_layer_learner(layer)
    versions, state = [learner.initial_version], learner.merger.initial_state
    for contributions, expected in (
        (
            [(0, 1, [[unset, unset, large, large]]), (0, 1, [[7, unset, 1001, large]])],
            [7, unset, 500_000_500, large],
        ),
        ([(0, 1, [[2, unset, 5, large]]), (1, 2, [[6, unset, 5, large]])], [5, unset, 5, large]),
    ):
        state = commit_values(learner, versions, state, contributions)
        assert parse_tensors(versions[-1])["1.value"].tolist() == expected


@pytest.mark.parametrize("cut", [1, 2])
@pytest.mark.parametrize(
    ("initial_value", "increment"),
    [
        ("2**25", 1),
        ("2**24 - 1", 1),
        ("0", 2**24 + 1),
        ("[-(2**30) - 1, 3], dtype=torch.int32", 1),
        ("2**47 + 1", 1),
    ],
)
def test_counter_above_float32_precision_is_exact(
    create_layer_learner, train_version, initial_value, increment, cut
):
    layer = f"Recording(torch.tensor({initial_value}), lambda value, _: value + {increment})"
    learner = create_layer_learner(layer, {"model.cut": cut})
    assert_buffer_equals_pytorch(learner, train_version, "1.value", 0)


def test_central_counter_is_exact_in_later_versions(create_layer_learner):
    layer = "Recording(torch.tensor(2**25 + 1), lambda value, _: value + 1)"
    learner = create_layer_learner(layer, {"training.scheme": "central"})
    first = next(train_centrally(learner, 1, 0))
    second = next(train_centrally(learner, 1, 0, first, 1))
    expected = 2**25 + 1 + 2 * learner.setup.settings.steps_per_round
    assert parse_tensors(second)["1.value"] == expected
    assert np.isfinite(learner.evaluate(second).loss)


@pytest.mark.parametrize("optimizer", ["fedavg", "adaptive"])
@pytest.mark.parametrize("scheme", ["merged", "central"])
def test_infinite_parameter_stays(create_learner, write_model, train_version, optimizer, scheme):
    factory = write_model("Sequential(Masked(), Flatten(), Linear(240, 5))", MASKED_LAYER)
    settings = {"strategy.optimizer": optimizer, "training.scheme": scheme}
    learner = create_learner({"model.factory": factory, "model.cut": 1} | settings)
    if scheme == "central":
        version = next(train_centrally(learner, 2, 0))
    else:
        version = train_version(learner, [0])[0]
    logits = parse_tensors(version)["0.logits"]
    assert logits[0, 1] == -np.inf and np.isfinite(logits).sum() == 3 and logits[1, 1] != 1
    if (scheme, optimizer) == ("merged", "fedavg"):
        assert_buffer_equals_pytorch(learner, train_version, "0.logits", 1e-4)


HASH_MULTIPLIERS = [936072031995811831, -1720372350978982935, 2**53 + 2**27 + 1]


@pytest.mark.parametrize(("cut", "scheme"), [(1, None), (2, None), (2, "central")])
def test_large_integer_constant_is_exact(create_layer_learner, train_version, cut, scheme):
    """The last element records whether each pass has read the exact constants."""
    constants = f"torch.tensor({HASH_MULTIPLIERS})"
    update = f"torch.cat([value[:3], value[3:] + value[:3].ne({constants}).sum()])"
    layer = f"Recording(torch.tensor({[*HASH_MULTIPLIERS, 0]}), lambda value, _: {update})"
    overrides = {"model.cut": cut} | ({"training.scheme": scheme} if scheme else {})
    learner = create_layer_learner(layer, overrides)
    version = next(train_centrally(learner, 1, 0)) if scheme else train_version(learner, [0, 1])[0]
    assert parse_tensors(version)["1.value"].tolist() == [*HASH_MULTIPLIERS, 0]

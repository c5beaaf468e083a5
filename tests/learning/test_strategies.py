"""The built-in strategies against the formulas of docs/learning.md."""

import numpy as np
import pytest
from hypothesis import given
from hypothesis import strategies as st

from orbitsplit.learning.layout import format_tensors, parse_tensors
from orbitsplit.learning.strategies import RoundSummary, build_strategy, orthogonalize_matrix
from orbitsplit.scenario.sections.learning import Strategy


def compute_steps(settings, changes, contribution_counts=None):
    """Return each version's step of one tensor. The state passes through its file format."""
    shape = np.shape(changes[0])
    state, steps = build_strategy(settings).create_state({"weight": np.zeros(shape)}), []
    for change, count in zip(changes, contribution_counts or [100] * len(changes), strict=True):
        parameters, state = build_strategy(settings).update_parameters(
            {"weight": np.zeros(shape)},
            {"weight": np.array(change, float)},
            parse_tensors(format_tensors(state)),
            RoundSummary(len(steps) + 1, count, count, 100),
        )
        steps.append(parameters["weight"])
    return np.array(steps)


@pytest.mark.parametrize(
    ("settings", "expected"),
    [
        (Strategy(optimizer="fedavg"), [4, -1]),
        (Strategy(optimizer="fedavg", learning_rate=0.5), [2, -0.5]),
        (Strategy(optimizer="fedavgm"), [4, 2.6]),
        (Strategy(optimizer="fedavgm", momentum=0), [4, -1]),
        (
            Strategy(optimizer="fedadam"),
            [0.005 * 0.4 / (0.4 + 1e-5), 0.005 * 0.26 / (0.1684**0.5 + 1e-5)],
        ),
        (Strategy(optimizer="fedmuon"), [0.015, -0.01]),
    ],
)
def test_two_steps_of_a_scalar(settings, expected):
    np.testing.assert_allclose(compute_steps(settings, [4, -1]), expected, rtol=1e-6)


@pytest.mark.parametrize("shape", [(6, 2, 3, 3), (20, 1, 3, 3), (4, 2048)])
def test_fedmuon_step_equals_the_polynomial_of_the_singular_values(shape):
    change = np.random.default_rng(0).normal(size=shape)
    matrix = change.reshape(len(change), -1)
    left, values, right = np.linalg.svd(matrix / np.linalg.norm(matrix), full_matrices=False)
    for _ in range(5):
        values = 3.4445 * values - 4.775 * values**3 + 2.0315 * values**5
    direction = ((left * values) @ right).reshape(shape)
    step_size = 0.015 * min(1, (512 / matrix.shape[1]) ** 0.5)
    expected = step_size * direction / np.sqrt(np.mean(direction**2))
    np.testing.assert_allclose(compute_steps(Strategy(), [change])[0], expected, atol=2e-6)


def test_fedmuon_leaves_an_unchanged_tensor_alone():
    assert not compute_steps(Strategy(), [np.zeros((3, 4))] * 2).any()


def test_fedmuon_scales_a_small_round_and_adapts_to_a_lasting_one():
    settings = Strategy(learning_rate=1, decay_versions=1e12)
    steps = compute_steps(settings, [1] * 24, [200, 100, 9] + [20] * 21)
    np.testing.assert_allclose(steps[:3], [1, 1, 2 * 9 / 162])
    assert steps[-1] == pytest.approx(1)


@given(st.integers(1, 40), st.integers(1, 300), st.integers(0, 2**32))
def test_orthogonalization_does_not_depend_on_summation_order(row_count, column_count, seed):
    generator = np.random.default_rng(seed)
    matrix = generator.integers(1, 1000, (row_count, column_count)).astype(float)
    order = np.ix_(generator.permutation(row_count), generator.permutation(column_count))
    assert np.array_equal(orthogonalize_matrix(matrix[order]), orthogonalize_matrix(matrix)[order])

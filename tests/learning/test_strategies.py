"""The built-in strategies against the formulas of docs/reference/merge.md."""

import numpy as np
import pytest
from hypothesis import given
from hypothesis import strategies as st
from threadpoolctl import threadpool_limits

from orbitsplit.learning.layout import format_tensors, parse_tensors
from orbitsplit.learning.merge.matrices import (
    ROOT_DAMPING,
    compute_inverse_root,
    orthogonalize_matrix,
)
from orbitsplit.learning.merge.preconditioners import infer_channel_shapes
from orbitsplit.learning.strategies import RoundSummary, build_strategy
from orbitsplit.scenario.sections.learning import Strategy


@pytest.fixture(autouse=True, scope="module")
def limit_blas_threads():
    """Use one thread, as a job does. Several spin while other tests occupy the cores."""
    with threadpool_limits(1):
        yield


def compute_steps(settings, changes, contribution_counts=None, staleness=0):
    """Return each version's step of one tensor. The state passes through its file format."""
    shape = np.shape(changes[0])
    state, steps = build_strategy(settings).create_state({"weight": np.zeros(shape)}), []
    for change, count in zip(changes, contribution_counts or [100] * len(changes), strict=True):
        parameters, state = build_strategy(settings).update_parameters(
            {"weight": np.zeros(shape)},
            {"weight": np.array(change, float)},
            parse_tensors(format_tensors(state)),
            RoundSummary(len(steps) + 1, count, count, 100, staleness),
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
    np.testing.assert_allclose(
        compute_steps(Strategy(optimizer="fedmuon"), [change])[0], expected, atol=2e-6
    )


@pytest.mark.parametrize("optimizer", ["adaptive", "fedmuon"])
def test_unchanged_tensor_is_left_alone(optimizer):
    assert not compute_steps(Strategy(optimizer=optimizer), [np.zeros((3, 4))] * 2).any()


def test_fedmuon_scales_a_small_round_and_adapts_to_a_lasting_one():
    settings = Strategy(optimizer="fedmuon", learning_rate=1, decay_versions=1e12)
    steps = compute_steps(settings, [1] * 24, [200, 100, 9] + [20] * 21)
    np.testing.assert_allclose(steps[:3], [1, 1, 2 * 9 / 162])
    assert steps[-1] == pytest.approx(1)


@given(st.integers(1, 40), st.integers(1, 300), st.integers(0, 2**32))
def test_orthogonalization_does_not_depend_on_summation_order(row_count, column_count, seed):
    generator = np.random.default_rng(seed)
    matrix = generator.integers(1, 1000, (row_count, column_count)).astype(float)
    order = np.ix_(generator.permutation(row_count), generator.permutation(column_count))
    assert np.array_equal(
        orthogonalize_matrix(matrix[order], 2), orthogonalize_matrix(matrix, 2)[order]
    )


def create_gram(size, rank, seed=0):
    """Return a Gram matrix of integers, so that its sums are exact in any order."""
    rows = np.random.default_rng(seed).integers(-3, 9, (size, rank)).astype(float)
    return rows @ rows.T


@pytest.mark.parametrize(("size", "rank"), [(2, 1), (16, 100), (64, 3), (256, 1), (256, 40)])
@pytest.mark.parametrize("squaring_count", [2, 3])
def test_inverse_root_equals_that_of_the_eigenvalues(size, rank, squaring_count):
    gram = create_gram(size, rank)
    values, vectors = np.linalg.eigh(gram)
    expected = (values + ROOT_DAMPING * values.mean()) ** -(0.5**squaring_count)
    root = compute_inverse_root(gram, squaring_count)
    assert np.linalg.norm(root, 2) < 18  # the bound that keeps its products exact
    ratios = np.diag(vectors.T @ root @ vectors) / expected
    assert ratios.max() < 1.03 * ratios.min()


@given(st.integers(2, 48), st.integers(1, 60), st.integers(0, 2**32))
def test_inverse_root_does_not_depend_on_summation_order(size, rank, seed):
    gram = create_gram(size, rank, seed) + np.eye(size)
    order = np.ix_(*[np.random.default_rng(seed).permutation(size)] * 2)
    assert np.array_equal(
        compute_inverse_root(gram[order], 2), compute_inverse_root(gram, 2)[order]
    )


def test_flattened_channels_are_inferred_in_layer_order():
    shapes = {"2.weight": (8, 1, 3, 3), "10.weight": (16, 8, 3, 3), "12.weight": (32, 64)}
    shapes |= {"12.bias": (32,), "14.weight": (5, 32)}
    assert infer_channel_shapes({name: np.zeros(shape) for name, shape in shapes.items()}) == {
        "2.weight": (8, 1, 9),
        "10.weight": (16, 8, 9),
        "12.weight": (32, 16, 4),
        "14.weight": (5, 32, 1),
    }


def measure_step_sizes(settings, signs, **options):
    change = np.random.default_rng(0).normal(size=(6, 4, 3, 3))
    steps = compute_steps(settings, [sign * change for sign in signs], **options)
    return np.sqrt(np.mean(steps**2, axis=(1, 2, 3, 4)))


def test_adaptive_step_decays_only_while_the_changes_disagree():
    sizes = measure_step_sizes(Strategy(learning_rate=1), [1] * 10 + [-1, 1] * 5 + [1] * 30)
    np.testing.assert_allclose(sizes[:10], 1)
    assert sizes[19] < 0.25
    assert (np.diff(sizes[21:]) > 0).all()


def test_decay_versions_fixes_the_adaptive_schedule():
    sizes = measure_step_sizes(Strategy(learning_rate=1, decay_versions=4), [1, 1, -1, 1, 1])
    np.testing.assert_allclose(sizes, 4 / np.arange(4, 9))


def test_adaptive_step_stays_small_for_single_or_stale_contributions():
    settings = Strategy(learning_rate=1)
    sizes = measure_step_sizes(settings, [1] * 60, contribution_counts=[1] * 60)
    np.testing.assert_allclose(sizes, 1 / 12)
    np.testing.assert_allclose(measure_step_sizes(settings, [1], staleness=3), 0.5)


@pytest.mark.parametrize("optimizer", ["adaptive", "fedmuon"])
@pytest.mark.parametrize("shape", [(24,), (6, 4), (6, 4, 3, 3)])
def test_unchanged_element_has_no_momentum_and_no_weight_decay(optimizer, shape):
    generator, strategy = np.random.default_rng(0), build_strategy(Strategy(optimizer=optimizer))
    parameters, mask = {"weight": np.ones(shape)}, generator.random(shape) < 0.5
    state = strategy.create_state(parameters)
    for version in range(1, 9):
        change = generator.normal(size=shape) * (mask if version > 4 else 1)
        parent = parameters["weight"].copy()
        parameters, state = strategy.update_parameters(
            parameters, {"weight": change}, state, RoundSummary(version, 12, 12, 12)
        )
        assert np.array_equal(parameters["weight"] == parent, change == 0)


@pytest.mark.parametrize(
    ("settings", "last_scale", "last_count", "is_restarted"),
    [
        ({}, 30, 100, True),
        ({}, 10, 100, True),
        ({}, 2.5, 100, False),
        ({}, 5, 4, False),  # the noise of a mean of 25 times fewer contributions
        ({"decay_versions": 1}, 30, 100, False),
    ],
)
def test_adaptive_step_restarts_when_the_change_grows_abruptly(
    settings, last_scale, last_count, is_restarted
):
    sizes = measure_step_sizes(
        Strategy(learning_rate=1, **settings),
        [1, -1] * 200 + [-last_scale] * 2,
        contribution_counts=[100] * 400 + [last_count] * 2,
    )
    assert sizes[399] < 0.03
    assert sizes[400] < 0.03 or last_scale > 12  # One version alone needs a rise of 3 x 4.
    assert 0.055 < sizes[-1] < 1 / 16 if is_restarted else sizes[-1] < 0.03

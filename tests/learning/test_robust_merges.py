"""The median, the trimmed mean and Krum against NumPy and Python's exact integers."""

import numpy as np
import pytest

from orbitsplit.learning.layout import Layout
from orbitsplit.learning.merge import robust
from orbitsplit.learning.merge.fixed_point import FixedPointFormat
from orbitsplit.scenario.sections.learning import Strategy

LAYOUT = Layout({"weight": np.zeros(50), "running_var": np.zeros(3)}, ["running_var", "weight"])
FORMAT = FixedPointFormat(LAYOUT, {"weight": 1, "running_var": 1}, ["running_var"], [])


@pytest.fixture(autouse=True)
def small_blocks(monkeypatch):
    monkeypatch.setattr(robust, "BLOCK_VALUE_COUNT", 64)


def aggregate_changes(changes, **settings):
    vectors = [FORMAT.quantize_change(LAYOUT.view_tensors(row), np.float64) for row in changes]
    strategy, parts = Strategy(**settings), [LAYOUT.slices["weight"]]
    aggregate = robust.aggregate_words(strategy, FORMAT, vectors, parts, ["running_var"])
    values = aggregate.buffer_changes["running_var"]
    is_kept = robust.select_values(strategy, values, np.ones_like(values, bool), aggregate.selected)
    return np.concatenate([np.average(values, 0, is_kept), aggregate.change[3:]])


def draw_changes(count):
    """The variances need high words, whose order is not that of their low words."""
    generator = np.random.default_rng(count)
    variances = generator.integers(-(2**40), 2**40, (count, 3))
    return np.hstack([variances, generator.integers(1 - 2**31, 2**31, (count, 50))]).astype(float)


@pytest.mark.parametrize("count", [1, 2, 7, 10, 100])
def test_median_and_trimmed_mean_are_those_of_each_element(count):
    changes, trim_count = draw_changes(count), 29 * count // 100
    median = aggregate_changes(changes, aggregation="median")
    np.testing.assert_array_equal(median, np.median(changes, axis=0))
    trimmed = aggregate_changes(changes, aggregation="trimmed_mean", outlier_fraction=0.29)
    kept = np.sort(changes, axis=0)[trim_count : count - trim_count]
    np.testing.assert_array_equal(trimmed, kept.mean(axis=0))


@pytest.mark.parametrize("is_clustered", [False, True])
@pytest.mark.parametrize(
    ("count", "krum_count"), [(1, 1), (2, 1), (3, 5), (10, 1), (20, 4), (10, 99)]
)
def test_krum_selects_by_exact_distances(count, krum_count, is_clustered):
    """A float64 Gram matrix cannot tell apart large vectors that differ by a few units."""
    changes, outlier_count = draw_changes(count), count // 5
    if is_clustered:
        changes[:, 3:] = changes[0, 3:] // 2 + changes[:, 3:] % 4
    rows = [list(map(int, row[3:])) for row in changes]

    def compute_score(index):
        distances = [
            sum((a - b) ** 2 for a, b in zip(rows[index], row, strict=True))
            for row in rows[:index] + rows[index + 1 :]
        ]
        return sum(sorted(distances)[: max(count - outlier_count - 2, 1)])

    selected = sorted(range(count), key=compute_score)[: min(krum_count, count - outlier_count)]
    result = aggregate_changes(
        changes, aggregation="krum", outlier_fraction=0.2, krum_count=krum_count
    )
    np.testing.assert_allclose(result, changes[selected].mean(axis=0), rtol=1e-14)

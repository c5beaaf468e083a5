"""A robust aggregation acts on the values that the relays reached, each from its own base."""

from types import SimpleNamespace

import numpy as np
import pytest

from orbitsplit.learning.layout import format_tensors, parse_tensors
from orbitsplit.learning.merge.merger import Merger
from orbitsplit.scenario import load_scenario

AGGREGATIONS = {
    "median": ({}, lambda values, indices: np.median(values)),
    "trimmed_mean": (
        {"strategy.outlier_fraction": 0.25},
        lambda values, indices: np.sort(values)[len(values) // 4 :][
            : len(values) - len(values) // 4 * 2
        ].mean(),
    ),
    # The weights' changes make payloads 1 and 2 the closest pair.
    "krum": (
        {"strategy.krum_count": 2, "strategy.outlier_fraction": 0.4},
        lambda values, indices: values[np.isin(indices, (1, 2))].mean(),
    ),
}
WEIGHT_CHANGES = [9, 1, 1.1, -5, 20]


@pytest.mark.parametrize("aggregation", AGGREGATIONS)
@pytest.mark.parametrize("shape", [(), (3,), (2, 3)])
@pytest.mark.parametrize("initial", [np.float32(1), np.int64(0), np.float32("inf")], ids=str)
def test_buffer_is_the_aggregate_of_the_relays_values(aggregation, shape, initial):
    settings, aggregate_values = AGGREGATIONS[aggregation]
    settings = settings | {"strategy.optimizer": "fedavg", "strategy.aggregation": aggregation}
    versions, generator = [np.full(shape, initial)], np.random.default_rng(0)
    file = format_tensors({"buffer": versions[0], "weight": np.ones(1, np.float32)})
    merger = Merger(load_scenario(None, settings), file, ["buffer"], 5, None, None, ["buffer"])
    state = merger.initial_state
    for version in range(1, 9):
        bases = np.maximum(version - 1 - generator.integers(4, size=5), 0).tolist()
        values = generator.integers(100, size=(5, *shape)).astype(float)
        is_set = np.isfinite(initial) | (generator.random(values.shape) < 0.6)
        payloads, entries = [], []
        for index, base in enumerate(bases):
            changes = {
                "buffer": values[index] * is_set[index] - np.nan_to_num(versions[base], posinf=0),
                "is_set/buffer": is_set[index].ravel(),
                "weight": np.array([WEIGHT_CHANGES[index]]),
            }
            change = merger.layout.flatten_tensors(changes, np.float64)
            payloads.append(merger.encode_change(change).payload)
            entries.append(SimpleNamespace(base_version=base, clip_count=1, weight=1 + index))
        aggregate = merger.aggregate_payloads(payloads)
        file, state = merger.commit(file, state, merger.create_sum(), entries, version, aggregate)
        versions.append(parse_tensors(file)["buffer"])
        for element in np.ndindex(shape):
            indices = np.flatnonzero(is_set[:, *element])
            has_value = np.isin(indices, (1, 2) if aggregation == "krum" else indices).any()
            expected = aggregate_values(values[indices, *element], indices) if has_value else np.inf
            tolerance = 0.5 if initial.dtype.kind == "i" else 1e-4
            assert versions[-1][element] == pytest.approx(expected, abs=tolerance)

"""The merge of buffers: values from stale bases, the range of statistics, and their lag."""

from types import SimpleNamespace

import numpy as np
import pytest

from orbitsplit.learning.layout import format_tensors, parse_tensors
from orbitsplit.learning.merge.merger import Merger
from orbitsplit.scenario import load_scenario
from orbitsplit.verify.earlier_merge import MERGER_TYPES_BY_REVISION


class BufferChain:
    """Commits versions of a model with one weight and the buffer `name`."""

    def __init__(self, initial_value, overrides=None, name="buffer", merger_type=Merger):
        scenario = load_scenario(None, {"strategy.optimizer": "fedavg"} | (overrides or {}))
        self.name, self.values = name, [initial_value]
        self.file = format_tensors({name: initial_value, "weight": np.ones(1, np.float32)})
        self.merger = merger_type(scenario, self.file, [name], 4)
        self.state = self.merger.initial_state

    def commit_changes(self, contributions):
        """Merge (base version, weight, the buffer's change) triples, and return the new buffer."""
        merger, entries = self.merger, []
        merged_sum = merger.create_sum()
        for index, (base_version, weight, change) in enumerate(contributions):
            changes = {self.name: np.asarray(change), "weight": np.ones(1)}
            update = merger.encode_change(merger.layout.flatten_tensors(changes))
            assert (update.defect, merger.check_payload(update.payload)) == (None, None)
            merger.add_payload(merged_sum, update.payload, weight)
            entries.append(
                SimpleNamespace(
                    relay=(len(self.values) + index) % 4,
                    base_version=base_version,
                    clip_count=1,
                    weight=weight,
                )
            )
        self.file, self.state = merger.commit(
            self.file, self.state, merged_sum, entries, len(self.values)
        )
        self.values.append(parse_tensors(self.file)[self.name])
        return self.values[-1]


@pytest.mark.parametrize("optimizer", ["fedavg", "adaptive"])
@pytest.mark.parametrize("shape", [(), (3,), (2, 3)])
def test_buffer_is_the_weighted_mean_of_the_relays_values(optimizer, shape):
    generator = np.random.default_rng(0)
    chain = BufferChain(np.zeros(shape, np.float32), {"strategy.optimizer": optimizer})
    for parent_version in range(30):
        bases = np.maximum(parent_version - generator.integers(5, size=3), 0).tolist()
        values, weights = generator.normal(5, 1, (3, *shape)), generator.integers(1, 9, 3).tolist()
        if parent_version % 3 == 2:  # The history has no entry for an unchanged buffer.
            bases, values = [parent_version] * 3, np.array([chain.values[-1]] * 3)
        changes = [value - chain.values[base] for value, base in zip(values, bases, strict=True)]
        actual = chain.commit_changes(zip(bases, weights, changes, strict=True))
        np.testing.assert_allclose(actual, np.average(values, 0, weights), atol=2e-6)
    assert 0 < sum(name.startswith("buffer_history/") for name in parse_tensors(chain.state)) <= 4


@pytest.mark.parametrize(
    ("merger_type", "expected"), [(MERGER_TYPES_BY_REVISION[1], 2), (Merger, 1)]
)
def test_stale_contribution_sets_an_integer_flag_once(merger_type, expected):
    chain = BufferChain(np.array(0), merger_type=merger_type)
    chain.commit_changes([(0, 1, 1)])
    assert chain.commit_changes([(0, 1, 1)]) == expected


def test_variance_that_would_be_negative_kept_its_value_in_revision_1():
    chain = BufferChain(np.ones(2, np.float32), None, "running_var", MERGER_TYPES_BY_REVISION[1])
    assert chain.commit_changes([(0, 1, [-2, -0.5])]).tolist() == [1, 0.5]


def test_converted_payload_keeps_a_set_element_and_an_unset_one():
    initial = {"minima": np.full(2, 1e10, np.float32), "weight": np.ones(1, np.float32)}
    parent = initial | {"minima": np.array([5, 1e10], np.float32)}
    scenario = load_scenario(None, {"strategy.optimizer": "fedavg"})
    arguments = scenario, format_tensors(initial), ["minima"], 4
    earlier = MERGER_TYPES_BY_REVISION[2](*arguments)
    current = Merger(*arguments, wide_buffer_names=["minima"], fine_buffer_names=["minima"])
    earlier_sum = earlier.create_sum()
    earlier.add_payload(earlier_sum, earlier.encode_change(np.array([-1.0, 0, 0])).payload, 3)
    merged_sum = earlier.convert_words(earlier_sum, current, parent, 3)
    entries = [SimpleNamespace(base_version=1, clip_count=3, weight=3)]
    file, _ = current.commit(format_tensors(parent), current.initial_state, merged_sum, entries, 2)
    assert parse_tensors(file)["minima"].tolist() == [4, 1e10]


def test_constant_elements_stay_exact():
    chain = BufferChain(np.array([-np.inf, 1e-30, 0], np.float32))
    for _ in range(3):
        actual = chain.commit_changes([(0, 1, [0, 0, 1])])
    assert np.array_equal(actual, np.array([-np.inf, 1e-30, 1], np.float32))


def test_small_round_moves_the_buffers_as_little_as_the_weights():
    chain = BufferChain(np.zeros(1, np.float32), {"strategy.optimizer": "adaptive"})
    assert chain.commit_changes([(0, 1, 5)] * 20) == 5
    assert chain.commit_changes([(0, 1, 14)]) == pytest.approx(5 + (14 - 5) * 2 / 18)


@pytest.mark.parametrize(("update_bits", "tolerance"), [(32, 1e-7), (8, 0.01)])
@pytest.mark.parametrize("variance", [2048, 4900.5, 1e9, 4e12])
def test_statistics_exceed_the_range_of_one_word(variance, update_bits, tolerance):
    chain = BufferChain(np.zeros(2, np.float32), {"training.update_bits": update_bits})
    actual = chain.commit_changes([(0, 1, [variance, -variance]), (0, 3, [0, -variance])])
    np.testing.assert_allclose(actual, [variance / 4, -variance], rtol=tolerance)


def test_saved_payload_includes_the_high_words_and_their_range_is_checked():
    merger = BufferChain(np.zeros(2, np.float32)).merger
    payload = merger.encode_change(np.array([-4900.5, 2**-20, 1], np.float32)).payload
    assert parse_tensors(merger.format_payload(payload))["buffer"].tolist() == [-4900.5, 2**-20]
    for value, defect in ((2.0**42, "out_of_range"), (np.inf, "non_finite")):
        assert merger.encode_change(np.array([value, 0, 0], np.float32)).defect == defect


def test_variance_that_rounds_below_zero_still_falls():
    chain = BufferChain(np.ones(1, np.float32), name="0.running_var")
    assert chain.commit_changes([(0, 1, -1 - 2**-20)]) == 1 / 256


@pytest.mark.parametrize("momentum", [0.1, 0.01, None])
def test_default_strategy_has_the_statistics_of_the_last_round(
    create_learner, write_model, train_version, momentum
):
    factory = write_model(
        f"Sequential(Sequential(Shift(), BatchNorm2d(2, momentum={momentum})), Flatten(), Shift(), "
        f"BatchNorm1d(240, momentum={momentum}), Linear(240, 5))",
        """
        class Shift(Module):
            def forward(self, x):
                return 0.1 * x + 5
        """,
    )
    learner = create_learner({"model.factory": factory, "strategy.optimizer": "adaptive"})
    tensors = parse_tensors(learner.initial_version)
    tensors["3.num_batches_tracked"] = tensors["0.1.num_batches_tracked"] = np.array(100)
    tensors = parse_tensors(train_version(learner, parent=format_tensors(tensors))[0])
    for prefix in ("0.1", "3"):
        assert tensors[f"{prefix}.running_mean"].mean() == pytest.approx(5, abs=0.05)
        assert tensors[f"{prefix}.running_var"].mean() == pytest.approx(0.01, abs=0.005)


def test_history_ends_at_the_oldest_base_of_any_relay():
    """Four relays take turns, each on the version that its last contribution made."""
    chain = BufferChain(np.zeros(3, np.float32), {"round.max_staleness_versions": 1000})
    for version in range(1, 60):
        base = max(version - 4, 0)
        value = chain.commit_changes([(base, 1, version - chain.values[base])])
        assert (value == version).all()
    assert sum(name.startswith("buffer_history/") for name in parse_tensors(chain.state)) == 7

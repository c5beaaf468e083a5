"""The fixed-point merge, with hand-computed results."""

import itertools
from types import SimpleNamespace

import numpy as np
import pytest
from hypothesis import given
from hypothesis import strategies as st

from orbitsplit.errors import InputError, JobError
from orbitsplit.learning.layout import format_tensors, parse_tensors
from orbitsplit.learning.merge.checksums import combine_checksums, compute_checksums
from orbitsplit.learning.merge.merger import Merger
from orbitsplit.scenario import apply_overrides, load_scenario

INT32_MAX = 2**31 - 1
VERSION_0 = format_tensors({"weight": np.array([1, 2], np.float32)})
NORM_VERSION_0 = format_tensors(
    {
        "0.num_batches_tracked": np.array(2**40 + 1),
        "0.running_var": np.ones(1, np.float32),
        "0.weight": np.ones(1, np.float32),
    }
)
NORM_BUFFERS = ["0.num_batches_tracked", "0.running_var"]


def create_merger(overrides=None, version_file=VERSION_0, buffer_names=(), relay_count=4):
    scenario = apply_overrides(
        load_scenario(None, {"strategy.optimizer": "fedavg"}), overrides or {}
    )
    return Merger(scenario, version_file, buffer_names, relay_count)


def create_entries(*weights):
    return [SimpleNamespace(base_version=0, clip_count=1, weight=weight) for weight in weights]


def commit_changes(merger, weighted_changes, parent=VERSION_0, state=None):
    merged_sum = merger.create_sum()
    for change, weight in weighted_changes:
        update = merger.encode_change(np.array(change, np.float32))
        merger.add_payload(merged_sum, update.payload, weight)
    entries = create_entries(*(weight for _, weight in weighted_changes))
    state = state or merger.initial_state
    return merger.commit(parent, state, merged_sum, entries, 1)


def test_version_is_the_parent_plus_the_weighted_mean():
    version, _ = commit_changes(create_merger(), [([4, -8], 1), ([0, 4], 3)])
    assert parse_tensors(version)["weight"].tolist() == [2, 3]


def test_quantisation_rounds_half_to_even():
    merger = create_merger()
    payload = merger.encode_change(np.array([2.5, -3.5], np.float32) / 2**20).payload
    assert np.frombuffer(payload, "<i4").tolist() == [2, -4]
    assert parse_tensors(merger.format_payload(payload))["weight"].tolist() == [2**-19, -(2**-18)]


def test_extreme_values_give_the_same_bytes_in_every_order_across_a_handoff():
    merger = create_merger()
    payloads = [np.full(2, value, "<i4").tobytes() for value in (INT32_MAX, 1, -INT32_MAX)]
    versions = set()
    for order, handoff_index in itertools.product(itertools.permutations(payloads), range(3)):
        merged_sum = merger.create_sum()
        for index, payload in enumerate(order):
            if index == handoff_index:
                merger = create_merger()
                merged_sum = np.frombuffer(merged_sum.tobytes(), np.int64).copy()
            assert merger.check_payload(payload) is None
            merger.add_payload(merged_sum, payload, merger.max_weight)
        assert merged_sum.tolist() == [merger.max_weight] * 2
        entries = create_entries(*[merger.max_weight] * 3)
        versions.add(merger.commit(VERSION_0, merger.initial_state, merged_sum, entries, 1))
    assert len(versions) == 1


def test_the_largest_round_does_not_overflow():
    merger = create_merger({"round.max_staleness_versions": 3})
    merged_sum, weight = merger.create_sum(), merger.get_weight(10**15, 0)
    for _ in range(4 * 4):
        merger.add_payload(merged_sum, np.array([INT32_MAX, -INT32_MAX], "<i4").tobytes(), weight)
    assert merged_sum.tolist() == [2**32 * INT32_MAX, -(2**32) * INT32_MAX]


@given(
    st.lists(
        st.tuples(st.tuples(*[st.floats(-2047, 2047, width=32)] * 2), st.integers(1, 10**8)),
        min_size=1,
        max_size=20,
    ),
    st.sampled_from([8, 32]),
)
def test_checksums_are_linear_and_detect_a_wrong_value(weighted_changes, bit_count):
    merger = create_merger({"training.update_bits": bit_count})
    merged_sum, terms = merger.create_sum(), []
    for change, weight in weighted_changes:
        update = merger.encode_change(np.array(change, np.float32))
        assert update.defect is None
        assert merger.check_payload(update.payload) is None
        decoded = parse_tensors(merger.format_payload(update.payload))["weight"]
        step = max(map(abs, change)) / 127 if bit_count == 8 else 0
        np.testing.assert_allclose(decoded, change, rtol=0, atol=step / 2 + 2**-19)
        merger.add_payload(merged_sum, update.payload, weight)
        terms.append((weight, update.checksums))
    assert compute_checksums(merged_sum) == combine_checksums(terms)
    merged_sum[1] += 1
    assert compute_checksums(merged_sum) != combine_checksums(terms)


def test_invalid_contributions_have_a_reason():
    merger = create_merger()
    changes = [[np.nan, 0], [0, np.inf], [2048, 0], [0, -3e38], [2047.9, -2047.9]]
    assert [merger.encode_change(np.array(change, np.float32)).defect for change in changes] == [
        "non_finite", "non_finite", "out_of_range", "out_of_range", None,
    ]  # fmt: skip
    assert merger.check_payload(bytes(12)) == merger.check_payload(b"") == "wrong_shape"
    assert merger.check_payload(np.array([0, -(2**31)], "<i4").tobytes()) == "out_of_range"
    oversized_step = np.array([INT32_MAX], "<i4").tobytes() + b"\x02\x00"
    assert (
        create_merger({"training.update_bits": 8}).check_payload(oversized_step) == "out_of_range"
    )
    assert merger.get_weight(0, 0) == 0
    with pytest.raises(ValueError, match="weight = 0"):
        merger.add_payload(merger.create_sum(), bytes(8), 0)
    with pytest.raises(ValueError, match="total_weight = 0"):
        merger.commit(VERSION_0, merger.initial_state, merger.create_sum(), [], 1)


@pytest.mark.parametrize(
    ("weighting", "exponent", "expected"),
    [
        ("clips", 0, [320, 80, 80]),
        ("equal", 0, [1, 1, 1]),
        ("clips", 0.5, [81920, 20480, 10240]),
        ("equal", 16, [256, 256, 1]),
    ],
)
def test_weights(weighting, exponent, expected):
    merger = create_merger(
        {"strategy.weighting": weighting, "strategy.staleness_exponent": exponent}
    )
    assert [merger.get_weight(*pair) for pair in ((320, 0), (80, 0), (80, 3))] == expected


def test_batch_norm_statistics_are_averaged_on_both_sides_of_the_cut(create_learner, write_model):
    factory = write_model("Sequential(BatchNorm2d(2), Flatten(), BatchNorm1d(240), Linear(240, 5))")
    overrides = {"model.factory": factory, "strategy.optimizer": "fedadam"}
    learner = create_learner(overrides)
    merger = learner.merger
    changes = np.zeros((2, learner.value_count), np.float32)
    for prefix in ("0", "2"):
        changes[1, merger.layout.slices[f"{prefix}.running_mean"]] = 4
        changes[:, merger.layout.slices[f"{prefix}.num_batches_tracked"]] = [[1], [4]]
    version, state = commit_changes(
        merger, list(zip(changes, (1, 3), strict=True)), learner.initial_version
    )
    tensors = parse_tensors(version)
    for prefix in ("0", "2"):
        assert set(tensors[f"{prefix}.running_mean"]) == {3}
        counter = tensors[f"{prefix}.num_batches_tracked"]
        assert (counter.dtype, counter.shape, counter) == (np.int64, (), 3)
    assert not any(name.startswith("first.") and "running" in name for name in parse_tensors(state))


STRATEGY_SOURCE = """
    import numpy as np
    class create:
        call_count = 0
        def create_state(self, parameters):
            return {{}}
        def get_weight(self, clip_count, staleness):
            return {weight}
        def update_parameters(self, parameters, mean_change, state, summary):
            self.call_count += 1
            mean_change["weight"] *= 0
            return {result}
    """


def create_custom_merger(write_factory, weight="1", result="parameters, state"):
    factory = write_factory(STRATEGY_SOURCE.format(weight=weight, result=result))
    return create_merger({"strategy.factory": factory})


def test_custom_strategy_has_no_hidden_state_and_cannot_modify_the_sum(write_factory):
    result = "{'weight': parameters['weight'] + self.call_count}, {'count': summary.version}"
    merger = create_custom_merger(write_factory, result=result)
    merged_sum = np.array([5, 7])
    with pytest.raises(JobError, match="update_parameters gave two results"):
        merger.commit(VERSION_0, merger.initial_state, merged_sum, create_entries(1), 9)
    merger = create_custom_merger(write_factory, result=result.replace("self.call_count", "1"))
    for _ in range(2):
        version, state = merger.commit(
            VERSION_0, merger.initial_state, merged_sum, create_entries(1), 9
        )
        assert parse_tensors(version)["weight"].tolist() == [2, 3]
        assert parse_tensors(state)["count"] == 9
    assert merged_sum.tolist() == [5, 7]


@pytest.mark.parametrize(
    ("result", "message"),
    [
        ("{'weight': np.zeros(3)}, state", r"has shape \(3,\), expected \(2,\)"),
        ("{'weight': np.full(2, 1e300)}, state", "parameter 'weight' has non-finite values"),
        ("{}, state", r"missing or unknown parameters \['weight'\]"),
        ("parameters, {'moment': np.nan}", "state tensor 'moment' has non-finite values"),
        ("parameters, {'moment': object()}", "TypeError"),
        ("None", "TypeError"),
        ("1 / 0", "ZeroDivisionError"),
    ],
)
def test_invalid_strategy_result_fails_the_job(write_factory, result, message):
    with pytest.raises(JobError, match=rf"strategy.factory.*version 1.*{message}"):
        commit_changes(create_custom_merger(write_factory, result=result), [([1, 1], 1)])


@pytest.mark.parametrize(("weight", "expected"), [("0.5", 128), ("-3", 1), ("1e308", 2**32 // 20)])
def test_custom_weights_are_positive_bounded_integers(write_factory, weight, expected):
    result = create_custom_merger(write_factory, weight=weight).get_weight(8, 0)
    assert (type(result), result) == (int, expected)


@pytest.mark.parametrize("weight", ["np.nan", "None", "1 / 0"])
def test_invalid_custom_weight_fails_the_job(write_factory, weight):
    with pytest.raises(JobError, match=r"get_weight\(8, 0\)"):
        create_custom_merger(write_factory, weight=weight).get_weight(8, 0)


@pytest.mark.parametrize(
    ("source", "message"),
    [
        ("def create(argument): pass", "requires strategy.arguments.argument"),
        ("def create(): return 3", "no method update_parameters"),
        ("class create:\n def update_parameters(self): pass", "create_state"),
    ],
)
def test_invalid_strategy_factory_is_refused(write_factory, source, message):
    with pytest.raises(InputError, match=message):
        create_merger({"strategy.factory": write_factory(source)})

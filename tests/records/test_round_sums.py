"""The encoding of the files in `audit/`."""

import numpy as np
import pytest
import safetensors.numpy

from orbitsplit.records.round_sums import decode_round_sum, encode_round_sum

TYPICAL_SUM = 8 * np.random.default_rng(0).normal(0, 1e5, 5000).astype(np.int64)


@pytest.mark.parametrize(
    "values",
    [[], [0, 0], [-1], [2**63 - 1, -(2**63) + 1], [8, -24, 0], TYPICAL_SUM, [8, 3, *TYPICAL_SUM]],
)
def test_sum_is_restored(values):
    merged_sum = np.array(values, np.int64)
    for file in (encode_round_sum(merged_sum), safetensors.numpy.save({"sum": merged_sum})):
        assert decode_round_sum(file).tolist() == merged_sum.tolist()


def test_typical_sum_takes_under_a_third():
    assert len(encode_round_sum(TYPICAL_SUM)) < TYPICAL_SUM.nbytes / 3


def test_damage_raises_only_value_error():
    merged_sum = TYPICAL_SUM[:40]
    file = encode_round_sum(merged_sum)
    for index in range(len(file)):
        for damaged in (file[:index], file[:index] + bytes([file[index] ^ 1]) + file[index + 1 :]):
            try:
                decoded = decode_round_sum(damaged)
            except ValueError:
                continue
            assert decoded.dtype == np.int64 and decoded.ndim == 1

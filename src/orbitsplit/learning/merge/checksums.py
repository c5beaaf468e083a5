"""Random linear checksums, which audit a merge without storing its payloads.

For a version's merged sum, `compute_checksums(sum)` equals `combine_checksums` of the weights and
checksums of its contributions.
"""

import functools
import hashlib
from collections.abc import Iterable, Sequence

import numpy as np
from numpy.typing import NDArray

from orbitsplit.learning.kernels import is_available, native
from orbitsplit.learning.layout import CACHED_VALUE_COUNT, Array, view_bytes

CHECKSUM_COUNT = 2
CHECKSUM_MODULUS = 2**64


@functools.lru_cache(maxsize=4)
def generate_coefficients(value_count: int) -> NDArray[np.uint64]:
    """Each use sets the lowest bit: with an odd coefficient, any one wrong value changes a checksum."""
    stream = hashlib.shake_128(b"orbitsplit").digest(8 * CHECKSUM_COUNT * value_count)
    return np.frombuffer(stream, "<u8").reshape(CHECKSUM_COUNT, value_count)


def compute_checksums(values: Array) -> tuple[int, ...]:
    """Return the checksums of a vector of signed integers, each in [0, CHECKSUM_MODULUS)."""
    if values.dtype == np.int32 and values.flags.c_contiguous and len(values) and is_available():
        rows, data = map(view_bytes, generate_coefficients(len(values))), values.view(np.uint8)
        return tuple(native.compute_checksum(data, row) for row in rows)
    coefficients, checksums = (
        generate_coefficients(len(values)),
        np.zeros(CHECKSUM_COUNT, np.uint64),
    )
    for start in range(0, len(values), CACHED_VALUE_COUNT):
        part = slice(start, start + CACHED_VALUE_COUNT)
        unsigned_values = values[part].astype(np.int64, copy=False).view(np.uint64)
        checksums += [np.dot(row[part] | np.uint64(1), unsigned_values) for row in coefficients]
    return tuple(checksums.tolist())


def combine_checksums(terms: Iterable[tuple[int, Sequence[int]]]) -> tuple[int, ...]:
    """Return the checksums of a weighted sum, given each term's weight and checksums."""
    totals = [0] * CHECKSUM_COUNT
    for weight, checksums in terms:
        totals = [total + weight * value for total, value in zip(totals, checksums, strict=True)]
    return tuple(total % CHECKSUM_MODULUS for total in totals)

"""Audits an orthogonalised step on a large matrix to `RELATIVE_TOLERANCE`, without the iteration.

The Newton-Schulz iteration applies a polynomial to each singular value. So one eigendecomposition
of the Gram matrix gives its result, except for the rounding of its factors.
journal/verdict-rules.md has the measurements.
"""

import dataclasses
import math

import numpy as np

from orbitsplit.learning.layout import Array, parse_tensors
from orbitsplit.learning.merge.matrices import (
    GRID_SCALE,
    MAX_ROOT_SIZE,
    NEWTON_SCHULZ_COEFFICIENTS,
    NEWTON_SCHULZ_ITERATION_COUNT,
    normalize_to_grid,
    orthogonalize_matrix,
)
from orbitsplit.learning.strategies import (
    AdaptiveMuon,
    FedMuon,
    MergeStrategy,
)
from orbitsplit.verify.earlier_steps import EarlierAdaptiveMuon

MAX_RECOMPUTED_RANK = MAX_ROOT_SIZE  # No larger matrix is whitened.
RELATIVE_TOLERANCE = 0.01  # of the step's Frobenius norm
# An accepted step is within the sum of these two of the exact one.
_MAX_ESTIMATE_ERROR = RELATIVE_TOLERANCE / 4
_MAX_DISTANCE_FROM_ESTIMATE = RELATIVE_TOLERANCE - _MAX_ESTIMATE_ERROR


def is_large_matrix(tensor: Array) -> bool:
    return tensor.ndim >= 2 and min(len(tensor), math.prod(tensor.shape[1:])) > MAX_RECOMPUTED_RANK


def build_audit_strategy(strategy: MergeStrategy) -> MergeStrategy | None:
    """Return the built-in `strategy` with an estimated orthogonalisation, if it has one."""
    if not isinstance(strategy, FedMuon | AdaptiveMuon | EarlierAdaptiveMuon):
        return None
    return dataclasses.replace(strategy, orthogonalize=estimate_orthogonalization)


def has_matching_step(
    parent_file: bytes, audit_file: bytes, audit_state: bytes, version_file: bytes
) -> bool:
    """Compare a version with `audit_file`, which the audit strategy made from the same parent."""
    parents, expected, actual = map(parse_tensors, (parent_file, audit_file, version_file))
    state = parse_tensors(audit_state)
    shrinkage = 1 - float(state.get("step_size", 0)) * float(state.get("weight_decay", 0))
    return expected.keys() == actual.keys() and all(
        (tensor.shape, tensor.dtype) == (actual[name].shape, actual[name].dtype)
        and (
            tensor.tobytes() == actual[name].tobytes()
            or (
                is_large_matrix(tensor)
                and _is_within_tolerance(
                    np.where(tensor == parents[name], tensor, shrinkage * parents[name]),
                    tensor,
                    actual[name],
                )
            )
        )
        for name, tensor in expected.items()
    )


def estimate_orthogonalization(matrix: Array, refinement_count: int = 0) -> Array:
    """Return `orthogonalize_matrix` of the arguments: exactly, unless `matrix` is large."""
    if not is_large_matrix(matrix):
        return orthogonalize_matrix(matrix, refinement_count)
    if matrix.shape[0] > matrix.shape[1]:
        return estimate_orthogonalization(matrix.T, refinement_count).T
    normalized = normalize_to_grid(matrix)
    eigenvalues, vectors = np.linalg.eigh(normalized @ normalized.T)
    singular_values = np.sqrt(np.maximum(eigenvalues, np.finfo(np.float64).tiny))
    linear, cubic, quintic = NEWTON_SCHULZ_COEFFICIENTS
    values = singular_values
    for _ in range(NEWTON_SCHULZ_ITERATION_COUNT):
        values = linear * values + cubic * values**3 + quintic * values**5
    for _ in range(refinement_count):
        values = 1.5 * values - 0.5 * values**3
    # The later iterations amplify the first one's rounding, which matters at a very low rank.
    gain = linear ** (NEWTON_SCHULZ_ITERATION_COUNT - 1) * 1.5**refinement_count
    rounding_norm = gain * math.sqrt(matrix.size) / (2 * GRID_SCALE)
    if rounding_norm > _MAX_ESTIMATE_ERROR * np.linalg.norm(values):
        return orthogonalize_matrix(matrix, refinement_count)
    estimate: Array = ((vectors * (values / singular_values)) @ vectors.T) @ normalized
    return estimate


def _is_within_tolerance(parent: Array, expected: Array, actual: Array) -> bool:
    if not (is_finite := np.isfinite(expected)).all():  # A mask in a parameter must stay exactly.
        if expected[~is_finite].tobytes() != actual[~is_finite].tobytes():
            return False
        parent, expected, actual = parent[is_finite], expected[is_finite], actual[is_finite]
    step_norm, error_norm = (
        np.linalg.norm(np.subtract(tensor, expected, dtype=np.float64))
        for tensor in (parent, actual)
    )
    rounding_norm = np.finfo(np.float32).eps * np.linalg.norm(expected)
    return bool(step_norm and error_norm <= _MAX_DISTANCE_FROM_ESTIMATE * step_norm + rounding_norm)

"""Matrix functions whose results do not depend on the BLAS library or its thread count.

Factors are multiples of 2^-24, and the product of their spectral norms is below 32. Every product
and partial sum is then exact in float64, so the order of summation cannot matter.
"""

import numpy as np

from orbitsplit.learning.layout import Array

GRID_SCALE = 2.0**24
NEWTON_SCHULZ_COEFFICIENTS = (3.4445, -4.775, 2.0315)
NEWTON_SCHULZ_ITERATION_COUNT = 5
# Added to the eigenvalues, as a fraction of their mean. With `MAX_ROOT_SIZE`, it bounds the
# condition number by 86,000 and the norm of an inverse fourth root by 18.
ROOT_DAMPING = 0.003
MAX_ROOT_SIZE = 256
ROOT_TOLERANCE = 0.05
MAX_ROOT_ITERATION_COUNT = 30


def normalize_to_grid(tensor: Array) -> Array:
    """Return a nonzero `tensor` over its Frobenius norm, as a valid factor."""
    return _round_to_grid(tensor / np.sqrt(np.sum(tensor * tensor)))


def orthogonalize_matrix(matrix: Array, refinement_count: int = 0) -> Array:
    """Return a nonzero `matrix` with its singular values moved near 1 by Newton-Schulz iteration.

    They end between 0.68 and 1.21, and each refinement about squares their distance from 1.
    """
    if matrix.shape[0] > matrix.shape[1]:
        return orthogonalize_matrix(matrix.T, refinement_count).T
    linear, cubic, quintic = NEWTON_SCHULZ_COEFFICIENTS
    result = normalize_to_grid(matrix)
    for _ in range(NEWTON_SCHULZ_ITERATION_COUNT):
        gram = _round_to_grid(result @ result.T)
        polynomial = _round_to_grid(cubic * gram + quintic * (gram @ gram))
        result = _round_to_grid(linear * result + polynomial @ result)
    for _ in range(refinement_count):
        result = _round_to_grid(1.5 * result - 0.5 * (_round_to_grid(result @ result.T) @ result))
    return result


def compute_inverse_root(gram: Array, squaring_count: int) -> Array:
    """Return a multiple of the damped `gram` to the power -1 / 2^`squaring_count`.

    `gram` is nonzero and positive semidefinite, and `squaring_count` is at least 2. This is the
    coupled Newton iteration, in which `residual` = root^order x `gram` tends to the identity.
    """
    order, identity = 2**squaring_count, np.eye(len(gram))
    root = identity
    residual = normalize_to_grid(gram + ROOT_DAMPING * np.trace(gram) / len(gram) * identity)
    for _ in range(MAX_ROOT_ITERATION_COUNT):
        error = identity - residual
        if np.sum(error * error) < ROOT_TOLERANCE**2:
            break
        factor = _round_to_grid(identity + error / order)
        root = _round_to_grid(root @ factor)
        for _ in range(squaring_count):
            factor = _round_to_grid(factor @ factor)
        residual = _round_to_grid(factor @ residual)
    return root


def _round_to_grid(matrix: Array) -> Array:
    """Round the temporary `matrix` in place, and return it."""
    matrix *= GRID_SCALE
    np.rint(matrix, out=matrix)
    matrix *= 1 / GRID_SCALE
    return matrix

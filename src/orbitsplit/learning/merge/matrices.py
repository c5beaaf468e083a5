"""Matrix functions whose results do not depend on the BLAS library or its thread count.

Factors are multiples of 2^-24, and the product of their spectral norms is below 32. Every product
and partial sum is then exact in float64, so the order of summation cannot matter.
"""

import itertools
from functools import partial

import numpy as np

from orbitsplit.learning.layout import Array, list_slices
from orbitsplit.threads import map_in_threads

GRID_SCALE = 2.0**24
NEWTON_SCHULZ_COEFFICIENTS = (3.4445, -4.775, 2.0315)
NEWTON_SCHULZ_ITERATION_COUNT = 5
# Added to the eigenvalues, as a fraction of their mean. With `MAX_ROOT_SIZE`, it bounds the
# condition number by 86,000 and the norm of an inverse fourth root by 18.
ROOT_DAMPING = 0.003
MAX_ROOT_SIZE = 256
ROOT_TOLERANCE = 0.05
MAX_ROOT_ITERATION_COUNT = 30
BLOCK_VALUE_COUNT = 1 << 18  # of the columns that one thread multiplies at a time
MIN_BLOCK_COLUMN_COUNT = 256  # With fewer, a product spends its time reading the other factor.
GRAM_TILE_SIZE = 512
MAX_GRAM_PART_COUNT = 16  # of a matrix with one tile, each of which has a product of its own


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
    column_count = max(-(-BLOCK_VALUE_COUNT // len(result)), MIN_BLOCK_COLUMN_COUNT)
    blocks = [result[:, columns] for columns in list_slices(result.shape[1], column_count)]
    for _ in range(NEWTON_SCHULZ_ITERATION_COUNT):
        gram = _round_to_grid(_compute_gram(result))
        polynomial = _compute_gram(gram)  # `gram` is symmetric, so this is its square.
        polynomial *= quintic
        polynomial += cubic * gram
        _round_to_grid(polynomial)
        map_in_threads(partial(_update_block, linear, 1.0, polynomial), blocks)
    for _ in range(refinement_count):
        gram = _round_to_grid(_compute_gram(result))
        map_in_threads(partial(_update_block, 1.5, -0.5, gram), blocks)
    return result


def _compute_gram(matrix: Array) -> Array:
    """Return `matrix` @ `matrix`.T. Threads take its tiles or, if it has one, parts of the sum."""
    row_count, column_count = matrix.shape
    if row_count <= GRAM_TILE_SIZE:
        width = max(BLOCK_VALUE_COUNT // row_count, -(-column_count // MAX_GRAM_PART_COUNT))
        parts = [matrix[:, columns] for columns in list_slices(column_count, width)]
        gram, *others = map_in_threads(lambda part: part @ part.T, parts)
        for other in others:
            gram += other
        return gram
    gram = np.empty((row_count, row_count))

    def compute_tile(tile: tuple[slice, slice]) -> None:
        rows, columns = tile
        gram[rows, columns] = product = matrix[rows] @ matrix[columns].T
        gram[columns, rows] = product.T

    slices = list_slices(row_count, GRAM_TILE_SIZE)
    map_in_threads(compute_tile, list(itertools.combinations_with_replacement(slices, 2)))
    return gram


def _update_block(scale: float, product_scale: float, factor: Array, block: Array) -> None:
    """Replace `block` by `scale` x `block` + `product_scale` x `factor` @ `block`, on the grid."""
    product = factor @ block
    product *= product_scale
    product += scale * block
    block[...] = _round_to_grid(product)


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

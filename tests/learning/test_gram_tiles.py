"""The division of a large matrix's products changes no bit."""

import numpy as np
import pytest

from orbitsplit.learning.merge import matrices


@pytest.mark.parametrize("shape", [(50, 70), (70, 50), (9, 900), (33, 33)])
def test_tiles_and_parts_give_the_bits_of_one_product(shape, monkeypatch):
    matrix = np.random.default_rng(0).standard_normal(shape)
    expected = matrices.orthogonalize_matrix(matrix, refinement_count=2)
    for name in ("GRAM_TILE_SIZE", "BLOCK_VALUE_COUNT", "MIN_BLOCK_COLUMN_COUNT"):
        monkeypatch.setattr(matrices, name, 16)
    assert matrices.orthogonalize_matrix(matrix, 2).tobytes() == expected.tobytes()

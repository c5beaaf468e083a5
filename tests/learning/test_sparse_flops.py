"""A product with a sparse matrix multiplies only by its stored values."""

import pytest
import torch

from orbitsplit.learning.models.torch_flops import FlopCounter


@pytest.mark.filterwarnings("ignore:Sparse")
@pytest.mark.parametrize("convert", [torch.Tensor.to_sparse, torch.Tensor.to_sparse_csr])
@pytest.mark.parametrize(
    "multiply", [torch.mm, torch.sparse.mm, lambda matrix, inputs: inputs.t() @ matrix]
)
def test_sparse_product_counts_the_stored_values(convert, multiply):
    matrix, inputs = convert(torch.eye(100)), torch.ones(100, 3, requires_grad=True)
    with (counter := FlopCounter()).count_flops():
        multiply(matrix, inputs).sum().backward()
    count = counter.get_mean(1)
    assert count.product_count == 2 * (2 * 100 * 3)
    assert count.other_count <= 2 * inputs.numel()

"""The arithmetic of a model's half, as docs/reference/learning.md defines it. It does not import PyTorch."""

from typing import NamedTuple


class FlopCount(NamedTuple):
    """Floating-point operations for one clip, forward and backward."""

    product_count: int = 0  # of convolutions and matrix products, without their biases
    other_count: int = 0

    def get_total(self) -> int:
        return self.product_count + self.other_count

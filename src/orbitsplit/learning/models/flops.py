"""The arithmetic of a model's half, as docs/learning.md defines it. It does not import PyTorch."""

from collections.abc import Sequence
from typing import NamedTuple


class FlopCount(NamedTuple):
    """Floating-point operations for one clip, forward and backward."""

    product_count: int = 0  # of convolutions and matrix products, without their biases
    other_count: int = 0
    former_count: int = 0  # as the releases before format 4 counted, whose jobs keep their times

    def get_total(self, has_former_format: bool) -> int:
        return self.former_count if has_former_format else self.product_count + self.other_count


def count_former_flops(
    halves: Sequence[Sequence[tuple[int, bool]]], has_frozen_parameter: bool
) -> list[int]:
    """Return each half's `former_count`.

    `halves` has the forward FLOPs of each `nn.Linear` and `nn.ConvNd`, and whether it is trained.
    """
    counts, follows_trained_layer = [0, 0], False
    for half, layers in enumerate(halves):
        for index, (forward_count, is_trained) in enumerate(layers):
            if has_frozen_parameter:
                counts[half] += forward_count * (1 + is_trained + follows_trained_layer)
            else:
                counts[half] += forward_count * (2 if half == index == 0 else 3)
            follows_trained_layer |= is_trained
    return counts

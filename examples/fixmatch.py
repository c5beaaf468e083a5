"""FixMatch (Sohn et al., 2020): a confident prediction for a weak view labels a strong view."""

import torch
from torch import Tensor
from torch.nn import functional

from orbitsplit.learning.plugins.algorithm import RoundContext


class FixMatch:
    """The weak view is shifted in time. The strong one also loses a band and a span of frames."""

    uses_unlabelled_clips = True

    def __init__(self, threshold: float = 0.95, weight: float = 1.0, mask_fraction: float = 0.25):
        self.threshold, self.weight, self.mask_fraction = threshold, weight, mask_fraction

    def augment_batch(
        self, clips: Tensor, targets: Tensor, context: RoundContext
    ) -> tuple[tuple[Tensor, Tensor], Tensor]:
        height, width = clips.shape[2:]
        weak_shift, strong_shift, band, frame = torch.rand(4).tolist()
        weak = clips.roll(round((weak_shift - 0.5) * width / 4), 3)
        strong = clips.roll(round((strong_shift - 0.5) * width / 4), 3)
        strong[:, :, self._choose_span(band, height)] = 0
        strong[:, :, :, self._choose_span(frame, width)] = 0
        return (weak, strong), targets

    def compute_loss(
        self, logits: tuple[Tensor, Tensor], targets: Tensor, context: RoundContext
    ) -> Tensor:
        (weak, strong), is_labelled = logits, context.is_labelled
        labelled_count = int(is_labelled.sum())
        # An unlabelled clip's targets are a zero row, which adds nothing to this sum.
        supervised = functional.cross_entropy(weak, targets, reduction="sum")
        confidences, guesses = weak.detach().softmax(1).max(1)
        is_used = (confidences >= self.threshold) & ~is_labelled
        consistency = (functional.cross_entropy(strong, guesses, reduction="none") * is_used).sum()
        unlabelled_count = len(targets) - labelled_count
        return supervised / max(labelled_count, 1) + self.weight * consistency / max(
            unlabelled_count, 1
        )

    def _choose_span(self, position: float, length: int) -> slice:
        size = round(self.mask_fraction * length)
        start = int(position * (length - size + 1))
        return slice(start, start + size)

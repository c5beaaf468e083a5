"""An algorithm plug-in: a random gain, and one masked range of bands and of frames in each clip."""

import torch


def draw_masks(clip_count: int, length: int, max_width: int) -> torch.Tensor:
    starts = torch.randint(length, (clip_count, 1))
    ends = starts + torch.randint(max_width + 1, (clip_count, 1))
    indices = torch.arange(length)
    return (indices >= starts) & (indices < ends)


class Masking:
    def __init__(self, max_width: int = 4) -> None:
        self.max_width = max_width

    def augment_batch(self, clips, targets, context):
        clip_count, _, band_count, frame_count = clips.shape
        band_masks = draw_masks(clip_count, band_count, self.max_width)[:, None, :, None]
        frame_masks = draw_masks(clip_count, frame_count, self.max_width)[:, None, None, :]
        # The gains are additive, because the clips are logarithmic.
        gains = 0.1 * torch.randn(clip_count, 1, 1, 1)
        return (clips + gains).masked_fill(band_masks | frame_masks, 0), targets

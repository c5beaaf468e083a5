"""Tells sound from the residue that a recorder's offset leaves in the frequency range.

A clip is scaled to its own peak, so any residue would fill it.
"""

import numpy as np
from numpy.lib.stride_tricks import sliding_window_view
from numpy.typing import NDArray

from orbitsplit.data.frequency_range import Floats
from orbitsplit.data.timeline import Timeline

# As fractions of the offset's mean square
LEAKAGE_RATIO = 1e-9  # of a drift, through the window
CODEC_RATIO = 10**-6.5  # of a lossy codec's noise
EDGE_S = 0.15  # A lossy codec encodes the offset's start and end as clicks within this time.


def find_sound(levels: Floats, frame_count: int, timeline: Timeline) -> NDArray[np.bool_]:
    """Return whether each window of `frame_count` frames has sound. There is at least one window.

    `levels` has each frame's mean square in the frequency range, and that of its offset.
    """
    levels = np.pad(levels, ((0, max(frame_count - len(levels), 0)), (0, 0)))
    sound, offset = sliding_window_view(levels, frame_count, axis=0).max(axis=2).T
    ratio = CODEC_RATIO if timeline.is_lossy else LEAKAGE_RATIO
    has_sound: NDArray[np.bool_] = sound > ratio * offset + timeline.rounding_error**2
    return has_sound


def remove_clicks(levels: Floats) -> None:
    """Clear the sound that is below the offset in `levels`, an edge of a lossy file."""
    levels[levels[:, 0] < levels[:, 1].max(initial=0), 0] = 0

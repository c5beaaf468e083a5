"""Detects a recording whose sound lies outside the clips' frequency range.

A clip is scaled to its own peak, so the background noise of such a recording would fill its clips.
The test uses survey bands that cover the whole spectrum and do not depend on `band_count`.
"""

import math

import numpy as np
from numpy.lib.stride_tricks import sliding_window_view
from numpy.typing import NDArray

from orbitsplit.data.clip_settings import ClipSettings
from orbitsplit.errors import InputError

Floats = NDArray[np.float64]

# Least height of a sound above the bands on both sides, or above its own band's median over time.
INSIDE_PROMINENCE_DB = 6.0
OUTSIDE_PROMINENCE_DB = 10.0
OUTSIDE_RISE_DB = 15.0
# A sound in the range that is this much weaker than one outside is its leakage or distortion.
# The limit is higher below the range, where wind and hum are a usual background.
LEAKAGE_DB = {"below": 50.0, "above": 30.0}
BROADBAND_LEAKAGE_DB = 20.0  # Of the power above the median.
# A sound extends into the range if its density in the outermost band is within this of its peak.
EDGE_FALL_DB = 20.0
# A cutoff is a fall of the background within two bands. A call does not fill so many bands below it.
CUTOFF_FALL_DB, CUTOFF_BAND_COUNT = 30.0, 8
# A lossy encoder empties the bands above a low call, so this limit applies to all other suffixes.
MIN_LOSSY_CUTOFF_HZ = 3000.0
LOSSLESS_SUFFIXES = (".wav", ".flac", ".aif", ".aiff", ".wv")


def compute_mel_edges(low_hz: float, high_hz: float, edge_count: int) -> Floats:
    limits = np.log1p(np.array([low_hz, high_hz]) / 700)
    return 700 * np.expm1(np.linspace(limits[0], limits[1], edge_count))


class Survey:
    """Rectangular bands of at least two bins: up to 8 below the range, 32 in it and 16 above."""

    def __init__(self, frequencies_hz: Floats, settings: ClipSettings) -> None:
        self.settings = settings
        low_hz, high_hz = settings.min_frequency_hz, settings.max_frequency_hz
        edges_hz = np.concatenate(
            [
                np.linspace(0, low_hz, 9),
                compute_mel_edges(low_hz, high_hz, 33),
                np.linspace(high_hz, max(high_hz, frequencies_hz[-1]), 17),
            ]
        )
        starts = np.unique(np.searchsorted(frequencies_hz, edges_hz) // 2 * 2)
        self.start_bins = starts[starts < len(frequencies_hz) - 1]
        self.bin_counts = np.diff(self.start_bins, append=len(frequencies_hz))
        self.centers_hz = self.compute_density(frequencies_hz[None])[0]

    def compute_density(self, bin_power: Floats) -> Floats:
        """Return frames x bands, the mean of each band's bins."""
        density: Floats = np.add.reduceat(bin_power, self.start_bins, axis=1) / self.bin_counts
        return density

    def find_cutoff_hz(self, density: Floats, suffix: str) -> float:
        """Return where the background falls off a filter's edge, as in upsampled audio, or infinity."""
        if density.shape[1] < CUTOFF_BAND_COUNT:
            return math.inf
        floor = np.median(density[:: len(density) // 256 + 1], axis=0)
        below = sliding_window_view(floor, CUTOFF_BAND_COUNT).min(axis=1)
        above = np.maximum.accumulate(floor[::-1])[::-1][CUTOFF_BAND_COUNT + 2 :]
        fall_ratio = _to_ratio(CUTOFF_FALL_DB)
        edges = np.flatnonzero(below[: len(above)] > above * fall_ratio)
        if suffix.lower() not in LOSSLESS_SUFFIXES:
            edges = edges[self.centers_hz[edges + CUTOFF_BAND_COUNT - 1] >= MIN_LOSSY_CUTOFF_HZ]
        for edge in edges[::-1]:  # A sustained tone falls as steeply, but on both sides.
            if np.median(floor[: edge + CUTOFF_BAND_COUNT]) > above[edge] * fall_ratio:
                return float(self.centers_hz[edge + CUTOFF_BAND_COUNT - 1])
        return math.inf

    def check_range(self, density: Floats) -> None:
        """Raise `InputError` if there is a distinct sound outside the range, and none inside."""
        is_below = self.centers_hz < self.settings.min_frequency_hz
        is_above = self.centers_hz > self.settings.max_frequency_hz
        is_inside = ~(is_below | is_above)
        if not is_inside.any():
            return
        peak, median = density.max(axis=0), np.median(density, axis=0)
        # The higher of the lowest peaks on the two sides. Nothing lies past the Nyquist frequency.
        right_base = np.append(np.minimum.accumulate(peak[::-1])[:0:-1], 0)
        base = np.maximum(np.minimum.accumulate(peak), right_base)
        inside_base = peak[is_inside].min()
        is_distinct = (peak > base * _to_ratio(OUTSIDE_PROMINENCE_DB)) | (
            peak > median * _to_ratio(OUTSIDE_RISE_DB)
        )
        is_distinct &= peak > inside_base * _to_ratio(OUTSIDE_PROMINENCE_DB)
        power, excess = peak * self.bin_counts, (peak - median) * self.bin_counts
        is_tonal = is_inside & (peak > base * _to_ratio(INSIDE_PROMINENCE_DB))
        rises = density[:, is_inside] > median[is_inside] * _to_ratio(INSIDE_PROMINENCE_DB)
        is_broadband = rises.mean(axis=1).max() >= 0.5
        for side, is_side, key, edge_peak in (
            ("above", is_above, "max_frequency_hz", peak[is_inside][-1]),
            ("below", is_below, "min_frequency_hz", peak[is_inside][0]),
        ):
            if not (is_outside := is_side & is_distinct).any():
                continue
            band = int((power * is_outside).argmax())
            leakage = power[band] / _to_ratio(LEAKAGE_DB[side])
            has_tonal_sound = power[is_tonal].sum() > leakage
            has_broadband_sound = is_broadband and excess[is_inside].sum() > max(
                leakage, excess[band] / _to_ratio(BROADBAND_LEAKAGE_DB)
            )
            extends_inside = edge_peak > max(
                inside_base * _to_ratio(INSIDE_PROMINENCE_DB), peak[band] / _to_ratio(EDGE_FALL_DB)
            )
            if not (has_tonal_sound or has_broadband_sound or extends_inside):
                raise InputError(
                    f"its sound is near {self.centers_hz[band]:.0f} Hz, {side} {key} = "
                    f"{getattr(self.settings, key):g}, and the frequency range holds only noise; "
                    f"change --{key.replace('_', '-')}"
                )


def _to_ratio(level_db: float) -> float:
    return float(10 ** (level_db / 10))

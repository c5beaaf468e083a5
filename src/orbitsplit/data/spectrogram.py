"""Log-mel clips from one audio file.

Window lengths are defined in seconds and bands in hertz, so files with different sample rates give
comparable clips without resampling. A file is decoded in blocks, so its length is not limited.
"""

import itertools
import math
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path
from typing import NamedTuple

import numpy as np
from numpy.lib.stride_tricks import sliding_window_view
from numpy.typing import NDArray

from orbitsplit.data.clip_settings import ClipSettings
from orbitsplit.data.decoding import decode_blocks
from orbitsplit.data.frequency_range import Floats, Survey, compute_mel_edges
from orbitsplit.data.silence import EDGE_S, find_sound, remove_clicks
from orbitsplit.data.timeline import Timeline
from orbitsplit.errors import InputError

DYNAMIC_RANGE_DB = 45.0
ACTIVITY_RANGE_DB = 10.0
MAX_SAMPLE_RATE_HZ = 4_000_000  # Above any recorder's. The filters grow with the rate.


class Clips(NamedTuple):
    images: NDArray[np.uint8]
    starts_s: Floats  # From the start of the file.


@dataclass(frozen=True, eq=False)
class Spectrogram:
    """Frame `i` is a Hann window from `i * hop_s` to `(i + 2) * hop_s`."""

    power: Floats  # Frames x mel bands.
    levels: Floats  # As `find_sound` takes them.
    survey: Survey
    survey_density: Floats  # Frames x survey bands.
    hop_s: float
    duration_s: float
    sample_rate_hz: int
    timeline: Timeline

    def find_frames(self, start_s: float, end_s: float) -> slice:
        """Return the frames within the segment, or else the frame nearest to its centre."""
        self.timeline.check_segment(start_s, end_s)
        if start_s >= self.duration_s:
            raise InputError(f"starts after the file's end at {self.duration_s:g} s")
        first = math.ceil(round(start_s / self.hop_s, 6))
        stop = min(math.floor(round(end_s / self.hop_s, 6)) - 1, len(self.power))
        if first >= stop:
            first = min(max(round((start_s + end_s) / 2 / self.hop_s) - 1, 0), len(self.power) - 1)
        return slice(first, max(stop, first + 1))


class FrameReader:
    """Decodes a file once. Raises `InputError`, without the file's name, if it is not usable."""

    def __init__(self, path: Path, settings: ClipSettings) -> None:
        if not path.is_file():
            raise InputError("does not exist or is not a regular file")
        if path.stat().st_size == 0:
            raise InputError("empty file")
        self.settings, self.timeline = settings, Timeline()
        self._blocks = decode_blocks(path, self.timeline)
        rate_hz, self._first_block = next(self._blocks, (0, np.empty((1, 0))))
        if rate_hz / 2 <= settings.min_frequency_hz:
            raise InputError(
                f"sample rate {rate_hz} Hz is too low for "
                f"min_frequency_hz = {settings.min_frequency_hz:g}"
            )
        if rate_hz > MAX_SAMPLE_RATE_HZ:
            raise InputError(
                f"sample rate {rate_hz} Hz exceeds the limit of {MAX_SAMPLE_RATE_HZ} Hz; "
                "its header may be damaged"
            )
        self._hop = max(round(rate_hz * settings.clip_duration_s / settings.frame_count), 1)
        self._transform_length = 2 ** math.ceil(math.log2(2 * self._hop))
        self.sample_rate_hz, self.hop_s = rate_hz, self._hop / rate_hz
        self._edge_frame_count = math.ceil(EDGE_S / self.hop_s)
        self.frequencies_hz = np.fft.rfftfreq(self._transform_length, 1 / rate_hz).astype(
            np.float64
        )
        self.filters = _create_mel_filters(self.frequencies_hz, settings)
        self.duration_s = 0.0  # of what has been read

    @property
    def recorded_rate_hz(self) -> int:
        """The rate that limits the file's frequencies. It can fall until the file has been read."""
        return min({self.sample_rate_hz, *self.timeline.sample_rates_hz})

    def read_spectra(self) -> Iterator[tuple[Floats, Floats, Floats]]:
        """Yield each block's power by frame and bin, that by frame and band, and its levels.

        The channels' power is averaged, since averaging their samples would cancel opposite phases.
        """
        hop, window = self._hop, np.hanning(2 * self._hop + 1)[:-1]
        remainder, sample_count, total_frame_count = self._first_block[:, :0], 0, 0
        for block in itertools.chain([self._first_block], (block for _, block in self._blocks)):
            sample_count += block.shape[1]
            self.duration_s = sample_count / self.sample_rate_hz
            samples = np.hstack([remainder[np.arange(len(block)) % len(remainder)], block])
            frame_count = max(samples.shape[1] // hop - 1, 0)
            remainder = samples[:, frame_count * hop :]
            total_frame_count += frame_count
            if frame_count:
                frames = sliding_window_view(samples, 2 * hop, axis=1)[:, ::hop]
                with np.errstate(invalid="ignore", over="ignore"):
                    # A recorder's constant offset is not a sound below the frequency range.
                    centers = frames[..., hop]
                    frames = frames - centers[..., None]  # so that no residue is left
                    means = frames @ window / window.sum()
                    frames -= means[..., None]
                    spectra = np.fft.rfft(frames * window, self._transform_length)
                    bin_power = (spectra.real**2 + spectra.imag**2).mean(axis=0)
                    power = bin_power @ self.filters
                    sound = power.sum(axis=1) * 2 / (self._transform_length * (window @ window))
                    levels = np.column_stack([sound, np.square(centers + means).mean(axis=0)])
                yield bin_power, power, levels
        if total_frame_count < self.settings.frame_count / 4:
            raise InputError(
                f"shorter than a quarter of a {self.settings.clip_duration_s:g} s clip"
            )

    def remove_edge_clicks(self, levels: Floats, has_start: bool, has_end: bool) -> None:
        """Correct `levels` at those of its two ends that are the file's."""
        if self.timeline.is_lossy and has_start:
            remove_clicks(levels[: self._edge_frame_count])
        if self.timeline.is_lossy and has_end:
            remove_clicks(levels[-self._edge_frame_count :])

    def read_clips(self, batch_size: int) -> Iterator[Clips]:
        """Yield every clip that is not silent, about `batch_size` at once. The last ends the file."""
        frame_count = self.settings.frame_count
        power, levels = np.empty((0, self.settings.band_count)), np.empty((0, 2))
        first = next_start = 0  # the frames at which `power` and the next clip start

        def list_starts(margin: int = 0) -> NDArray[np.int64]:
            stop = first + len(power) - margin - frame_count + 1
            return np.arange(next_start, stop, frame_count // 2)

        def cut_clips(starts: NDArray[np.int64]) -> Iterator[Clips]:
            windows = sliding_window_view(power, frame_count, axis=0)[starts - first]
            has_sound = find_sound(levels, frame_count, self.timeline)[starts - first]
            if has_sound.any():
                yield Clips(
                    scale_clips(windows[has_sound]), starts[has_sound] * np.float64(self.hop_s)
                )

        for bin_power, block_power, block_levels in self.read_spectra():
            if not np.isfinite(bin_power).all():
                raise InputError("holds non-finite samples")
            power, levels = np.vstack([power, block_power]), np.vstack([levels, block_levels])
            margin = self._edge_frame_count if self.timeline.is_lossy else 0  # The file may end.
            if len(starts := list_starts(margin)) >= batch_size:
                self.remove_edge_clicks(levels, first == 0, False)
                yield from cut_clips(starts)
                next_start = starts[-1] + frame_count // 2
                power, levels = power[starts[-1] - first :], levels[starts[-1] - first :]
                first = starts[-1]
        self.remove_edge_clicks(levels, first == 0, True)
        power = np.pad(power, ((0, max(frame_count - len(power), 0)), (0, 0)))
        starts = np.union1d(list_starts(), [first + len(power) - frame_count])
        yield from cut_clips(starts[starts > next_start - frame_count // 2])


def compute_spectrogram(path: Path, settings: ClipSettings) -> Spectrogram:
    """Raise `InputError`, without the file's name, if the file is not usable."""
    reader = FrameReader(path, settings)
    survey = Survey(reader.frequencies_hz, settings)
    blocks = []
    for bin_power, power, levels in reader.read_spectra():
        with np.errstate(invalid="ignore", over="ignore"):
            blocks.append((power, levels, survey.compute_density(bin_power)))
    power, levels, density = map(np.concatenate, zip(*blocks, strict=True))
    reader.remove_edge_clicks(levels, True, True)
    return Spectrogram(
        power,
        levels,
        survey,
        density,
        reader.hop_s,
        reader.duration_s,
        reader.recorded_rate_hz,
        reader.timeline,
    )


def extract_clips(
    spectrogram: Spectrogram,
    settings: ClipSettings,
    segment_s: tuple[float, float] | None = None,
    call_s: tuple[float, float] | None = None,
) -> Clips:
    """Return the most active clips of the file or segment, which overlap by half, in time order.

    The last clip ends with the segment. If that surrounds a short call, `call_s` is the call, and
    each clip holds it. Raise `InputError`, without the file's name, if there is no clip.
    """
    frames = slice(0, None) if segment_s is None else spectrogram.find_frames(*segment_s)
    power = spectrogram.power[frames]
    if not np.isfinite(power).all():
        raise InputError("holds non-finite samples")
    spectrogram.survey.check_range(spectrogram.survey_density[frames])
    activity = np.maximum(power - np.percentile(power, 10, axis=0), 0).sum(axis=1)
    padding = max(settings.frame_count - len(power), 0)
    power, activity = np.pad(power, ((0, padding), (0, 0))), np.pad(activity, (0, padding))
    last_start = len(power) - settings.frame_count
    starts = np.arange(0, last_start + 1, settings.frame_count // 2)
    if call_s:
        starts = _select_call_starts(
            spectrogram, settings, frames.start, starts, last_start, call_s
        )
    else:
        starts = np.union1d(starts, [last_start])
    scores = sliding_window_view(activity, settings.frame_count)[starts].sum(axis=1)
    is_active = scores >= np.percentile(scores, 95) * 10 ** (-ACTIVITY_RANGE_DB / 10)
    has_sound = find_sound(spectrogram.levels[frames], settings.frame_count, spectrogram.timeline)[
        starts
    ]
    candidates = np.flatnonzero(is_active & has_sound)
    if candidates.size == 0:
        raise InputError("silent")
    strongest = np.argsort(-scores[candidates], kind="stable")[: settings.max_clips_per_recording]
    starts = starts[np.sort(candidates[strongest])]
    windows = sliding_window_view(power, settings.frame_count, axis=0)[starts]
    return Clips(scale_clips(windows), np.float64(spectrogram.hop_s) * (frames.start + starts))


def _select_call_starts(
    spectrogram: Spectrogram,
    settings: ClipSettings,
    first_frame: int,
    starts: NDArray[np.int64],
    last_start: int,
    call_s: tuple[float, float],
) -> NDArray[np.int64]:
    """Return the `starts` whose clips reach the call's centre, or else `last_start`."""
    center = (call_s[0] + min(call_s[1], spectrogram.duration_s)) / 2 / spectrogram.hop_s
    if (has_call := first_frame + starts + settings.frame_count - 1 >= center).any():
        return starts[has_call]
    if call_s[0] >= (first_frame + last_start + settings.frame_count + 1) * spectrogram.hop_s:
        raise InputError("starts after the file's last complete frame")
    return np.array([last_start])


def scale_clips(windows: Floats) -> NDArray[np.uint8]:
    """Return the `DYNAMIC_RANGE_DB` below each window's peak power as 0 to 255."""
    ratios = np.maximum(windows / windows.max(axis=(1, 2), keepdims=True), 1e-30)
    levels = np.maximum(1 + 10 * np.log10(ratios) / DYNAMIC_RANGE_DB, 0)
    images: NDArray[np.uint8] = np.rint(255 * levels).astype(np.uint8)
    return images


def _create_mel_filters(frequencies_hz: Floats, settings: ClipSettings) -> Floats:
    """Return bins x bands: triangles, at least one bin wide on either side so that none is empty."""
    edges = compute_mel_edges(
        settings.min_frequency_hz, settings.max_frequency_hz, settings.band_count + 2
    )
    widths = np.maximum(np.diff(edges), frequencies_hz[1])
    offsets = frequencies_hz[:, None] - edges[1:-1]
    filters: Floats = np.maximum(1 - np.maximum(-offsets / widths[:-1], offsets / widths[1:]), 0)
    return filters

"""Log-mel clips from one audio file.

Window lengths are defined in seconds and bands in hertz, so files with different sample rates give
comparable clips without resampling. A file is decoded in blocks, so its length is not limited.
"""

import contextlib
import math
from collections.abc import Iterator
from pathlib import Path

import numpy as np
import soundfile
from numpy.lib.stride_tricks import sliding_window_view
from numpy.typing import NDArray

from orbitsplit.data.clip_settings import ClipSettings
from orbitsplit.errors import InputError

DYNAMIC_RANGE_DB = 45.0
ACTIVITY_RANGE_DB = 10.0
_BLOCK_SAMPLE_COUNT = 2**19

Floats = NDArray[np.float64]


def extract_clips(path: Path, settings: ClipSettings) -> NDArray[np.uint8]:
    """Return the file's most active clips, which overlap by half, in time order.

    Raise `InputError`, without the file's name, if it yields no clip.
    """
    power = _compute_band_power(path, settings)
    if len(power) < settings.frame_count / 4:
        raise InputError(f"shorter than a quarter of a {settings.clip_duration_s:g} s clip")
    if not np.isfinite(power).all():
        raise InputError("holds non-finite samples")
    activity = np.maximum(power - np.percentile(power, 10, axis=0), 0).sum(axis=1)
    padding = max(settings.frame_count - len(power), 0)
    power, activity = np.pad(power, ((0, padding), (0, 0))), np.pad(activity, (0, padding))
    stride = settings.frame_count // 2
    windows = sliding_window_view(power, settings.frame_count, axis=0)[::stride]
    scores = sliding_window_view(activity, settings.frame_count)[::stride].sum(axis=1)
    is_active = scores >= np.percentile(scores, 95) * 10 ** (-ACTIVITY_RANGE_DB / 10)
    candidates = np.flatnonzero(is_active & (windows.max(axis=(1, 2)) > 0))
    if candidates.size == 0:
        raise InputError("silent")
    strongest = np.argsort(-scores[candidates], kind="stable")[: settings.max_clips_per_recording]
    clips = windows[np.sort(candidates[strongest])]
    ratios = np.maximum(clips / clips.max(axis=(1, 2), keepdims=True), 1e-30)
    levels = np.maximum(1 + 10 * np.log10(ratios) / DYNAMIC_RANGE_DB, 0)
    images: NDArray[np.uint8] = np.rint(255 * levels).astype(np.uint8)
    return images


def read_sample_rate(path: Path) -> int:
    """Return the file's sample rate in hertz."""
    with _open_audio(path) as audio:
        return int(audio.samplerate)


@contextlib.contextmanager
def _open_audio(path: Path) -> Iterator[soundfile.SoundFile]:
    try:
        with (
            path.open("rb") as stream,
            soundfile.SoundFile(stream.fileno(), closefd=False) as audio,
        ):
            yield audio
    except soundfile.LibsndfileError as error:
        raise InputError(f"cannot be decoded: {error.error_string}") from error


def _compute_band_power(path: Path, settings: ClipSettings) -> Floats:
    """Return frames x bands. Channels are averaged, and Hann windows overlap by half."""
    parts = [np.empty((0, settings.band_count))]
    with _open_audio(path) as audio:
        if audio.samplerate / 2 <= settings.min_frequency_hz:
            raise InputError(
                f"sample rate {audio.samplerate} Hz is too low for "
                f"min_frequency_hz = {settings.min_frequency_hz:g}"
            )
        hop = max(round(audio.samplerate * settings.clip_duration_s / settings.frame_count), 1)
        samples = np.empty(0)
        while len(block := audio.read(_BLOCK_SAMPLE_COUNT, always_2d=True)):
            samples = np.concatenate([samples, block.mean(axis=1)])
            if len(samples) >= 2 * hop:
                frames = sliding_window_view(samples, 2 * hop)[::hop]
                parts.append(_transform_frames(frames, audio.samplerate, settings))
                samples = samples[len(frames) * hop :]
    return np.concatenate(parts)


def _transform_frames(frames: Floats, sample_rate: int, settings: ClipSettings) -> Floats:
    window_length = frames.shape[1]
    transform_length = 2 ** math.ceil(math.log2(window_length))
    frequencies = np.fft.rfftfreq(transform_length, 1 / sample_rate)
    limits = np.log1p(np.array([settings.min_frequency_hz, settings.max_frequency_hz]) / 700)
    edges = 700 * np.expm1(np.linspace(limits[0], limits[1], settings.band_count + 2))
    # Triangular filters, at least one bin wide on either side so that none is empty.
    widths = np.maximum(np.diff(edges), frequencies[1])
    offsets = frequencies[:, None] - edges[1:-1]
    filters = np.maximum(1 - np.maximum(-offsets / widths[:-1], offsets / widths[1:]), 0)
    with np.errstate(invalid="ignore", over="ignore"):
        spectra = np.fft.rfft(frames * np.hanning(window_length + 1)[:-1], transform_length)
        power: Floats = (spectra.real**2 + spectra.imag**2) @ filters
    return power

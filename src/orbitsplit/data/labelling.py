"""Cuts the annotated segments of one file into clips, and finds every species in each."""

import hashlib

import numpy as np
from numpy.lib.stride_tricks import sliding_window_view

from orbitsplit.data.clip_settings import ClipOrigin, ClipSettings
from orbitsplit.data.frequency_range import Floats
from orbitsplit.data.recording import Recording
from orbitsplit.data.silence import find_sound
from orbitsplit.data.spectrogram import (
    Clips,
    Spectrogram,
    compute_spectrogram,
    extract_clips,
    scale_clips,
)
from orbitsplit.data.splits import Decoded, Skip
from orbitsplit.errors import InputError

# A call labels a clip if they share this fraction of the shorter of the two.
MIN_OVERLAP_FRACTION = 0.5


def decode_file(recordings: list[Recording], origin: ClipOrigin) -> list[Decoded | Skip]:
    """Return a result for each of `recordings`, which have the same path."""
    path, settings = recordings[0].path, origin.settings
    if all(recording.skip_reason for recording in recordings):
        return [Skip(recording.label, recording.skip_reason) for recording in recordings]
    try:
        spectrogram = compute_spectrogram(path, settings)
        with path.open("rb") as stream:
            digest = hashlib.file_digest(stream, "sha256").digest()
    except (OSError, InputError) as error:
        reason = f"cannot be read: {error.strerror}" if isinstance(error, OSError) else str(error)
        return [Skip(recording.label, reason) for recording in recordings]
    calls = [recording for recording in recordings if not recording.is_unannotated_time]
    whole_s = (0, spectrogram.duration_s)
    calls_s = np.array([call.segment_s or whole_s for call in calls], np.float64).reshape(-1, 2)
    calls_s[:, 1] = np.clip(spectrogram.duration_s, calls_s[:, 0], calls_s[:, 1])
    warnings = spectrogram.timeline.list_warnings()
    cutoff_hz = spectrogram.survey.find_cutoff_hz(spectrogram.survey_density, path.suffix)

    def decode_recording(recording: Recording) -> Decoded | Skip:
        segment_s = recording.segment_s
        if segment_s and origin.no_call_class:
            segment_s = _add_context(segment_s, spectrogram, settings)
        try:
            if recording.skip_reason:
                raise InputError(recording.skip_reason)
            if recording.is_unannotated_time:
                clips = _extract_unannotated_clips(spectrogram, settings, calls_s)
            else:
                call_s = None if segment_s == recording.segment_s else recording.segment_s
                clips = extract_clips(spectrogram, settings, segment_s, call_s)
        except InputError as error:
            return Skip(recording.label, str(error))
        limits_s = segment_s or whole_s
        duration_s = min(limits_s[1], spectrogram.duration_s) - limits_s[0]
        if recording.is_unannotated_time:
            duration_s = len(clips.starts_s) * settings.clip_duration_s
        clips_s = np.clip(clips.starts_s[:, None] + [0, settings.clip_duration_s], *limits_s)
        other_labels = [
            (clip_index, species)
            for clip_index, call_index in _find_overlaps(clips_s, calls_s)
            if (species := calls[call_index].species) != recording.species
        ]
        rate_hz = spectrogram.sample_rate_hz
        return Decoded(
            recording,
            digest,
            clips,
            clips_s,
            rate_hz,
            duration_s,
            warnings,
            other_labels,
            cutoff_hz,
        )

    return list(map(decode_recording, recordings))


def _add_context(
    segment_s: tuple[float, float], spectrogram: Spectrogram, settings: ClipSettings
) -> tuple[float, float]:
    """Extend a short call to two clips, with its centre at three quarters and at one quarter."""
    clip_s, margin_s = settings.clip_duration_s, 3 * spectrogram.hop_s
    start_s, end_s = segment_s[0], min(segment_s[1], spectrogram.duration_s)
    if end_s - start_s >= clip_s + margin_s or start_s >= spectrogram.duration_s:
        return segment_s
    center_s, reach_s = (start_s + end_s) / 2, 0.75 * clip_s + margin_s / 2
    return (
        max(min(center_s - reach_s, spectrogram.duration_s - clip_s - margin_s), 0),
        max(center_s + reach_s, clip_s + margin_s),
    )


def _find_overlaps(clips_s: Floats, calls_s: Floats) -> list[list[int]]:
    """Return the indices of each clip and each call that labels it. A call may be a point."""
    overlaps_s = np.minimum(clips_s[:, 1:], calls_s[:, 1]) - np.maximum(
        clips_s[:, :1], calls_s[:, 0]
    )
    shorter_s = np.minimum(np.diff(clips_s), np.diff(calls_s).T)
    pairs: list[list[int]] = np.argwhere(overlaps_s >= MIN_OVERLAP_FRACTION * shorter_s).tolist()
    return pairs


def _extract_unannotated_clips(
    spectrogram: Spectrogram, settings: ClipSettings, calls_s: Floats
) -> Clips:
    """Return evenly spaced clips that touch no call, no damage and no other clip."""
    power, frame_count, hop_s = spectrogram.power, settings.frame_count, spectrogram.hop_s
    is_free = np.isfinite(power.sum(axis=1))
    for start_s, end_s in (*calls_s.tolist(), *spectrogram.timeline.lost_intervals_s):
        stop = int(min(end_s, spectrogram.duration_s) / hop_s) + 1
        is_free[max(int(start_s / hop_s) - 1, 0) : stop] = False
    edges = np.flatnonzero(np.diff(is_free, prepend=False, append=False)).reshape(-1, 2)
    has_sound = find_sound(spectrogram.levels, frame_count, spectrogram.timeline)
    starts = [
        start
        for first, stop in edges.tolist()
        for start in range(first, stop - frame_count + 1, frame_count)
        if has_sound[start]
    ]
    if not starts:
        raise InputError(f"none is {settings.clip_duration_s:g} s long and has a sound")
    clip_count = min(len(starts), settings.max_clips_per_recording)
    indices = np.array(starts)[np.arange(clip_count) * len(starts) // clip_count]
    windows = sliding_window_view(power, frame_count, axis=0)[indices]
    return Clips(scale_clips(windows), indices * np.float64(hop_s))

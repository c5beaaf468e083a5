"""A muted recorder's offset is no sound, although a codec or a drift leaves a residue of it."""

import av
import numpy as np
import pytest
import soundfile

from orbitsplit import InputError
from orbitsplit.data.clip_settings import ClipSettings
from orbitsplit.data.spectrogram import FrameReader, compute_spectrogram, extract_clips

RATE_HZ, SETTINGS = 48000, ClipSettings()
TIMES_S = np.arange(4 * RATE_HZ) / RATE_HZ
OFFSETS = {
    "small": np.full_like(TIMES_S, 0.001),
    "large": np.full_like(TIMES_S, 0.3),
    "ramp": 0.01 * TIMES_S,
    "slow ramp": 0.001 + 1e-4 * TIMES_S,
    "wave": 0.1 * np.sin(3 * TIMES_S),
}
LOSSY_NAMES = ["a.mp3", "a.ogg", "a.opus", "a.m4a"]


def write_samples(path, samples):
    if codec := {".opus": "libopus", ".m4a": "aac"}.get(path.suffix):
        with av.open(path, "w") as container:
            stream = container.add_stream(codec, RATE_HZ, layout="mono")
            frame = av.AudioFrame.from_ndarray(samples[None].astype(np.float32), "flt", "mono")
            frame.sample_rate = RATE_HZ
            container.mux([*stream.encode(frame), *stream.encode(None)])
    else:
        soundfile.write(path, samples, RATE_HZ, None if path.stem == "a" else path.stem)
    return path


def list_starts_s(path, batch_size=2):
    batches = FrameReader(path, SETTINGS).read_clips(batch_size)
    return [float(start_s) for clips in batches for start_s in clips.starts_s]


@pytest.mark.parametrize("name", ["PCM_16.wav", "PCM_24.flac", "FLOAT.wav", *LOSSY_NAMES])
def test_offset_has_no_clip(tmp_path, name):
    for kind, offsets in OFFSETS.items():
        path = write_samples(tmp_path / name, offsets)
        assert list_starts_s(path) == [], kind
        with pytest.raises(InputError, match=r"silent|only noise"):
            extract_clips(compute_spectrogram(path, SETTINGS), SETTINGS)


@pytest.mark.parametrize(
    ("name", "offset", "amplitude"),
    [
        ("PCM_16.wav", 0.3, 2**-14),
        ("FLOAT.wav", 0, 1e-9),
        ("FLOAT.wav", 1e-4, 1e-6),
        ("PCM_24.flac", 0.01, 2e-6),
        *((name, 0.02, 1e-3) for name in LOSSY_NAMES),
    ],
)
def test_faint_call_on_an_offset_has_clips(tmp_path, name, offset, amplitude):
    call = amplitude * np.sin(2 * np.pi * 3000 * TIMES_S) * (np.abs(TIMES_S - 2.25) < 0.05)
    path = write_samples(tmp_path / name, offset + call)
    assert {1.5, 2.0} <= set(list_starts_s(path))
    assert len(extract_clips(compute_spectrogram(path, SETTINGS), SETTINGS).images)

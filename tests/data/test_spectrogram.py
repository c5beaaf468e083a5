"""Decoded lengths, channels, and sounds outside the frequency range."""

import socket

import av
import numpy as np
import pytest
import soundfile

from orbitsplit.data.clip_settings import ClipSettings
from orbitsplit.data.spectrogram import compute_spectrogram, extract_clips
from orbitsplit.errors import InputError

SETTINGS = ClipSettings()
RATE_HZ = 192_000
TIMES_S = np.arange(3 * RATE_HZ) / RATE_HZ


def create_tone(frequency_hz, amplitude=0.3, duty_fraction=0.3):
    return amplitude * np.sin(2 * np.pi * frequency_hz * TIMES_S) * (duty_fraction > TIMES_S % 1)


def create_noise(exponent=0, deviation=0.001):
    """Return noise whose power density falls as frequency ** -exponent."""
    spectrum = np.fft.rfft(np.random.default_rng(0).standard_normal(len(TIMES_S)))
    samples = np.fft.irfft(spectrum * np.maximum(np.arange(len(spectrum)), 60.0) ** (-exponent / 2))
    return deviation * samples / samples.std()


def read_clips(tmp_path, samples):
    soundfile.write(tmp_path / "a.wav", samples, RATE_HZ)
    return extract_clips(compute_spectrogram(tmp_path / "a.wav", SETTINGS), SETTINGS).images


def encode_tone(path, codec, rate_hz=48000, layout="mono"):
    with av.open(path, "w") as container:
        stream = container.add_stream(codec, rate=rate_hz, layout=layout)
        samples = np.sin(np.arange(2 * rate_hz, dtype=np.float32))[None] / 2
        frame = av.AudioFrame.from_ndarray(samples, format="flt", layout="mono")
        frame.sample_rate, frame.pts = rate_hz, 0
        container.mux(stream.encode(frame))
        container.mux(stream.encode(None))
    return path.read_bytes()


@pytest.mark.parametrize(
    ("name", "codec"),
    [("a.m4a", "aac"), ("a.opus", "libopus"), ("a.wv", "wavpack"), ("http:%d.mp3", "libmp3lame")],
)
def test_any_ffmpeg_format_loads(tmp_path, name, codec):
    encode_tone(tmp_path / name, codec)
    assert compute_spectrogram(tmp_path / name, SETTINGS).duration_s == pytest.approx(2, abs=0.03)


@pytest.mark.parametrize(("rate_hz", "layout"), [(48000, "mono"), (22050, "stereo")])
@pytest.mark.parametrize("padding", [b"", bytes(5000)], ids=["unpadded", "padded"])
def test_joined_files_load_completely(tmp_path, rate_hz, layout, padding):
    path = tmp_path / "a.mp3"
    parts = encode_tone(path, "libmp3lame"), encode_tone(path, "libmp3lame", rate_hz, layout)
    path.write_bytes(b"".join(parts) + padding)
    assert compute_spectrogram(path, SETTINGS).duration_s == pytest.approx(4.05, abs=0.1)


def test_playlist_opens_no_connection(tmp_path):
    with socket.create_server(("127.0.0.1", 0)) as server:
        url = f"http://127.0.0.1:{server.getsockname()[1]}/a.ts"
        playlist = f"#EXTM3U\n#EXT-X-TARGETDURATION:2\n#EXTINF:2,\n{url}\n#EXT-X-ENDLIST\n"
        (tmp_path / "a.m3u8").write_text(playlist)
        with pytest.raises(InputError, match="cannot be decoded"):
            compute_spectrogram(tmp_path / "a.m3u8", SETTINGS)
        server.setblocking(False)
        with pytest.raises(BlockingIOError):
            server.accept()


def test_opposite_phases_do_not_cancel(tmp_path):
    samples = create_tone(3000) + create_noise()
    expected = read_clips(tmp_path, samples).astype(int)
    assert np.abs(read_clips(tmp_path, np.stack([samples, -samples], axis=1)) - expected).max() <= 1


@pytest.mark.parametrize("noise", [(0, 0), (0, 0.001), (0, 0.03), (1, 0.003), (2, 0.01)], ids=str)
@pytest.mark.parametrize(
    ("tone", "key"),
    [
        ((45000, 0.3, 1), "max"),
        ((45000, 0.3, 0.005), "max"),
        ((19000, 0.3, 0.3), "max"),
        ((95000, 0.3, 1), "max"),
        ((100, 0.3, 1), "min"),
        ((20, 0.3, 0.3), "min"),
    ],
    ids=str,
)
def test_sound_outside_the_range_is_refused(tmp_path, noise, tone, key):
    with pytest.raises(InputError, match=f"{key}_frequency_hz = "):
        read_clips(tmp_path, create_tone(*tone) + create_noise(*noise))


@pytest.mark.parametrize(
    "create_background",
    [
        lambda: create_tone(50, 0.5, 1) + create_noise(),
        lambda: create_tone(45000, 0.1) + create_noise(),
        lambda: create_noise(3, 0.1),
        lambda: 0.5 + create_noise(),
    ],
    ids=["hum", "bat", "wind", "offset"],
)
@pytest.mark.parametrize(
    "create_call",
    [
        lambda: create_tone(4000, 0.02),
        lambda: create_tone(4000, 0.02, 1),
        lambda: create_noise(0, 0.1) * (TIMES_S % 1 < 0.1),
    ],
    ids=["whistle", "chorus", "drumming"],
)
def test_call_beside_a_louder_sound_outside_the_range_loads(
    tmp_path, create_background, create_call
):
    assert len(read_clips(tmp_path, create_call() + create_background())) > 0


@pytest.mark.parametrize("exponent", [0, 1, 2])
def test_steady_noise_is_a_valid_class(tmp_path, exponent):
    assert len(read_clips(tmp_path, create_noise(exponent, 0.05))) > 0

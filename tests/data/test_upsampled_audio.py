"""The import finds recordings whose upper bands are empty although their sample rate is high."""

import numpy as np
import pytest
import soundfile

from orbitsplit import import_audio

RATE_HZ = 32000


@pytest.mark.parametrize(
    ("limits_hz", "gain", "has_warning"),
    [
        ((4000, 16000), 0, True),
        ((2000, 16000), 0, True),
        ((3000, 16000), 0, True),
        ((4000, 4000), 0, False),
        ((16000, 16000), 0, False),
        pytest.param(
            *((4000, 16000), 0.1, True),
            marks=pytest.mark.xfail(
                strict=True, raises=AssertionError, reason="a habitat can have a fall of 20 dB too"
            ),
        ),
    ],
)
def test_mixed_bandwidths_cause_a_warning(tmp_path, limits_hz, gain, has_warning):
    generator, times_s = np.random.default_rng(0), np.arange(2 * RATE_HZ) / RATE_HZ
    for name, limit_hz, call_hz in zip(("owl", "wren"), limits_hz, (800, 3000), strict=True):
        (tmp_path / "audio" / name).mkdir(parents=True)
        for index in range(3):
            spectrum = np.fft.rfft(generator.normal(0, 0.01, len(times_s)))
            spectrum[2 * limit_hz :] *= gain
            samples = np.fft.irfft(spectrum) + 0.2 * np.sin(2 * np.pi * call_hz * times_s)
            soundfile.write(tmp_path / "audio" / name / f"{index}.wav", samples, RATE_HZ)
    report = import_audio(tmp_path / "audio", tmp_path / "calls.npz")
    assert ("upsampled or filtered audio differ, and 3 of 6" in str(report.warnings)) == has_warning

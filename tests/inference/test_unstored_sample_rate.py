"""For a run that stores no sample rate, `predict` reads the trained bands from its data set."""

import json

import numpy as np
import pytest
from tests.inference.test_other_conditions import arrays, train_model, write_tones  # noqa: F401

from orbitsplit import predict_audio


@pytest.fixture
def predict_tones(arrays, train_model, tmp_path):  # noqa: F811
    def predict_tones(convert_images=lambda images: images, keeps_data=True):
        """Return the rates that are skipped, and those with a warning. The training had 16 kHz."""
        origin = json.loads(str(arrays["spectrogram_settings"]))
        del origin["sample_rates_hz"]
        changed = {"train_images": convert_images(arrays["train_images"].copy())}
        run = train_model(arrays | changed | {"spectrogram_settings": np.array(json.dumps(origin))})
        if not keeps_data:
            (tmp_path / "clips.npz").unlink()
        paths = {rate: write_tones(tmp_path / f"{rate}.wav", rate, [800]) for rate in (8000, 16000)}
        report = predict_audio(run, paths.values(), tmp_path / "rows.csv")
        return [
            [rate for rate in paths if any(f"{rate} Hz" in text for text in texts)]
            for texts in ([skip.reason for skip in report.skipped], report.warnings)
        ]

    return predict_tones


def test_rate_below_that_of_every_training_recording_is_skipped(predict_tones):
    assert predict_tones() == [[8000], []]


def test_rate_that_one_training_recording_may_have_had_gets_a_warning(predict_tones, arrays):  # noqa: F811
    def clear_high_bands(images):
        images[arrays["train_recordings"] == 0, 8:] = 0
        return images

    assert predict_tones(clear_high_bands) == [[], [8000]]


def test_low_rate_gets_a_warning_without_the_data_set(predict_tones):
    assert predict_tones(keeps_data=False) == [[], [8000, 16000]]

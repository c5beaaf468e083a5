"""A model is applied only to clips like its own, and its export computes what it does."""

import csv
import logging
import sys
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest
import soundfile
import torch
from tests.soundscapes import SEPARATE_CALLS, write_recording, write_soundscapes

from orbitsplit import InputError, evaluate_run, export_run, import_audio, predict_audio, run_job
from orbitsplit.data import decoding
from orbitsplit.data.clip_settings import ClipSettings

MODEL = """
import torch
from torch import nn

class Compression(nn.Module):
    def forward(self, inputs):
        return torch.log(inputs.relu() + 1e-10) / 10

class Noise(nn.Module):
    def forward(self, inputs):
        return inputs + torch.rand_like(inputs)

def create(input_shape, class_count, is_random):
    first = Noise() if is_random else Compression()
    return nn.Sequential(nn.Sequential(first, nn.Conv2d(1, 2, 3)), nn.Flatten(), nn.LazyLinear(class_count))
"""


@pytest.fixture
def train_model(repository_directory, tmp_path):
    def run_on_arrays(arrays, **overrides):
        np.savez(tmp_path / "clips.npz", **arrays)
        (tmp_path / "model.py").write_text(MODEL)
        overrides |= {"data.path": str(tmp_path / "clips.npz"), "stop.max_versions": 2}
        scenario_path = repository_directory / "tests/scenarios/tiny.toml"
        return run_job(
            scenario_path, tmp_path / "run", overrides=overrides, process_limit=1, report=False
        )

    return run_on_arrays


@pytest.fixture(scope="module")
def arrays(tmp_path_factory):
    """The recordings have 16 kHz, so the bands above 8 kHz are empty."""
    directory = tmp_path_factory.mktemp("imported")
    source = write_soundscapes(directory / "audio", SEPARATE_CALLS, "raven")
    settings = ClipSettings(band_count=16, frame_count=16)
    import_audio(source, directory / "calls.npz", settings=settings, no_call_class="noise")
    return dict(np.load(directory / "calls.npz"))


def convert_images(arrays, convert):
    return arrays | {key: convert(value) for key, value in arrays.items() if "images" in key}


def read_scores(path):
    return [float(row["score"]) for row in csv.DictReader(path.read_text().splitlines())]


def write_tones(path, rate_hz, frequencies_hz):
    times_s = np.arange(2 * rate_hz) / rate_hz
    samples = sum(0.2 * np.sin(2 * np.pi * frequency * times_s) for frequency in frequencies_hz)
    soundfile.write(path, samples, rate_hz, "FLOAT")
    return path


def test_recording_without_the_trained_frequencies_is_skipped(arrays, train_model, tmp_path):
    paths = [write_tones(tmp_path / f"{rate}.wav", rate, [800]) for rate in (8000, 16000)]
    (skip,) = predict_audio(train_model(arrays), paths, tmp_path / "rows.csv").skipped
    assert skip.file == str(paths[0]) and "8000 Hz" in skip.reason


def test_frequencies_that_training_lacked_are_ignored(arrays, train_model, tmp_path):
    run = train_model(arrays)
    for name, frequencies_hz in (("plain", [800]), ("high", [800, 12000])):
        path = write_tones(tmp_path / f"{name}.wav", 32000, frequencies_hz)
        predict_audio(run, path, tmp_path / f"{name}.csv", min_score=0)
    assert read_scores(tmp_path / "high.csv") == pytest.approx(read_scores(tmp_path / "plain.csv"))


def test_unreadable_recording_is_skipped(arrays, train_model, tmp_path, monkeypatch):
    paths = [write_recording(tmp_path / f"{name}.wav", [], duration_s=1) for name in "ab"]
    run, read_header = train_model(arrays), decoding.read_wav_header

    def read_failing_header(path):
        if path == paths[1]:
            raise OSError(5, "Input/output error")
        return read_header(path)

    monkeypatch.setattr(decoding, "read_wav_header", read_failing_header)
    report = predict_audio(run, paths, tmp_path / "rows.csv", min_score=0)
    assert report.skipped == [(str(paths[1]), "cannot be read: Input/output error")]
    assert read_scores(tmp_path / "rows.csv")


@pytest.mark.parametrize(
    "convert", [lambda images: images / 255, lambda images: np.stack([images] * 3, axis=1)]
)
def test_model_of_edited_clips_does_not_predict(arrays, train_model, tmp_path, convert):
    run = train_model(convert_images(arrays, convert))
    path = write_recording(tmp_path / "a.wav", [], duration_s=2)
    with pytest.raises(InputError, match="spectrogram settings"):
        predict_audio(run, path, tmp_path / "rows.csv")


@pytest.mark.parametrize("is_standardized", [True, False])
def test_clips_on_another_scale_are_not_evaluated(arrays, train_model, tmp_path, is_standardized):
    scaled = convert_images(arrays, lambda images: images / 255)
    own, other = (arrays, scaled) if is_standardized else (scaled, arrays)
    run = train_model(own, **{"data.standardize": is_standardized})
    np.savez(tmp_path / "other.npz", **other)
    with pytest.raises(InputError, match="same scale"):
        evaluate_run(run, tmp_path / "other.npz")


@pytest.mark.parametrize("has_small_values", [True, False])
def test_export_keeps_small_constants(arrays, train_model, tmp_path, has_small_values):
    onnxruntime = pytest.importorskip("onnxruntime")
    model = {"model.factory": f"{tmp_path}/model.py:create", "model.arguments.is_random": False}
    arrays = convert_images(arrays, lambda images: images * (1e-11 if has_small_values else 1))
    run = train_model(arrays, **({} if has_small_values else model))
    export_run(run, tmp_path / "onnx")
    clips, preprocessing = arrays["test_images"][:, None].astype("f"), run.load_preprocessing()
    inputs = torch.tensor((clips - preprocessing.mean) / preprocessing.standard_deviation)
    session = onnxruntime.InferenceSession(tmp_path / "onnx/model.onnx")
    expected = run.load_model()(inputs).detach()
    np.testing.assert_allclose(session.run(None, {"clips": clips})[1], expected, atol=1e-4)


def test_export_that_differs_is_not_written(arrays, train_model, tmp_path):
    model = {"model.factory": f"{tmp_path}/model.py:create", "model.arguments.is_random": True}
    with pytest.raises(InputError, match=r"model\.onnx.* differ"):
        export_run(train_model(arrays, **model), tmp_path / "onnx")
    assert not (tmp_path / "onnx").exists()


def test_export_works_in_threads(arrays, train_model, tmp_path, monkeypatch):
    monkeypatch.setattr(sys, "stderr", stderr := sys.stderr)
    run = train_model(arrays)
    try:
        with ThreadPoolExecutor(3) as pool:
            list(pool.map(lambda name: export_run(run, tmp_path / name), "abc"))
        assert (sys.stderr, logging.root.manager.disable) == (stderr, logging.NOTSET)
    finally:
        logging.disable(logging.NOTSET)

"""A model that is cut at a submodule works in a sweep, through a resume, and in inference."""

import csv
import shutil

import numpy as np
import pytest
import safetensors.torch
import torch
from tests.experiment.interruptions import SCENARIO_PATH, assert_same_record, run_until_killed
from tests.experiment.studies import write_study
from tests.learning import module_models
from tests.soundscapes import SEPARATE_CALLS, write_soundscapes

import orbitsplit
from orbitsplit.data.clip_settings import ClipSettings
from orbitsplit.learning.models.torch_calls import get_logits

VARIANTS = {
    "resnet": ("ResNet", "layer1.0"),
    "transformer": ("Transformer", "layers.0"),
    "relay_only": ("Transformer", 0),
    "sensor_only": ("Transformer", ""),
    "builtin_relay_only": (None, 0),
    "builtin_sensor_only": (None, ""),
}


@pytest.fixture(scope="module")
def study(tmp_path_factory):
    directory = tmp_path_factory.mktemp("modules")
    orbitsplit.import_audio(
        write_soundscapes(directory / "audio", SEPARATE_CALLS, "raven"),
        directory / "calls.npz",
        settings=ClipSettings(band_count=16, frame_count=16, max_frequency_hz=8000),
        no_call_class="noise",
    )
    sweep = 'base = "scenario.toml"\n' + "".join(
        f"[variants.{variant}]\nmodel.cut = {cut!r}\n"
        + (f'model.factory = "models.py:{name}"\n' if name else "")
        for variant, (name, cut) in VARIANTS.items()
    )
    write_study(directory, 'data.path = "calls.npz"\nrecord.payloads = true', {"sweep.toml": sweep})
    shutil.copy(module_models.__file__, directory / "models.py")
    orbitsplit.run_sweep(directory / "sweep.toml", directory / "sweep", report=False)
    return directory


@pytest.mark.parametrize("variant", VARIANTS)
def test_job_of_a_sweep_is_verified_evaluated_and_exported(study, variant, tmp_path, monkeypatch):
    run, name = orbitsplit.load_run(study / "sweep/jobs" / variant), VARIANTS[variant][0]
    assert orbitsplit.verify_run(run.path).passed
    losses = [row["loss"] for row in run.training_metrics]
    assert losses[-1] != losses[0]
    assert orbitsplit.evaluate_run(run)["loss"] == pytest.approx(losses[-1], 1e-4)

    model = getattr(module_models, name)((1, 16, 16), 3) if name else run.load_model()
    model.load_state_dict(safetensors.torch.load_file(run.get_version_path(2)), strict=True)
    images = np.load(study / "calls.npz")["train_images"]
    clips = images[:5, None].astype(np.float32)
    inputs = torch.tensor((clips - images.mean()) / images.std()).float()
    expected = get_logits(model.eval()(inputs)).detach()

    monkeypatch.setenv("ORT_DISABLE_TELEMETRY", "1")
    onnxruntime = pytest.importorskip("onnxruntime")
    orbitsplit.export_run(run.path, tmp_path / "onnx")
    whole, front, back = (
        onnxruntime.InferenceSession(tmp_path / f"onnx/{part}.onnx")
        for part in ("model", "front", "back")
    )
    sizes = [(tmp_path / f"onnx/{part}.onnx").stat().st_size for part in ("model", "front", "back")]
    assert sizes[1] + sizes[2] < 1.3 * sizes[0]  # Neither half has the other's layers.
    (activations,) = front.run(None, {"clips": clips})
    for _, logits in (
        whole.run(None, {"clips": clips}),
        back.run(None, {"activations": activations}),
    ):
        np.testing.assert_allclose(logits, expected, atol=1e-4)


def test_model_output_is_used_for_predictions(study, tmp_path):
    path, recording = tmp_path / "detections.csv", next((study / "audio").rglob("*.wav"))
    orbitsplit.predict_audio(study / "sweep/jobs/transformer", [recording], path, min_score=0)
    assert {row["species"] for row in csv.DictReader(path.read_text().splitlines())} == {
        "owl",
        "wren",
    }


def test_resumed_job_equals_an_uninterrupted_one(tmp_path):
    overrides = {
        "model.factory": f"{module_models.__file__}:ResNet",
        "model.cut": "layer1.0",
        "stop.max_versions": 2,
    }
    options = {"overrides": overrides, "report": False}
    expected = orbitsplit.run_job(SCENARIO_PATH, tmp_path / "expected", process_limit=1, **options)
    time_s = expected.training_metrics[1]["time_s"]
    run_until_killed(tmp_path / "run", time_s + 30, [time_s], process_limit=3, overrides=overrides)
    orbitsplit.run_job(SCENARIO_PATH, tmp_path / "run", resume=True, process_limit=6, **options)
    assert_same_record(tmp_path / "run", expected.path)

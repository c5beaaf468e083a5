import csv
import json
import shutil
import subprocess
import sys
import tracemalloc

import numpy as np
import pytest
import soundfile
import torch
from tests.record_edits import write_run_info
from tests.soundscapes import write_recording
from typer.testing import CliRunner

from orbitsplit import InputError, evaluate_run, export_run, load_run, predict_audio
from orbitsplit.cli.main import app
from orbitsplit.data import decoding
from orbitsplit.data.clip_settings import ClipSettings
from orbitsplit.data.recordings import find_recordings
from orbitsplit.data.spectrogram import FrameReader, compute_spectrogram, extract_clips
from orbitsplit.inference.loading import load_classifier

NEW_CALLS = [(2.3, 2.8, "wren"), (6.1, 7.2, "owl")]


def read_arrays(run):
    with np.load(run.path.parent / "calls.npz") as arrays:
        return dict(arrays)


def read_rows(path):
    with path.open() as stream:
        return list(csv.DictReader(stream))


def invoke_command(*arguments):
    result = CliRunner().invoke(app, list(map(str, arguments)), catch_exceptions=False)
    assert result.exit_code == 0, result.output
    return result.stdout


@pytest.mark.parametrize(("split", "prefix"), [("test", ""), ("validation", "validation_")])
def test_evaluation_equals_the_jobs_own(trained_run, split, prefix):
    arguments = ("evaluate", trained_run.path, "--version", 1, "--split", split)
    metrics, row = json.loads(invoke_command(*arguments, "--json")), trained_run.metrics[1]
    for name in ("loss", "accuracy", "macro_recall", "macro_average_precision", "macro_auroc"):
        assert metrics[name] == pytest.approx(row[prefix + name], rel=1e-4)
    assert metrics["auroc"] == pytest.approx([row[f"{prefix}auroc_{k}"] for k in range(3)])
    assert f"{metrics['macro_auroc']:.3f}" in invoke_command(*arguments).splitlines()[-1]


def test_inference_uses_one_thread_and_restores_the_callers_count(trained_run):
    classifier, thread_counts = load_classifier(load_run(trained_run), 1, None), []
    classifier.model.register_forward_pre_hook(
        lambda *_: thread_counts.append(torch.get_num_threads())
    )
    former_count = torch.get_num_threads()
    torch.set_num_threads(3)
    try:
        classifier.compute_logits(np.zeros((2, *classifier.input_shape)))
        assert (thread_counts, torch.get_num_threads()) == ([1], 3)
    finally:
        torch.set_num_threads(former_count)


def test_classes_of_another_data_set_are_matched_by_name(trained_run, tmp_path):
    arrays = read_arrays(trained_run)
    labels = arrays["test_labels"]
    flags = labels if labels.ndim == 2 else np.eye(3)[labels]
    other = {"test_images": arrays["test_images"], "test_labels": flags[:, ::-1]}
    np.savez(tmp_path / "other.npz", **other, class_names=["Wren", "OWL", "noise"])
    expected = evaluate_run(trained_run, version=1)
    assert evaluate_run(trained_run, tmp_path / "other.npz", version=1) == expected
    settings = str(arrays["spectrogram_settings"]).replace("8000", "7000")
    for changes, message in (
        ({"class_names": ["wren", "tit", "noise"]}, r"does not know .* \['tit'\]"),
        ({"test_images": arrays["test_images"] / 255}, "same scale"),
        ({"test_images": arrays["test_images"][:, :8]}, "the model takes"),
        ({"spectrogram_settings": settings}, "max_frequency_hz = 7000"),
    ):
        np.savez(tmp_path / "other.npz", **other | changes)
        with pytest.raises(InputError, match=message):
            evaluate_run(trained_run, tmp_path / "other.npz")


def test_calls_are_detected_in_a_new_recording(trained_run, tmp_path):
    path = write_recording(tmp_path / "new" / "a.wav", NEW_CALLS, seed=9)
    shutil.copy(path, tmp_path / "new" / "b.wav")
    samples = np.append(np.tile(soundfile.read(path)[0], 2), np.full(9999, np.nan))
    soundfile.write(tmp_path / "new" / "ab.wav", samples, 16000, subtype="FLOAT")
    arguments = ("--output", tmp_path / "found.csv", "--raven", tmp_path / "found.txt")
    output = invoke_command("predict", trained_run.path, tmp_path / "new", *arguments)
    assert "ab.wav: holds non-finite samples" in output
    rows = read_rows(tmp_path / "found.csv")
    assert list(rows[0]) == ["file", "start_s", "end_s", "species", "score"]
    found = [(r["file"], r["species"], (float(r["start_s"]), float(r["end_s"]))) for r in rows]
    assert {(file[-5:], species) for file, species, _ in found} == {
        (name, species) for name in ("a.wav", "b.wav") for species in ("owl", "wren")
    }
    for _, _, (start_s, end_s) in found:
        assert any(start_s < call[1] and end_s + 0.1 > call[0] for call in NEW_CALLS)
    for start_s, end_s, species in NEW_CALLS:
        centered = (row for row in found if abs(sum(row[2]) - start_s - end_s) <= 0.5)
        assert {row[1] for row in centered} == {species}
    selections = find_recordings(tmp_path / "found.txt")
    assert [(str(row.path), row.species, row.segment_s) for row in selections] == found
    with pytest.raises(InputError, match="never overwritten"):
        predict_audio(trained_run, path, tmp_path / "found.csv")
    with pytest.raises(InputError, match="none of the 1 audio files"):
        predict_audio(trained_run, tmp_path / "new" / "ab.wav", tmp_path / "none.csv")
    assert {path.name for path in tmp_path.iterdir()} == {"new", "found.csv", "found.txt"}


@pytest.mark.parametrize("block_sample_count", [700, 2**16])
@pytest.mark.parametrize("duration_s", [0.5, 1.04, 9.3])
def test_streamed_clips_equal_imported_ones(tmp_path, monkeypatch, block_sample_count, duration_s):
    path, settings = write_recording(tmp_path / "a.wav", [], 0, duration_s), ClipSettings()
    expected = extract_clips(compute_spectrogram(path, settings), settings)
    monkeypatch.setattr(decoding, "_BLOCK_SAMPLE_COUNT", block_sample_count)
    images, starts_s = map(
        np.concatenate, zip(*FrameReader(path, settings).read_clips(3), strict=True)
    )
    assert len(images) == len(expected.images)
    np.testing.assert_array_equal(images[: len(expected.images)], expected.images)
    np.testing.assert_array_equal(starts_s[: len(expected.images)], expected.starts_s)
    assert starts_s[-1] + 1 > duration_s - 0.07


def test_memory_does_not_grow_with_the_recording(trained_run, tmp_path):
    peaks = []
    for duration_s in (30, 60, 600):  # The first call also fills caches.
        path = write_recording(tmp_path / f"{duration_s}.wav", [], 0, duration_s)
        tracemalloc.start()
        predict_audio(trained_run, path, path.with_suffix(".csv"), min_score=0)
        peaks.append(tracemalloc.get_traced_memory()[1])
        tracemalloc.stop()
    assert len(read_rows(tmp_path / "600.csv")) == 2 * 1199
    assert peaks[2] < peaks[1] + 400_000  # The whole spectrogram alone has 1.2 MB.


def test_onnx_runtime_gives_the_same_scores(trained_run, tmp_path, monkeypatch):
    monkeypatch.setenv("ORT_DISABLE_TELEMETRY", "1")
    onnxruntime = pytest.importorskip("onnxruntime")
    invoke_command("export", trained_run.path, "--output", tmp_path, "--version", 3)
    description = json.loads((tmp_path / "preprocessing.json").read_text())
    assert description["class_names"] == ["noise", "owl", "wren"]
    assert description["spectrogram"]["max_frequency_hz"] == 8000
    whole, front, back = (
        onnxruntime.InferenceSession(tmp_path / f"{name}.onnx")
        for name in ("model", "front", "back")
    )
    arrays = read_arrays(trained_run)
    for clip_count in (1, 20):
        clips = arrays["train_images"][:clip_count, None].astype(np.float32)
        inputs = (clips - arrays["train_images"].mean()) / arrays["train_images"].std()
        logits = trained_run.load_model(3)(torch.tensor(inputs).float()).detach()
        scores = logits.sigmoid() if arrays["train_labels"].ndim == 2 else logits.softmax(1)
        (activations,) = front.run(None, {"clips": clips})
        for outputs in (
            whole.run(None, {"clips": clips}),
            back.run(None, {"activations": activations}),
        ):
            np.testing.assert_allclose(outputs, [scores, logits], atol=2e-5)
    assert str(trained_run.path.parent).encode() not in (tmp_path / "model.onnx").read_bytes()
    with pytest.raises(InputError, match="never overwritten"):
        export_run(trained_run, tmp_path)


def test_model_that_branches_on_a_value_is_not_exported(trained_run, tmp_path):
    (tmp_path / "branch.py").write_text(
        "import orbitsplit\n"
        "def create(*_):\n"
        f"    model = orbitsplit.load_run({str(trained_run.path)!r}).load_model()\n"
        "    model[0].register_forward_hook(lambda m, i, out: out if out.sum() > 0 else -out)\n"
        "    return model\n"
    )
    with pytest.raises(InputError, match=r"cannot export model\.onnx: .*data-dependent"):
        export_run(trained_run, tmp_path / "onnx", factory=f"{tmp_path}/branch.py:create")
    assert [path.name for path in tmp_path.iterdir()] == ["branch.py"]


def test_loading_keeps_the_callers_random_state(trained_run):
    torch.manual_seed(5)
    expected = torch.get_rng_state()
    assert not trained_run.load_model().training
    assert torch.equal(torch.get_rng_state(), expected)


def test_damaged_version_and_changed_factory_are_refused(trained_run, tmp_path):
    shutil.copytree(trained_run.path, tmp_path / "run")
    run = load_run(tmp_path / "run")
    shutil.copy(run.get_version_path(1), run.get_version_path(2))
    with pytest.raises(InputError, match="differs from its SHA-256"):
        run.load_model(2)
    (run.path / "checksums.sha256").unlink()  # as before format 6
    with pytest.raises(InputError, match="differs from its manifest"):
        run.load_model(2)
    path = trained_run.path.parent / "model.py"
    if "factory" in run.settings["model"]:
        shutil.copy(path, tmp_path)
        command = [sys.executable, "-m", "orbitsplit", "evaluate", run.path]
        path.write_text(path.read_text().replace("relu()", "tanh()"))
        try:
            shutil.rmtree(run.path / "snapshot/files")
            with pytest.raises(subprocess.CalledProcessError) as error:
                subprocess.check_output(command, stderr=subprocess.STDOUT, text=True)
            assert "model.py, which is absent or has changed" in error.value.output
            metrics = evaluate_run(run, factory=f"{tmp_path / 'model.py'}:create")
        finally:
            shutil.copy(tmp_path / "model.py", path)
        assert metrics == evaluate_run(run)


@pytest.mark.parametrize("name", ["format-1", "format-2"])
def test_earlier_run_is_evaluated_but_has_no_spectrogram_settings(
    repository_directory, tmp_path, name
):
    archive_path = repository_directory / "tests/experiment" / name / "finished.tar.xz"
    shutil.unpack_archive(archive_path, tmp_path / "run", filter="data")
    run = load_run(tmp_path / "run")
    metrics, row = evaluate_run(run), run.training_metrics[-1]
    assert (metrics["macro_recall"], metrics["loss"]) == pytest.approx(
        (row["macro_recall"], row["loss"])
    )
    with pytest.raises(InputError, match="has no spectrogram settings"):
        predict_audio(run, write_recording(tmp_path / "a.wav", []), tmp_path / "found.csv")


def test_moved_study_is_evaluated(trained_run, tmp_path):
    expected, study = evaluate_run(trained_run), trained_run.path.parent
    study.rename(tmp_path / "moved")
    try:
        assert evaluate_run(tmp_path / "moved/run") == expected
    finally:
        (tmp_path / "moved").rename(study)


def test_run_without_its_standardisation_needs_its_data_set(trained_run, tmp_path):
    shutil.copytree(trained_run.path, tmp_path / "run")
    info = {key: value for key, value in trained_run.info.items() if key != "preprocessing"}
    write_run_info(tmp_path / "run", info)
    scenario_path = tmp_path / "run/scenario.toml"
    scenario_path.write_bytes(
        trained_run.read_file("scenario.toml").replace(b"calls.npz", b"moved.npz")
    )
    with pytest.raises(InputError, match=r"does not store its standardisation.*moved\.npz"):
        evaluate_run(tmp_path / "run")
    data_path = trained_run.path.parent / "calls.npz"
    assert evaluate_run(tmp_path / "run", data_path) == evaluate_run(trained_run)

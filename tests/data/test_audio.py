import contextlib
import os
import shutil
import signal
import subprocess
import sys

import numpy as np
import psutil
import pytest
import soundfile

from orbitsplit import import_audio
from orbitsplit.data import decoding
from orbitsplit.data.clip_settings import ClipSettings
from orbitsplit.data.datasets import load_dataset
from orbitsplit.data.recordings import find_recordings
from orbitsplit.data.spectrogram import compute_spectrogram, extract_clips
from orbitsplit.errors import InputError
from orbitsplit.scenario import load_scenario
from orbitsplit.tables.reader import read_table

FORMATS = {"a.WAV": 22050, "b.flac": 48000, "c.mp3": 44100}
FREQUENCIES_HZ = {"owl": 800, "wren": 5000}


def write_call(path, frequency_hz=2000, sample_rate=22050, duration_s=3.0, channel_count=1):
    times_s = np.arange(round(duration_s * sample_rate)) / sample_rate
    samples = 0.5 * np.sin(2 * np.pi * frequency_hz * times_s) * np.sin(2 * np.pi * times_s) ** 2
    path.parent.mkdir(parents=True, exist_ok=True)
    soundfile.write(path, np.tile(samples[:, None], channel_count), sample_rate)
    return path


def read_clips(path, settings):
    return extract_clips(compute_spectrogram(path, settings), settings).images


@pytest.fixture
def source(tmp_path):
    for species, frequency_hz in FREQUENCIES_HZ.items():
        for name, sample_rate in FORMATS.items():
            write_call(tmp_path / "audio" / species / name, frequency_hz, sample_rate)
    return tmp_path / "audio"


def write_index(source, sensors):
    files = [f"{species}/{name}" for species in FREQUENCIES_HZ for name in FORMATS]
    rows = [f"{f},{f.split('/')[0]},{sensor}\n" for f, sensor in zip(files, sensors, strict=True)]
    (source / "index.csv").write_text("file,species,sensor\n" + "".join(rows))
    return source / "index.csv", files


def test_import_splits_by_recording_and_loads(source, tmp_path):
    output, progress = tmp_path / "new" / "calls.npz", []
    report = import_audio(source, output, lambda *counts: progress.append(counts))
    assert (report.found_count, report.loaded_count, report.skipped) == (6, 6, [])
    assert progress == [(count, 6) for count in range(1, 7)]
    with np.load(output) as arrays:
        assert len(arrays["test_files"]) == 2
        assert not set(arrays["train_files"]) & set(arrays["test_files"])
    dataset = load_dataset(load_scenario(None, {"data.path": str(output)}))
    assert dataset.class_names == ("owl", "wren") and dataset.input_shape == (1, 32, 32)
    loudest_bands = dataset.train_images.sum(axis=(1, 3)).argmax(axis=1)
    assert ((loudest_bands > 12) == dataset.train_labels).all()


def test_sample_rate_and_channels_do_not_change_the_clips(tmp_path):
    mono = read_clips(write_call(tmp_path / "a.wav", sample_rate=16000), ClipSettings())
    stereo_path = write_call(tmp_path / "b.flac", sample_rate=96000, channel_count=2)
    assert np.abs(read_clips(stereo_path, ClipSettings()) - mono.astype(float)).mean() < 1


def test_block_length_does_not_change_the_clips(tmp_path, monkeypatch):
    path = write_call(tmp_path / "a.wav")
    expected = read_clips(path, ClipSettings())
    monkeypatch.setattr(decoding, "_BLOCK_SAMPLE_COUNT", 1000)
    assert (read_clips(path, ClipSettings()) == expected).all()


def test_clips_cover_the_call_and_not_the_background(tmp_path):
    samples = np.random.default_rng(0).normal(0, 0.01, 16000 * 20)
    samples[160_000:192_000] += 0.5 * np.sin(np.arange(32000))
    soundfile.write(tmp_path / "a.wav", samples, 16000)
    assert 3 <= len(read_clips(tmp_path / "a.wav", ClipSettings())) <= 6
    assert len(read_clips(tmp_path / "a.wav", ClipSettings(max_clips_per_recording=2))) == 2


def test_loaded_plus_named_skips_equals_found(source, tmp_path):
    owl = source / "owl"
    (owl / "empty.wav").touch()
    (owl / "header.wav").write_bytes((owl / "a.WAV").read_bytes()[:44])
    (owl / "truncated.flac").write_bytes((owl / "b.flac").read_bytes()[:30])
    (owl / "truncated.wav").write_bytes((owl / "a.WAV").read_bytes()[:90000])
    (owl / "text.mp3").write_text("not audio")
    (owl / "notes.txt").write_text("not audio")
    (owl / "dangling.wav").symlink_to("absent.wav")
    (owl / "cycle").symlink_to(source)
    soundfile.write(owl / "silent.wav", np.zeros(20000), 16000)
    soundfile.write(owl / "nan.wav", np.full(20000, np.nan), 16000, subtype="FLOAT")
    shutil.copy(owl / "a.WAV", source / "wren" / "copy.wav")
    write_call(owl / "site 2" / "short.wav", duration_s=0.5)
    write_call(source / "swift" / "only.wav", 3000)
    write_call(source / "unlabelled.wav", 4000)
    report = import_audio(source, tmp_path / "calls.npz")
    expected = {
        "owl/empty.wav": "empty",
        "owl/header.wav": "no valid audio frame",
        "owl/truncated.flac": "cannot be decoded",
        "owl/text.mp3": "cannot be decoded",
        "owl/notes.txt": "cannot be decoded",
        "owl/dangling.wav": "does not exist",
        "owl/silent.wav": "silent",
        "owl/nan.wav": "non-finite",
        "wren/copy.wav": "a copy of owl/a.WAV",
        "swift/only.wav": "only usable recording",
        "unlabelled.wav": "species subdirectory",
    }
    assert [file for file, _ in report.skipped] == sorted(expected)
    assert all(expected[file] in reason for file, reason in report.skipped)
    assert (report.found_count, report.loaded_count) == (19, 8)


def test_worker_count_does_not_change_the_result(source, tmp_path):
    import_audio(source, tmp_path / "one.npz", worker_count=1)
    import_audio(source, tmp_path / "four.npz", worker_count=4)
    with np.load(tmp_path / "one.npz") as one, np.load(tmp_path / "four.npz") as four:
        assert all((one[name] == four[name]).all() for name in one)


@pytest.mark.parametrize("signal_number", [signal.SIGKILL, signal.SIGINT])
def test_workers_are_processes_that_end_with_the_importer(source, tmp_path, signal_number):
    script = (
        "import signal, sys, orbitsplit\n"
        "signal.signal(signal.SIGINT, signal.default_int_handler)\n"
        "def block_import(*_): print(flush=True); sys.stdin.read()\n"
        "orbitsplit.import_audio(*sys.argv[1:], block_import, worker_count=2)"
    )
    command = [sys.executable, "-c", script, source, tmp_path / "calls.npz"]
    pipes = dict.fromkeys(("stdin", "stdout", "stderr"), subprocess.PIPE)
    with subprocess.Popen(command, **pipes, start_new_session=True) as importer:
        try:
            importer.stdout.readline()
            assert len(psutil.Process(importer.pid).children()) == 2
            (os.killpg if signal_number == signal.SIGINT else os.kill)(importer.pid, signal_number)
            importer.wait(60)
            errors = importer.communicate(timeout=60)[1]  # The workers hold the pipes too.
        finally:
            with contextlib.suppress(ProcessLookupError):
                os.killpg(importer.pid, signal.SIGKILL)
    assert errors.count(b"KeyboardInterrupt") == (signal_number == signal.SIGINT)
    assert not (tmp_path / "calls.npz").exists()


@pytest.mark.parametrize(
    ("labels", "expected"),
    [
        (["7", "sensor-2", "0", "7.0", "2", "0"], [7, 2, 0, 7, 2, 0]),
        (["ridge", "lake", "hut", "hut", "lake", "ridge"], [2, 1, 0, 0, 1, 2]),
    ],
)
def test_sensor_column_gives_a_partition(source, tmp_path, labels, expected):
    index_path, files = write_index(source, labels)
    report = import_audio(index_path, tmp_path / "calls.npz")
    assert report.partition_path == tmp_path / "calls.partition.csv"
    table = read_table(report.partition_path, {"sensor": int, "clip_index": int})
    assert table["clip_index"].tolist() == list(range(report.train_clip_count))
    with np.load(tmp_path / "calls.npz") as arrays:
        clip_files = arrays["train_files"][arrays["train_recordings"]]
    assert table["sensor"].tolist() == [expected[files.index(file)] for file in clip_files]


@pytest.mark.parametrize("label", ["", "2.5", "1 200", "n/a"])
def test_invalid_sensor_index_is_refused(source, tmp_path, label):
    with pytest.raises(InputError, match=f"line 4: sensor = '{label}'"):
        import_audio(write_index(source, [0, 1, label, 3, 4, 5])[0], tmp_path / "calls.npz")


def test_white_space_does_not_distinguish_species(tmp_path):
    rows = "file,species\na.wav,tawny owl\nb.wav,tawny\N{NO-BREAK SPACE} owl\n"
    (tmp_path / "index.csv").write_text(rows, encoding="utf-8")
    assert {row.species for row in find_recordings(tmp_path / "index.csv")} == {"tawny owl"}


@pytest.mark.parametrize("existing_name", ["calls.npz", "calls.partition.csv"])
@pytest.mark.parametrize("appears_during_import", [False, True])
def test_existing_output_is_kept(source, tmp_path, existing_name, appears_during_import):
    def create_existing_file(*_):
        (tmp_path / existing_name).write_text("original")

    if not appears_during_import:
        create_existing_file()
    with pytest.raises(InputError, match=f"{existing_name}: .*exists"):
        import_audio(write_index(source, range(6))[0], tmp_path / "calls.npz", create_existing_file)
    assert {path.name for path in tmp_path.iterdir()} == {"audio", existing_name}
    assert (tmp_path / existing_name).read_text() == "original"


@pytest.mark.parametrize(
    ("name", "message"),
    [("owl", "at least 2 species"), ("owl/a.WAV", "expected a directory"), ("absent", "No such")],
)
def test_unusable_source_is_refused(source, tmp_path, name, message):
    with pytest.raises(InputError, match=message):
        import_audio(source / name, tmp_path / "calls.npz")
    assert not (tmp_path / "calls.npz").exists()


def test_field_recordings_load(shared_directory, tmp_path):
    report = import_audio(shared_directory / "data" / "audio_sample", tmp_path / "calls.npz")
    assert (report.found_count, report.loaded_count, len(report.class_names)) == (9, 9, 3)


def test_mixed_sample_rates_are_a_warning_until_all_bands_are_covered(source, tmp_path):
    (warning,) = import_audio(source, tmp_path / "default.npz").warnings
    assert "2 of 6 recordings" in warning and "--max-frequency-hz 11025 " in warning
    settings = ClipSettings(max_frequency_hz=11025)
    assert import_audio(source, tmp_path / "limited.npz", settings=settings).warnings == []


def test_species_directories_match_whatever_their_case_or_spacing(source, tmp_path):
    write_call(source / "Tawny Owl" / "a.wav", 900)
    write_call(source / "tawny_owl" / "b.wav", 950)
    report = import_audio(source, tmp_path / "calls.npz")
    assert (report.class_names, report.skipped) == (["Tawny Owl", "owl", "wren"], [])


def import_segments(tmp_path, header, rows, **options):
    """Each of the files 0.wav to 4.wav holds an owl until 2 s, then a wren until 4 s."""
    times_s = np.arange(64000) / 16000
    for index in range(5):
        samples = np.sin(2 * np.pi * np.where(times_s < 2, 800, 5000) * times_s) / (2 + index)
        soundfile.write(tmp_path / f"{index}.wav", samples, 16000)
    (tmp_path / "index.csv").write_text("\n".join([f"file,species,{header}", *rows]))
    return import_audio(tmp_path / "index.csv", tmp_path / "calls.npz", **options)


@pytest.mark.parametrize("seed", range(4))
@pytest.mark.parametrize("segments", [("0,2", "2,9"), ("1.9,2", "2.5,2.51")])
def test_segments_hold_their_own_sound_and_a_file_stays_in_one_split(tmp_path, seed, segments):
    rows = [f"{index}.wav,owl,{segments[0]}" for index in range(5)]
    rows += [f"{index}.wav,wren,{segments[1]}" for index in range(2)]
    report = import_segments(tmp_path, "start_s,end_s", [*rows, "0.wav,wren,4,5"], seed=seed)
    assert report.skipped == [("0.wav from 4 to 5 s", "starts after the file's end at 4 s")]
    with np.load(tmp_path / "calls.npz") as arrays:
        assert (len(arrays["train_files"]), len(arrays["test_files"])) == (4, 1)
        assert arrays["test_files"][0] not in arrays["train_files"]
        for split in ("train", "test"):
            is_loud = arrays[f"{split}_images"].max(axis=2) > 128
            assert set(arrays[f"{split}_labels"]) == {0, 1}
            assert (is_loud[:, 12:].any(axis=1) == arrays[f"{split}_labels"]).all()
            assert (is_loud[:, :12].any(axis=1) != arrays[f"{split}_labels"]).all()


def test_split_column_is_followed(tmp_path):
    rows = ["0.wav,owl,Training", "1.wav,owl,TEST", "2.wav,wren,test", "3.wav,owl,val"]
    report = import_segments(tmp_path, "Split", [*rows, "4.wav,swift,train"])
    assert report.skipped == [("4.wav", "no usable row of 'swift' has split = test")]
    assert report.warnings == [
        "the species ['wren'] have no training clips",
        "the species ['wren'] have no validation clips, so the target ignores them",
    ]
    with np.load(tmp_path / "calls.npz") as arrays:
        files = [arrays[f"{split}_files"].tolist() for split in ("train", "validation", "test")]
    assert files == [["0.wav"], ["3.wav"], ["1.wav", "2.wav"]]


@pytest.mark.parametrize(
    ("header", "cells", "options", "expected"),
    [
        ("Begin Time (s),End Time (s)", "0,1", {}, "did you mean start_s"),
        ("start_s,duration_s", "0,1", {}, "both of the columns start_s and end_s"),
        ("subset", "train", {}, "did you mean split"),
        ("recorder", "3", {}, "did you mean sensor"),
        ("start_s,end_s", "2,1", {}, "line 2: end_s = 1.0 must be after start_s"),
        ("start_s,end_s", ",1", {}, "line 2: start_s is blank"),
        ("split", "spare", {}, "line 2: split = 'spare' must be train, validation or test"),
        ("split", "train", {"test_fraction": 0.5}, "no effect with a split column"),
    ],
)
def test_invalid_index_is_refused(tmp_path, header, cells, options, expected):
    with pytest.raises(InputError, match=expected):
        import_segments(tmp_path, header, [f"0.wav,owl,{cells}"], **options)

import numpy as np
import pytest
from tests.soundscapes import (
    OVERLAPPING_CALLS,
    RAVEN_HEADER,
    SEPARATE_CALLS,
    write_recording,
    write_soundscapes,
)

from orbitsplit import InputError, import_audio
from orbitsplit.data.clip_settings import ClipSettings
from orbitsplit.data.recordings import find_recordings

SPLITS = ("train", "validation", "test")


def import_arrays(source, output, **options):
    report = import_audio(source, output, settings=ClipSettings(max_frequency_hz=8000), **options)
    assert report.found_count == report.loaded_count + len(report.skipped)
    with np.load(output) as arrays:
        return report, dict(arrays)


@pytest.mark.parametrize("annotation_format", ["raven", "joined", "audacity"])
@pytest.mark.parametrize("no_call_class", [None, "noise"])
def test_every_format_gives_the_data_set_of_csv_segments(
    tmp_path, annotation_format, no_call_class
):
    results = []
    for name in ("csv", annotation_format):
        source = write_soundscapes(tmp_path / name, OVERLAPPING_CALLS, name)
        report, arrays = import_arrays(
            source, tmp_path / f"{name}.npz", no_call_class=no_call_class
        )
        assert report.skipped == []
        results.append(arrays)
    np.testing.assert_equal(*results)


@pytest.mark.parametrize("no_call_class", [None, "noise"])
def test_labels_are_the_species_that_a_clip_holds(tmp_path, no_call_class):
    source = write_soundscapes(tmp_path, OVERLAPPING_CALLS, "raven")
    report, arrays = import_arrays(source, tmp_path / "calls.npz", no_call_class=no_call_class)
    files = [file for split in SPLITS for file in arrays[f"{split}_files"]]
    assert len(files) == len(set(files)) == 5 and report.multilabel_clip_count
    for split in SPLITS:
        peaks, flags = arrays[f"{split}_images"].max(axis=2), arrays[f"{split}_labels"]
        is_tonal = np.median(peaks, axis=1) < 200
        has_owl, has_wren = peaks[:, :12].max(axis=1) > 230, peaks[:, 12:].max(axis=1) > 230
        assert (flags[:, -2] == (has_owl & is_tonal)).all()
        assert (flags[:, -1] == (has_wren & is_tonal)).all()
        if no_call_class:
            assert flags[:, 0].any() and (flags[:, 0] == ~is_tonal).all()
            assert arrays[f"{split}_images"].any(axis=1).all(), "no frame is padding"


def test_separate_calls_give_class_indices_and_a_clip_length(tmp_path):
    source = write_soundscapes(tmp_path, SEPARATE_CALLS, "audacity")
    report, arrays = import_arrays(source, tmp_path / "calls.npz", validation_fraction=0)
    assert arrays["train_labels"].ndim == 1 and "validation_images" not in arrays
    assert (report.suggested_clip_duration_s, report.warnings) == (0.4, [])


def test_unknown_audio_is_not_a_no_call_clip(tmp_path):
    source = write_soundscapes(tmp_path / "audio", [*SEPARATE_CALLS, (11, 14, "")], "audacity")
    write_recording(source / "unannotated.wav", SEPARATE_CALLS, seed=7)
    write_recording(source / "quiet.wav", [], seed=8)
    (source / "quiet.txt").touch()
    (source / "absent.txt").write_text("1.0\t2.0\towl")
    report, arrays = import_arrays(source, tmp_path / "calls.npz", no_call_class="noise")
    reasons = dict(report.skipped)
    assert len(reasons) == 7 and "no label" in reasons["site.0.wav from 11 to 14 s"]
    assert all("neither annotated" in reasons[name] for name in ("absent.txt", "unannotated.wav"))
    late_files = {
        file
        for split in SPLITS
        for file in arrays[f"{split}_files"][arrays[f"{split}_recordings"]][
            arrays[f"{split}_start_s"] > 10
        ]
    }
    assert late_files == {"quiet.wav"}


def test_species_with_two_recordings_keeps_its_training_file(tmp_path):
    source = write_soundscapes(tmp_path, SEPARATE_CALLS, "audacity")
    for index in (5, 6):
        write_recording(source / f"{index}.wav", [(1, 2, "tit")], index)
        (source / f"{index}.txt").write_text("1\t2\ttit")
    report, arrays = import_arrays(source, tmp_path / "calls.npz")
    assert [set(arrays[f"{split}_labels"]) for split in SPLITS] == [{0, 1, 2}, {0, 2}, {0, 1, 2}]
    assert "['tit'] have no validation clips" in report.warnings[0]


@pytest.mark.parametrize(
    ("name", "text"),
    [
        ("a.txt", "\ufeff1,500000\t2,000000\tOwl \r\n\r\n"),
        ("A_labels.TXT", "1.5\t2\tOwl\t\t"),
        (
            "tables/a.wav.selections.txt",
            "Title\nselection;begin time (s);end time (s);species\n1;1,5;2;Owl",
        ),
        ("a.txt", f"{RAVEN_HEADER}\tAnnotation\tSpecies\n1\tv\t1\t1.5\t2\t0\tsong\tOwl"),
        ("a.txt", f"{RAVEN_HEADER}\tAnnotation\tSpecies\n1\tv\t1\t1.5\t2\t0\tOwl\t"),
    ],
)
def test_annotation_is_read_as_it_is_saved(tmp_path, name, text):
    (tmp_path / "tables").mkdir()
    (tmp_path / "a.wav").touch()
    (tmp_path / name).write_text(text, encoding="utf-8")
    (row,) = find_recordings(tmp_path)
    assert (row.name, row.species, row.segment_s) == ("a.wav", "Owl", (1.5, 2))


@pytest.mark.parametrize(
    ("text", "message"),
    [
        ("1\t2\towl\n3 4 wren", "line 2: '3 4 wren' is not an Audacity label"),
        ("1,5;2;owl", "line 1: .* separated by tabs"),
        ("2\t1\towl", "line 1: the end 1 must be from the start 2"),
        (f"{RAVEN_HEADER}\tTag\n1\tv\t1\t1\t2\t0\towl", "--label-column"),
        (f"{RAVEN_HEADER}\tSpecies\n1\tv\t1\t3\t2\t0\towl", r"line 2: End Time \(s\) = 2"),
        (
            f"{RAVEN_HEADER}\tSpecies\tBegin File\n1\tv\t1\t1\t2\t0\towl\ta.wav\n2\tv\t1\t5\t6\t0\towl\tb.wav",
            "add the measurement File Offset",
        ),
    ],
)
def test_invalid_annotation_is_refused(tmp_path, text, message):
    (tmp_path / "a.wav").touch()
    (tmp_path / "a.txt").write_text(text)
    with pytest.raises(InputError, match=message):
        find_recordings(tmp_path)


def test_other_text_files_leave_the_labels_to_the_subdirectories(tmp_path):
    (tmp_path / "owl").mkdir()
    (tmp_path / "owl/a.wav").touch()
    (tmp_path / "owl/a.txt").touch()
    (tmp_path / "owl/temperatures.txt").write_text("20\t11.5\n21\t10.5")
    assert [(row.species, row.segment_s) for row in find_recordings(tmp_path)] == [
        ("owl", None)
    ] * 3


def test_index_that_starts_with_times_is_not_an_audacity_file(tmp_path):
    (tmp_path / "index.tsv").write_text("start_s\tend_s\tfile\tspecies\n1\t2\ta.wav\towl")
    assert [row.species for row in find_recordings(tmp_path / "index.tsv")] == ["owl"]


def test_existing_begin_path_outranks_a_file_of_the_same_name(tmp_path):
    for name in ("2025", "2026"):
        (tmp_path / name).mkdir()
        (tmp_path / name / "a.wav").touch()
    (tmp_path / "2026/table.txt").write_text(
        f"{RAVEN_HEADER}\tSpecies\tBegin Path\n1\tv\t1\t1\t2\t0\towl\t{tmp_path}/2025/a.wav"
    )
    assert [row.name for row in find_recordings(tmp_path / "2026/table.txt")] == ["../2025/a.wav"]


def test_annotation_of_two_possible_recordings_is_refused(tmp_path):
    for name in ("a.wav", "a.flac"):
        (tmp_path / name).touch()
    (tmp_path / "a.txt").write_text("1\t2\towl")
    with pytest.raises(InputError, match="could annotate"):
        find_recordings(tmp_path)

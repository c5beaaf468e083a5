"""Every annotation labels the right time of the right recording, or is named with a reason."""

import itertools
import struct

import numpy as np
import pytest
import soundfile
from tests.soundscapes import RATE_HZ, RAVEN_HEADER, write_recording

from orbitsplit import InputError, import_audio
from orbitsplit.data.clip_settings import ClipSettings
from orbitsplit.data.recordings import find_recordings
from orbitsplit.data.spectrogram import FrameReader

SETTINGS = ClipSettings(max_frequency_hz=8000)


def write_table(path, rows, *columns):
    """Each row is a begin, an end, a species and a cell for each of `columns`."""
    lines = ["\t".join([RAVEN_HEADER, "Species", *columns])]
    for number, (begin_s, end_s, *cells) in enumerate(rows, 1):
        lines.append("\t".join(map(str, [number, "v", 1, begin_s, end_s, 0, *cells])))
    path.parent.mkdir(parents=True, exist_ok=True)
    path.write_text("\n".join(lines) + "\n")


def list_labels(source):
    rows = find_recordings(source)
    return [(row.name, row.species, row.segment_s) for row in rows if not row.skip_reason]


def import_clips(source, output, **options):
    """Return the report, and each clip's split, file, start and class."""
    report, clips = import_audio(source, output, settings=SETTINGS, **options), []
    with np.load(output) as arrays:
        for split in ("train", "validation", "test"):
            if f"{split}_files" in arrays:
                files = arrays[f"{split}_files"][arrays[f"{split}_recordings"]]
                names = arrays["class_names"][arrays[f"{split}_labels"]]
                clips += zip(itertools.repeat(split), files, arrays[f"{split}_start_s"], names)
    return report, clips


@pytest.mark.parametrize(
    "notes",
    [
        ["faint", '"', "close", '"'],
        ['"hoo', '"a ""b"" c"', '"two\nlines"', 'hoo"'],
        ['"', '"with\ttab"', '5" away', '"hoo" twice'],
    ],
)
def test_quotes_in_a_raven_table_remove_no_row(tmp_path, notes):
    (tmp_path / "a.wav").touch()
    rows = [(index, index + 1, '"owl"', note) for index, note in enumerate(notes)]
    write_table(tmp_path / "a.txt", rows, "Notes")
    assert list_labels(tmp_path) == [("a.wav", "owl", (index, index + 1)) for index in range(4)]


def test_ditto_marks_in_a_csv_file_are_refused(tmp_path):
    rows = ["file,species,note", 'a.wav,owl,"', "b.wav,wren,x", 'c.wav,owl,"']
    (tmp_path / "index.csv").write_text("\n".join(rows))
    with pytest.raises(InputError, match=r"line 2: .*quot"):
        find_recordings(tmp_path / "index.csv")


@pytest.mark.parametrize(
    ("table_pattern", "audio_pattern"),
    [("{}", "{}"), ("tables/{}", "audio/{}"), ("{}/tables", "{}/audio"), ("{}/tables", "{}")],
)
@pytest.mark.parametrize("absent", ["recording", "recording and other table", "site"])
def test_table_labels_no_recording_of_another_site(tmp_path, table_pattern, audio_pattern, absent):
    audio = {site: tmp_path / audio_pattern.format(site) for site in ("north", "south")}
    write_recording(audio["north"] / "0600.wav", [], duration_s=1)
    if absent != "site":
        write_recording(audio["south"] / "0700.wav", [], duration_s=1)
    write_table(tmp_path / table_pattern.format("south") / "0600.txt", [(0, 1, "wren")])
    if absent != "recording and other table":
        write_table(tmp_path / table_pattern.format("north") / "0600.txt", [(0, 1, "owl")])
    expected = [] if absent == "recording and other table" else ["owl"]
    assert [species for _, species, _ in list_labels(tmp_path)] == expected
    write_recording(audio["south"] / "0600.wav", [], duration_s=1)
    assert (f"{audio_pattern.format('south')}/0600.wav", "wren", (0, 1)) in list_labels(tmp_path)


def test_begin_path_of_an_absent_recording_labels_no_other_site(tmp_path):
    for name in ("north/0600.wav", "south/0700.wav"):
        write_recording(tmp_path / name, [], duration_s=1)
    write_table(tmp_path / "all.txt", [(0, 1, "wren", "D:\\2026\\south\\0600.wav")], "Begin Path")
    assert list_labels(tmp_path) == []


@pytest.mark.parametrize("has_end_file", [True, False])
def test_selection_across_two_files_labels_both(tmp_path, has_end_file):
    for name in ("a.wav", "b.wav"):
        write_recording(tmp_path / name, [], duration_s=10)
    rows = [(8, 13, "owl", "a.wav", 8, "b.wav"), (15, 16, "wren", "b.wav", 5, "b.wav")]
    columns = ("Begin File", "File Offset (s)", "End File" if has_end_file else "Notes")
    write_table(tmp_path / "all.txt", rows, *columns)
    assert list_labels(tmp_path) == [
        ("a.wav", "owl", (8, 10)),
        ("b.wav", "owl", (0, 3)),
        ("b.wav", "wren", (5, 6)),
    ]
    (tmp_path / "a.wav").unlink()  # The call's end in b.wav is then unknown.
    rows = [(row.name, row.segment_s) for row in find_recordings(tmp_path) if row.skip_reason]
    assert ("b.wav", (0, 5)) in rows


def test_selection_that_may_span_three_files_is_refused(tmp_path):
    for name in ("a.wav", "b.wav", "c.wav"):
        write_recording(tmp_path / name, [], duration_s=5)
    rows = [(4, 11, "owl", "a.wav", 4, "c.wav")]
    write_table(tmp_path / "all.txt", rows, "Begin File", "File Offset (s)", "End File")
    with pytest.raises(InputError, match=r"b\.wav"):
        find_recordings(tmp_path)


@pytest.mark.parametrize(
    ("name", "text"),
    [
        ("a.png", "image"),
        ("a.pkf", "peaks"),
        ("README.txt", "The tables have Begin Time (s) and Species.\nAsk before you edit."),
        ("README.txt", "Selection, Begin Time (s), End Time (s), Species\nare the columns."),
    ],
)
def test_unrelated_file_leaves_a_survey_readable(tmp_path, name, text):
    write_recording(tmp_path / "a.wav", [], duration_s=1)
    write_table(tmp_path / "a.Table.1.selections.txt", [(0, 1, "owl")])
    (tmp_path / name).write_text(text)
    assert list_labels(tmp_path) == [("a.wav", "owl", (0, 1))]


@pytest.mark.parametrize("column", ["Annotator", "Labels", "Species Conf", "Classes"])
def test_other_column_of_a_raven_table_is_ignored(tmp_path, column):
    (tmp_path / "a.wav").touch()
    write_table(tmp_path / "a.txt", [(0, 1, "owl", "x")], column)
    assert list_labels(tmp_path) == [("a.wav", "owl", (0, 1))]


@pytest.mark.parametrize("columns", ["min_t,max_t", "t0,t1", "event_start,event_end"])
def test_times_in_unknown_columns_are_refused(tmp_path, columns):
    (tmp_path / "index.csv").write_text(f"file,species,{columns}\na.wav,owl,1,2\n")
    with pytest.raises(InputError, match="did you mean start_s"):
        find_recordings(tmp_path / "index.csv")


def test_messages_name_their_cause(tmp_path):
    (tmp_path / "a.wav").touch()
    write_table(tmp_path / "a.txt", [])
    assert all("no rows" in row.skip_reason for row in find_recordings(tmp_path))
    (tmp_path / "b.txt").write_text("1\t2\towl\n")
    (row,) = find_recordings(tmp_path / "b.txt")
    assert "no recording" in row.skip_reason
    (tmp_path / "index.csv").write_text("file,species,start_s,end_s\na.wav,owl,,2\n")
    with pytest.raises(InputError, match="line 2: start_s is blank"):
        find_recordings(tmp_path / "index.csv")


@pytest.mark.parametrize("call_s", [(4.94, 5), (4.9, 4.97)])
def test_clip_of_a_call_at_the_end_holds_the_call(tmp_path, call_s):
    calls = [(1, 1.2, "owl"), (*call_s, "wren")]
    for index in range(3):
        write_recording(tmp_path / f"survey/{index}.wav", calls, index, duration_s=5)
        write_table(tmp_path / f"survey/{index}.txt", calls)
    _, clips = import_clips(tmp_path / "survey", tmp_path / "a.npz", no_call_class="noise")
    ends_s = [start_s + 33 / 32 for _, _, start_s, name in clips if name == "wren"]
    assert len(ends_s) >= 3 and min(ends_s) >= call_s[1] - 0.01


def test_call_in_the_last_half_clip_of_a_recording_is_imported(tmp_path):
    for index, species in enumerate(["owl", "wren"] * 2):
        path = tmp_path / f"audio/{species}/{index}.wav"
        write_recording(path, [(2.6, 2.95, species)], index, duration_s=3)
    _, clips = import_clips(tmp_path / "audio", tmp_path / "a.npz")
    assert min(start_s for _, _, start_s, _ in clips) + 1 > 2.9


def test_constant_recording_has_no_clip(tmp_path):
    for rate_hz, value in itertools.product((32000, 44100), (-1, 7, 12345)):
        soundfile.write(tmp_path / "a.wav", np.full(2 * rate_hz, value, np.int16), rate_hz)
        assert list(FrameReader(tmp_path / "a.wav", SETTINGS).read_clips(8)) == []


def test_damaged_sample_rate_is_named(tmp_path):
    content = bytearray(write_recording(tmp_path / "a.wav", [], duration_s=1).read_bytes())
    struct.pack_into("<I", content, 24, RATE_HZ + 2**25)
    (tmp_path / "a.wav").write_bytes(content)
    with pytest.raises(InputError, match="sample rate"):
        FrameReader(tmp_path / "a.wav", SETTINGS)


def test_split_keeps_every_species_if_that_is_possible(tmp_path):
    """Each species joins two neighbours in a row of files, so alternate files are a valid split."""
    calls = {index: [] for index in range(10)}
    for index, first_file in enumerate((0, 2, 4, 6, 8, 1, 3, 5, 7)):
        for file_index in (first_file, first_file + 1):
            start_s = len(calls[file_index])
            calls[file_index].append((start_s, start_s + 0.5, f"species {index}"))
    for index, rows in calls.items():
        write_recording(tmp_path / f"survey/{index}.wav", rows, index, duration_s=len(rows))
        write_table(tmp_path / f"survey/{index}.txt", rows)
    for seed in range(6):
        report, _ = import_clips(tmp_path / "survey", tmp_path / f"{seed}.npz", seed=seed)
        assert report.skipped == []


@pytest.mark.parametrize(
    ("first", "second"), [("train", "validation"), ("train", "test"), ("test", "validation")]
)
def test_audio_is_in_only_one_split(tmp_path, first, second):
    rows = ["file,species,start_s,end_s,split"]
    for index, (species, split) in enumerate(
        itertools.product(("owl", "wren"), ("train", "validation", "test"))
    ):
        write_recording(tmp_path / f"{species}-{split}.wav", [(0, 5, species)], index, 5)
        rows.append(f"{species}-{split}.wav,{species},0,3,{split}")
    rows += [f"owl-{first}.wav,owl,2,4,{second}", f"wren-{first}.wav,wren,3,5,{second}"]
    (tmp_path / "index.csv").write_text("\n".join(rows))
    report, _ = import_clips(tmp_path / "index.csv", tmp_path / "a.npz")
    (skip,) = report.skipped
    assert skip.file == f"owl-{first}.wav from 2 to 4 s" and f"the {first} split" in skip.reason
    assert f"wren-{first}.wav" in report.warnings[0]


def test_validation_split_of_training_audio_is_refused(tmp_path):
    rows = ["file,species,start_s,end_s,split", "0.wav,owl,1,2,validation"]
    for index, (species, split) in enumerate(itertools.product(("owl", "wren"), ("train", "test"))):
        write_recording(tmp_path / f"{index}.wav", [(0, 2, species)], index, 2)
        rows.append(f"{index}.wav,{species},0,2,{split}")
    (tmp_path / "index.csv").write_text("\n".join(rows))
    with pytest.raises(InputError, match=r"validation split was skipped\n  0\.wav"):
        import_audio(tmp_path / "index.csv", tmp_path / "a.npz")

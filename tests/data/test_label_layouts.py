"""The layouts and labels of other tools' data sets give the species that their authors mean."""

import contextlib
import shutil

import numpy as np
import pytest
from tests.soundscapes import RAVEN_HEADER, write_recording
from typer.testing import CliRunner

from orbitsplit import InputError, import_audio
from orbitsplit.cli.main import app
from orbitsplit.data.recordings import find_recordings


def create_files(directory, names):
    for name in names:
        (directory / name).parent.mkdir(parents=True, exist_ok=True)
        (directory / name).touch()


def list_usable(source, *fields, **options):
    recordings = [row for row in find_recordings(source, **options) if not row.skip_reason]
    return [tuple(getattr(row, field) for field in fields) for row in recordings]


def write_index(directory, *lines):
    (directory / "index.csv").write_text("\n".join(lines))
    return directory / "index.csv"


def write_species(directory, names):
    for name_index, name in enumerate(names):
        for index in range(3):
            path = directory / name / f"{index}.wav"
            write_recording(path, [(0.5, 1.5, name)], 10 * name_index + index, duration_s=2)
    return directory


def import_labels(source, **options):
    """Return the report, and the file, start and class names of each clip."""
    output = source.parent / "calls.npz"
    report = import_audio(source, output, **options)
    clips = []
    with np.load(output) as arrays:
        for split in (s for s in ("train", "validation", "test") if f"{s}_labels" in arrays):
            files = arrays[f"{split}_files"][arrays[f"{split}_recordings"]]
            labels = [
                np.flatnonzero(row) if row.ndim else [row] for row in arrays[f"{split}_labels"]
            ]
            names = [tuple(arrays["class_names"][indices]) for indices in labels]
            clips += zip(files, arrays[f"{split}_start_s"], names, strict=True)
    return report, clips


@pytest.mark.parametrize(
    "template",
    [
        "{split}/{species}",
        "{species}/{split}",
        "birds/{split}/{species}",
        "{split}/site_2/{species}/x",
    ],
)
@pytest.mark.parametrize(
    "splits",
    [
        {"train": "train", "test": "test"},
        {"Training set": "train", "VAL": "validation", "test_audio": "test"},
        {"train": "train", "valid": "test"},
        {"train": "train", "hold-out": "test"},
        {"train": "train", "dev": "validation", "eval": "test"},
    ],
)
def test_split_directories_give_splits(tmp_path, template, splits):
    expected = {
        (f"{template.format(split=name, species=species)}/0.wav", species, split)
        for name, split in splits.items()
        for species in ("owl", "wren")
    }
    create_files(tmp_path, ["README.txt", "docs/licence.txt", *(row[0] for row in expected)])
    assert set(list_usable(tmp_path, "name", "species", "split")) == expected


@pytest.mark.parametrize(
    ("names", "expected"),
    [
        (["dog/0.wav", "train/0.wav"], ["dog", "train"]),
        (["dog/a/0.wav", "train/a/0.wav"], ["dog", "train"]),
        (["train/owl/0.wav", "train/wren/0.wav", "test/0.wav"], ["owl", "wren"]),
        (["fold1/owl/0.wav", "fold2/wren/0.wav"], ["owl", "wren"]),
        (["2026-05-01/owl/0.wav", "Site A/wren/0.wav"], ["owl", "wren"]),
        (["2019/a/0.wav", "65448/a/0.wav"], ["2019", "65448"]),
    ],
)
def test_other_directories_leave_the_split_automatic(tmp_path, names, expected):
    create_files(tmp_path, names)
    assert list_usable(tmp_path, "species", "split") == [(name, None) for name in expected]


def test_split_column_takes_the_names_of_split_directories(tmp_path):
    create_files(tmp_path, ["a.wav", "b.wav"])
    index = write_index(tmp_path, "file,species,split", "a.wav,owl,train", "b.wav,owl,Hold-out")
    assert list_usable(index, "split") == [("train",), ("test",)]


def test_split_directory_can_hold_a_class_named_train(tmp_path):
    create_files(tmp_path, ["test/train/0.wav", "train/train/0.wav", "unused/dog/0.wav"])
    assert list_usable(tmp_path, "species", "split") == [("train", "test"), ("train", "train")]
    assert "outside the split directories" in find_recordings(tmp_path)[-1].skip_reason


def test_annotated_recordings_follow_their_split_directories(tmp_path):
    create_files(tmp_path, ["test/a.wav", "train/b.wav"])
    for name in ("test/a.txt", "train/b.txt"):
        (tmp_path / name).write_text("1\t2\towl\n")
    assert list_usable(tmp_path, "species", "split") == [("owl", "test"), ("owl", "train")]


def test_test_fraction_replaces_split_directories(tmp_path):
    source = write_species(tmp_path / "audio", ["train/owl", "train/wren", "test/owl", "test/wren"])
    with pytest.raises(InputError, match="add test_fraction"):
        import_audio(source, tmp_path / "a.npz", seed=1)
    import_audio(source, tmp_path / "a.npz")
    import_audio(source, tmp_path / "b.npz", test_fraction=0.2)
    assert [len(np.load(tmp_path / name)["test_files"]) for name in ("a.npz", "b.npz")] == [6, 2]


@pytest.mark.parametrize(
    ("no_call_class", "expected"),
    [(None, {("Noise", ("Noise",))}), ("none", {("Noise", ("none",)), ("-owl", ("none",))})],
)
def test_birdnet_training_directory(tmp_path, no_call_class, expected):
    source = write_species(tmp_path / "audio", ["owl", "-owl", "wren", "owl,wren", "Noise"])
    shutil.copy(source / "wren/0.wav", source / "-owl/wren.wav")
    report, clips = import_labels(source, no_call_class=no_call_class)
    species = {("owl", ("owl",)), ("wren", ("wren",)), ("owl,wren", ("owl", "wren"))}
    assert {(file.split("/")[0], names) for file, _, names in clips} == species | expected
    assert [file.split("/")[0] for file, _ in report.skipped] == ["-owl"] * (
        1 if no_call_class else 4
    )


def test_directory_named_nocall_is_the_no_call_class(tmp_path):
    import_labels(write_species(tmp_path / "audio", ["owl", "wren", "no_call"]))
    settings = str(np.load(tmp_path / "calls.npz")["spectrogram_settings"])
    assert '"no_call_class":"no_call"' in settings


@pytest.mark.parametrize(
    "cell",
    ["owl;wren", "Owl; Wren;", "owl|wren", "owl,wren", "owl, wren", "owl + wren", "owl and wren",
     "owl wren", "['owl', 'wren']", "['owl' 'wren']", "owl;wren;owl", "owl;wren;nocall"],
)  # fmt: skip
def test_list_gives_each_species(tmp_path, cell):
    index = write_index(tmp_path, "file,species", "a.wav,owl", "b.wav,wren", f'c.wav,"{cell}"')
    assert list_usable(index, "name", "species")[2:] == [("c.wav", "owl"), ("c.wav", "wren")]


def test_codes_are_separated_by_spaces_although_some_never_occur_alone(tmp_path):
    index = write_index(
        tmp_path,
        "file,species",
        "a,rubwre1",
        "b,rubwre1 obnthr1",
        "c,amerob norcar veery",
        "d,veery",
    )
    expected = ["rubwre1", "rubwre1", "obnthr1", "amerob", "norcar", "veery", "veery"]
    assert list_usable(index, "species") == [(name,) for name in expected]
    index.write_text(index.read_text().replace("d,veery", ""))
    with pytest.raises(InputError, match="'amerob norcar veery' may be one species or several"):
        find_recordings(index)


@pytest.mark.parametrize(
    "name",
    ["Tawny Owl", "tawny owl", "Strix aluco, Tawny Owl", "Black and white Warbler", "common cuckoo",
     "Greater/Lesser Scaup", "Strix aluco (Linnaeus,1758)", "-1"],
)  # fmt: skip
def test_name_is_no_list(tmp_path, name):
    index = write_index(tmp_path, "file,species", "a.wav,owl", "b.wav,cuckoo", f'c.wav,"{name}"')
    assert list_usable(index, "species")[2:] == [(name,)]


@pytest.mark.parametrize("cell", ["owl, pipit", "Hawk Owl"])
def test_ambiguous_list_is_refused(tmp_path, cell):
    index = write_index(tmp_path, "file,species", "a.wav,owl", "b.wav,hawk", f'c.wav,"{cell}"')
    with pytest.raises(
        InputError, match=f"c.wav: the label '{cell}' may be one species or several"
    ):
        find_recordings(index)


@pytest.mark.parametrize("cell", ["nocall", "No call", "[]", "-owl", "NA", "????", "-", ";"])
def test_placeholder_is_no_species(tmp_path, cell):
    index = write_index(tmp_path, "file,species", "a.wav,owl", f'b.wav,"{cell}"')
    assert list_usable(index, "name") == [("a.wav",)]
    assert [row.name for row in find_recordings(index)] == ["a.wav", "b.wav"]


@pytest.mark.parametrize("no_call_class", [None, "noise"])
def test_nocall_row_equals_a_table_without_rows(tmp_path, no_call_class):
    create_files(tmp_path, ["a.wav", "b.wav"])
    header, row = f"{RAVEN_HEADER}\tCommon Name\n", "1\tSpectrogram 1\t1\t0\t3\t0\t"
    (tmp_path / "a.txt").write_text(f"{header}{row}owl")
    (tmp_path / "b.txt").write_text(header)
    fields = ("name", "species", "segment_s", "is_unannotated_time")
    expected = list_usable(tmp_path, *fields, no_call_class=no_call_class)
    (tmp_path / "b.txt").write_text(f"{header}{row}nocall")
    assert list_usable(tmp_path, *fields, no_call_class=no_call_class) == expected


def test_seconds_column_ends_windows_of_five_seconds(tmp_path):
    cells, lines = ["owl", "nocall", "owl wren", "wren"], ["file,Seconds,species"]
    for index in range(3):
        calls = [(0, 5, "owl"), (10, 15, "owl"), (10, 20, "wren")]
        write_recording(tmp_path / f"{index}.wav", calls, index, duration_s=20)
        lines += [f"{index}.wav,{5 * number},{cell}" for number, cell in enumerate(cells, 1)]
    _, clips = import_labels(write_index(tmp_path, *lines), no_call_class="noise")
    expected = {(0, ("owl",)), (1, ("noise",)), (2, ("owl", "wren")), (3, ("wren",))}
    assert {(start_s // 5, names) for _, start_s, names in clips} == expected


@pytest.mark.parametrize(
    ("column", "values"),
    [("seconds", (0, 5)), ("seconds", (3, 6)), ("seconds", (10, 20)), ("time", (2.5, 7.5)),
     ("Timestamp", ("0:05", "0:10")), ("Peak Time (s)", (1, 4)), ("window_index", (0, 1))],
)  # fmt: skip
def test_other_single_time_column_is_refused(tmp_path, column, values):
    lines = f"file,species,{column}", f"a.wav,owl,{values[0]}", f"a.wav,wren,{values[1]}"
    with pytest.raises(InputError, match="did you mean start_s and end_s"):
        find_recordings(write_index(tmp_path, *lines))


def test_columns_about_a_file_or_a_label_are_no_times(tmp_path):
    lines = ["a.wav,owl,06:30,60,0.9", "a.wav,wren,06:30,60,0.4", "b.wav,owl,07:00,30,0.5"]
    index = write_index(tmp_path, "file,species,time,duration_seconds,score", *lines)
    assert list_usable(index, "segment_s") == [(None,)] * 3


def test_command_prints_each_class(tmp_path):
    source = write_species(tmp_path / "audio", ["owl", "wren"])
    arguments = ["import-audio", str(source), "--output", str(tmp_path / "a.npz")]
    lines = CliRunner().invoke(app, arguments).output.splitlines()
    counts = np.bincount(np.load(tmp_path / "a.npz")["train_labels"])
    assert {f"  owl: {counts[0]} training clips", f"  wren: {counts[1]} training clips"} < set(
        lines
    )


@pytest.mark.parametrize(
    "names",
    [
        ["common cuckoo", "lesser cuckoo", "cuckoo", "magpie"],
        ["cuckoo shrike", "cuckoo", "magpie"],
        ["WOOD DUCK", "DUCK", "DOVE", "ROCK DOVE"],
    ],
)
def test_directory_of_two_words_like_codes_is_one_species(tmp_path, names):
    create_files(tmp_path, [f"{name}/a.wav" for name in names])
    assert list_usable(tmp_path, "species") == [(name,) for name in sorted(names)]


@pytest.mark.parametrize("label", ["OVEN 1", "OVEN J2", "OVEN MALE", "OVEN MALE SONG", "OVEN 2 3"])
def test_qualifier_of_a_code_is_no_species(tmp_path, label):
    names = ["AMRO", "WOTH", "OVEN", "NOCA", "BLJA", label]
    lines = [f"{index}.wav,{name}" for index, name in enumerate(names)]
    with contextlib.suppress(InputError):
        labels = list_usable(write_index(tmp_path, "file,species", *lines), "species")
        assert labels == [(name,) for name in names]


def test_list_of_codes_does_not_make_a_number_a_species(tmp_path):
    lines = ["file,species", "a.wav,AMRO", "b.wav,OVEN", "c.wav,AMRO OVEN", "d.wav,OVEN WOTH"]
    assert len(list_usable(write_index(tmp_path, *lines), "species")) == 6
    with pytest.raises(InputError, match="'OVEN 1' may be one species or several"):
        find_recordings(write_index(tmp_path, *lines, "e.wav,OVEN 1"))


@pytest.mark.parametrize(
    "labels",
    ["AMRO,OVEN,AMRO OVEN,OVEN MALE", "AMRO,OVEN,AMRO OVEN,AMRO SONG",
     "amerob,norcar,amerob norcar,norcar female"],
)  # fmt: skip
def test_list_of_codes_does_not_make_a_qualifier_a_species(tmp_path, labels):
    lines = [f"{index}.wav,{name}" for index, name in enumerate(labels.split(","))]
    with pytest.raises(InputError, match="may be one species or several"):
        find_recordings(write_index(tmp_path, "file,species", *lines))


def test_label_of_two_words_like_codes_is_a_name_or_ambiguous(tmp_path):
    lines = ["file,species", "a.wav,cuckoo", "b.wav,magpie", "c.wav,common cuckoo"]
    assert list_usable(write_index(tmp_path, *lines), "species")[2:] == [("common cuckoo",)]
    with pytest.raises(InputError, match="'cuckoo shrike' may be one species or several"):
        find_recordings(write_index(tmp_path, *lines[:3], "d.wav,cuckoo shrike"))


@pytest.mark.parametrize(
    "dates",
    ["2026/05,2026/06", "2026/5/1,2026/5/2", "2026/May,2025/June", "01-05-2026,02-06-2026",
     "May 2026,June 2026", "20260501_0600,20260502_0600", "site_a/2026/0501,site_b/2026/0602",
     "2026-05/01,2026-05/02", "week1,week2"],
)  # fmt: skip
def test_dates_above_the_species_are_no_species(tmp_path, dates):
    create_files(tmp_path, [f"{d}/{s}/a.wav" for d in dates.split(",") for s in ("owl", "wren")])
    assert list_usable(tmp_path, "species") == [("owl",), ("wren",)] * 2


@pytest.mark.parametrize(
    "parent", ["train_audio", "train_short_audio", "birdclef/train_audio", "audio"]
)
@pytest.mark.parametrize("sibling", ["unlabeled_soundscapes", "soundscapes", "unlabelled/site1"])
def test_recordings_beside_the_directory_of_the_species_are_skipped(tmp_path, parent, sibling):
    names = [f"{parent}/owl/a.wav", f"{parent}/wren/a.wav", f"{parent}/../{sibling}/b.wav"]
    create_files(tmp_path, names)
    assert list_usable(tmp_path, "species") == [("owl",), ("wren",)]


@pytest.mark.parametrize(
    "directories",
    ["2026/05,2026/06", "05/owl,05/wren,06/owl,06/wren", "2026-05-01/owl,2026-05-01/wren,misc",
     "train_audio/owl,train_audio/wren,extra/owl"],
)  # fmt: skip
def test_ambiguous_layout_needs_annotations(tmp_path, directories):
    names = [f"{directory}/{index}.wav" for index, directory in enumerate(directories.split(","))]
    create_files(tmp_path, names)
    with pytest.raises(InputError, match="state the layout, or import an index"):
        find_recordings(tmp_path)
    (tmp_path / names[0]).with_suffix(".txt").write_text("0\t1\tlark\n")
    assert list_usable(tmp_path, "species") == [("lark",)]


@pytest.mark.parametrize(
    ("labels", "expected"),
    [
        (["110,124", "110,125"], None),
        (["4,765", "4", "517"], None),
        (["110,124", "110", "124"], ["110", "124", "110", "124"]),
        (["12,137", "3,7"], ["12", "137", "3", "7"]),
        (["110;124", "5"], ["110", "124", "5"]),
    ],
)
def test_id_with_a_thousands_separator_is_no_list(tmp_path, labels, expected):
    create_files(tmp_path, [f"{index}.wav" for index in range(len(labels))])
    rows = (f'{index}.wav,"{label}"' for index, label in enumerate(labels))
    source = write_index(tmp_path, "file,species", *rows)
    if expected is None:
        with pytest.raises(InputError, match="may be one id with a thousands separator"):
            find_recordings(source)
    else:
        assert [name for (name,) in list_usable(source, "species")] == expected


@pytest.mark.parametrize("subject", ["file", "recording", "survey", "visit", "transect"])
def test_start_of_a_recording_is_refused_only_if_it_may_be_an_offset(tmp_path, subject):
    create_files(tmp_path, ["a.wav"])
    header = f"file,species,{subject}_start,{subject}_end"
    for date in (
        "2026-05-01 06:00:00",
        "1/5/26 6:00",
        "20260501T060000",
        "1 May 2026",
        "01.05.2026 06:00",
        "20260501",
        "1962-05-01 06:00",
        "1970-06-02",
        "20260501060000",
        "01-May-26",
        "01.05.26 06:00",
        "Fri May  1 06:00:00 2026",
        "dawn",
        "",
    ):
        source = write_index(tmp_path, header, f"a.wav,owl,{date},{date}")
        assert list_usable(source, "segment_s") == [(None,)]
    for cells in (
        "5,8",
        "5.0 s,8.0 s",
        "5000ms,8000ms",
        "1 Min,2 Min",
        "0 days 00:00:05,0 days 00:00:08",
    ):
        with pytest.raises(InputError, match="did you mean start_s"):
            find_recordings(write_index(tmp_path, header, f"a.wav,owl,{cells}"))


@pytest.mark.parametrize("subject", ["recording", "session", "survey"])
@pytest.mark.parametrize(
    "pattern", ["{}_start_offset", "{}_segment_start", "{}_relative_start", "start_time_{}"]
)
def test_offset_within_a_recording_is_refused(tmp_path, subject, pattern):
    create_files(tmp_path, ["a.wav"])
    source = write_index(tmp_path, f"file,species,{pattern.format(subject)}", "a.wav,owl,5")
    with pytest.raises(InputError, match="did you mean start_s"):
        find_recordings(source)


def test_dates_that_differ_within_a_file_are_refused(tmp_path):
    lines = ["a.wav,owl,2026-05-01 06:00:00", "a.wav,wren,2026-05-01 06:00:07"]
    with pytest.raises(InputError, match="differs between the rows of one file"):
        find_recordings(write_index(tmp_path, "file,species,call_start", *lines))


@pytest.mark.parametrize(
    "cell",
    ["2000 milliseconds", "0m2s", "PT2S", "00:00:02:12", "P0DT0H0M2.500000S", "120000 samples",
     "00.01.30", "1899-12-31T00:00:02Z", "1970-01-01 00:00:02", "-1"],
)  # fmt: skip
def test_start_of_a_recording_without_a_date_is_refused(tmp_path, cell):
    create_files(tmp_path, ["a.wav"])
    with pytest.raises(InputError, match="did you mean start_s"):
        find_recordings(write_index(tmp_path, "file,species,recording_start", f"a.wav,owl,{cell}"))


@pytest.mark.parametrize("cell", ["6:00 AM", "06:00:00Z", "1 Okt 2026", "2026年5月1日 6:00"])
def test_start_of_a_file_may_be_any_time_of_day(tmp_path, cell):
    create_files(tmp_path, ["a.wav"])
    source = write_index(tmp_path, "file,species,file_start", f"a.wav,owl,{cell}")
    assert list_usable(source, "segment_s") == [(None,)]

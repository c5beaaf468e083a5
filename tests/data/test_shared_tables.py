"""A table that covers several sites or sequences labels only its rows' own recordings."""

import csv

import pytest
from tests.data.test_survey_layouts import write_recordings
from tests.data.test_surveys import list_labels, write_table

from orbitsplit import InputError
from orbitsplit.data.recordings import find_recordings

SEQUENCE_COLUMNS = ("Begin File", "File Offset (s)")


@pytest.mark.parametrize("names", [("0600", "0600"), ("all", "all"), ("0600", "all")])
def test_begin_file_labels_no_site_with_its_own_table(tmp_path, names):
    write_recordings(tmp_path, "north/0600.wav")
    for site, name, species in zip(("north", "south"), names, ("owl", "wren"), strict=True):
        write_table(tmp_path / site / f"{name}.txt", [(0, 1, species, "0600.wav")], "Begin File")
    assert list_labels(tmp_path) == [("north/0600.wav", "owl", (0, 1))]


def write_paths(table_path, *directories):
    rows = [
        (0, 1, species, f"{directory}\\0600.wav", 0)
        for directory, species in zip(directories, ("owl", "wren"), strict=True)
    ]
    write_table(table_path, rows, "Begin Path", "File Offset (s)")


@pytest.mark.parametrize(
    ("audio_directory", "table_directory", "expected"),
    [("north", ".", ["owl"]), ("north", "north", ["owl"]), (".", ".", []), ("audio", "tables", [])],
)
def test_paths_of_two_sites_label_no_common_recording(
    tmp_path, audio_directory, table_directory, expected
):
    write_recordings(tmp_path, f"{audio_directory}/0600.wav")
    write_paths(tmp_path / table_directory / "all.txt", "D:\\survey\\north", "D:\\survey\\south")
    assert [species for _, species, _ in list_labels(tmp_path)] == expected


@pytest.mark.parametrize(
    "directories",
    [
        ("D:\\north", "E:\\north"),
        ("D:\\survey\\north", "/mnt/north"),
        ("C:\\Users\\a\\north", "C:\\Users\\b\\north"),
    ],
)
def test_paths_on_two_machines_label_one_recording(tmp_path, directories):
    write_recordings(tmp_path, "north/0600.wav")
    write_paths(tmp_path / "all.txt", *directories)
    assert len(list_labels(tmp_path)) == 2


def test_table_above_a_site_labels_it_beside_its_own_table(tmp_path):
    write_recordings(tmp_path, "north/0600.wav")
    write_table(tmp_path / "north/0600.txt", [(0, 1, "owl")])
    write_table(tmp_path / "all.txt", [(0, 1, "wren", "0600.wav")], "Begin File")
    assert len(list_labels(tmp_path)) == 2


@pytest.mark.parametrize(
    ("names", "expected"),
    [
        (["1_b", "2_a", "2_b", "3_a", "3_b"], ["1_b.wav"]),
        (["2_a", "2_b"], []),
        (["2_b"], []),
    ],
)
def test_joined_sequences_continue_a_call_only_in_its_own(tmp_path, names, expected):
    """Each day was a sequence of the files a and b, of 2 s. Only `names` have a row."""
    write_recordings(tmp_path, *(f"{day}_{part}.wav" for day in "123" for part in "ab"))
    starts_s = [1.0 if name.endswith("a") else 3.0 for name in names]
    rows = [(s, s + 0.5, "wren", f"{name}.wav", 1) for name, s in zip(names, starts_s, strict=True)]
    write_table(tmp_path / "all.txt", [(1.5, 2.5, "owl", "1_a.wav", 1.5), *rows], *SEQUENCE_COLUMNS)
    files = [name for name, species, _ in list_labels(tmp_path) if species == "owl"]
    assert files == ["1_a.wav", *expected]


def test_call_continues_in_the_next_number_without_padding(tmp_path):
    write_recordings(tmp_path, "1.wav", "2.wav", "10.wav")
    rows = [(1.5, 2.5, "owl", "1.wav", 1.5), (3, 3.5, "wren", "2.wav", 1)]
    write_table(tmp_path / "all.txt", rows, *SEQUENCE_COLUMNS)
    assert ("2.wav", "owl", (0, 0.5)) in list_labels(tmp_path)


@pytest.mark.parametrize(
    "note", ["Windy, light rain\nTwo birds, distant", "Rain\nTwo birds, distant, faint", "a,b\nc,d"]
)
def test_note_of_two_lines_is_text(tmp_path, note):
    with (tmp_path / "index.csv").open("w", newline="") as stream:
        csv.writer(stream).writerows([("file", "species", "notes"), ("a.wav", "owl", note)])
    assert list_labels(tmp_path / "index.csv") == [("a.wav", "owl", None)]


@pytest.mark.parametrize("header_delimiter", [",", ", "])
def test_ditto_marks_after_spaces_are_still_refused(tmp_path, header_delimiter):
    header = header_delimiter.join(("file", "species", "notes"))
    (tmp_path / "index.csv").write_text(f'{header}\na.wav, "owl", "\nb.wav, wren, "\n')
    with pytest.raises(InputError, match="quot"):
        find_recordings(tmp_path / "index.csv")

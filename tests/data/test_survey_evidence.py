"""Names and values decide what a layout or a column means, where they can."""

import pytest
from tests.data.test_survey_layouts import write_recordings
from tests.data.test_surveys import list_labels, write_table

from orbitsplit import InputError
from orbitsplit.data.recordings import find_recordings


def write_index(directory, columns, *rows):
    (directory / "index.csv").write_text("\n".join([f"file,species,{columns}", *rows]) + "\n")
    return directory / "index.csv"


@pytest.mark.parametrize(
    ("columns", "first", "second"),
    [
        ("T2", "12.5", "3"),
        ("t1", "12.5", "3"),
        ("T1,T2,T3", "12.5,13,14", "9,8,7"),
        ("MinT,MaxT", "-2,9", "4,11"),
        ("file_start,file_end", "2026-05-01 06:00,2026-05-01 06:05", ","),
        ("finish", "yes", "no"),
    ],
)
def test_column_that_holds_no_segment_is_ignored(tmp_path, columns, first, second):
    source = write_index(tmp_path, columns, f"a.wav,owl,{first}", f"b.wav,wren,{second}")
    assert list_labels(source) == [("a.wav", "owl", None), ("b.wav", "wren", None)]


def test_times_of_repeated_rows_are_refused_whatever_their_names(tmp_path):
    rows = ["a.wav,owl,x,1,2.5", "a.wav,owl,y,4,6", "b.wav,wren,z,,"]
    with pytest.raises(InputError, match=r"'von' and 'bis'.*start_s and end_s"):
        find_recordings(write_index(tmp_path, "observer,von,bis", *rows))


@pytest.mark.parametrize(
    ("columns", "rows"),
    [
        ("low_hz,high_hz", ["a.wav,owl,400,900", "a.wav,wren,3000,8000"]),
        ("latitude,longitude", ["a.wav,owl,35,120", "a.wav,owl,35,120"]),
        ("note_t1,note_t2", ["a.wav,owl,1,2", "a.wav,owl,3,4"]),
    ],
)
def test_other_pairs_of_numbers_are_ignored(tmp_path, columns, rows):
    assert len(list_labels(write_index(tmp_path, columns, *rows))) == 2


@pytest.mark.parametrize("columns", ["event_start,duration", "min_t,max_t", "T1,T2"])
@pytest.mark.parametrize("cells", ["1,2", "1.500,2.500", '"1,5","2,5"', "0:59.5,1:02"])
def test_times_are_refused_in_any_notation(tmp_path, columns, cells):
    with pytest.raises(InputError, match="start_s"):
        find_recordings(write_index(tmp_path, columns, f"a.wav,owl,{cells}"))


@pytest.mark.parametrize("site", ["", "north/"])
def test_table_labels_the_next_date_of_its_site(tmp_path, site):
    names = [f"{site}2026-05-0{day}/2026050{day}_0600.wav" for day in (1, 2)]
    write_recordings(tmp_path, *names)
    rows = [(0, 1, "owl", "20260501_0600.wav", 0), (2, 3, "wren", "20260502_0600.wav", 0)]
    write_table(tmp_path / f"{site}2026-05-01/all.txt", rows, "Begin File", "File Offset (s)")
    assert list_labels(tmp_path) == [(names[0], "owl", (0, 1)), (names[1], "wren", (0, 1))]


def test_name_with_its_site_is_labelled_from_any_directory(tmp_path):
    write_recordings(tmp_path, "north/North_0600.wav", "south/South_0600.wav")
    for directory, species in (("north", "owl"), ("second", "wren"), ("south", "pipit")):
        write_table(tmp_path / directory / "North_0600.txt", [(0, 1, species)])
    labels = [label[:2] for label in list_labels(tmp_path)]
    assert labels == [("north/North_0600.wav", name) for name in ("owl", "wren", "pipit")]


@pytest.mark.parametrize(
    ("directory", "table_directory", "name", "other_name"),
    [
        ("north/20260502", "south/20260501", "20260502_0600", "20260501_0600"),
        ("20260502", "south", "20260502_0600", "20260502_0700"),
        ("2026", "2027", "20260502_0600", "20260502_0700"),
        ("rec", "south", "rec_0600", "rec_0700"),
        ("2", "1", "rec_2", "rec_1"),
        ("site1", "site12", "site12_0600", "site12_0700"),
        ("north", "north ridge", "north_ridge_0600", "north_ridge_0700"),
    ],
)
def test_name_that_fits_both_sites_is_not_labelled(
    tmp_path, directory, table_directory, name, other_name
):
    write_recordings(tmp_path, f"{directory}/{name}.wav", f"{table_directory}/{other_name}.wav")
    write_table(tmp_path / table_directory / f"{name}.txt", [(0, 1, "wren")])
    assert list_labels(tmp_path) == []

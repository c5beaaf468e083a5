"""An annotation gets its own recording and a real label, or a reason that names the cause."""

import pytest
from tests.data.test_survey_layouts import write_recordings
from tests.data.test_surveys import list_labels, write_table

from orbitsplit.data.recordings import find_recordings


def test_absent_part_of_a_series_labels_no_shorter_name(tmp_path):
    write_recordings(tmp_path, "dawn.wav", "dawn.1.wav")
    write_table(tmp_path / "dawn.2.Table.1.selections.txt", [(0, 1, "wren")])
    write_table(tmp_path / "dawn.Table.2.selections.txt", [(0, 1, "owl")])
    assert list_labels(tmp_path) == [("dawn.wav", "owl", (0, 1))]


@pytest.mark.parametrize("columns", [(), ("Begin File",)])
def test_names_match_in_any_unicode_form(tmp_path, columns):
    write_recordings(tmp_path, name := "fore\u0302t.wav")
    write_table(
        tmp_path / "for\xeat.txt", [(0, 1, "owl", "for\xeat.wav")[: 3 + len(columns)]], *columns
    )
    assert list_labels(tmp_path) == [(name, "owl", (0, 1))]


def test_ditto_mark_is_no_species(tmp_path):
    write_recordings(tmp_path, "a.wav")
    write_table(tmp_path / "a.txt", [(0, 1, "owl"), (1, 2, '"'), (0, 2, "\u201d")])
    rows = [(row.species, "no label" in row.skip_reason) for row in find_recordings(tmp_path)]
    assert rows == [("owl", False), ("", True), ("", True)]


def test_annotation_file_without_its_recording_names_that_cause(tmp_path):
    write_recordings(tmp_path, "a.wav")
    write_table(tmp_path / "b.txt", [])
    (tmp_path / "c.txt").write_text("1\t2\towl\n")
    reasons = {row.name: row.skip_reason for row in find_recordings(tmp_path)}
    assert "no recording" in reasons["b.txt"] and "no recording" in reasons["c.txt"]

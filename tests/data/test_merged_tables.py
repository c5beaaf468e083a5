"""A table that merges two sites' sequences, or that has unpaired quotes, mislabels nothing."""

import pytest
from tests.data.test_survey_layouts import write_recordings
from tests.data.test_surveys import list_labels, write_table

from orbitsplit import InputError
from orbitsplit.data.recordings import find_recordings


@pytest.mark.parametrize(
    ("names", "expected"),
    [
        (["a/1", "a/2", "b/1", "b/2"], []),
        (["a/1", "b/1", "b/2"], []),
        (["a/1", "a/2", "b/2"], []),
        (["a/1", "b/2"], ["b/2.wav"]),  # One sequence continues in the next day's directory.
    ],
)
def test_call_continues_at_no_other_site(tmp_path, names, expected):
    write_recordings(tmp_path, *(f"{name}.wav" for name in names))
    rows = [(1.5, 2.5, "owl", "D:\\a\\1.wav", 1.5), (3, 3.5, "wren", "D:\\b\\2.wav", 1)]
    write_table(tmp_path / "all.txt", rows, "Begin Path", "File Offset (s)")
    files = [name for name, species, _ in list_labels(tmp_path) if species == "owl"]
    assert files == ["a/1.wav", *expected]


def test_unpaired_quotes_in_spaced_rows_are_refused(tmp_path):
    (tmp_path / "index.csv").write_text(
        'file,species,notes\na.wav, owl, "hoo\nb.wav, wren, faint\nc.wav, jay, at 12"\nd.wav, owl\n'
    )
    with pytest.raises(InputError, match="quot"):
        find_recordings(tmp_path / "index.csv")

"""Annotations find their recordings in ordinary layouts, in which no name is ambiguous."""

import pytest
from tests.data.test_surveys import list_labels, write_table
from tests.soundscapes import write_recording


def write_recordings(directory, *names):
    for name in names:
        write_recording(directory / name, [], duration_s=2)


@pytest.mark.parametrize(
    ("table_directory", "audio_directory", "other_name"),
    [
        ("labels", "audio", "labels/example.wav"),
        ("labels", "audio", "labels/clips/sel.01.ch01.wav"),
        ("north/raven", "north/audio", "north/raven/clips/sel.01.wav"),
        ("tables/owl", "audio", "owl/XC1234.wav"),
    ],
)
def test_unrelated_recording_is_not_a_site(tmp_path, table_directory, audio_directory, other_name):
    name = f"{audio_directory}/20260501_0600.wav"
    write_recordings(tmp_path, name, other_name)
    write_table(tmp_path / table_directory / "20260501_0600.txt", [(0, 1, "wren")])
    assert (name, "wren", (0, 1)) in list_labels(tmp_path)


@pytest.mark.parametrize(
    ("name", "other_name"), [("5E8F1A2B", "5EA01C30"), ("dawn", "dusk"), ("S4_0600", "s4_1800")]
)
def test_recording_with_a_similar_name_is_a_site(tmp_path, name, other_name):
    write_recordings(tmp_path, f"north/{name}.wav", f"south/{other_name}.wav")
    write_table(tmp_path / f"south/{name}.txt", [(0, 1, "wren")])
    assert list_labels(tmp_path) == []


def test_annotated_recording_with_another_name_is_a_site(tmp_path):
    write_recordings(tmp_path, "north/0600.wav", "south/night.wav")
    for name in ("0600", "night"):
        write_table(tmp_path / f"south/{name}.txt", [(0, 1, "wren")])
    assert list_labels(tmp_path) == [("south/night.wav", "wren", (0, 1))]


def test_recording_that_was_moved_to_a_subdirectory_is_found(tmp_path):
    write_recordings(tmp_path, "audio/0600.wav", "audio/done/0700.wav")
    write_table(tmp_path / "all.txt", [(0, 1, "wren", "D:\\audio\\0700.wav")], "Begin Path")
    assert list_labels(tmp_path) == [("audio/done/0700.wav", "wren", (0, 1))]


def test_end_file_is_in_the_directory_of_begin_path(tmp_path):
    write_recordings(tmp_path, "north/1.wav", "north/2.wav", "south/1.wav", "south/2.wav")
    rows = [
        (0, 1, "owl", "D:\\north\\1.wav", 0, "1.wav"),
        (5, 7, "wren", "D:\\south\\1.wav", 1, "2.wav"),
    ]
    write_table(tmp_path / "all.txt", rows, "Begin Path", "File Offset (s)", "End File")
    assert list_labels(tmp_path) == [
        ("north/1.wav", "owl", (0, 1)),
        ("south/1.wav", "wren", (1, 2)),
        ("south/2.wav", "wren", (0, 1)),
    ]


@pytest.mark.xfail(strict=True, reason="it cannot be told from a site whose recordings are absent")
def test_table_beside_one_day_labels_the_next_day(tmp_path):
    write_recordings(tmp_path, "day1/0501.wav", "day2/0502.wav")
    rows = [(0, 1, "owl", "0501.wav", 0), (2, 3, "wren", "0502.wav", 0)]
    write_table(tmp_path / "day1/all.txt", rows, "Begin File", "File Offset (s)")
    assert len(list_labels(tmp_path)) == 2


@pytest.mark.xfail(strict=True, reason="it cannot be told from a site whose recordings are absent")
def test_second_table_in_another_directory_labels_the_recording(tmp_path):
    write_recordings(tmp_path, "audio/0600.wav")
    write_table(tmp_path / "audio/0600.txt", [(0, 1, "owl")])
    write_table(tmp_path / "second/0600.txt", [(1, 2, "wren")])
    assert len(list_labels(tmp_path)) == 2

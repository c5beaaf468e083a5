"""Users' files that were once misread or refused, with their correct values."""

from pathlib import Path

import numpy as np
import pytest

from orbitsplit import import_audio
from orbitsplit.contacts.plan import build_contact_plan
from orbitsplit.data.clip_settings import ClipSettings
from orbitsplit.data.spectrogram import compute_spectrogram
from orbitsplit.errors import InputError
from orbitsplit.fleet.relays import build_relays
from orbitsplit.scenario import load_scenario
from orbitsplit.units import SECOND_US

CASES = Path(__file__).parent / "cases"


def list_contacts(name):
    scenario = load_scenario(CASES / name)
    plan = build_contact_plan(scenario, build_relays(scenario))
    return np.concatenate(
        list(plan.iterate_contacts(86400 * SECOND_US))
    ), plan.node_table.satellite_count


def test_region_in_another_case_keeps_its_settings():
    relays = build_relays(load_scenario(CASES / "region_case.toml"))
    assert relays.sensor_count.tolist() == [2, 2, 8]
    assert relays.uplink_kbit_s.tolist() == [1, 1, 256]
    assert [region.motion for region in relays.regions] == ["drone", "fixed"]


def test_scenario_key_as_a_column_is_an_error():
    overrides = {"fleet.relays_path": str(CASES / "ignored_column.csv")}
    with pytest.raises(InputError, match="'sensors_per_relay'; did you mean sensor_count"):
        build_relays(load_scenario(CASES / "tiny.toml", overrides))


def test_ion_briefing_has_30_contacts():
    contacts, _ = list_contacts("briefing.toml")
    assert len(contacts) == 30
    assert {row[2:] for row in contacts.tolist()} == {(0, 3600 * SECOND_US, 1000, SECOND_US)}


def test_day_of_year_epochs_give_28_uplink_contacts():
    contacts, satellite_count = list_contacts("day_of_year.toml")
    assert np.count_nonzero(contacts["source"] >= satellite_count) == 28


@pytest.mark.parametrize(
    ("name", "expected_s"),
    [("headerless.mp3", 20.04), ("truncated.flac", 18.944), ("unfinalized.wav", 10)],
)
def test_file_with_a_wrong_length_header_loads_to_ffmpeg_length(name, expected_s):
    spectrogram = compute_spectrogram(CASES / "audio" / "wren" / name, ClipSettings())
    assert spectrogram.duration_s == pytest.approx(expected_s)
    assert (len(spectrogram.power) + 1) * spectrogram.hop_s == pytest.approx(expected_s, abs=0.04)


def test_only_the_bat_call_is_skipped_until_the_range_covers_it(tmp_path):
    report = import_audio(CASES / "audio", tmp_path / "default.npz")
    ((file, reason),) = report.skipped
    assert file == "wren/bat.flac" and "above max_frequency_hz = 16000" in reason
    assert report.loaded_duration_s == pytest.approx(4 * 1.2 + 20.04 + 18.944 + 10)
    settings = ClipSettings(max_frequency_hz=60000)
    assert import_audio(CASES / "audio", tmp_path / "wide.npz", settings=settings).skipped == []


def test_index_gives_its_segments_and_its_split(tmp_path):
    report = import_audio(CASES / "segments.csv", tmp_path / "calls.npz")
    assert (report.loaded_count, report.skipped) == (5, [])
    with np.load(tmp_path / "calls.npz") as arrays:
        clips = {
            (split, str(arrays["class_names"][label]), str(file), round(float(start_s), 1))
            for split in ("train", "test")
            for label, file, start_s in zip(
                arrays[f"{split}_labels"],
                arrays[f"{split}_files"][arrays[f"{split}_recordings"]],
                arrays[f"{split}_start_s"],
                strict=True,
            )
        }
    assert clips == {
        ("train", "wren", "audio/wren/valid0.flac", 0),
        ("train", "tit", "audio/wren/valid0.flac", 0.6),
        ("train", "tit", "audio/tit/valid0.flac", 0),
        ("test", "wren", "audio/wren/valid1.flac", 0),
        ("test", "tit", "audio/tit/valid1.flac", 0),
    }

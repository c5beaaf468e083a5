"""A tree is imported only if one level can hold the species, or if `--layout` states it."""

import re

import numpy as np
import pytest
from tests.data.test_label_layouts import create_files, list_usable, write_index, write_species
from typer.testing import CliRunner

from orbitsplit import InputError, import_audio
from orbitsplit.cli.main import app
from orbitsplit.data.datasets import read_split
from orbitsplit.data.recordings import find_recordings


def create_tree(source, pattern):
    """`pattern` has paths between spaces, in which `a|b/c` stands for `a/c` and `b/c`."""
    for branch in pattern.split():
        paths = [""]
        for level in branch.split("/"):
            paths = [f"{path}{name}/" for path in paths for name in level.split("|")]
        create_files(source, [f"{path}0.wav" for path in paths])


def list_species(source, **options):
    return {name for (name,) in list_usable(source, "species", **options)}


@pytest.mark.parametrize(
    "pattern",
    [
        "owl|wren",
        "owl|wren/wav",
        "export/owl|wren",
        "owl|wren/site1|site2",
        "owl|wren/2026/05|06",
        "owl|wren/2026-05-01|2026-05-02/4765|4766",
        "owl|wren/260501|260502",
        "owl/XC1|XC22 wren/XC3",
        "owl/rec_a|rec_b wren/rec_c",
        "owl|wren owl/juvenile wren/adult",
        "fold1|fold2/owl|wren",
        "site_a|site_b/owl|wren",
        "sensor_0/owl sensor_1/wren",
        "20260501|20260502/owl|wren",
        "260501|260502/owl|wren",
        "260501/0600/owl 260502/0700/owl|wren",
        "260501/owl/rec_a 260502/owl/rec_b 260502/wren/rec_c",
        "250501|250503|260502|260504/owl|wren",
        "310526_0600/owl 010626_0600/wren",
        "202605/owl 202606/wren",
        "2026/260501|260502/owl|wren",
        "2026-05-01/4765|4766/owl|wren",
        "2026-05-01/060000/owl 2026-05-01/101201/wren",
        "2026-05-01T0600Z/owl 2026-05-02T0600Z/wren",
        "station_a|station_b/wav/owl|wren",
        "2026/05/01/4765|4766/owl|wren",
        "labeled/owl|wren unlabeled",
        "owl|wren|unlabelled",
        "owl|wren|unsorted|unclassified_audio|Unannotated",
        "sorted/owl|wren unsorted",
        "train_test_split/train|test/owl|wren",
        "train|test/audio/owl|wren",
        "train_audio/owl|wren train_soundscapes/site1|site2",
        "train_audio/owl|wren test_soundscapes/north",
        "train_audio/owl train_soundscapes/owl|wren",
        "train/owl|wren soundscapes",
        "train|test/owl|wren extra/north",
        "train_soundscapes/owl test_soundscapes/wren",
    ],
)
def test_only_reading_gives_the_species(tmp_path, pattern):
    create_tree(tmp_path, pattern)
    assert list_species(tmp_path) == {"owl", "wren"}
    assert "north" not in list_species(tmp_path, ignore_split_directories=True)


@pytest.mark.parametrize(
    "names",
    ["species_0|species_1", "110124|110125", "train_horn|test_tone|dog", "dog|train",
     "train_horn|train_whistle"],
)  # fmt: skip
def test_single_level_holds_the_species(tmp_path, names):
    create_tree(tmp_path, names)
    assert list_species(tmp_path) == set(names.split("|"))


@pytest.mark.parametrize(
    ("pattern", "expected"),
    [
        ("client_0|client_1/owl|wren", "owl|wren"),
        ("client_0/owl|wren client_1/frog", "frog|owl|wren"),
        ("client_0/class_0 client_1/class_1", "class_0|class_1"),
        ("north|south/owl|wren", "owl|wren"),
        ("owl|wren/Positive|Negative", "owl|wren"),
        ("owl|wren owl|wren/confirmed|rejected", "owl|wren"),
        ("owl/Positive|Negative wren|lark", "lark|owl|wren"),
        ("train|test/alice|bob/owl|wren", "owl|wren"),
        ("train/owl|wren extra", "owl|wren"),
        ("train_audio/owl|wren train_extra/north", "north|owl|wren"),
        ("owl|wren audio/north|south", "north|south"),
        ("owl|wren|test", "owl|test|wren"),
        ("owl|wren|lark backup/owl", "backup|lark|owl|wren"),
        ("owl|wren|lark|crow augmented/Owl|Wren", "Owl|Wren"),
        ("owl|wren|site1", "owl|site1|wren"),
        ("2019 2020/owl|wren", "owl|wren"),
        ("05|06/owl|wren", "owl|wren"),
        ("2026-05-01_north/owl 2026-05-02_south/wren", "owl|wren"),
        ("260501_north/owl 260502_south/wren", "owl|wren"),
        ("260501|260502|misc/owl|wren", "owl|wren"),
        ("110124|110125/marsh|ridge", "110124|110125"),
        ("210314|250101/song|call", "210314|250101"),
        ("260501/marsh 260502/ridge", "260501|260502"),
        ("2026/4765|5171/marsh|ridge", "4765|5171"),
        ("2026-05-01/123456|134501/marsh|ridge", "123456|134501"),
        ("20260501|20260502", "20260501|20260502"),
        ("260501|260502", "260501|260502"),
        ("010526|020526", "010526|020526"),
        ("20260501_north|20260502_north", "20260501_north|20260502_north"),
        ("2025|2026", "2025|2026"),
        ("2026/05|06", "05|06"),
        ("audio/fold1|fold2", "fold1|fold2"),
    ],
)
def test_refusal_shows_a_layout_that_gives_the_species(tmp_path, pattern, expected):
    create_tree(tmp_path, pattern)
    with pytest.raises(InputError, match="state the layout") as error:
        find_recordings(tmp_path)
    layouts = re.findall("--layout '(.*?)' gives", str(error.value))
    readings = [list_species(tmp_path, layout=layout) for layout in layouts]
    assert set(expected.split("|")) in readings


@pytest.mark.parametrize("names", ["train|unseen", "fit|test"])
def test_no_suggested_layout_pools_a_split_with_an_unknown_one(tmp_path, names):
    create_tree(tmp_path, f"{names}/owl|wren")
    with pytest.raises(InputError, match=r"--layout '{split}/{species}' gives the species 'owl'"):
        find_recordings(tmp_path)
    with pytest.raises(InputError, match="is no split; rename it"):
        find_recordings(tmp_path, layout="{split}/{species}")


def test_numbers_that_are_read_as_dates_are_named(tmp_path):
    names = [f"{date}/{name}" for date in ("260501", "260502") for name in ("owl", "wren")]
    report = import_audio(write_species(tmp_path / "survey", names), tmp_path / "calls.npz")
    assert any("'260501' and '260502' are read as dates" in text for text in report.warnings)


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="the manual has this layout")
def test_ids_that_are_recent_dates_are_refused(tmp_path):
    create_tree(tmp_path, "260501|260502/marsh|ridge")
    with pytest.raises(InputError):
        find_recordings(tmp_path)


@pytest.mark.parametrize("pattern", ["site_a|site_b/owl|wren", "train|test/owl|wren", "owl|wren"])
def test_metadata_of_an_archive_has_no_effect(tmp_path, pattern):
    create_tree(tmp_path, pattern)
    expected = list_usable(tmp_path, "name", "species", "split")
    create_files(
        tmp_path, [f"__MACOSX/{name.replace('0.wav', '._0.wav')}" for name, *_ in expected]
    )
    assert list_usable(tmp_path, "name", "species", "split") == expected


@pytest.mark.parametrize("is_annotated", [False, True])
@pytest.mark.parametrize(
    ("train", "test"),
    [("birds_train", "birds_test"), ("training_sounds", "testing_sounds"), ("dev", "eval"),
     ("FSD50K.dev_audio", "FSD50K.eval_audio"), ("Development_Set", "Evaluation_Set"),
     ("trainset", "TestData"), ("dev/train", "dev/test"), ("train1", "held_out"),
     ("train_val", "test"), ("train_test_split/train", "train_test_split/test")],
)  # fmt: skip
def test_test_split_is_never_trained_on(tmp_path, train, test, is_annotated):
    create_tree(
        tmp_path, f"{train} {test}" if is_annotated else f"{train}/owl|wren {test}/owl|wren"
    )
    for name in (train, test) if is_annotated else ():
        (tmp_path / name / "0.txt").write_text("0\t1\towl\n")
    rows = list_usable(tmp_path, "name", "split")
    assert {(name.startswith(test), split) for name, split in rows} == {
        (False, "train"),
        (True, "test"),
    }


@pytest.mark.parametrize(
    ("pattern", "layout"),
    [("owl|wren owl/test", None), ("owl/train|test wren", None), ("owl|wren/test|x", "{species}"),
     ("train|test/owl|wren train/owl/test", None)],
)  # fmt: skip
def test_test_directory_among_training_recordings_is_refused(tmp_path, pattern, layout):
    create_tree(tmp_path, pattern)
    with pytest.raises(InputError, match="'test' may be a test split"):
        find_recordings(tmp_path, layout=layout)
    assert list_species(tmp_path, layout=layout, ignore_split_directories=True) == {"owl", "wren"}


@pytest.mark.parametrize("layout", ["{subset}/{species}", "{sensor}/{species}"])
def test_layout_that_ignores_the_splits_level_pools_no_split(tmp_path, layout):
    create_tree(tmp_path, "train|test/owl|wren")
    rows = list_usable(tmp_path, "name", "split", layout=layout)
    assert len(rows) == 4 and all(name.startswith(f"{split}/") for name, split in rows)
    (tmp_path / "train").rename(tmp_path / "fit")
    with pytest.raises(InputError, match="'test' may be a test split"):
        find_recordings(tmp_path, layout=layout)


@pytest.mark.parametrize(
    "name", ["Negative", "rejected", "false_positives", "not_owl", "Absent", "XC1/negatives"]
)
def test_recording_in_a_directory_that_denies_its_species_is_skipped(tmp_path, name):
    create_tree(tmp_path, f"owl|wren|lark owl/{name}")
    assert [row.name for row in find_recordings(tmp_path) if row.skip_reason] == [
        f"owl/{name}/0.wav"
    ]
    assert len(list_usable(tmp_path, "name", layout="{species}")) == 4


def test_text_in_a_layout_selects_directories(tmp_path):
    create_tree(tmp_path, "owl|wren/Positive|Negative owl")
    names = list_usable(tmp_path, "name", layout="{species}/positive/")
    assert names == [("owl/Positive/0.wav",), ("wren/Positive/0.wav",)]


@pytest.mark.parametrize(("level", "expected"), [("client_{sensor}", 10), ("{sensor}", 0)])
def test_command_takes_the_sensors_and_splits_from_a_layout(tmp_path, level, expected):
    names = [
        f"client_{n}/{s}/{x}" for n in (10, 2) for s in ("train", "test") for x in ("owl", "wren")
    ]
    source, output = write_species(tmp_path / "audio", names), tmp_path / "calls.npz"
    arguments = [str(source), "--output", str(output), "--layout", level + "/{split}/{species}"]
    assert CliRunner().invoke(app, ["import-audio", *arguments]).exit_code == 0
    arrays = np.load(output)
    files = arrays["train_files"][arrays["train_recordings"]]
    sensors = np.loadtxt(tmp_path / "calls.partition.csv", int, delimiter=",", skiprows=1)[:, 0]
    assert all("/train/" in name for name in files)
    assert (sensors == expected).tolist() == [name.startswith("client_10") for name in files]


@pytest.mark.parametrize(
    ("layout", "message"),
    [("site/species", "has no {species}"), ("{species}/{species}", "is repeated"),
     ("{site/{species}", "is invalid"), ("", "is invalid"), ("{a}/{b}/{species}", "matches no"),
     ("{split}/{species}", "'(north|south)' is no split")],
)  # fmt: skip
def test_invalid_layout_is_refused(tmp_path, layout, message):
    create_tree(tmp_path, "north|south/owl|wren")
    with pytest.raises(InputError, match=message):
        find_recordings(tmp_path, layout=layout)


def test_layout_needs_a_directory(tmp_path):
    with pytest.raises(InputError, match="needs a directory"):
        find_recordings(write_index(tmp_path, "file,species", "a.wav,owl"), layout="{species}")


@pytest.mark.parametrize("is_index", [False, True])
def test_survey_without_training_recordings_is_a_test_split(tmp_path, is_index):
    source = write_species(tmp_path / "audio", ["test/owl", "test/wren"])
    if is_index:
        rows = [f"test/{name}/0.wav,{name},test" for name in ("owl", "wren")]
        source = write_index(source, "file,species,split", *rows)
    report = import_audio(source, tmp_path / "survey.npz")
    split, names, _ = read_split(tmp_path / "survey.npz", "test")
    assert (report.train_clip_count, report.skipped, names) == (0, [], ("owl", "wren"))
    assert len(split.labels) == report.test_clip_count > 0

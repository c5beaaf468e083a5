"""Common code gives the result that it has in the study itself, or the job fails and names a file."""

import os
import shutil
import stat
import tempfile
from pathlib import Path

import numpy as np
import PIL.Image
import pytest
from tests.experiment.studies import (
    STRATEGY_SETTINGS,
    extend_study,
    format_strategy,
    get_digest,
    get_merge_result,
    list_input_names,
    read_artifact_words,
    run_study,
    write_files,
    write_study,
)

from orbitsplit import InputError, verify_run
from orbitsplit.records.files import hash_file
from orbitsplit.user_code.selection import MAX_ENTRY_COUNT
from orbitsplit.user_code.snapshot import read_snapshot

OPTIONAL_FILE = """
ROOT, NAME = Path(__file__).resolve().parents[1], "gain"
PATH = {expression}
Path("used.txt").write_text(PATH.read_text() if PATH.exists() else "default")
"""
# By the path of an existing file, relative to the study's parent
OPTIONAL_PATHS = {
    "weights/gain.txt": "ROOT / 'weights' / 'gain.txt'",
    "models/old/gain.txt": "Path(f'../models/old/{NAME}.txt')",
    "gain_7/last": "ROOT / f'gain_{len(NAME) + 3}' / 'last'",
    "round_007.pt": "Path('../round_%03d.pt' % 7)",
    "study/runs/first/versions/gain.txt": "Path('runs/first/versions/gain.txt')",
    "study/.cache/gain.txt": "Path('.cache', NAME).with_suffix('.txt')",
}


def write_header(directory, header, settings=""):
    files = {"strategy.py": format_strategy(header, "1"), "runs/first/.orbitsplit-lock": ""}
    return write_study(directory / "study", STRATEGY_SETTINGS + settings, files)


@pytest.mark.parametrize("name", OPTIONAL_PATHS)
def test_omitted_file_does_not_seem_absent(tmp_path, name):
    header = OPTIONAL_FILE.format(expression=OPTIONAL_PATHS[name])
    study = write_header(write_files(tmp_path, {name: "pretrained"}), header)
    with pytest.raises(InputError, match=rf"reads {tmp_path / name}, .*files\.external"):
        run_study(study)
    external_path = (tmp_path / name).parent if "/" in name else tmp_path / name
    run = run_study(study, overrides={"files.external": [external_path]})
    assert read_artifact_words(run, "used.txt") == ["pretrained"]
    (tmp_path / name).unlink()
    assert read_artifact_words(run_study(study, "other"), "used.txt") == ["default"]


@pytest.mark.parametrize(
    ("text", "expression"),
    [
        ("../my weights/gain.txt", "TEXT"),
        ("[model]\npath = ../my weights/gain.txt\n", "TEXT.split('= ')[1].strip()"),
        ('{"directory": "../my weights", "name": "gain.txt"}', "*json.loads(TEXT).values()"),
        ("", "os.environ['GAIN_PATH']"),
    ],
)
def test_omitted_file_that_a_setting_names_does_not_seem_absent(
    tmp_path, monkeypatch, text, expression
):
    if not text:
        monkeypatch.setenv("GAIN_PATH", "../my weights/gain.txt")
    files = {"my weights/gain.txt": "pretrained", "study/settings.ini": text}
    header = "import json, os\nTEXT = Path('settings.ini').read_text()"
    header += OPTIONAL_FILE.format(expression=f"Path({expression})")
    with pytest.raises(InputError, match=rf"reads {tmp_path}/my weights/gain\.txt"):
        run_study(write_header(write_files(tmp_path, files), header))


def test_files_that_replace_omitted_ones_are_artifacts(tmp_path):
    header = """
        import os, sys
        sys.path.append("../results")
        import msgspec

        if not os.path.exists("../results/c/new.txt"):
            Path("../results/a/python.txt").write_text("1")
            os.system("echo 2 > " + "../results/b/shell.txt")
            os.remove("../results/d/stale.txt")
            Path("../results/c/new.txt").write_text("3")
        """
    names = ("a/python.txt", "b/shell.txt", "c/other.bin", "d/stale.txt")
    write_files(tmp_path / "results", dict.fromkeys(names, "0"))
    assert get_digest(run := run_study(write_header(tmp_path, header)))
    assert read_artifact_words(run, f"_outside{tmp_path}/results/*/*") == ["1", "2", "3"]


def test_project_root_is_found_by_its_marker(tmp_path):
    header = """
        ROOT = next(path for path in Path(__file__).parents if (path / ".git").is_dir())
        assert (ROOT / "study/strategy.py").samefile(__file__)
        """
    assert get_digest(run_study(write_header(write_files(tmp_path, {".git/HEAD": ""}), header)))


def test_newest_file_is_that_of_the_study_in_every_use(tmp_path):
    header = """
        paths = sorted(Path("saved").iterdir(), key=lambda path: (path.stat().st_mtime, path))
        assert [path.read_text() for path in paths] == ["b", "c", "a"]
        """
    study = write_header(tmp_path, header)
    for time_s, name in enumerate("bca", 10**9):
        os.utime(write_files(study / "saved", {name: name}) / name, (time_s, time_s))
    run_study(study)
    study = study.rename(tmp_path / "moved")
    write_files(study / "saved", {"b": "b"})
    assert get_digest(run := extend_study(study))
    assert get_merge_result(verify_run(run)) == "kept"


@pytest.mark.parametrize(
    "expression",
    [
        "str(Path(__file__).parents[1] / 'home' / 'lab')",
        "os.path.join(os.path.dirname(__file__), '..', 'home', 'lab')",
        "str(Path.home() / 'lab')",
        "os.environ['LAB_DIRECTORY']",
    ],
)
def test_optional_module_does_not_seem_absent(tmp_path, monkeypatch, expression):
    header = f"""
        import contextlib, os, sys
        sys.path.insert(0, {expression})
        with contextlib.suppress(ImportError):
            import gains
        """
    monkeypatch.setenv("HOME", str(tmp_path / "home"))
    monkeypatch.setenv("LAB_DIRECTORY", str(write_files(tmp_path / "home/lab", {"gains.py": ""})))
    study = write_header(tmp_path, header)
    if "environ" in expression:
        with pytest.raises(InputError, match=r"lab/gains\.py, .*files\.external"):
            run_study(study)
    else:
        assert "gains.py" in list_input_names(run_study(study))


@pytest.mark.parametrize("name", ["torch", "torch/hub/checkpoints", "huggingface/hub", "clip"])
def test_cache_of_a_library_may_be_a_link_to_another_disk(tmp_path, monkeypatch, name):
    monkeypatch.setenv("HOME", str(tmp_path / "home"))
    (link := tmp_path / "home/.cache" / name).parent.mkdir(parents=True)
    link.symlink_to(write_files(tmp_path / "scratch", {"weights.pt": ""}))
    assert get_digest(run_study(write_header(tmp_path, f"open('{link}/weights.pt').close()")))


def test_stored_input_has_no_more_readers_than_its_source(request):
    directory = Path(tempfile.mkdtemp(dir="/tmp"))  # Only its user can enter a `tmp_path`.
    request.addfinalizer(lambda: shutil.rmtree(directory))
    directory.chmod(0o755)
    study = write_files(write_header(directory, "Path('key.txt').read_text()"), {"key.txt": "key"})
    (study / "key.txt").chmod(0o600)
    store = run_study(study).path / "snapshot/files"
    for path in (study / "key.txt", study / "strategy.py"):
        modes = [stat.S_IMODE(item.stat().st_mode) for item in (path, store / hash_file(path))]
        assert modes[0] == modes[1]


def test_archive_is_written_to_an_absolute_path(tmp_path):
    run_study(write_header(tmp_path, f"import numpy\nnumpy.savez('{tmp_path}/out.npz', [1])"))
    assert np.load(tmp_path / "out.npz")["arr_0"].tolist() == [1]


def test_image_is_written_to_an_absolute_path(tmp_path):
    header = f"""
        import PIL.Image
        from matplotlib.figure import Figure

        pages = [PIL.Image.new("L", (2, 2), value) for value in (3, 7)]
        pages[0].save("{tmp_path}/out.png")
        pages[0].save("{tmp_path}/out.tiff", save_all=True, append_images=pages[1:])
        Figure((1, 2), dpi=10).savefig("{tmp_path}/figure.png")
        """
    assert get_digest(run_study(write_header(tmp_path, header)))
    with PIL.Image.open(tmp_path / "out.png") as image:
        assert image.getpixel((1, 1)) == 3
    with PIL.Image.open(tmp_path / "out.tiff") as image:
        image.seek(1)
        assert image.getpixel((1, 1)) == 7
    with PIL.Image.open(tmp_path / "figure.png") as image:
        assert image.size == (10, 20)


def test_image_is_not_read_from_an_absolute_path(tmp_path):
    PIL.Image.new("L", (2, 2)).save(tmp_path / "mask.png")
    with pytest.raises(InputError, match=r"mask\.png, which is outside"):
        run_study(
            write_header(tmp_path, f"import PIL.Image\nPIL.Image.open('{tmp_path}/mask.png')")
        )


# No string spells the file's name.
COMPUTED_NAME = "chr(113) + str(6 * 7)"


def test_outside_file_with_a_computed_name_does_not_seem_absent(tmp_path):
    study = write_header(tmp_path, f"(Path.cwd().parent / ({COMPUTED_NAME})).exists()")
    assert get_digest(run_study(study, "without"))
    write_files(tmp_path, {"q42": ""})
    with pytest.raises(InputError, match="q42, which is outside"):
        run_study(study)


@pytest.mark.parametrize("statement", ["Path({}).exists()", "try: open({})\nexcept OSError: pass"])
def test_new_file_with_a_computed_name_is_noticed(tmp_path, statement):
    study = write_header(tmp_path, statement.format(COMPUTED_NAME))
    run_study(study)
    assert get_digest(extend_study(write_files(study, {"q43": ""})))
    with pytest.raises(InputError, match="q42, which a factory looks for, is new"):
        extend_study(write_files(study, {"q42": ""}), max_versions=4)
    assert get_digest(extend_study(study, max_versions=4, use_snapshot=True))


def test_changed_external_file_is_noticed(tmp_path):
    path = write_files(tmp_path, {"gain.txt": "1"}) / "gain.txt"
    study = write_header(tmp_path, f"open('{path}').close()", f"files.external = ['{path}']")
    run_study(study)
    path.write_text("2")
    with pytest.raises(InputError, match=r"external file .*gain\.txt has changed"):
        extend_study(study)
    assert get_digest(extend_study(study, use_snapshot=True))


def test_glob_works_beside_very_many_logs(tmp_path):
    study = write_header(
        tmp_path, "assert list(Path().glob('*.py')) and len(list(Path().glob('*.out'))) == 1000"
    )
    run_study(write_files(study, {f"slurm-{index}.out": "" for index in range(MAX_ENTRY_COUNT)}))


def test_changed_file_in_an_external_directory_is_noticed(tmp_path):
    directory = write_files(tmp_path / "features", {"gain.txt": "1"})
    header = f"open('{directory}/gain.txt').close()"
    run_study(study := write_header(tmp_path, header, f"files.external = ['{directory}']"))
    write_files(directory, {"gain.txt": "2"})
    with pytest.raises(InputError, match="has changed"):
        extend_study(study)


def test_stat_can_be_pickled(tmp_path):
    header = "import os, pickle\nassert pickle.loads(pickle.dumps(os.stat)) is os.stat"
    assert get_digest(run_study(write_header(tmp_path, header)))


def test_name_of_an_ancestor_of_the_home_directory_is_no_input(tmp_path):
    """Python is often installed below that directory, and every import would open its placeholder."""
    header = f"OPTIONS = {{{Path.home().parts[1]!r}: '../data'}}"
    run = run_study(write_header(tmp_path, header))
    assert get_digest(run)
    assert f"/{Path.home().parts[1]}/" not in read_snapshot(run.path).omitted


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="no event reports its `stat`")
def test_outside_file_does_not_seem_absent_to_a_subprocess(tmp_path):
    header = (
        f"import subprocess\nsubprocess.run(['test', '-e', Path.cwd().parent / ({COMPUTED_NAME})])"
    )
    with pytest.raises(InputError, match="q42, which is outside"):
        run_study(write_header(write_files(tmp_path, {"q42": ""}), header))


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="only 100 names are recorded")
def test_new_file_is_noticed_after_many_absent_ones(tmp_path):
    study = write_header(tmp_path, "[Path(chr(113) + str(index)).exists() for index in range(101)]")
    run_study(study)
    with pytest.raises(InputError, match="q100, which a factory looks for, is new"):
        extend_study(write_files(study, {"q100": ""}))


def test_creation_or_resolution_of_a_path_is_no_test_for_it(tmp_path):
    header = f"""
        import os

        directory = Path.cwd().parent / ({COMPUTED_NAME})
        (directory / "plot.png").resolve()
        os.makedirs(directory / "figures", exist_ok=True)
        """
    study = write_header(tmp_path, header)
    (tmp_path / "q42").mkdir()
    assert get_digest(run_study(study))

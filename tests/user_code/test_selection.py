"""What a snapshot holds, and what it omits."""

import os
from pathlib import Path

import pytest
from tests.experiment.studies import (
    STRATEGY_SETTINGS,
    TINY_SCENARIO,
    extend_study,
    format_strategy,
    get_digest,
    list_input_names,
    run_study,
    write_files,
    write_study,
)

from orbitsplit import load_scenario, run_job
from orbitsplit.experiment.job.continuation import job_snapshot
from orbitsplit.user_code import imports, selection
from orbitsplit.user_code.capture import capture_snapshot


@pytest.fixture
def study(tmp_path):
    files = {"strategy.py": format_strategy(gain="1")}
    return write_study(tmp_path / "study", STRATEGY_SETTINGS, files)


def write_sparse_files(directory, names, byte_count):
    for name in names:
        (directory / name).parent.mkdir(parents=True, exist_ok=True)
        with (directory / name).open("wb") as stream:
            stream.truncate(byte_count)


def capture_names(study, overrides=()):
    """Return the files and the placeholders under `study`."""
    (store := study.with_name("store")).mkdir(exist_ok=True)
    snapshot = capture_snapshot(load_scenario(study / "scenario.toml", overrides), store, {})
    return [
        {path.removeprefix(f"{study}/") for path in paths if path.startswith(f"{study}/")}
        - {"scenario.toml", "strategy.py"}
        for paths in (snapshot.files, snapshot.omitted)
    ]


def test_hidden_entries_environments_runs_and_exclusions_leave_placeholders(study):
    names = [".env", ".git/HEAD", "env/pyvenv.cfg", "runs/1/.orbitsplit-lock", "__pycache__/a.pyc"]
    write_sparse_files(study, [*names, "a/b.log", "a/b.txt", "a/c/d.txt", "c/d.txt"], 1)
    os.mkfifo(study / "pipe")
    (study / "a/loop").symlink_to(study)
    files, omitted = capture_names(study, {"files.exclude": ["*.log", "a/c/"]})
    assert files == {"a/b.txt", "c/d.txt"}
    assert omitted == {".env", ".git/", "env/", "runs/1/", "a/b.log", "a/c/", "pipe", "a/loop/"}


@pytest.mark.parametrize(
    ("pattern", "byte_count"),
    [
        ("recordings/{index}.wav", 20 << 20),
        ("recordings/site-{site}/{index}.wav", 20 << 20),
        ("recordings/site-{site}/{index}.wav", 0),
        ("{index}.wav", 20 << 20),
    ],
)
def test_recordings_leave_room_for_the_small_files(study, pattern, byte_count):
    names = (pattern.format(index=index, site=index % 100) for index in range(2600))
    write_sparse_files(study, names, byte_count)
    expected = {"labels.csv", "conf/a/b/c.yaml", *(f"noise/{index}.npy" for index in range(300))}
    write_sparse_files(study, expected, 1000)
    files, omitted = capture_names(study)
    assert expected <= files and omitted
    assert len(files | omitted) <= selection.MAX_ENTRY_COUNT
    assert sum((study / name).stat().st_size for name in files) <= selection.MAX_BYTE_COUNT


def test_size_limit_spares_what_the_code_or_an_argument_names(study, monkeypatch):
    monkeypatch.setattr(selection, "MAX_BYTE_COUNT", 5000)
    monkeypatch.setattr(selection, "MAX_QUOTED_BYTE_COUNT", 50_000)
    header = "NAMES = 'weights.pt', 'backbone', 'noise/*.wav', 'recordings', 'labels.csv', '.key'"
    write_files(study, {"strategy.py": format_strategy(header), ".key": ""})
    quoted = {"weights.pt", "backbone/model.bin", "noise/1.wav", "recordings/labels.csv"}
    write_sparse_files(study, [*quoted, "other.pt"], 10_000)
    write_sparse_files(study, ["argument.pt", "recordings/1.wav"], 100_000)
    files, omitted = capture_names(study, {"strategy.arguments.path": study / "argument.pt"})
    assert files == {*quoted, "argument.pt"}
    assert omitted == {"other.pt", "recordings/1.wav", ".key"}


def test_study_with_recordings_a_notebook_and_logs_needs_no_setting(study, tmp_path, monkeypatch):
    (temporary_directory := tmp_path / "tmp").mkdir()
    monkeypatch.setenv("TMPDIR", str(temporary_directory))
    monkeypatch.setattr("tempfile.tempdir", None)
    write_sparse_files(study, (f"recordings/{index}.wav" for index in range(50)), 10**9)
    write_files(study, {os.fsdecode(b"caf\xe9.txt"): "", "notes.txt": "private notes"})

    def edit_files(jobs=()):
        for name in ("analysis.ipynb", "slurm-1.out"):
            with (study / name).open("a") as stream:
                stream.write("line\n")

    edit_files()
    run_study(study, progress_callback=edit_files)
    write_files(study, {"slurm-2.out": "", ".ipynb_checkpoints/strategy-checkpoint.py": ""})
    run = extend_study(study, progress_callback=edit_files)
    assert get_digest(run) and run.verdict.passed
    assert list_input_names(run) == ["strategy.py"]
    paths = filter(Path.is_file, run.path.rglob("*"))
    assert not any(b"private notes" in path.read_bytes() for path in paths)
    assert not list(temporary_directory.glob("orbitsplit-*"))


@pytest.mark.parametrize(
    "statement",
    [
        "sys.path.insert(0, str(Path(__file__).parents[1] / 'shared'))",
        "sys.path.append('../shared')",
        "sys.path.append('{shared}')",
    ],
)
def test_module_in_a_directory_that_the_code_adds_to_the_path(study, tmp_path, statement):
    shared = write_files(tmp_path / "shared", {"gains.py": "GAIN = 2", "unused.py": ""})
    header = f"import sys\n{statement.format(shared=shared)}\nfrom gains import GAIN"
    write_files(study, {"strategy.py": format_strategy(header)})
    assert list_input_names(run_study(study)) == ["gains.py", "strategy.py"]


def test_package_with_omitted_directories_is_imported(study):
    files = {
        "strategy.py": format_strategy("from data.gains import GAIN"),
        "data/gains.py": "GAIN = 2",
    }
    write_files(study, files | {"data/.ipynb_checkpoints/gains.py": "", "data/raw/1.wav": ""})
    assert get_digest(run_study(study, overrides={"files.exclude": ["raw"]}))


def test_job_without_a_factory_takes_no_snapshot(tmp_path, monkeypatch):
    monkeypatch.delattr(job_snapshot, "PrivateDirectory")
    run = run_job(TINY_SCENARIO, tmp_path / "run", process_limit=1, verify=False, report=False)
    assert get_digest(run) and not (run.path / "snapshot").exists()


def test_root_and_home_are_not_taken_as_added_to_the_path(study, tmp_path, monkeypatch):
    monkeypatch.setenv("HOME", str(home := write_files(tmp_path / "a/home", {"gains.py": ""})))
    header = "import gains, sys\nsys.path.append('/'.join(['a', 'b']))"
    write_files(study, {"strategy.py": format_strategy(header)})
    directories, find_module = set(), imports.find_module

    def record_search(name, search_path):
        directories.update(search_path)
        return find_module(name, search_path)

    monkeypatch.setattr(imports, "find_module", record_search)
    capture_names(study)
    assert str(study) in directories and directories.isdisjoint({"/", str(home)})

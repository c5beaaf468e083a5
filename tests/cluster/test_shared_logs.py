"""Files that a worker's code writes, if the worker has the launcher's file system."""

import gzip
import sqlite3
import tarfile

import pytest
from tests.experiment.studies import STRATEGY_SETTINGS, format_strategy, write_study

from orbitsplit.records.opened_files import read_input_digests

DIRECTORIES = ["'{study}'", "'.'", "os.path.dirname(__file__)"]
# Only a worker writes, because the trial round's strategy sees no version 3.
EXISTING_FILES = """
import os, sqlite3
DIRECTORY = Path({directory})
DATABASE = sqlite3.connect(DIRECTORY / "early.db", timeout=600)
ORIGINAL = (DIRECTORY / "read.log").read_text()

def write_logs():
    with DATABASE:
        DATABASE.execute("insert into versions values (3)")
    with open(DIRECTORY / "read.log", "a") as stream:
        stream.write("3")
"""
NEW_FILES = """
import os, sqlite3, torch
DIRECTORY = Path({directory})

def write_logs():
    with open(DIRECTORY / "logs/calls.log", "a") as stream:
        stream.write("3")
    with sqlite3.connect(DIRECTORY / "late.db", timeout=600) as database:
        database.execute("create table if not exists versions (version)")
        database.execute("insert into versions values (3)")
    os.makedirs(DIRECTORY / "states/late", exist_ok=True)
    torch.save(3, DIRECTORY / "states/late/state.pt")
"""
REPLACEMENT = """
import os, sqlite3
PATH = Path({directory}) / "early.db"
ORIGINAL = PATH.read_bytes()

def write_logs():
    PATH.unlink()
    sqlite3.connect(PATH).execute("create table results as select 3")
"""
SUBPROCESS = """
import subprocess, uuid
DIRECTORY = Path({directory})

def write_logs():
    subprocess.run(f"printf 3 > {{DIRECTORY}}/logs/{{uuid.uuid4()}}.log", shell=True, check=True)
"""
ROTATION = """
import subprocess, uuid
DIRECTORY = Path({directory}) / "logs"

def write_logs():
    path = DIRECTORY / uuid.uuid4().hex
    for text in "12":
        with open(path, "a") as stream:
            stream.write(text)
        subprocess.run(["mv", path, path.with_suffix("." + text)], check=True)
        assert not path.exists() and path.with_suffix("." + text).read_text() == text
"""
ARCHIVES = """
import subprocess, uuid
DIRECTORY = Path({directory}) / "logs"

def write_logs():
    (path := DIRECTORY / uuid.uuid4().hex).write_text("3")
    subprocess.run(["tar", "cf", path.with_suffix(".tar"), path])
    subprocess.run(["gzip", "-k", path])
    path.unlink()
"""
CONDITIONAL_HEADER = """
import fcntl, os
PATH = Path({directory}) / "results.csv"
PATH.exists()

def write_logs():
    with open(PATH.with_name("calls.log"), "a") as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)
        with open(PATH, "a" if PATH.exists() else "w") as stream:
            stream.write("3")
        lock.write("3")
"""


def run_sweep(cluster, study, header, directory, seeds):
    header = header.format(directory=directory.format(study=study))
    files = {
        "strategy.py": format_strategy(header, gain="(summary.version != 3 or write_logs() or 1)"),
        "sweep.toml": f'base = "scenario.toml"\ngrid.seed = {seeds}',
        "read.log": "0",
        "logs/notes.txt": "",
    }
    write_study(study, STRATEGY_SETTINGS, files)
    sqlite3.connect(study / "early.db").execute("create table versions (version)")
    arguments = ("sweep", "sweep.toml", "--processes=1", "--output=out")
    assert cluster.start_command(*arguments, "--set=stop.max_versions=3", cwd=study).wait() == 0


def count_rows(path, table):
    return len(sqlite3.connect(path).execute(f"select * from {table}").fetchall())


@pytest.mark.parametrize("directory", DIRECTORIES)
def test_writes_of_all_jobs_reach_existing_files(cluster, tmp_path, directory):
    run_sweep(cluster, study := tmp_path / "study", EXISTING_FILES, directory, [1, 2, 3])
    assert (row_count := count_rows(study / "early.db", "versions")) >= 3
    assert (study / "read.log").read_text() == "0" + "3" * row_count


@pytest.mark.parametrize("directory", DIRECTORIES[1:])
def test_new_files_of_all_jobs_are_kept(cluster, tmp_path, directory):
    run_sweep(cluster, study := tmp_path / "study", NEW_FILES, directory, [1, 2, 3])
    assert (row_count := count_rows(study / "late.db", "versions")) >= 3
    assert (study / "logs/calls.log").read_text() == "3" * row_count
    assert (study / "states/late/state.pt").stat().st_size


@pytest.mark.parametrize("directory", DIRECTORIES[:2])
def test_rows_reach_a_database_that_replaces_a_removed_input(cluster, tmp_path, directory):
    run_sweep(cluster, study := tmp_path / "study", REPLACEMENT, directory, [1])
    assert count_rows(study / "early.db", "results") == 1


@pytest.mark.parametrize("directory", ["'.'", "Path(__file__).parent"])
def test_subprocess_files_exist_when_the_command_returns(cluster, tmp_path, directory):
    run_sweep(cluster, study := tmp_path / "study", SUBPROCESS, directory, [1, 2])
    contents = [path.read_text() for path in study.glob("logs/*.log")]
    assert len(contents) >= 2 and set(contents) == {"3"}
    assert not list(study.rglob("*.recovered-*"))


@pytest.mark.parametrize("directory", ["'.'", "Path(__file__).parent"])
def test_subprocess_renames_the_users_file(cluster, tmp_path, directory):
    run_sweep(cluster, study := tmp_path / "study", ROTATION, directory, [1, 2, 3, 4])
    contents = {(path.suffix, path.read_text()) for path in study.glob("logs/*")}
    assert contents == {(".1", "1"), (".2", "2"), (".txt", "")}


def test_archives_of_a_removed_file_have_its_content(cluster, tmp_path):
    run_sweep(cluster, study := tmp_path / "study", ARCHIVES, "'.'", [1, 2, 3, 4])
    paths = list(study.glob("logs/*.tar"))
    assert len(paths) >= 4
    for path in paths:
        with tarfile.open(path) as archive:
            assert archive.extractfile(f"logs/{path.stem}").read() == b"3"
        assert gzip.decompress(path.with_suffix(".gz").read_bytes()) == b"3"
    assert {path.suffix for path in study.glob("logs/*")} == {".tar", ".gz", ".txt"}


def test_subprocess_files_of_a_spread_job_are_kept(cluster, tmp_path):
    gain = "(summary.version != 3 or write_logs() or 1)"
    header = SUBPROCESS.format(directory="'.'")
    files = {"strategy.py": format_strategy(header, gain), "logs/notes.txt": ""}
    study = write_study(tmp_path / "study", STRATEGY_SETTINGS, files)
    arguments = ("run", "scenario.toml", "--output=out", "--no-verify", "--set=stop.max_versions=3")
    assert cluster.start_command(*arguments, placement="spread", cwd=study).wait() == 0
    assert {path.read_text() for path in study.glob("logs/*.log")} == {"3"}


def test_file_that_another_worker_has_created_is_not_truncated(cluster, tmp_path):
    run_sweep(cluster, study := tmp_path / "study", CONDITIONAL_HEADER, "'.'", [1, 2, 3, 4])
    assert (study / "results.csv").read_text() == (study / "calls.log").read_text()


def test_root_on_the_launcher_reads_a_cache_that_a_pool_has_written(cluster, tmp_path):
    source = f"""
        import os, select
        from pathlib import Path
        DIRECTORY = Path("{tmp_path}/caches")

        class Algorithm:
            def correct_change(self, change, context):
                if context.base_version and "dask-scratch-space" in __file__:
                    (DIRECTORY / str(context.base_version)).write_text("")
                elif context.base_version and not os.listdir(DIRECTORY):
                    select.select([], [], [], 1)  # The job must last until a pool has joined.
                return change
        """
    header = f"DIRECTORY = Path('{tmp_path}/caches')"
    gain = "len([path.read_text() for path in DIRECTORY.iterdir()] * 0 + [1])"
    files = {"algorithm.py": source, "strategy.py": format_strategy(header, gain)}
    settings = STRATEGY_SETTINGS + 'training.algorithm_factory = "algorithm.py:Algorithm"\n'
    (tmp_path / "caches").mkdir()
    study = write_study(tmp_path / "study", settings, files)
    arguments = ("run", "scenario.toml", "--processes=3", "--output=out")
    assert cluster.start_command(*arguments, "--set=stop.max_versions=20", cwd=study).wait() == 0
    assert "caches" in str(read_input_digests(study / "out"))

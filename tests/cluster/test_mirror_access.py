"""Which files the launcher sends, and how a worker without its file system finds them."""

import subprocess
import sys
import textwrap

import msgspec
import pytest
from tests.experiment.studies import write_files

from orbitsplit.experiment.cluster import file_server
from orbitsplit.scenario.file_requests import FileRequest
from orbitsplit.scenario.mirror import Mirror

# `ROOT` exists only in the mirror. The requests are recorded, and get no files.
PROGRAM = """
import bz2, glob, os, pathlib, sys, tarfile, tempfile
import numpy as np
from orbitsplit.experiment import tasks
from orbitsplit.experiment.executor import Task
from orbitsplit.scenario import mirror

DIRECTORY, REQUESTS = pathlib.Path(sys.argv[1]), []
ROOT = DIRECTORY / "launcher"
mirror.wait_for_reply = lambda request, directory: REQUESTS.append(request)
namespace = globals() | {"__name__": mirror.MODULE_PREFIX}
tasks.save_verdict = lambda directory: exec(sys.argv[2], namespace)
task = Task(kind="verify", directory=str(DIRECTORY), cache_directory="", hang_timeout_s=60)
tasks._dispatch_task(task, None, None)
"""
SOURCES = {
    "native_reader": """
        import sqlite3
        sqlite3.connect(f"{DIRECTORY}/mirror{ROOT}/gains.db").execute("create table gains (gain)")
        assert sqlite3.connect(ROOT / "gains.db").execute("select * from gains").fetchall() == []
        """,
    "listing": """
        expected = [ROOT / "gain.txt", ROOT / "site", ROOT / "site/notes.txt"]
        assert sorted(os.listdir(ROOT)) == ["gain.txt", "site"]
        assert sorted(ROOT.iterdir()) == expected[:2]
        assert sorted(ROOT.rglob("*")) == expected
        assert glob.glob(f"{ROOT}/*/*.txt") == [str(expected[2])]
        assert [item[0] for item in os.walk(ROOT)] == [str(ROOT), str(expected[1])]
        assert ("listing", [str(ROOT)]) in [(item.kind, item.paths) for item in REQUESTS]
        """,
    "entry_paths": """
        with os.scandir(ROOT / "site") as entries:
            assert [(item.path, item.is_file()) for item in entries] == [
                (f"{ROOT}/site/notes.txt", True)
            ]
        """,
    "bound_open": """
        assert np.loadtxt(ROOT / "gain.txt") == 2
        bz2.open(ROOT / "gain.txt").close()
        tarfile.bltn_open(ROOT / "gain.txt").close()
        """,
    "replaced_file": """
        os.utime(f"{DIRECTORY}/mirror{ROOT}/gain.txt", (2, 2))  # as that of a requested file
        os.mkdir(ROOT)
        os.system(f"cd {ROOT}; echo -n 2 > gain.txt; echo -n 3 > new.txt")
        os.replace(ROOT / "new.txt", ROOT / "gain.txt")
        assert (ROOT / "gain.txt").read_text() == "3"
        """,
    "temporary_files": """
        tempfile.gettempdir()
        REQUESTS.clear()
        with tempfile.TemporaryDirectory() as directory:
            assert not os.path.exists(f"{directory}/absent") and not os.listdir(directory)
        assert not REQUESTS
        """,
}


@pytest.mark.parametrize("kind", SOURCES)
def test_workers_verification_uses_the_launchers_absolute_paths(tmp_path, kind):
    write_files(tmp_path / f"mirror{tmp_path}/launcher", {"gain.txt": "2", "site/notes.txt": ""})
    mirror = Mirror("mirror", str(tmp_path), [], {}, [])
    (tmp_path / ".mirror.json").write_bytes(msgspec.json.encode(mirror))
    source = textwrap.dedent(SOURCES[kind])
    subprocess.run([sys.executable, "-c", PROGRAM, tmp_path, source], check=True)


def list_sent_names(kind, paths, code_directories):
    request = FileRequest(kind, "/mirror", list(map(str, paths)), [])
    entries = file_server.read_entries(request, 0, code_directories)
    return sorted(entry.path.rpartition("/")[2] for entry in entries)


def test_launcher_sends_no_configuration_file(tmp_path, monkeypatch):
    names = ["study/a.txt", "data/b.txt", ".private/c.py", ".settings", ".config/dask/d.txt"]
    monkeypatch.setenv("HOME", str(home := write_files(tmp_path, dict.fromkeys(names, ""))))
    (home / "data/link").symlink_to(home / ".private")
    others = ["study/../.settings", "data/link/c.py"]
    paths = [*(home / name for name in names + others), f"/{home}/.settings"]
    assert list_sent_names("file", paths, [home / "study"]) == ["a.txt", "b.txt"]
    assert list_sent_names("file", paths, [home]) == ["a.txt", "b.txt", "c.py"]  # by its own link
    assert list_sent_names("module", [home], [home / "study"]) == []
    assert list_sent_names("listing", [home / ".private"], [home / "study"]) == []
    assert list_sent_names("file", paths[2:3], [home / ".private"]) == ["c.py"]


def test_launcher_sends_nothing_for_jobs_without_factories(tmp_path):
    assert list_sent_names("file", [write_files(tmp_path, {"a.txt": ""}) / "a.txt"], []) == []

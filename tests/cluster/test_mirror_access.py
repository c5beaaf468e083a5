"""Which files the launcher sends, and how a worker without its file system finds them."""

import shutil
import subprocess
import sys
import textwrap
from unittest import mock

import msgspec
import pytest
from tests.experiment.studies import write_files

from orbitsplit.experiment.cluster import file_server
from orbitsplit.experiment.cluster.session import Session, remove_orphaned_sessions
from orbitsplit.user_code.file_requests import FileRequest
from orbitsplit.user_code.mirror import Mirror

# `ROOT` exists only in the mirror. The requests are recorded, and get no files.
PROGRAM = """
import bz2, glob, os, pathlib, subprocess, sys, tarfile, tempfile
import numpy as np
from orbitsplit.experiment import tasks
from orbitsplit.experiment.executor import Task
from orbitsplit.user_code import mirror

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


# Each runs in the mirror's working directory, and has the files that it must leave in the own one.
WRITERS = {
    "exclusive": ("open('a', 'x').write('1')", {"a": "1"}),
    "replaced": ("open('a', 'w').write('1'); os.replace('a', 'b')", {"b": "1"}),
    "rotated": (
        "open('a', 'a').write('1'); os.rename('a', 'b'); open('a', 'a').write('2')",
        {"a": "2", "b": "1"},
    ),
    "temporary": (
        "file, name = tempfile.mkstemp(dir='.'); os.write(file, b'1'); os.replace(name, 'a')",
        {"a": "1"},
    ),
    "moved_in": ("(DIRECTORY / 'a').write_text('1'); os.rename(DIRECTORY / 'a', 'b')", {"b": "1"}),
    "moved_out": ("open('a', 'w').write('1'); os.rename('a', DIRECTORY / 'own/b')", {"b": "1"}),
    "removed": ("open('a', 'w').write('1'); os.remove('a')", {}),
    "removed_tree": (
        "import shutil; os.makedirs('a/b'); open('a/b/c', 'w'); shutil.rmtree('a')",
        {},
    ),
    "renamed_directory": (
        """
        for name in "12":
            os.mkdir("staged")
            pathlib.Path("staged/a").write_text(name)
            os.rename("staged", name)
        assert open("1/a").read() == "1"
        """,
        {"1/a": "1", "2/a": "2"},
    ),
    "in_memory": ("import sqlite3; sqlite3.connect(':memory:'); assert not os.listdir()", {}),
    "subprocess": ("os.system('printf 1 > a')", {"a": "1"}),
    "subprocess_directory": ("os.system('mkdir a; printf 1 > a/b')", {"a/b": "1"}),
    "subprocess_conflict": (
        "os.system(f'printf 1 > a; cd {DIRECTORY}/own; printf 2 > a')",
        {"a": "2", "a.recovered-6b86b273": "1"},
    ),
    "directory_moved_out": (
        """
        import shutil
        for name in "112":
            shutil.rmtree(DIRECTORY / "own" / name, ignore_errors=True)
            os.mkdir("staged")
            pathlib.Path("staged/a").write_text(name)
            os.rename("staged", DIRECTORY / "own" / name)
        """,
        {"1/a": "1", "2/a": "2"},
    ),
    "directory_moved_in": (
        """
        os.system(f"cd {DIRECTORY}/own; mkdir results; printf 1 > results/a")
        os.rename(DIRECTORY / "own/results", "archive")
        assert open("archive/a").read() == "1" and os.access(DIRECTORY / "own/archive/a", os.F_OK)
        """,
        {"archive/a": "1"},
    ),
    "file_of_another_worker": (
        """
        assert not os.path.exists("a")
        os.system(f"cd {DIRECTORY}/own; printf 1 > a")
        mirror.is_written_path = lambda directory, path: True
        open("a", "a" if os.path.exists("a") else "w").write("2")
        """,
        {"a": "12"},
    ),
    "update_of_another_worker": (
        """
        os.system(f"printf 1 > a; touch -d @2 a; cd {DIRECTORY}/own; printf 12 > a")
        mirror.is_written_path = lambda directory, path: not mirror.is_user_call(sys._getframe(1))
        text = open("a").read()
        open("a", "w").write(text + "3")
        """,
        {"a": "123"},
    ),
    "rotated_by_subprocess": (
        "open('a', 'w').write('1'); os.system('mv a b'); open('a', 'w').write('2')",
        {"a": "2", "b": "1"},
    ),
    "rotated_twice_by_subprocess": (
        """
        for text in "123":
            open("a", "a").write(text)
            subprocess.run("mv c d; mv b c; mv a b", shell=True)
        assert not os.path.exists("a") and open("c").read() == "2"
        """,
        {"b": "3", "c": "2", "d": "1"},
    ),
    "rotated_by_library": (
        """
        import ctypes
        for name in "12":
            assert not os.path.exists("a")
            open("a", "w").write(name)
            ctypes.CDLL(None).rename(b"a", name.encode())
        """,
        {"1": "1", "2": "2"},
    ),
    "directory_renamed_by_subprocess": (
        """
        for name in "12":
            os.mkdir("staged")
            open("staged/a", "w").write(name)
            subprocess.run(["mv", "staged", name])
        """,
        {"1/a": "1", "2/a": "2"},
    ),
    "moved_out_by_subprocess": (
        """
        os.mkdir(DIRECTORY / "own/archive")
        for text, target in (("1", "archive"), ("2", "b")):
            open("a.log", "w").write(text)
            os.system(f"mv *.log {DIRECTORY}/own/{target}")
        """,
        {"archive/a.log": "1", "b": "2"},
    ),
    "copied_by_subprocess": (
        "open('a', 'w').write('1'); os.system('cp -a a b'); open('a', 'w').write('2')",
        {"a": "2", "b": "1"},
    ),
    "open_file_renamed_by_subprocess": (
        "stream = open('a', 'w'); os.system('mv a b'); stream.write('1'); stream.close()",
        {"b": "1"},
    ),
    "archived_by_tarfile": (
        """
        open("a", "w").write("1")
        with tarfile.open("a.tar", "w") as archive:
            archive.add("a")
        os.remove("a")
        open("b", "w").write(str(tarfile.open("a.tar").getmember("a").size))
        os.remove("a.tar")
        """,
        {"b": "1"},
    ),
    "copied_by_copytree": (  # as in `shutil.move` to another file system
        """
        import shutil
        os.mkdir("staged")
        open("staged/a", "w").write("1")
        shutil.copytree("staged", DIRECTORY / "own/results", symlinks=True)
        shutil.rmtree("staged")
        """,
        {"results/a": "1"},
    ),
    "published_by_hard_link": (
        "open('a', 'w').write('1'); os.link('a', 'b'); os.remove('a')",
        {"b": "1"},
    ),
}
ARCHIVER = "subprocess.run([sys.executable, '-m', 'tarfile', '-c', 'a.tar', 'a'], check=True)"
OPEN_BUG = pytest.mark.xfail(strict=True, reason="a subprocess sees only the link")


def run_in_mirror(directory, working_directory, source, written_paths=(), links=()):
    mirror = Mirror("mirror", str(working_directory), [], dict(links), list(written_paths))
    (directory / ".mirror.json").write_bytes(msgspec.json.encode(mirror))
    subprocess.run([sys.executable, "-c", PROGRAM, directory, textwrap.dedent(source)], check=True)


@pytest.mark.parametrize("kind", WRITERS)
def test_write_by_a_relative_path_reaches_the_workers_own_disk(tmp_path, kind):
    source, expected = WRITERS[kind]
    (own_directory := tmp_path / "own").mkdir()
    run_in_mirror(tmp_path, own_directory, source)
    session = Session(tmp_path / "scratch")
    (session.directory / "inputs").mkdir()
    for path in tmp_path.glob("mirror*"):
        path.rename(session.directory / "inputs" / path.name)
    session.serve_tasks(lambda: False)
    paths = [path for path in own_directory.rglob("*") if not path.is_dir()]
    assert {str(path.relative_to(own_directory)): path.read_text() for path in paths} == expected
    assert not any(path.is_symlink() for path in paths)


@pytest.mark.parametrize(("command", "expected"), [("rm a", "3"), ("mv b a", "23")])
def test_file_that_a_subprocess_removes_gets_another_name(tmp_path, command, expected):
    (own := tmp_path / "own").mkdir()
    source = f"""
        open("a", "w").write("1"), open("b", "w").write("2")
        os.system({command!r})
        open("a", "a").write("3")
        """
    run_in_mirror(tmp_path, own, source)
    assert (own / "a").read_text() == expected
    assert [path.read_text() for path in own.glob("a.removed-*")] == ["1"]


@OPEN_BUG
@pytest.mark.parametrize(
    "source",
    [
        f"{ARCHIVER}; assert tarfile.open('a.tar').getmember('a').size == 1",
        "os.system('sh -c \"rm a\"'); assert not os.access(DIRECTORY / 'own/a', os.F_OK)",
    ],
)
def test_subprocess_acts_on_the_own_file(tmp_path, source):
    (own := tmp_path / "own").mkdir()
    run_in_mirror(tmp_path, own, f"open('a', 'w').write('1'); {source}")


@pytest.mark.parametrize(
    ("command", "read_command"),
    [
        ("tar cf a.tar a", "tar xOf a.tar"),
        ("sh -c 'tar czf ../a.tgz .'", "tar xOf ../a.tgz"),
        ("gzip -k a", "gzip -dc a.gz"),
        ("bzip2 -k a", "bzip2 -dc a.bz2"),
        ("sed -i s/1/2/ a", "tr 12 21 < {own}/a"),
    ],
)
def test_common_program_follows_the_link(tmp_path, command, read_command):
    if not shutil.which(program := command.split()[0]):
        pytest.skip(f"{program} is not installed")
    (own := tmp_path / "own").mkdir()
    source = f"""
        open("a", "w").write("1")
        subprocess.run({command!r}, shell=True, check=True)
        assert subprocess.check_output(["sh", "-c", {read_command.format(own=own)!r}]) == b"1"
        os.remove("a")
        """
    run_in_mirror(tmp_path, own, source)
    assert not list(own.iterdir())


@pytest.mark.parametrize(
    "statement",
    [
        "os.remove('a')",
        "open('a', 'w')",
        "os.open('a', os.O_WRONLY | os.O_TRUNC)",
        "open('b', 'w'); os.replace('b', 'a')",
        "os.rename('a', 'b'); os.remove('b')",
    ],
)
def test_content_that_an_archiver_has_not_read_is_kept(tmp_path, statement):
    (own := tmp_path / "own").mkdir()
    source = f"open('a', 'w').write('1'); {ARCHIVER}; {statement}; open('a', 'w'); os.remove('a')"
    run_in_mirror(tmp_path, own, source)
    assert [path.read_text() for path in own.glob("*.removed-*")] == ["1"]


@pytest.mark.parametrize(
    "statement",
    [
        "mirror_recovery.remove_with_mirrors(DIRECTORY)",
        # The new file has the removed one's inode number.
        "os.remove('a'); open(DIRECTORY.parent / 'own/a', 'w').write('1')",
    ],
)
def test_file_that_no_subprocess_has_removed_keeps_its_name(tmp_path, statement):
    (own := tmp_path / "own").mkdir()
    (directory := tmp_path / "session").mkdir()
    source = f"""
        from orbitsplit.user_code import mirror_moves, mirror_recovery
        mirror_moves._read_inode = lambda path: int(os.access(path, os.F_OK))
        open("a", "w").write("1")
        with subprocess.Popen(["true", "a"]):
            {statement}
        os._exit(0)
        """
    run_in_mirror(directory, own, source)
    assert [path.name for path in own.iterdir()] == ["a"]


def test_another_jobs_renaming_during_a_commands_exit_is_no_removal(tmp_path):
    (own := tmp_path / "own").mkdir()
    source = """
        import posix
        open("a", "w").write("1"), open("c", "w")
        apply_moves = mirror.mirror_moves.apply_moves
        mirror.mirror_moves.apply_moves = lambda *values: (
            apply_moves(*values), posix.rename("a", "b")
        )
        os.system("cat a; mv c d")
        mirror.mirror_moves.apply_moves = apply_moves
        assert open("b").read() == "1"
        """
    run_in_mirror(tmp_path, own, source)
    assert sorted(path.name for path in own.iterdir()) == ["b", "d"]


@pytest.mark.xfail(strict=True, reason="recovery skips equal content and a sent file's timestamp")
@pytest.mark.parametrize("command", ["printf 1 | tee -a b", "cp -p a* b-$$"])
def test_each_workers_new_file_is_recovered(tmp_path, command):
    write_files(own := tmp_path / "own", {"a": "1"})
    for name in ("session-1", "session-2"):
        write_files(tmp_path / name, {f"mirror{own}/a": "1"})
        run_in_mirror(tmp_path / name, own, f"os.utime('a', (2, 2)); os.system({command!r})")
    remove_orphaned_sessions(tmp_path)
    assert "".join(path.read_text() for path in own.glob("b*")) == "11"


def test_subprocess_does_not_replace_a_file_that_the_code_has_not_seen(tmp_path):
    write_files(own := tmp_path / "own", {"b": "own"})
    source = "open('a', 'w').write('1'); os.system('mv a b'); open('b', 'a').write('2')"
    run_in_mirror(tmp_path, own, source)
    assert [path.read_text() for path in sorted(own.iterdir())] == ["own", "12"]


def test_equal_appends_of_two_workers_subprocesses_are_both_kept(tmp_path):
    (own := tmp_path / "own").mkdir()
    for name in ("session-1", "session-2"):
        (tmp_path / name).mkdir()
        run_in_mirror(tmp_path / name, own, "os.system('printf 1 >> a')")
    remove_orphaned_sessions(tmp_path)
    assert (own / "a").read_text() == "11"


def test_links_are_recovered_from_a_linked_scratch_directory(tmp_path):
    (own := tmp_path / "own").mkdir()
    (directory := tmp_path / "session-1").mkdir()
    (tmp_path / "scratch").symlink_to(tmp_path)
    run_in_mirror(directory, own, "open('a', 'w').write('1'); os.symlink('a', 'latest')")
    remove_orphaned_sessions(tmp_path / "scratch")
    assert {path.name: path.read_text() for path in own.iterdir()} == {"a": "1", "latest": "1"}


def test_move_of_another_jobs_running_subprocess_is_not_applied(tmp_path):
    (own := tmp_path / "own").mkdir()
    source = """
        import ctypes
        open("a", "w"), open("other", "w")
        ctypes.CDLL(None).rename(b"other", b"moving")
        os.system("sh -c 'mv a b'")
        open("a", "w")
        """
    run_in_mirror(tmp_path, own, source)
    assert sorted(path.name for path in own.iterdir()) == ["a", "b", "other"]


def test_link_that_a_subprocess_creates_moves_no_file(tmp_path):
    write_files(own := tmp_path / "own", {"a": "1"})
    source = f"open('c', 'w'); os.system('ln -s {own}/a b; mv c d')"
    run_in_mirror(tmp_path, own, source)
    assert (own / "a").read_text() == "1" and not (own / "b").exists()


def test_directory_moves_into_a_working_directory_that_only_the_launcher_has(tmp_path):
    source = "os.rename(tempfile.mkdtemp(dir=DIRECTORY), 'a'); assert os.path.isdir('a')"
    run_in_mirror(tmp_path, tmp_path / "launcher", source)


def test_killed_workers_files_are_recovered_with_its_session(tmp_path):
    (directory := tmp_path / "session-killed").mkdir()
    source = "os.system('mkdir __pycache__; touch a sent __pycache__/b; touch -d @2 sent')"
    run_in_mirror(directory, tmp_path / "own", source)
    remove_orphaned_sessions(tmp_path)
    assert [path.name for path in tmp_path.rglob("*")] == ["own", "a"]


@pytest.mark.parametrize(
    "source",
    [
        "os.remove('current'); open('current', 'w').write('2')",
        "open('staged', 'w').write('2'); os.replace('staged', 'current')",
        "os.rename('current', 'former'); open('current', 'w').write('2')",
    ],
)
def test_replacing_a_symbolic_link_keeps_its_target(tmp_path, source):
    own = tmp_path / "own"
    write_files(tmp_path, {"own/original": "1", f"mirror{own}/original": "1"})
    (own / "current").symlink_to("original")
    links = {f"{own}/current": f"{own}/original"}
    run_in_mirror(tmp_path, own, f"os.utime('original', (2, 2)); {source}", links=links)
    assert [(own / name).read_text() for name in ("original", "current")] == ["1", "2"]


def test_parent_of_a_linked_directory_is_that_of_its_target(tmp_path):
    own = tmp_path / "own"
    names = ["a", "data/a", "data/site/b"]
    write_files(own, dict.fromkeys(names, "1"))
    write_files(tmp_path / f"mirror{own}", dict.fromkeys(names, "1"))
    source = "os.system('touch -d @2 a data/a'); os.remove('link/../a')"
    run_in_mirror(tmp_path, own, source, links={f"{own}/link": f"{own}/data/site"})
    assert (own / "a").exists() and not (own / "data/a").exists()


def test_workers_own_file_that_the_code_found_absent_is_not_truncated(tmp_path):
    write_files(tmp_path, {"own/a": "1"})
    source = """
        mirror._start_ns = 2**62  # The own file is older than the task.
        mode = "a" if os.path.exists("a") else "w"
        mirror.is_written_path = lambda directory, path: True  # by a worker with another disk
        open("a", mode).write("2")
        """
    run_in_mirror(tmp_path, tmp_path / "own", source)
    assert (tmp_path / "own/a").read_text() == "1"


def test_written_file_is_read_from_the_workers_own_disk(tmp_path):
    write_files(tmp_path, {"own/a": "1"})
    source = "assert open('a').read() == '1'"
    run_in_mirror(tmp_path, tmp_path / "own", source, [f"{tmp_path}/own/a"])


def test_each_question_about_a_write_gets_a_new_reply(tmp_path):
    source = "[mirror.fetch_write_status('/a') for _ in '12']; assert REQUESTS[-1] != REQUESTS[-2]"
    run_in_mirror(tmp_path, tmp_path, source)


def test_workers_own_file_with_other_content_is_neither_written_nor_removed(tmp_path):
    write_files(tmp_path, {"own/a": "own", f"mirror{tmp_path}/own/a": "sent"})
    source = """
        os.utime("a", (2, 2))  # as that of a sent file
        open("a", "a").write("1")
        assert open("a").read() == "sent1"
        os.remove("a")
        """
    run_in_mirror(tmp_path, tmp_path / "own", source)
    assert (tmp_path / "own/a").read_text() == "own"


@pytest.mark.parametrize("kind", SOURCES)
def test_workers_verification_uses_the_launchers_absolute_paths(tmp_path, kind):
    write_files(tmp_path / f"mirror{tmp_path}/launcher", {"gain.txt": "2", "site/notes.txt": ""})
    run_in_mirror(tmp_path, tmp_path, SOURCES[kind])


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


def test_launcher_answers_only_the_workers_of_its_command(monkeypatch):
    monkeypatch.setattr(file_server, "threading", threads := mock.Mock())
    workers = mock.Mock(session_id="own", machines={"member": None})
    file_server.FileServer(workers, mock.Mock())
    receive_request = workers.subscribe_topic.call_args.args[1]
    content = msgspec.msgpack.encode(FileRequest("file", "/mirror", [], []))
    for session_id, worker in (("other", "member"), ("own", "excluded"), ("own", "member")):
        receive_request((0, (session_id, worker, session_id, content)))
    answered = [call.kwargs["args"][:2] for call in threads.Thread.call_args_list]
    assert answered == [("member", "own")]

"""A result is installed once, wherever an installer is killed or paused."""

import contextlib
import itertools
import os
import shutil
from pathlib import Path

import pytest
from tests.experiment.studies import write_files

from orbitsplit.experiment.job.transfer.result_staging import _copy_result
from orbitsplit.experiment.sweep import replacement
from orbitsplit.experiment.sweep.joining import results
from orbitsplit.experiment.sweep.joining.former_leases import close_former_journal
from orbitsplit.experiment.sweep.log.entries import Published
from orbitsplit.experiment.sweep.log.state import Lease
from orbitsplit.records.layout import CHECKPOINT_REQUEST_FILE

USER_FILES = {"notes.txt": "mine", "versions/plot.png": "mine", "artifacts/2/vm/later.txt": "mine"}
RENAME = os.rename


class KillError(Exception):
    pass


def stage_result(sweep_directory, epoch, text):
    names = ("summary.json", "inputs.json", "versions/000001.json", "artifacts/1/vm/log.txt")
    files = dict.fromkeys(names, text)
    source = write_files(sweep_directory / f"local-{epoch}", files)
    directory = results.create_epoch_directory(sweep_directory, Lease("job", "a", epoch))
    _copy_result(source, directory / "result")
    return Published("a", "job", epoch), files


def finish_installation(sweep_directory, result):
    results.install_result(sweep_directory, result)
    results.remove_staged_results(sweep_directory, result)


def read_files(directory):
    paths = filter(Path.is_file, directory.rglob("*"))
    return {str(path.relative_to(directory)): path.read_text() for path in paths}


@pytest.mark.parametrize("has_former_job", [False, True])
@pytest.mark.parametrize("is_killed", [False, True])
def test_installer_may_stop_before_any_rename(tmp_path, monkeypatch, has_former_job, is_killed):
    """Meanwhile another completes its installation, and that of a later result."""
    user_files = USER_FILES if has_former_job else {}

    def stop_at_rename(directory, index):
        for name in (".orbitsplit-leases", "jobs"):
            (directory / name).mkdir(parents=True)
        if has_former_job:
            write_files(directory / "jobs/job", {"versions/000009.json": "old", **user_files})
        first, first_files = stage_result(directory, 1, "first")
        counter, expected = itertools.count(), []

        def rename_late(source, target):
            if next(counter) == index:
                finish_installation(directory, first)
                assert read_files(directory / "jobs/job") == first_files | user_files
                second, second_files = stage_result(directory, 2, "second")
                finish_installation(directory, second)
                expected.append(second_files)
                if is_killed:
                    raise KillError
            RENAME(source, target)

        for name in ("rename", "replace"):
            monkeypatch.setattr(os, name, rename_late)
        try:
            finish_installation(directory, first)
        except KillError:
            finish_installation(directory, first)
        assert read_files(directory / "jobs/job") == [first_files, *expected][-1] | user_files
        assert read_files(directory / ".orbitsplit-leases") == {}
        assert not list(directory.glob("installing.*"))
        return bool(expected)

    is_stopped = (stop_at_rename(tmp_path / str(index), index) for index in itertools.count())
    assert sum(itertools.takewhile(bool, is_stopped)) >= (8 if has_former_job else 2)


def test_leases_can_be_deleted_after_a_kill_at_any_rename(tmp_path, monkeypatch):
    def kill_at_rename(directory, index):
        former_files = {"summary.json": "old", "versions/000009.json": "old"}
        write_files(directory / "jobs/job", former_files | USER_FILES)
        (directory / ".orbitsplit-leases").mkdir()
        result, files = stage_result(directory, 1, "new")
        counter = itertools.count()

        def rename_or_kill(source, target):
            if next(counter) == index:
                raise KillError
            RENAME(source, target)

        with monkeypatch.context() as patch, contextlib.suppress(KillError):
            for name in ("rename", "replace"):
                patch.setattr(os, name, rename_or_kill)
            finish_installation(directory, result)
        shutil.rmtree(directory / ".orbitsplit-leases")
        replacement.finish_replacements(directory)
        assert read_files(directory / "jobs/job") in (former_files | USER_FILES, files | USER_FILES)
        return next(counter) > index

    is_killed = (kill_at_rename(tmp_path / str(index), index) for index in itertools.count())
    assert sum(itertools.takewhile(bool, is_killed)) >= 8


def test_installation_that_format_5_began_is_completed(tmp_path):
    (tmp_path / "jobs").mkdir()
    entry = '{"entry": "published", "command_id": "a", "job_name": "job", "epoch": 1}'
    leases = write_files(tmp_path / ".orbitsplit-leases", {"journal/000000002.json": entry})
    directory, files = leases / "jobs/job/000000001-a", {"summary.json": "new"}
    write_files(directory / "previous", {".replaced": "", "summary.json": "old", "a.txt": "mine"})
    write_files(directory / "result", files | {"b.txt": "mine"})
    close_former_journal(tmp_path)
    assert read_files(leases) == {}
    assert read_files(tmp_path / "jobs/job") == files | {"a.txt": "mine", "b.txt": "mine"}


def test_target_of_a_linked_job_is_not_deleted(tmp_path):
    files = {"summary.json": "old", "notes.txt": "mine"}
    for name in (".orbitsplit-leases", "jobs"):
        (tmp_path / name).mkdir()
    (tmp_path / "jobs/job").symlink_to(write_files(tmp_path / "elsewhere", files))
    result, new_files = stage_result(tmp_path, 1, "new")
    finish_installation(tmp_path, result)
    assert read_files(tmp_path / "elsewhere") == files
    assert read_files(tmp_path / "jobs/job") == new_files


def test_user_files_stay_in_the_target_of_a_linked_subdirectory(tmp_path):
    """A `rename` cannot take them from another disk."""
    files = {"000009.json": "old", "plot.png": "mine"}
    (tmp_path / ".orbitsplit-leases").mkdir()
    write_files(tmp_path / "jobs/job", {"notes.txt": "mine"})
    (tmp_path / "jobs/job/versions").symlink_to(write_files(tmp_path / "elsewhere", files))
    result, new_files = stage_result(tmp_path, 1, "new")
    finish_installation(tmp_path, result)
    assert read_files(tmp_path / "elsewhere") == files
    assert read_files(tmp_path / "jobs/job") == new_files | {"notes.txt": "mine"}


def test_extension_keeps_any_artifact(tmp_path):
    """One is named like a temporary file, and the user has added a link without a target."""
    (tmp_path / ".orbitsplit-leases").mkdir()
    job_directory = write_files(tmp_path / "jobs/job", {"artifacts/1/vm/log.txt": "first"})
    (job_directory / "artifacts/best").symlink_to("absent")
    results.fetch_job(job_directory, tmp_path / "local")
    write_files(tmp_path / "local", {"artifacts/2/vm/.state.tmp": "second"})
    (tmp_path / "local" / CHECKPOINT_REQUEST_FILE).touch()
    directory = results.create_epoch_directory(tmp_path, Lease("job", "a", 1))
    _copy_result(tmp_path / "local", directory / "result")
    finish_installation(tmp_path, Published("a", "job", 1))
    assert read_files(job_directory) == {
        "artifacts/1/vm/log.txt": "first",
        "artifacts/2/vm/.state.tmp": "second",
    }
    assert (job_directory / "artifacts/best").readlink() == Path("absent")


def test_extension_keeps_the_users_edit_of_an_earlier_artifact(tmp_path):
    (tmp_path / ".orbitsplit-leases").mkdir()
    names = ("artifacts/1/vm/log.txt", "superseded/1/notes.txt")
    job_directory = write_files(tmp_path / "jobs/job", dict.fromkeys(names, "first"))
    for name in names:
        os.utime(job_directory / name, (0, 0))
    results.fetch_job(job_directory, tmp_path / "local")
    for name in names:  # as an editor saves it, while the extension runs
        (job_directory / name).unlink()
        (job_directory / name).write_text("edited")
    directory = results.create_epoch_directory(tmp_path, Lease("job", "a", 1))
    _copy_result(tmp_path / "local", directory / "result")
    finish_installation(tmp_path, Published("a", "job", 1))
    assert read_files(job_directory) == dict.fromkeys(names, "edited")


@pytest.mark.parametrize("name", ["versions", "artifacts", "artifacts/1"])
@pytest.mark.parametrize("is_link", [False, True])
def test_no_entry_displaces_a_directory_of_the_result(tmp_path, name, is_link):
    """The link's target is on a disk that the installer has not mounted."""
    (tmp_path / ".orbitsplit-leases").mkdir()
    job_directory = write_files(tmp_path / "jobs/job", {name: "mine"})
    if is_link:
        (job_directory / name).unlink()
        (job_directory / name).symlink_to(tmp_path / "unmounted")
    result, files = stage_result(tmp_path, 1, "new")
    finish_installation(tmp_path, result)
    (renamed_path,) = job_directory.glob(f"{name}.*")
    write_files(tmp_path, {"unmounted": "mine"})
    assert read_files(job_directory) == files | {f"{name}{renamed_path.suffix}": "mine"}

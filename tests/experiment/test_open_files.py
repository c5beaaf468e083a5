"""On NFS, a deleted file keeps a hidden name while it is open, so its directory cannot be removed."""

import errno
import os

import pytest
from tests.experiment.studies import write_files

from orbitsplit import InputError
from orbitsplit.experiment.job import output_directory
from orbitsplit.experiment.job.continuation import backup


def test_open_log_does_not_fail_the_end_of_a_replay(tmp_path, monkeypatch):
    def unlink_unless_open(path, *, dir_fd=None, unlink=os.unlink):
        if os.path.basename(path) == "events.log":
            raise OSError(errno.EBUSY, os.strerror(errno.EBUSY), path)
        unlink(path, dir_fd=dir_fd)

    write_files(tmp_path, {"events.log": "0"})
    with monkeypatch.context() as patch:
        patch.setattr(os, "unlink", unlink_unless_open)
        for text in "12":
            backup.create_backup(tmp_path)
            write_files(tmp_path, {"events.log": text})
            backup.commit_backup(tmp_path, [])
            assert not (tmp_path / "before-replay").exists()
    backup.create_backup(tmp_path)
    backup.restore_backup(tmp_path)
    assert {path.name: path.read_text() for path in tmp_path.iterdir()} == {"events.log": "2"}


def test_refusal_removes_a_new_directory_after_its_lock_is_closed(tmp_path, monkeypatch):
    directory = tmp_path / "runs/first"

    def remove_unless_open(path, rmdir=os.rmdir, **options):
        links = (os.path.realpath(f"/proc/self/fd/{name}") for name in os.listdir("/proc/self/fd"))
        if any(link.startswith(f"{path}/") for link in links):
            raise OSError(errno.ENOTEMPTY, os.strerror(errno.ENOTEMPTY), path)
        rmdir(path, **options)

    monkeypatch.setattr(os, "rmdir", remove_unless_open)
    with (
        pytest.raises(InputError, match="invalid"),
        output_directory.open_output_directory(directory, lambda _: False, ""),
    ):
        raise InputError("invalid")
    assert not directory.parent.exists()

"""A directory as a store, and as the content of a manifest."""

import os

import pytest

from orbitsplit.errors import InputError
from orbitsplit.experiment.store import (
    DamagedObjectError,
    DirectoryStore,
    Manifest,
    MemoryStore,
    StoreUnavailableError,
    download_directory,
    prepare_store,
    read_manifest,
    require_trusted_directory,
    upload,
    upload_directory,
)
from orbitsplit.experiment.store.manifest import FileEntry, encode_manifest
from orbitsplit.records.permissions import Access


@pytest.mark.parametrize("is_mount_point", [False, True])
def test_unmounted_store_is_unavailable_and_stays_empty(tmp_path, is_mount_point):
    prepare_store(store := DirectoryStore(tmp_path / "store"))
    store.create_object("log/1", b"1")
    store.directory.rename(tmp_path / "unmounted")
    if is_mount_point:
        store.directory.mkdir()
    calls = [
        lambda: store.read_object("log/1"),
        lambda: store.list_keys("log/"),
        lambda: store.create_object("log/1", b"2"),
        lambda: store.delete_object("log/1"),
    ]
    for call in calls:
        with pytest.raises(StoreUnavailableError):
            call()
    assert list(tmp_path.glob("store/*")) == []


def test_repeated_link_of_nfs_is_a_success(tmp_path, monkeypatch):
    link_file = os.link
    monkeypatch.setattr(os, "link", lambda *paths: link_file(*paths) or link_file(*paths))
    assert DirectoryStore(tmp_path).create_object("log/1", b"1")


def test_directory_that_anyone_can_replace_is_refused(tmp_path):
    (parent := tmp_path / "parent").mkdir()
    parent.chmod(0o1777)
    require_trusted_directory(parent / "absent")
    with pytest.raises(InputError, match="any user can"):
        require_trusted_directory(parent)
    parent.chmod(0o777)
    (tmp_path / "link").symlink_to(parent / "absent")
    for path in (parent / "absent", tmp_path / "link"):
        with pytest.raises(InputError, match="any user can"):
            require_trusted_directory(path)


def test_directory_returns_with_its_modes_and_times(store, tmp_path, monkeypatch):
    monkeypatch.setattr(upload, "MAX_PACK_BYTE_COUNT", 2 << 20)
    (source := tmp_path / "source").mkdir()
    (source / "a/empty").mkdir(parents=True)
    contents = {
        "large": os.urandom(5 << 20),
        "a/none": b"",
        "a/x": b"x",
        os.fsdecode(b"\xff"): b"x",
    }
    for name, content in contents.items():
        (source / name).write_bytes(content)
    (source / "a/x").chmod(0o700)
    (source / "link").symlink_to("a/x")
    (source / "dangling").symlink_to("absent")
    upload_directory(store, "private/inputs", source)
    key_count = len(store.list_keys("private/"))
    upload_directory(store, "private/inputs", source)
    assert len(store.list_keys("private/")) == key_count
    download_directory(store, "private/inputs", target := tmp_path / "target")
    names = {str(path.relative_to(target)) for path in target.rglob("*")}
    assert names == {*contents, "a", "a/empty", "link"}
    for name in (*contents, "link"):
        actual, expected = (root / name for root in (target, source))
        assert actual.read_bytes() == expected.read_bytes()
        assert actual.stat().st_mode == expected.stat().st_mode
        assert actual.stat().st_mtime_ns == expected.stat().st_mtime_ns


def test_no_pack_is_more_readable_than_its_files(tmp_path):
    (source := tmp_path / "source").mkdir()
    modes = {"public": 0o644, "group": 0o640, "owner": 0o600}
    for name, mode in modes.items():
        (source / name).write_text("equal")
        (source / name).chmod(mode)
    prepare_store(store := DirectoryStore(tmp_path / "store"))
    upload_directory(store, "jobs/a", source)
    for name, entry in read_manifest(store, "jobs/a").files.items():
        assert (store.directory / entry.extents[0].key).stat().st_mode & 0o777 == modes[name]


@pytest.mark.parametrize("name", ["../outside", "/outside", "a/../../outside", ""])
def test_path_outside_the_directory_is_refused(tmp_path, name):
    manifest = Manifest("", {name: FileEntry(Access(0o644), 0, (), b"")})
    (store := MemoryStore()).create_object("manifest", encode_manifest(manifest))
    with pytest.raises(DamagedObjectError, match="not relative"):
        download_directory(store, "manifest", tmp_path / "job")
    assert list(tmp_path.iterdir()) == []

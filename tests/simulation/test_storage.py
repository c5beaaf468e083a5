import shutil

import pytest

from orbitsplit.backends.storage import (
    DATABASE_NAME,
    MAX_PATH_BYTE_COUNT,
    Database,
    DiskLostError,
    check_path_length,
    list_stored_keys,
    open_for_reading,
)
from orbitsplit.errors import InputError, JobError


def test_commit_is_visible_after_reopening(tmp_path):
    database = Database(tmp_path)
    database.commit({"kept": b"1", "deleted": b"2"}, needs_sync=True)
    database.commit({"deleted": None}, needs_sync=False)
    database.release_descriptors()
    assert (database.read("kept"), database.read("deleted")) == (b"1", None)
    with open_for_reading(tmp_path) as read:
        assert (read("kept"), read("deleted")) == (b"1", None)


def test_write_to_a_deleted_disk_is_not_acknowledged(tmp_path):
    database = Database(tmp_path / "node")
    database.commit({"record": b"1"}, needs_sync=True)
    shutil.rmtree(tmp_path / "node")
    with pytest.raises(DiskLostError):
        database.commit({"record": b"2"}, needs_sync=True)


def test_disk_replaced_by_an_old_copy_is_noticed(tmp_path):
    database = Database(tmp_path / "node")
    database.commit({"record": b"1"}, needs_sync=True)
    shutil.copytree(tmp_path / "node", tmp_path / "old")
    database.commit({"record": b"2"}, needs_sync=True)
    shutil.rmtree(tmp_path / "node")
    shutil.move(tmp_path / "old", tmp_path / "node")
    with pytest.raises(DiskLostError):
        database.read("record")


def test_corrupt_file_boots_as_an_empty_disk(tmp_path):
    (tmp_path / DATABASE_NAME).write_bytes(b"not a database" * 1000)
    database = Database(tmp_path)
    assert database.read("record") is None
    database.commit({"record": b"1"}, needs_sync=True)
    assert database.read("record") == b"1"


@pytest.mark.parametrize(("value", "error_type"), [(object(), JobError), (2**64, OverflowError)])
def test_failed_commit_is_rolled_back_and_erases_nothing(tmp_path, value, error_type):
    database = Database(tmp_path)
    database.commit({"record": b"1"}, needs_sync=True)
    with pytest.raises(error_type):
        database.commit({"record": b"2", "unbindable": value}, needs_sync=True)
    database.compact()
    assert database.read("record") == b"1"


def test_longest_accepted_directory_can_hold_a_database(tmp_path):
    parent = tmp_path.resolve() / ("a" * 200)
    padding_length = MAX_PATH_BYTE_COUNT - len(bytes(parent / "b" / DATABASE_NAME)) + 1
    check_path_length(parent / ("b" * padding_length))
    Database(parent / ("b" * padding_length)).commit({"record": b"1"}, needs_sync=True)
    with pytest.raises(InputError, match="SQLite accepts at most 504"):
        check_path_length(parent / ("b" * (padding_length + 1)))


def write_damaged_disk(directory, original, replacement):
    database = Database(directory)
    database.commit({"first": b"1", "second": b"2"}, needs_sync=True)
    database.release_descriptors()
    path = directory / "node.sqlite"
    path.write_bytes(path.read_bytes().replace(original, replacement))


def test_key_that_is_not_utf8_hides_no_other_key(tmp_path):
    write_damaged_disk(tmp_path, b"first", b"f\xffrst")
    assert "second" in list_stored_keys(tmp_path)
    assert "second" in Database(tmp_path).list_keys()


def test_schema_that_is_not_utf8_boots_as_an_empty_disk(tmp_path):
    write_damaged_disk(tmp_path, b"CREATE TABLE", b"CREATE T\xffBLE")
    assert list_stored_keys(tmp_path) == []
    with open_for_reading(tmp_path) as read:
        assert read("second") is None
    assert Database(tmp_path).list_keys() == []

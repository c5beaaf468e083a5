"""What every kind of store promises."""

import threading
from concurrent.futures import ThreadPoolExecutor

import pytest

from orbitsplit.errors import InputError
from orbitsplit.experiment.store import ObjectNotFoundError, is_prepared, prepare_store


def test_object_never_changes(store):
    assert store.create_object("log/1", b"first")
    assert not store.create_object("log/1", b"second")
    assert store.read_object("log/1") == b"first"


@pytest.mark.parametrize("key", ["heartbeats/a.1", "private/a/b", "jobs/cut=1,rate=0.5 é%2F?#+&/1"])
def test_key_is_stored_and_listed_unchanged(store, key):
    assert store.create_object(key, b"")
    assert store.read_object(key) == b""
    assert store.list_keys(key.partition("/")[0] + "/") == [key]


def test_read_returns_the_part_of_a_range_that_exists(store):
    store.create_object("a/b", b"0123456789")
    ranges = [(2, 3), (7, None), (8, 5), (10, 1), (12, None), (3, 0)]
    assert [store.read_object("a/b", *item) for item in ranges] == [
        *(b"234", b"789", b"89", b"", b"", b"")
    ]


def test_absent_key_is_not_found(store):
    store.create_object("a/b/c", b"1")
    for key in ("x", "a/x", "a/x/y"):
        with pytest.raises(ObjectNotFoundError):
            store.read_object(key)
        with pytest.raises(ObjectNotFoundError):
            store.read_object(key, 1, 2)
        store.delete_object(key)


def test_listing_has_the_keys_below_its_prefix(store):
    for key in ("jobs/a/1", "jobs/a/2/3", "jobs/a/4", "jobs/ab/1", "log/1"):
        store.create_object(key, b"1")
    assert sorted(store.list_keys("jobs/a/")) == ["jobs/a/1", "jobs/a/2/3", "jobs/a/4"]
    assert sorted(store.list_keys("jobs/a/", "jobs/a/1")) == ["jobs/a/2/3", "jobs/a/4"]
    assert store.list_keys("absent/") == []
    store.delete_object("jobs/a/2/3")
    assert sorted(store.list_keys("jobs/a/")) == ["jobs/a/1", "jobs/a/4"]


@pytest.mark.parametrize("key", ["../x", "/x", "a/../../x", "a//b", "a/", ""])
def test_key_cannot_leave_the_store(store, key):
    with pytest.raises(ValueError, match="relative path"):
        store.create_object(key, b"1")
    with pytest.raises(ValueError, match="relative path"):
        store.read_object(key)
    with pytest.raises(ValueError, match="relative path"):
        store.delete_object(key)


def test_each_race_has_one_winner(store):
    barrier = threading.Barrier(8, timeout=120)

    def create_objects(writer):
        results = []
        for index in range(10):
            barrier.wait()
            results.append(store.create_object(f"log/{index}", bytes([writer]) * 1000))
        return results

    with ThreadPoolExecutor(8) as pool:
        results = list(pool.map(create_objects, range(8)))
    for index, row in enumerate(zip(*results, strict=True)):
        assert sum(row) == 1
        assert store.read_object(f"log/{index}") == bytes([row.index(True)]) * 1000


def test_preparation_can_be_repeated(store):
    assert not is_prepared(store)
    prepare_store(store)
    store.create_object("log/0", b"1")
    prepare_store(store)
    assert is_prepared(store)


def test_location_with_other_content_is_refused(store):
    store.create_object("thesis/draft.txt", b"1")
    with pytest.raises(InputError, match="is not empty"):
        prepare_store(store)
    assert not is_prepared(store)

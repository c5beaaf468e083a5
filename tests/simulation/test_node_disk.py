import errno
import os
import random
import shutil
import sqlite3
from contextlib import closing
from functools import partial

import numpy as np
import pytest
from tests.disk_damage import add_bad_sector, find_offsets, flip_bit
from tests.experiment.studies import TINY_SCENARIO

from orbitsplit import load_scenario
from orbitsplit.backends.host_files import RunFiles
from orbitsplit.backends.node_disk import DAMAGED_DISK_FILE, NodeDisk, compact_disks, read_snapshot
from orbitsplit.errors import JobError
from orbitsplit.records.disk_format import BLOCK_BYTES, CHUNK_BYTES
from orbitsplit.records.disk_reader import DISK_FILE, SQLITE_DISK_FILE, open_disk
from orbitsplit.records.packing import pack_value
from orbitsplit.records.sync_queue import Sync, SyncQueue
from orbitsplit.simulation.storage import DiskLostError
from orbitsplit.simulation.world import build_world

SECTOR_BYTES = 512


def read_disk(directory):
    with open_disk(directory) as disk:
        return disk.read_all()


def test_commit_is_visible_after_reopening(tmp_path):
    node_disk = NodeDisk(tmp_path)
    node_disk.commit({"kept": b"1", "deleted": b"2", "empty": b""}, needs_sync=True)
    node_disk.commit({"deleted": None}, needs_sync=False)
    node_disk.release_descriptors()
    assert (node_disk.read("kept"), node_disk.read("deleted")) == (b"1", None)
    assert read_disk(tmp_path) == {"kept": b"1", "empty": b""}


def test_write_to_a_deleted_disk_is_not_acknowledged(tmp_path):
    node_disk = NodeDisk(tmp_path / "node")
    node_disk.commit({"record": b"1"}, needs_sync=True)
    shutil.rmtree(tmp_path / "node")
    with pytest.raises(DiskLostError):
        node_disk.commit({"record": b"2"}, needs_sync=True)


def test_disk_replaced_by_an_old_copy_is_noticed(tmp_path):
    node_disk = NodeDisk(tmp_path / "node")
    node_disk.commit({"record": b"1"}, needs_sync=True)
    shutil.copytree(tmp_path / "node", tmp_path / "old")
    node_disk.commit({"record": b"2"}, needs_sync=True)
    shutil.rmtree(tmp_path / "node")
    shutil.move(tmp_path / "old", tmp_path / "node")
    with pytest.raises(DiskLostError):
        node_disk.read("record")


@pytest.mark.parametrize("name", [DISK_FILE, SQLITE_DISK_FILE])
def test_corrupt_file_boots_as_an_empty_disk(tmp_path, name):
    (tmp_path / name).write_bytes(b"not a node_disk" * 1000)
    node_disk = NodeDisk(tmp_path)
    assert node_disk.read("record") is None
    node_disk.commit({"record": b"1"}, needs_sync=True)
    assert read_disk(tmp_path) == {"record": b"1"}


def test_corrupt_value_is_missing_and_hides_no_other_value(tmp_path):
    node_disk = NodeDisk(tmp_path)
    node_disk.commit({"first": b"original", "second": b"2"}, needs_sync=True)
    node_disk.commit({"third": b"3"}, needs_sync=True)
    path = tmp_path / DISK_FILE
    path.write_bytes(path.read_bytes().replace(b"original", b"origin4l"))
    assert NodeDisk(tmp_path).read("first") is None
    keys = ("first", "second", "absent")
    assert [NodeDisk(tmp_path).has_value(key) for key in keys] == [False, True, False]
    with open_disk(tmp_path) as disk:
        assert disk.read_all() == {"second": b"2", "third": b"3"}
        assert disk.is_damaged


@pytest.mark.parametrize("offset", [0, CHUNK_BYTES, 2 * CHUNK_BYTES + 4])
def test_every_chunk_of_a_value_is_checked(tmp_path, offset):
    value, path = os.urandom(2 * CHUNK_BYTES + 5), tmp_path / DISK_FILE
    NodeDisk(tmp_path).commit({"key": value}, needs_sync=True)
    assert NodeDisk(tmp_path).has_value("key")
    content = bytearray(path.read_bytes())
    content[content.index(value) + offset] ^= 1
    path.write_bytes(content)
    assert not NodeDisk(tmp_path).has_value("key")


@pytest.mark.parametrize("key_length", [1, BLOCK_BYTES], ids=["root", "index"])
def test_flipped_bit_never_rolls_back_a_synced_commit(tmp_path, key_length):
    node_disk, path, key = NodeDisk(tmp_path), tmp_path / DISK_FILE, "k" * key_length
    node_disk.commit({"term": b"1", key: b"a" * 100}, needs_sync=True)
    node_disk.commit(expected := {"term": b"2", key: b"b" * 100}, needs_sync=True)
    content, damaged_count = path.read_bytes(), 0
    for block_offset in range(0, len(content), BLOCK_BYTES):
        for offset in (block_offset, block_offset + 10):
            path.write_bytes(
                content[:offset] + bytes([content[offset] ^ 1]) + content[offset + 1 :]
            )
            with open_disk(tmp_path) as disk:
                values = disk.read_all()
            assert values.items() <= expected.items()
            assert disk.is_damaged or (values == expected and offset >= 2 * BLOCK_BYTES)
            assert NodeDisk(tmp_path).read("term") == values.get("term")
            damaged_count += values != expected
    assert damaged_count >= 3


def test_disk_without_a_sync_mark_opens_and_reports_a_rejected_commit(tmp_path, monkeypatch):
    """Release cdc722c wrote nothing after a sync, and a power loss can drop that write."""
    node_disk, path, images = NodeDisk(tmp_path), tmp_path / DISK_FILE, []
    node_disk.commit({"record": b"first"}, needs_sync=True)
    monkeypatch.setattr(os, "fdatasync", lambda descriptor: images.append(path.read_bytes()))
    node_disk.commit({"record": b"second"}, needs_sync=True)
    for replacement, expected in ((b"second", b"second"), (b"sec0nd", b"first")):
        path.write_bytes(images[-1].replace(b"second", replacement))
        with open_disk(tmp_path) as disk:
            assert (disk.read("record"), disk.is_damaged) == (expected, expected == b"first")


def test_failed_commit_is_rolled_back_and_erases_nothing(tmp_path, monkeypatch):
    node_disk = NodeDisk(tmp_path)
    node_disk.commit({"record": b"1"}, needs_sync=True)

    def write_until_full(descriptor, buffers, offset):
        if offset >= 5 * BLOCK_BYTES:
            raise OSError(28, os.strerror(28))
        return os.pwrite(descriptor, b"".join(buffers)[:BLOCK_BYTES], offset)

    monkeypatch.setattr(os, "pwritev", write_until_full)
    with pytest.raises(JobError, match="No space left on device"):
        node_disk.commit({"record": b"2", "large": b"x" * 99999}, needs_sync=True)
    node_disk.compact()
    assert node_disk.read("record") == b"1"
    assert read_disk(tmp_path) == {"record": b"1"}


def test_short_writes_store_the_whole_value(tmp_path, monkeypatch):
    def write_part(descriptor, buffers, offset):
        return os.pwrite(descriptor, b"".join(buffers)[:1500], offset)

    monkeypatch.setattr(os, "pwritev", write_part)
    NodeDisk(tmp_path).commit(expected := {"key": os.urandom(5000)}, needs_sync=True)
    assert read_disk(tmp_path) == expected
    assert (tmp_path / DISK_FILE).stat().st_size % BLOCK_BYTES == 0


@pytest.mark.parametrize(
    "value", [b"", b"short", bytes([1, 0, 0, 0]) * 3000, bytes(range(256)) * 40]
)
def test_packed_value_has_the_slices_and_the_stored_form_of_its_bytes(tmp_path, value):
    packed = pack_value(value)
    assert (len(packed), packed[:], packed[3:4099]) == (len(value), value, value[3:4099])
    for name, content in (("plain", value), ("packed", packed)):
        NodeDisk(tmp_path / name).commit({"key": content}, needs_sync=True)
    files = [(tmp_path / name / DISK_FILE).read_bytes() for name in ("plain", "packed")]
    assert files[0] == files[1]


def test_short_lived_values_cause_no_rewrite_of_a_large_index(tmp_path):
    node_disk, expected = NodeDisk(tmp_path), {f"version/{index}": b"x" for index in range(500)}
    node_disk.commit(expected, needs_sync=True)
    index = node_disk._root.index
    for step in range(300):
        node_disk.commit({f"blob/{step}": b"y", f"blob/{step - 1}": None}, needs_sync=step % 2)
    for value in (None, b"z", None):  # The index still has this key.
        node_disk.commit({"version/7": value, "blob/299": None}, needs_sync=True)
    del expected["version/7"]
    assert index and node_disk._root.index == index
    assert read_disk(tmp_path) == expected


def test_closed_disks_are_compacted_unless_they_are_damaged(tmp_path):
    for name in ("intact", "damaged"):
        node_disk = NodeDisk(tmp_path / name)
        node_disk.commit({"record": b"kept value", "payload": os.urandom(99999)}, needs_sync=True)
        node_disk.commit({"payload": None}, needs_sync=False)
        node_disk.release_descriptors()
    path = tmp_path / "damaged" / DISK_FILE
    path.write_bytes(content := path.read_bytes().replace(b"kept value", b"lost value"))
    compact_disks(tmp_path)
    assert (tmp_path / "intact" / DISK_FILE).stat().st_size == 4 * BLOCK_BYTES
    assert read_disk(tmp_path / "intact") == {"record": b"kept value"}
    assert path.read_bytes() == content


def test_disk_that_is_deleted_during_a_deferred_sync_is_lost(tmp_path):
    node_disk = NodeDisk(tmp_path / "node", defers_syncs=True)
    node_disk.commit({"record": b"1"}, needs_sync=True)
    shutil.rmtree(tmp_path / "node")
    with pytest.raises(DiskLostError):
        node_disk.finish_commit()


def test_failed_deferred_sync_is_never_marked_and_stops_every_write(tmp_path, monkeypatch):
    (failed := Sync()).error_number = errno.EIO
    monkeypatch.setattr(SyncQueue, "start_sync", lambda *arguments, **options: failed)
    node_disk = NodeDisk(tmp_path, defers_syncs=True)
    node_disk.commit({"record": b"1"}, needs_sync=True)
    content = (tmp_path / DISK_FILE).read_bytes()
    for write in (node_disk.finish_commit, node_disk.compact, lambda: node_disk.commit({}, False)):
        with pytest.raises(JobError, match="Input/output error"):
            write()
    assert (tmp_path / DISK_FILE).read_bytes() == content


@pytest.mark.parametrize("defers_syncs", [False, True])
@pytest.mark.parametrize("seed", range(6))
def test_power_loss_leaves_a_whole_commit_since_the_last_synced_one(
    tmp_path, monkeypatch, seed, defers_syncs
):
    """Before each sync and after each commit, every sector reverts to any unsynced content."""
    generator, path = random.Random(seed), tmp_path / "node" / DISK_FILE
    images, states = [b""], [{}]
    (tmp_path / "crashed").mkdir()

    def check_power_loss():
        images.append(path.read_bytes())
        for loss_probability in (0.02, 0.2, 1):
            (tmp_path / "crashed" / DISK_FILE).write_bytes(
                b"".join(
                    generator.choice(
                        images if generator.random() < loss_probability else images[-1:]
                    )[offset : offset + SECTOR_BYTES].ljust(SECTOR_BYTES, b"\0")
                    for offset in range(0, len(images[-1]), SECTOR_BYTES)
                )
            )
            assert read_disk(tmp_path / "crashed") in states

    def record_sync(descriptor):
        check_power_loss()
        del images[:-1]

    monkeypatch.setattr(os, "fdatasync", record_sync)
    monkeypatch.setattr(SyncQueue, "wait_for_syncs", lambda queue, syncs: record_sync(None))
    node_disk = NodeDisk(path.parent, defers_syncs)
    for _ in range(80):
        if generator.random() < 0.1:
            node_disk.release_descriptors()
            node_disk = NodeDisk(path.parent, defers_syncs)
        stores = {  # The long keys overflow the root.
            f"{generator.randrange(12):0500d}": generator.choice(
                (None, generator.randbytes(generator.randrange(10000)))
            )
            for _ in range(3)
        }
        states.append({k: v for k, v in (states[-1] | stores).items() if v is not None})
        node_disk.commit(stores, needs_sync := generator.random() < 0.5)
        if needs_sync:
            node_disk.finish_commit()
            del states[:-1]
        check_power_loss()
        assert read_disk(path.parent) == states[-1]
        assert {key: node_disk.read(key) for key in node_disk.list_keys()} == states[-1]


def test_payloads_are_packed_and_reuse_their_blocks(tmp_path):
    payload = np.random.default_rng(0).integers(-1, 2, 50000, dtype="<i4").tobytes()
    node_disk = NodeDisk(tmp_path)
    for _ in range(20):
        node_disk.commit({"payload": payload}, needs_sync=True)
        assert node_disk.read("payload") == payload
        node_disk.commit({"payload": None}, needs_sync=False)
    assert (tmp_path / DISK_FILE).stat().st_size < len(payload)


@pytest.mark.parametrize(("values", "block_count"), [({}, 0), ({"kept": b"1"}, 4)])
def test_compaction_frees_deleted_values(tmp_path, values, block_count):
    node_disk = NodeDisk(tmp_path)
    node_disk.commit({"deleted": b"x" * 99999, **values}, needs_sync=True)
    node_disk.commit({"deleted": None}, needs_sync=False)
    node_disk.compact()
    assert (tmp_path / DISK_FILE).stat().st_size == block_count * BLOCK_BYTES
    node_disk.commit({"later": b"2"}, needs_sync=True)
    assert read_disk(tmp_path) == {"later": b"2", **values}


@pytest.mark.parametrize(("node", "shrinks"), [("satellites", True), ("relays", False)])
def test_running_satellite_returns_the_space_of_deleted_payloads(tmp_path, node, shrinks):
    world = build_world(load_scenario(TINY_SCENARIO))
    files, node = RunFiles(world, tmp_path, 30), getattr(world.node_table, node)[0]
    payloads = {f"payload-{index}": os.urandom(1 << 18) for index in range(8)}
    files.commit(node, 0, payloads | {"record": b"1"}, needs_sync=True)
    files.commit(node, 0, dict.fromkeys(payloads), needs_sync=False)
    (path,) = tmp_path.glob(f"nodes/*/{DISK_FILE}")
    assert (path.stat().st_size < 1 << 18) == shrinks
    files.commit(node, 0, {"later": b"2"}, needs_sync=True)
    assert read_disk(path.parent) == {"record": b"1", "later": b"2"}
    files.release_descriptors()


def test_disk_that_is_replaced_while_it_shrinks_is_lost(tmp_path, monkeypatch):
    node_disk = NodeDisk(tmp_path)
    node_disk.commit({"payload": os.urandom(1 << 21), "record": b"1"}, needs_sync=True)
    old_content, release_descriptors = (
        (tmp_path / DISK_FILE).read_bytes(),
        NodeDisk.release_descriptors,
    )
    node_disk.commit({"payload": None, "record": b"2"}, needs_sync=True)

    def restore_old_file(disk):
        release_descriptors(disk)
        (tmp_path / DISK_FILE).write_bytes(old_content)

    monkeypatch.setattr(NodeDisk, "release_descriptors", restore_old_file)
    with pytest.raises(DiskLostError):
        node_disk.shrink_file()


def write_sqlite_disk(directory, original=b"", replacement=b""):
    path = directory / SQLITE_DISK_FILE
    with closing(sqlite3.connect(path)) as connection, connection:
        connection.execute("CREATE TABLE entries (key TEXT PRIMARY KEY, value BLOB)")
        connection.execute("INSERT INTO entries VALUES ('first', x'31'), ('second', x'32')")
    path.write_bytes(path.read_bytes().replace(original, replacement))


def test_sqlite_disk_is_migrated_with_its_write_ahead_log(tmp_path):
    (tmp_path / "live").mkdir()
    write_sqlite_disk(tmp_path / "live")
    shutil.copyfile(tmp_path / "live" / SQLITE_DISK_FILE, tmp_path / "snapshot")
    with closing(sqlite3.connect(tmp_path / "live" / SQLITE_DISK_FILE)) as connection:
        connection.executescript("PRAGMA journal_mode = WAL; DELETE FROM entries WHERE key < 's'")
        shutil.copytree(tmp_path / "live", tmp_path / "killed")
    assert read_disk(tmp_path / "killed") == {"second": b"2"}
    NodeDisk(tmp_path / "killed").commit({"third": b"3"}, needs_sync=True)
    assert os.listdir(tmp_path / "killed") == [DISK_FILE]
    assert read_disk(tmp_path / "killed") == {"second": b"2", "third": b"3"}
    assert read_snapshot(tmp_path / "snapshot") == {"first": b"1", "second": b"2"}


def test_sqlite_key_that_is_not_utf8_hides_no_other_key(tmp_path):
    write_sqlite_disk(tmp_path, b"first", b"f\xffrst")
    assert "second" in read_disk(tmp_path)
    assert "second" in NodeDisk(tmp_path).list_keys()


def test_sqlite_schema_that_is_not_utf8_boots_as_an_empty_disk(tmp_path):
    write_sqlite_disk(tmp_path, b"CREATE TABLE", b"CREATE T\xffBLE")
    assert read_disk(tmp_path) == {}
    assert NodeDisk(tmp_path).list_keys() == []


def create_indexed_disk(directory):
    node_disk = NodeDisk(directory)
    node_disk.commit(values := {f"version/{index}": b"x" for index in range(500)}, needs_sync=True)
    return node_disk, values


@pytest.mark.parametrize("has_read_error", [False, True])
@pytest.mark.parametrize("region", ["root-0", "root-1", "index"])
def test_scrub_rewrites_a_damaged_root_or_index(tmp_path, monkeypatch, region, has_read_error):
    (node_disk, expected), path = create_indexed_disk(tmp_path), tmp_path / DISK_FILE
    content = path.read_bytes()
    node_disk.scrub_index()
    assert path.read_bytes() == content
    damage = partial(add_bad_sector, monkeypatch) if has_read_error else flip_bit
    damage(path, find_offsets(path)[region])
    node_disk.scrub_index()
    with open_disk(tmp_path) as disk:
        assert (disk.read_all(), disk.is_damaged) == (expected, False)


def test_value_in_a_bad_sector_is_missing_and_hides_no_other(tmp_path, monkeypatch):
    (node_disk, expected), path = create_indexed_disk(tmp_path), tmp_path / DISK_FILE
    add_bad_sector(monkeypatch, path, find_offsets(path)["version/7"])
    del expected["version/7"]
    assert (node_disk.read("version/7"), node_disk.has_value("version/7")) == (None, False)
    assert read_disk(tmp_path) == expected


@pytest.mark.parametrize("is_running", [False, True])
def test_unreadable_file_is_lost_but_not_destroyed(tmp_path, monkeypatch, is_running):
    node_disk, expected = create_indexed_disk(tmp_path)
    add_bad_sector(monkeypatch, tmp_path / DISK_FILE, None, is_remapped=False)
    if is_running:
        with pytest.raises(DiskLostError):
            node_disk.scrub_index()
    NodeDisk(tmp_path).commit({"record": b"1"}, needs_sync=True)
    assert read_disk(tmp_path) == {"record": b"1"}
    monkeypatch.undo()
    assert read_snapshot(tmp_path / DAMAGED_DISK_FILE) == expected


def test_scrub_reads_the_device_and_not_the_page_cache(tmp_path, monkeypatch):
    """The device's damage appears when the file's pages are dropped."""
    (node_disk, _), path = create_indexed_disk(tmp_path), tmp_path / DISK_FILE

    def expose_damage(descriptor, *advice):
        if advice == (0, 0, os.POSIX_FADV_DONTNEED):
            flip_bit(path, find_offsets(path)["version/7"])

    monkeypatch.setattr(os, "posix_fadvise", expose_damage)
    assert node_disk.has_value("version/7")
    node_disk.scrub_index()
    assert not node_disk.has_value("version/7")


def test_commit_that_an_old_copy_overwrites_during_its_sync_is_not_acknowledged(
    tmp_path, monkeypatch
):
    node_disk, path = NodeDisk(tmp_path), tmp_path / DISK_FILE
    node_disk.commit({"record": b"1"}, needs_sync=True)
    content = path.read_bytes()
    monkeypatch.setattr(os, "fdatasync", lambda descriptor: path.write_bytes(content))
    with pytest.raises(DiskLostError):
        node_disk.commit({"record": b"2"}, needs_sync=True)


def test_snapshots_of_a_large_disk_read_only_its_changes(tmp_path, monkeypatch):
    fault = {"kind": "crash", "targets": ["satellite-0"], "at_s": 1e6, "disk": "old"}
    world = build_world(load_scenario(TINY_SCENARIO, {"faults": [fault]}))
    files, round_us, read_keys = RunFiles(world, tmp_path, 30), world.timing.round_us, []
    read = NodeDisk.read
    monkeypatch.setattr(
        NodeDisk, "read", lambda disk, key: read_keys.append(key) or read(disk, key)
    )
    states, stores = [{}], {f"version-{index}": os.urandom(1 << 17) for index in range(40)}
    for index, period in enumerate([0, 1, 2, 3, 4, 9, 10, 20, 21]):
        read_keys.clear()
        stores |= {"record": bytes([period]), f"blob-{index}": b"1", f"blob-{index - 1}": None}
        files.commit(0, period * round_us, stores, needs_sync=True)
        states.append({key: value for key, value in (states[-1] | stores).items() if value})
        stores = {}
        assert index < 3 or len(read_keys) <= 3
        assert read_snapshot(tmp_path / f"snapshots/satellite-0/{period}") == states[-2]
    assert sorted(path.name for path in (tmp_path / "snapshots/satellite-0").iterdir()) == [
        "20",
        "21",
    ]
    files.close_disk(0, 21 * round_us, "old")
    assert read_disk(tmp_path / "nodes/satellite-0") == states[-3]
    files.release_descriptors()


@pytest.mark.parametrize("is_overwritten", [False, True])
def test_old_disk_does_not_inherit_the_corruption_of_a_reused_snapshot(tmp_path, is_overwritten):
    """A value that the node has since overwritten is absent, because the new one is not old."""
    fault = {"kind": "crash", "targets": ["satellite-0"], "at_s": 1e6, "disk": "old"}
    world = build_world(load_scenario(TINY_SCENARIO, {"faults": [fault]}))
    files, round_us = RunFiles(world, tmp_path, 30), world.timing.round_us
    expected = {f"version-{index}": os.urandom(1 << 17) for index in range(40)}
    files.commit(0, 0, expected, needs_sync=True)
    for period in range(1, 9):
        files.commit(0, period * round_us, {"record": bytes([period])}, needs_sync=True)
        if period == 3:
            for path in (tmp_path / "snapshots/satellite-0").iterdir():
                flip_bit(path, find_offsets(path)["version-7"])
    if is_overwritten:
        files.commit(0, 8 * round_us, {"version-7": b"new"}, needs_sync=True)
        del expected["version-7"]
    files.close_disk(0, 8 * round_us, "old")
    assert read_disk(tmp_path / "nodes/satellite-0") == expected | {"record": bytes([6])}

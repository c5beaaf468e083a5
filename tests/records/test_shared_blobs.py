"""A shared value equals its bytes everywhere, and crosses a connection without a copy."""

import gc
import hashlib
import os
import socket

import msgspec
import pytest

from orbitsplit.backends.blob_connection import MAX_DESCRIPTOR_COUNT, BlobConnection
from orbitsplit.backends.host_files import LogFiles
from orbitsplit.backends.node_disk import NodeDisk
from orbitsplit.backends.transport import Poller
from orbitsplit.errors import JobError
from orbitsplit.records import shared_blobs
from orbitsplit.records.disk_reader import DISK_FILE
from orbitsplit.records.layout import CHECKPOINT_BLOB_DIRECTORY
from orbitsplit.records.shared_blobs import (
    MIN_SHARED_BYTE_COUNT,
    compute_digest,
    create_blob,
    get_file,
    join_blobs,
    retain_blob,
)
from orbitsplit.simulation.state_files import StateWriter, format_blob_name, read_blob_file
from orbitsplit.threads import map_in_threads

DATA = os.urandom(MIN_SHARED_BYTE_COUNT + 5)


def count_descriptors():
    gc.collect()
    return len(os.listdir("/proc/self/fd"))


@pytest.fixture
def transfer_frames():
    """Return a function that sends (header, payload) pairs, and returns those that arrive."""
    poller, received = Poller(), []

    def handle_frame(header, payload):
        received.append((msgspec.msgpack.decode(header), retain_blob(payload)))

    sender, receiver = (BlobConnection(end, poller, handle_frame) for end in socket.socketpair())

    def transfer(frames):
        for header, payload in frames:
            sender.send_frame(header, [payload])
        while len(received) < len(frames):
            poller.dispatch_events(None)
        return [received.pop(0) for _ in frames]

    yield transfer
    for resource in (sender, receiver, poller):
        resource.close()


def test_only_a_whole_value_has_the_stored_digest():
    blob = create_blob(DATA)
    for part in (slice(None), slice(1, None), slice(-1), slice(0)):
        assert compute_digest(blob[part]) == hashlib.sha256(DATA[part]).digest()


@pytest.mark.parametrize(
    ("ranges", "is_shared"),
    [
        ([(0, 7), (7, 7), (7, len(DATA))], True),
        ([(3, 9), (9, 11)], True),
        ([(7, len(DATA)), (0, 7)], False),
        ([(0, 8), (7, len(DATA) - 1)], False),
    ],
)
def test_only_consecutive_parts_are_joined_without_a_copy(ranges, is_shared):
    blob = create_blob(DATA)
    joined = join_blobs([blob[start:stop] for start, stop in ranges])
    assert bytes(joined) == b"".join(DATA[start:stop] for start, stop in ranges)
    assert bool(get_file(joined)) == is_shared


def test_parts_of_two_values_are_copied():
    assert join_blobs([create_blob(DATA)[:4], create_blob(DATA[::-1])[4:8], b"x"]) == (
        DATA[:4] + DATA[::-1][4:8] + b"x"
    )


def test_frames_arrive_in_order_and_leave_no_descriptor(transfer_frames):
    descriptor_count = count_descriptors()
    blobs = [create_blob(DATA[index:]) for index in range(3)]
    frames = [("a", blobs[0][5:9]), ("fills the socket", 9 * DATA)]
    frames += [
        (index, blobs[index % 3][index : 2 * index]) for index in range(5 * MAX_DESCRIPTOR_COUNT)
    ]
    frames += [("b", b"c"), ("d", blobs[0][-4:]), ("e", b"")]
    received = transfer_frames(frames)
    assert received == frames
    assert get_file(received[0][1]) is get_file(received[-2][1]) is get_file(blobs[0])
    del blobs, frames, received
    assert count_descriptors() == descriptor_count


def test_process_without_free_descriptors_copies_values(transfer_frames, monkeypatch):
    blob = create_blob(DATA)
    monkeypatch.setattr(shared_blobs, "_open_files", {})  # as in another process
    monkeypatch.setattr(shared_blobs, "_can_open_file", lambda: False)
    descriptor_count = count_descriptors()
    values = [transfer_frames([("a", blob[3:])])[0][1], create_blob(DATA[3:])]
    assert [(type(value), value) for value in values] == 2 * [(bytes, DATA[3:])]
    assert count_descriptors() == descriptor_count


def test_threads_keep_the_order_of_results_and_errors():
    assert map_in_threads(str, range(100)) == list(map(str, range(100)))
    with pytest.raises(IndexError, match="list"):
        map_in_threads(lambda values: values[0], [[1], [], (), {}])


def test_disk_returns_a_held_value_only_while_its_copy_is_intact(tmp_path):
    node_disk, blob = NodeDisk(tmp_path), create_blob(DATA)
    node_disk.commit({"held": blob, "dropped": create_blob(DATA[1:]), "replaced": blob}, True)
    node_disk.commit({"replaced": b"new"}, True)
    assert get_file(node_disk.read("held")) is get_file(blob)
    assert (node_disk.read("dropped"), node_disk.read("replaced")) == (DATA[1:], b"new")
    path = tmp_path / DISK_FILE
    status = path.stat()
    with path.open("r+b") as stream:
        stream.seek(path.read_bytes().index(DATA[:64]))
        stream.write(bytes(64))
    os.utime(path, ns=(status.st_atime_ns, status.st_mtime_ns))
    assert node_disk.read("held") is None
    node_disk.release_descriptors()


def test_checkpoint_packs_a_large_blob_and_detects_its_damage(tmp_path):
    files, data = LogFiles(tmp_path, 1), bytes(2 * MIN_SHARED_BYTE_COUNT) + DATA[:9]
    (tmp_path / CHECKPOINT_BLOB_DIRECTORY).mkdir(parents=True)
    digest = StateWriter(files, "", {}).write_blob(create_blob(data))
    assert bytes(read_blob_file(files, digest)) == data
    content = (path := tmp_path / format_blob_name(digest)).read_bytes()
    assert len(content) < len(data) // 10
    for damaged in (content[:-1], content[:-1] + bytes([content[-1] ^ 1]), b"cc" + content, b""):
        path.write_bytes(damaged)
        with pytest.raises(JobError, match="differs from its digest"):
            read_blob_file(files, digest)

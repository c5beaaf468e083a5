import errno
import os
import select
from concurrent.futures import ThreadPoolExecutor

import pytest

from orbitsplit.records import sync_queue
from orbitsplit.records.files import sync_paths
from orbitsplit.records.sync_queue import MAX_RUNNING_COUNT, SyncQueue, get_sync_queue


@pytest.fixture
def paths(tmp_path):
    paths = [tmp_path / str(index) for index in range(3 * MAX_RUNNING_COUNT)]
    for path in paths:
        path.write_bytes(b"content")
    return paths


@pytest.fixture
def queue():
    if not get_sync_queue()._context:
        pytest.skip("the kernel refuses io_setup")
    return get_sync_queue()


def test_syncs_beyond_the_limit_complete_without_a_blocking_call(queue, paths, monkeypatch):
    monkeypatch.delattr(os, "fsync")
    syncs = [queue.start_path_sync(path) for path in (*paths, paths[0].parent)]
    while not queue.has_completed(syncs):
        assert select.select([queue.event_descriptor], [], [], 60)[0]
        os.eventfd_read(queue.event_descriptor)
    assert {sync.error_number for sync in syncs} == {0}


def test_failed_completion_raises_its_error(queue, paths, monkeypatch):
    class FailedEvent:
        size, unpack_event = sync_queue._IO_EVENT.size, sync_queue._IO_EVENT.unpack_from

        def unpack_from(self, events, offset):
            return self.unpack_event(events, offset)[0], -errno.EIO

    monkeypatch.setattr(sync_queue, "_IO_EVENT", FailedEvent())
    with pytest.raises(OSError, match="Input/output error"):
        sync_paths(paths[:1])


def test_file_that_cannot_be_synced_is_an_error():
    with open(os.devnull) as stream, pytest.raises(OSError, match="Invalid argument"):
        get_sync_queue().start_sync(stream.fileno())


def test_refused_context_leads_to_blocking_syncs(paths, monkeypatch):
    synced_inodes = []
    monkeypatch.setattr(sync_queue, "MAX_RUNNING_COUNT", 0)  # io_setup fails with EINVAL.
    queue = SyncQueue()
    monkeypatch.undo()
    monkeypatch.setattr(os, "fsync", lambda file: synced_inodes.append(os.fstat(file).st_ino))
    assert queue.has_completed([queue.start_path_sync(path) for path in paths])
    assert synced_inodes == [path.stat().st_ino for path in paths]
    os.close(queue.event_descriptor)


def test_threads_share_the_queue(queue, paths):
    with ThreadPoolExecutor(4) as pool:
        list(pool.map(sync_paths, [paths] * 8, timeout=60))
    assert not queue._running

"""The launcher's and the scheduler's memory depend neither on the number of jobs nor on their length."""

import os
import pickle
import signal
import subprocess
import sys
import threading
import zlib
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from types import SimpleNamespace
from unittest.mock import Mock

import pytest

pytest.importorskip("distributed")

import distributed

from orbitsplit.experiment.sweep.cluster import tasks, transfers
from orbitsplit.experiment.sweep.cluster.calls import WorkerCalls
from orbitsplit.experiment.sweep.cluster.connection import SchedulerConnection
from orbitsplit.experiment.sweep.cluster.file_pieces import divide_range
from orbitsplit.experiment.sweep.cluster.remote_job import Attempt, RemoteJob


@pytest.mark.parametrize("attempt_count", [1, 3, 40, 200])
def test_each_attempt_keeps_to_its_share_of_the_bytes_in_flight(attempt_count):
    def read_batch(batch):
        with lock:
            counts.append(counts[-1] + sum(piece.byte_count for piece in batch))
        return batch

    pieces, received, counts, lock = divide_range("file", 0, 1 << 30), [], [0], threading.Lock()
    channel = transfers.Channel(None, "worker", None, range(attempt_count))
    for batch in channel.map_batches(read_batch, pieces):
        received += batch
        counts.append(counts[-1] - sum(piece.byte_count for piece in batch))
    assert received == pieces
    assert attempt_count * max(counts) <= transfers.MAX_IN_FLIGHT_BYTE_COUNT


def test_pieces_are_decoded_under_the_write_lock_but_awaited_without_it(monkeypatch):
    def record_lock(*arguments):
        states.append(transfers.write_lock.locked())
        return [b""]

    states, channel = [], transfers.Channel(None, "worker", None, ())
    channel.call_task = record_lock
    monkeypatch.setattr(transfers, "decode_contents", record_lock)
    list(transfers.Download(channel, "attempt", None).read_pieces(divide_range("file", 0, 0)))
    assert states == [False, True]


def test_calls_leave_no_task_group_in_the_scheduler(cluster):
    def count_groups(dask_scheduler):
        return sum(len(span.groups) for span in dask_scheduler.extensions["spans"].spans.values())

    connection = SchedulerConnection(cluster.address)
    workers = connection.list_workers()[:1]
    session = connection.submit(tasks.serve_session, "", b"", workers=workers)
    calls = WorkerCalls(connection, Mock())
    for _ in range(20):
        assert calls.call_function(workers[0], lambda: True, tasks.stop_attempt, "absent") is False
    with distributed.Client(cluster.address, set_as_default=False) as client:
        assert client.run_on_scheduler(count_groups) == 1
    session.release()
    connection.close()


def test_a_paused_worker_blocks_no_transfer_from_another(cluster):
    def create_future(worker):
        future = connection.submit(os.getpid, workers=[worker])
        assert future.exception(20) is None
        return future

    def fetch_from_paused_worker(future):
        return connection.fetch_result(future, paused, should_wait=lambda: not is_lost.is_set())

    connection, is_lost = SchedulerConnection(cluster.address), threading.Event()
    paused, healthy = connection.list_workers()[:2]
    futures = [create_future(paused) for _ in range(8)]
    os.kill(pid := connection.fetch_result(futures[0], paused), signal.SIGSTOP)
    threads, requests = ThreadPoolExecutor(len(futures)), []
    try:
        for future in futures:
            requests.append(threads.submit(fetch_from_paused_worker, future))
            assert connection.fetch_result(create_future(healthy), healthy, 20) != pid
        is_lost.set()
        assert all(isinstance(request.exception(20), OSError) for request in requests)
    finally:
        os.kill(pid, signal.SIGCONT)
    assert connection.fetch_result(futures[1], paused) == pid
    connection.close()


def test_large_arguments_leave_nothing_in_the_scheduler(cluster):
    def measure_scheduler(dask_scheduler):
        logs = [stream.recent_message_log for stream in dask_scheduler.stream_comms.values()]
        spans = dask_scheduler.extensions["spans"].spans.values()
        return len(pickle.dumps(logs)), sum(len(span.groups) for span in spans)

    connection = SchedulerConnection(cluster.address)
    workers = connection.list_workers()[:1]
    session = connection.submit(tasks.serve_session, "", b"", workers=workers)
    channel = transfers.Channel(WorkerCalls(connection, Mock()), workers[0], lambda: True, ())
    for _ in range(20):
        assert channel.call_task(zlib.crc32, content := os.urandom(50_000)) == zlib.crc32(content)
    with distributed.Client(cluster.address, set_as_default=False) as client:
        byte_count, group_count = client.run_on_scheduler(measure_scheduler)
    assert byte_count < 50_000
    assert group_count == 1
    session.release()
    connection.close()


@pytest.mark.parametrize("is_command", [True, False])
def test_only_the_commands_threads_share_one_heap_that_is_trimmed(cluster, is_command):
    """A user's program keeps its allocator's settings."""
    source = """
import contextlib, ctypes, sys, threading
from orbitsplit import InputError
from orbitsplit.cli.main import app
from orbitsplit.experiment.sweep.cluster import connection
from orbitsplit.learning.memory import read_anonymous_memory
from tests.cluster.loopback import wait_until

def receive_messages():
    messages = [b"x" * 100_000 for _ in range(80)]
    barrier.wait()
    digests.append(b"x" * len(messages[0]))  # It keeps `free` from shrinking the heap.
    barrier.wait()

if is_command := sys.argv[2] == "True":
    with contextlib.suppress(InputError):
        app(["sweep", "absent.toml", "--output=absent", f"--cluster={sys.argv[1]}"])
client, digests, barrier = connection.SchedulerConnection(sys.argv[1]), [], threading.Barrier(40)
byte_count = read_anonymous_memory()
threads = [threading.Thread(target=receive_messages) for _ in range(40)]
[thread.start() for thread in threads]
[thread.join() for thread in threads]
ctypes.CDLL(None).malloc_stats()
wait_until(lambda: not is_command or read_anonymous_memory() - byte_count < 32 << 20)
"""
    command = [sys.executable, "-c", source, cluster.address, str(is_command)]
    reply = subprocess.run(command, capture_output=True, text=True, cwd=Path(__file__).parents[2])
    assert reply.returncode == 0, reply.stderr
    assert (1 <= reply.stderr.count("Arena") <= 2) == is_command


def test_rows_are_appended_to_the_launchers_metrics(tmp_path):
    task = SimpleNamespace(directory=tmp_path, cache_directory=tmp_path)
    job, attempt = RemoteJob(SimpleNamespace(task=task), None, {}, None), Attempt("worker")
    for offset, rows in ((0, b"a\n"), (2, b"b\n")):
        attempt.accept_progress(
            tasks.Progress("", files={"metrics.csv": rows}, metrics_offset=offset)
        )
        job._save_progress(attempt)
        if not offset:
            (tmp_path / "link").hardlink_to(tmp_path / "metrics.csv")
    assert (tmp_path / "link").read_bytes() == b"a\nb\n"
    (other := Attempt("other")).accept_progress(tasks.Progress("", files={"metrics.csv": b"c\n"}))
    job._save_progress(other)
    assert (tmp_path / "metrics.csv").read_bytes() == b"c\n"


def test_upload_that_an_attempt_needs_is_not_deleted(tmp_path):
    request = SimpleNamespace(task=SimpleNamespace(directory=tmp_path), session_id="session")
    job = RemoteJob(request, calls := Mock(), {}, None)
    job._attempts.append(Attempt("second"))
    uploads = {worker: job._get_upload(worker) for worker in ("second", "idle")}
    job.delete_uploads()
    calls.start_call.assert_called_once_with(
        "idle", tasks.delete_upload, "session", uploads["idle"].name
    )
    assert job._get_upload("second") is uploads["second"]

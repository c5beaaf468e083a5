"""A scheduler that accepts connections but answers nothing blocks no call for longer than a timeout."""

import contextlib
import itertools
import os
import signal
from concurrent.futures import ThreadPoolExecutor, wait

import pytest

pytest.importorskip("distributed")

import distributed
from tests.cluster.loopback import WAIT_TIMEOUT_S, patch_environment, wait_until

from orbitsplit.errors import JobError
from orbitsplit.experiment.sweep.cluster.connection import (
    REPLY_TIMEOUT_S,
    SchedulerConnection,
    _Client,
)
from orbitsplit.experiment.sweep.cluster.workers import WorkerTable


def test_calls_fail_until_the_scheduler_continues(cluster):
    with (
        contextlib.closing(SchedulerConnection(cluster.address)) as connection,
        ThreadPoolExecutor() as threads,
    ):
        workers = connection.list_workers()
        cluster.scheduler.send_signal(signal.SIGSTOP)
        try:
            futures = [
                threads.submit(connection.list_workers),
                threads.submit(connection.get_metadata, ["key"], None),
                threads.submit(connection.scatter, b"content", workers[0]),
            ]
            assert all(isinstance(item.exception(WAIT_TIMEOUT_S), OSError) for item in futures)
            assert not connection.is_connected()
        finally:
            cluster.scheduler.send_signal(signal.SIGCONT)

        def list_workers():
            with contextlib.suppress(OSError):
                return connection.list_workers()

        assert wait_until(list_workers) == workers


def test_connection_is_replaced_if_dask_stops_reconnecting(cluster, monkeypatch):
    """Tornado raises this error if a TLS listener closes a connection before the handshake."""

    async def fail_twice(client, *arguments, **options):
        if next(call_counter) < 2:  # Dask's own attempt, and the first new client's
            raise ValueError("IOStream is not idle; cannot convert to SSL")
        await connect(client, *arguments, **options)

    def is_reconnected():
        return connection.get_live_id() not in (None, former_id)

    connect, call_counter = distributed.Client._ensure_connected, itertools.count()
    with contextlib.closing(SchedulerConnection(cluster.address)) as connection:
        former_id = connection.get_client_id()
        monkeypatch.setattr(distributed.Client, "_ensure_connected", fail_twice)
        cluster.kill_scheduler()
        cluster.restart_scheduler()
        assert wait_until(is_reconnected)
        assert next(call_counter) > 2


def test_scheduler_that_restarts_with_another_version_is_refused(cluster, tmp_path):
    source = "from orbitsplit.backends import build_identity\nbuild_identity.SOURCE_DIGEST = 'old'"
    with contextlib.closing(SchedulerConnection(cluster.address)) as connection:
        table, former_id = WorkerTable(connection), connection.get_client_id()
        table.update_workers(0)
        cluster.kill_scheduler()
        cluster.environment |= patch_environment(tmp_path / "patch", source)
        cluster.restart_scheduler()
        wait_until(lambda: connection.get_live_id() not in (None, former_id))
        with pytest.raises(JobError, match=r"the scheduler at .* runs another version"):
            table.update_workers(0)


def test_finalizer_of_a_client_does_not_wait_for_the_start_of_another(cluster):
    """The collector can run it in a thread that holds this lock, as a client does while it starts."""
    with _Client(cluster.address, set_as_default=False) as client, ThreadPoolExecutor() as threads:
        with distributed.utils.LoopRunner._lock:
            is_done = wait([threads.submit(client.__del__)], REPLY_TIMEOUT_S).done
        assert is_done


def test_error_of_a_closing_client_does_not_end_the_command(cluster, monkeypatch):
    """Dask's `sync` raises this one if its task is cancelled, as during a reconnection."""

    def close_and_fail(client, timeout_s):
        distributed.Client.close(client, timeout_s)
        raise UnboundLocalError

    connection = SchedulerConnection(cluster.address)
    monkeypatch.setattr(_Client, "close", close_and_fail)
    connection.close()
    assert not connection.is_connected()


def test_clean_up_calls_are_awaited_after_a_reconnection(cluster):
    with contextlib.closing(SchedulerConnection(cluster.address)) as connection:
        table, former_id = WorkerTable(connection), connection.get_client_id()
        table.start_call(worker := connection.list_workers()[0], os.stat, "absent")
        table.finish_calls()
        table.start_call(worker, len, None)
        wait_until(lambda: all(call.done() for call in table._started_calls))
        with pytest.raises(TypeError, match="len"):
            table.finish_calls()
        table.start_call(worker, int)
        cluster.kill_scheduler()
        cluster.restart_scheduler()
        wait_until(lambda: connection.get_live_id() not in (None, former_id))
        table.finish_calls()

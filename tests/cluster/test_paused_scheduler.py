"""A scheduler that accepts connections but answers nothing blocks no call for longer than a timeout."""

import contextlib
import itertools
import signal
from concurrent.futures import ThreadPoolExecutor

import pytest

pytest.importorskip("distributed")

import distributed
from tests.cluster.loopback import WAIT_TIMEOUT_S, wait_until

from orbitsplit.experiment.cluster.connection import SchedulerConnection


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

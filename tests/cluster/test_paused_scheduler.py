"""A scheduler that accepts connections but answers nothing blocks no call for longer than a timeout."""

import contextlib
import signal
from concurrent.futures import ThreadPoolExecutor

import pytest

pytest.importorskip("distributed")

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

"""The connection to the Dask scheduler, which is replaced after a partition or a restart."""

import asyncio
import contextlib
import logging
import pkgutil
import threading
import uuid
from collections.abc import Callable
from concurrent.futures import CancelledError, Future, wait
from typing import Any

import distributed
from distributed.core import ConnectionPool
from distributed.worker import get_data_from_worker

from orbitsplit.backends import build_identity
from orbitsplit.errors import InputError, JobError
from orbitsplit.experiment.sweep.cluster.tasks import (
    await_remote_job,
    read_tls_settings,
    run_pool,
    run_remote_job,
)
from orbitsplit.learning.memory import release_free_memory

RETRY_INTERVAL_S = 1.0
CLOSE_TIMEOUT_S = 5.0
REPLY_TIMEOUT_S = 10.0  # of the scheduler, after which its connection counts as lost
TRANSFER_TIMEOUT_S = 600.0
POLL_INTERVAL_S = 0.1
TRIM_INTERVAL_S = 10.0
SESSION_GROUP = "orbitsplit"

_logger = logging.getLogger(__name__)


class _Client(distributed.Client):
    def __del__(self) -> None:
        """Omit Dask's `close`, which can deadlock if the collector runs within another client's start."""


class SchedulerConnection:
    """Has the methods of Dask's client, for any thread. They raise OSError while it is lost.

    A Dask client gives up after `distributed.comm.timeouts.connect`, and one that reconnects sooner
    has lost its futures and subscriptions. So a background thread creates a new client in both cases,
    and if the scheduler stops answering. Dask would wait for a paused one without a timeout.
    """

    def __init__(self, address: str) -> None:
        self._address = address
        self._handlers: dict[str, Callable[[Any], None]] = {}  # by topic
        self._is_closed = threading.Event()
        self._silent_id = ""  # of the last client whose scheduler has not answered in time
        self._checked_id = ""  # of the last client whose scheduler has this version
        self._reconnect_lock = threading.Lock()  # held while the background thread runs
        try:
            self._connect()
        except (OSError, ValueError, TypeError, RuntimeError) as error:
            raise InputError(
                f"--cluster {address}: cannot connect to a Dask scheduler: {error}"
            ) from error
        client = self._current[0]
        self.tls = read_tls_settings(client.security, "client", client.scheduler.address)
        threading.Thread(target=self._watch_scheduler, daemon=True).start()

    def check_scheduler_version(self) -> None:
        """The scheduler imports each task's function, so another version would fail every job.

        It asks once for each connection.
        """
        if (client_id := self.get_client_id()) == self._checked_id:
            return
        name = f"{build_identity.__name__}:SOURCE_DIGEST"
        try:
            digest = self._await_client(
                lambda client: client.run_on_scheduler(pkgutil.resolve_name, name)
            )
        except (ImportError, AttributeError):
            digest = ""
        except ValueError as error:
            if "run_function" not in str(error):  # `distributed.scheduler.blocked-handlers` has it.
                raise
            _logger.warning("the scheduler blocks run_function, so its version is not checked")
            digest = build_identity.SOURCE_DIGEST
        if digest != build_identity.SOURCE_DIGEST:
            self.close()
            raise JobError(
                f"the scheduler at {self._address} runs another version of orbitsplit than the "
                "launcher: install the same one, and restart the scheduler"
            )
        self._checked_id = client_id

    def is_connected(self) -> bool:
        return self._is_intact(*self._current)

    def get_live_id(self) -> str | None:
        return self.get_client_id() if self.is_connected() else None

    def get_client_id(self) -> str:
        """It changes with each new connection, which has none of the earlier futures."""
        return str(self._current[0].id)

    def list_workers(self) -> list[str]:
        return sorted(self._await_client(lambda client: client.nthreads()))

    def submit(self, function: Any, *arguments: object, workers: list[str] | None) -> Any:
        # The scheduler keeps each task group for ever, and starts another whenever one has emptied.
        # So short calls and scattered data share the group of the sessions, which last.
        group = (
            function.__name__
            if function in (run_remote_job, await_remote_job, run_pool)
            else SESSION_GROUP
        )
        key = _create_key(group)
        return self._call_client(
            lambda client: client.submit(function, *arguments, workers=workers, key=key)
        )

    def scatter(
        self, content: bytes, worker: str, should_wait: Callable[[], bool] = lambda: True
    ) -> Any:
        key = _create_key(SESSION_GROUP)
        return self._await_client(
            lambda client: client.scatter({key: content}, workers=[worker])[key],
            TRANSFER_TIMEOUT_S,
            should_wait,
        )

    def fetch_result(
        self,
        future: Any,
        worker: str,
        timeout_s: float = TRANSFER_TIMEOUT_S,
        should_wait: Callable[[], bool] = lambda: True,
    ) -> Any:
        """Return the result of `future`, which is done, straight from `worker`.

        `Future.result` merges the requests of all threads, and allows five at a time. So one silent
        worker would block the transfers from every other.
        """
        if future.status != "finished":
            return self._await_client(lambda _: future.result(REPLY_TIMEOUT_S))
        request = self._call_client(
            lambda client: asyncio.run_coroutine_threadsafe(
                _request_value(future.client.rpc, future.key, worker), client.loop.asyncio_loop
            )
        )
        try:
            return self._await_reply(request, timeout_s, should_wait)
        finally:
            request.cancel()

    def get_metadata(self, keys: list[str], default: object) -> Any:
        return self._await_client(lambda client: client.get_metadata(keys, default))

    def set_metadata(self, keys: list[str], value: object) -> None:
        self._await_client(lambda client: client.set_metadata(keys, value))

    def subscribe_topic(self, topic: str, handler: Callable[[Any], None]) -> None:
        """The subscription also applies to every later connection."""
        self._handlers[topic] = handler
        with contextlib.suppress(OSError):
            self._call_client(lambda client: client.subscribe_topic(topic, handler))

    def close(self) -> None:
        self._is_closed.set()
        self._close_client()

    def _is_intact(self, client: Any, stream: Any) -> bool:
        is_open = client.status == "running" and client.scheduler_comm is stream
        return bool(is_open and client.id != self._silent_id)

    def _watch_scheduler(self) -> None:
        while not self._is_closed.wait(RETRY_INTERVAL_S):
            release_free_memory(TRIM_INTERVAL_S)
            client_id = self.get_client_id()
            try:
                self.list_workers()
            except TimeoutError:
                self._silent_id = client_id
            except OSError:  # `_call_client` has begun to reconnect.
                continue

    def _await_client(
        self,
        function: Callable[[Any], Any],
        timeout_s: float = REPLY_TIMEOUT_S,
        should_wait: Callable[[], bool] = lambda: True,
    ) -> Any:
        """Like `_call_client`, for a `function` that blocks until the cluster has answered."""
        reply = Future[Any]()

        def call_function() -> None:
            try:
                reply.set_result(self._call_client(function))
            except BaseException as error:
                reply.set_exception(error)

        threading.Thread(target=call_function, daemon=True).start()
        return self._await_reply(reply, timeout_s, should_wait)

    def _await_reply(
        self, reply: Future[Any], timeout_s: float, should_wait: Callable[[], bool]
    ) -> Any:
        current = self._current
        for _ in range(round(timeout_s / POLL_INTERVAL_S)):  # The launcher's own pause is one poll.
            if wait([reply], POLL_INTERVAL_S).done:
                return reply.result()
            if not self._is_intact(*current):
                raise OSError(f"the Dask scheduler at {self._address} does not answer")
            if not should_wait():
                raise OSError("it has left the cluster, or is silent")
        raise TimeoutError(f"the cluster at {self._address} has not answered for {timeout_s:g} s")

    def _call_client(self, function: Callable[[Any], Any]) -> Any:
        client, stream = self._current
        if self._is_intact(client, stream):
            try:
                return function(client)
            except Exception:  # A closing client raises several types, plain `Exception` too.
                if self._is_intact(client, stream):
                    raise
        if not self._is_closed.is_set() and self._reconnect_lock.acquire(blocking=False):
            threading.Thread(target=self._reconnect, daemon=True).start()
        raise OSError(f"the Dask scheduler at {self._address} does not answer")

    def _connect(self) -> None:
        # The client takes its TLS settings from Dask's configuration.
        client: Any = _Client(  # type: ignore[no-untyped-call]
            self._address, set_as_default=False, direct_to_workers=True
        )
        self._current = client, client.scheduler_comm
        for topic, handler in list(self._handlers.items()):
            self.subscribe_topic(topic, handler)

    def _reconnect(self) -> None:
        try:
            if not self.is_connected():
                _logger.warning("lost the Dask scheduler at %s; reconnecting", self._address)
            while not (self.is_connected() or self._is_closed.wait(RETRY_INTERVAL_S)):
                client = self._current[0]
                # Closing it would log a traceback. An error other than OSError ends its task.
                if client.status == "connecting" and not client._handle_report_task.done():
                    continue
                self._close_client()
                with contextlib.suppress(OSError, CancelledError, ValueError):
                    self._connect()
            if self._is_closed.is_set():
                self._close_client()
        finally:
            self._reconnect_lock.release()

    def _close_client(self) -> None:
        with contextlib.suppress(Exception):  # During a reconnection, Dask raises arbitrary types.
            self._current[0].close(CLOSE_TIMEOUT_S)


async def _request_value(connections: ConnectionPool, key: str, worker: str) -> object:
    """Raise KeyError if `worker` no longer has `key`."""
    while (response := await get_data_from_worker(connections, [key], worker))["status"] != "OK":
        await asyncio.sleep(POLL_INTERVAL_S)  # The worker has too many transfers.
    return response["data"][key]


def _create_key(group: str) -> str:
    return f"{group}-{uuid.uuid4().int}"

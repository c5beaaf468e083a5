"""The queue between the hosts that request rounds and the workers that compute them.

A round is a pure function of its request, so the rounds of a lost worker return to the queue.
"""

import bisect
import socket
from collections import deque
from collections.abc import Callable, Sequence
from dataclasses import dataclass, field
from functools import partial
from typing import Protocol, cast

import msgspec

from orbitsplit.backends.blob_connection import get_local_connection_type
from orbitsplit.backends.transport import Buffer, Connection, Poller
from orbitsplit.backends.workers.frames import (
    RoundRequest,
    RoundResult,
    VersionRequest,
    decode_request,
)
from orbitsplit.backends.workers.versions import BaseVersionCache
from orbitsplit.backends.workers.worker import CACHE_BYTE_COUNT
from orbitsplit.learning.memory import MIN_LARGE_VERSION_BYTE_COUNT, use_huge_pages
from orbitsplit.records.shared_blobs import retain_blob

DISPATCHER_CACHE_BYTE_COUNT = 32 << 20
MAX_ATTEMPT_COUNT = 8
_decode_result = msgspec.msgpack.Decoder(RoundResult).decode


class Client(Protocol):
    @property
    def is_closed(self) -> bool: ...

    def send_frame(self, header: object, buffers: Sequence[Buffer] = ()) -> None: ...


@dataclass(slots=True)
class PendingRound:
    client: Client
    request: RoundRequest
    file: bytes = b""
    attempt_count: int = 0


class RoundQueue:
    """Serves all queued rounds of one job and base version before those of the next such group.

    In order of arrival, jobs would end their training together, and then all leave the workers
    idle (journal/pool-order.md). A group has about one round of each relay, so no job starves.
    Within a group, the earliest `due_us` is first, so the clock runs while the others are computed.
    """

    def __init__(self) -> None:
        self._groups: dict[tuple[int, int], deque[PendingRound]] = {}  # none is empty
        self._count = 0

    def __len__(self) -> int:
        return self._count

    def add_round(self, entry: PendingRound, is_urgent: bool = False) -> None:
        key = entry.request.job, entry.request.plan.base_version
        group = self._groups.setdefault(key, deque())
        self._count += 1
        if is_urgent:
            group.appendleft(entry)
            self._groups = {key: group} | self._groups
        else:
            bisect.insort(group, entry, key=lambda queued: queued.request.due_us)

    def pop_round(self) -> PendingRound:
        key, group = next(iter(self._groups.items()))
        if len(group) == 1:
            del self._groups[key]
        self._count -= 1
        return group.popleft()

    def remove_client(self, client: Client) -> None:
        for key, group in list(self._groups.items()):
            kept = self._groups[key] = deque(entry for entry in group if entry.client is not client)
            self._count -= len(group) - len(kept)
            if not kept:
                del self._groups[key]


@dataclass(slots=True, eq=False)
class _Worker:
    versions: BaseVersionCache  # has the same contents as the worker's own
    rounds: deque[PendingRound] = field(default_factory=deque)  # in order of sending and of results
    connection: Connection = field(init=False)


class Dispatcher:
    def __init__(self, poller: Poller) -> None:
        self._poller = poller
        self._versions = BaseVersionCache(DISPATCHER_CACHE_BYTE_COUNT)
        # By digest, the rounds whose version is missing. The first one's client has been asked.
        self._incomplete: dict[bytes, list[PendingRound]] = {}
        self._queue = RoundQueue()
        self._workers: list[_Worker] = []
        self._kept_count: int | None = None
        # It gets each client's round with its version. A job on several machines replaces it.
        self.route_round: Callable[[PendingRound], None] = self.queue_round

    def add_client(
        self, stream: socket.socket, connection_type: type[Connection] = Connection
    ) -> Connection:
        client: Connection = connection_type(
            stream,
            self._poller,
            lambda header, file: self._accept_request(client, decode_request(header), file),
            lambda: self.remove_client(client),
        )
        return client

    def add_worker(self, stream: socket.socket, handle_loss: Callable[[], None]) -> None:
        worker = _Worker(BaseVersionCache(CACHE_BYTE_COUNT))
        worker.connection = get_local_connection_type(self._poller)(
            stream,
            self._poller,
            partial(self._forward_result, worker),
            partial(self._remove_worker, worker, handle_loss),
        )
        self._workers.append(worker)

    def count_workers(self) -> int:
        return len(self._workers)

    def has_queued_round(self) -> bool:
        return bool(self._queue)

    def retire_workers(self, kept_count: int) -> None:
        """Give no more rounds to the others, and end each one's connection once it has none."""
        self._kept_count = kept_count
        for worker in self._workers[kept_count:]:
            if not worker.rounds:
                worker.connection.shut_down()

    def queue_round(self, entry: PendingRound) -> None:
        self._queue.add_round(entry)

    def assign_rounds(self) -> None:
        """Give each idle worker a round, and a second one while there are rounds for all.

        The second hides the dispatcher's latency, but at the queue's end it would leave cores idle.
        """
        queue, workers = self._queue, self._workers[: self._kept_count]
        for round_count, reserved_count in ((0, 0), (1, len(workers))):
            for worker in workers:
                if len(queue) <= reserved_count:
                    break
                if len(worker.rounds) == round_count:
                    self._send_round(worker, queue.pop_round())

    def _accept_request(self, client: Connection, request: RoundRequest, file: memoryview) -> None:
        digest = request.version_digest
        if file and not request.has_version(cast(bytes, file)):
            for entry in self._incomplete.pop(digest, ()):
                entry.client.send_frame(entry.request.reject_version())
        elif file:  # the answer to a VersionRequest
            if len(file) >= MIN_LARGE_VERSION_BYTE_COUNT:
                use_huge_pages()
            cached = self._versions.add_file(digest, retain_blob(file))
            for entry in self._incomplete.pop(digest, ()):
                entry.file = cached
                self.route_round(entry)
        elif digest not in self._incomplete and (known := self._versions.find_file(digest)):
            self.route_round(PendingRound(client, request, known))
        else:
            entries = self._incomplete.setdefault(digest, [])
            entries.append(PendingRound(client, request))
            if len(entries) == 1:
                client.send_frame(VersionRequest(request.key))

    def remove_client(self, client: Connection) -> None:
        self._queue.remove_client(client)
        for digest, entries in list(self._incomplete.items()):
            remaining = self._incomplete[digest] = [e for e in entries if e.client is not client]
            if not remaining:
                del self._incomplete[digest]
            elif remaining[0] is not entries[0]:
                remaining[0].client.send_frame(VersionRequest(remaining[0].request.key))

    def _send_round(self, worker: _Worker, entry: PendingRound) -> None:
        digest = entry.request.version_digest
        is_cached = worker.versions.find_file(digest) is not None
        worker.versions.add_file(digest, entry.file)
        worker.rounds.append(entry)
        worker.connection.send_frame(entry.request, () if is_cached else [entry.file])

    def _forward_result(self, worker: _Worker, header: memoryview, payload: memoryview) -> None:
        worker.rounds.popleft().client.send_frame(_decode_result(header), [payload.toreadonly()])

    def _remove_worker(self, worker: _Worker, handle_loss: Callable[[], None]) -> None:
        self._workers.remove(worker)
        entries = worker.rounds
        if entries:
            entries[0].attempt_count += 1  # The others had not begun.
        for entry in reversed(entries):
            if entry.attempt_count < MAX_ATTEMPT_COUNT:
                self._queue.add_round(entry, is_urgent=True)
                continue
            failure = (
                f"{MAX_ATTEMPT_COUNT} processes died while they trained one round of "
                f"relay-{entry.request.plan.relay}; check the free memory and the model's code"
            )
            entry.client.send_frame(RoundResult(entry.request.key, failure=failure))
        handle_loss()

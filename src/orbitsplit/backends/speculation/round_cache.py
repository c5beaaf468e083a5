"""Computes a round once if both the speculator and a host request it, in either order."""

from collections.abc import Callable, Sequence
from typing import Any

import msgspec

from orbitsplit.backends.transport import Buffer
from orbitsplit.backends.workers.dispatcher import Client, PendingRound


class _SharedResult:
    """The client of a round that is computed for several."""

    def __init__(self, client: Client) -> None:
        self._clients = [client]
        self.frame: tuple[Any, Sequence[Buffer]] | None = None

    @property
    def is_closed(self) -> bool:
        return all(client.is_closed for client in self._clients)

    def add_client(self, client: Client) -> None:
        if self.frame:
            client.send_frame(*self.frame)
        else:
            self._clients.append(client)

    def send_frame(self, header: object, buffers: Sequence[Buffer] = ()) -> None:
        self.frame = header, buffers
        for client in self._clients:
            client.send_frame(header, buffers)


class RoundCache:
    """A request holds the whole plan and the digest of the base version, so it determines the result."""

    def __init__(self, route_round: Callable[[PendingRound], None], max_round_count: int) -> None:
        self._route_round = route_round
        self._max_round_count = max_round_count
        self._results: dict[bytes, _SharedResult] = {}  # by encoded request, oldest first
        self._speculator: Client | None = None  # Without one, no request repeats.
        self.hit_count = 0

    def add_round(self, entry: PendingRound) -> None:
        if entry.request.is_speculative:
            self._speculator = entry.client
        if self._speculator is None or self._speculator.is_closed:
            self._results.clear()
            self._route_round(entry)
            return
        request = msgspec.structs.replace(entry.request, due_us=0, is_speculative=False)
        key = msgspec.msgpack.encode(request)
        result = self._results.pop(key, None)
        if result and (result.frame or not result.is_closed):  # A closed one may be dropped.
            self.hit_count += 1
            result.add_client(entry.client)
            return
        result = self._results[key] = _SharedResult(entry.client)
        if len(self._results) > self._max_round_count:
            del self._results[next(iter(self._results))]
        self._route_round(PendingRound(result, entry.request, entry.file))

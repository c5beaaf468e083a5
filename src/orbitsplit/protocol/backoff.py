"""The one policy for a peer that does not answer: try it again, after a delay that doubles."""

from collections.abc import Hashable
from typing import Generic, TypeVar

from orbitsplit.protocol.context import NodeContext

MAX_BACKOFF_FACTOR = 8
Peer = TypeVar("Peer", bound=Hashable)


class Backoff(Generic[Peer]):
    """Consecutive timeouts by peer. A reply ends them, and so do three windows without one more."""

    def __init__(
        self, context: NodeContext, initial_delay_us: int, max_factor: int = MAX_BACKOFF_FACTOR
    ) -> None:
        self._context = context
        self._initial_delay_us = initial_delay_us
        self._max_factor = max_factor
        self._timeouts: dict[Peer, tuple[int, int]] = {}  # the count, and the time of the retry

    def record_timeout(self, peer: Peer) -> None:
        """Delay the next attempt. Attempts that fail during that delay count as one."""
        if not self.is_delayed(peer):
            retry_us = self._context.now_us + self._initial_delay_us * self.get_factor(peer)
            self._timeouts[peer] = (self.count_timeouts(peer) + 1, retry_us)

    def record_reply(self, peer: Peer) -> None:
        self._timeouts.pop(peer, None)

    def count_timeouts(self, peer: Peer) -> int:
        if peer not in self._timeouts:
            return 0
        context, (count, retry_us) = self._context, self._timeouts[peer]
        return count if context.now_us < retry_us + 3 * context.timing.pass_window_us else 0

    def get_factor(self, peer: Peer) -> int:
        """Return the factor of the next delay, and of a timeout that may have been too short."""
        return min(1 << self.count_timeouts(peer), self._max_factor)

    def get_retry_us(self, peer: Peer) -> int:
        return self._timeouts.get(peer, (0, 0))[1]

    def is_delayed(self, peer: Peer) -> bool:
        return peer in self._timeouts and self._context.now_us < self.get_retry_us(peer)

    def list_delayed(self) -> list[Peer]:
        if not self._timeouts:
            return []
        return [peer for peer in self._timeouts if self.is_delayed(peer)]

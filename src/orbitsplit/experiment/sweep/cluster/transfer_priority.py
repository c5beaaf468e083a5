"""Lets results and moves precede periodic checkpoints, which no job waits for."""

import contextlib
import time
from collections.abc import Callable, Iterator

MAX_CALL_PRIORITY_S = 5.0  # A silent worker delays the others' checkpoints by no more.
REPLY_PRIORITY_S = 1.0  # in which the launcher stores a reply, and makes the next call
MAX_CHECKPOINT_DELAY_S = 30.0
POLL_INTERVAL_S = 0.25


class TransferPriority:
    def __init__(self) -> None:
        self._deadlines_s: dict[object, float] = {}  # by urgent call; None is the last that ended

    @contextlib.contextmanager
    def mark_urgent_call(self) -> Iterator[None]:
        self._deadlines_s[key := object()] = time.monotonic() + MAX_CALL_PRIORITY_S
        try:
            yield
            self._deadlines_s[None] = time.monotonic() + REPLY_PRIORITY_S
        finally:
            del self._deadlines_s[key]

    def should_defer(self, deadline_s: float) -> bool:
        """Return whether a checkpoint that may be deferred until `deadline_s` has to wait now."""
        urgent_deadline_s = max(self._deadlines_s.copy().values(), default=0.0)
        return time.monotonic() < min(deadline_s, urgent_deadline_s)

    def wait_for_urgent_calls(self, deadline_s: float, should_wait: Callable[[], bool]) -> None:
        """Return by `deadline_s`. Raise OSError if `should_wait` returns False first."""
        while self.should_defer(deadline_s):
            if not should_wait():
                raise OSError("the checkpoint is no longer needed")
            time.sleep(POLL_INTERVAL_S)

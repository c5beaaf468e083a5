"""Limits how many relays of one machine train at once, to a few for each core.

More would only hold memory, and delay the satellites for which the clock waits.
A permit is a byte in a named pipe. No result depends on it.
"""

import contextlib
import math
import os
import select
from pathlib import Path

from orbitsplit.backends.transport import Poller
from orbitsplit.scenario import Scenario
from orbitsplit.system_limits import count_cores

PIPE_NAME = "permits"


def count_permits(core_count: float, is_builtin_model: bool) -> int:
    """A round also waits for sensor hosts that serve others. A user's model holds more memory."""
    return math.ceil(core_count * (3 if is_builtin_model else 1.5))


class PermitPipe:
    """Holds the permits for the hosts whose sockets are in `directory`."""

    def __init__(self, directory: Path, scenario: Scenario) -> None:
        self._permit_count = count_permits(count_cores(), scenario.model.factory is None)
        os.mkfifo(directory / PIPE_NAME)
        self._descriptor = os.open(directory / PIPE_NAME, os.O_RDWR | os.O_NONBLOCK)
        self.refill_permits()

    def refill_permits(self) -> None:
        """Call this when a host has died, since it may have held some."""
        with contextlib.suppress(BlockingIOError):
            os.read(self._descriptor, select.PIPE_BUF)
        os.write(self._descriptor, bytes(self._permit_count))

    def close(self) -> None:
        os.close(self._descriptor)


class RoundPermits:
    """One host's access to the pipe. It never blocks: the poller wakes it, first come first served."""

    def __init__(self, directory: Path, poller: Poller) -> None:
        self._descriptor = os.open(directory / PIPE_NAME, os.O_RDWR | os.O_NONBLOCK)
        self._poller = poller
        self._has_spare = self._is_waiting = False

    def request_permit(self) -> bool:
        """Return whether `take_permit` may follow."""
        if not (self._has_spare or self._is_waiting or self._read_permit()):
            self._is_waiting = True
            self._poller.add_descriptor(self._descriptor, self._handle_input, select.EPOLLEXCLUSIVE)
        return self._has_spare

    def take_permit(self) -> None:
        self._has_spare = False

    def release_permit(self) -> None:
        os.write(self._descriptor, b"\0")

    def release_spare(self) -> None:
        if self._has_spare:
            self._has_spare = False
            self.release_permit()

    def _handle_input(self, mask: int) -> None:
        self._poller.remove_descriptor(self._descriptor)
        self._is_waiting = False
        self._read_permit()

    def _read_permit(self) -> bool:
        with contextlib.suppress(BlockingIOError):
            permits = os.read(self._descriptor, 2)
            self._has_spare = True
            if len(permits) > 1:  # Two releases can wake one host, so this wakes the next.
                self.release_permit()
        return self._has_spare

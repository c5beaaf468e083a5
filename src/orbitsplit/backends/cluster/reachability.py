"""An agent's test of whether its machine reaches the job's other machines."""

import contextlib
import errno
import select
import socket
import time
from collections.abc import Mapping

from orbitsplit.backends.cluster import wire

PROBE_COUNT_PER_TIMEOUT = 8


class Reachability:
    """It never blocks. Each attempt is a new connection, so no retransmission's backoff delays it."""

    def __init__(self, timeout_s: float) -> None:
        self._timeout_s = timeout_s
        self._attempts: dict[
            int, tuple[socket.socket, int]
        ] = {}  # with the first error, by machine
        self._failure_counts: dict[int, int] = {}  # in succession
        self._probed_s = 0.0

    def list_unreachable(self, addresses: Mapping[int, tuple[str, int]]) -> list[int]:
        """Return the machines of `addresses` that have answered no attempt for the timeout."""
        if (
            now_s := time.monotonic()
        ) - self._probed_s >= self._timeout_s / PROBE_COUNT_PER_TIMEOUT:
            self._probed_s = now_s
            self._failure_counts = {
                machine: 0
                if _finish_attempt(*attempt)
                else self._failure_counts.get(machine, 0) + 1
                for machine, attempt in self._attempts.items()
            }
            self._attempts = {
                machine: _start_attempt(address) for machine, address in addresses.items()
            }
        counts = self._failure_counts
        return [key for key in addresses if counts.get(key, 0) > PROBE_COUNT_PER_TIMEOUT]


def accept_probes(listener: socket.socket) -> None:
    """Close the other agents' connections, which would fill the backlog of `listener`."""
    listener.setblocking(False)
    with contextlib.suppress(OSError):
        for _ in range(wire.LISTEN_BACKLOG):
            listener.accept()[0].close()


def _start_attempt(address: tuple[str, int]) -> tuple[socket.socket, int]:
    stream = socket.socket(wire.get_family(address[0]))
    stream.setblocking(False)
    return stream, stream.connect_ex(address)


def _finish_attempt(stream: socket.socket, error_number: int) -> bool:
    """Return whether the machine has answered. A refusal may come from a firewall."""
    with stream:
        poll = select.poll()
        poll.register(stream, select.POLLOUT)
        if error_number == errno.EINPROGRESS and poll.poll(0):
            error_number = stream.getsockopt(socket.SOL_SOCKET, socket.SO_ERROR)
    return error_number in (0, errno.ECONNRESET, errno.EPIPE)

"""An agent's test of whether its machine reaches the job's other machines."""

import contextlib
import errno
import select
import socket
import time
from collections import deque
from collections.abc import Mapping

from orbitsplit.backends.remote import wire

PROBE_COUNT_PER_TIMEOUT = 8
OPEN_PROBE_COUNT = 3  # to each machine: one connects, and the others wait for a reset
PROBE_PAYLOAD = bytes(1024)  # A firewall may reset a connection only once it carries data.


class _Probes:
    """The connections to one machine, the oldest first."""

    def __init__(self) -> None:
        self.failure_count = 0  # in succession
        self._streams: deque[socket.socket] = deque()
        self._error_number = 0  # of the last `connect_ex`

    def start_attempt(self, address: tuple[str, int]) -> None:
        self._streams.append(stream := socket.socket(wire.get_family(address[0])))
        stream.setblocking(False)
        self._error_number = stream.connect_ex(address)

    def finish_attempt(self, counts_resets: bool) -> None:
        is_reachable = _is_answered(self._streams[-1], self._error_number)
        with contextlib.suppress(OSError):
            self._streams[-1].send(PROBE_PAYLOAD, socket.MSG_NOSIGNAL)
        if not is_reachable:
            self.close()  # These would prolong a partition that has ended.
        elif len(self._streams) == OPEN_PROBE_COUNT:
            with self._streams.popleft() as stream:  # The other agent neither writes nor closes.
                is_reachable = not (counts_resets and _is_ready(stream, select.POLLIN))
        self.failure_count = 0 if is_reachable else self.failure_count + 1

    def close(self) -> None:
        while self._streams:
            self._streams.pop().close()


class Reachability:
    """It never blocks. Each attempt is a new connection, so no retransmission's backoff delays it."""

    def __init__(self, timeout_s: float) -> None:
        self._interval_s = timeout_s / PROBE_COUNT_PER_TIMEOUT
        self._probes: dict[int, _Probes] = {}  # by machine
        self._accepted_streams: deque[socket.socket] = deque()
        self._probed_s = 0.0
        self._progress_count = 0

    def list_unreachable(
        self, addresses: Mapping[int, tuple[str, int]], progress_count: int = 0
    ) -> list[int]:
        """Return the machines of `addresses` to which every attempt has failed for the timeout.

        The hosts retransmit, so a reset is a failure only while `progress_count` is constant.
        """
        if (now_s := time.monotonic()) - self._probed_s >= self._interval_s:
            is_stalled = progress_count == self._progress_count
            self._probed_s, self._progress_count = now_s, progress_count
            for machine in self._probes.keys() - addresses.keys():
                self._probes.pop(machine).close()
            for probes in self._probes.values():
                probes.finish_attempt(counts_resets=is_stalled)
            for machine, address in addresses.items():
                self._probes.setdefault(machine, _Probes()).start_attempt(address)
        return [
            machine
            for machine, probes in self._probes.items()
            if machine in addresses and probes.failure_count > PROBE_COUNT_PER_TIMEOUT
        ]

    def accept_probes(self, listener: socket.socket, machine_count: int) -> None:
        """Empty the backlog of `listener`. Keep the connections that `machine_count` agents watch."""
        listener.setblocking(False)
        for stream in list(self._accepted_streams):
            if _is_ready(stream, select.POLLRDHUP):  # It would evict a slower agent's open probe.
                self._accepted_streams.remove(stream)
                stream.close()
        with contextlib.suppress(OSError):
            for _ in range(wire.LISTEN_BACKLOG):
                self._accepted_streams.append(listener.accept()[0])
                if len(self._accepted_streams) > (OPEN_PROBE_COUNT + 2) * machine_count:
                    self._accepted_streams.popleft().close()


def _is_answered(stream: socket.socket, error_number: int) -> bool:
    """A refusal is no answer, because it may come from a firewall."""
    if error_number == errno.EINPROGRESS and _is_ready(stream, select.POLLOUT):
        error_number = stream.getsockopt(socket.SOL_SOCKET, socket.SO_ERROR)
    return error_number in (0, errno.ECONNRESET, errno.EPIPE)


def _is_ready(stream: socket.socket, event_mask: int) -> bool:
    poll = select.poll()
    poll.register(stream, event_mask)
    return bool(poll.poll(0))

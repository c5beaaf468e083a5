"""Divides a job's rounds among machines, by the times that their earlier rounds took.

It performs no I/O and reads no clock. journal/cluster-futures.md has the measurements.
"""

import bisect
import math
from collections import deque
from collections.abc import Callable
from dataclasses import dataclass, field

from orbitsplit.backends.workers.dispatcher import PendingRound
from orbitsplit.backends.workers.frames import RoundKey, RoundResult

# A round gets another copy after LATE_FACTOR times its expected duration, plus LATE_MARGIN_S.
LATE_FACTOR = 2.0
LATE_MARGIN_S = 0.1
MAX_SLOWDOWN = 2.0  # of a machine that gets rounds from a short queue, relative to the fastest
MAX_ROUNDS_PER_WORKER = 2  # The second hides the network's latency.
# The root's cores run the hosts, for which every slot waits. They train only if the other
# machines need longer for the queue than this, times the square of their share of all workers.
MIN_ROOT_BACKLOG_S = 1.3
# In a sweep, other jobs' rounds delay a job's own, and a copy takes a core from one of them.
SWEEP_LATE_MARGIN_S = 1.0
PROBE_INTERVAL_S = 1.0  # between the copies that time a machine that is too slow to get rounds
SMOOTHING_WEIGHT = 0.2


@dataclass(slots=True, eq=False)
class _Future:
    round: PendingRound
    relative_size: float
    is_done: bool = False


@dataclass(slots=True)
class _Copy:
    future: _Future
    sent_s: float
    depth: float  # the machine's rounds per worker, with this one
    round_s: float  # the machine's estimate at `sent_s`
    is_probe: bool
    is_awaited: bool  # If not, the round has another copy or is in the queue.


@dataclass(slots=True, eq=False)
class Machine:
    worker_count: int
    send_round: Callable[[PendingRound], None]
    round_s: float = 0.0  # from sending a round to its result, without queueing; 0 if unknown
    is_late: bool = False  # It gets no rounds until its next result.
    used_s: float = 0.0
    result_count: int = 0  # without the copies that were not the first
    copies: dict[RoundKey, _Copy] = field(default_factory=dict)

    def get_depth(self) -> float:
        return max((len(self.copies) + 1) / self.worker_count, 1.0)


class Balancer:
    """The first result of a round's copies goes to its client. `root` is never removed."""

    def __init__(self, root: Machine, is_in_sweep: bool = False) -> None:
        """A sweep needs every core, so its roots train even while the queue is short."""
        self._root = root
        self._root_backlog_s = 0.0 if is_in_sweep else MIN_ROOT_BACKLOG_S
        self._late_margin_s = SWEEP_LATE_MARGIN_S if is_in_sweep else LATE_MARGIN_S
        self._machines = [root]
        self._queue: deque[_Future] = deque()  # in order of `due_us`
        self._late_futures: list[_Future] = []
        self._mean_size = 0.0

    def add_machine(self, machine: Machine) -> None:
        self._machines.append(machine)

    def has_other_machine(self) -> bool:
        return len(self._machines) > 1

    def remove_machine(self, machine: Machine) -> None:
        self._machines.remove(machine)
        self.repeat_rounds(machine)

    def repeat_rounds(self, machine: Machine) -> None:
        """Give every round of `machine`, which is silent or lost, another copy."""
        for copy in machine.copies.values():
            self._repeat_round(machine, copy)

    def add_round(self, entry: PendingRound) -> None:
        size = max(sum(map(len, entry.request.plan.steps)), 1)
        self._mean_size = _smooth_value(self._mean_size, size)
        future = _Future(entry, max(size / self._mean_size, 1.0))
        bisect.insort(self._queue, future, key=lambda queued: queued.round.request.due_us)

    def cancel_rounds(self, failure: str) -> None:
        """Answer every open round, so that a client which serves other jobs releases its request."""
        for future in (
            *self._queue,
            *self._late_futures,
            *(copy.future for machine in self._machines for copy in machine.copies.values()),
        ):
            if not future.is_done:
                future.is_done = True
                result = RoundResult(future.round.request.key, failure=failure)
                future.round.client.send_frame(result, [b""])

    def accept_result(
        self, machine: Machine, result: RoundResult, payload: bytes | memoryview, now_s: float
    ) -> None:
        copy = machine.copies.pop(result.key)
        round_s = (now_s - copy.sent_s) / copy.depth
        machine.round_s = round_s if copy.is_probe else _smooth_value(machine.round_s, round_s)
        machine.is_late, machine.used_s = False, now_s
        if not copy.future.is_done:
            copy.future.is_done = True
            machine.result_count += 1
            copy.future.round.client.send_frame(result, [payload])

    def repeat_late_rounds(self, now_s: float) -> None:
        fastest_s = self._find_fastest_s() or math.inf
        for machine in self._machines:
            for copy in machine.copies.values():
                expected_s = (copy.round_s or fastest_s) * copy.depth * copy.future.relative_size
                if now_s - copy.sent_s > LATE_FACTOR * expected_s + self._late_margin_s:
                    self._repeat_round(machine, copy)

    def assign_rounds(self, now_s: float) -> None:
        self._late_futures = [
            future
            for future in self._late_futures
            if not self._try_assign(future, now_s, is_late=True)
        ]
        while self._queue and self._try_assign(self._queue[0], now_s, is_late=False):
            self._queue.popleft()

    def _repeat_round(self, machine: Machine, copy: _Copy) -> None:
        if copy.is_awaited:
            copy.is_awaited, machine.is_late = False, machine is not self._root
            self._late_futures.append(copy.future)

    def _find_fastest_s(self) -> float:
        times_s = (machine.round_s for machine in self._machines if not machine.is_late)
        return min(filter(None, times_s), default=0.0)

    def _try_assign(self, future: _Future, now_s: float, is_late: bool) -> bool:
        """Send `future` to the machine that should end it first. Return False if it must wait."""
        if future.is_done or future.round.client.is_closed:
            return True
        machines = [machine for machine in self._machines if not machine.is_late]
        fastest_s = self._find_fastest_s() or 1.0
        times_s = {machine: machine.round_s or fastest_s for machine in machines}
        rate = sum(machine.worker_count / time_s for machine, time_s in times_s.items())
        limit_s = MAX_SLOWDOWN * fastest_s + len(self._queue) / rate
        usable = [machine for machine in machines if times_s[machine] <= limit_s]
        others = [machine for machine in usable if machine is not self._root]
        remote_rate = sum(other.worker_count / times_s[other] for other in others)
        remote_count = sum(other.worker_count for other in others)
        remote_share = remote_count / (remote_count + self._root.worker_count)
        if not is_late and len(self._queue) < self._root_backlog_s * remote_share**2 * remote_rate:
            usable = others
        worker_count = sum(machine.worker_count for machine in usable)
        max_depth = MAX_ROUNDS_PER_WORKER if len(self._queue) > worker_count else 1

        def get_rank(machine: Machine) -> tuple[bool, bool, float]:
            cost_s = times_s[machine] * (1 + len(machine.copies) / machine.worker_count)
            return machine.get_depth() > 1, machine is self._root, cost_s

        candidates = [
            machine
            for machine in usable
            if machine.get_depth() <= max_depth
            and times_s[machine] * machine.get_depth() <= limit_s
            and future.round.request.key not in machine.copies
        ]
        if not candidates:
            return False
        self._send_copy(min(candidates, key=get_rank), future, now_s, is_probe=False)
        for machine in machines:
            is_unused = not machine.copies and now_s - machine.used_s > PROBE_INTERVAL_S
            if is_unused and times_s[machine] > limit_s:
                self._send_copy(machine, future, now_s, is_probe=True)
        return True

    def _send_copy(self, machine: Machine, future: _Future, now_s: float, is_probe: bool) -> None:
        machine.copies[future.round.request.key] = _Copy(
            future, now_s, machine.get_depth(), machine.round_s, is_probe, is_awaited=not is_probe
        )
        machine.send_round(future.round)


def _smooth_value(mean: float, value: float) -> float:
    return mean + SMOOTHING_WEIGHT * (value - mean) if mean else value

"""Notices that the tasks of a fork server are about to exhaust the memory, before the kernel does."""

import contextlib
import itertools
import os
import signal
import time
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import NamedTuple

from orbitsplit.experiment.execution.capacity import USABLE_MEMORY_FRACTION, Resources
from orbitsplit.system_limits import (
    read_memory_allowance,
    read_proportional_bytes,
    read_resident_bytes,
)
from orbitsplit.units import format_bytes

# A task is stopped when less memory is left. That covers the allocations between two samples.
RESERVE_FRACTION = 0.08
MAX_RESERVE_BYTE_COUNT = 1 << 30
LAST_RESERVE_FRACTION = 0.25  # of that reserve, for a task that runs alone and cannot use less
ALLOCATED_BYTES_PER_CORE_S = 2e9  # at most
MIN_INTERVAL_S, MAX_INTERVAL_S = 0.003, 0.1
MIN_OWN_FRACTION = 0.25  # of the memory. With less, other programs have caused the shortage.


class Shortage(NamedTuple):
    reason: str
    process_count: int  # of the tasks


def compute_reserve_bytes(machine: Resources) -> float:
    return min(RESERVE_FRACTION * machine.memory_byte_count, MAX_RESERVE_BYTE_COUNT)


def has_free_memory(byte_count: int, machine: Resources) -> bool:
    """Return whether `byte_count` more bytes would now leave twice the reserve."""
    return read_memory_allowance().amount - byte_count >= 2 * compute_reserve_bytes(machine)


class MemoryWatch:
    def __init__(self, machine: Resources) -> None:
        self._machine = machine
        self._due_s = 0.0

    def get_timeout_s(self) -> float:
        """Return the time until the next sample, which is shorter the less memory is left."""
        return max(self._due_s - time.monotonic(), 0)

    @contextlib.contextmanager
    def interrupt_when_due(self, take_sample: Callable[[], None]) -> Iterator[None]:
        """Call `take_sample` from a timer while the caller loads something. It may not fork."""

        def set_timer() -> None:
            signal.setitimer(signal.ITIMER_REAL, max(self.get_timeout_s(), MIN_INTERVAL_S))

        def handle_timer(*_: object) -> None:
            if is_loading:
                take_sample()
                set_timer()

        is_loading = True
        former_handler = signal.signal(signal.SIGALRM, handle_timer)
        set_timer()
        try:
            yield
        finally:
            is_loading = False
            signal.setitimer(signal.ITIMER_REAL, 0)
            signal.signal(signal.SIGALRM, former_handler)

    def find_shortage(self, is_reducible: bool) -> Shortage | None:
        """Take a sample if one is due. `is_reducible` means that the tasks could use less memory."""
        if self.get_timeout_s():
            return None
        machine, allowance = self._machine, read_memory_allowance()
        fraction = 1 if is_reducible else LAST_RESERVE_FRACTION
        spare_byte_count = allowance.amount - fraction * compute_reserve_bytes(machine)
        interval_s = spare_byte_count / (ALLOCATED_BYTES_PER_CORE_S * machine.core_count)
        self._due_s = time.monotonic() + min(max(interval_s, MIN_INTERVAL_S), MAX_INTERVAL_S)
        if spare_byte_count >= 0:
            return None
        pids = _list_process_ids()
        # The cheap lower bounds come first, because a proportional size takes a page table walk.
        lower_bounds = itertools.chain(
            map(read_resident_bytes, pids), itertools.accumulate(map(read_proportional_bytes, pids))
        )
        if all(bound < MIN_OWN_FRACTION * machine.memory_byte_count for bound in lower_bounds):
            self._due_s = time.monotonic() + MAX_INTERVAL_S
            return None
        reason = (
            f"out of memory: {allowance.limit_name} left {format_bytes(allowance.amount)} of "
            f"{format_bytes(machine.memory_byte_count / USABLE_MEMORY_FRACTION)}"
        )
        return Shortage(reason, len(pids) - 1)


def _list_process_ids() -> list[str]:
    """Return those of this process and its descendants."""
    pids = [str(os.getpid())]
    for pid in pids:
        with contextlib.suppress(OSError):  # It has exited.
            pids += Path(f"/proc/{pid}/task/{pid}/children").read_text().split()
    return pids

"""Tells the launcher's watchdog of training steps, during which a job's clock stands still.

The fork server's descendants share a table of each process group's last step. Groups may collide.
Another machine of a job reports its own last step, and the root records each change as a step.
"""

import mmap
import os
import time
from collections.abc import Hashable

from orbitsplit.records.memory_files import create_memory_file

ENTRY_COUNT = 2048  # `ulimit -f` applies to the table's file too.
STANDING_HOSTS_GROUP = 0


class StepTimes:
    current: "StepTimes | None" = None  # in a fork server or an agent, and its descendants

    def __init__(self, descriptor: int) -> None:
        self._times_ns = memoryview(mmap.mmap(descriptor, 8 * ENTRY_COUNT)).cast("Q")
        self.group_id = STANDING_HOSTS_GROUP  # A task's process sets its own.

    def get_time_ns(self, group_id: int) -> int:
        return self._times_ns[group_id % ENTRY_COUNT]

    def set_time(self) -> None:
        self._times_ns[self.group_id % ENTRY_COUNT] = time.monotonic_ns()


def create_table_file() -> int:
    descriptor = create_memory_file("step-times")
    os.ftruncate(descriptor, 8 * ENTRY_COUNT)
    return descriptor


def record_step() -> None:
    if StepTimes.current:
        StepTimes.current.set_time()


def get_step_time_ns() -> int:
    """Return the time of the last step of this process's group, or 0."""
    table = StepTimes.current
    return table.get_time_ns(table.group_id) if table else 0


class RemoteSteps:
    """Makes the steps of a job's other machines count as steps of this process's group."""

    def __init__(self) -> None:
        self._times_ns: dict[Hashable, int] = {}  # by machine, each on its own clock

    def update_time(self, machine: Hashable, step_time_ns: int) -> None:
        if step_time_ns != self._times_ns.get(machine, 0):
            self._times_ns[machine] = step_time_ns
            record_step()

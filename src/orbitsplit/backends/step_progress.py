"""Tells the launcher's watchdog of training steps, during which a job's clock stands still.

The fork server's descendants share a table of each process group's last step. Groups may collide.
"""

import mmap
import os
import time

ENTRY_COUNT = 2048  # `ulimit -f` applies to the table's file too.
STANDING_HOSTS_GROUP = 0


class StepTimes:
    current: "StepTimes | None" = None  # in the fork server and its descendants

    def __init__(self, descriptor: int) -> None:
        self._times_ns = memoryview(mmap.mmap(descriptor, 8 * ENTRY_COUNT)).cast("Q")
        self.group_id = STANDING_HOSTS_GROUP  # A task's process sets its own.

    def get_time_ns(self, group_id: int) -> int:
        return self._times_ns[group_id % ENTRY_COUNT]

    def set_time(self) -> None:
        self._times_ns[self.group_id % ENTRY_COUNT] = time.monotonic_ns()


def create_table_file() -> int:
    from orbitsplit.records.shared_blobs import create_memory_file

    descriptor = create_memory_file("step-times")
    os.ftruncate(descriptor, 8 * ENTRY_COUNT)
    return descriptor


def record_step() -> None:
    if StepTimes.current:
        StepTimes.current.set_time()

"""Keeps each of a single job's hosts on a few cores of a large machine (journal/serial-path.md)."""

import contextlib
import itertools
import os

from orbitsplit.backends.isolation import runs_user_code
from orbitsplit.records.shared_blobs import MIN_SHARED_BYTE_COUNT
from orbitsplit.simulation.placement import Placement
from orbitsplit.simulation.world import World
from orbitsplit.system_limits import count_cores

GROUP_CORE_COUNT = 4  # so that a host finds an idle core, whichever others its slot wakes
MIN_CORE_COUNT = 16  # Fewer are busy, and the kernel must then balance all of them.


def list_core_groups(world: World, placement: Placement) -> list[list[int]]:
    """Return no group if a host could use more cores, or if other programs probably share them.

    A host with several nodes is busy, and a large model or the user's code can compute in threads.
    """
    cores = sorted(os.sched_getaffinity(0))
    if (
        not MIN_CORE_COUNT <= len(cores) == count_cores()
        or placement.host_count <= len(world.node_table.disk_nodes)
        or world.learner.version_byte_count >= MIN_SHARED_BYTE_COUNT
        or runs_user_code(world)
    ):
        return []
    count = len(cores) // GROUP_CORE_COUNT
    bounds = [index * len(cores) // count for index in range(count + 1)]
    return [cores[start:end] for start, end in itertools.pairwise(bounds)]


def confine_host(core_groups: list[list[int]], index: int) -> None:
    """Call it in the process of host `index`."""
    if core_groups:
        with contextlib.suppress(OSError):  # A container may forbid it.
            os.sched_setaffinity(0, core_groups[index % len(core_groups)])

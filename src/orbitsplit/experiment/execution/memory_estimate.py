"""The one estimate of a job's memory, for `plan`, the admission and the number of processes.

journal/memory-estimate.md has the runs to which the constants were fitted. The launcher imports
this module, so it imports no NumPy.
"""

import math
from collections.abc import Iterable

from orbitsplit.experiment.execution.executor import JobSize
from orbitsplit.learning.memory import MAX_RETAINED_BYTE_COUNT, MIN_LARGE_VERSION_BYTE_COUNT
from orbitsplit.records.readers import estimate_reader_bytes

MIB = 1 << 20
MIN_SHARED_BYTE_COUNT = MIB  # as in records/shared_blobs.py
LAUNCHER_BYTE_COUNT = 30 * MIB  # when it measures the available memory
COMMAND_BYTE_COUNT = LAUNCHER_BYTE_COUNT + 110 * MIB  # with the fork server
PYTORCH_BYTE_COUNT = 150 * MIB
TASK_BYTE_COUNT = 50 * MIB  # a check, or a job's coordinator and evaluator
REPORT_PROCESS_BYTE_COUNT = 35 * MIB
FIGURE_BYTE_COUNT = 8 * MIB
MAX_REPORT_PROCESS_COUNT = 6  # that have work at once, for one job's figures
MIN_PROCESS_BYTE_COUNT = 5 * MIB
MAX_PROCESS_BYTE_COUNT = 6 * MIB
PROCESS_BYTES_PER_NODE = 3700  # of the whole job
STANDING_HOST_BYTE_COUNT = 2 * MIB  # more, because it builds what an own host inherits
# A forked process writes to ever more of its inherited pages, until it has held every role.
COPIED_BYTES_PER_PROCESS = 4.5 * MIB
COPYING_VERSION_COUNT = 60
BYTES_PER_NODE = 70_000
BYTES_PER_SENSOR = 850
BYTES_PER_LOGIT = 12  # of the evaluated clips
CONTACT_BLOCK_COPIES = 9  # while one is computed
ACTIVATION_COPIES_PER_STEP = 3
PYTORCH_ACTIVATION_COPIES_PER_STEP = 24  # with those of the sensors, and of inner layers
MODEL_COPIES_PER_ROUND = 8
MODEL_COPIES_PER_BUILD = 14
MODEL_COPIES_PER_JOB = 42  # the satellites' blobs, and a commit's float64 tensors
MODEL_COPIES_PER_VERIFICATION = 30
CARRIED_COPIES_PER_RELAY = 1.5
# Nodes of one process share their values. With a process for each node, they keep this many more.
MODEL_COPIES_PER_NODE = 11
LARGE_MODEL_COPIES_PER_NODE = 3.2  # Its freed copies are returned to the system.
MIN_KEPT_PAYLOAD_COPIES, MAX_KEPT_PAYLOAD_COPIES = 5, 18  # on the present and former replicas


def estimate_command_bytes(sizes: Iterable[JobSize | None]) -> int:
    """Return what tasks of `sizes` inherit from the fork server, and so need only once."""
    known_sizes = list(filter(None, sizes))
    byte_counts = {size.dataset_key: size.dataset_byte_count for size in known_sizes}
    return (
        COMMAND_BYTE_COUNT
        + PYTORCH_BYTE_COUNT * any(size.uses_pytorch for size in known_sizes)
        + sum(byte_count for key, byte_count in byte_counts.items() if key)
    )


def estimate_process_bytes(size: JobSize) -> int:
    """Return the memory of a host or worker, without its nodes and rounds."""
    version_count = max(size.version_count, size.version_limit)
    copied_fraction = math.sqrt(min(version_count / COPYING_VERSION_COUNT, 1))
    byte_count = MIN_PROCESS_BYTE_COUNT + PROCESS_BYTES_PER_NODE * size.disk_node_count
    return round(
        min(byte_count, MAX_PROCESS_BYTE_COUNT) + copied_fraction * COPIED_BYTES_PER_PROCESS
    )


def estimate_round_bytes(size: JobSize) -> int:
    copy_count = (
        PYTORCH_ACTIVATION_COPIES_PER_STEP if size.uses_pytorch else ACTIVATION_COPIES_PER_STEP
    )
    step_byte_count = copy_count * size.step_clip_count * size.activation_byte_count
    return step_byte_count + MODEL_COPIES_PER_ROUND * size.version_byte_count


def estimate_world_bytes(size: JobSize) -> int:
    """Return the memory of a task that builds the job's world."""
    return round(
        TASK_BYTE_COUNT
        + MODEL_COPIES_PER_BUILD * size.version_byte_count
        + BYTES_PER_SENSOR * size.sensor_count
        + size.partition_byte_count
        + CONTACT_BLOCK_COPIES * size.contact_byte_count
        + size.dataset_byte_count * (not size.dataset_key)
        + size.mobility_byte_count
        + size.cache_byte_count
    )


def estimate_state_bytes(size: JobSize, host_count: int) -> int:
    """Return the memory that a running job needs even if it shares its hosts and workers."""
    byte_count = estimate_world_bytes(size) + BYTES_PER_LOGIT * size.logit_count
    byte_count += size.is_followed * estimate_verification_bytes(size, 1)
    if size.is_central:
        return byte_count
    return byte_count + _estimate_node_bytes(size, host_count)


def estimate_verification_bytes(size: JobSize, core_count: float) -> int:
    """Return the memory of a job's verification or report, with readers on `core_count` cores."""
    process_count = min(math.ceil(core_count), MAX_REPORT_PROCESS_COUNT)
    return (
        TASK_BYTE_COUNT
        + MODEL_COPIES_PER_VERIFICATION * size.version_byte_count
        + max(
            estimate_reader_bytes(size.version_count, size.relay_count, math.ceil(core_count)),
            FIGURE_BYTE_COUNT + (process_count - 1) * REPORT_PROCESS_BYTE_COUNT,
        )
    )


def _estimate_node_bytes(size: JobSize, host_count: int) -> int:
    """Return the memory of the nodes' state, versions, payloads and sums."""
    version_byte_count = size.version_byte_count
    separation = math.sqrt((host_count - 1) / size.default_process_count)
    copy_count: float = MODEL_COPIES_PER_JOB - MODEL_COPIES_PER_BUILD
    copy_count += size.relay_count * (1 + CARRIED_COPIES_PER_RELAY * size.has_carriers)
    byte_count = BYTES_PER_NODE * size.disk_node_count
    if size.shares_blobs and version_byte_count >= MIN_SHARED_BYTE_COUNT:  # Each blob exists once.
        byte_count += host_count * min(version_byte_count, MAX_RETAINED_BYTE_COUNT)
    elif version_byte_count >= MIN_LARGE_VERSION_BYTE_COUNT:
        copy_count += separation**0.25 * LARGE_MODEL_COPIES_PER_NODE * size.disk_node_count
    else:
        copy_count += separation * MODEL_COPIES_PER_NODE * size.disk_node_count
    kept_copy_count = MIN_KEPT_PAYLOAD_COPIES + separation * (
        MAX_KEPT_PAYLOAD_COPIES - MIN_KEPT_PAYLOAD_COPIES
    )
    return round(
        byte_count + copy_count * version_byte_count + kept_copy_count * size.kept_byte_count
    )

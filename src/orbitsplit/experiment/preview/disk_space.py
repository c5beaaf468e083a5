"""The size of a job's run directory. benchmarks/calibrate_plan.py fits the constants."""

import math

from orbitsplit.contacts.blocks import BLOCK_US, PERMANENT_BLOCK_COUNT
from orbitsplit.contacts.carrier_routes import PERMANENT_TABLE_COUNT, SPAN_STEP_COUNT
from orbitsplit.contacts.plan import MIN_WINDOW_BLOCK_COUNT, PAST_BLOCK_COUNT
from orbitsplit.experiment.executor import JobSize
from orbitsplit.experiment.job.checkpoint_retention import (
    RECENT_CHECKPOINT_COUNT,
    compute_span_length,
)
from orbitsplit.experiment.preview.forecast import Workload, choose_sample_us
from orbitsplit.protocol.consensus.leader import MIN_ANNOUNCED_VERSION
from orbitsplit.protocol.consensus.record import ARCHIVE_COPY_COUNT, REPLICA_COUNT
from orbitsplit.protocol.custody.cycles import FORECAST_US
from orbitsplit.protocol.timing import count_kept_payload_bytes
from orbitsplit.records.disk_format import BLOCK_BYTES
from orbitsplit.simulation.world import World

SUM_COPIES_PER_VERSION = 0.6  # in audit/
PACKED_COPIES_PER_PAYLOAD = 0.5  # in audit/, with a robust aggregation
LOG_BYTES_PER_STEP = 8
LOG_BYTES_PER_CONTRIBUTION = 500
LOG_BYTES_PER_SATELLITE_TICK = 12  # of the control messages
LOG_BYTES_PER_RELAY_TICK = 12
CONTACT_ROW_BYTES = 45  # in contacts.csv
METRIC_BYTES_PER_CLASS = 55
MANIFEST_BYTES_PER_CONTRIBUTION = 175  # in versions/; a disk's copy has a quarter

EMPTY_DISK_BYTES = 6 * BLOCK_BYTES  # the directory, two roots and small values
REPLICAS_PER_VERSION = 1.0  # that a handoff adds, among all satellites
RECORD_COPIES = 3.2  # a version, the strategy's state and a sum, until a long job releases two
# Until the end of the job compacts it, a node's file also has the blocks of deleted values.
# A relay's are two packed payloads, which have about the size of one version together.
WORKING_COPIES_PER_REPLICA = 6
WORKING_BYTES_PER_NODE = 8 * BLOCK_BYTES
CHECKPOINT_BYTES_PER_NODE = 8_000
# Of the packed payloads that await their outcome: after a commit, and at any time.
CHECKPOINT_COPIES_PER_CONTRIBUTION = 0.02
PENDING_COPIES_PER_CONTRIBUTION = 0.5


def estimate_disk_bytes(
    world: World, size: JobSize, workload: Workload, wall_time_s: float = 0.0
) -> tuple[int, int]:
    """Return the size of the run directory at the job's end, and its peak before that.

    A job keeps its last checkpoint if `wall_time_s` exceeds their interval.
    """
    model_bytes, version_count = size.version_byte_count, round(workload.version_count)
    contribution_count = workload.get_version_mean(workload.merged_count)
    frozen_bytes = len(world.learner.version_format.frozen_part)
    result_bytes = (version_count + 1) * (
        model_bytes + frozen_bytes + world.dataset.class_count * METRIC_BYTES_PER_CLASS
    )
    if size.is_central:
        return result_bytes, result_bytes
    final_bytes = (
        result_bytes
        + REPLICA_COUNT * frozen_bytes
        + round(workload.merged_count + world.relays.count) * world.learner.local_byte_count
        + _estimate_record_bytes(world, size, workload)
        + _estimate_archive_bytes(size, version_count, contribution_count)
        + size.disk_node_count * EMPTY_DISK_BYTES
        + _estimate_replica_copies(size, version_count) * model_bytes
    )
    kept_bytes = REPLICA_COUNT * count_kept_payload_bytes(world.learner, world.relays.count)
    checkpoint_bytes = _estimate_checkpoint_bytes(size, workload) + kept_bytes
    span_count = version_count // compute_span_length(version_count)
    final_bytes += span_count * checkpoint_bytes
    checkpoint_bytes += PENDING_COPIES_PER_CONTRIBUTION * contribution_count * model_bytes
    has_last_checkpoint = wall_time_s > world.scenario.runtime.checkpoint_interval_s
    final_bytes += checkpoint_bytes * has_last_checkpoint
    if frozen_bytes and (span_count or has_last_checkpoint):
        final_bytes += version_count * model_bytes
    running_bytes = (
        _estimate_working_bytes(size, version_count)
        + 2 * kept_bytes
        + (RECENT_CHECKPOINT_COUNT + 1) * checkpoint_bytes
        + _estimate_cache_bytes(world, workload)
    )
    return round(final_bytes), round(final_bytes + running_bytes)


def estimate_node_disk_bytes(size: JobSize, version_count: int) -> int:
    """Return the size of a running job's `nodes/`."""
    archive_bytes = _estimate_archive_bytes(size, version_count, size.relay_count)
    return round(archive_bytes + _estimate_working_bytes(size, version_count))


def _estimate_record_bytes(world: World, size: JobSize, workload: Workload) -> float:
    """Return the bytes of the manifests, the sums, the logs, the payloads and the contacts."""
    model_bytes = size.version_byte_count
    # A payload is stored twice, as float64.
    payload_bytes: float = 4 * model_bytes if world.scenario.record.payloads else 0
    payload_bytes += count_kept_payload_bytes(world.learner, 1) * PACKED_COPIES_PER_PAYLOAD
    # The last term is for the last blocks of a version's three files.
    version_bytes = SUM_COPIES_PER_VERSION * model_bytes + 3 * BLOCK_BYTES / 2
    tick_bytes = size.satellite_count * LOG_BYTES_PER_SATELLITE_TICK
    tick_bytes += size.relay_count * LOG_BYTES_PER_RELAY_TICK
    hourly_bytes = len(world.plan.blocks.get_block(0).contacts) * CONTACT_ROW_BYTES
    return (
        workload.version_count * version_bytes
        + workload.merged_count * (MANIFEST_BYTES_PER_CONTRIBUTION + payload_bytes)
        + workload.training_count * LOG_BYTES_PER_CONTRIBUTION
        + workload.step_count * LOG_BYTES_PER_STEP
        + workload.count_ticks(world) * tick_bytes
        + workload.duration_us / BLOCK_US * hourly_bytes
    )


def _estimate_archive_bytes(size: JobSize, version_count: int, contribution_count: float) -> float:
    """Each holder stores a version's file, its manifest and its index entry in whole blocks."""
    manifest_bytes = contribution_count * MANIFEST_BYTES_PER_CONTRIBUTION / 4
    block_count = -(-size.version_byte_count // BLOCK_BYTES) + manifest_bytes // BLOCK_BYTES + 2
    return (version_count + 1) * ARCHIVE_COPY_COUNT * block_count * BLOCK_BYTES


def _count_replicas(size: JobSize, version_count: int) -> float:
    """Return how many satellites have been a replica."""
    other_count = max(size.satellite_count - REPLICA_COUNT, 1)
    unused_fraction = math.exp(-version_count * REPLICAS_PER_VERSION / other_count)
    return REPLICA_COUNT + other_count * (1 - unused_fraction)


def _estimate_replica_copies(size: JobSize, version_count: int) -> float:
    """Return the size of the present and the former replicas' records, in copies of the model."""
    count = _count_replicas(size, version_count)
    whole_count = count if version_count <= MIN_ANNOUNCED_VERSION else _count_replicas(size, 1)
    return count + whole_count * (RECORD_COPIES - 1)


def _estimate_working_bytes(size: JobSize, version_count: int) -> float:
    copy_count = (
        _count_replicas(size, version_count) * WORKING_COPIES_PER_REPLICA + size.relay_count
    )
    return copy_count * size.version_byte_count + size.disk_node_count * WORKING_BYTES_PER_NODE


def _estimate_checkpoint_bytes(size: JobSize, workload: Workload) -> float:
    """It refers to `versions/` for each replica's version."""
    version_count = round(workload.version_count)
    copy_count = (
        _estimate_replica_copies(size, version_count)
        - _count_replicas(size, version_count)
        + workload.get_version_mean(workload.merged_count) * CHECKPOINT_COPIES_PER_CONTRIBUTION
    )
    return size.disk_node_count * CHECKPOINT_BYTES_PER_NODE + copy_count * size.version_byte_count


def _estimate_cache_bytes(world: World, workload: Workload) -> float:
    """The forecast reads the first hours at once. Later ones leave the cache as the job passes them."""
    duration_us, ahead_us = round(workload.duration_us), world.get_plan_horizon_us(0)
    byte_count: float = world.mobility.estimate_cache_bytes(duration_us + ahead_us)
    read_us = choose_sample_us(world, round(workload.version_count)) + BLOCK_US
    if routes := world.carrier_routes:
        ahead_us += routes.horizon_us
        read_us = FORECAST_US * 3 // 2 + routes.horizon_us
        past_us = min(duration_us, PERMANENT_TABLE_COUNT * routes.span_us)
        # Each span has a table in each direction, and one for loaded links once the job nears it.
        table_count = max(FORECAST_US * 7 / 2, 3 * (past_us + ahead_us)) / routes.span_us
        byte_count += table_count * 4 * SPAN_STEP_COUNT * len(world.node_table.carriers)
    past_us = min(duration_us, (PERMANENT_BLOCK_COUNT + PAST_BLOCK_COUNT) * BLOCK_US)
    block_count = max(max(past_us + ahead_us, read_us) // BLOCK_US + 1, MIN_WINDOW_BLOCK_COUNT)
    block = world.plan.blocks.get_block(0)
    row_bytes = block.contacts.nbytes + block.crosslinks.nbytes + block.region_pass_rows.nbytes
    return byte_count + block_count * (row_bytes + block.adjacency.byte_count)

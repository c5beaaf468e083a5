"""The size of a job's run directory. benchmarks/calibrate_plan.py fits the constants."""

import math

from orbitsplit.backends.node_disk import MIN_RECLAIMED_BYTES, MIN_SHRINK_BYTES
from orbitsplit.contacts.blocks import BLOCK_US, PERMANENT_BLOCK_COUNT
from orbitsplit.contacts.carrier_routes import PERMANENT_TABLE_COUNT, SPAN_STEP_COUNT
from orbitsplit.contacts.plan import MIN_WINDOW_BLOCK_COUNT, PAST_BLOCK_COUNT
from orbitsplit.experiment.analysis.preview.forecast import Workload, choose_sample_us
from orbitsplit.experiment.execution.executor import JobSize
from orbitsplit.experiment.job.checkpoint_retention import (
    RECENT_CHECKPOINT_COUNT,
    compute_span_length,
)
from orbitsplit.protocol.consensus.leader import MIN_ANNOUNCED_VERSION
from orbitsplit.protocol.consensus.record import ARCHIVE_COPY_COUNT, REPLICA_COUNT
from orbitsplit.protocol.custody.cycles import FORECAST_US
from orbitsplit.protocol.timing import count_kept_payload_bytes
from orbitsplit.records.disk_format import BLOCK_BYTES
from orbitsplit.simulation.world import World
from orbitsplit.units import SECOND_US, round_up

SUM_COPIES_PER_VERSION = 0.7  # in audit/
PACKED_COPIES_PER_PAYLOAD = 0.55  # in audit/, with a robust aggregation
LOG_BYTES_PER_STEP = 8
LOG_BYTES_PER_CONTRIBUTION = 560
LOG_BYTES_PER_SATELLITE_TICK = 5  # of the control messages
LOG_BYTES_PER_RELAY_TICK = 13
CONTACT_ROW_BYTES = 80  # in contacts.csv, for each row of the plan's first hour
METRIC_BYTES_PER_CLASS = 55
MANIFEST_BYTES_PER_CONTRIBUTION = 175  # in versions/; a disk's copy has a quarter

EMPTY_DISK_BYTES = 6 * BLOCK_BYTES  # the directory, two roots and small values
REPLICAS_PER_PASS_WINDOW = 0.64  # that the handoffs add, among all satellites
RECORD_SUM_COPIES = (
    0.15  # A replica has a version, the strategy's state and a sum, until it releases two.
)
# Until it is compacted, a node's file also has the blocks of deleted values.
WORKING_RECORDS_PER_REPLICA = 1.9
WORKING_COPIES_PER_KEPT_PAYLOAD = 1.3  # on a replica, with a robust aggregation
WORKING_COPIES_PER_RELAY = 0.6
WORKING_BYTES_PER_NODE = 2_100
# On all carriers and stations: at one time, and in the deleted blocks of the files that it crossed.
CARRIED_COPIES_PER_RELAY = 0.6
CARRIED_COPIES_PER_PAYLOAD = 0.34
CARRIED_FRACTION_OF_FLEET = 0.38  # of the relays' payloads, the most that one carrier has held
CHECKPOINT_BYTES_PER_NODE = 3_100
CHECKPOINT_COPIES_PER_RELAY = 0.34  # of the packed payloads that await their outcome
CHECKPOINT_COPIES_PER_KEPT_PAYLOAD = 0.66
MARGIN_FACTOR = 1.08  # An estimate that is too low lets a job fill the disk.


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
    former_count, former_copies = _count_former_replicas(world, workload)
    record_copies = _count_record_copies(world)
    relay_bytes = WORKING_COPIES_PER_RELAY * round_up(model_bytes, BLOCK_BYTES)
    final_bytes = (
        result_bytes
        + REPLICA_COUNT * frozen_bytes
        + (workload.merged_count + size.relay_count) * world.learner.local_byte_count
        + _estimate_record_bytes(world, size, workload)
        + _estimate_archive_bytes(size, version_count, contribution_count)
        + size.disk_node_count * EMPTY_DISK_BYTES
        + (REPLICA_COUNT * record_copies + former_count * former_copies) * model_bytes
        + size.relay_count * relay_bytes * (relay_bytes < MIN_RECLAIMED_BYTES)
    )
    pending_copies = CHECKPOINT_COPIES_PER_RELAY
    pending_copies += CARRIED_COPIES_PER_RELAY * world.node_table.has_carriers
    checkpoint_bytes = (  # It refers to `versions/` for each replica's version.
        size.disk_node_count * CHECKPOINT_BYTES_PER_NODE
        + (REPLICA_COUNT * (record_copies - 1) + former_count * (former_copies - 1)) * model_bytes
        + size.relay_count * pending_copies * model_bytes
        + CHECKPOINT_COPIES_PER_KEPT_PAYLOAD * count_kept_bytes(world)
    )
    span_count = version_count // compute_span_length(version_count)
    final_bytes += span_count * checkpoint_bytes
    # The interval is of wall time, which is far shorter than the simulated time.
    is_timed = world.scenario.runtime.checkpoint_interval_s < workload.duration_us / SECOND_US
    running_bytes = (
        _estimate_working_bytes(world, size, workload)
        + (is_timed * RECENT_CHECKPOINT_COUNT + 1) * checkpoint_bytes
        + _estimate_cache_bytes(world, workload)
        + bool(frozen_bytes) * version_count * model_bytes
    )
    peak_bytes = final_bytes + running_bytes
    has_last_checkpoint = wall_time_s > world.scenario.runtime.checkpoint_interval_s
    final_bytes += checkpoint_bytes * has_last_checkpoint
    if frozen_bytes and (span_count or has_last_checkpoint):
        final_bytes += version_count * model_bytes
    return round(MARGIN_FACTOR * final_bytes), round(MARGIN_FACTOR * peak_bytes)


def estimate_node_disk_bytes(world: World, size: JobSize, workload: Workload) -> int:
    """Return the size of a running job's `nodes/`."""
    archive_bytes = _estimate_archive_bytes(size, round(workload.version_count), size.relay_count)
    return round(archive_bytes + _estimate_working_bytes(world, size, workload))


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


def _count_record_copies(world: World) -> float:
    """Return the size of a replica's record, in copies of the model."""
    learner = world.learner
    return 1 + len(learner.merger.initial_state) / learner.version_byte_count + RECORD_SUM_COPIES


def count_kept_bytes(world: World) -> int:
    """Return the bytes of the payloads that a robust aggregation keeps of one round."""
    count = world.scenario.round.get_contribution_count(world.relays.count) or world.relays.count
    return count_kept_payload_bytes(world.learner, count)


def _saturate(amount: float, limit: float) -> float:
    """Return how much of `limit` is covered by `amount`, if that is spread at random."""
    return -limit * math.expm1(-amount / limit)


def _count_former_replicas(world: World, workload: Workload) -> tuple[float, float]:
    """Return their number, and the copies of the model that each keeps."""
    is_released = workload.version_count > MIN_ANNOUNCED_VERSION or count_kept_bytes(world)
    window_count = workload.duration_us / world.timing.pass_window_us
    other_count = max(world.node_table.satellite_count - REPLICA_COUNT, 1)
    count = _saturate(window_count * REPLICAS_PER_PASS_WINDOW, other_count)
    return (
        0 if world.node_table.has_ground_core else count,
        1 if is_released else _count_record_copies(world),
    )


def _estimate_working_bytes(world: World, size: JobSize, workload: Workload) -> float:
    """A satellite's file that is mostly free shrinks once that gains MIN_SHRINK_BYTES."""
    model_bytes = round_up(size.version_byte_count, BLOCK_BYTES)
    former_count, former_copies = _count_former_replicas(world, workload)
    replica_bytes = WORKING_RECORDS_PER_REPLICA * _count_record_copies(world) * model_bytes
    replica_bytes += WORKING_COPIES_PER_KEPT_PAYLOAD * count_kept_bytes(world)
    # A former replica's file is largest before the release, which every job begins without.
    record_bytes = _count_record_copies(world) * model_bytes
    max_bytes = MIN_SHRINK_BYTES if count_kept_bytes(world) else math.inf
    former_bytes = min(replica_bytes + record_bytes - former_copies * model_bytes, max_bytes)
    byte_count = (
        REPLICA_COUNT * replica_bytes
        + former_count * former_bytes
        + size.relay_count * WORKING_COPIES_PER_RELAY * model_bytes
        + size.disk_node_count * WORKING_BYTES_PER_NODE
    )
    if world.node_table.has_carriers:
        payload_bytes = round_up(world.learner.max_update_byte_count, BLOCK_BYTES)
        held_bytes = max(CARRIED_FRACTION_OF_FLEET * size.relay_count, 1) * payload_bytes
        byte_count += CARRIED_COPIES_PER_RELAY * size.relay_count * payload_bytes + _saturate(
            CARRIED_COPIES_PER_PAYLOAD * workload.training_count * payload_bytes,
            size.satellite_count * _saturate(held_bytes, MIN_SHRINK_BYTES),
        )
    return byte_count


def _estimate_cache_bytes(world: World, workload: Workload) -> float:
    """The forecast reads the first hours at once. Later ones leave the cache as the job passes them."""
    duration_us, ahead_us = round(workload.duration_us), world.get_plan_horizon_us(0)
    byte_count: float = world.mobility.estimate_cache_bytes(duration_us + ahead_us)
    read_us = choose_sample_us(world, round(workload.version_count)) + BLOCK_US
    if routes := world.carrier_routes:
        ahead_us += routes.horizon_us
        read_us = FORECAST_US * 5 // 4 + routes.horizon_us
        past_us = min(duration_us, PERMANENT_TABLE_COUNT * routes.span_us)
        # Each span has a table in each direction, and one for loaded links once the job nears it.
        table_count = max(FORECAST_US * 7 / 2, 3 * (past_us + ahead_us)) / routes.span_us
        byte_count += table_count * 4 * SPAN_STEP_COUNT * len(world.node_table.carriers)
    past_us = min(duration_us, (PERMANENT_BLOCK_COUNT + PAST_BLOCK_COUNT) * BLOCK_US)
    block_count = max(max(past_us + ahead_us, read_us) // BLOCK_US + 1, MIN_WINDOW_BLOCK_COUNT)
    return byte_count + block_count * world.plan.blocks.get_block(0).byte_count

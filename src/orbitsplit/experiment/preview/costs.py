"""A job's traffic, memory, disk and wall time, estimated from its sizes.

The memory model is the scheduler's, in `capacity.py`. journal/plan-estimates.md has the runs to
which the constants below were fitted.
"""

import math
import time
from typing import Any

import numpy as np

from orbitsplit.backends.blob_connection import can_share_blobs
from orbitsplit.backends.workers.sizing import choose_pool_size
from orbitsplit.contacts.blocks import BLOCK_US
from orbitsplit.errors import InputError
from orbitsplit.experiment.capacity import (
    Resources,
    check_memory,
    count_step_clips,
    estimate_job_resources,
    fit_process_count,
    limit_process_count,
)
from orbitsplit.experiment.executor import JobSize
from orbitsplit.experiment.job.checkpoint_retention import RECENT_CHECKPOINT_COUNT
from orbitsplit.experiment.preview.duty_cycles import forecast_timeline
from orbitsplit.learning import kernels
from orbitsplit.protocol.consensus.record import ARCHIVE_COPY_COUNT, REPLICA_COUNT
from orbitsplit.protocol.timing import STEP_HEADER_BYTES
from orbitsplit.records.disk_format import BLOCK_BYTES
from orbitsplit.simulation.placement import count_default_processes
from orbitsplit.simulation.state_codec import MIN_BLOB_BYTE_COUNT
from orbitsplit.simulation.world import World
from orbitsplit.units import format_bytes, to_microseconds, to_seconds

NATIVE_FLOPS_PER_S = 220e9  # of the built-in model, per core. A user's model is timed instead.
MAX_TIMED_CLIP_COUNT = 128
STEP_CPU_S = 200e-6  # one sensor's step, apart from the arithmetic
CONTRIBUTION_CPU_S = 10e-3  # download, upload, replication and merge
CONTRIBUTION_CPU_S_PER_BYTE = 18e-9
SATELLITE_CPU_S = 5e-3  # in each version
SERIAL_FRACTION = 0.2  # of the four costs above
START_S = 5.0
PYTORCH_START_S = 10.0

LOG_BYTES_PER_STEP = 60
LOG_BYTES_PER_CONTRIBUTION = 3000
STORED_COPIES_PER_VERSION = 7  # versions/, the int64 sum in audit/, and the archives
# Each holder stores a version's manifest and index entry in a block each.
ARCHIVE_BYTES_PER_VERSION = ARCHIVE_COPY_COUNT * 2 * BLOCK_BYTES
STORED_COPIES_PER_JOB = 40  # the replicas' records
EMPTY_DISK_BYTES = 6 * BLOCK_BYTES  # the directory, two roots and small values
# Until the end of the job compacts it, a node's file also has the blocks of deleted values.
# A relay's are two packed payloads, which have about the size of one version together.
WORKING_COPIES_PER_REPLICA = 6
REPLICAS_PER_VERSION = 8  # Satellites enter the replica set at each handoff.
WORKING_BYTES_PER_NODE = 8 * BLOCK_BYTES
LOG_BYTES_PER_SATELLITE_TICK = 40  # of the control messages
CONTACT_ROW_BYTES = 40  # in contacts.csv
# With the one before the stop, and the one that is being written. They share only large values.
CHECKPOINT_COUNT = RECENT_CHECKPOINT_COUNT + 2
WORKING_FRACTION_PER_CHECKPOINT = 0.4  # of the nodes' working bytes, which include deleted values


def estimate_traffic(world: World) -> dict[str, int]:
    """Return bytes per step, and per version if it is complete and nothing is lost."""
    learner, training = world.learner, world.scenario.training
    gradient_bytes = learner.activation_byte_count + STEP_HEADER_BYTES
    activation_bytes = gradient_bytes + learner.link_label_byte_count
    sensor_count = _count_selected_sensors(world)
    front_bytes = learner.invitation_byte_count + learner.front_byte_count + 2 * STEP_HEADER_BYTES
    return {
        "step_uplink": activation_bytes,
        "step_downlink": gradient_bytes,
        "contribution": learner.max_update_byte_count,
        "version": learner.version_byte_count,
        "sensor_tier_per_version": sensor_count
        * (training.steps_per_round * (activation_bytes + gradient_bytes) + front_bytes),
        "relay_uplink_per_version": count_contributions(world) * learner.max_update_byte_count,
        "relay_downlink_per_version": count_contributions(world) * learner.version_byte_count,
    }


def measure_job_size(world: World) -> JobSize:
    node_table, model = world.node_table, world.learner.describe_model()
    return JobSize(
        satellite_count=len(node_table.routers),
        relay_count=node_table.relay_count,
        version_byte_count=world.learner.version_byte_count,
        default_process_count=count_default_processes(node_table),
        activation_byte_count=4 * math.prod(model["activation_shape"]),
        step_clip_count=count_step_clips(world.scenario),
        uses_pytorch=world.scenario.model.factory is not None or not kernels.is_available(),
        is_central=world.scenario.training.scheme == "central",
        shares_blobs=can_share_blobs(world),
        mobility_byte_count=world.mobility.estimate_memory_bytes(),
        cache_byte_count=cache.byte_count if (cache := world.learner.activation_cache) else 0,
    )


def count_contributions(world: World) -> int:
    """Return the contributions of a complete version."""
    return world.scenario.round.get_contribution_count(world.relays.count) or world.relays.count


def estimate_shortest_round_us(world: World) -> int:
    """Under `buffer` and `all`, the fleet's training limits the rate of versions."""
    timing = world.timing
    if world.scenario.round.commit_rule == "timer":
        return timing.round_us
    training_us = timing.training_us * count_contributions(world) // world.relays.count
    return min(timing.round_us, max(training_us, timing.write_us))


def count_certain_versions(world: World) -> int:
    """Return the versions that a job commits even if it reaches its target at once."""
    version_count = forecast_timeline(world, world.timing.round_us).version_count
    return min(version_count, 2) if world.scenario.stop.has_target() else version_count


def estimate_costs(world: World, process_limit: int | None, machine: Resources) -> dict[str, Any]:
    """Return the costs of a job that runs to its limit, with complete versions."""
    timeline = forecast_timeline(world, estimate_shortest_round_us(world))
    size, version_count = measure_job_size(world), timeline.version_count
    arithmetic_s, protocol_s = _estimate_version_cpu_s(world, size)
    host_count = fit_process_count(size, process_limit, machine)
    process_count, _, memory_bytes = estimate_job_resources(size, host_count, machine)
    core_count = choose_pool_size(machine.core_count, host_count, size.relay_count).worker_count
    if size.is_central:
        core_count, protocol_s = 1, 0.0
    disk_bytes, peak_disk_bytes = estimate_disk_bytes(world, size, version_count)
    memory_bytes += world.dataset.count_private_bytes()
    cpu_s, serial_s = arithmetic_s + protocol_s, SERIAL_FRACTION * protocol_s
    version_s = serial_s + (cpu_s - serial_s) / core_count
    start_s = PYTORCH_START_S if size.uses_pytorch else START_S
    return {
        "version_count": version_count,
        "simulated_time_s": to_seconds(timeline.duration_us),
        "longest_sleep_s": to_seconds(timeline.longest_sleep_us),
        "process_count": process_count,
        "core_count": core_count,
        "memory_byte_count": memory_bytes,
        "disk_byte_count": disk_bytes,
        "peak_disk_byte_count": peak_disk_bytes,
        "cpu_time_per_version_s": round(cpu_s, 3),
        "wall_time_per_version_s": round(version_s, 3),
        "wall_time_s": round(start_s + version_count * version_s, 1),
    }


def list_capacity_warnings(
    world: World, process_limit: int | None, machine: Resources
) -> list[str]:
    """Return how `run` would depart from its defaults on this machine."""
    size = measure_job_size(world)
    try:
        check_memory(size, machine)
    except InputError as error:
        return [f"`run` refuses it on this machine: {error}"]
    requested_count = min(limit_process_count(process_limit), size.default_process_count)
    host_count = fit_process_count(size, process_limit, machine)
    if host_count == requested_count:
        return []
    demand = estimate_job_resources(size, requested_count, machine)
    return [
        f"the nodes will run in {host_count} processes: {requested_count} would need "
        f"{format_bytes(demand.memory_byte_count)} of memory and {demand.process_count} processes "
        f"in all, and this machine has {format_bytes(machine.memory_byte_count)} and "
        f"{machine.process_count}"
    ]


def _estimate_version_cpu_s(world: World, size: JobSize) -> tuple[float, float]:
    """Return the core-seconds of one version's arithmetic, and those of its protocol."""
    model, step_count = world.learner.describe_model(), _count_steps(world)
    clip_flops = model["front_flops_per_clip"] + model["back_flops_per_clip"]
    # An evaluation has no backward pass, which leaves a third of the FLOPs.
    clip_count = step_count * world.scenario.training.batch_size
    clip_s = _measure_clip_cpu_s(world) if size.uses_pytorch else clip_flops / NATIVE_FLOPS_PER_S
    contribution_s = CONTRIBUTION_CPU_S + size.version_byte_count * CONTRIBUTION_CPU_S_PER_BYTE
    return (
        (clip_count + world.dataset.evaluated_clip_count / 3) * clip_s,
        step_count * STEP_CPU_S
        + count_contributions(world) * contribution_s
        + size.satellite_count * SATELLITE_CPU_S,
    )


def _measure_clip_cpu_s(world: World) -> float:
    """Time a relay's step. FLOPs predict little for normalizations, recurrences and the like."""
    learner, training = world.learner, world.scenario.training
    count = min(training.sensors_per_round, math.ceil(MAX_TIMED_CLIP_COUNT / training.batch_size))
    sensor = int(world.partition.clip_counts.argmax())
    back = learner.start_back(learner.initial_version, 0)
    fronts = [learner.start_front(back.invitation, sensor, seed) for seed in range(count)]
    for _ in range(2):  # The first step faults its memory in.
        start_s = time.process_time()
        batches = [(index, *front.forward()) for index, front in enumerate(fronts)]
        for front, gradient in zip(fronts, back.step(batches), strict=True):
            front.backward(gradient)
    return (time.process_time() - start_s) / (count * training.batch_size)


def estimate_disk_bytes(world: World, size: JobSize, version_count: int) -> tuple[int, int]:
    """Return the size of the run directory at the job's end, and its peak before that."""
    model_bytes, node_count = size.version_byte_count, size.disk_node_count
    frozen_bytes = (version_count + 1 + REPLICA_COUNT) * len(
        world.learner.version_format.frozen_part
    )
    if size.is_central:
        final_bytes = (version_count + 1) * model_bytes + frozen_bytes
        return final_bytes, final_bytes
    payload_bytes = 4 * model_bytes if world.scenario.record.payloads else 0  # float64, twice
    version_bytes = (
        STORED_COPIES_PER_VERSION * model_bytes
        + ARCHIVE_BYTES_PER_VERSION
        + _count_steps(world) * LOG_BYTES_PER_STEP
        + count_contributions(world) * (LOG_BYTES_PER_CONTRIBUTION + payload_bytes)
    )
    final_bytes = version_count * version_bytes + STORED_COPIES_PER_JOB * model_bytes
    final_bytes += node_count * EMPTY_DISK_BYTES + frozen_bytes
    working_bytes = _estimate_working_bytes(size, version_count)
    inline_bytes = CHECKPOINT_COUNT * ARCHIVE_COPY_COUNT * min(model_bytes, MIN_BLOB_BYTE_COUNT)
    checkpoint_bytes = round(CHECKPOINT_COUNT * WORKING_FRACTION_PER_CHECKPOINT * working_bytes)
    checkpoint_bytes += version_count * (model_bytes + inline_bytes)
    log_bytes, cache_bytes = _estimate_time_bytes(world, version_count)
    final_bytes += log_bytes
    return final_bytes, final_bytes + working_bytes + checkpoint_bytes + cache_bytes


def estimate_node_disk_bytes(size: JobSize, version_count: int) -> int:
    """Return the size of a running job's `nodes/`."""
    archive_bytes = ARCHIVE_COPY_COUNT * size.version_byte_count + ARCHIVE_BYTES_PER_VERSION
    return version_count * archive_bytes + _estimate_working_bytes(size, version_count)


def _estimate_working_bytes(size: JobSize, version_count: int) -> int:
    replica_count = min(size.satellite_count, version_count * REPLICAS_PER_VERSION)
    copy_count = replica_count * WORKING_COPIES_PER_REPLICA + size.relay_count
    node_count = size.disk_node_count
    return copy_count * size.version_byte_count + node_count * WORKING_BYTES_PER_NODE


def _estimate_time_bytes(world: World, version_count: int) -> tuple[int, int]:
    """Return the bytes of the records, and of the cache, that grow with the simulated time."""
    timing, block = world.timing, world.plan.blocks.get_block(0)
    round_us = max(estimate_shortest_round_us(world), timing.training_us)
    round_us = min(round_us, timing.max_round_us)
    timeline = forecast_timeline(world, round_us)
    sleeping_round_us = timeline.duration_us // max(timeline.version_count, 1)
    duration_us = version_count * max(round_us, sleeping_round_us)
    if world.scenario.stop.max_time_s is not None:
        duration_us = min(duration_us, to_microseconds(world.scenario.stop.max_time_s))
    tick_count = len(world.node_table.routers) * (duration_us // timing.tick_us)
    row_count = len(block.contacts) * duration_us // BLOCK_US
    cached_us = duration_us + 3 * timing.pass_window_us  # Routes and the drain reach that far.
    block_bytes = block.contacts.nbytes + block.crosslinks.nbytes + block.region_pass_rows.nbytes
    return (
        tick_count * LOG_BYTES_PER_SATELLITE_TICK + row_count * CONTACT_ROW_BYTES,
        (cached_us // BLOCK_US + 1) * block_bytes + world.mobility.estimate_cache_bytes(cached_us),
    )


def _count_steps(world: World) -> int:
    return _count_selected_sensors(world) * world.scenario.training.steps_per_round


def _count_selected_sensors(world: World) -> int:
    """Return how many sensors train for one complete version."""
    homes = world.sensors.home_relay[world.partition.clip_counts > 0]
    count = int(np.bincount(homes).clip(max=world.scenario.training.sensors_per_round).sum())
    return count * count_contributions(world) // world.relays.count

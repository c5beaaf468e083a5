"""A job's traffic, memory, disk and wall time, estimated from its sizes.

The memory model is the scheduler's, in `capacity.py`. journal/plan-estimates.md has the runs to
which the constants below were fitted.
"""

import math
from typing import Any

import numpy as np

from orbitsplit.experiment.capacity import estimate_resources, measure_machine
from orbitsplit.experiment.executor import JobSize, Task
from orbitsplit.protocol.timing import LABEL_BYTES, STEP_HEADER_BYTES
from orbitsplit.runtime.placement import count_default_processes
from orbitsplit.runtime.world import World
from orbitsplit.units import to_seconds

# Dense FLOPs of training per core-second.
NATIVE_FLOPS_PER_S = 150e9
PYTORCH_FLOPS_PER_S = 45e9
STEP_CPU_S = 200e-6  # one sensor's step, apart from the arithmetic
CONTRIBUTION_CPU_S = 10e-3  # download, upload, replication and merge
START_S = 5.0
PARALLEL_FRACTION = 0.9

LOG_BYTES_PER_STEP = 60
LOG_BYTES_PER_CONTRIBUTION = 3000
STORED_COPIES_PER_VERSION = 7  # versions/, the int64 sum in audit/, and the archives
STORED_COPIES_PER_SATELLITE = 5


def estimate_traffic(world: World) -> dict[str, int]:
    """Return bytes per step, and per version if every relay contributes and nothing is lost."""
    learner, training = world.learner, world.scenario.training
    gradient_bytes = learner.activation_byte_count + STEP_HEADER_BYTES
    activation_bytes = gradient_bytes + training.batch_size * LABEL_BYTES
    sensor_count = _count_selected_sensors(world)
    front_bytes = learner.front_byte_count + STEP_HEADER_BYTES
    return {
        "step_uplink": activation_bytes,
        "step_downlink": gradient_bytes,
        "contribution": learner.update_byte_count,
        "version": len(learner.initial_version),
        "sensor_tier_per_version": sensor_count
        * (training.steps_per_round * (activation_bytes + gradient_bytes) + 2 * front_bytes),
        "relay_uplink_per_version": world.relays.count * learner.update_byte_count,
        "relay_downlink_per_version": world.relays.count * len(learner.initial_version),
    }


def estimate_costs(world: World) -> dict[str, Any]:
    """Return the costs of a job that runs to its limit, with every relay in every version."""
    scenario, names, model = world.scenario, world.names, world.learner.describe()
    version_count = scenario.stop.max_versions
    if scenario.stop.max_time_s is not None:
        round_count = math.ceil(scenario.stop.max_time_s / to_seconds(world.timing.round_us))
        version_count = min(version_count, round_count)
    is_central = scenario.training.scheme == "central"
    step_count = _count_selected_sensors(world) * scenario.training.steps_per_round
    clip_flops = model["front_flops_per_clip"] + model["back_flops_per_clip"]
    # An evaluation has no backward pass, which leaves a third of the FLOPs.
    clip_count = step_count * scenario.training.batch_size + len(world.dataset.test_labels) / 3
    is_native = not model["kernel"].startswith("pytorch")
    cpu_s = clip_count * clip_flops / (NATIVE_FLOPS_PER_S if is_native else PYTORCH_FLOPS_PER_S)

    version_bytes = len(world.learner.initial_version)
    size = JobSize(
        satellite_count=names.satellite_count,
        relay_count=names.relay_count,
        version_byte_count=version_bytes,
        default_process_count=count_default_processes(names.satellite_count, names.relay_count),
    )
    machine = measure_machine()
    task = Task(
        kind="job",
        directory="",
        cache_directory="",
        hang_timeout_s=scenario.runtime.hang_timeout_s,
        process_limit=1 if is_central else None,
        size=size,
    )
    process_count, _, memory_bytes = estimate_resources(task, machine)
    memory_bytes += world.dataset.train_images.nbytes + world.dataset.test_images.nbytes
    disk_bytes = version_count * version_bytes
    if not is_central:
        cpu_s += step_count * STEP_CPU_S + names.relay_count * CONTRIBUTION_CPU_S
        payload_bytes = 2 * version_bytes if scenario.record.payloads else 0
        disk_bytes *= STORED_COPIES_PER_VERSION
        disk_bytes += version_count * step_count * LOG_BYTES_PER_STEP
        disk_bytes += (
            version_count * names.relay_count * (LOG_BYTES_PER_CONTRIBUTION + payload_bytes)
        )
        disk_bytes += names.satellite_count * STORED_COPIES_PER_SATELLITE * version_bytes
        disk_bytes += names.relay_count * world.learner.update_byte_count
    core_count = 1 if is_central else min(machine.core_count, names.relay_count)
    version_s = cpu_s * (1 - PARALLEL_FRACTION + PARALLEL_FRACTION / core_count)
    return {
        "version_count": version_count,
        "process_count": process_count,
        "core_count": int(machine.core_count),
        "memory_byte_count": memory_bytes,
        "disk_byte_count": disk_bytes,
        "cpu_time_per_version_s": round(cpu_s, 3),
        "wall_time_per_version_s": round(version_s, 3),
        "wall_time_s": round(START_S + version_count * version_s, 1),
    }


def _count_selected_sensors(world: World) -> int:
    """Return how many sensors train for one version if every relay contributes."""
    homes = world.sensors.home_relay[world.partition.clip_counts > 0]
    return int(np.bincount(homes).clip(max=world.scenario.training.sensors_per_round).sum())

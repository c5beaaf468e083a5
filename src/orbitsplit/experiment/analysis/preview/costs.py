"""A job's traffic, memory, disk and wall time, estimated from its sizes.

The memory estimate is in `memory_estimate.py`. benchmarks/calibrate_plan.py fits the
constants, and journal/plan-estimates.md has the runs.
"""

import math
import time
from typing import Any

import msgspec
import numpy as np

from orbitsplit.backends.blob_connection import can_share_blobs
from orbitsplit.backends.isolation import runs_user_code
from orbitsplit.backends.workers.sizing import choose_pool_size
from orbitsplit.data.datasets import predict_images
from orbitsplit.errors import InputError
from orbitsplit.experiment.analysis.preview.disk_space import count_kept_bytes, estimate_disk_bytes
from orbitsplit.experiment.analysis.preview.forecast import (
    Forecast,
    Workload,
    forecast_certain_workload,
)
from orbitsplit.experiment.execution.capacity import (
    Resources,
    check_memory,
    count_step_clips,
    estimate_concurrency,
    estimate_job_resources,
    fit_process_count,
    limit_process_count,
)
from orbitsplit.experiment.execution.executor import JobSize
from orbitsplit.experiment.execution.size_prediction import get_dataset_key
from orbitsplit.experiment.job.live_verification import can_be_long
from orbitsplit.learning import kernels
from orbitsplit.protocol.training.steps import MessageSizes, measure_round_messages
from orbitsplit.simulation.placement import count_default_processes
from orbitsplit.simulation.world import World
from orbitsplit.units import format_bytes, to_seconds

NATIVE_FLOPS_PER_S = 400e9  # of the built-in model, per core. A user's model is timed instead.
MAX_TIMED_CLIP_COUNT = 128
STEP_CPU_S = 1.2e-05  # one sensor's step, apart from the arithmetic
CONTRIBUTION_CPU_S = 0.0032  # download, upload, replication and merge
CONTRIBUTION_CPU_S_PER_BYTE = 2.3e-08
VERSION_CPU_S = 0.051  # its files, and its announcement to every satellite
SPLIT_VERSION_CPU_S = 0.13  # in addition, with the handoffs of a split core
VERSION_CPU_S_PER_BYTE = 2.4e-07  # the server's step, the replicas' writes and the archive
SATELLITE_TICK_CPU_S = 7.5e-05
RELAY_TICK_CPU_S = 0.00031
MULTIPROCESS_FACTOR = 1.5  # of the costs above, if the nodes have processes of their own
SERIAL_FRACTION = 0.2  # of those costs
NEGLIGIBLE_FRACTION = (
    0.04  # likewise. Shorter training hardly delays a version (journal/serial-path.md).
)
START_S = 1.2
PYTORCH_START_S = 10.0


def estimate_traffic(world: World, workload: Workload) -> dict[str, int]:
    """Return a mean sensor's bytes per step, and the mean per version if nothing is lost."""
    learner, training_count = world.learner, workload.get_version_mean(workload.training_count)
    type_counts = np.bincount(world.sensors.type_index, minlength=len(learner.sensor_costs))
    mean_sizes = np.average(measure_round_messages(world, 0), axis=0, weights=type_counts)
    sizes = MessageSizes(*map(round, mean_sizes.tolist()))
    activation_bytes, gradient_bytes = sizes.activations, sizes.gradient
    front_bytes = sizes.invitation + sizes.front_weights
    step_bytes = workload.step_count * (activation_bytes + gradient_bytes)
    # A gateway refuses a stale payload before its upload, unless it is a carrier.
    merged_count = workload.get_version_mean(workload.merged_count)
    upload_count = training_count if world.node_table.has_carriers else merged_count
    download_count = training_count
    if not world.node_table.has_carriers:  # A busy relay also fetches each version that it can.
        kbit_s = len(world.relays.region_names) * world.scenario.links.satellite_downlink_kbit_s
        capacity = workload.get_version_mean(workload.duration_us) * kbit_s / 8000
        download_count = max(
            download_count, min(world.relays.count, capacity / learner.version_byte_count)
        )
    return {
        "step_uplink": activation_bytes,
        "step_downlink": gradient_bytes,
        "contribution": learner.max_update_byte_count,
        "version": learner.version_byte_count,
        "sensor_tier_per_version": round(
            workload.get_version_mean(step_bytes + workload.sensor_count * front_bytes)
        ),
        "relay_uplink_per_version": round(upload_count * learner.max_update_byte_count),
        "relay_downlink_per_version": round(download_count * learner.version_byte_count),
    }


def measure_job_size(world: World, workload: Workload | None = None) -> JobSize:
    """Without `workload`, the size has no term that grows with the versions."""
    node_table, model = world.node_table, world.learner.describe_model()
    scenario, dataset, stop = world.scenario, world.dataset, world.scenario.stop
    can_stop_early = workload and (stop.has_target() or stop.plateau_versions)
    size = JobSize(
        satellite_count=len(node_table.routers),
        relay_count=node_table.relay_count,
        version_byte_count=world.learner.version_byte_count,
        default_process_count=count_default_processes(node_table),
        activation_byte_count=4 * math.prod(model["activation_shape"]),
        step_clip_count=count_step_clips(world.scenario) * world.learner.view_count,
        uses_pytorch=world.scenario.model.factory is not None or not kernels.is_available(),
        runs_user_code=runs_user_code(world),
        is_central=world.scenario.training.scheme == "central",
        shares_blobs=can_share_blobs(world),
        mobility_byte_count=world.mobility.estimate_memory_bytes(),
        cache_byte_count=cache.byte_count if (cache := world.learner.activation_cache) else 0,
        dataset_key=get_dataset_key(scenario),
        dataset_byte_count=dataset.count_private_bytes(),
        loading_byte_count=predict_images(scenario.data)[2],
        sensor_count=world.sensors.count,
        partition_byte_count=_count_partition_bytes(world),
        logit_count=dataset.evaluated_clip_count
        * dataset.class_count
        * (1 + dataset.is_multilabel),
        contact_byte_count=world.plan.blocks.get_block(0).byte_count,
        kept_byte_count=count_kept_bytes(world),
        has_carriers=node_table.has_carriers,
        version_count=round(workload.version_count) if workload else 0,
        version_limit=stop.max_versions if can_stop_early else 0,
        is_followed=can_be_long(scenario),
    )
    # FLOPs predict little for the user's code.
    if workload is None or size.uses_pytorch or size.runs_user_code or size.is_central:
        return size
    arithmetic_s, protocol_s = _estimate_version_cpu_s(world, size, workload)
    core_count = math.ceil(arithmetic_s / (NEGLIGIBLE_FRACTION * protocol_s))
    return msgspec.structs.replace(size, helper_core_count=core_count)


def _count_partition_bytes(world: World) -> int:
    """Return the peak of its arrays, with those that draw the classes and record the arrivals."""
    data, partition = world.scenario.data, world.partition
    share_byte_count = 0  # for each sensor and class
    if data.partition == "dirichlet" or (data.partition == "iid" and data.zipf_exponent):
        share_byte_count = 20 if data.dirichlet_level == "sensor" else 8
    byte_count = (5 if partition.times_us is None else 30) * len(partition.clip_indices)
    return byte_count + share_byte_count * world.sensors.count * world.dataset.class_count


def estimate_costs(
    world: World, forecast: Forecast, process_limit: int | None, machine: Resources
) -> dict[str, Any]:
    """Return the costs of a job that runs to its limit, in the processes that `run` would choose."""
    workload = forecast.workload
    size = msgspec.structs.replace(measure_job_size(world, workload), version_limit=0)
    version_count = size.version_count
    certain_size = measure_job_size(world, forecast_certain_workload(world, forecast))
    arithmetic_s, protocol_s = _estimate_version_cpu_s(world, size, workload)
    host_count = fit_process_count(certain_size, process_limit, machine)
    process_count, _, memory_bytes = estimate_job_resources(size, host_count, machine)
    core_count = choose_pool_size(machine.core_count, host_count, size.relay_count).worker_count
    protocol_s *= 1 + (MULTIPROCESS_FACTOR - 1) * math.log(
        host_count, max(size.default_process_count, 2)
    )
    if size.is_central:
        core_count, protocol_s = 1, 0.0
    concurrent_job_count, added_bytes = estimate_concurrency(certain_size, process_limit, machine)
    cpu_s, serial_s = arithmetic_s + protocol_s, min(SERIAL_FRACTION, 1) * protocol_s
    version_s = serial_s + (cpu_s - serial_s) / core_count
    start_s = PYTORCH_START_S if size.uses_pytorch else START_S
    wall_s = start_s + max(version_count, 1) * version_s
    disk_bytes, peak_disk_bytes = estimate_disk_bytes(world, size, workload, wall_s)
    return {
        "version_count": version_count,
        "simulated_time_s": to_seconds(round(workload.duration_us)),
        "longest_sleep_s": to_seconds(round(forecast.longest_sleep_us)),
        "process_count": process_count,
        "core_count": core_count,
        "memory_byte_count": memory_bytes,
        "job_size": msgspec.to_builtins(size),  # A task moves it to `TaskResult.size`.
        "concurrent_job_count": concurrent_job_count,
        "added_job_memory_byte_count": added_bytes,
        "disk_byte_count": disk_bytes,
        "peak_disk_byte_count": peak_disk_bytes,
        "cpu_time_per_version_s": round(cpu_s, 3),
        "wall_time_per_version_s": round(version_s, 3),
        "cpu_time_s": round(start_s + version_count * cpu_s, 1),
        "wall_time_s": round(wall_s, 1),
    }


def list_capacity_warnings(
    world: World, forecast: Forecast, process_limit: int | None, machine: Resources
) -> list[str]:
    """Return how `run` would depart from its defaults on this machine."""
    size = measure_job_size(world, forecast_certain_workload(world, forecast))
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


def _estimate_version_cpu_s(world: World, size: JobSize, workload: Workload) -> tuple[float, float]:
    """Return the core-seconds of one version's arithmetic, and of its protocol in one process."""
    model, byte_count = world.learner.describe_model(), size.version_byte_count
    clip_s = (model["front_flops_per_clip"] + model["back_flops_per_clip"]) / NATIVE_FLOPS_PER_S
    # An evaluation has no backward pass, which leaves a third of the FLOPs.
    clip_count = workload.get_version_mean(workload.step_count) * world.scenario.training.batch_size
    clip_count *= world.learner.view_count
    clip_count += world.dataset.evaluated_clip_count / 3
    tick_s = size.satellite_count * SATELLITE_TICK_CPU_S + size.relay_count * RELAY_TICK_CPU_S
    protocol_s = (
        workload.step_count * STEP_CPU_S
        + workload.training_count * (CONTRIBUTION_CPU_S + byte_count * CONTRIBUTION_CPU_S_PER_BYTE)
        + workload.count_ticks(world) * tick_s
    )
    version_s = VERSION_CPU_S + byte_count * VERSION_CPU_S_PER_BYTE
    version_s += SPLIT_VERSION_CPU_S if world.plan.core_schedule else 0
    return (
        clip_count * (_measure_clip_cpu_s(world) if size.uses_pytorch else clip_s),
        workload.get_version_mean(protocol_s) + version_s,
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
    return (time.process_time() - start_s) / (count * training.batch_size * learner.view_count)

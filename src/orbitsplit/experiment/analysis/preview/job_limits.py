"""Fits a job to this machine's processes, memory and disk, or refuses it before a node starts."""

import logging
from pathlib import Path

from msgspec.structs import replace

from orbitsplit.contacts.blocks import BLOCK_US
from orbitsplit.errors import InfeasibleError
from orbitsplit.experiment.analysis.preview.carriers import (
    explain_certain_exclusion,
    explain_likely_exclusion,
)
from orbitsplit.experiment.analysis.preview.costs import measure_job_size
from orbitsplit.experiment.analysis.preview.disk_space import (
    estimate_disk_bytes,
    estimate_node_disk_bytes,
)
from orbitsplit.experiment.analysis.preview.forecast import (
    Workload,
    forecast_certain_workload,
    forecast_job,
    forecast_workload,
)
from orbitsplit.experiment.analysis.preview.partitions import explain_fragile_quorum
from orbitsplit.experiment.execution.capacity import (
    Resources,
    check_disk_space,
    check_memory,
    count_job_bytes,
    count_stored_bytes,
    fit_process_count,
    limit_process_count,
)
from orbitsplit.experiment.execution.executor import DiskSize, JobSize, Task
from orbitsplit.experiment.job.privacy_budget import check_accountant
from orbitsplit.protocol.consensus.record import REPLICA_COUNT
from orbitsplit.protocol.timing import (
    compute_step_durations,
    compute_step_timeout_us,
    count_kept_payload_bytes,
)
from orbitsplit.records.layout import (
    CLUSTER_AGENTS_FILE,
    REPLAYED_ENTRIES,
    RUN_FILE,
    find_record_root,
)
from orbitsplit.records.run import Run
from orbitsplit.scenario.link_budget import (
    explain_insufficient_rate,
    refuse_exclusion,
    refuse_insufficient_rate,
)
from orbitsplit.scenario.sections.network import Impairment
from orbitsplit.simulation.link_quality import get_link_quality
from orbitsplit.simulation.world import World
from orbitsplit.units import SECOND_US

MAX_TRAINING_DAY_COUNT = 100  # Sensors' moves are computed this far ahead.

_logger = logging.getLogger(__name__)


def check_training_duration(world: World) -> None:
    if world.timing.max_training_us > MAX_TRAINING_DAY_COUNT * 86400 * SECOND_US:
        raise InfeasibleError(
            f"a relay's training can last longer than the limit of {MAX_TRAINING_DAY_COUNT} "
            f"simulated days; raise links.sensor_kbit_s (the slowest sensor has "
            f"{world.sensors.kbit_s.min():g}), or lower round.step_timeout_s, "
            "training.steps_per_round or the step times"
        )


def explain_short_step_timeout(world: World) -> str | None:
    """Return a message if no sensor's first reply can arrive within `round.step_timeout_s`."""
    scenario, sensors = world.scenario, world.sensors
    if not scenario.round.step_timeout_s:
        return None
    latency_us = min(
        get_link_quality(scenario.links, "sensor", region).latency_us
        for region in world.relays.region_names
    )
    fastest = Impairment(tier="sensor", latency_s=latency_us / SECOND_US)
    scenario = replace(scenario, links=replace(scenario.links, impairments=(fastest,)))
    columns = sensors.type_index, sensors.kbit_s, sensors.step_us
    first_us = min(
        compute_step_durations(scenario, world.learner, *traits).first_us
        for traits in set(zip(*(column.tolist() for column in columns), strict=True))
    )
    if first_us <= compute_step_timeout_us(scenario, first_us):
        return None
    return (
        f"no step can complete within round.step_timeout_s = {scenario.round.step_timeout_s:g}, "
        f"because the fastest sensor's first reply takes {first_us / SECOND_US:g} s; raise or "
        "remove that timeout"
    )


def check_new_job(world: World) -> str | None:
    """Raise InfeasibleError if the job could never commit a version. A run that has begun may finish.

    Return a warning if some region may be in no version.
    """
    if reason := explain_short_step_timeout(world):
        raise InfeasibleError(reason)
    check_crosslinks(world)
    if not world.node_table.has_carriers or world.scenario.training.scheme == "central":
        return None
    forecast = forecast_job(world)
    refuse_exclusion(world.scenario, reason := explain_certain_exclusion(world, forecast))
    return reason or explain_likely_exclusion(world, forecast)


def check_replica_set(world: World) -> None:
    """Raise InfeasibleError if no satellite has routes to enough others for the first replica set."""
    scenario, satellites = world.scenario, set(world.node_table.core_nodes)
    other_count = REPLICA_COUNT - 1
    if (
        scenario.training.scheme == "central"
        or world.plan.initial_hop_diameter >= other_count  # saves the search
        or any(
            len(world.router.find_routes(first, satellites - {first}, 0, 0)) >= other_count
            for first in sorted(satellites)
        )
    ):
        return
    remedy = (
        "add contacts between satellites to constellation.path"
        if scenario.constellation.kind == "contact_plan"
        else f"raise links.crosslink_range_km = {scenario.links.crosslink_range_km:g}, "
        "constellation.altitude_km or the number of satellites"
    )
    raise InfeasibleError(
        f"no {REPLICA_COUNT} satellites can reach each other over crosslinks at the start, so no "
        f"round can be replicated; {remedy}, or add ground stations (docs/reference/ground.md)"
    )


def check_crosslinks(world: World) -> None:
    """Raise InfeasibleError if the crosslinks cannot carry a new job's replication."""
    check_replica_set(world)
    refuse_insufficient_rate(world.scenario, explain_slow_crosslinks(world))


def explain_slow_crosslinks(world: World) -> str | None:
    return explain_insufficient_rate(
        world.scenario,
        world.learner.version_byte_count,
        world.timing.pass_window_us,
        world.timing.max_crosslink_kbit_s,
        count_kept_payload_bytes(world.learner, world.relays.count),
    )


def estimate_disk_size(world: World, size: JobSize, workload: Workload) -> DiskSize:
    final_count, peak_count = estimate_disk_bytes(world, size, workload)
    # At its end, a job on a worker writes its archives again beside the former ones.
    worker_count = peak_count + estimate_node_disk_bytes(world, size, workload)
    return DiskSize(final_count, peak_count, worker_count)


def check_job_disk(
    world: World, workload: Workload, directory: Path, is_resumed: bool, is_on_worker: bool = False
) -> None:
    size = measure_job_size(world, workload)
    disk_size = estimate_disk_size(world, size, workload)
    byte_count = disk_size.worker_byte_count if is_on_worker else disk_size.peak_byte_count
    if is_resumed:
        byte_count = max(byte_count - count_job_bytes(directory), _count_replay_bytes(directory))
    if (directory / CLUSTER_AGENTS_FILE).exists():
        # The collected disks are kept in `before-replay/` and in `interrupted-disks/`.
        stored = forecast_workload(world, len(Run(directory).list_manifest_paths()))
        byte_count += 2 * estimate_node_disk_bytes(world, size, stored)
    check_disk_space(
        directory, byte_count, f"the job's first {workload.version_count:,.0f} versions"
    )


def _count_replay_bytes(directory: Path) -> int:
    """Return what a replay adds: the former disks and logs stay until the new ones have caught up."""
    byte_count = 0
    for name in REPLAYED_ENTRIES:
        root = find_record_root(directory, name)
        byte_count += count_stored_bytes(root / name)
        if root != directory:  # The entries of an interrupted replay are deleted first.
            byte_count -= count_stored_bytes(directory / name)
    return byte_count


def fit_job(world: World, task: Task, machine: Resources) -> int:
    """Return how many node processes the job may start. Raise InputError if it cannot fit."""
    check_training_duration(world)
    check_accountant(world.scenario.privacy)
    if not task.encoded_agents:  # The forecast computes hours of the contact plan.
        check_memory(measure_job_size(world), machine)
    directory = Path(task.directory)
    if not (directory / RUN_FILE).exists():
        if warning := check_new_job(world):
            _logger.warning("%s: by the forecast, %s", directory.name, warning)
        crosslinks = world.plan.blocks.get_block(0).crosslinks
        if warning := explain_fragile_quorum(world, crosslinks, BLOCK_US):
            _logger.warning("%s: %s", directory.name, warning)
    workload = forecast_certain_workload(world)
    size = measure_job_size(world, workload)
    if not task.encoded_agents:  # Otherwise the nodes are on the cluster's machines.
        check_memory(size, machine)
    check_job_disk(world, workload, directory, task.resume, bool(task.source_digest))
    if task.encoded_agents or task.hosts_key:  # The limit is also the number of standing hosts.
        return limit_process_count(task.process_limit)
    return fit_process_count(size, task.process_limit, machine)

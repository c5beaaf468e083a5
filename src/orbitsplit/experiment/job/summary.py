"""A job's `run.json` and `summary.json`."""

import itertools
import math
import platform
from collections import Counter
from dataclasses import replace
from pathlib import Path
from typing import Any

import msgspec

from orbitsplit.backends.build_identity import BUILD_DIGEST, read_package_versions
from orbitsplit.backends.descriptions import format_ranges
from orbitsplit.backends.processes import read_cpu_name
from orbitsplit.data.preprocessing import describe_preprocessing
from orbitsplit.data.skew import list_class_holders
from orbitsplit.data.split_samples import sample_splits
from orbitsplit.data.targets import get_stop_split
from orbitsplit.experiment.job.resolved_inputs import DIGESTS_KEY, hash_resolved_inputs
from orbitsplit.experiment.job.results import Results
from orbitsplit.experiment.job.sensor_types import describe_type_costs, describe_types
from orbitsplit.experiment.job.training_period import (
    compute_max_commit_gap_s,
    list_depletions,
    summarize_depletions,
)
from orbitsplit.fleet.stations import load_stations
from orbitsplit.protocol.context import Environment
from orbitsplit.protocol.timing import compute_step_durations, describe_round_limit
from orbitsplit.protocol.training.stragglers import describe_stragglers
from orbitsplit.records import events
from orbitsplit.records.arrivals import ArrivalTable, write_arrivals
from orbitsplit.records.availability_digest import AVAILABILITY_DIGEST_KEY
from orbitsplit.records.events import Row
from orbitsplit.records.file_digests import hash_input
from orbitsplit.records.files import FORMAT_VERSION
from orbitsplit.records.layout import ARRIVALS_FILE
from orbitsplit.scenario import list_input_files
from orbitsplit.scenario.forks import list_forks
from orbitsplit.scenario.schema import convert_to_toml
from orbitsplit.scenario.sections.ground import Station
from orbitsplit.simulation.control import pack_nodes
from orbitsplit.simulation.world import World
from orbitsplit.units import NEVER_US, to_seconds
from orbitsplit.user_code.input_check import get_checked_digest
from orbitsplit.user_code.workspace import get_workspace

SUMMARIZED_METRICS = ("accuracy", "macro_recall", "macro_average_precision", "macro_auroc")
RECORDED_PACKAGES = ("orbitsplit", "torch", "numpy", "sgp4", "msgspec", "safetensors")


def describe_provenance(world: World) -> dict[str, Any]:
    # A file may have changed since the world was built from it.
    hashes = {
        key: get_checked_digest(key) or hash_input(path)
        for key, path in list_input_files(world.scenario).items()
    }
    return {
        "python": platform.python_version(),
        "packages": read_package_versions(*RECORDED_PACKAGES),
        "cpu": read_cpu_name(),
        "build": BUILD_DIGEST,
        "input_sha256": hashes,
    }


def _count_passes(world: World) -> Counter[int]:
    """Return the passes whose median W is, by their duration in whole slots."""
    slot_us = world.timing.slot_us
    return Counter((-(-world.plan.pass_durations_us // slot_us) * slot_us).tolist())


def record_arrivals(world: World, directory: Path) -> None:
    partition = world.partition
    if partition.times_us is not None and not (directory / ARRIVALS_FILE).exists():
        table = ArrivalTable(partition.offsets, partition.times_us)
        write_arrivals(directory, table, partition.clip_indices)


def describe_run(world: World) -> dict[str, Any]:
    relays, learner, clip_counts = world.relays, world.learner, world.partition.clip_counts
    return {
        "format_version": FORMAT_VERSION,
        "satellite_count": world.node_table.satellite_count,
        "relay_count": world.node_table.relay_count,
        "sensor_count": world.node_table.sensor_count,
        **describe_stations(world),
        "region_names": list(relays.region_names),
        "relay_regions": relays.region_index.tolist(),
        "relay_sensor_counts": relays.sensor_count.tolist(),
        "sensors_without_clips": (clip_counts == 0).nonzero()[0].tolist(),
        "sensor_clip_counts": clip_counts.tolist() if world.scenario.has_local_epochs() else [],
        "sensor_duty_cycles_us": _list_duty_cycles_us(world),
        **_describe_capacities(world),
        **_describe_panel_orbits(world),
        "relay_latitudes_deg": relays.latitude_deg.tolist(),
        "relay_longitudes_deg": relays.longitude_deg.tolist(),
        "max_move_distance_km": world.scenario.mobility.max_distance_km,
        "class_names": list(world.dataset.class_names),
        "class_holders": list_class_holders(world.dataset, world.partition, relays, world.sensors),
        "preprocessing": msgspec.to_builtins(describe_preprocessing(world.dataset)),
        "split_samples": msgspec.to_builtins(
            sample_splits(world.dataset) if world.scenario.data.factory else {}
        ),
        "stop_split": get_stop_split(world.dataset),
        "pass_window_s": to_seconds(world.timing.pass_window_us),
        "slot_ms": world.scenario.links.slot_ms,
        "planned_pass_counts": {
            str(to_seconds(duration_us)): count
            for duration_us, count in sorted(_count_passes(world).items())
        },
        "round_duration_s": to_seconds(world.timing.round_us),
        "max_staleness_versions": world.scenario.round.get_max_staleness(),
        "buffer_names": list(learner.buffer_names),
        "wide_buffer_names": learner.wide_buffer_names,
        "fine_buffer_names": learner.fine_buffer_names,
        "frozen_names": learner.version_format.frozen_names,
        "parameter_roles": msgspec.to_builtins(learner.parameter_roles),
        "parameter_aliases": learner.aliases,
        "model": learner.describe_model(),
        "training_duration_s": to_seconds(
            max(phase.timing.training_us for phase in (world, *world.phases))
        ),
        "max_training_duration_s": to_seconds(
            max(phase.timing.max_training_us for phase in (world, *world.phases))
        ),
        "relay_min_training_durations_s": _list_min_training_durations_s(world),
        **describe_step_costs(world),
        **describe_types(world),
        "update_byte_count": learner.max_update_byte_count,
        "version_byte_count": learner.version_byte_count,
        DIGESTS_KEY: hash_resolved_inputs(world),
        "provenance": describe_provenance(world),
    }


def _describe_capacities(world: World) -> dict[str, Any]:
    """A sensor without its own value has `energy.battery_wh`."""
    if (values_wh := world.sensors.battery_wh) is None:
        return {}
    return {
        "sensor_battery_wh": [None if math.isnan(item) else item for item in values_wh.tolist()]
    }


def _describe_panel_orbits(world: World) -> dict[str, Any]:
    """`verify` recomputes the eclipses, also after the file of the element sets has changed."""
    if world.orbital_sunlight is None:
        return {}
    elements = (replace(item, origin="") for item in world.orbital_sunlight.elements)
    return {"panel_orbits": msgspec.to_builtins(list(elements))}


def describe_stations(world: World) -> dict[str, Any]:
    """Return nothing without carriers and stations. A plan file's stations may have no entries."""
    node_table, stations = world.node_table, load_stations(world.scenario)
    if not (node_table.has_carriers or node_table.stations):
        return {}
    stations = stations or tuple(
        Station(name=node_table.format_name(node)) for node in node_table.stations
    )
    return {
        "core_mode": node_table.core_mode,
        "station_names": [station.name for station in stations],
        "station_latitudes_deg": [station.latitude_deg for station in stations],
        "station_longitudes_deg": [station.longitude_deg for station in stations],
        "station_antenna_counts": [station.antenna_count for station in stations],
    }


def describe_step_costs(world: World) -> dict[str, Any]:
    """With sensor types, they are those of the deepest cut."""
    learner = world.learner
    return describe_type_costs(world, learner.sensor_costs.index(learner.get_deepest_costs()))


def _list_min_training_durations_s(world: World) -> list[float]:
    """Return by relay the training's time with the fastest of its initial sensors that have clips."""

    def compute_duration_us(phase: Environment, sensors: slice) -> int:
        has_clips = phase.partition.clip_counts[sensors] > 0
        rates, steps_us = phase.sensors.kbit_s[sensors], phase.sensors.step_us[sensors]
        columns = (phase.sensors.type_index[sensors], steps_us, rates)
        traits = zip(*(column[has_clips].tolist() for column in columns), strict=True)
        durations_us, best_kbit_s = [], dict[int, float]()  # by type
        clip_counts = phase.partition.clip_counts[sensors][has_clips].tolist()
        step_count = phase.scenario.training.count_steps(min(clip_counts, default=0))
        for index, step_us, kbit_s in sorted(set(traits), key=lambda item: (item[1], -item[2])):
            if kbit_s > best_kbit_s.get(index, 0):  # Otherwise an earlier one is as fast in both.
                best_kbit_s[index] = kbit_s
                durations = compute_step_durations(
                    phase.scenario, phase.learner, index, kbit_s, step_us
                )
                durations_us.append(sum(durations.list_durations(step_count)))
        return min(durations_us, default=0)

    edges = [0, *itertools.accumulate(world.relays.sensor_count.tolist())]
    phases = (world, *world.phases)
    return [
        to_seconds(max(compute_duration_us(phase, slice(first, end)) for phase in phases))
        if first < end
        else 0.0
        for first, end in itertools.pairwise(edges)
    ]


def _list_duty_cycles_us(world: World) -> list[tuple[int, ...]]:
    """Return each sensor's period, wake time and time awake, or nothing if no sensor sleeps."""
    sensors = world.sensors
    if not sensors.has_duty_cycle:
        return []
    columns = (sensors.duty_period_us, sensors.wake_time_us, sensors.awake_us)
    return list(zip(*(column.tolist() for column in columns), strict=True))


def is_unplanned_fault(row: Row) -> bool:
    if isinstance(row, events.ColdStarted):
        return row.reason == "resume"
    return isinstance(row, events.FaultFired) and row.fault_index < 0


def describe_fault(world: World, row: events.FaultFired) -> dict[str, Any]:
    return {
        **({"index": row.fault_index} if row.fault_index >= 0 else {}),
        "kind": row.kind,
        "time_s": to_seconds(row.time_us),
        "end_s": None if row.end_us == NEVER_US else to_seconds(row.end_us),
        "victims": format_ranges(world, pack_nodes(row.nodes)),
        **({"disk": row.disk} if row.kind == "crash" else {}),
    }


def summarize_job(
    world: World, results: Results, rows: list[Row], failure: str | None, end_us: int
) -> dict[str, Any]:
    stop, versions, target_version = world.scenario.stop, results.versions, results.target_version
    stopped = next((row for row in rows if isinstance(row, events.TrainingStopped)), None)
    final_version = results.final_version
    trained = [] if final_version is None else versions[: final_version + 1]
    evaluation = None if final_version is None else results.evaluations[final_version]
    columns = evaluation.get_columns(world.relays.region_names) if evaluation else {}
    own_recalls = (evaluation.local or evaluation).recalls if evaluation else []
    is_depleted = stopped is not None and stopped.reason == events.BATTERIES_DEPLETED
    is_finished = target_version is not None or not (stop.has_target() or is_depleted)
    stop_time_s = to_seconds(min(stopped.time_us, end_us) if stopped else end_us)
    causes = [row.cause for row in rows if isinstance(row, events.TermStarted)]
    faults = [row for row in rows if isinstance(row, events.FaultFired)]
    unplanned = [describe_fault(world, row) for row in faults if is_unplanned_fault(row)]
    cold_starts = [row for row in rows if isinstance(row, events.ColdStarted)]
    unplanned += [
        {"kind": "resume", "time_s": to_seconds(row.time_us), "victims": []}
        for row in cold_starts
        if is_unplanned_fault(row)
    ]
    # Counted here, in parallel with other jobs, so that a sweep's report reads no history.
    totals: dict[str, Any] = {"uploaded_byte_counts": [], "transmission_count": None}
    if not failure:
        totals = results.sum_records(stopped.time_us if stopped else end_us)
    return {
        "format_version": FORMAT_VERSION,
        "status": "failed" if failure else "finished" if is_finished else "target_not_reached",
        "reason": failure or (stopped.reason if stopped else None),
        "reached_target": target_version is not None,
        **(
            {"external_files": workspace.snapshot.external}
            if (workspace := get_workspace())
            else {}
        ),
        "target_version": target_version,
        "target_time_s": None if target_version is None else versions[target_version]["time_s"],
        "version_count": final_version or 0,
        "drain_version_count": len(versions) - len(trained),
        "final_digest": trained[-1]["digest"] if trained else None,
        "final_time_s": trained[-1]["time_s"] if trained else None,
        "final_training_loss": trained[-1]["training_loss"] if trained else None,
        "final_clip_count": sum(version["clip_count"] for version in trained),
        **{f"final_{name}": columns.get(name) for name in SUMMARIZED_METRICS},
        **{
            f"final_validation_{name}": columns.get(f"validation_{name}")
            for name in SUMMARIZED_METRICS
            if world.dataset.validation
        },
        **{
            f"final_{name}": None if math.isnan(value) else value
            for name, value in columns.items()
            if name.startswith(("local_macro_", "local_accuracy", "region_"))
        },
        **({"has_local_tensors": True} if world.learner.local_names else {}),
        "final_min_class_recall": _find_min_recall(own_recalls),
        **(
            {"final_shared_min_class_recall": _find_min_recall(evaluation.recalls)}
            if evaluation and evaluation.local and world.scenario.runtime.learning_format < 6
            else {}
        ),
        "class_names": list(world.dataset.class_names),
        "final_class_recalls": [None if math.isnan(each) else float(each) for each in own_recalls],
        "stop_time_s": stop_time_s if stopped else None,
        "simulated_time_s": to_seconds(end_us),
        **results.compute_privacy_budget(),
        "trained_clip_count": sum(version["clip_count"] for version in versions),
        **totals,
        AVAILABILITY_DIGEST_KEY: results.compute_availability_digest(),
        "pass_window_s": to_seconds(world.timing.pass_window_us),
        "max_commit_gap_s": compute_max_commit_gap_s(
            [version["time_s"] for version in versions], stop_time_s
        ),
        "round_duration_s": to_seconds(world.timing.round_us),
        "round_duration_note": describe_round_limit(world.scenario, world.timing),
        "slow_sensor_note": describe_stragglers(world),
        **({"privacy_note": note} if (note := world.learner.privacy_note) else {}),
        **(
            {"short_version_count": sum(row["contribution_count"] < count for row in trained[1:])}
            if (count := world.scenario.round.get_contribution_count(world.relays.count))
            else {}
        ),
        **(
            summarize_depletions(list_depletions(rows))
            if world.scenario.energy.deplete_batteries
            else {}
        ),
        **({"unmerged_relays": relays} if (relays := results.list_unmerged_relays()) else {}),
        "handoff_count": causes.count("handoff"),
        "rotation_count": causes.count("rotation"),
        "takeover_count": causes.count("takeover"),
        "cold_start_count": len(cold_starts),
        "faults": [describe_fault(world, row) for row in faults if row.fault_index >= 0],
        "unfired_faults": sorted(
            set(range(len(world.scenario.faults))).difference(row.fault_index for row in faults)
        ),
        "unplanned_faults": unplanned,
        **({"forks": forks} if (forks := list_forks(convert_to_toml(world.scenario))) else {}),
    }


def _find_min_recall(recalls: list[float]) -> float | None:
    return min((float(recall) for recall in recalls if not math.isnan(recall)), default=None)

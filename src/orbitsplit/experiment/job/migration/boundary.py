"""The coordinator's part of a migration: it converts the disks, and records where it did."""

import json
from pathlib import Path
from typing import Any

import msgspec

from orbitsplit.experiment.job.migration.disks import convert_disks
from orbitsplit.experiment.job.summary import describe_run, describe_step_costs
from orbitsplit.records.checksums import write_record
from orbitsplit.records.files import FORMAT_VERSION
from orbitsplit.records.format_history import EarlierRelease, Period
from orbitsplit.records.layout import RUN_FILE
from orbitsplit.records.run import Run
from orbitsplit.simulation.world import World

# The keys of run.json from which `verify` derives deadlines. As in a fork, they hold for every part.
_UPPER_BOUND_KEYS = (
    *("round_duration_s", "training_duration_s", "max_training_duration_s"),
    "version_byte_count",
)
# If an earlier release did not write one of these keys, its records lack what the key describes.
_ORIGIN_KEYS = (
    *("max_training_duration_s", "relay_min_training_durations_s", "sensor_duty_cycles_us"),
    *("step_message_byte_counts", "sensor_step_flop_counts", "stop_split"),
)

_HISTORY_KEYS = (
    *("initial_format_version", "earlier_release", "earlier_migrations", "migration"),
    *("min_final_version", "contacts_start_us", "format_1_stop_time_s"),
)


def describe_start(world: World, source_info: dict[str, Any]) -> dict[str, Any]:
    """Return a new job's run.json. A fork from a checkpoint has the records of `source_info`'s run."""
    current = describe_run(world)
    if "migration" not in source_info:
        return current
    keys = (*_HISTORY_KEYS, *_UPPER_BOUND_KEYS, "relay_min_training_durations_s")
    inherited = {key: source_info[key] for key in keys if key in source_info}
    facts = {key: current[key] for key in _ORIGIN_KEYS if key in source_info}
    return _merge_facts(facts | inherited, current)


def migrate_job(world: World, directory: Path, start_us: int) -> None:
    """Prepare the cold start at `start_us` of a job that an earlier release ran last, if it is one.

    No process of the job is running. The write of run.json completes the migration.
    """
    run = Run(directory)
    if not run.format_history.needs_migration():
        return
    if world.scenario.training.scheme == "central":
        first_version = len(run.list_manifest_paths())
    else:
        first_version = convert_disks(world, run)
    current = describe_run(world)
    migration = msgspec.to_builtins(Period(first_version, start_us, FORMAT_VERSION))
    info = _merge_facts(run.info, current) | {
        "migration": migration | {"provenance": current["provenance"]},
        "min_final_version": run.final_version or 0,
    }
    if previous := run.info.get("migration"):
        info["earlier_migrations"] = [*run.info.get("earlier_migrations", ()), previous]
    if run.format_history.last_format < 5 and _may_have_other_contacts(
        world, run.info["pass_window_s"], current["pass_window_s"]
    ):
        info |= {"pass_window_s": current["pass_window_s"], "contacts_start_us": start_us}
    # Format 5 could miss a split in a long plan.
    if run.info.get("core_mode", "connected") != world.node_table.core_mode:
        info |= {"core_mode": world.node_table.core_mode, "contacts_start_us": start_us}
    if world.scenario.energy.deplete_batteries:  # Readers would otherwise only estimate the costs.
        info |= describe_step_costs(world)
    write_record(directory, RUN_FILE, json.dumps(info, indent=2).encode() + b"\n")


def _may_have_other_contacts(world: World, stored_window_s: float, window_s: float) -> bool:
    """Formats 1 to 4 had no carriers, and other rules for W, blank waypoints and a plan's gaps."""
    scenario = world.scenario
    is_filled_plan = (
        scenario.links.always_connected and scenario.constellation.kind == "contact_plan"
    )
    has_other_plan = is_filled_plan or bool(scenario.fleet.trajectory_path)
    return stored_window_s != window_s or has_other_plan or world.node_table.has_carriers


def _merge_facts(stored: dict[str, Any], current: dict[str, Any]) -> dict[str, Any]:
    facts = {key: value for key, value in current.items() if key not in _ORIGIN_KEYS} | stored
    facts |= {key: current[key] for key in current if key in EarlierRelease.__struct_fields__}
    facts |= {key: max(stored[key], current[key]) for key in _UPPER_BOUND_KEYS if key in stored}
    if (key := "relay_min_training_durations_s") in stored:
        facts[key] = list(map(max, stored[key], current[key]))
    return facts

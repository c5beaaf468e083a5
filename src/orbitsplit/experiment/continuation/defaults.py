"""The defaults of earlier releases, which a stored job keeps for every key that is not assigned."""

import contextlib
import json
from collections.abc import Collection, Mapping
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from msgspec.structs import replace

from orbitsplit.errors import InputError
from orbitsplit.experiment.inputs import describe_settings, flatten_table
from orbitsplit.experiment.output_directory import read_json
from orbitsplit.records.layout import INPUTS_FILE
from orbitsplit.records.run import Run
from orbitsplit.scenario import Scenario
from orbitsplit.scenario.conversion import convert_scenario
from orbitsplit.scenario.keys import Key, SettingError, format_key, format_value, walk_values
from orbitsplit.scenario.migration import apply_format_1_defaults, remove_default_move_limit
from orbitsplit.scenario.opened_files import is_opened_key, read_opened_log
from orbitsplit.scenario.schema import convert_to_toml
from orbitsplit.scenario.sections.sensors import UNLIMITED_DISTANCE_KM


@dataclass(frozen=True)
class FormerDefaults:
    """With no field set, the defaults are this release's."""

    has_format_1: bool = False
    has_revision_1: bool = False  # of `strategy.revision`
    has_unlimited_moves: bool = False  # of `mobility.max_distance_km`
    has_zero_node_longitude: bool = False  # of `constellation.first_node_longitude_deg`


def read_former_defaults(directory: Path) -> FormerDefaults:
    """Return those of the job in `directory`. A fork has its source's."""
    run = Run(directory)
    try:
        settings = run.settings
    except InputError:
        return FormerDefaults()
    strategy = settings.get("strategy", {})
    has_format_1 = "logit_smoothing" not in strategy  # For a job that has no run.json yet.
    distance_km = settings.get("mobility", {}).get("max_distance_km")
    has_unlimited_moves = distance_km == UNLIMITED_DISTANCE_KM
    with contextlib.suppress(InputError):
        has_format_1 = run.initial_format_version == 1
        has_unlimited_moves |= "max_move_distance_km" not in run.info
    has_zero_node_longitude = settings.get("constellation", {}).get("first_node_longitude_deg") == 0
    return FormerDefaults(
        has_format_1, strategy.get("revision") == 1, has_unlimited_moves, has_zero_node_longitude
    )


def apply_former_defaults(
    scenario: Scenario, defaults: FormerDefaults, assigned_keys: Collection[Key], directory: Path
) -> Scenario:
    """Raise InputError if format 1 excludes an assigned value. Other assigned values stay."""
    if defaults.has_revision_1 and ("strategy", "revision") not in assigned_keys:
        forks = tuple(
            replace(fork, strategy=replace(fork.strategy, revision=1))
            for fork in scenario.before_fork
        )
        strategy = replace(scenario.strategy, revision=1)
        scenario = replace(scenario, strategy=strategy, before_fork=forks)
    if defaults.has_format_1:
        scenario = _build_format_1_scenario(scenario, assigned_keys, directory)
    if defaults.has_unlimited_moves and ("mobility", "max_distance_km") not in assigned_keys:
        scenario = remove_default_move_limit(scenario)
    if defaults.has_zero_node_longitude and scenario.constellation.first_node_longitude_deg is None:
        constellation = replace(scenario.constellation, first_node_longitude_deg=0.0)
        scenario = replace(scenario, constellation=constellation)
    return scenario


def inherit_format_version(scenario: Scenario, directory: Path) -> Scenario:
    """Return `scenario` with the `former_format_version` of the job in `directory`, or with none."""
    version = None
    with contextlib.suppress(InputError):
        version = Run(directory).settings.get("former_format_version")
    return replace(scenario, former_format_version=version)


def read_recorded_inputs(directory: Path) -> dict[str, str]:
    """Return the inputs of the job in `directory`, as this release describes them."""
    recorded = read_json(directory / INPUTS_FILE, dict[str, str]) | read_opened_log(directory)
    defaults = read_former_defaults(directory)
    with contextlib.suppress(InputError, SettingError):
        scenario = convert_scenario(_revert_edits(Run(directory).settings, recorded))
        if defaults.has_unlimited_moves and "mobility.max_distance_km" not in recorded:
            scenario = remove_default_move_limit(scenario)
        if not defaults.has_format_1:
            return describe_settings(scenario) | recorded
        digests = {
            key: value
            for key, value in recorded.items()
            if key.startswith("sha256(") or is_opened_key(key)
        }
        return describe_settings(apply_format_1_defaults(scenario)) | digests
    return recorded


def _build_format_1_scenario(
    scenario: Scenario, assigned_keys: Collection[Key], directory: Path
) -> Scenario:
    migrated = apply_format_1_defaults(scenario)
    values, migrated_values, defaults = (
        dict(walk_values(convert_to_toml(item))) for item in (scenario, migrated, Scenario())
    )
    for key, value in values.items():
        is_assigned = key in assigned_keys or value != defaults.get(key)
        if is_assigned and value != migrated_values.get(key):
            raise InputError(
                f"{directory} has format 1 and keeps that release's arithmetic, which excludes "
                f"{format_key(key)} = {format_value(value)}. "
                "Remove the setting, or choose another output directory."
            )
    return migrated


def _revert_edits(table: dict[str, Any], recorded: Mapping[str, str]) -> dict[str, Any]:
    """Return the run's `scenario.toml` without the values that its user has changed or added."""
    for name, section in table.items():
        for key, value in list(section.items()) if isinstance(section, dict) else ():
            inputs = dict(flatten_table({key: value}, f"{name}."))
            if (text := recorded.get(f"{name}.{key}")) is not None:
                section[key] = value if inputs.get(f"{name}.{key}") == text else json.loads(text)
            elif inputs and inputs.keys().isdisjoint(recorded):
                del section[key]
    table.get("strategy", {}).setdefault("revision", 1)  # Inputs without the key predate it.
    return table

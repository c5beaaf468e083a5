"""The settings with which a run of an earlier release is verified and resumed as it was started."""

import contextlib
from collections.abc import Collection
from typing import Any

from msgspec.structs import replace

from orbitsplit.errors import InputError
from orbitsplit.scenario.conversion import convert_scenario
from orbitsplit.scenario.exclusions import reset_ignored_keys
from orbitsplit.scenario.keys import Key, SettingError, format_key, format_value, walk_values
from orbitsplit.scenario.schema import Scenario, convert_to_toml
from orbitsplit.scenario.sections.learning import BASE_FIXED_POINT_BITS
from orbitsplit.scenario.sections.sensors import UNLIMITED_DISTANCE_KM, Mobility

# Every resolved scenario of format 1 has these keys, and no `strategy.logit_smoothing`.
_RESOLVED_KEYS = {
    "strategy": {"optimizer", "decay_versions", "weighting", "logit_adjustment"},
    "runtime": {"cell_lookahead", "shared_memory", "satellite_placement", "hang_timeout_s"},
    "energy": {"transmit_nj_per_bit", "receive_nj_per_bit", "compute_nj_per_flop", "battery_wh"},
}
_STEP_RATE_KEYS = ("sensor_mflop_s", "relay_mflop_s")  # The step times of format 1 exclude them.


def remove_default_move_limit(scenario: Scenario) -> Scenario:
    """Return `scenario` with the moves of the releases that had no `mobility.max_distance_km`."""
    if scenario.mobility.max_distance_km != Mobility().max_distance_km:
        return scenario
    mobility = replace(scenario.mobility, max_distance_km=UNLIMITED_DISTANCE_KM)
    return reset_ignored_keys(replace(scenario, mobility=mobility))


def apply_format_1_defaults(scenario: Scenario) -> Scenario:
    """Return `scenario` with the defaults and the arithmetic of format 1. It is idempotent."""
    return reset_ignored_keys(_replace_defaults(scenario))


def _replace_defaults(scenario: Scenario) -> Scenario:
    training, strategy = scenario.training, scenario.strategy
    training = replace(
        training,
        fixed_point_bits=BASE_FIXED_POINT_BITS,
        sensor_step_s=4.0 if training.sensor_step_s is None else training.sensor_step_s,
        relay_step_s=1.0 if training.relay_step_s is None else training.relay_step_s,
    )
    strategy = replace(
        strategy,
        optimizer="fedmuon" if strategy.optimizer == "adaptive" else strategy.optimizer,
        decay_versions=strategy.decay_versions or 2.0,
        staleness_scales_step=False,
        logit_adjustment=1.0 if strategy.logit_adjustment is None else strategy.logit_adjustment,
        logit_smoothing=0.0,
        revision=1,
    )
    model = replace(scenario.model, omit_frozen_parameters=scenario.model.factory is None)
    return replace(scenario, model=model, training=training, strategy=strategy)


def build_format_1_continuation(
    scenario: Scenario, assigned_keys: Collection[Key], subject: str
) -> Scenario:
    """Return `apply_format_1_defaults(scenario)`.

    Raises InputError if that would replace a value that is not a default or is in `assigned_keys`.
    """
    migrated = apply_format_1_defaults(scenario)
    values, migrated_values, defaults = (
        dict(walk_values(convert_to_toml(item))) for item in (scenario, migrated, Scenario())
    )
    for key, value in values.items():
        is_assigned = key in assigned_keys or value != defaults.get(key)
        if is_assigned and value != migrated_values.get(key):
            raise InputError(
                f"{subject} has format 1 and keeps that release's arithmetic, which excludes "
                f"{format_key(key)} = {format_value(value)}. "
                "Remove the setting, or choose another output directory."
            )
    return migrated


def inherit_revision(scenario: Scenario, revision: int, assigned_keys: Collection[Key]) -> Scenario:
    """Return `scenario` with the `strategy.revision` of the run that it continues, unless assigned."""
    if ("strategy", "revision") in assigned_keys or revision != 1:
        return scenario
    forks = tuple(
        replace(fork, strategy=replace(fork.strategy, revision=1)) for fork in scenario.before_fork
    )
    return replace(scenario, strategy=replace(scenario.strategy, revision=1), before_fork=forks)


def migrate_resolved_table(table: dict[str, Any]) -> dict[str, Any]:
    """Return an earlier release's `scenario.toml` with its former defaults; any other table as is.

    A value that format 1 cannot have written is the user's, and stays.
    """
    is_resolved = all(
        isinstance(table.get(name), dict) and keys <= table[name].keys()
        for name, keys in _RESOLVED_KEYS.items()
    )
    mobility = table.get("mobility")
    lacks_move_limit = isinstance(mobility, dict) and "max_distance_km" not in mobility
    if is_resolved and "logit_smoothing" not in table["strategy"]:
        with contextlib.suppress(SettingError):  # The loader reports it, with the file's name.
            scenario = convert_scenario(table)
            edits = _list_edits(table, scenario)
            table = convert_to_toml(apply_format_1_defaults(scenario))
            for (name, key), value in edits.items():
                table[name][key] = value
    if is_resolved and lacks_move_limit:
        with contextlib.suppress(SettingError):
            table = convert_to_toml(remove_default_move_limit(convert_scenario(table)))
    return table


def _list_edits(table: dict[str, Any], scenario: Scenario) -> dict[tuple[str, str], Any]:
    original, replaced = convert_to_toml(scenario), convert_to_toml(_replace_defaults(scenario))
    return {
        (name, key): value
        for name in ("model", "training", "strategy")
        for key, value in table.get(name, {}).items()
        if original[name].get(key) != replaced[name].get(key) or key in _STEP_RATE_KEYS
    }

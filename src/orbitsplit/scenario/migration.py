"""The settings with which a run of an earlier release is verified and resumed as it was started."""

import contextlib
import copy
from typing import Any

from msgspec.structs import replace

from orbitsplit.scenario.conversion import convert_scenario
from orbitsplit.scenario.exclusions import reset_ignored_keys
from orbitsplit.scenario.keys import SettingError
from orbitsplit.scenario.schema import Scenario, convert_to_toml
from orbitsplit.scenario.sections.learning import BASE_FIXED_POINT_BITS, FORMER_STEP_RATES
from orbitsplit.scenario.sections.sensors import UNLIMITED_DISTANCE_KM, Mobility

FORMAT_1_TABLES = ("model", "training", "strategy")  # in which format 1 has other defaults
# Every resolved scenario has these keys.
_RESOLVED_KEYS = {
    "strategy": {"optimizer", "weighting"},
    "runtime": {"cell_lookahead", "shared_memory", "satellite_placement", "hang_timeout_s"},
    "energy": {"transmit_nj_per_bit", "receive_nj_per_bit", "compute_nj_per_flop", "battery_wh"},
}
# One of format 1 also has these keys of `[strategy]`, and no `logit_smoothing`.
_FORMAT_1_KEYS = {"decay_versions", "logit_adjustment"}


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
        **FORMER_STEP_RATES,  # The step times exclude them.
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


def is_resolved_table(table: dict[str, Any]) -> bool:
    return all(
        isinstance(table.get(name), dict) and keys <= table[name].keys()
        for name, keys in _RESOLVED_KEYS.items()
    )


def migrate_resolved_table(table: dict[str, Any]) -> dict[str, Any]:
    """Return an earlier release's `scenario.toml` with its former defaults; any other table as is.

    A value that format 1 cannot have written is the user's, and stays.
    """
    if not is_resolved_table(table):
        return table
    table = copy.deepcopy(table)
    with contextlib.suppress(AttributeError, TypeError):  # The loader reports a wrong type.
        for phase in (table, *table.get("before_fork", ())):
            phase.get("strategy", {}).setdefault("revision", 1)
    mobility = table.get("mobility")
    lacks_move_limit = isinstance(mobility, dict) and "max_distance_km" not in mobility
    if table["strategy"].keys() >= _FORMAT_1_KEYS and "logit_smoothing" not in table["strategy"]:
        with contextlib.suppress(SettingError):  # The loader reports it, with the file's name.
            scenario = convert_scenario(table)
            edits = _list_edits(table, scenario)
            table = convert_to_toml(apply_format_1_defaults(scenario))
            for (name, key), value in edits.items():
                table[name][key] = value
    if lacks_move_limit:
        with contextlib.suppress(SettingError):
            table = convert_to_toml(remove_default_move_limit(convert_scenario(table)))
    return table


def _list_edits(table: dict[str, Any], scenario: Scenario) -> dict[tuple[str, str], Any]:
    original, replaced = convert_to_toml(scenario), convert_to_toml(_replace_defaults(scenario))
    return {
        (name, key): value
        for name in FORMAT_1_TABLES
        for key, value in table.get(name, {}).items()
        if original[name].get(key) != replaced[name].get(key) or key in FORMER_STEP_RATES
    }

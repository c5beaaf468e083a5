"""Reads the `scenario.toml` of earlier formats as settings of the current format."""

import copy
from typing import Any

Table = dict[str, Any]
Settings = dict[tuple[str, str], Any]  # by table and key

PUBLIC_MOMENTS_KEY = ("privacy", "public_moments")
READER_FORMAT_KEY = ("runtime", "reader_format")
LEARNING_FORMAT_KEY = ("runtime", "learning_format")
# By format: the values that it was the last to use for a key that is not assigned.
EARLIER_DEFAULTS: dict[int, Settings] = {
    1: {
        ("model", "omit_frozen_parameters"): False,
        ("training", "fixed_point_bits"): 20,
        ("training", "sensor_step_s"): 4.0,
        ("training", "relay_step_s"): 1.0,
        ("strategy", "optimizer"): "fedmuon",
        ("strategy", "decay_versions"): 2.0,
        ("strategy", "staleness_scales_step"): False,
        ("strategy", "logit_adjustment"): 1.0,
        ("strategy", "logit_smoothing"): 0.0,
    },
    2: {
        ("constellation", "first_node_longitude_deg"): 0.0,
        ("mobility", "max_distance_km"): 40_000.0,
    },
    3: {
        ("training", "sensor_mflop_s"): 1.179648,
        ("training", "relay_mflop_s"): 1147.20768,
    },
    4: {
        ("links", "slot_ms"): 500,
        ("model", "match_initial_weights"): False,
        ("runtime", "strict_inputs"): False,
        READER_FORMAT_KEY: 4,
    },
    5: {PUBLIC_MOMENTS_KEY: True, READER_FORMAT_KEY: 5},
}
_REMOVED_KEYS = ("former_format_version", "former_buffer_encoding", "former_defaults")
# Every format's resolved scenario has these keys.
_RESOLVED_KEYS = {
    "strategy": {"optimizer", "weighting"},
    "mobility": {"mobile_fraction"},
    "runtime": {"cell_lookahead", "shared_memory", "satellite_placement", "hang_timeout_s"},
    "energy": {"transmit_nj_per_bit", "receive_nj_per_bit", "compute_nj_per_flop", "battery_wh"},
}


def list_earlier_defaults(format_version: int) -> Settings:
    """Return each default of `format_version` that has changed since."""
    tables = [values for last, values in EARLIER_DEFAULTS.items() if last >= format_version]
    return {key: value for values in reversed(tables) for key, value in values.items()}


def is_resolved_table(table: Table) -> bool:
    """Return whether `table` is a run's `scenario.toml`, which lists every key."""
    return all(
        isinstance(table.get(name), dict) and keys <= table[name].keys()
        for name, keys in _RESOLVED_KEYS.items()
    )


def infer_earlier_format(table: Table) -> int | None:
    """Return the earlier format that wrote `table`, if one did. Format 3 has the keys of 4."""
    if not is_resolved_table(table) or "strict_inputs" in table["runtime"]:
        return None
    if "max_distance_km" in table["mobility"]:
        return 4
    return 2 if "logit_smoothing" in table["strategy"] else 1


def upgrade_table(table: Table) -> Table:
    """Return an earlier format's `table` without removed keys, and with the values that it implies."""
    if not is_resolved_table(table):
        return table
    match table:
        case {"privacy": {"clip_norm": _} as privacy}:
            table = table | {"privacy": {"public_moments": True} | privacy}
    format_version = infer_earlier_format(table)
    if "reader_format" not in (runtime := table["runtime"]):
        formats = {"reader_format": 4 if format_version else 5, "learning_format": 5}
        table = table | {"runtime": formats | runtime}
    if format_version is None:
        return table
    table = {
        name: value for name, value in copy.deepcopy(table).items() if name not in _REMOVED_KEYS
    }
    forks = table.get("before_fork")
    for phase in (table, *(forks if isinstance(forks, list) else ())):
        match phase:
            case {"strategy": dict(strategy)}:
                strategy.pop("revision", None)
    for (name, key), value in list_earlier_defaults(format_version).items():
        if isinstance(table.get(name), dict) and (name, key) != PUBLIC_MOMENTS_KEY:
            table[name].setdefault(key, value)
    if isinstance(model := table.get("model"), dict) and "initial_weights_path" not in model:
        del model["match_initial_weights"]  # Weights that an override adds are matched.
    return table

"""The launcher's part of a migration: the settings, and the defaults that a stored job keeps."""

import contextlib
import functools
import json
import tomllib
from collections.abc import Collection, Mapping
from pathlib import Path
from typing import Any

import tomli_w

from orbitsplit.errors import InputError
from orbitsplit.experiment.job.inputs import describe_settings, flatten_table
from orbitsplit.experiment.job.output_directory import (
    list_sweep_directories,
    read_json,
    write_checked_json,
)
from orbitsplit.records import layout
from orbitsplit.records.checksums import replace_record
from orbitsplit.records.earlier_settings import (
    PUBLIC_MOMENTS_KEY,
    READER_FORMAT_KEY,
    Settings,
    infer_earlier_format,
    list_earlier_defaults,
    upgrade_table,
)
from orbitsplit.records.file_digests import FileStamp, read_file_stamp
from orbitsplit.records.files import FORMAT_VERSION, LAST_RULE_FORMAT
from orbitsplit.records.opened_files import is_opened_key, read_opened_log
from orbitsplit.records.run import Run
from orbitsplit.scenario import Scenario
from orbitsplit.scenario.conversion import convert_scenario
from orbitsplit.scenario.exclusions import reset_ignored_keys
from orbitsplit.scenario.keys import Key, SettingError, is_arguments_name
from orbitsplit.scenario.schema import convert_to_toml

_STRICT_INPUTS_KEY = ("runtime", "strict_inputs")
# Format 7 refuses some of these inputs that format 6 accepted, and a stored job cannot correct them.
_STRICTER_INPUT_KEYS = (
    ("data", "factory"),
    ("fleet", "relays_path"),
    ("fleet", "trajectory_path"),
    ("ground", "stations_path"),
    ("model", "initial_weights_path"),
)


def migrate_settings(directory: Path) -> None:
    """Save what only an earlier format's `scenario.toml` tells, before that file is replaced.

    Earlier releases then refuse the run, because they cannot read what it gains.
    """
    run = Run(directory)
    if not (directory / layout.KEPT_DEFAULTS_FILE).exists():
        write_kept_defaults(directory, read_kept_defaults(directory))
    if run.format_history.needs_migration() and run.info["format_version"] < FORMAT_VERSION:
        info = run.info | {
            "format_version": FORMAT_VERSION,
            "initial_format_version": run.initial_format_version,
        }
        if release := run.earlier_release:
            info["earlier_release"] = convert_to_toml(release)
        if run.info["format_version"] == 1:  # An extension deletes this row, and keeps the drain.
            info["format_1_stop_time_s"] = run.read_stop_time_s()
        replace_record(directory, layout.RUN_FILE, json.dumps(info, indent=2).encode() + b"\n")


def write_kept_defaults(directory: Path, defaults: Settings) -> None:
    tables: dict[str, dict[str, Any]] = {}
    for (name, key), value in defaults.items():
        tables.setdefault(name, {})[key] = value
    if tables:
        write_checked_json(directory / layout.KEPT_DEFAULTS_FILE, tables)


def read_kept_defaults(directory: Path) -> Settings:
    """Return the earlier defaults with which the job in `directory`, or its sweep, began."""
    defaults = _read_listed_defaults(directory)
    run = Run(directory)
    with contextlib.suppress(InputError):  # The list of a job that format 5 migrated lacks these.
        if run.settings.get("privacy", {}).get("public_moments"):
            defaults[PUBLIC_MOMENTS_KEY] = True
        # Format 5 may have changed only the limits of a job that format 4 ran.
        reader_format = min(
            run.settings.get("runtime", {}).get("reader_format", LAST_RULE_FORMAT),
            max(run.format_history.last_format, 4),
        )
        defaults.pop(READER_FORMAT_KEY, None)
        if reader_format < LAST_RULE_FORMAT:
            defaults[READER_FORMAT_KEY] = reader_format
        if run.initial_format_version == LAST_RULE_FORMAT and any(
            run.settings.get(name, {}).get(key) for name, key in _STRICTER_INPUT_KEYS
        ):
            defaults[_STRICT_INPUTS_KEY] = False
    return defaults


def _read_listed_defaults(directory: Path) -> Settings:
    if (path := directory / layout.KEPT_DEFAULTS_FILE).exists():
        tables = read_json(path, dict[str, dict[str, Any]])
        known_keys = list_earlier_defaults(1)
        return {
            (name, key): tables[name][key]
            for name, key in known_keys
            if key in tables.get(name, ())
        }
    sweep_format = FORMAT_VERSION
    for sweep_directory in list_sweep_directories(directory):
        with contextlib.suppress(InputError, OSError):
            path = sweep_directory / layout.SWEEP_FILE
            sweep_format = min(sweep_format, _read_sweep_format(path, read_file_stamp(path)))
    run = Run(directory)
    with contextlib.suppress(InputError):
        if table_format := infer_earlier_format(run.stored_settings):
            defaults = list_earlier_defaults(min(sweep_format, table_format, _infer_ancestry(run)))
            return {
                (name, key): value
                for (name, key), value in defaults.items()
                if name == "runtime" or run.settings.get(name, {}).get(key) == value
            }
    return list_earlier_defaults(sweep_format)


def apply_kept_defaults(
    scenario: Scenario, defaults: Settings, assigned_keys: Collection[Key]
) -> Scenario:
    """Return `scenario` with `defaults` for the keys that its user has not assigned."""
    if not scenario.privacy.clip_norm:
        defaults = {key: value for key, value in defaults.items() if key != PUBLIC_MOMENTS_KEY}
    if not defaults:
        return scenario
    table, current_defaults = convert_to_toml(scenario), Scenario()
    for (name, key), value in defaults.items():
        is_default = table[name].get(key) == getattr(getattr(current_defaults, name), key)
        is_default |= (name, key) == READER_FORMAT_KEY  # A sweep's job is read with the sweep's.
        # A run's own scenario.toml assigns `strict_inputs`, like every other key.
        if is_default and ((name, key) not in assigned_keys or (name, key) == _STRICT_INPUTS_KEY):
            table[name][key] = value
    if table["runtime"]["reader_format"] < 6:
        for section in (section for section in table.values() if isinstance(section, dict)):
            for name in filter(is_arguments_name, section):
                section[name] = _convert_earlier_arguments(section[name])
    try:
        return reset_ignored_keys(convert_scenario(table))
    except SettingError as error:
        raise InputError(f"with the defaults that the stored job keeps: {error}") from None


def _convert_earlier_arguments(arguments: dict[str, Any]) -> dict[str, Any]:
    """Formats 1 to 5 passed no empty table, and put subtables last, as tomli_w does."""
    tables = {
        name: _convert_earlier_arguments(value)
        for name, value in arguments.items()
        if isinstance(value, dict)
    }
    items = {name: value for name, value in (arguments | tables).items() if value != {}}
    return tomllib.loads(tomli_w.dumps(items))


def read_recorded_inputs(
    directory: Path, expected: Mapping[str, str] | None = None
) -> dict[str, str]:
    """Return the inputs of the job in `directory`, as this release describes them.

    A record that equals `expected`, from `describe_inputs`, has every key, so it needs no upgrade.
    """
    recorded = read_json(path := directory / layout.INPUTS_FILE, dict[str, str])
    recorded = {
        key: value
        for key, value in (recorded | read_opened_log(directory)).items()
        if not key.endswith("strategy.revision")
    }
    if recorded == expected:
        return recorded
    try:
        table = _revert_edits(Run(directory).stored_settings, recorded)
        scenario = convert_scenario(upgrade_table(table))
        if "strategy.logit_smoothing" not in recorded:  # Format 1 lists values without effect.
            recorded = {
                key: value
                for key, value in recorded.items()
                if key.startswith("sha256(") or is_opened_key(key)
            }
        if infer_earlier_format(table):
            scenario = reset_ignored_keys(scenario)
        return describe_settings(scenario) | recorded
    except json.JSONDecodeError as error:
        raise InputError(f"{path}: the value {error.doc} is not JSON") from error
    except (InputError, SettingError):
        return recorded


@functools.lru_cache(maxsize=2)
def _read_sweep_format(path: Path, stamp: FileStamp) -> int:
    """Read sweep.json once for all of its jobs. `stamp` is part of the cache's key only."""
    return int(read_json(path, dict[str, Any]).get("format_version", 1))


def _infer_ancestry(run: Run) -> int:
    """Return the format whose defaults the job inherited. Format 3 did not record it for a fork."""
    table = run.stored_settings
    first_phase = (table.get("before_fork") or [table])[0]
    strategy, names = first_phase.get("strategy", {}), table.get("former_defaults", ())
    if strategy.get("revision", 1) == 1 or "revision_1" in names:
        bit_count = first_phase.get("training", {}).get("fixed_point_bits")
        has_format_1_values = (strategy.get("logit_smoothing"), bit_count) == (0, 20)
        return 1 if has_format_1_values or "format_1" in names else 2
    return run.earlier_release.format_version if run.earlier_release else 3


def _revert_edits(table: dict[str, Any], recorded: Mapping[str, str]) -> dict[str, Any]:
    """Return the run's `scenario.toml` without the values that its user has changed or added."""
    for name, section in table.items():
        for key, value in list(section.items()) if isinstance(section, dict) else ():
            inputs = dict(flatten_table({key: value}, f"{name}."))
            if (text := recorded.get(f"{name}.{key}")) is not None:
                section[key] = value if inputs.get(f"{name}.{key}") == text else json.loads(text)
            elif inputs and inputs.keys().isdisjoint(recorded):
                del section[key]
    return table

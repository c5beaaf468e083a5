"""The defaults of earlier releases, which a stored job keeps for every key that is not assigned."""

import contextlib
import functools
import json
from collections.abc import Collection, Mapping
from pathlib import Path
from typing import Any

from msgspec.structs import replace

from orbitsplit.errors import InputError
from orbitsplit.experiment.inputs import describe_settings, flatten_table
from orbitsplit.experiment.output_directory import list_sweep_directories, read_json
from orbitsplit.records.file_digests import FileStamp, read_file_stamp
from orbitsplit.records.layout import INPUTS_FILE, SWEEP_FILE
from orbitsplit.records.opened_files import is_opened_key, read_opened_log
from orbitsplit.records.run import FORMER_FORMAT_VERSIONS, Run
from orbitsplit.scenario import Scenario
from orbitsplit.scenario.conversion import convert_scenario
from orbitsplit.scenario.exclusions import reset_ignored_keys
from orbitsplit.scenario.keys import Key, SettingError, format_key, format_value, walk_values
from orbitsplit.scenario.migration import (
    FORMAT_1_TABLES,
    apply_format_1_defaults,
    remove_default_move_limit,
)
from orbitsplit.scenario.schema import FormerDefault, convert_to_toml
from orbitsplit.scenario.sections.learning import FORMER_STEP_RATES, Training
from orbitsplit.scenario.sections.sensors import UNLIMITED_DISTANCE_KM

FormerDefaults = frozenset[FormerDefault]  # If it is empty, the defaults are this release's.

_FORMAT_3_DEFAULTS: FormerDefaults = frozenset(("step_rates",))
_FORMAT_2_DEFAULTS: FormerDefaults = frozenset(
    ("revision_1", "unlimited_moves", "zero_node_longitude", "test_split", *_FORMAT_3_DEFAULTS)
)


def get_format_defaults(format_version: int) -> FormerDefaults:
    """Return the defaults of the release that wrote `format_version`."""
    if format_version == 1:
        return _FORMAT_2_DEFAULTS | {"format_1"}
    return {2: _FORMAT_2_DEFAULTS, 3: _FORMAT_3_DEFAULTS}.get(format_version, frozenset())


def read_former_defaults(directory: Path) -> FormerDefaults:
    """Return those of the job in `directory`. A fork has its source's, and a sweep's job its sweep's."""
    run = Run(directory)
    try:
        defaults = frozenset(run.settings.get("former_defaults", ()))
    except InputError:
        return frozenset()
    defaults = defaults or get_format_defaults(_infer_defaults_version(run))
    training = run.settings.get("training", {})
    if any(training.get(name) == getattr(Training(), name) for name in FORMER_STEP_RATES):
        defaults -= {"step_rates"}  # Without run.json, format 4 is inferred as 3.
    defaults |= infer_step_rate_defaults([dict(flatten_table(training, "training."))])
    distance_km = run.settings.get("mobility", {}).get("max_distance_km", UNLIMITED_DISTANCE_KM)
    if distance_km != UNLIMITED_DISTANCE_KM:
        defaults -= {"unlimited_moves"}
    if "first_node_longitude_deg" not in run.settings.get("constellation", {}):
        defaults -= {"zero_node_longitude"}
    with contextlib.suppress(InputError):
        if "strategy.revision" not in read_json(directory / INPUTS_FILE, dict[str, str]):
            defaults |= {"revision_1"}
        if run.info.get("stop_split") == "validation":  # Format 3 did not keep the split.
            return defaults - {"test_split"}
    return defaults


def infer_step_rate_defaults(job_inputs: Collection[Mapping[str, str]]) -> FormerDefaults:
    """Return "step_rates" if the jobs have a former rate, and no current default. Format 4 has both."""

    def has_rate(rates: Mapping[str, float]) -> bool:
        return any(
            inputs.get(f"training.{name}") == json.dumps(rate)
            for inputs in job_inputs
            for name, rate in rates.items()
        )

    current_rates = {name: getattr(Training(), name) for name in FORMER_STEP_RATES}
    is_former = has_rate(FORMER_STEP_RATES) and not has_rate(current_rates)
    return frozenset(("step_rates",) if is_former else ())


def apply_former_defaults(
    scenario: Scenario, defaults: FormerDefaults, assigned_keys: Collection[Key], directory: Path
) -> Scenario:
    """Raise InputError if format 1 excludes an assigned value. Other assigned values stay."""
    if "revision_1" in defaults and ("strategy", "revision") not in assigned_keys:
        forks = tuple(
            replace(fork, strategy=replace(fork.strategy, revision=1))
            for fork in scenario.before_fork
        )
        strategy = replace(scenario.strategy, revision=1)
        scenario = replace(scenario, strategy=strategy, before_fork=forks)
    if "step_rates" in defaults:
        scenario = replace(scenario, training=_keep_step_rates(scenario.training, assigned_keys))
    if "format_1" in defaults:
        scenario = _build_format_1_scenario(scenario, assigned_keys, directory)
    if "unlimited_moves" in defaults and ("mobility", "max_distance_km") not in assigned_keys:
        scenario = remove_default_move_limit(scenario)
    if (
        "zero_node_longitude" in defaults
        and scenario.constellation.first_node_longitude_deg is None
    ):
        constellation = replace(scenario.constellation, first_node_longitude_deg=0.0)
        scenario = replace(scenario, constellation=constellation)
    return replace(scenario, former_defaults=tuple(sorted(defaults)) or None)


def _keep_step_rates(training: Training, assigned_keys: Collection[Key]) -> Training:
    """A rate that a later layer has left without effect is reset, so it counts as not assigned."""
    for name, rate in FORMER_STEP_RATES.items():
        step_s = getattr(training, name.replace("mflop", "step"))
        has_effect = step_s is None and training.scheme != "central"
        is_assigned = has_effect and ("training", name) in assigned_keys
        if not is_assigned and getattr(training, name) == getattr(Training(), name):
            training = replace(training, **{name: rate})
    return training


def inherit_format_version(scenario: Scenario, directory: Path) -> Scenario:
    """Return `scenario` with the `former_format_version` of the job in `directory`, or with none.

    A sweep's job has its sweep's even before it begins, so that all have the same pass window.
    """
    version = None
    with contextlib.suppress(InputError):
        version = Run(directory).settings.get("former_format_version")
    if (
        version is None
        and (sweep_version := _read_sweep_version(directory)) in FORMER_FORMAT_VERSIONS
    ):
        version = sweep_version
    encoding = _read_buffer_encoding(Run(directory)) if version is None else None
    return replace(scenario, former_format_version=version, former_buffer_encoding=encoding)


def _read_buffer_encoding(run: Run) -> str | None:
    """The stored sums and payloads fix the words of a job's buffers, and of its forks'."""
    with contextlib.suppress(InputError):
        if encoding := run.settings.get("former_buffer_encoding"):
            return str(encoding)
        if run.info.get("buffer_names") and "fine_buffer_names" not in run.info:
            return "coarse" if "wide_buffer_names" in run.info else "narrow"
    return None


def read_recorded_inputs(directory: Path) -> dict[str, str]:
    """Return the inputs of the job in `directory`, as this release describes them."""
    recorded = read_json(directory / INPUTS_FILE, dict[str, str]) | read_opened_log(directory)
    run, has_move_limit = Run(directory), "mobility.max_distance_km" in recorded
    with contextlib.suppress(InputError, SettingError):
        has_format_1 = _infer_initial_format_version(run) == 1
        scenario = convert_scenario(_revert_edits(Run(directory).settings, recorded))
        if not has_move_limit:
            scenario = remove_default_move_limit(scenario)
        if has_format_1:
            scenario = apply_format_1_defaults(scenario)
        # A continuation replaces inputs.json before scenario.toml, so only the former may be current.
        if has_format_1 and not (has_move_limit and "strategy.logit_smoothing" in recorded):
            recorded = {
                key: value
                for key, value in recorded.items()
                if key.startswith("sha256(") or is_opened_key(key)
            }
        return describe_settings(scenario) | recorded
    return recorded


def _infer_initial_format_version(run: Run) -> int:
    """Without run.json, the settings' keys tell formats 1 and 2 from the later ones."""
    with contextlib.suppress(InputError):
        if (version := run.initial_format_version) is not None:
            return version
    if "logit_smoothing" not in run.settings.get("strategy", {}):
        return 1
    return 3 if "max_distance_km" in run.settings.get("mobility", {}) else 2


def _infer_defaults_version(run: Run) -> int:
    """Format 3 does not record that a fork or an added job has an earlier release's defaults."""
    if (version := _infer_initial_format_version(run)) != 3:
        return version
    if (sweep_version := _read_sweep_version(run.path)) is not None:
        return sweep_version
    forks = run.settings.get("before_fork")
    has_revision_1 = (forks or [run.settings])[0].get("strategy", {}).get("revision") == 1
    # The revision alone may have been assigned, and so may another longitude.
    has_second_indicator = (
        bool(forks)
        or run.settings.get("constellation", {}).get("first_node_longitude_deg") == 0
        or run.settings.get("mobility", {}).get("max_distance_km") == UNLIMITED_DISTANCE_KM
    )
    if not (has_revision_1 and has_second_indicator):
        return version
    with contextlib.suppress(SettingError):
        scenario = convert_scenario(run.settings)
        if apply_format_1_defaults(scenario) == scenario:
            return 1
    return 2


def _read_sweep_version(job_directory: Path) -> int | None:
    """Return the format in which the job's sweep began, if it is a sweep's job."""
    for directory in list_sweep_directories(job_directory):
        with contextlib.suppress(InputError, OSError):
            path = directory / SWEEP_FILE
            return _read_format_version(path, read_file_stamp(path))
    return None


@functools.lru_cache(maxsize=1)
def _read_format_version(path: Path, stamp: FileStamp) -> int:
    """Read sweep.json once for all of its jobs. `stamp` is part of the cache's key only."""
    return int(read_json(path, dict[str, Any]).get("format_version", 1))


def _build_format_1_scenario(
    scenario: Scenario, assigned_keys: Collection[Key], directory: Path
) -> Scenario:
    defaults = dict(walk_values(convert_to_toml(Scenario())))
    assigned_values = {
        key: value
        for key, value in walk_values(convert_to_toml(scenario))
        if key in assigned_keys or value != defaults.get(key)
    }
    migrated = apply_format_1_defaults(scenario)
    # A job that only descends from format 1, and the forks of that job, may change these settings.
    is_fixed = (directory / SWEEP_FILE).exists() or _infer_initial_format_version(
        Run(directory)
    ) == 1
    changed_keys = [key for key in assigned_values if key[0] in FORMAT_1_TABLES and not is_fixed]
    for name, field, *_ in changed_keys:
        value = getattr(getattr(scenario, str(name)), str(field))
        table = replace(getattr(migrated, str(name)), **{str(field): value})
        migrated = replace(migrated, **{str(name): table})
    migrated = reset_ignored_keys(migrated)
    migrated_values = dict(walk_values(convert_to_toml(migrated)))
    for key, value in assigned_values.items():
        if value != migrated_values.get(key):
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

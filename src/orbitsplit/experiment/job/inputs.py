"""Identifies a job's settings, input files and user code by their content."""

import contextlib
import json
import math
import tomllib
from collections.abc import Iterator, Mapping
from pathlib import Path
from typing import Any

import tomli_w

from orbitsplit.errors import InputError
from orbitsplit.records.file_digests import FileStamp, hash_if_readable, hash_input, read_file_stamp
from orbitsplit.records.opened_files import VERSION_KEY, is_opened_key
from orbitsplit.scenario import Scenario, list_factories
from orbitsplit.scenario.files import list_code_files, list_data_files
from orbitsplit.scenario.table_cache import cache_by_table
from orbitsplit.user_code.imports import get_main_path, list_source_files
from orbitsplit.user_code.input_check import get_module_digests, is_new_import

MAX_LISTED_DIFFERENCE_COUNT = 5
TARGET_KEYS = ("stop.target_macro_recall", "stop.target_value", "stop.min_class_recall")
PLATEAU_KEY = "stop.plateau_versions"
LIMIT_KEYS = (
    "stop.max_versions",
    "stop.max_time_s",
    "stop.max_commit_gap_s",
    PLATEAU_KEY,
    *TARGET_KEYS,
)


def describe_inputs(
    scenario: Scenario, code_digests: dict[str, str] | None = None
) -> dict[str, str]:
    """Return every setting by its dotted key, and the SHA-256 of every named file and module.

    `code_digests` takes the place of `describe_code`.
    """
    code_digests = describe_code(scenario) if code_digests is None else code_digests
    try:
        files = list_data_files(scenario)
        digests = {f"sha256({name})": hash_input(path) for name, path in files.items()}
    except OSError as error:
        raise InputError(f"cannot read the input {error.filename}: {error.strerror}") from error
    return describe_settings(scenario) | digests | code_digests


def describe_code(scenario: Scenario) -> dict[str, str]:
    """Return the SHA-256 of the factories' modules and arguments that exist."""
    if not (factories := list_factories(scenario)):
        return {}
    files = list_code_files(scenario)
    for key, source in factories.items():
        try:
            paths = list_source_files(source)
        except FileNotFoundError:
            continue
        except OSError as error:
            raise InputError(f"cannot read the input {error.filename}: {error.strerror}") from error
        main_path = get_main_path(source)
        files |= {f"{key}:{name}": path for name, path in paths.items() if path != main_path}
    digests = {f"sha256({name})": hash_if_readable(path) for name, path in files.items()}
    return {key: digest for key, digest in digests.items() if digest} | {VERSION_KEY: "1"}


def list_code_digests(inputs: Mapping[str, str], key: str) -> dict[str, str]:
    """Return the items of `describe_code` for the setting at the dotted `key`."""
    prefixes = (f"sha256({key})", f"sha256({key}:")
    return {name: digest for name, digest in inputs.items() if name.startswith(prefixes)}


def read_input_stamps(scenario: Scenario) -> dict[Path, FileStamp]:
    stamps = {}
    for path in list_data_files(scenario).values():
        with contextlib.suppress(OSError):
            stamps[path] = read_file_stamp(path)
    return stamps


def format_differences(recorded: Mapping[str, str], current: Mapping[str, str]) -> str:
    """Return what differs between two jobs' inputs, or an empty string.

    A file's path does not count. Nor does a new module of a package, until it is imported.
    """
    differences = []
    for key in sorted(key for key in {*recorded, *current} if not is_opened_key(key)):
        file_key, module = key, ""
        if key.startswith("sha256("):  # An argument's name can have ")" and ":" too.
            file_key, _, module = key.removeprefix("sha256(").removesuffix(")").partition(":")
        if _remove_path(recorded, file_key) != _remove_path(current, file_key):
            if file_key == key:
                differences.append(
                    f"{key} was {recorded.get(key, 'absent')} "
                    f"and is now {current.get(key, 'absent')}"
                )
        elif file_key != key and "/." not in module and recorded.get(key) != current.get(key):
            file = f"the module {module}" if module else "the file"
            if key in recorded:
                differences.append(f"{file} of {file_key} = {current.get(file_key)} has changed")
            elif module and is_new_import(module, get_module_digests(recorded, file_key), recorded):
                differences.append(f"{file} of {file_key} = {current.get(file_key)} is new")
    return "; ".join(differences[:MAX_LISTED_DIFFERENCE_COUNT])


def is_report_key(key: str, inputs: Mapping[str, str]) -> bool:
    """Return whether `key` changes nothing but the reports of the job that has `inputs`."""
    return key.startswith("energy.") and inputs.get("energy.deplete_batteries") != "true"


def describe_training(inputs: Mapping[str, str]) -> dict[str, str]:
    """Return `inputs` without the files' paths, and without what only reports use."""
    return {
        key: _remove_path(inputs, key) or ""
        for key in inputs
        if not (is_report_key(key, inputs) or is_opened_key(key))
    }


def read_limit(inputs: Mapping[str, str], key: str) -> float:
    """Return the value of one of `LIMIT_KEYS`, or infinity if it stops no job."""
    is_unset = key in TARGET_KEYS and not has_target(inputs)
    return math.inf if is_unset else float(inputs.get(key, math.inf))


def list_raised_limits(recorded: Mapping[str, str], current: Mapping[str, str]) -> list[str]:
    """Return the keys of `[stop]` whose current values let a job run longer than the recorded."""
    return [key for key in LIMIT_KEYS if read_limit(current, key) > read_limit(recorded, key)]


def format_conflicts(recorded: Mapping[str, str], current: Mapping[str, str]) -> str:
    """Like `format_differences`, without those with which a job can continue."""
    ignored_keys = set(list_raised_limits(recorded, current))
    if not has_target(current):
        ignored_keys |= {"stop.target_metric", "stop.class_recall_versions", "stop.exempt_classes"}
        ignored_keys |= set(TARGET_KEYS)
    if PLATEAU_KEY not in current:
        ignored_keys |= {"stop.plateau_metric", "stop.plateau_min_improvement"}
    recorded, current = (
        {
            key: value
            for key, value in inputs.items()
            if key not in ignored_keys
            and not key.startswith("runtime.")
            and not is_report_key(key, inputs)
        }
        for inputs in (recorded, current)
    )
    return format_differences(recorded, current)


def require_same_inputs(
    recorded: Mapping[str, str],
    current: Mapping[str, str],
    subject: str,
    remedy: str = "Restore them, or choose another output directory.",
) -> None:
    """Raise InputError, naming the keys and values, if the job cannot continue with `current`."""
    if differences := format_conflicts(recorded, current):
        raise InputError(
            f"{subject} was started with other settings or input files: {differences}. {remedy}"
        )


def has_target(description: Mapping[str, str]) -> bool:
    return (
        float(description.get("stop.target_value", description.get("stop.target_macro_recall", 0)))
        > 0
    )


def _remove_path(description: Mapping[str, str], key: str) -> str | None:
    """Return the value of `key` without its file's path: of a factory, the function remains."""
    if f"sha256({key})" not in description:
        return description.get(key)
    return description[key].rpartition(":")[2] if key.endswith("factory") else ""


def describe_settings(scenario: Scenario) -> dict[str, str]:
    return dict(_list_settings(scenario))


@cache_by_table
def _list_settings(table: dict[str, Any]) -> Iterator[tuple[str, str]]:
    """The values are those that scenario.toml returns."""
    table.pop("files", None)  # The hashes stand for it.
    yield from flatten_table(tomllib.loads(tomli_w.dumps(table)))
    yield from _list_key_orders(table)


def _list_key_orders(table: dict[str, Any], prefix: str = "") -> Iterator[tuple[str, str]]:
    """A factory may use the order of a table among its arguments. Sorted keys need no entry."""
    for key, value in table.items():
        if isinstance(value, dict):
            if "arguments." in prefix and list(value) != sorted(value):
                yield f"{prefix}{key}.keys()", json.dumps(list(value))
            yield from _list_key_orders(value, f"{prefix}{key}.")


def flatten_table(table: dict[str, Any], prefix: str = "") -> Iterator[tuple[str, str]]:
    for key, value in table.items():
        if isinstance(value, dict) and (value or "arguments." not in prefix):
            yield from flatten_table(value, f"{prefix}{key}.")
        elif isinstance(value, list) and value and isinstance(value[0], dict):
            for index, element in enumerate(value):
                yield from flatten_table(element, f"{prefix}{key}[{index}].")
        else:
            yield f"{prefix}{key}", json.dumps(value, default=str)

"""Builds a validated `Scenario` from files and overrides, and writes it back as TOML."""

import functools
import json
import math
import os
import re
import tomllib
import uuid
from collections.abc import Collection, Sequence
from pathlib import Path
from typing import Any

import tomli_w
from msgspec.structs import replace

from orbitsplit.errors import InputError
from orbitsplit.records.earlier_settings import LEARNING_FORMAT_KEY
from orbitsplit.records.layout import SCENARIO_FILE
from orbitsplit.scenario.conversion import convert_scenario
from orbitsplit.scenario.exclusions import (
    check_effects,
    check_explicit_defaults,
    reset_ignored_keys,
)
from orbitsplit.scenario.files import check_files, list_data_files, list_factories, replace_files
from orbitsplit.scenario.keys import Key, SettingError, format_key, has_prefix, is_arguments_name
from orbitsplit.scenario.layers import (
    KeyAssignment,
    apply_assignment,
    create_assignments,
    expand_bases,
    read_toml,
)
from orbitsplit.scenario.overrides import OVERRIDE_SOURCE, Overrides, parse_overrides
from orbitsplit.scenario.schema import Scenario, convert_to_toml
from orbitsplit.scenario.validation import validate_scenario
from orbitsplit.scenario.weights_origin import add_weights_origin

StoredInputs = Collection[tuple[str, str]]
"""Items of stored jobs' inputs.json, whose values stay valid even if a new job's are refused."""
_REPEATED_TABLES = ("stop", "record", "runtime")  # With other values of these, a run is repeated.


def load_scenario(path: Path | str | None = None, overrides: Overrides = ()) -> Scenario:
    """Return the defaults, replaced by the file's `base` chain, the file, then `overrides`.

    Raises InputError with the source, key and value of the first invalid setting.
    """
    return build_scenario(Scenario(), read_assignments(path, overrides))


def read_task_scenario(task_directory: Path) -> Scenario:
    """Return the scenario that the launcher has validated. On a worker, data files are relative."""
    scenario = convert_scenario(read_toml(task_directory / SCENARIO_FILE))
    paths = {
        key: Path(os.path.abspath(task_directory / path))
        for key, path in list_data_files(scenario).items()
        if not path.is_absolute()
    }
    return replace_files(scenario, paths) if paths else scenario


def read_assignments(path: Path | str | None, overrides: Overrides) -> list[KeyAssignment]:
    assignments = [] if path is None else expand_bases(Path(path), read_toml(Path(path)))
    return assignments + create_override_assignments(overrides)


def apply_overrides(scenario: Scenario, overrides: Overrides) -> Scenario:
    """Return a validated copy of `scenario` with `overrides` applied."""
    return build_scenario(scenario, create_override_assignments(overrides))


def format_scenario(scenario: Scenario) -> str:
    """Return TOML that sets every key, and from which `load_scenario` returns `scenario`."""
    table = convert_to_toml(scenario)
    # tomli_w puts a table's subtables last, but a factory may use the order of its arguments.
    inline_texts = {}
    sections = (item for phase in (table, *table["before_fork"]) for item in phase.values())
    for section in (section for section in sections if isinstance(section, dict)):
        for name, value in section.items():
            if is_arguments_name(name) and _is_reordered(value):
                section[name] = placeholder = uuid.uuid4().hex
                inline_texts[f'"{placeholder}"'] = _format_inline(value)
    text = tomli_w.dumps(table)
    for placeholder, inline_text in inline_texts.items():
        text = text.replace(placeholder, inline_text)
    return text


def _is_reordered(arguments: dict[str, Any]) -> bool:
    return json.dumps(tomllib.loads(tomli_w.dumps(arguments)), default=str) != json.dumps(
        arguments, default=str
    )


def _format_inline(value: object) -> str:
    if isinstance(value, dict):
        pairs = (f"{_format_inline(key)} = {_format_inline(item)}" for key, item in value.items())
        return f"{{ {', '.join(pairs)} }}"
    if isinstance(value, list):
        return f"[{', '.join(map(_format_inline, value))}]"
    return tomli_w.dumps({"value": value}).removeprefix("value = ").rstrip("\n")


def create_override_assignments(overrides: Overrides) -> list[KeyAssignment]:
    return [
        assignment
        for table in parse_overrides(overrides)
        for assignment in create_assignments(OVERRIDE_SOURCE, table, Path())
    ]


def build_scenario(
    initial: Scenario, assignments: Sequence[KeyAssignment], stored_inputs: StoredInputs = ()
) -> Scenario:
    def is_stored(key: Key, value: Any, causes: list[Key]) -> bool:
        sources = [item for name in (key, *causes) for item in _list_assignments(assignments, name)]
        is_unedited = all(item.is_resolved for item in sources)
        return is_unedited or (format_key(key), json.dumps(value, default=str)) in stored_inputs

    study_directory = next((item.value for item in assignments if item.is_implied), None)
    assignments = [item for item in assignments if not item.is_implied]
    table = convert_to_toml(initial)
    for assignment in assignments:
        apply_assignment(table, assignment)
    keys = {item.key for item in assignments if not item.is_resolved}
    # A scenario that only derives from a run's is a new job, which gets today's rules of learning.
    is_derived = study_directory or any(key[0] not in _REPEATED_TABLES for key in keys)
    if is_derived and LEARNING_FORMAT_KEY not in keys:
        apply_assignment(table, KeyAssignment("", LEARNING_FORMAT_KEY, None))
    table = convert_to_toml(table)  # Removes the keys that were reset to their defaults.
    try:
        scenario = convert_scenario(table)
        check_effects(scenario, functools.partial(_find_layer, assignments), is_stored)
        check_explicit_defaults(
            scenario,
            {item.key for item in assignments if not item.is_resolved and item.value is not None},
            functools.partial(_find_layer, assignments),
            is_stored,
        )
        scenario = reset_ignored_keys(scenario, is_stored)
        check_files(scenario)
        scenario = add_weights_origin(scenario)
        validate_scenario(scenario)
    except SettingError as error:
        raise InputError(f"{_find_sources(error, assignments)}: {error}") from None
    if study_directory and not scenario.files.directory and list_factories(scenario):
        return replace(scenario, files=replace(scenario.files, directory=study_directory))
    return scenario


def _list_assignments(assignments: Sequence[KeyAssignment], key: Key) -> list[KeyAssignment]:
    return [item for item in assignments if has_prefix(key, item.key) or has_prefix(item.key, key)]


def _find_layer(assignments: Sequence[KeyAssignment], key: Key) -> float:
    return max((item.layer for item in _list_assignments(assignments, key)), default=-math.inf)


def _find_sources(error: SettingError, assignments: Sequence[KeyAssignment]) -> str:
    """Return the source of the invalid value, and of the keys of its table that `error` names."""
    keys = [error.key]
    keys += [(*error.key[:-1], name) for name in re.findall(r" (\w+) = ", str(error))]
    sources = []
    for key in keys:
        sources += [assignment.source for assignment in _list_assignments(assignments, key)][-1:]
    sources = sources or [assignment.source for assignment in assignments] or ["scenario"]
    return " and ".join(dict.fromkeys(sources))

"""Expands a sweep file into jobs: each named variant crossed with every point of the grid."""

import hashlib
import itertools
import logging
import math
import re
from collections import Counter
from collections.abc import Collection, Sequence
from dataclasses import dataclass, field, replace
from pathlib import Path
from typing import Any

import msgspec

from orbitsplit.errors import InputError
from orbitsplit.records.files import FORMAT_VERSION, LAST_RULE_FORMAT
from orbitsplit.scenario.keys import (
    Key,
    flatten_tables,
    format_key,
    format_value,
    has_prefix,
    parse_key,
    walk_values,
)
from orbitsplit.scenario.layers import KeyAssignment, create_assignments, expand_bases, read_toml
from orbitsplit.scenario.loading import (
    StoredInputs,
    apply_overrides,
    build_scenario,
    create_override_assignments,
)
from orbitsplit.scenario.overrides import OVERRIDE_SOURCE, Overrides, parse_overrides
from orbitsplit.scenario.schema import Scenario, convert_to_toml
from orbitsplit.scenario.sections.control import Runtime

MAX_JOB_COUNT = 10_000
MAX_JOB_NAME_LENGTH = 120
VARIANT_KEY: Key = ("variant",)
SEED_KEY: Key = ("seed",)
SEED_KEYS = ("seed", "world_seed")

_logger = logging.getLogger(__name__)


@dataclass(frozen=True)
class SweepJob:
    """`name` is a safe directory name; `settings` holds `variant` and the grid's dotted keys."""

    name: str
    settings: dict[str, object]
    scenario: Scenario
    assigned_keys: frozenset[Key] = frozenset()  # set by a file or an override


@dataclass(frozen=True)
class Sweep:
    path: Path
    jobs: list[SweepJob]
    definition: "_Definition | None" = field(default=None, repr=False, compare=False)


@dataclass(frozen=True)
class _Axis:
    """The values of one grid key, whose paths are relative to `directory`."""

    source: str
    directory: Path
    values: Any


@dataclass(frozen=True)
class _Choice:
    """One variant, or one value of a grid key."""

    key: Key
    value: object
    assignments: list[KeyAssignment]


@dataclass(frozen=True)
class _Definition:
    """A sweep file's content with the overrides so far, and the `jobs` that it expanded to."""

    base_assignments: list[KeyAssignment]
    variants: list[_Choice]
    axes: dict[Key, _Axis]
    fixed_assignments: list[KeyAssignment]
    stored_inputs: StoredInputs
    initial: Scenario
    stored_names: Collection[str]
    jobs: tuple[SweepJob, ...] = ()


def load_sweep(path: Path | str, overrides: Overrides = ()) -> Sweep:
    """Return the sweep's jobs, all validated, with the last grid key varying fastest.

    An override of a grid key fixes it to one value, and `grid.KEY=[...]` replaces its values.
    """
    return read_sweep(Path(path), overrides, ())


def read_sweep(
    path: Path,
    overrides: Overrides,
    stored_inputs: StoredInputs,
    format_version: int = FORMAT_VERSION,
    stored_names: Collection[str] = (),
) -> Sweep:
    """Like `load_sweep`, for a directory of `format_version` with jobs of those inputs and names."""
    table = read_toml(path)
    variants = _list_variant_choices(path, _pop_table(path, table, "variants"))
    axes = {
        key: _Axis(str(path), path.parent.absolute(), values)
        for key, values in flatten_tables(_pop_table(path, table, "grid"))
    }
    reader_format = min(max(format_version, 4), LAST_RULE_FORMAT)
    initial = Scenario(runtime=Runtime(reader_format=reader_format))
    bases = expand_bases(path, table)
    definition = _Definition(bases, variants, axes, [], stored_inputs, initial, set(stored_names))
    return _expand_sweep(path, definition, overrides)


def apply_sweep_overrides(sweep: Sweep, overrides: Overrides) -> Sweep:
    """Return what `load_sweep` would have returned with `overrides` too.

    If the caller has edited `sweep.jobs`, each job keeps its name and its swept values.
    """
    if not overrides:
        return sweep
    definition = sweep.definition
    if definition and tuple(sweep.jobs) == definition.jobs:
        return _expand_sweep(sweep.path, definition, overrides)
    variants = definition.variants if definition else []
    return Sweep(sweep.path, [_override_job(job, variants, overrides) for job in sweep.jobs])


def _override_job(job: SweepJob, variants: list[_Choice], overrides: Overrides) -> SweepJob:
    scenario = apply_overrides(job.scenario, overrides)
    swept_keys = [parse_key(name) for name in job.settings]
    for variant in variants:
        if variant.value == job.settings.get(format_key(VARIANT_KEY)):
            swept_keys += [item.key for item in variant.assignments]
    before, after = (dict(walk_values(convert_to_toml(item))) for item in (job.scenario, scenario))
    for key in before | after:
        if before.get(key) != after.get(key) and any(has_prefix(key, item) for item in swept_keys):
            raise InputError(
                f"overrides change {format_key(key)}, which the grid or the variant of job "
                f"{job.name} sets; pass them to load_sweep before editing its jobs"
            )
    keys = {item.key for item in create_override_assignments(overrides)}
    return replace(job, scenario=scenario, assigned_keys=job.assigned_keys | keys)


def _expand_sweep(path: Path, definition: _Definition, overrides: Overrides) -> Sweep:
    axes, variants = dict(definition.axes), definition.variants
    is_earlier_format = definition.initial.runtime.reader_format < 6
    added_assignments = _apply_grid_overrides(axes, overrides, is_earlier_format)
    fixed_assignments = definition.fixed_assignments + added_assignments
    for key, axis in axes.items():
        if not isinstance(axis.values, list) or not axis.values:
            raise InputError(
                f"{axis.source}: grid.{format_key(key)} = {format_value(axis.values)}: "
                "expected a non-empty array of values"
            )
    job_count = max(len(variants), 1) * math.prod(len(axis.values) for axis in axes.values())
    if job_count > MAX_JOB_COUNT:
        raise InputError(
            f"{path}: [grid] and [variants] define {job_count:,} jobs; "
            f"the limit is {MAX_JOB_COUNT:,}"
        )
    dimensions = [variants] if variants else []
    dimensions += [_list_axis_choices(key, axis) for key, axis in axes.items()]
    combinations = list(itertools.product(*dimensions))
    names = _create_job_names(combinations)
    is_stored = is_earlier_format and all(name in definition.stored_names for name in names)
    _check_collisions(dimensions, fixed_assignments, is_stored)
    jobs = []
    scenarios: dict[tuple[int, ...], Scenario] = {}  # By the choices of all keys but `seed`.
    seeds: dict[int, int] = {}  # By the choice of `seed`.
    for name, choices in zip(names, combinations, strict=True):
        assignments = [item for choice in choices for item in choice.assignments]
        assignments += fixed_assignments
        if is_earlier_format:
            assignments.sort(key=lambda item: len(item.key))
        assignments = definition.base_assignments + _order_assignments(assignments)
        # No rule relates `seed` to another key, so each of the two parts is validated once.
        other_ids = tuple(id(choice) for choice in choices if choice.key != SEED_KEY)
        seed_id = next((id(choice) for choice in choices if choice.key == SEED_KEY), 0)
        if other_ids in scenarios and seed_id in seeds:
            scenario = msgspec.structs.replace(scenarios[other_ids], seed=seeds[seed_id])
        else:
            try:
                scenario = build_scenario(definition.initial, assignments, definition.stored_inputs)
            except InputError as error:
                raise InputError(f"{error} (job {name})") from None
            scenarios[other_ids], seeds[seed_id] = scenario, scenario.seed
        settings = {format_key(choice.key): choice.value for choice in choices}
        jobs.append(SweepJob(name, settings, scenario, frozenset(item.key for item in assignments)))
    definition = replace(
        definition, axes=axes, fixed_assignments=fixed_assignments, jobs=tuple(jobs)
    )
    return Sweep(path, jobs, definition)


def is_sweep_file(path: Path) -> bool:
    return not {"grid", "variants"}.isdisjoint(read_toml(path))


def _pop_table(path: Path, table: dict[str, Any], name: str) -> dict[str, Any]:
    value = table.pop(name, {})
    if not isinstance(value, dict):
        raise InputError(f"{path}: {name} = {format_value(value)}: expected a table")
    return value


def _apply_grid_overrides(
    axes: dict[Key, _Axis], overrides: Overrides, is_earlier_format: bool
) -> list[KeyAssignment]:
    """Update `axes` from the overrides that concern the grid, and return the other overrides."""
    assignments = []
    for table in parse_overrides(overrides):
        # From format 6 on, a table is one value of a grid key.
        items = [(parse_key(name), value) for name, value in table.items()]
        is_axis = items[0][0] in axes and not is_earlier_format
        for key, value in items if is_axis else flatten_tables(table):
            if key[0] == "grid" and len(key) > 1:
                axis_key = (*parse_key(str(key[1])), *key[2:])  # as in a file's `"model.cut"`
                axes[axis_key] = _Axis(OVERRIDE_SOURCE, Path.cwd(), convert_to_toml(value))
            elif key in axes:
                axes[key] = _Axis(OVERRIDE_SOURCE, Path.cwd(), [convert_to_toml(value)])
            else:
                assignments += create_override_assignments({format_key(key): value})
    return assignments


def _list_variant_choices(path: Path, variants: dict[str, Any]) -> list[_Choice]:
    choices = []
    for name, table in variants.items():
        if not isinstance(table, dict):
            raise InputError(
                f"{path}: variants.{name} = {format_value(table)}: expected a table; "
                "each variant is a [variants.NAME] table of scenario keys"
            )
        assignments = create_assignments(f"{path} [variants.{name}]", table, path.parent)
        choices.append(_Choice(VARIANT_KEY, name, assignments))
    return choices


def _list_axis_choices(key: Key, axis: _Axis) -> list[_Choice]:
    name = format_key(key)
    for index, value in enumerate(axis.values):
        if axis.values.index(value) < index:
            raise InputError(f"{axis.source}: grid.{name} repeats the value {format_value(value)}")
    source = axis.source if axis.source == OVERRIDE_SOURCE else f"{axis.source} [grid]"
    return [
        _Choice(key, value, create_assignments(source, {name: value}, axis.directory))
        for value in axis.values
    ]


def _check_collisions(
    dimensions: list[list[_Choice]], fixed: list[KeyAssignment], is_stored: bool
) -> None:
    """Refuse a key that is set twice for one job, because the job's label would be wrong.

    Formats 1 to 5 refused only equal keys, so their stored jobs continue with a warning.
    """
    messages = []
    earlier = list(fixed)
    grid_keys = {choices[0].key for choices in dimensions}
    for choices in dimensions:
        assignments = [item for choice in choices for item in choice.assignments]
        for assignment, other in itertools.product(assignments, earlier):
            if _is_overlapping(assignment, other, grid_keys):
                cause = "the same key" if other.key == assignment.key else format_key(other.key)
                messages.append(
                    f"{assignment.source}: {format_key(assignment.key)} = "
                    f"{format_value(assignment.value)} conflicts with {other.source}, which sets "
                    f"{cause}"
                )
                if other.key == assignment.key or not is_stored:
                    raise InputError(messages[-1])
        earlier += assignments
    if messages:
        _logger.warning("%s; the stored jobs ran with the longer key's value", messages[0])


def _is_overlapping(first: KeyAssignment, second: KeyAssignment, grid_keys: set[Key]) -> bool:
    """An item of an array may be set too, unless a job's name states that item's other value."""
    outer, inner = sorted((first, second), key=lambda item: len(item.key))
    if not has_prefix(inner.key, outer.key):
        return False
    if outer.key == inner.key or not _is_container(outer):
        return True
    keys = (key for key, _ in walk_values(outer.value, outer.key))
    return outer.key in grid_keys and any(has_prefix(key, inner.key) for key in keys)


def _is_container(assignment: KeyAssignment) -> bool:
    return assignment.value is None or isinstance(assignment.value, list | dict)


def _order_assignments(assignments: list[KeyAssignment]) -> list[KeyAssignment]:
    """Put an array before its items. The others keep their order, which a factory may use."""
    keys = [item.key for item in assignments if _is_container(item)]
    return sorted(assignments, key=lambda item: sum(has_prefix(item.key[:-1], key) for key in keys))


def _create_job_names(combinations: Sequence[Sequence[_Choice]]) -> list[str]:
    """Return names such as `cut-2_seed-1`, which stay the same when a grid key gains values."""
    short_key_counts = Counter(choice.key[-1] for choice in combinations[0])
    names = []
    for choices in combinations:
        parts = []
        for choice in choices:
            is_unique = isinstance(choice.key[-1], str) and short_key_counts[choice.key[-1]] == 1
            label = choice.key[-1] if is_unique else format_key(choice.key)
            value = choice.value if isinstance(choice.value, str) else format_value(choice.value)
            parts.append(value if choice.key == VARIANT_KEY else f"{label}-{value}")
        words = ("-".join(re.findall(r"[A-Za-z0-9_.-]+", part)) for part in parts)
        names.append("_".join(words).strip(".-_") or "job")
    name_counts = Counter(name.lower() for name in names)
    for index, (name, choices) in enumerate(zip(names, combinations, strict=True)):
        if len(name) > MAX_JOB_NAME_LENGTH or name_counts[name.lower()] > 1:
            values = repr([choice.value for choice in choices]).encode()
            digest = hashlib.sha256(values).hexdigest()[:12]
            names[index] = f"{name[: MAX_JOB_NAME_LENGTH - len(digest) - 1]}-{digest}"
    return names

"""Converts merged TOML tables to a `Scenario`, and explains what does not match the schema."""

import datetime
import functools
import math
import re
from collections.abc import Iterator
from typing import Any

import msgspec
from msgspec import inspect

from orbitsplit.scenario.keys import (
    Key,
    SettingError,
    create_value_error,
    format_key,
    format_suggestion,
    format_value,
    parse_key,
    walk_values,
)
from orbitsplit.scenario.schema import Scenario

MAX_TIME_S = 1e12  # In microseconds, this fits a 64-bit integer with room for sums.
MAX_RATE_KBIT_S = 1e100  # Its products with times, and their sums, stay finite.

SCENARIO_TYPE = inspect.type_info(Scenario)

_SWEEP_KEYS = ("grid", "variants")
_FILE_KEYS = ("base", *_SWEEP_KEYS)


def list_alternatives(schema: inspect.Type) -> list[inspect.Type]:
    """Return the types that `schema` accepts, without metadata and None."""
    if isinstance(schema, inspect.Metadata):
        return list_alternatives(schema.type)
    if isinstance(schema, inspect.UnionType):
        return [item for member in schema.types for item in list_alternatives(member)]
    return [] if isinstance(schema, inspect.NoneType) else [schema]


def find_table_type(schema: inspect.Type) -> inspect.StructType | None:
    """Return the table that `schema` accepts, alone or as the items of an array."""
    for alternative in list_alternatives(schema):
        if isinstance(alternative, inspect.StructType):
            return alternative
        if isinstance(alternative, inspect.CollectionType):
            return find_table_type(alternative.item_type)
    return None


def walk_schema(
    schema: inspect.Type = SCENARIO_TYPE, names: tuple[str, ...] = ()
) -> Iterator[tuple[tuple[str, ...], inspect.Field]]:
    """Yield every field of the schema with its key, which has no array indices."""
    table_type = find_table_type(schema)
    for field in table_type.fields if table_type else ():
        yield (*names, field.name), field
        yield from walk_schema(field.type, (*names, field.name))


@functools.cache
def _get_fields() -> dict[tuple[str, ...], inspect.Field]:
    return dict(walk_schema())


def describe_type(schema: inspect.Type) -> str:
    """Return the accepted values in TOML terms, such as `integer >= 1`."""
    return " or ".join(map(_describe_alternative, list_alternatives(schema)))


def _describe_alternative(schema: inspect.Type) -> str:
    match schema:
        case inspect.IntType() | inspect.FloatType():
            bounds = {">": schema.gt, ">=": schema.ge, "<": schema.lt, "<=": schema.le}
            limits = (f"{sign} {bound:.10g}" for sign, bound in bounds.items() if bound is not None)
            name = "integer" if isinstance(schema, inspect.IntType) else "number"
            return f"{name} {' and '.join(limits)}".strip()
        case inspect.LiteralType():
            return " or ".join(map(format_value, schema.values))
        case inspect.CollectionType():
            prefix = "non-empty " if schema.min_length else ""
            items = describe_type(schema.item_type)
            return f"{prefix}array of " + (f"({items})" if " " in items else f"{items}s")
        case inspect.TupleType():
            return f"[{', '.join(map(describe_type, schema.item_types))}]"
        case inspect.StrType():
            return "non-empty string" if schema.min_length else "string"
        case inspect.BoolType():
            return "true or false"
        case inspect.DateTimeType():
            return "date and time"
    return "table"


def convert_scenario(table: dict[str, Any]) -> Scenario:
    """Return the scenario that `table` describes, or raise SettingError."""
    for key, value in walk_values(table):
        _check_key(key, value)
        _check_magnitude(key, value)
        if type(value) is datetime.date:
            _get_value(table, key[:-1])[key[-1]] = datetime.datetime.combine(
                value, datetime.time(), datetime.UTC
            )
    try:
        return msgspec.convert(table, Scenario)
    except msgspec.ValidationError as error:
        raise _explain_error(table, error) from None


def _get_names(key: Key) -> tuple[str, ...]:
    return tuple(part for part in key if isinstance(part, str))


def _get_value(table: Any, key: Key) -> Any:
    return _get_value(table[key[0]], key[1:]) if key else table


def _check_key(key: Key, value: object) -> None:
    fields = _get_fields()
    names = _get_names(key)
    if names in fields:
        return
    depth = next(depth for depth in range(len(names)) if names[: depth + 1] not in fields)
    parent, name = names[:depth], names[depth]
    siblings = [".".join(other) for other in fields if other[:-1] == parent]
    homonyms = [
        ".".join(other) for other in fields if other[-1] == name and "before_fork" not in other
    ]
    if not siblings:
        return  # A table where a scalar belongs, which the conversion reports.
    if not parent and name in _SWEEP_KEYS:
        hint = f"[{name}] belongs in a sweep file, which `orbitsplit sweep` runs"
    elif name == "base" or name in homonyms:
        hint = f"{name} belongs at the top of the file, before the first [table] header"
    elif homonyms:
        hint = f"did you mean {' or '.join(homonyms)}?"
    else:
        prefix = "".join(f"{part}." for part in parent)
        candidates = [sibling.removeprefix(prefix) for sibling in siblings]
        hint = format_suggestion(name, candidates if parent else [*candidates, *_FILE_KEYS])
    raise create_value_error(key, value, f"unknown key {format_value(name)}; {hint}")


def _check_magnitude(key: Key, value: object) -> None:
    if isinstance(value, float) and not math.isfinite(value):
        raise create_value_error(key, value, "expected a finite number")
    if isinstance(value, int) and abs(value) >= 2**63:
        raise create_value_error(key, value, "exceeds the range of a 64-bit integer")
    name = str(key[-1])
    is_time = name.endswith("_s") and not name.endswith(("_kbit_s", "_m_s"))
    if is_time and isinstance(value, int | float) and value > MAX_TIME_S:
        raise create_value_error(key, value, f"exceeds the limit of {MAX_TIME_S:g} seconds")
    is_rate = _get_names(key)[-1].endswith("_kbit_s")
    if is_rate and isinstance(value, int | float) and value > MAX_RATE_KBIT_S:
        raise create_value_error(key, value, f"exceeds the limit of {MAX_RATE_KBIT_S:g} kbit/s")


def _explain_error(table: dict[str, Any], error: msgspec.ValidationError) -> SettingError:
    cause, separator, location = str(error).rpartition(" - at `$.")
    if not separator:
        return SettingError((), str(error))
    key = parse_key(location.removesuffix("`"))
    value = _get_value(table, key)
    if error.__cause__ is not None:
        # A section's own check failed. Its message starts with the name of the invalid key.
        name = re.split(r"\W", cause, maxsplit=1)[0]
        if (*_get_names(key), name) in _get_fields():
            return SettingError((*key, name), f"{format_key(key)}.{cause}")
        return SettingError(key, f"{format_key(key)}: {cause}")
    if cause.startswith("Object "):  # A missing or unknown key of an inline table.
        return create_value_error(key, value, cause.replace("Object", "the table", 1))
    schema = _get_fields()[_get_names(key)].type
    expected = describe_type(schema)
    if isinstance(key[-1], int):
        expected = f"{format_key(key[:-1])} to be {expected}"
    return create_value_error(key, value, f"expected {expected}")

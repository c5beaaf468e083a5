"""Generates the key reference of docs/reference/scenario.md from the schema; `make docs` runs it."""

import sys
from collections.abc import Iterator
from pathlib import Path

from msgspec import inspect

from orbitsplit.scenario.conversion import (
    SCENARIO_TYPE,
    describe_type,
    find_table_type,
    list_alternatives,
)
from orbitsplit.scenario.keys import format_value
from orbitsplit.scenario.schema import convert_to_toml

MARKER = "<!-- `make docs` generates everything below this line. -->\n"


def update_reference(page: str) -> str:
    """Return `page` with the text after its marker replaced by the current reference."""
    prose = page[: page.index(MARKER)]
    return prose + MARKER + "\n".join(_format_table(SCENARIO_TYPE, (), "Top level")) + "\n"


def _format_table(schema: inspect.Type, names: tuple[str, ...], title: str) -> Iterator[str]:
    table_type = find_table_type(schema)
    if table_type is None:
        return
    yield from ("", f"### {title}", "", " ".join((table_type.cls.__doc__ or "").split()), "")
    yield from ("| Key | Values | Default | Meaning |", "|---|---|---|---|")
    for field in table_type.fields:
        if isinstance(field.type, inspect.Metadata):
            description = (field.type.extra_json_schema or {})["description"]
            cells = (f"`{field.name}`", describe_type(field.type), _format_default(field))
            yield f"| {' | '.join(cells)} | {description} |"
    if names == ("before_fork",):
        yield "| `training`, `strategy`, `faults`, `round`, `admission` | as at the top level | | The settings until then. |"
        return
    for field in table_type.fields:
        key = ".".join((*names, field.name))
        is_array = isinstance(list_alternatives(field.type)[0], inspect.CollectionType)
        header = f"`[[{key}]]`" if is_array else f"`[{key}]`"
        yield from _format_table(field.type, (*names, field.name), header)


def _format_default(field: inspect.Field) -> str:
    default = convert_to_toml(field.default)
    if default is None:
        return "absent"
    if isinstance(default, dict):
        return "see below"
    if isinstance(default, list) and default and isinstance(default[0], dict):
        return f"{len(default)} built-in entries"
    return f"`{format_value(default)}`"


if __name__ == "__main__":
    path = Path(sys.argv[1])
    path.write_text(update_reference(path.read_text(encoding="utf-8")), encoding="utf-8")

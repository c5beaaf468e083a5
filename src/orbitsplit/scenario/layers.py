"""Settings as a sequence of assignments: read from TOML files and their bases, then merged."""

import contextlib
import re
import tomllib
from dataclasses import dataclass, replace
from pathlib import Path
from typing import Any

from orbitsplit.errors import InputError
from orbitsplit.records.earlier_settings import (
    infer_earlier_format,
    is_resolved_table,
    upgrade_table,
)
from orbitsplit.scenario.conversion import convert_scenario
from orbitsplit.scenario.exclusions import reset_ignored_keys
from orbitsplit.scenario.files import resolve_files, resolve_path
from orbitsplit.scenario.keys import Key, SettingError, flatten_tables, format_key, format_value
from orbitsplit.scenario.schema import convert_to_toml

MAX_TOML_BYTE_COUNT = 4 * 2**20

_SYNTAX_HINTS = {
    "[\u2018\u2019\u201a\u201c\u201d\u201e\u00ab\u00bb]": 'replace typographic quotes with "',
    "[\u00a0\u202f\u200b]": "replace the non-breaking or zero-width space with a space",
    "[\u2013\u2014\u2212]": "replace the typographic dash with -",
    r"=\s*-?\d+,\d+\s*$": "write numbers with a decimal point and no thousands separator",
    r"=\s*(True|False|TRUE|FALSE)\b": "write true or false in lower case",
    r'"[^"]*\\': "write paths with / instead of \\",
    r"=\s*(?!true|false)[A-Za-z./~][^\"']*$": "put strings in double quotes",
}


@dataclass(frozen=True)
class KeyAssignment:
    """One value, and the file or option that set it. None restores the key's default.

    `layer` is 0 for overrides, variants and the grid, -1 for the file, -2 for its base, and so on.
    """

    source: str
    key: Key
    value: Any
    layer: int = 0
    is_resolved: bool = False  # Its file is a run's scenario.toml.
    is_implied: bool = False  # It applies only to a scenario with a factory.


def read_toml(path: Path) -> dict[str, Any]:
    try:
        with path.open("rb") as stream:
            content = stream.read(MAX_TOML_BYTE_COUNT + 1)
        if len(content) > MAX_TOML_BYTE_COUNT:
            raise InputError(f"{path}: exceeds the limit of {MAX_TOML_BYTE_COUNT:,} bytes")
        text = content.decode("utf-8-sig")
    except OSError as error:
        raise InputError(f"{path}: {error.strerror}") from None
    except UnicodeDecodeError as error:
        line_number = error.object.count(b"\n", 0, error.start) + 1
        raise InputError(f"{path}, line {line_number}: not UTF-8; save the file as UTF-8") from None
    try:
        return tomllib.loads(text)
    except (ValueError, RecursionError) as error:
        raise InputError(f"{path}{_describe_syntax_error(text, str(error))}") from None


def _describe_syntax_error(text: str, message: str) -> str:
    match = re.fullmatch(r"(.*) \(at line (\d+), column \d+\)", message, re.DOTALL)
    lines = text.split("\n")
    cause, line_number = (match[1], int(match[2])) if match else (message, len(lines))
    line = lines[line_number - 1].strip(" \t\r")[:200]
    code = line.partition("#")[0]
    hint = next(
        (f"; {hint}" for regex, hint in _SYNTAX_HINTS.items() if re.search(regex, code)), ""
    )
    return f", line {line_number}: invalid TOML: {cause}: {line!r}{hint}"


def create_assignments(source: str, table: object, directory: Path) -> list[KeyAssignment]:
    """Return the assignments of a table whose paths are relative to `directory`."""
    return [
        KeyAssignment(source, key, resolve_files(key, convert_to_toml(value), directory))
        for key, value in flatten_tables(table)
    ]


def expand_bases(path: Path, table: dict[str, Any]) -> list[KeyAssignment]:
    """Return the assignments of the `base` chain of `path`, followed by those of its `table`."""
    assignments: list[KeyAssignment] = []
    chain = [path.resolve()]
    # A run's own directory is no study. Its scenario.toml names that, from format 5 on.
    study = KeyAssignment(
        str(path), ("files", "directory"), str(path.parent.resolve()), -1, is_implied=True
    )
    defaults = [] if is_resolved_table(table) else [study]
    while True:
        settings = {name: value for name, value in table.items() if name != "base"}
        settings = _upgrade_settings(settings)
        assignments[:0] = [
            replace(assignment, layer=-len(chain), is_resolved=is_resolved_table(table))
            for assignment in create_assignments(str(path), settings, path.parent)
        ]
        if "base" not in table:
            return [*defaults, *assignments]
        base = table["base"]
        location = f"{path}: base = {format_value(base)}"
        if not isinstance(base, str) or "\0" in base:
            raise InputError(f"{location}: expected the path of a scenario file")
        path = resolve_path(base, path.parent)
        if not path.is_file():
            raise InputError(f"{location}: no such file: {path}")
        chain.append(path.resolve())
        if chain[-1] in chain[:-1]:
            raise InputError(f"{location}: cycle {' -> '.join(map(str, chain))}")
        table = read_toml(path)


def _upgrade_settings(table: dict[str, Any]) -> dict[str, Any]:
    """The `scenario.toml` of formats 1 and 2 implies values without effect, which are refused."""
    if infer_earlier_format(table) in (1, 2):
        with contextlib.suppress(SettingError):  # The loader reports it, with the file's name.
            return dict(convert_to_toml(reset_ignored_keys(convert_scenario(upgrade_table(table)))))
    return upgrade_table(table)


def apply_assignment(table: dict[str, Any], assignment: KeyAssignment) -> None:
    """Set one value in `table`, creating the tables above it. An index must already exist."""
    container: Any = table
    key = assignment.key
    for depth, part in enumerate(key):
        if isinstance(part, int) != isinstance(container, list) or (
            isinstance(part, int) and part >= len(container)
        ):
            expected = (
                f"is an array of length {len(container)}; use an index below that, "
                f"or append a table with [[{format_key(key[:depth])}]]"
                if isinstance(container, list)
                else "is not an array"
            )
            raise InputError(
                f"{assignment.source}: {format_key(key)} = {format_value(assignment.value)}: "
                f"{format_key(key[:depth]) or 'the scenario'} {expected}"
            )
        if depth == len(key) - 1:
            container[part] = convert_to_toml(assignment.value)
            return
        child = container[part] if isinstance(part, int) else container.get(part)
        if not isinstance(child, dict | list):
            child = container[part] = {}
        container = child

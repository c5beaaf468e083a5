"""Finds the entries that strings name in directories of which a snapshot has no listing.

No event reports a library's call such as `os.path.exists`. Without a placeholder, the code would take such an
entry as absent, and continue without it.
"""

import contextlib
import fnmatch
import itertools
import os
import re
from collections.abc import Collection, Iterable, Iterator
from pathlib import Path

from orbitsplit.user_code.selection import MAX_ENTRY_COUNT, Selection, convert_literal
from orbitsplit.user_code.snapshot import WILDCARD

_MAX_SCANNED_ENTRY_COUNT = 200  # of one directory
_MAX_TEXT_BYTE_COUNT = 1 << 16  # of one file that may hold settings
_MAX_WORD_COUNT = 5000
# A path in any syntax for settings: unquoted, or with its spaces between two delimiters
_WORDS = (re.compile(r"[\w./~+@{}%*-]+"), re.compile(r"""[^\s"'=:,;<>\[\]][^\n"'=:,;<>\[\]]*"""))
_RELATIVE_PATH = re.compile(r"(?!/).*(\.[^\W\d]|/\w)")
_FIELD = re.compile(r"\{[^{}]*\}|%[\d.]*[a-z]")


def list_setting_strings(paths: Iterable[str]) -> list[str]:
    """Return the possible relative paths in the environment, and in the small text files among `paths`."""
    texts = list(os.environ.values())
    for path in sorted(paths, key=os.path.getsize):
        if os.path.getsize(path) <= _MAX_TEXT_BYTE_COUNT:
            with contextlib.suppress(UnicodeDecodeError):
                texts.append(Path(path).read_text("utf-8"))
    words = (word.strip() for text in texts for item in _WORDS for word in item.findall(text))
    strings = dict.fromkeys(word for word in words if _RELATIVE_PATH.match(word))
    return list(strings)[:_MAX_WORD_COUNT]


def find_quoted_placeholders(
    selection: Selection, literals: Collection[str], directories: Iterable[Path]
) -> dict[str, str]:
    """Return items for `selection.omitted`. Literals may start at any ancestor of `directories`."""
    names = {name for literal in literals if (name := convert_literal(literal))}
    names |= {str(parent) for name in names for parent in Path(name).parents}  # of a new file
    suffixes = {os.path.splitext(f"_{os.path.basename(literal)}")[1] for literal in literals}
    suffixes -= {"", ".py"}
    templates = {_FIELD.sub("*", part) for literal in literals for part in literal.split("/")}
    patterns = {item for item in templates if "*" in item and len(item.replace("*", "")) > 2}
    matcher = re.compile("|".join(map(fnmatch.translate, sorted(patterns))) or "$^")
    names_by_component: dict[str, list[str]] = {}  # by their first one
    for name in map(os.path.normpath, names):
        names_by_component.setdefault(name.partition("/")[0], []).append(name)
    parents = {parent for directory in directories for parent in (directory, *directory.parents)}
    system_directories = set(Path(os.path.expanduser("~")).parents)
    pending = sorted(map(str, parents - system_directories), reverse=True)
    visited = set(map(os.path.realpath, parents | system_directories))  # Nor does `..` add one.
    placeholders: dict[str, str] = {}
    for directory in pending:
        entry_names = _list_names(directory)
        components = names_by_component if entry_names is None else [*entry_names, ".."]
        candidates = {name for item in components for name in names_by_component.get(item, ())}
        if len(placeholders) < MAX_ENTRY_COUNT:
            candidates.update(filter(matcher.match, entry_names or ()))
        if Path(directory) not in parents and len(placeholders) < MAX_ENTRY_COUNT:
            # An expression such as `name + ".pt"` may give these.
            candidates.update(name for name in entry_names or () if Path(name).suffix in suffixes)
        for name in sorted(candidates):
            path = os.path.normpath(os.path.join(directory, name))
            if not os.path.exists(path) or any(map(Path(path).is_relative_to, selection.external)):
                continue
            placeholders.update(_iterate_placeholders(selection, path))
            is_new = os.path.isdir(path) and os.path.realpath(path) not in visited
            if is_new and len(placeholders) < MAX_ENTRY_COUNT:
                visited.add(os.path.realpath(path))
                pending.append(path)
    return placeholders


def _list_names(directory: str) -> list[str] | None:
    """Return None if it has too many entries, or cannot be listed."""
    with contextlib.suppress(OSError), os.scandir(directory) as entries:
        names = [entry.name for entry in itertools.islice(entries, _MAX_SCANNED_ENTRY_COUNT + 1)]
        if len(names) <= _MAX_SCANNED_ENTRY_COUNT:
            return names
    return None


def _iterate_placeholders(selection: Selection, path: str) -> Iterator[tuple[str, str]]:
    """Yield `path` and its omitted ancestors, with the reason of the outermost."""
    keys = []
    while path not in selection.directories and path not in selection.files:
        keys.append(f"{path}/" if os.path.isdir(path) else path)
        path = os.path.dirname(path)
    if keys:
        wildcard = os.path.join(path, WILDCARD)
        candidates = (keys[-1], wildcard, wildcard + os.path.splitext(keys[-1])[1])
        if reason := next(filter(None, map(selection.omitted.get, candidates)), None):
            yield from ((key, reason) for key in keys)

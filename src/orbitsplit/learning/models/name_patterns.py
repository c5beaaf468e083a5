"""Selects submodules and tensors by the names or shell patterns in a setting."""

import fnmatch
import itertools
from collections.abc import Collection, Iterable

from orbitsplit.errors import InputError
from orbitsplit.scenario.keys import format_suggestion, format_value


def select_names(key: str, patterns: Iterable[str], names: Collection[str]) -> set[str]:
    """Return the dotted `names` that a pattern matches, or whose enclosing submodule it matches.

    Raise `InputError` for a pattern of the setting `key` that matches none.
    """
    prefixes = {name: list(itertools.accumulate(name.split("."), "{}.{}".format)) for name in names}
    known_names = list(dict.fromkeys(itertools.chain(*prefixes.values())))
    selected: set[str] = set()
    for pattern in patterns:
        if not (matches := {each for each in known_names if fnmatch.fnmatchcase(each, pattern)}):
            known_names.sort(key=lambda name: name.count("."))
            raise InputError(
                f"{key} has {format_value(pattern)}, which names no submodule or tensor; "
                + format_suggestion(pattern, known_names)
            )
        selected |= {name for name in names if not matches.isdisjoint(prefixes[name])}
    return selected

"""The rules under which the current job's input files are read.

A stored job keeps the reading that it ran on. So a reader whose result or refusals change for a
file keeps the former behaviour below the format of that change.
"""

import contextlib
import contextvars
from collections.abc import Iterator
from typing import NamedTuple

from orbitsplit.records.files import LAST_RULE_FORMAT


class ReaderRules(NamedTuple):
    is_strict: bool = True  # `runtime.strict_inputs`
    format_version: int = LAST_RULE_FORMAT  # `runtime.reader_format`
    learning_format: int = LAST_RULE_FORMAT  # `runtime.learning_format`


_rules = contextvars.ContextVar("reader_rules", default=ReaderRules())  # noqa: B039


def get_reader_rules() -> ReaderRules:
    return _rules.get()


@contextlib.contextmanager
def use_reader_rules(rules: ReaderRules) -> Iterator[None]:
    token = _rules.set(rules)
    try:
        yield
    finally:
        _rules.reset(token)

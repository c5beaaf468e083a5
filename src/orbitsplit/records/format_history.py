"""Tells which part of a run an earlier release computed (docs/run-directory.md)."""

import sys
from collections.abc import Mapping
from typing import Any, NamedTuple

from orbitsplit.records.files import FORMAT_VERSION
from orbitsplit.units import NEVER_US


class FormatHistory(NamedTuple):
    """The defaults describe a run that began in the current format."""

    initial_format: int = FORMAT_VERSION
    # The first version that this release's formulas computed. Without a migration, none did.
    first_current_version: int = 0
    current_start_us: int = 0  # the simulated time from which the logs have the current format

    def get_formula_format(self, version: int) -> int:
        """Return the format of the release whose merge and server step computed `version`."""
        return FORMAT_VERSION if version >= self.first_current_version else self.initial_format


def read_format_history(info: Mapping[str, Any]) -> FormatHistory:
    """`info` is the content of `run.json`."""
    initial_format = info.get("initial_format_version", info["format_version"])
    if initial_format == FORMAT_VERSION:
        return FormatHistory()
    if migration := info.get("migration"):
        return FormatHistory(initial_format, migration["first_version"], migration["time_us"])
    return FormatHistory(initial_format, sys.maxsize, NEVER_US)

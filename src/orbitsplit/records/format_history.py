"""Tells which part of a run an earlier release computed, and how (docs/reference/earlier-formats.md)."""

import sys
from collections.abc import Mapping
from typing import Any, Literal, NamedTuple

import msgspec

from orbitsplit.errors import InputError
from orbitsplit.records.files import FORMAT_VERSION
from orbitsplit.records.layout import RUN_FILE
from orbitsplit.units import NEVER_US


class EarlierRelease(msgspec.Struct):
    """`earlier_release` of `run.json`: what the versions before a migration were computed with."""

    format_version: int  # Format 4 gave a fork or an added job that of its source or sweep.
    merge_revision: Literal[1, 2]
    update_byte_count: int = 0
    buffer_names: list[str] = []
    wide_buffer_names: list[str] = []
    fine_buffer_names: list[str] = []
    parameter_aliases: dict[str, str] = {}


class Migration(msgspec.Struct):
    """`migration` of `run.json`: where this release took over."""

    first_version: int
    time_us: int


class _Origin(msgspec.Struct):
    format_version: int = FORMAT_VERSION
    initial_format_version: int | None = None
    migration: Migration | None = None


class FormatHistory(NamedTuple):
    """The defaults describe a run that began in the current format."""

    initial_format: int = FORMAT_VERSION
    # The first version that this release's formulas computed. Without a migration, none did.
    first_current_version: int = 0
    current_start_us: int = 0  # the simulated time from which the logs have the current format

    def get_formula_format(self, version: int) -> int:
        """Return the format of the release whose merge and server step computed `version`."""
        return FORMAT_VERSION if version >= self.first_current_version else self.initial_format

    def has_earlier_part(self) -> bool:
        return self.initial_format < FORMAT_VERSION

    def needs_migration(self) -> bool:
        return self.current_start_us == NEVER_US


def read_format_history(info: Mapping[str, Any]) -> FormatHistory:
    """`info` is the content of `run.json`."""
    origin: _Origin = _convert_info(info, _Origin)
    initial_format = origin.initial_format_version or origin.format_version
    if initial_format == FORMAT_VERSION:
        return FormatHistory()
    if migration := origin.migration:
        return FormatHistory(initial_format, migration.first_version, migration.time_us)
    return FormatHistory(initial_format, sys.maxsize, NEVER_US)


def read_earlier_release(info: Mapping[str, Any], table: Mapping[str, Any]) -> EarlierRelease:
    """`table` is the run's `scenario.toml` as stored. It counts until the run is first continued."""
    derived = {
        **info,
        "format_version": table.get("former_format_version")
        or read_format_history(info).initial_format,
        "merge_revision": table.get("strategy", {}).get("revision", 1),
    }
    release: EarlierRelease = _convert_info(info.get("earlier_release", derived), EarlierRelease)
    return release


def _convert_info(info: Mapping[str, Any], struct_type: type[msgspec.Struct]) -> Any:
    try:
        return msgspec.convert(info, struct_type)
    except msgspec.ValidationError as error:
        raise InputError(f"{RUN_FILE}: {error}") from error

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
    """`earlier_release` of `run.json`: what the versions of formats 1 to 4 were computed with."""

    format_version: int  # Format 4 gave a fork or an added job that of its source or sweep.
    merge_revision: Literal[1, 2]
    update_byte_count: int = 0
    buffer_names: list[str] = []
    wide_buffer_names: list[str] = []
    fine_buffer_names: list[str] = []
    parameter_aliases: dict[str, str] = {}


class Period(msgspec.Struct, frozen=True):
    """The part of a run that one release computed. `run.json` has one for each migration."""

    first_version: int
    time_us: int
    format_version: int = 5  # Format 5 did not store it.


class _Origin(msgspec.Struct):
    format_version: int = FORMAT_VERSION
    initial_format_version: int | None = None
    earlier_migrations: list[Period] = []
    migration: Period | None = None


class FormatHistory(NamedTuple):
    """The default describes a run that began in the current format.

    Formats 1 to 4 continued each other's runs without a migration, so they share one period.
    """

    periods: tuple[Period, ...] = (Period(0, 0, FORMAT_VERSION),)

    @property
    def initial_format(self) -> int:
        return self.periods[0].format_version

    @property
    def last_format(self) -> int:
        return self.periods[-1].format_version

    def get_formula_format(self, version: int) -> int:
        """Return the format of the release whose merge and server step computed `version`."""
        periods = (period for period in self.periods if period.first_version <= version)
        return max((period.format_version for period in periods), default=self.initial_format)

    def get_log_format(self, time_us: int) -> int:
        """Return the format of the release that wrote the logs at the simulated `time_us`."""
        periods = (period for period in self.periods if period.time_us <= time_us)
        return max((period.format_version for period in periods), default=self.initial_format)

    def get_first_version(self, format_version: int) -> int:
        """Return the first version that `format_version` or a later format computed, if any."""
        return self._find_period(format_version).first_version

    def get_start_us(self, format_version: int) -> int:
        """Return the time from which the logs have `format_version` or a later one, or NEVER_US."""
        return self._find_period(format_version).time_us

    def has_earlier_part(self) -> bool:
        return self.initial_format < FORMAT_VERSION

    def needs_migration(self) -> bool:
        return self.last_format < FORMAT_VERSION

    def _find_period(self, format_version: int) -> Period:
        periods = (period for period in self.periods if period.format_version >= format_version)
        return next(periods, Period(sys.maxsize, NEVER_US))


def read_format_history(info: Mapping[str, Any]) -> FormatHistory:
    """`info` is the content of `run.json`."""
    origin: _Origin = _convert_info(info, _Origin)
    initial = Period(0, 0, origin.initial_format_version or origin.format_version)
    latest = [origin.migration] if origin.migration else []
    return FormatHistory((initial, *origin.earlier_migrations, *latest))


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

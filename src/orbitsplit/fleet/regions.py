"""Matches the region names of `fleet.relays_path` to the scenario's settings."""

import difflib
import re
from collections.abc import Sequence

from orbitsplit.errors import InputError
from orbitsplit.scenario import Scenario
from orbitsplit.scenario.keys import format_suggestion
from orbitsplit.scenario.sections.world import Region
from orbitsplit.tables.names import normalize_name

_DISC_KEYS = ("name", "latitude_deg", "longitude_deg", "radius_km", "relay_count")
_SERIES_SUFFIX = re.compile(r"(\d+|[\s_-]\w)$")


def match_regions(scenario: Scenario, names: Sequence[str]) -> tuple[Region, ...]:
    """Return the `fleet.regions` entry of each distinct name, or a region with default values.

    Raise `InputError` if a setting would reach no relay, or a name misspells an entry's.
    """
    path, keys = scenario.fleet.relays_path, [normalize_name(name) for name in names]
    entries = {normalize_name(region.name): region for region in scenario.fleet.regions}
    configured = {key: region for key, region in entries.items() if _list_settings(region)}
    references = [
        (f"fleet.regions sets {', '.join(_list_settings(region))}", region.name)
        for region in configured.values()
    ] + [
        (f"links.impairments[{index}] is", impairment.region)
        for index, impairment in enumerate(scenario.links.impairments)
        if impairment.region is not None
    ]
    known_keys = set(keys)
    for source, name in references:
        if normalize_name(name) not in known_keys:
            raise InputError(
                f"{source} for region {name!r}, but no relay of {path} is in that region; "
                f"{format_suggestion(name, names)}"
            )
    for name, key in zip(names, keys, strict=True):
        for match in () if key in entries else difflib.get_close_matches(key, configured, 3, 0.8):
            entry_name = configured[match].name
            if _remove_series_suffix(name) != _remove_series_suffix(entry_name):
                raise InputError(
                    f"{path}: region {name!r} is not in fleet.regions; did you mean "
                    f"{entry_name!r}? If it is another region, add an entry with its name"
                )
    return tuple(entries.get(key) or Region(name=n) for n, key in zip(names, keys, strict=True))


def _list_settings(region: Region) -> list[str]:
    """Return the non-default keys that apply to relays from a file."""
    default = Region()
    return [
        key
        for key in region.__struct_fields__
        if key not in _DISC_KEYS and getattr(region, key) != getattr(default, key)
    ]


def _remove_series_suffix(name: str) -> str:
    """Map "site 1", "site 2" and "site B" to one key, since none misspells another."""
    return normalize_name(_SERIES_SUFFIX.sub("", name))

"""Shares work between a sweep's scenarios, most of whose top-level tables are equal."""

from collections.abc import Callable, Iterable
from typing import Any, TypeVar

import msgspec

from orbitsplit.scenario.schema import Scenario, convert_to_toml

MAX_CACHED_TABLE_COUNT = 4096
Item = TypeVar("Item")


def cache_by_table(
    list_items: Callable[[dict[str, Any]], Iterable[Item]],
) -> Callable[[Scenario], list[Item]]:
    """Return a function that joins the results of `list_items` for each top-level key of a scenario.

    `list_items` gets a TOML table with that one key, once for each distinct value.
    """
    cache: dict[tuple[str, str], list[Item]] = {}

    def list_all_items(scenario: Scenario) -> list[Item]:
        if len(cache) > MAX_CACHED_TABLE_COUNT:
            cache.clear()
        all_items = []
        for name, value in msgspec.structs.asdict(scenario).items():
            key = (name, repr(value))  # Unlike equality, it distinguishes 1, 1.0 and True.
            if (items := cache.get(key)) is None:
                items = cache[key] = list(list_items(convert_to_toml({name: value})))
            all_items += items
        return all_items

    return list_all_items

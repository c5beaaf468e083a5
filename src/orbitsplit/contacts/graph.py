"""Connectivity of the crosslinks that are open at one instant."""

from collections.abc import Iterable, Iterator

import numpy as np

from orbitsplit.contacts.rows import Rows, select_rows
from orbitsplit.fleet.geodesy import IntArray

MAX_DIAMETER_SOURCE_COUNT = 256


def label_components(crosslinks: Rows, router_count: int) -> IntArray:
    """Return for each router the lowest one of its component, ignoring the direction of links.

    This is a union-find over all links at once.
    """
    roots = np.arange(router_count)
    first, second = roots[crosslinks["source"]], roots[crosslinks["destination"]]
    while (is_joining := first != second).any():
        first, second = first[is_joining], second[is_joining]
        np.minimum.at(roots, np.maximum(first, second), np.minimum(first, second))
        while (roots != roots[roots]).any():
            roots = roots[roots]
        first, second = roots[first], roots[second]
    return roots


def find_components(crosslinks: Rows, router_count: int) -> list[list[int]]:
    """Return the connected components, largest first."""
    components: dict[int, list[int]] = {}
    for satellite, root in enumerate(label_components(crosslinks, router_count).tolist()):
        components.setdefault(root, []).append(satellite)
    return sorted(components.values(), key=len, reverse=True)


def iterate_components(
    crosslinks: Rows, router_count: int, times_us: Iterable[float]
) -> Iterator[list[list[int]]]:
    """Yield `find_components` of the `crosslinks` that are open at each time."""
    starts_us, ends_us = crosslinks["start_us"].copy(), crosslinks["end_us"].copy()  # contiguous
    for time_us in times_us:
        is_open = (starts_us <= time_us) & (time_us < ends_us)
        yield find_components(select_rows(crosslinks, is_open), router_count)


def compute_hop_diameter(crosslinks: Rows, router_count: int) -> int:
    """Return the largest hop count of a shortest path between two satellites that have one.

    All breadth-first searches advance together, one bit each. A large constellation is searched
    from `MAX_DIAMETER_SOURCE_COUNT` evenly spaced satellites, which keeps the cost linear.
    """
    source_count = min(router_count, MAX_DIAMETER_SOURCE_COUNT)
    searches = np.arange(source_count)
    bits = np.zeros((router_count, MAX_DIAMETER_SOURCE_COUNT), dtype=bool)
    bits[searches * router_count // source_count, searches] = True
    reached = np.packbits(bits, axis=1).view(np.uint64)
    order = np.argsort(crosslinks["destination"])
    sources = crosslinks["source"][order]
    destinations, first_rows = np.unique(crosslinks["destination"][order], return_index=True)
    hop_count = 0
    while True:
        added = np.bitwise_or.reduceat(reached[sources], first_rows) & ~reached[destinations]
        if not added.any():
            return hop_count
        reached[destinations] |= added
        hop_count += 1


def find_chains(crosslinks: Rows, router_count: int) -> set[frozenset[int]]:
    """Return each path of satellites with at most two neighbors, and the satellites at its ends.

    The loss of two satellites of a chain cuts off those between them. A whole component is no chain.
    """
    sources, destinations = crosslinks["source"], crosslinks["destination"]
    is_weak = np.bincount(sources, minlength=router_count) <= 2
    if not is_weak.any():
        return set()
    inner = select_rows(crosslinks, is_weak[sources] & is_weak[destinations])
    return {
        frozenset([*path, *ends])
        for path in find_components(inner, router_count)
        if is_weak[path[0]]
        and (ends := set(destinations[np.isin(sources, path)].tolist()).difference(path))
    }

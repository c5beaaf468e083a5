"""For how long nothing committed while half of the relays were healthy and in contact.

This is P4 in the brief's own words, without any allowance. It shares no code with the other checks
or with `checker/`, so that an excuse which both of those have cannot hide a stall.
"""

import bisect
import csv
from collections import Counter, defaultdict
from collections.abc import Iterator, Sequence
from pathlib import Path

Period = tuple[float, float]  # in seconds
# A time, 1 for a start or -1 for an end, and a link's two names or a faulty node's one.
_Edge = tuple[float, int, tuple[str, ...]]


def measure_covered_times_s(
    contacts_path: Path,
    gaps: Sequence[Period],
    faults: Sequence[tuple[str, float, float]],
    relay_count: int,
) -> list[float]:
    """Return the longest covered period within each of the sorted, disjoint `gaps`.

    Each of `faults` has a node's name, its start and its end. A relay is covered while it has no
    fault, and both directions of a link to a satellite without a fault are open.
    """
    ends_s = [end_s for _, end_s in gaps]
    edges: list[_Edge] = []
    for name, start_s, end_s in faults:
        edges += [(start_s, 1, (name,)), (end_s, -1, (name,))]
    with contacts_path.open(encoding="utf-8-sig") as stream:
        for source, destination, *times in csv.reader(line for line in stream if "relay-" in line):
            start_s, end_s, link = float(times[0]), float(times[1]), (source, destination)
            index = bisect.bisect_right(ends_s, start_s)
            if index < len(gaps) and gaps[index][0] < end_s and float(times[2]) > 0:
                edges += [(start_s, 1, link), (end_s, -1, link)]
    longest_s = [0.0] * len(gaps)
    for start_s, end_s in _iterate_covered_periods(edges, relay_count):
        index = bisect.bisect_right(ends_s, start_s)
        while index < len(gaps) and gaps[index][0] < end_s:
            duration_s = min(end_s, ends_s[index]) - max(start_s, gaps[index][0])
            longest_s[index] = max(longest_s[index], duration_s)
            index += 1
    return longest_s


def _iterate_covered_periods(edges: list[_Edge], relay_count: int) -> Iterator[Period]:
    counts, covered, since_s = Counter[tuple[str, ...]](), set[str](), None
    satellites: defaultdict[str, set[str]] = defaultdict(set)  # by relay, of its open uplinks
    edges.sort()
    for index, (time_s, change, names) in enumerate(edges):
        counts[names] += change
        if names[1:] and names[0].startswith("relay-"):
            (satellites[names[0]].add if counts[names] else satellites[names[0]].discard)(names[1])
        for relay in [name for name in names if name.startswith("relay-")] or list(satellites):
            is_covered = not counts[relay,] and any(
                counts[name, relay] and not counts[name,] for name in satellites[relay]
            )
            (covered.add if is_covered else covered.discard)(relay)
        if index + 1 < len(edges) and edges[index + 1][0] == time_s:
            continue
        if 2 * len(covered) >= relay_count:
            since_s = time_s if since_s is None else since_s
        elif since_s is not None:
            yield since_s, time_s
            since_s = None
